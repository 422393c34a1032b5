//! Requires that each request is answered, each progress goal is reached, and each frame ends.

use super::descendants::Descendants;
use super::run::{End, Goal, Run};
use crate::machine::{Item, MessageKind, Readiness, ViewPropertyKind};
use crate::transitions::MessageId;
use crate::violation::{Violation, ViolationKind};

/// The frames of procedures that keep starting can overlap for ever. The run waits for the end of
/// those that it finds at one time, and does so this often. It also waits for all [`Descendants`].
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
    let further = (run.list_uninterrupted_frames()).map(|(_, frame)| &frame.description);
    frames.chain(further).map(String::as_str)
}

/// Returns a request that no node has accepted yet, if the scenario requires progress. It is refused,
/// which is an answer but not progress.
fn find_unaccepted_request(run: &Run<'_>) -> Option<MessageId> {
    let transitions = Some(run.semantics.transitions)
        .filter(|transitions| transitions.get_layout().requires_progress)?;
    let is_request = |id: &_| transitions.get_message(*id).info.kind == MessageKind::Request;
    let requests = run.state.network.iter().copied().filter(is_request);
    requests.min_by_key(|&id| transitions.get_message(id).fingerprint)
}

/// Whether a node can accept a request now, as in the first state of a search.
fn can_accept_request(run: &Run<'_>) -> bool {
    let transitions = run.semantics.transitions;
    run.state.network.iter().any(|&id| {
        let info = &transitions.get_message(id).info;
        let is_ready = |&node: &usize| {
            transitions.classify_message(run.state.nodes[node], id) == Readiness::Ready
        };
        info.kind == MessageKind::Request && info.destinations.iter().any(is_ready)
    })
}

struct Completion {
    missing: Option<MissingResult>,
    /// Whether a result is missing that no frame waits for.
    has_unbounded_result: bool,
    /// The indices of the progress goals that have not held since the last request was answered.
    open_goals: Vec<usize>,
    descendants: Descendants,
    /// The further frames whose end the run waits for.
    frames: Vec<(u32, u64)>,
    /// The numbers of steps and of starts before they were listed.
    step_index: usize,
    start_index: usize,
    generation_count: usize,
}

impl Goal for Completion {
    fn lacks_progress(&self) -> bool {
        self.missing.is_some()
    }

    fn observe_state(&mut self, run: &Run<'_>) -> Result<(), Violation> {
        let (request, is_pending) = (find_unaccepted_request(run), has_pending_request(run));
        let mut false_goals = Vec::new();
        for &index in self.open_goals.iter().filter(|_| request.is_none()) {
            let views = run.semantics.list_views(&run.state, index);
            if !run.semantics.transitions.evaluate_views(index, &views)? {
                false_goals.push(index);
            }
        }
        self.missing = (request.map(MissingResult::Acceptance))
            .or(false_goals.first().copied().map(MissingResult::Goal));
        self.has_unbounded_result = self.missing.is_some();
        if is_pending {
            self.missing = Some(MissingResult::Response);
        } else if request.is_none() {
            self.open_goals = false_goals;
        }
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
        let (current, had_frames) = (run.list_frame_ids(), !self.frames.is_empty());
        self.frames.retain(|frame| current.contains(frame));
        if self.frames.is_empty() {
            self.generation_count += usize::from(had_frames && run.start_count > self.start_index);
            (self.frames, self.step_index, self.start_index) =
                (current, run.steps.len(), run.start_count);
        }
        self.frames.is_empty()
            || self.generation_count >= GENERATION_LIMIT && !self.descendants.has_frames(run)
    }
}

impl Completion {
    fn new(run: &Run<'_>, requires_goals: bool) -> Self {
        let properties = &run.semantics.transitions.get_layout().view_properties;
        let is_goal = |&index: &usize| properties[index].kind == ViewPropertyKind::Progress;
        Self {
            missing: None,
            has_unbounded_result: false,
            open_goals: (0..properties.len())
                .filter(|index| requires_goals && is_goal(index))
                .collect(),
            descendants: Descendants::new(run),
            frames: Vec::new(),
            step_index: 0,
            start_index: 0,
            generation_count: 0,
        }
    }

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
    let mut goal = Completion::new(run, requires_goals);
    goal.observe_state(run)?;
    if goal.missing.is_none() && list_frames(run).next().is_none() && !can_accept_request(run) {
        return Ok(());
    }
    if run.has_all_starts() {
        goal.generation_count = GENERATION_LIMIT - 1;
    }
    let Some(mut end) = goal.advance_run(run)? else {
        return Ok(());
    };
    run.lacks_goal = matches!(goal.missing, Some(MissingResult::Goal(_)));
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
