//! The newest entry of each key.

use super::Entry;
use super::arena::{Arena, Handle};
use super::key_index::KeyIndex;
use hashbrown::{HashTable, hash_table};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

/// Partitions grow one at a time, so that no step rehashes the whole table.
const PARTITION_COUNT: usize = 64;

/// A hash table for lookups, and an ordered index that only creations and deletions change.
#[derive(Clone)]
pub struct KeyTable {
    arena: Arena,
    partitions: Box<[HashTable<Handle>; PARTITION_COUNT]>,
    index: KeyIndex,
}

/// Uses bits that `HashTable` does not: it takes the top 7 as a tag and the lowest as a bucket.
fn get_partition_index(hash: u64) -> usize {
    (hash >> 48) as usize % PARTITION_COUNT
}

impl KeyTable {
    /// Returns the entry of `key`, which may be an absent one.
    pub fn get_entry<'a>(&'a self, key: &'a [u8]) -> Entry<'a> {
        self.find_entry(key).unwrap_or(Entry::create_absent(key))
    }

    fn find_entry(&self, key: &[u8]) -> Option<Entry<'_>> {
        let hash = xxh3_64(key);
        let mut entries = self.partitions[get_partition_index(hash)]
            .iter_hash(hash)
            .map(|&handle| self.arena.get_entry(handle));
        entries.find(|entry| entry.key == key)
    }

    /// Loads what lookups of `keys` will read. The loops are short and their iterations independent,
    /// so the processor overlaps their cache misses.
    pub fn prefetch_keys<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let hashes: SmallVec<[u64; 64]> = keys.map(xxh3_64).collect();
        let find_candidate = |&hash: &u64| {
            self.partitions[get_partition_index(hash)]
                .find(hash, |_| true)
                .copied()
        };
        let handles: SmallVec<[Handle; 64]> = hashes.iter().filter_map(find_candidate).collect();
        std::hint::black_box(
            handles
                .iter()
                .fold(0, |bits, &handle| bits | self.arena.touch_slot(handle)),
        );
    }

    /// Stores `entry`, or removes its key if it is an absent one. `observe` sees the previous entry.
    pub fn set_entry(&mut self, entry: Entry, observe: impl FnOnce(Entry)) {
        let (hash, arena) = (xxh3_64(entry.key), &mut self.arena);
        let slot = self.partitions[get_partition_index(hash)].entry(
            hash,
            |&handle| arena.get_entry(handle).key == entry.key,
            |&handle| xxh3_64(arena.get_entry(handle).key),
        );
        match slot {
            hash_table::Entry::Vacant(slot) => {
                observe(Entry::create_absent(entry.key));
                if entry.get_version().is_some() {
                    slot.insert(arena.store_entry(entry, None));
                    self.index.insert(entry.key);
                }
            }
            hash_table::Entry::Occupied(mut slot) => {
                let previous = *slot.get();
                observe(arena.get_entry(previous));
                if entry.get_version().is_some() {
                    *slot.get_mut() = arena.store_entry(entry, Some(previous));
                    if *slot.get() == previous {
                        return;
                    }
                } else {
                    slot.remove();
                    self.index.remove(entry.key);
                }
                self.free_slot(previous);
            }
        }
    }

    fn free_slot(&mut self, handle: Handle) {
        if let Some((old_handle, new_handle)) = self.arena.free_slot(handle) {
            let hash = xxh3_64(self.arena.get_entry(new_handle).key);
            let slot = self.partitions[get_partition_index(hash)]
                .find_mut(hash, |&handle| handle == old_handle);
            *slot.expect("the moved entry is in the table") = new_handle;
        }
    }

    /// Calls `visit` with each entry from the key `start` on, in order, until it returns false.
    pub fn visit_entries<'a>(&'a self, start: &[u8], mut visit: impl FnMut(Entry<'a>) -> bool) {
        self.index.visit_keys(start, |key| {
            visit(
                self.find_entry(key)
                    .expect("the index holds only stored keys"),
            )
        });
    }
}

impl Default for KeyTable {
    fn default() -> Self {
        let partitions = Box::new([const { HashTable::new() }; PARTITION_COUNT]);
        Self {
            arena: Arena::default(),
            partitions,
            index: KeyIndex::default(),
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
        table.set_entry(entry, |previous| {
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
            table.visit_entries(&[], |entry| {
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
}
