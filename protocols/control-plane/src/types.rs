//! The parameters and results of the controller's requests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Identifies a caller.
#[pavane::data(json)]
pub struct Credential {
    /// The caller's machine, or `None` for the operator's directory.
    pub machine: Option<String>,
    /// A random secret.
    pub key: String,
}

/// Lets one agent join as `machine`.
#[pavane::data(json)]
pub struct Invitation {
    /// The machine's name in the topology.
    pub machine: String,
    /// A hash of the token's secret.
    pub token_id: String,
    /// The machine's certificates and keys, which only the token's secret decrypts.
    pub sealed_certificates: Vec<u8>,
}

/// The executable of one node kind.
#[pavane::data(json)]
pub struct Executable {
    /// The node kind.
    pub kind: String,
    /// A hash of its contents, under which the controller stores its chunks.
    pub hash: String,
    /// The number of those chunks.
    pub chunk_count: u32,
    /// What it prints for `--describe-build`.
    pub description: String,
}

/// What the operator has applied.
#[pavane::data(json)]
#[derive(Default)]
pub struct Target {
    /// The number of targets up to this one.
    pub id: u64,
    /// The text of the topology.
    pub topology: String,
    /// The names of its machines.
    pub machines: BTreeSet<String>,
    /// The executables.
    pub build: Vec<Executable>,
    /// The nodes that are to leave their machines, so that the load is even.
    pub rebalanced_nodes: Vec<NodeGeneration>,
}

/// A node of the operated cluster or of the controller.
#[pavane::data(json)]
pub struct PlacedNode {
    /// Its replica group, or a set of interchangeable nodes. Of each group, one node moves or restarts at a time.
    pub group: String,
    /// Its machine.
    pub machine: String,
    /// Each move raises it.
    pub generation: u64,
    /// Whether it can start empty on another machine.
    pub is_movable: bool,
    /// Whether the target does not allow it on `machine`.
    pub is_misplaced: bool,
    /// Whether it is a replica of the controller, which runs while the cluster is down and is in no rolling restart.
    pub is_controller: bool,
}

/// What the machines run.
#[pavane::data(json)]
#[derive(Default)]
pub struct Deployment {
    /// The [`Target::id`] that it derives from.
    pub target_id: u64,
    /// The manifests from which the nodes start. The controller does not read them.
    pub manifests: String,
    /// A hash of the build and the settings. A change restarts all nodes.
    pub configuration_hash: String,
    /// The executables.
    pub build: Vec<Executable>,
    /// The time without a heartbeat after which a machine counts as dead.
    pub replacement_delay_ms: u64,
    /// The failure domain of each machine of the target, and of each other one that still has a node.
    pub domains: BTreeMap<String, String>,
    /// The nodes by name.
    pub nodes: BTreeMap<String, PlacedNode>,
}

impl Deployment {
    /// Returns the time between two heartbeats of an agent.
    pub fn get_heartbeat_interval(&self) -> Duration {
        Duration::from_millis((self.replacement_delay_ms / 40).clamp(100, 1000))
    }
}

/// Why a proposed deployment has other generations than the current one.
#[pavane::data(json)]
#[derive(Copy)]
pub enum MoveCause {
    /// The reconciler asks to move those nodes.
    Proposed,
    /// The running nodes already have them, from `pavane cluster move` or `replace`.
    Observed,
}

/// One generation of a node.
#[pavane::data(json)]
pub struct NodeGeneration {
    /// The node's name.
    pub name: String,
    /// See [`PlacedNode::generation`].
    pub generation: u64,
}

/// What an agent tells in a heartbeat.
#[pavane::data(json)]
#[derive(Default)]
pub struct MachineReport {
    /// The last [`Assignment::revision`] for which it has started and stopped its nodes.
    pub revision: u64,
    /// The data directories that it has of nodes that are placed elsewhere.
    pub stale_directories: Vec<NodeGeneration>,
    /// Whether the nodes of other machines and this one refuse each other's certificates.
    pub has_invalid_certificates: bool,
    /// What it currently fails to do.
    pub problems: Vec<String>,
}

/// The response to a heartbeat.
#[pavane::data(json)]
#[derive(Default)]
pub struct Assignment {
    /// It rises with each change of the target, the deployment or `is_running`, and with each rolling restart.
    pub revision: u64,
    /// The deployment, unless the caller has this revision or none exists yet.
    pub deployment: Option<Deployment>,
    /// Whether the operated cluster is to run.
    pub is_running: bool,
    /// Whether the machine has left the cluster.
    pub is_retired: bool,
    /// The nodes that the machine may restart now, unless they have started from the given revision or a later one.
    pub restarts: Vec<(String, u64)>,
    /// Those of [`MachineReport::stale_directories`] that it may delete.
    pub obsolete_directories: Vec<NodeGeneration>,
}

/// What the controller knows of a machine's agent.
#[pavane::data(json)]
#[derive(Copy)]
pub enum MachineState {
    /// No token exists for it.
    Uninvited,
    /// Its token is unused.
    Invited,
    /// It has joined, and this leader has yet to hear from it.
    Unconfirmed,
    /// It sends heartbeats.
    Alive,
    /// It sends heartbeats, but a node could not connect from there.
    Uncertified,
    /// It has been silent for a quarter of the replacement delay.
    Suspected,
    /// It has been silent for the replacement delay.
    Dead,
}

/// One machine in a [`FleetState`].
#[pavane::data(json)]
pub struct MachineStatus {
    /// The state of its agent.
    pub state: MachineState,
    /// Its last report to this leader.
    pub report: MachineReport,
}

/// What commands and the reconciler read.
#[pavane::data(json)]
pub struct FleetState {
    /// See [`Assignment::revision`].
    pub revision: u64,
    /// The target and the deployment, unless the caller has this revision.
    pub documents: Option<(Target, Deployment)>,
    /// See [`Assignment::is_running`].
    pub is_running: bool,
    /// The machines of the target and of the deployment, by name.
    pub machines: BTreeMap<String, MachineStatus>,
    /// The moved nodes that have yet to vote.
    pub moving_nodes: Vec<String>,
    /// The nodes that may move now, each by itself.
    pub move_candidates: Vec<String>,
    /// The nodes that the rolling restart has yet to complete.
    pub restarting_nodes: Vec<String>,
    /// Whether so many machines are suspected that none is replaced.
    pub is_healing_suspended: bool,
}
