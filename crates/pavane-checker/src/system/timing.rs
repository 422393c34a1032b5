//! Steps and conditions that read a value which depends on timing, such as `Context::draw_duration`.

use pavane_core::{CheckedNode, HintValues, Timing, TimingReads, TimingSample};

use super::SystemMachine;
use super::outcomes::OutcomeIndex;
use super::steps::NodeAction;
use crate::machine::{ALL_PLACEMENTS, IDLE_CLUSTER, Outcome, PlacementMask};
use crate::violation::{Violation, ViolationKind};

/// The greatest number of combinations of flags and ranks with which one step runs. A step with more
/// makes the search incomplete, and runs with only [`SAMPLED_COMBINATION_COUNT`] of them.
pub(super) const COMBINATION_LIMIT: u64 = 1 << 17;
const SAMPLED_COMBINATION_COUNT: u64 = 256;

/// Calls `run` with each timing that can change its result, the default first. It returns its reads.
pub(super) fn visit_timings(mut run: impl FnMut(Timing) -> TimingReads) {
    let mut reads = TimingReads::default();
    for sample in TimingSample::ALL {
        // A combination can lead to a further read, which raises the count.
        for index in 0..COMBINATION_LIMIT {
            let is_truncated = index + 1 >= SAMPLED_COMBINATION_COUNT
                && reads.combination_count > COMBINATION_LIMIT;
            let combination = if is_truncated { u64::MAX } else { index };
            reads.merge_reads(run(Timing {
                sample,
                combination,
                ..Timing::default()
            }));
            if is_truncated || index + 1 >= reads.combination_count {
                break;
            }
        }
        if !reads.has_sample {
            break;
        }
    }
}

/// An outcome, the option counts of its choices, and what it read about timing.
pub(super) type StepResult = (Outcome, Vec<usize>, TimingReads, HintValues);

/// Calls `run` with every sequence of choices, and with every timing that it can observe. It
/// returns no outcome if that timing disables the step.
pub(super) fn enumerate_outcomes(
    mut run: impl FnMut(&[usize], Timing) -> (Option<Outcome>, Vec<usize>, TimingReads),
) -> Vec<Outcome> {
    enumerate_timings(|timing| {
        let mut all_reads = TimingReads::default();
        let outcomes = enumerate_choices(|choices| {
            let (outcome, option_counts, reads) = run(choices, timing);
            all_reads.merge_reads(reads);
            (outcome, option_counts)
        });
        (outcomes, all_reads)
    })
}

/// Calls `run` with every sequence of choices. It returns the option counts that it met.
pub(super) fn enumerate_choices(
    mut run: impl FnMut(&[usize]) -> (Option<Outcome>, Vec<usize>),
) -> Vec<Outcome> {
    let (mut outcomes, mut choices) = (Vec::new(), Vec::new());
    loop {
        let (mut outcome, option_counts) = run(&choices);
        choices.resize(option_counts.len(), 0);
        if let Some(outcome) = outcome.as_mut().filter(|_| !choices.is_empty()) {
            outcome.notes.insert(
                0,
                format!("chooses {choices:?} of {option_counts:?} options"),
            );
        }
        outcomes.extend(outcome);
        if !advance_choices(&mut choices, &option_counts) {
            return outcomes;
        }
    }
}

/// Replaces `choices`, with which a run has met `option_counts`, by the next sequence if there is one.
pub(crate) fn advance_choices(choices: &mut Vec<usize>, option_counts: &[usize]) -> bool {
    choices.resize(option_counts.len(), 0);
    let Some(last) = (0..choices.len()).rfind(|&i| choices[i] + 1 < option_counts[i]) else {
        return false;
    };
    choices.truncate(last + 1);
    choices[last] += 1;
    true
}

/// Returns the distinct outcomes of `run` under all timings.
fn enumerate_timings(mut run: impl FnMut(Timing) -> (Vec<Outcome>, TimingReads)) -> Vec<Outcome> {
    let (mut outcomes, mut notes) = (Vec::new(), Vec::new());
    let mut outcome_index = OutcomeIndex::default();
    visit_timings(|timing| {
        let (results, reads) = run(timing);
        if timing == Timing::default() {
            outcomes = results;
            return reads;
        }
        for mut outcome in results {
            let excluded_placements = outcome.excluded_placements;
            let mut positions = outcome_index.list_candidates(&outcomes, &outcome).iter();
            let is_equal = |&&position: &&usize| {
                outcome.excluded_placements = outcomes[position].excluded_placements;
                outcomes[position] == outcome
            };
            if let Some(&position) = positions.find(is_equal) {
                outcomes[position].excluded_placements &= excluded_placements;
            } else {
                outcome.excluded_placements = excluded_placements;
                let Timing {
                    sample,
                    combination,
                    ..
                } = timing;
                let note = format!(
                    "reads the timing sample {sample:?} and hint combination {combination}"
                );
                notes.push((outcomes.len(), note));
                outcomes.push(outcome);
            }
        }
        reads
    });
    for (index, note) in notes {
        outcomes[index].notes.push(note);
    }
    // `COMBINATION_LIMIT` may have cut off the runs of a placement.
    let masks = outcomes.iter().map(|outcome| outcome.excluded_placements);
    let unexplored_placements = masks.fold(ALL_PLACEMENTS, |common, mask| common & mask);
    for outcome in &mut outcomes {
        outcome.excluded_placements &= !unexplored_placements;
    }
    outcomes
}

/// The placement of the setup, under which a node's rank is its index in its group.
pub(crate) const RANKED_PLACEMENT: PlacementMask = 1;

impl SystemMachine {
    pub(super) fn get_own_rank(&self, index: usize) -> u32 {
        (index
            - self
                .plan
                .get_group_nodes(self.plan.layout.nodes[index].group)
                .start) as u32
    }

    /// Returns the timing of node `index` under `placement`, without faults or load.
    pub(super) fn create_idle_timing(&self, index: usize, placement: PlacementMask) -> Timing {
        let group_size = self
            .plan
            .get_group_nodes(self.plan.layout.nodes[index].group)
            .len();
        let combination = if placement == RANKED_PLACEMENT {
            self.get_own_rank(index).into()
        } else {
            group_size as u64
        };
        Timing {
            combination,
            is_fault_free: true,
            ..Timing::default()
        }
    }

    /// Returns whether node `index` has `action` without a fault, under [`RANKED_PLACEMENT`].
    pub(super) fn is_enabled_without_faults(
        &self,
        index: usize,
        node: &mut CheckedNode,
        action: &NodeAction,
    ) -> bool {
        let texts = describe_fault_free_actions(node, self.get_own_rank(index).into());
        node.set_timing(Timing::default());
        texts.contains(&Self::describe_node_action(action))
    }

    /// Returns the placements under which node `index` cannot have `reads` unless there is a fault.
    pub(super) fn find_excluded_placements(
        &self,
        index: usize,
        reads: TimingReads,
    ) -> PlacementMask {
        let mask = match reads.rank {
            _ if reads.has_fault_flag => ALL_PLACEMENTS,
            Some(rank) => {
                let own_rank = self.get_own_rank(index);
                u8::from(rank != Some(own_rank)) | u8::from(rank.is_some()) << 1
            }
            None => 0,
        };
        mask | if reads.has_load { IDLE_CLUSTER } else { 0 }
    }
}

/// Returns a violation if another timing enables a further action of `node`, whose actions were just
/// listed. Timing may delay an action, since the search delays each one anyway.
pub(super) fn find_timing_dependence(
    node: &mut CheckedNode,
    record_reads: impl Fn(TimingReads),
) -> Option<Violation> {
    if node.get_timing_reads() == TimingReads::default() {
        return None;
    }
    let (mut explored, mut further) = (None, None);
    visit_timings(|timing| {
        node.set_timing(timing);
        let actions = node.list_actions().into_iter().map(NodeAction::Core);
        let mut actions = actions.map(|action| SystemMachine::describe_node_action(&action));
        let explored = explored.get_or_insert_with(|| Vec::from_iter(&mut actions));
        further = further
            .take()
            .or_else(|| actions.find(|action| !explored.contains(action)));
        record_reads(node.get_timing_reads());
        node.get_timing_reads()
    });
    node.set_timing(Timing::default());
    let message = format!(
        "the condition of the step `{}` depends on a timing value of `context`, such as \
         `get_sync_delay`, `get_rank` or a negated `is_stopping`, which may only delay a step",
        further?
    );
    Some(Violation::new(ViolationKind::Nondeterminism, message))
}

/// Describes the actions of `node` without faults, where `combination` selects only the rank.
fn describe_fault_free_actions(node: &mut CheckedNode, combination: u64) -> Vec<String> {
    node.set_timing(Timing {
        combination,
        is_fault_free: true,
        ..Timing::default()
    });
    let enabled = node.list_actions().into_iter().map(NodeAction::Core);
    Vec::from_iter(enabled.map(|action| SystemMachine::describe_node_action(&action)))
}

/// Returns for each of `actions`, which `node` has just listed, whether a node without faults lacks it
/// at some rank.
pub(super) fn find_hinted_actions(node: &mut CheckedNode, actions: &[NodeAction]) -> Vec<bool> {
    let mut are_hinted = vec![false; actions.len()];
    for combination in 0..COMBINATION_LIMIT {
        let texts = describe_fault_free_actions(node, combination);
        for (action, is_hinted) in actions.iter().zip(&mut are_hinted) {
            *is_hinted |= matches!(action, NodeAction::Core(action) if action.part.is_some())
                && !texts.contains(&SystemMachine::describe_node_action(action));
        }
        if combination + 1 >= node.get_timing_reads().combination_count {
            break;
        }
    }
    node.set_timing(Timing::default());
    are_hinted
}
