//! Finds the node that runs a group's replicated role. It performs no I/O.
//!
//! The router keeps a hint for each group that this node sends to. A wrong hint only loses
//! messages, which every protocol tolerates, so the router makes no safety decision.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use pavane_core::{Header, Message};

/// The longest time for which messages wait for a leader, and for which a group is probed after
/// the last message to it.
const HOLD_TIMEOUT: Duration = pavane_core::LEADER_HOLD_TIMEOUT;
/// The bytes held for one group, past which the oldest messages are dropped.
const MAX_HELD_BYTES: usize = 8 << 20;
/// The time from the failure of a connection to a replica until the next attempt without a message for it.
const RECONNECTION_DELAY: Duration = Duration::from_secs(1);
/// The least time between two such attempts, so that the return of many replicas causes no burst of handshakes.
const RECONNECTION_INTERVAL: Duration = Duration::from_millis(50);

/// An action for the event loop.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum RouterOutput {
    /// Ask this node whether it is the leader.
    Probe { node_index: usize },
    /// Connect to this replica, unless a connection exists.
    Reconnect { node_index: usize },
    /// Send a message that was held.
    Send { node_index: usize, message: Message },
    /// Earlier messages to this group may be lost, and a retry can now reach its leader.
    /// Those with `delivered_headers` went to that leader, and need no retry.
    LeaderChange {
        group_index: usize,
        delivered_headers: Vec<Header>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Leader {
    node_index: usize,
    term: u64,
}

/// A former leader says twice that it does not lead: when it resigns, and in answer to the next probe.
/// That answer follows the last message that it returns.
const NOTICE_COUNT: u8 = 2;

/// A node that may still return messages.
#[derive(Clone, Copy)]
struct FormerLeader {
    node_index: usize,
    notice_count: u8,
    deadline: Duration,
}

#[derive(Default)]
struct Route {
    nodes: Range<usize>,
    hint: Option<Leader>,
    /// Whether messages were sent to a hint, so that a new hint means that some may be lost.
    has_sent: bool,
    former_leader: Option<FormerLeader>,
    /// The messages to the new hint, until the change of leader is reported.
    delivered_headers: Option<Vec<Header>>,
    /// Whether the hint has not been heard from since a probe.
    is_silent: bool,
    last_use_time: Duration,
    /// When the group is probed, unless its leader is heard from first.
    probe_time: Option<Duration>,
    held: VecDeque<(Duration, Message)>,
    held_bytes: usize,
}

impl Route {
    fn record_delivery(&mut self, message: &Message) {
        self.has_sent = true;
        if let Some(headers) = &mut self.delivered_headers {
            headers.push(message.header.clone());
        }
    }

    fn await_returns(
        &mut self,
        node_index: usize,
        next_deadline: &mut Option<Duration>,
        time: Duration,
    ) {
        self.former_leader = Some(FormerLeader {
            node_index,
            notice_count: 0,
            deadline: time,
        });
        add_deadline(next_deadline, time);
    }

    /// The change waits for the returned messages. One that follows its own retry, or the abort of its
    /// transaction, would take locks that only a timeout releases.
    fn take_leader_change(&mut self, group_index: usize) -> Option<RouterOutput> {
        let delivered_headers = self
            .delivered_headers
            .take_if(|_| self.former_leader.is_none())?;
        Some(RouterOutput::LeaderChange {
            group_index,
            delivered_headers,
        })
    }

    fn drop_held_messages(&mut self, now: Duration) {
        while let Some((_, message)) = self.held.pop_front_if(|held| now >= held.0 + HOLD_TIMEOUT) {
            self.held_bytes -= get_held_bytes(&message);
        }
        while self.held_bytes > MAX_HELD_BYTES && self.held.len() > 1 {
            self.held_bytes -= self
                .held
                .pop_front()
                .map_or(0, |held| get_held_bytes(&held.1));
        }
    }
}

fn get_held_bytes(message: &Message) -> usize {
    size_of::<Message>() + message.payload.len()
}

/// A replica whose connection has failed. If it became the leader without connections, all its peers would
/// begin their TLS handshakes at once, while their requests wait.
struct Reconnection {
    time: Duration,
    group_index: usize,
    node_index: usize,
}

pub(super) struct Router {
    probe_timeout: Duration,
    routes: HashMap<usize, Route>,
    /// No deadline of a route is earlier.
    next_deadline: Option<Duration>,
    /// Ascending by time, with at most one for each node.
    reconnections: VecDeque<Reconnection>,
    outputs: VecDeque<RouterOutput>,
}

fn schedule_probe(route: &mut Route, next_deadline: &mut Option<Duration>, time: Duration) {
    route.probe_time = Some(time);
    add_deadline(next_deadline, time);
}

fn add_deadline(next_deadline: &mut Option<Duration>, time: Duration) {
    *next_deadline = Some(next_deadline.map_or(time, |deadline| deadline.min(time)));
}

impl Router {
    pub fn new(probe_timeout: Duration) -> Self {
        Self {
            probe_timeout,
            routes: HashMap::default(),
            next_deadline: None,
            reconnections: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }

    pub fn poll_output(&mut self) -> Option<RouterOutput> {
        self.outputs.pop_front()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        let reconnection_time = self.reconnections.front().map(|first| first.time);
        self.next_deadline
            .into_iter()
            .chain(reconnection_time)
            .min()
    }

    /// Returns `message` with the node to send it to, or holds it until a leader is known.
    /// `nodes` are the nodes of the group.
    pub fn route_message(
        &mut self,
        group_index: usize,
        nodes: &Range<usize>,
        message: Message,
        now: Duration,
    ) -> Option<(usize, Message)> {
        let route = self.routes.entry(group_index).or_insert_with(|| Route {
            nodes: nodes.clone(),
            ..Route::default()
        });
        route.last_use_time = now;
        if route.probe_time.is_none() {
            let delay = if route.hint.is_some() {
                self.probe_timeout
            } else {
                Duration::ZERO
            };
            schedule_probe(route, &mut self.next_deadline, now + delay);
        }
        if let Some(leader) = route.hint {
            route.record_delivery(&message);
            return Some((leader.node_index, message));
        }
        route.held_bytes += get_held_bytes(&message);
        route.held.push_back((now, message));
        route.drop_held_messages(now);
        None
    }

    /// Records that `node_index` sent a message on behalf of the group's replicated role.
    pub fn handle_role_message(&mut self, group_index: usize, node_index: usize) {
        if let Some(route) = self.routes.get_mut(&group_index)
            && route
                .hint
                .is_some_and(|leader| leader.node_index == node_index)
        {
            (route.probe_time, route.is_silent) = (None, false);
        }
    }

    /// Records that `node_index` leads the group in `term`.
    pub fn handle_leader(
        &mut self,
        group_index: usize,
        nodes: &Range<usize>,
        node_index: usize,
        term: u64,
        now: Duration,
    ) {
        let route = self.routes.entry(group_index).or_insert_with(|| Route {
            nodes: nodes.clone(),
            ..Route::default()
        });
        if route
            .hint
            .is_some_and(|hint| hint.term > term && hint.node_index != node_index)
        {
            return;
        }
        route.probe_time = None;
        // This announcement may have overtaken the resignation of a leader that is alive.
        if !std::mem::take(&mut route.is_silent)
            && let Some(Leader { node_index, .. }) =
                route.hint.filter(|hint| hint.node_index != node_index)
        {
            route.await_returns(
                node_index,
                &mut self.next_deadline,
                now + self.probe_timeout,
            );
            self.outputs.push_back(RouterOutput::Probe { node_index });
        }
        let leader = Some(Leader { node_index, term });
        if std::mem::replace(&mut route.hint, leader) != leader
            && std::mem::take(&mut route.has_sent)
        {
            route.delivered_headers = Some(Vec::new());
        }
        route.drop_held_messages(now);
        if !route.held.is_empty() {
            route.held_bytes = 0;
            for (_, message) in std::mem::take(&mut route.held) {
                route.record_delivery(&message);
                self.outputs.push_back(RouterOutput::Send {
                    node_index,
                    message,
                });
            }
            schedule_probe(route, &mut self.next_deadline, now + self.probe_timeout);
        }
        self.outputs.extend(route.take_leader_change(group_index));
    }

    /// Records that the connection to `node_index` failed.
    pub fn handle_failure(&mut self, group_index: usize, node_index: usize, now: Duration) {
        self.remove_hint(group_index, node_index, now);
        self.count_notices(group_index, node_index, NOTICE_COUNT);
        if self.routes.contains_key(&group_index)
            && !(self.reconnections.iter()).any(|other| other.node_index == node_index)
        {
            let last_time = self.reconnections.back().map_or(now, |last| last.time);
            self.reconnections.push_back(Reconnection {
                time: (now + RECONNECTION_DELAY).max(last_time + RECONNECTION_INTERVAL),
                group_index,
                node_index,
            });
        }
    }

    /// Records that `node_index` has stopped leading, or has answered a probe as a follower.
    pub fn handle_not_leader(&mut self, group_index: usize, node_index: usize, now: Duration) {
        self.remove_hint(group_index, node_index, now);
        self.count_notices(group_index, node_index, 1);
    }

    fn count_notices(&mut self, group_index: usize, node_index: usize, count: u8) {
        if let Some(route) = self.routes.get_mut(&group_index)
            && let Some(former) = &mut route.former_leader
            && former.node_index == node_index
        {
            former.notice_count += count;
            route
                .former_leader
                .take_if(|former| former.notice_count >= NOTICE_COUNT);
            self.outputs.extend(route.take_leader_change(group_index));
        }
    }

    /// Records that `node_index` is not the group's leader.
    pub fn remove_hint(&mut self, group_index: usize, node_index: usize, now: Duration) {
        if let Some(route) = self.routes.get_mut(&group_index)
            && route
                .hint
                .take_if(|leader| leader.node_index == node_index)
                .is_some()
        {
            route.await_returns(
                node_index,
                &mut self.next_deadline,
                now + self.probe_timeout,
            );
            schedule_probe(route, &mut self.next_deadline, now);
            // A successor that is announced in the same turn would cancel the probe.
            self.handle_time(now);
        }
    }

    /// Probes the groups whose leader is unknown or silent, and reconnects to the replicas of those in use.
    pub fn handle_time(&mut self, now: Duration) {
        while let Some(Reconnection {
            group_index,
            node_index,
            ..
        }) = self.reconnections.pop_front_if(|first| first.time <= now)
        {
            if now < self.routes[&group_index].last_use_time + HOLD_TIMEOUT {
                self.outputs
                    .push_back(RouterOutput::Reconnect { node_index });
            }
        }
        if self.next_deadline.is_none_or(|deadline| now < deadline) {
            return;
        }
        for (&group_index, route) in &mut self.routes {
            route.former_leader.take_if(|former| former.deadline <= now);
            self.outputs.extend(route.take_leader_change(group_index));
            if route.probe_time.take_if(|time| *time <= now).is_some() {
                route.is_silent = true;
                route.drop_held_messages(now);
                if now < route.last_use_time + HOLD_TIMEOUT
                    && (route.has_sent || !route.held.is_empty())
                {
                    self.outputs.extend(
                        route
                            .nodes
                            .clone()
                            .map(|node_index| RouterOutput::Probe { node_index }),
                    );
                    route.probe_time = Some(now + self.probe_timeout);
                }
            }
        }
        self.next_deadline = self
            .routes
            .values()
            .flat_map(|route| {
                [
                    route.probe_time,
                    route.former_leader.map(|former| former.deadline),
                ]
            })
            .flatten()
            .min();
    }
}

#[cfg(test)]
mod tests {
    use pavane_core::{Delivery, FrameId, Header, Iteration, Member, PartId};

    use super::RouterOutput::{LeaderChange, Probe, Reconnect, Send};
    use super::*;

    const GROUP: usize = 1;
    const NODES: Range<usize> = 3..6;
    const PROBES: [RouterOutput; 3] = [
        Probe { node_index: 3 },
        Probe { node_index: 4 },
        Probe { node_index: 5 },
    ];

    fn create_message(point: u16, payload_bytes: usize) -> Message {
        let sender = Member::from_node(0);
        let header = Header {
            sender,
            receiver: Member::from_group(GROUP),
            part: PartId(1),
            frame: FrameId {
                version: Default::default(),
                origin: sender,
                nonce: 0,
                counter: 0,
                path: 0,
            },
            point,
            iteration: Iteration::default(),
            delivery: Delivery::Once,
        };
        Message {
            header,
            payload: vec![0; payload_bytes].into(),
        }
    }

    fn create_change(delivered_points: &[u16]) -> RouterOutput {
        let headers = delivered_points
            .iter()
            .map(|&point| create_message(point, 0).header);
        LeaderChange {
            group_index: GROUP,
            delivered_headers: headers.collect(),
        }
    }

    struct Fixture {
        router: Router,
        now: Duration,
    }

    impl Fixture {
        fn new() -> Self {
            Self {
                router: Router::new(Duration::from_millis(100)),
                now: Duration::ZERO,
            }
        }

        /// Returns a router that has sent one message to node 3, the leader of term 5.
        fn with_leader() -> Self {
            let mut fixture = Self::new();
            assert_eq!(fixture.announce_leader(3, 5), []);
            assert_eq!(fixture.send_message(0, 0), Some(3));
            fixture
        }

        fn send_message(&mut self, point: u16, payload_bytes: usize) -> Option<usize> {
            self.router
                .route_message(
                    GROUP,
                    &NODES,
                    create_message(point, payload_bytes),
                    self.now,
                )
                .map(|routed| routed.0)
        }

        fn announce_leader(&mut self, node_index: usize, term: u64) -> Vec<RouterOutput> {
            self.router
                .handle_leader(GROUP, &NODES, node_index, term, self.now);
            self.advance_time(0)
        }

        fn advance_time(&mut self, elapsed_ms: u64) -> Vec<RouterOutput> {
            self.now += Duration::from_millis(elapsed_ms);
            self.router.handle_time(self.now);
            std::iter::from_fn(|| self.router.poll_output()).collect()
        }
    }

    #[test]
    fn messages_are_held_until_a_probe_finds_the_leader() {
        let mut fixture = Fixture::new();
        assert_eq!(
            (fixture.send_message(1, 0), fixture.send_message(2, 0)),
            (None, None)
        );
        assert_eq!(fixture.advance_time(0), PROBES);
        assert_eq!(fixture.advance_time(99), []);
        assert_eq!(fixture.advance_time(1), PROBES);
        let expected = [1, 2].map(|point| Send {
            node_index: 4,
            message: create_message(point, 0),
        });
        assert_eq!(fixture.announce_leader(4, 1), expected);
        assert_eq!(fixture.announce_leader(4, 1), []);
        assert_eq!(fixture.send_message(3, 0), Some(4));
    }

    #[test]
    fn responsive_leader_is_not_probed() {
        let mut fixture = Fixture::with_leader();
        fixture.router.handle_role_message(GROUP, 3);
        assert_eq!(fixture.advance_time(1_000), []);
        assert_eq!(fixture.router.get_next_deadline(), None);
    }

    #[test]
    fn silent_leader_is_probed_and_replaced_by_a_later_term() {
        let mut fixture = Fixture::with_leader();
        fixture.router.handle_role_message(GROUP, 4);
        assert_eq!(fixture.advance_time(100), PROBES);
        assert_eq!(fixture.announce_leader(4, 4), []);
        assert_eq!(fixture.send_message(1, 0), Some(3));
        assert_eq!(fixture.announce_leader(5, 6), [create_change(&[])]);
        assert_eq!(fixture.announce_leader(3, 5), []);
        assert_eq!(fixture.send_message(2, 0), Some(5));
    }

    #[test]
    fn failure_of_the_leader_starts_probes_at_once() {
        let mut fixture = Fixture::with_leader();
        fixture.router.handle_failure(GROUP, 4, fixture.now);
        assert_eq!(fixture.advance_time(0), []);
        fixture.router.handle_failure(GROUP, 3, fixture.now);
        assert_eq!(fixture.advance_time(0), PROBES);
        // The same leader again: its connection broke, so messages may be lost.
        assert_eq!(fixture.announce_leader(3, 5), [create_change(&[])]);
    }

    #[test]
    fn failed_replicas_are_reconnected_one_at_a_time_while_their_group_is_in_use() {
        let mut fixture = Fixture::with_leader();
        fixture.router.handle_role_message(GROUP, 3);
        for node_index in [4, 5, 4] {
            fixture
                .router
                .handle_failure(GROUP, node_index, fixture.now);
        }
        assert_eq!(fixture.advance_time(999), []);
        assert_eq!(fixture.router.get_next_deadline(), Some(RECONNECTION_DELAY));
        assert_eq!(fixture.advance_time(1), [Reconnect { node_index: 4 }]);
        assert_eq!(fixture.advance_time(50), [Reconnect { node_index: 5 }]);
        assert_eq!(fixture.advance_time(3_000), []);
        fixture.router.handle_failure(GROUP, 4, fixture.now);
        assert_eq!(fixture.advance_time(1_000), []);
        assert_eq!(fixture.router.get_next_deadline(), None);
    }

    #[test]
    fn transfer_is_reported_after_the_last_returned_message() {
        for is_probe_answered in [true, false] {
            let mut fixture = Fixture::with_leader();
            fixture.router.handle_not_leader(GROUP, 3, fixture.now);
            assert_eq!(fixture.advance_time(0), PROBES);
            assert_eq!(fixture.send_message(1, 0), None);
            let message = create_message(1, 0);
            assert_eq!(
                fixture.announce_leader(4, 6),
                [Send {
                    node_index: 4,
                    message
                }]
            );
            // The former leader returns the first message only now.
            fixture.router.remove_hint(GROUP, 3, fixture.now);
            assert_eq!(fixture.send_message(0, 0), Some(4));
            fixture.router.handle_not_leader(GROUP, 5, fixture.now);
            fixture.router.handle_role_message(GROUP, 4);
            assert_eq!(fixture.advance_time(99), []);
            if is_probe_answered {
                fixture.router.handle_not_leader(GROUP, 3, fixture.now);
            }
            assert_eq!(
                fixture.advance_time(u64::from(!is_probe_answered)),
                [create_change(&[1, 0])]
            );
        }
    }

    #[test]
    fn announcement_that_overtakes_a_resignation_also_waits_for_the_former_leader() {
        let mut fixture = Fixture::with_leader();
        assert_eq!(fixture.announce_leader(4, 6), [Probe { node_index: 3 }]);
        fixture.router.handle_not_leader(GROUP, 3, fixture.now);
        assert_eq!(fixture.advance_time(1), []);
        fixture.router.handle_not_leader(GROUP, 3, fixture.now);
        assert_eq!(fixture.advance_time(1), [create_change(&[])]);
    }

    #[test]
    fn probes_and_held_messages_expire() {
        let mut fixture = Fixture::new();
        fixture.send_message(1, 0);
        assert_eq!(fixture.advance_time(5_000), []);
        assert_eq!(fixture.router.get_next_deadline(), None);
        assert_eq!(fixture.announce_leader(3, 1), []);
    }

    #[test]
    fn oldest_held_messages_are_dropped_past_the_byte_limit() {
        let mut fixture = Fixture::new();
        for point in 0..4 {
            fixture.send_message(point, MAX_HELD_BYTES / 3);
        }
        let expected = [2, 3].map(|point| Send {
            node_index: 3,
            message: create_message(point, MAX_HELD_BYTES / 3),
        });
        assert!(fixture.announce_leader(3, 1) == expected);
    }
}
