//! Whether a node's directory holds everything that the node has acknowledged (docs/operations/lost-data.md).
//!
//! - A directory is current only if the machine's [progress record](progress) covers its [superblock] and log.
//! - It becomes current only through a [permit], an accepted loss, or its replica's admission to the group.
//! - A restored directory becomes current only after it has [imported its image](restore).
//! - A refused start changes the record only to undo its rollback, so the current directory can still be put back.

mod commands;
mod file_id;
mod history;
mod legacy;
mod permit;
mod progress;
mod restart_proof;
mod restore;
mod superblock;
mod verdict;

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use pavane_core::Recovery;

use super::checksummed_file::{load_checksummed, save_checksummed};
use super::files::{has_file, sync_files, sync_path};
use super::{ClusterDirectory, ClusterId, ConfigError, Manifest, NodeEntry};
use file_id::{read_anchored_id, read_file_id};
pub(crate) use history::{DiskHistory, Durability};
use legacy::{LINEAGE_NAME, LegacyTrust};
pub use permit::{Grant, PermitRequest, PermitScope};
use progress::{Progress, ProgressRecord, RecordMirror, StartSummary};
pub use restart_proof::erase_restart_proof;
use superblock::{
    Acceptance, DirectoryState, SUPERBLOCK_NAME, SUPERBLOCK_VERSION, Superblock, draw_lineage_id,
};
use verdict::DiskFacts;

pub(super) fn get_unix_time_ms() -> u64 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()).as_millis() as u64
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(path.join(".."))?.sync_all()
}

/// The superblock and the progress record of one node. Whoever changes them has locked its directory.
struct NodeDisk {
    directory: ClusterDirectory,
    cluster_id: ClusterId,
    node: NodeEntry,
    superblock: Superblock,
    /// Whether `superblock` was read from its file or written to it.
    is_stored: bool,
    /// The ids of that file, without and with the inode's generation.
    file_ids: [u64; 2],
    /// The id of the node's directory.
    directory_file_id: u64,
    /// The generation of the last process that used the directory.
    directory_generation: Option<u64>,
    /// It is given while the directory is that of an earlier release.
    legacy_trust: Option<LegacyTrust>,
    progress: Progress,
    /// The summary of the next record.
    summary: StartSummary,
    /// Those of the restart proof at this start. A command has none.
    mirrors: Vec<RecordMirror>,
}

impl ClusterDirectory {
    /// Makes the manifest, the certificates and the executables durable, which may have been copied here.
    pub fn sync_shared_files(&self) -> Result<(), ConfigError> {
        use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};

        for name in ["tls", "bin"] {
            match sync_files(&self.get_root().join(name)) {
                // A container image or another user may supply them.
                Err(ConfigError::Io { error, .. })
                    if matches!(
                        error.kind(),
                        InvalidInput | PermissionDenied | ReadOnlyFilesystem
                    ) => {}
                result => result?,
            }
        }
        sync_path(&self.get_manifest_path())?;
        sync_path(self.get_root())
    }

    fn get_record_directory(&self, name: &str) -> PathBuf {
        self.get_root().join(format!("markers/{name}.progress"))
    }
}

impl NodeDisk {
    /// It changes no file.
    fn load(
        directory: &ClusterDirectory,
        manifest: &Manifest,
        node: &NodeEntry,
    ) -> Result<Self, ConfigError> {
        let (cluster_id, name) = (manifest.cluster_id, &node.name);
        let progress = Progress::load(directory.get_record_directory(name), cluster_id)?;
        let node_path = directory.get_node_directory(name);
        let mut disk = Self {
            directory: directory.clone(),
            cluster_id,
            node: node.clone(),
            superblock: Superblock::new(cluster_id, name, DirectoryState::Empty),
            is_stored: false,
            file_ids: [0; 2],
            directory_file_id: read_file_id(&node_path.join("."), true)
                .map_err(|error| ConfigError::from_io(&node_path, error))?,
            directory_generation: directory.load_last_generation(name, cluster_id)?,
            legacy_trust: None,
            summary: (progress.get_record()).map_or_else(Default::default, |record| record.summary),
            progress,
            mirrors: Vec::new(),
        };
        disk.load_legacy_times()?;
        let path = disk.get_path(SUPERBLOCK_NAME);
        match load_checksummed::<Superblock>(&path, SUPERBLOCK_VERSION)? {
            // An earlier release has run here since, or its files were copied over these.
            _ if has_file(&disk.get_path(LINEAGE_NAME))? => disk.load_legacy_directory(manifest)?,
            Some(superblock) => disk.set_stored_superblock(superblock)?,
            None if has_file(&path)? => disk.superblock.state = DirectoryState::Active,
            None if disk.has_files()? => disk.load_legacy_directory(manifest)?,
            None => {}
        }
        Ok(disk)
    }

    /// Like [`Self::load`], for the process of `node`, which can read its restart proof.
    fn load_for_start(
        directory: &ClusterDirectory,
        manifest: &Manifest,
        node: &NodeEntry,
    ) -> Result<Self, ConfigError> {
        let mut disk = Self::load(directory, manifest, node)?;
        disk.load_mirrors()?;
        disk.repair_progress_record().map(|()| disk)
    }

    /// Returns whether this process has made the directory the current one.
    fn is_active(&self) -> bool {
        self.progress.is_recording() && self.superblock.state == DirectoryState::Active
    }

    fn get_path(&self, file_name: &str) -> PathBuf {
        (self.directory.get_node_directory(&self.node.name)).join(file_name)
    }

    /// Returns the results of `read_id` for the file `file_name`, without and with the inode's generation.
    fn read_file_ids(
        &self,
        file_name: &str,
        read_id: impl Fn(&Path, bool) -> io::Result<u64>,
    ) -> Result<[u64; 2], ConfigError> {
        let path = self.get_path(file_name);
        (read_id(&path, false).and_then(|id| Ok([id, read_id(&path, true)?])))
            .map_err(|error| ConfigError::from_io(&path, error))
    }

    fn set_stored_superblock(&mut self, superblock: Superblock) -> Result<(), ConfigError> {
        self.file_ids = match superblock.state {
            DirectoryState::Refused { file_ids, .. } => file_ids,
            // A superblock is replaced and never modified, so it is its own anchor.
            _ => self.read_file_ids(SUPERBLOCK_NAME, |path, uses_generation| {
                read_anchored_id(path, path, uses_generation)
            })?,
        };
        (self.superblock, self.is_stored) = (superblock, true);
        Ok(())
    }

    fn save_superblock(&mut self, superblock: Superblock) -> Result<(), ConfigError> {
        if self.is_stored && superblock == self.superblock {
            return Ok(());
        }
        save_checksummed(
            &self.get_path(SUPERBLOCK_NAME),
            SUPERBLOCK_VERSION,
            &superblock,
        )?;
        self.set_stored_superblock(superblock)?;
        self.legacy_trust = None;
        self.remove_legacy_files()
    }

    fn verify_identity(&self) -> Result<(), ConfigError> {
        let Superblock {
            cluster_id, node, ..
        } = &self.superblock;
        if (*cluster_id, node) == (self.cluster_id, &self.node.name) {
            return Ok(());
        }
        let message = format!(
            "the directory belongs to node `{node}` of cluster {cluster_id}, not to node `{}` of cluster {}",
            self.node.name, self.cluster_id
        );
        Err(ConfigError::from_message(
            &self.get_path(SUPERBLOCK_NAME),
            message,
        ))
    }

    /// See [`superblock::Acceptance::scope_id`].
    fn compute_scope_id(&self) -> u64 {
        let record_id = self
            .progress
            .get_record()
            .map(|record| record.record_file_id);
        let moves = (
            self.node.min_data_generation,
            self.node.data_move_generation,
        );
        Recovery::derive_id(&(self.directory_file_id, record_id, moves))
    }

    /// Returns whether a start has written the record, but not the superblock, with which it applies the restore or
    /// the acceptance of `time_ms` to this directory.
    fn is_activation_unfinished(&self, time_ms: u64) -> bool {
        let lineage_id = self.superblock.lineage_id;
        let facts = self.progress.read_facts(lineage_id, self.file_ids);
        facts.is_some_and(|facts| facts.is_original && facts.is_directory_original)
            && self.progress.get_record().is_some_and(|record| {
                record.lineage_ids[0] == lineage_id
                    && record.lineage_ids[1] != lineage_id
                    && record.generation == self.node.generation
                    && record.summary.restore_time_ms >= time_ms
            })
    }

    /// Returns the acceptance that applies to this directory, if its log is as long as it was then.
    fn get_acceptance(&self) -> Option<Acceptance> {
        self.superblock.acceptance.filter(|acceptance| {
            acceptance.scope_id == self.compute_scope_id()
                || self.is_activation_unfinished(acceptance.time_ms)
        })
    }

    /// Makes the node's files durable. The log syncs only its last segments, and a tool such as `rsync` syncs nothing.
    fn sync_node_files(&self) -> Result<(), ConfigError> {
        sync_files(&self.get_path("."))?;
        sync_path(&self.directory.get_root().join("nodes"))?;
        match sync_path(&self.get_path("..")) {
            // The node's directory may be a link into one that this user cannot read.
            Err(ConfigError::Io { error, .. })
                if error.kind() == io::ErrorKind::PermissionDenied =>
            {
                Ok(())
            }
            result => result,
        }
    }

    fn read_facts(&self, end_offset: u64, durability: Durability) -> DiskFacts {
        let record = (self.progress).read_facts(self.superblock.lineage_id, self.file_ids);
        let is_behind =
            record.is_some_and(|record| record.has_same_lineage && end_offset < record.end_offset);
        DiskFacts {
            state: self.superblock.state,
            end_offset,
            record,
            generation: self.node.generation,
            min_data_generation: self.node.min_data_generation,
            has_durable_state: durability.has_durable_state,
            has_acceptance: (self.get_acceptance())
                .is_some_and(|acceptance| end_offset >= acceptance.end_offset),
            has_legacy_trust: self.legacy_trust.is_some_and(|trust| match end_offset {
                0 => trust.of_empty_log && !durability.is_replicated,
                _ => trust.of_other_log || trust.of_moved_log && !is_behind,
            }),
        }
    }

    /// Durably makes this directory, whose log ends at `end_offset`, the current one.
    fn activate_directory(
        &mut self,
        end_offset: u64,
        operator_time_ms: u64,
    ) -> Result<(), ConfigError> {
        self.store_activation(end_offset, operator_time_ms)?;
        self.remove_image()
    }

    /// Like [`Self::activate_directory`], but keeps the image of a restore.
    fn store_activation(
        &mut self,
        end_offset: u64,
        operator_time_ms: u64,
    ) -> Result<(), ConfigError> {
        let mut superblock = Superblock {
            state: DirectoryState::Active,
            operator_time_ms: operator_time_ms.max(self.superblock.operator_time_ms),
            acceptance: None,
            ..self.superblock.clone()
        };
        let is_continued = self.is_stored
            && superblock == self.superblock
            && self.progress.get_record().is_some_and(|record| {
                record.lineage_ids == [superblock.lineage_id; 2]
                    && record.superblock_file_id == self.file_ids[1]
                    && end_offset >= record.end_offset
            });
        if !is_continued {
            superblock.lineage_id = draw_lineage_id();
        }
        self.begin_lineage(superblock, end_offset)
    }

    /// Stores `superblock` and a record of it, which outdates each directory of another lineage. After a crash,
    /// the record covers the previous superblock too.
    fn begin_lineage(
        &mut self,
        superblock: Superblock,
        end_offset: u64,
    ) -> Result<(), ConfigError> {
        let (lineage_id, is_changed) = (superblock.lineage_id, superblock != self.superblock);
        if is_changed && end_offset > 0 {
            self.sync_node_files()?;
        }
        self.summary.restore_time_ms = (self.summary.restore_time_ms)
            .max(superblock.operator_time_ms)
            .max(self.load_legacy_restore_time_ms()?);
        let mut record = ProgressRecord::new(
            self.cluster_id,
            self.node.generation,
            end_offset,
            self.summary,
        );
        record.lineage_ids = [self.superblock.lineage_id, lineage_id];
        record.superblock_file_id = self.file_ids[1];
        self.progress.begin_recording(record)?;
        if !is_changed {
            return Ok(());
        }
        self.save_superblock(superblock)?;
        self.remove_legacy_markers();
        self.progress.update_record(true, |record| {
            (record.lineage_ids, record.superblock_file_id) = ([lineage_id; 2], self.file_ids[1]);
        })
    }
}

#[cfg(test)]
mod tests;
