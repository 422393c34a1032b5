//! Detects a broken link to a peer, and replaces it with a tunnel through a third node.
//!
//! A packet to a silent peer takes a ping along. If that has no answer, other nodes are asked whether they
//! reach the peer. Only if one does, and the peer still does not answer, does this node open a tunnel. So a
//! dead or paused peer costs a few small packets. A tunnel ends without a loss once the link answers again.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use super::peers::Route;
use super::{ConnectionId, Connections, Peers, Protocol};
use crate::wire::{LinkPacket, PREAMBLE, Packet, PeerPair, WireError, encode_packet};

/// The time without input after which a packet takes a ping along. An answer therefore takes none.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// The time for a pong, before the search for a relay and again after one is found.
const PONG_TIMEOUT: Duration = Duration::from_millis(500);
/// The further time for a TLS handshake. Many at once overload a machine, and searches would add more.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval of a search until it has asked each candidate, and `PING_INTERVAL` afterwards.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// The first round of a search asks the best two candidates. Each later one asks the best, and this many others.
const CANDIDATES_PER_QUERY: usize = 2;
/// A search ends this long after the last packet to its peer.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval of the pings on a broken link, and on an idle one between replicas.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// The consecutive answered pings after which a link replaces a working tunnel.
const REQUIRED_PONG_COUNT: u32 = 3;
const OPENING_TIMEOUT: Duration = Duration::from_secs(2);
const CLOSING_TIMEOUT: Duration = Duration::from_secs(10);
/// For each peer: one that each side has opened, and their replacements.
const MAX_TUNNEL_COUNT: usize = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECKS_PER_TURN: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum TunnelState {
    /// Until the peer's first pong, or this deadline.
    Opening(Duration),
    Open,
    /// Until the peer has read everything, or this deadline.
    Closing(Duration),
}

struct Tunnel {
    id: ConnectionId,
    relay_index: usize,
    is_outgoing: bool,
    /// False for an incoming tunnel of a moved replica, which gets packets only at its address.
    accepts_output: bool,
    state: TunnelState,
}

struct Search {
    candidates: Vec<usize>,
    asked_count: usize,
    /// The time of the next queries, or of the tunnel through `relay_index`.
    deadline: Duration,
    relay_index: Option<usize>,
}

impl Search {
    /// Returns the candidates of the next round.
    fn take_candidates(&mut self) -> Vec<usize> {
        let Some((best, others)) = self.candidates.split_first_mut() else {
            return Vec::new();
        };
        let other_count = match self.asked_count {
            0 => others.len().min(1),
            _ => others.len().min(CANDIDATES_PER_QUERY),
        };
        let candidates = [&[*best], &others[..other_count]].concat();
        others.rotate_left(other_count);
        self.asked_count = self.asked_count.max(1) + other_count;
        candidates
    }
}

/// What a node knows of its link to one peer.
#[derive(Default)]
pub(super) struct Link {
    /// Until then the current route counts as working.
    silence_deadline: Duration,
    send_time: Duration,
    /// The time of the first ping since the last input on the current route.
    ping_time: Option<Duration>,
    /// Whether `ping_time` was postponed for a handshake.
    has_handshake_delay: bool,
    search: Option<Search>,
    /// Oldest first.
    tunnels: Vec<Tunnel>,
    /// While there is a tunnel: the time of the next direct ping, whether the last one has been answered,
    /// and the number of consecutive ones that have.
    direct_ping_time: Duration,
    has_direct_pong: bool,
    direct_pong_count: u32,
    /// The nodes that ask whether this node reaches the peer, and the earliest next ping for them.
    querying_indices: BTreeSet<usize>,
    query_ping_time: Duration,
}

impl Link {
    /// Returns the tunnel that carries this node's packets.
    fn find_current_tunnel(&self) -> Option<&Tunnel> {
        (self.tunnels.iter())
            .rfind(|tunnel| tunnel.state == TunnelState::Open && tunnel.accepts_output)
    }

    pub fn get_tunnel_id(&self) -> Option<ConnectionId> {
        self.find_current_tunnel().map(|tunnel| tunnel.id)
    }

    pub fn list_tunnel_ids(&self) -> impl Iterator<Item = ConnectionId> {
        self.tunnels.iter().map(|tunnel| tunnel.id)
    }

    fn find_tunnel(&mut self, id: ConnectionId) -> Option<&mut Tunnel> {
        self.tunnels.iter_mut().find(|tunnel| tunnel.id == id)
    }

    fn record_answer(&mut self, now: Duration) {
        self.silence_deadline = now + SILENCE_TIMEOUT;
        (self.ping_time, self.search) = (None, None);
        self.has_handshake_delay = false;
    }

    /// Restarts the time of a ping that has waited for this node's first attempt to connect.
    pub fn record_first_attempt(&mut self, now: Duration) {
        self.ping_time = self.ping_time.and(Some(now));
    }

    /// Records that the peer's host has accepted a direct connection, whose TLS handshake follows.
    pub fn record_handshake_start(&mut self, now: Duration) {
        if self.ping_time.is_some()
            && self.tunnels.is_empty()
            && !std::mem::replace(&mut self.has_handshake_delay, true)
        {
            (self.ping_time, self.search) = (Some(now + HANDSHAKE_TIMEOUT), None);
        }
    }

    fn needs_checks(&self) -> bool {
        self.ping_time.is_some() || !self.tunnels.is_empty()
    }
}

/// The timers of all links.
#[derive(Default)]
pub(super) struct LinkChecks {
    /// The peers whose link [needs checks](Link::needs_checks).
    indices: BTreeSet<usize>,
    /// The time of the next pass over `indices`, and the index at which it continues.
    pass_time: Duration,
    next_index: usize,
    /// The time of the next pings to the other replicas and to `unannounced_indices`, if there are any.
    periodic_ping_time: Option<Duration>,
    /// The peers that must learn this node's placement, and have not answered a ping.
    unannounced_indices: BTreeSet<usize>,
    /// The other replicas that have answered directly since [`Peers::probe_replicas`].
    linked_replicas: BTreeSet<usize>,
}

impl LinkChecks {
    pub fn new(is_replica: bool) -> Self {
        Self {
            periodic_ping_time: is_replica.then_some(PING_INTERVAL),
            ..Self::default()
        }
    }

    fn add_peer(&mut self, index: usize, now: Duration) {
        if self.indices.is_empty() {
            (self.pass_time, self.next_index) = (now + CHECK_INTERVAL, 0);
        }
        self.indices.insert(index);
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        let pass_time = (!self.indices.is_empty()).then_some(self.pass_time);
        pass_time.into_iter().chain(self.periodic_ping_time).min()
    }
}

impl Peers {
    fn get_link(&mut self, index: usize) -> &mut Link {
        &mut self.peers.entry(index).or_default().link
    }

    fn send_link_packet(
        &mut self,
        connections: &mut Connections,
        index: usize,
        route: Route,
        packet: LinkPacket,
    ) {
        self.queue_packet(connections, index, route, &Packet::Link(packet), &[]);
    }

    /// Precedes each packet to the node `index`, and pings it if it is silent.
    pub(super) fn record_output(&mut self, connections: &mut Connections, index: usize) {
        let (now, link) = (connections.get_time(), self.get_link(index));
        link.send_time = now;
        if link.ping_time.is_none() && now >= link.silence_deadline {
            link.ping_time = Some(now);
            self.link_checks.add_peer(index, now);
            self.send_link_packet(connections, index, Route::Current, LinkPacket::Ping);
        }
    }

    /// Records input of the node `index` on the connection `id`. Returns false if fault injection drops it.
    pub fn record_input(&mut self, index: usize, id: ConnectionId, now: Duration) -> bool {
        if self.is_cut_off(&self.drop_from, index, Some(id)) {
            return false;
        }
        let link = self.get_link(index);
        if link.find_tunnel(id).is_some() == link.get_tunnel_id().is_some() {
            let had_checks = link.needs_checks();
            link.record_answer(now);
            if had_checks && !link.needs_checks() {
                self.link_checks.indices.remove(&index);
            }
        }
        true
    }

    /// Returns whether fault injection drops the traffic with the node `index` on the connection `id`.
    pub(super) fn is_cut_off(
        &self,
        dropped_indices: &foldhash::HashSet<usize>,
        index: usize,
        id: Option<ConnectionId>,
    ) -> bool {
        if dropped_indices.is_empty() {
            return false;
        }
        let mut tunnels = (self.peers.get(&index).into_iter()).flat_map(|peer| &peer.link.tunnels);
        match tunnels.find(|tunnel| Some(tunnel.id) == id) {
            Some(tunnel) if dropped_indices.contains(&tunnel.relay_index) => true,
            Some(_) if !self.drop_relayed => false,
            _ => dropped_indices.contains(&index),
        }
    }

    /// Lists the peers that do not answer directly, each with its relay if it answers through one.
    pub fn list_broken_links(&self) -> impl Iterator<Item = (usize, Option<usize>)> {
        self.link_checks.indices.iter().filter_map(|&index| {
            let link = &self.peers[&index].link;
            match (&link.search, link.find_current_tunnel()) {
                (Some(_), _) => Some((index, None)),
                (None, tunnel) => Some((index, Some(tunnel?.relay_index))),
            }
        })
    }

    /// Pings each node of `indices` until it answers, and has therefore accepted this node's placement.
    pub fn announce_placement(&mut self, indices: BTreeSet<usize>) {
        for &index in &indices {
            self.prioritize_attempt(index, Duration::ZERO);
        }
        self.link_checks.unannounced_indices = indices;
        self.link_checks.periodic_ping_time = Some(Duration::ZERO);
    }

    /// Connects to the node `index` unless a connection exists. A missing answer starts no search for a relay.
    pub fn reconnect_peer(&mut self, connections: &mut Connections, index: usize) {
        self.send_link_packet(connections, index, Route::Current, LinkPacket::Ping);
    }

    /// Pings the other replicas directly, and forgets their earlier answers.
    pub fn probe_replicas(&mut self, connections: &mut Connections) {
        self.link_checks.linked_replicas.clear();
        self.repeat_replica_probes(connections);
    }

    /// Pings the replicas that have not answered since [`Self::probe_replicas`].
    pub fn repeat_replica_probes(&mut self, connections: &mut Connections) {
        for index in self.list_other_replicas() {
            if !self.link_checks.linked_replicas.contains(&index) {
                self.send_link_packet(connections, index, Route::Direct, LinkPacket::Ping);
            }
        }
    }

    /// Lists the replicas that have answered since [`Self::probe_replicas`].
    pub fn list_linked_replicas(&self) -> impl Iterator<Item = usize> {
        self.link_checks.linked_replicas.iter().copied()
    }

    /// Runs the timers of the links.
    pub(super) fn check_links(&mut self, connections: &mut Connections, now: Duration) {
        // Followers exchange no messages, but the next election needs their links.
        if (self.link_checks.periodic_ping_time)
            .take_if(|time| *time <= now)
            .is_some()
        {
            let unannounced_indices = self.link_checks.unannounced_indices.clone();
            for index in self.list_other_replicas().chain(unannounced_indices) {
                self.link_checks.periodic_ping_time = Some(now + PING_INTERVAL);
                self.record_output(connections, index);
            }
        }
        for _ in 0..MAX_CHECKS_PER_TURN {
            let checks = &mut self.link_checks;
            if now < checks.pass_time {
                return;
            }
            let Some(&index) = checks.indices.range(checks.next_index..).next() else {
                (checks.pass_time, checks.next_index) = (now + CHECK_INTERVAL, 0);
                return;
            };
            checks.next_index = index + 1;
            self.check_tunnels(connections, index, now);
            self.continue_search(connections, index, now);
            if !self.get_link(index).needs_checks() {
                self.link_checks.indices.remove(&index);
            }
        }
    }

    fn check_tunnels(&mut self, connections: &mut Connections, index: usize, now: Duration) {
        let link = self.get_link(index);
        for tunnel in &link.tunnels {
            if let TunnelState::Opening(deadline) | TunnelState::Closing(deadline) = tunnel.state
                && deadline <= now
            {
                connections.close_connection(tunnel.id, Some(io::ErrorKind::TimedOut.into()));
            }
        }
        if !link.tunnels.is_empty() && link.direct_ping_time <= now {
            link.direct_ping_time = now + PING_INTERVAL;
            if !std::mem::take(&mut link.has_direct_pong) {
                link.direct_pong_count = 0;
            }
            self.send_link_packet(connections, index, Route::Direct, LinkPacket::Ping);
        }
    }

    fn continue_search(&mut self, connections: &mut Connections, index: usize, now: Duration) {
        let peer = self.peers.entry(index).or_default();
        let is_own_delay = peer.link.tunnels.is_empty()
            && self.drop_from.is_empty()
            && peer.has_unread_input(connections);
        let link = &mut peer.link;
        if is_own_delay || link.ping_time.is_none_or(|time| now < time + PONG_TIMEOUT) {
            return;
        }
        if now >= link.send_time + SEARCH_TIMEOUT {
            (link.ping_time, link.search) = (None, None);
            return;
        }
        let search = link.search.get_or_insert_with(|| Search {
            candidates: self.locations.list_relay_candidates(self.node_index, index),
            asked_count: 0,
            deadline: now,
            relay_index: None,
        });
        if now < search.deadline {
            return;
        }
        search.deadline = match search.asked_count < search.candidates.len() {
            true => now + QUERY_INTERVAL,
            false => now + PING_INTERVAL,
        };
        if let Some(relay_index) = search.relay_index.take() {
            return self.open_tunnel(connections, index, relay_index, false);
        }
        for candidate in search.take_candidates() {
            let (route, query) = (self.select_route(candidate), index as u32);
            self.send_link_packet(connections, candidate, route, LinkPacket::RelayQuery(query));
        }
        self.send_link_packet(connections, index, Route::Current, LinkPacket::Ping);
    }

    /// A tunnel needs the socket address of each hop. A connection attempt resolves a host name.
    fn select_route(&self, index: usize) -> Route {
        match self.get_socket_address(index) {
            Some(_) => Route::Direct,
            None => Route::Outgoing,
        }
    }

    fn open_tunnel(
        &mut self,
        connections: &mut Connections,
        index: usize,
        relay_index: usize,
        is_reply: bool,
    ) {
        if self.is_disconnected {
            return;
        }
        let Ok(id) = self.open_hop(connections, relay_index, Protocol::Peer(index)) else {
            return;
        };
        let hello = Packet::TunnelHello {
            cluster_id: self.cluster_id.0,
            peers: PeerPair {
                source: self.node_index as u32,
                destination: index as u32,
            },
            relay: relay_index as u32,
            address: self.addresses[index].to_string(),
            is_reply,
        };
        if let Some(channel) = connections.prepare_output(id) {
            channel.get_output().extend_from_slice(&PREAMBLE);
            encode_packet(channel.get_output(), &hello, &self.placement_json);
        }
        let tunnel = Tunnel {
            id,
            relay_index,
            is_outgoing: true,
            accepts_output: true,
            state: TunnelState::Opening(connections.get_time() + OPENING_TIMEOUT),
        };
        self.add_tunnel(connections, index, tunnel);
    }

    /// Starts a connection of a tunnel to the node `index`. Its output waits until it is established.
    fn open_hop(
        &self,
        connections: &mut Connections,
        index: usize,
        protocol: Protocol,
    ) -> io::Result<ConnectionId> {
        let address = (self.get_socket_address(index))
            .ok_or_else(|| io::Error::other("its host name is not resolved"))?;
        self.open_socket(connections, address, protocol)
    }

    fn add_tunnel(&mut self, connections: &mut Connections, index: usize, tunnel: Tunnel) {
        if self.group_nodes.contains(&index) {
            connections.mark_urgent(tunnel.id);
        }
        self.link_checks.add_peer(index, connections.get_time());
        let tunnels = &mut self.get_link(index).tunnels;
        tunnels.push(tunnel);
        for oldest in tunnels.iter().rev().skip(MAX_TUNNEL_COUNT) {
            connections.close_connection(oldest.id, None);
        }
    }

    /// Adopts the tunnel `id`, which the node `index` opened through `relay_index`.
    pub fn accept_tunnel(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        index: usize,
        relay_index: usize,
        is_reply: bool,
    ) {
        Self::adopt_socket(connections, id, Protocol::Peer(index));
        let accepts_output = !self.moved_replicas.contains(&index);
        let tunnel = Tunnel {
            id,
            relay_index,
            is_outgoing: false,
            accepts_output,
            state: TunnelState::Open,
        };
        self.add_tunnel(connections, index, tunnel);
        self.send_link_packet(connections, index, Route::Tunnel(id), LinkPacket::Pong);
        self.end_tunnels(connections, index, |other| {
            !other.is_outgoing && other.id != id
        });
        if accepts_output {
            self.switch_to_tunnel(connections, index, id);
        } else if !is_reply {
            // The replica hears nothing on this node's current route, even if that is a tunnel.
            self.open_tunnel(connections, index, relay_index, true);
        }
    }

    fn switch_to_tunnel(&mut self, connections: &mut Connections, index: usize, id: ConnectionId) {
        let link = &mut self.peers.entry(index).or_default().link;
        let is_other_open = |other: &Tunnel| other.id != id && other.state == TunnelState::Open;
        // Both nodes often open a tunnel at the same time, and the second follows no loss.
        if link.search.is_some() || !link.tunnels.iter().any(is_other_open) {
            self.failed_peers.push(index);
            let relay = (link.find_tunnel(id)).map(|tunnel| &*self.addresses[tunnel.relay_index]);
            tracing::warn!(peer = %self.addresses[index], relay, "the link to a peer is broken; using a relay");
        }
        link.tunnels.sort_by_key(|tunnel| tunnel.id == id);
        link.record_answer(connections.get_time());
        link.direct_pong_count = 0;
        let backlog = self.peers.entry(index).or_default().take_backlog();
        if let Some(channel) = connections.prepare_output(id) {
            channel.get_output().extend_from_slice(&backlog);
        }
    }

    /// Stops writing to the open tunnels to the node `index` that satisfy `is_selected`. Each is closed once
    /// both nodes have read all of it.
    fn end_tunnels(
        &mut self,
        connections: &mut Connections,
        index: usize,
        is_selected: impl Fn(&Tunnel) -> bool,
    ) {
        while let Some(tunnel) = (self.get_link(index).tunnels.iter_mut())
            .find(|tunnel| tunnel.state == TunnelState::Open && is_selected(tunnel))
        {
            tunnel.state = TunnelState::Closing(connections.get_time() + CLOSING_TIMEOUT);
            let route = Route::Tunnel(tunnel.id);
            self.send_link_packet(connections, index, route, LinkPacket::EndTunnel);
        }
    }

    /// Forgets the closed connection `id` to the node `index`, and returns whether it was a tunnel.
    pub(super) fn remove_tunnel(&mut self, index: usize, id: ConnectionId, now: Duration) -> bool {
        let link = self.get_link(index);
        let Some(position) = link.tunnels.iter().position(|tunnel| tunnel.id == id) else {
            return false;
        };
        if link.tunnels.remove(position).state == TunnelState::Open {
            if link.get_tunnel_id().is_none() {
                // The link is known to be broken, so the search starts at once.
                link.ping_time = Some(now.saturating_sub(PONG_TIMEOUT));
            }
            self.failed_peers.push(index);
        }
        true
    }

    /// Handles `packet` of the node `index`, which arrived on the connection `id`.
    pub fn handle_link_packet(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        index: usize,
        packet: LinkPacket,
    ) -> Result<(), WireError> {
        let now = connections.get_time();
        if packet == LinkPacket::Pong {
            self.link_checks.unannounced_indices.remove(&index);
        }
        match (packet, self.get_link(index).find_tunnel(id)) {
            // A pong takes the route of this node's packets, so that it tests both directions.
            (LinkPacket::Ping, tunnel) => {
                let route = tunnel.map_or(Route::Direct, |_| Route::Current);
                self.send_link_packet(connections, index, route, LinkPacket::Pong);
            }
            (LinkPacket::Pong, None) => self.handle_direct_pong(connections, index),
            (LinkPacket::Pong, Some(tunnel)) => {
                if let TunnelState::Opening(_) = tunnel.state {
                    tunnel.state = TunnelState::Open;
                    self.switch_to_tunnel(connections, index, id);
                }
            }
            (LinkPacket::RelayQuery(destination), None) => {
                let destination = self.verify_third_node(destination, index)?;
                let link = self.get_link(destination);
                let needs_ping = link.querying_indices.is_empty() || link.query_ping_time <= now;
                link.querying_indices.insert(index);
                if needs_ping {
                    link.query_ping_time = now + SILENCE_TIMEOUT;
                    let route = self.select_route(destination);
                    self.send_link_packet(connections, destination, route, LinkPacket::Ping);
                }
            }
            (LinkPacket::RelayOffer(destination), None) => {
                let destination = self.verify_third_node(destination, index)?;
                if let Some(search) = &mut self.get_link(destination).search
                    && search.relay_index.is_none()
                {
                    // The peer may just have started or resumed.
                    (search.relay_index, search.deadline) = (Some(index), now + PONG_TIMEOUT);
                    let ping = LinkPacket::Ping;
                    self.send_link_packet(connections, destination, Route::Current, ping);
                    self.prioritize_attempt(destination, now);
                }
            }
            (LinkPacket::EndTunnel, Some(tunnel)) => {
                tunnel.state = TunnelState::Closing(now + CLOSING_TIMEOUT);
                let route = Route::Tunnel(id);
                self.send_link_packet(connections, index, route, LinkPacket::TunnelEnded);
            }
            (LinkPacket::TunnelEnded, Some(_)) => connections.close_connection(id, None),
            // It comes from the backlog of a direct connection. Tunnels are not nested.
            (LinkPacket::RelayQuery(_) | LinkPacket::RelayOffer(_), Some(_)) => {}
            (LinkPacket::EndTunnel, None) => {
                if self.get_link(index).get_tunnel_id().is_some() {
                    self.get_link(index).record_answer(now);
                    self.end_tunnels(connections, index, |_| true);
                    self.failed_peers.push(index);
                }
            }
            (LinkPacket::TunnelEnded, None) => return Err(WireError::Unexpected),
        }
        Ok(())
    }

    /// Returns `index` if it belongs to a node other than this one and `peer_index`.
    pub fn verify_third_node(&self, index: u32, peer_index: usize) -> Result<usize, WireError> {
        let index = index as usize;
        (index < self.addresses.len() && index != self.node_index && index != peer_index)
            .then_some(index)
            .ok_or(WireError::Unexpected)
    }

    fn handle_direct_pong(&mut self, connections: &mut Connections, index: usize) {
        if self.group_nodes.contains(&index) {
            self.link_checks.linked_replicas.insert(index);
        }
        let link = self.get_link(index);
        let querying_indices = std::mem::take(&mut link.querying_indices);
        if !link.tunnels.is_empty() {
            link.direct_pong_count +=
                u32::from(!std::mem::replace(&mut link.has_direct_pong, true));
            let is_tunnel_silent = link.search.is_some();
            if is_tunnel_silent || link.direct_pong_count >= REQUIRED_PONG_COUNT {
                link.record_answer(connections.get_time());
                self.end_tunnels(connections, index, |_| true);
                if is_tunnel_silent {
                    self.failed_peers.push(index);
                    // The peer would otherwise answer the retries through the silent tunnel.
                    self.send_link_packet(connections, index, Route::Direct, LinkPacket::EndTunnel);
                }
                tracing::info!(peer = %self.addresses[index], "the link to a peer works again");
            }
        }
        if !querying_indices.is_empty()
            && self.forwarder.has_capacity(connections)
            && self.get_socket_address(index).is_some()
        {
            for source in querying_indices {
                let offer = LinkPacket::RelayOffer(index as u32);
                self.send_link_packet(connections, source, Route::Direct, offer);
            }
        }
    }

    /// Becomes the relay of the tunnel between `pair` that begins with the connection `id`. The source
    /// expects the destination at `address`.
    pub fn start_forwarding(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        pair: PeerPair,
        address: &str,
    ) -> Result<(), String> {
        let verify_index = |index, other_index: u32| {
            (self.verify_third_node(index, other_index as usize)).map_err(|_| {
                format!("node index {index} is not an end of a tunnel through this node")
            })
        };
        let source = verify_index(pair.source, pair.destination)?;
        let destination = verify_index(pair.destination, pair.source)?;
        let known_address = &self.addresses[destination];
        if **known_address != *address {
            return Err(format!(
                "node index {destination} has the address {known_address}"
            ));
        }
        if !self.forwarder.has_capacity(connections) {
            return Err("the node relays its maximum number of tunnels".to_owned());
        }
        let partner_id = (self.open_hop(connections, destination, Protocol::Forwarded))
            .map_err(|error| format!("cannot relay to {known_address}: {error}"))?;
        Self::adopt_socket(connections, id, Protocol::Forwarded);
        (self.forwarder).add_tunnel((id, source), (partner_id, destination));
        Ok(())
    }

    /// Passes `input` of the forwarded connection `id` on.
    pub fn forward_input(&mut self, connections: &mut Connections, id: ConnectionId, input: &[u8]) {
        // A stream cannot continue after a gap.
        match self.forwarder.find_hop(id).is_some_and(|hop| {
            self.drop_from.contains(&hop.source_index)
                || self.drop_to.contains(&hop.destination_index)
        }) {
            true => connections.close_connection(id, None),
            false => self.forwarder.forward_input(connections, id, input),
        }
    }

    /// Continues to read the forwarded connections whose output has drained. Call it after a flush.
    pub fn resume_forwarding(&mut self, connections: &mut Connections) {
        self.forwarder.resume_reads(connections);
    }
}
