//! What the continuation asks about the timers of interned states, memoised.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use super::{Cause, Memo, StateId, Transitions};
use crate::machine::{ActionKind, Item, NodeInput, NodeTimers};

/// A state, an input, and the state after it.
type StepKey = (StateId, Cause, StateId);

/// What the runs that look for renewals of timers have done so far.
#[derive(Default)]
pub(crate) struct LookaheadCounters {
    /// The steps of the runs that found none.
    pub step_count: AtomicU64,
    /// Whether a run has fired one timer many times without repeating a state.
    pub has_long_run: AtomicBool,
    /// The most firings of one timer before a renewal that took several periods. A counterexample may
    /// need that it is found again.
    pub renewal_firing_count: AtomicUsize,
    /// Whether a run has skipped a timer that still reached new states.
    pub is_truncated: AtomicBool,
}

pub(super) struct TimerTables {
    lookahead_counters: LookaheadCounters,
    timers: Memo<StateId, NodeTimers>,
    armed_timers: Memo<StepKey, Vec<(u64, Duration)>>,
    content_hashes: Memo<StateId, u128>,
}

impl TimerTables {
    pub fn new() -> Self {
        Self {
            lookahead_counters: LookaheadCounters::default(),
            timers: Memo::new(0),
            armed_timers: Memo::new(0),
            content_hashes: Memo::new(0),
        }
    }
}

impl Transitions {
    pub(crate) fn get_lookahead_counters(&self) -> &LookaheadCounters {
        &self.timer_tables.lookahead_counters
    }

    /// Returns the timers of `state`, without those that may never fire.
    pub(crate) fn get_timers(&self, state: StateId) -> &NodeTimers {
        let (record, details) = (self.get_state(state), self.get_details(state));
        let list_timers = || {
            let result = self.run_guarded(!record.fingerprint, |machine| {
                machine.list_timers(record.node, &record.bytes)
            });
            let mut result = result.unwrap_or_default();
            result.timers.retain(|timer| {
                details
                    .actions
                    .get(timer.action)
                    .is_some_and(|action| action.kind != ActionKind::Hinted)
            });
            result
        };
        self.timer_tables
            .timers
            .get_or_insert(&state, list_timers)
            .1
    }

    /// See [`Machine::list_armed_timers`](crate::machine::Machine::list_armed_timers).
    pub(crate) fn list_armed_timers(
        &self,
        state: StateId,
        cause: Cause,
        next_state: StateId,
    ) -> &[(u64, Duration)] {
        let list_timers = || {
            let (source, target) = (self.get_state(state), self.get_state(next_state));
            let input = match cause {
                Cause::Action(index) => NodeInput::Action(index),
                Cause::Message(id) => NodeInput::Message(&self.get_message(id).bytes),
            };
            // The call only repeats a step that has not failed.
            let result = self.run_guarded(!source.fingerprint, |machine| {
                machine.list_armed_timers(source.node, &source.bytes, input, &target.bytes)
            });
            result.unwrap_or_default()
        };
        self.timer_tables
            .armed_timers
            .get_or_insert(&(state, cause, next_state), list_timers)
            .1
    }

    /// See [`Machine::hash_content`](crate::machine::Machine::hash_content).
    pub(crate) fn hash_state_content(&self, state: StateId) -> u128 {
        let record = self.get_state(state);
        let hash_content = || {
            self.machine
                .hash_content(Item::State(record.node, &record.bytes))
        };
        *self
            .timer_tables
            .content_hashes
            .get_or_insert(&state, hash_content)
            .1
    }
}
