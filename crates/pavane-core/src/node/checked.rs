//! The half of the node that the checker drives: single actions, and state as canonical bytes.
//!
//! Drain [`Node::poll_output`] after each input and before encoding the state. Decoding also
//! repairs a node whose last step panicked.

use super::{Node, SegmentLengths};
use crate::context::EntryReads;
use crate::{
    Action, Fidelity, FrameId, HintValues, KeepaliveEffect, Member, Message, NodeContent,
    Observations, PartId, PartInfo, Readiness, ReclamationSettings, Rejection, Timing, TimingReads,
    encode_into,
};
use borsh::BorshDeserialize;
use std::ops::{Deref, DerefMut};
use std::{io, time::Duration};

/// A [`Node`] in [`crate::Mode::Checked`], whose steps the checker selects.
pub struct CheckedNode(Node);

impl Deref for CheckedNode {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.0
    }
}

impl DerefMut for CheckedNode {
    fn deref_mut(&mut self) -> &mut Node {
        &mut self.0
    }
}

impl From<Node> for CheckedNode {
    fn from(node: Node) -> Self {
        Self(node)
    }
}

impl Node {
    /// Completes a step: syncs are immediate, and pending changes move out of the fields.
    pub(super) fn settle_state(&mut self) {
        for host_index in 0..self.count_hosts() {
            let is_replicated = host_index == self.hosts.len();
            let (host, mut step_context) = self.get_host(host_index);
            host.observe_timers(&mut step_context);
            let log = step_context.environment.entry_reads.simulated_log.as_mut();
            host.settle_changes(is_replicated, log.map(|log| &mut log.payloads));
            host.verify_notifications(&mut step_context);
        }
    }
}

impl CheckedNode {
    /// Returns the node.
    pub fn into_node(self) -> Node {
        self.0
    }

    /// Lists the steps that the node can take without an input, in an order that depends only on the state.
    pub fn list_actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        for host_index in 0..self.count_active_hosts() {
            let (host, mut step_context) = self.get_host(host_index);
            host.list_actions(&mut step_context, host_index, &mut actions);
        }
        actions
    }

    /// Returns whether the next message for `frame` would interrupt a `scope` around it.
    pub fn has_failed_scope(&mut self, frame: FrameId) -> bool {
        (0..self.count_active_hosts()).any(|host_index| {
            let (host, mut step_context) = self.get_host(host_index);
            host.has_failed_scope(&mut step_context, frame)
        })
    }

    /// Lists the frames whose timeout in [`crate::STATEMENT_SLOT`] a new leader of `group` would expire,
    /// as [`crate::Input::LeaderChange`] does. It needs [`Fidelity::has_awaited_groups`].
    pub fn list_awaiting_frames(
        &self,
        group: Member,
    ) -> impl Iterator<Item = (FrameId, &'static PartInfo)> {
        let hosts = self.list_hosts().take(self.count_active_hosts());
        hosts.flat_map(move |host| host.frames.list_awaiting_frames(group))
    }

    /// Lists the starts of a sweep of the collector. Only a node with channels can run them.
    pub fn list_collections(&self) -> impl Iterator<Item = Action> {
        let hosts = self
            .list_hosts()
            .take(self.count_active_hosts())
            .enumerate();
        hosts.filter_map(|(host_index, host)| host.find_collection(host_index))
    }

    /// Lists the frames that are blocked in a loop, each with what a production node does after its step.
    pub fn list_loop_keepalives(&self) -> impl Iterator<Item = (FrameId, KeepaliveEffect)> {
        self.list_hosts()
            .flat_map(|host| host.frames.list_loop_keepalives())
    }

    /// Returns the frames that a keepalive for `frame` keeps from being abandoned, and how it is passed on.
    pub fn trace_keepalive(&self, frame: FrameId) -> Option<(Vec<FrameId>, KeepaliveEffect)> {
        self.list_hosts()
            .find_map(|host| host.frames.trace_keepalive(frame))
    }

    /// Returns the `retransmit_interval` that the node has on a cluster.
    pub fn get_retransmit_interval(&self) -> Duration {
        let parameters = &self.0.environment.config.parameters;
        crate::settings::Settings::new(parameters, crate::Mode::Production).retransmit_interval
    }

    /// Returns the settings that the node has on a cluster.
    pub fn get_reclamation_settings(&self) -> ReclamationSettings {
        let parameters = &self.0.environment.config.parameters;
        let settings = crate::settings::Settings::new(parameters, crate::Mode::Production);
        ReclamationSettings {
            abandon_timeout: settings.abandon_timeout,
            keepalive_interval: settings.get_keepalive_interval(),
            mailbox_limit: settings.mailbox_limit,
        }
    }

    /// Returns the period or interval of the periodic or condition procedure that `action` starts.
    pub fn get_start_interval(&mut self, action: &Action) -> Option<Duration> {
        let (host, mut step_context) = self.get_host(action.host_index);
        host.get_start_interval(&mut step_context, action)
    }

    /// Lists the frame, the slot and the duration of each armed timeout, also if it cannot fire now. After a
    /// decoding, the duration is zero unless [`Fidelity::has_durable_durations`] applies.
    pub fn list_armed_timeouts(&self) -> impl Iterator<Item = (FrameId, u8, Duration)> {
        self.list_hosts()
            .flat_map(|host| host.list_armed_timeouts())
    }

    /// Lists the procedure's part and the key of each armed `Timer`, also if it cannot fire now.
    pub fn list_armed_timers(&mut self) -> Vec<(PartId, Vec<u8>)> {
        let mut timers = Vec::new();
        let replicated = self.0.port.iter_mut().map(|port| &mut port.host);
        for host in self.0.hosts.iter_mut().chain(replicated) {
            host.list_armed_timers(&mut timers);
        }
        timers
    }

    /// Lists the durable messages that a retransmission would repeat.
    pub fn list_unacknowledged_messages(&self) -> impl Iterator<Item = &Message> {
        self.list_hosts()
            .flat_map(|host| host.list_unacknowledged_messages())
    }

    /// Returns whether the node has stored `message` and would answer a copy with a deferral.
    pub fn is_message_deferred(&self, message: &Message) -> bool {
        let Ok((host_index, Some(_))) = self.find_target(message) else {
            return false;
        };
        let host = self.list_hosts().nth(host_index);
        host.is_some_and(|host| host.find_excess(&message.header).is_some())
    }

    /// Sets the values that depend on timing, and resets [`CheckedNode::get_timing_reads`]. Returns the
    /// previous values.
    pub fn set_timing(&mut self, timing: Timing) -> Timing {
        self.0.environment.timing_reads.take();
        std::mem::replace(&mut self.0.environment.timing, timing)
    }

    /// Sets the optional behaviours, before the node starts or decodes a state.
    pub fn set_fidelity(&mut self, fidelity: Fidelity) {
        let environment = &mut self.0.environment;
        let kind = environment.config.membership.list_groups()[environment.group_index].kind;
        environment.fidelity = Fidelity {
            has_entries: fidelity.has_entries && kind.is_replicated(),
            ..fidelity
        };
    }

    /// Returns which values that depend on timing local code has read.
    pub fn get_timing_reads(&self) -> TimingReads {
        self.0.environment.timing_reads.borrow().0
    }

    /// Returns the values that local code has read since [`CheckedNode::set_timing`].
    pub fn get_hint_values(&self) -> HintValues {
        HintValues {
            sample: self.0.environment.timing.sample,
            values: self.0.environment.timing_reads.borrow().1.clone(),
        }
    }

    /// Like [`CheckedNode::list_actions`], with `hints` and the default of every other value.
    pub fn list_actions_with(&mut self, hints: HintValues) -> Vec<Action> {
        self.set_timing(Timing {
            sample: hints.sample,
            ..Timing::default()
        });
        self.0.environment.timing_reads.get_mut().1 = hints.values;
        self.0.environment.has_fixed_reads = true;
        let actions = self.list_actions();
        self.0.environment.has_fixed_reads = false;
        self.set_timing(Timing::default());
        actions
    }

    /// Runs one action that [`CheckedNode::list_actions`] returned for the current state.
    pub fn run_action(&mut self, action: &Action) {
        self.run_input(action.host_index, |host, step_context| {
            host.run_action(step_context, action)
        });
    }

    /// Runs the start `action` without consuming an instance id. Each frame of the instance must end
    /// in its first step, so that nothing can compare its id with another.
    pub fn run_uncounted_start(&mut self, action: &Action) {
        self.run_input(action.host_index, |host, step_context| {
            host.run_action(step_context, action);
            host.release_instance_id(action.part.expect("a start has a part").id);
        });
    }

    /// Whether an instance has the current boot nonce in its id, unless [`Self::replace_instance_number`] has
    /// restored the number before it.
    pub fn has_started_instance(&self) -> bool {
        self.list_hosts().any(|host| host.has_started_instance())
    }

    /// Whether a request counts toward its `limit` after `defer`.
    pub fn has_deferred_request(&self) -> bool {
        (self.list_hosts()).any(|host| !host.services.deferred.is_empty())
    }

    /// Sets the number of the next instance of the procedure at `request_index` in [`Node::list_requests`], and
    /// returns the previous one.
    pub fn replace_instance_number(&mut self, request_index: usize, number: u64) -> u64 {
        let (host_index, trigger_index) = self.request_targets[request_index];
        (self.get_host(host_index).0).replace_instance_number(trigger_index, number)
    }

    /// Returns whether delivering `message` now would run a step. Delivering it earlier only buffers
    /// it, which is equivalent to delaying it. A message that the node would reject as unknown or
    /// malformed is ready, so that the rejection is found.
    pub fn classify_message(&self, message: &Message) -> Readiness {
        match self.find_target(message) {
            _ if message.header.part == PartId::NONE => Readiness::Never,
            Ok((host_index, Some(part))) => self
                .list_hosts()
                .nth(host_index)
                .expect("a part has a host")
                .classify_message(part, message),
            Err(Rejection::NotLeader) => Readiness::Later,
            Ok((_, None)) | Err(_) => Readiness::Ready,
        }
    }

    /// Sets the options that the choices of the next input take, and clears the observations.
    pub fn set_choices(&mut self, choices: &[usize]) {
        choices.clone_into(&mut self.0.environment.choices);
        self.0.environment.member_classes.classes.clear();
        self.take_observations();
    }

    /// Restricts each `Context::choose_member` until the next [`Self::set_choices`].
    pub fn set_member_classes(&mut self, classes: crate::MemberClasses) {
        self.0.environment.member_classes = classes;
    }

    /// Makes a choice among `option_count` options, at least one, as the next one of the current input.
    pub fn take_choice(&mut self, option_count: usize) -> usize {
        self.0.environment.take_choice(option_count)
    }

    /// Makes the next input fill [`Observations::moved_timers`].
    pub fn mark_timers(&mut self) {
        self.0.environment.observations.moved_timers = Some(Vec::new());
        for host_index in 0..self.count_hosts() {
            self.get_host(host_index).0.mark_timers();
        }
    }

    /// Returns what [`Node::take_observations`] would, and keeps it.
    pub fn get_observations(&self) -> &Observations {
        &self.0.environment.observations
    }

    /// Appends the state. It omits deadlines, arrival order and the node's own index, except where a
    /// field or frame holds its member.
    pub fn encode_state(&mut self, output: &mut Vec<u8>) -> SegmentLengths {
        let (mut lengths, mut start) = (SegmentLengths::new(), output.len());
        let mut end_segment = |output: &Vec<u8>| {
            lengths.push((output.len() - std::mem::replace(&mut start, output.len())) as u32)
        };
        if self.0.environment.fidelity.has_entries {
            let first_index = self.0.port.as_ref().map_or(1, |port| port.first_index);
            encode_into(&(&self.0.environment.entry_reads, first_index), output);
        }
        if let Some(port) = &mut self.0.port {
            // Without a summary, a state has the hash that earlier traces have recorded.
            let has_summary = !port.get_summary().is_empty();
            encode_into(
                &(
                    port.applied_index,
                    u8::from(port.is_paused) | (u8::from(has_summary) << 1),
                    &port.host.services.problem,
                ),
                output,
            );
            if has_summary {
                encode_into(&port.host.services.summary, output);
            }
            end_segment(output);
            port.host.encode_state(&self.0.environment, output);
        } else {
            end_segment(output);
        }
        end_segment(output);
        for host in &mut self.0.hosts {
            host.encode_state(&self.0.environment, output);
            end_segment(output);
        }
        lengths
    }

    /// Replaces the state with the output of [`CheckedNode::encode_state`] on a node of the same kind.
    pub fn decode_state(&mut self, mut input: &[u8]) -> io::Result<SegmentLengths> {
        let (mut lengths, mut remaining) = (SegmentLengths::new(), input.len());
        let mut end_segment = |input: &[u8]| {
            lengths.push((std::mem::replace(&mut remaining, input.len()) - input.len()) as u32)
        };
        // The entries and the port come first, because the conditions of the roles may read them.
        let mut first_index = 1;
        if self.0.environment.fidelity.has_entries {
            (self.0.environment.entry_reads, first_index) =
                BorshDeserialize::deserialize(&mut input)?;
        }
        if let Some(port) = &mut self.0.port {
            port.first_index = first_index;
            let (applied_index, flags, problem) = <(_, u8, _)>::deserialize(&mut input)?;
            port.is_paused = flags & 1 != 0;
            let summary = match flags & 2 {
                0 => Vec::new(),
                _ => Vec::deserialize(&mut input)?,
            };
            (port.applied_index, port.is_start_pending) = (applied_index, false);
            end_segment(input);
            let (host, mut step_context) = self.0.get_host(self.0.hosts.len());
            host.decode_state(&mut step_context, &mut input)?;
            (host.services.problem, host.services.summary) = (problem, summary);
        } else {
            end_segment(input);
        }
        end_segment(input);
        for host_index in 0..self.0.hosts.len() {
            let (host, mut step_context) = self.get_host(host_index);
            host.decode_state(&mut step_context, &mut input)?;
            end_segment(input);
        }
        Ok(lengths)
    }

    /// Returns the state in parts, without the ids of instances and the sequence numbers of messages.
    pub fn split_content(&mut self) -> NodeContent {
        let mut content = NodeContent::default();
        if let Some(port) = &mut self.0.port {
            let (services, shared) = (&port.host.services, &mut content.shared);
            encode_into(
                &(port.applied_index, port.first_index, port.is_paused),
                shared,
            );
            encode_into(&(&services.problem, &services.summary), shared);
            port.host.append_content(&mut content);
        }
        for host in &mut self.0.hosts {
            host.append_content(&mut content);
        }
        content
    }

    /// Appends what survives a crash.
    pub fn encode_disk(&mut self, output: &mut Vec<u8>) {
        self.0
            .hosts
            .iter_mut()
            .for_each(|host| host.encode_disk(output));
        if let Some(log) = &self.0.environment.entry_reads.simulated_log {
            encode_into(log, output);
        }
    }

    /// Replaces the state with that of a crashed node, which [`Node::start`] restarts. `disk` is the
    /// output of [`CheckedNode::encode_disk`], or `None` for an empty disk.
    pub fn decode_disk(&mut self, mut disk: Option<&[u8]>) -> io::Result<()> {
        if let Some(port) = &mut self.0.port {
            (port.applied_index, port.is_start_pending, port.is_paused) = (0, false, false);
            port.first_index = 1;
            port.host.decode_disk(None)?;
        }
        self.0
            .hosts
            .iter_mut()
            .try_for_each(|host| host.decode_disk(disk.as_mut()))?;
        self.0.environment.entry_reads = EntryReads::default();
        if self.0.environment.fidelity.has_entries && self.0.port.is_none() {
            let log = disk
                .as_mut()
                .map(BorshDeserialize::deserialize)
                .transpose()?;
            self.0.environment.entry_reads.simulated_log = Some(log.unwrap_or_default());
        }
        Ok(())
    }
}
