//! Starting a group from its disks alone.

use crate::Replica;
use crate::messages::{Ballot, DiskReport, EntryId, Epoch, RecoveryProposal};
use crate::replica::RestoreStage;
use pavane::prelude::*;

impl Replica {
    pub(crate) fn inspect_disk(&mut self, recovery: Recovery) {
        self.boot_id = recovery.id;
        self.is_witness = recovery.is_witness;
        self.restore_time_ms = recovery.restore_time_ms;
        self.operator_time_ms = recovery.operator_time_ms;
        self.start_time_ms = recovery.start_time_ms;
        self.accepts_loss = recovery.accepts_loss;
        self.lost_log_end = (recovery.lost_log_end).map(|(term, index)| EntryId { term, index });
        self.is_disk_unverified = recovery.is_disk_unverified;
        if recovery.has_lost_disk && !recovery.is_disk_unverified {
            self.has_lost_log.set(true);
        }
        self.inspect_restore(recovery);
        self.inspect_voter_record(recovery);
        self.inspect_lost_commit();
    }

    /// Whether the log may be outdated. An unverified one is stored as lost once a leader changes it.
    pub(super) fn is_log_lost(&self) -> bool {
        *self.has_lost_log || self.is_disk_unverified
    }

    /// Whether this original member has never voted, as far as its disk and its node can tell.
    pub(super) fn is_awaiting_bootstrap(&self, context: &Context) -> bool {
        *self.term == 0
            && self.get_last().index == 0
            && !self.is_log_lost()
            && !self.accepts_loss
            && self.generations.get_generation(context.get_member()) == 0
    }

    /// Handles evidence that the group has had a leader. The bootstrap needed this member's stored
    /// vote, so a disk without a term is a lost one.
    pub(super) fn observe_bootstrap(&mut self, context: &mut Context) {
        if self.is_awaiting_bootstrap(context) {
            self.record_lost_log(context);
        }
    }

    pub(super) fn record_lost_log(&mut self, context: &mut Context) {
        self.has_lost_log.set(true);
        self.report_status(context);
    }

    /// Whether the log may lack entries that this member has acknowledged, here or before a move.
    pub(crate) fn is_log_incomplete(&self, context: &Context) -> bool {
        self.is_log_lost()
            || self.get_last().index == 0
                && self.generations.get_generation(context.get_member()) > 0
    }

    /// Whether a recovery counts this replica as voting.
    fn is_reported_as_voting(&self) -> bool {
        self.is_voting() && !self.always_suspect_leader.0
    }

    /// A recovery waits for a majority that is about to vote, because its votes would void their restart proofs.
    fn is_reported_as_resuming(&self) -> bool {
        self.is_resuming() && !self.always_suspect_leader.0
    }

    pub(crate) fn create_proposal(&self, ballot: Ballot) -> RecoveryProposal {
        RecoveryProposal {
            request: self.create_vote_request(ballot),
            commit: self.find_proven_commit(),
            stored_commits: (*self.stored_commits).clone(),
            is_voting: self.is_reported_as_voting(),
            followed_time_ms: self.operator_record.group_time_ms,
        }
    }

    /// Describes this disk to the sender of `proposal`.
    ///
    /// An acceptance covers only what this replica acknowledged before its start. The others may have
    /// acknowledged entries since, even if this one has never heard of their leader.
    pub(crate) fn create_disk_report(
        &self,
        proposal: &RecoveryProposal,
        is_preferred: bool,
        witness_end: EntryId,
        context: &Context,
    ) -> DiskReport {
        let member = context.get_member();
        let select_self =
            |is_selected: bool| is_selected.then_some((member, ())).into_iter().collect();
        let is_incomplete = self.is_log_incomplete(context);
        let is_restored = self.get_restore_stage() == RestoreStage::Restored;
        let is_complete_backup = is_restored && !is_incomplete;
        let lacks_commit =
            self.get_last() < proposal.commit || !self.matches_leader(proposal.commit);
        let is_covered = (self.lost_log_end).is_some_and(|end| end <= proposal.request.ballot.last);
        let start_time = (self.start_time_ms > 0).then_some((member, self.start_time_ms));
        DiskReport {
            incomplete_replicas: select_self(is_incomplete && !is_covered && !self.accepts_loss),
            lagging_replicas: select_self(is_complete_backup && lacks_commit),
            has_older_backup: is_complete_backup
                && self.is_outdated(&proposal.stored_commits, context),
            shorter_backups: select_self(
                is_complete_backup && self.get_last() < proposal.request.ballot.last,
            ),
            voting_replicas: select_self(
                self.is_reported_as_voting() || self.is_reported_as_resuming(),
            ),
            has_rebuilding_voter: self.is_voting() && self.is_rebuilding(context),
            has_preferred_replica: is_preferred,
            witness_end,
            salvaged_end: self.find_salvaged_end(),
            start_times_ms: start_time.into_iter().collect(),
            operator_time_ms: self.get_effective_operator_time_ms(),
            has_restored_replica: is_restored,
            has_unrestored_replica: self.get_restore_stage() == RestoreStage::Ended
                && self.get_last().index > 0
                && !self.accepts_loss,
            has_lost_log: self.is_log_lost() && !self.accepts_loss,
            restore_time_ms: self.restore_time_ms,
            accepts_loss: self.accepts_loss,
            has_acceptance: self.accepts_loss,
        }
    }

    /// Whether this replica may request the votes of a recovery. `disks` is the report of all replicas, if all have replied.
    pub(crate) fn can_recover(
        &mut self,
        ballot: Ballot,
        disks: Option<&DiskReport>,
        context: &mut Context,
    ) -> bool {
        let Some(disks) = disks.filter(|disks| disks.allows_recovery(ballot, context)) else {
            self.deferral_count = 0;
            if let Some(disks) = disks {
                self.request_salvaged_entries(disks, context);
            }
            return false;
        };
        // The admission ends the acceptance, which the discarding of a damaged entry needs.
        let has_unread_damage = disks.has_acceptance && context.has_damage_report();
        self.can_campaign(ballot, context)
            && !has_unread_damage
            && !self.drop_uncommitted_entry(disks, context)
            && !self.defer_recovery(disks, context)
            && !self.request_adoption(disks.witness_end, true)
            && self.verify_checkpoint(disks, context)
    }

    /// Adopts the `epoch` of an append, unless this replica knows a later one. Every later leader has
    /// an entry of that append's term, so it knows the epoch too.
    pub(super) fn observe_epoch(&mut self, epoch: Epoch) {
        if epoch.term >= self.epoch.term {
            self.epoch = epoch;
            self.update_voter_record();
        }
    }

    /// Returns `ballot` with the epoch that begins if it is elected.
    ///
    /// Old disks would repeat the terms of the history that they lack, and a position would no longer
    /// identify an entry. The term therefore rises to the Unix time; any higher term is as safe.
    pub(crate) fn begin_epoch(
        &self,
        mut ballot: Ballot,
        disks: DiskReport,
        context: &Context,
    ) -> Ballot {
        let start_times_ms = disks.start_times_ms.list_sorted_values();
        let get_start_time_ms = |rank| {
            start_times_ms
                .iter()
                .nth_back(rank)
                .map_or(0, |&&time| time)
        };
        if ballot.last.index > 0 || disks.operator_time_ms > 0 {
            ballot.term = ballot
                .term
                .max(get_start_time_ms(0))
                .max(disks.operator_time_ms);
        }
        // The clocks of a minority cannot raise this time, and a loss needs the restart of a majority.
        let start_time_ms = get_start_time_ms(context.get_group_size() / 2);
        let epoch = Epoch {
            term: ballot.term,
            id: RecoveryId::hash_parts(&(self.boot_id, ballot.term)),
            previous: ballot.last,
            start_time_ms,
            operator_time_ms: disks.operator_time_ms,
            restore_time_ms: (disks.restore_time_ms.min(start_time_ms)).max(disks.operator_time_ms),
            accepts_loss: disks.accepts_loss,
            is_committed_backup: self.operator_record.backup_end == Some(ballot.last),
        };
        Ballot { epoch, ..ballot }
    }
}

impl DiskReport {
    /// Whether a group whose longest log is that of `ballot` may continue. Each committed entry was on
    /// a majority, so the complete logs must intersect every majority. An empty log is that of a new
    /// group only if no replica has lost one.
    fn allows_recovery(&self, ballot: Ballot, context: &Context) -> bool {
        let has_every_commit = match ballot.last.max(self.witness_end).index {
            0 => !self.has_lost_log,
            _ => self.incomplete_replicas.len() <= context.get_group_size() / 2,
        };
        // The log of a replica that the operator has omitted from a restore would undo it. So would a
        // later backup, and in the backups of one instant a majority has every committed entry.
        let is_restore_partial = self.has_restored_replica && self.has_unrestored_replica
            || self.has_older_backup
            || 2 * self.lagging_replicas.len() >= context.get_group_size();
        has_every_commit && (!is_restore_partial || self.accepts_loss)
    }
}
