//! The procedures that a [`Storage`] node starts by itself.

use crate::generations::{self, Generations};
use crate::storage_node::{PASS_ATTEMPT_COUNT, PassedPolicy, Rotation, get_successor};
use crate::{Shard, compute_shard_index, rerouting};
use lease::Grant;
use pavane::prelude::*;
use two_phase_commit::{Item, Key};

choreography! {
    protocol LeaseRotation;
    use protocol generations::GenerationRecording;
    use protocol lease::Leasing;
    use protocol rerouting::Rerouting;
    use role crate::Gateway;
    use role crate::Storage;

    /// Precedes the first rotation, because an earlier process may have confirmed a release.
    on condition fetch_generations at storage: Storage
        when (!self.has_stored_generations && self.rotation_timers.count_keys() > 0)
    {
        let mut attempt_count: u32 = storage.(0);
        while storage.(!self.has_stored_generations && attempt_count < self.holder.coordinator_limit) {
            let gateways: [Gateway] = storage.(self.holder.select_coordinators(attempt_count, context));
            let stored: Option<Generations> = call generations::load_generations() at gateways;
            gateways.(stored)? -> storage.replies: Generations until any or timeout (self.holder.coordinator_timeout);
            storage.{ self.apply_generations(replies.into_map(), context); attempt_count += 1; }
        }
    }

    /// Makes `recipient` responsible for a lease, or tells it that the lease is released. Until it confirms,
    /// this node stays responsible. After a handoff, each later attempt repeats the `grant`.
    procedure pass_policy(key: Key, recipient: Member, grant: Option<Grant>) at storage: Storage {
        let mut attempt_count: u32 = storage.(0);
        while storage.(self.can_pass(attempt_count, &grant)) {
            storage.{ attempt_count += 1; }
            let successor: Storage = storage.(recipient);
            storage.(self.begin_passing(&key, attempt_count, &grant, context)) -> successor.passed: PassedPolicy;
            successor.{ self.receive_policy(passed, context); }
            successor.(()) -> storage._: () timeout (self.holder.coordinator_timeout / PASS_ATTEMPT_COUNT) else { continue; }
            storage.{ self.remove_passed_policy(&key); self.stop_renewing(&grant); }
            return;
        }
        storage.{ self.passed_keys.remove(&key); self.stop_renewing(&grant); }
    }

    /// Passes the policy of a lease that it could not acquire to the storage node that holds it. The lease
    /// may have moved there during its assignment.
    procedure forward_policy(key: Key) at storage: Storage {
        let gateways: [Gateway] = storage.(self.holder.select_coordinators(0, context));
        storage.(key) -> gateways.key: Key;
        let item: Option<Item> = call rerouting::read_at_owner(key) at gateways;
        gateways.(item)? -> storage.items: Item until any or timeout (self.holder.coordinator_timeout);
        if let Some(holder) = storage.(self.find_other_holder(&key, items.into_map(), context)) {
            call pass_policy(key, holder, None) at storage;
        }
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
        let shard: Member = storage.(context.get_member_at::<Shard>(compute_shard_index(&key, context.count_initial_members::<Shard>())));
        match storage.(self.plan_rotation(&key, context)) {
            Rotation::Acquire(transfer) => {
                let is_acquired: bool = call lease::acquire(shard, transfer) at storage;
                if storage.(!is_acquired) { call forward_policy(key.clone()) at storage; }
            }
            Rotation::HandOff(transfer) => {
                let recipient: Member = storage.(get_successor(context));
                let grant: Option<Grant> = call lease::hand_off(shard, transfer, recipient) at storage;
                storage.{ if grant.is_none() { self.schedule_reacquisition(&key, context); } }
                if storage.(grant.is_some()) { call pass_policy(key.clone(), recipient, grant) at storage; }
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
