//! What a node knows about its disk beyond the contents of the write-ahead log.

use pavane_core::Recovery;

use super::{ClusterDirectory, ClusterId, ConfigError, NodeEntry, RestoreMarker, StorageMarker};

/// The markers of one node.
pub(crate) struct DiskHistory {
    directory: ClusterDirectory,
    name: String,
    generation: u64,
    cluster_id: ClusterId,
    storage: Option<StorageMarker>,
    restore: RestoreMarker,
}

impl DiskHistory {
    pub fn load(
        directory: &ClusterDirectory,
        node: &NodeEntry,
        cluster_id: ClusterId,
    ) -> Result<Self, ConfigError> {
        let name = &node.name;
        let storage = directory.load_storage_marker(name)?;
        Ok(Self {
            directory: directory.clone(),
            name: name.to_owned(),
            generation: node.generation,
            cluster_id,
            storage: storage.filter(|marker| marker.cluster_id == cluster_id),
            restore: directory.load_restore_marker(name)?.unwrap_or_default(),
        })
    }

    fn create_marker(&self) -> StorageMarker {
        StorageMarker {
            cluster_id: self.cluster_id,
            restore_time_ms: self.restore.time_ms,
        }
    }

    pub fn describe_recovery(&self, is_log_empty: bool) -> Recovery {
        Recovery {
            id: 0,
            generation: self.generation,
            has_lost_disk: is_log_empty && self.storage.is_some(),
            restore_time_ms: self.restore.time_ms,
            accepts_loss: self.restore.accepts_loss && self.storage != Some(self.create_marker()),
        }
    }

    /// Records that the log holds a synced record. Call it before an output depends on that record.
    pub fn mark_stored(&mut self) -> Result<(), ConfigError> {
        let marker = self.create_marker();
        if self.storage != Some(marker) {
            self.directory.save_storage_marker(&self.name, marker)?;
            self.storage = Some(marker);
        }
        Ok(())
    }
}
