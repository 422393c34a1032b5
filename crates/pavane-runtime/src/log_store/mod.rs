//! The event loop's handle to the write-ahead log. Other threads make the calls that wait for the file system.

mod background_reader;
mod log_disk;
mod read_ahead;
mod recovery;
mod salvage;
mod scrubber;
mod unhandled_damage;
mod writer_thread;

use std::io;
use std::time::{Duration, Instant};

use pavane_core::Node;
use pavane_wal::Writer;

use crate::NodeError;
use crate::config::DiskHistory;
use crate::network::Waker;
pub(crate) use recovery::recover_node;
use writer_thread::{Append, Job, JobResult, WriterThread};
pub(crate) use writer_thread::{Completion, DirectoryStatus};

/// Appends one record at a time. Changes that the node makes during a sync form the next record,
/// which is group commit.
pub(crate) struct Storage {
    thread: WriterThread,
    pub reader: pavane_wal::Reader,
    /// The least offset that a backup has yet to read.
    pub pinned_offset: Option<u64>,
    status: DirectoryStatus,
    has_unreplicated_data: bool,
    /// The start of the job in progress.
    job_start: Option<Instant>,
    last_duration: Duration,
}

impl Storage {
    /// `has_only_copy` says that no replica has this node's data.
    pub fn spawn(
        writer: Writer,
        history: DiskHistory,
        has_only_copy: bool,
        waker: Waker,
    ) -> io::Result<Self> {
        Ok(Self {
            reader: writer.create_reader(),
            pinned_offset: None,
            status: DirectoryStatus::new(&history),
            has_unreplicated_data: history.has_unreplicated_data(),
            thread: WriterThread::spawn(writer, history, has_only_copy, waker)?,
            job_start: None,
            last_duration: Duration::ZERO,
        })
    }

    /// Starts writing the changes of `node`, unless a record is in progress.
    pub fn submit_changes(&mut self, node: &mut Node) {
        if self.is_writing() {
            return;
        }
        let is_voting = node.get_voting() == Some(true) && node.get_port().is_some();
        let is_joining = node.get_voting() == Some(false) && !self.has_unreplicated_data;
        // Read before `take_write`, so that they depend on synced records only.
        let retained_offset =
            (node.get_retained_offset()).min(self.pinned_offset.unwrap_or(u64::MAX));
        let checkpoint_offset = node.get_checkpoint_offset();
        let append = node.take_write().map(|write| Append {
            payload_ranges: node.list_payload_ranges(write.offset),
            write,
            retained_offset,
            checkpoint_offset,
            is_joining,
        });
        if append.is_some() || is_voting && !self.status.has_voted {
            self.job_start = Some(Instant::now());
            self.thread.submit_job(Job { append, is_voting });
        }
    }

    /// Tells `node` about the record that has been synced since the last call, if any.
    pub fn poll_completion(&mut self, node: &mut Node) -> Result<Option<Completion>, NodeError> {
        let result = self.thread.poll_result()?;
        Ok(result.and_then(|result| self.handle_result(node, result)))
    }

    /// Blocks until all changes of `node` are synced.
    pub fn sync_changes(&mut self, node: &mut Node) -> Result<(), NodeError> {
        loop {
            self.submit_changes(node);
            if !self.is_writing() {
                return Ok(());
            }
            let result = self.thread.wait_for_result()?;
            self.handle_result(node, result);
        }
    }

    fn handle_result(&mut self, node: &mut Node, result: JobResult) -> Option<Completion> {
        (self.job_start, self.status) = (None, result.status);
        let completion = result.completion?;
        self.last_duration = completion.duration;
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

    /// Returns the duration of the last sync, or of the one in progress if that is longer.
    pub fn get_sync_delay(&self) -> Duration {
        let elapsed = self.job_start.map(|start| start.elapsed());
        self.last_duration.max(elapsed.unwrap_or_default())
    }

    pub fn is_writing(&self) -> bool {
        self.job_start.is_some()
    }
}
