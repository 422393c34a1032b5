//! The newest entry of each key.

use crate::Entry;
use crate::Key;
use crate::arena::{Arena, Handle};
use crate::key_index::KeyIndex;
use crate::partition::Partition;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

/// Partitions grow one at a time, so that no step rehashes the whole table.
const PARTITION_COUNT: usize = 64;

/// The most keys whose cache misses are overlapped.
pub const PREFETCH_KEY_COUNT: usize = 64;
/// The same for a scan, which may stop at any key.
const VISIT_KEY_COUNT: usize = 24;

/// A hash table for lookups, and an ordered index that only creations and deletions change.
#[derive(Clone)]
pub struct KeyTable {
    arena: Arena,
    partitions: Box<[Partition; PARTITION_COUNT]>,
    index: KeyIndex,
    /// The length of all keys and values.
    byte_count: usize,
}

/// Uses bits that a [`Partition`] does not.
fn get_partition_index(hash: u64) -> usize {
    hash as usize % PARTITION_COUNT
}

impl KeyTable {
    /// Returns the entry of `key`, which may be an absent one.
    pub fn get_entry<'a>(&'a self, key: &'a [u8]) -> Entry<'a> {
        self.find_entry(key).unwrap_or(Entry::create_absent(key))
    }

    fn find_entry(&self, key: &[u8]) -> Option<Entry<'_>> {
        let (_, handle) = self.find_handle(xxh3_64(key), key)?;
        Some(self.arena.get_entry(handle))
    }

    /// Returns the index of the bucket of `key` in its partition, and its handle.
    #[inline]
    fn find_handle(&self, hash: u64, key: &[u8]) -> Option<(usize, Handle)> {
        self.partitions[get_partition_index(hash)]
            .find_handle(hash, |handle| self.arena.get_entry(handle).key == key)
    }

    /// Starts to load what storing `entries` will touch. An absent entry stands for a lookup.
    ///
    /// An access takes three dependent cache misses: the bucket, the address of the page, and the slot.
    /// Each loop here starts one of them for a group of keys, so a group waits about as long as one key.
    pub fn prefetch_entries<'a>(&self, entries: impl Iterator<Item = Entry<'a>>) {
        let mut group = SmallVec::<[(u64, Entry); PREFETCH_KEY_COUNT]>::new();
        for entry in entries {
            let hash = xxh3_64(entry.key);
            self.partitions[get_partition_index(hash)].prefetch_bucket(hash);
            group.push((hash, entry));
            if group.len() == PREFETCH_KEY_COUNT {
                self.prefetch_slots(&group);
                group.clear();
            }
        }
        self.prefetch_slots(&group);
    }

    fn prefetch_slots(&self, group: &[(u64, Entry)]) {
        let mut handles = SmallVec::<[Handle; 2 * PREFETCH_KEY_COUNT]>::new();
        for &(hash, entry) in group {
            let found = self.partitions[get_partition_index(hash)].find_handle(hash, |_| true);
            let previous = found.map(|pair| pair.1);
            let next = entry
                .get_version()
                .and_then(|_| self.arena.predict_slot(entry, previous));
            for handle in [previous, next].into_iter().flatten() {
                self.arena.prefetch_page_address(handle);
                handles.push(handle);
            }
        }
        for &handle in &handles {
            self.arena.prefetch_slot(handle);
        }
    }

    /// Stores `entry`, or removes its key if it is an absent one. `observe` sees the previous entry
    /// and phase. `phase` selects the checkpoint passes that write it.
    pub fn set_entry(&mut self, entry: Entry, phase: u8, observe: impl FnOnce(Entry, u8)) {
        let hash = xxh3_64(entry.key);
        let found = self.find_handle(hash, entry.key);
        let partition = &mut self.partitions[get_partition_index(hash)];
        self.byte_count += entry.get_version().map_or(0, |_| entry.count_bytes());
        let Some((bucket_index, previous)) = found else {
            observe(Entry::create_absent(entry.key), 0);
            if entry.get_version().is_some() {
                partition.insert_handle(hash, self.arena.store_entry(entry, phase, None));
                self.index.insert(entry.key);
            }
            return;
        };
        let previous_entry = self.arena.get_entry(previous);
        self.byte_count -= previous_entry.count_bytes();
        observe(previous_entry, self.arena.get_phase(previous));
        if entry.get_version().is_some() {
            let handle = self.arena.store_entry(entry, phase, Some(previous));
            if handle == previous {
                return;
            }
            partition.set_handle(bucket_index, handle);
        } else {
            partition.remove_handle(bucket_index);
            self.index.remove(entry.key);
        }
        self.free_slot(previous);
    }

    fn free_slot(&mut self, handle: Handle) {
        if let Some((old_handle, new_handle)) = self.arena.free_slot(handle) {
            let hash = xxh3_64(self.arena.get_entry(new_handle).key);
            let partition = &mut self.partitions[get_partition_index(hash)];
            let found = partition.find_handle(hash, |handle| handle == old_handle);
            partition.set_handle(
                found.expect("the moved entry is in the table").0,
                new_handle,
            );
        }
    }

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
            self.prefetch_entries(keys.iter().map(|key| Entry::create_absent(key)));
            keys.drain(..).all(|key| {
                let found = self.find_handle(xxh3_64(&key), &key);
                let (_, handle) = found.expect("the index holds only stored keys");
                visit(self.arena.get_entry(handle), self.arena.get_phase(handle))
            })
        };
        let (mut keys, mut should_continue) = (Vec::with_capacity(VISIT_KEY_COUNT), true);
        self.index.visit_keys(start, |key| {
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
        let partitions = Box::new(std::array::from_fn(|_| Partition::default()));
        Self {
            arena: Arena::default(),
            partitions,
            index: KeyIndex::default(),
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
