//! The requests that the runtime answers itself, and their results.

use std::collections::BTreeSet;

use pavane_core::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::config::ClusterId;
use crate::wire::WireVersions;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum AdminRequest {
    GetStatus,
    /// Asks for the `NodeList` of a node kind.
    ListNodes(String),
    SetPartition(PartitionRequest),
    ListInstances(InstanceQuery),
}

/// The body of `POST /partition`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct PartitionRequest {
    pub drop_to: Vec<String>,
    pub drop_from: Vec<String>,
    /// Whether the packets of those nodes are also dropped if a third node relays them.
    pub drop_relayed: bool,
}

impl From<Partition> for PartitionRequest {
    fn from(Partition { drop_to, drop_from }: Partition) -> Self {
        Self {
            drop_to,
            drop_from,
            drop_relayed: false,
        }
    }
}

/// The peers that a node is cut off from, by name. Clients are not affected. The default value
/// ends the partition, as does a restart. It needs the setting `allow_fault_injection`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Partition {
    /// The node drops everything that it would send directly to these nodes.
    pub drop_to: Vec<String>,
    /// The node drops everything that it receives directly from these nodes.
    pub drop_from: Vec<String>,
}

/// The state of one node, as `GET /status` returns it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's name.
    pub name: String,
    /// Its node kind.
    pub kind: String,
    /// Its replica group.
    pub group: Option<String>,
    /// Its cluster.
    pub cluster_id: ClusterId,
    /// A hash of its build's fingerprints and schemas.
    pub build_hash: String,
    /// The id of the build.
    #[serde(default)]
    pub build_id: String,
    /// The latest cluster version that the build supports.
    #[serde(default)]
    pub build_version: ClusterVersion,
    /// The cluster versions that it has finalized and enabled.
    #[serde(default)]
    pub versions: crate::VersionState,
    /// A hash of the nodes and generations that it knows.
    pub placement_hash: String,
    /// The wire versions that it speaks.
    pub wire_versions: WireVersions,
    /// Its injected partition, with the peers in the order of the manifest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partition: Option<Partition>,
    /// Its process id.
    pub pid: u32,
    /// The time since it finished recovery.
    pub uptime_seconds: f64,
    /// Whether it is running, has no `problem`, and is not known to be excluded from votes. A
    /// group with a replicated role serves once one of its nodes is also the leader.
    pub is_serving: bool,
    /// Whether it runs its group's replicated role. `None` if its kind has none.
    pub is_leader: Option<bool>,
    /// The term in which it leads.
    pub term: Option<u64>,
    /// Whether its votes count. `None` if no role reports it.
    pub is_voting: Option<bool>,
    /// The reason for which it does not serve, from one of its roles or from the runtime.
    pub problem: Option<String>,
    /// The names of its `on request` procedures.
    pub procedures: Vec<String>,
    /// The number of its frames.
    pub frame_count: usize,
    /// Whether it has a durable frame that has not ended, or a durable message without an acknowledgement.
    #[serde(default)]
    pub has_durable_work: bool,
    /// The frames that have been blocked for a long time, grouped by statement.
    pub stuck_instances: Vec<StuckInstance>,
    /// The durable instances that have panicked, and await `pavane cluster resolve`.
    #[serde(default)]
    pub suspended_instances: Vec<crate::SuspendedInstance>,
    /// What its roles publish through [`pavane_core::Gauges`].
    #[serde(default)]
    pub gauges: std::collections::BTreeMap<String, u64>,
    /// The peers that it sends to, and that do not answer directly.
    #[serde(default)]
    pub broken_links: Vec<BrokenLink>,
    /// While it replaces damaged records from its memory: the bytes that it has written to its log since its start,
    /// and [`Self::MIN_REWRITE_PROGRESS`] for each slow write of a stop.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rewrite_progress: Option<u64>,
}

impl NodeStatus {
    /// The growth of [`Self::rewrite_progress`] that renews the timeout of a stop.
    pub const MIN_REWRITE_PROGRESS: u64 = 256 << 10;
    /// What a stopping node logs once it knows of damage to the only copy of its data.
    pub const REWRITE_NOTICE: &str =
        "replaces damaged records from its memory, and exits after that; do not kill it";
}

/// The nodes of one kind, as `GET /nodes/KIND` returns them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeList {
    /// Their cluster.
    pub cluster_id: ClusterId,
    /// The nodes, in the order of the manifest.
    pub nodes: Vec<NodeAddress>,
}

/// The address of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAddress {
    /// The node's name.
    pub name: String,
    /// `host:port`.
    pub address: String,
    /// Of two addresses of a node, that with the higher generation is the newer one.
    pub generation: u64,
}

/// A peer that does not answer a node directly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokenLink {
    /// The peer's name.
    pub peer: String,
    /// The node that relays the messages. Without one, the peer may also be stopped or paused.
    pub relay: Option<String>,
}

/// The frames that are blocked at one statement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StuckInstance {
    /// The procedure, as `Protocol::procedure`.
    pub procedure: String,
    /// The statement, as `file:line`.
    pub location: String,
    /// What the frames wait for.
    pub waits_for: String,
    /// Whether they are volatile and wait for a message of an instance that another node started. That
    /// instance may have ended or died, and they are abandoned after `abandon_timeout`.
    #[serde(default)]
    pub may_be_orphaned: bool,
    /// The number of frames.
    pub count: usize,
}

/// Selects the instances of an [`InstanceList`]. The default selects the durable ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct InstanceQuery {
    /// Whether volatile instances are listed too.
    pub includes_volatile: bool,
    /// Whether only those of a version before the node's are listed.
    pub is_earlier_only: bool,
    /// The name of their procedure, with or without `Protocol::`.
    pub procedure: Option<String>,
}

/// The instances that wait on one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstanceList {
    /// The oldest of those that the query selects.
    pub instances: Vec<Instance>,
    /// The number of all that it selects.
    pub count: usize,
    /// By version before the node's, the procedures that its instances run or can still call, whatever the query.
    pub earlier_procedures: Vec<(ClusterVersion, BTreeSet<String>)>,
}

/// What one part of an instance waits for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Instance {
    /// The member that started it, its boot nonce or term, and a number. With the procedure, it is unique.
    pub id: String,
    /// The outermost procedure that runs on the node, as `Protocol::procedure`.
    pub procedure: String,
    /// The cluster version at which it started.
    pub version: ClusterVersion,
    /// Whether it survives a restart.
    pub is_durable: bool,
    /// The time since it reached the node. Unknown if only its unacknowledged messages are left.
    pub age_seconds: Option<u64>,
    /// The name whose part waits.
    pub name: Option<String>,
    /// The statement at which it waits, as `file:line`.
    pub location: Option<String>,
    /// The start of that statement's text.
    pub statement: Option<String>,
    /// The kind of event that it waits for.
    pub waits_for: String,
    /// The nodes and groups that it is known to wait for.
    pub peers: Vec<String>,
}
