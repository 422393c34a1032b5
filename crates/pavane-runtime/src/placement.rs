//! The changes of a cluster's placement since its creation, which nodes store and exchange.
//!
//! Copies merge in any order: for each node the higher generation and the later presence win, and the list only grows.

use std::collections::BTreeMap;
use std::path::PathBuf;

use pavane_core::encode;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::config::{
    ClusterDirectory, ClusterId, ConfigError, Manifest, NodeEntry, NodePresence, SpareMachines,
    load_checksummed, save_checksummed,
};
use crate::log_text::escape_log_text;
use crate::wire::WireVersions;

/// Version 1 has no [`NodeEntry::min_data_generation`].
const RECORD_VERSION: u32 = 2;

/// The part of a manifest that reaches running nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    node_count: usize,
    /// A hash of the names, kinds and groups of all nodes.
    layout_hash: u64,
    /// The nodes that were added or got a new address, by index.
    changed_nodes: BTreeMap<usize, NodeEntry>,
    /// A hash of the indices of the witnesses. A record has none, so that a corrected manifest still fits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    witness_hash: Option<u64>,
    #[serde(default, skip_serializing_if = "SpareMachines::is_empty")]
    spare_machines: SpareMachines,
    /// The nodes whose removal has begun, by index.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    departures: BTreeMap<usize, NodePresence>,
}

/// What a node sends ahead of its messages on each connection.
#[derive(Serialize, Deserialize)]
pub(crate) struct PeerDeployment {
    pub placement: Placement,
    #[serde(flatten)]
    pub code: PeerCode,
}

/// The build of a node, and the cluster versions that it knows of.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PeerCode {
    pub build: pavane_core::BuildIdentity,
    /// The latest cluster version that `build` supports.
    #[serde(default)]
    pub build_version: pavane_core::ClusterVersion,
    #[serde(default)]
    pub versions: crate::VersionState,
}

impl PeerDeployment {
    pub fn decode(json: &[u8]) -> Result<Self, String> {
        serde_json::from_slice(json).map_err(|error| format!("malformed placement: {error}"))
    }
}

impl Placement {
    /// Returns the number of nodes.
    pub fn get_node_count(&self) -> usize {
        self.node_count
    }

    /// Returns the generation of the node at `node_index`.
    pub fn get_generation(&self, node_index: usize) -> u64 {
        self.changed_nodes
            .get(&node_index)
            .map_or(0, |node| node.generation)
    }

    /// Returns whether `other` has a change that this placement lacks.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        let mut nodes = other.changed_nodes.iter();
        nodes.any(|(&index, node)| self.get_generation(index) < node.generation)
    }

    /// Returns a hash of the nodes, their generations and presences, and the revisions of the spare machines.
    pub fn compute_hash(&self) -> String {
        let nodes = self.changed_nodes.iter();
        let generations: Vec<_> = nodes
            .map(|(&index, node)| (index, node.generation))
            .collect();
        let revisions = self.spare_machines.list_revision_numbers();
        let mut bytes =
            encode(&(self.layout_hash, self.witness_hash, generations, revisions)).to_vec();
        for (&index, &presence) in &self.departures {
            bytes.extend(encode(&(index, presence as u8)));
        }
        format!("{:016x}", xxh3_64(&bytes))
    }
}

fn compute_layout_hash(nodes: &[NodeEntry]) -> u64 {
    let layout = nodes
        .iter()
        .map(|node| (&node.name, &node.kind, &node.group));
    xxh3_64(&encode(&Vec::from_iter(layout)))
}

fn compute_witness_hash<'a>(nodes: impl Iterator<Item = &'a NodeEntry>) -> u64 {
    let indices = (nodes.enumerate()).filter_map(|(index, node)| node.is_witness.then_some(index));
    xxh3_64(&encode(&Vec::from_iter(indices)))
}

impl Manifest {
    /// Returns the placement.
    pub fn get_placement(&self) -> Placement {
        let changed_nodes = self
            .nodes
            .iter()
            .enumerate()
            .filter(|(_, node)| node.generation > 0);
        Placement {
            node_count: self.nodes.len(),
            layout_hash: compute_layout_hash(&self.nodes),
            changed_nodes: changed_nodes
                .map(|(index, node)| (index, node.clone()))
                .collect(),
            witness_hash: Some(compute_witness_hash(self.nodes.iter())),
            spare_machines: self.spare_machines.clone(),
            departures: (self.nodes.iter().map(|node| node.presence).enumerate())
                .filter(|(_, presence)| !presence.is_staying())
                .collect(),
        }
    }

    fn get_recorded_placement(&self) -> Placement {
        Placement {
            witness_hash: None,
            ..self.get_placement()
        }
    }

    /// Adopts the changes of `placement` that this manifest lacks, and returns the indices of the nodes with a new generation.
    ///
    /// # Errors
    /// If the two disagree about the node at an index. The manifest is then unchanged.
    pub fn merge_placement(&mut self, placement: &Placement) -> Result<Vec<usize>, String> {
        let added_nodes = placement
            .changed_nodes
            .range(self.nodes.len()..)
            .map(|(_, node)| node);
        let common_nodes = self
            .nodes
            .iter()
            .chain(added_nodes)
            .take(placement.node_count);
        if (placement.witness_hash).is_some_and(|hash| hash != compute_witness_hash(common_nodes)) {
            return Err("their manifests have other witnesses, so `is_witness` was edited in one cluster.json; \
                        replace it with a copy from a machine that serves"
                .to_owned());
        }
        let (mut nodes, mut changed_indices) = (self.nodes.clone(), Vec::new());
        for (&index, node) in &placement.changed_nodes {
            // Both appear in logs.
            if [&node.name, &node.address]
                .into_iter()
                .any(|text| escape_log_text(text) != *text)
            {
                return Err(format!(
                    "the name or address of node index {index} is too long, or has a control character"
                ));
            }
            if index == nodes.len() {
                nodes.push(node.clone());
            } else if let Some(known) = nodes.get_mut(index)
                && known.name == node.name
            {
                // A node raises this by itself, without a new generation.
                let min_data_generation = known.min_data_generation.max(node.min_data_generation);
                let is_later = known.generation < node.generation;
                if is_later {
                    let presence = std::mem::replace(known, node.clone()).presence;
                    known.raise_presence(presence);
                }
                known.min_data_generation = min_data_generation;
                if !is_later {
                    continue;
                }
            } else {
                continue;
            }
            changed_indices.push(index);
        }
        match nodes.split_at_checked(placement.node_count) {
            Some((common, added))
                if compute_layout_hash(common) == placement.layout_hash
                    && added.iter().all(|node| node.generation > 0) =>
            {
                self.nodes = nodes;
                for (&index, &presence) in placement.departures.range(..placement.node_count) {
                    self.nodes[index].raise_presence(presence);
                }
                (self.spare_machines).merge_revisions(&placement.spare_machines);
                Ok(changed_indices)
            }
            _ => Err("their manifests list different nodes, so one cluster.json was edited or extended separately; \
                      replace it with a copy from a machine that serves"
                .to_owned()),
        }
    }
}

/// The file `placement` in a node's directory.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct PlacementRecord {
    cluster_id: ClusterId,
    /// The generation of the last process that used the directory.
    pub generation: u64,
    /// Its [`NodeEntry::is_witness`], which release 0.6.0 and earlier did not record.
    #[serde(default)]
    pub is_witness: Option<bool>,
    /// Its latest wire version, or 0 for those releases.
    #[serde(default)]
    wire_version: u8,
    pub placement: Placement,
}

impl PlacementRecord {
    fn get_path(directory: &ClusterDirectory, name: &str) -> PathBuf {
        directory.get_node_directory(name).join("placement")
    }

    /// Reads the record of the node called `name`. A damaged one counts as absent, since peers supply
    /// its contents again. The write-ahead log reports a directory of another cluster.
    pub fn load(
        directory: &ClusterDirectory,
        name: &str,
        cluster_id: ClusterId,
    ) -> Result<Option<Self>, ConfigError> {
        let record = load_checksummed::<Self>(&Self::get_path(directory, name), RECORD_VERSION)?;
        Ok(record.filter(|record| record.cluster_id == cluster_id))
    }

    /// Durably records the placement of `manifest` for the process of `node`.
    pub fn save(
        directory: &ClusterDirectory,
        node: &NodeEntry,
        manifest: &Manifest,
    ) -> Result<(), ConfigError> {
        let record = Self {
            cluster_id: manifest.cluster_id,
            generation: node.generation,
            is_witness: Some(node.is_witness),
            wire_version: WireVersions::SUPPORTED.max,
            placement: manifest.get_recorded_placement(),
        };
        record.save_if_changed(directory, &node.name)
    }

    fn save_if_changed(&self, directory: &ClusterDirectory, name: &str) -> Result<(), ConfigError> {
        if Self::load(directory, name, self.cluster_id)?.as_ref() == Some(self) {
            return Ok(());
        }
        save_checksummed(&Self::get_path(directory, name), RECORD_VERSION, self)
    }
}

impl ClusterDirectory {
    /// Returns the generation with which the node called `name` last ran in this directory.
    pub fn load_last_generation(
        &self,
        name: &str,
        cluster_id: ClusterId,
    ) -> Result<Option<u64>, ConfigError> {
        Ok(PlacementRecord::load(self, name, cluster_id)?.map(|record| record.generation))
    }

    /// Adds the placement of `manifest` to the record of the stopped node called `name`, if it has one here.
    pub fn record_placement(&self, name: &str, manifest: &Manifest) -> Result<(), ConfigError> {
        let record = PlacementRecord::load(self, name, manifest.cluster_id)?;
        let Some(mut record) = record.filter(|_| manifest.find_node(name).is_some()) else {
            return Ok(());
        };
        record.placement = manifest.get_recorded_placement();
        record.save_if_changed(self, name)
    }

    /// Returns whether a process of this release has opened the directory of the node called `name`.
    pub fn is_opened_by_current_release(
        &self,
        name: &str,
        cluster_id: ClusterId,
    ) -> Result<bool, ConfigError> {
        let record = PlacementRecord::load(self, name, cluster_id)?;
        // A start writes its progress record in the recovery, and its placement only once it listens.
        Ok(
            record.is_some_and(|record| record.wire_version == WireVersions::SUPPORTED.max)
                || self.has_current_progress_record(name, cluster_id)?,
        )
    }

    /// Adds what the nodes in this directory have recorded to `manifest`. A node whose record
    /// is unreadable, or contradicts the manifest, reports that when it starts.
    pub fn merge_recorded_placements(&self, manifest: &mut Manifest) {
        let mut known = manifest.get_recorded_placement();
        for index in 0..manifest.nodes.len() {
            let record =
                PlacementRecord::load(self, &manifest.nodes[index].name, manifest.cluster_id);
            if let Some(record) = (record.ok().flatten()).filter(|record| record.placement != known)
            {
                _ = manifest.merge_placement(&record.placement);
                known = manifest.get_recorded_placement();
            }
        }
    }
}
