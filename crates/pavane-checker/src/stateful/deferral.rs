//! Defers silent steps until their node takes a visible one (Lipton's reduction, 1975).
//!
//! A *silent* step adds no message, emits no event and changes no view, so no other node can tell
//! whether it has happened. A successor is therefore a run of silent steps of one node that ends in
//! a visible step. The invariant is that every reachable state is reachable from an explored one
//! by silent steps alone. `docs/reductions.md` has the whole argument.

use std::collections::HashSet;

use foldhash::fast::FixedState;

use super::expansion::{Expander, Pool, Successor};
use crate::machine::Readiness;
use crate::semantics::{EnabledStep, GlobalState, Input, Semantics, StepList};
use crate::transitions::{Cause, MessageId, Transition};

/// The memory that expansions reuse.
#[derive(Default)]
pub(super) struct Buffers<'a> {
    /// The silent runs of the current node, beginning with the empty one.
    pub runs: Pool,
    /// The results of the steps after the current run, each with whether it is silent.
    pub moves: Pool,
    pub silent_moves: Vec<bool>,
    /// The steps of the current node after the current run.
    pub list: StepList<'a>,
    /// The runs after which a node is quiescent, with the node.
    ends: Pool,
    end_nodes: Vec<usize>,
    seen: HashSet<u128, FixedState>,
    covered: HashSet<u128, FixedState>,
    covered_runs: Pool,
    no_ops: Vec<EnabledStep<'a>>,
    /// See `SearchOptions::silent_run_limit`.
    run_limit: usize,
}

/// Returns whether `transition` of `message` changes nothing in `state` but consumes the message.
fn is_no_op(
    semantics: &Semantics<'_>,
    state: &GlobalState,
    node: usize,
    message: MessageId,
    transition: &Transition,
) -> bool {
    let is_dropped = |&output: &MessageId| {
        semantics.drops_dead_messages && semantics.is_dead(&state.nodes, output)
    };
    transition.state == state.nodes[node]
        && transition.violation.is_none()
        && transition.events.is_empty()
        && transition.messages.iter().all(is_dropped)
        && semantics
            .transitions
            .get_message(message)
            .info
            .destinations
            .len()
            == 1
}

fn is_no_op_step(
    semantics: &Semantics<'_>,
    state: &GlobalState,
    enabled: &EnabledStep<'_>,
) -> bool {
    matches!((enabled.step.input, enabled.transition), (Input::Deliver(message), Some(transition))
        if is_no_op(semantics, state, enabled.step.node as usize, message, transition))
}

/// Returns whether `message` is dead in `state`, or can still be consumed without an effect.
fn can_discard(
    semantics: &Semantics<'_>,
    state: &GlobalState,
    node: usize,
    message: MessageId,
) -> bool {
    let (transitions, id) = (semantics.transitions, state.nodes[node]);
    match transitions.classify_message(id, message) {
        Readiness::Never => true,
        Readiness::Later => false,
        Readiness::Ready => {
            let mut outcomes = transitions
                .list_transitions(id, Cause::Message(message))
                .iter();
            outcomes.any(|transition| is_no_op(semantics, state, node, message, transition))
        }
    }
}

pub(super) fn is_partial_step(enabled: &EnabledStep<'_>) -> bool {
    matches!(enabled.step.input, Input::Deliver(_))
        && enabled.transition.is_some_and(|next| next.is_partial)
}

/// Returns whether only its own node can make `enabled` unnecessary for quiescence.
fn is_obligation(semantics: &Semantics<'_>, enabled: &EnabledStep<'_>) -> bool {
    let has_one_destination = |message| {
        semantics
            .transitions
            .get_message(message)
            .info
            .destinations
            .len()
            == 1
    };
    enabled.is_mandatory
        && (is_partial_step(enabled)
            || enabled
                .step
                .input
                .get_message()
                .is_none_or(has_one_destination))
}

impl Expander<'_> {
    /// Expands `state`, whose steps are in `self.list`.
    pub(super) fn expand_deferred(
        &mut self,
        state: &GlobalState,
        fingerprint: u128,
        is_closing: bool,
    ) {
        self.deferral.ends.truncate(0);
        self.deferral.end_nodes.clear();
        self.deferral.runs.truncate(0);
        self.deferral.runs.push_slot().reset_to(state, fingerprint);
        let mut can_close = self.needs_quiescence;
        for node in 0..state.nodes.len() {
            let root_steps = self
                .list
                .steps
                .iter()
                .filter(|enabled| enabled.step.node as usize == node);
            self.deferral.list.steps.clear();
            self.deferral.list.steps.extend(root_steps);
            if !self.deferral.list.steps.is_empty() {
                self.deferral.runs.truncate(1);
                can_close = self.expand_node(node, is_closing, can_close);
            }
        }
        if !can_close {
            return;
        }
        // Some node must finish first. Where none is obliged to, any may take an optional step.
        let obligations = self
            .list
            .steps
            .iter()
            .filter(|enabled| is_obligation(&self.semantics, enabled));
        let first_node = obligations.map(|enabled| enabled.step.node as usize).min();
        for (end, &node) in self.deferral.ends.iter().zip(&self.deferral.end_nodes) {
            if !end.steps.is_empty() && first_node.is_none_or(|first| first == node) {
                let successor = self.successors.push_slot();
                successor.copy_from(end);
                successor.is_closing = true;
            }
        }
    }

    /// Adds the successors of `node`. Returns `can_close` and whether it can silently become quiescent.
    fn expand_node(&mut self, node: usize, is_closing: bool, can_close: bool) -> bool {
        let (first_successor, first_end) = (self.successors.len(), self.deferral.ends.len());
        self.deferral.seen.clear();
        let mut index = 0;
        while index < self.deferral.runs.len() {
            let buffers = &mut self.deferral;
            if index > 0 {
                self.semantics.list_steps_where(
                    &buffers.runs[index].state,
                    |n| n == node,
                    &mut buffers.list,
                );
                self.cutoffs |= buffers.list.cutoffs;
            }
            self.list_moves(node, index);
            self.sort_moves(is_closing);
            if can_close {
                self.finish_run(node, index);
            }
            index += 1;
        }
        if self.deferral.runs.len() > 1 {
            self.remove_covered(node, first_successor);
        }
        can_close && self.deferral.ends.len() > first_end
    }

    /// Sets `moves` to the results of the steps that can follow the run number `index`.
    fn list_moves(&mut self, node: usize, index: usize) {
        let (semantics, buffers) = (&self.semantics, &mut self.deferral);
        buffers.moves.truncate(0);
        buffers.silent_moves.clear();
        buffers.no_ops.clear();
        let run = &buffers.runs[index];
        let mut has_replies = false;
        for enabled in &buffers.list.steps {
            if is_partial_step(enabled) {
                has_replies = true;
            } else if is_no_op_step(semantics, &run.state, enabled) {
                semantics
                    .transitions
                    .record_transition(enabled.transition.expect("a no-op is a delivery"));
                buffers.no_ops.push(*enabled);
            } else {
                let next = buffers.moves.push_slot();
                next.copy_from(run);
                buffers
                    .silent_moves
                    .push(next.apply_step(semantics, enabled));
            }
        }
        if has_replies {
            self.add_gather_moves(node, index);
        }
        // Keeping a message allows everything that consuming it without an effect allows, except quiescence.
        let (semantics, buffers) = (&self.semantics, &mut self.deferral);
        let move_count = buffers.moves.len();
        for enabled in buffers.no_ops.iter().filter(|_| self.needs_quiescence) {
            let message = enabled
                .step
                .input
                .get_message()
                .expect("a no-op is a delivery");
            let enables_effect =
                |next: &Successor| !can_discard(semantics, &next.state, node, message);
            if buffers.moves[..move_count].iter().any(enables_effect) {
                let next = buffers.moves.push_slot();
                next.copy_from(&buffers.runs[index]);
                buffers
                    .silent_moves
                    .push(next.apply_step(semantics, enabled));
            }
        }
    }

    /// Turns each silent move into a run, and each visible one into a successor.
    fn sort_moves(&mut self, is_closing: bool) {
        let buffers = &mut self.deferral;
        for (next, &is_silent) in buffers.moves.iter_mut().zip(&buffers.silent_moves) {
            if is_silent && !buffers.seen.insert(next.fingerprint) {
                continue;
            }
            if is_silent && buffers.runs.len() < buffers.run_limit {
                std::mem::swap(buffers.runs.push_slot(), next);
            } else if is_silent || !is_closing {
                next.is_closing = is_closing;
                std::mem::swap(self.successors.push_slot(), next);
            }
        }
    }

    /// Adds an end if the run number `index` leaves only no-ops and replies that complete nothing.
    fn finish_run(&mut self, node: usize, index: usize) {
        let (semantics, buffers) = (&self.semantics, &mut self.deferral);
        let end = buffers.ends.push_slot();
        end.copy_from(&buffers.runs[index]);
        loop {
            let is_no_op_or_partial = |enabled: &&EnabledStep<'_>| {
                is_partial_step(enabled) || is_no_op_step(semantics, &end.state, enabled)
            };
            let steps = &buffers.list.steps;
            let mut inputs = steps.chunk_by(|a, b| a.step.input == b.step.input);
            let is_due = |outcomes: &[EnabledStep<'_>]| is_obligation(semantics, &outcomes[0]);
            if inputs.any(|outcomes| {
                is_due(outcomes) && !outcomes.iter().any(|step| is_no_op_or_partial(&step))
            }) {
                return buffers.ends.truncate(buffers.end_nodes.len());
            }
            let Some(&next) = steps
                .iter()
                .filter(|enabled| enabled.is_mandatory)
                .find(is_no_op_or_partial)
            else {
                return buffers.end_nodes.push(node);
            };
            end.apply_step(semantics, &next);
            semantics.list_steps_where(&end.state, |n| n == node, &mut buffers.list);
        }
    }

    /// Removes each successor that an earlier one reaches by silent steps: there, the silent prefix
    /// did not matter to the visible step, and can stay deferred.
    fn remove_covered(&mut self, node: usize, first_successor: usize) {
        let (semantics, buffers) = (&self.semantics, &mut self.deferral);
        buffers.covered.clear();
        let mut kept_count = first_successor;
        for index in first_successor..self.successors.len() {
            let successor = &self.successors[index];
            if successor.violation.is_none() {
                if !buffers.covered.insert(successor.fingerprint) {
                    continue;
                }
                // A silent successor stands for runs that were cut off, so it must not hide others.
                if buffers.runs.len() < buffers.run_limit && index + 1 < self.successors.len() {
                    buffers.cover_silent_closure(semantics, node, successor);
                }
            }
            self.successors.swap(kept_count, index);
            kept_count += 1;
        }
        self.successors.truncate(kept_count);
    }
}

impl<'a> Buffers<'a> {
    pub fn new(run_limit: usize) -> Self {
        Self {
            run_limit,
            ..Self::default()
        }
    }

    fn cover_silent_closure(&mut self, semantics: &Semantics<'a>, node: usize, start: &Successor) {
        self.covered_runs.truncate(0);
        self.covered_runs.push_slot().copy_from(start);
        let mut index = 0;
        while index < self.covered_runs.len().min(self.run_limit) {
            semantics.list_steps_where(
                &self.covered_runs[index].state,
                |n| n == node,
                &mut self.list,
            );
            for enabled in &self.list.steps {
                let is_visible = |next: &Transition| next.changes_views || !next.events.is_empty();
                if enabled.transition.is_some_and(is_visible)
                    || is_partial_step(enabled)
                    || is_no_op_step(semantics, &self.covered_runs[index].state, enabled)
                {
                    continue;
                }
                let length = self.covered_runs.len();
                self.covered_runs.push_slot();
                let (earlier, next) = self.covered_runs.split_at_mut(length);
                next[0].reset_to(&earlier[index].state, earlier[index].fingerprint);
                let is_silent = next[0].apply_step(semantics, enabled);
                if !is_silent || !self.covered.insert(next[0].fingerprint) {
                    self.covered_runs.truncate(length);
                }
            }
            index += 1;
        }
    }
}
