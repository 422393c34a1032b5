//! The relay's part of a tunnel: it copies the bytes between two connections.
//!
//! It parses nothing and repeats nothing, and the end of one connection ends the other. So to both
//! peers a tunnel is one connection, with the handshake and the guarantees of a direct one.

use foldhash::HashMap;

use super::{ConnectionId, Connections};

/// Two for each tunnel.
const MAX_CONNECTION_COUNT: usize = 1024;
/// Tunnels take at most the connection limit divided by this.
const CONNECTION_LIMIT_DIVISOR: usize = 4;
/// A connection is not read while its partner has this much unwritten output.
const PAUSE_BYTES: usize = 64 << 10;
/// The unwritten output of all such partners. A tunnel that would exceed it is closed.
const MAX_PAUSED_BYTES: usize = 64 << 20;

/// Where the input of a connection comes from, and where it goes.
#[derive(Clone, Copy)]
pub(super) struct Hop {
    pub source_index: usize,
    pub destination_index: usize,
    partner_id: ConnectionId,
}

#[derive(Default)]
pub(super) struct Forwarder {
    hops: HashMap<ConnectionId, Hop>,
    /// The connections that are not read, with the unwritten bytes of their partners.
    paused: Vec<(ConnectionId, usize)>,
}

impl Forwarder {
    pub fn has_capacity(&self, connections: &Connections) -> bool {
        let limit = connections.limits.slots.get_connection_limit() / CONNECTION_LIMIT_DIVISOR;
        self.hops.len() < limit.min(MAX_CONNECTION_COUNT)
    }

    /// Joins two connections, each with the index of the node at its other end.
    pub fn add_tunnel(&mut self, first: (ConnectionId, usize), second: (ConnectionId, usize)) {
        for ((id, source_index), (partner_id, destination_index)) in
            [(first, second), (second, first)]
        {
            let hop = Hop {
                source_index,
                destination_index,
                partner_id,
            };
            self.hops.insert(id, hop);
        }
    }

    pub fn find_hop(&self, id: ConnectionId) -> Option<Hop> {
        self.hops.get(&id).copied()
    }

    /// Queues `input` of the connection `id` for its partner.
    pub fn forward_input(&mut self, connections: &mut Connections, id: ConnectionId, input: &[u8]) {
        let hop = self.find_hop(id).filter(|_| !input.is_empty());
        let Some(channel) = hop.and_then(|hop| connections.prepare_output(hop.partner_id)) else {
            return;
        };
        let queued_bytes = channel.get_queued_bytes() + input.len();
        if queued_bytes < PAUSE_BYTES {
            return channel.get_output().extend_from_slice(input);
        }
        self.paused.retain(|paused| paused.0 != id);
        let paused_bytes: usize = self.paused.iter().map(|paused| paused.1).sum();
        if paused_bytes + queued_bytes > MAX_PAUSED_BYTES {
            return connections.close_connection(id, None);
        }
        channel.get_output().extend_from_slice(input);
        self.paused.push((id, queued_bytes));
        if let Some(connection) = connections.find_connection(id) {
            connection.is_paused = true;
        }
    }

    /// Reads the connections again whose partners have drained. Call it after a flush.
    pub fn resume_reads(&mut self, connections: &mut Connections) {
        self.paused.retain(|&(id, _)| {
            let is_full = (self.hops.get(&id))
                .and_then(|hop| connections.find_connection(hop.partner_id))
                .is_some_and(|partner| partner.channel.get_queued_bytes() >= PAUSE_BYTES);
            if !is_full {
                connections.queue_read(id);
            }
            is_full
        });
    }

    /// Ends the partner of the closed connection `id`. A short output, such as a rejection, is still written.
    pub fn handle_closure(&mut self, connections: &mut Connections, id: ConnectionId) {
        if let Some(Hop { partner_id, .. }) = self.hops.remove(&id) {
            self.hops.remove(&partner_id);
            let partner = connections.find_connection(partner_id);
            match partner.is_some_and(|partner| partner.channel.get_queued_bytes() < PAUSE_BYTES) {
                true => connections.finish_connection(partner_id, false),
                false => connections.close_connection(partner_id, None),
            }
        }
    }
}
