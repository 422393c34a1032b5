//! Starts the nodes and runs the setup of a scenario, in one order and with each sequence of outcomes.

mod choices;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::MutexGuard;

use pavane_core::{ActionKind, decode, encode};

pub(crate) use self::choices::SETUP_BRANCH_LIMIT;
pub use self::choices::SetupMembers;
use self::choices::{StepCache, select_outcomes};
use super::SystemMachine;
use super::encoding::{ClientRequest, Envelope, StateHeader};
use super::old_disks::attach_setup_disks;
use super::plan::{ProcedureKey, get_procedure_key};
use super::steps::NodeAction;
use crate::machine::{InitialState, Machine, NodeInput, Outcome, Readiness, ViewPropertyKind};
use crate::scenario::{Goal, Occurrence, SetupStep};
use crate::violation::{Violation, ViolationKind};

/// The most steps, for each node, before the setup counts as endless.
const STEP_LIMIT_PER_NODE: usize = 5_000;

/// The messages of all runs of a setup, for the verifications that follow a search.
#[derive(Clone, Default)]
pub(super) struct SetupTraffic {
    messages: BTreeSet<Vec<u8>>,
    pub peak_in_flight: usize,
}

impl SetupTraffic {
    /// Iterates over the messages of the setup, then over `search_messages`.
    pub fn chain_messages<'a, 'b: 'a>(
        &'a self,
        search_messages: impl Iterator<Item = &'b [u8]>,
    ) -> impl Iterator<Item = &'a [u8]> {
        let messages = self.messages.iter().map(Vec::as_slice);
        messages.chain(search_messages.map(|message| -> &'a [u8] { message }))
    }
}

impl SystemMachine {
    pub(super) fn lock_setup_traffic(&self) -> MutexGuard<'_, SetupTraffic> {
        (self.setup_traffic.lock()).expect("no thread panics under this lock")
    }

    /// Copies what `setup_machine` has recorded during the runs of the setup.
    pub(crate) fn import_setup_records(&self, setup_machine: &Self) {
        self.import_reads(&setup_machine.export_reads());
        *self.lock_setup_traffic() = setup_machine.lock_setup_traffic().clone();
    }
}

/// A setup that has run up to the start of a round.
#[derive(Clone)]
pub(crate) struct SetupRun<'a> {
    machine: &'a SystemMachine,
    state: InitialState,
    /// The messages in flight, under their first destination.
    inboxes: Vec<VecDeque<Vec<u8>>>,
    /// The nodes that may have a step.
    active_nodes: BTreeSet<usize>,
    excluded: Vec<ProcedureKey>,
    /// The distinct disks so far of each node that can restart with an old one.
    disks: Vec<Vec<Vec<u8>>>,
    /// For each view property, the view of each node.
    views: Vec<Vec<Option<Vec<u8>>>>,
    /// The number of steps of the scenario's setup that have started.
    started_count: usize,
    /// The nodes that may have a condition to start.
    unsettled_nodes: BTreeSet<usize>,
    remaining_steps: usize,
    /// The outcome to take at each step that has several. Further steps take their first.
    pub choices: Vec<usize>,
    /// The number of outcomes of each such step so far.
    pub option_counts: Vec<usize>,
    members: SetupMembers,
    /// About the number of runs with all members that this one represents. It is 1 only if it omits none.
    pub weight: u64,
    /// Whether a step has read the id or the order of an interchangeable node.
    pub has_exposed_members: bool,
    /// Whether a step has more than [`SETUP_BRANCH_LIMIT`] sequences of choices.
    pub is_truncated: bool,
    step_cache: StepCache,
}

/// Returns the coverage site of a step that refuses the request at `request_index` of the setup.
pub(crate) fn compute_setup_refusal_site(request_index: u32) -> u64 {
    crate::transitions::compute_request_site((u32::MAX, request_index))
}

fn create_error(message: String) -> Violation {
    Violation::new(ViolationKind::Setup, message)
}

/// Returns the outcomes of `run_step`, or a violation if a second run has other ones.
fn run_twice(run_step: impl Fn() -> Vec<Outcome>) -> Vec<Outcome> {
    let outcomes = run_step();
    if outcomes == run_step() {
        return outcomes;
    }
    vec![Outcome {
        violation: Some(Violation::report_different_runs()),
        ..Outcome::default()
    }]
}

/// Runs the setup with the choices of its scenario.
pub(super) fn create_initial_state(machine: &SystemMachine) -> Result<InitialState, Violation> {
    let scenario = &machine.scenario;
    // Each first outcome is the same with all members, which can be too many to enumerate.
    let members = match scenario.setup_members {
        SetupMembers::All if scenario.setup_choices.is_empty() => SetupMembers::First,
        members => members,
    };
    let mut run = start_setup(machine, members)?;
    while !run.has_ended() {
        run.run_round()?;
    }
    Ok(run.into_initial_state())
}

/// Starts the nodes.
pub(crate) fn start_setup(
    machine: &SystemMachine,
    members: SetupMembers,
) -> Result<SetupRun<'_>, Violation> {
    let (scenario, plan) = (&machine.scenario, &machine.plan);
    let node_count = plan.layout.nodes.len();
    let monitors = scenario
        .monitors
        .iter()
        .map(|monitor| &monitor.initial_state);
    let observer = encode(&Vec::from_iter(monitors));
    let mut run = SetupRun {
        machine,
        state: InitialState {
            nodes: vec![Vec::new(); node_count],
            observer,
            ..InitialState::default()
        },
        inboxes: vec![VecDeque::new(); node_count],
        active_nodes: BTreeSet::new(),
        excluded: Vec::new(),
        disks: vec![Vec::new(); node_count],
        views: vec![vec![None; node_count]; scenario.view_checks.len()],
        started_count: 0,
        unsettled_nodes: BTreeSet::new(),
        remaining_steps: STEP_LIMIT_PER_NODE * node_count,
        choices: scenario.setup_choices.clone(),
        option_counts: Vec::new(),
        members,
        weight: 1,
        has_exposed_members: false,
        is_truncated: false,
        step_cache: StepCache::default(),
    };
    for node in 0..node_count {
        let outcomes = run_twice(|| machine.start_node(node));
        if outcomes.len() > 1 {
            let message = "an `on start` procedure makes a choice or keeps a random duration in its first step; put a `yield` before it";
            return Err(create_error(message.to_owned()));
        }
        run.apply_outcomes(node, &select_outcomes(outcomes))?;
    }
    // Otherwise the search begins in this state.
    if !scenario.setup.is_empty() {
        run.check_nodes(0..node_count)?;
    }
    for step in &scenario.setup {
        if let SetupStep::Exclude(name) = step {
            run.excluded
                .push(plan.find_procedure(name).map_err(create_error)?);
        }
    }
    Ok(run)
}

fn encode_request(
    machine: &SystemMachine,
    client_index: usize,
    request_index: usize,
) -> Option<Vec<u8>> {
    let payload = (machine.clients[client_index].get(request_index)?.build)(None)?;
    let (client_index, request_index) = (client_index as u32, request_index as u32);
    Some(encode(&Envelope::Request(ClientRequest {
        client_index,
        request_index,
        payload,
    })))
}

impl SetupRun<'_> {
    fn is_settled(&self) -> bool {
        self.active_nodes.is_empty() && self.unsettled_nodes.is_empty()
    }

    pub fn has_ended(&self) -> bool {
        let step_count = self.machine.scenario.setup.len();
        step_count == 0 || self.started_count == step_count && self.is_settled()
    }

    /// Hashes everything on which the rest of the setup and the search depend.
    pub fn compute_fingerprint(&self) -> u128 {
        let InitialState {
            nodes,
            observer,
            goals,
            ..
        } = &self.state;
        let position = (
            self.started_count,
            &self.active_nodes,
            &self.unsettled_nodes,
        );
        xxhash_rust::xxh3::xxh3_128(&encode(&(
            nodes,
            observer,
            goals,
            &self.inboxes,
            &self.disks,
            position,
        )))
    }

    pub fn into_initial_state(self) -> InitialState {
        let mut state = self.state;
        for (node, disks) in state.nodes.iter_mut().zip(self.disks) {
            *node = attach_setup_disks(node, disks);
        }
        state.messages.extend(self.inboxes.into_iter().flatten());
        let clients = 0..self.machine.scenario.clients.len();
        (state.messages)
            .extend(clients.filter_map(|client| encode_request(self.machine, client, 0)));
        state
    }

    fn start_next_step(&mut self) -> Result<(), Violation> {
        let (earlier, later) = self.machine.scenario.setup.split_at(self.started_count);
        self.started_count += 1;
        self.remaining_steps = STEP_LIMIT_PER_NODE * self.inboxes.len();
        match &later[0] {
            SetupStep::Start(name, target) => {
                let nodes = self.machine.plan.list_target_nodes(target);
                self.start_procedure(name, &nodes.map_err(create_error)?)
            }
            SetupStep::Request(_) => {
                let requests = earlier
                    .iter()
                    .filter(|step| matches!(step, SetupStep::Request(_)));
                self.send_request(requests.count())
            }
            SetupStep::Settle | SetupStep::Exclude(_) => Ok(()),
        }
    }

    /// Takes the chosen one of `outcomes`.
    fn apply_outcomes(&mut self, node: usize, outcomes: &[Outcome]) -> Result<(), Violation> {
        let in_setup = |violation: Violation| {
            let name = &self.machine.plan.layout.nodes[node].name;
            Violation::new(
                violation.kind,
                format!("{} (at {name}, before the search)", violation.message),
            )
        };
        let mut index = 0;
        if outcomes.len() > 1 {
            // The choices of a trace may be those of other code.
            index = self
                .choices
                .get(self.option_counts.len())
                .map_or(0, |choice| choice % outcomes.len());
            self.option_counts.push(outcomes.len());
        }
        let mut outcome = outcomes[index].clone();
        if self.machine.plan.layout.has_clock {
            // The setup runs in one order, which must not order its timers.
            (outcome.events).retain(|event| !matches!(decode(event), Ok(Occurrence::Timers(_))));
        }
        outcome.violation.map(in_setup).map_or(Ok(()), Err)?;
        // The setup has no faults, so its elections expire no timeout of the search.
        (outcome.messages).retain(|message| {
            !matches!(
                Envelope::decode_message(message),
                Envelope::LeaderChange { .. }
            )
        });
        (self.machine).record_setup_disk(node, &outcome.state, &mut self.disks[node]);
        self.state.nodes[node] = outcome.state;
        self.active_nodes.insert(node);
        let mut traffic = self.machine.lock_setup_traffic();
        traffic.messages.extend(outcome.messages.iter().cloned());
        let in_flight = self.inboxes.iter().map(VecDeque::len).sum::<usize>();
        traffic.peak_in_flight = (in_flight + outcome.messages.len()).max(traffic.peak_in_flight);
        drop(traffic);
        for message in outcome.messages {
            let destinations = self.machine.inspect_message(&message).destinations;
            self.active_nodes.extend(&destinations);
            self.inboxes[destinations[0]].push_back(message);
        }
        for event in &outcome.events {
            let observed = self.machine.observe_event(&self.state.observer, event);
            observed.violation.map(in_setup).map_or(Ok(()), Err)?;
            self.state.observer = observed.observer;
        }
        self.state.sites.extend(outcome.sites);
        self.state.goals |= outcome.goals;
        self.state.events.extend(outcome.events);
        Ok(())
    }

    fn run_input(&mut self, node: usize, input: NodeInput<'_>) -> Result<(), Violation> {
        let step = self.get_step(node, input);
        self.weight = self.weight.saturating_mul(step.weight);
        self.has_exposed_members |= step.has_exposed_members;
        self.is_truncated |= step.is_truncated;
        self.apply_outcomes(node, &step.outcomes)?;
        self.check_nodes(node..node + 1)
    }

    /// Checks the conditions, the gauges, the goals and the invariants that are not deferred, after a change of `nodes`.
    fn check_nodes(&mut self, nodes: Range<usize>) -> Result<(), Violation> {
        let machine = self.machine;
        let (scenario, layout) = (&machine.scenario, &machine.plan.layout);
        let is_active = |name: &String| !scenario.deferred_invariants.contains(name);
        let create_violation = |name: &String| {
            Violation::new(
                ViolationKind::Invariant,
                format!(
                    "{name} (before the search); if the setup establishes it, call `defer_invariant`"
                ),
            )
        };
        let mut changes = Vec::new();
        for index in nodes {
            machine.read_node(index, &self.state.nodes[index], |header, node| {
                node.set_timing(Default::default());
                machine.list_actions(index, &header, node);
                (machine.verify_conditions_and_gauges(index, node)).map_or(Ok(()), Err)?;
                let node = machine.create_view(index, &header, node);
                for (property, check) in scenario.view_checks.iter().enumerate() {
                    let is_invariant =
                        check.kind.is_pairwise() || check.kind == ViewPropertyKind::Global;
                    let is_goal = matches!(check.kind, ViewPropertyKind::Goal(_));
                    let view = (is_goal || is_invariant && is_active(&check.name))
                        .then(|| (check.get_view)(&node));
                    if let Some(view) = view.filter(|view| *view != self.views[property][index]) {
                        self.views[property][index] = view;
                        changes.push((property, index));
                    }
                }
                for (goal_index, (_, goal)) in scenario.goals.iter().enumerate() {
                    let is_reached = matches!(goal, Goal::Node(holds) if holds(&node));
                    self.state.goals |= u64::from(is_reached) << goal_index;
                }
                let mut invariants = scenario.node_invariants.iter();
                let failed =
                    invariants.find(|check| is_active(&check.name) && !(check.holds)(&node));
                failed.map_or(Ok(()), |check| Err(create_violation(&check.name)))
            })?;
        }
        for (property, index) in changes {
            let (check, views) = (&scenario.view_checks[property], &self.views[property]);
            let holds = match check.kind.is_pairwise() {
                true => (0..views.len())
                    .filter(|&other| layout.is_constrained_pair(property, index, other))
                    .filter_map(|other| views[index].as_deref().zip(views[other].as_deref()))
                    .all(|(own, other)| {
                        (check.holds)(&[own, other]) && (check.holds)(&[other, own])
                    }),
                false => {
                    let mut views = Vec::from_iter(views.iter().filter_map(Option::as_deref));
                    views.sort_unstable();
                    (check.holds)(&views)
                }
            };
            if let ViewPropertyKind::Goal(goal_index) = check.kind {
                self.state.goals |= u64::from(holds) << goal_index;
            } else if !holds {
                return Err(create_violation(&check.name));
            }
        }
        Ok(())
    }

    /// Unless `is_requested`, it skips the actions that need a fault or another rank.
    fn find_action(
        &self,
        node: usize,
        is_requested: bool,
        accepts: impl Fn(ActionKind, Option<ProcedureKey>) -> bool,
    ) -> Option<usize> {
        self.machine.read_node(node, &self.state.nodes[node], |header: StateHeader, core| {
            core.set_timing(Default::default());
            let actions = self.machine.list_actions(node, &header, core);
            let tests_hints = !is_requested && core.get_timing_reads().combination_count > 0;
            actions.iter().position(|action| {
                matches!(action, NodeAction::Core(own) if accepts(own.kind, own.part.map(get_procedure_key)))
                    && (!tests_hints || self.machine.is_enabled_without_faults(node, core, action))
            })
        })
    }

    /// Removes the oldest message that `node` can receive.
    fn take_message(&mut self, node: usize) -> Option<Vec<u8>> {
        let (machine, state) = (self.machine, &self.state.nodes[node]);
        let first_of_group = machine
            .plan
            .get_group_nodes(machine.plan.layout.nodes[node].group)
            .start;
        [node, first_of_group].into_iter().find_map(|owner| {
            let is_ready = |message: &Vec<u8>| {
                machine
                    .inspect_message(message)
                    .destinations
                    .contains(&node)
                    && machine.classify_message(node, state, message) == Readiness::Ready
            };
            let inbox = &mut self.inboxes[owner];
            inbox.retain(|message| {
                machine.inspect_message(message).destinations != [node]
                    || machine.classify_message(node, state, message) != Readiness::Never
            });
            inbox.remove(inbox.iter().position(is_ready)?)
        })
    }

    /// Runs one step for each node. Conditions start only when nothing else is left, so that a
    /// follower does not start to catch up on an entry that is already on its way.
    pub fn run_round(&mut self) -> Result<(), Violation> {
        if self.active_nodes.is_empty() {
            return match self.unsettled_nodes.pop_first() {
                Some(node) => self.start_condition(node),
                None => self.start_next_step(),
            };
        }
        let nodes = std::mem::take(&mut self.active_nodes);
        self.unsettled_nodes.extend(&nodes);
        for &node in &nodes {
            let is_internal = |kind, _| matches!(kind, ActionKind::Wake | ActionKind::Receive);
            if let Some(action) = self.find_action(node, false, is_internal) {
                self.run_input(node, NodeInput::Action(action))?;
            } else if let Some(message) = self.take_message(node) {
                self.run_input(node, NodeInput::Message(&message))?;
            }
        }
        let remaining = self.remaining_steps.checked_sub(nodes.len());
        self.remaining_steps = remaining.ok_or_else(|| create_error("it never ends".to_owned()))?;
        Ok(())
    }

    fn start_condition(&mut self, node: usize) -> Result<(), Violation> {
        let is_condition = |kind, key: Option<ProcedureKey>| {
            matches!(kind, ActionKind::StartOnCondition | ActionKind::Sleep)
                && !key.is_some_and(|key| self.excluded.contains(&key))
        };
        let Some(action) = self.find_action(node, false, is_condition) else {
            return Ok(());
        };
        if self.remaining_steps < STEP_LIMIT_PER_NODE / 10 {
            let cause = self
                .machine
                .describe_action(node, &self.state.nodes[node], action);
            return Err(create_error(format!(
                "it never ends; `Setup::exclude` can prevent: {cause}"
            )));
        }
        self.run_input(node, NodeInput::Action(action))
    }

    fn start_procedure(&mut self, name: &str, nodes: &[usize]) -> Result<(), Violation> {
        let expected = self
            .machine
            .plan
            .find_procedure(name)
            .map_err(create_error)?;
        let is_start = |kind, key| {
            matches!(
                kind,
                ActionKind::StartOnTimer | ActionKind::StartOnCondition
            ) && key == Some(expected)
        };
        let found = nodes
            .iter()
            .find_map(|&node| Some((node, self.find_action(node, true, is_start)?)));
        let message = || {
            create_error(format!(
                "`{name}` cannot start at any of the nodes {nodes:?}"
            ))
        };
        let (node, action) = found.ok_or_else(message)?;
        self.run_input(node, NodeInput::Action(action))
    }

    fn send_request(&mut self, request_index: usize) -> Result<(), Violation> {
        let machine = self.machine;
        let client_index = machine.scenario.clients.len();
        let message =
            encode_request(machine, client_index, request_index).expect("the request is constant");
        let is_ready = |&node: &usize| {
            machine.classify_message(node, &self.state.nodes[node], &message) == Readiness::Ready
        };
        let node = machine
            .inspect_message(&message)
            .destinations
            .into_iter()
            .find(is_ready);
        let name = machine.clients[client_index][request_index].name;
        let node =
            node.ok_or_else(|| create_error(format!("no node accepts the request `{name}`")))?;
        self.run_input(node, NodeInput::Message(&message))
    }
}
