//! Which replication group owns a key.
//!
//! A *shard* is an interval of the key hash. A group owns any number of them, and each change of the
//! owners raises the *epoch* of the map. See journal/shards-and-groups.md.

use memchr::memchr;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Part of the stored format. It differs from the seed of a group's own hash table.
const ROUTING_SEED: u64 = 1;

/// Returns the text between the first `{` and the next `}`, unless it is empty.
pub fn find_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[memchr(b'{', key)? + 1..];
    Some(&rest[..memchr(b'}', rest)?]).filter(|tag| !tag.is_empty())
}

fn hash_key(key: &[u8]) -> u64 {
    xxh3_64_with_seed(find_tag(key).unwrap_or(key), ROUTING_SEED)
}

/// Returns which of `shard_count` equal intervals holds `key`. Of a key that contains a `{tag}`, only
/// the tag is hashed, so keys with the same tag share a shard.
///
/// With the number of groups as `shard_count`, it is the index of the key's group in epoch 0.
pub fn compute_shard_index(key: &[u8], shard_count: usize) -> usize {
    ((u128::from(hash_key(key)) * shard_count as u128) >> 64) as usize
}

/// The hashes of one shard, with both bounds included.
#[pavane::data]
#[derive(Copy)]
struct HashInterval {
    first: u64,
    last: u64,
}

/// Iterates over the shards of one group in epoch 0. Their union does not depend on `shards_per_group`,
/// and holds the keys that versions up to 0.5.0 stored in that group.
fn iter_initial_intervals(
    group_index: usize,
    group_count: usize,
    shards_per_group: u16,
) -> impl Iterator<Item = HashInterval> {
    let shards_per_group = u128::from(shards_per_group.max(1));
    let shard_count = group_count as u128 * shards_per_group;
    let compute_start = move |index: u128| (index << 64).div_ceil(shard_count);
    let first_index = group_index as u128 * shards_per_group;
    (first_index..first_index + shards_per_group).map(move |index| HashInterval {
        first: compute_start(index) as u64,
        last: (compute_start(index + 1) - 1) as u64,
    })
}

/// The owner of every shard. The default has no shards, and must be replaced before a lookup.
#[pavane::data]
#[derive(Default)]
pub struct ShardMap {
    /// Requests to a group carry it.
    pub epoch: u64,
    /// The last hash of each shard, in order, and the index of its group.
    shards: Vec<(u64, u32)>,
}

impl ShardMap {
    /// Returns the map of epoch 0, in which each group owns `shards_per_group` adjacent shards of equal size.
    pub fn create_initial(group_count: usize, shards_per_group: u16) -> Self {
        let shards = (0..group_count).flat_map(|group_index| {
            iter_initial_intervals(group_index, group_count, shards_per_group)
                .map(move |interval| (interval.last, group_index as u32))
        });
        Self {
            epoch: 0,
            shards: shards.collect(),
        }
    }

    /// Returns the number of shards of all groups.
    pub fn count_shards(&self) -> usize {
        self.shards.len()
    }

    /// Returns the index of the group that owns `key`.
    #[inline]
    pub fn find_group_index(&self, key: &[u8]) -> usize {
        let hash = hash_key(key);
        self.shards[self.shards.partition_point(|shard| shard.0 < hash)].1 as usize
    }
}

/// One group's part of a [`ShardMap`]. The default is one shard with every key.
#[pavane::data]
pub struct OwnedShards {
    /// [`ShardMap::epoch`].
    pub epoch: u64,
    /// In order.
    intervals: Vec<HashInterval>,
}

impl OwnedShards {
    /// Returns the part of the group at `group_index` in [`ShardMap::create_initial`].
    pub fn create_initial(group_index: usize, group_count: usize, shards_per_group: u16) -> Self {
        Self {
            epoch: 0,
            intervals: iter_initial_intervals(group_index, group_count, shards_per_group).collect(),
        }
    }

    /// Returns the number of shards of the group.
    pub fn count_shards(&self) -> usize {
        self.intervals.len()
    }

    /// Whether `key` is in one of the shards.
    #[inline]
    pub fn contains_key(&self, key: &[u8]) -> bool {
        let hash = hash_key(key);
        let index = (self.intervals).partition_point(|interval| interval.last < hash);
        (self.intervals.get(index)).is_some_and(|interval| interval.first <= hash)
    }
}

impl Default for OwnedShards {
    fn default() -> Self {
        Self::create_initial(0, 1, 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_0_has_the_groups_of_earlier_versions_for_any_shard_count() {
        for (group_count, shards_per_group) in [(1, 1), (3, 1), (7, 5), (8, 8), (64, 1)] {
            let map = ShardMap::create_initial(group_count, shards_per_group);
            let groups =
                Vec::from_iter((0..group_count).map(|index| {
                    OwnedShards::create_initial(index, group_count, shards_per_group)
                }));
            for key in (0..2000u32).map(u32::to_be_bytes) {
                let expected = compute_shard_index(&key, group_count);
                assert_eq!(map.find_group_index(&key), expected);
                let owners = (0..group_count).filter(|&index| groups[index].contains_key(&key));
                assert_eq!(Vec::from_iter(owners), [expected]);
            }
        }
    }

    #[test]
    fn the_bounds_of_each_interval_have_its_index() {
        let intervals = (0..7).flat_map(|index| iter_initial_intervals(index, 7, 3));
        let mut next_hash = 0;
        for (index, HashInterval { first, last }) in (0..).zip(intervals) {
            assert_eq!(u128::from(first), next_hash);
            assert_eq!(
                [first, last].map(|hash| (u128::from(hash) * 21) >> 64),
                [index; 2]
            );
            next_hash = u128::from(last) + 1;
        }
        assert_eq!(next_hash, 1 << 64);
    }

    #[test]
    fn only_a_complete_nonempty_tag_counts() {
        let cases = [
            ("a{b}c{d}", Some("b")),
            ("{{b}}", Some("{b")),
            ("a{}b{c}", None),
            ("a{b", None),
            ("}a{", None),
        ];
        for (key, expected) in cases {
            assert_eq!(
                find_tag(key.as_bytes()),
                expected.map(str::as_bytes),
                "key {key}"
            );
        }
        assert_eq!(
            compute_shard_index(b"file/{42}/size", 64),
            compute_shard_index(b"42", 64)
        );
    }

    #[test]
    fn sequential_keys_spread_evenly() {
        let mut key_counts = [0; 64];
        for number in 0..64_000 {
            key_counts[compute_shard_index(format!("key{number}").as_bytes(), 64)] += 1;
        }
        assert!(
            key_counts.iter().all(|count| (850..1150).contains(count)),
            "{key_counts:?}"
        );
    }
}
