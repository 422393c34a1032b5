//! Starting a group from its disks alone.

use crate::Replica;
use crate::messages::{Ballot, DiskReport, Epoch};
use pavane::prelude::*;

impl Replica {
    pub(crate) fn inspect_disk(&mut self, recovery: Recovery) {
        self.boot_id = recovery.id;
        self.restore_time_ms = recovery.restore_time_ms;
        self.accepts_loss = recovery.accepts_loss;
        if recovery.has_lost_disk {
            self.has_lost_log.set(true);
        }
    }

    pub(crate) fn create_disk_report(&self) -> DiskReport {
        DiskReport {
            has_lost_log: *self.has_lost_log,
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
    pub(crate) fn begin_epoch(&mut self, ballot: Ballot, disks: DiskReport) -> Ballot {
        self.epoch = Epoch {
            term: ballot.term,
            id: RecoveryId::hash_parts(&(self.boot_id, ballot.term)),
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
    /// Whether a group whose longest log is that of `ballot` may continue. An empty log is that of
    /// a new group only if no replica has lost one.
    pub(crate) fn allows_recovery(self, ballot: Ballot) -> bool {
        ballot.last.index > 0 || !self.has_lost_log || self.accepts_loss
    }
}
