//! Decides whether a node's directory holds everything that the node has synced.
//!
//! `nodes/NAME/lineage.json` names one sequence of appends. `markers/NAME.progress/` records, outside
//! that directory, the offset up to which the sequence was synced (journal/lost-history.md).

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::Recovery;
use serde::{Deserialize, Serialize};

use super::markers::{create_marker_directory, load_marker, save_marker};
use super::{ClusterDirectory, ClusterId, ConfigError, NodeEntry};

const RECORD_VERSION: u32 = 1;
const LINK_EXTENSION: &str = "link";

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Lineage {
    /// Drawn again whenever a copy takes over. It is 0 in a directory of release 0.3.0 or earlier.
    id: u64,
    restore_times: RestoreTimes,
}

/// The Unix times of a directory's restore markers, or 0.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RestoreTimes {
    /// That of the last marker that a start has found.
    pub marker_time_ms: u64,
    /// See [`Recovery::operator_time_ms`]. It omits a marker that release 0.3.0 has used.
    pub operator_time_ms: u64,
}

/// It has a constant size below one sector, and is overwritten in place.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct ProgressRecord {
    version: u32,
    cluster_id: u128,
    generation: u64,
    /// The two ids differ only while `lineage.json` is being replaced.
    lineage_ids: [u64; 2],
    /// The [file ids](read_file_id) of `lineage.json` and of this record.
    lineage_file_id: u64,
    record_file_id: u64,
    /// Updates are not synced, so `end_offset` is exact only in this boot of the machine, or if `is_final`.
    boot_id: u64,
    is_final: bool,
    end_offset: u64,
}

/// Returns a value that differs in a copy of the file, and survives `mv`, `chmod` and `chown`.
fn read_file_id(path: &Path) -> u64 {
    fs::symlink_metadata(path).map_or(0, |metadata| {
        let creation_time = metadata.created().unwrap_or(SystemTime::UNIX_EPOCH);
        let age = creation_time.duration_since(SystemTime::UNIX_EPOCH);
        Recovery::derive_id(&(metadata.ino(), age.unwrap_or_default().as_nanos()))
    })
}

/// Identifies the record at `path` and the symbolic link to it. `cp` overwrites a regular file in
/// place, which keeps its id, but it replaces a link.
fn read_record_id(path: &Path) -> u64 {
    read_file_id(path) ^ read_file_id(&path.with_extension(LINK_EXTENSION))
}

fn read_boot_id() -> Option<u64> {
    let text = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    Some(Recovery::derive_id(&text))
}

/// The evidence about one node's directory.
pub(super) struct Progress {
    cluster_id: ClusterId,
    generation: u64,
    lineage_path: PathBuf,
    lineage: Lineage,
    record_directory: PathBuf,
    /// The names of the files in `record_directory`, ascending. Each start uses a higher one, so
    /// copying an earlier `markers/` over this one does not overwrite the latest record.
    start_numbers: Vec<u64>,
    record: Option<(PathBuf, ProgressRecord)>,
    /// The file of `record`, from [`Self::begin_recording`] on.
    file: Option<File>,
}

impl Progress {
    pub fn load(
        directory: &ClusterDirectory,
        node: &NodeEntry,
        cluster_id: ClusterId,
    ) -> Result<Self, ConfigError> {
        let lineage_path = directory
            .get_node_directory(&node.name)
            .join("lineage.json");
        let record_directory =
            (directory.get_root()).join(format!("markers/{}.progress", node.name));
        let entries = fs::read_dir(&record_directory).into_iter().flatten();
        let mut start_numbers: Vec<u64> = entries
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
            .collect();
        start_numbers.sort_unstable();
        // A crash during a start can leave an incomplete file after the previous one.
        let record = start_numbers.iter().rev().find_map(|number| {
            let path = record_directory.join(number.to_string());
            let record: ProgressRecord = borsh::from_slice(&fs::read(&path).ok()?).ok()?;
            ((record.version, record.cluster_id) == (RECORD_VERSION, cluster_id.0))
                .then_some((path, record))
        });
        // A damaged file matches no record, so the disk counts as lost.
        let unknown_lineage = Lineage {
            id: u64::MAX,
            ..Lineage::default()
        };
        Ok(Self {
            cluster_id,
            generation: node.generation,
            lineage: load_marker(&lineage_path).map_or(unknown_lineage, Option::unwrap_or_default),
            lineage_path,
            record_directory,
            start_numbers,
            record,
            file: None,
        })
    }

    pub fn get_restore_times(&self) -> RestoreTimes {
        self.lineage.restore_times
    }

    /// Returns whether a log that ends at `end_offset` has every record that the node has synced.
    /// `is_moved` is the operator's statement that the directory is that of the previous generation.
    pub fn is_current(&self, end_offset: u64, is_moved: bool) -> bool {
        let Some((path, record)) = &self.record else {
            return is_moved || self.lineage.id == 0;
        };
        let is_moved = is_moved && record.generation != self.generation;
        if !record.lineage_ids.contains(&self.lineage.id) {
            return is_moved;
        }
        let is_exact = record.is_final || Some(record.boot_id) == read_boot_id();
        let is_original = record.lineage_file_id == read_file_id(&self.lineage_path);
        // A record that was copied with the directory is as old as the directory.
        let is_record_original = record.record_file_id == read_record_id(path);
        end_offset >= record.end_offset
            && (is_moved || is_record_original && (is_original || is_exact))
    }

    pub fn is_recording(&self) -> bool {
        self.file.is_some()
    }

    /// Durably declares this directory, whose log is synced up to `end_offset`, the current one.
    pub fn begin_recording(
        &mut self,
        end_offset: u64,
        restore_times: RestoreTimes,
    ) -> Result<(), ConfigError> {
        let lineage_file_id = read_file_id(&self.lineage_path);
        let is_continued = self.record.as_ref().is_some_and(|(_, record)| {
            (record.lineage_ids, record.lineage_file_id) == ([self.lineage.id; 2], lineage_file_id)
                && end_offset >= record.end_offset
                && restore_times == self.lineage.restore_times
        });
        let id = if is_continued {
            self.lineage.id
        } else {
            rand::random_range(1..u64::MAX)
        };
        self.create_record(ProgressRecord {
            version: RECORD_VERSION,
            cluster_id: self.cluster_id.0,
            generation: self.generation,
            lineage_ids: [self.lineage.id, id],
            lineage_file_id,
            record_file_id: 0,
            boot_id: read_boot_id().unwrap_or(0),
            is_final: false,
            end_offset,
        })
        .map_err(|error| ConfigError::from_io(&self.record_directory, error))?;
        if is_continued {
            return Ok(());
        }
        self.lineage = Lineage { id, restore_times };
        save_marker(&self.lineage_path, self.lineage)?;
        let file_id = read_file_id(&self.lineage_path);
        self.update_record(true, |record| {
            (record.lineage_ids, record.lineage_file_id) = ([id; 2], file_id);
        })
    }

    fn create_record(&mut self, mut record: ProgressRecord) -> io::Result<()> {
        create_marker_directory(&self.record_directory)?;
        let start_number = self
            .start_numbers
            .last()
            .map_or(1, |last| last.saturating_add(1));
        let path = self.record_directory.join(start_number.to_string());
        let file = (File::options().write(true).create_new(true).mode(0o600)).open(&path)?;
        // Without symbolic links, the file's id alone identifies the record.
        _ = symlink(
            start_number.to_string(),
            path.with_extension(LINK_EXTENSION),
        );
        record.record_file_id = read_record_id(&path);
        file.write_all_at(&pavane_core::encode(&record), 0)?;
        file.sync_all()?;
        File::open(&self.record_directory)?.sync_all()?;
        for number in std::mem::replace(&mut self.start_numbers, vec![start_number]) {
            let old_path = self.record_directory.join(number.to_string());
            _ = fs::remove_file(old_path.with_extension(LINK_EXTENSION));
            fs::remove_file(old_path)?;
        }
        (self.record, self.file) = (Some((path, record)), Some(file));
        Ok(())
    }

    /// Records that the log is synced up to `end_offset`. It has no effect before [`Self::begin_recording`].
    pub fn record_offset(&mut self, end_offset: u64) -> Result<(), ConfigError> {
        self.update_record(false, |record| record.end_offset = end_offset)
    }

    fn update_record(
        &mut self,
        needs_sync: bool,
        change: impl FnOnce(&mut ProgressRecord),
    ) -> Result<(), ConfigError> {
        let (Some(file), Some((path, record))) = (&self.file, &mut self.record) else {
            return Ok(());
        };
        change(record);
        file.write_all_at(&pavane_core::encode(record), 0)
            .and_then(|()| if needs_sync { file.sync_data() } else { Ok(()) })
            .map_err(|error| ConfigError::from_io(path, error))
    }
}

impl Drop for Progress {
    /// If this write is lost, a copy of the directory counts as outdated after the next boot.
    fn drop(&mut self) {
        _ = self.update_record(false, |record| record.is_final = true);
    }
}
