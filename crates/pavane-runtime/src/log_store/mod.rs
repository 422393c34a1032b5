//! The event loop's handle to the write-ahead log. Other threads make the calls that wait for the file system.

mod background_reader;
mod corrupt_files;
mod deferral;
mod file_systems;
mod log_disk;
mod read_ahead;
mod recovery;
mod salvage;
mod scrubber;
mod unhandled_damage;
mod writer_thread;

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use pavane_core::Node;
use pavane_wal::Writer;

use crate::NodeError;
use crate::config::DiskHistory;
use crate::network::Waker;
pub(crate) use corrupt_files::CorruptFileCleaner;
pub(crate) use deferral::Deferral;
pub(crate) use file_systems::may_share_file_system;
pub(crate) use recovery::recover_node;
pub(crate) use salvage::SALVAGE_TOKEN;
use writer_thread::{Append, Job, JobResult, WriterThread};
pub(crate) use writer_thread::{Completion, DirectoryStatus};

/// A job, with the index of the last entry of the group's log at its creation.
struct PendingJob {
    job: Job,
    last_index: u64,
    creation_time: Instant,
}

impl PendingJob {
    fn count_bytes(&self) -> usize {
        (self.job.append.as_ref()).map_or(0, |append| append.write.bytes.len())
    }
}

/// Appends one record at a time. Changes that the node makes during a sync form the next record,
/// which is group commit.
pub(crate) struct Storage {
    thread: WriterThread,
    pub reader: pavane_wal::Reader,
    /// The least offset that a backup has yet to read.
    pub pinned_offset: Option<u64>,
    /// The `retained_offset` of the last job with `deletes_files`.
    deleted_offset: Option<u64>,
    /// The `retained_offset` of the last job with `ends_damage`.
    damage_end_offset: u64,
    /// The offset from which a recovery finds no known damage after the last job that has started, and the last that has ended.
    pending_intact_offset: u64,
    intact_offset: u64,
    status: DirectoryStatus,
    has_unreplicated_data: bool,
    /// Whether no replica has this node's data, and [`Self::verify_only_copy`] has not run.
    has_unverified_only_copy: bool,
    /// The start of the job in progress.
    job_start: Option<Instant>,
    last_duration: Duration,
    /// The `last_index` of the job in progress.
    job_index: u64,
    deferral: Deferral,
    /// The records that `deferral` has delayed, oldest first.
    deferred_jobs: VecDeque<PendingJob>,
    /// The start of the current turn.
    now: Duration,
}

impl Storage {
    /// `has_only_copy` says that no replica has this node's data.
    pub fn spawn(
        writer: Writer,
        history: DiskHistory,
        has_only_copy: bool,
        deferral: Deferral,
        waker: Waker,
    ) -> io::Result<Self> {
        Ok(Self {
            reader: writer.create_reader(),
            pinned_offset: None,
            deleted_offset: None,
            damage_end_offset: 0,
            has_unverified_only_copy: has_only_copy,
            pending_intact_offset: 0,
            intact_offset: 0,
            status: DirectoryStatus::new(&history),
            has_unreplicated_data: history.has_unreplicated_data(),
            thread: WriterThread::spawn(writer, history, has_only_copy, waker)?,
            job_start: None,
            last_duration: Duration::ZERO,
            job_index: 0,
            deferral,
            deferred_jobs: VecDeque::new(),
            now: Duration::ZERO,
        })
    }

    /// Starts writing the changes of `node`, unless a record is in progress, or `may_defer` and the disk is congested.
    pub fn submit_changes(&mut self, node: &mut Node, may_defer: bool) {
        let progress = node
            .get_status()
            .get_follower_progress()
            .filter(|_| may_defer);
        self.deferral.record_progress(progress, self.now);
        if self.deferral.is_record_due(self.now)
            && let Some(pending) = self.create_job(node)
        {
            self.deferral.add_record(pending.count_bytes(), self.now);
            self.deferred_jobs.push_back(pending);
        }
        if self.job_start.is_some() || self.get_pause_end().is_some() {
            return;
        }
        let deferred = (self.deferred_jobs.pop_front())
            .inspect(|pending| self.deferral.remove_record(pending.count_bytes()));
        if let Some(pending) = deferred.or_else(|| self.create_job(node)) {
            (self.job_start, self.job_index) = (Some(Instant::now()), pending.last_index);
            if pending.job.ends_damage {
                self.damage_end_offset = pending.job.retained_offset;
            }
            self.pending_intact_offset = (self.pending_intact_offset.max(self.damage_end_offset))
                .max(pending.job.intact_checkpoint_offset.unwrap_or(0));
            self.thread.submit_job(pending.job);
        }
    }

    /// Returns the time at which [`Self::submit_changes`] stops deferring, if it defers now.
    pub fn get_pause_end(&self) -> Option<Duration> {
        self.deferral.get_pause_end(self.now)
    }

    /// Returns the size of the records that wait for a congested disk.
    pub fn get_deferred_bytes(&self) -> usize {
        self.deferral.get_queued_bytes()
    }

    fn create_job(&mut self, node: &mut Node) -> Option<PendingJob> {
        let is_voting = node.get_status().get_voting() == Some(true) && node.get_port().is_some();
        let is_joining =
            node.get_status().get_voting() == Some(false) && !self.has_unreplicated_data;
        // Read before `take_write`, so that they depend on synced records only.
        let retained_offset =
            (node.get_status().get_retained_offset()).min(self.pinned_offset.unwrap_or(u64::MAX));
        let checkpoint_offset = node.get_status().get_checkpoint_offset();
        let rewrite_offset = node.get_status().get_rewrite_offset();
        let ends_damage =
            self.damage_end_offset < rewrite_offset && retained_offset >= rewrite_offset;
        let intact_checkpoint_offset =
            (self.has_damage(node) && !ends_damage && node.get_status().can_skip_damaged_records())
                .then_some(checkpoint_offset);
        let deletes_files = ends_damage
            || node.get_status().is_space_low()
                && self.deleted_offset.replace(retained_offset) != Some(retained_offset);
        let append = node.take_write().map(|write| Append {
            payload_ranges: node.maintain_log().list_payload_ranges(write.offset),
            begins_segment: write.offset == rewrite_offset,
            write,
            checkpoint_offset,
            is_joining,
        });
        let changes_files = append.is_some() || deletes_files || intact_checkpoint_offset.is_some();
        (changes_files || is_voting && !self.status.has_voted).then(|| PendingJob {
            job: Job {
                append,
                retained_offset,
                deletes_files,
                ends_damage,
                intact_checkpoint_offset,
                is_voting,
            },
            last_index: node.get_status().get_log_progress().last_index,
            creation_time: Instant::now(),
        })
    }

    /// Whether the log has damage at which the next start would fail.
    pub fn has_damage(&self, node: &Node) -> bool {
        self.intact_offset < node.get_status().get_rewrite_offset()
    }

    /// Verifies the log of a stopping `node` once, for at most `timeout`, since only its memory can replace damaged records.
    /// Returns whether it has found damage that the next start would fail at.
    pub fn verify_only_copy(&mut self, node: &mut Node, timeout: Duration) -> bool {
        if !std::mem::take(&mut self.has_unverified_only_copy) {
            return false;
        }
        let had_damage = self.has_damage(node);
        node.maintain_log()
            .report_damage(scrubber::find_damage_end(self.reader.clone(), timeout));
        !had_damage && self.has_damage(node)
    }

    /// Tells `node` about the record that has been synced since the last call, if any.
    pub fn poll_completion(
        &mut self,
        node: &mut Node,
        now: Duration,
    ) -> Result<Option<Completion>, NodeError> {
        self.now = now;
        let result = self.thread.poll_result()?;
        Ok(result.and_then(|result| self.handle_result(node, result)))
    }

    /// Blocks until all changes of `node` are synced.
    pub fn sync_changes(&mut self, node: &mut Node) -> Result<(), NodeError> {
        loop {
            self.submit_changes(node, false);
            if !self.is_writing() {
                return Ok(());
            }
            let result = self.thread.wait_for_result()?;
            self.handle_result(node, result);
        }
    }

    fn handle_result(&mut self, node: &mut Node, result: JobResult) -> Option<Completion> {
        (self.job_start, self.status) = (None, result.status);
        self.intact_offset = self.pending_intact_offset;
        let completion = result.completion?;
        self.last_duration = completion.duration;
        (self.deferral).record_sync(
            self.job_index,
            completion.byte_count,
            completion.duration,
            self.now,
        );
        node.handle_synced(completion.end_offset);
        Some(completion)
    }

    /// Records that the node makes no further output. It does not wait for the record in progress.
    pub fn record_stop(&mut self) {
        self.thread.record_stop();
    }

    pub fn get_status(&self) -> &DirectoryStatus {
        &self.status
    }

    /// Returns the duration of the last sync, or the age of an unsynced record if that is longer.
    pub fn get_sync_delay(&self) -> Duration {
        let deferred_time = self
            .deferred_jobs
            .front()
            .map(|pending| pending.creation_time);
        let start = self.job_start.into_iter().chain(deferred_time).min();
        let elapsed = start.map(|start| start.elapsed());
        self.last_duration.max(elapsed.unwrap_or_default())
    }

    /// Returns the start of the write in progress.
    pub fn get_job_start(&self) -> Option<Instant> {
        self.job_start
    }

    pub fn is_writing(&self) -> bool {
        self.job_start.is_some() || !self.deferred_jobs.is_empty()
    }
}
