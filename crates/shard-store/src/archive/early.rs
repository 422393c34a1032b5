//! The commits that precede the start of an archive.
//!
//! A shard that had no archive, in an earlier release or under other parameters, has these only in memory.
//! They are copied here when the store trims them, and are dropped with the first span of the archive.

use crate::Payload;
use crate::history::iter_pairs;
use pavane::{encode_into, write_slice};
use std::ops::Range;

/// A block ends at this size.
const BLOCK_BYTES: usize = 256 << 10;

/// A shard's commits at some consecutive positions.
#[pavane::data]
pub struct EarlyBlock {
    /// The first of those positions.
    pub start: u64,
    /// The one after the last.
    pub end: u64,
    /// The position and the payload of each commit.
    bytes: Vec<u8>,
}

impl EarlyBlock {
    /// Returns blocks that cover `positions`, at which the shard has `commits`.
    pub fn split_commits<'a>(
        positions: Range<u64>,
        commits: impl Iterator<Item = (u64, Payload<'a>)>,
    ) -> Vec<Self> {
        let create_block = |start| Self {
            start,
            end: positions.end,
            bytes: Vec::new(),
        };
        let (mut blocks, mut block) = (Vec::new(), create_block(positions.start));
        for (position, payload) in commits {
            if block.bytes.len() >= BLOCK_BYTES {
                block.end = position;
                blocks.push(std::mem::replace(&mut block, create_block(position)));
            }
            encode_into(&position, &mut block.bytes);
            write_slice(&mut block.bytes, |bytes| {
                bytes.extend_from_slice(payload.bytes)
            });
        }
        blocks.push(block);
        blocks
    }

    /// Iterates over the commits, by position.
    pub fn iter_commits(&self) -> impl Iterator<Item = (u64, Payload<'_>)> {
        iter_pairs(&self.bytes).map(|(position, bytes)| (position, Payload::from_history(bytes)))
    }
}
