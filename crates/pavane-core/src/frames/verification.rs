//! The checker's test that the encoding of a frame or message holds its whole state.

use super::entry::Entry;
use crate::PartInfo;
use crate::codec::{is_same_text, raise_missing_encoding};
use crate::exposure::format_privately;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{fmt::Debug, io};

impl Entry {
    /// Panics if the frame, which has just taken a step, differs from its decoded encoding.
    #[cold]
    pub fn verify_frame(&self) {
        let Some(frame) = &self.frame else { return };
        let mut bytes = Vec::new();
        if self.id.is_durable() {
            frame.encode(&mut bytes);
        } else if let Err(payload) = catch_unwind(AssertUnwindSafe(|| frame.encode(&mut bytes))) {
            let (name, procedure) = (self.part.name, self.part.procedure.name);
            raise_missing_encoding(
                &format!("a variable of `{name}` in `{procedure}`"),
                payload
                    .downcast_ref::<String>()
                    .map_or("its encoder panics", String::as_str),
            );
        }
        let decoded = (self.part.decode)(&bytes);
        verify_decoded(
            "the frame",
            self.part,
            frame,
            decoded.as_ref().map(|decoded| decoded as _),
        );
    }
}

/// Panics unless `decoded`, which comes from the encoding of `value`, has the same `Debug` text.
#[cold]
pub fn verify_decoded(
    subject: &str,
    part: &PartInfo,
    value: &dyn Debug,
    decoded: Result<&dyn Debug, &io::Error>,
) {
    let (name, procedure) = (part.name, part.procedure.name);
    let decoded = decoded.unwrap_or_else(|error| {
        panic!("{subject} of `{name}` in `{procedure}` does not decode its own encoding: {error}")
    });
    let [text, decoded_text] = [value, decoded].map(|value| format_privately(value, String::new()));
    assert!(
        is_same_text(&text, &decoded_text),
        "{subject} of `{name}` in `{procedure}` has state outside its encoding: it is {text}, but decodes as {decoded_text}; encode all of it, without `#[borsh(skip)]`"
    );
}
