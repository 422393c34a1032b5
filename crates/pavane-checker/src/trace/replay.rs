//! Runs a recorded schedule.

mod matching;

use pavane_html::Execution;

use self::matching::match_descriptions;
use super::recorder::Recorder;
use super::{TraceStep, describe_step, format_input, format_state};
use crate::quiescence;
use crate::semantics::{EnabledStep, Semantics, StepList};
use crate::transitions::Transitions;
use crate::violation::{Violation, ViolationKind};

/// The most steps of the fault-free continuation that are recorded.
const CONTINUATION_STEP_LIMIT: usize = 60;
/// The same for one that ends in a cycle.
const CYCLE_STEP_LIMIT: usize = 1_000;

/// How a replay ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplayEnd {
    /// A property failed.
    Violation(Violation),
    /// Every step ran and no property failed.
    Passed,
    /// The code does something else than it did when the trace was recorded.
    Diverged(String),
}

/// The result of a replay.
#[derive(Clone, Debug)]
pub struct Replay {
    /// The steps with their source lines, messages and state changes. Equal in every process.
    pub text: String,
    /// The same as data, for the viewer.
    pub execution: Execution,
    /// How it ended.
    pub end: ReplayEnd,
}

/// Replays `steps`, and stops at the first that the code does not take as recorded.
pub fn replay_steps(transitions: &Transitions, steps: &[TraceStep]) -> Replay {
    let mut recorder = Recorder::new(transitions);
    recorder.record_nodes();
    let end = run_steps(transitions, steps, &mut recorder).unwrap_or_else(ReplayEnd::Violation);
    let mut execution = recorder.execution;
    execution.is_violation =
        matches!(&end, ReplayEnd::Violation(found) if found.kind != ViolationKind::Undecided);
    execution.result = match &end {
        ReplayEnd::Violation(violation) => violation.to_string(),
        ReplayEnd::Passed => "no violation".to_owned(),
        ReplayEnd::Diverged(cause) => format!("diverged: {cause}"),
    };
    Replay {
        text: super::text::Transcript(&execution).to_string(),
        execution,
        end,
    }
}

/// Replays `steps` on changed code: each is matched by its description, or skipped.
pub fn replay_leniently(transitions: &Transitions, steps: &[TraceStep]) -> Result<(), Violation> {
    let semantics = Semantics::new(transitions);
    let (mut state, mut list) = (semantics.create_initial_state()?, StepList::default());
    // Frame ids and payloads may have changed, so the longest common prefix decides.
    let get_stem = |text: &str| text.split(['=', '@']).next().unwrap_or_default().to_owned();
    for recorded in steps {
        semantics.list_steps_where(&state, |node| node == recorded.node as usize, &mut list);
        let described = list
            .steps
            .iter()
            .map(|next| (describe_step(transitions, &state, next.step), next));
        let candidates =
            described.filter(|(text, _)| get_stem(text) == get_stem(&recorded.description));
        let best = candidates.max_by_key(|(text, next)| {
            let common = text
                .bytes()
                .zip(recorded.description.bytes())
                .take_while(|(a, b)| a == b)
                .count();
            let input = format_input(transitions, next.step.input);
            (
                common,
                next.step.outcome == recorded.outcome,
                input == recorded.input,
                input,
            )
        });
        if let Some((_, enabled)) = best {
            semantics.apply_step(&mut state, enabled)?;
        }
    }
    quiescence::check_state(transitions, &state)
}

fn run_steps(
    transitions: &Transitions,
    steps: &[TraceStep],
    recorder: &mut Recorder<'_>,
) -> Result<ReplayEnd, Violation> {
    let semantics = Semantics::new(transitions);
    let (mut state, mut list) = (semantics.create_initial_state()?, StepList::default());
    recorder.record_initial_state(&state);
    let has_hashes = steps.iter().all(|step| !step.state.is_empty());
    let matched = (!has_hashes).then(|| match_descriptions(&semantics, &state, steps));
    for (number, recorded) in (1..).zip(steps) {
        semantics.list_steps_where(&state, |node| node == recorded.node as usize, &mut list);
        let is_recorded = |next: &&EnabledStep<'_>| match &matched {
            Some(matched) => matched.get(number - 1) == Some(&next.step),
            None => {
                next.step.outcome == recorded.outcome
                    && format_input(transitions, next.step.input) == recorded.input
            }
        };
        let Some(enabled) = list.steps.iter().find(is_recorded) else {
            let description = &recorded.description;
            return Ok(ReplayEnd::Diverged(format!(
                "step {number} is not possible: {description}"
            )));
        };
        recorder.run_step(&semantics, &mut state, enabled)?;
        if has_hashes && format_state(&semantics, &state) != recorded.state {
            return Ok(ReplayEnd::Diverged(format!(
                "step {number} has another result than recorded"
            )));
        }
    }
    let mut continuation = quiescence::Continuation::default();
    let Err(violation) = quiescence::run_continuation(transitions, &state, &mut continuation)
    else {
        return Ok(ReplayEnd::Passed);
    };
    let quiescence::Continuation {
        steps: mut continuation,
        retries,
        reclaimed_messages,
        cycle,
    } = continuation;
    let mut step_limit = CONTINUATION_STEP_LIMIT;
    if let Some([start, end]) = cycle.filter(|cycle| cycle[1] <= CYCLE_STEP_LIMIT) {
        continuation.truncate(end);
        (step_limit, recorder.execution.cycle_index) = (end, Some(steps.len() + start));
    }
    recorder.execution.continuation_index = (!continuation.is_empty()).then_some(steps.len());
    let semantics = Semantics {
        ignores_budgets: true,
        ..semantics
    };
    recorder.execution.omitted_step_count = continuation.len();
    for (index, taken) in continuation.iter().enumerate().take(step_limit) {
        let Some(step) = taken.find_search_step(transitions) else {
            break;
        };
        for retry in retries.iter().filter(|retry| retry.step_index == index) {
            retry.apply_to(&mut state);
            recorder.add_message(retry.request, (steps.len() + index).checked_sub(1));
        }
        (state.network).retain(|&message| !reclaimed_messages.contains(&(index, message)));
        let Some(enabled) = semantics.find_step(&state, step) else {
            break;
        };
        recorder.execution.omitted_step_count -= 1;
        // Invariants and monitors do not apply to every part of a continuation.
        if recorder.run_step(&semantics, &mut state, &enabled).is_err() {
            break;
        }
    }
    if violation.kind.is_wait() && recorder.execution.omitted_step_count == 0 {
        recorder.record_waiting_frames(&state);
    }
    Err(violation)
}
