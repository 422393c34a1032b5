//! Keeps the text of a sender from forging or flooding lines of a node's log.

use std::fmt::Display;

const MAX_TEXT_BYTES: usize = 1024;

/// Returns the start of `text`, with its control characters escaped.
pub(crate) fn escape_log_text(text: impl Display) -> String {
    let mut escaped = String::new();
    for character in text.to_string().chars() {
        if escaped.len() >= MAX_TEXT_BYTES {
            return escaped + "...";
        }
        match character.is_control() {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
    }
    escaped
}
