//! What a node knows about its disk beyond the contents of the write-ahead log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use pavane_core::Recovery;

use super::{
    ClusterDirectory, ConfigError, Manifest, NodeEntry, StorageMarker, write_file_atomically,
};

/// Each start rewrites this file. A copy of it has another change time.
const START_FILE: &str = "start";
/// Exists from a replica's start with an empty log until it votes.
const INCOMPLETE_FILE: &str = "incomplete";

/// The markers of one node.
pub(crate) struct DiskHistory {
    directory: ClusterDirectory,
    node: NodeEntry,
    /// The marker of this start, and the one on disk.
    marker: StorageMarker,
    saved_marker: Option<StorageMarker>,
    /// Whether an empty log is a lost one.
    expects_data: bool,
    accepts_loss: bool,
    is_copy: bool,
    is_incomplete: bool,
}

fn read_start_stamp(path: &Path) -> Option<u64> {
    let metadata = fs::metadata(path).ok()?;
    Some(Recovery::derive_id(&(
        metadata.ino(),
        metadata.ctime(),
        metadata.ctime_nsec(),
    )))
}

/// It needs no sync: a lost write only makes the directory count as a copy.
fn write_start_file(path: &Path) -> io::Result<()> {
    let mut options = File::options();
    let options = options.write(true).create(true).truncate(true).mode(0o600);
    options
        .open(path)?
        .write_all(get_unix_time_ms().to_string().as_bytes())
}

fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis() as u64
}

impl ClusterDirectory {
    /// Returns whether the node called `name` has stored data other than that of its last start here.
    pub fn has_copied_data(&self, name: &str) -> Result<bool, ConfigError> {
        let stamp = read_start_stamp(&self.get_node_directory(name).join(START_FILE));
        let marker = self.load_storage_marker(name)?;
        Ok(stamp.is_some() && stamp != marker.and_then(|marker| marker.start_stamp))
    }
}

impl DiskHistory {
    pub fn load(
        directory: &ClusterDirectory,
        node: &NodeEntry,
        manifest: &Manifest,
    ) -> Result<Self, ConfigError> {
        let cluster_id = manifest.cluster_id;
        let load_marker = |name: &str| {
            let marker = directory.load_storage_marker(name)?;
            Ok(marker.filter(|marker| marker.cluster_id == cluster_id))
        };
        let saved_marker = load_marker(&node.name)?;
        let mut expects_data =
            saved_marker.is_some() || manifest.nodes_with_moved_data.contains(&node.name);
        // A disk or a backup that was exchanged between machines has the markers of other replicas.
        for replica in manifest
            .nodes
            .iter()
            .filter(|other| node.is_same_group(other))
        {
            expects_data = expects_data
                || load_marker(&replica.name)?.is_some_and(|marker| marker.has_voted)
                || directory.load_restore_marker(&replica.name)?.is_some();
        }

        let restore = directory
            .load_restore_marker(&node.name)?
            .unwrap_or_default();
        let last_restore_time_ms = saved_marker.map_or(0, |marker| marker.restore_time_ms);
        let accepts_loss = restore.accepts_loss && restore.time_ms > last_restore_time_ms;
        let node_directory = directory.get_node_directory(&node.name);
        let start_stamp = read_start_stamp(&node_directory.join(START_FILE));
        Ok(Self {
            directory: directory.clone(),
            node: node.clone(),
            marker: StorageMarker {
                cluster_id,
                restore_time_ms: restore.time_ms.max(last_restore_time_ms),
                start_stamp: None,
                has_voted: saved_marker.is_some_and(|marker| marker.has_voted),
            },
            saved_marker,
            expects_data,
            accepts_loss,
            is_copy: start_stamp != saved_marker.and_then(|marker| marker.start_stamp),
            is_incomplete: node_directory.join(INCOMPLETE_FILE).exists(),
        })
    }

    fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory
            .get_node_directory(&self.node.name)
            .join(file_name)
    }

    /// Records a start in the locked directory. One that was emptied or is a copy counts as restored now.
    pub fn record_start(&mut self, is_log_empty: bool) -> Result<Recovery, ConfigError> {
        let has_lost_disk = is_log_empty && self.expects_data;
        // An acceptance keeps its time, by which a protocol recognizes one that it has used.
        if (has_lost_disk || self.is_copy) && !self.accepts_loss {
            self.marker.restore_time_ms = get_unix_time_ms().max(self.marker.restore_time_ms);
        }
        if !is_log_empty {
            self.mark_stored()?;
        } else if self.node.group.is_some() {
            write_file_atomically(&self.get_path(INCOMPLETE_FILE), &[], 0o600)?;
            self.is_incomplete = true;
        }
        Ok(Recovery {
            id: Default::default(),
            generation: self.node.generation,
            has_lost_disk,
            restore_time_ms: self.marker.restore_time_ms,
            accepts_loss: self.accepts_loss,
        })
    }

    /// Returns whether this replica has not voted since a start with an empty log.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Records that the log holds a synced record. Call it before an output depends on that record.
    pub fn mark_stored(&mut self) -> Result<(), ConfigError> {
        if self.marker.start_stamp.is_none() {
            let path = self.get_path(START_FILE);
            write_start_file(&path).map_err(|error| ConfigError::from_io(&path, error))?;
            self.marker.start_stamp = read_start_stamp(&path);
        }
        if self.saved_marker != Some(self.marker) {
            self.directory
                .save_storage_marker(&self.node.name, self.marker)?;
            self.saved_marker = Some(self.marker);
        }
        Ok(())
    }

    /// Records that the synced log is that of a voting replica.
    pub fn mark_voting(&mut self) -> Result<(), ConfigError> {
        if std::mem::take(&mut self.is_incomplete) {
            let path = self.get_path(INCOMPLETE_FILE);
            (fs::remove_file(&path))
                .and_then(|()| File::open(self.get_path("."))?.sync_all())
                .map_err(|error| ConfigError::from_io(&path, error))?;
        }
        self.marker.has_voted = true;
        self.mark_stored()
    }
}
