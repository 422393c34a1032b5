//! Asks the other replicas whether their group can do without this one's log, or has another process in its place.
//!
//! Setting a log aside makes its disk a lost one, and a group stops if a majority has lost disks. A read error
//! may be transient, and several machines may share it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::admin::NodeStatus;
use crate::config::{ClusterDirectory, Manifest, NodeEntry};
use crate::control::{ControlClient, ControlRequest, NodeDescription};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time for which a replica with an unreadable log waits for others that start with it.
const PEER_START_TIMEOUT: Duration = Duration::from_secs(10);
/// The most by which an address without an answer delays a start.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

fn create_runtime() -> io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
}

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
        let (Ok(client), Ok(runtime)) = (client, create_runtime()) else {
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

    /// Returns the status of the process that answers as `node` at its address.
    fn query_status(&self, node: &NodeEntry) -> Option<NodeStatus> {
        let mut config = ControlClient::new(&self.directory, &self.manifest)
            .ok()?
            .config;
        config.connect_timeout = STATUS_TIMEOUT;
        let runtime = create_runtime().ok()?;
        let status = runtime.block_on(crate::client::query_status(&config, &node.address));
        // A resolution may still block one of its threads.
        runtime.shutdown_background();
        (status.ok()).filter(|status| {
            status.cluster_id == self.manifest.cluster_id && status.name == node.name
        })
    }

    /// Returns whether another process answers as this replica at its address. A node whose host is a name listens on all
    /// interfaces, also on a machine that has lost the name (journal/bugs/superseded-process-votes.md).
    pub fn has_running_successor(&self) -> bool {
        self.node.address.parse::<SocketAddr>().is_err() && self.query_status(&self.node).is_some()
    }

    /// Returns whether another replica leads, and reports no problem.
    pub fn has_serving_leader(&mut self) -> bool {
        self.directory.merge_recorded_placements(&mut self.manifest);
        let peers = (self.list_replicas()).filter(|other| other.name != self.node.name);
        (peers.filter_map(|peer| self.query_status(peer)))
            .any(|status| status.is_leader == Some(true) && status.is_serving)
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
