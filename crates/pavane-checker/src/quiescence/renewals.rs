//! Finds the timers that a periodic procedure can keep from expiring.
//!
//! A *cycle* is a start or a timeout, and the mandatory steps that follow it. If a periodic one restores the
//! state of the nodes, and sets a timer for longer than it takes, a cluster can repeat it for ever.

use std::time::Duration;

use super::{Placement, STEPS_BETWEEN_TIMERS_PER_NODE, list_timer_steps, select_outcome};
use crate::machine::{ActionKind, Item, NodeInput, RecentSteps};
use crate::semantics::{GlobalState, Input, Semantics, Step};
use crate::transitions::{Cause, StateId, Transitions};

struct Cycle {
    /// Each input, with the state of its node before it.
    steps: Vec<(StateId, Cause)>,
    end: GlobalState,
}

fn get_action_kind(transitions: &Transitions, state: &GlobalState, step: Step) -> ActionKind {
    let Input::Action(index) = step.input else {
        unreachable!("a timer step is an action");
    };
    transitions
        .get_details(state.nodes[step.node as usize])
        .actions[index as usize]
        .kind
}

/// Returns `None` if a step fails, or if the nodes do not become quiescent.
fn run_cycle(
    semantics: &Semantics<'_>,
    state: &GlobalState,
    placement: &Placement,
    first_step: Step,
    seed: u64,
) -> Option<Cycle> {
    let (mut steps, mut end, mut enabled_steps) = (Vec::new(), state.clone(), vec![first_step]);
    while steps.len() <= STEPS_BETWEEN_TIMERS_PER_NODE * state.nodes.len() {
        let Some(next) = select_outcome(semantics, &end, placement, &enabled_steps, seed, false)
        else {
            return Some(Cycle { steps, end });
        };
        steps.push((
            end.nodes[next.step.node as usize],
            next.step.input.get_cause()?,
        ));
        let is_dead = |nodes: &[_], message| semantics.is_dead(nodes, message);
        semantics
            .apply_node_step(&mut end, &next, &mut 0, is_dead)
            .ok()?;
        enabled_steps.clear();
        semantics.visit_inputs(
            &end,
            |_| true,
            |enabled| enabled_steps.extend(enabled.is_mandatory.then_some(enabled.step)),
        );
    }
    None
}

impl Cycle {
    /// See [`Machine::find_timer_duration`](crate::machine::Machine::find_timer_duration).
    fn find_timer_duration(
        &self,
        transitions: &Transitions,
        id: StateId,
        action: usize,
    ) -> Option<Duration> {
        let record = transitions.get_state(id);
        let steps = self.steps.iter().filter_map(|&(id, cause)| {
            let input = match cause {
                Cause::Action(index) => NodeInput::Action(index),
                Cause::Message(id) => NodeInput::Message(&transitions.get_message(id).bytes),
            };
            let source = transitions.get_state(id);
            (source.node == record.node).then_some((&*source.bytes, input))
        });
        let recent = RecentSteps {
            state: &record.bytes,
            steps: steps.collect(),
        };
        if recent.steps.is_empty() {
            return None;
        }
        let duration = transitions.run_guarded(!record.fingerprint, |machine| {
            machine.find_timer_duration(record.node, &recent, action)
        });
        duration.unwrap_or(Some(Duration::ZERO))
    }

    fn compute_period(&self, transitions: &Transitions) -> Duration {
        let delays = self.steps.iter().map(|&(id, cause)| {
            let (record, Cause::Action(action)) = (transitions.get_state(id), cause) else {
                return Duration::ZERO;
            };
            let delay = transitions.run_guarded(!record.fingerprint, |machine| {
                machine.get_action_delay(record.node, &record.bytes, action)
            });
            delay.unwrap_or(Duration::MAX)
        });
        delays.fold(Duration::ZERO, Duration::saturating_add)
    }

    fn is_ending_in(&self, transitions: &Transitions, state: &GlobalState) -> bool {
        let hash_content = |id| {
            let record = transitions.get_state(id);
            (transitions.get_machine()).hash_content(Item::State(record.node, &record.bytes))
        };
        let mut pairs = state.nodes.iter().zip(&self.end.nodes);
        state.network == self.end.network
            && pairs.all(|(&start, &end)| start == end || hash_content(start) == hash_content(end))
    }
}

/// Returns whether `step` is the expiry of a timer that a periodic cycle from the quiescent `state` renews,
/// and that no other cycle sets for a shorter time than that period.
pub(super) fn is_timer_renewed(
    semantics: &Semantics<'_>,
    state: &GlobalState,
    placement: &Placement,
    step: Step,
    seed: u64,
) -> bool {
    let transitions = semantics.transitions;
    let is_expiry = |step| {
        matches!(
            get_action_kind(transitions, state, step),
            ActionKind::Start {
                is_resettable: true,
                ..
            }
        )
    };
    let is_periodic = |&step: &Step| {
        matches!(
            get_action_kind(transitions, state, step),
            ActionKind::Start {
                is_resettable: false,
                ..
            }
        )
    };
    let (Input::Action(action), true) = (step.input, is_expiry(step)) else {
        return false;
    };
    let find_setting_cycle = |first_step| {
        let cycle = run_cycle(semantics, state, placement, first_step, seed)?;
        let id = state.nodes[step.node as usize];
        Some((
            cycle.find_timer_duration(transitions, id, action as usize)?,
            cycle,
        ))
    };
    let mut other_steps = list_timer_steps(transitions, state);
    other_steps.retain(|&other| other != step);
    let cycles = other_steps
        .iter()
        .copied()
        .filter(is_periodic)
        .filter_map(find_setting_cycle);
    let periods = cycles.filter_map(|(duration, cycle)| {
        let period = cycle.compute_period(transitions);
        (period < duration && cycle.is_ending_in(transitions, state)).then_some(period)
    });
    periods.min().is_some_and(|period| {
        let mut cycles = other_steps.into_iter().filter_map(find_setting_cycle);
        cycles.all(|(duration, _)| period < duration)
    })
}
