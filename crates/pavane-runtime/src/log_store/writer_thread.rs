//! The thread that appends to the write-ahead log, and keeps the directory's progress record current.

use std::io;
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pavane_core::Write;
use pavane_wal::Writer;

use crate::NodeError;
use crate::config::{DiskHistory, PermitRequest};
use crate::network::Waker;

/// The interval at which an idle thread looks for deleted files and a due rename.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);

/// The state of the node's directory after the latest job.
pub(crate) struct DirectoryStatus {
    /// See [`DiskHistory::is_active`], and likewise for the next three.
    pub is_active: bool,
    pub is_exported: bool,
    pub is_incomplete: bool,
    pub permit_request: Option<PermitRequest>,
    /// See [`DiskHistory::get_unused_acceptance_time_ms`].
    pub acceptance_time_ms: Option<u64>,
    /// Whether that job has called [`DiskHistory::mark_voting`].
    pub(super) has_voted: bool,
}

impl DirectoryStatus {
    pub(super) fn new(history: &DiskHistory) -> Self {
        Self {
            is_active: history.is_active(),
            is_exported: history.is_exported(),
            is_incomplete: history.is_incomplete(),
            permit_request: history.get_permit_request(),
            acceptance_time_ms: history.get_unused_acceptance_time_ms(),
            has_voted: false,
        }
    }
}

pub(super) struct Append {
    pub write: Write,
    pub payload_ranges: Vec<Range<u64>>,
    pub checkpoint_offset: u64,
    pub begins_segment: bool,
    /// Whether the node is a replica that does not vote, and whose other roles store nothing.
    pub is_joining: bool,
}

pub(super) struct Job {
    pub append: Option<Append>,
    pub retained_offset: u64,
    /// Whether the files before `retained_offset` are deleted instead of recycled.
    pub deletes_files: bool,
    /// Whether those are all damaged ones, so that the job ends only once a recovery would skip them.
    pub ends_damage: bool,
    /// A checkpoint after all damage, which the job stores so that a recovery can start there.
    pub intact_checkpoint_offset: Option<u64>,
    /// Whether the log is then that of a voting replica.
    pub is_voting: bool,
}

/// A record that is on disk.
pub(crate) struct Completion {
    pub byte_count: usize,
    pub duration: Duration,
    pub(super) end_offset: u64,
}

pub(super) struct JobResult {
    pub completion: Option<Completion>,
    pub status: DirectoryStatus,
}

/// It is `None` once the node has stopped.
type SharedHistory = Arc<Mutex<Option<DiskHistory>>>;

fn lock_history(history: &SharedHistory) -> MutexGuard<'_, Option<DiskHistory>> {
    history.lock().unwrap_or_else(PoisonError::into_inner)
}

struct Worker {
    writer: Writer,
    history: SharedHistory,
    /// Whether no replica has this node's data. A log whose last sectors are lost looks like one with a torn
    /// write, so such a node syncs its progress record after each append (journal/entry-repair.md).
    has_only_copy: bool,
}

impl Worker {
    /// Returns the writer, whose lock on the directory must outlast the history.
    fn run_jobs(
        mut self,
        jobs: Receiver<Job>,
        send_result: impl Fn(Result<JobResult, NodeError>),
    ) -> Writer {
        loop {
            let received = match self.writer.get_end_offset() {
                0 => jobs.recv().map_err(RecvTimeoutError::from),
                _ => jobs.recv_timeout(IDLE_INTERVAL),
            };
            let result = match received {
                Ok(job) => self.run_job(job),
                Err(RecvTimeoutError::Timeout) => {
                    (self.writer.poll_failure().map(|()| None)).map_err(NodeError::from)
                }
                Err(RecvTimeoutError::Disconnected) => return self.writer,
            };
            let has_failed = result.is_err();
            result.transpose().into_iter().for_each(&send_result);
            if has_failed {
                return self.writer;
            }
            if let Some(history) = &mut *lock_history(&self.history) {
                history.poll_rename();
            }
        }
    }

    /// Returns `None` if the node has stopped meanwhile.
    fn run_job(&mut self, job: Job) -> Result<Option<JobResult>, NodeError> {
        let start = Instant::now();
        self.writer.delete_prefix(job.retained_offset);
        if job.deletes_files {
            self.writer.delete_free_segments();
        }
        if job.ends_damage {
            self.writer.wait_for_deletions()?;
        }
        if let Some(append) = &job.append {
            let Write { offset, bytes } = &append.write;
            if append.begins_segment {
                self.writer.close_segment();
            }
            self.writer.set_checkpoint(append.checkpoint_offset);
            self.writer
                .append_record(*offset, bytes, &append.payload_ranges)?;
        }
        if let Some(offset) = job.intact_checkpoint_offset {
            self.writer.store_checkpoint(offset)?;
        }
        let end_offset = self.writer.get_end_offset();
        let Some(history) = &mut *lock_history(&self.history) else {
            return Ok(None);
        };
        if let Some(append) = &job.append {
            history.record_sync(end_offset, append.is_joining)?;
            if self.has_only_copy {
                history.sync_progress_record()?;
            }
        }
        if job.is_voting {
            history.mark_voting()?;
        }
        Ok(Some(JobResult {
            completion: job.append.map(|append| Completion {
                byte_count: append.write.bytes.len(),
                duration: start.elapsed(),
                end_offset,
            }),
            status: DirectoryStatus {
                has_voted: job.is_voting,
                ..DirectoryStatus::new(history)
            },
        }))
    }
}

/// The caller submits a job only after the result of the previous one, which bounds both queues.
pub(super) struct WriterThread {
    jobs: Option<Sender<Job>>,
    results: Receiver<Result<JobResult, NodeError>>,
    history: SharedHistory,
    handle: Option<JoinHandle<Writer>>,
}

impl WriterThread {
    pub fn spawn(
        writer: Writer,
        history: DiskHistory,
        has_only_copy: bool,
        waker: Waker,
    ) -> io::Result<Self> {
        let history = Arc::new(Mutex::new(Some(history)));
        let worker = Worker {
            writer,
            history: history.clone(),
            has_only_copy,
        };
        let (jobs, job_receiver) = mpsc::channel();
        let (result_sender, results) = mpsc::channel();
        let send_result = move |result| {
            _ = result_sender.send(result);
            waker.wake_loop();
        };
        let handle = (thread::Builder::new().name("wal-writer".to_owned()))
            .spawn(move || worker.run_jobs(job_receiver, send_result))?;
        Ok(Self {
            jobs: Some(jobs),
            results,
            history,
            handle: Some(handle),
        })
    }

    /// If the thread has ended, the next poll reports it.
    pub fn submit_job(&self, job: Job) {
        _ = self.jobs.as_ref().expect("set until drop").send(job);
    }

    pub fn poll_result(&self) -> Result<Option<JobResult>, NodeError> {
        match self.results.try_recv() {
            Err(TryRecvError::Disconnected) => Err(NodeError::Panicked),
            received => received.ok().transpose(),
        }
    }

    pub fn wait_for_result(&self) -> Result<JobResult, NodeError> {
        self.results.recv().map_err(|_| NodeError::Panicked)?
    }

    /// See [`DiskHistory::record_stop`].
    pub fn record_stop(&self) {
        if let Some(mut history) = lock_history(&self.history).take() {
            history.record_stop();
        }
    }
}

impl Drop for WriterThread {
    /// Waits for the record in progress, and releases the data directory.
    fn drop(&mut self) {
        self.record_stop();
        self.jobs = None;
        _ = self.handle.take().map(JoinHandle::join);
    }
}
