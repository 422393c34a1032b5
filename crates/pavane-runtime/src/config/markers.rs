//! The files that tell a first start, a lost disk and a restored one apart.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::directory::has_entries;
use super::{ClusterDirectory, ClusterId, ConfigError, NodeEntry, write_file_atomically};

/// Version 2 adds [`RestoreMarker::generation`]. Every other file, and a marker of generation 0, has version 1.
const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    contents: T,
}

/// States that a node has stored data. It lies outside the node's directory, and so outlasts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageMarker {
    /// The cluster of the data.
    pub cluster_id: ClusterId,
    /// The time of the last [`RestoreMarker`] with which the node stored data, or 0. In an unreplicated
    /// node, a start on a copied directory raises it.
    pub restore_time_ms: u64,
    /// Identifies the directory of the node's last start. A copy of it has another stamp.
    pub start_stamp: Option<u64>,
    /// Whether the node has ever voted, which implies that its group was bootstrapped.
    #[serde(default)]
    pub has_voted: bool,
    /// The latest Unix time at which the node has started.
    #[serde(default)]
    pub max_start_time_ms: u64,
}

/// States that an operator has restored a node's directory, or has accepted it as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreMarker {
    /// The Unix time of that command.
    pub time_ms: u64,
    /// Whether acknowledged changes may be missing. It applies to one start.
    pub accepts_loss: bool,
    /// The generation of the restored directory, or that of the node whose loss is accepted.
    #[serde(default)]
    pub generation: u64,
    /// Whether the node had stored nothing at the time of the backup, so that its log is rightly empty.
    #[serde(default)]
    pub is_unwritten: bool,
}

impl RestoreMarker {
    /// Returns false if `node` has left the marker behind in a move.
    pub(super) fn applies_to(&self, node: &NodeEntry) -> bool {
        // A restored directory may be moved before its first start.
        self.generation >= node.min_data_generation
            && (!self.accepts_loss || self.generation >= node.data_move_generation)
    }
}

impl ClusterDirectory {
    fn get_storage_marker_path(&self, name: &str) -> PathBuf {
        self.get_root().join(format!("markers/{name}.json"))
    }

    fn get_restore_marker_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("restore.json")
    }

    /// It holds a copy of the latest restore marker, since the node may start on another directory.
    fn get_latest_restore_path(&self, name: &str) -> PathBuf {
        self.get_root().join(format!("markers/{name}.restore"))
    }

    /// Returns the time of the latest restore marker in any directory of the node called `name`, or 0.
    pub(super) fn load_latest_restore_time_ms(&self, name: &str) -> Result<u64, ConfigError> {
        let path = self.get_latest_restore_path(name);
        let marker: Option<RestoreMarker> = if is_damaged::<RestoreMarker>(&path) {
            None
        } else {
            load_marker(&path)?
        };
        Ok(marker.map_or(0, |marker| marker.time_ms))
    }

    /// Reads the storage marker of the node called `name`. A damaged one still shows that the node has stored data.
    pub fn load_storage_marker(&self, name: &str) -> Result<Option<StorageMarker>, ConfigError> {
        let path = self.get_storage_marker_path(name);
        if !is_damaged::<StorageMarker>(&path) {
            return load_marker(&path);
        }
        Ok(self.find_manifest()?.map(|manifest| StorageMarker {
            cluster_id: manifest.cluster_id,
            restore_time_ms: 0,
            start_stamp: None,
            has_voted: true,
            max_start_time_ms: 0,
        }))
    }

    /// Lists the path and cluster of each readable storage marker.
    fn list_storage_markers(&self) -> impl Iterator<Item = (PathBuf, ClusterId)> {
        let entries = fs::read_dir(self.get_root().join("markers"));
        entries.into_iter().flatten().flatten().filter_map(|entry| {
            let marker: StorageMarker = load_marker(&entry.path()).ok()??;
            Some((entry.path(), marker.cluster_id))
        })
    }

    /// Verifies that the node called `name` has files, which name their cluster, or that it may assign
    /// its empty directory to `cluster_id`. It may not if only another cluster has stored data here.
    pub(super) fn verify_owner(
        &self,
        name: &str,
        cluster_id: ClusterId,
    ) -> Result<(), ConfigError> {
        if has_entries(&self.get_node_directory(name))
            || self.list_storage_markers().any(|(_, id)| id == cluster_id)
        {
            return Ok(());
        }
        // Other nodes of this cluster may have written markers since that listing.
        self.list_storage_markers().find(|(_, id)| *id != cluster_id).map_or(Ok(()), |(_, stored_id)| {
            let message = format!(
                "the file describes cluster {cluster_id}, but this data directory belongs to cluster {stored_id}, \
                 so node `{name}` does not start. Put that cluster's cluster.json back, or delete nodes/ and \
                 markers/ to discard that cluster"
            );
            Err(ConfigError::from_message(&self.get_manifest_path(), message))
        })
    }

    /// Deletes the storage markers of other clusters than `cluster_id`.
    pub(super) fn remove_foreign_markers(&self, cluster_id: ClusterId) -> Result<(), ConfigError> {
        self.list_storage_markers()
            .filter(|&(_, id)| id != cluster_id)
            .try_for_each(|(path, _)| {
                fs::remove_file(&path).map_err(|error| ConfigError::from_io(&path, error))
            })
    }

    /// Durably replaces the storage marker of the node called `name`.
    pub fn save_storage_marker(
        &self,
        name: &str,
        marker: StorageMarker,
    ) -> Result<(), ConfigError> {
        save_marker(&self.get_storage_marker_path(name), 1, marker)
    }

    /// Reads the restore marker of the node called `name`. A damaged one applies to no start.
    pub fn load_restore_marker(&self, name: &str) -> Result<Option<RestoreMarker>, ConfigError> {
        let path = self.get_restore_marker_path(name);
        match is_damaged::<RestoreMarker>(&path) {
            true => Ok(Some(RestoreMarker::default())),
            false => load_marker(&path),
        }
    }

    /// Returns whether the node called `name` was restored to the time before its first write, or has started
    /// empty after `accept-loss`, and has not written since.
    pub fn is_restored_unwritten(&self, name: &str, marker: Option<&StorageMarker>) -> bool {
        self.load_restore_marker(name)
            .ok()
            .flatten()
            .is_some_and(|restore| {
                (restore.is_unwritten || restore.accepts_loss && self.has_unwritten_log(name))
                    && marker.is_none_or(|marker| restore.time_ms > marker.restore_time_ms)
            })
    }

    /// Durably replaces the restore marker of the stopped node called `name`.
    pub fn save_restore_marker(
        &self,
        name: &str,
        marker: RestoreMarker,
    ) -> Result<(), ConfigError> {
        let version = if marker.generation > 0 {
            FORMAT_VERSION
        } else {
            1
        };
        save_marker(&self.get_latest_restore_path(name), version, marker)?;
        save_marker(&self.get_restore_marker_path(name), version, marker)?;
        self.record_data_loss(name, false)
    }

    fn get_data_loss_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("data-lost")
    }

    /// Durably sets the result of [`Self::has_reported_data_loss`].
    pub(super) fn record_data_loss(&self, name: &str, is_lost: bool) -> Result<(), ConfigError> {
        let path = self.get_data_loss_path(name);
        match (is_lost, path.exists()) {
            (true, false) => write_file_atomically(&path, &[], 0o600),
            (false, true) => fs::remove_file(&path)
                .and_then(|()| File::open(self.get_node_directory(name))?.sync_all())
                .map_err(|error| ConfigError::from_io(&path, error)),
            _ => Ok(()),
        }
    }

    /// Returns whether the last start of the node called `name` in its directory found the only copy of its
    /// data lost, and no operator has restored the directory or accepted the loss since.
    pub fn has_reported_data_loss(&self, name: &str) -> bool {
        self.get_data_loss_path(name).exists()
    }
}

/// Returns whether the file at `path` exists, and is neither a `T` nor a marker of a later version.
fn is_damaged<T: DeserializeOwned>(path: &Path) -> bool {
    let is_marker = |Versioned { version, contents }| {
        version > FORMAT_VERSION || version > 0 && serde_json::from_value::<T>(contents).is_ok()
    };
    fs::read(path).is_ok_and(|bytes| !serde_json::from_slice(&bytes).is_ok_and(is_marker))
}

pub(super) fn load_marker<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, ConfigError> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|error| ConfigError::from_io(path, error))?,
    };
    let create_error = |error| ConfigError::from_message(path, error);
    let Versioned { version, contents } = serde_json::from_slice(&bytes).map_err(create_error)?;
    if !(1..=FORMAT_VERSION).contains(&version) {
        let message =
            format!("version {version} is not supported; expected at most {FORMAT_VERSION}");
        return Err(ConfigError::from_message(path, message));
    }
    serde_json::from_value(contents).map_err(create_error)
}

pub(super) fn create_marker_directory(directory: &Path) -> io::Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    File::open(directory.join(".."))?.sync_all()
}

pub(super) fn save_marker(
    path: &Path,
    version: u32,
    contents: impl Serialize,
) -> Result<(), ConfigError> {
    let directory = path.parent().expect("a marker is in a directory");
    create_marker_directory(directory).map_err(|error| ConfigError::from_io(directory, error))?;
    let marker = Versioned { version, contents };
    let bytes = serde_json::to_vec(&marker).expect("a marker has only string keys");
    write_file_atomically(path, &bytes, 0o600)
}
