//! Lets a stopping node replace the damaged records of its only copy, although its disk is slow or full.
//!
//! During a slow write, the stop's deadline moves and the node fires no timer. Otherwise an only replica would step down
//! before each commit, and never complete its checkpoint. The node's time advances, so its roles only see late timers.

use super::{STALL_DURATION, Server};
use crate::NodeError;
use crate::admin::NodeStatus;

impl Server {
    /// Whether this node stops with damage to its only copy, and the write in progress has exceeded `STALL_DURATION`.
    /// The wait has no limit, since an exit would lose the data.
    pub(super) fn is_awaiting_slow_write(&self) -> bool {
        self.stop_time.is_some()
            && self.has_only_copy
            && self.storage.has_damage(&self.node)
            && (self.storage.get_job_start()).is_some_and(|start| start.elapsed() >= STALL_DURATION)
    }

    /// Whether this node has damage to its only copy, and may lack the disk space for the checkpoint that replaces it.
    /// A stop waits for that space without a limit too.
    pub(super) fn is_awaiting_disk_space(&self) -> bool {
        self.has_only_copy && self.storage.has_damage(&self.node) && self.has_disk_shortage()
    }

    /// Logs [`NodeError::UnreplacedDamage`] if another failure ends this stopping node before its rewrite has completed.
    pub(super) fn log_failed_rewrite(&self, error: &NodeError) {
        let is_rewriting = self.stop_time.is_some() && self.storage.has_damage(&self.node);
        if is_rewriting && !matches!(error, NodeError::UnreplacedDamage(_)) {
            let error = NodeError::UnreplacedDamage(self.node.get_status().get_rewrite_offset());
            tracing::error!(node = %self.entry.name, "{error}");
        }
    }

    /// Logs [`NodeStatus::REWRITE_NOTICE`] if this stopping node has damage to its only copy. It may be too busy to answer a query.
    pub(super) fn log_rewrite(&self) {
        if self.has_only_copy && self.storage.has_damage(&self.node) {
            // `pavane cluster down` needs this line beside the error of a failed rewrite, so both have one level.
            tracing::error!(node = %self.entry.name, "{}", NodeStatus::REWRITE_NOTICE);
        }
    }

    /// Follows [`Self::poll_storage`] in each turn that has begun with [`Self::is_awaiting_slow_write`].
    pub(super) fn record_slow_write(&mut self) {
        self.slow_write_time = self.now;
        self.slow_write_count += u64::from(self.storage.get_job_start().is_none());
    }

    /// Returns [`NodeStatus::rewrite_progress`].
    pub(super) fn get_rewrite_progress(&self) -> Option<u64> {
        (self.storage.has_damage(&self.node)).then_some(
            self.metrics.log_bytes + self.slow_write_count * NodeStatus::MIN_REWRITE_PROGRESS,
        )
    }
}
