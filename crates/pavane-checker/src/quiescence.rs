//! Deadlocks, leaked frames, livelocks and progress.
//!
//! Budgets end a search while frames still wait for their timeouts. These properties are therefore
//! judged at the end of a *continuation*: one fair schedule without faults that ignores the budgets.
//! What still waits then is a violation unless the timer procedures release it. A run that is
//! cut off at a limit shows a violation only if it repeats itself, and is undecided otherwise.

mod history;
mod renewals;
mod retries;

use std::cell::Cell;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::history::{History, list_postponed_steps};
use self::renewals::find_renewal;
use crate::machine::{ActionKind, Item, MessageKind, PlacementMask, ViewPropertyKind};
use crate::semantics::{EnabledStep, GlobalState, Input, Semantics, Step, StepList};
use crate::transitions::{Cause, MessageId, Transition, Transitions};
use crate::violation::{Violation, ViolationKind};

/// The longest run of mandatory steps, for each node. The timeouts that are then due interrupt it.
const MANDATORY_STEP_LIMIT_PER_NODE: usize = 500;
/// The most timeouts and fair starts, for each node.
const OPTIONAL_STEP_LIMIT_PER_NODE: usize = 60;

/// The most starts and timeouts that may release what waits at the end of the continuation.
const TIMER_STEP_LIMIT: usize = 2_000;
/// The most mandatory steps, for each node, between two of those.
const STEPS_BETWEEN_TIMERS_PER_NODE: usize = 32;
/// For this many starts and timeouts, those after which the properties still apply go first.
const CHECKED_TIMER_STEP_COUNT: usize = 8;

/// Why a run has ended although something still waits.
#[derive(Clone, Copy, PartialEq)]
enum End {
    /// No step is enabled.
    Quiescence,
    /// Only expiries are enabled, and procedures that are not fair keep postponing each.
    Renewal,
    MandatoryStepLimit,
    OptionalStepLimit,
    TimerStepLimit,
}

impl End {
    fn describe_limit(self) -> Option<String> {
        Some(match self {
            Self::Quiescence | Self::Renewal => return None,
            Self::MandatoryStepLimit => {
                format!("{MANDATORY_STEP_LIMIT_PER_NODE} consecutive steps for each node")
            }
            Self::OptionalStepLimit => {
                format!("{OPTIONAL_STEP_LIMIT_PER_NODE} timeouts and fair starts for each node")
            }
            Self::TimerStepLimit => format!("{TIMER_STEP_LIMIT} timers and timeouts"),
        })
    }
}

/// What a state lacks.
enum MissingResult {
    Response,
    /// No node accepts this request.
    Acceptance(MessageId),
    /// The index of a progress goal among the view properties.
    Goal(usize),
}

impl MissingResult {
    fn describe_cause(&self, transitions: &Transitions) -> String {
        match *self {
            Self::Response => "a request is never answered".to_owned(),
            Self::Acceptance(id) => {
                let item = Item::Message(&transitions.get_message(id).bytes);
                format!(
                    "no node ever accepts the request of {}",
                    transitions.get_machine().describe_item(item)
                )
            }
            Self::Goal(index) => {
                let name = &transitions.get_layout().view_properties[index].name;
                format!("the goal \"{name}\" is never reached")
            }
        }
    }
}

/// The cluster of one continuation. The search varies a node's hints from step to step, which only
/// adds behaviours to a safety property, but could add a way to make progress that no cluster has.
struct Placement {
    mask: PlacementMask,
    /// Whether the other placement has differed in a step.
    has_differed: Cell<bool>,
}

impl Placement {
    fn allows_transition(&self, transition: &Transition) -> bool {
        if transition.excluded_placements.is_power_of_two() {
            self.has_differed.set(true);
        }
        transition.excluded_placements & self.mask == 0
    }
}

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
    if !transitions.get_layout().checks_quiescence {
        return Ok(());
    }
    let step_count = steps.len();
    let mut placement = Placement {
        mask: 1,
        has_differed: false.into(),
    };
    continue_under_placement(transitions, state, &placement, steps)?;
    if placement.has_differed.get() {
        steps.truncate(step_count);
        placement.mask <<= 1;
        continue_under_placement(transitions, state, &placement, steps)?;
    }
    Ok(())
}

fn continue_under_placement(
    transitions: &Transitions,
    state: &GlobalState,
    placement: &Placement,
    steps: &mut Vec<Step>,
) -> Result<(), Violation> {
    let semantics = Semantics {
        ignores_budgets: true,
        ..Semantics::new(transitions)
    };
    let mut state = state.clone();
    run_fair_schedule(&semantics, &mut state, placement, steps)?;
    match transitions.get_layout().requires_progress {
        true => retries::retry_requests(&semantics, state, placement),
        false => Ok(()),
    }
}

/// Advances `state` until nothing waits any more, or else judges what does.
fn run_fair_schedule(
    semantics: &Semantics<'_>,
    state: &mut GlobalState,
    placement: &Placement,
    steps: &mut Vec<Step>,
) -> Result<(), Violation> {
    let transitions = semantics.transitions;
    let mut list = StepList::default();
    let mut history = History::default();
    let (mut mandatory_count, mut optional_count) = (0, 0);
    let mut was_complete = false;
    let (end, missing) = loop {
        let missing = find_missing_result(semantics, state)?
            .filter(|missing| !(was_complete && matches!(missing, MissingResult::Goal(_))));
        if missing.is_none() && list_frames(transitions, state).next().is_none() {
            // A message that was sent beyond the budgets can still start a frame that never ends.
            if optional_count == 0 || !has_deliverable_message(semantics, state) {
                return Ok(());
            }
            was_complete = true;
        }
        let is_endless = mandatory_count >= MANDATORY_STEP_LIMIT_PER_NODE * state.nodes.len();
        list_mandatory_steps(transitions, state, &mut list);
        let is_quiescent = list.steps.is_empty();
        if is_quiescent || is_endless {
            let overdue = (!is_quiescent).then(|| history.list_overdue_steps(transitions, state));
            list_optional_steps(semantics, state, overdue.as_deref(), &mut list);
        }
        let seed = steps.len() as u64;
        let next = match select_due_step(semantics, state, placement, &mut list, is_quiescent, seed)
        {
            Ok(next) => next,
            Err(_) if is_endless && !is_quiescent => break (End::MandatoryStepLimit, missing),
            Err(end) => break (end, missing),
        };
        if next.is_mandatory {
            mandatory_count += 1;
        } else {
            (mandatory_count, optional_count) = (0, optional_count + 1);
        }
        if optional_count > OPTIONAL_STEP_LIMIT_PER_NODE * state.nodes.len() {
            break (End::OptionalStepLimit, missing);
        }
        steps.push(next.step);
        history.add_step(state, next);
        semantics.apply_step(state, &next)?;
    };
    if was_complete && end != End::Quiescence {
        return Ok(());
    }
    judge_end(semantics, state, placement, missing, end, history, steps)
}

/// Picks one of `list` that a cluster can take next. A quiescent `state` skips each expiry that other steps
/// keep postponing, unless those are all that `list` has, and postpone one another.
fn select_due_step<'a>(
    semantics: &Semantics<'a>,
    state: &GlobalState,
    placement: &Placement,
    list: &mut StepList<'a>,
    is_quiescent: bool,
    seed: u64,
) -> Result<EnabledStep<'a>, End> {
    let is_allowed = |transition| placement.allows_transition(transition);
    (list.steps).retain(|enabled| enabled.transition.is_none_or(is_allowed));
    let (mut skipped, mut renewals) = (Vec::new(), Vec::new());
    while let Some(next) = select_step(semantics, list, seed) {
        let renewal = is_quiescent.then(|| find_renewal(semantics, state, placement, next.step));
        let Some(renewal) = renewal.flatten() else {
            return Ok(next);
        };
        list.steps.retain(|other| {
            (other.step.node, other.step.input) != (next.step.node, next.step.input)
        });
        skipped.push(next);
        renewals.push(renewal);
    }
    let end = if skipped.is_empty() {
        End::Quiescence
    } else {
        End::Renewal
    };
    let is_renewal = |enabled: &EnabledStep<'_>| {
        renewals.contains(&Step {
            outcome: 0,
            ..enabled.step
        })
    };
    skipped.into_iter().find(is_renewal).ok_or(end)
}

/// Applies `enabled` without the invariants and monitors.
fn apply_unchecked_step(
    semantics: &Semantics<'_>,
    state: &mut GlobalState,
    enabled: &EnabledStep<'_>,
) -> Result<(), Violation> {
    let is_dead = |nodes: &[_], message| semantics.is_dead(nodes, message);
    match semantics.apply_node_step(state, enabled, &mut 0, is_dead) {
        Err(violation) if violation.kind == ViolationKind::Invariant => {
            let messages = enabled
                .transition
                .iter()
                .flat_map(|transition| &transition.messages);
            messages.for_each(|&message| state.insert_message(message));
            Ok(())
        }
        result => result.map(drop),
    }
}

fn get_action_kind(transitions: &Transitions, state: &GlobalState, step: Step) -> ActionKind {
    let Input::Action(index) = step.input else {
        unreachable!("a timer step is an action");
    };
    transitions
        .get_details(state.nodes[step.node as usize])
        .actions[index as usize]
        .kind
}

fn has_deliverable_message(semantics: &Semantics<'_>, state: &GlobalState) -> bool {
    let mut is_found = false;
    semantics.visit_inputs(
        state,
        |_| true,
        |enabled| is_found |= enabled.is_mandatory && enabled.step.input.get_message().is_some(),
    );
    is_found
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
) -> Result<Option<MissingResult>, Violation> {
    let transitions = semantics.transitions;
    let is_request = |id: &&_| transitions.get_message(**id).info.kind == MessageKind::Request;
    if has_pending_request(transitions, state) {
        return Ok(Some(MissingResult::Response));
    }
    // A request that no node accepts is refused, which is an answer but not progress.
    if transitions.get_layout().requires_progress {
        let requests = state.network.iter().filter(is_request);
        if let Some(&id) = requests.min_by_key(|&&id| transitions.get_message(id).fingerprint) {
            return Ok(Some(MissingResult::Acceptance(id)));
        }
    }
    for (index, property) in transitions.get_layout().view_properties.iter().enumerate() {
        if property.kind == ViewPropertyKind::Progress
            && !transitions.evaluate_views(index, &semantics.list_views(state, index))?
        {
            return Ok(Some(MissingResult::Goal(index)));
        }
    }
    Ok(None)
}

fn list_mandatory_steps<'a>(
    transitions: &'a Transitions,
    state: &GlobalState,
    list: &mut StepList<'a>,
) {
    Semantics::new(transitions).list_steps(state, list);
    list.steps.retain(|enabled| enabled.is_mandatory);
}

/// Lists the fair starts and the timeouts, or only the `overdue` ones. Abandonments come last, since
/// their timeout is far longer than any other.
fn list_optional_steps<'a>(
    semantics: &Semantics<'a>,
    state: &GlobalState,
    overdue: Option<&[Step]>,
    list: &mut StepList<'a>,
) {
    list.steps.clear();
    let mut abandonments = Vec::new();
    for (node, &id) in state.nodes.iter().enumerate() {
        for (index, action) in semantics
            .transitions
            .get_details(id)
            .actions
            .iter()
            .enumerate()
        {
            let step = Step {
                node: node as u32,
                input: Input::Action(index as u32),
                outcome: 0,
            };
            let is_due = overdue.is_none_or(|overdue| overdue.contains(&step));
            let destination = match action.kind {
                ActionKind::Start {
                    is_fair: true,
                    is_resettable,
                } if is_due || !is_resettable => &mut list.steps,
                ActionKind::Timeout if is_due => &mut list.steps,
                ActionKind::Abandon if is_due => &mut abandonments,
                _ => continue,
            };
            let cause = Cause::Action(index);
            let outcomes = semantics
                .transitions
                .list_transitions(id, cause)
                .iter()
                .enumerate();
            destination.extend(outcomes.map(|(outcome, transition)| EnabledStep {
                step: Step {
                    outcome: outcome as u32,
                    ..step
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

fn has_pending_request(transitions: &Transitions, state: &GlobalState) -> bool {
    state
        .nodes
        .iter()
        .any(|&id| transitions.get_details(id).pending_request_count > 0)
}

/// Lists the node and the part of each frame that must not remain.
fn list_waiting_parts<'a>(
    transitions: &'a Transitions,
    state: &GlobalState,
) -> Vec<(usize, &'a str)> {
    let list_parts = |(node, &id)| {
        let frames = transitions.get_details(id).frames.iter();
        frames.map(move |frame| (node, frame.split(' ').next().unwrap_or_default()))
    };
    state
        .nodes
        .iter()
        .enumerate()
        .flat_map(list_parts)
        .collect()
}

/// Lists the starts, timeouts and abandonments, whatever their budgets.
fn list_timer_steps(transitions: &Transitions, state: &GlobalState) -> Vec<Step> {
    let mut steps = Vec::new();
    for (&id, node) in state.nodes.iter().zip(0..) {
        for (action, index) in transitions.get_details(id).actions.iter().zip(0..) {
            if matches!(
                action.kind,
                ActionKind::Start { .. } | ActionKind::Timeout | ActionKind::Abandon
            ) {
                steps.push(Step {
                    node,
                    input: Input::Action(index),
                    outcome: 0,
                });
            }
        }
    }
    steps
}

/// Lists the timer steps that a cluster can take next. With `is_busy`, mandatory steps have not ceased.
fn list_due_steps(
    transitions: &Transitions,
    state: &GlobalState,
    history: &mut History<'_>,
    is_busy: bool,
) -> Vec<Step> {
    let mut steps = list_timer_steps(transitions, state);
    let get_kind = |step: &Step| get_action_kind(transitions, state, *step);
    let is_always_due = |step: &Step| {
        matches!(
            get_kind(step),
            ActionKind::Start {
                is_resettable: false,
                ..
            }
        )
    };
    let has_kind = |kind| steps.iter().any(|step| get_kind(step) == kind);
    if is_busy && !steps.iter().all(is_always_due) {
        let overdue = history.list_overdue_steps(transitions, state);
        steps.retain(|step| is_always_due(step) || overdue.contains(step));
    } else if has_kind(ActionKind::Abandon) && has_kind(ActionKind::Timeout) {
        let postponed = list_postponed_steps(transitions, state, []);
        steps.retain(|step| !postponed.contains(step));
    }
    steps
}

/// Like [`select_step`], and runs only the input that it picks among `steps`. With
/// `prefers_failure`, it takes a failing outcome of that input if there is one.
fn select_outcome<'a>(
    semantics: &Semantics<'a>,
    state: &GlobalState,
    placement: &Placement,
    steps: &[Step],
    seed: u64,
    prefers_failure: bool,
) -> Option<EnabledStep<'a>> {
    let transitions = semantics.transitions;
    let step = *steps
        .iter()
        .min_by_key(|&&step| rank_step(transitions, step, seed))?;
    let outcomes =
        transitions.list_transitions(state.nodes[step.node as usize], step.input.get_cause()?);
    let failure = outcomes
        .iter()
        .position(|outcome| prefers_failure && outcome.violation.is_some());
    let is_allowed = |&index: &usize| placement.allows_transition(&outcomes[index]);
    let indices = Vec::from_iter((0..outcomes.len()).filter(is_allowed));
    let choice = rank_step(transitions, step, !seed) as usize % indices.len();
    let outcome = failure.unwrap_or(indices[choice]) as u32;
    semantics.find_step(state, Step { outcome, ..step })
}

/// Whether `step` starts a procedure that the scenario limits by `limit_starts`.
fn is_limited_start(transitions: &Transitions, state: &GlobalState, step: Step) -> bool {
    let Input::Action(index) = step.input else {
        return false;
    };
    let action = &transitions
        .get_details(state.nodes[step.node as usize])
        .actions[index as usize];
    matches!(action.kind, ActionKind::Start { .. })
        && action.budgets & !transitions.get_layout().default_start_budgets != 0
}

/// Runs every timer procedure fairly from `state`, as a cluster would, until its requests are
/// answered and its frames have ended. If they do not, returns the kind of violation and the end.
///
/// Properties may rely on the scenario's own `limit_starts`, so they are checked only until such a
/// procedure starts. If one fails, the steps to it are appended to `trace`.
fn run_timers<'a>(
    semantics: &Semantics<'a>,
    state: &GlobalState,
    placement: &Placement,
    history: &mut History<'a>,
    trace: &mut Vec<Step>,
) -> Result<Option<(ViolationKind, End)>, Violation> {
    let transitions = semantics.transitions;
    let mut has_request = has_pending_request(transitions, state);
    let mut parts = list_waiting_parts(transitions, state);
    let (mut state, mut next_state) = (state.clone(), GlobalState::default());
    let (mut timer_count, mut mandatory_count) = (0, 0);
    let mut checked_steps = Some(Vec::new());
    let mut end = End::Quiescence;
    for seed in 0.. {
        let mut steps = Vec::new();
        semantics.visit_inputs(
            &state,
            |_| true,
            |enabled| steps.extend(enabled.is_mandatory.then_some(enabled.step)),
        );
        mandatory_count += 1;
        if steps.is_empty() || mandatory_count > STEPS_BETWEEN_TIMERS_PER_NODE * state.nodes.len() {
            (timer_count, mandatory_count) = (timer_count + 1, 0);
            let mut timers = list_due_steps(transitions, &state, history, !steps.is_empty());
            let is_unlimited = |&step: &Step| !is_limited_start(transitions, &state, step);
            timers.sort_by_cached_key(|step| {
                let is_deferred = timer_count <= CHECKED_TIMER_STEP_COUNT && !is_unlimited(step);
                (is_deferred, rank_step(transitions, *step, seed))
            });
            let mut first_renewal = None;
            let is_due = |&step: &Step| {
                let renewal = steps
                    .is_empty()
                    .then(|| find_renewal(semantics, &state, placement, step))
                    .flatten();
                first_renewal = first_renewal.or(renewal);
                renewal.is_none()
            };
            if let Some(step) = timers.into_iter().find(is_due).or(first_renewal) {
                steps = vec![step];
            }
        }
        let Some(next) = select_outcome(
            semantics,
            &state,
            placement,
            &steps,
            seed,
            checked_steps.is_some(),
        ) else {
            break;
        };
        if timer_count > TIMER_STEP_LIMIT {
            end = End::TimerStepLimit;
            break;
        }
        next_state.clone_from(&state);
        checked_steps.take_if(|_| is_limited_start(transitions, &state, next.step));
        if let Some(steps) = &mut checked_steps {
            steps.push(next.step);
            let result = semantics.apply_step(&mut next_state, &next);
            result.inspect_err(|_| trace.append(steps))?;
        } else if apply_unchecked_step(semantics, &mut next_state, &next).is_err() {
            // A step that fails releases nothing.
            continue;
        }
        history.add_step(&state, next);
        std::mem::swap(&mut state, &mut next_state);
        has_request &= has_pending_request(transitions, &state);
        let current_parts = list_waiting_parts(transitions, &state);
        parts.retain(|part| current_parts.contains(part));
        if !has_request && parts.is_empty() {
            return Ok(None);
        }
    }
    let kind = match has_request {
        true => ViolationKind::Deadlock,
        false => ViolationKind::LeakedFrame,
    };
    Ok(Some((kind, end)))
}

/// Judges the state in which the continuation ends with a missing result or a waiting frame.
fn judge_end<'a>(
    semantics: &Semantics<'a>,
    state: &GlobalState,
    placement: &Placement,
    missing: Option<MissingResult>,
    mut end: End,
    mut history: History<'a>,
    steps: &mut Vec<Step>,
) -> Result<(), Violation> {
    let transitions = semantics.transitions;
    let is_endless = end == End::MandatoryStepLimit;
    let has_timers = !list_timer_steps(transitions, state).is_empty();
    let is_progress_missing = missing.is_some() && transitions.get_layout().requires_progress;
    let mut first_index = match is_endless {
        true => history.count_steps() - MANDATORY_STEP_LIMIT_PER_NODE * state.nodes.len(),
        false => 0,
    };
    let mut kind = match missing {
        Some(MissingResult::Goal(_)) => ViolationKind::Progress,
        _ if is_progress_missing && has_timers => ViolationKind::Progress,
        _ if is_progress_missing => ViolationKind::Deadlock,
        _ => {
            first_index = history.count_steps();
            let Some(result) = run_timers(semantics, state, placement, &mut history, steps)? else {
                return Ok(());
            };
            end = result.1;
            result.0
        }
    };
    let mut frames: Vec<&str> = list_frames(transitions, state).collect();
    frames.sort_unstable();
    frames.dedup();
    let frames = frames.join("; ");
    let cause = missing
        .filter(|_| kind != ViolationKind::LeakedFrame)
        .map(|missing| missing.describe_cause(transitions));
    let mut message = match cause {
        Some(cause) if is_endless => {
            kind = ViolationKind::Livelock;
            format!("the nodes never become quiescent, and {cause}")
        }
        Some(cause) if frames.is_empty() => cause,
        Some(cause) => format!("{cause}; waiting: {frames}"),
        None => frames,
    };
    if let Some(limit) = end.describe_limit()
        && !history.is_repetitive(transitions, first_index)
    {
        let suspicion = Violation::new(kind, message);
        let message = format!(
            "the continuation still reaches new states at its limit of {limit}, so it cannot tell a long wait from this: {suspicion}"
        );
        return Err(Violation::new(ViolationKind::Undecided, message));
    }
    if has_timers && !is_progress_missing && kind != ViolationKind::Livelock {
        message +=
            &format!("; up to {TIMER_STEP_LIMIT} further timers and timeouts do not change that");
    }
    Err(Violation::new(kind, message))
}
