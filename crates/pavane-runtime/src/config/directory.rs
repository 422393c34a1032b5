//! The layout of a cluster's data directory.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::Deserialize;

use super::files::{access_file, has_entries, has_file, inherit_owner, list_paths};
use super::placement::DataMovesOfVersion2;
use super::{ConfigError, MANIFEST_VERSION, Manifest, NodeEntry, Topology};
use crate::tls;

#[derive(Deserialize)]
struct Header {
    version: u32,
}

/// A cluster's data directory: `cluster.json`, `tls/`, and `nodes/NAME/` for each node.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    root: PathBuf,
}

impl ClusterDirectory {
    /// Names the directory at `root`, which need not exist.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    /// Returns the directory itself.
    pub fn get_root(&self) -> &Path {
        &self.root
    }

    /// Returns the path of the manifest.
    pub fn get_manifest_path(&self) -> PathBuf {
        self.root.join("cluster.json")
    }

    /// Returns the directory of the certificates.
    pub fn get_tls_directory(&self) -> PathBuf {
        self.root.join("tls")
    }

    /// Returns the directory that holds the stored data of the node called `name`, and nothing else.
    pub fn get_node_directory(&self, name: &str) -> PathBuf {
        self.root.join("nodes").join(name)
    }

    /// Creates the cluster of `topology`, or updates the one that is stored here.
    ///
    /// Each node of a new cluster gets a [permit](Self::issue_permit), which the nodes that run from this
    /// directory deliver. An added node needs one from the caller, or from `pavane cluster init`.
    pub fn apply_topology(&self, topology: &Topology) -> Result<Manifest, ConfigError> {
        let previous = self.find_manifest()?;
        let manifest = Manifest::resolve_topology(topology, previous.as_ref())?;
        // A repetition would not take the nodes of the manifest for new ones.
        for node in manifest.nodes.iter().filter(|_| previous.is_none()) {
            self.issue_permit(manifest.cluster_id, &node.name, 0)?;
        }
        self.install_manifest(&manifest)?;
        Ok(manifest)
    }

    /// Stores `manifest`, and generates the certificates if they are needed and missing.
    pub fn install_manifest(&self, manifest: &Manifest) -> Result<(), ConfigError> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.root)
            .map_err(|error| ConfigError::from_io(&self.root, error))?;
        if !has_file(&self.get_manifest_path())? && matches!(self.find_manifest(), Ok(None)) {
            self.remove_foreign_records(manifest.cluster_id)?;
        }
        if manifest.tls && !has_file(&self.get_tls_directory())? {
            tls::generate_certificates(&self.get_tls_directory(), &manifest.list_hosts())?;
        }
        self.save_manifest(manifest)
    }

    /// Returns the manifest with the changes that the nodes here have recorded, or `None` if no cluster
    /// is stored here. If `cluster.json` is lost, a node's copy takes its place.
    pub fn find_manifest(&self) -> Result<Option<Manifest>, ConfigError> {
        let mut manifest = if has_file(&self.get_manifest_path())? {
            self.load_manifest()?
        } else {
            let mut node_paths = Vec::new();
            for path in list_paths(&self.root.join("nodes"))? {
                // Only root can list that directory of a volume.
                let is_data = |path: &PathBuf| !path.ends_with("lost+found");
                if is_data(&path) && has_entries(&path)? && list_paths(&path)?.iter().any(is_data) {
                    node_paths.push(path);
                }
            }
            if node_paths.is_empty() {
                return Ok(None);
            }
            let message = "the file is missing, but nodes/ holds data; copy it from another machine or from a backup";
            self.find_newest_copy(node_paths.into_iter())
                .ok_or_else(|| ConfigError::from_message(&self.get_manifest_path(), message))?
        };
        self.merge_recorded_placements(&mut manifest);
        Ok(Some(manifest))
    }

    /// Returns the last written manifest in `node_paths`. That of a node which has since been given another
    /// address comes after all others, since a copy of the directory can change the times.
    fn find_newest_copy(&self, node_paths: impl Iterator<Item = PathBuf>) -> Option<Manifest> {
        let mut copies = Vec::from_iter(node_paths.map(Self::new));
        let mut merged = copies.iter().find_map(|copy| copy.load_manifest().ok())?;
        self.merge_recorded_placements(&mut merged);
        copies.sort_by_cached_key(|copy| {
            let node = &merged.nodes[merged.find_node(copy.root.file_name()?.to_str()?)?];
            let generation = self
                .load_last_generation(&node.name, merged.cluster_id)
                .ok()?;
            let time = fs::metadata(copy.get_manifest_path()).and_then(|file| file.modified());
            Some((generation == Some(node.generation), time.ok()))
        });
        copies
            .iter()
            .rev()
            .find_map(|copy| copy.load_manifest().ok())
    }

    /// Stores a copy of `manifest` in the directory of the node called `name`.
    pub(crate) fn save_manifest_copy(
        &self,
        name: &str,
        manifest: &Manifest,
    ) -> Result<(), ConfigError> {
        Self::new(self.get_node_directory(name)).write_manifest(manifest)
    }

    /// Reads the manifest.
    pub fn load_manifest(&self) -> Result<Manifest, ConfigError> {
        let path = self.get_manifest_path();
        let bytes = fs::read(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => ConfigError::from_message(
                &self.root,
                "no cluster is stored here; create one with `pavane cluster up`",
            ),
            _ => ConfigError::from_io(&path, error),
        })?;
        let create_error = |error| ConfigError::from_message(&path, error);
        let Header { version } = serde_json::from_slice(&bytes).map_err(create_error)?;
        if !(1..=MANIFEST_VERSION).contains(&version) {
            let message = format!(
                "manifest version {version} is not supported; expected at most {MANIFEST_VERSION}"
            );
            return Err(ConfigError::from_message(&path, message));
        }
        let mut manifest: Manifest = serde_json::from_slice(&bytes).map_err(create_error)?;
        if version == 1 {
            manifest.migrate_from_version_1();
        } else if version == 2 {
            let moves: DataMovesOfVersion2 =
                serde_json::from_slice(&bytes).map_err(create_error)?;
            manifest.migrate_from_version_2(moves);
        }
        manifest.version = MANIFEST_VERSION;
        Ok(manifest)
    }

    /// Replaces the manifest atomically. That of an earlier release keeps its version until an export, so that
    /// `rollback` can return to that release if this one refuses the stored data.
    pub fn save_manifest(&self, manifest: &Manifest) -> Result<(), ConfigError> {
        let versions = manifest.nodes.iter().map(|node| match node {
            _ if node.is_added || !node.presence.is_staying() => 5,
            NodeEntry {
                is_exported: true, ..
            } => 4,
            NodeEntry {
                min_data_generation: 0,
                data_move_generation: 0,
                ..
            } => 2,
            _ => 3,
        });
        let stored_version = (self.read_manifest_version()?)
            .map_or(MANIFEST_VERSION, |version| version.min(MANIFEST_VERSION));
        self.write_manifest(&Manifest {
            version: versions.fold(stored_version, u32::max),
            ..manifest.clone()
        })
    }

    /// Returns `None` if the manifest is missing or damaged.
    pub(super) fn read_manifest_version(&self) -> Result<Option<u32>, ConfigError> {
        let bytes = access_file(&self.get_manifest_path(), fs::read)?;
        let header = bytes.and_then(|bytes| serde_json::from_slice::<Header>(&bytes).ok());
        Ok(header.map(|header| header.version))
    }

    fn write_manifest(&self, manifest: &Manifest) -> Result<(), ConfigError> {
        let bytes = serde_json::to_vec_pretty(manifest).expect("a manifest has only string keys");
        if fs::read(self.get_manifest_path()).is_ok_and(|stored| stored == bytes) {
            return Ok(());
        }
        write_file_atomically(&self.get_manifest_path(), &bytes, 0o600)
    }
}

/// Replaces the file at `path` and syncs it, so that a power loss leaves the old or the new one.
pub(crate) fn write_file_atomically(
    path: &Path,
    bytes: &[u8],
    mode: u32,
) -> Result<(), ConfigError> {
    let write_file = || {
        let temporary_path = path.with_added_extension("tmp");
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(mode)
            // Root would give the target of a link to the directory's owner.
            .custom_flags(rustix::fs::OFlags::NOFOLLOW.bits() as i32)
            .open(&temporary_path)?;
        inherit_owner(&file, path)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
    };
    write_file().map_err(|error| ConfigError::from_io(path, error))
}
