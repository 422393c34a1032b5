//! Decides whether a node's directory holds everything that the node has synced.
//!
//! `nodes/NAME/lineage.json` names one sequence of appends. `markers/NAME.progress/` records, outside
//! that directory, the offset up to which the sequence was synced (journal/lost-history.md).

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::Recovery;
use serde::{Deserialize, Serialize};

use super::file_id::read_file_id;
use super::markers::{create_marker_directory, load_marker, save_marker};
use super::{ClusterDirectory, ClusterId, ConfigError, NodeEntry, StorageMarker};
use crate::placement::PlacementRecord;

/// Version 1 had the same fields, and [file ids](read_file_id) without inode generations.
const RECORD_VERSION: u32 = 2;
/// The least time between two renames of a record. Each costs a block of the file system's journal.
const RENAME_INTERVAL: Duration = Duration::from_secs(1);
const LINEAGE_VERSION: u32 = 1;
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

impl ProgressRecord {
    /// Returns whether `node` has received a new address since this record, and has kept its directory.
    /// In release 0.4.0, which wrote version 1, the manifest does not distinguish that from a move.
    fn precedes_address_change(&self, node: &NodeEntry) -> bool {
        self.version > 1
            && (node.min_data_generation..node.generation).contains(&self.generation)
            // After `init --data-moved`, the directory belongs to the machine that has the new host.
            && (self.generation >= node.data_move_generation || node.is_local())
    }

    /// Returns whether this record describes the directory of the current generation of `node`.
    fn applies_to(&self, node: &NodeEntry) -> bool {
        self.generation == node.generation || self.precedes_address_change(node)
    }
}

/// Identifies the record at `path` and the symbolic link to it. `cp` overwrites a regular file in
/// place, which keeps its id, but it replaces a link.
fn read_record_id(path: &Path, version: u32) -> u64 {
    let read_id = |path: &Path| read_file_id(path, version > 1);
    read_id(path) ^ read_id(&path.with_extension(LINK_EXTENSION))
}

/// The file name `START` or `START.RENAME` of a record. Each start and each rename uses a higher one. An
/// earlier copy of `markers/` therefore cannot overwrite the latest record in place, and keep its id.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct RecordName {
    start_number: u64,
    rename_count: u64,
}

impl RecordName {
    fn parse(text: &str) -> Option<Self> {
        let (start_number, rename_count) = text.split_once('.').unwrap_or((text, "0"));
        Some(Self {
            start_number: start_number.parse().ok()?,
            rename_count: rename_count.parse().ok()?,
        })
    }

    fn get_path(self, directory: &Path) -> PathBuf {
        directory.join(match self.rename_count {
            0 => self.start_number.to_string(),
            count => format!("{}.{count}", self.start_number),
        })
    }
}

fn read_modification_time(path: &Path) -> Option<SystemTime> {
    fs::metadata(path).and_then(|file| file.modified()).ok()
}

fn read_boot_id() -> Option<u64> {
    let text = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    Some(Recovery::derive_id(&text))
}

/// The evidence about one node's directory.
pub(super) struct Progress {
    cluster_id: ClusterId,
    node: NodeEntry,
    /// The generation of the last process that used the directory.
    directory_generation: Option<u64>,
    lineage_path: PathBuf,
    lineage: Lineage,
    record_directory: PathBuf,
    /// The records in `record_directory`, ascending.
    record_names: Vec<RecordName>,
    /// The time of the last rename, and whether the offset has changed since.
    rename_time: Option<Instant>,
    needs_rename: bool,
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
        // A start without a record outdates the directory for good.
        let entries = match fs::read_dir(&record_directory) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(ConfigError::from_io(&record_directory, error));
            }
            result => result.into_iter().flatten(),
        };
        let mut record_names: Vec<_> = entries
            .filter_map(|entry| RecordName::parse(entry.ok()?.file_name().to_str()?))
            .collect();
        record_names.sort_unstable();
        // A crash during a start can leave an incomplete file after the previous one.
        let records = record_names.iter().rev().filter_map(|name| {
            let path = name.get_path(&record_directory);
            let record: ProgressRecord = borsh::from_slice(&fs::read(&path).ok()?).ok()?;
            ((1..=RECORD_VERSION).contains(&record.version) && record.cluster_id == cluster_id.0)
                .then_some((path, record))
        });
        // After a return to release 0.4.0, which sees no renamed record, the latest one has a lower name.
        let record = records.reduce(|latest, (path, record)| {
            let is_later = record.version == 1
                && latest.1.version > 1
                && record.record_file_id == read_record_id(&path, 1)
                && read_modification_time(&path) > read_modification_time(&latest.0);
            if is_later { (path, record) } else { latest }
        });
        // A damaged file matches no record, so the disk counts as lost.
        let unknown_lineage = Lineage {
            id: u64::MAX,
            ..Lineage::default()
        };
        Ok(Self {
            cluster_id,
            node: node.clone(),
            directory_generation: PlacementRecord::load(directory, &node.name, cluster_id)
                .map(|record| record.generation),
            lineage: load_marker(&lineage_path).map_or(unknown_lineage, Option::unwrap_or_default),
            lineage_path,
            record_directory,
            record_names,
            rename_time: None,
            needs_rename: false,
            record,
            file: None,
        })
    }

    pub fn get_directory_generation(&self) -> Option<u64> {
        self.directory_generation
    }

    pub fn get_restore_times(&self) -> RestoreTimes {
        self.lineage.restore_times
    }

    /// Release 0.3.0 keeps no record. If it has started on a directory that was restored at `restore_time_ms`,
    /// an earlier record describes the discarded history.
    pub fn ignore_record_before_restore(&mut self, restore_time_ms: u64) {
        let restore_time = SystemTime::UNIX_EPOCH + Duration::from_millis(restore_time_ms);
        if self.lacks_lineage() {
            self.record.take_if(|(path, _)| {
                read_modification_time(path).is_some_and(|time| time < restore_time)
            });
        }
    }

    /// Returns whether a log that ends at `end_offset` has every record that the node has synced.
    pub fn is_current(&self, end_offset: u64) -> bool {
        let min_generation = self.node.min_data_generation;
        // The operator has stated that a directory of these generations is the current one.
        let moved_generations = min_generation..self.node.data_move_generation;
        let is_moved = (self.directory_generation)
            .is_some_and(|generation| moved_generations.contains(&generation));
        let Some((path, record)) = &self.record else {
            return is_moved
                || self.lacks_lineage()
                    && self.directory_generation.unwrap_or(0) >= min_generation;
        };
        let is_moved = is_moved && record.generation < self.node.data_move_generation;
        if !record.lineage_ids.contains(&self.lineage.id) {
            return is_moved;
        }
        // The node syncs equal ids before it appends anything.
        let is_exact = record.is_final
            || record.lineage_ids[0] != record.lineage_ids[1]
            || Some(record.boot_id) == read_boot_id();
        let is_original =
            record.lineage_file_id == read_file_id(&self.lineage_path, record.version > 1);
        // A record that was copied with the directory is as old as the directory.
        let is_record_original = record.record_file_id == read_record_id(path, record.version);
        end_offset >= record.end_offset
            && (is_moved
                || record.generation >= min_generation
                    && is_record_original
                    && (is_original || is_exact))
    }

    /// Identifies the latest record, unless that is a copy or of another generation. The result
    /// changes before the node acknowledges a further entry, on any directory.
    pub fn hash_record(&self) -> Option<u64> {
        let (path, record) = self.record.as_ref()?;
        (record.generation == self.node.generation
            && record.record_file_id == read_record_id(path, record.version))
        .then(|| Recovery::derive_id(record))
    }

    /// Returns whether the directory is new, or of release 0.3.0 or earlier.
    pub fn lacks_lineage(&self) -> bool {
        self.lineage.id == 0
    }

    /// Durably gives the directory an id that no record has, so that it stays outdated until
    /// [`Self::begin_recording`], even if its log grows beyond the recorded offset.
    pub fn mark_outdated(&mut self) -> Result<(), ConfigError> {
        self.lineage.id = rand::random_range(1..u64::MAX);
        save_marker(&self.lineage_path, LINEAGE_VERSION, self.lineage)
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
        let lineage_file_id = read_file_id(&self.lineage_path, true);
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
            generation: self.node.generation,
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
        save_marker(&self.lineage_path, LINEAGE_VERSION, self.lineage)?;
        let file_id = read_file_id(&self.lineage_path, true);
        self.update_record(true, |record| {
            (record.lineage_ids, record.lineage_file_id) = ([id; 2], file_id);
        })
    }

    fn create_record(&mut self, mut record: ProgressRecord) -> io::Result<()> {
        create_marker_directory(&self.record_directory)?;
        let start_number =
            (self.record_names.last()).map_or(1, |last| last.start_number.saturating_add(1));
        let name = RecordName {
            start_number,
            rename_count: 0,
        };
        let path = name.get_path(&self.record_directory);
        let file = (File::options().write(true).create_new(true).mode(0o600)).open(&path)?;
        // Only its id is used. Without symbolic links, the file's id alone identifies the record.
        _ = symlink(
            start_number.to_string(),
            path.with_extension(LINK_EXTENSION),
        );
        // A record that outlasts its link in a power loss would count as a copy.
        File::open(&self.record_directory)?.sync_all()?;
        record.record_file_id = read_record_id(&path, RECORD_VERSION);
        file.write_all_at(&pavane_core::encode(&record), 0)?;
        file.sync_all()?;
        for old_name in std::mem::replace(&mut self.record_names, vec![name]) {
            let old_path = old_name.get_path(&self.record_directory);
            _ = fs::remove_file(old_path.with_extension(LINK_EXTENSION));
            fs::remove_file(old_path)?;
        }
        (self.record, self.file) = (Some((path, record)), Some(file));
        Ok(())
    }

    /// Records that the log is synced up to `end_offset`. It has no effect before [`Self::begin_recording`].
    pub fn record_offset(&mut self, end_offset: u64) -> Result<(), ConfigError> {
        self.needs_rename = true;
        self.update_record(false, |record| record.end_offset = end_offset)
    }

    /// Renames the record if its offset has changed, at most once in [`RENAME_INTERVAL`].
    pub fn poll_rename(&mut self) {
        if self.needs_rename
            && self
                .rename_time
                .is_none_or(|time| time.elapsed() >= RENAME_INTERVAL)
        {
            self.rename_record();
        }
    }

    /// It needs no sync, since the record is valid under either name. It fails if `markers/` was deleted,
    /// which the next start finds.
    fn rename_record(&mut self) {
        (self.needs_rename, self.rename_time) = (false, Some(Instant::now()));
        let (Some(_), Some((path, _)), [name]) =
            (&self.file, &mut self.record, &mut self.record_names[..])
        else {
            return;
        };
        name.rename_count += 1;
        let new_path = name.get_path(&self.record_directory);
        if fs::rename(&path, &new_path).is_ok() {
            *path = new_path;
        }
    }

    /// Records that no output will depend on a later offset. If this write is lost, a copy of the
    /// directory counts as outdated after the next boot.
    pub fn record_stop(&mut self) {
        _ = self.update_record(false, |record| record.is_final = true);
        self.rename_record();
        self.file = None;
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

impl ClusterDirectory {
    /// Returns whether `node` has synced a log here, which may be missing, and has not left it behind since.
    pub fn has_recorded_log(&self, node: &NodeEntry, cluster_id: ClusterId) -> bool {
        Progress::load(self, node, cluster_id).is_ok_and(|progress| {
            (progress.record.iter()).any(|(_, record)| {
                record.generation >= node.generation || record.precedes_address_change(node)
            })
        })
    }

    /// Returns whether `node` has written its record here, so that it is no copy, and has not left it behind since.
    pub fn has_original_record(&self, node: &NodeEntry, cluster_id: ClusterId) -> bool {
        Progress::load(self, node, cluster_id).is_ok_and(|progress| {
            (progress.record.iter()).any(|(path, record)| {
                record.applies_to(node)
                    && record.record_file_id == read_record_id(path, record.version)
            })
        })
    }

    /// Returns whether any generation of `node` has written its record here.
    pub fn has_written_record(
        &self,
        node: &NodeEntry,
        cluster_id: ClusterId,
    ) -> Result<bool, ConfigError> {
        let progress = Progress::load(self, node, cluster_id)?;
        Ok((progress.record.iter())
            .any(|(path, record)| record.record_file_id == read_record_id(path, record.version)))
    }

    /// Returns whether the record of the stopped `node` shows that `log_path`, a copy of its directory, lacks
    /// something that it has synced.
    pub fn has_outdated_log(
        &self,
        node: &NodeEntry,
        marker: &StorageMarker,
        log_path: &Path,
    ) -> bool {
        let restore = self.load_restore_marker(&node.name).ok().flatten();
        let Ok(progress) = Progress::load(self, node, marker.cluster_id) else {
            return false;
        };
        let is_behind = |record: &ProgressRecord| {
            !record.lineage_ids.contains(&progress.lineage.id)
                || pavane_wal::Directory::find_end_offset(log_path)
                    .is_some_and(|offset| offset < record.end_offset)
        };
        !progress.lacks_lineage()
            && restore.is_none_or(|restore| restore.time_ms <= marker.restore_time_ms)
            && (progress.record.iter())
                .any(|(_, record)| record.applies_to(node) && is_behind(record))
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.record_stop();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Topology;

    #[test]
    fn record_that_a_move_of_release_0_4_0_has_left_behind_expects_no_log() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let topology = Topology::parse("[[group]]\nkind = 'a'", "a.toml".as_ref());
        let manifest = directory.apply_topology(&topology.unwrap()).unwrap();
        let mut node = manifest.nodes[0].clone();
        let mut progress = Progress::load(&directory, &node, manifest.cluster_id).unwrap();
        progress
            .begin_recording(100, RestoreTimes::default())
            .unwrap();
        assert!(directory.has_recorded_log(&node, manifest.cluster_id));
        // That release records no `min_data_generation`.
        progress
            .update_record(false, |record| record.version = 1)
            .unwrap();
        node.generation += 1;
        assert!(!directory.has_recorded_log(&node, manifest.cluster_id));
    }

    #[test]
    fn record_applies_after_a_change_of_address_but_not_after_a_move() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let topology = Topology::parse("[[group]]\nkind = 'a'", "a.toml".as_ref());
        let manifest = directory.apply_topology(&topology.unwrap()).unwrap();
        let (original, cluster_id) = (&manifest.nodes[0], manifest.cluster_id);
        let mut progress = Progress::load(&directory, original, cluster_id).unwrap();
        progress
            .begin_recording(100, RestoreTimes::default())
            .unwrap();
        progress.mark_outdated().unwrap();
        let marker = StorageMarker {
            cluster_id,
            restore_time_ms: 0,
            start_stamp: None,
            has_voted: true,
            max_start_time_ms: 0,
        };
        let [mut readdressed, mut moved, mut moved_with_data] = [(); 3].map(|()| original.clone());
        readdressed.generation += 1;
        moved.record_empty_start(original);
        moved_with_data.record_data_move(original, false);
        let mut moved_away = moved_with_data.clone();
        moved_away.address = "192.0.2.1:1".to_owned();
        for (node, expected) in [
            (readdressed, true),
            (moved, false),
            (moved_with_data, true),
            (moved_away, false),
        ] {
            let path = directory.get_node_directory(&node.name);
            assert_eq!(directory.has_recorded_log(&node, cluster_id), expected);
            assert_eq!(directory.has_original_record(&node, cluster_id), expected);
            assert_eq!(directory.has_outdated_log(&node, &marker, &path), expected);
        }
    }

    #[test]
    fn directory_is_current_after_a_power_loss_while_its_lineage_is_replaced() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let topology = Topology::parse("[[group]]\nkind = 'a'", "a.toml".as_ref());
        let manifest = directory.apply_topology(&topology.unwrap()).unwrap();
        let load_progress =
            || Progress::load(&directory, &manifest.nodes[0], manifest.cluster_id).unwrap();
        // Without the interruption, that record describes a copy, whose node may have synced more.
        for is_interrupted in [true, false] {
            let mut progress = load_progress();
            progress
                .begin_recording(100, RestoreTimes::default())
                .unwrap();
            progress
                .update_record(false, |record| {
                    record.lineage_ids[0] ^= u64::from(is_interrupted);
                    record.lineage_file_id ^= 1;
                    record.boot_id ^= 1;
                })
                .unwrap();
            progress.file = None;
            assert_eq!(load_progress().is_current(100), is_interrupted);
            assert!(!load_progress().is_current(99));
        }
    }

    #[test]
    fn later_record_of_release_0_4_0_outranks_a_renamed_one() {
        for (is_later, expected) in [(true, true), (false, false)] {
            let temporary = tempfile::tempdir().unwrap();
            let directory = ClusterDirectory::new(temporary.path());
            let topology = Topology::parse("[[group]]\nkind = 'a'", "a.toml".as_ref());
            let manifest = directory.apply_topology(&topology.unwrap()).unwrap();
            let load_progress =
                || Progress::load(&directory, &manifest.nodes[0], manifest.cluster_id).unwrap();
            for _ in 0..2 {
                load_progress()
                    .begin_recording(200, RestoreTimes::default())
                    .unwrap();
            }

            // That release sees no renamed record, and renames none.
            let mut progress = load_progress();
            (progress.record, progress.record_names) = (None, Vec::new());
            progress
                .begin_recording(100, RestoreTimes::default())
                .unwrap();
            let record_id = read_record_id(&progress.record.as_ref().unwrap().0, 1);
            progress
                .update_record(false, |record| {
                    (record.version, record.record_file_id) = (1, record_id)
                })
                .unwrap();
            let time = match is_later {
                true => SystemTime::now() + RENAME_INTERVAL,
                false => SystemTime::UNIX_EPOCH,
            };
            progress.file.take().unwrap().set_modified(time).unwrap();

            assert_eq!(load_progress().is_current(100), expected);
        }
    }
}
