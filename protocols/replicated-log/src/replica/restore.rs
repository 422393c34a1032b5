//! Keeping a replica that an operator has restored apart from those that were not restored.

use crate::Replica;
use crate::messages::{DiskReport, EntryId, Epoch};
use pavane::prelude::*;

/// The last `restore` or `accept-loss` that a log has started with.
#[pavane::data]
#[derive(Copy)]
pub struct Restore {
    /// Its [`Recovery::operator_time_ms`].
    time_ms: u64,
    stage: RestoreStage,
}

/// How far a replica is in a restore.
#[pavane::data]
#[derive(Copy)]
pub enum RestoreStage {
    /// It follows no leader, since each leader so far would undo the restore.
    Restored,
    /// It has voted in a recovery, whose candidate has found all replicas restored.
    Voted,
    /// It has followed a leader since, or was not restored.
    Ended,
}

/// What a replica knows about the effect of `restore` and `accept-loss` on its group.
#[pavane::data]
#[derive(Copy, Default)]
pub struct OperatorRecord {
    /// The [`Recovery::operator_time_ms`] of the node when the replica last became a voter.
    node_time_ms: u64,
    /// That of the group's epoch at the same time.
    pub(super) group_time_ms: u64,
    /// The last entry of an imported backup, until the replica is voting.
    pub(super) backup_end: Option<EntryId>,
}

impl Replica {
    /// Returns the time of the last `restore` or `accept-loss` from which the group has recovered, or is about to.
    /// An acceptance after which the replica merely rejoined has discarded no history.
    pub(super) fn get_effective_operator_time_ms(&self) -> u64 {
        match self.accepts_loss || self.operator_time_ms > self.operator_record.node_time_ms {
            true => self.operator_time_ms,
            false => self.operator_record.group_time_ms,
        }
    }

    pub(super) fn store_operator_times(&mut self) {
        self.operator_record.set(OperatorRecord {
            node_time_ms: self.operator_time_ms,
            group_time_ms: self.epoch.operator_time_ms,
            backup_end: None,
        });
    }

    pub(super) fn store_backup_end(&mut self) {
        self.operator_record.set(OperatorRecord {
            backup_end: Some(self.get_last()),
            ..OperatorRecord::default()
        });
    }

    pub(crate) fn get_restore_stage(&self) -> RestoreStage {
        (self.last_restore).map_or(RestoreStage::Ended, |restore| restore.stage)
    }

    fn set_restore_stage(&mut self, stage: RestoreStage) {
        let last_time_ms = self.last_restore.map_or(0, |restore| restore.time_ms);
        let time_ms = self.operator_time_ms.max(last_time_ms);
        self.last_restore.set(Some(Restore { time_ms, stage }));
    }

    pub(super) fn inspect_restore(&mut self, recovery: Recovery) {
        // A log of release 0.4.0 has no record, but its term is at least the time of each used restore.
        let last_time_ms = (self.last_restore).map_or(*self.term, |restore| restore.time_ms);
        let is_new = recovery.operator_time_ms > last_time_ms;
        if recovery.accepts_loss || recovery.has_lost_disk || self.get_last().index == 0 {
            if is_new || self.last_restore.is_some() {
                self.set_restore_stage(RestoreStage::Ended);
            }
        } else if is_new {
            self.set_restore_stage(RestoreStage::Restored);
        }
    }

    /// Drops the last entry of this log, which is the longest, if `disks` shows that no majority had it at the
    /// time of the backup. Returns whether it did. The discarded history may have replaced that entry, and
    /// its clients may know other contents under the same versions.
    pub(super) fn drop_uncommitted_entry(
        &mut self,
        disks: &DiskReport,
        context: &mut Context,
    ) -> bool {
        let index = self.get_last().index;
        // After `accept-loss`, the disks may be from different times.
        let is_uncommitted = self.get_restore_stage() == RestoreStage::Restored
            && !disks.has_acceptance
            && 2 * disks.shorter_backups.len() >= context.get_group_size();
        if is_uncommitted {
            assert!(
                index > self.find_proven_commit().index,
                "backups that lack the committed entry {index} allow no recovery"
            );
            context.log_notice(format!(
                "dropping entry {index}, which was not committed at the time of the backup"
            ));
            self.truncate_log(index);
        }
        is_uncommitted
    }

    /// A restored replica is not voting, so it votes only in `recover`.
    pub(super) fn record_restored_vote(&mut self) {
        if self.get_restore_stage() == RestoreStage::Restored {
            self.set_restore_stage(RestoreStage::Voted);
        }
    }

    /// Ends the restore of an imported backup if the group has followed a leader after the restore at `operator_time_ms`,
    /// and that is the same one. It has then recovered while this replica's disk was still empty.
    pub(super) fn end_late_restore(&mut self, operator_time_ms: u64) {
        if self.operator_record.backup_end.is_some() && operator_time_ms == self.operator_time_ms {
            self.set_restore_stage(RestoreStage::Ended);
        }
    }

    /// Handles an append, and returns whether this replica may follow its sender.
    pub(super) fn end_restore(&mut self, epoch: Epoch) -> bool {
        self.end_late_restore(epoch.operator_time_ms);
        let can_follow = self.get_restore_stage() != RestoreStage::Restored;
        if can_follow {
            self.set_restore_stage(RestoreStage::Ended);
        }
        can_follow
    }
}
