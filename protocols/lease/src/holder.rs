//! The local code of a [`Holder`].

use crate::relay::{Confirmation, Renewals, allocate_number};
use crate::{Holder, Transfer};
use pavane::prelude::*;
use two_phase_commit::{Coordinator, Key, Outcome};

/// A renewal or a handoff is repeated after this fraction of the time to live. That leaves a renewal
/// six attempts, which reach 32 coordinators.
const HEDGE_DIVISOR: u32 = 10;
/// A delayed grant is renewed within this fraction of the time to live. That exceeds the delay of a
/// relay's round, so the previous cycle can still get its answer.
const DELAYED_GRANT_DIVISOR: u32 = 20;

/// A lease as its holder knows it. It may have expired: only a fenced write can tell.
#[pavane::data]
pub struct Grant {
    /// The key of the lease.
    pub key: Key,
    /// The shard of that key.
    pub shard: Member,
    /// The fencing token.
    pub token: u64,
    /// The position of the commit that granted it, or 0 if its outcome had expired.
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
    /// Leases that it lost by expiry or in a failed transfer.
    pub loss_count: u64,
}

/// The latest renewal of the leases with one time to live.
#[pavane::data]
#[derive(Default)]
pub struct Cycle {
    number: u64,
    /// The attempts since the last cycle that had an answer.
    attempt_count: u32,
    is_answered: bool,
    /// Whether [`Holder::add_delayed_grant`] has set the start of the next cycle.
    pub has_delayed_grant: bool,
    /// The count of leases on each shard that has not confirmed.
    pending_counts: MemberMap<u64>,
}

impl Holder {
    /// Attempts go to 1, 1, 2, 4, ... further coordinators, and then start over. The order stays,
    /// which keeps a holder's connections few.
    pub fn select_coordinators(&mut self, attempt_index: u32, context: &mut Context) -> MemberSet {
        let members = context.list_members::<Coordinator>();
        let width = 1 << (attempt_index % (members.len().next_power_of_two().ilog2() + 1));
        let indices = width / 2..members.len().min(width);
        while self.coordinators.len() < indices.end {
            let unused = members.select_members(|member| !self.coordinators.contains(&member));
            self.coordinators.push(context.choose_member(&unused));
        }
        self.coordinators[indices].iter().copied().collect()
    }

    /// Those that it preferred to `coordinator` answered later or not at all, so they become the last.
    pub fn prefer_coordinator(&mut self, coordinator: Member) {
        let index = self
            .coordinators
            .iter()
            .position(|&other| other == coordinator);
        self.coordinators.rotate_left(index.unwrap_or(0));
    }

    /// Nobody renews a new token until its outcome is known, so a handoff is repeated sooner. An acquisition is only once,
    /// since those for a stopped shard would fill the coordinators.
    pub(crate) fn get_transfer_timeout(&self, transfer: &Transfer, attempt_index: u32) -> Duration {
        if let (None, Some(terms), 0) = (transfer.token, &transfer.terms, attempt_index) {
            return (self.coordinator_timeout).min(Duration::from_millis(terms.ttl_ms) / 2);
        }
        let terms = transfer.token.and(transfer.terms.as_ref());
        let delay = terms.map(|terms| Duration::from_millis(terms.ttl_ms) / HEDGE_DIVISOR);
        let factor = 2_u32.saturating_pow(attempt_index.saturating_sub(3));
        self.coordinator_timeout
            .min(delay.unwrap_or(Duration::MAX).saturating_mul(factor))
    }

    /// Returns the known outcome among at most one reply.
    pub(crate) fn accept_outcome(&mut self, outcomes: MemberMap<Outcome>) -> Option<Outcome> {
        let coordinator = outcomes
            .select_members(|_, outcome| *outcome != Outcome::Unknown)
            .get_single()?;
        self.prefer_coordinator(coordinator);
        Some(outcomes[coordinator])
    }

    /// Takes `grant` back if its transfer has expired without an effect.
    pub(crate) fn restore_grant(
        &mut self,
        grant: Option<Grant>,
        outcome: Outcome,
        context: &mut Context,
    ) {
        if let Some(grant) = grant.filter(|_| outcome == Outcome::Expired) {
            self.add_grant(grant, context);
        }
    }

    fn is_new_grant(&self, grant: &Grant) -> bool {
        self.grants
            .get(&grant.key)
            .is_none_or(|held| held.token < grant.token)
    }

    /// Starts to renew `grant`, unless it holds that token or a later one.
    pub fn add_grant(&mut self, grant: Grant, context: &mut Context) {
        if self.is_new_grant(&grant) {
            context.emit(&grant);
            if !self.cycles.contains_key(&grant.ttl_ms) {
                self.schedule_cycle(grant.ttl_ms, context);
            }
            self.note_change(&grant.key);
            self.grants.insert(grant.key.clone(), grant);
        }
    }

    /// Renews `grant` for its recipient, until the caller removes it from `departing_grants`.
    pub fn add_departing_grant(&mut self, grant: Grant, context: &Context) {
        if !self.cycles.contains_key(&grant.ttl_ms) {
            self.schedule_cycle(grant.ttl_ms, context);
        }
        self.departing_grants.insert(grant.key.clone(), grant);
    }

    /// Like [`Self::add_grant`], for a `grant` that may expire before the next regular cycle. The delayed
    /// grants of one cycle share an early renewal, because each renewal lists every lease with their `ttl_ms`.
    pub fn add_delayed_grant(&mut self, grant: Grant, context: &mut Context) {
        if !self.is_new_grant(&grant) {
            return;
        }
        let ttl_ms = grant.ttl_ms;
        self.add_grant(grant, context);
        let cycle = self.cycles.entry(ttl_ms).or_default();
        if !std::mem::replace(&mut cycle.has_delayed_grant, true) {
            let delay = Duration::from_millis(ttl_ms) / DELAYED_GRANT_DIVISOR;
            self.renewal_timers.set(ttl_ms, delay, context);
        }
    }

    /// Counts the lease `key` as lost, if it is held under `token`.
    pub(crate) fn drop_stale_grant(&mut self, key: &Key, token: u64) {
        if self
            .grants
            .get(key)
            .is_some_and(|grant| grant.token == token)
        {
            self.grants.remove(key);
            self.note_change(key);
            self.counters.loss_count += 1;
        }
    }

    fn note_change(&mut self, key: &Key) {
        if let Some(keys) = &mut self.changed_grants {
            keys.insert(key.clone());
        }
    }

    fn schedule_cycle(&mut self, ttl_ms: u64, context: &Context) -> &mut Cycle {
        let ttl = Duration::from_millis(ttl_ms);
        self.renewal_timers
            .set(ttl_ms, context.draw_duration(ttl / 4, ttl / 3), context);
        self.cycles.entry(ttl_ms).or_default()
    }

    fn iter_grants(&self, ttl_ms: u64) -> impl Iterator<Item = &Grant> {
        let grants = self.grants.values().chain(self.departing_grants.values());
        grants.filter(move |grant| grant.ttl_ms == ttl_ms)
    }

    /// Returns whether it has a lease with `ttl_ms` to renew.
    pub(crate) fn begin_cycle(&mut self, ttl_ms: u64, context: &Context) -> bool {
        let mut pending_counts = MemberMap::new();
        for grant in self.iter_grants(ttl_ms) {
            *pending_counts.get_or_default(grant.shard) += 1;
        }
        if pending_counts.is_empty() {
            self.cycles.remove(&ttl_ms);
            self.hedge_timers.cancel(&ttl_ms);
            return false;
        }
        let number = allocate_number(&mut self.cycle_count, context);
        let cycle = self.schedule_cycle(ttl_ms, context);
        *cycle = Cycle {
            number,
            attempt_count: if cycle.is_answered {
                0
            } else {
                cycle.attempt_count
            },
            is_answered: false,
            has_delayed_grant: false,
            pending_counts,
        };
        true
    }

    /// Returns the coordinators of the cycle's next attempt.
    pub(crate) fn begin_attempt(&mut self, ttl_ms: u64, context: &mut Context) -> MemberSet {
        self.hedge_timers.set(
            ttl_ms,
            Duration::from_millis(ttl_ms) / HEDGE_DIVISOR,
            context,
        );
        let cycle = self.cycles.entry(ttl_ms).or_default();
        let attempt_index = cycle.attempt_count;
        cycle.attempt_count = attempt_index.wrapping_add(1);
        // After an answer the fault is probably a shard's, so one further coordinator is enough.
        let attempt_index = if cycle.is_answered {
            attempt_index % 2
        } else {
            attempt_index
        };
        self.select_coordinators(attempt_index, context)
    }

    pub(crate) fn list_renewals(&self, ttl_ms: u64) -> Renewals {
        let (cycle, mut leases) = (&self.cycles[&ttl_ms], MemberMap::<Vec<_>>::new());
        for grant in self.iter_grants(ttl_ms) {
            if cycle.pending_counts.get(grant.shard).is_some() {
                leases
                    .get_or_default(grant.shard)
                    .push((grant.key.clone(), grant.token));
            }
        }
        Renewals {
            ttl_ms,
            cycle_number: cycle.number,
            leases,
            original_leases: None,
        }
    }

    pub(crate) fn handle_confirmation(&mut self, relay: Member, confirmation: &Confirmation) {
        let Confirmation {
            ttl_ms,
            cycle_number,
            stale_leases,
        } = confirmation;
        for (key, token) in stale_leases.list_sorted_values().into_iter().flatten() {
            self.drop_stale_grant(key, *token);
        }
        let cycle = self.cycles.get_mut(ttl_ms);
        let Some(cycle) =
            cycle.filter(|cycle| cycle.number == *cycle_number && !stale_leases.is_empty())
        else {
            return;
        };
        let renewal_counts = cycle.pending_counts.map_values(|shard, count| {
            stale_leases
                .get(shard)
                .map_or(0, |stale| count.saturating_sub(stale.len() as u64))
        });
        self.counters.renewal_count += renewal_counts.list_sorted_values().into_iter().sum::<u64>();
        cycle
            .pending_counts
            .retain(|shard, _| stale_leases.get(shard).is_none());
        if cycle.pending_counts.is_empty() {
            self.hedge_timers.cancel(ttl_ms);
        }
        if !std::mem::replace(&mut cycle.is_answered, true) {
            self.prefer_coordinator(relay);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use pavane::__private::{Parameters, Role};

    #[test]
    fn a_handoff_makes_four_quick_attempts_and_then_backs_off() {
        let handoff = Transfer {
            client_id: "client".into(),
            request_id: 1,
            key: "key".into(),
            token: Some(1),
            terms: Some(crate::Terms {
                holder: "successor".into(),
                ttl_ms: 10_000,
            }),
        };
        let holder = Holder::create(&Parameters::default());
        let timeouts = [0, 3, 4, 5].map(|index| holder.get_transfer_timeout(&handoff, index));
        assert_eq!(timeouts, [1, 1, 2, 3].map(Duration::from_secs));
    }
}
