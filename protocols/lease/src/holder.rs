//! The local code of a [`Holder`].

use crate::{Holder, Transfer};
use pavane::prelude::*;
use two_phase_commit::{Coordinator, Key, Outcome};

/// A lease as its holder knows it. It may have expired: only a fenced write can tell.
#[pavane::data]
pub struct Grant {
    /// The key of the lease.
    pub key: Key,
    /// The shard of that key.
    pub shard: Member,
    /// The fencing token.
    pub token: u64,
    /// The position of the commit that granted it.
    pub position: u64,
    /// [`crate::Terms::ttl_ms`].
    pub ttl_ms: u64,
}

impl Grant {
    /// Returns the grant that results from `transfer`, if any.
    pub(crate) fn from_outcome(
        shard: Member,
        transfer: &Transfer,
        outcome: Outcome,
    ) -> Option<Self> {
        let Outcome::Committed { position, version } = outcome else {
            return None;
        };
        let ttl_ms = transfer.terms.as_ref()?.ttl_ms;
        Some(Self {
            key: transfer.key.clone(),
            shard,
            token: version,
            position,
            ttl_ms,
        })
    }
}

/// What a holder has done since its start.
#[pavane::data]
#[derive(Copy, Default)]
pub struct HolderCounters {
    /// Free leases that it acquired.
    pub acquisition_count: u64,
    /// Confirmed renewals.
    pub renewal_count: u64,
    /// Leases that it handed off.
    pub handoff_count: u64,
    /// Leases that it lost by expiry or in a failed handoff.
    pub loss_count: u64,
}

impl Holder {
    /// A holder stays with one coordinator until it times out, which keeps connections few.
    pub(crate) fn select_coordinator(&mut self, context: &mut Context) -> Member {
        *self
            .coordinator
            .get_or_insert_with(|| context.choose_member(&context.list_members::<Coordinator>()))
    }

    /// Moves to another coordinator, unless an earlier failure of `failed` already has.
    pub(crate) fn replace_coordinator(&mut self, failed: Member, context: &mut Context) {
        if self.coordinator == Some(failed) {
            let others = context.list_members::<Coordinator>().exclude(failed);
            self.coordinator = (!others.is_empty()).then(|| context.choose_member(&others));
        }
    }

    /// Returns the coordinator for a renewal of `key`. If the last one is unanswered it is another,
    /// because the lease may expire before `coordinator_timeout` does.
    pub(crate) fn begin_renewal(&mut self, key: &Key, context: &mut Context) -> Member {
        if let Some(&failed) = self.pending_renewals.get(key) {
            self.replace_coordinator(failed, context);
        }
        let coordinator = self.select_coordinator(context);
        self.pending_renewals.insert(key.clone(), coordinator);
        coordinator
    }

    pub(crate) fn add_grant(&mut self, grant: Grant, context: &mut Context) {
        if self
            .grants
            .get(&grant.key)
            .is_none_or(|held| held.token < grant.token)
        {
            context.emit(&grant);
            self.schedule_renewal(&grant, context);
            self.grants.insert(grant.key.clone(), grant);
        }
    }

    pub(crate) fn remove_grant(&mut self, key: &Key) {
        self.grants.remove(key);
        self.pending_renewals.remove(key);
        self.renewal_timers.cancel(key);
    }

    /// Leaves time for two more tries before the lease expires.
    pub(crate) fn schedule_renewal(&mut self, grant: &Grant, context: &Context) {
        let ttl = Duration::from_millis(grant.ttl_ms);
        self.renewal_timers.set(
            grant.key.clone(),
            context.draw_duration(ttl / 4, ttl / 3),
            context,
        );
    }

    pub(crate) fn handle_renewal(&mut self, grant: &Grant, is_renewed: bool) {
        self.pending_renewals.remove(&grant.key);
        if is_renewed {
            self.counters.renewal_count += 1;
        } else if self.grants.get(&grant.key) == Some(grant) {
            self.remove_grant(&grant.key);
            self.counters.loss_count += 1;
        }
    }
}
