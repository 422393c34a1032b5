//! The hash that distinguishes a retry from another request with the same ids. It is part of the
//! stored format.

use crate::{Commit, Condition, Write};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The hash of a key, and its version or the hash of its value.
type Pair = (u64, Option<u64>);
type Pairs = SmallVec<[Pair; 4]>;

#[inline]
fn hash_pairs(pairs: &[Pair], seed: u64) -> u64 {
    pairs.iter().fold(seed, |hash, &(key_hash, value)| {
        let words = [hash, key_hash, value.is_some().into(), value.unwrap_or(0)];
        xxh3_64(words.map(u64::to_le_bytes).as_flattened())
    })
}

/// Hashes the last write to each key, in the order of the keys' hashes.
pub fn hash_writes(writes: &[Write]) -> u64 {
    let hash_write = |write: &Write| (xxh3_64(&write.key), write.value.as_deref().map(xxh3_64));
    if let [write] = writes {
        return hash_pairs(&[hash_write(write)], 0);
    }
    let mut pairs: Pairs = writes.iter().rev().map(hash_write).collect();
    pairs.sort_by_key(|pair| pair.0);
    pairs.dedup_by_key(|pair| pair.0);
    hash_pairs(&pairs, 0)
}

impl Commit {
    /// Returns a nonzero hash of 48 bits of the conditions and writes. Their order matters only
    /// among the writes to one key.
    pub fn hash_content(&self) -> u64 {
        let hash_condition =
            |condition: &Condition| (xxh3_64_with_seed(&condition.key, 1), condition.version);
        let mut pairs = Pairs::new();
        if !self.conditions.is_empty() {
            pairs.extend(self.conditions.iter().map(hash_condition));
            pairs.sort_unstable();
            pairs.dedup();
        }
        shorten_hash(hash_pairs(&pairs, hash_writes(&self.writes)))
    }
}

/// Returns the content hash of a commit whose parts have these hashes, in any order.
pub fn combine_hashes(hashes: impl IntoIterator<Item = u64>) -> u64 {
    shorten_hash(hashes.into_iter().fold(0, u64::wrapping_add))
}

fn shorten_hash(hash: u64) -> u64 {
    (hash % (1 << 48)).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn hash_commit(conditions: &[(&str, Option<u64>)], writes: &[(&str, Option<&str>)]) -> u64 {
        let mut commit = Commit::default();
        for &(key, version) in conditions {
            let key = key.into();
            commit.conditions.push(Condition { key, version });
        }
        for &(key, value) in writes {
            let (key, value) = (key.into(), value.map(Into::into));
            commit.writes.push(Write { key, value });
        }
        commit.hash_content()
    }

    #[test]
    fn hashes_are_equal_exactly_for_equal_meanings() {
        let (first, second, deletion) = (("a", Some("1")), ("b", Some("2")), ("a", None));
        assert_eq!(
            hash_commit(&[("a", None), ("b", Some(1))], &[first, second]),
            hash_commit(&[("b", Some(1)), ("a", None)], &[second, first]),
        );
        let hashes = [
            hash_commit(&[], &[]),
            hash_commit(&[], &[first, second]),
            hash_commit(&[], &[("a", Some("2")), ("b", Some("1"))]),
            hash_commit(&[], &[first, deletion]),
            hash_commit(&[], &[deletion, first]),
            hash_commit(&[], &[("a", Some(""))]),
            hash_commit(&[("a", None)], &[]),
            hash_commit(&[("a", Some(0))], &[]),
            hash_commit(&[("a", None)], &[first]),
        ];
        assert_eq!(BTreeSet::from(hashes).len(), hashes.len());
    }
}
