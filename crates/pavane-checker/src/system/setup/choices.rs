//! The outcomes of one step of the setup, whose `choose_member` can try one of each class of interchangeable nodes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use pavane_core::exposure::track_exposure;
use pavane_core::{MemberClasses, encode};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{SetupRun, run_twice};
use crate::machine::{Item, Machine, NodeInput, Outcome};
use crate::scenario::SetupStep;
use crate::system::outcomes::hash_effect;
use crate::system::timing::RANKED_PLACEMENT;

/// The most outcomes of steps in a setup, beside the first of each. With more, the result is incomplete.
pub(crate) const SETUP_BRANCH_LIMIT: usize = 4_096;

/// The members that a `choose_member` of the setup tries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SetupMembers {
    /// Each one.
    #[default]
    All,
    /// The first of each class of interchangeable nodes.
    First,
    /// The last of each such class.
    Last,
}

/// The fields other than `outcomes` are those of [`SetupRun`].
pub(super) struct Step {
    pub outcomes: Vec<Outcome>,
    pub weight: u64,
    pub has_exposed_members: bool,
    pub is_truncated: bool,
}

/// The steps with several outcomes, which all branches of a run share.
pub(super) type StepCache = Rc<RefCell<BTreeMap<u128, Rc<Step>>>>;

/// Returns the distinct `outcomes` that a node without faults has.
pub(super) fn select_outcomes(mut outcomes: Vec<Outcome>) -> Vec<Outcome> {
    outcomes.retain(|outcome| outcome.excluded_placements & RANKED_PLACEMENT == 0);
    if outcomes.len() > 1 {
        let mut effects = BTreeSet::new();
        outcomes.retain(|outcome| effects.insert(hash_effect(outcome)));
    }
    outcomes
}

impl SetupRun<'_> {
    pub(super) fn get_step(&self, node: usize, input: NodeInput<'_>) -> Rc<Step> {
        if self.members == SetupMembers::All {
            return self.run_step(node, input, Vec::new());
        }
        // The classes take long to compute, and a step with a weight of 1 has chosen no member.
        let step = self.run_step(node, input, vec![0; self.inboxes.len()]);
        match step.weight {
            1 if !step.is_truncated => step,
            _ => self.run_step(node, input, self.list_classes(node, input)),
        }
    }

    fn run_step(&self, node: usize, input: NodeInput<'_>, classes: Vec<usize>) -> Rc<Step> {
        let (machine, state) = (self.machine, &self.state.nodes[node]);
        let input_key = match input {
            NodeInput::Action(action) => Err(action),
            NodeInput::Message(bytes) => Ok(bytes),
        };
        let key = xxh3_128(&encode(&(node, state, input_key, &classes)));
        if let Some(step) = self.step_cache.borrow().get(&key) {
            return step.clone();
        }
        let classes = MemberClasses {
            classes,
            is_reversed: self.members == SetupMembers::Last,
        };
        let (weight, choice_count) = (Cell::new(1), Cell::new(0));
        let nodes = machine.plan.layout.nodes.iter().enumerate();
        let symmetric_nodes = nodes.filter(|(_, node)| node.symmetry_class.is_some());
        track_exposure(symmetric_nodes.fold(0, |mask, (index, _)| mask | 1 << (index % 128)));
        let outcomes = run_twice(|| {
            choice_count.set(0);
            machine.execute_step(node, state, input, |step, node| {
                node.set_member_classes(classes.clone());
                step.run_input(node, input);
                let observations = node.get_observations();
                weight.set(
                    weight
                        .get()
                        .max(observations.omitted_choice_count.saturating_add(1)),
                );
                choice_count
                    .set(choice_count.get() + usize::from(!observations.option_counts.is_empty()));
                step.is_last_choice = choice_count.get() > SETUP_BRANCH_LIMIT + 1;
            })
        });
        let step = Rc::new(Step {
            outcomes: select_outcomes(outcomes),
            weight: weight.get(),
            has_exposed_members: track_exposure(0) != 0,
            is_truncated: choice_count.get() > SETUP_BRANCH_LIMIT + 1,
        });
        if step.outcomes.len() > 1 {
            self.step_cache.borrow_mut().insert(key, step.clone());
        }
        step
    }

    /// Returns for each node the first one whose exchange with it changes neither the run, nor the `input`
    /// of `actor`, nor the targets of the remaining steps of the setup.
    fn list_classes(&self, actor: usize, input: NodeInput<'_>) -> Vec<usize> {
        let (machine, plan) = (self.machine, &self.machine.plan);
        let mut fixed_nodes = BTreeSet::from([actor]);
        for step in &machine.scenario.setup[self.started_count..] {
            let target = match step {
                SetupStep::Start(_, target) => target,
                SetupStep::Request(request) => {
                    let payload = (request.build)(None).unwrap_or_default();
                    fixed_nodes.extend(machine.list_mentions(Item::Message(&payload)));
                    &request.target
                }
                SetupStep::Settle | SetupStep::Exclude(_) => continue,
            };
            fixed_nodes.extend(plan.list_target_nodes(target).into_iter().flatten());
        }
        let stored = self
            .inboxes
            .iter()
            .flatten()
            .chain(self.disks.iter().flatten());
        let input = match input {
            NodeInput::Action(_) => &[],
            NodeInput::Message(bytes) => bytes,
        };
        for bytes in stored.map(Vec::as_slice).chain([input]) {
            fixed_nodes.extend(machine.list_mentions(Item::Message(bytes)));
        }
        let get_class = |node: usize| {
            plan.layout.nodes[node]
                .symmetry_class
                .filter(|_| !fixed_nodes.contains(&node))
        };
        let mut classes = Vec::new();
        for node in 0..self.inboxes.len() {
            let is_twin = |&other: &usize| {
                classes[other] == other
                    && get_class(node).is_some()
                    && get_class(node) == get_class(other)
                    && self.is_exchange_neutral(node, other)
            };
            let class = (0..node).find(is_twin);
            classes.push(class.unwrap_or(node));
        }
        classes
    }

    fn is_exchange_neutral(&self, left: usize, right: usize) -> bool {
        let (machine, state) = (self.machine, &self.state);
        let mut permutation = Vec::from_iter(0..state.nodes.len());
        permutation.swap(left, right);
        let has_image =
            |item: Item<'_>, expected: &[u8]| machine.rename_item(item, &permutation) == expected;
        self.disks[left] == self.disks[right]
            && has_image(Item::Observer(&state.observer), &state.observer)
            && (state.nodes.iter().enumerate()).all(|(node, bytes)| {
                has_image(Item::State(node, bytes), &state.nodes[permutation[node]])
            })
    }
}
