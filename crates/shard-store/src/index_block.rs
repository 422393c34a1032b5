//! The leaves of a [`KeyIndex`](crate::key_index::KeyIndex): consecutive keys, in a few bytes each.
//!
//! A block has front coding, as in LevelDB: each key gives the length of the prefix that it shares with its
//! predecessor, and its remaining bytes. A key with a long unique tail is *truncated*: the block has a prefix, and a
//! [`Fingerprint`] by which the hash table finds the rest. See journal/truncated-keys.md.
//!
//! No other key of the block starts with the prefix of a truncated one, and all strings that do lie within the
//! block's bounds. So prefixes have the order of their keys.

use crate::partition::Fingerprint;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// A block is searched linearly, and split beyond this length.
pub const BLOCK_BYTES: usize = if cfg!(test) { 64 } else { 512 };
/// The step in which its allocation grows.
const BLOCK_STEP_BYTES: usize = 64;
/// Is set in the length of a suffix that a fingerprint follows.
const TRUNCATED_FLAG: u8 = 1 << 7;
/// Marks a suffix whose length follows in two bytes.
const LONG_SUFFIX: u8 = TRUNCATED_FLAG - 1;
/// A prefix has this many bytes beyond those that distinguish it, so that few later keys start with it.
const SPARE_BYTES: usize = 1;

/// A key as a block stores it.
#[derive(Clone, Copy)]
pub struct IndexedKey<'a> {
    /// The whole key, unless it has a `fingerprint`.
    pub prefix: &'a [u8],
    pub fingerprint: Option<Fingerprint>,
}

impl<'a> IndexedKey<'a> {
    pub fn from_key(key: &'a [u8]) -> Self {
        Self {
            prefix: key,
            fingerprint: None,
        }
    }

    /// Truncates `key` if that saves space. It has a predecessor and a successor, which share at most `shared_length` bytes with it.
    pub fn truncate_key(key: &'a [u8], shared_length: usize) -> Self {
        let length = shared_length + 1 + SPARE_BYTES;
        if key.len() <= length + size_of::<Fingerprint>() {
            return Self::from_key(key);
        }
        Self {
            prefix: &key[..length],
            fingerprint: Some(Fingerprint::from_hash(xxh3_64(key))),
        }
    }

    /// Appends the encoding that follows a key with the same first `shared_length` bytes.
    pub fn encode_key(self, shared_length: usize, output: &mut Vec<u8>) {
        let shared_length = u8::try_from(shared_length).unwrap_or(u8::MAX);
        let suffix = &self.prefix[shared_length.into()..];
        let flag = self.fingerprint.map_or(0, |_| TRUNCATED_FLAG);
        output.push(shared_length);
        if suffix.len() < LONG_SUFFIX.into() {
            output.push(flag | suffix.len() as u8);
        } else {
            output.push(flag | LONG_SUFFIX);
            output.extend_from_slice(&(suffix.len() as u16).to_le_bytes());
        }
        output.extend_from_slice(suffix);
        if let Some(Fingerprint(bytes)) = self.fingerprint {
            output.extend_from_slice(&bytes);
        }
    }
}

pub struct Cursor<'a> {
    block: &'a [u8],
    /// The encoding of the current key.
    range: Range<usize>,
    shared_length: usize,
    prefix: &'a mut Vec<u8>,
    fingerprint: Option<Fingerprint>,
}

impl<'a> Cursor<'a> {
    pub fn new(block: &'a [u8], prefix: &'a mut Vec<u8>) -> Self {
        Self {
            block,
            range: 0..0,
            shared_length: 0,
            prefix,
            fingerprint: None,
        }
    }

    pub fn get_key(&self) -> IndexedKey<'_> {
        IndexedKey {
            prefix: self.prefix,
            fingerprint: self.fingerprint,
        }
    }

    /// Like [`Self::advance`], but returns the suffix instead of updating `prefix`.
    #[inline]
    fn read_suffix(&mut self) -> Option<&'a [u8]> {
        let start = self.range.end;
        let [shared_length, length_byte, ref rest @ ..] = self.block[start..] else {
            (self.range, self.fingerprint) = (start..start, None);
            return None;
        };
        let (suffix, mut rest) = match (length_byte & !TRUNCATED_FLAG, rest) {
            (LONG_SUFFIX, &[low, high, ref rest @ ..]) => {
                rest.split_at(u16::from_le_bytes([low, high]).into())
            }
            (length, _) => rest.split_at(length.into()),
        };
        self.fingerprint = (length_byte & TRUNCATED_FLAG != 0).then(|| {
            let bytes;
            (bytes, rest) = rest.split_first_chunk().expect("a fingerprint follows");
            Fingerprint(*bytes)
        });
        self.range = start..self.block.len() - rest.len();
        self.shared_length = shared_length.into();
        Some(suffix)
    }

    /// Moves to the next key. At the end it returns false, and `range` is empty.
    pub fn advance(&mut self) -> bool {
        let Some(suffix) = self.read_suffix() else {
            return false;
        };
        self.prefix.truncate(self.shared_length);
        self.prefix.extend_from_slice(suffix);
        true
    }

    /// Moves to the first key that may be at least `target`, and returns the length of the prefix that
    /// the key before it shares with `target`.
    pub fn seek(&mut self, target: &[u8]) -> usize {
        let mut shared_length = 0;
        while let Some(suffix) = self.read_suffix() {
            // Such a key differs from `target` in the same byte as its predecessor.
            if self.shared_length > shared_length {
                continue;
            }
            let (prefix, rest) = target.split_at(self.shared_length);
            let count = count_shared_bytes(suffix, rest);
            if suffix.get(count) >= rest.get(count)
                || count == suffix.len() && self.fingerprint.is_some()
            {
                prefix.clone_into(self.prefix);
                self.prefix.extend_from_slice(suffix);
                break;
            }
            shared_length = prefix.len() + count;
        }
        shared_length
    }

    pub fn is_at_end(&self) -> bool {
        self.range.is_empty()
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

/// Edits blocks, and reuses its buffers for that.
#[derive(Clone, Default)]
pub struct BlockEditor {
    prefix: Vec<u8>,
    replacement: Vec<u8>,
}

impl BlockEditor {
    /// Adds `key`, which must be absent. `resolve_key` returns the whole of a truncated one.
    pub fn insert_key<'a>(
        &mut self,
        block: &mut Vec<u8>,
        key: &[u8],
        resolve_key: impl FnOnce(IndexedKey) -> &'a [u8],
    ) {
        let mut cursor = Cursor::new(block, &mut self.prefix);
        let mut shared_length = cursor.seek(key);
        self.replacement.clear();
        if cursor.fingerprint.is_some() && key.starts_with(cursor.prefix) {
            let whole_key = IndexedKey::from_key(resolve_key(cursor.get_key()));
            whole_key.encode_key(cursor.shared_length, &mut self.replacement);
            let range = cursor.range;
            replace_range(block, range, &self.replacement);
            self.replacement.clear();
            cursor = Cursor::new(block, &mut self.prefix);
            shared_length = cursor.seek(key);
        }
        if cursor.is_at_end() {
            IndexedKey::from_key(key).encode_key(shared_length, &mut self.replacement);
        } else {
            let next_shared_length = count_shared_bytes(key, cursor.prefix);
            // The strings that start with a prefix of the first or last key could exceed the block's bounds.
            let indexed_key = match cursor.range.start {
                0 => IndexedKey::from_key(key),
                _ => IndexedKey::truncate_key(key, shared_length.max(next_shared_length)),
            };
            indexed_key.encode_key(shared_length, &mut self.replacement);
            cursor
                .get_key()
                .encode_key(next_shared_length, &mut self.replacement);
        }
        let range = cursor.range;
        replace_range(block, range, &self.replacement);
    }

    /// Removes `key`, which must be present.
    pub fn remove_key(&mut self, block: &mut Vec<u8>, key: &[u8]) {
        let mut cursor = Cursor::new(block, &mut self.prefix);
        cursor.seek(key);
        let (start, shared_length) = (cursor.range.start, cursor.shared_length);
        self.replacement.clear();
        if cursor.advance() {
            cursor.get_key().encode_key(
                shared_length.min(cursor.shared_length),
                &mut self.replacement,
            );
        }
        let end = cursor.range.end;
        replace_range(block, start..end, &self.replacement);
    }
}

/// Moves the upper half of the keys of `block` to a new one, and returns that after its lower bound.
pub fn split_block(block: &mut Vec<u8>) -> Option<(Vec<u8>, Vec<u8>)> {
    let (mut prefix, mut previous_prefix) = (Vec::new(), Vec::new());
    let mut cursor = Cursor::new(block, &mut prefix);
    while cursor.advance() && cursor.range.start < block.len() / 2 && cursor.range.end < block.len()
    {
        previous_prefix.clone_from(cursor.prefix);
    }
    let range = Some(cursor.range.clone()).filter(|range| range.start > 0)?;
    let mut first_key = Vec::new();
    cursor.get_key().encode_key(0, &mut first_key);
    let upper_block = [&first_key, &block[range.end..]].concat();
    *block = block[..range.start].to_vec();
    prefix.truncate(count_shared_bytes(&previous_prefix, &prefix) + 1);
    Some((prefix, upper_block))
}
