//! The steps of a continuation so far, from which a long one draws its conclusions.

use std::collections::{BTreeSet, HashSet};

use crate::machine::{ActionKind, Item, NodeInput};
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

    /// Lists the timeouts and abandonments of `state` that expire although other steps never cease.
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
        let mut inputs = vec![Vec::new(); state.nodes.len()];
        for (id, input) in recent {
            let source = transitions.get_state(id);
            inputs[source.node].extend(input.get_cause().map(|cause| {
                let input = match cause {
                    Cause::Action(index) => NodeInput::Action(index),
                    Cause::Message(id) => NodeInput::Message(&transitions.get_message(id).bytes),
                };
                (&*source.bytes, input)
            }));
        }
        let mut steps = Vec::new();
        for ((&id, inputs), node) in state.nodes.iter().zip(inputs).zip(0..) {
            let mut kinds = transitions
                .get_details(id)
                .actions
                .iter()
                .map(|action| action.kind);
            if !kinds.any(|kind| matches!(kind, ActionKind::Timeout | ActionKind::Abandon)) {
                continue;
            }
            let record = transitions.get_state(id);
            let indices = transitions.run_guarded(!record.fingerprint, |machine| {
                machine.list_overdue_actions(record.node, &record.bytes, &inputs)
            });
            // The call only repeats steps that have not failed.
            steps.extend(indices.into_iter().flatten().map(|index| Step {
                node,
                input: Input::Action(index as u32),
                outcome: 0,
            }));
        }
        steps
    }
}
