//! The newest entry of each key.

use crate::Entry;
use crate::Key;
use crate::arena::{Arena, FreeListDepths, Handle};
use crate::index_builder::IndexBuilder;
use crate::key_index::KeyIndex;
use crate::partition::{PARTITION_COUNT, Partition, get_partition_index};
use crate::replay_queue::ReplayQueue;
use pavane::{PrefetchBatch, WorkerPool};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// The most keys whose cache misses are overlapped.
pub const PREFETCH_KEY_COUNT: usize = 64;
/// The same for a scan, which may stop at any key.
const VISIT_KEY_COUNT: usize = 24;

/// A replay maintains the ordered index only below this many keys. Sorting them afterwards is several times faster.
const MIN_DEFERRED_KEY_COUNT: usize = if cfg!(test) { 8 } else { 1 << 18 };

/// A replay without [`KeyTable::run_deferred_work`] applies its queue beyond this many batches.
const MAX_QUEUED_BATCH_COUNT: usize = 2;

#[derive(Clone)]
enum IndexState {
    Current(KeyIndex),
    /// The build, if it has begun since the last change of the table.
    Deferred(Option<Box<IndexBuilder>>),
}

/// A hash table for lookups, and an ordered index that only creations and deletions change.
#[derive(Clone)]
pub struct KeyTable {
    arena: Arena,
    partitions: Box<[Partition; PARTITION_COUNT]>,
    index: IndexState,
    /// Whether the table is past its first replay, so that it keeps its index.
    has_caught_up: bool,
    /// Whether writes go to `replay_queue`, which they do only while `index` is deferred.
    is_queuing: bool,
    replay_queue: ReplayQueue,
    /// The length of all keys and values.
    byte_count: usize,
}

struct FoundEntry<'a> {
    /// In the partition of its key.
    bucket_index: usize,
    handle: Handle,
    entry: Entry<'a>,
}

/// Loads the entries of keys that are about to be read or written.
///
/// An access takes two dependent cache misses: the bucket and the slot.
/// One loop starts each of them for a group of keys, so a group waits about as long as one key.
pub struct KeyPrefetch<'a> {
    table: &'a KeyTable,
    /// The buckets, and whatever else the caller loads with them.
    pub lines: PrefetchBatch,
    hashes: [u64; PREFETCH_KEY_COUNT],
    key_count: usize,
    free_list_depths: FreeListDepths,
}

impl KeyPrefetch<'_> {
    /// Like [`Self::add_key`], and also loads the slot that a value of another size class takes.
    #[inline]
    pub fn add_write(&mut self, key: &[u8], value_bytes: usize) {
        let depths = &mut self.free_list_depths;
        (self.table.arena).prefetch_free_slot(key.len() + value_bytes, depths, &mut self.lines);
        self.add_key(key);
    }

    #[inline]
    pub fn add_key(&mut self, key: &[u8]) {
        if self.table.is_queuing {
            return;
        }
        let hash = xxh3_64(key);
        self.table.partitions[get_partition_index(hash)].prefetch_bucket(hash, &mut self.lines);
        self.hashes[self.key_count] = hash;
        self.key_count += 1;
        if self.key_count == PREFETCH_KEY_COUNT {
            self.start_loads();
        }
    }

    /// Must follow the last key.
    pub fn start_loads(&mut self) {
        self.lines.start_loads();
        let (mut handles, mut handle_count) = ([Handle::from_bits(0); PREFETCH_KEY_COUNT], 0);
        for &hash in &self.hashes[..std::mem::take(&mut self.key_count)] {
            let partition = &self.table.partitions[get_partition_index(hash)];
            if let Some((_, handle)) = partition.find_handle(hash, |_| true) {
                handles[handle_count] = handle;
                handle_count += 1;
            }
        }
        (self.table.arena).prefetch_slots(&handles[..handle_count], usize::MAX, &mut self.lines);
    }
}

impl KeyTable {
    /// Returns the entry of `key`, which may be an absent one.
    #[inline]
    pub fn get_entry<'a>(&'a self, key: &'a [u8]) -> Entry<'a> {
        let entry = match self.replay_queue.is_empty() {
            true => self.find_entry(xxh3_64(key), key).map(|found| found.entry),
            false => self
                .find_slot(key)
                .map(|handle| self.arena.get_entry(handle)),
        };
        entry.unwrap_or(Entry::create_absent(key))
    }

    fn find_slot(&self, key: &[u8]) -> Option<Handle> {
        let hash = xxh3_64(key);
        (self.replay_queue.find_write(&self.arena, hash, key))
            .unwrap_or_else(|| Some(self.find_entry(hash, key)?.handle))
    }

    /// It omits the effect of queued writes.
    #[inline(always)]
    fn find_entry(&self, hash: u64, key: &[u8]) -> Option<FoundEntry<'_>> {
        let mut entry = Entry::create_absent(&[]);
        let (bucket_index, handle) =
            self.partitions[get_partition_index(hash)].find_handle(hash, |handle| {
                entry = self.arena.get_entry(handle);
                entry.key == key
            })?;
        Some(FoundEntry {
            bucket_index,
            handle,
            entry,
        })
    }

    /// Returns an empty set of keys to prefetch.
    #[inline]
    pub fn begin_prefetch(&self) -> KeyPrefetch<'_> {
        KeyPrefetch {
            table: self,
            lines: PrefetchBatch::default(),
            hashes: [0; PREFETCH_KEY_COUNT],
            key_count: 0,
            free_list_depths: [0; _],
        }
    }

    /// Stores `entry`, or removes its key if it is an absent one. `observe` sees the previous entry
    /// and phase, except in a replay. `phase` selects the checkpoint passes that write it.
    pub fn set_entry(&mut self, entry: Entry, phase: u8, observe: impl FnOnce(Entry, u8)) {
        let hash = xxh3_64(entry.key);
        if self.is_queuing {
            self.byte_count += entry.count_bytes();
            return self
                .replay_queue
                .push_write(&mut self.arena, hash, entry, phase);
        } else if !self.replay_queue.is_empty() {
            self.flush_queue(WorkerPool::default());
        }
        let found = self.find_entry(hash, entry.key);
        match &found {
            Some(found) => observe(found.entry, self.arena.get_phase(found.handle)),
            None => observe(Entry::create_absent(entry.key), 0),
        }
        let found =
            found.map(|found| (found.bucket_index, found.handle, found.entry.count_bytes()));
        let partition = &mut self.partitions[get_partition_index(hash)];
        let index = match &mut self.index {
            IndexState::Current(index) => Some(index),
            IndexState::Deferred(builder) => {
                *builder = None;
                None
            }
        };
        self.byte_count += entry.get_version().map_or(0, |_| entry.count_bytes());
        let Some((bucket_index, previous, previous_bytes)) = found else {
            if entry.get_version().is_some() {
                partition.insert_handle(hash, self.arena.store_entry(entry, phase, None));
                if let Some(index) = index {
                    index.insert(entry.key);
                }
            }
            return;
        };
        self.byte_count -= previous_bytes;
        if entry.get_version().is_some() {
            let handle = self.arena.store_entry(entry, phase, Some(previous));
            if handle == previous {
                return;
            }
            partition.set_handle(bucket_index, handle);
        } else {
            partition.remove_handle(bucket_index);
            if let Some(index) = index {
                index.remove(entry.key);
            }
        }
        self.arena.free_slot(previous);
        self.compact_class(previous);
    }

    #[inline]
    fn compact_class(&mut self, freed_handle: Handle) {
        if let Some((old_handle, new_handle)) = self.arena.compact_class(freed_handle) {
            let hash = xxh3_64(self.arena.get_entry(new_handle).key);
            let partition = &mut self.partitions[get_partition_index(hash)];
            let found = partition.find_handle(hash, |handle| handle == old_handle);
            partition.set_handle(
                found.expect("the moved entry is in the table").0,
                new_handle,
            );
        }
    }

    /// Precedes logged changes. A large table that has not caught up yet drops its index, and queues them.
    pub fn begin_replay(&mut self) {
        self.is_queuing = self.is_index_deferred()
            || !self.has_caught_up && self.count_keys() >= MIN_DEFERRED_KEY_COUNT;
        if self.is_queuing {
            self.index = IndexState::Deferred(None);
        }
    }

    pub fn end_replay(&mut self) {
        self.is_queuing = false;
        if self.replay_queue.count_batches() > MAX_QUEUED_BATCH_COUNT {
            self.flush_queue(WorkerPool::default());
        }
    }

    pub fn is_index_deferred(&self) -> bool {
        matches!(self.index, IndexState::Deferred(_))
    }

    fn flush_queue(&mut self, pool: WorkerPool) {
        let queue = std::mem::take(&mut self.replay_queue);
        let unused_handles = queue.apply_writes(&mut self.partitions[..], &self.arena, pool);
        for group in unused_handles.chunks(PREFETCH_KEY_COUNT) {
            self.arena.prefetch_keys(group);
            for &handle in group {
                self.byte_count -= self.arena.get_entry(handle).count_bytes();
                self.arena.free_slot(handle);
            }
        }
        // Only now does each entry that compaction can move have a bucket.
        unused_handles
            .into_iter()
            .for_each(|handle| self.compact_class(handle));
    }

    /// See [`pavane::Durable::run_deferred_work`].
    pub fn run_deferred_work(&mut self, pool: WorkerPool, has_caught_up: bool) {
        self.has_caught_up |= has_caught_up;
        if self.replay_queue.count_batches() > 0 || has_caught_up && !self.replay_queue.is_empty() {
            return self.flush_queue(pool);
        }
        match &mut self.index {
            IndexState::Deferred(None) if has_caught_up => {
                let handles = self.partitions.iter().flat_map(Partition::iter_handles);
                let builder = IndexBuilder::new(&self.arena, self.count_keys(), handles, pool);
                self.index = IndexState::Deferred(Some(builder.into()));
            }
            IndexState::Deferred(Some(builder)) => {
                if builder.run_step(&self.arena, pool) {
                    self.index = IndexState::Current(std::mem::take(&mut builder.index));
                }
            }
            IndexState::Deferred(None) | IndexState::Current(_) => {}
        }
    }

    /// A role starts only with a current index. Any earlier reader sorts the keys.
    fn visit_keys(&self, start: &[u8], mut visit: impl FnMut(&[u8]) -> bool) {
        if let IndexState::Current(index) = &self.index {
            return index.visit_keys(start, visit);
        }
        let ranges = self.arena.list_slot_ranges(u16::MAX.into()).into_iter();
        let keys =
            (ranges.flat_map(|range| self.arena.iter_entries(range))).map(|(_, entry)| entry.key);
        let keys =
            BTreeSet::from_iter(keys.filter(|&key| key >= start && self.find_slot(key).is_some()));
        keys.into_iter().all(&mut visit);
    }

    /// It omits the effect of queued writes.
    pub fn count_keys(&self) -> usize {
        self.partitions
            .iter()
            .map(|partition| partition.handle_count)
            .sum()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Calls `visit` with each entry from the key `start` on and its phase, in order, until it
    /// returns false.
    pub fn visit_entries<'a>(&'a self, start: &[u8], mut visit: impl FnMut(Entry<'a>, u8) -> bool) {
        let mut visit_group = |keys: &mut Vec<Key>| {
            let mut prefetch = self.begin_prefetch();
            keys.iter().for_each(|key| prefetch.add_key(key));
            prefetch.start_loads();
            keys.drain(..).all(|key| {
                let handle = self
                    .find_slot(&key)
                    .expect("the index holds only stored keys");
                visit(self.arena.get_entry(handle), self.arena.get_phase(handle))
            })
        };
        let (mut keys, mut should_continue) = (Vec::with_capacity(VISIT_KEY_COUNT), true);
        self.visit_keys(start, |key| {
            keys.push(key.into());
            should_continue = keys.len() < VISIT_KEY_COUNT || visit_group(&mut keys);
            should_continue
        });
        if should_continue {
            visit_group(&mut keys);
        }
    }
}

impl Default for KeyTable {
    fn default() -> Self {
        let partitions = Box::new(std::array::from_fn(|index| {
            Partition::new(index, PARTITION_COUNT)
        }));
        Self {
            arena: Arena::default(),
            partitions,
            index: IndexState::Current(KeyIndex::default()),
            has_caught_up: false,
            is_queuing: false,
            replay_queue: ReplayQueue::default(),
            byte_count: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, option, prelude::*};
    use std::collections::BTreeMap;

    fn set_value(table: &mut KeyTable, key: u16, value: Option<&[u8]>) -> Option<Vec<u8>> {
        let entry = Entry {
            version: value.is_some().into(),
            key: &key.to_be_bytes(),
            value: value.unwrap_or_default(),
        };
        let mut previous_value = None;
        table.set_entry(entry, 7, |previous, _| {
            previous_value = previous.get_version().map(|_| previous.value.to_vec())
        });
        previous_value
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        /// Each phase gives a range of keys one size, so whole classes fill and empty.
        #[test]
        fn table_matches_a_map(
            phases in vec((0..300u16, 0..300u16, option::of(prop_oneof![0..40usize, 2020..2050usize])), 0..30),
        ) {
            let (mut table, mut expected) = (KeyTable::default(), BTreeMap::new());
            for (first_key, key_count, length) in phases {
                for key in (first_key..first_key + key_count).map(|key| key * 7 % 601) {
                    let value = length.map(|length| vec![key as u8; length]);
                    let previous = set_value(&mut table, key, value.as_deref());
                    prop_assert_eq!(previous, expected.insert(key, value).flatten());
                }
            }
            let mut values = Vec::new();
            table.visit_entries(&[], |entry, phase| {
                assert_eq!(phase, 7);
                values.push(entry.value.to_vec());
                true
            });
            prop_assert!(values.into_iter().eq(expected.into_values().flatten()));
        }
    }

    fn list_keys(table: &KeyTable, start: &[u8]) -> Vec<Vec<u8>> {
        let mut keys = Vec::new();
        table.visit_entries(start, |entry, _| {
            keys.push(entry.key.to_vec());
            true
        });
        keys
    }

    proptest! {
        /// A quarter of the writes are deletions. The prefixes of the keys exceed a head, and they end in zeros.
        #[test]
        fn an_index_that_is_built_late_matches_a_set(
            steps in vec((vec((0..3usize, vec(0..3u8, 0..7), 0..4usize), 0..400), 0..30usize), 1..4),
            thread_count in 1..4usize,
        ) {
            let pool = WorkerPool::new(thread_count, |tasks| tasks.into_iter().rev().for_each(|task| task()));
            let (mut table, mut expected) = (KeyTable::default(), BTreeSet::new());
            for (writes, step_count) in steps {
                for (prefix_index, suffix, size_index) in writes {
                    let key = [vec![1; [2, 12, 300][prefix_index]], suffix].concat();
                    expected.remove(&key);
                    let version = u64::from(size_index < 3 && expected.insert(key.clone()));
                    let value = vec![0; 1100 * size_index * version as usize];
                    if key.len() != 12 { table.begin_replay(); }
                    table.set_entry(Entry { version, key: &key, value: &value }, 0, |_, _| {});
                    table.end_replay();
                    table.run_deferred_work(pool, false);
                    prop_assert_eq!(table.get_entry(&key).version, version);
                }
                prop_assert!(list_keys(&table, &[]).iter().eq(&expected));
                (0..step_count).for_each(|_| table.run_deferred_work(pool, true));
            }
            while table.is_index_deferred() {
                table.run_deferred_work(pool, true);
            }
            for start in expected.iter().step_by(50).cloned().chain([Vec::new()]) {
                prop_assert!(list_keys(&table, &start).iter().eq(expected.range(start..)));
            }
            let byte_count = expected.iter().map(|key| table.get_entry(key).count_bytes()).sum();
            prop_assert_eq!((table.count_keys(), table.get_byte_count()), (expected.len(), byte_count));
        }
    }

    #[test]
    fn memory_follows_a_shift_of_value_sizes() {
        let mut table = KeyTable::default();
        for length in [1000, 500, 3000, 100] {
            for key in 0..10_000 {
                set_value(&mut table, key, Some(&vec![0; length]));
            }
        }
        assert!(
            table.arena.count_bytes() < 10_000 * 140,
            "{} bytes",
            table.arena.count_bytes()
        );
    }

    #[test]
    fn a_moved_entry_does_not_take_the_bucket_of_a_key_with_the_same_tag() {
        let mut keys_by_tag = BTreeMap::new();
        let pair = (1u32..).map(u32::to_be_bytes).find_map(|key| {
            let hash = xxh3_64(&key);
            Some([
                keys_by_tag.insert((get_partition_index(hash), hash >> Handle::BITS), key)?,
                key,
            ])
        });
        let ([first, second], mut table) = (pair.unwrap(), KeyTable::default());
        // The arena moves its last entries once enough earlier ones are free.
        let others = (1..20_000).map(|number| (u32::MAX - number).to_be_bytes());
        let insertions = others.clone().chain([first, second]).map(|key| (key, 1));
        for (key, version) in insertions.chain(others.map(|key| (key, 0))) {
            table.set_entry(
                Entry {
                    version,
                    key: &key,
                    value: &[],
                },
                0,
                |_, _| {},
            );
        }
        assert_eq!(
            [first, second].map(|key| table.get_entry(&key).version),
            [1, 1]
        );
    }
}
