//! The checker's test that the encoding of a role holds its whole state.

use super::Host;
use crate::PartInfo;
use crate::codec::is_same_text;
use std::{fmt::Debug, io};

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
            bytes.clear();
            frame.encode(&mut bytes);
            let decoded = (entry.part.decode)(&bytes);
            verify_decoded(
                "the frame",
                entry.part,
                frame,
                decoded.as_ref().map(|decoded| decoded as _),
            );
        }
    }
}

/// Panics unless `decoded`, which comes from the encoding of `value`, has the same `Debug` text.
#[cold]
pub(crate) fn verify_decoded(
    subject: &str,
    part: &PartInfo,
    value: &dyn Debug,
    decoded: Result<&dyn Debug, &io::Error>,
) {
    let (name, procedure) = (part.name, part.procedure.name);
    let decoded = decoded.unwrap_or_else(|error| {
        panic!("{subject} of `{name}` in `{procedure}` does not decode its own encoding: {error}")
    });
    let (text, decoded_text) = (format!("{value:?}"), format!("{decoded:?}"));
    assert!(
        is_same_text(&text, &decoded_text),
        "{subject} of `{name}` in `{procedure}` has state outside its encoding: it is {text}, but decodes as {decoded_text}; encode all of it, without `#[borsh(skip)]`"
    );
}
