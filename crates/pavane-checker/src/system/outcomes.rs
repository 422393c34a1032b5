//! Runs a step with each recovery, timing and sequence of choices under which a node can take it.

use std::collections::{BTreeMap, BTreeSet};

use pavane_core::{ActionKind, CheckedNode, HintValues, Timing, encode};
use xxhash_rust::xxh3::xxh3_128;

use super::SystemMachine;
use super::old_disks::enumerate_recoveries;
use super::steps::{NodeAction, StepBuilder};
use crate::machine::{NodeInput, Outcome};

pub(super) fn hash_effect(outcome: &Outcome) -> u128 {
    xxh3_128(&encode(&(
        &outcome.state,
        &outcome.messages,
        &outcome.events,
        outcome.goals,
    )))
}

/// An index of a growing list of outcomes. A step can have too many to compare each pair.
#[derive(Default)]
pub(super) struct OutcomeIndex {
    positions: BTreeMap<(u128, Vec<String>), Vec<usize>>,
    indexed_count: usize,
}

impl OutcomeIndex {
    /// Lists the positions in `outcomes` of those that can equal `outcome`, in order.
    pub fn list_candidates(&mut self, outcomes: &[Outcome], outcome: &Outcome) -> &[usize] {
        let create_key = |outcome: &Outcome| (hash_effect(outcome), outcome.notes.clone());
        for (position, other) in outcomes.iter().enumerate().skip(self.indexed_count) {
            self.positions
                .entry(create_key(other))
                .or_default()
                .push(position);
        }
        self.indexed_count = outcomes.len();
        self.positions
            .get(&create_key(outcome))
            .map_or(&[], Vec::as_slice)
    }

    pub fn has_outcome(&mut self, outcomes: &[Outcome], outcome: &Outcome) -> bool {
        let mut positions = self.list_candidates(outcomes, outcome).iter();
        positions.any(|&position| outcomes[position] == *outcome)
    }
}

impl SystemMachine {
    /// Lists the outcomes of `run`, which handles `input`.
    pub(super) fn list_outcomes(
        &self,
        index: usize,
        state: &[u8],
        input: NodeInput<'_>,
        run: impl Fn(&mut StepBuilder<'_>, &mut CheckedNode),
    ) -> Vec<Outcome> {
        enumerate_recoveries(|recovery_index| {
            let (mut recoveries, mut possible_effects) = (Vec::new(), BTreeSet::new());
            let outcomes = self.enumerate_timed_outcomes(index, |choices, timing| {
                let (outcome, option_counts, reads, hints) =
                    self.modify_node(index, state, |header, node| {
                        node.set_choices(choices);
                        node.set_timing(timing);
                        self.finish_step(index, header, node, |step, node| {
                            step.recovery_index = recovery_index;
                            run(step, node);
                            recoveries = std::mem::take(&mut step.recoveries);
                        })
                    });
                let (NodeInput::Action(action), true) =
                    (input, reads.has_sample || reads.combination_count > 0)
                else {
                    return (Some(outcome), option_counts, reads);
                };
                // Most timings repeat an effect, whose condition need not be evaluated again.
                let effect = hash_effect(&outcome);
                let is_possible = timing == Timing::default()
                    || possible_effects.contains(&effect)
                    || self.is_enabled_with(index, state, action, hints);
                possible_effects.extend(is_possible.then_some(effect));
                (is_possible.then_some(outcome), option_counts, reads)
            });
            (outcomes, recoveries)
        })
    }

    /// Returns whether the condition of `action` holds with the `hints` that its step has read. A node
    /// evaluates a condition and runs its step with the same values.
    fn is_enabled_with(
        &self,
        index: usize,
        state: &[u8],
        action: usize,
        hints: HintValues,
    ) -> bool {
        self.read_node(index, state, |header, node| {
            let NodeAction::Core(action) =
                self.list_actions(index, &header, node).swap_remove(action)
            else {
                return true;
            };
            let identify_action = |action: &pavane_core::Action| {
                (action.kind, action.part.map(|part| part.id), action.frame)
            };
            !matches!(
                action.kind,
                ActionKind::Wake | ActionKind::StartOnCondition | ActionKind::StartOnTimer
            ) || (node.list_actions_with(hints).iter())
                .any(|other| identify_action(other) == identify_action(&action))
        })
    }
}
