//! Lists what one node can do, and defers its silent steps until it takes a visible one (Lipton's
//! reduction, 1975).
//!
//! A *silent* step adds no message, emits no event and changes no view of a global property, so no
//! other node can tell whether it has happened. A successor is therefore a run of silent steps of
//! one node that ends in a visible step. The invariant is that every reachable state is reachable
//! from an explored one by silent steps alone. `journal/reduction-arguments.md` has the whole argument.

use std::collections::{HashMap, HashSet};

use foldhash::fast::FixedState;

use super::gathers::Symmetry;
use super::runs::{NodeContext, Pool, Run};
use crate::machine::{BudgetMask, Readiness};
use crate::search::SearchOptions;
use crate::semantics::{EnabledStep, GlobalState, Input, Semantics, StepList};
use crate::transitions::{Cause, MessageId, Transition};

/// Expands one node of a state. The results and their order depend only on the ids of the node's
/// state and inbox, the spent budgets, the guards, the observer if there is a clock, and the twins if it has read them.
pub(super) struct NodeExpander<'a> {
    pub context: NodeContext<'a>,
    pub defers_steps: bool,
    /// Whether the search must reach every quiescent state.
    pub needs_quiescence: bool,
    /// See `SearchOptions::silent_run_limit`.
    run_limit: usize,
    /// The silent runs, beginning with the empty one.
    pub runs: Pool,
    /// The runs that become states of the search.
    pub successors: Pool,
    /// The runs after which the node is quiescent.
    pub ends: Pool,
    pub cutoffs: BudgetMask,
    pub has_mandatory_step: bool,
    /// Whether the node must take a step before the system is quiescent.
    pub has_obligation: bool,
    pub has_read_twins: bool,
    has_silent_successor: bool,
    /// The steps after the current run, and their results.
    pub list: StepList<'a>,
    pub moves: Pool,
    /// Whether each reply that was seen belongs to a join gather.
    pub join_replies: HashMap<MessageId, bool, FixedState>,
    no_ops: Vec<EnabledStep<'a>>,
    seen: HashSet<u128, FixedState>,
    covered_runs: Pool,
}

pub(super) fn is_partial_step(enabled: &EnabledStep<'_>) -> bool {
    matches!(enabled.step.input, Input::Deliver(_))
        && enabled.transition.is_some_and(|next| next.is_partial)
}

impl<'a> NodeContext<'a> {
    fn list_steps(&self, run: &Run, list: &mut StepList<'a>) {
        self.semantics
            .list_steps_where(&run.state, |node| node == self.node, list);
    }

    fn has_one_destination(&self, message: MessageId) -> bool {
        let record = self.semantics.transitions.get_message(message);
        record.info.destinations.len() == 1
    }

    /// Returns whether `transition` changes nothing in `state` but consumes `message`.
    fn is_no_op(&self, state: &GlobalState, message: MessageId, transition: &Transition) -> bool {
        let is_dropped = |&output: &MessageId| {
            self.semantics.drops_dead_messages && self.is_dead(&state.nodes, output)
        };
        transition.state == state.nodes[self.node]
            && transition.violation.is_none()
            && transition.events.is_empty()
            && self.has_one_destination(message)
            && transition.messages.iter().all(is_dropped)
    }

    fn is_no_op_step(&self, state: &GlobalState, enabled: &EnabledStep<'_>) -> bool {
        matches!((enabled.step.input, enabled.transition), (Input::Deliver(message), Some(transition))
            if self.is_no_op(state, message, transition))
    }

    /// Returns whether `message` is dead in `state`, or can still be consumed without an effect.
    fn can_discard(&self, state: &GlobalState, message: MessageId) -> bool {
        let (transitions, id) = (self.semantics.transitions, state.nodes[self.node]);
        match transitions.classify_message(id, message) {
            Readiness::Never => true,
            Readiness::Later => false,
            Readiness::Ready => transitions
                .list_transitions(id, Cause::Message(message))
                .iter()
                .any(|transition| self.is_no_op(state, message, transition)),
        }
    }

    /// Returns whether only its own node can make `enabled` unnecessary for quiescence.
    fn is_obligation(&self, enabled: &EnabledStep<'_>) -> bool {
        let message = enabled.step.input.get_message();
        enabled.is_mandatory
            && (is_partial_step(enabled) || message.is_none_or(|id| self.has_one_destination(id)))
    }
}

impl<'a> NodeExpander<'a> {
    pub fn new(semantics: Semantics<'a>, options: &SearchOptions) -> Self {
        let (reductions, layout) = (options.reductions, semantics.transitions.get_layout());
        let mut properties = layout.view_properties.iter();
        Self {
            context: NodeContext {
                semantics,
                node: 0,
                defers_views: reductions.deferral
                    && reductions.deferred_views
                    && properties.any(|property| property.kind.is_pairwise()),
                guards: Default::default(),
            },
            defers_steps: reductions.deferral,
            needs_quiescence: layout.checks_quiescence || options.collects_outcomes,
            run_limit: options.silent_run_limit,
            runs: Pool::default(),
            successors: Pool::default(),
            ends: Pool::default(),
            cutoffs: 0,
            has_mandatory_step: false,
            has_obligation: false,
            has_read_twins: false,
            has_silent_successor: false,
            list: StepList::default(),
            moves: Pool::default(),
            join_replies: HashMap::default(),
            no_ops: Vec::new(),
            seen: HashSet::default(),
            covered_runs: Pool::default(),
        }
    }

    /// Sets the runs, successors, ends and flags for `node` in `state`. A closing state exists only
    /// to reach a quiescent one, so it has no visible successors.
    pub fn expand_node(
        &mut self,
        state: &GlobalState,
        node: usize,
        is_closing: bool,
        symmetry: Option<Symmetry<'_>>,
    ) {
        self.begin_node(state, node);
        if !self.defers_steps {
            for enabled in &self.list.steps {
                let next = self.successors.push_copy(&self.runs[0]);
                self.context.apply_step(next, enabled);
            }
            return;
        }
        let mut index = 0;
        while index < self.runs.len() {
            if index > 0 {
                self.context.list_steps(&self.runs[index], &mut self.list);
                self.cutoffs |= self.list.cutoffs;
            }
            self.list_moves(index, symmetry);
            self.sort_moves(is_closing);
            if self.needs_quiescence {
                self.finish_run(index);
            }
            index += 1;
        }
        if self.runs.len() > 1 {
            self.remove_covered();
        }
    }

    /// Creates the empty run and lists its steps.
    fn begin_node(&mut self, state: &GlobalState, node: usize) {
        let context = &mut self.context;
        context.node = node;
        context.guards.get_mut().clear();
        for pool in [&mut self.runs, &mut self.successors, &mut self.ends] {
            pool.truncate(0);
        }
        self.seen.clear();
        (self.has_read_twins, self.has_silent_successor) = (false, false);
        let root = self.runs.push_copy(&Run::default());
        root.state.clone_from(state);
        let transitions = context.semantics.transitions;
        let is_in_inbox = |&id: &MessageId| transitions.get_message(id).has_destination(node);
        root.state.network.retain(is_in_inbox);
        context.list_steps(root, &mut self.list);
        let steps = &self.list.steps;
        self.cutoffs = self.list.cutoffs;
        self.has_mandatory_step = steps.iter().any(|enabled| enabled.is_mandatory);
        self.has_obligation = steps.iter().any(|enabled| context.is_obligation(enabled));
    }

    /// Sets `moves` to the results of the steps that can follow the run number `index`.
    fn list_moves(&mut self, index: usize, symmetry: Option<Symmetry<'_>>) {
        self.moves.truncate(0);
        self.no_ops.clear();
        let (context, run) = (&self.context, &self.runs[index]);
        let mut has_replies = false;
        for enabled in &self.list.steps {
            if is_partial_step(enabled) {
                has_replies = true;
            } else if context.is_no_op_step(&run.state, enabled) {
                let transition = enabled.transition.expect("a no-op is a delivery");
                context.semantics.transitions.record_transition(transition);
                self.no_ops.push(*enabled);
            } else {
                context.apply_step(self.moves.push_copy(run), enabled);
            }
        }
        if has_replies {
            self.add_gather_moves(index, symmetry);
        }
        // Keeping a message allows everything that consuming it without an effect allows, except quiescence.
        let (context, move_count) = (&self.context, self.moves.len());
        for enabled in self.no_ops.iter().filter(|_| self.needs_quiescence) {
            let message = enabled.step.input.get_message();
            let message = message.expect("a no-op is a delivery");
            let enables_effect = |next: &Run| !context.can_discard(&next.state, message);
            if self.moves[..move_count].iter().any(enables_effect) {
                context.apply_step(self.moves.push_copy(&self.runs[index]), enabled);
            }
        }
    }

    /// Turns each silent move into a run, and each visible one into a successor.
    fn sort_moves(&mut self, is_closing: bool) {
        for next in self.moves.iter_mut() {
            if next.is_visible {
                if !is_closing {
                    std::mem::swap(self.successors.push_slot(), next);
                }
            } else if self.seen.insert(next.fingerprint_change) {
                // A pair invariant can tell a representative from the runs that it stands for.
                let hides_views = next.is_representative && next.has_changed_views && !is_closing;
                if self.runs.len() < self.run_limit && !hides_views {
                    std::mem::swap(self.runs.push_slot(), next);
                } else {
                    self.has_silent_successor = true;
                    std::mem::swap(self.successors.push_slot(), next);
                }
            }
        }
    }

    /// Adds an end if the run number `index` leaves only no-ops and replies that complete nothing.
    fn finish_run(&mut self, index: usize) {
        let (context, end_count) = (&self.context, self.ends.len());
        let end = self.ends.push_copy(&self.runs[index]);
        loop {
            let is_no_op_or_partial = |enabled: &EnabledStep<'_>| {
                is_partial_step(enabled) || context.is_no_op_step(&end.state, enabled)
            };
            let steps = &self.list.steps;
            let mut inputs = steps.chunk_by(|a, b| a.step.input == b.step.input);
            if inputs.any(|outcomes| {
                context.is_obligation(&outcomes[0]) && !outcomes.iter().any(is_no_op_or_partial)
            }) {
                return self.ends.truncate(end_count);
            }
            let mut mandatory = steps.iter().filter(|enabled| enabled.is_mandatory);
            let Some(&next) = mandatory.find(|enabled| is_no_op_or_partial(enabled)) else {
                return;
            };
            context.apply_step(end, &next);
            context.list_steps(end, &mut self.list);
        }
    }

    /// Removes each successor that an earlier one reaches by silent steps: there, the silent prefix
    /// did not matter to the visible step, and can stay deferred.
    fn remove_covered(&mut self) {
        self.seen.clear();
        // A successor may violate a monitor, and then the steps after it are not reachable.
        self.context.semantics.records_coverage = false;
        let mut kept_count = 0;
        for index in 0..self.successors.len() {
            let successor = &self.successors[index];
            if !successor.has_failed {
                let key = successor.compute_key(self.context.semantics.transitions);
                if !self.seen.insert(key) {
                    continue;
                }
                // A silent successor stands for runs that were cut off, so it must not hide others.
                if !self.has_silent_successor && index + 1 < self.successors.len() {
                    self.cover_silent_closure(index);
                }
            }
            self.successors.swap(kept_count, index);
            kept_count += 1;
        }
        self.successors.truncate(kept_count);
        self.context.semantics.records_coverage = true;
    }

    /// Adds to `seen` the keys of what the successor number `start` reaches by silent steps.
    fn cover_silent_closure(&mut self, start: usize) {
        let context = &self.context;
        self.covered_runs.truncate(0);
        self.covered_runs.push_copy(&self.successors[start]);
        let mut index = 0;
        while index < self.covered_runs.len().min(self.run_limit) {
            context.list_steps(&self.covered_runs[index], &mut self.list);
            for enabled in &self.list.steps {
                let run = &self.covered_runs[index];
                if enabled
                    .transition
                    .is_some_and(|next| context.is_observed(next))
                    || is_partial_step(enabled)
                    || context.is_no_op_step(&run.state, enabled)
                {
                    continue;
                }
                self.moves.truncate(0);
                let next = self.moves.push_copy(run);
                context.apply_step(next, enabled);
                if !next.is_visible
                    && self
                        .seen
                        .insert(next.compute_key(context.semantics.transitions))
                {
                    std::mem::swap(self.covered_runs.push_slot(), next);
                }
            }
            index += 1;
        }
    }
}
