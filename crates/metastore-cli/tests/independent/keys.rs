//! The names of the keys that the clients share.

use metastore_api::compute_shard_index;

pub const DATA_KEY_COUNT: usize = 4;
/// The index of a key set's lease, after its data keys.
pub const LEASE_KEY: usize = DATA_KEY_COUNT;
const SHARDS_PER_SET: usize = 3;
const MIN_KEY_SET_COUNT: usize = 3;
const LEASE_PREFIX: &str = "!lease/";

/// An operation accesses one key set, so linearizability can be checked for each set separately.
/// A set spans three shards and has two data keys on the first. Together the sets span all shards.
pub struct KeyNames {
    shard_count: usize,
    names: Vec<[String; DATA_KEY_COUNT + 1]>,
}

impl KeyNames {
    pub fn new(shard_count: usize) -> Self {
        let mut keys = Self {
            shard_count,
            names: Vec::new(),
        };
        for key_set in 0..shard_count.div_ceil(SHARDS_PER_SET).max(MIN_KEY_SET_COUNT) {
            let names = std::array::from_fn(|key| {
                let namespace = if key == LEASE_KEY { LEASE_PREFIX } else { "" };
                let shard_index = keys.get_shard_index(key_set, key);
                (0..)
                    .map(|suffix| format!("{namespace}{}{key}-{suffix}", format_prefix(key_set)))
                    .find(|name| compute_shard_index(name.as_bytes(), shard_count) == shard_index)
                    .unwrap()
            });
            keys.names.push(names);
        }
        keys
    }

    pub fn count_key_sets(&self) -> usize {
        self.names.len()
    }

    pub fn get_shard_index(&self, key_set: usize, key: usize) -> usize {
        (key_set * SHARDS_PER_SET + key % SHARDS_PER_SET) % self.shard_count
    }

    pub fn get_key_name(&self, key_set: usize, key: usize) -> &str {
        &self.names[key_set][key]
    }

    pub fn get_lease_name(&self, key_set: usize) -> &str {
        &self.get_key_name(key_set, LEASE_KEY)[LEASE_PREFIX.len()..]
    }

    /// Returns the key set and the key, or `None` for a key of the background load.
    pub fn parse_key_name(&self, name: &str) -> Option<(usize, usize)> {
        let suffix = name.trim_start_matches(LEASE_PREFIX).strip_prefix("set")?;
        let key_set: usize = suffix.split_once('/')?.0.parse().ok()?;
        let names = self.names.get(key_set)?;
        Some((key_set, names.iter().position(|other| other == name)?))
    }
}

/// The data keys of `key_set` start with this, and are in the order of their indices.
pub fn format_prefix(key_set: usize) -> String {
    format!("set{key_set}/")
}
