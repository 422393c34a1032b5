//! The orders in which timers can expire under a bounded clock drift (docs/guide/time-and-io.md).
//!
//! Each step that arms, cancels or fires a timer emits a [`TimerChange`]. The observer folds those into
//! a [`ClockState`], which follows the states of the monitors unless it is empty.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{ActionKind, Observations, Timing, TimingReads, TriggerKind, decode, encode};

use super::SystemMachine;
use super::durations::{TimerKey, list_started_timers};
use super::encoding::StateHeader;
use super::plan::get_procedure_key;
use super::steps::NodeAction;
use super::timing::visit_timings;
use super::zone::{ExpiryRange, Zone};
use crate::machine::{BudgetMask, Machine, NodeInput, Outcome, TimerInfo, TimerKind};
use crate::scenario::Occurrence;

/// The arguments of [`Scenario::limit_clock_drift`](crate::Scenario::limit_clock_drift).
#[derive(Clone, Copy)]
pub(crate) struct DriftLimit {
    pub rate_error: f64,
    pub expiry_delay: Duration,
}

impl DriftLimit {
    /// Rounds outward, so the range includes each possible age.
    fn compute_range(self, duration: Duration) -> ExpiryRange {
        const SCALE: u128 = 1_000_000;
        let error = (self.rate_error * SCALE as f64).ceil() as u128;
        let scaled_ns = duration.as_nanos() * SCALE;
        let latest_ns = scaled_ns.div_ceil(SCALE - error) + self.expiry_delay.as_nanos();
        ExpiryRange {
            earliest_ns: (scaled_ns / (SCALE + error)).cast_signed(),
            latest_ns: Some(latest_ns.cast_signed()),
            budgets: 0,
        }
    }
}

/// What one step does to the timers of its node, by [`TimerInfo::key`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TimerChange {
    node_index: u32,
    expired: Option<u64>,
    /// The timers that lose their previous range.
    removed: BTreeSet<u64>,
    started: BTreeMap<u64, ExpiryRange>,
    /// The budgets of timers that the step spends.
    spent_budgets: BudgetMask,
}

/// What the observer knows of time.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ClockState {
    pub zone: Zone,
    /// The spent units of the budgets of timers, by index. The observer cannot read those of the search.
    spent_counts: BTreeMap<usize, u16>,
}

impl SystemMachine {
    /// Returns the event for the timers that a step has armed, which [`Self::complete_timer_changes`] completes.
    pub(super) fn encode_armed_timers(
        &self,
        observations: &Observations,
        reads: TimingReads,
    ) -> Option<Vec<u8>> {
        let limit = self.scenario.drift_limit?;
        // Three samples do not cover the orders that a range of durations allows.
        let is_sampled = reads.has_sample || observations.has_sampled_timers;
        let mut change = TimerChange::default();
        for (_, timer, duration) in list_started_timers(observations) {
            let is_durable = matches!(timer, TimerKey::Timeout(frame, _) if frame.is_durable());
            let (key, mut range) = (timer.compute_hash(0), limit.compute_range(duration));
            // A durable timeout stands still while its node is down, and an old disk restores an earlier one.
            range.latest_ns.take_if(|_| is_durable);
            change.removed.insert(key);
            if !(is_sampled || is_durable && self.plan.has_old_disks) {
                change.started.insert(key, range);
            }
        }
        for (part, key, _) in observations.moved_timers.iter().flatten() {
            let key = TimerKey::Field(*part, key).compute_hash(0);
            change.removed.insert(key);
            change.started.remove(&key);
        }
        (!change.removed.is_empty()).then(|| encode(&Occurrence::Timers(change)))
    }

    /// Lists the indices of the timer starts in `state` that a hint in their condition can delay for any time.
    fn list_delayable_starts(&self, node_index: usize, state: &[u8]) -> BTreeSet<usize> {
        self.read_node(node_index, state, |header, node| {
            let (mut starts, mut delayable) = (None, BTreeSet::new());
            visit_timings(|timing| {
                node.set_timing(timing);
                let actions = self.list_actions(node_index, &header, node);
                let parts = Vec::from_iter(actions.iter().map(|action| match action {
                    NodeAction::Core(action) if action.kind == ActionKind::StartOnTimer => {
                        action.part.map(|part| part.id)
                    }
                    _ => None,
                }));
                let starts = starts
                    .get_or_insert_with(|| parts.clone())
                    .iter()
                    .enumerate();
                delayable.extend(starts.filter_map(|(index, part)| {
                    (part.is_some() && !parts.contains(part)).then_some(index)
                }));
                node.get_timing_reads()
            });
            node.set_timing(Timing::default());
            delayable
        })
    }

    /// Lists the timers in `state` that act as soon as they expire. The zone forgets any other one.
    fn list_running_timers(&self, node_index: usize, state: &[u8]) -> BTreeMap<u64, TimerInfo> {
        let mut timers = self.list_timers(node_index, state).timers;
        if timers.iter().any(|timer| timer.kind == TimerKind::Field) {
            let delayable = self.list_delayable_starts(node_index, state);
            timers.retain(|timer| !delayable.contains(&timer.action));
        }
        timers
            .into_iter()
            .filter(|timer| {
                matches!(
                    timer.kind,
                    TimerKind::Field | TimerKind::Timeout | TimerKind::Sleep
                )
            })
            .map(|timer| (timer.key, timer))
            .collect()
    }

    /// Returns the budgets that an action of a tracked timer can have.
    fn list_timer_budgets(&self) -> BudgetMask {
        self.plan.parts.values().fold(0, |mask, part| {
            let rule = &self.plan.procedures[&get_procedure_key(part)];
            let has_timer =
                (part.trigger).is_some_and(|trigger| matches!(trigger.kind, TriggerKind::Timer(_)));
            mask | rule.timeout_budgets | rule.start_budgets.filter(|_| has_timer).unwrap_or(0)
        })
    }

    /// Adds the timers that `input` fires or cancels in `state` to the last event of each outcome.
    pub(super) fn complete_timer_changes(
        &self,
        node_index: usize,
        state: &[u8],
        input: NodeInput<'_>,
        outcomes: &mut [Outcome],
    ) {
        let previous = self.list_running_timers(node_index, state);
        let is_fired = |timer: &&TimerInfo| matches!(input, NodeInput::Action(action) if action == timer.action);
        let expired = previous.values().find(is_fired).map(|timer| timer.key);
        let has_leader_changes =
            (self.plan.membership.list_groups().iter()).any(|group| group.kind.is_replicated());
        let get_budgets = |state: &[u8], action: usize| {
            self.inspect_state(node_index, state).actions[action].budgets
        };
        let spent_budgets = match input {
            NodeInput::Action(action) => get_budgets(state, action) & self.list_timer_budgets(),
            NodeInput::Message(_) => 0,
        };
        let count_restarts = |state: &[u8]| StateHeader::split_state(state).0.restart_count;
        for outcome in outcomes
            .iter_mut()
            .filter(|outcome| outcome.violation.is_none())
        {
            let mut change = TimerChange::default();
            if let Some(Ok(Occurrence::Timers(armed))) =
                outcome.events.last().map(|event| decode(event))
            {
                outcome.events.pop();
                change = armed;
            }
            (change.node_index, change.expired) = (node_index as u32, expired);
            change.spent_budgets = spent_budgets;
            let running = self.list_running_timers(node_index, &outcome.state);
            change.removed.extend(expired);
            change
                .removed
                .extend(previous.keys().filter(|key| !running.contains_key(key)));
            change.started.retain(|key, _| running.contains_key(key));
            for (key, range) in &mut change.started {
                let timer = running[key];
                if has_leader_changes && timer.kind == TimerKind::Timeout {
                    range.earliest_ns = 0;
                }
                // The node can be down for any time before this step arms the timer.
                range
                    .latest_ns
                    .take_if(|_| count_restarts(&outcome.state) != count_restarts(state));
                range.budgets = get_budgets(&outcome.state, timer.action);
            }
            if !change.removed.is_empty() || spent_budgets != 0 {
                outcome.is_partial = false;
                outcome.events.push(encode(&Occurrence::Timers(change)));
            }
        }
    }

    /// Returns the states of the monitors in `observer`, and that of the clock.
    pub(super) fn split_observer(&self, observer: &[u8]) -> (Vec<Vec<u8>>, ClockState) {
        let mut states: Vec<Vec<u8>> = decode(observer).expect("the checker encoded the observer");
        let clock = states.split_off(self.scenario.monitors.len()).pop();
        let clock = clock.map(|bytes| decode(&bytes).expect("the checker encoded the clock"));
        (states, clock.unwrap_or_default())
    }

    /// Returns `observer` after `change`.
    pub(super) fn apply_timer_change(&self, observer: &[u8], change: &TimerChange) -> Vec<u8> {
        let (mut states, mut clock) = self.split_observer(observer);
        let ClockState { zone, spent_counts } = &mut clock;
        // The test of vacuity also pairs observers with events that do not follow them.
        let expired = change.expired.map(|key| (change.node_index, key));
        if let Some(id) = expired.filter(|&id| zone.can_expire(id)) {
            zone.require_expiry(id);
        }
        let mut exhausted_budgets = 0;
        for (index, budget) in self.plan.layout.budgets.iter().enumerate() {
            let mut count = spent_counts.get(&index).copied().unwrap_or(0);
            if change.spent_budgets >> index & 1 == 1 && count < budget.limit {
                count += 1;
                spent_counts.insert(index, count);
            }
            exhausted_budgets |= BudgetMask::from(count == budget.limit) << index;
        }
        zone.replace_timers(
            |(node_index, key)| node_index == change.node_index && change.removed.contains(&key),
            (change.started.iter()).map(|(&key, &range)| ((change.node_index, key), range)),
            exhausted_budgets,
        );
        let is_empty = zone.is_empty() && spent_counts.is_empty();
        states.extend((!is_empty).then(|| encode(&clock)));
        encode(&states)
    }
}
