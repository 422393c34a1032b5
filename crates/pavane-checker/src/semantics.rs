//! The concrete global semantics: which steps a state allows and what they do.

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::machine::{
    ActionKind, BudgetMask, COUNTED_BUDGET_LIMIT, MessageKind, Readiness, ViewPropertyKind,
};
use crate::symmetry::iterate_bits;
use crate::transitions::{
    Cause, EventId, MessageId, ObserverId, StateId, Transition, Transitions, ViewId,
};
use crate::violation::{Violation, ViolationKind};

/// The units that an execution has spent of each budget.
pub type SpentBudgets = [u16; COUNTED_BUDGET_LIMIT];

/// One state of the whole system.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct GlobalState {
    /// The state of each node.
    pub nodes: Vec<StateId>,
    /// The messages in flight, sorted, with repeats.
    pub network: Vec<MessageId>,
    /// The state of the monitors and clients.
    pub observer: ObserverId,
    /// The spent budgets.
    pub spent: SpentBudgets,
}

impl GlobalState {
    /// Adds one copy of `message` to the network.
    #[inline]
    pub(crate) fn insert_message(&mut self, message: MessageId) {
        let index = self.network.partition_point(|&other| other < message);
        self.network.insert(index, message);
    }

    /// Removes one copy of `message`, which must be in flight.
    #[inline]
    pub(crate) fn remove_message(&mut self, message: MessageId) {
        let index = self.network.binary_search(&message);
        self.network
            .remove(index.expect("the message of an enabled step is in flight"));
    }
}

impl Clone for GlobalState {
    fn clone(&self) -> Self {
        let mut state = Self::default();
        state.clone_from(self);
        state
    }

    /// Reuses the allocations, which the derived implementation does not.
    #[inline]
    fn clone_from(&mut self, source: &Self) {
        self.nodes.clone_from(&source.nodes);
        self.network.clone_from(&source.network);
        self.observer = source.observer;
        self.spent = source.spent;
    }
}

/// What a node does in a [`Step`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum Input {
    /// Runs the action with this index.
    Action(u32),
    /// Receives the message.
    Deliver(MessageId),
    /// Receives the message, and a copy stays in flight.
    Duplicate(MessageId),
    /// The network drops the message.
    Lose(MessageId),
}

impl Input {
    /// Returns the message that the input concerns.
    #[inline]
    pub fn get_message(self) -> Option<MessageId> {
        match self {
            Self::Action(_) => None,
            Self::Deliver(id) | Self::Duplicate(id) | Self::Lose(id) => Some(id),
        }
    }

    /// Returns what the node sees. It does not see a loss.
    #[inline]
    pub fn get_cause(self) -> Option<Cause> {
        match self {
            Self::Action(action) => Some(Cause::Action(action as usize)),
            Self::Deliver(id) | Self::Duplicate(id) => Some(Cause::Message(id)),
            Self::Lose(_) => None,
        }
    }
}

/// One atomic step of the system.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Step {
    /// The index of the node.
    pub node: u32,
    /// The cause.
    pub input: Input,
    /// The index of the outcome, which stands for the step's choices.
    pub outcome: u32,
}

/// A step with its memoised effect.
#[derive(Clone, Copy, Debug)]
pub struct EnabledStep<'a> {
    /// The step.
    pub step: Step,
    /// Its effect on the node, or `None` for a loss.
    pub transition: Option<&'a Transition>,
    /// The budgets that it spends.
    pub budgets: BudgetMask,
    /// Whether it happens eventually unless another step disables it.
    pub is_mandatory: bool,
}

/// The steps of one state.
#[derive(Default)]
pub struct StepList<'a> {
    /// The steps that the budgets allow.
    pub steps: Vec<EnabledStep<'a>>,
    /// The exhausted budgets that disabled a step.
    pub cutoffs: BudgetMask,
}

/// Applies steps to global states.
#[derive(Clone, Copy)]
pub struct Semantics<'a> {
    /// The transition layer.
    pub transitions: &'a Transitions,
    /// Removes the messages that no destination can ever receive.
    pub drops_dead_messages: bool,
    /// Records coverage and `sometimes` properties.
    pub records_coverage: bool,
    /// Allows premature timers and steps whose budgets are exhausted, and spends nothing.
    pub ignores_budgets: bool,
}

impl<'a> Semantics<'a> {
    /// Creates the semantics that drops dead messages, obeys budgets and records nothing.
    pub fn new(transitions: &'a Transitions) -> Self {
        Self {
            transitions,
            drops_dead_messages: true,
            records_coverage: false,
            ignores_budgets: false,
        }
    }

    /// Returns the state after the setup, or the property that it violates.
    pub fn create_initial_state(&self) -> Result<GlobalState, Violation> {
        let transitions = self.transitions;
        let initial = transitions.run_guarded(0, |machine| machine.create_initial_state())??;
        let nodes = initial.nodes.iter().enumerate();
        let mut state = GlobalState {
            nodes: nodes
                .map(|(node, bytes)| transitions.intern_state(node, bytes))
                .collect(),
            observer: ObserverId(transitions.intern_value(&initial.observer)),
            ..GlobalState::default()
        };
        for message in &initial.messages {
            let message = transitions.intern_message(message);
            if !(self.drops_dead_messages && self.is_dead(&state.nodes, message)) {
                state.insert_message(message);
            }
        }
        for (node, &id) in state.nodes.iter().enumerate() {
            let details = transitions.get_details(id);
            if let Some(violation) = &details.violation {
                return Err((**violation).clone());
            }
            transitions.record_goals(details.goals);
            self.check_views(&state, node, None)?;
        }
        Ok(state)
    }

    /// Returns the budgets that `state` has used up.
    #[inline]
    pub fn get_exhausted_budgets(&self, state: &GlobalState) -> BudgetMask {
        if self.ignores_budgets {
            return 0;
        }
        let budgets = self.transitions.get_layout().budgets.iter().enumerate();
        budgets.fold(0, |mask, (index, budget)| {
            let spent = state.spent.get(index).copied().unwrap_or(0);
            mask | BudgetMask::from(spent >= budget.limit) << index
        })
    }

    /// Replaces `list` by the steps of `state`.
    pub fn list_steps(&self, state: &GlobalState, list: &mut StepList<'a>) {
        self.list_steps_where(state, |_| true, list);
    }

    /// Replaces `list` by the steps of the nodes that `is_selected` accepts.
    #[inline]
    pub fn list_steps_where(
        &self,
        state: &GlobalState,
        is_selected: impl Fn(usize) -> bool,
        list: &mut StepList<'a>,
    ) {
        list.steps.clear();
        list.cutoffs = self.visit_inputs(state, is_selected, |enabled| {
            let Some(cause) = enabled.step.input.get_cause() else {
                return list.steps.push(enabled);
            };
            let source = state.nodes[enabled.step.node as usize];
            for (transition, outcome) in self
                .transitions
                .list_transitions(source, cause)
                .iter()
                .zip(0..)
            {
                let step = Step {
                    outcome,
                    ..enabled.step
                };
                list.steps.push(EnabledStep {
                    step,
                    transition: Some(transition),
                    ..enabled
                });
            }
        });
    }

    /// Visits each enabled input of the selected nodes as a step without its transition, which
    /// runs no step. Returns the exhausted budgets that disabled one.
    #[inline]
    pub fn visit_inputs(
        &self,
        state: &GlobalState,
        is_selected: impl Fn(usize) -> bool,
        mut visit: impl FnMut(EnabledStep<'a>),
    ) -> BudgetMask {
        let transitions = self.transitions;
        let (exhausted, mut cutoffs) = (self.get_exhausted_budgets(state), 0);
        let has_clock = transitions.get_layout().has_clock && !self.ignores_budgets;
        let mut add = |node: usize, input: Input, budgets: BudgetMask, is_mandatory: bool| {
            cutoffs |= budgets & exhausted;
            if budgets & exhausted == 0 {
                let step = Step {
                    node: node as u32,
                    input,
                    outcome: 0,
                };
                visit(EnabledStep {
                    step,
                    transition: None,
                    budgets,
                    is_mandatory,
                });
            }
        };
        for (node, &id) in state
            .nodes
            .iter()
            .enumerate()
            .filter(|(node, _)| is_selected(*node))
        {
            for (index, action) in transitions.get_details(id).actions.iter().enumerate() {
                if has_clock && self.is_action_premature(state.observer, node, id, index) {
                    continue;
                }
                let is_mandatory = action.kind == ActionKind::Internal;
                add(
                    node,
                    Input::Action(index as u32),
                    action.budgets,
                    is_mandatory,
                );
            }
        }
        for copies in state.network.chunk_by(PartialEq::eq) {
            let message = copies[0];
            let info = &transitions.get_message(message).info;
            for &node in info.destinations.iter().filter(|&&node| is_selected(node)) {
                if transitions.classify_message(state.nodes[node], message) != Readiness::Ready {
                    continue;
                }
                add(node, Input::Deliver(message), 0, !info.kind.is_optional());
                if let Some(budgets) = info.duplicate_budgets {
                    add(node, Input::Duplicate(message), budgets, false);
                }
                if let Some(budgets) = info.loss_budgets {
                    add(node, Input::Lose(message), budgets, false);
                }
            }
        }
        cutoffs
    }

    /// Returns whether `action` of `node` in `state` fires a timer although another one must expire first.
    pub(crate) fn is_action_premature(
        &self,
        observer: ObserverId,
        node: usize,
        state: StateId,
        action: usize,
    ) -> bool {
        let transitions = self.transitions;
        transitions.get_layout().has_clock
            && transitions.get_timers(state).timers.iter().any(|timer| {
                let observer = &transitions.get_value(observer.0).bytes;
                timer.action == action
                    && !transitions
                        .get_machine()
                        .can_timer_expire(observer, node, timer.key)
            })
    }

    /// Returns `step` with its effect if `state` allows it.
    pub fn find_step(&self, state: &GlobalState, step: Step) -> Option<EnabledStep<'a>> {
        let (node, mut found) = (step.node as usize, None);
        self.visit_inputs(
            state,
            |other| other == node,
            |enabled| {
                if enabled.step.input == step.input {
                    found = Some(EnabledStep { step, ..enabled });
                }
            },
        );
        let Some(cause) = found?.step.input.get_cause() else {
            return found;
        };
        let outcomes = self.transitions.list_transitions(state.nodes[node], cause);
        Some(EnabledStep {
            transition: Some(outcomes.get(step.outcome as usize)?),
            ..found?
        })
    }

    /// Applies `enabled` to `state` and checks the safety properties. Returns whether the step is
    /// silent: it adds no message to the network, emits no event and changes no view.
    pub fn apply_step(
        &self,
        state: &mut GlobalState,
        enabled: &EnabledStep<'_>,
    ) -> Result<bool, Violation> {
        let node = enabled.step.node as usize;
        let previous = state.nodes[node];
        let is_dead = |nodes: &[StateId], message| self.is_dead(nodes, message);
        let has_sent = self.apply_node_step(state, enabled, &mut 0, is_dead)?;
        let Some(transition) = enabled.transition else {
            return Ok(true);
        };
        state.observer = self.observe_events(state.observer, transition.events.iter().copied())?;
        if transition.changes_views {
            self.check_views(state, node, Some(previous))?;
        }
        Ok(!has_sent && transition.events.is_empty() && !transition.changes_views)
    }

    /// Applies `enabled` to its node, the network and the budgets, but not to the observer or the
    /// view properties, and adds the change of [`Self::compute_fingerprint`] to `fingerprint`.
    /// It reads the other nodes only through `is_dead`. Returns whether it added a message.
    #[inline]
    pub(crate) fn apply_node_step(
        &self,
        state: &mut GlobalState,
        enabled: &EnabledStep<'_>,
        fingerprint: &mut u128,
        is_dead: impl Fn(&[StateId], MessageId) -> bool,
    ) -> Result<bool, Violation> {
        let transitions = self.transitions;
        let mut replace_hash =
            |old: u128, new: u128| *fingerprint = fingerprint.wrapping_sub(old).wrapping_add(new);
        if enabled.budgets != 0 && !self.ignores_budgets {
            let old_hash = hash_spent_budgets(&state.spent);
            iterate_bits(enabled.budgets).for_each(|index| state.spent[index] += 1);
            replace_hash(old_hash, hash_spent_budgets(&state.spent));
        }
        if let Input::Deliver(message) | Input::Lose(message) = enabled.step.input {
            state.remove_message(message);
            replace_hash(transitions.get_message(message).fingerprint, 0);
        }
        let Some(transition) = enabled.transition else {
            return Ok(false);
        };
        if self.records_coverage {
            transitions.record_transition(transition);
        }
        let node = enabled.step.node as usize;
        let previous = std::mem::replace(&mut state.nodes[node], transition.state);
        replace_hash(0, transition.fingerprint_change);
        if let Some(violation) = &transition.violation {
            return Err((**violation).clone());
        }
        if self.drops_dead_messages && previous != transition.state {
            let GlobalState { nodes, network, .. } = state;
            network.retain(|&message| {
                let record = transitions.get_message(message);
                let is_dropped = record.has_destination(node) && is_dead(nodes, message);
                replace_hash(if is_dropped { record.fingerprint } else { 0 }, 0);
                !is_dropped
            });
        }
        let mut has_sent = false;
        for &message in &transition.messages {
            if !(self.drops_dead_messages && is_dead(&state.nodes, message)) {
                state.insert_message(message);
                replace_hash(0, transitions.get_message(message).fingerprint);
                has_sent = true;
            }
        }
        Ok(has_sent)
    }

    /// Returns the state of `observer` after `events`, or the monitor that one of them violates.
    #[inline]
    pub(crate) fn observe_events(
        &self,
        observer: ObserverId,
        mut events: impl Iterator<Item = EventId>,
    ) -> Result<ObserverId, Violation> {
        events.try_fold(observer, |observer, event| {
            let observed = self.transitions.observe_event(observer, event);
            let violation = observed.violation.clone();
            violation.map_or(Ok(observed.observer), Err)
        })
    }

    /// Returns whether no destination can ever receive `message`.
    #[inline]
    pub fn is_dead(&self, nodes: &[StateId], message: MessageId) -> bool {
        let destinations = &self.transitions.get_message(message).info.destinations;
        let classify = |node: usize| self.transitions.classify_message(nodes[node], message);
        destinations
            .iter()
            .all(|&node| classify(node) == Readiness::Never)
    }

    /// Returns the views of all nodes for the view property `property`.
    pub fn list_views(&self, state: &GlobalState, property: usize) -> SmallVec<[ViewId; 16]> {
        let get_view = |&id| self.transitions.get_details(id).views[property];
        state.nodes.iter().filter_map(get_view).collect()
    }

    /// Checks the view properties in which the view of `node` differs from that of `previous`.
    pub(crate) fn check_views(
        &self,
        state: &GlobalState,
        node: usize,
        previous: Option<StateId>,
    ) -> Result<(), Violation> {
        let transitions = self.transitions;
        let layout = transitions.get_layout();
        for (index, property) in layout.view_properties.iter().enumerate() {
            let get_view = |id| transitions.get_details(id).views[index];
            let view = get_view(state.nodes[node]);
            if previous.is_some_and(|previous| get_view(previous) == view) {
                continue;
            }
            let evaluate = |views: &[ViewId]| transitions.evaluate_views(index, views);
            let mut holds = true;
            match property.kind {
                ViewPropertyKind::Pair | ViewPropertyKind::GroupPair => {
                    let Some(view) = view else { continue };
                    let mut checked = SmallVec::<[ViewId; 8]>::new();
                    for (other, &id) in state.nodes.iter().enumerate() {
                        if layout.is_constrained_pair(index, node, other)
                            && let Some(other_view) = get_view(id)
                            && !checked.contains(&other_view)
                        {
                            checked.push(other_view);
                            holds &= transitions.evaluate_pair(index, view, other_view)?;
                        }
                    }
                }
                ViewPropertyKind::Global => holds = evaluate(&self.list_views(state, index))?,
                ViewPropertyKind::Goal(goal) => {
                    let is_open = transitions.get_reached_goals() >> goal & 1 == 0;
                    if self.records_coverage && is_open && evaluate(&self.list_views(state, index))?
                    {
                        transitions.record_goals(1 << goal);
                    }
                }
                ViewPropertyKind::Progress => {}
            }
            if !holds {
                return Err(Violation::new(ViolationKind::Invariant, &property.name));
            }
        }
        Ok(())
    }

    /// Returns the number of protocol messages between distinct nodes that are in flight.
    pub fn count_in_flight(&self, state: &GlobalState) -> usize {
        let get_kind = |id: &MessageId| self.transitions.get_message(*id).info.kind;
        state
            .network
            .iter()
            .filter(|id| get_kind(id) == MessageKind::Network)
            .count()
    }

    /// Returns a hash of `state` that is equal in every process.
    #[inline]
    pub fn compute_fingerprint(&self, state: &GlobalState) -> u128 {
        let transitions = self.transitions;
        let nodes = state
            .nodes
            .iter()
            .map(|&id| transitions.get_state(id).fingerprint);
        let messages = state
            .network
            .iter()
            .map(|&id| transitions.get_message(id).fingerprint);
        let observer = transitions.get_value(state.observer.0).fingerprint;
        let start = observer.wrapping_add(hash_spent_budgets(&state.spent));
        nodes.chain(messages).fold(start, u128::wrapping_add)
    }
}

/// Hashes the spent budgets.
#[inline]
pub(crate) fn hash_spent_budgets(spent: &SpentBudgets) -> u128 {
    xxhash_rust::xxh3::xxh3_128(spent.map(u16::to_le_bytes).as_flattened())
}
