//! A node's generations, and those of them whose directories hold its data.

use std::collections::BTreeSet;

use serde::Deserialize;

use crate::config::disk::get_unix_time_ms;
use crate::config::{ClusterDirectory, ClusterId, ConfigError, Manifest, NodeEntry};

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

    /// Returns whether the node's changes since `generation` include a move, and not just edits and exports.
    pub fn has_moved_since(&self, generation: u64) -> bool {
        self.generation / GENERATION_STRIDE >= generation / GENERATION_STRIDE + MOVE_INCREMENT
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

    /// Records that the directory of `previous` is exported to the node's new host. That outdates the directory that a
    /// move of release 0.5.0 left behind. An earlier export may have had a mistyped host, so the node itself
    /// outdates its source, once it is current without that.
    pub fn record_export(&mut self, previous: &Self) {
        self.generation = previous.generation;
        self.advance_generation(DATA_MOVE_INCREMENT);
        if !self.is_exported {
            self.min_data_generation = self.min_data_generation.max(self.data_move_generation);
        }
        (self.data_move_generation, self.is_exported) = (self.generation, true);
    }
}

/// The fields of a manifest of version 2 that are now those of its nodes.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(in crate::config) struct DataMovesOfVersion2 {
    nodes_with_moved_data: BTreeSet<String>,
}

impl Manifest {
    /// Version 2 did not record which moves left a directory behind, so all remain valid.
    pub(in crate::config) fn migrate_from_version_2(&mut self, moves: DataMovesOfVersion2) {
        for node in &mut self.nodes {
            if moves.nodes_with_moved_data.contains(&node.name) {
                node.data_move_generation = node.generation;
            }
        }
    }
}

impl ClusterDirectory {
    /// Returns whether `node` has a directory here that its current generation has used.
    pub fn has_current_directory(
        &self,
        node: &NodeEntry,
        cluster_id: ClusterId,
    ) -> Result<bool, ConfigError> {
        Ok(self.get_node_directory(&node.name).exists()
            && self
                .load_last_generation(&node.name, cluster_id)?
                .unwrap_or(0)
                == node.generation)
    }
}
