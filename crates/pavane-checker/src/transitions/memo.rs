//! A concurrent append-only map whose hits take no lock.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicU32, Ordering};

use dashmap::DashMap;
use foldhash::fast::FixedState;

/// Maps each key to a dense index and a value that is computed once.
pub(crate) struct Memo<K, V> {
    entries: boxcar::Vec<(K, V)>,
    indices: DashMap<K, u32, FixedState>,
    /// A direct-mapped cache of `indices`. Readers share its cache lines, unlike a shard's lock.
    cache: Box<[AtomicU32]>,
}

impl<K: Clone + Eq + Hash, V> Memo<K, V> {
    /// Creates a map whose lock-free cache has `2^cache_bits` slots.
    pub(crate) fn new(cache_bits: u32) -> Self {
        let slots = (0..1usize << cache_bits).map(|_| AtomicU32::new(u32::MAX));
        Self {
            entries: boxcar::Vec::new(),
            indices: DashMap::with_hasher_and_shard_amount(FixedState::default(), 64),
            cache: slots.collect(),
        }
    }

    /// Returns the index and value of `key`. `compute` runs without a lock, so racing threads may
    /// both run it; the first result is kept.
    #[inline]
    pub(crate) fn get_or_insert(&self, key: &K, compute: impl FnOnce() -> V) -> (u32, &V) {
        let hash = FixedState::default().hash_one(key) as usize;
        let slot = &self.cache[hash & (self.cache.len() - 1)];
        let cached = slot.load(Ordering::Acquire);
        if cached != u32::MAX
            && let Some((stored, value)) = self.entries.get(cached as usize)
            && stored == key
        {
            return (cached, value);
        }
        let index = self.find_or_insert(key, compute);
        slot.store(index, Ordering::Release);
        (index, self.get(index))
    }

    #[inline(never)]
    fn find_or_insert(&self, key: &K, compute: impl FnOnce() -> V) -> u32 {
        if let Some(index) = self.indices.get(key) {
            return *index;
        }
        let value = compute();
        *self.indices.entry(key.clone()).or_insert_with(|| {
            let index = self.entries.push((key.clone(), value));
            u32::try_from(index).expect("a memo table holds fewer than 2^32 entries")
        })
    }

    /// Returns the value at `index`.
    #[inline]
    pub(crate) fn get(&self, index: u32) -> &V {
        &self.entries[index as usize].1
    }

    /// Returns the key at `index`.
    #[inline]
    pub(crate) fn get_key(&self, index: u32) -> &K {
        &self.entries[index as usize].0
    }

    /// Returns the number of entries.
    pub(crate) fn count_entries(&self) -> usize {
        self.entries.count()
    }

    /// Iterates over the entries in index order.
    pub(crate) fn iterate(&self) -> impl Iterator<Item = (u32, &K, &V)> {
        let entries = self.entries.iter();
        entries.map(|(index, (key, value))| (index as u32, key, value))
    }
}
