//! The keys of a table in order, in a few bytes each.
//!
//! Keys are stored in blocks with front coding, as in LevelDB: each gives the length of the prefix
//! that it shares with its predecessor, and its remaining bytes.

use crate::Key;
use std::collections::BTreeMap;
use std::ops::{Bound, Range};

/// A block is searched linearly, and split beyond this length.
const BLOCK_BYTES: usize = 384;
/// Marks a suffix whose length follows in two bytes.
const LONG_SUFFIX: u8 = u8::MAX;

/// An ordered set of keys.
#[derive(Clone, Default)]
pub struct KeyIndex {
    /// Blocks by a lower bound of their keys. None is empty.
    blocks: BTreeMap<Key, Vec<u8>>,
    /// Reused by the cursors of `insert` and `remove`.
    key_buffer: Vec<u8>,
}

struct Cursor<'a> {
    block: &'a [u8],
    /// The encoding of the current key.
    range: Range<usize>,
    shared_length: usize,
    key: &'a mut Vec<u8>,
}

impl<'a> Cursor<'a> {
    fn new(block: &'a [u8], key: &'a mut Vec<u8>) -> Self {
        Self {
            block,
            range: 0..0,
            shared_length: 0,
            key,
        }
    }

    /// Like [`Self::advance`], but returns the suffix instead of updating `key`.
    #[inline]
    fn read_suffix(&mut self) -> Option<&'a [u8]> {
        let start = self.range.end;
        let (shared_length, suffix_length, header_length) = match self.block[start..] {
            [shared, LONG_SUFFIX, low, high, ..] => (shared, u16::from_le_bytes([low, high]), 4),
            [shared, suffix, ..] => (shared, suffix.into(), 2),
            _ => {
                self.range = start..start;
                return None;
            }
        };
        self.range = start..start + header_length + usize::from(suffix_length);
        self.shared_length = shared_length.into();
        Some(&self.block[start + header_length..self.range.end])
    }

    /// Moves to the next key. At the end it returns false, and `range` is empty.
    fn advance(&mut self) -> bool {
        let Some(suffix) = self.read_suffix() else {
            return false;
        };
        self.key.truncate(self.shared_length);
        self.key.extend_from_slice(suffix);
        true
    }

    /// Moves to the first key that is at least `target`, and returns the length of the prefix that
    /// the key before it shares with `target`.
    fn seek(&mut self, target: &[u8]) -> usize {
        let mut shared_length = 0;
        while let Some(suffix) = self.read_suffix() {
            // Such a key differs from `target` in the same byte as its predecessor.
            if self.shared_length > shared_length {
                continue;
            }
            let (prefix, rest) = target.split_at(self.shared_length);
            let count = count_shared_bytes(suffix, rest);
            if suffix.get(count) >= rest.get(count) {
                prefix.clone_into(self.key);
                self.key.extend_from_slice(suffix);
                break;
            }
            shared_length = prefix.len() + count;
        }
        shared_length
    }
}

#[inline]
pub fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let mut count = 0;
    for (&left, &right) in left.as_chunks().0.iter().zip(right.as_chunks().0) {
        let difference = u64::from_le_bytes(left) ^ u64::from_le_bytes(right);
        count += difference.trailing_zeros() as usize / 8;
        if difference != 0 {
            return count;
        }
    }
    let pairs = left[count..].iter().zip(&right[count..]);
    count + pairs.take_while(|(left, right)| left == right).count()
}

fn encode_key(key: &[u8], shared_length: usize, output: &mut Vec<u8>) {
    let shared_length = u8::try_from(shared_length).unwrap_or(u8::MAX);
    let suffix = &key[shared_length.into()..];
    output.push(shared_length);
    if suffix.len() < LONG_SUFFIX.into() {
        output.push(suffix.len() as u8);
    } else {
        output.push(LONG_SUFFIX);
        output.extend_from_slice(&(suffix.len() as u16).to_le_bytes());
    }
    output.extend_from_slice(suffix);
}

fn bound_above(key: &[u8]) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Bound::Unbounded, Bound::Included(key))
}

/// Replaces `range` of `block` with `replacement`, leaving no spare capacity.
fn replace_range(block: &mut Vec<u8>, range: Range<usize>, replacement: &[u8]) {
    *block = [&block[..range.start], replacement, &block[range.end..]].concat();
}

impl KeyIndex {
    /// Adds `key`, which must be absent.
    pub fn insert(&mut self, key: &[u8]) {
        let block = match self
            .blocks
            .range_mut::<[u8], _>(bound_above(key))
            .next_back()
        {
            Some((_, block)) => block,
            None => self.blocks.entry(Key::default()).or_default(),
        };
        let mut cursor = Cursor::new(block, &mut self.key_buffer);
        let mut replacement = Vec::with_capacity(2 * key.len() + 8);
        encode_key(key, cursor.seek(key), &mut replacement);
        let range = cursor.range;
        if !range.is_empty() {
            encode_key(
                cursor.key,
                count_shared_bytes(key, cursor.key),
                &mut replacement,
            );
        }
        replace_range(block, range, &replacement);

        if block.len() > BLOCK_BYTES {
            let mut cursor = Cursor::new(block, &mut self.key_buffer);
            while cursor.advance()
                && cursor.range.start < block.len() / 2
                && cursor.range.end < block.len()
            {}
            let range = cursor.range;
            if range.start > 0 {
                let mut upper_block = Vec::new();
                encode_key(cursor.key, 0, &mut upper_block);
                upper_block.extend_from_slice(&block[range.end..]);
                *block = block[..range.start].to_vec();
                self.blocks
                    .insert(self.key_buffer.as_slice().into(), upper_block);
            }
        }
    }

    /// Removes `key`, which must be present.
    pub fn remove(&mut self, key: &[u8]) {
        let (bound, block) = self
            .blocks
            .range_mut::<[u8], _>(bound_above(key))
            .next_back()
            .expect("the key has a block");
        let mut cursor = Cursor::new(block, &mut self.key_buffer);
        cursor.seek(key);
        let (start, shared_length) = (cursor.range.start, cursor.shared_length);
        let mut replacement = Vec::new();
        if cursor.advance() {
            encode_key(
                cursor.key,
                shared_length.min(cursor.shared_length),
                &mut replacement,
            );
        }
        let end = cursor.range.end;
        replace_range(block, start..end, &replacement);
        if block.is_empty() {
            let bound = bound.clone();
            self.blocks.remove(&bound);
        }
    }

    /// Calls `visit` with each key from `start` on, in order, until it returns false.
    pub fn visit_keys(&self, start: &[u8], mut visit: impl FnMut(&[u8]) -> bool) {
        let first_bound = self
            .blocks
            .range::<[u8], _>(bound_above(start))
            .next_back()
            .map_or(start, |pair| pair.0);
        let mut key = Vec::new();
        for (_, block) in self
            .blocks
            .range::<[u8], _>((Bound::Included(first_bound), Bound::Unbounded))
        {
            let mut cursor = Cursor::new(block, &mut key);
            while cursor.advance() {
                if cursor.key.as_slice() >= start && !visit(cursor.key) {
                    return;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};
    use std::collections::BTreeSet;

    /// Short alphabets make keys share prefixes; the long ones exceed both one-byte lengths.
    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        let prefix_length =
            prop_oneof![8 => Just(0), 2 => Just(20), 1 => 250..260usize, 1 => Just(600)];
        (prefix_length, vec(0..3u8, 0..6))
            .prop_map(|(length, suffix)| [vec![1; length], suffix].concat())
    }

    proptest! {
        #[test]
        fn index_matches_an_ordered_set(keys in vec(generate_key(), 0..600), start in generate_key()) {
            let (mut index, mut expected) = (KeyIndex::default(), BTreeSet::new());
            for key in keys {
                if expected.remove(&key) {
                    index.remove(&key);
                } else {
                    index.insert(&key);
                    expected.insert(key);
                }
            }
            for start in [Vec::new(), start] {
                let mut actual = Vec::new();
                index.visit_keys(&start, |key| {
                    actual.push(key.to_vec());
                    true
                });
                prop_assert_eq!(actual, expected.range(start..).cloned().collect::<Vec<_>>());
            }
        }
    }

    #[test]
    fn removals_free_their_blocks() {
        let mut index = KeyIndex::default();
        let keys = Vec::from_iter((0..10_000u32).map(u32::to_be_bytes));
        keys.iter().for_each(|key| index.insert(key));
        keys.iter().for_each(|key| index.remove(key));
        assert!(index.blocks.is_empty());
    }
}
