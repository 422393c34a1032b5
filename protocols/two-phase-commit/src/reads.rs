//! The local code of a [`Participant`] for reads: of the newest value, at a cut, and of the log.

use crate::participant::TRANSACTION_APPLIED;
use crate::undo::Selection;
use crate::{Coordinator, Item, Key, Participant, PrepareSequenceNumber, Value};
use pavane::prelude::*;
use sequencer::{Frontier, SessionId};
use shard_store::Entry;

/// A batch of reads ends after this many bytes of values.
const BATCH_BYTES: usize = 1 << 20;

/// Asks for the newest values of keys on one shard, each by itself.
#[pavane::data]
pub struct KeyQuery {
    /// The keys.
    pub keys: Vec<Key>,
    /// The shard's mark from an earlier attempt of the same reads, or [`PrepareSequenceNumber::LATEST`].
    pub mark: PrepareSequenceNumber,
    /// The coordinator may have missed the cut, so the participant must wait for it itself.
    pub is_retry: bool,
}

/// The newest value of a key. `V` is the value, or its location.
#[pavane::data]
pub struct ReadResult<V = Value> {
    /// The value.
    pub value: Option<V>,
    /// Its version.
    pub version: Option<u64>,
    /// It may be revealed once this many entries of the shard's log have positions.
    pub required_count: u64,
}

impl ReadResult {
    /// Returns the item of `key`, which must be the key that was read.
    pub fn into_item(self, key: Key) -> Item {
        Item {
            key,
            value: self.value,
            version: self.version,
        }
    }
}

/// Returns the number of entries that need positions before all `readings` may be revealed.
pub(crate) fn get_required_count(readings: &[Option<ReadResult>]) -> u64 {
    let counts = readings
        .iter()
        .flatten()
        .map(|reading| reading.required_count);
    counts.max().unwrap_or(0)
}

impl Coordinator {
    /// Returns the items of those `readings` of `keys` that are known to have positions.
    pub(crate) fn list_covered_items(
        &self,
        shard: Member,
        keys: Vec<Key>,
        (session, readings): (SessionId, Vec<Option<ReadResult>>),
    ) -> Vec<Option<Item>> {
        let is_covered = |reading: &ReadResult| {
            self.subscriber
                .is_covered(shard, session, reading.required_count)
                .is_ready()
        };
        let pairs = readings.into_iter().zip(keys);
        pairs
            .map(|(reading, key)| Some(reading.filter(is_covered)?.into_item(key)))
            .collect()
    }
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

    /// Clears the required counts that this shard knows to be covered.
    pub(crate) fn confirm_coverage(
        &self,
        mut readings: Vec<Option<ReadResult>>,
    ) -> Vec<Option<ReadResult>> {
        for reading in readings.iter_mut().flatten() {
            if reading.required_count <= self.source.get_covered_count() {
                reading.required_count = 0;
            }
        }
        readings
    }

    fn create_reading<V>(&self, key: &[u8], copy_value: impl FnOnce(&[u8]) -> V) -> ReadResult<V> {
        let entry = self.store.get_entry(key);
        let count = self.get_required_count(entry);
        ReadResult {
            value: entry.get_version().map(|_| copy_value(entry.value)),
            version: entry.get_version(),
            required_count: if count > self.source.get_covered_count() {
                count
            } else {
                0
            },
        }
    }

    /// Reads the newest value of each key without waiting. A key has no reading if a write that had
    /// committed at `mark` may be missing, if the values before it exceed 1 MiB, or if its value must
    /// wait for `reply_bytes_per_second`.
    pub(crate) fn read_current_keys(
        &mut self,
        keys: &[Key],
        mark: PrepareSequenceNumber,
    ) -> Vec<Option<ReadResult>> {
        self.read_current_keys_with(keys, mark, |value| value.into())
    }

    /// Like [`Self::read_current_keys`], with `copy_value` to store each value.
    pub(crate) fn read_current_keys_with<V>(
        &mut self,
        keys: &[Key],
        mark: PrepareSequenceNumber,
        mut copy_value: impl FnMut(&[u8]) -> V,
    ) -> Vec<Option<ReadResult<V>>> {
        let (is_serving, mut byte_count) = (self.source.is_serving(), 0);
        let read_key = |key: &Key| {
            let is_readable =
                is_serving && byte_count <= BATCH_BYTES && self.locks.is_current(key, mark);
            if !is_readable
                || !self.owned_shards.contains_key(key)
                || (!self.can_reply().is_ready() && self.has_large_value(key))
            {
                return None;
            }
            let mut value_bytes = 0;
            let reading = self.create_reading(key, |value| {
                value_bytes = value.len();
                copy_value(value)
            });
            byte_count += value_bytes;
            self.count_reply(value_bytes);
            Some(reading)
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
        let mut add_entry =
            |entry: Entry| entry.get_version().is_none() || page.add_entry(limit, entry);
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
