//! The checker's test that the encoding of a role holds its whole state.

use super::Host;
use crate::codec::is_same_text;

impl Host {
    /// # Panics
    /// If a field or frame differs from its decoded encoding, or a field has an unlogged change.
    pub fn verify_state(&mut self) {
        if !self.role.state.verify_fields() {
            return;
        }
        let mut bytes = Vec::new();
        for (_, entry) in self.entries.slots.iter() {
            let Some(frame) = &entry.frame else { continue };
            let (name, procedure) = (entry.part.name, entry.part.procedure.name);
            bytes.clear();
            frame.encode(&mut bytes);
            let decoded = (entry.part.decode)(&bytes).unwrap_or_else(|error| {
                panic!("a variable of `{name}` in `{procedure}` does not decode its own encoding: {error}")
            });
            let (text, decoded_text) = (format!("{frame:?}"), format!("{decoded:?}"));
            assert!(
                is_same_text(&text, &decoded_text),
                "a variable of `{name}` in `{procedure}` has state outside its encoding: the frame is {text}, but decodes as {decoded_text}; encode all of it, without `#[borsh(skip)]`"
            );
        }
    }
}
