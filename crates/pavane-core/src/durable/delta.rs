//! The difference between two byte strings, as literals and copies from the first.
//!
//! A delta is a list of instructions: a literal's length, its bytes, and the length and offset of a copy.
//! The numbers are LEB128.

use crate::codec::create_error;
use borsh::BorshDeserialize;
use std::io;

/// The length of the indexed blocks of the base. A common run of twice this length contains one.
const BLOCK_BYTES: usize = 16;
/// A shorter copy saves less than its instruction costs.
const MIN_COPY_BYTES: usize = 8;
/// The index is searched once for this many bytes of a literal.
const SEARCH_BYTES: usize = 16;
/// Shifted rows of equal length still match in part, so the index is also searched after this many copies.
const SEARCH_PERIOD: usize = 8;

fn write_number(mut number: usize, output: &mut Vec<u8>) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

fn read_number(input: &mut &[u8]) -> io::Result<usize> {
    let mut number = 0;
    for shift in (0..usize::BITS).step_by(7) {
        let byte = u8::deserialize(input)?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(create_error("a number in a delta is too long"))
}

fn count_common_bytes(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0);
    let mut length = 0;
    for (&left, &right) in words {
        match u64::from_le_bytes(left) ^ u64::from_le_bytes(right) {
            0 => length += 8,
            difference => return length + difference.trailing_zeros() as usize / 8,
        }
    }
    let bytes = left[length..].iter().zip(&right[length..]);
    length + bytes.take_while(|(left, right)| left == right).count()
}

/// A direct-mapped table of the offsets of the aligned blocks of a base.
struct BlockIndex(Vec<u32>);

impl BlockIndex {
    fn new(base: &[u8]) -> Self {
        let mut index = Self(vec![0; (base.len() / BLOCK_BYTES).next_power_of_two()]);
        for (number, block) in base.as_chunks().0.iter().enumerate().rev() {
            let slot = index.get_slot(block);
            index.0[slot] = (number * BLOCK_BYTES) as u32;
        }
        index
    }

    fn get_slot(&self, block: &[u8; BLOCK_BYTES]) -> usize {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

        let block = u128::from_le_bytes(*block);
        let product = u128::from((block as u64).wrapping_mul(MULTIPLIER) ^ (block >> 64) as u64)
            * u128::from(MULTIPLIER);
        (product ^ (product >> 64)) as usize & (self.0.len() - 1)
    }

    /// Returns an offset in `base` at which a block of `target` from `position` is repeated.
    fn find_match(&self, base: &[u8], target: &[u8], position: usize) -> Option<usize> {
        let expected = target[position..].first_chunk::<BLOCK_BYTES>()?;
        (0..BLOCK_BYTES.min(position + 1)).find_map(|distance| {
            let block = target[position - distance..].first_chunk()?;
            let start = self.0[self.get_slot(block)] as usize;
            let rest = base[start..]
                .starts_with(block)
                .then(|| &base[start + distance..])?;
            rest.starts_with(expected).then_some(start + distance)
        })
    }
}

/// Appends the delta from `base` to `target` to `output`, in linear time.
pub(super) fn write_delta(base: &[u8], target: &[u8], output: &mut Vec<u8>) {
    let mut write_instruction = |literal: &[u8], length, offset| {
        write_number(literal.len(), output);
        output.extend_from_slice(literal);
        write_number(length, output);
        write_number(offset, output);
    };
    let index = std::cell::LazyCell::new(|| BlockIndex::new(base));
    let (mut literal_start, mut position, mut base_position) = (0, 0, 0);
    let mut copy_count = 0;
    while position < target.len() {
        let rest = &target[position..];
        let mut offset = base_position.min(base.len());
        let mut length = count_common_bytes(&base[offset..], rest);
        // Most changes overwrite a few bytes, which needs no index.
        let is_search_due = (position - literal_start) % SEARCH_BYTES
            == SEARCH_BYTES - MIN_COPY_BYTES
            || copy_count >= SEARCH_PERIOD;
        if length < MIN_COPY_BYTES && is_search_due {
            offset = index.find_match(base, target, position).unwrap_or(offset);
            (length, copy_count) = (count_common_bytes(&base[offset..], rest), 0);
        }
        if length < MIN_COPY_BYTES {
            (position, base_position) = (position + MIN_COPY_BYTES, base_position + MIN_COPY_BYTES);
        } else {
            write_instruction(&target[literal_start..position], length, offset);
            (position, base_position) = (position + length, offset + length);
            (literal_start, copy_count) = (position, copy_count + 1);
        }
    }
    if literal_start < target.len() {
        write_instruction(&target[literal_start..], 0, 0);
    }
}

/// Returns the target of `delta`, which [`write_delta`] wrote for `base`. It fails beyond `max_length`.
pub(super) fn apply_delta(base: &[u8], mut delta: &[u8], max_length: usize) -> io::Result<Vec<u8>> {
    let create_range_error = || create_error("a delta exceeds its bounds");
    let mut target = Vec::with_capacity(base.len() + delta.len());
    while !delta.is_empty() {
        let literal_length = read_number(&mut delta)?;
        let literal = (delta.split_off(..literal_length)).ok_or_else(create_range_error)?;
        let (length, offset) = (read_number(&mut delta)?, read_number(&mut delta)?);
        let copy = (base.get(offset..).and_then(|rest| rest.get(..length)))
            .filter(|_| target.len() + literal_length + length <= max_length)
            .ok_or_else(create_range_error)?;
        target.extend_from_slice(literal);
        target.extend_from_slice(copy);
    }
    Ok(target)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*, sample::Index};

    proptest! {
        #[test]
        fn delta_restores_its_target(base in vec(0..3_u8, 0..400), edits in vec((any::<Index>(), 0..40_usize, vec(0..3_u8, 0..40)), 0..5)) {
            let mut target = base.clone();
            for (index, length, inserted) in edits {
                let start = index.index(target.len() + 1);
                target.splice(start..target.len().min(start + length), inserted);
            }
            let mut delta = Vec::new();
            write_delta(&base, &target, &mut delta);
            prop_assert_eq!(apply_delta(&base, &delta, target.len()).unwrap(), target);
        }

        #[test]
        fn arbitrary_delta_stays_within_the_limit(base in vec(any::<u8>(), 0..64), delta in vec(prop_oneof![0..8_u8, any::<u8>()], 0..64)) {
            prop_assert!(apply_delta(&base, &delta, 16).map_or(0, |target| target.len()) <= 16);
        }
    }

    #[test]
    fn delta_of_a_shifted_queue_is_short() {
        let encode_queue = |start: u64| {
            crate::encode(&Vec::from_iter(
                (start..start + 10_000).map(|id| (id, [7_u8; 40])),
            ))
        };
        let mut delta = Vec::new();
        write_delta(&encode_queue(0), &encode_queue(3), &mut delta);
        assert!(delta.len() < 200, "{}", delta.len());
    }
}
