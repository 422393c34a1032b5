//! The locks of prepared transactions.
//!
//! Locks are on hashes of keys; a collision only causes a needless wait. A written key is locked
//! exclusively, and a key that is only a condition is shared, so that writes fenced by one lease
//! run concurrently.

use crate::Commit;
use pavane::prelude::*;
use sequencer::TransactionId;
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// Its levels are `DECIDED` and `REMOVED`.
const RELEASED: Signal = Signal::new("locks.released");
const DECIDED: u64 = 1;
const REMOVED: u64 = u64::MAX;

#[pavane::data]
struct Holder {
    /// Pairs of a hash and whether it is locked exclusively.
    locks: Vec<(u64, bool)>,
    /// The single-shard commits that wait for this transaction. Until they have run, its locks keep
    /// blocking other transactions, even after its decision.
    waiter_count: u32,
    is_decided: bool,
}

/// The locks of a shard. They are rebuilt from the prepared transactions at each start.
#[pavane::data]
#[derive(Default)]
pub struct Locks {
    /// A hash, a holder, and whether the lock is exclusive.
    claims: BTreeSet<(u64, TransactionId, bool)>,
    holders: BTreeMap<TransactionId, Holder>,
}

fn iter_key_locks(commit: &Commit) -> impl Iterator<Item = (u64, bool)> {
    commit
        .iter_keys()
        .enumerate()
        .map(|(index, key)| (xxh3_64(key), index < commit.writes.len()))
}

impl Locks {
    /// Returns the first holder of `hash` that satisfies `is_blocking(holder, is_exclusive)`.
    fn find_holder(
        &self,
        hash: u64,
        is_blocking: impl Fn(&Holder, bool) -> bool,
    ) -> Option<TransactionId> {
        let mut claims = self
            .claims
            .range((hash, TransactionId::default(), false)..)
            .take_while(|claim| claim.0 == hash);
        claims
            .find(|claim| is_blocking(&self.holders[&claim.1], claim.2))
            .map(|claim| claim.1)
    }

    /// Returns an undecided attempt with the ids of `commit`.
    pub(crate) fn find_earlier_attempt(&self, commit: &Commit) -> Option<TransactionId> {
        if self.claims.is_empty() {
            return None;
        }
        self.find_holder(commit.hash_ids(), |holder, _| !holder.is_decided)
    }

    /// Returns an undecided transaction that writes `key`.
    pub(crate) fn find_writer(&self, key: &[u8]) -> Option<TransactionId> {
        self.find_holder(xxh3_64(key), |holder, is_exclusive| {
            is_exclusive && !holder.is_decided
        })
    }

    /// Returns a transaction that blocks `commit`, which is either about to be applied or, if
    /// `is_prepare`, about to take locks itself.
    pub(crate) fn find_blocker(&self, commit: &Commit, is_prepare: bool) -> Option<TransactionId> {
        iter_key_locks(commit).find_map(|(hash, is_write)| {
            self.find_holder(hash, |holder, is_exclusive| {
                let is_conflicting = (is_write || is_exclusive) && !holder.is_decided;
                is_conflicting || (is_prepare && holder.waiter_count > 0)
            })
        })
    }

    /// It also locks the ids of `commit`, so that a shard prepares one of its attempts at a time.
    pub(crate) fn acquire_locks(&mut self, id: TransactionId, commit: &Commit) {
        let locks: Vec<_> = iter_key_locks(commit)
            .chain([(commit.hash_ids(), true)])
            .collect();
        self.claims.extend(
            locks
                .iter()
                .map(|&(hash, is_exclusive)| (hash, id, is_exclusive)),
        );
        self.holders.insert(
            id,
            Holder {
                locks,
                waiter_count: 0,
                is_decided: false,
            },
        );
    }

    pub(crate) fn release_locks(&mut self, id: TransactionId, context: &mut Context) {
        self.update_holder(id, context, |holder| holder.is_decided = true);
    }

    /// Whether a commit waits for any lock.
    pub fn has_waiter(&self) -> bool {
        self.holders.values().any(|holder| holder.waiter_count > 0)
    }

    pub(crate) fn add_waiter(&mut self, id: TransactionId) {
        self.holders
            .get_mut(&id)
            .expect("the blocker holds locks")
            .waiter_count += 1;
    }

    pub(crate) fn remove_waiter(&mut self, id: TransactionId, context: &mut Context) {
        self.update_holder(id, context, |holder| holder.waiter_count -= 1);
    }

    fn update_holder(
        &mut self,
        id: TransactionId,
        context: &mut Context,
        update: impl FnOnce(&mut Holder),
    ) {
        let holder = self
            .holders
            .get_mut(&id)
            .expect("the transaction holds locks");
        update(holder);
        if holder.is_decided && holder.waiter_count == 0 {
            for &(hash, is_exclusive) in &holder.locks {
                self.claims.remove(&(hash, id, is_exclusive));
            }
            self.holders.remove(&id);
        }
        context.notify_level(RELEASED.with(&id), self.get_level(id));
    }

    fn get_level(&self, id: TransactionId) -> u64 {
        self.holders.get(&id).map_or(
            REMOVED,
            |holder| if holder.is_decided { DECIDED } else { 0 },
        )
    }

    /// Holds once the transaction is decided.
    pub(crate) fn is_decided(&self, id: TransactionId) -> Condition {
        RELEASED.with(&id).until_level(self.get_level(id), DECIDED)
    }

    /// Holds once the transaction is decided and the commits that waited for it have run.
    ///
    /// Only `REMOVED` reaches a level above `DECIDED`, and waits end in the order of their levels, so
    /// the waiter with the lowest `start_cut` gets the locks. In the order of arrival, shards would
    /// give them to different transactions.
    pub(crate) fn is_removed(&self, id: TransactionId, start_cut: u64) -> Condition {
        let level = start_cut.saturating_add(DECIDED + 1);
        RELEASED.with(&id).until_level(self.get_level(id), level)
    }
}
