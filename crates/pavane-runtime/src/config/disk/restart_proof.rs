//! A file in shared memory that proves a replica's log current at its next start (journal/restart-proof.md).
//!
//! It outlives the process, but not the boot, and no snapshot of the data's file system includes it. It repeats the
//! progress record of each durable node, and so exposes a return to such a snapshot.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{Recovery, RecoveryId};
use rustix::fs::OFlags;

use super::NodeDisk;
use super::file_id::{read_boot_id, read_file_id};
use super::progress::RecordMirror;
use super::superblock::DirectoryState;
use crate::config::files::{allow_missing, list_paths};
use crate::config::{ClusterDirectory, ClusterId, ConfigError};
use crate::network::is_own_user;

pub(super) const PROOF_DIRECTORY: &str = "/dev/shm";
/// With this many mirrors a proof still fits in the page that its first write allocates.
const MAX_MIRROR_COUNT: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
struct Contents {
    continuity_id: RecoveryId,
    /// See [`NodeDisk::hash_start`]. The two differ only while a start replaces the progress record, and are 0 while
    /// the directory is not the current one.
    start_hashes: [u64; 2],
    /// No output has depended on a later offset of the log.
    end_offset: u64,
    /// See [`read_directory_ids`].
    directory_ids: [u64; 2],
    /// See [`crate::config::NodeEntry::addition_id`].
    addition_id: u64,
    /// The latest record of each directory of records that the node has used in this boot, from the newest.
    mirrors: Vec<RecordMirror>,
}

/// A proof keeps its `random_id` only if another user's file occupies the path without one.
fn get_proof_path(cluster_id: ClusterId, name: &str, random_id: Option<u64>) -> PathBuf {
    let infix = random_id.map_or_else(String::new, |id| format!("~{id:x}"));
    Path::new(PROOF_DIRECTORY).join(format!("pavane-{cluster_id}{infix}-{name}"))
}

/// All data directories of a cluster on one machine share these paths, so a start from a copy voids the original's proof.
fn list_proof_paths(cluster_id: ClusterId, name: &str) -> Result<Vec<PathBuf>, ConfigError> {
    let prefix = format!("pavane-{cluster_id}");
    let is_proof_path = |path: &Path| {
        let suffix = path.file_name()?.to_str()?.strip_prefix(&prefix)?;
        Some(suffix.split_once('-')?.1 == name)
    };
    // A user who cannot list the directory may still open files in it.
    if fs::read_dir(PROOF_DIRECTORY)
        .is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
    {
        return Ok(vec![get_proof_path(cluster_id, name, None)]);
    }
    let mut paths = list_paths(PROOF_DIRECTORY.as_ref())?;
    paths.retain(|path| is_proof_path(path) == Some(true));
    Ok(paths)
}

/// Any user can create a file with the name of a proof. It proves nothing, and only that user can delete it.
fn is_own_file(metadata: &fs::Metadata) -> bool {
    metadata.is_file() && is_own_user(metadata.uid())
}

/// Returns the contents of the file at `path`, and whether this user owns it.
fn load_proof(path: &Path) -> Option<(Contents, bool)> {
    let file = File::options()
        .read(true)
        .custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32)
        .open(path)
        .ok()?;
    let is_own = is_own_file(&file.metadata().ok()?);
    let reader = &mut BufReader::new(io::Read::take(file, 4096));
    Some((Contents::deserialize_reader(reader).ok()?, is_own))
}

/// Deletes the proofs of the node called `name` that `is_selected` accepts.
fn remove_proofs(
    cluster_id: ClusterId,
    name: &str,
    is_selected: impl Fn(&Path) -> bool,
) -> Result<(), ConfigError> {
    for path in list_proof_paths(cluster_id, name)? {
        if is_selected(&path)
            && let Err(error) = allow_missing(fs::remove_file(&path))
            && (path.symlink_metadata()).is_ok_and(|metadata| is_own_file(&metadata))
        {
            return Err(ConfigError::from_io(&path, error));
        }
    }
    Ok(())
}

/// Makes the next start of the node called `name` rejoin its group, as after a reboot.
pub fn erase_restart_proof(cluster_id: ClusterId, name: &str) -> Result<(), ConfigError> {
    remove_proofs(cluster_id, name, |_| true)
}

/// Returns the [file ids](read_file_id) of the data directory and of the directory of the node called `name`.
fn read_directory_ids(directory: &ClusterDirectory, name: &str) -> Result<[u64; 2], ConfigError> {
    let read_id = |path: &Path| {
        read_file_id(&path.join("."), true).map_err(|error| ConfigError::from_io(path, error))
    };
    let node_path = directory.get_node_directory(name);
    Ok([read_id(directory.get_root())?, read_id(&node_path)?])
}

impl ClusterDirectory {
    /// Like [`erase_restart_proof`], but keeps a proof that the node has written from another data directory.
    pub fn erase_own_restart_proof(
        &self,
        cluster_id: ClusterId,
        name: &str,
    ) -> Result<(), ConfigError> {
        let own_ids = read_directory_ids(self, name)?;
        remove_proofs(cluster_id, name, |path| {
            load_proof(path).is_none_or(|(contents, _)| {
                let [root_id, node_id] = contents.directory_ids;
                root_id == own_ids[0] || node_id == own_ids[1]
            })
        })
    }
}

impl NodeDisk {
    /// Identifies the directory, its generation, and the start that has written a progress record.
    fn hash_start(&self, start_number: u64, max_start_time_ms: u64) -> u64 {
        Recovery::derive_id(&(
            (start_number, max_start_time_ms),
            (self.superblock.lineage_id, self.file_ids),
            (self.node.generation, self.progress.get_directory_id()),
        ))
    }

    /// Returns [`Self::hash_start`] for the progress record, if that is an original.
    fn hash_recorded_start(&self) -> Option<u64> {
        let mirror = self.progress.create_mirror()?;
        Some(self.hash_start(mirror.start_number, mirror.record.summary.max_start_time_ms))
    }

    /// Only a start that was interrupted before any output leaves several proofs.
    fn load_restart_proofs(&self) -> Result<Vec<Contents>, ConfigError> {
        let paths = list_proof_paths(self.cluster_id, &self.node.name)?;
        let proofs = paths.iter().filter_map(|path| load_proof(path));
        Ok(proofs
            .filter_map(|(contents, is_own)| is_own.then_some(contents))
            .collect())
    }

    /// Reads the mirrors of the restart proof. Call it before any other use of that.
    pub(super) fn load_mirrors(&mut self) -> Result<(), ConfigError> {
        for contents in self.load_restart_proofs()? {
            if contents.addition_id == self.node.addition_id {
                for mirror in contents.mirrors.into_iter().rev() {
                    add_mirror(&mut self.mirrors, mirror);
                }
            }
        }
        Ok(())
    }

    /// Returns whether another directory, or a later state of this one, has used the permit that this one would request.
    pub(super) fn has_used_permit(&self) -> bool {
        (self.mirrors.iter()).any(|RecordMirror { record, .. }| match self.superblock.state {
            DirectoryState::Exported { generation, .. } => {
                (generation..=self.node.generation).contains(&record.generation)
                    && !record.lineage_ids.contains(&self.superblock.lineage_id)
            }
            _ => record.end_offset > 0,
        })
    }

    /// Returns the [`Recovery::continuity_id`] of the last process, if a log that ends at `end_offset` has all its writes.
    pub(super) fn verify_restart_proof(&self, end_offset: u64) -> Option<RecoveryId> {
        let start_hash = self.hash_recorded_start()?;
        let is_same_boot = self.progress.get_record()?.boot_id == read_boot_id()?;
        let contents = (self.load_restart_proofs().ok()?.into_iter()).find(|contents| {
            contents.start_hashes.contains(&start_hash) && contents.end_offset <= end_offset
        })?;
        is_same_boot.then_some(contents.continuity_id)
    }

    /// Durably replaces a progress record that was rolled back with the one in the restart proof. A directory that
    /// was rolled back with it is then outdated, also after a reboot.
    pub(super) fn repair_progress_record(&mut self) -> Result<(), ConfigError> {
        let Some(record) = self.progress.find_later_record(&self.mirrors) else {
            return Ok(());
        };
        // A new record would void an acceptance that no start has used.
        let is_accepted = (self.get_acceptance())
            .is_some_and(|acceptance| acceptance.time_ms > record.summary.restore_time_ms);
        if !is_accepted {
            tracing::warn!(
                node = %self.node.name,
                synced_offset = record.end_offset,
                "the restart proof shows that the progress record was rolled back"
            );
            self.progress.begin_recording(record)?;
            self.progress.record_stop();
            self.summary = record.summary;
        }
        Ok(())
    }
}

/// Inserts `mirror` at the front of `mirrors`, unless that has a later one of the same directory of records.
fn add_mirror(mirrors: &mut Vec<RecordMirror>, mirror: RecordMirror) {
    if !mirrors.iter().any(|other| mirror.precedes(other)) {
        mirrors.retain(|other| other.directory_id != mirror.directory_id);
        mirrors.insert(0, mirror);
        mirrors.truncate(MAX_MIRROR_COUNT);
    }
}

/// The proof that this process maintains.
pub(super) struct RestartProof {
    path: PathBuf,
    file: File,
    contents: Contents,
}

impl RestartProof {
    /// Replaces the file of any earlier process, which may still run. Call it before this start replaces the progress
    /// record. With a `proven_id`, the new file proves a log that ends at `end_offset` beside either record.
    pub fn create(
        disk: &NodeDisk,
        proven_id: Option<RecoveryId>,
        end_offset: u64,
    ) -> Result<Self, ConfigError> {
        let (cluster_id, name) = (disk.cluster_id, &disk.node.name);
        if read_boot_id().is_none() {
            tracing::warn!(
                "no restart proof is accepted, because /proc/sys/kernel/random/boot_id is unreadable, and {PROOF_DIRECTORY} is no tmpfs with birth times"
            );
        }
        let next_hash = disk.hash_start(
            disk.progress.get_next_start_number(),
            disk.summary.max_start_time_ms,
        );
        let contents = Contents {
            continuity_id: proven_id.unwrap_or_else(draw_continuity_id),
            start_hashes: (proven_id.and(disk.hash_recorded_start()))
                .map_or([0; 2], |hash| [hash, next_hash]),
            end_offset,
            directory_ids: read_directory_ids(&disk.directory, name)?,
            addition_id: disk.node.addition_id,
            mirrors: disk.mirrors.clone(),
        };
        let mut path = get_proof_path(cluster_id, name, Some(rand::random()));
        // The write allocates the page, so that no update fails for lack of space.
        let create_file = || {
            let file = (File::options().write(true).create_new(true).mode(0o600)).open(&path)?;
            (file.write_all_at(&pavane_core::encode(&contents), 0)).map(|()| file)
        };
        let file = create_file().or_else(|_| {
            // The earlier proof must not outlast this start, and its page may be the last one.
            erase_restart_proof(cluster_id, name)?;
            create_file().map_err(|error| ConfigError::from_io(&path, error))
        })?;
        let shared_path = get_proof_path(cluster_id, name, None);
        if fs::rename(&path, &shared_path).is_ok() {
            path = shared_path;
        }
        remove_proofs(cluster_id, name, |other| other != path)?;
        Ok(Self {
            path,
            file,
            contents,
        })
    }

    pub fn get_continuity_id(&self) -> RecoveryId {
        self.contents.continuity_id
    }

    /// Call it before an output depends on the log up to `end_offset`.
    pub fn record_offset(&mut self, disk: &NodeDisk, end_offset: u64) -> Result<(), ConfigError> {
        let start_hash = disk.hash_recorded_start().filter(|_| disk.is_active());
        let contents = &mut self.contents;
        (contents.start_hashes, contents.end_offset) = ([start_hash.unwrap_or(0); 2], end_offset);
        if let Some(mirror) = disk.progress.create_mirror() {
            add_mirror(&mut contents.mirrors, mirror);
        }
        (self.file.write_all_at(&pavane_core::encode(contents), 0))
            .map_err(|error| ConfigError::from_io(&self.path, error))
    }
}

pub(super) fn draw_continuity_id() -> RecoveryId {
    RecoveryId::hash_parts(&rand::random::<u64>())
}
