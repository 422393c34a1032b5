//! Reads the markers of release 0.5.0 and earlier, which a directory's first superblock replaces.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use pavane_core::Recovery;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::NodeDisk;
use super::superblock::{Acceptance, DirectoryState};
use crate::config::{ClusterDirectory, ConfigError, Manifest};

pub(super) const LINEAGE_NAME: &str = "lineage.json";
const RESTORE_NAME: &str = "restore.json";
const EMPTY_LOG_NAME: &str = "empty-log.json";
const START_NAME: &str = "start";
const INCOMPLETE_NAME: &str = "incomplete";
const MAX_MANIFEST_VERSION: u32 = 3;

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
fn load_json<T: DeserializeOwned + Default>(path: &Path) -> Option<T> {
    path.exists().then(|| {
        let bytes = fs::read(path).unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    })
}

fn read_start_stamp(path: &Path) -> Option<u64> {
    let metadata = fs::metadata(path).ok()?;
    let parts = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
    Some(Recovery::derive_id(&parts))
}

impl NodeDisk {
    fn get_marker_path(&self, extension: &str) -> PathBuf {
        (self.directory.get_root()).join(format!("markers/{}.{extension}", self.node.name))
    }

    pub(super) fn has_legacy_marker(&self) -> bool {
        self.get_marker_path("json").exists()
    }

    /// Returns whether any release has used the directory.
    pub(super) fn has_files(&self) -> bool {
        let names = ["manifest", "placement", LINEAGE_NAME, RESTORE_NAME];
        names.iter().any(|name| self.get_path(name).exists())
    }

    /// These times outlast the directory, so they apply whatever it holds.
    pub(super) fn load_legacy_times(&mut self) {
        let marker: StorageMarker = load_json(&self.get_marker_path("json")).unwrap_or_default();
        let summary = &mut self.summary;
        summary.restore_time_ms = summary.restore_time_ms.max(marker.restore_time_ms);
        summary.max_start_time_ms = summary.max_start_time_ms.max(marker.max_start_time_ms);
    }

    /// Derives the superblock of a directory that has files and none.
    pub(super) fn load_legacy_directory(&mut self, manifest: &Manifest) {
        self.superblock.state = DirectoryState::Active;
        let copy = ClusterDirectory::new(self.get_path("."));
        if copy.read_manifest_version() > Some(MAX_MANIFEST_VERSION) {
            // The directory has had a superblock.
            return;
        }
        let stored_lineage = load_json::<Lineage>(&self.get_path(LINEAGE_NAME));
        let has_lineage = stored_lineage.is_some();
        let lineage = stored_lineage.unwrap_or_default();
        if lineage.id > 0 || !has_lineage {
            self.superblock.lineage_id = lineage.id;
        }
        self.superblock.operator_time_ms = lineage.restore_times.operator_time_ms;
        self.file_ids = self.read_file_ids(LINEAGE_NAME);
        self.summary.is_incomplete |= self.get_path(INCOMPLETE_NAME).exists();

        let restore: RestoreMarker = load_json(&self.get_path(RESTORE_NAME)).unwrap_or_default();
        let is_restored = restore.generation >= self.node.min_data_generation
            && (!restore.accepts_loss || restore.generation >= self.node.data_move_generation)
            && restore.time_ms
                > self
                    .summary
                    .restore_time_ms
                    .max(lineage.restore_times.marker_time_ms);
        self.summary.restore_time_ms = self.summary.restore_time_ms.max(restore.time_ms);
        if self.node.is_exported {
            // An export gives its directory a superblock, so this is some other copy.
            return;
        }
        if is_restored && restore.accepts_loss {
            self.superblock.acceptance = Some(Acceptance {
                time_ms: restore.time_ms,
                scope_id: self.compute_scope_id(),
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
                || !has_restored_data && self.has_served_without_writing(manifest),
            of_other_log: is_restored
                || !has_lineage
                    && !self.summary.is_incomplete
                    && self.precedes_records(restore.time_ms),
            of_moved_log: self.is_moved_without_export(),
        });
    }

    /// Returns whether the directory is the current one of release 0.3.0 or earlier, which kept no record.
    fn precedes_records(&self, restore_time_ms: u64) -> bool {
        // After a return to that release and a restore, a record describes the discarded history.
        let marker: StorageMarker = load_json(&self.get_marker_path("json")).unwrap_or_default();
        let is_discarded = |record_time| {
            marker.start_stamp == read_start_stamp(&self.get_path(START_NAME))
                && record_time < SystemTime::UNIX_EPOCH + Duration::from_millis(restore_time_ms)
        };
        self.progress.read_record_time().is_none_or(is_discarded)
            && self.directory_generation.unwrap_or(0) >= self.node.min_data_generation
    }

    /// Returns whether `init --data-moved` has declared the directory current, and it has not started since.
    fn is_moved_without_export(&self) -> bool {
        let generations = self.node.min_data_generation..self.node.data_move_generation;
        (self.directory_generation).is_some_and(|generation| generations.contains(&generation))
            && (self.progress.get_record()).is_none_or(|record| record.generation < generations.end)
    }

    fn has_served_without_writing(&self, manifest: &Manifest) -> bool {
        let (node, generation) = (&self.node, self.directory_generation.unwrap_or(0));
        let has_served = match load_json::<EmptyLogRecord>(&self.get_path(EMPTY_LOG_NAME)) {
            Some(record) => record.is_lost == Some(false),
            // Release 0.4.0 writes no such file, and refuses each empty log after a data move.
            None => match self.directory_generation {
                Some(generation) => !(1..=generation).contains(&node.data_move_generation),
                None => node.data_move_generation == 0 && self.get_path("manifest").exists(),
            },
        };
        has_served
            && generation >= node.min_data_generation
            && !self.get_path(START_NAME).exists()
            && !self.has_legacy_marker()
            && self.progress.get_record().is_none()
            && !manifest.bootstrapped_groups.contains(&node.name)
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
            let path = self.get_path(name);
            if path.exists() {
                fs::remove_file(&path).map_err(|error| ConfigError::from_io(&path, error))?;
                needs_sync = true;
            }
        }
        if needs_sync {
            let path = self.get_path(".");
            (fs::File::open(&path).and_then(|directory| directory.sync_all()))
                .map_err(|error| ConfigError::from_io(&path, error))?;
        }
        Ok(())
    }

    /// Returns the time of the latest restore in any directory of the node, which must not apply after
    /// a start in this one.
    pub(super) fn load_legacy_restore_time_ms(&self) -> u64 {
        load_json::<RestoreMarker>(&self.get_marker_path("restore"))
            .map_or(0, |marker| marker.time_ms)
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
