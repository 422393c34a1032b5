//! A run without faults on a virtual clock. Messages and steps take no time, and timers fire in the
//! order of their deadlines.

use std::collections::BTreeSet;
use std::time::Duration;

use super::clock::{Clock, Cycle, Deadline, Time};
use super::reclamation::{Period, RECLAMATION_ACTION};
use super::{Retry, TakenStep, rank_step};
use crate::machine::{
    ALL_PLACEMENTS, ActionKind, ArmedTimers, Budget, BudgetMask, Content, IDLE_CLUSTER,
    InterruptibleFrame, PlacementMask, Readiness, TimerInfo, TimerKind,
};
use crate::semantics::{EnabledStep, GlobalState, Input, Semantics, Step};
use crate::symmetry::iterate_bits;
use crate::system::RANKED_PLACEMENT;
use crate::transitions::{Cause, MessageId, StateId, Transition, Transitions};
use crate::violation::{Violation, ViolationKind};

/// The most steps toward one goal, and the further ones for each node.
const STEP_LIMIT: usize = 10_000;
const STEP_LIMIT_PER_NODE: usize = 2_000;
/// A run may take this many times that limit, if it thereby reaches the deadline of progress.
const DEADLINE_STEP_FACTOR: usize = 100;
/// After this many consecutive steps for each node, each takes [`BUSY_STEP_DURATION`], so that a loop starves no timer.
const INSTANT_STEP_LIMIT_PER_NODE: usize = 500;
const BUSY_STEP_DURATION: Duration = Duration::from_micros(100);
/// A cycle with choices is traversed this often, each time with other ones, before it counts as endless.
const TRAVERSAL_LIMIT: usize = 256;
/// Most runs end after fewer timers than this, and need no hashes of their states.
const UNRECORDED_VISIT_COUNT: usize = 3;
/// A drawn duration is an end of one of this many equal parts of its range.
const JITTER_INTERVAL_COUNT: u32 = 4;
/// The node index of the clients' timer.
const CLIENT_NODE: u32 = u32::MAX;

static NO_TIMERS: ArmedTimers = ArmedTimers {
    started: Vec::new(),
    moved: Vec::new(),
};

/// Why a run does not reach its goal.
#[derive(Clone, Copy)]
pub(super) enum End {
    /// No step is enabled.
    Stuck,
    /// Some steps can repeat for ever.
    Cycle(Cycle),
    /// It still reaches new states after this many steps.
    StepLimit(usize),
}

/// What a run waits for.
pub(super) trait Goal {
    /// Is called whenever time is about to pass.
    fn is_reached(&mut self, run: &mut Run<'_>) -> bool;

    /// Whether the wait is one to which the deadline of progress applies.
    fn lacks_progress(&self) -> bool {
        true
    }

    /// Is called after each step.
    fn observe_state(&mut self, _run: &Run<'_>) -> Result<(), Violation> {
        Ok(())
    }
}

fn create_step(node: u32, timer: &TimerInfo) -> Step {
    Step {
        node,
        input: Input::Action(timer.action as u32),
        outcome: 0,
    }
}

/// Returns the violation of `transition`. That of an invariant counts only with `is_checked`.
fn find_failure(transition: &Transition, is_checked: bool) -> Option<&Violation> {
    (transition.violation.as_deref())
        .filter(|violation| is_checked || violation.kind != ViolationKind::Invariant)
}

pub(super) struct Run<'a> {
    pub semantics: Semantics<'a>,
    pub state: GlobalState,
    pub steps: Vec<TakenStep<'a>>,
    /// The search varies a node's hints from step to step, which only adds behaviours to a safety
    /// property, but could add a way to make progress that no cluster has.
    placement: PlacementMask,
    /// Whether a step has other outcomes under the other placement.
    pub depends_on_placement: bool,
    /// Whether a timer has had [`TimerInfo::UNKNOWN_DURATION`], so that a wait proves nothing.
    pub has_unknown_duration: bool,
    /// Whether the procedures that the scenario does not call fair start too.
    has_all_starts: bool,
    /// Whether the goal might never be reached if timers were renewed for ever.
    pub depends_on_expiry: bool,
    /// The number of steps before the latest such expiry that a start which is not fair could have postponed.
    pub overtaking_index: Option<usize>,
    /// The number of steps before the first state in which only frames with their own deadlines wait.
    pub bounded_index: Option<usize>,
    /// Whether the run need not await the end of those frames.
    pub ignores_bounded_waits: bool,
    /// Whether invariants and monitors apply. Any other failure of a step always ends the run.
    pub is_checked: bool,
    /// Whether a procedure with its own `limit_starts` has started although it is not fair.
    has_limited_start: bool,
    /// The index of the first budget of `limit_starts` that a procedure which is not fair has exceeded.
    exceeded_budget: Option<usize>,
    /// Whether the run has ended with all responses, but without a progress goal.
    pub lacks_goal: bool,
    /// The timer after which the clients retry.
    pub retry_timer: Option<TimerInfo>,
    /// The number of timer and condition procedures that have started.
    pub start_count: usize,
    /// The fields of a [`Continuation`](super::Continuation).
    pub cycle: Option<[usize; 2]>,
    pub retries: Vec<Retry>,
    pub reclaimed_messages: Vec<(usize, MessageId)>,
    pub clock: Clock,
    /// The node, the kind and the subject of each period that may still last.
    pub periods: BTreeSet<(u32, Period, u64)>,
    /// Whether a step could still be taken at once when time last passed.
    is_busy: bool,
    /// The number of steps up to the latest one that had an alternative.
    choice_index: usize,
    /// The number of steps that a trace shows, if the run has exceeded its limit to reach the deadline.
    trace_length: Option<usize>,
}

impl<'a> Run<'a> {
    pub fn new(
        transitions: &'a Transitions,
        state: &GlobalState,
        placement: PlacementMask,
    ) -> Self {
        let semantics = Semantics {
            ignores_budgets: true,
            ..Semantics::new(transitions)
        };
        let mut state = state.clone();
        // An unreduced search keeps the requests to failed nodes.
        state.network.retain(|&message| {
            !transitions.get_message(message).info.kind.is_request()
                || !semantics.is_dead(&state.nodes, message)
        });
        Self {
            semantics,
            state,
            steps: Vec::new(),
            placement,
            depends_on_placement: false,
            has_unknown_duration: false,
            has_all_starts: false,
            depends_on_expiry: true,
            overtaking_index: None,
            bounded_index: None,
            ignores_bounded_waits: false,
            is_checked: true,
            has_limited_start: false,
            exceeded_budget: None,
            lacks_goal: false,
            retry_timer: None,
            start_count: 0,
            cycle: None,
            retries: Vec::new(),
            reclaimed_messages: Vec::new(),
            clock: Clock::default(),
            periods: BTreeSet::new(),
            is_busy: false,
            choice_index: 0,
            trace_length: None,
        }
    }

    pub fn enable_all_starts(&mut self) {
        self.has_all_starts = true;
    }

    pub fn has_all_starts(&self) -> bool {
        self.has_all_starts
    }

    /// Returns `violation` if `end` proves it, and otherwise reports it as undecided.
    pub fn judge_end(&mut self, end: End, mut violation: Violation) -> Violation {
        let deadline = self.semantics.transitions.get_layout().progress_deadline;
        let seconds = self.clock.now as f64 / 1e9;
        match end {
            End::Stuck => {}
            End::Cycle(cycle) => self.cycle = Some(cycle.first_traversal),
            End::StepLimit(_)
                if violation.kind != ViolationKind::LeakedFrame
                    && deadline.is_some_and(|deadline| self.clock.now >= deadline.as_nanos()) =>
            {
                if let Some(length) = self.trace_length {
                    self.steps.truncate(length);
                    self.retries.retain(|retry| retry.step_index <= length);
                    self.reclaimed_messages.retain(|entry| entry.0 <= length);
                }
                violation.message += &format!(
                    "; {seconds:.0} s have passed, more than `set_progress_deadline` allows"
                );
            }
            End::StepLimit(step_count) => {
                let message = format!(
                    "the continuation still reaches new states at its limit of {step_count} steps, so it cannot tell a long wait from this: {violation}; the steps cover {seconds:.3} s"
                );
                return Violation::new(ViolationKind::Undecided, message);
            }
        }
        violation
    }

    /// Sets [`Self::retry_timer`], which the run clears after `duration`.
    pub fn arm_retry_timer(&mut self, duration: Duration) {
        self.retry_timer = Some(TimerInfo {
            action: 0,
            key: 0,
            class: 0,
            kind: TimerKind::Sleep,
            duration,
            unranked_duration: duration,
        });
        self.clock.arm_timers(CLIENT_NODE, &[(0, duration)]);
        self.clock.clear_visits();
    }

    /// Takes steps until `goal` is reached, or else returns why it is not.
    pub fn advance_until(&mut self, goal: &mut impl Goal) -> Result<Option<End>, Violation> {
        let node_count = self.state.nodes.len();
        let step_limit = STEP_LIMIT + STEP_LIMIT_PER_NODE * node_count;
        let (mut instant_count, mut visit_count, mut cycle) = (0, 0, None::<Cycle>);
        self.clock.clear_visits();
        let (start_time, mut step_count) = (self.clock.now, 0);
        loop {
            if step_count % step_limit == 0 && step_count > 0 {
                let round_count = step_count / step_limit;
                if cycle.is_some()
                    || !goal.lacks_progress()
                    || !self.can_reach_deadline(start_time, round_count)
                {
                    break;
                }
                self.trace_length.get_or_insert(self.steps.len());
                self.clock.clear_visits();
            }
            step_count += 1;
            goal.observe_state(self)?;
            let instant_step = self.select_instant_step();
            instant_count = instant_step.map_or(0, |_| instant_count + 1);
            if let Some(step) =
                instant_step.filter(|_| instant_count <= INSTANT_STEP_LIMIT_PER_NODE * node_count)
            {
                self.take_step(step)?;
                continue;
            }
            self.is_busy = instant_step.is_some();
            if goal.is_reached(self) {
                return Ok(None);
            }
            let mut timer = self.select_timer();
            visit_count += 1;
            if visit_count > UNRECORDED_VISIT_COUNT {
                let next_class =
                    timer.map_or(0, |(node, timer, _)| timer.class.wrapping_add(node.into()));
                let hash = self.hash_content().wrapping_add(next_class.into());
                self.enable_periods();
                cycle = self.clock.visit_state(hash, self.steps.len());
                if cycle.is_some_and(|cycle| {
                    self.choice_index <= cycle.step_index
                        || cycle.traversal_count >= TRAVERSAL_LIMIT
                }) {
                    break;
                }
                timer = self.select_timer();
            }
            match (timer, instant_step) {
                (Some((node, timer, deadline)), _)
                    if instant_step.is_none() || deadline.time <= self.clock.now =>
                {
                    self.fire_timer(node, timer, deadline)?;
                }
                (_, Some(step)) => {
                    self.clock.now += BUSY_STEP_DURATION.as_nanos();
                    self.take_step(step)?;
                }
                _ => return Ok(Some(End::Stuck)),
            }
        }
        Ok(Some(cycle.map_or(End::StepLimit(step_count), End::Cycle)))
    }

    /// Whether the deadline of progress is still ahead, but near enough at the pace of the `round_count` limits
    /// of steps that the run has used since `start_time`.
    fn can_reach_deadline(&self, start_time: Time, round_count: usize) -> bool {
        let deadline = self.semantics.transitions.get_layout().progress_deadline;
        let Some(deadline) = deadline.map(|deadline| deadline.as_nanos()) else {
            return false;
        };
        let elapsed = self.clock.now - start_time;
        self.clock.now < deadline
            && elapsed * DEADLINE_STEP_FACTOR as Time
                >= (deadline - start_time) * round_count as Time
    }

    /// Hashes the nodes and the messages without the ids of instances, which never repeat.
    pub fn hash_content(&self) -> u128 {
        let transitions = self.semantics.transitions;
        let nodes = (self.state.nodes.iter().zip(0..)).map(|(&id, node)| {
            let content = transitions.get_state_content(id);
            (content, content.shared.wrapping_mul(2 * node))
        });
        let messages = (self.state.network.iter()).map(|&id| transitions.get_message_content(id));
        // The factor tells nodes with equal states apart.
        let positions = nodes.clone().map(|node| node.1).fold(0, u128::wrapping_add);
        Content::hash_all(nodes.map(|node| node.0).chain(messages)).wrapping_add(positions)
    }

    /// Lists the node and the id of each frame that must not remain.
    pub fn list_frame_ids(&self) -> Vec<(u32, u64)> {
        let (transitions, mut ids) = (self.semantics.transitions, Vec::new());
        for (&state, node) in self.state.nodes.iter().zip(0..) {
            if !transitions.get_details(state).frames.is_empty() {
                let frames = &transitions.get_timers(state).frames;
                ids.extend(frames.iter().map(|&frame| (node, frame)));
            }
        }
        ids.extend(
            self.list_uninterrupted_frames()
                .map(|(node, frame)| (node, frame.id)),
        );
        ids
    }

    /// Lists the frames that only an interruption would excuse, and whose regions have had none.
    pub fn list_uninterrupted_frames(&self) -> impl Iterator<Item = (u32, &'a InterruptibleFrame)> {
        let transitions = self.semantics.transitions;
        let nodes = (self.state.nodes.iter())
            .filter(|_| transitions.get_layout().tracks_interruptions)
            .map(|&id| transitions.get_timers(id));
        let frames = nodes.clone().zip(0..).flat_map(|(timers, node)| {
            (timers.interruptible_frames.iter()).map(move |frame| (node, frame))
        });
        let mut interruptions =
            BTreeSet::from_iter(nodes.clone().flat_map(|timers| &timers.interruptions));
        let mut bindings = Vec::from_iter(nodes.flat_map(|timers| &timers.bindings));
        while let Some(index) = (bindings.iter())
            .position(|(_, excuses)| excuses.iter().any(|hash| interruptions.contains(hash)))
        {
            interruptions.insert(&bindings.swap_remove(index).0);
        }
        frames.filter(move |(_, frame)| {
            !(frame.interruptions.iter()).any(|hash| interruptions.contains(hash))
        })
    }

    /// Returns `step`, unless it delivers a retry to a node that has had more of its attempts than another
    /// one that accepts it. Chance alone could miss the only node that serves it.
    fn rotate_retry(&self, step: Step) -> Step {
        let is_retry = |retry: &Retry| step.input == Input::Deliver(retry.request);
        let Some(first) = self.retries.iter().find(|retry| is_retry(retry)) else {
            return step;
        };
        let transitions = self.semantics.transitions;
        let count_attempts = |other: &Step| {
            let earlier = self.steps[first.step_index..].iter();
            earlier.filter(|taken| taken.step == *other).count()
        };
        let nodes = &transitions.get_message(first.request).info.destinations;
        let ready_nodes = nodes.iter().filter(|&&node| {
            transitions.classify_message(self.state.nodes[node], first.request) == Readiness::Ready
        });
        let others = ready_nodes.map(|&node| Step {
            node: node as u32,
            ..step
        });
        let steps = [step].into_iter().chain(others);
        steps.min_by_key(count_attempts).unwrap_or(step)
    }

    /// Picks one of the mandatory steps that wait for no deadline.
    fn select_instant_step(&mut self) -> Option<Step> {
        let (transitions, seed) = (self.semantics.transitions, self.steps.len() as u64);
        let (mut best, mut step_count) = (None, 0);
        self.semantics.visit_inputs(
            &self.state,
            |_| true,
            |EnabledStep {
                 step, is_mandatory, ..
             }| {
                let is_instant = |index: usize| {
                    let timers = transitions.get_timers(self.state.nodes[step.node as usize]);
                    !timers.omitted_actions.contains(&index)
                        && timers.timers.iter().all(|timer| timer.action != index)
                };
                if is_mandatory
                    && !matches!(step.input, Input::Action(index) if !is_instant(index as usize))
                {
                    let candidate = (rank_step(transitions, step, seed), step);
                    best = Some(best.map_or(candidate, |best| candidate.min(best)));
                    step_count += 1;
                }
            },
        );
        if step_count > 1 {
            self.choice_index = self.steps.len() + 1;
        }
        best.map(|(_, step)| self.rotate_retry(step))
    }

    fn is_excluded(&self, node: u32, timer: &TimerInfo) -> bool {
        let details = self
            .semantics
            .transitions
            .get_details(self.state.nodes[node as usize]);
        !self.has_all_starts
            && details.actions[timer.action].kind == ActionKind::Start { is_fair: false }
    }

    /// Returns the earliest of the timers that this run fires, or with `is_excluded` of the others.
    fn find_earliest_timer(&mut self, is_excluded: bool) -> Option<(u32, TimerInfo, Deadline)> {
        let transitions = self.semantics.transitions;
        let mut timers = Vec::from_iter(
            self.retry_timer
                .filter(|_| !is_excluded)
                .map(|timer| (CLIENT_NODE, timer)),
        );
        for (&id, node) in self.state.nodes.iter().zip(0..) {
            let own = transitions.get_timers(id).timers.iter();
            timers.extend(
                own.filter(|timer| self.is_excluded(node, timer) == is_excluded)
                    .map(|&timer| (node, timer)),
            );
        }
        if !is_excluded {
            timers.extend(self.list_reclamation_timers());
        }
        for (_, timer) in &mut timers {
            self.has_unknown_duration |= timer.duration == TimerInfo::UNKNOWN_DURATION;
            self.depends_on_placement |= timer.duration != timer.unranked_duration;
            if self.placement != RANKED_PLACEMENT {
                timer.duration = timer.unranked_duration;
            }
        }
        let timers = timers
            .into_iter()
            .map(|(node, timer)| (node, timer, self.clock.get_deadline(node, &timer)));
        let mut timers = Vec::from_iter(timers);
        let time = timers.iter().map(|(_, _, deadline)| deadline.time).min()?;
        timers.retain(|(_, _, deadline)| deadline.time == time);
        if timers.len() > 1 && !is_excluded {
            self.choice_index = self.steps.len() + 1;
        }
        let seed = self.steps.len() as u64;
        timers
            .into_iter()
            .min_by_key(|(node, timer, _)| rank_step(transitions, create_step(*node, timer), seed))
    }

    /// Returns the timer to fire next, and when. The run has restarted all timers, so one that is older
    /// than the earliest may have to precede it under the drift limit, even if it is not fair.
    fn select_timer(&mut self) -> Option<(u32, TimerInfo, Deadline)> {
        let (mut node, mut timer, deadline) = self.find_earliest_timer(false)?;
        while let Some(blocking) = self.find_blocking_timer(node, timer.key) {
            (node, timer) = blocking;
        }
        Some((node, timer, deadline))
    }

    fn find_blocking_timer(&self, node: u32, key: u64) -> Option<(u32, TimerInfo)> {
        let transitions = Some(self.semantics.transitions)
            .filter(|transitions| transitions.get_layout().has_clock)?;
        let observer = &transitions.get_value(self.state.observer.0).bytes;
        let (node, key) = (transitions.get_machine()).find_blocking_timer(observer, node, key)?;
        let timers = &transitions
            .get_timers(self.state.nodes[node as usize])
            .timers;
        Some((node, *timers.iter().find(|timer| timer.key == key)?))
    }

    /// Whether the nodes keep taking steps that no budget limits.
    pub fn is_endless(&self) -> bool {
        let transitions = self.semantics.transitions;
        let layout = transitions.get_layout();
        let is_sleeping = |&id: &StateId| {
            let actions = &transitions.get_details(id).actions;
            (transitions.get_timers(id).timers.iter()).any(|timer| {
                let action = &actions[timer.action];
                // With a clock or with progress, a sleep is not mandatory.
                action.kind == ActionKind::Internal
                    || (layout.has_clock || layout.requires_progress)
                        && timer.kind == TimerKind::Sleep
                        && action.budgets == 0
            })
        };
        self.is_busy || self.state.nodes.iter().any(is_sleeping)
    }

    pub fn has_loop(&self) -> bool {
        (self.state.nodes.iter()).any(|&id| self.semantics.transitions.get_timers(id).has_loop)
    }

    fn fire_timer(
        &mut self,
        node: u32,
        timer: TimerInfo,
        deadline: Deadline,
    ) -> Result<(), Violation> {
        self.clock.now = self.clock.now.max(deadline.time);
        if node == CLIENT_NODE {
            self.retry_timer = None;
            return Ok(());
        }
        let is_reclamation = timer.action == RECLAMATION_ACTION;
        // Only a loop sends keepalives.
        let may_have_keepalive = timer.kind == TimerKind::Abandonment && self.has_loop();
        let is_expiry = matches!(timer.kind, TimerKind::Timeout | TimerKind::Field);
        let is_overtaking = (is_expiry || may_have_keepalive || is_reclamation)
            && self.depends_on_expiry
            && (self.find_earliest_timer(true)).is_some_and(|start| start.2.time <= self.clock.now);
        if is_overtaking {
            self.overtaking_index = Some(self.steps.len());
        }
        let next_duration = if is_expiry {
            Duration::ZERO
        } else {
            timer.duration
        };
        self.clock.arm_timers(node, &[(timer.key, next_duration)]);
        if !is_reclamation {
            return self.take_step(create_step(node, &timer));
        }
        // Only progress must do without the other starts. The run that has them decides about these messages.
        if !is_overtaking || self.semantics.transitions.get_layout().requires_progress {
            self.reclaim_messages(node, timer.key);
        }
        Ok(())
    }

    /// Returns a pseudorandom index below `count` for `step`.
    fn choose_index(&mut self, step: Step, count: usize) -> usize {
        if count > 1 {
            self.choice_index = self.steps.len() + 1;
        }
        rank_step(
            self.semantics.transitions,
            step,
            !((self.steps.len() * count) as u64),
        ) as usize
            % count
    }

    /// Whether something waits that only the expiry of another timer can end.
    pub fn has_unbounded_wait(&self) -> bool {
        (self.state.nodes.iter())
            .any(|&id| self.semantics.transitions.get_timers(id).has_unbounded_wait)
    }

    /// Picks a pseudorandom outcome of `step`, or one that fails a check, and returns it with the timers that it arms.
    fn select_outcome(
        &mut self,
        step: Step,
        source: StateId,
        cause: Cause,
    ) -> (&'a Transition, &'a ArmedTimers) {
        let transitions = self.semantics.transitions;
        // The runs that decide progress are long, and few of their steps are those of the search.
        let is_short = self.is_checked && !self.has_all_starts && !self.has_limited_start;
        let idle = match is_short && !transitions.get_layout().requires_progress {
            true => &[],
            false => transitions.list_idle_transitions(source, cause, self.placement),
        };
        let reads_rank =
            |next: &Transition| (next.excluded_placements & ALL_PLACEMENTS).is_power_of_two();
        let is_checked = self.is_checked;
        let is_passing = |next: &Transition| find_failure(next, is_checked).is_none();
        if !idle.is_empty() {
            let failing = idle.iter().find(|(next, _)| !is_passing(next));
            let (transition, armed) =
                failing.unwrap_or_else(|| &idle[self.choose_index(step, idle.len())]);
            self.depends_on_placement |= reads_rank(transition);
            return (transition, armed);
        }
        let mut outcomes = Vec::from_iter(transitions.list_transitions(source, cause));
        self.depends_on_placement |= outcomes.iter().copied().any(reads_rank);
        outcomes.retain(|next| next.excluded_placements & self.placement == 0);
        let rank_outcome =
            |next: &&Transition| (is_passing(next), next.excluded_placements & IDLE_CLUSTER);
        let best_rank = outcomes.iter().map(rank_outcome).min();
        outcomes.retain(|outcome| Some(rank_outcome(outcome)) == best_rank);
        let transition = outcomes[self.choose_index(step, outcomes.len())];
        match transition.violation.is_some() && transition.state == source {
            true => (transition, &NO_TIMERS),
            false => (
                transition,
                transitions.list_armed_timers(source, cause, transition.state, self.placement),
            ),
        }
    }

    /// Counts a start toward `budgets`, which are the scenario's own `limit_starts`. Its properties may rely on them.
    fn spend_starts(&mut self, budgets: BudgetMask) {
        for index in iterate_bits(budgets) {
            let limit = self.semantics.transitions.get_layout().budgets[index].limit;
            self.has_limited_start = true;
            match self.state.spent.get_mut(index) {
                Some(count) if *count < limit => *count += 1,
                _ => _ = self.exceeded_budget.get_or_insert(index),
            }
        }
    }

    /// Returns the `violation` of a step, which is undecided if the scenario has excluded this run.
    fn judge_failure(&self, violation: &Violation) -> Violation {
        let Some(index) = self.exceeded_budget else {
            return violation.clone();
        };
        let Budget { name, limit } = &self.semantics.transitions.get_layout().budgets[index];
        let message = format!(
            "a wait lasts for more than {limit} {name}, and a step then fails; raise that `limit_starts` to decide, or use `omit_procedure`: {violation}"
        );
        Violation::new(ViolationKind::Undecided, message)
    }

    /// Returns the `violation` of a property, unless the scenario has excluded this run. The search is then
    /// incomplete, and continues without the properties of this run, since it may still find a violation.
    fn judge_property(&mut self, violation: &Violation) -> Result<(), Violation> {
        let violation = self.judge_failure(violation);
        if violation.kind != ViolationKind::Undecided {
            return Err(violation);
        }
        (self.semantics.transitions.get_machine()).record_omission(violation.message);
        self.is_checked = false;
        Ok(())
    }

    fn take_step(&mut self, step: Step) -> Result<(), Violation> {
        let (transitions, source) = (
            self.semantics.transitions,
            self.state.nodes[step.node as usize],
        );
        let cause = step
            .input
            .get_cause()
            .expect("the continuation loses no message");
        if let Input::Action(index) = step.input {
            let action = &transitions.get_details(source).actions[index as usize];
            self.start_count += usize::from(
                matches!(action.kind, ActionKind::Start { .. } | ActionKind::Internal)
                    && action.gather.is_none(),
            );
            if action.kind == (ActionKind::Start { is_fair: false }) {
                self.spend_starts(action.budgets & !transitions.get_layout().default_start_budgets);
            }
        }
        let (transition, armed) = self.select_outcome(step, source, cause);
        if let Cause::Message(message) = cause
            && transitions.get_layout().requires_progress
            && !transition.sites.is_empty()
            && let Some(site) = transitions.find_request_site(message)
        {
            // A node may accept the request only after a start that the search lacks.
            transitions.record_sites([site]);
        }
        let enabled = EnabledStep {
            step,
            transition: Some(transition),
            budgets: 0,
            is_mandatory: false,
        };
        self.clock.move_timers(step.node, &armed.moved);
        let has_jitter = armed
            .started
            .iter()
            .any(|(_, [shortest, longest])| shortest < longest);
        let level = self.choose_index(
            step,
            if has_jitter {
                JITTER_INTERVAL_COUNT as usize + 1
            } else {
                1
            },
        ) as u32;
        let armed = Vec::from_iter(armed.started.iter().map(|&(key, [shortest, longest])| {
            (
                key,
                shortest + (longest - shortest) / JITTER_INTERVAL_COUNT * level,
            )
        }));
        let event_index = self.clock.arm_timers(step.node, &armed);
        self.steps.push(TakenStep {
            step,
            source,
            transition,
            event_index,
        });
        match find_failure(transition, self.is_checked) {
            Some(violation) if violation.kind == ViolationKind::Invariant => {
                self.judge_property(violation)?
            }
            Some(violation) => return Err(self.judge_failure(violation)),
            None => {}
        }
        if self.is_checked {
            if let Err(violation) = self.semantics.apply_step(&mut self.state, &enabled) {
                self.judge_property(&violation)?;
            }
        } else {
            self.apply_unchecked_step(&enabled, transition);
        }
        self.postpone_reclamations(&armed);
        Ok(())
    }

    /// Applies `enabled`, whose effect is `transition`, without the invariants and monitors.
    fn apply_unchecked_step(&mut self, enabled: &EnabledStep<'_>, transition: &Transition) {
        let transitions = self.semantics.transitions;
        let is_dead = |nodes: &[_], message| self.semantics.is_dead(nodes, message);
        // A node invariant that fails ends the step before its messages are sent.
        if self
            .semantics
            .apply_node_step(&mut self.state, enabled, &mut 0, is_dead)
            .is_err()
        {
            transition
                .messages
                .iter()
                .for_each(|&message| self.state.insert_message(message));
        }
        // The observer also holds the ages of the timers.
        if transitions.get_layout().has_clock {
            for &event in &transition.events {
                let observed = transitions.observe_event(self.state.observer, event);
                self.state.observer = observed.observer;
            }
        }
    }
}
