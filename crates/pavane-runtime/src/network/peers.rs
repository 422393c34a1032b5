//! Reaching other nodes: connections on demand, reconnection, and bounded queues.
//!
//! Delivery is at most once. A packet waits in a backlog until a connection is established, moves
//! to that connection, and is lost with it.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use socket2::SockRef;

use super::connections::Closure;
use super::forwarder::Forwarder;
use super::relay_candidates::Locations;
use super::resolver::{Resolution, Resolver};
use super::tunnels::{Link, LinkChecks};
use super::{ConnectionId, Connections, Protocol, Waker};
use crate::config::{ClusterId, Manifest};
use crate::log_text::escape_log_text;
use crate::placement::{PeerCode, PeerDeployment};
use crate::tls;
use crate::wire::{Packet, PeerPair, encode_handshake, encode_packet};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The time after which an unanswered attempt gets a second socket, and that one a replacement. The kernel
/// repeats a lost SYN only after a second. The first socket stays open, so any round trip suffices.
const HEDGE_INTERVAL: Duration = Duration::from_millis(100);
/// The same while the backlog holds only packets about links.
const SLOW_HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// The new attempts of one turn, and its hedges. With TLS, a socket takes about 0.3 ms.
const MAX_SOCKETS_PER_TURN: usize = 8;
/// For this long after the node starts, the backlog of a peer that has never been connected
/// survives failed attempts, so that the order in which a cluster starts loses no message.
const STARTUP_PERIOD: Duration = Duration::from_secs(30);
/// Ends a connection to a lost or paused peer. Without it, TCP's exponential backoff would keep
/// two nodes apart for minutes after a partition has ended.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

/// Selects a connection to a peer.
#[derive(Clone, Copy)]
pub(super) enum Route {
    /// The current tunnel, or else a direct connection.
    Current,
    Direct,
    /// The direct connection that this node opened.
    Outgoing,
    Tunnel(ConnectionId),
}

#[derive(Default)]
pub(super) struct Peer {
    pub link: Link,
    /// The established connections that this node and the peer opened.
    outgoing: Option<ConnectionId>,
    incoming: Option<ConnectionId>,
    backlog: Vec<u8>,
    /// The length of `backlog` when the current attempt began. Later packets get another attempt.
    attempted_bytes: usize,
    /// Whether an attempt is scheduled, resolving or connecting.
    is_connecting: bool,
    has_connected: bool,
    /// Whether the attempt uses `HEDGE_INTERVAL`.
    has_priority: bool,
    /// The address of the last connection that this node established.
    connected_address: Option<SocketAddr>,
    retry_interval: Duration,
    /// The addresses that the current attempt has yet to try, last first.
    untried_addresses: Vec<SocketAddr>,
    /// The sockets that are connecting to the current address, oldest first.
    connecting_ids: Vec<ConnectionId>,
}

impl Peer {
    /// Returns whether the peer may have answered, and this node has had no time to read it.
    pub fn has_unread_input(&self, connections: &mut Connections) -> bool {
        let mut ids = (self.connecting_ids.iter())
            .chain(&self.incoming)
            .chain(&self.outgoing);
        ids.any(|&id| connections.is_read_queued(id))
    }

    /// Takes the backlog for a connection that is established.
    pub fn take_backlog(&mut self) -> Vec<u8> {
        (self.has_connected, self.has_priority) = (true, false);
        self.attempted_bytes = 0;
        std::mem::take(&mut self.backlog)
    }
}

pub(crate) struct Peers {
    pub(super) cluster_id: ClusterId,
    pub(super) node_index: usize,
    pub(super) group_nodes: Range<usize>,
    pub(super) addresses: Vec<Box<str>>,
    pub(super) locations: Locations,
    /// The replicas of this node's group whose generation is above 0. A process on a former machine
    /// can claim that generation, but cannot listen on its address. They get packets only through connections
    /// to that address, so such a process never rejoins or votes.
    pub(super) moved_replicas: Vec<usize>,
    /// The payload of [`Packet::Placement`].
    pub(super) placement_json: Vec<u8>,
    code: PeerCode,
    pub tls: Option<Arc<rustls::ClientConfig>>,
    max_queue_bytes: usize,
    pub(super) peers: HashMap<usize, Peer>,
    pub(super) link_checks: LinkChecks,
    pub(super) forwarder: Forwarder,
    /// The scheduled connection attempts.
    attempts: Vec<(Duration, usize)>,
    /// For each peer with `connecting_ids`, the time and address of its next socket.
    hedges: Vec<(Duration, usize, SocketAddr)>,
    /// The connecting sockets that [`Self::connect_peers`] closes.
    abandoned_ids: Vec<ConnectionId>,
    resolver: Resolver,
    /// The peers that may have lost packets since the last call of [`Self::take_failed_peer`].
    pub(super) failed_peers: Vec<usize>,
    /// Whether [`Self::disconnect_peers`] was called.
    pub(super) is_disconnected: bool,
    /// The peers that fault injection cuts this node off from.
    pub drop_to: HashSet<usize>,
    pub drop_from: HashSet<usize>,
    /// Whether it also drops their packets in tunnels.
    pub drop_relayed: bool,
    pub dropped_packet_count: u64,
}

impl Peers {
    pub fn new(
        manifest: &Manifest,
        code: PeerCode,
        node_index: usize,
        group_nodes: Range<usize>,
        tls: Option<Arc<rustls::ClientConfig>>,
        waker: Waker,
    ) -> Self {
        let mut peers = Self {
            cluster_id: manifest.cluster_id,
            node_index,
            link_checks: LinkChecks::new(group_nodes.len() > 1),
            group_nodes,
            addresses: Vec::new(),
            locations: Locations::default(),
            forwarder: Forwarder::default(),
            moved_replicas: Vec::new(),
            placement_json: Vec::new(),
            code,
            tls,
            max_queue_bytes: manifest
                .get_settings(&manifest.nodes[node_index].kind)
                .max_queue_bytes,
            peers: HashMap::default(),
            attempts: Vec::new(),
            hedges: Vec::new(),
            abandoned_ids: Vec::new(),
            resolver: Resolver::new(waker),
            failed_peers: Vec::new(),
            is_disconnected: false,
            drop_to: HashSet::default(),
            drop_from: HashSet::default(),
            drop_relayed: false,
            dropped_packet_count: 0,
        };
        peers.set_manifest(manifest);
        peers
    }

    fn set_manifest(&mut self, manifest: &Manifest) {
        let nodes = manifest.nodes.iter();
        self.addresses = nodes.map(|node| node.address.as_str().into()).collect();
        self.locations = Locations::new(manifest);
        self.moved_replicas = (self.group_nodes.clone())
            .filter(|&index| manifest.nodes[index].generation > 0)
            .collect();
        let (placement, code) = (manifest.get_placement(), self.code.clone());
        self.placement_json = serde_json::to_vec(&PeerDeployment { placement, code })
            .expect("a placement has only string and integer keys");
    }

    /// Sends `versions` to each connected peer, and ahead of the messages of each later connection.
    pub fn update_versions(
        &mut self,
        connections: &mut Connections,
        manifest: &Manifest,
        versions: crate::VersionState,
    ) {
        self.code.versions = versions;
        self.update_placement(connections, manifest, &[]);
    }

    /// Disconnects the replaced processes of the sorted `changed_indices`, and sends the placement to all other
    /// peers, whatever the length of their queues.
    pub fn update_placement(
        &mut self,
        connections: &mut Connections,
        manifest: &Manifest,
        changed_indices: &[usize],
    ) {
        self.set_manifest(manifest);
        for index in changed_indices {
            if let Some(peer) = self.peers.get_mut(index) {
                peer.connected_address = None;
                peer.untried_addresses.clear();
                // An attempt at the former address could reach the replaced process.
                if !peer.connecting_ids.is_empty() {
                    self.end_connecting(*index, None);
                    self.attempts.push((Duration::ZERO, *index));
                }
            }
        }
        for (index, peer) in &self.peers {
            let direct_ids = [peer.incoming, peer.outgoing].into_iter().flatten();
            for id in direct_ids.chain(peer.link.list_tunnel_ids()) {
                match changed_indices.binary_search(index).is_ok() {
                    true => connections.close_connection(id, None),
                    false => self.send_placement(connections, id),
                }
            }
        }
    }

    /// Closes the connections to all peers, and drops every later packet, so that this node opens no further one.
    pub fn disconnect_peers(&mut self, connections: &mut Connections) {
        if std::mem::replace(&mut self.is_disconnected, true) {
            return;
        }
        for peer in self.peers.values_mut() {
            peer.take_backlog();
            let direct_ids = [peer.incoming, peer.outgoing].into_iter().flatten();
            let ids = direct_ids.chain(peer.connecting_ids.iter().copied());
            for id in ids.chain(peer.link.list_tunnel_ids()) {
                connections.close_connection(id, None);
            }
        }
    }

    pub fn send_placement(&self, connections: &mut Connections, id: ConnectionId) {
        if let Some(channel) = connections.prepare_output(id) {
            encode_packet(
                channel.get_output(),
                &Packet::Placement,
                &self.placement_json,
            );
        }
    }

    /// Queues `packet` for the node `index`, or drops it if that node's queue is full.
    pub fn send_packet(
        &mut self,
        connections: &mut Connections,
        index: usize,
        packet: &Packet,
        payload: &[u8],
    ) {
        self.record_output(connections, index);
        self.queue_packet(connections, index, Route::Current, packet, payload);
    }

    /// Returns the output for the node `index` that its current connection has not written.
    pub fn get_queued_bytes(&self, connections: &mut Connections, index: usize) -> usize {
        let id = self.find_connection(index, Route::Current);
        (id.and_then(|id| connections.find_connection(id)))
            .map_or(0, |connection| connection.channel.get_queued_bytes())
    }

    /// Returns the wire version of the current connection to the node `index`, once it is known.
    pub fn get_wire_version(&self, connections: &mut Connections, index: usize) -> Option<u8> {
        (connections.find_connection(self.find_connection(index, Route::Current)?)?).wire_version
    }

    fn find_connection(&self, index: usize, route: Route) -> Option<ConnectionId> {
        let peer = self.peers.get(&index)?;
        match (route, peer.link.get_tunnel_id()) {
            (Route::Tunnel(id), _) | (Route::Current, Some(id)) => Some(id),
            (Route::Outgoing, _) => peer.outgoing,
            _ if self.moved_replicas.contains(&index) => peer.outgoing,
            // Both nodes prefer the connection that the lower index opened. With data in both
            // directions, TCP needs no separate acknowledgement segments.
            _ if self.node_index < index => peer.outgoing.or(peer.incoming),
            _ => peer.incoming.or(peer.outgoing),
        }
    }

    pub(super) fn queue_packet(
        &mut self,
        connections: &mut Connections,
        index: usize,
        route: Route,
        packet: &Packet,
        payload: &[u8],
    ) {
        let (id, now) = (self.find_connection(index, route), connections.get_time());
        if self.is_disconnected
            || self.is_cut_off(&self.drop_to, index, id)
            || id.is_none() && self.locations.is_retired(index)
        {
            return;
        }
        let is_link_packet = matches!(packet, Packet::Link(_));
        let (queued_bytes, output) = match id.and_then(|id| connections.prepare_output(id)) {
            Some(channel) => (channel.get_queued_bytes(), channel.get_output()),
            None if is_link_packet && id.is_some() => return,
            None => {
                if !is_link_packet {
                    self.prioritize_attempt(index, now);
                }
                let peer = self.peers.entry(index).or_default();
                if !std::mem::replace(&mut peer.is_connecting, true) {
                    self.attempts.push((Duration::ZERO, index));
                }
                (peer.backlog.len(), &mut peer.backlog)
            }
        };
        if queued_bytes < self.max_queue_bytes {
            encode_packet(output, packet, payload);
        } else {
            self.dropped_packet_count += u64::from(!is_link_packet);
        }
    }

    /// Makes the current or next attempt to connect to the node `index` use `HEDGE_INTERVAL`.
    pub(super) fn prioritize_attempt(&mut self, index: usize, now: Duration) {
        let peer = self.peers.entry(index).or_default();
        if !std::mem::replace(&mut peer.has_priority, true)
            && !peer.connecting_ids.is_empty()
            && let Some(hedge) = self.hedges.iter_mut().find(|hedge| hedge.1 == index)
        {
            hedge.0 = now;
        }
    }

    pub(super) fn list_other_replicas(&self) -> impl Iterator<Item = usize> + use<> {
        let node_index = self.node_index;
        (self.group_nodes.clone()).filter(move |&index| index != node_index)
    }

    /// Returns the address of the node `index`, unless that needs a name resolution.
    pub(super) fn get_socket_address(&self, index: usize) -> Option<SocketAddr> {
        (self.addresses[index].parse().ok()).or_else(|| self.peers.get(&index)?.connected_address)
    }

    pub fn take_failed_peer(&mut self) -> Option<usize> {
        self.failed_peers.pop()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        let immediate = (!self.failed_peers.is_empty()).then_some(Duration::ZERO);
        self.attempts
            .iter()
            .map(|attempt| attempt.0)
            .chain(self.hedges.iter().map(|hedge| hedge.0))
            .chain(immediate)
            .chain(self.resolver.get_next_deadline())
            .chain(self.link_checks.get_next_deadline())
            .min()
    }

    /// Checks the links, and starts the connection attempts that are due.
    pub fn connect_peers(&mut self, connections: &mut Connections, now: Duration) {
        self.check_links(connections, now);
        let due: Vec<_> = self
            .attempts
            .extract_if(.., |attempt| attempt.0 <= now)
            .take(MAX_SOCKETS_PER_TURN)
            .collect();
        for (_, index) in due {
            let peer = self.peers.entry(index).or_default();
            if !peer.has_connected && peer.retry_interval.is_zero() {
                peer.link.record_first_attempt(now);
            }
            if let Some(address) = peer.untried_addresses.pop() {
                self.open_connection(connections, index, address, now);
                continue;
            }
            peer.attempted_bytes = peer.backlog.len();
            if peer.backlog.is_empty() {
                (peer.is_connecting, peer.has_priority) = (false, false);
            } else if let Ok(address) = self.addresses[index].parse() {
                self.open_connection(connections, index, address, now);
            } else {
                (self.resolver).request_resolution(index, &self.addresses[index], now);
            }
        }
        for (_, index, address) in Vec::from_iter(
            self.hedges
                .extract_if(.., |hedge| hedge.0 <= now)
                .take(MAX_SOCKETS_PER_TURN),
        ) {
            let peer = self.peers.entry(index).or_default();
            if peer.has_unread_input(connections) {
                self.hedges.push((now + HEDGE_INTERVAL, index, address));
                continue;
            }
            self.abandoned_ids.extend(peer.connecting_ids.drain(1..));
            self.open_connection(connections, index, address, now);
        }
        for id in self.abandoned_ids.drain(..) {
            connections.close_connection(id, None);
        }
        for Resolution {
            index,
            address,
            result,
        } in self.resolver.take_resolutions(now)
        {
            match result {
                _ if address != self.addresses[index] => self.attempts.push((now, index)),
                Ok(mut addresses) => {
                    addresses.reverse();
                    self.peers.entry(index).or_default().untried_addresses = addresses;
                    self.attempts.push((now, index));
                }
                Err(error) => self.handle_failed_attempt(index, &error, now),
            }
        }
    }

    pub(super) fn open_socket(
        &self,
        connections: &mut Connections,
        address: SocketAddr,
        protocol: Protocol,
    ) -> io::Result<ConnectionId> {
        connections.reserve_descriptor();
        let stream = connections.listener.connect_stream(address)?;
        // A hop of a tunnel does not pass `complete_connect`. On loopback it is usually connected by now.
        if !matches!(protocol, Protocol::Connecting(_))
            && let Some(verifier) = &connections.user_verifier
            && let Err(error) = verifier.verify_stream(&stream, true)
            && error.kind() == io::ErrorKind::PermissionDenied
        {
            return Err(error);
        }
        let session = self.tls.as_ref().map(tls::create_client_session);
        let id = connections.add_connection(stream, session.transpose()?, protocol)?;
        connections.set_write_timeout(id, WRITE_TIMEOUT);
        Ok(id)
    }

    /// Sets the `protocol` of the accepted connection `id`, whose other side is a node.
    pub(super) fn adopt_socket(
        connections: &mut Connections,
        id: ConnectionId,
        protocol: Protocol,
    ) {
        connections.set_write_timeout(id, WRITE_TIMEOUT);
        if let Some(connection) = connections.find_connection(id) {
            connection.protocol = protocol;
        }
    }

    fn open_connection(
        &mut self,
        connections: &mut Connections,
        index: usize,
        address: SocketAddr,
        now: Duration,
    ) {
        match self.open_socket(connections, address, Protocol::Connecting(index)) {
            Ok(id) => {
                let peer = self.peers.entry(index).or_default();
                peer.connecting_ids.push(id);
                let interval = match peer.has_priority {
                    true => HEDGE_INTERVAL,
                    false => SLOW_HEDGE_INTERVAL,
                };
                self.hedges.push((now + interval, index, address));
            }
            Err(error) => {
                self.end_connecting(index, None);
                self.handle_failed_attempt(index, &error, now);
            }
        }
    }

    /// Abandons the sockets that are connecting to the node `index`, except `kept_id`.
    fn end_connecting(&mut self, index: usize, kept_id: Option<ConnectionId>) {
        self.hedges.retain(|hedge| hedge.1 != index);
        let ids = self
            .peers
            .entry(index)
            .or_default()
            .connecting_ids
            .drain(..);
        self.abandoned_ids
            .extend(ids.filter(|&id| Some(id) != kept_id));
    }

    /// Continues after the poller has reported the connection `id`, which this node opened.
    pub fn complete_connect(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        index: usize,
    ) {
        if self.abandoned_ids.contains(&id) {
            return connections.close_connection(id, None);
        }
        let Some(connection) = connections.find_connection(id) else {
            return;
        };
        let socket = SockRef::from(connection.channel.get_socket());
        if let Some(error) = socket
            .take_error()
            .unwrap_or_else(Some)
            .or_else(|| socket.peer_addr().err())
        {
            return connections.close_connection(id, Some(error));
        }
        // Another user can listen on the address of a node that is down.
        if let Err(error) = connections.verify_user(id, true) {
            return connections.close_connection(id, Some(error));
        }
        let Some(channel) = connections.prepare_output(id) else {
            return;
        };
        let pair = PeerPair {
            source: self.node_index as u32,
            destination: index as u32,
        };
        encode_handshake(
            channel.get_output(),
            Some(self.cluster_id),
            Some((pair, &self.placement_json)),
        );
        let peer = self.peers.entry(index).or_default();
        peer.is_connecting = false;
        let hedge = self.hedges.iter().find(|hedge| hedge.1 == index);
        peer.connected_address = hedge.map(|hedge| hedge.2);
        peer.untried_addresses.clear();
        peer.outgoing = Some(id);
        if self.tls.is_some() {
            peer.link.record_handshake_start(connections.get_time());
        }
        self.end_connecting(index, Some(id));
        self.establish_connection(connections, id, index);
    }

    /// Adopts the connection `id`, which the node `index` opened.
    pub fn accept_peer(&mut self, connections: &mut Connections, id: ConnectionId, index: usize) {
        if let Some(previous) = self.peers.entry(index).or_default().incoming.replace(id) {
            connections.close_connection(previous, None);
        }
        self.establish_connection(connections, id, index);
    }

    fn establish_connection(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        index: usize,
    ) {
        Self::adopt_socket(connections, id, Protocol::Peer(index));
        let peer = self.peers.entry(index).or_default();
        let mut backlog = Vec::new();
        if peer.outgoing == Some(id) || !self.moved_replicas.contains(&index) {
            peer.retry_interval = Duration::ZERO;
            backlog = peer.take_backlog();
        }
        if let Some(channel) = connections.prepare_output(id) {
            channel.get_output().extend_from_slice(&backlog);
        }
        if self.group_nodes.contains(&index) {
            connections.mark_urgent(id);
        }
    }

    pub fn handle_closure(
        &mut self,
        connections: &mut Connections,
        closure: Closure,
        now: Duration,
    ) {
        let error = closure
            .error
            .unwrap_or_else(|| io::Error::other("closed by the peer"));
        match closure.protocol {
            Protocol::Connecting(index)
                if self.peers[&index].connecting_ids.contains(&closure.id) =>
            {
                self.end_connecting(index, None);
                self.handle_failed_attempt(index, &error, now);
            }
            Protocol::Peer(index) => {
                let peer = self.peers.entry(index).or_default();
                let is_rejected = error.kind() == io::ErrorKind::InvalidData;
                peer.incoming.take_if(|id| *id == closure.id);
                if peer.outgoing.take_if(|id| *id == closure.id).is_some()
                    && is_rejected
                    && !peer.is_connecting
                {
                    // Reconnecting at once would be rejected at once, in a busy loop.
                    peer.is_connecting = true;
                    self.attempts.push((now + MAX_RETRY_INTERVAL, index));
                }
                // The losses of a direct connection were reported when a tunnel replaced it.
                let has_tunnel = peer.link.get_tunnel_id().is_some();
                if !self.remove_tunnel(index, closure.id, now) && !has_tunnel {
                    self.failed_peers.push(index);
                }
                let error = escape_log_text(error);
                if is_rejected {
                    tracing::warn!(peer = %self.addresses[index], %error, "peer connection failed");
                } else {
                    tracing::debug!(peer = %self.addresses[index], %error, "peer connection ended");
                }
            }
            Protocol::Forwarded => self.forwarder.handle_closure(connections, closure.id),
            _ => {}
        }
    }

    fn handle_failed_attempt(&mut self, index: usize, error: &io::Error, now: Duration) {
        let has_route = self.find_connection(index, Route::Current).is_some();
        let peer = self.peers.entry(index).or_default();
        if !peer.untried_addresses.is_empty() {
            return self.attempts.push((now, index));
        }
        if peer.has_connected || now > STARTUP_PERIOD {
            if peer.retry_interval.is_zero() {
                tracing::warn!(peer = %self.addresses[index], %error, "cannot connect to peer");
            }
            peer.backlog = peer.backlog.split_off(peer.attempted_bytes);
            self.failed_peers.extend((!has_route).then_some(index));
        }
        peer.attempted_bytes = 0;
        peer.retry_interval =
            (peer.retry_interval * 2).clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
        self.attempts.push((now + peer.retry_interval, index));
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr, TcpListener};
    use std::time::Instant;

    use socket2::{Domain, Socket, Type};

    use super::*;
    use crate::config::{ClusterDirectory, Settings, Topology};
    use crate::network::Share;

    const ANY_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

    /// Returns the peers of a node that has a packet for node 1, whose host has `addresses`.
    fn begin_attempt(addresses: Vec<SocketAddr>) -> (Peers, Connections) {
        let directory = tempfile::tempdir().unwrap();
        let topology =
            Topology::parse("[[group]]\nkind = 'a'\ncount = 2", "a.toml".as_ref()).unwrap();
        let manifest = ClusterDirectory::new(directory.path())
            .apply_topology(&topology)
            .unwrap();
        let waker = Waker::new().unwrap();
        let share = Share::new(&manifest, &manifest.nodes[0], 1);
        let mut connections =
            Connections::listen(ANY_PORT, None, waker.clone(), &Settings::default(), share)
                .unwrap();
        let mut peers = Peers::new(&manifest, Default::default(), 0, 0..1, None, waker);
        peers.queue_packet(&mut connections, 1, Route::Direct, &Packet::Probe, &[]);
        peers.peers.get_mut(&1).unwrap().untried_addresses = addresses.into_iter().rev().collect();
        (peers, connections)
    }

    fn bind_socket() -> (Socket, SocketAddr) {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&ANY_PORT.into()).unwrap();
        let address = socket.local_addr().unwrap().as_socket().unwrap();
        (socket, address)
    }

    fn run_turn(peers: &mut Peers, connections: &mut Connections, elapsed: Duration) {
        let now = 2 * STARTUP_PERIOD + elapsed;
        connections.handle_events(now);
        while let Some((id, _)) = connections.take_readable(false) {
            peers.complete_connect(connections, id, 1);
        }
        while let Some(closure) = connections.take_closure() {
            peers.handle_closure(connections, closure, now);
        }
        assert_eq!(peers.take_failed_peer(), None);
        peers.connect_peers(connections, now);
        connections
            .wait_for_events(now, Some(now + MIN_RETRY_INTERVAL), None)
            .unwrap();
    }

    #[test]
    fn backlog_reaches_the_second_address_of_a_host() {
        let (_refusing, refusing_address) = bind_socket();
        let listener = TcpListener::bind(ANY_PORT).unwrap();
        let (mut peers, mut connections) =
            begin_attempt(vec![refusing_address, listener.local_addr().unwrap()]);
        let start_time = Instant::now();
        while peers.peers[&1].outgoing.is_none() {
            run_turn(&mut peers, &mut connections, start_time.elapsed());
        }
        listener.accept().unwrap();
    }

    #[test]
    fn superseded_node_closes_its_connections_and_opens_no_further_one() {
        let listener = TcpListener::bind(ANY_PORT).unwrap();
        let (mut peers, mut connections) = begin_attempt(vec![listener.local_addr().unwrap()]);
        peers.addresses[1] = listener.local_addr().unwrap().to_string().into();
        while peers.peers[&1].outgoing.is_none() {
            run_turn(&mut peers, &mut connections, Duration::ZERO);
        }
        peers.disconnect_peers(&mut connections);
        let closure = connections.take_closure().unwrap();
        peers.handle_closure(&mut connections, closure, STARTUP_PERIOD);
        peers.send_packet(&mut connections, 1, &Packet::Probe, &[]);
        peers.connect_peers(&mut connections, 3 * STARTUP_PERIOD);
        assert_eq!(connections.get_count(), 0);
    }

    #[test]
    fn one_turn_opens_a_bounded_number_of_sockets() {
        let (_, mut connections) = begin_attempt(Vec::new());
        let listener = TcpListener::bind(ANY_PORT).unwrap();
        let topology = Topology::parse("[[group]]\nkind = 'a'\ncount = 33", "a.toml".as_ref());
        let mut manifest = Manifest::resolve_topology(&topology.unwrap(), None).unwrap();
        for node in &mut manifest.nodes {
            node.address = listener.local_addr().unwrap().to_string();
        }
        let mut peers = Peers::new(
            &manifest,
            Default::default(),
            0,
            0..1,
            None,
            Waker::new().unwrap(),
        );
        (1..33).for_each(|index| peers.send_packet(&mut connections, index, &Packet::Probe, &[]));
        let counts = [(); 5].map(|()| {
            peers.connect_peers(&mut connections, Duration::ZERO);
            connections.get_count()
        });
        assert_eq!(counts, [8, 16, 24, 32, 32]);
    }

    #[test]
    fn moved_replica_gets_packets_only_at_its_address() {
        let [listener, other_listener] = [(); 2].map(|()| TcpListener::bind(ANY_PORT).unwrap());
        let (_, mut connections) = begin_attempt(Vec::new());
        let topology = "[[group]]\nkind = 'a'\nreplicas = 2";
        let topology = Topology::parse(topology, "a.toml".as_ref()).unwrap();
        let mut manifest = Manifest::resolve_topology(&topology, None).unwrap();
        manifest.move_node(1, None).unwrap();
        manifest.nodes[1].address = listener.local_addr().unwrap().to_string();
        let mut peers = Peers::new(
            &manifest,
            Default::default(),
            0,
            0..2,
            None,
            Waker::new().unwrap(),
        );
        peers.link_checks = LinkChecks::default();

        // A second process of the replica connects between two packets.
        peers.send_packet(&mut connections, 1, &Packet::Probe, b"first");
        let stream = (connections.listener).connect_stream(other_listener.local_addr().unwrap());
        let id = connections.add_connection(stream.unwrap(), None, Protocol::Undetermined);
        let id = id.unwrap();
        peers.accept_peer(&mut connections, id, 1);
        peers.send_packet(&mut connections, 1, &Packet::Probe, b"second");
        assert_eq!(
            connections.prepare_output(id).unwrap().get_queued_bytes(),
            0
        );

        connections.close_connection(id, None);
        connections.take_closure().unwrap();
        while peers.peers[&1].outgoing.is_none() {
            run_turn(&mut peers, &mut connections, Duration::ZERO);
        }
        connections.flush_connections(true);
        drop(connections);
        let mut bytes = Vec::new();
        io::Read::read_to_end(&mut listener.accept().unwrap().0, &mut bytes).unwrap();
        let text = String::from_utf8_lossy(&bytes);
        assert!(text.contains("first") && text.ends_with("second"), "{text}");
    }

    #[test]
    #[cfg(target_os = "linux")]
    #[ignore = "needs root: some kernels restrict socket filters"]
    fn new_socket_connects_after_a_partition_and_the_others_close_as_root() {
        const BPF_RETURN_CONSTANT: u16 = 0x06;
        let (listener, address) = bind_socket();
        let drop_all = socket2::SockFilter::new(BPF_RETURN_CONSTANT, 0, 0, 0);
        listener.attach_filter(&[drop_all]).unwrap();
        listener.listen(8).unwrap();
        let (mut peers, mut connections) = begin_attempt(vec![address]);
        let mut newest_ids = Vec::new();
        for turn_index in 1..5 {
            run_turn(&mut peers, &mut connections, turn_index * HEDGE_INTERVAL);
            newest_ids.extend(peers.peers[&1].connecting_ids.last().copied());
        }
        newest_ids.dedup();
        assert_eq!(
            peers.peers[&1].connecting_ids,
            [newest_ids[0], newest_ids[3]]
        );
        listener.detach_filter().unwrap();
        while peers.peers[&1].outgoing.is_none() {
            run_turn(&mut peers, &mut connections, 5 * HEDGE_INTERVAL);
        }
        assert_eq!(
            (connections.get_count(), peers.get_next_deadline()),
            (1, None)
        );
    }
}
