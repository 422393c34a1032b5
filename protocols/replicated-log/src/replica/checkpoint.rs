//! Logs that hold only a part of a checkpoint, because a catch-up was interrupted.
//!
//! A majority has the end of that checkpoint, so such a log is the longest only after a loss.

use crate::Replica;
use crate::messages::DiskReport;
use pavane::prelude::*;

impl Replica {
    /// Returns whether the role can start from this log, which is the longest of its group. Otherwise
    /// it discards the log, so that the next recovery elects another. After a loss that `disks` admits,
    /// this replays the log up to the end of its first checkpoint.
    pub(crate) fn verify_checkpoint(&mut self, disks: &DiskReport, context: &mut Context) -> bool {
        let base_index = self.get_base().index;
        let port = context.get_port();
        if !disks.has_acceptance && !disks.has_restored_replica
            || base_index == 0
            || self.has_verified_checkpoint
            || port.is_running()
            || port.get_checkpoint_index() > base_index
        {
            return true;
        }
        self.replay_checkpoint(context)
    }

    /// Returns whether the log holds a whole checkpoint, and discards it if it does not.
    pub(super) fn replay_checkpoint(&mut self, context: &mut Context) -> bool {
        let base_index = self.get_base().index;
        context.get_port_mut().reset_role();
        let mut is_damaged = false;
        for index in base_index.max(*self.rebuild_base) + 1..=self.get_last().index {
            let Some(payload) = self.read_entry(index, context) else {
                is_damaged = true;
                break;
            };
            let port = context.get_port_mut();
            port.apply_entry(index, &payload);
            self.has_verified_checkpoint = port.has_checkpoint();
            if self.has_verified_checkpoint {
                break;
            }
        }
        // The replayed entries may be uncommitted.
        context.get_port_mut().reset_role();
        if !self.has_verified_checkpoint && !is_damaged {
            self.discard_log("it holds only a part of a checkpoint", context);
        }
        self.has_verified_checkpoint
    }
}
