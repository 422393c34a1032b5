//! The resolved form of a topology, which every node and client of a cluster reads.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::placement::{assign_addresses, place_nodes, rank_replicas};
use super::{ConfigError, ParameterValue, Settings, SettingsOverrides, Topology};

/// The format version of the manifest file.
pub const MANIFEST_VERSION: u32 = 1;

/// Distinguishes clusters, so that a node refuses another cluster's peers, clients and data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ClusterId(pub u128);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for ClusterId {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&text, 16).map(Self)
    }
}

/// One node of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// `KIND-INDEX`, or `KIND-GROUP-REPLICA` in a replica group.
    pub name: String,
    /// The `node` item that it runs.
    pub kind: String,
    /// Its replica group, `KIND-GROUP`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
    /// Its machine, if the topology lists machines.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<String>,
    /// The failure domain of its machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domain: Option<String>,
    /// `host:port`. Peers, typed clients and HTTP clients share this one port.
    pub address: String,
}

impl NodeEntry {
    /// Returns whether both nodes are replicas of one group.
    pub fn is_same_group(&self, other: &Self) -> bool {
        self.group.is_some() && self.group == other.group
    }
}

/// The nodes and settings of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// [`MANIFEST_VERSION`].
    pub version: u32,
    /// Drawn when the cluster is created.
    pub cluster_id: ClusterId,
    /// Whether connections use mutual TLS.
    pub tls: bool,
    /// Overrides of the roles' `parameter` fields.
    pub parameters: BTreeMap<String, ParameterValue>,
    /// Overrides by node kind, on top of `parameters`.
    pub parameters_by_kind: BTreeMap<String, BTreeMap<String, ParameterValue>>,
    /// Runtime settings of all nodes.
    pub runtime: SettingsOverrides,
    /// Runtime settings by node kind, on top of `runtime`.
    pub runtime_by_kind: BTreeMap<String, SettingsOverrides>,
    /// The nodes. The nodes of one group are adjacent.
    pub nodes: Vec<NodeEntry>,
}

impl Manifest {
    /// Resolves `topology`. With the `previous` manifest of the cluster, it keeps the cluster id
    /// and the loopback ports, and refuses a change to the list of nodes, because stored data
    /// refers to nodes by index.
    pub fn resolve_topology(
        topology: &Topology,
        previous: Option<&Self>,
    ) -> Result<Self, ConfigError> {
        let mut nodes = place_nodes(topology);
        let previous_nodes = previous.map_or(&[][..], |manifest| &manifest.nodes);
        let get_name = |nodes: &[NodeEntry], index: usize| {
            nodes
                .get(index)
                .map_or("no node".to_owned(), |node| format!("`{}`", node.name))
        };
        if previous.is_some() {
            for index in 0..nodes.len().max(previous_nodes.len()) {
                let (name, previous_name) =
                    (get_name(&nodes, index), get_name(previous_nodes, index));
                if name != previous_name {
                    let message = format!(
                        "the topology has {name} where the stored cluster has {previous_name}; \
                         the nodes of a cluster cannot change, so use a new data directory"
                    );
                    return Err(ConfigError::from_message(&topology.path, message));
                }
            }
        }
        assign_addresses(topology, &mut nodes, previous_nodes)?;
        Ok(Self {
            version: MANIFEST_VERSION,
            cluster_id: previous
                .map_or_else(|| ClusterId(rand::random()), |manifest| manifest.cluster_id),
            tls: topology.tls,
            parameters: topology.parameters.clone(),
            parameters_by_kind: topology
                .groups
                .iter()
                .map(|spec| (spec.kind.clone(), spec.parameters.clone()))
                .collect(),
            runtime: topology.runtime.clone(),
            runtime_by_kind: topology
                .groups
                .iter()
                .map(|spec| (spec.kind.clone(), spec.runtime.clone()))
                .collect(),
            nodes,
        })
    }

    /// Returns the index of the node called `name`.
    pub fn find_node(&self, name: &str) -> Option<usize> {
        self.nodes.iter().position(|node| node.name == name)
    }

    /// Lists the nodes of `kind`.
    pub fn list_nodes<'a>(&'a self, kind: &'a str) -> impl Iterator<Item = &'a NodeEntry> {
        self.nodes.iter().filter(move |node| node.kind == kind)
    }

    /// Returns each node's rank in its replica group, from 0. The nodes of each rank are spread evenly
    /// over machines and failure domains, so leaders are too if the lowest rank is preferred.
    pub fn rank_replicas(&self) -> Vec<usize> {
        rank_replicas(&self.nodes)
    }

    /// Returns the parameter overrides of the nodes of `kind`.
    pub fn get_parameters(&self, kind: &str) -> pavane_core::Parameters {
        pavane_core::Parameters(
            self.parameters
                .iter()
                .chain(self.parameters_by_kind.get(kind).into_iter().flatten())
                .map(|(name, &value)| (name.clone(), value.into()))
                .collect(),
        )
    }

    /// Returns the runtime settings of the nodes of `kind`.
    pub fn get_settings(&self, kind: &str) -> Settings {
        let mut settings = Settings::default();
        settings.apply_overrides(&self.runtime);
        if let Some(overrides) = self.runtime_by_kind.get(kind) {
            settings.apply_overrides(overrides);
        }
        settings
    }
}
