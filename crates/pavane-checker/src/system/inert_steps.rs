//! Recognizes the steps that only end frames or deposed leaders.
//!
//! A frame can wait for ever, and a deposed leader need take no step. The source of such a step can therefore
//! do whatever its target can, unless something observes the end. `journal/reduction-arguments.md` has the argument.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use pavane_core::{FrameId, Member, Output, PartInfo, Refusal, RefusalKind, TriggerKind};

use super::SystemMachine;
use super::bounds::Bound;
use super::channels::get_instance_id;
use super::defects::has_defect;
use super::encoding::{ClientRequest, StateHeader};
use super::failover::{DeposedLeader, Leadership};
use super::faults::{has_node_parameter, is_replicated};
use super::plan::get_procedure_key;
use crate::machine::ObservedFeatures;

/// What the future of one process depends on, apart from its header and the numbers of its next instances.
struct Process {
    fields: Vec<u8>,
    frames: BTreeMap<FrameId, Frame>,
    /// Each frame whose timeout a new leader expires, with the node of that leader.
    awaited_leaders: Vec<(FrameId, usize)>,
    /// Such a request can expire, which frees its slot and its permits, only after the frame with its responder has ended.
    has_deferred_request: bool,
}

struct Frame {
    part: &'static PartInfo,
    has_permit: bool,
    bytes: Vec<u8>,
}

impl SystemMachine {
    /// Channels and old disks keep traces of ended frames, and the limits of a node count them.
    fn can_have_inert_steps(&self) -> bool {
        self.plan.duplicate_budgets.is_none()
            && !self.plan.has_disk_faults
            && !has_node_parameter(&self.scenario, "frame_limit")
            && !has_node_parameter(&self.scenario, "backlog_bytes")
    }

    pub(super) fn record_overload(&self, output: &Output) {
        if matches!(output, Output::Response { result: Err(refusal), .. } if refusal.kind == RefusalKind::Overloaded)
            && !has_defect!(self, IgnoredLimits)
        {
            self.has_refused_overload.store(true, Ordering::Relaxed);
        }
    }

    pub(super) fn load_observed_features(&self) -> ObservedFeatures {
        let is_relevant = self.can_have_inert_steps();
        ObservedFeatures {
            has_nonces: is_relevant
                && (self.applied_bounds.has_bound(Bound::Nonces)
                    || self.has_viewed_term.load(Ordering::Relaxed)),
            has_limits: is_relevant && self.has_refused_overload.load(Ordering::Relaxed),
        }
    }

    /// See [`Machine::can_simulate`](crate::machine::Machine::can_simulate).
    pub(super) fn is_step_inert(
        &self,
        index: usize,
        source: &[u8],
        target: &[u8],
        features: ObservedFeatures,
    ) -> bool {
        // A `Process` omits the log and the archived entries of a replicated role.
        let has_entries = self.scenario.variant_index > 0 || self.scenario.has_archived_entries;
        let has_log = is_replicated(&self.plan.get_group(index).0)
            && (has_entries || !self.is_unreplicated(index));
        target.len() <= source.len()
            && !has_log
            && self.can_have_inert_steps()
            && self.can_simulate_process(index, source, target, features)
    }

    fn can_simulate_process(
        &self,
        index: usize,
        source: &[u8],
        target: &[u8],
        features: ObservedFeatures,
    ) -> bool {
        let [(before, source_body), (after, target_body)] =
            [source, target].map(StateHeader::split_state);
        let mut ended_requests = (before.pending_requests.iter())
            .filter(|request| !after.pending_requests.contains(request));
        let observes_restarts = features.has_nonces && !has_defect!(self, InertNonces);
        if observes_restarts
            && (before.restart_count, before.has_used_nonce)
                != (after.restart_count, after.has_used_nonce)
            || before.unlimited_messages != after.unlimited_messages
            || !(after.pending_requests.iter())
                .all(|request| before.pending_requests.contains(request))
            || ended_requests.any(|request| self.is_crash_observed(request))
            || !self.can_simulate_leaders(index, &before.leadership, &after.leadership, features)
        {
            return false;
        }
        let includes = |source: &[FrameId], target: &[FrameId]| {
            target.iter().all(|frame| source.contains(frame))
        };
        let (old, new) = (&before.history, &after.history);
        if !includes(&old.expired_frames, &new.expired_frames) {
            return false;
        } else if source_body == target_body {
            return old.watching_frames == new.watching_frames;
        }
        let Some((source, target)) = self
            .read_process(index, source)
            .zip(self.read_process(index, target))
        else {
            return false;
        };
        let is_unchanged = |(id, frame): (&FrameId, &Frame)| {
            source
                .frames
                .get(id)
                .is_some_and(|old| old.bytes == frame.bytes)
                && old.watching_frames.contains(id) == new.watching_frames.contains(id)
        };
        // A frame that remains could wait for one of its instance that has ended.
        let is_unobserved = |(&id, frame): (&FrameId, &Frame)| {
            target.frames.contains_key(&id)
                || !source.has_deferred_request
                    && !self.is_end_observed(frame, features)
                    && (target.frames.keys())
                        .all(|&other| get_instance_id(other) != get_instance_id(id))
        };
        source.fields == target.fields
            && target.frames.iter().all(is_unchanged)
            && source.frames.iter().all(is_unobserved)
            && (target.awaited_leaders.iter()).all(|pair| source.awaited_leaders.contains(pair))
    }

    /// Whether a monitor sees a crash end `request`, which would be an event that the target lacks.
    fn is_crash_observed(&self, request: &ClientRequest) -> bool {
        let refusal = Refusal::new(RefusalKind::Unknown, "");
        let occurrence = self.create_occurrence(request, Some(Err(refusal)));
        (self.scenario.monitors.iter()).any(|monitor| (monitor.is_interested)(&occurrence))
    }

    /// Whether some step can happen after the end of `frame`, and not while it waits.
    fn is_end_observed(&self, frame: &Frame, features: ObservedFeatures) -> bool {
        let part = frame.part;
        let has_keys =
            part.describe_keys.is_some() || self.plan.procedures[&get_procedure_key(part)].is_keyed;
        let frees_slot = part.trigger.is_some_and(|trigger| match trigger.kind {
            TriggerKind::Start => false,
            TriggerKind::Request(_) => features.has_limits,
            _ => !has_defect!(self, IgnoredTimers),
        });
        // A further message can start a part with `create` again.
        part.create.is_some()
            || frees_slot
            || has_keys && !has_defect!(self, IgnoredKeys)
            || frame.has_permit && !has_defect!(self, IgnoredPermits)
    }

    /// Whether a distinct deposed leader of `source` can simulate each one of `target`.
    fn can_simulate_leaders(
        &self,
        index: usize,
        source: &Leadership,
        target: &Leadership,
        features: ObservedFeatures,
    ) -> bool {
        let (Leadership::Successor(sources), Leadership::Successor(targets)) = (source, target)
        else {
            return source == target
                || matches!(
                    (source, target),
                    (Leadership::Successor(_), Leadership::Exclusive)
                );
        };
        let can_simulate = |source: &DeposedLeader, target: &DeposedLeader| {
            source == target
                || (&source.received, &source.late_copies)
                    == (&target.received, &target.late_copies)
                    && self.can_simulate_process(index, &source.state, &target.state, features)
        };
        let mut sources = sources.iter();
        targets
            .iter()
            .all(|target| sources.any(|source| can_simulate(source, target)))
    }

    /// Returns `None` if the process stores a message.
    fn read_process(&self, index: usize, state: &[u8]) -> Option<Process> {
        self.read_node(index, state, |_, node| {
            let content = node.split_content();
            content.messages.is_empty().then_some(())?;
            let mut contents = BTreeMap::from_iter(
                content
                    .frames
                    .into_iter()
                    .map(|frame| (frame.id, frame.bytes)),
            );
            let mut frames = BTreeMap::new();
            for status in node.list_frames() {
                // Two roles of the node can have frames with one address.
                let mut bytes = contents.remove(&status.id)?;
                status.frame?.encode(&mut bytes);
                let (part, has_permit) = (status.part, status.has_permit);
                frames.insert(
                    status.id,
                    Frame {
                        part,
                        has_permit,
                        bytes,
                    },
                );
            }
            let mut awaited_leaders = Vec::new();
            for group in 0..self.plan.group_clients.len() {
                let leader = self.plan.get_group_nodes(group).start;
                for member in [Member::from_node(leader), Member::from_group(group)] {
                    awaited_leaders.extend(
                        node.list_awaiting_frames(member)
                            .map(|(frame, _)| (frame, leader)),
                    );
                }
            }
            Some(Process {
                fields: content.shared,
                frames,
                awaited_leaders,
                has_deferred_request: node.has_deferred_request(),
            })
        })
    }
}
