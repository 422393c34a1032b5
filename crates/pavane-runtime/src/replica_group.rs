//! Asks the other replicas whether their group can do without this one's log.
//!
//! Setting a log aside makes its disk a lost one, and a group stops if a majority has lost disks. A read error
//! may be transient, and several machines may share it.

use std::thread;
use std::time::{Duration, Instant};

use crate::config::{ClusterDirectory, Manifest, NodeEntry};
use crate::control::{ControlClient, ControlRequest, NodeDescription};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time for which a replica with an unreadable log waits for others that start with it.
const PEER_START_TIMEOUT: Duration = Duration::from_secs(10);

/// The replica group of `node`.
#[derive(Clone)]
pub(crate) struct ReplicaGroup {
    directory: ClusterDirectory,
    manifest: Manifest,
    node: NodeEntry,
}

impl ReplicaGroup {
    pub fn new(directory: &ClusterDirectory, manifest: &Manifest, node: &NodeEntry) -> Self {
        Self {
            directory: directory.clone(),
            manifest: manifest.clone(),
            node: node.clone(),
        }
    }

    fn list_replicas(&self) -> impl Iterator<Item = &NodeEntry> {
        (self.manifest.nodes.iter()).filter(|other| other.is_same_group(&self.node))
    }

    /// Returns whether the other replicas that answer with a description that `is_counted` are a majority of the whole
    /// group. A starting replica does not answer, so two never count on each other.
    pub fn has_majority(&mut self, is_counted: impl Fn(NodeDescription) -> bool) -> bool {
        self.directory.merge_recorded_placements(&mut self.manifest);
        let client = ControlClient::new(&self.directory, &self.manifest);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        let (Ok(client), Ok(runtime)) = (client, runtime) else {
            return false;
        };
        let is_complete = |peer: &&NodeEntry| {
            let response =
                runtime.block_on(client.send_request(&peer.address, &ControlRequest::Describe));
            response.is_ok_and(&is_counted)
        };
        let peers = self
            .list_replicas()
            .filter(|other| other.name != self.node.name);
        let replica_count = self.list_replicas().count();
        // Both replicas of a group of two have every commit.
        peers.filter(is_complete).count() >= (replica_count / 2 + 1).min(replica_count - 1)
    }

    /// Returns whether the group can do without this replica's log, after a wait for its start.
    pub fn wait_for_complete_majority(&mut self) -> bool {
        let deadline = Instant::now() + PEER_START_TIMEOUT;
        while !self.has_majority(|description| !description.has_incomplete_log) {
            if Instant::now() > deadline {
                return false;
            }
            thread::sleep(POLL_INTERVAL);
        }
        true
    }
}
