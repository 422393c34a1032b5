//! When a restarted replica votes again without a rejoin (journal/restart-proof.md).
//!
//! If its node proves that the disk has every synced write, a restart is that of Raft: the replica has lost no promise.

use crate::Replica;
use crate::messages::{EntryId, Epoch};
use crate::replica::{Admissions, VotingStatus};
use pavane::prelude::*;

const MAX_TIMEOUT_EXPONENT: u8 = 4;

/// Records that a replica is voting.
#[pavane::data]
#[derive(Copy)]
pub struct VoterRecord {
    /// The record is void under any other [`Recovery::continuity_id`].
    continuity_id: RecoveryId,
    epoch: Epoch,
}

/// The state of `resume`.
#[pavane::data]
pub struct Resumption {
    /// The end of the log at the start.
    last: EntryId,
    /// The attempts that have timed out, up to [`MAX_TIMEOUT_EXPONENT`].
    timeout_count: u8,
    /// Those that earlier attempts have found. The disk stores none after its term.
    admissions: Admissions,
}

impl Replica {
    pub(super) fn inspect_voter_record(&mut self, recovery: Recovery) {
        self.continuity_id = recovery.continuity_id;
        if let Some(record) = *self.voter_record
            && Some(record.continuity_id) == recovery.continuity_id
        {
            self.epoch = record.epoch;
            self.resumption = Some(Resumption {
                last: self.get_last(),
                timeout_count: 0,
                admissions: Admissions::default(),
            });
        }
    }

    /// Call it whenever the voting status or the epoch has changed.
    pub(super) fn update_voter_record(&mut self) {
        if !matches!(
            self.voting_status,
            VotingStatus::Joining | VotingStatus::Admitted(_)
        ) {
            self.resumption = None;
        }
        let is_voter = self.is_voting() || self.is_resuming();
        let create_record = |continuity_id| VoterRecord {
            continuity_id,
            epoch: self.epoch,
        };
        let record = self.continuity_id.filter(|_| is_voter).map(create_record);
        self.voter_record.set(record);
    }

    pub(crate) fn is_resuming(&self) -> bool {
        self.resumption.is_some()
    }

    pub(crate) fn get_resumption_timeout(&self) -> Duration {
        let exponent = (self.resumption.as_ref()).map_or(0, |state| state.timeout_count);
        self.heartbeat_interval * (1 << exponent)
    }

    pub(crate) fn list_known_admissions(&self) -> Admissions {
        let found = self.resumption.clone().map(|state| state.admissions);
        found.unwrap_or_default().join((*self.admissions).clone())
    }

    /// `reports` has the last commit that half of the group has heard from this member, and the admissions that the request lacked,
    /// unless it has not answered. If this disk lacks that commit or its own latest admission, the member has run on another disk since.
    pub(crate) fn end_resumption(
        &mut self,
        reports: Option<(Max<EntryId>, Admissions)>,
        context: &mut Context,
    ) {
        if let Some((_, later_admissions)) = reports.as_ref().filter(|_| self.is_resuming()) {
            self.learn_admissions(later_admissions, context);
        }
        let Some(mut state) = self.resumption.take() else {
            return;
        };
        let Some((Max(announced_commit), later_admissions)) = reports else {
            state.timeout_count = MAX_TIMEOUT_EXPONENT.min(state.timeout_count + 1);
            self.resumption = Some(state);
            return;
        };
        let last = state.last;
        if announced_commit <= last {
            if later_admissions != Admissions::default() {
                // One of them may supersede a responder, which then does not answer the next attempt.
                state.admissions = state.admissions.join(later_admissions);
                self.resumption = Some(state);
                return;
            }
            // A replica that rebuilds its role starts no election, so it displaces no leader that could serve at once.
            self.commit_index = self.commit_index.max(self.find_proven_commit().index);
            self.voting_status = VotingStatus::Voting;
            self.acknowledged_end.set(None);
            self.report_status(context);
        }
        self.update_voter_record();
    }
}
