//! The keys of a table in order, in a few bytes each.
//!
//! Keys are stored in blocks with front coding, as in LevelDB: each gives the length of the prefix
//! that it shares with its predecessor, and its remaining bytes.

use crate::Key;
use crate::index_page::IndexPage;
use pavane::{prefetch_range, prefetch_value};
use std::collections::BTreeMap;
use std::ops::{Bound, Range};

/// A block is searched linearly, and split beyond this length.
const BLOCK_BYTES: usize = 512;
/// The step in which its allocation grows.
const BLOCK_STEP_BYTES: usize = 64;
const MAX_NEW_KEY_COUNT: usize = 32;
/// A page is split at this many blocks.
const PAGE_BLOCK_COUNT: usize = if cfg!(test) { 4 } else { 128 };
/// Marks a suffix whose length follows in two bytes.
const LONG_SUFFIX: u8 = u8::MAX;

/// An ordered set of keys.
#[derive(Clone, Default)]
pub struct KeyIndex {
    /// Pages by a lower bound of their keys. No block is empty.
    pages: BTreeMap<Key, IndexPage>,
    /// The newest keys, which are in no page yet. They are inserted together, so that their cache misses overlap.
    new_keys: Vec<Key>,
    /// Reused by `insert` and `remove`.
    key_buffer: Vec<u8>,
    encoding_buffer: Vec<u8>,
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

/// Replaces `range` of `block` with `replacement`.
fn replace_range(block: &mut Vec<u8>, range: Range<usize>, replacement: &[u8]) {
    let (old_length, length) = (block.len(), block.len() - range.len() + replacement.len());
    let capacity = length.next_multiple_of(BLOCK_STEP_BYTES);
    if length > old_length {
        block.reserve_exact(capacity - old_length);
        block.resize(length, 0);
    }
    block.copy_within(range.end..old_length, range.start + replacement.len());
    block[range.start..][..replacement.len()].copy_from_slice(replacement);
    block.truncate(length);
    block.shrink_to(capacity);
}

/// Moves the upper half of the keys of `block` to a new one, and returns that after its lower bound.
fn split_block(block: &mut Vec<u8>) -> Option<(Vec<u8>, Vec<u8>)> {
    let (mut key, mut previous_key) = (Vec::new(), Vec::new());
    let mut cursor = Cursor::new(block, &mut key);
    while cursor.advance() && cursor.range.start < block.len() / 2 && cursor.range.end < block.len()
    {
        previous_key.clone_from(cursor.key);
    }
    let range = Some(cursor.range).filter(|range| range.start > 0)?;
    let mut first_key = Vec::new();
    encode_key(&key, 0, &mut first_key);
    let upper_block = [&first_key, &block[range.end..]].concat();
    *block = block[..range.start].to_vec();
    key.truncate(count_shared_bytes(&previous_key, &key) + 1);
    Some((key, upper_block))
}

/// Returns the pages of `keys`, which ascend.
pub fn encode_pages<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Vec<IndexPage> {
    let (mut pages, mut keys) = (Vec::<IndexPage>::new(), keys.peekable());
    let (mut block, mut previous_key) = (Vec::new(), None);
    while let Some(first_key) = keys.next() {
        let bound_length = previous_key.map_or(first_key.len(), |key| {
            count_shared_bytes(key, first_key) + 1
        });
        let last_key = previous_key.insert(first_key);
        block.clear();
        encode_key(first_key, 0, &mut block);
        while let Some(key) = keys.next_if(|_| block.len() < BLOCK_BYTES * 7 / 8) {
            encode_key(key, count_shared_bytes(last_key, key), &mut block);
            *last_key = key;
        }
        if pages
            .last()
            .is_none_or(|page| page.blocks.len() + 1 == PAGE_BLOCK_COUNT)
        {
            pages.push(IndexPage::default());
        }
        let page = pages.last_mut().expect("a page has room");
        page.insert_block(page.blocks.len(), &first_key[..bound_length], block.clone());
    }
    pages
}

impl KeyIndex {
    /// Adds `page`. No key of the index lies between its lower bound and its last key, and none after them in the preceding page.
    pub fn insert_page(&mut self, page: IndexPage) {
        self.pages.insert(page.get_bound(0).into(), page);
    }

    /// Adds `key`, which must be absent.
    pub fn insert(&mut self, key: &[u8]) {
        self.new_keys.push(key.into());
        if self.new_keys.len() == MAX_NEW_KEY_COUNT {
            self.prefetch_new_keys();
            let mut keys = std::mem::take(&mut self.new_keys);
            keys.drain(..).for_each(|key| self.insert_into_page(&key));
            self.new_keys = keys;
        }
    }

    fn prefetch_new_keys(&self) {
        let pages = Vec::from_iter(self.new_keys.iter().filter_map(|key| {
            let (_, page) = self.pages.range::<[u8], _>(bound_above(key)).next_back()?;
            page.prefetch_bounds();
            Some((key, page))
        }));
        let blocks = pages
            .into_iter()
            .map(|(key, page)| &page.blocks[page.find_block_index(key)]);
        for block in Vec::from_iter(blocks.inspect(|&block| prefetch_value(block))) {
            prefetch_range(block.as_ptr(), block.len());
        }
    }

    fn insert_into_page(&mut self, key: &[u8]) {
        let Some((_, page)) = self
            .pages
            .range_mut::<[u8], _>(bound_above(key))
            .next_back()
        else {
            let (mut page, mut block) = (IndexPage::default(), Vec::new());
            encode_key(key, 0, &mut block);
            page.insert_block(0, &[], block);
            return self.insert_page(page);
        };
        let block_index = page.find_block_index(key);
        let (block, replacement) = (&mut page.blocks[block_index], &mut self.encoding_buffer);
        let mut cursor = Cursor::new(block, &mut self.key_buffer);
        replacement.clear();
        encode_key(key, cursor.seek(key), replacement);
        let range = cursor.range;
        if !range.is_empty() {
            encode_key(cursor.key, count_shared_bytes(key, cursor.key), replacement);
        }
        replace_range(block, range, replacement);

        if block.len() > BLOCK_BYTES
            && let Some((bound, upper_block)) = split_block(block)
        {
            page.insert_block(block_index + 1, &bound, upper_block);
            if page.blocks.len() >= PAGE_BLOCK_COUNT {
                let upper_page = page.split_page();
                self.insert_page(upper_page);
            }
        }
    }

    /// Removes `key`, which must be present.
    pub fn remove(&mut self, key: &[u8]) {
        if let Some(index) = self.new_keys.iter().position(|new_key| &new_key[..] == key) {
            return drop(self.new_keys.swap_remove(index));
        }
        let (bound, page) = (self
            .pages
            .range_mut::<[u8], _>(bound_above(key))
            .next_back())
        .expect("the key has a page");
        let block_index = page.find_block_index(key);
        let (block, replacement) = (&mut page.blocks[block_index], &mut self.encoding_buffer);
        prefetch_range(block.as_ptr(), block.len());
        let mut cursor = Cursor::new(block, &mut self.key_buffer);
        cursor.seek(key);
        let (start, shared_length) = (cursor.range.start, cursor.shared_length);
        replacement.clear();
        if cursor.advance() {
            encode_key(
                cursor.key,
                shared_length.min(cursor.shared_length),
                replacement,
            );
        }
        let end = cursor.range.end;
        replace_range(block, start..end, replacement);
        if block.is_empty() {
            page.remove_block(block_index);
        }
        if page.blocks.is_empty() {
            let bound = bound.clone();
            self.pages.remove(&bound);
        }
    }

    /// Calls `visit` with each key from `start` on, in order, until it returns false.
    pub fn visit_keys(&self, start: &[u8], mut visit: impl FnMut(&[u8]) -> bool) {
        let mut new_keys = Vec::from_iter(
            self.new_keys
                .iter()
                .map(|key| &key[..])
                .filter(|&key| key >= start),
        );
        new_keys.sort_unstable();
        let (mut new_keys, mut should_continue) = (new_keys.into_iter().peekable(), true);
        self.visit_pages(start, |key| {
            let mut earlier_keys =
                std::iter::from_fn(|| new_keys.next_if(|&new_key| new_key < key));
            should_continue = earlier_keys.all(&mut visit) && visit(key);
            should_continue
        });
        if should_continue {
            new_keys.all(visit);
        }
    }

    fn visit_pages(&self, start: &[u8], mut visit: impl FnMut(&[u8]) -> bool) {
        let (first_bound, block_index) =
            (self.pages.range::<[u8], _>(bound_above(start)).next_back())
                .map_or((start, 0), |(bound, page)| {
                    (bound, page.find_block_index(start))
                });
        let pages = (self.pages).range::<[u8], _>((Bound::Included(first_bound), Bound::Unbounded));
        let mut key = Vec::new();
        for block in pages.flat_map(|(_, page)| &page.blocks).skip(block_index) {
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
        assert!(index.pages.is_empty());
    }
}
