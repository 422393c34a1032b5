//! `markers/NAME.progress/`, which records outside a node's directory which lineage is the current one, and
//! the offset up to which it was synced (journal/lost-history.md).

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use super::create_private_directory;
use super::file_id::{create_anchor, read_anchored_id, read_boot_id, read_file_id};
use super::verdict::RecordFacts;
use crate::config::files::{access_file, inherit_owner, list_paths};
use crate::config::{ClusterId, ConfigError};

/// Version 3 has no checksum, and the earlier ones also lack `summary`. Version 1 has [file ids](read_file_id)
/// without inode generations.
const RECORD_VERSION: u32 = 4;
/// The least time between two renames of a record. Each costs a block of the file system's journal.
const RENAME_INTERVAL: Duration = Duration::from_secs(1);
const LINK_EXTENSION: &str = "link";
const ANCHOR_EXTENSION: &str = "anchor";

/// What a machine remembers of a node's starts, also after the loss of its directory.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct StartSummary {
    /// See [`Recovery::restore_time_ms`].
    pub restore_time_ms: u64,
    pub max_start_time_ms: u64,
    /// Whether the replica has not voted since a start on a lost disk.
    pub is_incomplete: bool,
}

/// It has a constant size below one sector, and is overwritten in place.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct ProgressRecord {
    version: u32,
    cluster_id: u128,
    pub generation: u64,
    /// The two ids differ only while the superblock is being replaced.
    pub lineage_ids: [u64; 2],
    /// The [file ids](read_file_id) of the superblock and of this record.
    pub superblock_file_id: u64,
    pub record_file_id: u64,
    /// A replica does not sync updates, so `end_offset` is exact only in this boot of the machine, or if `is_final`.
    pub boot_id: u64,
    is_final: bool,
    pub end_offset: u64,
    pub summary: StartSummary,
}

impl ProgressRecord {
    pub fn new(
        cluster_id: ClusterId,
        generation: u64,
        end_offset: u64,
        summary: StartSummary,
    ) -> Self {
        Self {
            version: RECORD_VERSION,
            cluster_id: cluster_id.0,
            generation,
            lineage_ids: [0; 2],
            superblock_file_id: 0,
            record_file_id: 0,
            boot_id: read_boot_id().unwrap_or(0),
            is_final: false,
            end_offset,
            summary,
        }
    }

    /// Returns whether release 0.6.0 and the earlier ones would ignore this record.
    pub fn has_current_version(&self) -> bool {
        self.version == RECORD_VERSION
    }

    /// Returns `None` if the file is missing, empty or damaged.
    fn load(path: &Path) -> Result<Option<Self>, ConfigError> {
        let Some(bytes) = access_file(path, fs::read)?.filter(|bytes| !bytes.is_empty()) else {
            return Ok(None);
        };
        let record = Self::decode(bytes);
        if record.is_none() {
            tracing::warn!(path = %path.display(), "ignoring a damaged progress record");
        }
        Ok(record)
    }

    /// Returns the fields, followed by their XXH3 hash.
    fn encode(&self) -> Vec<u8> {
        let mut bytes = pavane_core::encode(self);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    fn decode(mut bytes: Vec<u8>) -> Option<Self> {
        match u32::from_le_bytes(*bytes.first_chunk()?) {
            1 | 2 => bytes.extend(pavane_core::encode(&StartSummary::default())),
            3 => {}
            RECORD_VERSION => {
                let (fields, checksum) = bytes.split_last_chunk()?;
                let is_intact = xxh3_64(fields).to_le_bytes() == *checksum;
                bytes.truncate(is_intact.then_some(fields.len())?);
            }
            _ => return None,
        }
        borsh::from_slice(&bytes).ok()
    }
}

/// Lists the cluster of each record in `record_directory`.
pub(super) fn list_recorded_clusters(
    record_directory: &Path,
) -> Result<Vec<ClusterId>, ConfigError> {
    let mut cluster_ids = Vec::new();
    for name in list_record_names(record_directory)? {
        let record = ProgressRecord::load(&name.get_path(record_directory))?;
        cluster_ids.extend(record.map(|record| ClusterId(record.cluster_id)));
    }
    Ok(cluster_ids)
}

/// Lists the records in `record_directory`, ascending.
fn list_record_names(record_directory: &Path) -> Result<Vec<RecordName>, ConfigError> {
    let paths = list_paths(record_directory)?;
    let mut names = Vec::from_iter(
        (paths.iter()).filter_map(|path| RecordName::parse(path.file_name()?.to_str()?)),
    );
    names.sort_unstable();
    Ok(names)
}

/// Identifies the record at `path` and the symbolic link to it. `cp` overwrites a regular file in
/// place, which keeps its id, but it replaces a link.
fn read_record_id(path: &Path, version: u32) -> io::Result<u64> {
    Ok(
        read_anchored_id(path, &path.with_extension(ANCHOR_EXTENSION), version > 1)?
            ^ read_file_id(&path.with_extension(LINK_EXTENSION), version > 1)?,
    )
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

fn read_directory_id(directory: &Path) -> io::Result<u64> {
    // It may be a symbolic link.
    read_file_id(&directory.join("."), true)
}

fn read_modification_time(path: &Path) -> Result<Option<SystemTime>, ConfigError> {
    access_file(path, |path| fs::metadata(path)?.modified())
}

/// An original record, as a [restart proof](super::restart_proof) repeats it outside the file system.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct RecordMirror {
    /// The [file id](read_file_id) of the directory of records, which a rollback keeps and a copy does not.
    pub directory_id: u64,
    pub start_number: u64,
    pub record: ProgressRecord,
}

impl RecordMirror {
    /// Returns whether `other` is a later record of the same directory.
    pub fn precedes(&self, other: &Self) -> bool {
        self.directory_id == other.directory_id
            && (self.start_number, self.record.end_offset)
                < (other.start_number, other.record.end_offset)
    }
}

/// The progress records of one node.
pub(super) struct Progress {
    record_directory: PathBuf,
    /// See [`RecordMirror::directory_id`].
    directory_id: u64,
    /// The start number of `record`.
    start_number: u64,
    /// The next record gets a higher start number, also after a rollback of `record_directory`.
    mirrored_start_number: u64,
    /// The records in `record_directory`, ascending.
    record_names: Vec<RecordName>,
    /// The time of the last rename, and whether the offset has changed since.
    rename_time: Option<Instant>,
    needs_rename: bool,
    record: Option<(PathBuf, ProgressRecord)>,
    /// Whether `record` is in the file to which it was written, and not in a copy.
    is_original: bool,
    /// The file of `record`, from [`Self::begin_recording`] on.
    file: Option<File>,
}

impl Progress {
    pub fn load(record_directory: PathBuf, cluster_id: ClusterId) -> Result<Self, ConfigError> {
        let mut progress = Self {
            record_names: list_record_names(&record_directory)?,
            directory_id: access_file(&record_directory, read_directory_id)?.unwrap_or(0),
            start_number: 0,
            mirrored_start_number: 0,
            record_directory,
            rename_time: None,
            needs_rename: false,
            record: None,
            is_original: false,
            file: None,
        };
        for name in progress.record_names.iter().rev() {
            let path = name.get_path(&progress.record_directory);
            // A crash during a start can leave an incomplete file after the previous one.
            let Some(record) =
                ProgressRecord::load(&path)?.filter(|record| record.cluster_id == cluster_id.0)
            else {
                continue;
            };
            let is_original = access_file(&path, |path| read_record_id(path, record.version))?
                == Some(record.record_file_id);
            let is_latest = match &progress.record {
                None => true,
                // After a return to release 0.4.0, which sees no renamed record, the latest one has a lower name.
                Some((other_path, other)) => {
                    record.version == 1
                        && other.version > 1
                        && is_original
                        && read_modification_time(&path)? > read_modification_time(other_path)?
                }
            };
            if is_latest {
                (progress.record, progress.is_original) = (Some((path, record)), is_original);
                progress.start_number = name.start_number;
            }
        }
        Ok(progress)
    }

    pub fn get_record(&self) -> Option<&ProgressRecord> {
        self.record.as_ref().map(|(_, record)| record)
    }

    pub fn read_record_time(&self) -> Result<Option<SystemTime>, ConfigError> {
        (self.record.as_ref()).map_or(Ok(None), |(path, _)| read_modification_time(path))
    }

    /// Compares the record with a superblock. `file_ids` are its ids without and with the inode's generation.
    pub fn read_facts(&self, lineage_id: u64, file_ids: [u64; 2]) -> Option<RecordFacts> {
        let record = self.get_record()?;
        Some(RecordFacts {
            has_same_lineage: record.lineage_ids.contains(&lineage_id),
            is_original: self.is_original,
            is_directory_original: record.superblock_file_id
                == file_ids[usize::from(record.version > 1)],
            // The node syncs equal ids before it appends anything.
            is_exact: record.is_final
                || record.lineage_ids[0] != record.lineage_ids[1]
                || Some(record.boot_id) == read_boot_id(),
            end_offset: record.end_offset,
            generation: record.generation,
        })
    }

    /// Returns `None` unless the record is an original.
    pub fn create_mirror(&self) -> Option<RecordMirror> {
        Some(RecordMirror {
            directory_id: self.directory_id,
            start_number: self.start_number,
            record: *self.get_record().filter(|_| self.is_original)?,
        })
    }

    /// Returns the record of `mirrors` from before a rollback of the original one. Each later record outranks `mirrors`.
    pub fn find_later_record(&mut self, mirrors: &[RecordMirror]) -> Option<ProgressRecord> {
        let start_numbers = mirrors.iter().map(|mirror| mirror.start_number);
        self.mirrored_start_number = start_numbers.max().unwrap_or(0);
        let own = self.create_mirror()?;
        Some(mirrors.iter().find(|mirror| own.precedes(mirror))?.record)
    }

    /// See [`RecordMirror::directory_id`].
    pub fn get_directory_id(&self) -> u64 {
        self.directory_id
    }

    pub fn is_recording(&self) -> bool {
        self.file.is_some()
    }

    /// Returns the start number that [`Self::begin_recording`] will use.
    pub fn get_next_start_number(&self) -> u64 {
        let last_number = (self.record_names.last()).map_or(0, |last| last.start_number);
        (last_number.max(self.mirrored_start_number)).saturating_add(1)
    }

    /// Durably replaces all earlier records.
    pub fn begin_recording(&mut self, record: ProgressRecord) -> Result<(), ConfigError> {
        self.create_record(record)
            .map_err(|error| ConfigError::from_io(&self.record_directory, error))
    }

    fn create_record(&mut self, mut record: ProgressRecord) -> io::Result<()> {
        create_private_directory(&self.record_directory)?;
        self.directory_id = read_directory_id(&self.record_directory)?;
        let start_number = self.get_next_start_number();
        let name = RecordName {
            start_number,
            rename_count: 0,
        };
        let path = name.get_path(&self.record_directory);
        let file = (File::options().write(true).create_new(true).mode(0o600)).open(&path)?;
        inherit_owner(&file, &self.record_directory)?;
        // Only its id is used. Without symbolic links, the file's id alone identifies the record.
        _ = symlink(
            start_number.to_string(),
            path.with_extension(LINK_EXTENSION),
        );
        create_anchor(&path, &path.with_extension(ANCHOR_EXTENSION))?;
        // A record that outlasts its link in a power loss would count as a copy.
        File::open(&self.record_directory)?.sync_all()?;
        record.version = RECORD_VERSION;
        record.record_file_id = read_record_id(&path, RECORD_VERSION)?;
        file.write_all_at(&record.encode(), 0)?;
        file.sync_all()?;
        // After a failed deletion, `record_stop` must not rename the previous record over this one.
        (self.record, self.file) = (Some((path, record)), Some(file));
        (self.is_original, self.start_number) = (true, start_number);
        for old_name in std::mem::replace(&mut self.record_names, vec![name]) {
            let old_path = old_name.get_path(&self.record_directory);
            _ = fs::remove_file(old_path.with_extension(LINK_EXTENSION));
            _ = fs::remove_file(old_path.with_extension(ANCHOR_EXTENSION));
            // A copy that `cp -al` has made shares the file, and would keep an original record of its older log.
            if fs::symlink_metadata(&old_path)?.nlink() > 1 {
                File::create(&old_path)?.sync_all()?;
            }
            fs::remove_file(old_path)?;
        }
        Ok(())
    }

    /// Records that the log is synced up to `end_offset`. It has no effect before [`Self::begin_recording`].
    pub fn record_offset(&mut self, end_offset: u64) -> Result<(), ConfigError> {
        self.needs_rename = true;
        // With an offset of 0 after a power loss, the record would cover an emptied log.
        let is_first = self
            .get_record()
            .is_some_and(|record| record.end_offset == 0);
        self.update_record(is_first, |record| record.end_offset = end_offset)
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

    pub fn update_record(
        &mut self,
        needs_sync: bool,
        change: impl FnOnce(&mut ProgressRecord),
    ) -> Result<(), ConfigError> {
        let (Some(file), Some((path, record))) = (&self.file, &mut self.record) else {
            return Ok(());
        };
        change(record);
        file.write_all_at(&record.encode(), 0)
            .and_then(|()| if needs_sync { file.sync_data() } else { Ok(()) })
            .map_err(|error| ConfigError::from_io(path, error))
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

    #[test]
    fn record_with_any_flipped_bit_is_ignored_and_one_of_version_3_is_read() {
        let mut record = ProgressRecord::new(ClusterId(1), 2, 3, StartSummary::default());
        let bytes = record.encode();
        assert_eq!(ProgressRecord::decode(bytes.clone()).unwrap().end_offset, 3);
        for bit_index in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(ProgressRecord::decode(damaged).is_none(), "{bit_index}");
        }
        record.version = 3;
        let decoded = ProgressRecord::decode(pavane_core::encode(&record));
        assert_eq!(decoded.unwrap().end_offset, 3);
    }

    #[test]
    fn later_record_of_release_0_4_0_outranks_a_renamed_one() {
        for (time, expected_offset) in [
            (SystemTime::now() + 3600 * RENAME_INTERVAL, 100),
            (SystemTime::UNIX_EPOCH, 200),
        ] {
            let temporary = tempfile::tempdir().unwrap();
            let load_progress =
                || Progress::load(temporary.path().to_owned(), ClusterId(1)).unwrap();
            let create_record = |end_offset| {
                ProgressRecord::new(ClusterId(1), 0, end_offset, StartSummary::default())
            };
            for _ in 0..2 {
                load_progress().begin_recording(create_record(200)).unwrap();
            }

            // That release sees no renamed record, and renames none.
            let mut progress = load_progress();
            progress.record_names.clear();
            progress.begin_recording(create_record(100)).unwrap();
            let record_id = read_record_id(&progress.record.as_ref().unwrap().0, 1).unwrap();
            let change_record = |record: &mut ProgressRecord| {
                (record.version, record.record_file_id) = (1, record_id)
            };
            progress.update_record(false, change_record).unwrap();
            let file = progress.file.take().unwrap();
            let added_bytes = pavane_core::encode(&(StartSummary::default(), 0_u64)).len() as u64;
            file.set_len(file.metadata().unwrap().len() - added_bytes)
                .unwrap();
            file.set_modified(time).unwrap();

            assert_eq!(
                load_progress().get_record().unwrap().end_offset,
                expected_offset
            );
        }
    }
}
