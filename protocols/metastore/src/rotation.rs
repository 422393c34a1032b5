//! The procedures that a [`Storage`] node starts by itself.

use crate::generations::{self, Generations};
use crate::routing::find_shard;
use crate::storage_node::{PASS_ATTEMPT_COUNT, Policy, Rotation, get_successor};
use pavane::prelude::*;
use two_phase_commit::Key;

choreography! {
    protocol LeaseRotation;
    use protocol generations::GenerationRecording;
    use protocol lease::Leasing;
    use role crate::Gateway;
    use role crate::Storage;

    /// Precedes the first rotation, because an earlier process may have confirmed a release.
    on condition fetch_generations at storage: Storage
        when (!self.has_stored_generations && self.rotation_timers.count_keys() > 0)
    {
        let mut attempt_count: u32 = storage.(0);
        while storage.(!self.has_stored_generations && attempt_count < self.holder.coordinator_limit) {
            let gateways: [Gateway] = storage.(self.holder.select_coordinators(attempt_count, context));
            let stored: Option<Generations> = call generations::raise_generations(Generations::default()) at gateways;
            gateways.(stored)? -> storage.replies: Generations until any or timeout (self.holder.coordinator_timeout);
            storage.{ self.apply_generations(replies.into_map(), context); attempt_count += 1; }
        }
    }

    /// Makes the next storage node responsible for a lease, or tells it that the lease is released. Until
    /// it confirms, this one stays responsible, and acquires the lease again if it expires.
    procedure pass_policy(key: Key) at storage: Storage {
        let mut attempt_count: u32 = storage.(0);
        while storage.(attempt_count < PASS_ATTEMPT_COUNT) {
            storage.{ attempt_count += 1; }
            let successor: Storage = storage.(get_successor(context));
            let policy: Option<Policy> = storage.(self.begin_passing(&key));
            storage.((key.clone(), policy)) -> successor.lease: (Key, Option<Policy>);
            successor.{ self.receive_policy(lease.0, lease.1, context); }
            successor.(()) -> storage._: () timeout (self.holder.coordinator_timeout / PASS_ATTEMPT_COUNT) else { continue; }
            storage.{ self.remove_passed_policy(&key); }
            return;
        }
        storage.{ self.passed_keys.remove(&key); }
    }

    on start watch_grants at storage: Storage {
        storage.{ self.holder.changed_grants = Some(Default::default()); }
    }

    on condition schedule_changes at storage: Storage
        when (self.holder.changed_grants.as_ref().is_some_and(|keys| !keys.is_empty()))
    {
        storage.{ self.schedule_changed_leases(context); }
    }

    /// Acquires, hands off or releases one lease of a storage node.
    on timer rotate_lease(key: Key) at storage: Storage from self.rotation_timers when (self.has_stored_generations) {
        let shard: Member = storage.(find_shard(&key, context));
        match storage.(self.plan_rotation(&key, context)) {
            Rotation::Acquire(transfer) => {
                call lease::acquire(shard, transfer) at storage;
            }
            Rotation::HandOff(transfer) => {
                let is_handed_off: bool =
                    call lease::hand_off(shard, transfer, get_successor(context)) at storage;
                if storage.(is_handed_off) {
                    call pass_policy(key.clone()) at storage;
                }
            }
            Rotation::Release(transfer) => {
                call lease::release(shard, transfer) at storage;
            }
            Rotation::Keep => {}
            Rotation::Running => { return; }
        }
        storage.{ self.end_rotation(key, context); }
    }
}
