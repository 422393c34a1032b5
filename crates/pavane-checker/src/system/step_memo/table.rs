//! A concurrent cache for use inside a step. It never waits for a lock: the supervisor can suspend a holder for
//! ever, and the locks of `DashMap` read a clock, which counts as nondeterminism of the user's code.

use std::collections::HashMap;
use std::sync::RwLock;

use foldhash::fast::FixedState;

const SHARD_COUNT: usize = 256;

type Shard<V> = RwLock<HashMap<u128, V, FixedState>>;

/// The keys are hashes. An operation that meets another one misses, or has no effect.
pub(super) struct Table<V>(Box<[Shard<V>]>);

impl<V> Default for Table<V> {
    fn default() -> Self {
        Self((0..SHARD_COUNT).map(|_| RwLock::default()).collect())
    }
}

impl<V: Clone> Table<V> {
    fn get_shard(&self, key: u128) -> &Shard<V> {
        &self.0[(key >> u64::BITS) as usize % SHARD_COUNT]
    }

    pub fn get(&self, key: u128) -> Option<V> {
        self.get_shard(key).try_read().ok()?.get(&key).cloned()
    }

    pub fn insert(&self, key: u128, value: V) {
        if let Ok(mut shard) = self.get_shard(key).try_write() {
            shard.insert(key, value);
        }
    }

    pub fn clear(&self) {
        for mut shard in self.0.iter().filter_map(|shard| shard.try_write().ok()) {
            *shard = HashMap::default();
        }
    }
}
