//! The periods and the durations of timers, which only the continuation compares.

use std::cell::RefCell;
use std::time::Duration;

use pavane_core::{Action, ActionKind, Node, encode};
use xxhash_rust::xxh3::xxh3_64;

use super::steps::NodeAction;
use super::timing::visit_timings;
use super::{SystemMachine, get_gather_key};
use crate::machine::{NodeInput, NodeTimers, TimerInfo, TimerKind};

/// Marks a deadline that a step has not set.
const UNCHANGED_DEADLINE: Duration = Duration::new(u64::MAX, 1);

fn compute_timer_key(action: &Action) -> u64 {
    let part = action.part.map(|part| part.id);
    xxh3_64(&encode(&(
        part,
        action.frame,
        action.get_timeout_slot(),
        action.get_timer_key(),
    )))
}

/// Returns the longest period or interval of the procedure that `start` starts.
fn measure_period(node: &mut Node, start: &Action) -> Option<Duration> {
    let mut period = None;
    visit_timings(|timing| {
        node.set_timing(timing);
        period = period.max(node.get_start_interval(start));
        node.get_timing_reads()
    });
    node.set_timing(Default::default());
    period
}

impl SystemMachine {
    /// Lists the actions of the roles in `state`, each with its index.
    fn list_core_actions(&self, index: usize, state: &[u8]) -> Vec<(usize, Action)> {
        let actions = self.read_node(index, state, |header, node| {
            self.list_actions(index, &header, node)
        });
        let select_action = |(position, action)| match action {
            NodeAction::Core(action) => Some((position, action)),
            _ => None,
        };
        actions
            .into_iter()
            .enumerate()
            .filter_map(select_action)
            .collect()
    }

    /// See [`Machine::list_timers`](crate::machine::Machine::list_timers).
    pub(super) fn inspect_timers(&self, index: usize, state: &[u8]) -> NodeTimers {
        // The main search has looked for renewals. With independent durations that costs far more.
        if self.scenario.variant_index > 0 {
            return NodeTimers::default();
        }
        let actions = self.list_core_actions(index, state);
        self.read_node(index, state, |_, node| {
            let loops = node
                .list_frames()
                .filter(|status| status.frame.is_some_and(|frame| frame.is_in_loop()));
            let loops = Vec::from_iter(loops.map(|status| get_gather_key(status.id)));
            let inspect_action = |(position, action): &(usize, Action)| {
                let kind = match action.kind {
                    _ if action.get_timer_key().is_some() => TimerKind::Field,
                    ActionKind::StartOnTimer | ActionKind::StartOnCondition => {
                        TimerKind::Periodic(measure_period(node, action)?)
                    }
                    ActionKind::Timeout => TimerKind::Timeout {
                        frame: get_gather_key(action.frame?),
                    },
                    ActionKind::Sleep => TimerKind::Sleep,
                    ActionKind::Abandon => TimerKind::Abandonment(node.get_abandon_timeout()),
                    _ => return None,
                };
                Some(TimerInfo {
                    action: *position,
                    key: compute_timer_key(action),
                    kind,
                })
            };
            NodeTimers {
                timers: actions.iter().filter_map(inspect_action).collect(),
                loop_frames: loops,
            }
        })
    }

    /// See [`Machine::list_armed_timers`](crate::machine::Machine::list_armed_timers).
    pub(super) fn measure_armed_timers(
        &self,
        index: usize,
        state: &[u8],
        input: NodeInput<'_>,
        next_state: &[u8],
    ) -> Vec<(u64, Duration)> {
        let actions = self
            .list_core_actions(index, next_state)
            .into_iter()
            .map(|(_, action)| action);
        let expiries = Vec::from_iter(actions.filter(|action| {
            action.get_timeout_slot().is_some() || action.get_timer_key().is_some()
        }));
        if expiries.is_empty() {
            return Vec::new();
        }
        // For each outcome, the duration of each expiry that it arms.
        let rows = RefCell::new(Vec::new());
        self.list_outcomes(index, state, input, |step, node| {
            let previous = Vec::from_iter(
                expiries
                    .iter()
                    .map(|expiry| node.replace_timer_deadlines(expiry, Some(UNCHANGED_DEADLINE))),
            );
            node.set_tracing(true);
            step.run_input(node, input);
            let measure_duration = |(expiry, previous): (&Action, Option<Duration>)| {
                if let Some(timeout) = expiry.frame.zip(expiry.get_timeout_slot()) {
                    let mut started = node.get_observations().started_timeouts.iter();
                    return Some(started.rfind(|entry| entry.0 == timeout)?.1);
                }
                let deadline = node.replace_timer_deadlines(expiry, None);
                (deadline != previous.map(|_| UNCHANGED_DEADLINE))
                    .then(|| deadline.unwrap_or_default())
            };
            rows.borrow_mut().push(Vec::from_iter(
                expiries.iter().zip(previous).map(measure_duration),
            ));
        });
        let rows = rows.take();
        let find_shortest = |(column, expiry): (usize, &Action)| {
            let mut durations = rows.iter().map(|row| row[column]);
            let shortest = durations.clone().map(Option::unwrap_or_default).min()?;
            durations
                .any(|duration| duration.is_some())
                .then(|| (compute_timer_key(expiry), shortest))
        };
        expiries
            .iter()
            .enumerate()
            .filter_map(find_shortest)
            .collect()
    }
}
