//! Accepts connections, and bounds their number.
//!
//! At the limit, a new connection displaces an idle client. Without one it is *surplus*: it may still be a
//! peer, which displaces any client, or ask for the status. A request on it is refused, and ends it.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use pavane_core::{Refusal, RefusalKind};
use rustix::process::{Resource, getrlimit};

use super::{Connection, ConnectionId, Connections, Protocol, find_slot};

/// The descriptors that connections leave to the log and other files, or half the limit if less.
const RESERVED_DESCRIPTOR_COUNT: usize = 128;
const MIN_CONNECTION_LIMIT: usize = 16;
/// The least time between two counts of the process's descriptors.
const DESCRIPTOR_COUNT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ACCEPTS_PER_TURN: usize = 64;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The clients without a request are evicted first once they exceed the client count divided by this.
const NEW_CLIENT_DIVISOR: usize = 4;
/// The surplus connections. They take reserved descriptors; further ones wait in the listener's backlog.
const MAX_SURPLUS_COUNT: usize = 32;
const SURPLUS_RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// A client is idle after this time without activity or a request in progress. A busy one is often between two.
const IDLE_DURATION: Duration = Duration::from_secs(1);
const SURPLUS_IDLE_DURATION: Duration = Duration::from_millis(100);
/// The least time between two searches for idle clients, if the first has found none.
const SEARCH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct SlotLimit {
    max_connections: usize,
    pub(super) surplus_count: usize,
    /// A lower bound on the process's descriptors that are no connections of this node.
    other_descriptor_count: usize,
    /// The times before which the descriptors are not counted again, and no idle client is searched for.
    next_count_time: Duration,
    next_search_time: Duration,
    /// The next connections to evict, last first, unless their `activity_time` has changed.
    eviction_candidates: Vec<(ConnectionId, Duration)>,
}

impl SlotLimit {
    pub(super) fn new(max_connections: usize) -> Self {
        Self {
            max_connections,
            ..Self::default()
        }
    }

    pub fn get_connection_limit(&self) -> usize {
        let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        let reserved_count = RESERVED_DESCRIPTOR_COUNT.min(file_limit / 2);
        let free_count = file_limit.saturating_sub(reserved_count + self.other_descriptor_count);
        free_count
            .max(MIN_CONNECTION_LIMIT)
            .min(self.max_connections)
    }

    /// Like [`Self::get_connection_limit`]. If `connection_count` is at a limit that the descriptors
    /// set, it counts them first, since an embedding application may have closed its files.
    fn update_connection_limit(&mut self, connection_count: usize, now: Duration) -> usize {
        let limit = self.get_connection_limit();
        if connection_count < limit || limit == self.max_connections || now < self.next_count_time {
            return limit;
        }
        self.next_count_time = now + DESCRIPTOR_COUNT_INTERVAL;
        // Without a free descriptor the directory cannot be opened, and the last count stays.
        if let Ok(descriptors) = std::fs::read_dir("/dev/fd") {
            // The directory and an accepted connection are among them, but not among the connections.
            self.other_descriptor_count = descriptors.count().saturating_sub(connection_count + 2);
        }
        self.get_connection_limit()
    }
}

impl Connection {
    fn is_idle(&self, now: Duration) -> bool {
        let duration = match self.usage.is_surplus {
            true => SURPLUS_IDLE_DURATION,
            false => IDLE_DURATION,
        };
        self.pending_count == 0
            && !self.is_read_queued
            && self.usage.activity_time + duration <= now
    }
}

impl Connections {
    fn count_regular_connections(&self) -> usize {
        self.slots.len() - self.limits.slots.surplus_count
    }

    pub(super) fn accept_connections(&mut self) {
        let mut limit = self.limits.slots.get_connection_limit();
        // A new connection is read before later ones can displace it.
        for _ in 0..(limit / NEW_CLIENT_DIVISOR / 4).clamp(1, MAX_ACCEPTS_PER_TURN) {
            if self.limits.slots.surplus_count >= MAX_SURPLUS_COUNT.min(limit / 4 + 1)
                && self.count_regular_connections() >= limit
                && !self.evict_clients(self.slots.len(), false)
            {
                self.accept_time = Some(self.now + SURPLUS_RETRY_INTERVAL);
                return;
            }
            let result = self.listener.accept_stream().and_then(|stream| {
                // The kernel assigns the lowest free descriptor, so all lower ones are open.
                let other_count =
                    (stream.as_fd().as_raw_fd() as usize).saturating_sub(self.slots.len());
                let slots = &mut self.limits.slots;
                if other_count > slots.other_descriptor_count {
                    slots.other_descriptor_count = other_count;
                    limit = slots.get_connection_limit();
                }
                if self.slots.len() >= limit {
                    limit = slots.update_connection_limit(self.slots.len(), self.now);
                }
                self.evict_clients(limit + self.limits.slots.surplus_count, false);
                let is_surplus = self.count_regular_connections() >= limit;
                let session = self.tls.clone().map(rustls::ServerConnection::new);
                let session = session.transpose().map_err(io::Error::other)?;
                let id =
                    self.add_connection(stream, session.map(Into::into), Protocol::Undetermined)?;
                self.slots[id.key as usize].usage.is_surplus = is_surplus;
                self.limits.slots.surplus_count += usize::from(is_surplus);
                Ok(())
            });
            match result {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection; if the file limit is the cause, raise it with `ulimit -n`");
                    self.evict_clients(limit.min(self.slots.len()), true);
                    self.accept_time = Some(self.now + ACCEPT_RETRY_INTERVAL);
                    return;
                }
            }
        }
        self.accept_time = Some(self.now);
    }

    /// Fails if `id` is surplus, and no other connection has ended since.
    #[inline]
    pub fn admit_client(&mut self, id: ConnectionId) -> Result<(), Refusal> {
        if !self.is_surplus(id) {
            return Ok(());
        }
        let limit = self.limits.slots.get_connection_limit();
        if self.count_regular_connections() >= limit {
            let message =
                format!("the node is at its limit of {limit} connections, and none is idle");
            return Err(Refusal::new(RefusalKind::Overloaded, message));
        }
        self.clear_surplus(id);
        Ok(())
    }

    /// Makes room for the accepted connection `id` of a peer.
    pub fn admit_peer(&mut self, id: ConnectionId) {
        if self.is_surplus(id) {
            self.reserve_descriptor();
            // An earlier search may have found it idle.
            if self.is_surplus(id) {
                self.clear_surplus(id);
            }
        }
    }

    fn is_surplus(&mut self, id: ConnectionId) -> bool {
        (self.find_connection(id)).is_some_and(|connection| connection.usage.is_surplus)
    }

    fn clear_surplus(&mut self, id: ConnectionId) {
        self.slots[id.key as usize].usage.is_surplus = false;
        self.limits.slots.surplus_count -= 1;
    }

    /// Makes room for a connection to a peer.
    pub fn reserve_descriptor(&mut self) {
        let limit = (self.limits.slots).update_connection_limit(self.slots.len(), self.now);
        self.evict_clients(limit + self.limits.slots.surplus_count, true);
    }

    /// Closes idle clients, or any if `is_forced`, until fewer than `limit` connections are open. Returns
    /// whether they are.
    fn evict_clients(&mut self, limit: usize, is_forced: bool) -> bool {
        let mut candidates = std::mem::take(&mut self.limits.slots.eviction_candidates);
        while self.slots.len() >= limit {
            if candidates.is_empty()
                && (is_forced || self.now >= self.limits.slots.next_search_time)
            {
                candidates = self.list_eviction_candidates(is_forced);
                if candidates.is_empty() {
                    self.limits.slots.next_search_time = self.now + SEARCH_INTERVAL;
                }
            }
            let Some((id, activity_time)) = candidates.pop() else {
                return false;
            };
            if find_slot(&mut self.slots, id).is_some_and(|connection| {
                !connection.is_peer() && connection.usage.activity_time == activity_time
            }) {
                self.limits.eviction_count += 1;
                self.close_connection(id, None);
            }
        }
        if !is_forced {
            self.limits.slots.eviction_candidates = candidates;
        }
        true
    }

    /// Returns at most a sixteenth of the clients, which amortizes the sort: first those that never sent a
    /// request, then the idle ones, and last, if `is_forced`, the others.
    fn list_eviction_candidates(&self, is_forced: bool) -> Vec<(ConnectionId, Duration)> {
        let mut clients = self.list_clients(|_| true);
        let client_count = clients.len();
        let mut unused = self.list_clients(|usage| !usage.has_sent_request && !usage.is_surplus);
        // A loaded node reads a new connection only after all the others.
        unused.retain(|(_, client)| !client.is_read_queued);
        unused.sort_unstable_by_key(|(id, _)| {
            id.generation
                .wrapping_sub(self.next_generation)
                .wrapping_sub(1)
        });
        if unused.len() > client_count.div_ceil(NEW_CLIENT_DIVISOR) {
            clients = unused;
        } else if is_forced {
            clients.retain(|(_, client)| !client.usage.is_surplus);
            clients.sort_by_key(|(_, client)| client.pending_count > 0);
        } else {
            clients.retain(|(_, client)| client.is_idle(self.now));
        }
        clients.truncate(client_count.div_ceil(16));
        let candidates = clients.into_iter().rev();
        candidates
            .map(|(id, client)| (id, client.usage.activity_time))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_recovers_before_an_eviction_once_other_descriptors_are_closed() {
        let mut limits = SlotLimit {
            max_connections: 2 * MIN_CONNECTION_LIMIT,
            other_descriptor_count: usize::MAX / 2,
            ..SlotLimit::default()
        };
        assert_eq!(limits.get_connection_limit(), MIN_CONNECTION_LIMIT);
        let limit = limits.update_connection_limit(MIN_CONNECTION_LIMIT, Duration::ZERO);
        assert_eq!(limit, limits.max_connections);
    }
}
