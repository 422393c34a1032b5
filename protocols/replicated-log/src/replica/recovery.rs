//! Starting a group from its disks alone.

use crate::Replica;
use crate::messages::{Append, Ballot, DiskReport, Epoch, Position};
use crate::replica::VotingStatus;
use pavane::prelude::*;

impl Replica {
    pub(crate) fn inspect_disk(&mut self, recovery: Recovery) {
        self.boot_id = recovery.id;
        self.restore_time_ms = recovery.restore_time_ms;
        self.operator_time_ms = recovery.operator_time_ms;
        self.start_time_ms = recovery.start_time_ms;
        self.accepts_loss = recovery.accepts_loss;
        if recovery.has_lost_disk {
            self.has_lost_log.set(true);
        }
    }

    /// Whether this original member has never voted, as far as its disk and its node can tell.
    pub(super) fn is_awaiting_bootstrap(&self, context: &Context) -> bool {
        *self.term == 0
            && self.get_last().index == 0
            && !*self.has_lost_log
            && !self.accepts_loss
            && self.generations.get_generation(context.get_member()) == 0
    }

    /// Handles evidence that the group has had a leader. The bootstrap needed this member's stored
    /// vote, so a disk without a term is a lost one.
    pub(super) fn observe_bootstrap(&mut self, context: &mut Context) {
        if self.is_awaiting_bootstrap(context) {
            self.has_lost_log.set(true);
            self.report_status(context);
        }
    }

    /// Whether the log may lack entries that this member has acknowledged, here or before a move.
    pub(super) fn is_log_incomplete(&self, context: &Context) -> bool {
        *self.has_lost_log
            || self.get_last().index == 0
                && self.generations.get_generation(context.get_member()) > 0
    }

    /// Returns the highest index that the log alone shows to be committed. A leader creates an
    /// entry only after it has committed its previous one.
    pub(super) fn find_proven_commit_index(&self) -> u64 {
        let get_term = |index| self.get_position(index).map(|entry| entry.term);
        let base_index = self.get_base().index;
        (base_index..self.get_last().index)
            .rfind(|&index| get_term(index) == get_term(index + 1))
            .unwrap_or(base_index)
    }

    /// Returns whether the leader's log contradicts a committed entry of this one, and then stops
    /// this replica. The group has recovered from old disks, and this may be the only newer one.
    pub(super) fn detect_divergence(&mut self, append: &Append, context: &mut Context) -> bool {
        if self.is_voting() || self.accepts_loss {
            return false;
        }
        let entries = (append.previous.index + 1..).zip(&append.entries);
        let positions = entries.map(|(index, entry)| Position {
            term: entry.term,
            index,
        });
        let commit_index = self.find_proven_commit_index();
        let has_diverged = positions.chain([append.previous]).any(|position| {
            position.index <= commit_index
                && self
                    .get_position(position.index)
                    .is_some_and(|own| own != position)
        });
        if has_diverged {
            self.voting_status = VotingStatus::Diverged;
            self.report_status(context);
        }
        has_diverged
    }

    /// An acceptance covers only what this replica acknowledged before its start. The others may have
    /// acknowledged entries since, even if this one has never heard of their leader.
    pub(crate) fn create_disk_report(&self, context: &Context) -> DiskReport {
        let is_incomplete = self.is_log_incomplete(context);
        let own_entry = (is_incomplete && !self.accepts_loss).then(|| (context.get_member(), ()));
        let is_emptied = is_incomplete && self.get_last().index == 0;
        DiskReport {
            operator_time_ms: self.operator_time_ms,
            earliest_operator_time_ms: if is_emptied {
                u64::MAX
            } else {
                self.operator_time_ms
            },
            incomplete_replicas: own_entry.into_iter().collect(),
            start_time_ms: self.start_time_ms,
            has_lost_log: *self.has_lost_log && !self.accepts_loss,
            restore_time_ms: self.restore_time_ms,
            accepts_loss: self.accepts_loss,
        }
    }

    /// Adopts `epoch` unless this replica knows a later one. It also adopts the epoch's term, so
    /// that a recovery, which needs its vote, begins an epoch with a higher one.
    pub(crate) fn observe_epoch(&mut self, epoch: Epoch) {
        self.observe_term(epoch.term);
        if epoch.term >= self.epoch.term {
            self.epoch = epoch;
        }
    }

    /// Returns `ballot` with the epoch that begins if it is elected.
    ///
    /// Old disks would repeat the terms of the history that they lack, and a position would no longer
    /// identify an entry. The term therefore rises to the Unix time; any higher term is as safe.
    pub(crate) fn begin_epoch(&mut self, mut ballot: Ballot, disks: DiskReport) -> Ballot {
        if ballot.last.index > 0 || disks.operator_time_ms > 0 {
            ballot.term = ballot
                .term
                .max(disks.start_time_ms)
                .max(disks.operator_time_ms);
        }
        self.epoch = Epoch {
            term: ballot.term,
            id: RecoveryId::hash_parts(&(self.boot_id, ballot.term)),
            operator_time_ms: disks.operator_time_ms,
            restore_time_ms: disks.restore_time_ms,
            accepts_loss: disks.accepts_loss,
        };
        Ballot {
            epoch: self.epoch,
            ..ballot
        }
    }
}

impl DiskReport {
    /// Whether a group whose longest log is that of `ballot` may continue. Each committed entry was on
    /// a majority, so the complete logs must intersect every majority. An empty log is that of a new
    /// group only if no replica has lost one.
    pub(crate) fn allows_recovery(&self, ballot: Ballot, context: &Context) -> bool {
        let has_every_commit = match ballot.last.index {
            0 => !self.has_lost_log,
            _ => self.incomplete_replicas.len() <= context.get_group_size() / 2,
        };
        // A term is at least the time of each earlier restore. The log of a replica that the operator
        // has omitted from a later one would undo it.
        let is_restore_partial =
            (self.earliest_operator_time_ms..self.operator_time_ms).contains(&ballot.last.term);
        has_every_commit && (!is_restore_partial || self.accepts_loss)
    }
}
