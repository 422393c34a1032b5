//! A node's generations, and those of them whose directories hold its data.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::config::disk_history::get_unix_time_ms;
use crate::config::{ClusterDirectory, ClusterId, FormerAddress, Manifest, NodeEntry};
use crate::placement::PlacementRecord;

/// The factor of the counter in [`NodeEntry::generation`].
const GENERATION_STRIDE: u64 = 1_000_000_000;
/// The increments of that counter. A change that outdates more directories has a greater one, so that it
/// outranks the changes of a manifest that has missed it, which would keep those directories valid.
pub(super) const EDIT_INCREMENT: u64 = 1;
const DATA_MOVE_INCREMENT: u64 = 100;
pub(super) const MOVE_INCREMENT: u64 = 10_000;

impl NodeEntry {
    /// A generation is a counter followed by a hash of the address. Two copies of a manifest thus
    /// agree if they receive the same change, and one wins if they receive different ones.
    pub(super) fn advance_generation(&mut self, increment: u64) {
        let hash = xxhash_rust::xxh3::xxh3_64(self.address.as_bytes());
        self.generation = (self.generation / GENERATION_STRIDE + increment) * GENERATION_STRIDE
            + hash % GENERATION_STRIDE;
    }

    /// Records that the node starts without the data of `previous`, which outdates all its directories.
    ///
    /// The generation includes the time, so it exceeds that of the same move in a history that a restore has
    /// discarded. Other manifests need not compute it again: they get it from the running majority of the group.
    pub fn record_empty_start(&mut self, previous: &Self) {
        self.generation =
            previous.generation + MOVE_INCREMENT * GENERATION_STRIDE + get_unix_time_ms();
        self.min_data_generation = self.generation;
    }

    /// Records that the operator has moved the directory of `previous` to the node's new host. That outdates
    /// the directory that an earlier move left behind, unless this one `is_correction` of that move's host.
    pub fn record_data_move(&mut self, previous: &Self, is_correction: bool) {
        self.generation = previous.generation;
        self.advance_generation(DATA_MOVE_INCREMENT);
        let is_new_host =
            |former: &FormerAddress| crate::tls::get_host(&former.address) == self.get_host();
        if !is_correction || self.former_addresses.iter().any(is_new_host) {
            self.min_data_generation = self.min_data_generation.max(self.data_move_generation);
        }
        self.data_move_generation = self.generation;
        (self.former_addresses).retain(|former| former.address != previous.address);
        (self.former_addresses).push(FormerAddress::new(previous.address.clone()));
    }

    /// Returns whether the entry has a field that release 0.4.0 lacks, and would ignore.
    pub(crate) fn has_data_history(&self) -> bool {
        self.min_data_generation > 0 || self.data_move_generation > 0
    }
}

/// The fields of a manifest of version 2 that are now those of its nodes.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(in crate::config) struct DataMovesOfVersion2 {
    nodes_with_moved_data: BTreeSet<String>,
    former_addresses: BTreeMap<String, FormerAddress>,
}

impl Manifest {
    /// Version 2 did not record which moves left a directory behind, so all remain valid.
    pub(in crate::config) fn migrate_from_version_2(&mut self, mut moves: DataMovesOfVersion2) {
        for node in &mut self.nodes {
            if moves.nodes_with_moved_data.contains(&node.name) {
                node.data_move_generation = node.generation;
                (node.former_addresses).extend(moves.former_addresses.remove(&node.name));
            }
        }
    }
}

impl ClusterDirectory {
    /// Returns whether `node` has a directory here that its current generation has used.
    pub fn has_current_directory(&self, node: &NodeEntry, cluster_id: ClusterId) -> bool {
        let record = PlacementRecord::load(self, &node.name, cluster_id);
        self.get_node_directory(&node.name).exists()
            && record.map_or(0, |record| record.generation) == node.generation
    }
}
