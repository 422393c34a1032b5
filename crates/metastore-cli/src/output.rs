//! Lines of standard output and standard error.

use std::fmt::Display;
use std::io::{ErrorKind, Write as _, stderr, stdout};

use anyhow::Result;
use metastore::{Item, LogEntry};

/// Writes `line` and a line feed. Returns false if the reader, such as `head`, has closed the pipe.
pub fn print_line(mut line: Vec<u8>) -> Result<bool> {
    line.push(b'\n');
    match stdout().write_all(&line) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// Writes `message` to standard error. A failure must not change the exit code.
pub fn print_error(message: impl Display) {
    _ = writeln!(stderr(), "{message}");
}

fn quote_field(bytes: &[u8]) -> Vec<u8> {
    format!("\"{}\"", bytes.escape_ascii()).into_bytes()
}

/// Returns `bytes` unchanged, unless they contain a separator or could be read as a quoted field.
pub fn format_field(bytes: &[u8]) -> Vec<u8> {
    let looks_quoted = bytes.starts_with(b"\"") && bytes.contains(&b'\\');
    if looks_quoted || bytes.iter().any(|byte| b"\t\n\r".contains(byte)) {
        quote_field(bytes)
    } else {
        bytes.to_vec()
    }
}

/// Formats the key of a write, so that the first `=` outside of quotes ends it.
fn format_written_key(key: &[u8]) -> Vec<u8> {
    match key.contains(&b'=') || key.starts_with(b"\"") {
        true => quote_field(key),
        false => format_field(key),
    }
}

/// Formats a row of `scan`.
pub fn format_item(item: &Item) -> Vec<u8> {
    [
        format_field(&item.key),
        item.version.unwrap_or_default().to_string().into(),
        format_field(item.value.as_deref().unwrap_or_default()),
    ]
    .join(&b'\t')
}

/// Formats a row of `log`.
pub fn format_entry(entry: &LogEntry) -> Vec<u8> {
    let mut fields = vec![
        entry.position.to_string().into(),
        format_field(&entry.client_id),
        entry.request_id.to_string().into(),
    ];
    fields.extend(entry.writes.iter().map(|write| match &write.value {
        Some(value) => [format_written_key(&write.key), format_field(value)].join(&b'='),
        None => [format_written_key(&write.key), "deleted".into()].join(&b' '),
    }));
    fields.join(&b'\t')
}
