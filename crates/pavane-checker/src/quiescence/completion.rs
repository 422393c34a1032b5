//! Requires that each request is answered, each progress goal is reached, and each frame ends.

use super::run::{End, Goal, Run};
use crate::machine::{Item, MessageKind, ViewPropertyKind};
use crate::transitions::MessageId;
use crate::violation::{Violation, ViolationKind};

/// The frames of procedures that keep starting can overlap for ever. The run waits for the end of
/// those that it finds at one time, and does so this often.
const GENERATION_LIMIT: usize = 2;

/// What a state lacks.
enum MissingResult {
    Response,
    /// No node accepts this request.
    Acceptance(MessageId),
    /// The index of a progress goal among the view properties.
    Goal(usize),
}

impl MissingResult {
    fn describe_cause(&self, run: &Run<'_>) -> String {
        let transitions = run.semantics.transitions;
        match *self {
            Self::Response => "a request is never answered".to_owned(),
            Self::Acceptance(id) => {
                let item = Item::Message(&transitions.get_message(id).bytes);
                let request = transitions.get_machine().describe_item(item);
                format!("no node ever accepts the request of {request}")
            }
            Self::Goal(index) => {
                let name = &transitions.get_layout().view_properties[index].name;
                format!("the goal \"{name}\" is never reached")
            }
        }
    }
}

pub(super) fn has_pending_request(run: &Run<'_>) -> bool {
    (run.state.nodes.iter()).any(|&id| {
        run.semantics
            .transitions
            .get_details(id)
            .pending_request_count
            > 0
    })
}

/// Describes the frames that must not remain.
fn list_frames<'a>(run: &'a Run<'_>) -> impl Iterator<Item = &'a str> {
    let frames =
        (run.state.nodes.iter()).flat_map(|&id| &run.semantics.transitions.get_details(id).frames);
    frames.map(String::as_str)
}

/// Lists the node and the id of those frames.
fn list_frame_ids(run: &Run<'_>) -> Vec<(usize, u64)> {
    let transitions = run.semantics.transitions;
    let nodes = run.state.nodes.iter().copied().enumerate();
    let nodes = nodes.filter(|&(_, id)| !transitions.get_details(id).frames.is_empty());
    nodes
        .flat_map(|(node, id)| {
            transitions
                .get_timers(id)
                .frames
                .iter()
                .map(move |&frame| (node, frame))
        })
        .collect()
}

/// Returns the acceptance of a request or the progress goal that the state of `run` lacks.
fn find_missing_result(run: &Run<'_>) -> Result<Option<MissingResult>, Violation> {
    let transitions = run.semantics.transitions;
    let is_request = |id: &&_| transitions.get_message(**id).info.kind == MessageKind::Request;
    // A request that no node accepts is refused, which is an answer but not progress.
    if transitions.get_layout().requires_progress {
        let requests = run.state.network.iter().filter(is_request);
        if let Some(&id) = requests.min_by_key(|&&id| transitions.get_message(id).fingerprint) {
            return Ok(Some(MissingResult::Acceptance(id)));
        }
    }
    for (index, property) in transitions.get_layout().view_properties.iter().enumerate() {
        if property.kind == ViewPropertyKind::Progress
            && !transitions.evaluate_views(index, &run.semantics.list_views(&run.state, index))?
        {
            return Ok(Some(MissingResult::Goal(index)));
        }
    }
    Ok(None)
}

#[derive(Default)]
struct Completion {
    missing: Option<MissingResult>,
    /// Whether a result is missing that no frame waits for.
    has_unbounded_result: bool,
    has_reached_goals: bool,
    /// The frames whose end the run waits for.
    frames: Vec<(usize, u64)>,
    /// The numbers of steps and of starts before they were listed.
    step_index: usize,
    start_index: usize,
    generation_count: usize,
}

impl Goal for Completion {
    fn observe_state(&mut self, run: &Run<'_>) -> Result<(), Violation> {
        let is_reached = |missing: &MissingResult| {
            self.has_reached_goals && matches!(missing, MissingResult::Goal(_))
        };
        self.missing = find_missing_result(run)?.filter(|missing| !is_reached(missing));
        self.has_unbounded_result = self.missing.is_some();
        if has_pending_request(run) {
            self.missing = Some(MissingResult::Response);
        }
        self.has_reached_goals |= self.missing.is_none();
        Ok(())
    }

    fn is_reached(&mut self, run: &mut Run<'_>) -> bool {
        // A loop that may remain sends keepalives to frames that may not.
        run.depends_on_expiry =
            run.has_unbounded_wait() || run.has_loop() || self.has_unbounded_result;
        if self.missing.is_some() {
            return false;
        } else if !run.depends_on_expiry {
            run.bounded_index.get_or_insert(run.steps.len());
            if run.ignores_bounded_waits {
                return true;
            }
        }
        let (current, had_frames) = (list_frame_ids(run), !self.frames.is_empty());
        self.frames.retain(|frame| current.contains(frame));
        if self.frames.is_empty() {
            self.generation_count += usize::from(had_frames && run.start_count > self.start_index);
            (self.frames, self.step_index, self.start_index) =
                (current, run.steps.len(), run.start_count);
        }
        self.frames.is_empty() || self.generation_count >= GENERATION_LIMIT
    }
}

impl Completion {
    /// Returns why `run` does not complete. Frames that replace one another in a cycle are no leak.
    fn advance_run(&mut self, run: &mut Run<'_>) -> Result<Option<End>, Violation> {
        let end = run.advance_until(self)?;
        Ok(end.filter(|&end| {
            self.missing.is_some()
                || match end {
                    End::Stuck | End::StepLimit(_) => true,
                    End::Cycle(cycle) => self.step_index <= cycle.step_index,
                }
        }))
    }
}

/// Advances `run` until nothing waits any more, or else judges what does.
pub(super) fn complete_run(run: &mut Run<'_>, requires_goals: bool) -> Result<(), Violation> {
    let transitions = run.semantics.transitions;
    let mut goal = Completion {
        has_reached_goals: !requires_goals,
        ..Completion::default()
    };
    goal.observe_state(run)?;
    if goal.missing.is_none() && list_frames(run).next().is_none() {
        return Ok(());
    }
    if run.has_all_starts() {
        goal.generation_count = GENERATION_LIMIT - 1;
    }
    let Some(mut end) = goal.advance_run(run)? else {
        return Ok(());
    };
    let is_endless = run.is_endless() && !run.has_all_starts();
    let has_timers =
        (run.state.nodes.iter()).any(|&id| !transitions.get_timers(id).timers.is_empty());
    let mut frames = Vec::from_iter(list_frames(run));
    frames.sort_unstable();
    frames.dedup();
    let frames = frames.join("; ");
    let is_progress_missing = goal.missing.is_some() && transitions.get_layout().requires_progress;
    let mut kind = match goal.missing {
        Some(MissingResult::Goal(_)) => ViolationKind::Progress,
        _ if is_progress_missing && has_timers => ViolationKind::Progress,
        _ if is_progress_missing || run.has_all_starts() => ViolationKind::Deadlock,
        _ => {
            run.enable_all_starts();
            goal.generation_count = GENERATION_LIMIT - 1;
            match goal.advance_run(run)? {
                Some(next_end) => end = next_end,
                None => return Ok(()),
            }
            ViolationKind::Deadlock
        }
    };
    let mut message = match goal.missing.map(|missing| missing.describe_cause(run)) {
        Some(cause) if is_endless => {
            kind = ViolationKind::Livelock;
            format!("the nodes never become quiescent, and {cause}")
        }
        Some(cause) if frames.is_empty() => cause,
        Some(cause) => format!("{cause}; waiting: {frames}"),
        None => {
            kind = ViolationKind::LeakedFrame;
            frames
        }
    };
    if has_timers && !is_progress_missing && kind != ViolationKind::Livelock {
        message += "; further timers and timeouts do not change that";
    }
    Err(run.judge_end(end, Violation::new(kind, message)))
}
