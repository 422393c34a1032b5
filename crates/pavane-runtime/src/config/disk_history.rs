//! What a node knows about its disk beyond the contents of the write-ahead log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use pavane_core::Recovery;
use serde::{Deserialize, Serialize};

use super::empty_log::EmptyLogEvidence;
use super::former_address::Announcer;
use super::markers;
use super::progress::{Progress, RestoreTimes};
use super::{
    ClusterDirectory, ConfigError, Manifest, NodeEntry, StorageMarker, write_file_atomically,
};

/// Each start rewrites this file. A copy of it has another change time.
pub(super) const START_FILE: &str = "start";
/// Exists from a replica's start with an empty or outdated log until it votes.
const INCOMPLETE_FILE: &str = "incomplete";
const LOST_LOG_FILE: &str = "lost-log.json";
const LOST_LOG_VERSION: u32 = 1;

/// Describes the last log that a replica has set aside as corrupt.
#[derive(Serialize, Deserialize)]
struct LostLog {
    /// See [`Recovery::lost_log_end`].
    end: (u64, u64),
    /// `end` covers all acknowledged entries only while this equals [`Progress::hash_record`].
    record_hash: u64,
}

/// The markers of one node.
pub(crate) struct DiskHistory {
    directory: ClusterDirectory,
    node: NodeEntry,
    /// The marker of this start, and the one on disk.
    marker: StorageMarker,
    saved_marker: Option<StorageMarker>,
    /// Whether an empty log is a lost one.
    expects_data: bool,
    empty_log: Option<EmptyLogEvidence>,
    accepts_loss: bool,
    is_copy: bool,
    is_incomplete: bool,
    is_replicated: bool,
    has_unreplicated_data: bool,
    progress: Progress,
    restore_times: RestoreTimes,
    /// Whether this is the first start after `restore` or `accept-loss`.
    is_restored: bool,
    /// Whether the manifest lists the node, or its group if it has a replicated role, as bootstrapped.
    is_bootstrap_recorded: bool,
    /// Whether this restored replica has yet to vote. Until then, the directory that the restore has
    /// replaced remains the current one, and the restore applies to each start.
    is_restore_pending: bool,
    announcer: Option<Announcer>,
    /// See [`Recovery::lost_log_end`].
    lost_log_end: Option<(u64, u64)>,
}

fn read_start_stamp(path: &Path) -> Option<u64> {
    let metadata = fs::metadata(path).ok()?;
    Some(Recovery::derive_id(&(
        metadata.ino(),
        metadata.ctime(),
        metadata.ctime_nsec(),
    )))
}

/// It needs no sync: a lost write only makes the directory count as a copy.
fn write_start_file(path: &Path) -> io::Result<()> {
    let mut options = File::options();
    let options = options.write(true).create(true).truncate(true).mode(0o600);
    options
        .open(path)?
        .write_all(get_unix_time_ms().to_string().as_bytes())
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

pub(super) fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis() as u64
}

impl DiskHistory {
    /// `empty_log` is given if `node` has durable state, and no replicated role.
    pub fn load(
        directory: &ClusterDirectory,
        node: &NodeEntry,
        manifest: &Manifest,
        is_replicated: bool,
        has_unreplicated_data: bool,
        empty_log: Option<EmptyLogEvidence>,
    ) -> Result<Self, ConfigError> {
        let cluster_id = manifest.cluster_id;
        directory.verify_owner(&node.name, cluster_id)?;
        let load_marker = |name: &str| {
            let marker = directory.load_storage_marker(name)?;
            Ok(marker.filter(|marker| marker.cluster_id == cluster_id))
        };
        let saved_marker = load_marker(&node.name)?;
        let mut expects_data = saved_marker.is_some()
            || is_replicated && manifest.is_bootstrapped(node)
            || empty_log.as_ref().is_some_and(|log| log.expects_data);
        // A disk or a backup that was exchanged between machines has the markers of other replicas.
        for replica in manifest
            .nodes
            .iter()
            .filter(|other| is_replicated && node.is_same_group(other))
        {
            expects_data = expects_data
                || load_marker(&replica.name)?.is_some_and(|marker| marker.has_voted)
                || directory.load_restore_marker(&replica.name)?.is_some();
        }

        let restore = directory.load_restore_marker(&node.name)?;
        // A manifest of release 0.4.0 lists no node of a group without a log.
        expects_data |= empty_log.is_some()
            && node.group.is_some()
            && restore.is_some_and(|restore| !restore.accepts_loss && !restore.is_unwritten);
        let restore = restore.unwrap_or_default();
        let last_restore_time_ms = saved_marker.map_or(0, |marker| marker.restore_time_ms);
        let mut progress = Progress::load(directory, node, cluster_id)?;
        let mut restore_times = progress.get_restore_times();
        let is_restored = restore.applies_to(node)
            && restore.time_ms > last_restore_time_ms.max(restore_times.marker_time_ms);
        restore_times.marker_time_ms = restore.time_ms;
        if is_restored {
            restore_times.operator_time_ms = restore.time_ms;
        }
        let accepts_loss = restore.accepts_loss && is_restored;
        let node_directory = directory.get_node_directory(&node.name);
        let start_stamp = read_start_stamp(&node_directory.join(START_FILE));
        let is_copy = start_stamp != saved_marker.and_then(|marker| marker.start_stamp);
        if !is_copy && !is_restored {
            progress.ignore_record_before_restore(restore.time_ms);
        }
        let is_replica = is_replicated && node.group.is_some();
        expects_data &= !(is_restored && restore.is_unwritten && !is_replica);
        // Without a readable file, the replica only counts as a lost disk.
        let lost_log_end = markers::load_marker::<LostLog>(&node_directory.join(LOST_LOG_FILE))
            .unwrap_or_default()
            .filter(|log| Some(log.record_hash) == progress.hash_record())
            .map(|log| log.end);
        Ok(Self {
            announcer: Announcer::spawn(directory, node, manifest)?,
            is_restore_pending: is_restored && !accepts_loss && is_replicated,
            directory: directory.clone(),
            node: node.clone(),
            marker: StorageMarker {
                cluster_id,
                restore_time_ms: restore.time_ms.max(last_restore_time_ms),
                start_stamp: None,
                has_voted: saved_marker.is_some_and(|marker| marker.has_voted),
                max_start_time_ms: saved_marker.map_or(0, |marker| marker.max_start_time_ms),
            },
            lost_log_end,
            saved_marker,
            expects_data,
            empty_log,
            accepts_loss,
            is_copy,
            is_incomplete: node_directory.join(INCOMPLETE_FILE).exists(),
            is_replicated,
            has_unreplicated_data,
            progress,
            restore_times,
            is_restored,
            is_bootstrap_recorded: manifest.bootstrapped_groups.contains(node.get_group_name()),
        })
    }

    fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory
            .get_node_directory(&self.node.name)
            .join(file_name)
    }

    /// Records a start in the locked directory. One that was emptied or is a copy counts as restored now.
    pub fn record_start(&mut self, end_offset: u64) -> Result<Recovery, ConfigError> {
        if let Some(announcer) = &mut self.announcer {
            announcer.save_certificates()?;
        }
        let now_ms = get_unix_time_ms();
        self.marker.max_start_time_ms = now_ms.max(self.marker.max_start_time_ms);
        let is_log_empty = end_offset == 0;
        // The log syncs only its last segments, and a tool such as `rsync` syncs nothing.
        if !is_log_empty && (self.is_copy || self.saved_marker.is_none()) {
            let path = self.get_path(".");
            sync_files(&path).map_err(|error| ConfigError::from_io(&path, error))?;
        }
        self.is_restore_pending &= !is_log_empty;
        let has_lost_disk = match is_log_empty {
            true => self.expects_data,
            false => !self.is_restored && !self.progress.is_current(end_offset),
        };
        if let Some(empty_log) = self.empty_log.as_ref().filter(|_| is_log_empty) {
            empty_log.record_start(has_lost_disk && !self.accepts_loss)?;
        }
        // An acceptance keeps its time, by which a protocol recognizes one that it has used.
        let mut restore_time_ms = self.marker.restore_time_ms;
        if (has_lost_disk || self.is_copy) && !self.accepts_loss {
            restore_time_ms = get_unix_time_ms().max(restore_time_ms);
        }
        // A replica usually just rejoins its group, and a stored time of a wrong clock would block each restore.
        if self.node.group.is_none() {
            self.marker.restore_time_ms = restore_time_ms;
        }
        // A replica that began this log on a lost disk records nothing until it votes, in later starts too.
        let is_still_joining = !is_log_empty
            && self.is_incomplete
            && self.progress.lacks_lineage()
            && self.is_replicated
            && !self.is_restored;
        if !has_lost_disk
            && !is_still_joining
            && !self.is_restore_pending
            && (!is_log_empty || self.is_replicated)
        {
            self.begin_recording(end_offset)?;
        }
        // `backup` cannot ask a paused node for its status.
        let has_only_copy =
            self.has_unreplicated_data || self.is_replicated && self.node.group.is_none();
        let is_data_lost = has_lost_disk && has_only_copy && !self.accepts_loss;
        (self.directory).record_data_loss(&self.node.name, is_data_lost)?;
        // A later start could take the directory for current: one without a lineage by the placement
        // record of this start, and that of a replica by the entries that it copies without voting.
        let needs_mark = match self.progress.lacks_lineage() {
            true => !is_log_empty,
            false => self.is_replicated && !self.has_unreplicated_data,
        };
        if has_lost_disk && needs_mark {
            self.progress.mark_outdated()?;
        }
        if !is_log_empty {
            self.mark_stored()?;
            if self.empty_log.is_some() {
                self.record_bootstrap();
            }
        }
        if (is_log_empty || has_lost_disk) && self.node.group.is_some() {
            write_file_atomically(&self.get_path(INCOMPLETE_FILE), &[], 0o600)?;
            self.is_incomplete = true;
        }
        Ok(Recovery {
            id: Default::default(),
            generation: self.node.generation,
            // A restore discards the counters that an earlier start has derived from a clock that was ahead.
            start_time_ms: if self.is_restored {
                self.marker.max_start_time_ms
            } else {
                now_ms
            },
            lost_log_end: self.lost_log_end,
            has_lost_disk,
            operator_time_ms: self.restore_times.operator_time_ms,
            restore_time_ms,
            accepts_loss: self.accepts_loss,
        })
    }

    /// Declares this directory the current one. A restore marker in any other one no longer applies.
    fn begin_recording(&mut self, end_offset: u64) -> Result<(), ConfigError> {
        let time_ms = self
            .directory
            .load_latest_restore_time_ms(&self.node.name)?;
        self.marker.restore_time_ms = time_ms.max(self.marker.restore_time_ms);
        self.progress
            .begin_recording(end_offset, self.restore_times)
    }

    /// See [`pavane_core::NodeKind::has_unreplicated_data`].
    pub fn has_unreplicated_data(&self) -> bool {
        self.has_unreplicated_data
    }

    /// Returns whether the node has durable state, and a synced record in its log.
    pub fn has_stored_data(&self) -> bool {
        (self.is_replicated || self.empty_log.is_some())
            && (self.marker.start_stamp.is_some() || self.is_restore_pending)
    }

    /// Returns whether a log that ends at `end_offset` has every entry that this replica has acknowledged.
    pub fn is_current(&self, end_offset: u64) -> bool {
        !self.is_incomplete && self.progress.is_current(end_offset)
    }

    /// Makes `end` the [`Recovery::lost_log_end`] of this start, and of each later one until the replica votes.
    pub fn save_lost_log_end(&mut self, end: (u64, u64)) -> Result<(), ConfigError> {
        self.lost_log_end = Some(end);
        self.progress.hash_record().map_or(Ok(()), |record_hash| {
            let path = self.get_path(LOST_LOG_FILE);
            markers::save_marker(&path, LOST_LOG_VERSION, LostLog { end, record_hash })
        })
    }

    /// Returns whether this replica has not voted since a start with an empty or outdated log, whose loss
    /// is not accepted.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete && !self.accepts_loss
    }

    /// Returns whether the node has returned without its data to a directory that it had left behind.
    pub fn is_left_behind(&self) -> bool {
        let min_generation = self.node.min_data_generation;
        !self.is_restored
            && min_generation > self.node.data_move_generation
            && (self.progress.get_directory_generation())
                .is_some_and(|generation| generation < min_generation)
    }

    /// Records that the log is synced up to `end_offset`. Call it before an output depends on that.
    /// While a replica with a lost disk `is_joining`, its previous directory remains the current one.
    pub fn record_sync(&mut self, end_offset: u64, is_joining: bool) -> Result<(), ConfigError> {
        self.is_restore_pending &= is_joining;
        if !is_joining && !self.progress.is_recording() {
            self.begin_recording(end_offset)?;
        }
        if self.empty_log.is_some() {
            self.record_bootstrap();
        }
        self.progress.record_offset(end_offset)?;
        self.mark_stored()
    }

    /// Call it in each turn of the event loop.
    pub fn poll_rename(&mut self) {
        self.progress.poll_rename();
    }

    /// Records that the node makes no further output.
    pub fn record_stop(&mut self) {
        self.progress.record_stop();
    }

    /// It uses a thread, because a command may hold the manifest's lock for long. The next start
    /// repeats a failed attempt.
    fn record_bootstrap(&mut self) {
        if std::mem::replace(&mut self.is_bootstrap_recorded, true) {
            return;
        }
        let (directory, cluster_id) = (self.directory.clone(), self.marker.cluster_id);
        let names = match self.is_replicated {
            true => [self.node.get_group_name().clone()].into(),
            false => [self.node.name.clone()].into(),
        };
        std::thread::spawn(move || {
            if let Err(error) = directory.record_bootstrap(cluster_id, &names) {
                tracing::warn!(%error, "cannot record the bootstrap in the manifest");
            }
        });
    }

    fn mark_stored(&mut self) -> Result<(), ConfigError> {
        if self.is_restore_pending {
            return Ok(());
        }
        if self.marker.start_stamp.is_none() {
            let path = self.get_path(START_FILE);
            write_start_file(&path).map_err(|error| ConfigError::from_io(&path, error))?;
            self.marker.start_stamp = read_start_stamp(&path);
        }
        if self.saved_marker != Some(self.marker) {
            self.directory
                .save_storage_marker(&self.node.name, self.marker)?;
            self.saved_marker = Some(self.marker);
        }
        Ok(())
    }

    /// Records that the synced log is that of a voting replica.
    pub fn mark_voting(&mut self) -> Result<(), ConfigError> {
        if std::mem::take(&mut self.is_incomplete) {
            let path = self.get_path(INCOMPLETE_FILE);
            (fs::remove_file(&path))
                .and_then(|()| File::open(self.get_path("."))?.sync_all())
                .map_err(|error| ConfigError::from_io(&path, error))?;
        }
        self.marker.has_voted = true;
        self.record_bootstrap();
        self.mark_stored()
    }
}

impl ClusterDirectory {
    /// Returns whether the directory of the node called `name` shows that it has lost the log of which
    /// its storage marker, `marker`, is the record. For `is_recorded`, see [`Self::has_recorded_log`].
    pub fn has_lost_log(&self, name: &str, marker: &StorageMarker, is_recorded: bool) -> bool {
        let has_file = |file_name| self.get_node_directory(name).join(file_name).exists();
        if marker.has_voted {
            return has_file(INCOMPLETE_FILE);
        }
        // An operator may have accepted the empty directory, or restored it, since the node last stored data.
        let restore = self.load_restore_marker(name).ok().flatten();
        let is_accepted = restore.is_some_and(|restore| restore.time_ms > marker.restore_time_ms);
        // A replica that starts on a lost disk records nothing until it votes. Release 0.3.0, whose markers
        // have no start time, never records.
        let is_joining = has_file(INCOMPLETE_FILE) && !is_recorded && marker.max_start_time_ms > 0;
        (marker.start_stamp.is_some() && !has_file(START_FILE) || is_joining) && !is_accepted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{RestoreMarker, Topology};

    fn create_cluster(path: &Path) -> (ClusterDirectory, Manifest) {
        let directory = ClusterDirectory::new(path);
        let topology = Topology::parse("[[group]]\nkind = 'a'\nreplicas = 3", "a.toml".as_ref());
        let manifest = directory.apply_topology(&topology.unwrap()).unwrap();
        fs::create_dir_all(directory.get_node_directory(&manifest.nodes[0].name)).unwrap();
        (directory, manifest)
    }

    #[test]
    fn start_after_a_restore_has_the_latest_time_of_all_starts() {
        let temporary = tempfile::tempdir().unwrap();
        let (directory, manifest) = create_cluster(temporary.path());
        let node = &manifest.nodes[0];
        let load_history =
            || DiskHistory::load(&directory, node, &manifest, true, false, None).unwrap();
        let future_ms = 2 * get_unix_time_ms();
        let mut history = load_history();
        history.marker.max_start_time_ms = future_ms;
        history.record_start(100).unwrap();
        drop(history);
        assert!(load_history().record_start(100).unwrap().start_time_ms < future_ms);

        let restore = RestoreMarker {
            time_ms: get_unix_time_ms(),
            ..RestoreMarker::default()
        };
        directory.save_restore_marker(&node.name, restore).unwrap();
        assert_eq!(
            load_history().record_start(100).unwrap().start_time_ms,
            future_ms
        );
    }

    #[test]
    fn end_of_a_lost_log_applies_to_each_start_until_the_replica_votes() {
        let temporary = tempfile::tempdir().unwrap();
        let (directory, manifest) = create_cluster(temporary.path());
        let load_history = |manifest: &Manifest| {
            DiskHistory::load(&directory, &manifest.nodes[0], manifest, true, false, None).unwrap()
        };
        let run_node = |start_offset, is_joining| {
            let mut history = load_history(&manifest);
            let recovery = history.record_start(start_offset).unwrap();
            history.record_sync(start_offset + 100, is_joining).unwrap();
            recovery.lost_log_end
        };
        assert_eq!(run_node(0, false), None);
        load_history(&manifest).save_lost_log_end((1, 5)).unwrap();
        assert_eq!(run_node(0, true), Some((1, 5)));

        let mut moved_manifest = manifest.clone();
        moved_manifest.nodes[0].generation += 1;
        assert_eq!(load_history(&moved_manifest).lost_log_end, None);

        assert_eq!(run_node(100, false), Some((1, 5)));
        // The directory is emptied or rolled back, except for the stored end.
        assert_eq!(run_node(0, true), None);
        assert_eq!(run_node(100, true), None);
    }

    #[test]
    fn current_directory_outlasts_starts_on_an_outdated_copy_that_grows() {
        let temporary = tempfile::tempdir().unwrap();
        let (directory, manifest) = create_cluster(temporary.path());
        let node = &manifest.nodes[0];
        let path = directory.get_node_directory(&node.name);
        let [copy_path, current_path] = ["copy", "current"].map(|name| temporary.path().join(name));
        // Returns whether the disk is lost. Such a replica appends without voting.
        let run_node = |start_offset, end_offset| {
            let mut history =
                DiskHistory::load(&directory, node, &manifest, true, false, None).unwrap();
            let has_lost_disk = history.record_start(start_offset).unwrap().has_lost_disk;
            history.record_sync(end_offset, has_lost_disk).unwrap();
            has_lost_disk
        };
        assert!(!run_node(0, 100));
        fs::create_dir(&copy_path).unwrap();
        fs::copy(path.join("lineage.json"), copy_path.join("lineage.json")).unwrap();
        assert!(!run_node(100, 200));

        fs::rename(&path, &current_path).unwrap();
        fs::rename(&copy_path, &path).unwrap();
        assert!(run_node(100, 300));
        assert!(run_node(300, 400));
        fs::remove_dir_all(&path).unwrap();
        fs::rename(&current_path, &path).unwrap();
        assert!(!run_node(200, 300));
    }

    #[test]
    fn directory_that_a_release_without_progress_records_has_restored_is_current() {
        for (restore_age_ms, is_restarted, expects_loss) in [
            (-1000, true, false),
            (-1000, false, true),
            (1000, true, true),
        ] {
            let time_ms = get_unix_time_ms();
            let temporary = tempfile::tempdir().unwrap();
            let (directory, manifest) = create_cluster(temporary.path());
            let node = &manifest.nodes[0];
            let load_history =
                || DiskHistory::load(&directory, node, &manifest, true, false, None).unwrap();
            let mut history = load_history();
            history.record_start(0).unwrap();
            history.record_sync(200, false).unwrap();
            let (start_path, mut marker) = (history.get_path(START_FILE), history.marker);
            fs::remove_file(history.get_path("lineage.json")).unwrap();
            drop(history);

            // Release 0.3.0 restores a backup, and starts.
            let time_ms = if restore_age_ms < 0 {
                get_unix_time_ms()
            } else {
                time_ms
            };
            let restore = RestoreMarker {
                time_ms: time_ms.wrapping_sub_signed(restore_age_ms),
                ..RestoreMarker::default()
            };
            directory.save_restore_marker(&node.name, restore).unwrap();
            marker.restore_time_ms = restore.time_ms;
            marker.start_stamp = read_start_stamp(&start_path).filter(|_| is_restarted);
            directory.save_storage_marker(&node.name, marker).unwrap();

            let recovery = load_history().record_start(100).unwrap();
            assert_eq!(recovery.has_lost_disk, expects_loss);
        }
    }

    #[test]
    #[ignore = "needs root"]
    fn copied_files_outlast_a_power_loss_after_the_start_as_root() {
        let temporary = tempfile::tempdir().unwrap();
        let run_script = |script| {
            let mut command = std::process::Command::new("sh");
            let output = command
                .args(["-ec", script])
                .current_dir(&temporary)
                .output()
                .unwrap();
            assert!(output.status.success(), "{output:?}");
            output.stdout
        };
        run_script("mkdir disk; mkfs.ext4 -q image 8M; mount -o loop image disk");
        let (directory, manifest) = create_cluster(&temporary.path().join("disk/data"));
        run_script("mkdir -p disk/data/nodes/a-0-0; echo copied > disk/data/nodes/a-0-0/segment");
        let history =
            DiskHistory::load(&directory, &manifest.nodes[0], &manifest, true, false, None);
        history.unwrap().record_start(100).unwrap();
        let segment = run_script(
            "cp image crashed; umount disk; mount -o loop crashed disk; cat disk/data/nodes/a-0-0/segment || true; umount disk",
        );
        assert_eq!(segment, b"copied\n");
    }
}
