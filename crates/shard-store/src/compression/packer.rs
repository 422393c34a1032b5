//! Writes the packed form: the copied bytes, and then a stream of bits with all other fields.
//!
//! | Field | In the stream |
//! |---|---|
//! | Tag | 1 for a commit; otherwise 0 and two bits of the [`RecordKind`] |
//! | Text | The length of the prefix that it shares with the previous one. For a rest of hexadecimal digits, 1 and four bits each; 0 if it is copied |
//! | Word | Its index among the distinct earlier ones; or their count, and a text |

use super::bits::{BitWriter, IntegerModel, MAX_BIT_COUNT, get_width};
use super::{
    Codec, INTEGER_COUNT, Integer, MAX_SHARED_BYTES, MAX_WORD_COUNT, RecordKind, TEXT_COUNT, Text,
    WORD_BYTES, read_tag,
};
use crate::key_index::count_shared_bytes;
use crate::record::{Record, read_bytes, read_integer};
use borsh::BorshDeserialize;
use pavane::{encode_into, read_slice};
use std::io;

const NO_DIGIT: u8 = u8::MAX;

/// By byte, its value as a lowercase hexadecimal digit.
static DIGIT_VALUES: [u8; 256] = {
    let (mut values, mut value) = ([NO_DIGIT; 256], 0);
    while value < 16 {
        values[b"0123456789abcdef"[value] as usize] = value as u8;
        value += 1;
    }
    values
};

struct Packer<'a> {
    input: &'a [u8],
    output: &'a mut Vec<u8>,
    bits: BitWriter,
    integers: [IntegerModel; INTEGER_COUNT],
    /// The previous text of each kind, and its shared length.
    texts: [(&'a [u8], IntegerModel); TEXT_COUNT],
    words: Vec<u64>,
}

/// Appends the packed form of `changes`, which this build has encoded.
pub fn pack_changes(changes: &[u8], output: &mut Vec<u8>) {
    output.reserve(changes.len());
    encode_into(&Record::Packed, output);
    let mut packer = Packer {
        input: changes,
        output,
        bits: BitWriter::with_capacity(changes.len() / 16),
        integers: Default::default(),
        texts: Default::default(),
        words: Vec::new(),
    };
    packer
        .convert_changes()
        .expect("the store encoded the changes");
    packer.bits.finish_stream(packer.output);
}

impl Codec for Packer<'_> {
    #[inline(always)]
    fn convert_tag(&mut self) -> io::Result<RecordKind> {
        let (kind, bytes) = read_tag(&mut self.input)?;
        match kind {
            RecordKind::Commit => self.bits.write_bits(1, 1),
            _ => self.bits.write_bits((kind as u64) << 1, 3),
        }
        if let RecordKind::Other = kind {
            self.output.extend_from_slice(bytes);
        }
        Ok(kind)
    }

    #[inline(always)]
    fn convert_integer(&mut self, kind: Integer) -> io::Result<u64> {
        let value = read_integer(&mut self.input)?;
        self.write_integer(kind, value);
        Ok(value)
    }

    #[inline(always)]
    fn convert_text(&mut self, kind: Text, length: u64) -> io::Result<()> {
        let bytes = read_bytes(length, &mut self.input)?;
        let (previous, model) = &mut self.texts[kind as usize];
        let shared_length =
            count_shared_bytes(std::mem::replace(previous, bytes), bytes).min(MAX_SHARED_BYTES);
        self.bits
            .write_integer(shared_length as u64, model.value, model);
        let suffix = &bytes[shared_length..];
        let get_value = |byte: &u8| DIGIT_VALUES[usize::from(*byte)];
        let is_hexadecimal = suffix.iter().all(|byte| get_value(byte) != NO_DIGIT);
        self.bits.write_bits(is_hexadecimal.into(), 1);
        if !is_hexadecimal {
            self.output.extend_from_slice(suffix);
            return Ok(());
        }
        for digits in suffix.chunks(MAX_BIT_COUNT as usize / 4) {
            let bits =
                (digits.iter()).rfold(0, |bits, digit| bits << 4 | u64::from(get_value(digit)));
            self.bits.write_bits(bits, 4 * digits.len() as u32);
        }
        Ok(())
    }

    fn convert_word(&mut self, kind: Text) -> io::Result<()> {
        let mut rest = self.input;
        let (word, word_count) = (u64::deserialize(&mut rest)?, self.words.len());
        let index = self.words.iter().position(|&other| other == word);
        self.bits.write_bits(
            index.unwrap_or(word_count) as u64,
            get_width(word_count as u64),
        );
        if index.is_some() {
            self.input = rest;
            return Ok(());
        }
        if word_count < MAX_WORD_COUNT {
            self.words.push(word);
        }
        self.convert_text(kind, WORD_BYTES)
    }

    #[inline(always)]
    fn copy_bytes(&mut self, length: u64) -> io::Result<()> {
        (self.output).extend_from_slice(read_bytes(length, &mut self.input)?);
        Ok(())
    }

    fn convert_payload(&mut self, is_part: bool) -> io::Result<()> {
        let mut rest = self.input;
        self.input = read_slice(&mut rest)?;
        self.convert_writes(is_part)?;
        if is_part {
            self.write_integer(Integer::WriteIndexBytes, self.input.len() as u64);
            self.output.extend_from_slice(self.input);
        }
        self.input = rest;
        Ok(())
    }
}

impl Packer<'_> {
    #[inline(always)]
    fn write_integer(&mut self, kind: Integer, value: u64) {
        let model = &mut self.integers[kind as usize];
        self.bits
            .write_integer(value, kind.predict_value(model.value), model);
    }
}
