//! Which replication group owns a key.
//!
//! A *shard* is an interval of the key hash. A group owns any number of them, and each move of a shard
//! raises its *epoch*. See journal/shards-and-groups.md.

use memchr::memchr;
use pavane::prelude::*;
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Part of the stored format. It differs from the seed of a group's own hash table.
const ROUTING_SEED: u64 = 1;

/// Returns the text between the first `{` and the next `}`, unless it is empty.
#[inline]
pub fn find_tag(key: &[u8]) -> Option<&[u8]> {
    // Most keys are short and have no tag. Two vector comparisons show that, without a call.
    let has_brace = |bytes: &[u8; 16]| {
        bytes
            .iter()
            .fold(false, |found, &byte| found | (byte == b'{'))
    };
    if key.len() <= 32
        && let Some((first, last)) = key.first_chunk().zip(key.last_chunk())
        && !(has_brace(first) | has_brace(last))
    {
        return None;
    }
    let rest = &key[memchr(b'{', key)? + 1..];
    Some(&rest[..memchr(b'}', rest)?]).filter(|tag| !tag.is_empty())
}

/// Returns the hash that selects the shard of `key`: that of its tag, if it has one.
#[inline]
pub fn compute_key_hash(key: &[u8]) -> u64 {
    xxh3_64_with_seed(find_tag(key).unwrap_or(key), ROUTING_SEED)
}

/// Returns which of `shard_count` equal intervals holds `key`. Of a key that contains a `{tag}`, only
/// the tag is hashed, so keys with the same tag share a shard.
///
/// With the initial number of groups as `shard_count`, it is the index of the key's group in epoch 0.
pub fn compute_shard_index(key: &[u8], shard_count: usize) -> usize {
    ((u128::from(compute_key_hash(key)) * shard_count as u128) >> 64) as usize
}

/// How far a move is.
#[pavane::data(json)]
#[derive(Copy)]
#[serde(rename_all = "snake_case")]
pub enum MovePhase {
    /// The source owns the shard, and copies it.
    Copying,
    /// The target owns the shard, and has yet to confirm that.
    Released,
    /// The source keeps the shard, and the target has yet to confirm that.
    Cancelled,
}

/// The hashes of one shard, with both bounds included.
#[pavane::data]
#[derive(Copy, PartialOrd, Ord)]
pub struct HashInterval {
    /// The lowest hash.
    pub first: u64,
    /// The highest hash.
    pub last: u64,
}

impl HashInterval {
    /// Whether the hash of `key` is in the interval.
    pub fn contains_key(self, key: &[u8]) -> bool {
        (self.first..=self.last).contains(&compute_key_hash(key))
    }

    /// Returns the number of its hashes.
    pub fn count_hashes(self) -> u128 {
        u128::from(self.last - self.first) + 1
    }

    /// Whether it has all hashes of `other`.
    pub fn contains_interval(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    /// Whether the intervals share a hash.
    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

/// Returns the element of `elements`, which are in order, whose interval has `hash`.
#[inline]
fn find_element<T>(
    elements: &[T],
    hash: u64,
    get_interval: impl Fn(&T) -> HashInterval,
) -> Option<&T> {
    let index = elements.partition_point(|element| get_interval(element).last < hash);
    elements
        .get(index)
        .filter(|element| get_interval(element).first <= hash)
}

/// Joins the adjacent ones of `intervals`, which are in order.
fn join_intervals(intervals: impl Iterator<Item = HashInterval>) -> Vec<HashInterval> {
    let mut joined = Vec::<HashInterval>::new();
    for interval in intervals {
        match joined.last_mut() {
            Some(previous) if previous.last + 1 == interval.first => previous.last = interval.last,
            _ => joined.push(interval),
        }
    }
    joined
}

/// Iterates over the shards of one group in epoch 0. Their union does not depend on `shards_per_group`,
/// and holds the keys that versions up to 0.5.0 stored in that group. A group beyond the initial `group_count` has none.
fn iter_initial_intervals(
    group_index: usize,
    group_count: usize,
    shards_per_group: u16,
) -> impl Iterator<Item = HashInterval> {
    let shards_per_group = u128::from(shards_per_group.max(1));
    let shard_count = group_count as u128 * shards_per_group;
    let compute_start = move |index: u128| (index << 64).div_ceil(shard_count);
    let first_index = group_index as u128 * shards_per_group;
    (first_index..shard_count.min(first_index + shards_per_group)).map(move |index| HashInterval {
        first: compute_start(index) as u64,
        last: (compute_start(index + 1) - 1) as u64,
    })
}

/// The owner of a shard after a number of moves.
#[pavane::data]
#[derive(Copy)]
pub struct Reassignment {
    /// The shard.
    pub interval: HashInterval,
    /// Exceeds the epoch of every earlier owner of these hashes.
    pub epoch: u64,
    /// The index of the owner.
    pub group_index: u32,
}

/// For each hash that is known to have moved, the reassignment with the highest epoch.
#[pavane::data]
#[derive(Default)]
pub struct Reassignments {
    /// Disjoint, and in order.
    shards: Vec<Reassignment>,
}

impl Reassignments {
    /// Whether no move is known.
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    /// Returns the highest epoch in `interval`.
    pub fn find_epoch(&self, interval: HashInterval) -> u64 {
        let shards = self
            .shards
            .iter()
            .filter(|shard| shard.interval.overlaps(interval));
        shards.map(|shard| shard.epoch).max().unwrap_or(0)
    }

    /// Adds `reassignment`, where its epoch is the highest.
    pub fn add_reassignment(&mut self, reassignment: Reassignment) {
        self.merge_reassignments(&Self {
            shards: vec![reassignment],
        });
    }

    /// Keeps only the reassignments that satisfy `is_kept`.
    pub fn retain_reassignments(&mut self, is_kept: impl FnMut(&Reassignment) -> bool) {
        self.shards.retain(is_kept);
    }

    /// Adds those of `other`. It keeps the bounds of both, which differ if `shards_per_group` has changed.
    pub fn merge_reassignments(&mut self, other: &Self) {
        let intervals = self
            .shards
            .iter()
            .chain(&other.shards)
            .map(|shard| shard.interval);
        let lasts = BTreeSet::from_iter(
            intervals.flat_map(|interval| [interval.first.wrapping_sub(1), interval.last]),
        );
        let mut next_hash = 0;
        let select_later = |last: u64| {
            let first = std::mem::replace(&mut next_hash, last.wrapping_add(1));
            let candidates = [&*self, other]
                .into_iter()
                .filter_map(|known| find_element(&known.shards, last, |shard| shard.interval));
            let later = candidates.max_by_key(|shard| (shard.epoch, shard.group_index))?;
            Some(Reassignment {
                interval: HashInterval { first, last },
                ..*later
            })
        };
        self.shards = lasts.into_iter().filter_map(select_later).collect();
    }

    /// Lists all shards in order. In epoch 0, each of the initial `group_count` groups owns `shards_per_group` adjacent ones of equal size.
    pub fn list_shards(&self, group_count: usize, shards_per_group: u16) -> Vec<Reassignment> {
        let shards = (0..group_count).flat_map(|index| {
            iter_initial_intervals(index, group_count, shards_per_group).map(move |interval| {
                Reassignment {
                    interval,
                    epoch: 0,
                    group_index: index as u32,
                }
            })
        });
        let mut all = Self {
            shards: shards.collect(),
        };
        all.merge_reassignments(self);
        all.shards
    }

    /// Divides each of `shards` at the bounds of these reassignments.
    pub fn split_shards(&self, shards: Vec<Reassignment>) -> Vec<Reassignment> {
        let mut bounds = self.clone();
        for shard in &mut bounds.shards {
            (shard.epoch, shard.group_index) = (0, 0);
        }
        bounds.merge_reassignments(&Self { shards });
        bounds.shards
    }

    /// Returns the owners as members. `groups` are by index.
    pub fn resolve_groups(&self, groups: &[Member]) -> MovedShards {
        MovedShards(
            self.shards
                .iter()
                .map(|shard| (shard.interval, groups[shard.group_index as usize]))
                .collect(),
        )
    }
}

impl Join for Reassignments {
    fn join(mut self, other: Self) -> Self {
        self.merge_reassignments(&other);
        self
    }
}

/// [`Reassignments`], for a role that does not know the order of the groups.
#[pavane::data]
#[derive(Default)]
pub struct MovedShards(Vec<(HashInterval, Member)>);

impl MovedShards {
    /// Whether no move is known.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the owner of `key`, which was `initial_group` in epoch 0.
    pub fn find_group(&self, key: &[u8], initial_group: Member) -> Member {
        find_element(&self.0, compute_key_hash(key), |pair| pair.0)
            .map_or(initial_group, |pair| pair.1)
    }
}

/// The owner of every shard. The default has no shards, and must be replaced before a lookup.
#[pavane::data]
#[derive(Default)]
pub struct ShardMap {
    /// The last hash of each shard, in order, and the index of its group.
    shards: Vec<(u64, u32)>,
    /// [`OwnedShards::get_hashes`] of each group.
    hashes: Vec<Vec<HashInterval>>,
}

impl ShardMap {
    /// Returns the map of [`Reassignments::list_shards`].
    pub fn new(group_count: usize, shards_per_group: u16, reassignments: &Reassignments) -> Self {
        let shards = reassignments.list_shards(group_count, shards_per_group);
        let last_index = shards.iter().map(|shard| shard.group_index).max();
        let mut intervals = vec![Vec::new(); last_index.map_or(0, |index| index as usize + 1)];
        for shard in &shards {
            intervals[shard.group_index as usize].push(shard.interval);
        }
        Self {
            shards: shards
                .iter()
                .map(|shard| (shard.interval.last, shard.group_index))
                .collect(),
            hashes: intervals
                .into_iter()
                .map(|list| join_intervals(list.into_iter()))
                .collect(),
        }
    }

    /// Returns the map before any move.
    pub fn create_initial(group_count: usize, shards_per_group: u16) -> Self {
        Self::new(group_count, shards_per_group, &Reassignments::default())
    }

    /// Returns the number of shards of all groups.
    pub fn count_shards(&self) -> usize {
        self.shards.len()
    }

    /// Returns what [`OwnedShards::get_hashes`] is at the group at `group_index`, according to this map.
    pub fn get_hashes(&self, group_index: usize) -> &[HashInterval] {
        self.hashes.get(group_index).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the indices of the groups that own a shard.
    pub fn iter_owners(&self) -> impl Iterator<Item = usize> {
        (0..self.hashes.len()).filter(|&index| !self.hashes[index].is_empty())
    }

    /// Returns the index of the group that owns `key`.
    #[inline]
    pub fn find_group_index(&self, key: &[u8]) -> usize {
        let hash = compute_key_hash(key);
        self.shards[self.shards.partition_point(|shard| shard.0 < hash)].1 as usize
    }
}

/// One group's part of a [`ShardMap`]. The default is one shard with every key.
#[pavane::data]
pub struct OwnedShards {
    /// The index of the group.
    pub group_index: u32,
    shard_count: usize,
    /// The initial number of groups, and that of the shards of each.
    layout: (usize, u16),
    /// In order, and not adjacent.
    intervals: Vec<HashInterval>,
}

impl OwnedShards {
    /// Returns the part of the group at `group_index` in [`ShardMap::create_initial`].
    pub fn create_initial(group_index: usize, group_count: usize, shards_per_group: u16) -> Self {
        Self {
            group_index: group_index as u32,
            shard_count: iter_initial_intervals(group_index, group_count, shards_per_group).count(),
            layout: (group_count, shards_per_group.max(1)),
            intervals: join_intervals(iter_initial_intervals(
                group_index,
                group_count,
                shards_per_group,
            )),
        }
    }

    /// Returns the part of the same group after `reassignments`. `self` must be that of epoch 0.
    pub fn apply_reassignments(&self, reassignments: &Reassignments) -> Self {
        let group_index = self.group_index;
        let shards = self.intervals.iter().map(|&interval| Reassignment {
            interval,
            epoch: 0,
            group_index,
        });
        let mut all = Reassignments {
            shards: shards.collect(),
        };
        all.merge_reassignments(reassignments);
        all.shards.retain(|shard| shard.group_index == group_index);
        let gained = (all.shards.iter()).filter(|shard| !self.contains_interval(shard.interval));
        let hash_count: u128 = gained.map(|shard| shard.interval.count_hashes()).sum();
        let gained_count = hash_count
            .div_ceil((1u128 << 64).div_ceil(self.count_store_shards(0) as u128))
            as usize;
        Self {
            group_index,
            shard_count: self.shard_count + gained_count,
            layout: self.layout,
            intervals: join_intervals(all.shards.iter().map(|shard| shard.interval)),
        }
    }

    /// Returns a part of the same group that has no key.
    pub fn clone_without_shards(&self) -> Self {
        Self {
            intervals: Vec::new(),
            ..*self
        }
    }

    /// Returns the size of what the group owns or owned in epoch 0, in shards of that epoch, and at least 1. The log of a
    /// shard stays at the group that it leaves.
    pub fn count_shards(&self) -> usize {
        self.shard_count.max(1)
    }

    /// Returns the same for a whole store that has `group_count` groups now.
    pub fn count_store_shards(&self, group_count: usize) -> usize {
        self.layout.0.max(group_count) * usize::from(self.layout.1)
    }

    /// Returns the hashes of the shards, in a form that does not depend on the bounds between them.
    pub fn get_hashes(&self) -> &[HashInterval] {
        &self.intervals
    }

    /// Whether all of `interval` is in the shards.
    pub fn contains_interval(&self, interval: HashInterval) -> bool {
        find_element(&self.intervals, interval.first, |own| *own)
            .is_some_and(|own| own.last >= interval.last)
    }

    /// Whether `key` is in one of the shards.
    #[inline]
    pub fn contains_key(&self, key: &[u8]) -> bool {
        find_element(&self.intervals, compute_key_hash(key), |own| *own).is_some()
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
    fn fragments_of_one_shard_count_as_one() {
        let shards = Reassignments::default().list_shards(3, 1);
        let (mut reassignments, added) = (
            Reassignments::default(),
            OwnedShards::create_initial(3, 3, 1),
        );
        assert!(added.get_hashes().is_empty());
        let mut add_interval = |interval, epoch| {
            reassignments.add_reassignment(Reassignment {
                interval,
                epoch,
                group_index: 3,
            });
            added.apply_reassignments(&reassignments).count_shards()
        };
        for first in 0..20 {
            assert_eq!(
                add_interval(
                    HashInterval {
                        first: 10 * first,
                        last: 10 * first + 5
                    },
                    1
                ),
                1
            );
        }
        let counts = [0, 1, 2].map(|index| add_interval(shards[index].interval, 2));
        assert_eq!(counts, [1, 2, 3]);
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
