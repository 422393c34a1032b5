//! What the continuation asks about the timers of interned states, memoised.

use std::time::Duration;

use pavane_core::exposure::track_exposure;

use super::{Cause, Memo, MessageId, StateId, Transition, Transitions};
use crate::machine::{
    ActionKind, ArmedTimers, Item, NodeTimers, PlacementMask, RecentSteps, TimerInfo, TimerKind,
};
use crate::semantics::{GlobalState, Input, Step};

/// A state, an input, the state after it, and a placement.
type StepKey = (StateId, Cause, StateId, PlacementMask);

pub(super) struct TimerTables {
    message_hashes: Memo<MessageId, u128>,
    timers: Memo<StateId, NodeTimers>,
    armed_timers: Memo<StepKey, ArmedTimers>,
    idle_transitions: Memo<(StateId, Cause, PlacementMask), Vec<(Transition, ArmedTimers)>>,
    content_hashes: Memo<StateId, u128>,
}

impl TimerTables {
    pub fn new() -> Self {
        Self {
            message_hashes: Memo::new(0),
            timers: Memo::new(0),
            armed_timers: Memo::new(0),
            idle_transitions: Memo::new(0),
            content_hashes: Memo::new(0),
        }
    }
}

impl Transitions {
    /// See [`Machine::list_postponed_actions`](crate::machine::Machine::list_postponed_actions).
    pub(crate) fn list_postponed_steps(
        &self,
        state: &GlobalState,
        recent: impl IntoIterator<Item = (StateId, Input)>,
    ) -> Vec<Step> {
        let records = state.nodes.iter().map(|&id| self.get_state(id));
        let key = records.clone().fold(0, |key: u128, record| {
            key.rotate_left(1) ^ !record.fingerprint
        });
        let mut nodes = Vec::from_iter(records.map(|record| RecentSteps {
            state: &record.bytes,
            steps: Vec::new(),
        }));
        for (id, input) in recent {
            let source = self.get_state(id);
            let step = input
                .get_cause()
                .map(|cause| (&*source.bytes, self.convert_cause(cause)));
            nodes[source.node].steps.extend(step);
        }
        // The call only repeats steps that have not failed.
        let actions = self.run_guarded(key, |machine| machine.list_postponed_actions(&nodes));
        let create_step = |(node, index)| Step {
            node: node as u32,
            input: Input::Action(index as u32),
            outcome: 0,
        };
        actions.into_iter().flatten().map(create_step).collect()
    }

    /// See [`Machine::hash_content`](crate::machine::Machine::hash_content).
    pub(crate) fn hash_message_content(&self, message: MessageId) -> u128 {
        let hash_content = || {
            self.machine
                .hash_content(Item::Message(&self.get_message(message).bytes))
        };
        *self
            .timer_tables
            .message_hashes
            .get_or_insert(&message, hash_content)
            .1
    }

    /// Returns the timers of `state`, without those that may never fire.
    pub(crate) fn get_timers(&self, state: StateId) -> &NodeTimers {
        let (record, details) = (self.get_state(state), self.get_details(state));
        let list_timers = || {
            let result = self.run_guarded(!record.fingerprint, |machine| {
                machine.list_timers(record.node, &record.bytes)
            });
            let mut result = result.unwrap_or_default();
            for (action, info) in details.actions.iter().enumerate() {
                let index = result
                    .timers
                    .iter()
                    .position(|timer| timer.action == action);
                let is_instant = |timer: &TimerInfo| {
                    timer.kind == TimerKind::Condition && timer.duration.is_zero()
                };
                match (info.kind, index) {
                    (ActionKind::Hinted, Some(index)) => _ = result.timers.remove(index),
                    (ActionKind::Internal, Some(index)) if is_instant(&result.timers[index]) => {
                        _ = result.timers.remove(index)
                    }
                    // The machine gives no duration, as for the timers of a deposed leader.
                    (
                        ActionKind::Start { .. } | ActionKind::Timeout | ActionKind::Abandon,
                        None,
                    ) => {
                        let key = action as u64 | TimerInfo::FRAME_BIT;
                        result.timers.push(TimerInfo {
                            action,
                            key,
                            class: key,
                            kind: TimerKind::Sleep,
                            duration: Duration::ZERO,
                            unranked_duration: Duration::ZERO,
                        });
                    }
                    _ => {}
                }
            }
            result
                .timers
                .retain(|timer| timer.action < details.actions.len());
            result.frames.resize(details.frames.len(), 0);
            result
        };
        self.timer_tables
            .timers
            .get_or_insert(&state, list_timers)
            .1
    }

    /// See [`Machine::run_idle_input`](crate::machine::Machine::run_idle_input). The list is empty for a step that
    /// needs [`Self::list_transitions`], which verifies its symmetry and reports its failure.
    pub(crate) fn list_idle_transitions(
        &self,
        state: StateId,
        cause: Cause,
        placement: PlacementMask,
    ) -> &[(Transition, ArmedTimers)] {
        let list_transitions = || {
            let (source, input) = (self.get_state(state), self.convert_cause(cause));
            let key = source.fingerprint.wrapping_add(self.hash_cause(cause));
            let result = self.run_guarded(key, |machine| {
                machine.run_idle_input(source.node, &source.bytes, input, placement)
            });
            let mut outcomes = result.ok().flatten().unwrap_or_default();
            if track_exposure(0) != 0
                || outcomes
                    .iter()
                    .any(|(outcome, _)| outcome.violation.is_some())
            {
                outcomes.clear();
            }
            Vec::from_iter(
                outcomes
                    .into_iter()
                    .map(|(outcome, armed)| (self.intern_outcome(state, outcome), armed)),
            )
        };
        self.timer_tables
            .idle_transitions
            .get_or_insert(&(state, cause, placement), list_transitions)
            .1
    }

    /// See [`Machine::list_armed_timers`](crate::machine::Machine::list_armed_timers).
    pub(crate) fn list_armed_timers(
        &self,
        state: StateId,
        cause: Cause,
        next_state: StateId,
        placement: PlacementMask,
    ) -> &[(u64, [Duration; 2])] {
        let list_timers = || {
            let (source, target) = (self.get_state(state), self.get_state(next_state));
            let input = self.convert_cause(cause);
            // The call only repeats a step that has not failed.
            let result = self.run_guarded(!source.fingerprint, |machine| {
                machine.list_armed_timers(
                    source.node,
                    &source.bytes,
                    input,
                    &target.bytes,
                    placement,
                )
            });
            result.unwrap_or_default()
        };
        self.timer_tables
            .armed_timers
            .get_or_insert(&(state, cause, next_state, placement), list_timers)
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
