//! Runs one step of a real node, once for each sequence of choices.

mod restarts;

use pavane_core::exposure::{hide_exposure, track_senders};
use pavane_core::{
    Action, ActionKind, CheckedNode, Delivery, FrameId, Member, Output, Recovery, Refusal,
    RefusalKind, Rejection, Timing, encode,
};

pub(super) use self::restarts::list_crash_points;
use super::SystemMachine;
use super::defects::has_defect;
use super::describe::get_site_id;
use super::encoding::{ClientRequest, Envelope, ProcessKind, StateHeader, Transmission};
use super::failover::Leadership;
use super::old_disks::encode_disk;
use super::outcomes::OutcomeIndex;
use super::plan::get_procedure_key;
use super::repetition::Repetition;
use super::setup::compute_setup_refusal_site;
use super::timing::StepResult;
use crate::machine::{ALL_PLACEMENTS, NodeInput, Outcome};
use crate::scenario::{Disk, EncodedRequest, Goal, Observation, Occurrence};
use crate::transitions::catch_panic;

/// A step without a message.
pub(super) enum NodeAction {
    Core(Action),
    /// A start under [`Repetition::Sending`].
    RepeatedStart(Action),
    Restart(Disk),
    /// A restart with the element of [`StateHeader::setup_disks`] at this index.
    RestartFromSetup(usize),
    /// A deposed leader learns of its successor.
    Stop,
    /// A permanent failure, which spends these budgets.
    Fail(crate::machine::BudgetMask),
}

/// When the connection of a client breaks.
#[derive(Clone, Copy, PartialEq)]
enum Disconnection {
    BeforeRequest,
    BeforeResponse,
}

/// The step that is being built.
pub(super) struct StepBuilder<'a> {
    machine: &'a SystemMachine,
    index: usize,
    header: StateHeader,
    outcome: Outcome,
    has_output: bool,
    /// Whether it has started an uncounted instance, or sent something that a restart discards.
    has_used_nonce: bool,
    /// Whether a failover finds a running majority, so that it is no recovery.
    keeps_recovery: bool,
    /// Selects one of `recoveries`, which a start of the node fills.
    pub(super) recovery_index: usize,
    pub(super) recoveries: Vec<Recovery>,
    transmission: Transmission,
    /// Ends the enumeration of the step's choices.
    pub(super) is_last_choice: bool,
}

impl SystemMachine {
    /// Lists the actions of `node`: its own, then its restarts.
    pub(super) fn list_actions(
        &self,
        index: usize,
        header: &StateHeader,
        node: &mut CheckedNode,
    ) -> Vec<NodeAction> {
        if header.leadership == Leadership::Failed {
            return Vec::new();
        }
        let rule = &self.plan.get_group(index).1;
        // A backup reserves one of the remaining restarts.
        let count_used = |disk| {
            header.restart_count + u32::from(disk == Disk::Old) * u32::from(header.backup_count)
        };
        let disks = rule.disks.iter().filter(|&&disk| {
            header.process_kind != ProcessKind::Replaced
                && (count_used(disk) as usize) < rule.per_node_limit
        });
        let restarts = disks.map(|&disk| NodeAction::Restart(disk));
        let mut actions = node.list_actions();
        let get_timer = |action: &Action| {
            action
                .part
                .filter(|_| action.kind == ActionKind::StartOnTimer)
                .map(get_procedure_key)
        };
        let timers: Vec<_> = actions.iter().filter_map(get_timer).collect();
        let is_preceded = |key| {
            self.plan.procedures[&key]
                .earlier_timers
                .iter()
                .any(|earlier| timers.contains(earlier))
        };
        actions.retain(|action| !get_timer(action).is_some_and(is_preceded));
        let is_sending =
            |action: &&Action| self.plan.find_repetition(action) == Some(Repetition::Sending);
        let repeated = Vec::from_iter(
            actions
                .iter()
                .filter(is_sending)
                .cloned()
                .map(NodeAction::RepeatedStart),
        );
        let actions = actions.into_iter().map(NodeAction::Core).chain(repeated);
        if header.leadership == Leadership::Deposed {
            return actions.chain([NodeAction::Stop]).collect();
        }
        let collections = node.list_collections().map(NodeAction::Core);
        let rollbacks = (0..header.setup_disks.len()).map(NodeAction::RestartFromSetup);
        let actions = actions.chain(restarts).chain(collections);
        let failure = rule
            .failure_budgets
            .filter(|_| header.process_kind != ProcessKind::Replaced);
        actions
            .chain(rollbacks)
            .chain(failure.map(NodeAction::Fail))
            .collect()
    }

    pub(super) fn get_request(&self, request: &ClientRequest) -> &EncodedRequest {
        &self.clients[request.client_index as usize]
            [(request.request_index & !ClientRequest::RETRY_BIT) as usize]
    }

    /// Returns the state of a node that starts with an empty disk, with the outputs of its start.
    pub(super) fn start_node(&self, index: usize) -> Vec<Outcome> {
        self.enumerate_timed_outcomes(index, |choices, timing| {
            self.visit_scratch_node(index, |node| {
                node.set_choices(choices);
                node.set_timing(timing);
                let (outcome, option_counts, reads, _) = self.finish_step(
                    index,
                    self.create_initial_header(index),
                    node,
                    |step, node| step.boot_node(node, Disk::Intact, None),
                );
                (Some(outcome), option_counts, reads)
            })
        })
    }

    /// Lists the outcomes of `input`, which `run` passes to the node unless a fault intervenes.
    pub(super) fn execute_step(
        &self,
        index: usize,
        state: &[u8],
        input: NodeInput<'_>,
        run: impl Fn(&mut StepBuilder<'_>, &mut CheckedNode),
    ) -> Vec<Outcome> {
        let losable_request = self.find_losable_request(input);
        let refused_request = (losable_request.as_ref())
            .filter(|request| !self.can_accept_request(index, state, request));
        let mut outcomes =
            self.list_outcomes(index, state, input, |step, node| match refused_request {
                Some(request) => step.repeat_request(request),
                None => run(step, node),
            });
        self.resolve_unlimited_messages(state, input, &mut outcomes);
        let count_restarts = |state: &[u8]| StateHeader::split_state(state).0.restart_count;
        if let NodeInput::Action(action) = input
            && self.has_failovers(Member::from_node(index))
            && outcomes[0].violation.is_none()
            && count_restarts(&outcomes[0].state) > count_restarts(state)
        {
            let mut failovers = self.list_outcomes(index, state, input, |step, node| {
                step.keeps_recovery = true;
                step.run_action(node, action);
            });
            let mut outcome_index = OutcomeIndex::default();
            failovers.retain(|outcome| !outcome_index.has_outcome(&outcomes, outcome));
            for outcome in &mut failovers {
                outcome
                    .notes
                    .push("keeps the id of its recovery".to_owned());
            }
            outcomes.append(&mut failovers);
        }
        if let Some(request) = &losable_request {
            let fault_free_count = outcomes.len();
            let after_arrival = refused_request
                .is_none()
                .then_some(Disconnection::BeforeResponse);
            for disconnection in [Disconnection::BeforeRequest]
                .into_iter()
                .chain(after_arrival)
            {
                outcomes.extend(self.list_outcomes(index, state, input, |step, node| {
                    step.disconnect_client(node, request, disconnection)
                }));
            }
            for outcome in &mut outcomes[fault_free_count..] {
                outcome.excluded_placements = ALL_PLACEMENTS;
            }
        }
        outcomes
    }

    pub(super) fn create_occurrence(
        &self,
        request: &ClientRequest,
        result: Option<Result<Vec<u8>, Refusal>>,
    ) -> Occurrence {
        Occurrence::Request {
            client_index: request.client_index,
            request_index: request.request_index,
            name: self.get_request(request).type_name.to_owned(),
            payload: request.payload.clone(),
            result,
        }
    }

    /// Delivers `replies` to one gather as one step.
    pub(super) fn deliver_replies(&self, index: usize, state: &[u8], replies: &[&[u8]]) -> Outcome {
        self.modify_node(index, state, |header, node| {
            node.set_choices(&[]);
            let deliver_all = |step: &mut StepBuilder<'_>, node: &mut CheckedNode| {
                for reply in replies {
                    step.deliver_envelope(node, Envelope::decode_message(reply));
                }
            };
            self.finish_step(index, header, node, deliver_all).0
        })
    }

    /// Runs `input` and collects its effects.
    pub(super) fn finish_step(
        &self,
        index: usize,
        header: StateHeader,
        node: &mut CheckedNode,
        input: impl FnOnce(&mut StepBuilder<'_>, &mut CheckedNode),
    ) -> StepResult {
        let outcome = Outcome::default();
        let mut step = StepBuilder {
            machine: self,
            index,
            header,
            outcome,
            has_output: false,
            has_used_nonce: false,
            keeps_recovery: false,
            recovery_index: 0,
            recoveries: Vec::new(),
            transmission: Transmission::First,
            is_last_choice: false,
        };
        node.set_tracing(self.is_tracing);
        if self.plan.layout.has_clock || self.plan.has_durations {
            node.mark_timers();
        }
        let previous_term = self.find_term(index, &step.header, node);
        track_senders(true);
        let result = catch_panic(|| {
            input(&mut step, node);
            step.handle_outputs(node);
            if step.header.leadership != Leadership::Failed {
                let terms = [previous_term, self.find_term(index, &step.header, node)];
                (step.outcome.messages).extend(self.list_leader_notices(index, terms));
            }
            if self.plan.has_durations && !step.is_deposed() {
                step.header.durations.record_step(node);
                self.record_unknown_durations(node.get_observations());
            }
            if !step.is_deposed() || !step.header.history.expired_frames.is_empty() {
                step.header.history.record_step(&self.plan, node);
            }
            step.record_nonce_use(node);
            step.outcome.state = encode(&step.header);
            step.outcome.segment_lengths = node.encode_state(&mut step.outcome.state);
        });
        let sender_uses = track_senders(false);
        let is_current_process =
            !step.is_deposed() && step.header.process_kind != ProcessKind::Replaced;
        let (mut observations, mut outcome) = (node.take_observations(), step.outcome);
        if step.is_last_choice {
            observations.option_counts.clear();
        }
        outcome.is_partial &=
            !step.has_output && observations.sites.is_empty() && !observations.has_ordered_reply;
        outcome.reads_senders = sender_uses.is_read && !has_defect!(self, IgnoredSenderReads)
            || sender_uses.is_encoded
                && !outcome.is_partial
                && !has_defect!(self, IgnoredStoredSenders);
        outcome.sites.extend(
            observations
                .sites
                .iter()
                .map(|&(procedure, site)| get_site_id(procedure, site)),
        );
        outcome.notes.extend(
            observations
                .event_texts
                .iter()
                .map(|text| format!("emits {text}")),
        );
        outcome.violation = result.err();
        if self.plan.layout.tracks_interruptions {
            self.ancestry.record_derivations(&observations);
        }
        let timing_reads = node.get_timing_reads();
        self.record_reads(index, timing_reads);
        outcome.excluded_placements = self.find_excluded_placements(index, timing_reads);
        let hints = node.get_hint_values();
        self.record_durations(&observations, node.set_timing(Timing::default()));
        if is_current_process {
            outcome
                .events
                .extend(self.encode_armed_timers(&observations, timing_reads));
        }
        outcome.activities = observations.activities;
        (outcome, observations.option_counts, timing_reads, hints)
    }

    pub(super) fn send_request(&self, node: &mut CheckedNode, request: &ClientRequest) {
        let name = self.get_request(request).name;
        let index = node
            .list_requests()
            .iter()
            .position(|info| info.name == name);
        let index = index.unwrap_or_else(|| panic!("the node does not serve the request `{name}`"));
        self.start_numbered_instance(node, index, request);
    }
}

/// Lists where each frame is blocked. A reply that is only stored changes none of this.
fn list_frame_positions(node: &CheckedNode) -> Vec<(FrameId, Option<u32>)> {
    let frames = node.list_frames();
    frames
        .map(|status| (status.id, status.frame.map(|frame| frame.get_site())))
        .collect()
}

impl StepBuilder<'_> {
    pub(super) fn run_input(&mut self, node: &mut CheckedNode, input: NodeInput<'_>) {
        match input {
            NodeInput::Action(action) => self.run_action(node, action),
            NodeInput::Message(bytes) => {
                self.deliver_envelope(node, Envelope::decode_message(bytes))
            }
        }
    }

    fn run_action(&mut self, node: &mut CheckedNode, action: usize) {
        let timing = node.set_timing(Timing::default());
        let actions = self.machine.list_actions(self.index, &self.header, node);
        node.set_timing(timing);
        let action = actions
            .get(action)
            .expect("the guards of a state are deterministic");
        self.keeps_recovery &= matches!(action, NodeAction::Restart(Disk::Intact));
        match action {
            NodeAction::RepeatedStart(action) => {
                self.transmission = Transmission::Unlimited;
                node.run_uncounted_start(action);
            }
            NodeAction::Core(action)
                if self.machine.plan.find_repetition(action) == Some(Repetition::Local) =>
            {
                node.run_uncounted_start(action)
            }
            NodeAction::Core(action) => {
                if action.kind == ActionKind::Retransmit {
                    self.transmission = Transmission::Repeated;
                }
                node.run_action(action);
            }
            NodeAction::Fail(_) => {
                self.end_pending_requests();
                self.header = (self.machine).fail_node(node, std::mem::take(&mut self.header));
            }
            NodeAction::Stop => self.header.leadership = Leadership::Stopped,
            NodeAction::Restart(Disk::Empty) => self.restart_node(node, Disk::Empty, None),
            NodeAction::RestartFromSetup(disk_index) => {
                let disk = self.header.setup_disks[*disk_index].clone();
                self.restart_node(node, Disk::Old, Some(&disk));
            }
            NodeAction::Restart(Disk::Replaced) => self.replace_node(node),
            NodeAction::Restart(kind) => {
                let disk = encode_disk(node);
                if *kind != Disk::Old {
                    self.depose_leader(node);
                    return self.restart_node(node, *kind, Some(&disk));
                }
                let is_per_node =
                    self.machine.plan.get_group(self.index).1.per_node_limit < usize::MAX;
                self.header.backup_count += u16::from(is_per_node);
                let node = Member::from_node(self.index);
                self.outcome
                    .messages
                    .push(encode(&Envelope::Restore { node, disk }));
            }
        }
    }

    fn deliver_envelope(&mut self, node: &mut CheckedNode, envelope: Envelope) {
        match envelope {
            Envelope::Message {
                message,
                transmission,
                ..
            } => {
                if matches!(
                    transmission,
                    Transmission::Persistent | Transmission::Unlimited
                ) {
                    self.transmission = transmission;
                }
                let positions = self
                    .machine
                    .can_delay_reply(&message)
                    .then(|| list_frame_positions(node));
                match node.handle_message(message.clone()) {
                    Ok(()) | Err(Rejection::Overloaded) => {}
                    Err(rejection) => panic!("the node rejected the message: {rejection}"),
                }
                if node.is_message_deferred(&message) && !self.is_deposed() {
                    self.outcome.messages.push(encode(&Envelope::Message {
                        message,
                        local_restart_count: None,
                        transmission: Transmission::Persistent,
                    }));
                }
                self.outcome.is_partial =
                    positions.is_some_and(|before| before == list_frame_positions(node));
            }
            Envelope::Request(request) | Envelope::RepeatedRequest(request)
                if self.is_deposed() =>
            {
                self.disconnect_client(node, &request, Disconnection::BeforeResponse)
            }
            Envelope::Request(request) | Envelope::RepeatedRequest(request) => {
                self.observe_request(&request, None);
                self.start_request(node, &request);
                self.header.pending_requests.push(request);
                self.header.pending_requests.sort();
            }
            Envelope::LateRequest(request) => self.start_request(node, &request),
            Envelope::HostCall { call, .. } => {
                let note = self.machine.complete_host_call(node, &call);
                self.outcome.notes.push(note);
            }
            Envelope::LeaderChange { group, .. } => {
                let frames = (self.machine).list_expiring_frames(&self.header, node, group);
                self.header.history.expired_frames.extend(frames);
                self.transmission = Transmission::Repeated;
                for message in self.machine.list_retransmissions(node, group) {
                    self.handle_output(Output::Message(message));
                }
            }
            Envelope::RefusedRequest(_) => unreachable!("a refused request is never ready"),
            Envelope::Restore { disk, .. } => self.restart_node(node, Disk::Old, Some(&disk)),
        }
    }

    fn start_request(&mut self, node: &mut CheckedNode, request: &ClientRequest) {
        self.has_used_nonce = true;
        self.machine.send_request(node, request);
    }

    fn is_deposed(&self) -> bool {
        self.header.leadership == Leadership::Deposed
    }

    fn repeat_request(&mut self, request: &ClientRequest) {
        let envelope = Envelope::RepeatedRequest(request.clone());
        self.outcome.messages.push(encode(&envelope));
        (self.outcome.notes).push("refuses it, and the client retries".to_owned());
    }

    /// Ends `request` with an unknown outcome as it arrives.
    fn disconnect_client(
        &mut self,
        node: &mut CheckedNode,
        request: &ClientRequest,
        disconnection: Disconnection,
    ) {
        self.observe_request(request, None);
        let cause = match disconnection {
            Disconnection::BeforeRequest => {
                let envelope = Envelope::LateRequest(request.clone());
                self.outcome.messages.push(encode(&envelope));
                "the request is lost or late"
            }
            Disconnection::BeforeResponse => {
                self.start_request(node, request);
                "the response is lost"
            }
        };
        self.end_request(request, Err(Refusal::new(RefusalKind::Unknown, cause)));
    }

    pub(super) fn handle_outputs(&mut self, node: &mut CheckedNode) {
        while let Some(output) = node.poll_output() {
            self.handle_output(output);
        }
    }

    fn handle_output(&mut self, output: Output) {
        self.has_output = true;
        self.machine.record_overload(&output);
        match output {
            _ if self.is_deposed() => {}
            Output::Message(message) => {
                let header = &message.header;
                let is_reliable = header.frame.is_durable() && header.delivery == Delivery::Once;
                let is_local = header.receiver.get_node_index() == Some(self.index)
                    && !is_reliable
                    && !self.machine.has_failovers(header.receiver);
                self.has_used_nonce |= is_local && !has_defect!(self.machine, IgnoredLocalMessages);
                self.outcome.messages.push(encode(&Envelope::Message {
                    message,
                    local_restart_count: is_local.then_some(self.header.restart_count),
                    transmission: self.transmission,
                }));
            }
            Output::Response { token, result } => {
                let pending = &mut self.header.pending_requests;
                let index = pending
                    .iter()
                    .position(|request| request.get_token() == token);
                // The request of a disconnected client has ended already.
                if let Some(request) = index.map(|index| pending.remove(index)) {
                    self.end_request(&request, result.map(Vec::from));
                }
            }
            Output::Event(event) => {
                if let Some(call) = event.decode_as() {
                    self.has_used_nonce = true;
                    let node = Member::from_node(self.index);
                    // A deposed leader can still get its result.
                    let restart_count =
                        (!self.machine.has_failovers(node)).then_some(self.header.restart_count);
                    self.outcome.messages.push(encode(&Envelope::HostCall {
                        node,
                        restart_count,
                        call,
                    }));
                }
                self.observe_occurrence(&Occurrence::Event(event));
            }
            Output::Watermark(_) => {}
            Output::Responses(_) => unreachable!("a checked node has no batch of responses"),
        }
    }

    /// Reports the end of `request` and releases the next one of its client.
    fn end_request(&mut self, request: &ClientRequest, result: Result<Vec<u8>, Refusal>) {
        let machine = self.machine;
        self.outcome.notes.push(hide_exposure(|| {
            machine.describe_response(request, &result)
        }));
        let (client_index, request_index) = (request.client_index, request.request_index + 1);
        let client = machine.scenario.clients.get(client_index as usize);
        match &result {
            Ok(payload) => machine.verify_json_form(request, payload),
            Err(refusal) if client.is_none() && refusal.kind != RefusalKind::Unknown => {
                self.outcome
                    .sites
                    .push(compute_setup_refusal_site(request.request_index));
            }
            Err(refusal) if client.is_some() && machine.needs_retry(request, refusal.kind) => {
                let mut retry = request.clone();
                retry.request_index |= ClientRequest::RETRY_BIT;
                self.outcome
                    .messages
                    .push(encode(&Envelope::RefusedRequest(retry)));
            }
            Err(_) => {}
        }
        let next = client.and_then(|client| client.requests.get(request_index as usize));
        if let Some(payload) = next.and_then(|next| (next.build)(result.as_deref().ok())) {
            let next = ClientRequest {
                client_index,
                request_index,
                payload,
            };
            self.outcome.messages.push(encode(&Envelope::Request(next)));
        }
        self.observe_request(request, Some(result));
    }

    fn observe_request(
        &mut self,
        request: &ClientRequest,
        result: Option<Result<Vec<u8>, Refusal>>,
    ) {
        self.observe_occurrence(&self.machine.create_occurrence(request, result));
    }

    fn observe_occurrence(&mut self, occurrence: &Occurrence) {
        let scenario = &self.machine.scenario;
        for (index, (_, goal)) in scenario.goals.iter().enumerate() {
            if matches!(goal, Goal::Observation(holds) if holds(&Observation(occurrence))) {
                self.outcome.goals |= 1 << index;
            }
        }
        if scenario
            .monitors
            .iter()
            .any(|monitor| (monitor.is_interested)(occurrence))
        {
            self.outcome.events.push(encode(occurrence));
        }
    }
}
