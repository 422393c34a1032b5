//! The keys that a shard's entries without a position have written. Only their readers wait for a cut.

use crate::Participant;
use shard_store::Entry;
use std::collections::{BTreeMap, VecDeque};
use xxhash_rust::xxh3::xxh3_64;

/// A slice drops at most so many deletions, and each new one drops two more.
const MAX_DROPPED_COUNT: usize = 1 << 13;

/// The entries that one step gives new versions. Each rewrites a segment of the history.
const MAX_RENUMBERED_COUNT: usize = 16;

/// About the memory of an entry, and of each write, beyond keys and values.
const ENTRY_BYTES: usize = 64;
const WRITE_BYTES: usize = 8;

/// The deletions of the log's last entries. An absent key has no version that would identify its entry.
#[pavane::data]
#[derive(Default)]
pub struct Deletions {
    /// The length of the log after the last deletion of each key, by the hash of that key.
    counts: BTreeMap<u64, u64>,
    /// The length of the log after each deletion, and that hash.
    queue: VecDeque<(u64, u64)>,
}

impl Deletions {
    pub(crate) fn add_key(&mut self, key: &[u8], count: u64, covered_count: u64) {
        self.drop_covered(covered_count, 2);
        let hash = xxh3_64(key);
        self.counts.insert(hash, count);
        self.queue.push_back((count, hash));
    }

    fn drop_covered(&mut self, covered_count: u64, limit: usize) {
        let covered =
            std::iter::from_fn(|| self.queue.pop_front_if(|pair| pair.0 <= covered_count));
        for (count, hash) in covered.take(limit) {
            if self.counts.get(&hash) == Some(&count) {
                self.counts.remove(&hash);
            }
        }
    }
}

fn hash_sole_key(key: &[u8]) -> u64 {
    xxh3_64(key).max(1)
}

/// The memory and the keys of the log's last entries.
#[pavane::data]
#[derive(Default)]
pub struct Sizes {
    byte_counts: VecDeque<u32>,
    /// For each of them, [`hash_sole_key`] if it has one write, and otherwise 0.
    sole_key_hashes: VecDeque<u64>,
    total_bytes: u64,
}

impl Sizes {
    /// Adds an entry, by the key and the size of each of its `writes`.
    #[inline]
    pub(crate) fn add_entry<'a>(
        &mut self,
        writes: impl ExactSizeIterator<Item = (&'a [u8], usize)>,
    ) {
        let (has_one_write, mut byte_count, mut key_hash) = (writes.len() == 1, ENTRY_BYTES, 0);
        for (key, write_bytes) in writes {
            byte_count += write_bytes + WRITE_BYTES;
            key_hash = if has_one_write { hash_sole_key(key) } else { 0 };
        }
        self.sole_key_hashes.push_back(key_hash);
        self.byte_counts.push_back(byte_count as u32);
        self.total_bytes += byte_count as u64;
    }

    fn drop_entries(&mut self, entry_count: usize) {
        self.sole_key_hashes.drain(..entry_count);
        self.total_bytes -= self
            .byte_counts
            .drain(..entry_count)
            .map(u64::from)
            .sum::<u64>();
    }
}

impl Participant {
    /// Whether a further commit may be appended. Only a slice lets the shard trim its entries.
    pub(crate) fn can_append(&self) -> bool {
        self.uncovered_sizes.total_bytes < self.unordered_bytes_limit.max(1)
    }

    /// Returns the number of entries that need positions before `entry` may be revealed, or 0.
    /// Otherwise a later read at a cut could return an older version.
    #[inline]
    pub(crate) fn get_required_count(&self, entry: Entry) -> u64 {
        let (versions, deletions) = (&self.uncovered_versions, &self.uncovered_deletions.counts);
        match entry.get_version() {
            None if deletions.is_empty() => 0,
            None => deletions.get(&xxh3_64(entry.key)).copied().unwrap_or(0),
            Some(version) if versions.front().is_none_or(|&oldest| oldest > version) => 0,
            // Any other write is that of a transaction or of a former owner, and has its position.
            Some(version) => (self.find_uncovered_index(version))
                .filter(|&index| {
                    version > self.max_shared_version || self.has_write(index, entry.key)
                })
                .map_or(0, |index| index + 1),
        }
    }

    /// Returns the index in the log of the entry of `uncovered_versions` that has `version`.
    fn find_uncovered_index(&self, version: u64) -> Option<u64> {
        let versions = &self.uncovered_versions;
        let index = pavane::find_partition_point(versions, |&other| other < version);
        (versions.get(index) == Some(&version))
            .then(|| self.counters.progress.count - (versions.len() - index) as u64)
    }

    /// A collision of hashes only makes a read wait.
    fn has_write(&self, index: u64, key: &[u8]) -> bool {
        let hashes = &self.uncovered_sizes.sole_key_hashes;
        let hash = hashes[hashes.len() - (self.counters.progress.count - index) as usize];
        if hash != 0 {
            return hash == hash_sole_key(key);
        }
        let (_, mut entries) = (self.store.iter_singles(index).next())
            .expect("a commit without a position is retained");
        entries.any(|entry| entry.key == key)
    }

    /// Notes the `version` of a transaction. The sequencer has chosen it, so an entry of this shard may have it too.
    pub(crate) fn add_transaction_version(&mut self, version: u64) {
        if self.find_uncovered_index(version).is_some() {
            self.max_shared_version = self.max_shared_version.max(version);
        }
    }

    /// Follows the application of slices.
    pub(crate) fn drop_covered_entries(&mut self) {
        let applied_count = self.source.applied.count;
        let uncovered_count = (self.counters.progress.count - applied_count) as usize;
        let covered_count = (self.uncovered_versions.len()).saturating_sub(uncovered_count);
        self.uncovered_versions.drain(..covered_count);
        if self.uncovered_versions.is_empty() {
            self.max_shared_version = 0;
        }
        self.uncovered_sizes.drop_entries(covered_count);
        self.uncovered_deletions
            .drop_covered(applied_count, MAX_DROPPED_COUNT);
        self.drop_recent_conflicts();
    }

    pub(crate) fn can_renumber_entries(&self) -> bool {
        self.source.has_unproven_entry()
            && self.passes.restore_cursor.is_none()
            && !self.needs_reconciliation()
    }

    /// Gives some entries from before a restore versions above the floor. Old disks can have writes of a shard that has
    /// since left. Those have no effect, so they must not reach the global log.
    pub(crate) fn renumber_entries(&mut self, context: &mut pavane::Context) {
        for _ in 0..MAX_RENUMBERED_COUNT {
            let Some(index) = self.source.take_unproven_index(context) else {
                return;
            };
            let version = self.counters.version.max(self.source.get_version_floor()) + 1;
            self.counters.version = version;
            (self.store).renumber_commit(index, version, |key| self.owned_shards.contains_key(key));
            let offset = (index - self.source.applied.count) as usize;
            self.uncovered_versions[offset] = version;
            // The entry may have lost its write.
            self.uncovered_sizes.sole_key_hashes[offset] = 0;
        }
    }

    /// Continues to read the entries of earlier leaders that have no position. Returns whether it has read all.
    pub(crate) fn restore_uncovered_entries(&mut self, budget: &mut usize) -> bool {
        let applied_count = self.source.applied.count;
        let start = applied_count + self.uncovered_versions.len() as u64;
        for ((version, entries), count) in self.store.iter_singles(start).zip(start + 1..) {
            if *budget == 0 {
                return false;
            }
            *budget -= 1;
            self.uncovered_versions.push_back(version);
            if self.counters.transaction_position > 0 || !self.moves.reassignments.is_empty() {
                self.max_shared_version = version;
            }
            let entries = Vec::from_iter(entries);
            self.uncovered_sizes
                .add_entry(entries.iter().map(|entry| (entry.key, entry.count_bytes())));
            for entry in entries {
                *budget = budget.saturating_sub(1);
                if entry.get_version().is_none() {
                    self.uncovered_deletions
                        .add_key(entry.key, count, applied_count);
                }
            }
        }
        true
    }
}
