//! Which shard holds a key.

use crate::Shard;
use pavane::prelude::*;
use two_phase_commit::{Commit, Plan};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Part of the stored format. It differs from the seed of a shard's own hash table.
const ROUTING_SEED: u64 = 1;

/// Returns the text between the first `{` and the next `}`, unless it is empty.
pub(crate) fn find_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    Some(&rest[..rest.iter().position(|&byte| byte == b'}')?]).filter(|tag| !tag.is_empty())
}

/// Returns the index of the shard that holds `key`. Of a key that contains a `{tag}`, only the tag
/// is hashed, so keys with the same tag share a shard.
pub fn compute_shard_index(key: &[u8], shard_count: usize) -> usize {
    let hash = xxh3_64_with_seed(find_tag(key).unwrap_or(key), ROUTING_SEED);
    ((u128::from(hash) * shard_count as u128) >> 64) as usize
}

pub(crate) fn find_shard_index(key: &[u8], context: &Context) -> usize {
    compute_shard_index(key, context.count_members::<Shard>())
}

pub(crate) fn find_shard(key: &[u8], context: &Context) -> Member {
    context.get_member_at::<Shard>(find_shard_index(key, context))
}

/// The shards of a commit.
pub(crate) enum Route {
    /// With the index of the shard.
    OneShard(usize, Commit),
    SeveralShards(Box<Plan>),
}

/// The shard of the first key is the commit's home, which records its outcome.
pub(crate) fn route_commit(commit: Commit, context: &Context) -> Route {
    let (home_index, is_local) = {
        let mut indices = commit.iter_keys().map(|key| find_shard_index(key, context));
        let home_index = indices
            .next()
            .unwrap_or_else(|| find_shard_index(&[], context));
        (home_index, indices.all(|index| index == home_index))
    };
    if is_local {
        return Route::OneShard(home_index, commit);
    }
    let home = context.get_member_at::<Shard>(home_index);
    let plan = Plan::new(commit, home, |key| find_shard(key, context));
    Route::SeveralShards(Box::new(plan))
}

#[cfg(test)]
mod tests {
    use super::*;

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
