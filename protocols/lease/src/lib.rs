//! Leases with expiry, fencing and direct handoff.
//!
//! A lease is a key, and its version is the fencing token. Acquisition, handoff, release and expiry
//! are commits that are conditional on that version, and so is a fenced write. Timers decide only
//! when a lease expires: no wrong clock lets two tokens be valid at one position of the log.

mod grantor;
mod holder;
mod record;
mod scenarios;

pub use holder::{Grant, HolderCounters};
pub use record::{LEASE_PREFIX, Terms, Transfer, get_lease_key};
pub use scenarios::{describe_system, list_scenarios, nodes};

use grantor::Renewal;
use pavane::prelude::*;
use std::collections::BTreeMap;
use two_phase_commit::{Action, Attempt, Blocker, Commit, Failures, Key, Outcome, Waiter};

choreography! {
    protocol Leasing;
    use protocol two_phase_commit::TwoPhaseCommit;
    use role two_phase_commit::Coordinator;

    /// A shard that expires the leases among its keys.
    role Grantor[] {
        /// The shard.
        include participant: two_phase_commit::Participant,
        /// One timer for each lease. A renewal restarts it, and writes nothing.
        expiry_timers: Timers<Key>,
    }

    /// Holds leases and renews them. A restart makes it forget them, and they expire.
    role Holder[] {
        /// The leases that it believes to hold, by key.
        grants: BTreeMap<Key, Grant>,
        /// One timer for each of `grants`.
        renewal_timers: Timers<Key>,
        /// The coordinator in use.
        coordinator: Option<Member>,
        /// The coordinator of each lease's last renewal, until that is answered.
        pending_renewals: BTreeMap<Key, Member>,
        /// What it has done since its start.
        counters: HolderCounters,
        /// The longest wait for a coordinator.
        parameter coordinator_timeout: Duration = Duration::from_secs(3),
        /// The number of coordinators that are tried for one commit.
        parameter coordinator_limit: u32 = 3,
    }

    // Expiry and renewal, at the shard of the lease.

    /// Starts the timers of the stored leases.
    on start watch at grantor: Grantor {
        grantor.{ self.watch_leases(context); }
    }

    /// Restarts the timers of the leases that commits have changed.
    on condition restart_timers at grantor: Grantor
        when (!self.participant.changed_keys.is_empty() && self.participant.source.is_serving())
    {
        grantor.{
            for key in std::mem::take(&mut self.participant.changed_keys) {
                self.restart_timer(key, context);
            }
        }
    }

    /// Deletes a lease that was not renewed. A prepared fenced write locks the key, and goes first.
    on timer expire(key: Key) at grantor: Grantor from self.expiry_timers {
        let expiry: Attempt = grantor.(self.create_expiry(&key));
        let mut waiter: Waiter = grantor.(Waiter::default());
        while let Some(blocker) = grantor.(self.expire_lease(&key, &expiry, waiter)) {
            let blocker: Blocker = grantor.(blocker);
            grantor.{ self.participant.locks.add_waiter(&expiry, &mut waiter); }
            wait grantor.(self.participant.locks.is_released(blocker, waiter));
        }
        grantor.{ self.participant.locks.remove_waiter(&expiry, waiter, context); }
    }

    /// Extends a lease. Returns whether `token` is current, or `None` if the retries run out.
    procedure renew(shard: Member, key: Key, token: u64) -> Option<bool> at coordinator: Coordinator {
        let mut failures: Failures = coordinator.(Failures::default());
        while coordinator.(self.can_attempt(failures)) {
            let grantor: Grantor = coordinator.(shard);
            coordinator.((key.clone(), token)) -> grantor.lease: (Key, u64);

            let mut renewal: Option<Renewal> = grantor.(self.renew_lease(&lease.0, lease.1, context));
            while grantor.(renewal.is_none() || !self.can_answer(renewal).is_ready()) {
                wait grantor.(self.can_answer(renewal)) timeout (self.participant.wait_timeout) else {
                    grantor.{ renewal = None; }
                    break;
                }
                grantor.{ renewal = renewal.or_else(|| self.renew_lease(&lease.0, lease.1, context)); }
            }
            grantor.(renewal.map(|renewal| renewal.is_current))? -> coordinator.is_current: bool
                timeout (self.get_reply_timeout(failures)) else {
                    coordinator.{ failures.count_missing_reply(); }
                    continue;
                }
            return coordinator.(Some(is_current));
        }
        return coordinator.(None);
    }

    // The holder, which reaches the shard through a coordinator.

    /// Runs a commit on one shard through a coordinator, or through another after a timeout.
    procedure submit_commit(shard: Member, commit: Commit) -> Outcome at holder: Holder {
        let mut attempt_count: u32 = holder.(0);
        while holder.(attempt_count < self.coordinator_limit) {
            holder.{ attempt_count += 1; }
            let coordinator: Coordinator = holder.(self.select_coordinator(context));
            holder.((shard, Attempt::new(commit.clone(), Action::Apply)))
                -> coordinator.request: (Member, Attempt);
            let outcome: Outcome =
                call two_phase_commit::commit_on_shard(request.0, request.1) at coordinator;
            coordinator.(outcome) -> holder.outcome: Outcome timeout (self.coordinator_timeout) else {
                holder.{ self.replace_coordinator(coordinator, context); }
                continue;
            }
            return holder.(outcome);
        }
        return holder.(Outcome::Unknown);
    }

    /// Acquires a free lease on `shard`, and returns whether it did.
    procedure acquire(shard: Member, transfer: Transfer) -> bool at holder: Holder {
        let outcome: Outcome = call submit_commit(shard, transfer.to_commit()) at holder;
        if let Some(grant) = holder.(Grant::from_outcome(shard, &transfer, outcome)) {
            holder.{
                self.counters.acquisition_count += 1;
                self.add_grant(grant, context);
            }
            return holder.(true);
        }
        return holder.(false);
    }

    /// Moves a lease to `recipient` in one commit, so that it is never free, and passes it the new
    /// token. Returns whether it did; the holder gives the lease up either way.
    procedure hand_off(shard: Member, transfer: Transfer, recipient: Member) -> bool at holder: Holder {
        holder.{ self.remove_grant(&transfer.key); }
        let outcome: Outcome = call submit_commit(shard, transfer.to_commit()) at holder;
        if let Some(grant) = holder.(Grant::from_outcome(shard, &transfer, outcome)) {
            let successor: Holder = holder.(recipient);
            holder.(grant) -> successor.grant: Grant;
            successor.{ self.add_grant(grant, context); }
            holder.{ self.counters.handoff_count += 1; }
            return holder.(true);
        }
        holder.{ self.counters.loss_count += 1; }
        return holder.(false);
    }

    /// Frees a lease before it expires.
    procedure release(shard: Member, transfer: Transfer) -> Outcome at holder: Holder {
        holder.{ self.remove_grant(&transfer.key); }
        let outcome: Outcome = call submit_commit(shard, transfer.to_commit()) at holder;
        return holder.(outcome);
    }

    /// Renews a held lease. The next renewal does not wait for this one.
    on timer renew_grant(key: Key) at holder: Holder from self.renewal_timers {
        let grant: Grant = holder.(self.grants[&key].clone());
        holder.{ self.schedule_renewal(&grant, context); }
        let coordinator: Coordinator = holder.(self.begin_renewal(&key, context));
        holder.(grant) -> coordinator.grant: Grant;
        let answer: Option<bool> = call renew(grant.shard, grant.key, grant.token) at coordinator;
        coordinator.(answer)? -> holder.is_renewed: bool timeout (self.coordinator_timeout) else {
            holder.{ self.replace_coordinator(coordinator, context); }
            return;
        }
        holder.{ self.handle_renewal(&grant, is_renewed); }
    }
}
