//! The threads that read, decrypt, encrypt and write for a loaded event loop (journal/io-threads.md).
//!
//! The loop keeps every decision and every connection, and lends single operations. Each thread starts
//! with its first batch, and no operation blocks.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use super::ConnectionId;
use crate::channel::{DetachedRead, DetachedWrite};
use crate::network::Waker;

/// The time over which the load of the event loop is measured.
const LOAD_WINDOW: Duration = Duration::from_millis(100);
/// A thread takes no further operation while it has this many batches or bytes.
const MAX_BATCH_COUNT: usize = 32;
const MAX_PENDING_BYTES: usize = 16 << 20;
const MAX_SCRATCH_BYTES: usize = 2 << 20;
/// From this many cores on, two threads write to clients.
const SECOND_WRITER_CORE_COUNT: usize = 4;

/// Selects a thread. The writes of a connection stay on one, which keeps their order.
#[derive(Clone, Copy)]
pub(super) enum Lane {
    Reads,
    /// These have deadlines, so they do not queue behind responses.
    PeerWrites,
    ClientWrites(ConnectionId),
}

#[derive(Default)]
pub(super) struct Batch {
    pub reads: Vec<(ConnectionId, DetachedRead)>,
    pub writes: Vec<(ConnectionId, DetachedWrite)>,
    pub byte_count: usize,
    /// Whether its end must wake the event loop, as an incomplete write does.
    pub needs_wakeup: bool,
}

#[derive(Default)]
struct Thread {
    sender: Option<Sender<Batch>>,
    /// The operations that have yet to be submitted.
    batch: Batch,
    pending_batch_count: usize,
    pending_bytes: usize,
}

/// A batch that has run, and the index of its thread.
type Completion = (usize, Batch);

pub(crate) struct IoThreads {
    /// The load from which small operations are detached, or `None` if none ever is.
    load_percent: Option<u32>,
    waker: Waker,
    threads: Vec<Thread>,
    completions: (Sender<Completion>, Receiver<Completion>),
    window_start: Duration,
    busy_time: Duration,
    /// The share of the last window in which the event loop ran.
    loop_load: f64,
    is_loaded: bool,
}

impl Batch {
    fn run_operations(&mut self, scratch: &mut Vec<u8>) {
        for (_, read) in &mut self.reads {
            read.run_read(scratch);
        }
        for (_, write) in &mut self.writes {
            self.needs_wakeup |= !write.run_write(scratch);
        }
        if scratch.capacity() > MAX_SCRATCH_BYTES {
            *scratch = Vec::new();
        }
    }
}

impl IoThreads {
    /// The threads cost CPU time, so only a node whose machine `has_spare_cores` uses them at half of `load_percent`.
    pub fn new(load_percent: u32, has_spare_cores: bool, waker: Waker) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let is_enabled = load_percent == 0 || (load_percent <= 100 && core_count > 1);
        let thread_count = 3 + usize::from(core_count >= SECOND_WRITER_CORE_COUNT);
        Self {
            load_percent: is_enabled.then(|| load_percent.div_ceil(1 + u32::from(has_spare_cores))),
            waker,
            threads: (0..thread_count).map(|_| Thread::default()).collect(),
            completions: channel(),
            window_start: Duration::ZERO,
            busy_time: Duration::ZERO,
            loop_load: 0.0,
            is_loaded: false,
        }
    }

    /// Counts a turn of the event loop that began at `now`.
    pub fn record_turn(&mut self, now: Duration, duration: Duration) {
        let elapsed = now - self.window_start;
        if elapsed >= LOAD_WINDOW {
            // The threads themselves lower the load, so they stay in use down to half the threshold.
            let factor = if self.is_loaded { 200 } else { 100 };
            self.is_loaded = (self.load_percent)
                .is_some_and(|percent| self.busy_time * factor >= elapsed * percent);
            self.loop_load = self.busy_time.div_duration_f64(elapsed);
            (self.window_start, self.busy_time) = (now, Duration::ZERO);
        }
        self.busy_time += duration;
    }

    /// Returns the recent share of the time in which the event loop ran.
    pub fn get_loop_load(&self) -> f64 {
        self.loop_load
    }

    /// Returns whether to detach operations, given whether they together cost more than waking a thread.
    pub(super) fn should_detach(&self, exceeds_wakeup: bool) -> bool {
        self.load_percent == Some(0) || (self.is_loaded && exceeds_wakeup)
    }

    /// Returns the next batch of `lane`, if its thread runs and has room for `byte_count`.
    pub(super) fn find_batch(&mut self, lane: Lane, byte_count: usize) -> Option<&mut Batch> {
        self.load_percent?;
        let (index, name) = match lane {
            Lane::Reads => (0, "reader"),
            Lane::PeerWrites => (1, "peer-writer"),
            Lane::ClientWrites(id) => (
                2 + id.key as usize % (self.threads.len() - 2),
                "client-writer",
            ),
        };
        if self.threads[index].sender.is_none() {
            self.threads[index].sender = Some(self.spawn_thread(index, name)?);
        }
        let thread = &mut self.threads[index];
        let total_bytes = thread.pending_bytes + thread.batch.byte_count + byte_count;
        (thread.pending_batch_count < MAX_BATCH_COUNT && total_bytes <= MAX_PENDING_BYTES)
            .then_some(&mut thread.batch)
    }

    #[cold]
    fn spawn_thread(&mut self, index: usize, name: &str) -> Option<Sender<Batch>> {
        let (sender, batches) = channel::<Batch>();
        let (completions, waker) = (self.completions.0.clone(), self.waker.clone());
        let run_batches = move || {
            let mut scratch = Vec::new();
            for mut batch in batches {
                batch.run_operations(&mut scratch);
                let needs_wakeup = batch.needs_wakeup;
                if completions.send((index, batch)).is_ok() && needs_wakeup {
                    waker.wake_loop();
                }
            }
        };
        // After a panic the event loop would wait for the batch forever.
        let run_or_abort = || {
            if std::panic::catch_unwind(std::panic::AssertUnwindSafe(run_batches)).is_err() {
                std::process::abort();
            }
        };
        if let Err(error) = std::thread::Builder::new()
            .name(name.to_owned())
            .spawn(run_or_abort)
        {
            tracing::warn!(%error, "cannot start the thread `{name}`; the event loop does all socket I/O");
            self.load_percent = None;
            return None;
        }
        Some(sender)
    }

    /// Passes the batches that have operations to their threads.
    pub(super) fn submit_batches(&mut self) {
        for thread in &mut self.threads {
            if let Some(sender) = &thread.sender
                && !(thread.batch.reads.is_empty() && thread.batch.writes.is_empty())
            {
                thread.pending_batch_count += 1;
                thread.pending_bytes += thread.batch.byte_count;
                let result = sender.send(std::mem::take(&mut thread.batch));
                result.expect("a thread runs until its queue is dropped");
            }
        }
    }

    pub(super) fn has_pending_batch(&self) -> bool {
        self.threads
            .iter()
            .any(|thread| thread.pending_batch_count > 0)
    }

    pub(super) fn take_completion(&mut self, should_wait: bool) -> Option<Batch> {
        let (index, batch) = match should_wait {
            _ if !self.has_pending_batch() => return None,
            true => self.completions.1.recv().ok()?,
            false => self.completions.1.try_recv().ok()?,
        };
        self.threads[index].pending_batch_count -= 1;
        self.threads[index].pending_bytes -= batch.byte_count;
        Some(batch)
    }
}
