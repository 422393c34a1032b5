//! The keepalives of loops, and the messages that a node drops because they wait for too long.
//!
//! A search needs neither, since any message may stay undelivered and any frame may be abandoned. A run
//! restarts and expires these deadlines when a production node would.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pavane_core::{LEADER_HOLD_TIMEOUT, MAX_KEEPALIVE_HOP_COUNT};

use super::clock::TICK;
use super::run::Run;
use crate::machine::{FrameTimers, Keepalives, MessageAddress, Readiness, TimerInfo, TimerKind};
use crate::transitions::{MessageId, StateId};

/// The [`TimerInfo::action`] of a timer that drops messages.
pub(super) const RECLAMATION_ACTION: usize = usize::MAX;

/// A period that has no action at its end. Its timer has the key of its subject, changed by this value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Period {
    /// A frame sends no keepalive.
    KeepaliveInterval = 1,
    /// A node keeps the messages for the later calls of an instance.
    LaterCalls = 2,
}

impl Period {
    fn compute_key(self, subject: u64) -> u64 {
        subject ^ self as u64
    }
}

/// The messages that one timer drops.
struct WaitingMessages {
    messages: Vec<MessageId>,
    timeout: Duration,
    calling_instance: Option<u64>,
}

impl<'a> Run<'a> {
    fn get_frames(&self, state: StateId) -> &'a FrameTimers {
        &self.semantics.transitions.get_timers(state).reclamation
    }

    fn get_current_frames(&self, node: u32) -> &'a FrameTimers {
        self.get_frames(self.state.nodes[node as usize])
    }

    fn start_period(&mut self, node: u32, period: Period, subject: u64, duration: Duration) {
        (self.clock).arm_timers(node, &[(period.compute_key(subject), duration)]);
        self.periods.insert((node, period, subject));
    }

    /// Adds the periods that still last to the next visit of the clock, so that it skips the end of none.
    pub(super) fn enable_periods(&mut self) {
        for (node, period, subject) in std::mem::take(&mut self.periods) {
            let key = period.compute_key(subject);
            let has_subject = period == Period::LaterCalls
                || self.get_current_frames(node).frame_keys.contains(&subject);
            if has_subject && self.clock.is_pending(node, key) {
                self.clock.enable_timer(node, key, period as u64);
                self.periods.insert((node, period, subject));
            }
        }
    }

    /// Returns the time since the first step of the frame `key` of `node`, or since the start of the run,
    /// if that is less than `limit`.
    fn measure_frame_age(&self, node: u32, key: u64, limit: Duration) -> Option<Duration> {
        let measure_age = |time| {
            let age = u64::try_from(self.clock.now - time).ok();
            age.map(Duration::from_nanos).filter(|&age| age < limit)
        };
        for taken in self.steps.iter().rev() {
            let age = measure_age(self.clock.get_event_time(taken.event_index))?;
            if taken.step.node == node && !self.get_frames(taken.source).frame_keys.contains(&key) {
                return Some(age);
            }
        }
        measure_age(0)
    }

    /// Returns whether the keepalives of the frame `key` of `node` are due, and starts their next interval.
    fn take_keepalive_turn(&mut self, node: u32, key: u64) -> bool {
        let period = Period::KeepaliveInterval;
        if self.clock.is_pending(node, period.compute_key(key)) {
            return false;
        }
        let interval = self.get_current_frames(node).settings.keepalive_interval + TICK;
        let age = self.measure_frame_age(node, key, interval);
        self.start_period(node, period, key, interval - age.unwrap_or_default());
        age.is_none()
    }

    /// Lists the names in the messages that `node` would have buffered for the addresses that `is_selected`.
    fn list_buffered_names(
        &self,
        node: u32,
        is_selected: impl Fn(&MessageAddress) -> bool,
    ) -> Vec<(u32, u64)> {
        let (transitions, mut names) = (self.semantics.transitions, Vec::new());
        for &message in &self.state.network {
            if let Some(address) = transitions.find_address(message)
                && !address.names.is_empty()
                && is_selected(address)
                && (transitions.get_message(message).info.destinations).contains(&(node as usize))
                && transitions.classify_message(self.state.nodes[node as usize], message)
                    == Readiness::Later
            {
                names.extend(&address.names);
            }
        }
        names
    }

    /// Adds the names in buffered messages to the receivers of `keepalives`, also behind a receiver that has not started.
    fn list_keepalive_receivers(&self, node: u32, keepalives: &Keepalives) -> Vec<(u32, u64)> {
        let has_frame = |node, key| self.get_current_frames(node).frame_keys.contains(&key);
        let (mut receivers, mut index) = (keepalives.receivers.clone(), 0);
        if !keepalives.is_empty() {
            receivers.extend(self.list_buffered_names(node, |address| {
                keepalives.buffering_frames.contains(&address.frame_key)
                    || !has_frame(node, address.frame_key)
                        && (address.calling_instance)
                            .is_some_and(|key| keepalives.calling_instances.contains(&key))
            }));
        }
        while let Some(&(node, key)) = receivers.get(index) {
            if !has_frame(node, key) && !receivers[..index].contains(&(node, key)) {
                receivers
                    .extend(self.list_buffered_names(node, |address| address.frame_key == key));
            }
            index += 1;
        }
        receivers
    }

    /// Delivers the `keepalives` of the frame `key` of `node` if they are due, and those that pass them on.
    fn send_keepalives(&mut self, node: u32, key: u64, keepalives: &'a Keepalives) {
        let mut senders = VecDeque::from([(node, key, keepalives, 0)]);
        while let Some((node, key, keepalives, hop_count)) = senders.pop_front() {
            let receivers = self.list_keepalive_receivers(node, keepalives);
            if receivers.is_empty() && keepalives.calling_instances.is_empty()
                || !self.take_keepalive_turn(node, key)
            {
                continue;
            }
            let timeout = self.get_current_frames(node).settings.abandon_timeout;
            for &instance in &keepalives.calling_instances {
                self.start_period(node, Period::LaterCalls, instance, timeout);
            }
            for (node, key) in receivers {
                let state = self.state.nodes[node as usize];
                let (kept_keys, next) = self.semantics.transitions.trace_keepalive(state, key);
                let keys = kept_keys.iter().chain([&key]);
                (self.clock).arm_timers(node, &Vec::from_iter(keys.map(|&key| (key, timeout))));
                if hop_count < MAX_KEEPALIVE_HOP_COUNT {
                    senders.push_back((node, key, next, hop_count + 1));
                }
            }
        }
    }

    /// Restarts the deadlines that the latest step postpones at other frames. It has armed `timers`.
    pub(super) fn postpone_reclamations(&mut self, timers: &[(u64, Duration)]) {
        let taken = *self.steps.last().expect("a step was taken");
        let node = taken.step.node;
        for (key, keepalives) in &self.get_current_frames(node).loops {
            if timers.iter().any(|timer| timer.0 == *key) {
                self.send_keepalives(node, *key, keepalives);
            }
        }
        // A node stores a message that comes too early, which restarts the deadline of its frame.
        let transitions = self.semantics.transitions;
        for &message in &taken.transition.messages {
            for &receiver in &transitions.get_message(message).info.destinations {
                let state = self.state.nodes[receiver];
                if transitions.classify_message(state, message) == Readiness::Later
                    && let Some(address) = transitions.find_address(message)
                    && !address.is_durable
                {
                    let timeout = self.get_frames(state).settings.abandon_timeout;
                    (self.clock).arm_timers(receiver as u32, &[(address.frame_key, timeout)]);
                }
            }
        }
    }

    /// Lists the messages that wait for a leader, or for the start of a volatile frame, by the node and key of their timer.
    fn list_waiting_messages(&self) -> BTreeMap<(u32, u64), WaitingMessages> {
        let (transitions, mut timers) = (self.semantics.transitions, BTreeMap::new());
        for &message in &self.state.network {
            let record = transitions.get_message(message);
            let is_waiting = |&node: &usize| {
                transitions.classify_message(self.state.nodes[node], message) != Readiness::Ready
            };
            let nodes = &record.info.destinations;
            if record.info.kind.is_optional() || !nodes.iter().all(is_waiting) {
                continue;
            }
            let Some(address) = transitions.find_address(message) else {
                continue;
            };
            let mut receivers = (nodes.iter())
                .map(|&node| (node as u32, self.get_current_frames(node as u32)))
                .filter(|(_, frames)| frames.is_leader || !address.needs_leader);
            let has_frame = (receivers.clone())
                .any(|(_, frames)| frames.frame_keys.contains(&address.frame_key));
            let (id, timeout, calling_instance) = match receivers.next() {
                None => {
                    let key = record.fingerprint as u64 | TimerInfo::FRAME_BIT;
                    ((nodes[0] as u32, key), LEADER_HOLD_TIMEOUT, None)
                }
                Some(_) if has_frame || address.is_durable => continue,
                Some((node, frames)) => (
                    (node, address.frame_key),
                    frames.settings.abandon_timeout,
                    address.calling_instance,
                ),
            };
            let waiting = timers.entry(id).or_insert(WaitingMessages {
                messages: Vec::new(),
                timeout,
                calling_instance,
            });
            waiting.messages.push(message);
        }
        timers
    }

    /// Lists the node and the timer of each reclamation of messages.
    pub(super) fn list_reclamation_timers(&self) -> impl Iterator<Item = (u32, TimerInfo)> {
        let transitions = self.semantics.transitions;
        let timers = self.list_waiting_messages().into_iter();
        timers.map(|((node, key), waiting)| {
            let contents = waiting.messages.iter();
            let parts = contents.flat_map(|&id| &transitions.get_message_content(id).parts);
            let timer = TimerInfo {
                action: RECLAMATION_ACTION,
                key,
                class: parts.fold(0, |sum, part| sum.wrapping_add(part.hash as u64)),
                kind: TimerKind::Abandonment,
                duration: waiting.timeout,
                unranked_duration: waiting.timeout,
            };
            (node, timer)
        })
    }

    /// Drops the messages of the timer `key` of `node`, unless the node keeps them for a later call.
    pub(super) fn reclaim_messages(&mut self, node: u32, key: u64) {
        let timers = self.list_waiting_messages();
        let waiting = &timers[&(node, key)];
        let is_kept = waiting.calling_instance.is_some_and(|instance| {
            let calls = (timers.iter())
                .filter(|(id, other)| id.0 == node && other.calling_instance == Some(instance));
            (self.clock).is_pending(node, Period::LaterCalls.compute_key(instance))
                && calls.count() <= self.get_current_frames(node).settings.mailbox_limit
        });
        for &message in waiting.messages.iter().filter(|_| !is_kept) {
            self.state.remove_message(message);
            self.reclaimed_messages.push((self.steps.len(), message));
        }
    }
}
