//! Deadlocks, leaked frames, livelocks and progress.
//!
//! Budgets end a search while frames still wait for their timeouts. These properties are therefore
//! judged at the end of a *continuation*: one fair schedule without faults that ignores the budgets.

use std::sync::atomic::Ordering;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::machine::{ActionKind, MessageKind, ViewPropertyKind};
use crate::semantics::{EnabledStep, GlobalState, Input, Semantics, Step, StepList};
use crate::transitions::Transitions;
use crate::violation::{Violation, ViolationKind};

/// The longest run of mandatory steps, for each node, before a livelock is reported.
const MANDATORY_STEP_LIMIT_PER_NODE: usize = 500;
/// The number of timeouts and fair starts, for each node, before a lack of progress is reported.
const OPTIONAL_STEP_LIMIT_PER_NODE: usize = 60;

/// Runs the continuation from `state` and judges its end.
pub fn check_state(transitions: &Transitions, state: &GlobalState) -> Result<(), Violation> {
    run_continuation(transitions, state, &mut Vec::new())
}

/// Like [`check_state`], and appends the steps of the continuation to `steps`.
pub fn run_continuation(
    transitions: &Transitions,
    state: &GlobalState,
    steps: &mut Vec<Step>,
) -> Result<(), Violation> {
    let layout = transitions.get_layout();
    if !layout.checks_quiescence {
        return Ok(());
    }
    let semantics = Semantics {
        ignores_budgets: true,
        ..Semantics::new(transitions)
    };
    let mut state = state.clone();
    let mut list = StepList::default();
    let (mut mandatory_count, mut optional_count) = (0, 0);
    loop {
        let missing = find_missing_result(&semantics, &state)?;
        if missing.is_none() && list_frames(transitions, &state).next().is_none() {
            return Ok(());
        }
        list_fair_steps(&semantics, &state, &mut list);
        let Some(next) = select_step(&semantics, &list, steps.len() as u64) else {
            return judge_end(transitions, &state, missing);
        };
        if next.is_mandatory {
            mandatory_count += 1;
        } else {
            (mandatory_count, optional_count) = (0, optional_count + 1);
        }
        if mandatory_count > MANDATORY_STEP_LIMIT_PER_NODE * state.nodes.len() {
            let describe = |missing| format!("the nodes never become quiescent, and {missing}");
            let create = |missing| Violation::new(ViolationKind::Livelock, describe(missing));
            return missing.map(create).map_or(Ok(()), Err);
        }
        if optional_count > OPTIONAL_STEP_LIMIT_PER_NODE * state.nodes.len() {
            let missing = missing.filter(|_| layout.requires_progress);
            let create = |missing| Violation::new(ViolationKind::Progress, missing);
            return missing.map(create).map_or(Ok(()), Err);
        }
        steps.push(next.step);
        semantics.apply_step(&mut state, &next)?;
    }
}

/// Lists the frames that must not remain.
fn list_frames<'a>(
    transitions: &'a Transitions,
    state: &'a GlobalState,
) -> impl Iterator<Item = &'a str> {
    let frames = state
        .nodes
        .iter()
        .flat_map(|&id| &transitions.get_details(id).frames);
    frames.map(String::as_str)
}

/// Describes the unanswered request or the progress goal that `state` lacks.
fn find_missing_result(
    semantics: &Semantics<'_>,
    state: &GlobalState,
) -> Result<Option<String>, Violation> {
    let transitions = semantics.transitions;
    let is_request = |&id| transitions.get_message(id).info.kind == MessageKind::Request;
    let has_request = |&id| transitions.get_details(id).pending_request_count > 0;
    // A request that no node accepts is refused, which is an answer but not progress.
    let is_unaccepted =
        transitions.get_layout().requires_progress && state.network.iter().any(is_request);
    if is_unaccepted || state.nodes.iter().any(has_request) {
        return Ok(Some("a request is never answered".to_owned()));
    }
    for (index, property) in transitions.get_layout().view_properties.iter().enumerate() {
        if property.kind == ViewPropertyKind::Progress
            && !transitions.evaluate_views(index, &semantics.list_views(state, index))?
        {
            return Ok(Some(format!(
                "the goal \"{}\" is never reached",
                property.name
            )));
        }
    }
    Ok(None)
}

/// Lists the mandatory steps or, without any, the timeouts and fair starts. Abandonments come last,
/// since their timeout is far longer than any other.
fn list_fair_steps<'a>(semantics: &Semantics<'a>, state: &GlobalState, list: &mut StepList<'a>) {
    let budgeted = Semantics {
        ignores_budgets: false,
        ..*semantics
    };
    budgeted.list_steps(state, list);
    list.steps.retain(|enabled| enabled.is_mandatory);
    if !list.steps.is_empty() {
        return;
    }
    let mut abandonments = Vec::new();
    for (node, &id) in state.nodes.iter().enumerate() {
        for (index, action) in semantics
            .transitions
            .get_details(id)
            .actions
            .iter()
            .enumerate()
        {
            let destination = match action.kind {
                ActionKind::Timeout | ActionKind::Start { is_fair: true } => &mut list.steps,
                ActionKind::Abandon => &mut abandonments,
                _ => continue,
            };
            let cause = crate::transitions::Cause::Action(index);
            let outcomes = semantics
                .transitions
                .list_transitions(id, cause)
                .iter()
                .enumerate();
            destination.extend(outcomes.map(|(outcome, transition)| EnabledStep {
                step: Step {
                    node: node as u32,
                    input: Input::Action(index as u32),
                    outcome: outcome as u32,
                },
                transition: Some(transition),
                budgets: 0,
                is_mandatory: false,
            }));
        }
    }
    // Fair starts can be enabled for ever, so abandonments compete with them rather than wait.
    let is_timeout = |enabled: &EnabledStep<'_>| {
        let Input::Action(index) = enabled.step.input else {
            return false;
        };
        let details = semantics
            .transitions
            .get_details(state.nodes[enabled.step.node as usize]);
        details.actions[index as usize].kind == ActionKind::Timeout
    };
    if !list.steps.iter().any(is_timeout) {
        list.steps.append(&mut abandonments);
    }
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

/// Judges a state in which the continuation has no step left.
fn judge_end(
    transitions: &Transitions,
    state: &GlobalState,
    missing: Option<String>,
) -> Result<(), Violation> {
    let layout = transitions.get_layout();
    let details = state.nodes.iter().map(|&id| transitions.get_details(id));
    let mut actions = details.flat_map(|details| &details.actions);
    let is_cut_off = actions.any(|action| matches!(action.kind, ActionKind::Start { .. }));
    let mut frames: Vec<&str> = list_frames(transitions, state).collect();
    frames.sort_unstable();
    frames.dedup();
    let frames = frames.join("; ");
    match missing {
        Some(missing) if layout.requires_progress || !is_cut_off => {
            let kind = if is_cut_off {
                ViolationKind::Progress
            } else {
                ViolationKind::Deadlock
            };
            let waiting = if frames.is_empty() {
                "no frame"
            } else {
                &frames
            };
            Err(Violation::new(
                kind,
                format!("{missing}; waiting: {waiting}"),
            ))
        }
        None if !is_cut_off => Err(Violation::new(ViolationKind::LeakedFrame, frames)),
        _ => {
            transitions
                .has_cut_off_waiters
                .store(true, Ordering::Relaxed);
            Ok(())
        }
    }
}
