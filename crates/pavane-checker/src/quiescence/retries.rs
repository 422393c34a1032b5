//! Requires that each refused request succeeds when its client retries it.
//!
//! The retries follow the continuation. They are no part of the scenario's workload, on which its
//! invariants, monitors and goals may rely, so those do not apply to them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Retry;
use super::clock::Cycle;
use super::completion::has_pending_request;
use super::run::{End, Goal, Run};
use crate::machine::{Item, MessageKind};
use crate::transitions::MessageId;
use crate::violation::{Violation, ViolationKind};

/// The most retries of one request, unless its target has more than half as many nodes.
const ATTEMPT_LIMIT: usize = 32;
/// The delay of the first retry. Each further one up to [`ATTEMPT_LIMIT`] doubles it.
const FIRST_BACKOFF: Duration = Duration::from_millis(10);

/// Lists the records of refusals, each with its retry, in an order that is equal in every process.
fn list_refusals(run: &Run<'_>) -> Vec<(Vec<u8>, MessageId)> {
    let transitions = run.semantics.transitions;
    let mut refusals = Vec::from_iter(run.state.network.iter().filter_map(|&id| {
        let message = Some(transitions.get_message(id))
            .filter(|message| message.info.kind == MessageKind::LateRequest)?;
        Some((transitions.get_machine().create_retry(&message.bytes)?, id))
    }));
    refusals.sort_unstable();
    refusals
}

pub(super) fn has_refusal(run: &Run<'_>) -> bool {
    !list_refusals(run).is_empty()
}

/// Whether a client will retry a request that has not reached any node.
pub(super) fn has_lost_request(run: &Run<'_>) -> bool {
    let transitions = run.semantics.transitions;
    let messages = (run.state.network.iter()).map(|&id| transitions.get_message(id));
    let messages = messages.filter(|message| message.info.kind == MessageKind::LateRequest);
    messages.clone().any(|refusal| {
        (messages.clone()).any(|request| {
            (transitions.get_machine()).is_refusal_of(&refusal.bytes, &request.bytes)
        })
    })
}

pub(super) fn has_open_request(run: &Run<'_>) -> bool {
    let transitions = run.semantics.transitions;
    let is_request = |&id| transitions.get_message(id).info.kind == MessageKind::Request;
    has_pending_request(run) || run.state.network.iter().any(is_request)
}

/// The timer of the clients has fired.
struct BackoffEnd;

impl Goal for BackoffEnd {
    fn is_reached(&mut self, run: &mut Run<'_>) -> bool {
        run.depends_on_expiry = true;
        run.retry_timer.is_none()
    }
}

/// A client has a request to retry, or all have their responses. One may wait for the retry of another.
pub(super) struct NextRefusal;

impl Goal for NextRefusal {
    fn is_reached(&mut self, run: &mut Run<'_>) -> bool {
        run.depends_on_expiry = true;
        !has_open_request(run) || has_refusal(run)
    }
}

/// Describes the latest step that has recorded `refusal`.
fn describe_refusal(run: &Run<'_>, refusal: MessageId) -> Option<String> {
    let transitions = run.semantics.transitions;
    let taken = run
        .steps
        .iter()
        .rfind(|taken| taken.transition.messages.contains(&refusal))?;
    let step = taken.find_search_step(transitions)?;
    let outcomes = transitions.run_encoded(
        transitions.get_state(taken.source).into(),
        step.input.get_cause()?,
        false,
    );
    Some(outcomes.get(step.outcome as usize)?.notes.join(", "))
}

/// Retries the requests that were refused before the state of `run`, until each has succeeded.
pub(super) fn retry_requests(run: &mut Run<'_>) -> Result<(), Violation> {
    let transitions = run.semantics.transitions;
    let (mut attempt_counts, mut content_hashes) = (BTreeMap::new(), Vec::new());
    run.is_checked = false;
    let (refusal, attempt_count, end) = loop {
        let refusals = list_refusals(run);
        let counts = refusals
            .iter()
            .map(|(_, id)| (*id, *attempt_counts.entry(*id).or_insert(0)));
        let Some((refusal, attempt_count)) = counts.min_by_key(|pair| pair.1) else {
            return Ok(());
        };
        let node_count = transitions.get_message(refusal).info.destinations.len();
        content_hashes.push((run.hash_content(), run.steps.len()));
        if attempt_count >= ATTEMPT_LIMIT.max(2 * node_count) {
            let (last, earlier) = content_hashes.split_last().expect("a hash was just added");
            let mut indices = earlier
                .iter()
                .filter(|entry| entry.0 == last.0)
                .map(|entry| entry.1);
            let cycle = indices.next().map(|step_index| Cycle {
                step_index,
                first_traversal: [step_index, indices.next().unwrap_or(last.1)],
                traversal_count: 1,
            });
            break (
                refusal,
                attempt_count,
                cycle.map_or(End::StepLimit(last.1), End::Cycle),
            );
        }
        run.arm_retry_timer(FIRST_BACKOFF * (1 << attempt_count.min(ATTEMPT_LIMIT - 1)));
        if let Some(end) = run.advance_until(&mut BackoffEnd)? {
            break (refusal, attempt_count, end);
        }
        for (request, refusal) in list_refusals(run) {
            *attempt_counts.entry(refusal).or_default() += 1;
            let retry = Retry {
                step_index: run.steps.len(),
                refusal,
                request: transitions.intern_message(&request),
            };
            retry.apply_to(&mut run.state);
            run.retries.push(retry);
        }
        if let Some(end) = run.advance_until(&mut NextRefusal)? {
            break (refusal, attempt_count, end);
        }
    };
    let request = (transitions.get_machine())
        .describe_item(Item::Message(&transitions.get_message(refusal).bytes));
    let cause = match has_open_request(run) {
        true => "a retry is never answered".to_owned(),
        false => format!(
            "so are {attempt_count} retries ({})",
            describe_refusal(run, refusal).unwrap_or_default()
        ),
    };
    let message =
        format!("the request of {request} is refused, and {cause}; `allow_refusals` permits that");
    Err(run.judge_end(end, Violation::new(ViolationKind::Progress, message)))
}
