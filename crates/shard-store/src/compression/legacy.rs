//! Reads the compressed changes of versions 0.3.0 to 0.5.0, whose fields are whole bytes.

use super::bits::decode_zigzag;
use super::{Codec, Expansion, Integer, RecordKind, Text, WORD_BYTES, read_tag};
use crate::record::{read_bytes, read_integer, write_integer};
use borsh::BorshDeserialize;
use std::io;

struct Expander<'a> {
    input: &'a [u8],
    output: Expansion,
    /// The previous values of the kinds that are stored as differences. The others are copied.
    integers: [u64; Integer::Cut as usize + 1],
}

/// Expands the changes that follow `Record::Compressed`.
pub fn expand_legacy_changes(input: &[u8]) -> io::Result<Vec<u8>> {
    let mut expander = Expander {
        input,
        output: Expansion::new(input.len()),
        integers: Default::default(),
    };
    expander.convert_changes()?;
    Ok(expander.output.bytes)
}

impl Codec for Expander<'_> {
    fn convert_tag(&mut self) -> io::Result<RecordKind> {
        let (kind, bytes) = read_tag(&mut self.input)?;
        self.output.bytes.extend_from_slice(bytes);
        Ok(kind)
    }

    fn convert_integer(&mut self, kind: Integer) -> io::Result<u64> {
        let mut value = read_integer(&mut self.input)?;
        if let Some(previous) = self.integers.get_mut(kind as usize) {
            *previous = previous.wrapping_add(decode_zigzag(value));
            value = *previous;
        }
        write_integer(value, &mut self.output.bytes);
        Ok(value)
    }

    fn convert_text(&mut self, kind: Text, length: u64) -> io::Result<()> {
        let shared_length = u8::deserialize(&mut self.input)?.into();
        self.output.copy_prefix(kind, shared_length, length)?;
        self.copy_bytes(length - shared_length)
    }

    fn convert_word(&mut self, kind: Text) -> io::Result<()> {
        self.convert_text(kind, WORD_BYTES)
    }

    fn copy_bytes(&mut self, length: u64) -> io::Result<()> {
        (self.output.bytes).extend_from_slice(read_bytes(length, &mut self.input)?);
        Ok(())
    }

    fn convert_payload(&mut self, is_part: bool) -> io::Result<()> {
        let start = self.output.begin_payload();
        self.convert_writes(is_part)?;
        if is_part {
            let length = read_integer(&mut self.input)?;
            self.copy_bytes(length)?;
        }
        self.output.end_payload(start);
        Ok(())
    }
}
