//! Finds the timers, timeouts and abandonments that other steps can keep from expiring.
//!
//! A state has no deadlines, so before the continuation takes such an *expiry*, it looks ahead with a
//! clock. The periodic procedures start at once, then at their periods, and whatever a step arms expires
//! after its duration. An expiry that this run keeps renewing is not due yet. The continuation asks again
//! in its next state, so renewals that end only delay the expiry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::history::list_postponed_steps;
use super::{
    MANDATORY_STEP_LIMIT_PER_NODE, Placement, apply_unchecked_step, find_missing_result,
    list_frames, select_outcome,
};
use crate::machine::TimerKind;
use crate::semantics::{GlobalState, Input, Semantics, Step};
use crate::transitions::Transitions;

/// An expiry is postponed once it has been renewed in time this often.
const RENEWAL_COUNT: usize = 3;
/// The most firings of one timer between two renewals.
const FIRING_LIMIT_PER_TIMER: usize = 1_024;
/// The most firings of all timers.
const FIRING_LIMIT: usize = 8_192;
/// Beside a counter no run ever repeats a state. Once a search has spent this many steps on runs without
/// a result, each timer fires once between two renewals, and the report calls the renewals sampled.
const STEP_BUDGET: u64 = 3_000;
/// That budget applies only once some run has fired a timer more often than this.
const LONG_RUN_FIRING_COUNT: usize = 8;

/// A node, and a [`TimerInfo::key`](crate::machine::TimerInfo::key).
type TimerId = (u32, u64);

#[derive(Clone, Copy)]
struct Timer {
    id: TimerId,
    kind: TimerKind,
    step: Step,
}

fn list_timers(transitions: &Transitions, state: &GlobalState) -> Vec<Timer> {
    let list_node_timers = |(&id, node)| {
        transitions
            .get_timers(id)
            .timers
            .iter()
            .map(move |timer| Timer {
                id: (node, timer.key),
                kind: timer.kind,
                step: Step {
                    node,
                    input: Input::Action(timer.action as u32),
                    outcome: 0,
                },
            })
    };
    state
        .nodes
        .iter()
        .zip(0..)
        .flat_map(list_node_timers)
        .collect()
}

impl Timer {
    /// Returns whether a step after `state` can restart this timer. Only a loop repeats a wait or sends keepalives.
    fn is_renewable(&self, transitions: &Transitions, state: &GlobalState) -> bool {
        let get_loop_frames = |node: usize| &transitions.get_timers(state.nodes[node]).loop_frames;
        match self.kind {
            TimerKind::Periodic(_) | TimerKind::Sleep => false,
            TimerKind::Field => true,
            TimerKind::Timeout { frame } => get_loop_frames(self.id.0 as usize).contains(&frame),
            TimerKind::Abandonment(_) => {
                (0..state.nodes.len()).any(|node| !get_loop_frames(node).is_empty())
            }
        }
    }
}

/// Returns whether a run that has taken `step_count` steps is within [`STEP_BUDGET`].
fn has_budget(transitions: &Transitions, step_count: u64) -> bool {
    let counters = transitions.get_lookahead_counters();
    let has_budget = counters.step_count.load(Relaxed) + step_count < STEP_BUDGET
        || !counters.has_long_run.load(Relaxed);
    if !has_budget && !counters.is_truncated.load(Relaxed) {
        counters.is_truncated.store(true, Relaxed);
    }
    has_budget
}

/// A run with a clock.
struct Lookahead<'a> {
    semantics: &'a Semantics<'a>,
    placement: &'a Placement,
    state: GlobalState,
    now: Duration,
    /// A timer that was armed before the run has none, and does not fire.
    deadlines: BTreeMap<TimerId, Duration>,
    has_periodic_starts: bool,
    step_count: u64,
}

impl Lookahead<'_> {
    /// Takes `first_step` and the mandatory steps that follow it at once. Returns the timers that they
    /// arm, or `None` if one fails or they do not end.
    fn run_until_idle(
        &mut self,
        first_step: Step,
        target: Timer,
    ) -> Option<BTreeMap<TimerId, Duration>> {
        let (semantics, transitions) = (self.semantics, self.semantics.transitions);
        let (mut inputs, mut durations, mut steps) =
            (Vec::new(), BTreeMap::new(), vec![first_step]);
        while let Some(next) = select_outcome(
            semantics,
            &self.state,
            self.placement,
            &steps,
            self.step_count,
            false,
        ) {
            if inputs.len() > MANDATORY_STEP_LIMIT_PER_NODE * self.state.nodes.len() {
                let counters = transitions.get_lookahead_counters();
                counters.is_truncated.store(true, Relaxed);
                return None;
            }
            let (node, source) = (next.step.node, self.state.nodes[next.step.node as usize]);
            apply_unchecked_step(semantics, &mut self.state, &next).ok()?;
            let armed = transitions.list_armed_timers(
                source,
                next.step.input.get_cause()?,
                self.state.nodes[node as usize],
            );
            durations.extend(armed.iter().map(|&(key, duration)| ((node, key), duration)));
            inputs.push((source, next.step.input));
            self.step_count += 1;
            steps.clear();
            semantics.visit_inputs(
                &self.state,
                |_| true,
                |enabled| steps.extend(enabled.is_mandatory.then_some(enabled.step)),
            );
            for timer in list_timers(transitions, &self.state) {
                steps.retain(|&step| timer.kind != TimerKind::Sleep || step != timer.step);
            }
        }
        if let TimerKind::Abandonment(timeout) = target.kind {
            let timers = list_timers(transitions, &self.state);
            let is_postponed = |timer: &Timer| {
                list_postponed_steps(transitions, &self.state, inputs).contains(&timer.step)
            };
            if timers
                .iter()
                .find(|timer| timer.id == target.id)
                .is_some_and(is_postponed)
            {
                durations.insert(target.id, timeout);
            }
        }
        Some(durations)
    }

    fn get_deadline(&self, timer: &Timer) -> Option<Duration> {
        let first_start = (self.has_periodic_starts
            && matches!(timer.kind, TimerKind::Periodic(_)))
        .then_some(self.now);
        self.deadlines.get(&timer.id).copied().or(first_start)
    }

    fn hash_content(&self) -> u128 {
        let nodes = self.state.nodes.iter();
        nodes
            .map(|&id| self.semantics.transitions.hash_state_content(id))
            .fold(0, u128::wrapping_add)
    }

    /// Returns whether a result is missing, and whether a frame remains.
    fn list_waits(&self) -> [bool; 2] {
        [
            matches!(
                find_missing_result(self.semantics, &self.state),
                Ok(Some(_))
            ),
            list_frames(self.semantics.transitions, &self.state)
                .next()
                .is_some(),
        ]
    }

    /// Returns whether the run that begins with `first_timer` keeps renewing `target`.
    fn test_renewal(&mut self, first_timer: Timer, target: Timer) -> bool {
        let transitions = self.semantics.transitions;
        let counters = transitions.get_lookahead_counters();
        let (mut firing_counts, mut firings) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
        let (mut timer, mut renewal_count, mut slowest_count) = (first_timer, 0, 0);
        let wait_index = self.list_waits().iter().position(|&is_waiting| is_waiting);
        let (mut first_timer_count, mut is_slow) = (0, false);
        for _ in 0..FIRING_LIMIT {
            firings.insert((self.hash_content(), timer.id));
            let Some(mut durations) = self.run_until_idle(timer.step, target) else {
                return false;
            };
            if !target.is_renewable(transitions, &self.state)
                || wait_index.is_some_and(|index| !self.list_waits()[index])
            {
                return false;
            }
            first_timer_count += usize::from(timer.id == first_timer.id);
            *firing_counts.entry(timer.id).or_default() += 1;
            if durations.contains_key(&target.id) {
                renewal_count += 1;
                is_slow |= firing_counts[&timer.id] > 1;
                slowest_count = std::mem::take(&mut firing_counts)
                    .into_values()
                    .fold(slowest_count, usize::max);
                firings.clear();
            }
            if renewal_count == RENEWAL_COUNT {
                // A timer that fires once is not what renews, and may be postponed itself.
                let is_renewed =
                    first_timer_count > 1 || matches!(first_timer.kind, TimerKind::Periodic(_));
                if is_renewed && is_slow {
                    counters
                        .renewal_firing_count
                        .fetch_max(slowest_count, Relaxed);
                }
                return is_renewed;
            }
            self.deadlines.remove(&timer.id);
            if let TimerKind::Periodic(period) = timer.kind {
                durations.insert(timer.id, period);
            }
            for (id, duration) in durations {
                self.deadlines.insert(id, self.now.saturating_add(duration));
            }
            // A firing in an earlier state would only repeat its effects.
            let content_hash = self.hash_content();
            let timers = list_timers(transitions, &self.state).into_iter();
            let timers = timers.filter(|timer| !firings.contains(&(content_hash, timer.id)));
            let mut schedule = Vec::from_iter(
                timers.filter_map(|timer| Some((self.get_deadline(&timer)?.max(self.now), timer))),
            );
            // A renewal at the time of the deadline is too late.
            schedule.sort_by_key(|(time, timer)| (*time, timer.id != target.id));
            if firing_counts.get(&timer.id) > Some(&LONG_RUN_FIRING_COUNT) {
                counters.has_long_run.store(true, Relaxed);
            }
            let limit = if has_budget(transitions, self.step_count) {
                FIRING_LIMIT_PER_TIMER
            } else {
                counters.renewal_firing_count.load(Relaxed).max(1)
            };
            let position = schedule
                .iter()
                .position(|(_, timer)| firing_counts.get(&timer.id) < Some(&limit));
            if position.unwrap_or(schedule.len()) > 0 {
                counters.is_truncated.store(true, Relaxed);
            }
            match position.map(|position| schedule[position]) {
                Some(next) if next.1.id != target.id => (self.now, timer) = next,
                _ => return false,
            }
        }
        counters.is_truncated.store(true, Relaxed);
        renewal_count > 0
    }
}

/// Returns the first step of a run from the quiescent `state` that keeps postponing `step`, if that is an expiry.
pub(super) fn find_renewal(
    semantics: &Semantics<'_>,
    state: &GlobalState,
    placement: &Placement,
    step: Step,
) -> Option<Step> {
    let transitions = semantics.transitions;
    let timers = list_timers(transitions, state);
    let target = *timers
        .iter()
        .find(|timer| timer.step == Step { outcome: 0, ..step })?;
    if !target.is_renewable(transitions, state) {
        return None;
    }
    // One run covers the periodic procedures. Any other timer may be about to fire, and to arm itself again.
    let first_periodic = timers
        .iter()
        .find(|timer| matches!(timer.kind, TimerKind::Periodic(_)));
    let others = timers.iter().filter(|timer| {
        timer.id != target.id
            && !matches!(timer.kind, TimerKind::Abandonment(_))
            && timer.is_renewable(transitions, state)
    });
    let is_renewing = |timer: &&Timer| {
        let mut lookahead = Lookahead {
            semantics,
            placement,
            state: state.clone(),
            now: Duration::ZERO,
            deadlines: BTreeMap::new(),
            has_periodic_starts: matches!(timer.kind, TimerKind::Periodic(_))
                || has_budget(transitions, 0),
            step_count: 0,
        };
        let is_renewed = lookahead.test_renewal(**timer, target);
        if !is_renewed {
            transitions
                .get_lookahead_counters()
                .step_count
                .fetch_add(lookahead.step_count, Relaxed);
        }
        is_renewed
    };
    Some(
        first_periodic
            .into_iter()
            .chain(others)
            .find(is_renewing)?
            .step,
    )
}
