//! Deadlocks, leaked frames, livelocks and progress.
//!
//! Budgets end a search while frames still wait for their timeouts. These properties are therefore
//! judged on a *continuation*: a run without faults, on a virtual clock, that ignores the budgets.
//! It first starts only the procedures that the scenario calls fair. If a timer then expires that
//! another procedure could have postponed, the run is repeated with all of them.

mod clock;
mod completion;
mod descendants;
mod reclamation;
mod retries;
mod run;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::run::Run;
use crate::machine::Content;
use crate::semantics::{EnabledStep, GlobalState, Input, Semantics, Step, StepList};
use crate::symmetry::omit_symmetry_samples;
use crate::transitions::{MessageId, StateId, Transition, Transitions};
use crate::violation::{Violation, ViolationKind};

/// The latest run from a state.
#[derive(Default)]
pub struct Continuation<'a> {
    /// Its steps, without the repetitions that the clock has skipped.
    pub steps: Vec<TakenStep<'a>>,
    /// The requests that clients repeat between those.
    pub retries: Vec<Retry>,
    /// The messages that nodes have dropped, each with the number of steps before that.
    pub reclaimed_messages: Vec<(usize, MessageId)>,
    /// The start and the end of the steps that can repeat for ever.
    pub cycle: Option<[usize; 2]>,
}

/// A step of a continuation.
#[derive(Clone, Copy)]
pub struct TakenStep<'a> {
    /// Its node and input.
    step: Step,
    source: StateId,
    transition: &'a Transition,
    /// The index of its event on the clock.
    event_index: usize,
}

impl TakenStep<'_> {
    /// Returns the step with the index that its outcome has in a search, unless it is nondeterministic.
    pub(crate) fn find_search_step(&self, transitions: &Transitions) -> Option<Step> {
        let Transition {
            state,
            messages,
            events,
            violation,
            ..
        } = self.transition;
        let outcomes = transitions.list_transitions(self.source, self.step.input.get_cause()?);
        let find_outcome = |is_equal: &dyn Fn(StateId) -> bool| {
            outcomes.iter().position(|next| {
                (&next.messages, &next.events, &next.violation) == (messages, events, violation)
                    && is_equal(next.state)
            })
        };
        // A continuation arms a timer with one duration, and a search with that of each rank.
        let outcome = find_outcome(&|id| id == *state).or_else(|| {
            let hash_state =
                |id| Content::hash_all([transitions.get_state_content(id)].into_iter());
            let hash = hash_state(*state);
            find_outcome(&|id| hash_state(id) == hash)
        });
        Some(Step {
            outcome: outcome? as u32,
            ..self.step
        })
    }
}

/// A client repeats a request.
#[derive(Clone, Copy)]
pub struct Retry {
    /// The number of steps before it.
    pub step_index: usize,
    /// The record of the refusal.
    pub refusal: MessageId,
    /// The message that replaces that record.
    pub request: MessageId,
}

impl Retry {
    pub(crate) fn apply_to(self, state: &mut GlobalState) {
        state.remove_message(self.refusal);
        state.insert_message(self.request);
    }
}

/// Runs the continuation from `state` and judges its end.
pub fn check_state(transitions: &Transitions, state: &GlobalState) -> Result<(), Violation> {
    run_continuation(transitions, state, &mut Continuation::default())
}

/// Like [`check_state`], and stores the run in `continuation`.
pub fn run_continuation<'a>(
    transitions: &'a Transitions,
    state: &GlobalState,
    continuation: &mut Continuation<'a>,
) -> Result<(), Violation> {
    if !transitions.get_layout().checks_quiescence {
        return Ok(());
    }
    for placement in [0b01, 0b10] {
        let mut run = judge_run(|| Run::new(transitions, state, placement), continuation)?;
        if let Some(overtaking_index) = run.overtaking_index {
            let create_full_run = || {
                let mut full_run = Run::new(transitions, state, placement);
                full_run.enable_all_starts();
                full_run.ignores_bounded_waits = run
                    .bounded_index
                    .is_none_or(|index| overtaking_index < index);
                full_run
            };
            let full_run = judge_run(create_full_run, continuation)?;
            run.depends_on_placement |= full_run.depends_on_placement;
        }
        if !run.depends_on_placement {
            break;
        }
    }
    Ok(())
}

/// Completes `run`, and then retries its refused requests.
fn retry_after_completion(run: &mut Run<'_>) -> Result<(), Violation> {
    completion::complete_run(run, true)?;
    retries::retry_requests(run)?;
    match run.retries.is_empty() {
        true => Ok(()),
        false => completion::complete_run(run, false),
    }
}

/// Retries each request of `run` after its refusal, while others still wait.
fn retry_before_completion(run: &mut Run<'_>) -> Result<(), Violation> {
    run.advance_until(&mut retries::NextRefusal)?;
    retries::retry_requests(run)?;
    completion::complete_run(run, true)
}

/// Returns the run from `create_run` that has passed.
fn judge_run<'a>(
    create_run: impl Fn() -> Run<'a>,
    continuation: &mut Continuation<'a>,
) -> Result<Run<'a>, Violation> {
    let mut run = create_run();
    let mut result = omit_symmetry_samples(|| retry_after_completion(&mut run));
    // The wait may be one for the effect of a refused request.
    // A goal may need a retry only if no node has received the request.
    if result
        .as_ref()
        .is_err_and(|violation| violation.kind.is_wait())
        && (!run.lacks_goal || retries::has_lost_request(&run))
        && run.retries.is_empty()
        && retries::has_refusal(&run)
    {
        let mut other_run = create_run();
        let other_result = omit_symmetry_samples(|| retry_before_completion(&mut other_run));
        let is_still_waiting = retries::has_open_request(&other_run)
            && other_result.as_ref().is_err_and(|violation| {
                violation.kind.is_wait() && violation.kind != ViolationKind::Undecided
            });
        if !is_still_waiting {
            other_run.depends_on_placement |= run.depends_on_placement;
            (run, result) = (other_run, other_result);
        }
    }
    // The machine has made the search incomplete, which can still find another violation.
    if run.has_unknown_duration {
        result = result.or_else(|violation| {
            if violation.kind.is_wait() {
                Ok(())
            } else {
                Err(violation)
            }
        });
    }
    continuation.steps = std::mem::take(&mut run.steps);
    continuation.cycle = run.cycle;
    continuation.reclaimed_messages = std::mem::take(&mut run.reclaimed_messages);
    continuation.retries = std::mem::take(&mut run.retries);
    result.map(|()| run)
}

/// Picks a step pseudo-randomly by its content, so that the choice is equal in every process.
pub(crate) fn select_step<'a>(
    semantics: &Semantics<'a>,
    list: &StepList<'a>,
    seed: u64,
) -> Option<EnabledStep<'a>> {
    let rank = |enabled: &&EnabledStep<'_>| rank_step(semantics.transitions, enabled.step, seed);
    list.steps.iter().min_by_key(rank).copied()
}

/// Hashes the content of `step` with `seed`.
pub(crate) fn rank_step(transitions: &Transitions, step: Step, seed: u64) -> u64 {
    let get_fingerprint = |id| transitions.get_message(id).fingerprint as u64;
    let input = match step.input {
        Input::Action(index) => u64::from(index),
        Input::Deliver(id) => get_fingerprint(id),
        Input::Duplicate(id) => get_fingerprint(id).wrapping_add(1),
        Input::Lose(id) => get_fingerprint(id).wrapping_add(2),
    };
    let words = [input, u64::from(step.node) << 32 | u64::from(step.outcome)];
    xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), seed)
}
