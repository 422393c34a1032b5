//! The periods and the durations of timers, which only the continuation compares.

use std::cell::RefCell;
use std::time::Duration;

use pavane_core::{Action, ActionKind};

use super::SystemMachine;
use super::failover::find_deposed_leader;
use super::steps::NodeAction;
use crate::machine::{NodeInput, RecentSteps};

/// Marks a deadline that a step has not set.
const UNCHANGED_DEADLINE: Duration = Duration::new(u64::MAX, 1);

impl SystemMachine {
    /// Returns `None` beside a deposed leader, whose steps set other timers.
    fn find_core_action(&self, index: usize, state: &[u8], action: usize) -> Option<Action> {
        if find_deposed_leader(state).is_some() {
            return None;
        }
        self.read_node(index, state, |header, node| {
            match self
                .list_actions(index, &header, node)
                .into_iter()
                .nth(action)?
            {
                NodeAction::Core(action) => Some(action),
                _ => None,
            }
        })
    }

    /// See [`Machine::get_action_delay`](crate::machine::Machine::get_action_delay).
    pub(super) fn measure_action_delay(
        &self,
        index: usize,
        state: &[u8],
        action_index: usize,
    ) -> Duration {
        let Some(action) = self.find_core_action(index, state, action_index) else {
            return Duration::MAX;
        };
        if matches!(action.kind, ActionKind::Wake | ActionKind::Receive) {
            return Duration::ZERO;
        }
        let intervals = RefCell::new(Vec::new());
        self.list_outcomes(index, state, NodeInput::Action(action_index), |_, node| {
            let interval = node.get_start_interval(&action);
            intervals.borrow_mut().extend(interval);
        });
        intervals.take().into_iter().max().unwrap_or(Duration::MAX)
    }

    /// See [`Machine::find_timer_duration`](crate::machine::Machine::find_timer_duration).
    pub(super) fn measure_timer_duration(
        &self,
        index: usize,
        recent: &RecentSteps<'_>,
        action_index: usize,
    ) -> Option<Duration> {
        let expiry = self.find_core_action(index, recent.state, action_index)?;
        let durations = recent.steps.iter().filter_map(|&(state, input)| {
            let durations = RefCell::new(Vec::new());
            self.list_outcomes(index, state, input, |step, node| {
                let previous = node.replace_timer_deadlines(&expiry, UNCHANGED_DEADLINE);
                step.run_input(node, input);
                let deadline = node.replace_timer_deadlines(&expiry, Duration::ZERO);
                let is_changed = deadline != previous.map(|_| UNCHANGED_DEADLINE);
                (durations.borrow_mut()).push(is_changed.then(|| deadline.unwrap_or_default()));
            });
            let durations = durations.take();
            let shortest = durations
                .iter()
                .map(|duration| duration.unwrap_or_default())
                .min();
            shortest.filter(|_| durations.iter().any(Option::is_some))
        });
        durations.min()
    }
}
