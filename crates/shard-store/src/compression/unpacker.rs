//! Reads the form that `packer.rs` describes.

use super::bits::{BitReader, IntegerModel, MAX_BIT_COUNT, get_width};
use super::{
    Codec, Expansion, INTEGER_COUNT, Integer, MAX_WORD_COUNT, RecordKind, TEXT_COUNT, Text,
    WORD_BYTES, read_tag,
};
use crate::record::{COMMIT_TAG, DECISION_TAG, PREPARE_TAG, read_bytes, write_integer};
use std::io;

/// Returns the hexadecimal digit of each four bits, from the lowest.
#[inline(always)]
fn format_digits(bits: u32) -> [u8; 8] {
    const ONES: u64 = u64::MAX / 0xFF;
    let word = u64::from(bits);
    let word = (word | word << 16) & 0xFFFF_0000_FFFF;
    let word = (word | word << 8) & 0xFF_00FF_00FF_00FF;
    let word = (word | word << 4) & (0xF * ONES);
    let letter_flags = (word + 6 * ONES) >> 4 & ONES;
    (word + u64::from(b'0') * ONES + letter_flags * u64::from(b'a' - b'9' - 1)).to_le_bytes()
}

struct Unpacker<'a> {
    /// The copied bytes.
    input: &'a [u8],
    bits: BitReader<'a>,
    output: Expansion,
    integers: [IntegerModel; INTEGER_COUNT],
    shared_lengths: [IntegerModel; TEXT_COUNT],
    /// The start of each distinct word in the output.
    word_starts: Vec<usize>,
}

/// Reverses [`pack_changes`](super::pack_changes), after the tag.
pub fn unpack_changes(mut input: &[u8]) -> io::Result<Vec<u8>> {
    let mut unpacker = Unpacker {
        output: Expansion::new(input.len()),
        bits: BitReader::split_stream(&mut input).ok_or(io::ErrorKind::UnexpectedEof)?,
        input,
        integers: Default::default(),
        shared_lengths: Default::default(),
        word_starts: Vec::new(),
    };
    unpacker.convert_changes()?;
    match (unpacker.input, unpacker.bits.count_remaining_bits()) {
        ([], Some(..8)) => Ok(unpacker.output.bytes),
        _ => Err(io::Error::other(
            "the packed changes do not end with their last record",
        )),
    }
}

impl Unpacker<'_> {
    #[inline(always)]
    fn read_integer(&mut self, kind: Integer) -> io::Result<u64> {
        let model = &mut self.integers[kind as usize];
        self.bits
            .read_integer(kind.predict_value(model.value), model)
    }
}

impl Codec for Unpacker<'_> {
    #[inline(always)]
    fn convert_tag(&mut self) -> io::Result<RecordKind> {
        use RecordKind::{Commit, Decision, End, Other, Prepare};

        let kind = match self.bits.read_bits(1) {
            1 => Commit,
            _ => [End, Other, Prepare, Decision][self.bits.read_bits(2) as usize],
        };
        let output = &mut self.output.bytes;
        match kind {
            End => {}
            Other => output.extend_from_slice(read_tag(&mut self.input)?.1),
            Prepare => output.push(PREPARE_TAG),
            Decision => output.push(DECISION_TAG),
            Commit => output.push(COMMIT_TAG),
        }
        Ok(kind)
    }

    #[inline(always)]
    fn convert_integer(&mut self, kind: Integer) -> io::Result<u64> {
        let value = self.read_integer(kind)?;
        write_integer(value, &mut self.output.bytes);
        Ok(value)
    }

    #[inline(always)]
    fn convert_text(&mut self, kind: Text, length: u64) -> io::Result<()> {
        let model = &mut self.shared_lengths[kind as usize];
        let shared_length = self.bits.read_integer(model.value, model)?;
        self.output.copy_prefix(kind, shared_length, length)?;
        let mut remaining_length = length - shared_length;
        if self.bits.read_bits(1) == 0 {
            return self.copy_bytes(remaining_length);
        }
        if remaining_length > self.bits.count_remaining_bits().unwrap_or(0) as u64 / 4 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        while remaining_length > 0 {
            let count = remaining_length.min(u64::from(MAX_BIT_COUNT) / 4) as u32;
            let bits = self.bits.read_bits(4 * count);
            let end = self.output.bytes.len() + count as usize;
            self.output
                .bytes
                .extend_from_slice(&format_digits(bits as u32));
            self.output.bytes.truncate(end);
            remaining_length -= u64::from(count);
        }
        Ok(())
    }

    fn convert_word(&mut self, kind: Text) -> io::Result<()> {
        let word_count = self.word_starts.len();
        let index = self.bits.read_bits(get_width(word_count as u64)) as usize;
        if let Some(&start) = self.word_starts.get(index) {
            (self.output.bytes).extend_from_within(start..start + WORD_BYTES as usize);
            return Ok(());
        }
        if word_count < MAX_WORD_COUNT {
            self.word_starts.push(self.output.bytes.len());
        }
        self.convert_text(kind, WORD_BYTES)
    }

    #[inline(always)]
    fn copy_bytes(&mut self, length: u64) -> io::Result<()> {
        (self.output.bytes).extend_from_slice(read_bytes(length, &mut self.input)?);
        Ok(())
    }

    fn convert_payload(&mut self, is_part: bool) -> io::Result<()> {
        let start = self.output.begin_payload();
        self.convert_writes(is_part)?;
        if is_part {
            let length = self.read_integer(Integer::WriteIndexBytes)?;
            self.copy_bytes(length)?;
        }
        self.output.end_payload(start);
        Ok(())
    }
}
