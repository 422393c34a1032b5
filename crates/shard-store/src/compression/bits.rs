//! A stream of bits, least significant first, and the code of an integer in it.
//!
//! An integer is the ZigZag form of its difference from a prediction. The width of that residual is coded by its
//! difference from the previous width (Elias gamma), and its bits below the highest follow. A field that keeps
//! matching its prediction takes one bit.

use std::io;

/// The most bits of one read or write.
pub(super) const MAX_BIT_COUNT: u32 = 32;
/// The difference of two widths, plus one, has at most this many bits below its highest.
const MAX_GAMMA_BIT_COUNT: u32 = 7;

/// What both directions remember of the previous integer of one kind.
#[derive(Clone, Copy, Default)]
pub(super) struct IntegerModel {
    pub value: u64,
    width: u64,
}

fn encode_zigzag(difference: u64) -> u64 {
    (difference << 1) ^ (difference as i64 >> 63) as u64
}

pub(super) fn decode_zigzag(code: u64) -> u64 {
    (code >> 1) ^ (code & 1).wrapping_neg()
}

pub(super) fn get_width(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

fn get_low_bits(value: u64, count: u32) -> u64 {
    value & ((1 << count) - 1)
}

pub(super) struct BitWriter {
    bytes: Vec<u8>,
    /// The bits after `bytes`, of which there are fewer than [`MAX_BIT_COUNT`].
    pending_bits: u64,
    pending_count: u32,
}

impl BitWriter {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(byte_count),
            pending_bits: 0,
            pending_count: 0,
        }
    }

    /// `value` has no bits above `count`.
    #[inline(always)]
    pub fn write_bits(&mut self, value: u64, count: u32) {
        self.pending_bits |= value << self.pending_count;
        self.pending_count += count;
        if self.pending_count >= MAX_BIT_COUNT {
            self.bytes
                .extend_from_slice(&(self.pending_bits as u32).to_le_bytes());
            self.pending_bits >>= MAX_BIT_COUNT;
            self.pending_count -= MAX_BIT_COUNT;
        }
    }

    #[inline(always)]
    pub fn write_integer(&mut self, value: u64, prediction: u64, model: &mut IntegerModel) {
        model.value = value;
        match (encode_zigzag(value.wrapping_sub(prediction)), model.width) {
            (0, 0) => self.write_bits(1, 1),
            (residual, previous_width) => {
                model.width = self.write_residual(residual, previous_width)
            }
        }
    }

    /// Returns the width of `residual`.
    fn write_residual(&mut self, residual: u64, previous_width: u64) -> u64 {
        let width = get_width(residual);
        let code = encode_zigzag(u64::from(width).wrapping_sub(previous_width)) + 1;
        let count = code.ilog2();
        let (code_bits, code_count) =
            ((get_low_bits(code, count) << 1 | 1) << count, 2 * count + 1);
        let count = width.saturating_sub(1);
        let bits = get_low_bits(residual, count);
        if code_count + count <= MAX_BIT_COUNT {
            self.write_bits(code_bits | bits << code_count, code_count + count);
            return width.into();
        }
        self.write_bits(code_bits, code_count);
        self.write_bits(get_low_bits(bits, MAX_BIT_COUNT), count.min(MAX_BIT_COUNT));
        if count > MAX_BIT_COUNT {
            self.write_bits(bits >> MAX_BIT_COUNT, count - MAX_BIT_COUNT);
        }
        width.into()
    }

    /// Appends the stream, and then its length in bytes as a `u32`.
    pub fn finish_stream(mut self, output: &mut Vec<u8>) {
        (self.bytes)
            .extend(&self.pending_bits.to_le_bytes()[..self.pending_count.div_ceil(8) as usize]);
        output.extend_from_slice(&self.bytes);
        output.extend((self.bytes.len() as u32).to_le_bytes());
    }
}

/// It reads zeros past the end, which are no valid integer.
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    bit_index: usize,
}

impl<'a> BitReader<'a> {
    /// Splits the output of [`BitWriter::finish_stream`] off the end of `input`.
    pub fn split_stream(input: &mut &'a [u8]) -> Option<Self> {
        let (rest, length) = input.split_last_chunk()?;
        let bytes;
        (*input, bytes) = rest.split_at(
            rest.len()
                .checked_sub(u32::from_le_bytes(*length) as usize)?,
        );
        Some(Self {
            bytes,
            bit_index: 0,
        })
    }

    /// Returns `None` after a read past the end.
    pub fn count_remaining_bits(&self) -> Option<usize> {
        (8 * self.bytes.len()).checked_sub(self.bit_index)
    }

    /// Returns at least the next 57 bits.
    #[inline(always)]
    fn peek_bits(&self) -> u64 {
        let rest = self.bytes.get(self.bit_index / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => read_short_word(rest),
        };
        word >> (self.bit_index % 8)
    }

    #[inline(always)]
    pub fn read_bits(&mut self, count: u32) -> u64 {
        let bits = get_low_bits(self.peek_bits(), count);
        self.bit_index += count as usize;
        bits
    }

    #[inline(always)]
    pub fn read_integer(&mut self, prediction: u64, model: &mut IntegerModel) -> io::Result<u64> {
        let bits = self.peek_bits();
        model.value = if bits & 1 == 1 && model.width == 0 {
            self.bit_index += 1;
            prediction
        } else {
            let residual =
                (self.read_residual(bits, &mut model.width)).ok_or(io::ErrorKind::InvalidData)?;
            prediction.wrapping_add(decode_zigzag(residual))
        };
        Ok(model.value)
    }

    /// `bits` are the next ones. It replaces the previous `width`.
    #[inline]
    fn read_residual(&mut self, bits: u64, width: &mut u64) -> Option<u64> {
        let count = Some(bits.trailing_zeros()).filter(|&count| count <= MAX_GAMMA_BIT_COUNT)?;
        let code = 1 << count | get_low_bits(bits >> (count + 1), count);
        self.bit_index += 2 * count as usize + 1;
        *width = width.wrapping_add(decode_zigzag(code - 1));
        let count = match *width {
            // The longest code leaves so many of `bits`.
            0..=42 => {
                let (highest_bit, rest) = ((1 << *width) >> 1, bits >> (2 * count + 1));
                self.bit_index += width.saturating_sub(1) as usize;
                return Some(highest_bit | rest & u64::saturating_sub(highest_bit, 1));
            }
            43..=64 => *width as u32 - 1,
            _ => return None,
        };
        let mut residual = 1 << count | self.read_bits(count.min(MAX_BIT_COUNT));
        if count > MAX_BIT_COUNT {
            residual |= self.read_bits(count - MAX_BIT_COUNT) << MAX_BIT_COUNT;
        }
        Some(residual)
    }
}

#[cold]
fn read_short_word(bytes: &[u8]) -> u64 {
    bytes
        .iter()
        .rfold(0, |word, &byte| word << 8 | u64::from(byte))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    proptest! {
        #[test]
        fn integers_of_every_width_survive_the_stream(inputs in vec((any::<u64>(), 0..=64u32), 0..40)) {
            let values = inputs.iter().map(|&(bits, shift)| bits.checked_shr(shift).unwrap_or(0));
            let (mut writer, mut model, mut bytes) = (BitWriter::with_capacity(0), IntegerModel::default(), vec![7]);
            values.clone().for_each(|value| writer.write_integer(value, 0, &mut model));
            writer.finish_stream(&mut bytes);

            let (mut input, mut model) = (&bytes[..], IntegerModel::default());
            let mut reader = BitReader::split_stream(&mut input).unwrap();
            for value in values {
                prop_assert_eq!(reader.read_integer(0, &mut model).unwrap(), value);
            }
            prop_assert_eq!(input, [7]);
            prop_assert!(reader.count_remaining_bits().unwrap() < 8);
            prop_assert!(reader.read_integer(0, &mut model).is_err());
        }
    }
}
