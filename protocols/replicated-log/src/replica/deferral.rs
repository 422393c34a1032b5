//! When a candidate leaves a possible recovery to others, and for how long.
//!
//! An ordinary election keeps the epoch, and the replica of rank 0 balances the leaders. A broken link
//! can prevent both, so a candidate that reaches all replicas waits for them only for a limited time.

use super::{CatchUp, RestoreStage};
use crate::Replica;
use crate::messages::{DiskReport, RecoveryProposal};
use pavane::prelude::*;

/// The longest deferral, as a multiple of `quorum_timeout`. An election has two rounds.
const DEFERRAL_TIMEOUT_FACTOR: u32 = 2;

impl Replica {
    /// Returns whether to end this attempt at a recovery, in which all replicas have reported `disks`.
    pub(super) fn defer_recovery(&mut self, disks: &DiskReport, context: &Context) -> bool {
        let has_voting_majority = disks.voting_replicas.len() > context.get_group_size() / 2;
        // A voting candidate reaches that majority in `elect` too.
        if has_voting_majority && (self.is_voting() || disks.has_rebuilding_voter) {
            return true;
        }
        let elapsed =
            self.heartbeat_interval * self.get_recovery_delay_factor(context) * self.deferral_count;
        let is_deferred = (has_voting_majority || disks.has_preferred_replica)
            && elapsed < self.quorum_timeout * DEFERRAL_TIMEOUT_FACTOR;
        self.deferral_count += u32::from(is_deferred);
        is_deferred
    }

    /// Pulls the end of the log of a voting candidate. A restarted leader often lacks its last entry, and
    /// may be the only replica that reaches all others.
    pub(super) fn pull_from_candidate(&mut self, proposal: &RecoveryProposal) {
        let last = proposal.request.ballot.last;
        if proposal.is_voting
            && !self.has_leader()
            && !self.accepts_loss
            && self.get_restore_stage() == RestoreStage::Ended
            && self.catch_up == CatchUp::Idle
            && self.has_current_entry()
            && last.term == *self.term
            && last > self.get_last()
        {
            self.pull_from_any_replica();
        }
    }
}
