//! Requires that each refused request succeeds when its client retries it.
//!
//! The retries follow the continuation. They are no part of the scenario's workload, on which its
//! invariants, monitors and goals may rely, so those do not apply to them.

use super::history::History;
use super::{
    MANDATORY_STEP_LIMIT_PER_NODE, Placement, TIMER_STEP_LIMIT, get_action_kind,
    has_pending_request, list_mandatory_steps, list_optional_steps, select_due_step,
};
use crate::machine::{ActionKind, Item, MessageKind};
use crate::semantics::{GlobalState, Semantics, StepList};
use crate::transitions::{MessageId, Transitions};
use crate::violation::{Violation, ViolationKind};

/// The most retries of one request.
const ATTEMPT_LIMIT: usize = 16;
/// Each attempt lets this many more fair starts precede a timeout, and then the next attempt.
const BACKOFF_STEP_COUNT: usize = 4;

/// Lists the records of refusals in `state`, each with its retry, in an order that is equal in every process.
fn list_refusals(transitions: &Transitions, state: &GlobalState) -> Vec<(Vec<u8>, MessageId)> {
    let mut refusals = Vec::from_iter(state.network.iter().filter_map(|&id| {
        let message = Some(transitions.get_message(id))
            .filter(|message| message.info.kind == MessageKind::LateRequest)?;
        Some((transitions.get_machine().create_retry(&message.bytes)?, id))
    }));
    refusals.sort_unstable();
    refusals
}

fn has_open_request(transitions: &Transitions, state: &GlobalState) -> bool {
    let is_request = |&id| transitions.get_message(id).info.kind == MessageKind::Request;
    has_pending_request(transitions, state) || state.network.iter().any(is_request)
}

/// Retries the requests that were refused before `state`, until each has succeeded.
pub(super) fn retry_requests(
    semantics: &Semantics<'_>,
    mut state: GlobalState,
    placement: &Placement,
) -> Result<(), Violation> {
    let transitions = semantics.transitions;
    let (mut list, mut history, mut last_refusal) = (StepList::default(), History::default(), None);
    let (mut attempt_count, mut mandatory_count, mut optional_count) = (0, 0, 0);
    let (mut failure, mut refusing_step) = (None, None);
    let is_at_limit = loop {
        let refusals = list_refusals(transitions, &state);
        if refusals.is_empty() && (attempt_count == 0 || !has_open_request(transitions, &state)) {
            return Ok(());
        }
        last_refusal = refusals.first().map(|refusal| refusal.1).or(last_refusal);
        list_mandatory_steps(transitions, &state, &mut list);
        let is_quiescent = list.steps.is_empty();
        let is_optional =
            is_quiescent || mandatory_count >= MANDATORY_STEP_LIMIT_PER_NODE * state.nodes.len();
        let backoff = BACKOFF_STEP_COUNT * attempt_count;
        if is_optional {
            let overdue = (!is_quiescent).then(|| history.list_overdue_steps(transitions, &state));
            list_optional_steps(semantics, &state, overdue.as_deref(), &mut list);
            let is_start = |step| {
                matches!(
                    get_action_kind(transitions, &state, step),
                    ActionKind::Start {
                        is_resettable: false,
                        ..
                    }
                )
            };
            if optional_count < backoff && list.steps.iter().any(|enabled| is_start(enabled.step)) {
                list.steps.retain(|enabled| is_start(enabled.step));
            }
        }
        let seed = history.count_steps() as u64;
        let next =
            select_due_step(semantics, &state, placement, &mut list, is_quiescent, seed).ok();
        if is_optional && !refusals.is_empty() && (next.is_none() || optional_count >= 2 * backoff)
        {
            if attempt_count == ATTEMPT_LIMIT {
                break true;
            }
            (attempt_count, mandatory_count, optional_count) = (attempt_count + 1, 0, 0);
            for (retry, id) in refusals {
                state.remove_message(id);
                state.insert_message(transitions.intern_message(&retry));
            }
            continue;
        }
        let Some(next) = next.filter(|_| optional_count < TIMER_STEP_LIMIT) else {
            break next.is_some() || !is_quiescent;
        };
        match is_optional {
            true => (mandatory_count, optional_count) = (0, optional_count + 1),
            false => mandatory_count += 1,
        }
        history.add_step(&state, next);
        let mut messages = next
            .transition
            .iter()
            .flat_map(|transition| &transition.messages);
        if messages.any(|&id| Some(id) == last_refusal) {
            refusing_step = Some((state.nodes[next.step.node as usize], next.step));
        }
        if let Err(violation) = super::apply_unchecked_step(semantics, &mut state, &next) {
            failure = Some(violation);
            break false;
        }
    };
    let refusal = transitions.get_message(last_refusal.expect("only a refusal starts the retries"));
    let request = transitions
        .get_machine()
        .describe_item(Item::Message(&refusal.bytes));
    let cause = match failure {
        Some(violation) => format!("a retry fails with {violation}"),
        None if has_open_request(transitions, &state) => "a retry is never answered".to_owned(),
        None => {
            let notes = refusing_step.and_then(|(source, step)| {
                let outcomes = transitions.run_encoded(
                    transitions.get_state(source).into(),
                    step.input.get_cause()?,
                    false,
                );
                Some(outcomes.get(step.outcome as usize)?.notes.join(", "))
            });
            format!(
                "so are {attempt_count} retries ({})",
                notes.unwrap_or_default()
            )
        }
    };
    let message =
        format!("the request of {request} is refused, and {cause}; `allow_refusals` permits that");
    Err(
        match is_at_limit && !history.is_repetitive(transitions, 0) {
            true => Violation::new(
                ViolationKind::Undecided,
                format!("the retries still reach new states, but {message}"),
            ),
            false => Violation::new(ViolationKind::Progress, message),
        },
    )
}
