//! A file in shared memory that proves a replica's log current at its next start (journal/restart-proof.md).
//!
//! It outlives the process, but not the boot, and no snapshot of the data's file system includes it. It repeats the
//! progress record of each durable node, and so exposes a return to such a snapshot.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{Recovery, RecoveryId};
use rustix::fs::OFlags;

use super::NodeDisk;
use super::file_id::read_boot_id;
use super::progress::RecordMirror;
use crate::config::{ClusterId, ConfigError};
use crate::network::is_own_user;

#[derive(BorshSerialize, BorshDeserialize)]
struct Contents {
    continuity_id: RecoveryId,
    /// See [`NodeDisk::hash_start`]. It is 0 while the directory is not the current one.
    start_hash: u64,
    mirror: Option<RecordMirror>,
    /// No output has depended on a later offset of the log.
    end_offset: u64,
}

/// All data directories of a cluster on one machine share the path, so a start from a copy voids the original's proof.
fn get_proof_path(cluster_id: ClusterId, name: &str) -> PathBuf {
    format!("/dev/shm/pavane-{cluster_id}-{name}").into()
}

/// Makes the next start of the node called `name` rejoin its group, as after a reboot.
pub fn erase_restart_proof(cluster_id: ClusterId, name: &str) -> Result<(), ConfigError> {
    let path = get_proof_path(cluster_id, name);
    // Any user can create a file of this name. It proves nothing, and only that user can delete it.
    let is_own_file = || (path.symlink_metadata()).is_ok_and(|file| is_own_user(file.uid()));
    match fs::remove_file(&path) {
        Err(error) if is_own_file() => Err(ConfigError::from_io(&path, error)),
        _ => Ok(()),
    }
}

impl NodeDisk {
    /// Identifies the directory, its generation, this boot, and the last start that the progress record knows.
    fn hash_start(&self) -> Option<u64> {
        let record = self.progress.get_record()?;
        Some(Recovery::derive_id(&(
            (record.record_file_id, record.summary.max_start_time_ms),
            (self.superblock.lineage_id, self.file_ids),
            (self.node.generation, record.boot_id),
        )))
    }

    fn load_restart_proof(&self) -> Option<Contents> {
        // Any user can create files in that directory.
        let file = File::options()
            .read(true)
            .custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32)
            .open(get_proof_path(self.cluster_id, &self.node.name))
            .ok()?;
        let is_own_file = is_own_user(file.metadata().ok()?.uid());
        is_own_file.then(|| Contents::deserialize_reader(&mut BufReader::new(file)).ok())?
    }

    /// Returns the [`Recovery::continuity_id`] of the last process, if a log that ends at `end_offset` has all its writes.
    pub(super) fn verify_restart_proof(&self, end_offset: u64) -> Option<RecoveryId> {
        let contents = self.load_restart_proof()?;
        (self.progress.get_record()?.boot_id == read_boot_id()?
            && contents.start_hash == self.hash_start()?
            && contents.end_offset <= end_offset)
            .then_some(contents.continuity_id)
    }

    /// Durably replaces a progress record that was rolled back with the one in the restart proof. A directory that
    /// was rolled back with it is then outdated, also after a reboot.
    pub(super) fn repair_progress_record(&mut self) -> Result<(), ConfigError> {
        let Some(mirror) = self.load_restart_proof().and_then(|proof| proof.mirror) else {
            return Ok(());
        };
        let summary = mirror.record.summary;
        // A new record would void an acceptance that no start has used.
        let is_accepted = (self.get_acceptance())
            .is_some_and(|acceptance| acceptance.time_ms > summary.restore_time_ms);
        if self.progress.compare_mirror(&mirror) && !is_accepted {
            tracing::warn!(
                node = %self.node.name,
                synced_offset = mirror.record.end_offset,
                "the restart proof shows that the progress record was rolled back"
            );
            self.progress.begin_recording(mirror.record)?;
            self.progress.record_stop();
            self.summary = summary;
        }
        Ok(())
    }
}

/// The proof that this process maintains.
pub(super) struct RestartProof {
    file: File,
    pub continuity_id: RecoveryId,
}

impl RestartProof {
    /// Replaces the file of any earlier process, which may still run, by one that proves nothing yet.
    pub fn create(disk: &NodeDisk, continuity_id: RecoveryId) -> Result<Self, ConfigError> {
        erase_restart_proof(disk.cluster_id, &disk.node.name)?;
        let file = (File::options().write(true).create_new(true).mode(0o600))
            .open(get_proof_path(disk.cluster_id, &disk.node.name))
            // This allocates the page, so that no update fails for lack of space.
            .and_then(|file| file.write_all_at(&[0], 0).map(|()| file))
            .map_err(|error| create_error(disk, error))?;
        Ok(Self {
            file,
            continuity_id,
        })
    }

    /// Call it before an output depends on the log up to `end_offset`.
    pub fn record_offset(&self, disk: &NodeDisk, end_offset: u64) -> Result<(), ConfigError> {
        let contents = Contents {
            continuity_id: self.continuity_id,
            start_hash: (disk.hash_start().filter(|_| disk.is_active())).unwrap_or_default(),
            mirror: disk.progress.create_mirror(),
            end_offset,
        };
        (self.file.write_all_at(&pavane_core::encode(&contents), 0))
            .map_err(|error| create_error(disk, error))
    }
}

fn create_error(disk: &NodeDisk, error: io::Error) -> ConfigError {
    ConfigError::from_io(&get_proof_path(disk.cluster_id, &disk.node.name), error)
}
