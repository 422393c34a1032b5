//! A second thread, which encrypts and writes a loaded node's output to its clients.
//!
//! Those writes are the largest part of a gateway's turn (journal/gateway-turns.md). The thread
//! starts with its first write. Writes to peers stay on the event loop, because they have deadlines.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use bytes::Bytes;

use super::{ConnectionId, Connections, Protocol, find_slot};
use crate::channel::DetachedWrite;
use crate::network::Waker;
use crate::wire::{Packet, encode_packet, encode_packet_start};

/// The time over which the load of the event loop is measured.
const LOAD_WINDOW: Duration = Duration::from_millis(100);
/// Fewer writes in one flush do not pay for waking the thread.
const MIN_WRITE_COUNT: usize = 8;
/// A write of this size does so by itself, at any load.
const LARGE_WRITE_BYTES: usize = 256 << 10;
/// The thread takes no further write while it has this many batches or bytes.
const MAX_BATCH_COUNT: usize = 64;
const MAX_PENDING_BYTES: usize = 16 << 20;
/// The bounds of the buffers that are kept for reuse.
const MAX_BUFFER_COUNT: usize = 256;
const MAX_BUFFER_BYTES: usize = 64 << 10;
const MAX_CIPHERTEXT_BYTES: usize = 2 << 20;
/// The longest wait of the event loop while a batch is pending. Only an incomplete write wakes it.
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_millis(2);

type Writes = Vec<(ConnectionId, DetachedWrite)>;

#[derive(Default)]
struct Batch {
    writes: Writes,
    byte_count: usize,
    /// Whether the event loop waits for this batch.
    needs_wakeup: bool,
}

pub(crate) struct Writer {
    /// `Settings::writer_thread_load_percent`, or `None` if the thread is never used.
    load_percent: Option<u32>,
    waker: Waker,
    queues: Option<(Sender<Batch>, Receiver<Batch>)>,
    window_start: Duration,
    busy_time: Duration,
    is_loaded: bool,
    /// Whether the current flush passes writes of any size to the thread.
    takes_small_writes: bool,
    /// The writes of the current flush.
    batch: Batch,
    pending_batch_count: usize,
    pending_bytes: usize,
    buffers: Vec<Vec<u8>>,
}

fn run_batches(batches: Receiver<Batch>, completions: &Sender<Batch>, waker: &Waker) {
    let mut ciphertext = Vec::new();
    for mut batch in batches {
        let mut needs_wakeup = batch.needs_wakeup;
        for (_, write) in &mut batch.writes {
            needs_wakeup |= !write.run_write(&mut ciphertext);
        }
        if completions.send(batch).is_ok() && needs_wakeup {
            waker.wake_loop();
        }
        if ciphertext.capacity() > MAX_CIPHERTEXT_BYTES {
            ciphertext = Vec::new();
        }
    }
}

impl Writer {
    pub fn new(load_percent: u32, waker: Waker) -> Self {
        let has_second_core =
            std::thread::available_parallelism().is_ok_and(|count| count.get() > 1);
        let is_enabled = load_percent == 0 || (load_percent <= 100 && has_second_core);
        Self {
            load_percent: is_enabled.then_some(load_percent),
            waker,
            queues: None,
            window_start: Duration::ZERO,
            busy_time: Duration::ZERO,
            is_loaded: false,
            takes_small_writes: false,
            batch: Batch::default(),
            pending_batch_count: 0,
            pending_bytes: 0,
            buffers: Vec::new(),
        }
    }

    /// Counts a turn of the event loop that began at `now`.
    pub fn record_turn(&mut self, now: Duration, duration: Duration) {
        let elapsed = now - self.window_start;
        if elapsed >= LOAD_WINDOW {
            // The thread itself lowers the load, so it stays in use down to half the threshold.
            let factor = if self.is_loaded { 200 } else { 100 };
            self.is_loaded = (self.load_percent)
                .is_some_and(|percent| self.busy_time * factor >= elapsed * percent);
            (self.window_start, self.busy_time) = (now, Duration::ZERO);
            if !self.is_loaded {
                self.buffers.clear();
            }
        }
        self.busy_time += duration;
    }

    pub(super) fn begin_flush(&mut self, connection_count: usize) {
        self.takes_small_writes =
            self.load_percent == Some(0) || (self.is_loaded && connection_count >= MIN_WRITE_COUNT);
    }

    /// Returns whether the thread runs.
    fn start_thread(&mut self) -> bool {
        if self.queues.is_none() && self.load_percent.is_some() {
            let ((sender, batches), (completions, receiver)) = (channel(), channel());
            let (builder, waker) = (std::thread::Builder::new(), self.waker.clone());
            match (builder.name("writer".to_owned()))
                .spawn(move || run_batches(batches, &completions, &waker))
            {
                Ok(_) => self.queues = Some((sender, receiver)),
                Err(error) => {
                    tracing::warn!(%error, "cannot start the writer thread; the event loop writes all output");
                    self.load_percent = None;
                }
            }
        }
        self.queues.is_some()
    }

    /// Passes the writes of the current flush to the thread.
    pub(super) fn submit_batch(&mut self) {
        if let Some((sender, _)) = self
            .queues
            .as_ref()
            .filter(|_| !self.batch.writes.is_empty())
        {
            self.pending_batch_count += 1;
            let result = sender.send(std::mem::take(&mut self.batch));
            result.expect("the writer thread runs until its queue is dropped");
        }
    }

    fn take_completion(&mut self, should_wait: bool) -> Option<Writes> {
        let (_, receiver) = self
            .queues
            .as_ref()
            .filter(|_| self.pending_batch_count > 0)?;
        let batch = match should_wait {
            true => receiver.recv().ok()?,
            false => receiver.try_recv().ok()?,
        };
        self.pending_batch_count -= 1;
        self.pending_bytes -= batch.byte_count;
        Some(batch.writes)
    }

    pub(super) fn get_next_deadline(&self, now: Duration) -> Option<Duration> {
        (self.pending_batch_count > 0).then_some(now + COMPLETION_POLL_INTERVAL)
    }
}

impl Connections {
    /// Queues `packet` for the client `id`. A large `payload` goes to the thread without a copy.
    #[inline]
    pub fn send_response(&mut self, id: ConnectionId, packet: &Packet, payload: &Bytes) {
        let Some(channel) = self.prepare_output(id) else {
            return;
        };
        if payload.len() < LARGE_WRITE_BYTES {
            return encode_packet(channel.get_output(), packet, payload);
        }
        encode_packet_start(channel.get_output(), packet, payload.len(), |_| {});
        if !self.detach_output(id, payload) {
            let channel = &mut self.slots[id.key as usize].channel;
            channel.get_output().extend_from_slice(payload);
        }
    }

    /// Returns whether the output of `id` is left to the thread, or must wait for it.
    pub(super) fn detach_write(&mut self, id: ConnectionId) -> bool {
        if self.detach_output(id, &Bytes::new()) {
            return true;
        }
        let connection = &mut self.slots[id.key as usize];
        connection.is_flush_deferred = connection.channel.has_detached_write();
        connection.is_flush_deferred
    }

    /// Returns whether the thread takes the output of `id`, followed by `payload`.
    fn detach_output(&mut self, id: ConnectionId, payload: &Bytes) -> bool {
        let (connection, writer) = (&mut self.slots[id.key as usize], &mut self.writer);
        let channel = &mut connection.channel;
        let byte_count = channel.get_output().len() + payload.len();
        let is_detached = channel.has_detached_write();
        let is_large = byte_count >= LARGE_WRITE_BYTES;
        if matches!(connection.protocol, Protocol::Client | Protocol::Http)
            && !connection.is_write_blocked
            && (writer.takes_small_writes || is_large || is_detached)
            && writer.pending_batch_count < MAX_BATCH_COUNT
            && writer.pending_bytes + byte_count <= MAX_PENDING_BYTES
            && writer.start_thread()
            && let Some(write) =
                channel.detach_output(payload, || writer.buffers.pop().unwrap_or_default())
        {
            writer.pending_bytes += byte_count;
            writer.batch.byte_count += byte_count;
            // A large write can pause its connection later.
            writer.batch.needs_wakeup |= connection.is_paused || is_large;
            writer.batch.writes.push((id, write));
            self.call_counts.writes += 1;
            self.call_counts.detached_writes += 1;
            return true;
        }
        false
    }

    /// Takes back the writes that the thread has run: all of them if `should_wait`.
    pub(super) fn complete_writes(&mut self, should_wait: bool) {
        while let Some(writes) = self.writer.take_completion(should_wait) {
            for (id, write) in writes {
                self.complete_write(id, write);
            }
            self.writer.submit_batch();
        }
    }

    fn complete_write(&mut self, id: ConnectionId, write: DetachedWrite) {
        let Some(connection) = find_slot(&mut self.slots, id) else {
            return;
        };
        let (mut buffer, needs_flush) = match connection.channel.complete_write(write) {
            Ok(completion) => completion,
            Err(error) => return self.close_connection(id, Some(error)),
        };
        if buffer.capacity() <= MAX_BUFFER_BYTES && self.writer.buffers.len() < MAX_BUFFER_COUNT {
            buffer.clear();
            self.writer.buffers.push(buffer);
        }
        if std::mem::take(&mut connection.is_flush_deferred) || needs_flush {
            connection.is_flush_queued = true;
            self.flush_connection(id);
        } else if connection.is_paused {
            self.record_output(id, true);
            self.queue_read(id);
        } else {
            self.record_output(id, true);
        }
    }
}
