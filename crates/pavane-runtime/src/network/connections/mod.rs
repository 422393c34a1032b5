//! The open connections of a node.
//!
//! Connections within the node's replica group are *urgent*: a commit waits for them, so they are
//! read and flushed at once. All others are *paced*: under load they neither wake the node nor get
//! flushed more than once per interval.

mod accept;
mod detached;
mod flush;
mod io_threads;
mod keepalive;
mod lateness;
mod limits;
mod wait;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use pavane_core::Watermark;
use slab::Slab;
use socket2::SockRef;

use self::detached::Detachment;
use self::io_threads::IoThreads;
use self::lateness::ResponseTiming;
use self::limits::{Limits, Usage};
use super::Waker;
use super::http::Session;
use super::local_user::UserVerifier;
use super::pacer::{Pacer, Share};
use super::schedule::Schedules;
use super::stream::{Listener, SegmentCounts, Stream};
use super::surplus::SurplusReplicas;
use crate::channel::Channel;
use crate::config::Settings;
use crate::histogram::Histogram;
use crate::wire::{Packet, encode_packet};

const LISTENER_TOKEN: Token = Token(usize::MAX);
const WAKER_TOKEN: Token = Token(usize::MAX - 1);

/// Identifies a connection, also after its slot has been reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[cfg_attr(test, derive(Default))]
pub(crate) struct ConnectionId {
    key: u32,
    generation: u32,
}

/// What a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Protocol {
    /// It was accepted, and its first bytes have not arrived.
    Undetermined,
    /// This node is connecting to the peer with this index.
    Connecting(usize),
    /// Packets from and to the peer with this index.
    Peer(usize),
    /// One of the two connections of a tunnel that this node relays.
    Forwarded,
    /// Packets of a typed client.
    Client,
    /// HTTP/1.1.
    Http,
    /// Its last output is queued. Input is discarded until the other side closes, because closing
    /// with unread input resets the connection and can destroy that output.
    Closing,
}

pub(crate) struct Connection {
    pub channel: Channel,
    pub protocol: Protocol,
    /// The result of the negotiation, once this side knows it.
    pub wire_version: Option<u8>,
    /// Present while `protocol` is [`Protocol::Http`].
    pub http: Option<Box<Session>>,
    /// Whether the current read has completed a request.
    pub has_new_request: bool,
    /// Whether the last read has left complete requests in the channel, for lack of time.
    pub has_deferred_input: bool,
    /// The input that the last read has handled, which predicts that of the next.
    pub last_read_bytes: usize,
    usage: Usage,
    /// Its client's index in admission, from its first request on.
    pub client_index: Option<usize>,
    /// The timeout of its next request.
    pub timeout: Duration,
    /// Whether it is read before other clients, whose reads take far longer.
    pub is_light: bool,
    /// The timer lateness that its client is told.
    pub lateness_ms: u32,
    /// The requests that await a response.
    pub pending_count: u32,
    /// The last one that was sent to a typed client.
    watermark: Watermark,
    /// Whether the poller has reported the end of the input.
    pub is_input_closed: bool,
    /// Whether reading waits for a response or for the output to drain.
    pub is_paused: bool,
    /// Whether the connection closes once its output is written.
    is_finished: bool,
    generation: u32,
    is_urgent: bool,
    is_read_queued: bool,
    is_flush_queued: bool,
    /// The start of the turn that queued the flush.
    output_time: Duration,
    /// Whether a flush waits for a detached write.
    is_flush_deferred: bool,
    is_write_blocked: bool,
}

impl Connection {
    /// Appends `watermark` to the output, unless it is that of the previous response.
    #[inline]
    pub fn announce_watermark(&mut self, watermark: Watermark) {
        if self.watermark != watermark {
            self.watermark = watermark;
            encode_packet(
                self.channel.get_output(),
                &Packet::Watermark(watermark),
                &[],
            );
        }
    }
}

/// A connection that has ended.
pub(crate) struct Closure {
    pub id: ConnectionId,
    pub protocol: Protocol,
    pub client_index: Option<usize>,
    pub error: Option<io::Error>,
}

/// Counts of system calls, for metrics.
#[derive(Clone, Copy, Default)]
pub(crate) struct CallCounts {
    pub waits: u64,
    pub reads: u64,
    pub writes: u64,
    /// Those of the reads and writes that the I/O threads made.
    pub detached_reads: u64,
    pub detached_writes: u64,
}

pub(crate) struct Connections {
    poll: Poll,
    events: Events,
    /// Whether the last wait ended without looking at the paced connections.
    is_poll_skipped: bool,
    waker: Waker,
    pub listener: Listener,
    pub tls: Option<Arc<rustls::ServerConfig>>,
    /// Absent if certificates authenticate the connections, or every user is allowed.
    pub(super) user_verifier: Option<UserVerifier>,
    pub limits: Limits,
    accept_time: Option<Duration>,
    slots: Slab<Connection>,
    next_generation: u32,
    urgent: Vec<ConnectionId>,
    /// Peers are read before clients: their messages end requests, while clients start new ones.
    readable_peers: VecDeque<ConnectionId>,
    /// Each has the value of `busy_time` at which it was queued.
    readable_clients: VecDeque<(ConnectionId, Duration)>,
    /// Advances with each turn, by at most `MAX_COUNTED_TURN`.
    busy_time: Duration,
    unflushed: Vec<ConnectionId>,
    closures: Vec<Closure>,
    pub pacer: Pacer,
    /// The size of the cluster.
    node_count: usize,
    /// A leader's output leaves once for each round, so it needs no further delay.
    pub is_leader: bool,
    pub schedules: Schedules,
    /// When the first connection in `unflushed` that `schedules` does not hold is due.
    flush_deadline: Option<Duration>,
    pub io_threads: IoThreads,
    detachment: Detachment,
    pub response_timing: ResponseTiming<ConnectionId>,
    pub surplus: SurplusReplicas,
    /// When the output that `surplus` holds is due.
    next_held_flush: Option<Duration>,
    /// The start of the current turn of the event loop.
    now: Duration,
    /// The start of the last turn that has read a paced connection.
    pub last_paced_read: Duration,
    next_paced_read: Duration,
    next_peer_flush: Duration,
    pub call_counts: CallCounts,
    /// Of the output to clients, and to paced peers.
    pub hold_durations: [Histogram; 2],
}

impl Connections {
    /// Returns the numbers of peer connections and of typed client connections with the wire `version`.
    pub fn count_by_wire_version(&self, version: u8) -> (usize, usize) {
        let protocols = (self.slots.iter())
            .filter(|(_, connection)| connection.wire_version == Some(version))
            .map(|(_, connection)| connection.protocol);
        let peers = protocols
            .clone()
            .filter(|protocol| matches!(protocol, Protocol::Peer(_)));
        let clients = protocols.filter(|&protocol| protocol == Protocol::Client);
        (peers.count(), clients.count())
    }

    pub fn listen(
        address: SocketAddr,
        tls: Option<Arc<rustls::ServerConfig>>,
        waker: Waker,
        settings: &Settings,
        share: Share,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let listener = Listener::bind(
            address,
            settings.use_unix_sockets,
            poll.registry(),
            LISTENER_TOKEN,
        )?;
        poll.registry().register(
            &mut SourceFd(&waker.as_fd().as_raw_fd()),
            WAKER_TOKEN,
            Interest::READABLE,
        )?;
        Ok(Self {
            poll,
            events: Events::with_capacity(1024),
            is_poll_skipped: false,
            io_threads: IoThreads::new(
                settings.writer_thread_load_percent,
                share.has_spare_cores,
                waker.clone(),
            ),
            detachment: Detachment::default(),
            waker,
            user_verifier: (tls.is_none() && !settings.allow_other_users)
                .then(|| UserVerifier::new(listener.address))
                .transpose()?,
            listener,
            tls,
            limits: Limits::new(settings),
            accept_time: None,
            slots: Slab::new(),
            next_generation: 0,
            urgent: Vec::new(),
            readable_peers: VecDeque::new(),
            readable_clients: VecDeque::new(),
            busy_time: Duration::ZERO,
            unflushed: Vec::new(),
            closures: Vec::new(),
            pacer: Pacer::new(share, settings.max_flush_interval),
            node_count: share.node_count,
            is_leader: false,
            schedules: Schedules::default(),
            flush_deadline: None,
            response_timing: ResponseTiming::new(),
            surplus: SurplusReplicas::default(),
            next_held_flush: None,
            now: Duration::ZERO,
            last_paced_read: Duration::ZERO,
            next_paced_read: Duration::ZERO,
            next_peer_flush: Duration::ZERO,
            call_counts: CallCounts::default(),
            hold_durations: Default::default(),
        })
    }

    pub fn get_count(&self) -> usize {
        self.slots.len()
    }

    /// Returns the start of the current turn.
    pub fn get_time(&self) -> Duration {
        self.now
    }

    pub fn get_flush_interval(&self) -> Duration {
        self.pacer.get_interval()
    }

    #[inline]
    pub fn find_connection(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        find_slot(&mut self.slots, id)
    }

    /// Verifies the user at the other side of `id`, as [`UserVerifier::verify_stream`] does.
    pub fn verify_user(&mut self, id: ConnectionId, is_outgoing: bool) -> io::Result<()> {
        match (&self.user_verifier, find_slot(&mut self.slots, id)) {
            (Some(verifier), Some(connection)) => {
                verifier.verify_stream(connection.channel.get_socket(), is_outgoing)
            }
            _ => Ok(()),
        }
    }

    /// Returns the channel of `id` for appending output, and schedules its flush.
    #[inline]
    pub fn prepare_output(&mut self, id: ConnectionId) -> Option<&mut Channel> {
        let connection = find_slot(&mut self.slots, id)?;
        if !connection.is_flush_queued && !connection.is_write_blocked {
            (connection.is_flush_queued, connection.output_time) = (true, self.now);
            self.unflushed.push(id);
        } else if connection.is_write_blocked && !connection.is_peer() {
            self.limits.blocked_clients.push(id);
        }
        Some(&mut connection.channel)
    }

    /// Returns whether `id` has input, or the result of its connect, that this node has yet to read.
    pub fn is_read_queued(&mut self, id: ConnectionId) -> bool {
        (self.find_connection(id)).is_some_and(|connection| connection.is_read_queued)
    }

    /// Makes [`Self::take_readable`] return `id`.
    pub fn queue_read(&mut self, id: ConnectionId) {
        if let Some(connection) = find_slot(&mut self.slots, id) {
            connection.is_paused = false;
            connection.channel.record_readiness();
            if !std::mem::replace(&mut connection.is_read_queued, true) {
                match connection.is_peer() {
                    true => self.readable_peers.push_back(id),
                    // Peers may wait behind a surplus one in the listener's backlog.
                    false if connection.is_light || connection.usage.is_surplus => {
                        self.readable_clients.push_front((id, self.busy_time))
                    }
                    false => self.readable_clients.push_back((id, self.busy_time)),
                }
            }
        }
    }

    /// Returns the next connection that may have input, and how long a client has been waiting for
    /// this read. The caller reads it once.
    pub fn take_readable(&mut self, prefer_client: bool) -> Option<(ConnectionId, Duration)> {
        self.response_timing.current_peer = None;
        if !prefer_client {
            self.detach_reads();
        }
        loop {
            let is_client_next = self.readable_peers.is_empty()
                || (prefer_client && !self.readable_clients.is_empty());
            let (id, queue_time) = if is_client_next {
                self.readable_clients.pop_front()?
            } else {
                (self.readable_peers.pop_front()?, self.busy_time)
            };
            self.await_read(id);
            let Some(connection) = find_slot(&mut self.slots, id) else {
                continue;
            };
            connection.is_read_queued = false;
            self.call_counts.reads += 1;
            if !connection.is_urgent {
                self.response_timing.current_peer = connection.is_peer().then_some(id);
                self.pacer.record_call();
                self.last_paced_read = self.now;
                self.next_paced_read = self.now + self.pacer.get_read_interval();
            } else if let Protocol::Peer(node_index) = connection.protocol {
                self.surplus.record_input(node_index, self.now);
            }
            return Some((id, self.busy_time - queue_time));
        }
    }

    /// Lists the TCP connections within the replica group, each with the index of its peer.
    pub fn list_group_segment_counts(
        &self,
    ) -> impl Iterator<Item = (ConnectionId, usize, SegmentCounts)> {
        self.urgent.iter().filter_map(|&id| {
            let connection = &self.slots[id.key as usize];
            let Protocol::Peer(node_index) = connection.protocol else {
                return None;
            };
            Some((
                id,
                node_index,
                connection.channel.get_socket().count_segments()?,
            ))
        })
    }

    pub fn take_closure(&mut self) -> Option<Closure> {
        self.closures.pop()
    }

    pub fn mark_urgent(&mut self, id: ConnectionId) {
        if let Some(connection) = self.find_connection(id) {
            connection.is_urgent = true;
            self.urgent.push(id);
        }
    }

    pub fn add_connection(
        &mut self,
        stream: Stream,
        tls: Option<rustls::Connection>,
        protocol: Protocol,
    ) -> io::Result<ConnectionId> {
        self.user_verifier
            .iter()
            .for_each(UserVerifier::record_connection);
        let mut channel = Channel::from_stream(stream, tls)?;
        let key = self.slots.vacant_key();
        self.poll.registry().register(
            channel.get_stream(),
            Token(key),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        let is_write_blocked = matches!(protocol, Protocol::Connecting(_));
        channel.get_socket().set_write_interest(
            self.poll.registry(),
            Token(key),
            is_write_blocked,
        )?;
        self.next_generation = self.next_generation.wrapping_add(1);
        let id = ConnectionId {
            key: key as u32,
            generation: self.next_generation,
        };
        self.slots.insert(Connection {
            channel,
            protocol,
            http: None,
            client_index: None,
            timeout: Duration::MAX,
            lateness_ms: 0,
            is_light: false,
            wire_version: None,
            has_new_request: false,
            has_deferred_input: false,
            last_read_bytes: 0,
            watermark: Watermark::default(),
            usage: Usage::default(),
            pending_count: 0,
            is_input_closed: false,
            is_paused: false,
            is_finished: false,
            generation: id.generation,
            is_urgent: false,
            is_read_queued: false,
            is_flush_queued: false,
            output_time: Duration::ZERO,
            is_flush_deferred: false,
            is_write_blocked,
        });
        self.start_timeout(id);
        Ok(id)
    }

    /// Makes the kernel end the connection if its output, or a keepalive probe while it is idle, is
    /// not acknowledged within `timeout`. It has no effect on a Unix socket, which loses nothing.
    pub fn set_write_timeout(&mut self, id: ConnectionId, timeout: Duration) {
        if let Some(connection) = find_slot(&mut self.slots, id) {
            _ = keepalive::detect_dead_peer(
                SockRef::from(connection.channel.get_socket()),
                timeout,
                self.node_count,
            );
        }
    }

    /// Sets whether the output of `id` waits until its socket is writable.
    fn set_write_blocked(&mut self, id: ConnectionId, is_blocked: bool) {
        let connection = &mut self.slots[id.key as usize];
        connection.is_write_blocked = is_blocked;
        let (stream, token) = (connection.channel.get_socket(), Token(id.key as usize));
        if let Err(error) = stream.set_write_interest(self.poll.registry(), token, is_blocked) {
            self.close_connection(id, Some(error));
        }
    }

    pub fn close_connection(&mut self, id: ConnectionId, error: Option<io::Error>) {
        if self.find_connection(id).is_some() {
            let mut connection = self.slots.remove(id.key as usize);
            if connection.channel.queue_close_notify() {
                _ = connection.channel.flush_output();
            }
            self.limits.release_usage(&connection.usage);
            if connection.channel.has_detached_write() || connection.channel.has_detached_read() {
                // The socket stays open until that operation returns, and its token is reused before.
                let descriptor = connection.channel.get_socket().as_fd().as_raw_fd();
                _ = self.poll.registry().deregister(&mut SourceFd(&descriptor));
            }
            if connection.is_urgent {
                self.urgent.retain(|&urgent| urgent != id);
            }
            self.closures.push(Closure {
                id,
                protocol: connection.protocol,
                client_index: connection.client_index,
                error,
            });
        }
    }

    /// Writes the queued output and then ends it. If the input has ended too, closes the connection.
    pub fn finish_connection(&mut self, id: ConnectionId, has_input_ended: bool) {
        let Some(connection) = find_slot(&mut self.slots, id) else {
            return;
        };
        connection.is_finished = has_input_ended;
        connection.http = None;
        if std::mem::replace(&mut connection.protocol, Protocol::Closing) != Protocol::Closing {
            self.start_timeout(id);
        }
        self.prepare_output(id);
    }
}

#[inline]
fn find_slot(slots: &mut Slab<Connection>, id: ConnectionId) -> Option<&mut Connection> {
    slots
        .get_mut(id.key as usize)
        .filter(|connection| connection.generation == id.generation)
}
