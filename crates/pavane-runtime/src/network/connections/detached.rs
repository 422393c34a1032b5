//! Selects the reads and writes that the I/O threads run, and takes them back.

use std::sync::Arc;

use bytes::Bytes;

use super::io_threads::Lane;
use super::{ConnectionId, Connections, Protocol, find_slot};
use crate::channel::DetachedWrite;
use crate::wire::{Packet, encode_packet, encode_packet_start};

/// Fewer operations do not pay for waking a thread, unless one has this many bytes.
const MIN_READ_COUNT: usize = 8;
const MIN_WRITE_COUNT: usize = 4;
const MIN_OPERATION_BYTES: usize = 32 << 10;
/// A write to a client of this size is detached at any load.
const LARGE_WRITE_BYTES: usize = 256 << 10;
/// The reads that the event loop makes itself while the thread wakes.
const OWN_READ_COUNT: usize = 4;
/// The reads of one batch, and those by which the thread is ahead of the event loop.
const READ_BATCH_LENGTH: usize = 8;
const READ_AHEAD_COUNT: usize = 96;
/// Bounds the input that was read ahead, which a paused connection keeps, to 64 MiB.
const MAX_UNCONSUMED_READ_COUNT: usize = 256;
/// The bounds of the output buffers that are kept for reuse.
const MAX_BUFFER_COUNT: usize = 256;
const MAX_BUFFER_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Detachment {
    /// Whether the current flush detaches writes of any size.
    takes_small_writes: bool,
    buffers: Vec<Vec<u8>>,
    read_permit: Arc<()>,
    /// The reads until the readable connections are examined again.
    read_countdown: usize,
}

impl Connections {
    /// Has the connections read that follow the next one in the queues.
    pub(super) fn detach_reads(&mut self) {
        let (detachment, threads) = (&mut self.detachment, &mut self.io_threads);
        detachment.read_countdown = detachment.read_countdown.saturating_sub(1);
        let readable_count = self.readable_peers.len() + self.readable_clients.len();
        if detachment.read_countdown > 0 || !threads.should_detach(readable_count > 1) {
            return;
        }
        detachment.read_countdown = readable_count.min(READ_AHEAD_COUNT / 2);
        let clients = self.readable_clients.iter().map(|(id, _)| id);
        let ids = self
            .readable_peers
            .iter()
            .chain(clients)
            .take(READ_AHEAD_COUNT);
        let has_many = readable_count >= OWN_READ_COUNT + MIN_READ_COUNT;
        for (index, &id) in ids.enumerate() {
            if Arc::strong_count(&detachment.read_permit) <= MAX_UNCONSUMED_READ_COUNT
                && let Some(connection) = find_slot(&mut self.slots, id)
                && matches!(
                    connection.protocol,
                    Protocol::Peer(_) | Protocol::Client | Protocol::Http
                )
                && threads.should_detach(
                    (has_many && index >= OWN_READ_COUNT && connection.channel.has_costly_calls())
                        || (index > 0 && connection.last_read_bytes >= MIN_OPERATION_BYTES),
                )
                && let Some(batch) = threads.find_batch(Lane::Reads, 0)
                && let Some(read) = connection.channel.detach_read(&detachment.read_permit)
            {
                self.call_counts.detached_reads += 1;
                batch.reads.push((id, read));
                if batch.reads.len() == READ_BATCH_LENGTH {
                    threads.submit_batches();
                }
            }
        }
        threads.submit_batches();
    }

    /// Waits until `id` has no detached read.
    pub(super) fn await_read(&mut self, id: ConnectionId) {
        while (self.find_connection(id))
            .is_some_and(|connection| connection.channel.has_detached_read())
        {
            assert!(
                self.complete_batch(true),
                "a detached read was not submitted"
            );
        }
    }

    pub(super) fn begin_flush(&mut self) {
        if !self.io_threads.should_detach(true) {
            self.detachment.buffers.clear();
        }
        while self.complete_batch(false) {}
    }

    pub(super) fn flush_together(&mut self, ids: &[ConnectionId]) {
        self.detachment.takes_small_writes =
            self.io_threads.should_detach(ids.len() >= MIN_WRITE_COUNT);
        for &id in ids {
            self.flush_connection(id);
        }
        self.detachment.takes_small_writes = false;
        self.io_threads.submit_batches();
    }

    /// Queues `packet` for the client `id`. A large `payload` goes to a thread without a copy.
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

    /// Returns whether the output of `id` is left to a thread, or must wait for it.
    pub(super) fn detach_write(&mut self, id: ConnectionId) -> bool {
        if self.detach_output(id, &Bytes::new()) {
            return true;
        }
        let connection = &mut self.slots[id.key as usize];
        connection.is_flush_deferred = connection.channel.has_detached_write();
        connection.is_flush_deferred
    }

    /// Returns whether a thread takes the output of `id`, followed by `payload`.
    fn detach_output(&mut self, id: ConnectionId, payload: &Bytes) -> bool {
        let (connection, detachment) = (&mut self.slots[id.key as usize], &mut self.detachment);
        let channel = &mut connection.channel;
        let byte_count = channel.get_output().len() + payload.len();
        let (lane, is_large) = match connection.protocol {
            Protocol::Peer(_) => (Lane::PeerWrites, false),
            Protocol::Client | Protocol::Http => {
                (Lane::ClientWrites(id), byte_count >= LARGE_WRITE_BYTES)
            }
            _ => return false,
        };
        if !connection.is_write_blocked
            && ((detachment.takes_small_writes && channel.has_costly_calls())
                || is_large
                || channel.has_detached_write()
                || self
                    .io_threads
                    .should_detach(byte_count >= MIN_OPERATION_BYTES))
            && let Some(batch) = self.io_threads.find_batch(lane, byte_count)
            && let Some(write) =
                channel.detach_output(payload, || detachment.buffers.pop().unwrap_or_default())
        {
            batch.byte_count += byte_count;
            // A large write can pause its connection later.
            batch.needs_wakeup |= connection.is_paused || is_large;
            batch.writes.push((id, write));
            self.call_counts.writes += 1;
            self.call_counts.detached_writes += 1;
            return true;
        }
        false
    }

    /// Takes back one batch that has run. Returns false if there is none, or with `should_wait`, none is pending.
    pub(super) fn complete_batch(&mut self, should_wait: bool) -> bool {
        let Some(batch) = self.io_threads.take_completion(should_wait) else {
            return false;
        };
        for (id, read) in batch.reads {
            if let Some(connection) = self.find_connection(id) {
                connection.channel.complete_read(read);
            }
        }
        for (id, write) in batch.writes {
            self.complete_write(id, write);
        }
        self.io_threads.submit_batches();
        true
    }

    fn complete_write(&mut self, id: ConnectionId, write: DetachedWrite) {
        let Some(connection) = find_slot(&mut self.slots, id) else {
            return;
        };
        let (mut buffer, needs_flush) = match connection.channel.complete_write(write) {
            Ok(completion) => completion,
            Err(error) => return self.close_connection(id, Some(error)),
        };
        if buffer.capacity() <= MAX_BUFFER_BYTES && self.detachment.buffers.len() < MAX_BUFFER_COUNT
        {
            buffer.clear();
            self.detachment.buffers.push(buffer);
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
