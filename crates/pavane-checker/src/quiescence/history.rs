//! The steps of a continuation so far, from which a long one draws its conclusions.

use std::collections::{BTreeSet, HashSet};

use super::list_timer_steps;
use crate::machine::{Item, NodeInput, RecentSteps};
use crate::semantics::{EnabledStep, GlobalState, Input, Step};
use crate::transitions::{Cause, StateId, Transitions};

/// A timeout is due if no step has restarted it within this many steps for each node.
const TIMEOUT_STEP_COUNT_PER_NODE: usize = 250;

#[derive(Default)]
pub(super) struct History<'a> {
    /// Each step, with the state of its node before it.
    steps: Vec<(StateId, EnabledStep<'a>)>,
    /// Their number at the last test for overdue timeouts.
    tested_count: usize,
}

impl<'a> History<'a> {
    pub fn add_step(&mut self, state: &GlobalState, enabled: EnabledStep<'a>) {
        self.steps
            .push((state.nodes[enabled.step.node as usize], enabled));
    }

    pub fn count_steps(&self) -> usize {
        self.steps.len()
    }

    /// Returns whether the second half of the steps from `first_index` on has only node states and
    /// messages that the first half has too. The run then repeats itself, and has no countdown.
    pub fn is_repetitive(&self, transitions: &Transitions, first_index: usize) -> bool {
        let steps = &self.steps[first_index..];
        let (mut fingerprints, mut contents) = (BTreeSet::new(), BTreeSet::new());
        steps.iter().enumerate().all(|(index, (_, enabled))| {
            let mut items = enabled.transition.into_iter().flat_map(|transition| {
                let state = transitions.get_state(transition.state);
                (transition.messages.iter())
                    .map(|&id| transitions.get_message(id))
                    .map(|message| (message.fingerprint, Item::Message(&message.bytes)))
                    .chain([(state.fingerprint, Item::State(state.node, &state.bytes))])
            });
            items.all(|(fingerprint, item)| {
                let is_new = fingerprints.insert(fingerprint)
                    && contents.insert(transitions.get_machine().hash_content(item));
                !is_new || index < steps.len() / 2
            })
        })
    }

    /// Lists the starts, timeouts and abandonments of `state` that expire although other steps never cease.
    /// The test runs the latest steps again, so it lists none until as many further ones are added.
    pub fn list_overdue_steps(
        &mut self,
        transitions: &Transitions,
        state: &GlobalState,
    ) -> Vec<Step> {
        let step_count = TIMEOUT_STEP_COUNT_PER_NODE * state.nodes.len();
        if self.steps.len() < self.tested_count + step_count {
            return Vec::new();
        }
        self.tested_count = self.steps.len();
        let recent = self.steps.iter().rev().take(step_count);
        let recent = HashSet::<_>::from_iter(recent.map(|(id, enabled)| (*id, enabled.step.input)));
        let postponed = list_postponed_steps(transitions, state, recent);
        let mut steps = list_timer_steps(transitions, state);
        steps.retain(|step| !postponed.contains(step));
        steps
    }
}

/// See [`Machine::list_postponed_actions`](crate::machine::Machine::list_postponed_actions).
pub(super) fn list_postponed_steps(
    transitions: &Transitions,
    state: &GlobalState,
    recent: impl IntoIterator<Item = (StateId, Input)>,
) -> Vec<Step> {
    let records = state.nodes.iter().map(|&id| transitions.get_state(id));
    let key = records.clone().fold(0, |key: u128, record| {
        key.rotate_left(1) ^ !record.fingerprint
    });
    let mut nodes = Vec::from_iter(records.map(|record| RecentSteps {
        state: &record.bytes,
        steps: Vec::new(),
    }));
    for (id, input) in recent {
        let source = transitions.get_state(id);
        nodes[source.node]
            .steps
            .extend(input.get_cause().map(|cause| {
                let input = match cause {
                    Cause::Action(index) => NodeInput::Action(index),
                    Cause::Message(id) => NodeInput::Message(&transitions.get_message(id).bytes),
                };
                (&*source.bytes, input)
            }));
    }
    // The call only repeats steps that have not failed.
    let actions = transitions.run_guarded(key, |machine| machine.list_postponed_actions(&nodes));
    let create_step = |(node, index)| Step {
        node: node as u32,
        input: Input::Action(index as u32),
        outcome: 0,
    };
    actions.into_iter().flatten().map(create_step).collect()
}
