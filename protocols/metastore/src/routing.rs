//! Which shard holds a key.

use crate::backlog::{Kind, count_read_bytes, count_request_bytes};
use crate::limits::{validate_commit, validate_keys};
use crate::{Gateway, Shard};
use memchr::memchr;
use pavane::prelude::*;
use two_phase_commit::{Commit, Key, Plan};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Part of the stored format. It differs from the seed of a shard's own hash table.
const ROUTING_SEED: u64 = 1;

/// Returns the text between the first `{` and the next `}`, unless it is empty.
pub(crate) fn find_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[memchr(b'{', key)? + 1..];
    Some(&rest[..memchr(b'}', rest)?]).filter(|tag| !tag.is_empty())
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

/// Lists the distinct shards of `keys`.
fn list_shard_indices<'a>(keys: impl Iterator<Item = &'a Key>, context: &Context) -> Vec<usize> {
    let mut indices = Vec::from_iter(keys.map(|key| find_shard_index(key, context)));
    indices.sort_unstable();
    indices.dedup();
    indices
}

/// Returns the shard that records the outcome of `commit`: that of its least written key, or else of
/// its least key. It must not depend on the order of the writes or conditions.
fn find_home(commit: &Commit, context: &Context) -> Member {
    let written_key = commit.writes.iter().map(|write| &write.key).min();
    let key = written_key.or_else(|| commit.iter_keys().min());
    find_shard(key.map_or(&[], |key| key), context)
}

pub(crate) fn plan_commit(commit: Commit, context: &Context) -> Plan {
    let home = find_home(&commit, context);
    Plan::new(commit, home, |key| find_shard(key, context))
}

/// A commit, with the indices of its shards.
#[pavane::data]
pub(crate) enum Route {
    OneShard(usize, Commit),
    SeveralShards(Vec<usize>, Commit),
}

/// The keys of a read, with the indices of their shards.
pub(crate) enum ReadRoute {
    OneKey(usize, Key),
    SeveralKeys(Vec<usize>, Vec<Key>),
}

impl Gateway {
    /// Refuses a request for `keys` if the sequencer or one of their shards waits for an operator.
    pub(crate) fn verify_shards<'a>(
        &self,
        keys: impl IntoIterator<Item = &'a Key>,
        context: &Context,
    ) -> Result<(), Refusal> {
        let subscriber = &self.coordinator.subscriber;
        if !subscriber.may_refuse() {
            return Ok(());
        }
        let shards: MemberSet = keys
            .into_iter()
            .map(|key| find_shard(key, context))
            .collect();
        subscriber.verify_health(|shard| shards.contains(shard), context)
    }

    /// Validates `commit`, and adds it to `commit_backlog`.
    pub(crate) fn admit_commit(
        &mut self,
        commit: Commit,
        context: &Context,
    ) -> Result<Route, Refusal> {
        validate_commit(&commit)?;
        self.verify_shards(commit.iter_keys(), context)?;
        let first_key = commit.iter_keys().next().map_or(&[][..], |key| key);
        let home_index = find_shard_index(first_key, context);
        let kind = Kind::Commit(count_request_bytes(&commit));
        let is_at_home = |key: &Key| find_shard_index(key, context) == home_index;
        if commit.iter_keys().skip(1).all(is_at_home) {
            self.admit_request(kind, &[home_index], context)?;
            return Ok(Route::OneShard(home_index, commit));
        }
        let indices = list_shard_indices(commit.iter_keys(), context);
        self.admit_request(kind, &indices, context)?;
        Ok(Route::SeveralShards(indices, commit))
    }

    /// Validates a read of `keys`, and adds it to `read_backlog`.
    pub(crate) fn admit_read(
        &mut self,
        mut keys: Vec<Key>,
        context: &Context,
    ) -> Result<ReadRoute, Refusal> {
        validate_keys(&keys)?;
        self.verify_shards(&keys, context)?;
        if let [key] = &keys[..] {
            let index = find_shard_index(key, context);
            self.admit_request(Kind::KeyRead(key.len()), &[index], context)?;
            return Ok(ReadRoute::OneKey(index, keys.swap_remove(0)));
        }
        let indices = list_shard_indices(keys.iter(), context);
        self.admit_request(
            Kind::SnapshotRead(count_read_bytes(&keys)),
            &indices,
            context,
        )?;
        Ok(ReadRoute::SeveralKeys(indices, keys))
    }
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
