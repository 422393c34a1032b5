//! Reads the markers of release 0.5.0 and earlier, which a directory's first superblock replaces.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use pavane_core::Recovery;
use pavane_wal::Directory;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::NodeDisk;
use super::file_id::read_file_id;
use super::superblock::{Acceptance, DirectoryState};
use crate::config::files::{access_file, has_file, sync_path};
use crate::config::{ClusterDirectory, ConfigError, Manifest};

pub(super) const LINEAGE_NAME: &str = "lineage.json";
const RESTORE_NAME: &str = "restore.json";
const EMPTY_LOG_NAME: &str = "empty-log.json";
const START_NAME: &str = "start";
const INCOMPLETE_NAME: &str = "incomplete";
const MAX_MANIFEST_VERSION: u32 = 3;
/// The version of each record of durable state that release 0.5.0 writes.
const RECORD_VERSION_OF_0_5_0: u8 = 4;

#[derive(Default, Deserialize)]
struct StorageMarker {
    restore_time_ms: u64,
    start_stamp: Option<u64>,
    #[serde(default)]
    max_start_time_ms: u64,
}

#[derive(Default, Deserialize)]
struct RestoreMarker {
    time_ms: u64,
    accepts_loss: bool,
    #[serde(default)]
    generation: u64,
    #[serde(default)]
    is_unwritten: bool,
}

#[derive(Default, Deserialize)]
struct Lineage {
    id: u64,
    restore_times: RestoreTimes,
}

#[derive(Default, Deserialize)]
struct RestoreTimes {
    marker_time_ms: u64,
    operator_time_ms: u64,
}

#[derive(Default, Deserialize)]
struct EmptyLogRecord {
    is_lost: Option<bool>,
}

/// Returns `None` for a missing file, and the default for a damaged one.
fn load_json<T: DeserializeOwned + Default>(path: &Path) -> Result<Option<T>, ConfigError> {
    let bytes = access_file(path, fs::read)?;
    Ok(bytes.map(|bytes| serde_json::from_slice(&bytes).unwrap_or_default()))
}

fn read_start_stamp(path: &Path) -> Result<Option<u64>, ConfigError> {
    Ok(access_file(path, fs::metadata)?.map(|metadata| {
        Recovery::derive_id(&(metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
    }))
}

/// Returns the version of the first role's part of a log's `record`. Each part follows the role's name.
fn read_record_version(mut record: &[u8]) -> Option<u8> {
    let name_length = u32::from_le_bytes(*record.first_chunk()?) as usize;
    record = record.get(size_of::<u32>() + name_length..)?;
    record.get(size_of::<u32>()).copied()
}

impl ClusterDirectory {
    /// Returns whether the log of the node called `name` starts with a record of release 0.5.0 or earlier. It changes no
    /// file, so the node may run. Its start reports a log that cannot be read.
    pub fn has_legacy_record(&self, name: &str) -> bool {
        let path = self.get_node_directory(name);
        let result = Directory::open_copy(&path).and_then(|mut log| log.read_record());
        (result.ok().flatten())
            .and_then(|(_, record)| read_record_version(&record))
            .is_some_and(|version| version <= RECORD_VERSION_OF_0_5_0)
    }
}

impl NodeDisk {
    fn get_marker_path(&self, extension: &str) -> PathBuf {
        (self.directory.get_root()).join(format!("markers/{}.{extension}", self.node.name))
    }

    fn load_storage_marker(&self) -> Result<StorageMarker, ConfigError> {
        Ok(load_json(&self.get_marker_path("json"))?.unwrap_or_default())
    }

    pub(super) fn has_legacy_marker(&self) -> Result<bool, ConfigError> {
        has_file(&self.get_marker_path("json"))
    }

    /// Returns whether any release has used the directory.
    pub(super) fn has_files(&self) -> Result<bool, ConfigError> {
        let names = ["manifest", "placement", LINEAGE_NAME, RESTORE_NAME];
        (names.iter()).try_fold(false, |has_any, name| {
            Ok(has_any || has_file(&self.get_path(name))?)
        })
    }

    /// These times outlast the directory, so they apply whatever it holds.
    pub(super) fn load_legacy_times(&mut self) -> Result<(), ConfigError> {
        let marker = self.load_storage_marker()?;
        let summary = &mut self.summary;
        summary.restore_time_ms = summary.restore_time_ms.max(marker.restore_time_ms);
        summary.max_start_time_ms = summary.max_start_time_ms.max(marker.max_start_time_ms);
        Ok(())
    }

    /// Derives the superblock of a directory that has files and none.
    pub(super) fn load_legacy_directory(&mut self, manifest: &Manifest) -> Result<(), ConfigError> {
        self.superblock.state = DirectoryState::Active;
        let copy = ClusterDirectory::new(self.get_path("."));
        if copy.read_manifest_version()? > Some(MAX_MANIFEST_VERSION) {
            // The directory has had a superblock.
            return Ok(());
        }
        let stored_lineage = load_json::<Lineage>(&self.get_path(LINEAGE_NAME))?;
        let has_lineage = stored_lineage.is_some();
        let lineage = stored_lineage.unwrap_or_default();
        if lineage.id > 0 || !has_lineage {
            self.superblock.lineage_id = lineage.id;
        }
        self.superblock.operator_time_ms = lineage.restore_times.operator_time_ms;
        self.file_ids = self.read_file_ids(LINEAGE_NAME, read_file_id)?;
        self.summary.is_incomplete |= has_file(&self.get_path(INCOMPLETE_NAME))?;

        let restore: RestoreMarker = load_json(&self.get_path(RESTORE_NAME))?.unwrap_or_default();
        // The record of an interrupted start already has the time of the restore that it was about to use.
        let used_time_ms = match self.is_activation_unfinished(restore.time_ms) {
            true => self.load_storage_marker()?.restore_time_ms,
            false => self.summary.restore_time_ms,
        };
        let is_restored = restore.generation >= self.node.min_data_generation
            && (!restore.accepts_loss || restore.generation >= self.node.data_move_generation)
            && restore.time_ms > used_time_ms.max(lineage.restore_times.marker_time_ms);
        self.summary.restore_time_ms = self.summary.restore_time_ms.max(restore.time_ms);
        if self.node.is_exported {
            // An export gives its directory a superblock, so this is some other copy.
            return Ok(());
        }
        if is_restored && restore.accepts_loss {
            self.superblock.acceptance = Some(Acceptance {
                time_ms: restore.time_ms,
                scope_id: self.compute_scope_id(),
                end_offset: 0,
            });
        } else if is_restored {
            self.superblock.operator_time_ms = restore.time_ms;
        }
        // A manifest of release 0.4.0 lists no node of a group without a log.
        let has_restored_data = self.node.group.is_some()
            && restore.time_ms > 0
            && !(restore.accepts_loss || restore.is_unwritten);
        self.legacy_trust = Some(LegacyTrust {
            of_empty_log: is_restored && restore.is_unwritten
                || !has_restored_data && self.has_served_without_writing(manifest)?,
            of_other_log: is_restored
                || !has_lineage
                    && !self.summary.is_incomplete
                    && self.precedes_records(manifest, restore.time_ms)?,
            of_moved_log: self.is_moved_without_export(),
        });
        Ok(())
    }

    /// Returns whether the directory is the current one of release 0.3.0 or earlier, which kept no record.
    fn precedes_records(
        &self,
        manifest: &Manifest,
        restore_time_ms: u64,
    ) -> Result<bool, ConfigError> {
        // After a return to that release and a restore, a record describes the discarded history.
        let start_stamp = read_start_stamp(&self.get_path(START_NAME))?;
        let has_same_start = self.load_storage_marker()?.start_stamp == start_stamp;
        let is_original = has_same_start && start_stamp.is_some();
        let is_discarded = |record_time| {
            has_same_start
                && record_time < SystemTime::UNIX_EPOCH + Duration::from_millis(restore_time_ms)
        };
        Ok(self.progress.read_record_time()?.is_none_or(is_discarded)
            && self.directory_generation.unwrap_or(0) >= self.node.min_data_generation
            && self.has_early_files()?
            && (is_original || !self.has_manifest_of_release_0_4_0(manifest)?)
            && !self.has_record_of_release_0_5_0()?)
    }

    /// Returns whether release 0.4.0 or a later one has written the node's copy of the manifest, or has seen its group
    /// with data. Its log has the format of 0.3.0, which drops these keys.
    fn has_manifest_of_release_0_4_0(&self, manifest: &Manifest) -> Result<bool, ConfigError> {
        let copy =
            load_json::<serde_json::Value>(&self.get_path("cluster.json"))?.unwrap_or_default();
        Ok(["bootstrap_deadline_ms", "bootstrapped_groups"]
            .iter()
            .any(|key| copy.get(key).is_some())
            || (manifest.bootstrapped_groups).contains(self.node.get_group_name()))
    }

    /// That release has the same small files as 0.3.0, apart from those that an incomplete copy lacks.
    fn has_record_of_release_0_5_0(&self) -> Result<bool, ConfigError> {
        let path = self.get_path(".");
        let find_record = || {
            let mut log = Directory::open_copy(&path)?;
            while let Some((_, record)) = log.read_record()? {
                if read_record_version(&record) == Some(RECORD_VERSION_OF_0_5_0) {
                    return Ok(true);
                }
            }
            Ok::<_, pavane_wal::Error>(false)
        };
        match find_record() {
            // The start reports that, and uses no record of such a log.
            Err(error) if error.is_corruption() => Ok(false),
            result => result.map_err(|error| ConfigError::from_io(&path, io::Error::other(error))),
        }
    }

    /// Returns whether the directory has something that no current release writes. Missing files prove nothing,
    /// since an incomplete copy lacks them too.
    fn has_early_files(&self) -> Result<bool, ConfigError> {
        let path = self.get_path(".");
        // Release 0.3.0 syncs its marker, and not that file.
        Ok(has_file(&self.get_path(START_NAME))?
            || self.has_legacy_marker()?
            || Directory::has_only_first_format(&path)
                .map_err(|error| ConfigError::from_io(&path, io::Error::other(error)))?)
    }

    /// Returns whether `init --data-moved` has declared the directory current, and it has not started since.
    fn is_moved_without_export(&self) -> bool {
        let generations = self.node.min_data_generation..self.node.data_move_generation;
        (self.directory_generation).is_some_and(|generation| generations.contains(&generation))
            && (self.progress.get_record()).is_none_or(|record| record.generation < generations.end)
    }

    fn has_served_without_writing(&self, manifest: &Manifest) -> Result<bool, ConfigError> {
        let (node, generation) = (&self.node, self.directory_generation.unwrap_or(0));
        let has_served = match load_json::<EmptyLogRecord>(&self.get_path(EMPTY_LOG_NAME))? {
            Some(record) => record.is_lost == Some(false),
            // Release 0.4.0 writes no such file, and refuses each empty log after a data move.
            None => match self.directory_generation {
                Some(generation) => !(1..=generation).contains(&node.data_move_generation),
                None => node.data_move_generation == 0 && has_file(&self.get_path("manifest"))?,
            },
        };
        Ok(has_served
            && generation >= node.min_data_generation
            && !has_file(&self.get_path(START_NAME))?
            && !self.has_legacy_marker()?
            && self.progress.get_record().is_none()
            && !manifest.bootstrapped_groups.contains(&node.name))
    }

    /// Deletes the files that the superblock has replaced.
    pub(super) fn remove_legacy_files(&self) -> Result<(), ConfigError> {
        let mut needs_sync = false;
        for name in [
            LINEAGE_NAME,
            RESTORE_NAME,
            EMPTY_LOG_NAME,
            START_NAME,
            INCOMPLETE_NAME,
            "data-lost",
            "former-certificates.json",
        ] {
            needs_sync |= access_file(&self.get_path(name), fs::remove_file)?.is_some();
        }
        if needs_sync {
            sync_path(&self.get_path("."))?;
        }
        Ok(())
    }

    /// Returns the time of the latest restore in any directory of the node, which must not apply after
    /// a start in this one.
    pub(super) fn load_legacy_restore_time_ms(&self) -> Result<u64, ConfigError> {
        let marker = load_json::<RestoreMarker>(&self.get_marker_path("restore"))?;
        Ok(marker.map_or(0, |marker| marker.time_ms))
    }

    /// Deletes the files that the progress record has replaced.
    pub(super) fn remove_legacy_markers(&self) {
        for extension in ["json", "restore"] {
            _ = fs::remove_file(self.get_marker_path(extension));
        }
    }
}

/// The logs that an earlier release would use although no original progress record covers them.
#[derive(Clone, Copy)]
pub(super) struct LegacyTrust {
    /// It applies only to a node without a replicated role.
    pub of_empty_log: bool,
    pub of_other_log: bool,
    /// It applies unless the log is shorter than a record of its lineage.
    pub of_moved_log: bool,
}
