//! Bounds the memory and the time that clients hold.
//!
//! At a bound the node ends its least useful connection, so idle or stalled clients cannot lock out others.

use std::cmp::Reverse;
use std::io::ErrorKind;
use std::time::Duration;

use hyper::StatusCode;
use pavane_core::{Refusal, RefusalKind};

use super::accept::SlotLimit;
use super::{Connection, ConnectionId, Connections, Protocol, find_slot};
use crate::network::http::HttpError;
use crate::wire::{Packet, encode_packet};

/// The time for a handshake, for a request's headers, for a gap within a request, and for closing.
const INPUT_TIMEOUT: Duration = Duration::from_secs(10);
/// A request gets one further second for this many bytes.
const MIN_INPUT_BYTES_PER_SECOND: usize = 64 << 10;
/// The time for which an HTTP connection may be idle, and any client may leave its output unread.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// The incomplete requests of all clients.
const MAX_INPUT_BYTES: usize = 128 << 20;
/// A client that has read nothing for this long is closed if its output displaces that of another.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A response of this length is refused while it would exceed the limit on unread output.
const MIN_REFUSED_BYTES: usize = 64 << 10;
const MAX_EXPIRIES_PER_TURN: usize = 256;
/// An idle client's output buffer is freed if it is larger.
const MAX_IDLE_BUFFER_BYTES: usize = 4 << 10;

/// What one connection holds, and since when.
#[derive(Default)]
pub(super) struct Usage {
    /// When it last sent or accepted bytes.
    pub activity_time: Duration,
    /// When the incomplete handshake or request, or the closing, began.
    start_time: Option<Duration>,
    /// When its socket last accepted output, or its unread output began.
    output_time: Duration,
    pub has_sent_request: bool,
    /// Whether it was accepted beyond the limit of connections.
    pub is_surplus: bool,
    input_bytes: usize,
    output_bytes: usize,
}

/// The totals of [`Usage`], and their limits.
#[derive(Default)]
pub(crate) struct Limits {
    pub slots: SlotLimit,
    max_output_bytes: usize,
    pub input_bytes: usize,
    pub output_bytes: usize,
    /// The connections that were ended at a limit or a timeout.
    pub eviction_count: u64,
    /// The clients that got further output while their sockets were full.
    pub(super) blocked_clients: Vec<ConnectionId>,
    pub(super) expiry_time: Option<Duration>,
    /// The unread output beside which the last refused response would fit, until it has fallen to that.
    target_output_bytes: Option<usize>,
}

impl Limits {
    pub(super) fn new(settings: &crate::config::Settings) -> Self {
        Self {
            slots: SlotLimit::new(settings.max_connections),
            max_output_bytes: settings
                .max_queue_bytes
                .saturating_mul(2)
                .max(MAX_INPUT_BYTES),
            ..Self::default()
        }
    }

    pub(super) fn release_usage(&mut self, usage: &Usage) {
        self.slots.surplus_count -= usize::from(usage.is_surplus);
        self.input_bytes -= usage.input_bytes;
        self.output_bytes -= usage.output_bytes;
    }

    fn record_activity(&mut self, usage: &mut Usage, now: Duration) {
        usage.activity_time = now;
        self.schedule_expiry(now);
    }

    fn schedule_expiry(&mut self, now: Duration) {
        let latest = now + EXPIRY_INTERVAL;
        self.expiry_time = Some(self.expiry_time.map_or(latest, |time| time.min(latest)));
    }
}

impl Connection {
    pub(super) fn is_peer(&self) -> bool {
        matches!(
            self.protocol,
            Protocol::Peer(_) | Protocol::Connecting(_) | Protocol::Forwarded
        )
    }

    fn get_deadline(&self) -> Option<Duration> {
        let usage = &self.usage;
        match (self.protocol, usage.start_time) {
            (Protocol::Peer(_) | Protocol::Forwarded, _) => None,
            _ if usage.output_bytes > 0 => Some(usage.activity_time + IDLE_TIMEOUT),
            (Protocol::Client | Protocol::Http, _) if self.is_paused => None,
            (_, Some(start_time)) => {
                let extension = (usage.input_bytes / MIN_INPUT_BYTES_PER_SECOND) as u64;
                let rate_time = start_time + Duration::from_secs(extension);
                Some(rate_time.min(usage.activity_time) + INPUT_TIMEOUT)
            }
            (Protocol::Http, None) if self.pending_count == 0 => {
                Some(usage.activity_time + IDLE_TIMEOUT)
            }
            _ => None,
        }
    }
}

impl Connections {
    fn iter_connections(&self) -> impl Iterator<Item = (ConnectionId, &Connection)> {
        self.slots.iter().map(|(key, connection)| {
            let (key, generation) = (key as u32, connection.generation);
            (ConnectionId { key, generation }, connection)
        })
    }

    /// Lists the clients that satisfy `is_selected`, the least recently active first.
    pub(super) fn list_clients(
        &self,
        is_selected: fn(&Usage) -> bool,
    ) -> Vec<(ConnectionId, &Connection)> {
        let mut clients = Vec::from_iter(
            self.iter_connections()
                .filter(|(_, connection)| !connection.is_peer() && is_selected(&connection.usage)),
        );
        clients.sort_unstable_by_key(|(id, client)| (client.usage.activity_time, id.generation));
        clients
    }

    /// Starts the timeout of a handshake, or of a closing.
    pub(super) fn start_timeout(&mut self, id: ConnectionId) {
        if let Some(connection) = find_slot(&mut self.slots, id) {
            let usage = &mut connection.usage;
            usage.start_time = Some(self.now);
            self.limits.input_bytes -= std::mem::take(&mut usage.input_bytes);
            self.limits.record_activity(usage, self.now);
        }
    }

    /// Records a read of a client, after which its channel holds `unconsumed_bytes`.
    pub fn record_input(&mut self, id: ConnectionId, has_new_bytes: bool, unconsumed_bytes: usize) {
        let Some(connection) = find_slot(&mut self.slots, id) else {
            return;
        };
        let is_exempt = connection.is_peer() || connection.protocol == Protocol::Closing;
        let usage = &mut connection.usage;
        self.limits.input_bytes -= std::mem::take(&mut usage.input_bytes);
        if is_exempt {
            return;
        }
        let session = connection.http.as_ref();
        usage.input_bytes =
            session.map_or(unconsumed_bytes, |session| session.get_buffered_bytes());
        self.limits.input_bytes += usage.input_bytes;
        let has_new_request = std::mem::take(&mut connection.has_new_request);
        usage.has_sent_request |= has_new_request;
        if has_new_request || (connection.protocol == Protocol::Client && unconsumed_bytes == 0) {
            usage.start_time = None;
        }
        if unconsumed_bytes > 0 || (session.is_some() && has_new_bytes && !has_new_request) {
            usage.start_time.get_or_insert(self.now);
        }
        self.limits.record_activity(usage, self.now);
        if self.limits.input_bytes > MAX_INPUT_BYTES {
            self.shed_input();
        }
    }

    fn shed_input(&mut self) {
        let clients = self.list_clients(|usage| usage.input_bytes > 0);
        // A short request that a read has split is not the cause.
        let min_bytes = self.limits.input_bytes / clients.len().max(1) / 2;
        let large = clients
            .into_iter()
            .filter(|(_, client)| client.usage.input_bytes >= min_bytes);
        // Those that have stalled since the newest one began end first. Then the newest do, so that the others complete.
        let mut large = Vec::from_iter(large);
        let newest_time = large
            .iter()
            .map(|(_, client)| client.usage.start_time)
            .max()
            .flatten();
        large.sort_by_key(|(_, client)| {
            (Some(client.usage.activity_time) > newest_time)
                .then_some(Reverse(client.usage.start_time))
        });
        for id in Vec::from_iter(large.into_iter().map(|(id, _)| id)) {
            if self.limits.input_bytes <= MAX_INPUT_BYTES - MAX_INPUT_BYTES / 16 {
                break;
            }
            let message =
                format!("incomplete requests exceed the limit of {MAX_INPUT_BYTES} bytes");
            self.abort_connection(id, Refusal::new(RefusalKind::Overloaded, message).into());
        }
    }

    /// Records the output that a client's socket has not accepted.
    pub(super) fn record_output(&mut self, id: ConnectionId, has_written: bool) {
        let Some(connection) = find_slot(&mut self.slots, id).filter(|slot| !slot.is_peer()) else {
            return;
        };
        let usage = &mut connection.usage;
        let queued_bytes = connection.channel.get_queued_bytes();
        if has_written || usage.output_bytes == 0 {
            usage.output_time = self.now;
        }
        self.limits.output_bytes -= std::mem::replace(&mut usage.output_bytes, queued_bytes);
        self.limits.output_bytes += usage.output_bytes;
        if has_written {
            self.limits.record_activity(usage, self.now);
            if connection.is_paused || connection.protocol == Protocol::Closing {
                // The time for which the node did not read is not the client's delay.
                usage.start_time = usage.start_time.and(Some(self.now));
            }
        }
    }

    /// Returns whether a response of `byte_count` bytes may be queued for `id`, and then counts it. It closes
    /// stalled clients to make room, but none that reads: each would retry, and displace the next.
    #[inline]
    pub fn reserve_output(&mut self, id: ConnectionId, byte_count: usize) -> bool {
        byte_count < MIN_REFUSED_BYTES || self.reserve_long_output(id, byte_count)
    }

    /// Counts a request of the typed client `id` as answered, and returns the output for its response of `byte_count`
    /// bytes. It returns `None`, without an effect, if the response is long, `id` has more than
    /// `max_queued_bytes` of output, or is closing.
    #[inline]
    pub fn begin_response(
        &mut self,
        id: ConnectionId,
        (byte_count, max_queued_bytes): (usize, usize),
        watermark: pavane_core::Watermark,
    ) -> Option<&mut Vec<u8>> {
        let connection = find_slot(&mut self.slots, id).filter(|connection| {
            connection.protocol == Protocol::Client
                && byte_count < MIN_REFUSED_BYTES
                && connection.channel.get_queued_bytes() <= max_queued_bytes
        })?;
        connection.pending_count -= 1;
        connection.announce_watermark(watermark);
        Some(self.prepare_output(id)?.get_output())
    }

    fn reserve_long_output(&mut self, id: ConnectionId, byte_count: usize) -> bool {
        // The rest of the limit is for short responses. One response may be larger than the limit.
        let max_bytes = self.limits.max_output_bytes;
        let max_bytes = (max_bytes - max_bytes / 16).saturating_sub(byte_count);
        let has_room = self.close_stalled_readers(max_bytes);
        if let Some(connection) = find_slot(&mut self.slots, id).filter(|_| has_room) {
            if connection.usage.output_bytes == 0 {
                connection.usage.output_time = self.now;
            }
            connection.usage.output_bytes += byte_count;
            self.limits.output_bytes += byte_count;
        }
        has_room
    }

    /// Returns whether that has lowered the unread output to `max_bytes`. Otherwise it is repeated later.
    fn close_stalled_readers(&mut self, max_bytes: usize) -> bool {
        if self.limits.output_bytes > max_bytes {
            let clients = self
                .list_clients(|usage| usage.output_bytes > 0)
                .into_iter();
            let stalled =
                clients.filter(|(_, client)| client.usage.output_time + STALL_TIMEOUT <= self.now);
            let mut ids = Vec::from_iter(stalled.map(|(id, _)| id));
            ids.retain(|&id| !self.probe_reader(id));
            self.close_readers(ids, max_bytes);
        }
        let has_room = self.limits.output_bytes <= max_bytes;
        if !has_room {
            self.limits.target_output_bytes = Some(max_bytes);
            self.limits.schedule_expiry(self.now);
        }
        has_room
    }

    /// Returns whether the socket of `id` accepts more output. The poller reports that only once a third
    /// of its buffer is free, which takes a slow reader longer than [`STALL_TIMEOUT`].
    fn probe_reader(&mut self, id: ConnectionId) -> bool {
        let Some(connection) = find_slot(&mut self.slots, id).filter(|slot| slot.is_write_blocked)
        else {
            return true;
        };
        let queued_bytes = connection.channel.get_queued_bytes();
        let has_written = connection.channel.flush_output().is_ok()
            && connection.channel.get_queued_bytes() < queued_bytes;
        self.record_output(id, has_written);
        has_written
    }

    /// Closes `ids` in order, while the unread output exceeds `max_bytes`.
    fn close_readers(&mut self, ids: Vec<ConnectionId>, max_bytes: usize) {
        for id in ids {
            if self.limits.output_bytes > max_bytes {
                self.limits.eviction_count += 1;
                self.close_connection(id, None);
            }
        }
    }

    /// Closes the clients that have not read for longest, until the unread output is within its limit.
    pub(super) fn shed_output(&mut self) {
        while let Some(id) = self.limits.blocked_clients.pop() {
            self.record_output(id, false);
        }
        let limit = self.limits.max_output_bytes;
        if self.limits.output_bytes <= limit {
            return;
        }
        let mut clients = self.list_clients(|usage| usage.output_bytes > 0);
        // One response may be larger than the limit.
        clients.pop();
        self.close_readers(
            clients.into_iter().map(|(id, _)| id).collect(),
            limit - limit / 16,
        );
    }

    /// Sends the cause for which a client's incomplete request is dropped, and ends its connection.
    fn abort_connection(&mut self, id: ConnectionId, error: HttpError) {
        let Some(connection) = find_slot(&mut self.slots, id) else {
            return;
        };
        self.limits.eviction_count += 1;
        connection.channel.keep_input(&mut Vec::new(), 0);
        let output = connection.channel.get_output();
        match connection.protocol {
            // The client would take the error for the response to its running request.
            Protocol::Http if connection.pending_count > 0 => {}
            Protocol::Http => error.encode_final_response(output),
            _ => encode_packet(output, &Packet::Rejection(error.1.message), &[]),
        }
        self.finish_connection(id, false);
    }

    /// Ends the connections whose timeouts have passed, and frees the buffers of idle ones.
    pub fn expire_connections(&mut self) {
        let now = self.now;
        if self.limits.expiry_time.is_none_or(|time| time > now) {
            return;
        }
        for (_, connection) in &mut self.slots {
            let is_idle = connection.usage.activity_time + EXPIRY_INTERVAL <= now;
            if is_idle && !connection.is_peer() && !connection.channel.has_output() {
                connection
                    .channel
                    .get_output()
                    .shrink_to(MAX_IDLE_BUFFER_BYTES);
            }
        }
        let expired = self.iter_connections().filter(|(_, connection)| {
            // After a pause of this process, the rest of a request may be waiting to be read.
            let may_continue =
                connection.is_read_queued && connection.protocol != Protocol::Closing;
            !may_continue
                && connection
                    .get_deadline()
                    .is_some_and(|deadline| deadline <= now)
        });
        let ids = Vec::from_iter(expired.map(|(id, _)| id).take(MAX_EXPIRIES_PER_TURN));
        let interval = match ids.len() {
            MAX_EXPIRIES_PER_TURN => Duration::ZERO,
            _ => EXPIRY_INTERVAL,
        };
        for id in ids {
            let Connection {
                protocol, usage, ..
            } = &self.slots[id.key as usize];
            let is_client = matches!(protocol, Protocol::Client | Protocol::Http);
            if is_client && usage.start_time.is_some() && usage.output_bytes == 0 {
                let message =
                    format!("the request is incomplete after a timeout of {INPUT_TIMEOUT:?}");
                self.abort_connection(id, HttpError::new(StatusCode::REQUEST_TIMEOUT, message));
            } else {
                self.limits.eviction_count += u64::from(is_client);
                self.close_connection(id, Some(ErrorKind::TimedOut.into()));
            }
        }
        let deadlines = self
            .slots
            .iter()
            .filter_map(|(_, slot)| slot.get_deadline());
        self.limits.expiry_time = deadlines.min().map(|time| time.max(now + interval));
        if let Some(max_bytes) = self.limits.target_output_bytes.take() {
            self.close_stalled_readers(max_bytes);
        }
    }
}
