//! Lines of standard output and standard error.

use std::fmt::Display;
use std::io::{ErrorKind, Write as _, stderr, stdout};
use std::sync::LazyLock;

use anyhow::Result;
use metastore_api::{Item, LogEntry};
use serde::Serialize;

/// Writes `line` and a line feed. Returns false if the reader, such as `head`, has closed the pipe.
pub fn print_line(mut line: Vec<u8>) -> Result<bool> {
    line.push(b'\n');
    print_lines(&line)
}

/// Like [`print_line`], for any number of complete `lines`.
pub fn print_lines(lines: &[u8]) -> Result<bool> {
    match stdout().write_all(lines) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// Writes `message` to standard error. A failure must not change the exit code.
pub fn print_error(message: impl Display) {
    _ = writeln!(stderr(), "{message}");
}

fn append_quoted(output: &mut Vec<u8>, bytes: &[u8]) {
    /// The text of each byte, and its length. A branch for each byte of a binary value would be mispredicted.
    static ESCAPES: LazyLock<[([u8; 4], u8); 256]> = LazyLock::new(|| {
        std::array::from_fn(|byte| {
            let mut escape = (byte as u8).escape_ascii();
            let length = escape.len() as u8;
            (std::array::from_fn(|_| escape.next().unwrap_or(0)), length)
        })
    });
    output.push(b'"');
    let (escapes, mut end) = (&*ESCAPES, output.len());
    output.resize(end + 4 * bytes.len(), 0);
    for &byte in bytes {
        let (text, length) = escapes[usize::from(byte)];
        output[end..end + 4].copy_from_slice(&text);
        end += usize::from(length);
    }
    output.truncate(end);
    output.push(b'"');
}

/// Appends `bytes` unchanged, unless they contain a separator or could be read as a quoted field.
fn append_field(output: &mut Vec<u8>, bytes: &[u8]) {
    let looks_quoted = bytes.starts_with(b"\"") && bytes.contains(&b'\\');
    if looks_quoted || memchr::memchr3(b'\t', b'\n', b'\r', bytes).is_some() {
        append_quoted(output, bytes);
    } else {
        output.extend_from_slice(bytes);
    }
}

/// Returns what [`append_field`] appends.
pub fn format_field(bytes: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    append_field(&mut output, bytes);
    output
}

/// A line of a listing.
pub trait Row: Serialize {
    fn append_text(&self, output: &mut Vec<u8>);
}

impl Row for Item {
    fn append_text(&self, output: &mut Vec<u8>) {
        append_field(output, &self.key);
        _ = write!(output, "\t{}\t", self.version.unwrap_or_default());
        append_field(output, self.value.as_deref().unwrap_or_default());
    }
}

impl Row for LogEntry {
    fn append_text(&self, output: &mut Vec<u8>) {
        _ = write!(output, "{}\t", self.position);
        append_field(output, &self.client_id);
        _ = write!(output, "\t{}", self.request_id);
        for write in &self.writes {
            output.push(b'\t');
            // The first `=` outside of quotes ends the key.
            match write.key.contains(&b'=') || write.key.starts_with(b"\"") {
                true => append_quoted(output, &write.key),
                false => append_field(output, &write.key),
            }
            if let Some(value) = &write.value {
                output.push(b'=');
                append_field(output, value);
            } else {
                output.extend_from_slice(b" deleted");
            }
        }
    }
}

/// Returns one line for each of `rows`.
pub fn format_rows(rows: &[impl Row], is_json: bool) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    for row in rows {
        match is_json {
            true => serde_json::to_writer(&mut output, row)?,
            false => row.append_text(&mut output),
        }
        output.push(b'\n');
    }
    Ok(output)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quoted_field_has_the_standard_escape_of_every_byte() {
        let bytes = Vec::from_iter(0..=u8::MAX);
        assert_eq!(
            format_field(&bytes),
            format!("\"{}\"", bytes.escape_ascii()).as_bytes()
        );
    }
}
