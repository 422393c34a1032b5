//! Removes the steps that a violation does not need (delta debugging, Zeller and Hildebrandt, 2002).

use std::collections::HashMap;

use crate::quiescence;
use crate::search::Counterexample;
use crate::semantics::{GlobalState, Input, Semantics, Step};
use crate::transitions::{StateId, Transitions};
use crate::violation::{Violation, ViolationKind};

/// The most steps, times the number of nodes, that one minimization tries.
const WORK_LIMIT: usize = 3_000_000;
/// A step of a continuation counts as this many, because it is rarely memoised.
const CONTINUATION_STEP_COST: usize = 4;

struct Minimizer<'a> {
    semantics: Semantics<'a>,
    initial: GlobalState,
    /// The descriptions of the actions of a state. Removing a step shifts the indices of later ones.
    action_texts: HashMap<StateId, Vec<String>>,
    work: usize,
    /// Whether the failure lies in the fault-free continuation rather than in a step.
    runs_continuation: bool,
}

/// A step with the state of its node before it.
type LocatedStep = (Step, StateId);

fn is_same_failure(left: &Violation, right: &Violation) -> bool {
    // A monitor's text holds values that may change; its name comes first.
    let get_name = |violation: &Violation| match violation.kind {
        ViolationKind::Panic => violation.message.rsplit(" at ").next().map(str::to_owned),
        _ => violation
            .message
            .split([':', ';'])
            .next()
            .map(str::to_owned),
    };
    left.kind == right.kind && get_name(left) == get_name(right)
}

/// Returns a schedule with the same failure from which no step could be removed, or the shortest one
/// so far once `is_stopped` returns true.
pub fn minimize_counterexample(
    transitions: &Transitions,
    original: &Counterexample,
    is_stopped: impl Fn() -> bool,
) -> Counterexample {
    if is_stopped() {
        return original.clone();
    }
    let semantics = Semantics::new(transitions);
    let Ok(initial) = semantics.create_initial_state() else {
        return original.clone();
    };
    let mut minimizer = Minimizer {
        semantics,
        initial,
        action_texts: HashMap::new(),
        work: 0,
        runs_continuation: false,
    };
    let unlocated = original.steps.iter().map(|&step| (step, None));
    minimizer.runs_continuation = minimizer
        .run_candidate(unlocated.clone(), &original.violation)
        .is_none();
    let Some((mut violation, mut steps)) = minimizer.run_candidate(unlocated, &original.violation)
    else {
        return original.clone();
    };
    let mut chunk_length = steps.len().div_ceil(2);
    while chunk_length > 0 {
        let (initial_length, mut end) = (steps.len(), steps.len());
        while end > 0 && minimizer.work < WORK_LIMIT && !is_stopped() {
            let start = end.saturating_sub(chunk_length);
            let kept = steps[..start]
                .iter()
                .chain(&steps[end..])
                .map(|&(step, id)| (step, Some(id)));
            if let Some(shorter) = minimizer.run_candidate(kept, &original.violation) {
                (violation, steps) = shorter;
            }
            end = start.min(steps.len());
        }
        if chunk_length > 1 || steps.len() == initial_length {
            chunk_length /= 2;
        }
    }
    Counterexample {
        violation,
        steps: steps.into_iter().map(|located| located.0).collect(),
    }
}

impl Minimizer<'_> {
    fn list_action_texts(&mut self, id: StateId) -> &[String] {
        let transitions = self.semantics.transitions;
        self.action_texts.entry(id).or_insert_with(|| {
            let (record, machine) = (transitions.get_state(id), transitions.get_machine());
            let indices = 0..transitions.get_details(id).actions.len();
            indices
                .map(|index| machine.describe_action(record.node, &record.bytes, index))
                .collect()
        })
    }

    /// Finds the step in `current` that does what `step` did in `original`.
    fn translate_step(
        &mut self,
        step: Step,
        original: Option<StateId>,
        current: StateId,
    ) -> Option<Step> {
        let (Input::Action(index), Some(original)) =
            (step.input, original.filter(|&id| id != current))
        else {
            return Some(step);
        };
        let text = self.list_action_texts(original)[index as usize].clone();
        let index = self
            .list_action_texts(current)
            .iter()
            .position(|other| *other == text)?;
        Some(Step {
            input: Input::Action(index as u32),
            ..step
        })
    }

    /// Runs those of `steps` that are enabled. Returns them if they fail like `expected`.
    fn run_candidate(
        &mut self,
        steps: impl Iterator<Item = (Step, Option<StateId>)>,
        expected: &Violation,
    ) -> Option<(Violation, Vec<LocatedStep>)> {
        let (mut state, mut taken, mut result) = (self.initial.clone(), Vec::new(), Ok(()));
        for (step, original) in steps {
            self.work += state.nodes.len();
            let current = state.nodes[step.node as usize];
            let step = self.translate_step(step, original, current);
            let Some(enabled) = step.and_then(|step| self.semantics.find_step(&state, step)) else {
                continue;
            };
            taken.push((enabled.step, current));
            result = self.semantics.apply_step(&mut state, &enabled).map(drop);
            if result.is_err() {
                break;
            }
        }
        if result.is_ok() && self.runs_continuation {
            let mut continuation = quiescence::Continuation::default();
            result =
                quiescence::run_continuation(self.semantics.transitions, &state, &mut continuation);
            self.work += CONTINUATION_STEP_COST * continuation.steps.len() * state.nodes.len();
        }
        result
            .err()
            .filter(|violation| is_same_failure(violation, expected))
            .map(|violation| (violation, taken))
    }
}
