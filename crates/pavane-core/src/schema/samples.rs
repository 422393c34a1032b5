//! Infers the structure of a type without a `Schema` from the values that generated inputs decode as.
//!
//! The first input is all zeros. Each further one raises a byte at which the decoder began a read. That
//! selects a variant or gives a collection an element, whose reads are then varied in turn.

use super::graph::Sampler;
use std::collections::{BTreeSet, VecDeque};
use std::{io, num::NonZeroU8, ops::RangeInclusive, panic};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The length of each input.
const INPUT_BYTES: usize = 1024;
/// The most inputs whose reads are varied. Stored hashes depend on this and on their order.
const INPUT_LIMIT: usize = 512;
/// The most inputs that are tried instead of invalid ones. Stored hashes depend on this too.
const REPAIR_LIMIT: usize = 1 << 16;
/// A longer read may be a big-endian length for which, with its first byte raised, the allocation aborts the process.
const MAX_NARROW_READ_BYTES: usize = 4;

/// A prefix, followed by zeros.
pub(crate) struct SampleInput<'a> {
    prefix: &'a [u8],
    offset: usize,
    /// The offset and the length of each read.
    reads: Vec<(usize, usize)>,
}

impl io::Read for SampleInput<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min(INPUT_BYTES - self.offset);
        for (byte, offset) in buffer[..length].iter_mut().zip(self.offset..) {
            *byte = self.prefix.get(offset).copied().unwrap_or(0);
        }
        self.reads
            .extend((length > 0).then_some((self.offset, length)));
        self.offset += length;
        Ok(length)
    }
}

/// The `Debug` text and length of a value, or `None` for an invalid input, and the decoder's reads.
type Sample = (Option<String>, Vec<(usize, usize)>);

/// Returns an error if the decoder panics.
fn decode_sample(sampler: Sampler, prefix: &[u8]) -> std::thread::Result<Sample> {
    panic::catch_unwind(|| {
        let mut input = SampleInput {
            prefix,
            offset: 0,
            reads: Vec::new(),
        };
        let text = sampler(&mut input).ok();
        let text = text.map(|text| format!("{text} in {} bytes", input.offset));
        (text, input.reads)
    })
}

/// Returns whether Borsh's decoder of a `NonZero` integer rejects the input that begins with `prefix`.
fn is_nonzero_expected(sampler: Sampler, prefix: &[u8]) -> bool {
    let mut input = SampleInput {
        prefix,
        offset: 0,
        reads: Vec::new(),
    };
    (sampler(&mut input).err())
        .zip(borsh::from_slice::<NonZeroU8>(&[0]).err())
        .is_some_and(|(error, expected)| error.to_string() == expected.to_string())
}

/// Returns the `Debug` text and the length of the value that zeros decode as, or an empty text.
pub(super) fn describe_zeros(sampler: Sampler) -> String {
    let (text, _) = decode_sample(sampler, &[]).unwrap_or_default();
    text.unwrap_or_default()
}

/// Hashes a sample of each variant and each collection of the type, at any depth.
///
/// Returns the hash that version 0.4.0 stored, and that of the extended search if it has other samples.
pub(super) fn hash_samples(sampler: Sampler) -> (u64, Option<u64>) {
    let mut search = SampleSearch {
        sampler,
        is_extended: false,
        remaining_repairs: 0,
        wide_prefixes: BTreeSet::new(),
    };
    let hash = search.compute_hash();
    (search.is_extended, search.remaining_repairs) = (true, REPAIR_LIMIT);
    let extended_hash = search.compute_hash();
    (hash, (extended_hash != hash).then_some(extended_hash))
}

/// Returns the first `offset` bytes of the input that begins with `parent`, followed by `value`.
fn create_prefix(parent: &[u8], offset: usize, value: u8) -> Vec<u8> {
    let mut prefix = parent.to_vec();
    prefix.resize(offset, 0);
    prefix.push(value);
    prefix
}

/// Returns the values to try in the first byte of a read of `length` bytes.
fn list_values(length: usize) -> RangeInclusive<u8> {
    1..=if length == 1 { u8::MAX } else { 1 }
}

struct SampleSearch {
    sampler: Sampler,
    /// Whether it also finds variants that differ only in digits, and values in which a zero is invalid.
    is_extended: bool,
    remaining_repairs: usize,
    /// The inputs in which the first search raised a read above [`MAX_NARROW_READ_BYTES`].
    /// The extended search raises no other such read, except that of a `NonZero` integer.
    wide_prefixes: BTreeSet<Vec<u8>>,
}

impl SampleSearch {
    /// Returns `text` without its numbers. The extended search keeps the digits of identifiers.
    fn get_shape(&self, text: &str) -> String {
        let (mut shape, mut is_in_word, mut is_in_identifier) = (String::new(), false, false);
        for character in text.chars() {
            let (is_digit, was_in_word) = (character.is_ascii_digit(), is_in_word);
            is_in_word = character.is_alphanumeric() || character == '_';
            is_in_identifier = is_in_word && (is_in_identifier || !was_in_word && !is_digit);
            if self.is_extended && is_in_identifier || !is_digit && character != '-' {
                shape.push(character);
            }
        }
        shape
    }

    /// Like [`decode_sample`]. If the decoder rejects zeros after `prefix`, extends it with valid bytes.
    fn complete_sample(&mut self, prefix: &mut Vec<u8>) -> std::thread::Result<Sample> {
        let mut sample = decode_sample(self.sampler, prefix)?;
        while sample.0.is_none()
            && let Some(repaired) = self.repair_input(prefix, &sample.1)
        {
            (*prefix, sample) = repaired;
        }
        Ok(sample)
    }

    /// Raises one of the `reads` after the invalid `prefix`, so that the decoder succeeds or, in the
    /// case of the last read, continues. Returns the longer prefix and its sample.
    fn repair_input(
        &mut self,
        prefix: &[u8],
        reads: &[(usize, usize)],
    ) -> Option<(Vec<u8>, Sample)> {
        let last = reads.last().filter(|read| read.0 + read.1 < INPUT_BYTES)?;
        for &(offset, length) in reads.iter().rev().take_while(|read| read.0 >= prefix.len()) {
            if length > MAX_NARROW_READ_BYTES
                && !(offset == last.0 && is_nonzero_expected(self.sampler, prefix))
            {
                continue;
            }
            for value in list_values(length) {
                self.remaining_repairs = self.remaining_repairs.checked_sub(1)?;
                let repaired = create_prefix(prefix, offset, value);
                let sample = decode_sample(self.sampler, &repaired).ok()?;
                if sample.0.is_some() || offset == last.0 && sample.1.len() > reads.len() {
                    return Some((repaired, sample));
                }
            }
        }
        None
    }

    /// Returns whether the byte at `offset` rejects a value that is valid in numbers and strings.
    fn is_tag(&mut self, parent: &[u8], offset: usize) -> bool {
        let sample = self.complete_sample(&mut create_prefix(parent, offset, 0x7f));
        matches!(sample, Ok((None, _)))
    }

    fn compute_hash(&mut self) -> u64 {
        let mut prefix = Vec::new();
        let (prefix, text, reads) = match self.complete_sample(&mut prefix) {
            Ok((Some(text), reads)) => (prefix, text, reads),
            // The type may be an enum without the tag 0.
            _ => (Vec::new(), String::new(), vec![(0, 1)]),
        };
        let mut hash = xxh3_64_with_seed(text.as_bytes(), 0);
        let mut shapes = BTreeSet::from([self.get_shape(&text)]);
        let mut pending = VecDeque::from([(prefix, reads.len(), reads)]);
        for _ in 0..INPUT_LIMIT {
            let Some((parent, read_count, varied_reads)) = pending.pop_front() else {
                break;
            };
            for (offset, length) in varied_reads {
                for value in list_values(length).filter(|value| parent.get(offset) != Some(value)) {
                    let mut prefix = create_prefix(&parent, offset, value);
                    if length > MAX_NARROW_READ_BYTES && !self.wide_prefixes.contains(&prefix) {
                        if self.is_extended {
                            break;
                        }
                        self.wide_prefixes.insert(prefix.clone());
                    }
                    let (text, mut reads) = match self.complete_sample(&mut prefix) {
                        Ok((Some(text), reads)) => (text, reads),
                        Ok((None, _)) => continue,
                        Err(_) => break,
                    };
                    hash = xxh3_64_with_seed(&crate::encode(&(&prefix, &text)), hash);
                    if !shapes.insert(self.get_shape(&text)) {
                        // A hand-written `Debug` may print variants as numbers.
                        if self.is_extended && length == 1 && self.is_tag(&parent, offset) {
                            continue;
                        }
                        break;
                    }
                    let count = reads.len();
                    reads.retain(|read| read.0 > offset);
                    // An element only adds reads, and the parent has varied those after them.
                    if length > 1 {
                        reads.truncate(count.saturating_sub(read_count));
                    }
                    pending.push_back((prefix, count, reads));
                }
            }
        }
        hash
    }
}
