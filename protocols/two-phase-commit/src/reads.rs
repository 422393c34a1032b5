//! The local code of a [`Participant`] for reads: of the newest value, at a cut, and of the log.

use crate::participant::TRANSACTION_APPLIED;
use crate::undo::Selection;
use crate::{Item, Key, Participant, PrepareSequenceNumber};
use pavane::prelude::*;
use sequencer::Frontier;
use shard_store::Entry;
use std::ops::Range;

/// A batch of reads ends after this many bytes of values.
const BATCH_BYTES: usize = 1 << 20;

/// The newest value of a key.
#[pavane::data]
pub struct ReadResult {
    /// The location of the value in [`BatchReply::values`](crate::BatchReply::values).
    pub value: Option<Range<u32>>,
    /// Its version.
    pub version: Option<u64>,
    /// It may be revealed once this many entries of the shard's log have positions.
    pub required_count: u64,
}

/// The limits on one shard's answer. It holds at least one element, whatever its size.
#[pavane::data]
#[derive(Copy)]
pub struct PageLimit {
    /// The number of elements.
    pub length: usize,
    /// Their total size.
    pub byte_count: usize,
}

/// The first elements of an answer.
#[pavane::data]
pub struct Page<T> {
    /// The elements.
    pub elements: Vec<T>,
    /// Whether more elements follow.
    pub is_truncated: bool,
    byte_count: usize,
}

impl<T> Page<T> {
    pub(crate) fn new() -> Self {
        Self {
            elements: Vec::new(),
            is_truncated: false,
            byte_count: 0,
        }
    }

    /// Adds an element of `byte_count` bytes, or returns false if the page is full.
    pub(crate) fn add_element(
        &mut self,
        limit: PageLimit,
        byte_count: usize,
        create: impl FnOnce() -> T,
    ) -> bool {
        self.byte_count += byte_count;
        let is_full = self.elements.len() >= limit.length || self.byte_count > limit.byte_count;
        self.is_truncated |= is_full && !self.elements.is_empty();
        if !self.is_truncated {
            self.elements.push(create());
        }
        !self.is_truncated
    }
}

impl Page<Item> {
    fn add_entry(&mut self, limit: PageLimit, entry: Entry) -> bool {
        self.add_element(limit, entry.count_bytes(), || entry.to_item())
    }
}

impl Participant {
    /// Returns the newest value and version of `key`, which may not have a position yet.
    pub fn get_newest<'a>(&'a self, key: &'a [u8]) -> Option<(&'a [u8], u64)> {
        let entry = self.store.get_entry(key);
        Some((entry.value, entry.get_version()?))
    }

    /// Lists the keys that start with `prefix`.
    pub fn list_keys(&self, prefix: &[u8]) -> Vec<Key> {
        self.list_keys_from(prefix, prefix, usize::MAX)
    }

    /// Lists at most `limit` keys that start with `prefix`, from `start` on.
    pub fn list_keys_from(&self, prefix: &[u8], start: &[u8], limit: usize) -> Vec<Key> {
        let mut keys = Vec::new();
        self.store.visit_entries(start, |entry| {
            let is_match = entry.key.starts_with(prefix) && keys.len() < limit;
            keys.extend(is_match.then(|| entry.key.into()));
            is_match
        });
        keys
    }

    /// Returns the number of entries that need positions before the newest version of `key` may be revealed.
    pub fn get_required_count_of(&self, key: &[u8]) -> u64 {
        self.get_required_count(self.store.get_entry(key))
    }

    /// Appends the value of `key` to `values`.
    fn read_newest(&self, key: &[u8], values: &mut Vec<u8>) -> ReadResult {
        let entry = self.store.get_entry(key);
        let (count, start) = (self.get_required_count(entry), values.len() as u32);
        values.extend_from_slice(entry.value);
        ReadResult {
            value: entry.get_version().map(|_| start..values.len() as u32),
            version: entry.get_version(),
            required_count: if count > self.source.get_covered_count() {
                count
            } else {
                0
            },
        }
    }

    /// Reads the newest value of each key without waiting. A key has no result if a write that had
    /// committed at `mark` may be missing, if the values before it exceed 1 MiB, or if its value must
    /// wait for `reply_bytes_per_second`, or for a link that `is_congested`.
    pub(crate) fn read_current_keys(
        &mut self,
        keys: &[Key],
        mark: PrepareSequenceNumber,
        is_congested: bool,
        values: &mut Vec<u8>,
    ) -> Vec<Option<ReadResult>> {
        let is_serving = self.source.is_serving();
        let read_key = |key: &Key| {
            let is_readable =
                is_serving && values.len() <= BATCH_BYTES && self.locks.is_current(key, mark);
            if !is_readable
                || !self.can_read(key)
                || (!self.can_reply().is_ready() && self.has_large_value(key))
                || (is_congested && self.has_large_value(key))
            {
                return None;
            }
            let result = self.read_newest(key, values);
            self.count_reply(result.value.as_ref().map_or(0, ExactSizeIterator::len));
            Some(result)
        };
        keys.iter().map(read_key).collect()
    }

    /// Holds once this shard has applied the transactions of `frontier`.
    pub fn has_applied(&self, frontier: &Frontier) -> Condition {
        TRANSACTION_APPLIED.until_level(
            self.counters.transaction_position,
            frontier.transaction_position,
        )
    }

    /// Returns whether many writes follow `frontier`. Such a read indexes some, and counts toward its turn.
    fn prepare_read(&mut self, frontier: &Frontier) -> bool {
        let is_distant = self.undo_queue.is_distant(frontier);
        if is_distant {
            self.heavy_weight += self.undo_queue.build_index(frontier);
        }
        is_distant
    }

    /// Returns the items of `keys` at `frontier`, or `None` if those versions are no longer kept.
    pub fn read_keys_at(
        &mut self,
        frontier: &Frontier,
        keys: &[Key],
        limit: PageLimit,
    ) -> Option<Page<Item>> {
        let selection = Selection::Keys(keys.iter().map(|key| &**key).collect());
        if self.prepare_read(frontier) {
            self.heavy_weight += self.undo_queue.compute_weight(frontier, &selection);
        }
        let restored = self.undo_queue.restore_entries(frontier, &selection)?;
        let mut page = Page::new();
        for key in keys {
            page.add_entry(
                limit,
                restored
                    .get(&**key)
                    .copied()
                    .unwrap_or_else(|| self.store.get_entry(key)),
            );
        }
        Some(page)
    }

    /// Returns the items at `frontier` whose keys start with `prefix` and are at least `start`, or
    /// `None` if those versions are no longer kept. `start` must be at least `prefix`.
    pub fn scan_keys_at(
        &mut self,
        frontier: &Frontier,
        prefix: &[u8],
        start: &[u8],
        limit: PageLimit,
    ) -> Option<Page<Item>> {
        if !self.prepare_read(frontier) {
            return self.scan_range(frontier, (prefix, start, None), limit);
        }
        // Only the keys up to the end of the page are restored. Some of the newest may not have existed yet.
        let mut key_count = limit.length.saturating_add(2);
        loop {
            let keys = self.list_keys_from(prefix, start, key_count);
            let end = keys.get(key_count - 1).map(|key| &**key);
            let page = self.scan_range(frontier, (prefix, start, end), limit)?;
            let selection = Selection::Range { prefix, start, end };
            self.heavy_weight += self.undo_queue.compute_weight(frontier, &selection);
            if page.is_truncated || end.is_none() {
                return Some(page);
            }
            key_count = key_count.saturating_mul(16);
        }
    }

    /// Returns the page of the keys with `prefix` from `start` to `end`.
    fn scan_range(
        &self,
        frontier: &Frontier,
        (prefix, start, end): (&[u8], &[u8], Option<&[u8]>),
        limit: PageLimit,
    ) -> Option<Page<Item>> {
        let selection = Selection::Range { prefix, start, end };
        let restored = self.undo_queue.restore_entries(frontier, &selection)?;
        let mut restored = restored.into_values().peekable();
        let mut page = Page::new();
        if self.owned_shards.get_hashes().is_empty() {
            return Some(page);
        }
        let may_be_foreign = self.may_have_foreign_keys();
        let mut add_entry = |entry: Entry| {
            entry.get_version().is_none()
                || (may_be_foreign && !self.owned_shards.contains_key(entry.key))
                || page.add_entry(limit, entry)
        };
        self.store.visit_entries(start, |newest| {
            let key = newest.key;
            while let Some(deleted) = restored.next_if(|entry| entry.key < key) {
                add_entry(deleted);
            }
            selection.contains(key)
                && add_entry(restored.next_if(|entry| entry.key == key).unwrap_or(newest))
        });
        restored.all(add_entry);
        Some(page)
    }
}
