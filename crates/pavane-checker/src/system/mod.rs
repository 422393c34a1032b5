//! The [`Machine`] of a scenario: real `pavane-core` nodes with a simulated network and disks.

mod ancestry;
mod armed_timers;
pub(crate) mod bounds;
mod channels;
mod classification;
mod clients;
mod defects;
mod describe;
mod drift;
mod durations;
mod encoding;
mod failover;
mod failures;
mod faults;
mod frame_history;
mod gathers;
mod host_calls;
mod ids;
mod inert_steps;
mod inspection;
mod join_laws;
mod leader_changes;
mod old_disks;
mod omitted_roles;
mod outcomes;
mod plan;
mod repetition;
mod replacement;
mod separate_leaders;
mod setup;
mod step_memo;
mod steps;
mod timer_budgets;
mod timing;
mod topology;
mod waits;
mod zone;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use pavane_core::{
    Delivery, FrameId, Message, Parameters, PartInfo, PointInfo, System, decode, encode,
    find_members,
};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_128};

pub(crate) use self::channels::adapt_scenario_to_trace;
#[cfg(test)]
pub(crate) use self::defects::Defect;
pub(crate) use self::drift::{DriftLimit, TimerChange};
pub(crate) use self::durations::{DurationRanges, DurationTable};
use self::encoding::{ClientRequest, Envelope, ProcessKind, StateHeader, Transmission};
pub use self::ids::IdReductions;
use self::plan::Plan;
pub use self::setup::SetupMembers;
pub(crate) use self::setup::{SETUP_BRANCH_LIMIT, compute_setup_refusal_site, start_setup};
pub(crate) use self::timing::{RANKED_PLACEMENT, advance_choices};
use crate::machine::*;
use crate::scenario::{
    Disk, EncodedRequest, NodeView, Observation, Occurrence, Scenario, SetupStep,
};
use crate::violation::{Violation, ViolationKind};

/// The nodes, clients and monitors of one scenario.
pub struct SystemMachine {
    /// Distinguishes the machines of one process in the per-thread node cache.
    id: u64,
    system: System,
    scenario: Scenario,
    plan: Plan,
    parameters: Arc<Parameters>,
    volatile_fields: Vec<String>,
    /// The requests of each client, then those of the setup.
    clients: Vec<Vec<EncodedRequest>>,
    initial_state: OnceLock<Result<InitialState, Violation>>,
    setup_traffic: Mutex<setup::SetupTraffic>,
    is_tracing: bool,
    pub(crate) applied_bounds: bounds::AppliedBounds,
    /// For each group, whether the code of a node has read its members or its size.
    group_reads: Vec<AtomicBool>,
    /// Whether a state has a passive frame with a permit that would be no leak.
    has_exempt_permit: AtomicBool,
    /// See [`ObservedFeatures::has_limits`].
    has_refused_overload: AtomicBool,
    /// Whether a property has read the term of a role that runs without its log.
    has_viewed_term: AtomicBool,
    ancestry: ancestry::Ancestry,
    step_memo: step_memo::StepMemo,
}

fn get_gather_key(frame: FrameId) -> u64 {
    xxh3_64(&encode(&frame))
}

impl SystemMachine {
    /// Creates the machine of a scenario with one size for each group. `volatile_fields` names
    /// durable fields, as `Role.field`, that every restart resets.
    ///
    /// # Errors
    /// A message that names what the scenario refers to and the code lacks.
    pub fn new(
        system: &System,
        scenario: &Scenario,
        volatile_fields: &[String],
    ) -> Result<Self, String> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        let mut clients: Vec<_> = scenario
            .clients
            .iter()
            .map(|client| client.requests.clone())
            .collect();
        let get_request = |step: &SetupStep| match step {
            SetupStep::Request(request) => Some(request.clone()),
            _ => None,
        };
        clients.push(scenario.setup.iter().filter_map(get_request).collect());
        let plan = Plan::new(system, scenario)?;
        let machine = Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            group_reads: plan.groups.iter().map(|_| false.into()).collect(),
            plan,
            system: *system,
            scenario: scenario.clone(),
            parameters: Arc::new(scenario.parameters.clone()),
            volatile_fields: volatile_fields.to_vec(),
            clients,
            initial_state: OnceLock::new(),
            setup_traffic: Mutex::default(),
            is_tracing: false,
            applied_bounds: Default::default(),
            has_exempt_permit: false.into(),
            has_refused_overload: false.into(),
            has_viewed_term: false.into(),
            ancestry: Default::default(),
            step_memo: Default::default(),
        };
        for field in volatile_fields {
            let first_nodes = machine
                .plan
                .membership
                .list_groups()
                .iter()
                .map(|group| group.nodes.start);
            let fields = first_nodes
                .flat_map(|node| machine.visit_scratch_node(node, |n| n.describe_state()));
            let names = std::collections::BTreeSet::from_iter(fields.map(|(name, _)| name));
            if !names.contains(field) {
                let names = Vec::from_iter(names).join(", ");
                return Err(format!("unknown field `{field}`; expected one of: {names}"));
            }
        }
        Ok(machine)
    }

    /// Makes each step fill [`Outcome::activities`], and gives each instance its own id.
    pub(crate) fn enable_tracing(mut self) -> Self {
        self.plan.unlimited_timers.clear();
        Self {
            is_tracing: true,
            ..self
        }
    }

    /// Keeps the result of the setup, so that it need not run again.
    pub(crate) fn store_initial_state(
        &self,
        mut result: Result<InitialState, Violation>,
    ) -> &Result<InitialState, Violation> {
        if let Ok(state) = &mut result {
            state.goals |= self.scenario.earlier_coverage.goals;
            state.sites.extend(&self.scenario.earlier_coverage.sites);
        }
        self.initial_state.get_or_init(|| result)
    }

    pub(crate) fn list_parts(&self) -> impl Iterator<Item = &'static PartInfo> {
        self.plan.parts.values().copied()
    }

    pub(crate) fn has_disk_faults(&self) -> bool {
        self.plan.has_disk_faults
    }

    /// Hashes the program points and types of the procedures that the scenario runs.
    pub fn compute_protocol_fingerprint(&self) -> u64 {
        let mut hasher = Xxh3::new();
        for part in self.plan.parts.values() {
            hasher.update(&encode(&(part.get_wire_id(), part.procedure.fingerprint)));
        }
        hasher.digest()
    }

    /// Returns the receive that `message` is addressed to. Acknowledgements have none.
    fn find_point(&self, message: &Message) -> Option<(&'static PartInfo, &'static PointInfo)> {
        let header = &message.header;
        let is_acknowledgement = matches!(
            header.delivery,
            Delivery::Acknowledgement(_) | Delivery::Deferral(_)
        );
        let part = self
            .plan
            .parts
            .get(&header.part)
            .filter(|_| !is_acknowledgement)?;
        Some((part, part.points.get(usize::from(header.point))?))
    }

    fn find_gather(&self, message: &Message) -> Option<u64> {
        let is_gather =
            self.find_point(message)?.1.is_gather && message.header.delivery == Delivery::Once;
        let receiver = message.header.receiver;
        let group = receiver
            .get_group_index()
            .or_else(|| Some(self.plan.layout.nodes[receiver.get_node_index()?].group))?;
        let has_replacements = self.plan.groups[group].1.disks.contains(&Disk::Replaced);
        // A deposed leader or a replaced process can take the reply instead.
        (is_gather && !has_replacements && !self.has_failovers(message.header.receiver))
            .then(|| get_gather_key(message.header.frame))
    }

    /// Whether `message` is a gather reply whose storing commutes with the other steps of its node.
    fn can_delay_reply(&self, message: &Message) -> bool {
        // A disk fault can undo the storing of a reply in a durable frame, but not its delay.
        let is_exposed = message.header.frame.is_durable()
            && (self.plan.has_disk_faults || message.header.receiver.get_group_index().is_some());
        self.find_gather(message).is_some() && !is_exposed
    }

    /// Whether `member` can lose the durable messages that it would retransmit.
    fn can_forget_messages(&self, member: pavane_core::Member) -> bool {
        let group = (member.get_group_index())
            .or_else(|| Some(self.plan.layout.nodes[member.get_node_index()?].group));
        group.is_some_and(|group| self.plan.groups[group].1.can_lose_disk())
            && self.plan.duplicate_budgets.is_some()
    }

    /// Whether `member` is a node whose restart leaves a deposed leader.
    pub(crate) fn has_failovers(&self, member: pavane_core::Member) -> bool {
        member
            .get_node_index()
            .is_some_and(|node| self.plan.get_group(node).1.has_failovers)
    }

    fn create_view<'a>(
        &'a self,
        index: usize,
        header: &StateHeader,
        node: &'a pavane_core::CheckedNode,
    ) -> NodeView<'a> {
        let (membership, group) = (&self.plan.membership, self.plan.layout.nodes[index].group);
        let kind = membership.list_groups()[group].kind;
        let term =
            (self.find_term(index, header, node)).filter(|_| !membership.is_replication_enabled());
        let is_replaced = header.process_kind == ProcessKind::Replaced;
        let term = term.map(|term| (term, &self.has_viewed_term));
        NodeView::new(node, index, group, kind.name, term, is_replaced)
    }
}

impl Machine for SystemMachine {
    fn get_layout(&self) -> &Layout {
        &self.plan.layout
    }

    fn create_initial_state(&self) -> Result<InitialState, Violation> {
        if let Some(result) = self.initial_state.get() {
            return result.clone();
        }
        // No other thread waits for this run, which may never return.
        self.store_initial_state(setup::create_initial_state(self))
            .clone()
    }

    fn inspect_state(&self, index: usize, state: &[u8]) -> StateInfo {
        self.inspect_processes(index, state)
    }

    fn inspect_message(&self, bytes: &[u8]) -> MessageInfo {
        let create = |kind, destinations| MessageInfo {
            kind,
            destinations,
            ..MessageInfo::default()
        };
        let list_nodes = |member| self.plan.list_member_nodes(member);
        let list_targets = |request: &_| {
            let nodes = self
                .plan
                .list_target_nodes(&self.get_request(request).target);
            nodes.expect("the plan validated the target")
        };
        match Envelope::decode_message(bytes) {
            Envelope::Message {
                message,
                transmission: Transmission::Unlimited,
                ..
            } => create(MessageKind::Unlimited, list_nodes(message.header.receiver)),
            Envelope::Message {
                message,
                transmission,
                ..
            } => {
                let header = &message.header;
                let is_remote = header.sender != header.receiver;
                let is_once = header.delivery == Delivery::Once;
                let is_counted = is_remote
                    && transmission == Transmission::First
                    && self.find_point(&message).is_some();
                let can_be_lost = match header.frame.is_durable() {
                    // Only a retransmission repairs the loss, and only a sender that keeps its disk makes one.
                    true => {
                        is_remote
                            && (self.scenario.limits.duplicates > Some(0)
                                || self.can_forget_messages(header.sender))
                            && transmission != Transmission::Persistent
                    }
                    // A message to a replicated role passes through the router, even from that role.
                    false => {
                        is_remote
                            || header.receiver.get_group_index().is_some()
                            || self.has_failovers(header.receiver)
                    }
                };
                MessageInfo {
                    kind: if is_counted {
                        MessageKind::Network
                    } else {
                        MessageKind::Uncounted
                    },
                    destinations: list_nodes(header.receiver),
                    gather: self.find_gather(&message),
                    loss_budgets: self.plan.loss_budgets.filter(|_| can_be_lost),
                    duplicate_budgets: self
                        .plan
                        .duplicate_budgets
                        .filter(|_| is_remote && !is_once),
                }
            }
            Envelope::Request(request) | Envelope::RepeatedRequest(request) => {
                create(MessageKind::Request, list_targets(&request))
            }
            Envelope::LateRequest(request) | Envelope::RefusedRequest(request) => {
                create(MessageKind::LateRequest, list_targets(&request))
            }
            Envelope::HostCall { node, .. } | Envelope::LeaderChange { node, .. } => {
                create(MessageKind::Uncounted, list_nodes(node))
            }
            Envelope::Restore { node, .. } => create(MessageKind::Restore, list_nodes(node)),
        }
    }

    fn classify_message(&self, node: usize, state: &[u8], message: &[u8]) -> Readiness {
        self.classify_at_processes(node, state, message)
    }

    fn run_input(&self, node: usize, state: &[u8], input: NodeInput<'_>) -> Vec<Outcome> {
        let mut outcomes = self.run_at_processes(node, state, input);
        if self.plan.layout.has_clock {
            self.complete_timer_changes(node, state, input, &mut outcomes);
        }
        outcomes
    }

    fn can_timer_expire(&self, observer: &[u8], node: usize, key: u64) -> bool {
        self.split_observer(observer)
            .1
            .zone
            .can_expire((node as u32, key))
    }

    fn find_blocking_timer(&self, observer: &[u8], node: u32, key: u64) -> Option<(u32, u64)> {
        let clock = self.split_observer(observer).1;
        clock.zone.find_blocking_timer((node, key))
    }

    fn observe_event(&self, observer: &[u8], event: &[u8]) -> ObserverOutcome {
        let mut states: Vec<Vec<u8>> = decode(observer).expect("the checker encoded the observer");
        let occurrence = decode(event).expect("the checker encoded the event");
        if let Occurrence::Timers(change) = &occurrence {
            return ObserverOutcome {
                observer: self.apply_timer_change(observer, change),
                violation: None,
            };
        }
        let mut violation = None;
        for (monitor, state) in self.scenario.monitors.iter().zip(&mut states) {
            if violation.is_none() && (monitor.is_interested)(&occurrence) {
                match (monitor.observe)(state, &Observation(&occurrence)) {
                    Ok(next) => *state = next,
                    Err(cause) => {
                        violation = Some(Violation::new(
                            ViolationKind::Monitor,
                            format!("{}: {cause}", monitor.name),
                        ));
                    }
                }
            }
        }
        ObserverOutcome {
            observer: encode(&states),
            violation,
        }
    }

    fn evaluate_views(&self, property: usize, views: &[&[u8]]) -> bool {
        let check = &self.scenario.view_checks[property];
        match self.plan.has_process_views {
            true => replacement::evaluate_process_views(check, views),
            false => (check.holds)(views),
        }
    }

    fn list_mentions(&self, item: Item<'_>) -> Vec<usize> {
        find_members(item.get_bytes())
            .filter_map(|(_, member)| member.get_node_index())
            .collect()
    }

    fn rename_item(&self, item: Item<'_>, permutation: &[usize]) -> Vec<u8> {
        self.rename_bytes(item, permutation)
    }

    fn canonicalize_event(&self, event: Vec<u8>) -> Vec<u8> {
        self.canonicalize_occurrence(&event)
    }

    fn canonicalize_view(&self, property: usize, view: Vec<u8>) -> Vec<u8> {
        self.canonicalize_process_views(property, view)
    }

    fn identify_receive(&self, bytes: &[u8]) -> (u64, u64) {
        let receive = Envelope::decode_message(bytes)
            .into_message()
            .and_then(|message| {
                let (part, point) = self.find_point(&message)?;
                let execution =
                    xxh3_64(&encode(&(message.header.point, &message.header.iteration)));
                Some((describe::get_site_id(part.procedure, point.site), execution))
            });
        receive.unwrap_or_default()
    }

    fn is_refusal_of(&self, refusal: &[u8], late_request: &[u8]) -> bool {
        match [refusal, late_request].map(Envelope::decode_message) {
            [
                Envelope::RefusedRequest(retry),
                Envelope::LateRequest(mut request),
            ] => {
                request.request_index |= ClientRequest::RETRY_BIT;
                retry == request
            }
            _ => false,
        }
    }

    fn identify_request(&self, bytes: &[u8]) -> Option<(u32, u32)> {
        match Envelope::decode_message(bytes) {
            Envelope::LateRequest(request)
            | Envelope::Request(request)
            | Envelope::RepeatedRequest(request) => {
                Some((request.client_index, request.request_index))
            }
            _ => None,
        }
    }

    fn find_request_protocol(&self, client_index: usize, request_index: usize) -> Option<&str> {
        let request = self.clients.get(client_index)?.get(request_index)?;
        Some(self.plan.find_request_procedure(request).ok()?.0)
    }

    fn create_retry(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        match Envelope::decode_message(bytes) {
            Envelope::RefusedRequest(request) => Some(encode(&Envelope::RepeatedRequest(request))),
            _ => None,
        }
    }

    fn identify_gather(&self, index: usize, state: &[u8], reply: &[u8]) -> u128 {
        let id = Envelope::decode_message(reply)
            .into_message()
            .map(|message| message.header.frame);
        let hash_frame = |id| {
            self.read_node(index, state, |_, node| {
                gathers::hash_gathering_frame(node, id)
            })
        };
        id.and_then(hash_frame).unwrap_or_else(|| xxh3_128(state))
    }

    fn store_replies(&self, index: usize, state: &[u8], replies: &[&[u8]]) -> Option<Vec<u8>> {
        let outcome = self.deliver_replies(index, state, replies);
        ((outcome.is_partial || replies.is_empty()) && outcome.violation.is_none())
            .then_some(outcome.state)
    }

    fn remove_sender(&self, reply: &[u8]) -> Option<Vec<u8>> {
        let mut message = Envelope::decode_message(reply).into_message()?;
        message.header.sender = message.header.receiver;
        let is_join = self.find_point(&message)?.1.join.is_some();
        (is_join && self.can_delay_reply(&message)).then(|| Envelope::encode_remote(message))
    }

    fn replace_sender(&self, reply: &[u8], sender: Option<usize>) -> Option<Vec<u8>> {
        let mut message = Envelope::decode_message(reply).into_message()?;
        let header = &mut message.header;
        header.sender = sender.map_or(header.receiver, pavane_core::Member::from_node);
        // Such code can read the ids in a value without a call that records it.
        let is_tracked = crate::instrumentation::get_id_access().is_none();
        let is_map = self.find_point(&message)?.1.join.is_none();
        (is_map && is_tracked && self.can_delay_reply(&message))
            .then(|| Envelope::encode_remote(message))
    }

    fn get_observed_features(&self) -> ObservedFeatures {
        self.load_observed_features()
    }

    fn can_simulate(
        &self,
        node: usize,
        source: &[u8],
        target: &[u8],
        features: ObservedFeatures,
    ) -> bool {
        self.is_step_inert(node, source, target, features)
    }

    fn split_deposed_leaders(&self, node: usize, state: &[u8]) -> Option<(Vec<u8>, Vec<Vec<u8>>)> {
        self.remove_deposed_leaders(node, state)
    }

    fn identify_delivery(&self, message: &[u8]) -> Option<u128> {
        self.compute_delivery_key(message)
    }

    fn join_replies(&self, left: &[u8], right: &[u8]) -> Vec<u8> {
        let [mut left, right] = [left, right].map(|bytes| {
            Envelope::decode_message(bytes)
                .into_message()
                .expect("a reply is a message")
        });
        let join = self
            .find_point(&left)
            .and_then(|(_, point)| point.join)
            .expect("the gather has a join");
        left.payload = join(&left.payload, &right.payload)
            .expect("a reply decodes")
            .into();
        Envelope::encode_remote(left)
    }

    fn trace_keepalive(&self, node: usize, state: &[u8], key: u64) -> (Vec<u64>, Keepalives) {
        self.follow_keepalive(node, state, key)
    }

    fn find_address(&self, message: &[u8]) -> Option<MessageAddress> {
        self.inspect_address(message)
    }

    fn list_timers(&self, node: usize, state: &[u8]) -> NodeTimers {
        self.inspect_timers(node, state)
    }

    fn list_armed_timers(
        &self,
        node: usize,
        state: &[u8],
        input: NodeInput<'_>,
        next_state: &[u8],
        placement: PlacementMask,
    ) -> ArmedTimers {
        self.measure_armed_timers(node, state, input, next_state, placement)
    }

    fn run_idle_input(
        &self,
        node: usize,
        state: &[u8],
        input: NodeInput<'_>,
        placement: PlacementMask,
    ) -> Option<Vec<(Outcome, ArmedTimers)>> {
        self.run_idle_step(node, state, input, placement)
    }

    fn split_content(&self, item: Item<'_>) -> Content {
        self.collect_content(item)
    }

    fn list_replicated_groups(&self) -> Vec<usize> {
        let membership = &self.plan.membership;
        let groups = membership.list_groups().iter().enumerate();
        let replicated = groups
            .filter(|(_, group)| group.kind.is_replicated() && membership.is_replication_enabled());
        replicated.map(|(index, _)| index).collect()
    }

    fn describe_item(&self, item: Item<'_>) -> String {
        self.describe_value(item)
    }

    fn describe_action(&self, index: usize, state: &[u8], action: usize) -> String {
        if let Some(text) = self.describe_old_action(index, state, action) {
            return text;
        }
        if let Some((leader_index, action)) = self.find_deposed_action(index, state, action) {
            let deposed = failover::list_deposed_leaders(state).swap_remove(leader_index);
            let text = match action {
                failover::DeposedAction::Own(action) => {
                    self.describe_action(index, &deposed.state, action)
                }
                failover::DeposedAction::Receive(bytes) => format!(
                    "receives a late copy of {}",
                    self.describe_item(Item::Message(&bytes))
                ),
            };
            return format!("(deposed) {text}");
        }
        let actions = self.read_node(index, state, |header, node| {
            self.list_actions(index, &header, node)
        });
        Self::describe_node_action(&actions[action])
    }

    fn find_exceeded_limit(
        &self,
        peak_in_flight: usize,
        messages: &mut dyn Iterator<Item = &[u8]>,
    ) -> Option<String> {
        let omission =
            crate::instrumentation::get_uninspected_code().or(self.applied_bounds.get_omission());
        omission.cloned().or_else(|| {
            let traffic = self.lock_setup_traffic().clone();
            let peak_in_flight = peak_in_flight.max(traffic.peak_in_flight);
            self.find_mailbox_excess(peak_in_flight, &mut traffic.chain_messages(messages))
        })
    }

    fn record_omission(&self, description: String) {
        self.applied_bounds.record_omission(|| description);
    }

    fn export_reads(&self) -> Vec<u8> {
        self.encode_reads()
    }

    fn import_reads(&self, reads: &[u8]) {
        self.merge_reads(reads);
    }

    fn list_unbounded_causes(&self) -> Vec<String> {
        self.describe_unlimited_timers()
    }

    fn list_sites(&self) -> Vec<Site> {
        self.collect_sites()
    }

    fn check_messages(&self, messages: &mut dyn Iterator<Item = &[u8]>) -> Result<(), Violation> {
        let traffic = self.lock_setup_traffic().clone();
        join_laws::check_join_laws(self, &mut traffic.chain_messages(messages))
    }
}
