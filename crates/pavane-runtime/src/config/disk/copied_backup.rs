//! What `backup` and `restore` need in order to copy the directories of nodes.

use super::{NodeDisk, create_private_directory};
use crate::config::{ClusterDirectory, ConfigError, Manifest, NodeEntry};

impl ClusterDirectory {
    /// If `node` has synced a log here and has not left it behind, returns whether its record is the original.
    pub fn find_recorded_log(&self, manifest: &Manifest, node: &NodeEntry) -> Option<bool> {
        let record = NodeDisk::load(self, manifest, node)
            .ok()?
            .progress
            .read_facts(0, [0; 2])?;
        let is_here = record.generation >= node.data_move_generation || node.is_local();
        (record.end_offset > 0 && record.generation >= node.min_data_generation && is_here)
            .then_some(record.is_original)
    }

    /// Makes the restored directory of `node` its current one.
    pub fn activate_restored_directory(
        &self,
        manifest: &Manifest,
        node: &NodeEntry,
        time_ms: u64,
    ) -> Result<(), ConfigError> {
        let path = self.get_node_directory(&node.name);
        create_private_directory(&path).map_err(|error| ConfigError::from_io(&path, error))?;
        let end_offset = pavane_wal::Directory::find_end_offset(&path).unwrap_or(0);
        NodeDisk::load(self, manifest, node)?.activate_directory(end_offset, time_ms)
    }
}
