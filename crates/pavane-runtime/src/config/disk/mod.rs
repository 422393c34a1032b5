//! Whether a node's directory holds everything that the node has acknowledged (docs/operations/lost-data.md).
//!
//! - A directory is current only if the machine's [progress record](progress) covers its [superblock] and log.
//! - It becomes current only through a [permit], an accepted loss, or its replica's admission to the group.
//! - A refused start never changes the record, so the current directory can still be put back.

mod commands;
mod file_id;
mod history;
mod legacy;
mod permit;
mod progress;
mod restart_proof;
mod superblock;
mod verdict;

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use pavane_core::Recovery;

use super::checksummed_file::{load_checksummed, save_checksummed};
use super::{ClusterDirectory, ClusterId, ConfigError, Manifest, NodeEntry};
use file_id::{read_anchored_id, read_file_id};
pub(crate) use history::{DiskHistory, Durability};
use legacy::{LINEAGE_NAME, LegacyTrust};
pub use permit::{Grant, PermitRequest, PermitScope};
use progress::{Progress, ProgressRecord, StartSummary};
pub use restart_proof::erase_restart_proof;
use superblock::{
    DirectoryState, SUPERBLOCK_NAME, SUPERBLOCK_VERSION, Superblock, draw_lineage_id,
};
use verdict::DiskFacts;

pub(super) fn get_unix_time_ms() -> u64 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()).as_millis() as u64
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(path.join(".."))?.sync_all()
}

fn sync_files(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        // The log may delete a segment meanwhile.
        match path.is_file().then(|| File::open(&path)) {
            Some(Err(error)) if error.kind() == io::ErrorKind::NotFound => {}
            Some(file) => file?.sync_all()?,
            None => {}
        }
    }
    File::open(directory)?.sync_all()?;
    File::open(directory.join(".."))?.sync_all()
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
    /// The generation of the last process that used the directory.
    directory_generation: Option<u64>,
    /// It is given while the directory is that of an earlier release.
    legacy_trust: Option<LegacyTrust>,
    progress: Progress,
    /// The summary of the next record.
    summary: StartSummary,
}

impl ClusterDirectory {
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
        let mut disk = Self {
            directory: directory.clone(),
            cluster_id,
            node: node.clone(),
            superblock: Superblock::new(cluster_id, name, DirectoryState::Empty),
            is_stored: false,
            file_ids: [0; 2],
            directory_generation: directory.load_last_generation(name, cluster_id),
            legacy_trust: None,
            summary: (progress.get_record()).map_or_else(Default::default, |record| record.summary),
            progress,
        };
        disk.load_legacy_times();
        let path = disk.get_path(SUPERBLOCK_NAME);
        match load_checksummed::<Superblock>(&path, SUPERBLOCK_VERSION)? {
            // An earlier release has run here since, or its files were copied over these.
            _ if disk.get_path(LINEAGE_NAME).exists() => disk.load_legacy_directory(manifest),
            Some(superblock) => disk.set_stored_superblock(superblock),
            None if path.exists() => disk.superblock.state = DirectoryState::Active,
            None if disk.has_files() => disk.load_legacy_directory(manifest),
            None => {}
        }
        Ok(disk)
    }

    fn get_path(&self, file_name: &str) -> PathBuf {
        (self.directory.get_node_directory(&self.node.name)).join(file_name)
    }

    fn read_file_ids(&self, file_name: &str) -> [u64; 2] {
        [false, true]
            .map(|uses_generation| read_file_id(&self.get_path(file_name), uses_generation))
    }

    fn set_stored_superblock(&mut self, superblock: Superblock) {
        self.file_ids = match superblock.state {
            DirectoryState::Refused { file_ids, .. } => file_ids,
            _ => {
                // A superblock is replaced and never modified, so it is its own anchor.
                let path = self.get_path(SUPERBLOCK_NAME);
                [false, true].map(|uses_generation| read_anchored_id(&path, &path, uses_generation))
            }
        };
        (self.superblock, self.is_stored) = (superblock, true);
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
        self.set_stored_superblock(superblock);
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
        Recovery::derive_id(&(read_file_id(&self.get_path("."), true), record_id, moves))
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
            has_acceptance: (self.superblock.acceptance)
                .is_some_and(|acceptance| acceptance.scope_id == self.compute_scope_id()),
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
        // The log syncs only its last segments, and a tool such as `rsync` syncs nothing.
        if is_changed && end_offset > 0 {
            let path = self.get_path(".");
            sync_files(&path).map_err(|error| ConfigError::from_io(&path, error))?;
        }
        self.summary.restore_time_ms = (self.summary.restore_time_ms)
            .max(superblock.operator_time_ms)
            .max(self.load_legacy_restore_time_ms());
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
