//! Which groups a request goes to.

use crate::admission::{RequestKind, count_read_bytes, count_request_bytes};
use crate::limits::{validate_commit, validate_keys};
use crate::{Gateway, Shard};
use pavane::prelude::*;
use two_phase_commit::{Commit, Key, OwnedShards, Plan, ShardMap};

/// Returns the group that owns `key` in `map`.
pub(crate) fn find_group(map: &ShardMap, key: &[u8], context: &Context) -> Member {
    context.get_member_at::<Shard>(map.find_group_index(key))
}

impl Shard {
    /// Takes this group's shards in epoch 0.
    pub(crate) fn load_owned_shards(&mut self, context: &Context) {
        let shards = OwnedShards::create_initial(
            context.get_index::<Shard>(context.get_member()),
            context.count_members::<Shard>(),
            self.shards_per_group,
        );
        self.grantor.participant.set_initial_shards(shards, context);
    }
}

/// A commit, with its shards.
#[pavane::data]
pub(crate) enum Route {
    OneShard(Member, Commit),
    SeveralShards(Vec<Member>, Commit),
}

/// The keys of a read, with the shard of a single one.
pub(crate) enum ReadRoute {
    OneKey(Member, Key),
    SeveralKeys(Vec<Key>),
}

impl Gateway {
    #[inline]
    pub(crate) fn find_group(&self, key: &[u8]) -> Member {
        self.groups[self.shard_map.find_group_index(key)]
    }

    /// Lists the distinct groups of `keys`.
    pub(crate) fn list_groups<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Vec<Member> {
        let mut indices = Vec::from_iter(keys.map(|key| self.shard_map.find_group_index(key)));
        indices.sort_unstable();
        indices.dedup();
        Vec::from_iter(indices.into_iter().map(|index| self.groups[index]))
    }

    pub(crate) fn plan_commit(&self, commit: Commit) -> Plan {
        let home = self.find_group(commit.find_home_key());
        Plan::new(commit, home, |key| self.find_group(key))
    }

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
        let shards: MemberSet = keys.into_iter().map(|key| self.find_group(key)).collect();
        subscriber.verify_health(|shard| shards.contains(shard), context)
    }

    /// Validates `commit`, and acquires its permits.
    pub(crate) fn admit_commit(
        &self,
        commit: Commit,
        context: &mut Context,
    ) -> Result<Route, Refusal> {
        validate_commit(&commit)?;
        self.verify_shards(commit.iter_keys(), context)?;
        let first_key = commit.iter_keys().next().map_or(&[][..], |key| key);
        let (home, byte_count) = (self.find_group(first_key), count_request_bytes(&commit));
        let is_at_home = |key: &Key| **key == *first_key || self.find_group(key) == home;
        if commit.iter_keys().skip(1).all(is_at_home) {
            self.admit_request(RequestKind::Commit, &[home], byte_count, context)?;
            return Ok(Route::OneShard(home, commit));
        }
        let shards = self.list_groups(commit.iter_keys());
        self.admit_request(RequestKind::Commit, &shards, byte_count, context)?;
        Ok(Route::SeveralShards(shards, commit))
    }

    /// Validates a read of `keys`, and acquires its permits.
    pub(crate) fn admit_read(
        &self,
        mut keys: Vec<Key>,
        context: &mut Context,
    ) -> Result<ReadRoute, Refusal> {
        validate_keys(&keys)?;
        self.verify_shards(&keys, context)?;
        if let [key] = &keys[..] {
            let shard = self.find_group(key);
            self.admit_request(RequestKind::KeyRead, &[shard], key.len(), context)?;
            return Ok(ReadRoute::OneKey(shard, keys.swap_remove(0)));
        }
        let shards = self.list_groups(keys.iter());
        self.admit_request(
            RequestKind::SnapshotRead,
            &shards,
            count_read_bytes(&keys),
            context,
        )?;
        Ok(ReadRoute::SeveralKeys(keys))
    }
}
