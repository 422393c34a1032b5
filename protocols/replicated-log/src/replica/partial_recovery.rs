//! A recovery by all replicas but one, if `recover_without_one_replica` is set and the operator has
//! run `accept-loss` (journal/recovery-quorum.md).

use crate::Replica;
use crate::messages::{Ballot, DiskReport, RecoveryProposal};
use crate::replica::RestoreStage;
use pavane::prelude::*;

/// In a smaller group, all replicas but one are a bare majority.
const MIN_GROUP_SIZE: usize = 5;

/// The replicas that have granted their pre-votes.
#[pavane::data]
pub struct Quorum(MemberMap<()>);

impl Quorum {
    pub(crate) fn contains(&self, member: Member) -> bool {
        self.0.get(member).is_some()
    }
}

impl Join for Quorum {
    fn join(mut self, other: Self) -> Self {
        self.0.merge(&other.0, |(), ()| {});
        self
    }
}

impl Replica {
    /// Two old disks and the omitted replica may have been the majority of a commit, and no replica can tell.
    pub(crate) fn can_omit_replica(&self, context: &Context) -> bool {
        self.recover_without_one_replica
            && (self.accepts_loss || self.always_suspect_leader.0)
            && !self.has_leader()
            && context.get_group_size() >= MIN_GROUP_SIZE
            && self.has_ordinary_disk(context)
            && self.can_read_log(context)
    }

    /// A bootstrap and a restore need every replica. A lost disk would be a second omitted one.
    fn has_ordinary_disk(&self, context: &Context) -> bool {
        self.get_last().index > 0
            && !self.is_log_incomplete(context)
            && self.get_restore_stage() == RestoreStage::Ended
    }

    pub(crate) fn grant_partial_recovery(
        &mut self,
        proposal: RecoveryProposal,
        candidate: Member,
        context: &mut Context,
    ) -> Option<(DiskReport, Quorum)> {
        let report = self.grant_recovery(proposal, candidate, context)?;
        let quorum = Quorum([(context.get_member(), ())].into_iter().collect());
        self.has_ordinary_disk(context).then_some((report, quorum))
    }

    pub(crate) fn begin_partial_epoch(
        &mut self,
        ballot: Ballot,
        pre_votes: Option<(DiskReport, Quorum)>,
        context: &mut Context,
    ) -> Option<(Ballot, Quorum)> {
        let (mut disks, quorum) = pre_votes?;
        // A deferral counts the attempts of `recover`, which are far more frequent.
        disks.has_preferred_replica = false;
        quorum.0.get(context.get_member())?;
        if !self.can_recover(ballot, Some(&disks), context) {
            return None;
        }
        let mut ballot = self.begin_epoch(ballot, disks, context);
        // The omitted replica may have a longer log, which is then no sign of a rollback.
        ballot.epoch.previous.term = ballot.term;
        Some((self.begin_campaign(ballot, context), quorum))
    }
}
