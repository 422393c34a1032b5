//! Infers the structure of a type without a `Schema` from the values that generated inputs decode as.
//!
//! The first input is all zeros. Each further one raises a byte at which the decoder began a read. That
//! selects a variant or gives a collection an element, whose reads are then varied in turn.

use super::graph::Sampler;
use std::collections::{BTreeSet, VecDeque};
use std::{io, panic};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The length of each input.
const INPUT_BYTES: usize = 1024;
/// The most inputs whose reads are varied. Stored hashes depend on this and on their order.
const INPUT_LIMIT: usize = 512;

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

/// The `Debug` text and length of a value, and the reads that decoded it.
type Sample = (String, Vec<(usize, usize)>);

/// Returns `Ok(None)` for an invalid input, and an error if the decoder panics.
fn decode_sample(sampler: Sampler, prefix: &[u8]) -> std::thread::Result<Option<Sample>> {
    panic::catch_unwind(|| {
        let mut input = SampleInput {
            prefix,
            offset: 0,
            reads: Vec::new(),
        };
        let text = sampler(&mut input).ok()?;
        Some((format!("{text} in {} bytes", input.offset), input.reads))
    })
}

/// Returns the `Debug` text and the length of the value that zeros decode as, or an empty text.
pub(super) fn describe_zeros(sampler: Sampler) -> String {
    decode_sample(sampler, &[])
        .unwrap_or_default()
        .unwrap_or_default()
        .0
}

/// Hashes a sample of each variant and each collection of the type, at any depth.
pub(super) fn hash_samples(sampler: Sampler) -> u64 {
    let get_shape = |text: &str| {
        text.replace(
            |character: char| character.is_ascii_digit() || character == '-',
            "",
        )
    };
    let first = decode_sample(sampler, &[]).unwrap_or_default();
    // The type may be an enum without the tag 0.
    let (text, reads) = first.unwrap_or((String::new(), vec![(0, 1)]));
    let mut hash = xxh3_64_with_seed(text.as_bytes(), 0);
    let mut shapes = BTreeSet::from([get_shape(&text)]);
    let mut pending = VecDeque::from([(Vec::new(), reads.len(), reads)]);
    for _ in 0..INPUT_LIMIT {
        let Some((parent, read_count, varied_reads)) = pending.pop_front() else {
            break;
        };
        for (offset, length) in varied_reads {
            for value in 1..=if length == 1 { u8::MAX } else { 1 } {
                let mut prefix = parent.clone();
                prefix.resize(offset, 0);
                prefix.push(value);
                let (text, mut reads) = match decode_sample(sampler, &prefix) {
                    Ok(Some(sample)) => sample,
                    Ok(None) => continue,
                    Err(_) => break,
                };
                hash = xxh3_64_with_seed(&crate::encode(&(&prefix, &text)), hash);
                if !shapes.insert(get_shape(&text)) {
                    // The byte is a number, not a tag.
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
