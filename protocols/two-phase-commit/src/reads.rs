//! The local code of a [`Participant`] for reads: of the newest value, at a cut, and of the log.

use crate::participant::TRANSACTION_APPLIED;
use crate::undo::Selection;
use crate::{Item, Key, Participant, PrepareSequenceNumber};
use pavane::{EncodedList, prelude::*};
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

/// A scan at one shard. It takes several steps if its range has many keys that a move hides.
#[pavane::data]
pub struct Scan {
    /// The items so far.
    pub page: Page<Item>,
    /// The key at which it continues.
    next_key: Option<Key>,
}

impl Scan {
    /// Begins at `start`, which must be at least the scan's prefix.
    pub fn new(start: Key) -> Self {
        Self {
            page: Page::new(),
            next_key: Some(start),
        }
    }

    /// Whether `page` is full, or has the last item of the range.
    pub fn is_finished(&self) -> bool {
        self.next_key.is_none()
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
    #[inline]
    fn read_newest(
        &mut self,
        key: &[u8],
        values: &mut Vec<u8>,
        context: &mut Context,
    ) -> ReadResult {
        let (entry, count) = self
            .find_committed_write(key)
            .map(|entry| (entry, 0))
            .unwrap_or_else(|| {
                let entry = self.store.get_entry(key);
                (entry, self.get_required_count(entry))
            });
        let start = values.len() as u32;
        values.extend_from_slice(entry.value);
        let version = entry.get_version();
        ReadResult {
            value: version.map(|_| start..values.len() as u32),
            version,
            required_count: match self.source.reveal_entries(count, context) {
                true => 0,
                false => count,
            },
        }
    }

    /// Reads the newest value of each key without waiting. A key has no result if a write that had
    /// committed at `mark` may be missing, if the values before it exceed 1 MiB, or if its value must
    /// wait for `reply_bytes_per_second`, or for a link that `is_congested`.
    pub(crate) fn read_current_keys(
        &mut self,
        keys: &EncodedList<Key>,
        mark: PrepareSequenceNumber,
        is_congested: bool,
        values: &mut Vec<u8>,
        context: &mut Context,
    ) -> Vec<Option<ReadResult>> {
        let is_serving = self.source.is_serving();
        let read_key = |key: &[u8]| {
            let is_readable = is_serving
                && values.len() <= BATCH_BYTES
                && (self.locks.is_current(key, mark) || self.find_committed_write(key).is_some());
            if !is_readable
                || !self.can_read(key)
                || (!self.can_reply().is_ready() && self.has_large_value(key))
                || (is_congested && self.has_large_value(key))
            {
                return None;
            }
            let result = self.read_newest(key, values, context);
            self.count_reply(result.value.as_ref().map_or(0, ExactSizeIterator::len));
            Some(result)
        };
        keys.iter_views().map(read_key).collect()
    }

    /// Holds once this shard has applied the transactions of `frontier`.
    pub fn has_applied(&self, frontier: &Frontier) -> Condition {
        TRANSACTION_APPLIED.until_level(
            self.counters.transaction_position,
            frontier.transaction_position,
        )
    }

    pub(crate) fn expire_versions(&mut self) {
        self.undo_queue.expire_elements(&Frontier {
            count: self.source.get_covered_count(),
            transaction_position: self.counters.transaction_position,
            ..Frontier::default()
        });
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

    /// Adds to `scan` the items at `frontier` whose keys start with `prefix`, or returns `None` if those versions are no
    /// longer kept. Unless the result [is finished](Scan::is_finished), pass it again once [`Self::can_continue_scan`] holds.
    pub fn scan_keys_at(
        &mut self,
        frontier: &Frontier,
        prefix: &[u8],
        mut scan: Scan,
        limit: PageLimit,
    ) -> Option<Scan> {
        if self.owned_shards.get_hashes().is_empty() {
            scan.next_key = None;
        }
        // Only the keys up to the end of the page are restored. Some of the newest may not have existed yet.
        let is_distant = self.prepare_read(frontier);
        let (mut key_count, mut hidden_budget) = (
            limit.length.saturating_add(2),
            self.step_weight_limit.max(1),
        );
        while hidden_budget > 0
            && let Some(start) = scan.next_key.take()
        {
            let end = match is_distant || self.may_have_foreign_keys() {
                true => self.find_range_end((prefix, &start), key_count, &mut hidden_budget),
                false => None,
            };
            let range = (prefix, &*start, end.as_deref());
            self.scan_range(frontier, range, limit, &mut scan.page)?;
            if is_distant {
                let selection = Selection::Range {
                    prefix,
                    start: &start,
                    end: range.2,
                };
                self.heavy_weight += self.undo_queue.compute_weight(frontier, &selection);
            }
            scan.next_key = end.filter(|_| !scan.page.is_truncated);
            key_count = key_count.saturating_mul(16);
        }
        if !scan.is_finished() {
            self.heavy_weight += self.step_weight_limit.max(1);
        }
        Some(scan)
    }

    /// Returns the key with `prefix` that follows `key_count` visible keys from `start` on, or `hidden_budget` hidden ones.
    fn find_range_end(
        &self,
        (prefix, start): (&[u8], &[u8]),
        mut key_count: usize,
        hidden_budget: &mut usize,
    ) -> Option<Key> {
        let (may_be_foreign, mut end) = (self.may_have_foreign_keys(), None);
        self.store.visit_entries(start, |entry| {
            if !entry.key.starts_with(prefix) {
                return false;
            } else if key_count == 0 || *hidden_budget == 0 {
                end = Some(entry.key.into());
            } else if may_be_foreign && !self.owned_shards.contains_key(entry.key) {
                *hidden_budget -= 1;
            } else {
                key_count -= 1;
            }
            end.is_none()
        });
        end
    }

    /// Adds the keys with `prefix` from `start` to `end` to `page`.
    fn scan_range(
        &self,
        frontier: &Frontier,
        (prefix, start, end): (&[u8], &[u8], Option<&[u8]>),
        limit: PageLimit,
        page: &mut Page<Item>,
    ) -> Option<()> {
        let selection = Selection::Range { prefix, start, end };
        let restored = self.undo_queue.restore_entries(frontier, &selection)?;
        let mut restored = restored.into_values().peekable();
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
        Some(())
    }
}
