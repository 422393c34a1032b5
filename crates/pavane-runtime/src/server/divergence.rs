//! Lets a replica rejoin whose disk has missed a recovery, and keeps its log for the operator
//! (journal/bugs/uncommitted-entry-stops-as-diverged.md).
//!
//! The entries that the group lacks are committed only if another disk was rolled back, which the replica cannot tell.
//! If the group serves without them, the replica votes again, and reports them until their files are deleted. A group
//! that refuses may have detected their loss, so the log then stays in place.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use pavane_wal::{Directory, Identity};

use super::Server;
use crate::NodeError;
use crate::replica_group::ReplicaGroup;

/// The time before each query of the group. The replica meanwhile reports its last commit, which stops the peers that contradict it.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct DivergenceState {
    /// Given if it can supply all data of this node.
    group: Option<ReplicaGroup>,
    /// The time of the next query, while the replica is stopped.
    query_time: Option<Duration>,
    query: Option<JoinHandle<bool>>,
    is_group_serving: bool,
    /// The logs that this or an earlier process has set aside.
    paths: Vec<PathBuf>,
}

impl DivergenceState {
    /// `path` is the node's directory.
    pub fn load(path: &Path, group: Option<ReplicaGroup>) -> pavane_wal::Result<Self> {
        Ok(Self {
            group,
            query_time: None,
            query: None,
            is_group_serving: false,
            paths: Directory::list_diverged_directories(path)?,
        })
    }

    /// Adds the report of a log that was set aside to the node's other `problem`.
    pub fn extend_problem(&self, problem: Option<String>) -> Option<String> {
        // The remedy leaves an empty directory.
        let has_files = |path: &&PathBuf| match path.read_dir() {
            Ok(mut entries) => entries.next().is_some(),
            Err(error) => error.kind() != ErrorKind::NotFound,
        };
        let Some(path) = self.paths.iter().find(has_files) else {
            return problem;
        };
        let prefix = problem.map_or("it votes again, but".to_owned(), |text| text + ". Also,");
        Some(format!(
            "{prefix} {} has entries that its group's leader lacks, from before a recovery without that disk. They are \
             committed only if another replica's disk was rolled back. If none was, delete that directory. To keep them, \
             stop the cluster, move its files to its parent, move away the directories of all other replicas of the group, \
             and run `pavane cluster accept-loss` on every machine",
            path.display()
        ))
    }

    /// Returns whether a query has found that the group serves.
    fn poll_group(&mut self, now: Duration) -> bool {
        if let Some(query) = self.query.take_if(|query| query.is_finished()) {
            self.is_group_serving = query.join().unwrap_or(false);
            self.query_time = None;
        }
        if now >= *self.query_time.get_or_insert(now + QUERY_INTERVAL)
            && self.query.is_none()
            && let Some(mut group) = self.group.clone()
        {
            let builder = thread::Builder::new().name("divergence".to_owned());
            self.query = builder.spawn(move || group.has_serving_leader()).ok();
        }
        self.is_group_serving
    }
}

impl Server {
    /// Whether this replica must open again without its log.
    pub(super) fn is_log_replacement_due(&mut self) -> bool {
        self.stop_time.is_none()
            && self.node.get_status().get_voting() == Some(false)
            && (self.node.get_status().list_gauges()).contains_key("log_unproven_divergence")
            && self.divergence.poll_group(self.now)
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
