//! Lets a replica rejoin whose disk has missed a recovery, and keeps its log for the operator
//! (journal/bugs/uncommitted-entry-stops-as-diverged.md).
//!
//! The entries that the group lacks are committed only if another disk was rolled back, which no node can tell. The
//! group continues without them in either case, so the replica votes again, and reports them until their files are deleted.

use std::path::{Path, PathBuf};
use std::time::Duration;

use pavane_wal::{Directory, Identity};

use super::Server;
use crate::NodeError;

/// The time for which the replica first reports its last commit, which stops the peers that contradict it.
const REPORT_DURATION: Duration = Duration::from_secs(1);

pub(super) struct DivergenceState {
    /// Whether the group can supply all data of this node.
    can_replace_log: bool,
    /// The time since which the replica has been stopped.
    stop_time: Option<Duration>,
    /// The logs that this or an earlier process has set aside.
    paths: Vec<PathBuf>,
}

impl DivergenceState {
    /// `path` is the node's directory.
    pub fn load(path: &Path, can_replace_log: bool) -> pavane_wal::Result<Self> {
        Ok(Self {
            can_replace_log,
            stop_time: None,
            paths: Directory::list_diverged_directories(path)?,
        })
    }

    pub fn describe_problem(&self) -> Option<String> {
        let path = self.paths.iter().find(|path| path.exists())?.display();
        Some(format!(
            "it votes again, but {path} has entries that its group's leader lacks, from before a recovery without that \
             disk. They are committed only if another replica's disk was rolled back. If none was, delete that directory. \
             Otherwise stop the group, and put all current data directories back"
        ))
    }
}

impl Server {
    /// Whether this replica must open again without its log.
    pub(super) fn is_log_replacement_due(&mut self) -> bool {
        let state = &mut self.divergence;
        let is_stopped = state.can_replace_log
            && self.stop_time.is_none()
            && self.node.get_voting() == Some(false)
            && self
                .node
                .list_gauges()
                .contains_key("log_unproven_divergence");
        state.stop_time = is_stopped.then(|| state.stop_time.unwrap_or(self.now));
        (state.stop_time).is_some_and(|time| self.now >= time + REPORT_DURATION)
    }

    /// Closes this node, and sets its log aside if `is_log_replaced`.
    pub(super) fn close_node(self, is_log_replaced: bool) -> Result<(), NodeError> {
        let (cluster, node) = (self.cluster_id.to_string(), self.entry.name.clone());
        let path = self.deployment.directory.get_node_directory(&node);
        drop(self);
        if is_log_replaced {
            let destination =
                Directory::lock(&path, Identity { cluster, node })?.set_aside_diverged_files()?;
            tracing::error!(destination = %destination.display(), "set aside a log with entries that its group's leader lacks; rejoining with an empty disk");
        }
        Ok(())
    }
}
