//! Which groups a request goes to.

use crate::admission::{RequestKind, count_read_bytes};
use crate::large_commits::MIN_LARGE_BYTES;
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
            context.count_initial_members::<Shard>(),
            self.shards_per_group,
        );
        self.grantor.participant.set_initial_shards(shards, context);
    }
}

/// A commit, with its shards.
#[pavane::data]
pub(crate) enum Route {
    /// A small commit stays in the parameters of its request. A large one may have to wait.
    OneShard(Member, Option<Box<Commit>>),
    SeveralShards(Vec<Member>, Commit),
}

/// The shard of a read of one key, or the keys of any other.
pub(crate) enum ReadRoute {
    OneKey(Member),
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
    #[inline]
    pub(crate) fn verify_shards<'a>(
        &self,
        keys: impl IntoIterator<Item = &'a [u8]>,
        context: &Context,
    ) -> Result<(), Refusal> {
        let subscriber = &self.coordinator.subscriber;
        if !subscriber.may_refuse() {
            return Ok(());
        }
        let shards: MemberSet = keys.into_iter().map(|key| self.find_group(key)).collect();
        subscriber.verify_health(|shard| shards.contains(shard), context)
    }

    /// Validates the running `commit` request, and acquires its permits.
    #[inline]
    pub(crate) fn admit_commit(&self, context: &mut Context) -> Result<Route, Refusal> {
        let (view, byte_count) = (
            context.view_parameters::<Commit>()?,
            context.get_parameters().len(),
        );
        validate_commit(&view)?;
        self.verify_shards(view.iter_keys(), context)?;
        let mut keys = view.iter_keys();
        let first_key = keys.next().unwrap_or_default();
        let home = self.find_group(first_key);
        if keys.all(|key| key == first_key || self.find_group(key) == home) {
            self.admit_request(RequestKind::Commit, &[home], byte_count, context)?;
            let commit = (byte_count >= MIN_LARGE_BYTES).then(|| decode_parameters(context));
            return Ok(Route::OneShard(home, commit));
        }
        let commit: Commit = decode_parameters(context);
        let shards = self.list_groups(commit.iter_keys());
        self.admit_request(RequestKind::Commit, &shards, byte_count, context)?;
        Ok(Route::SeveralShards(shards, commit))
    }

    /// Validates the running `read` request, and acquires its permits.
    #[inline]
    pub(crate) fn admit_read(&self, context: &mut Context) -> Result<ReadRoute, Refusal> {
        let mut views = context.view_parameters::<Vec<Key>>()?;
        validate_keys(views.clone())?;
        self.verify_shards(views.clone(), context)?;
        if let (1, Some(key)) = (views.len(), views.next()) {
            let shard = self.find_group(key);
            self.admit_request(RequestKind::KeyRead, &[shard], key.len(), context)?;
            return Ok(ReadRoute::OneKey(shard));
        }
        let keys: Vec<Key> = decode_parameters(context);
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

fn decode_parameters<T: pavane::Data>(context: &Context) -> T {
    pavane::decode(context.get_parameters()).expect("parameters that have a view decode")
}
