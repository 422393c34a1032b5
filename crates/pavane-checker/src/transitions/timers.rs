//! What the continuation asks about the timers of interned states, memoised.

use std::time::Duration;

use pavane_core::exposure::track_exposure;

use super::{Cause, Memo, MessageId, StateId, Transition, Transitions};
use crate::machine::{
    ActionKind, ArmedTimers, Content, Item, Keepalives, MessageAddress, NodeTimers, PlacementMask,
    TimerInfo, TimerKind,
};

/// A state, an input, the state after it, and a placement.
type StepKey = (StateId, Cause, StateId, PlacementMask);

pub(super) struct TimerTables {
    message_contents: Memo<MessageId, Content>,
    addresses: Memo<MessageId, Option<MessageAddress>>,
    keepalives: Memo<(StateId, u64), (Vec<u64>, Keepalives)>,
    timers: Memo<StateId, NodeTimers>,
    armed_timers: Memo<StepKey, ArmedTimers>,
    idle_transitions: Memo<(StateId, Cause, PlacementMask), Vec<(Transition, ArmedTimers)>>,
    state_contents: Memo<StateId, Content>,
}

impl TimerTables {
    pub fn new() -> Self {
        Self {
            message_contents: Memo::new(0),
            addresses: Memo::new(0),
            keepalives: Memo::new(0),
            timers: Memo::new(0),
            armed_timers: Memo::new(0),
            idle_transitions: Memo::new(0),
            state_contents: Memo::new(0),
        }
    }
}

impl Transitions {
    /// See [`Machine::trace_keepalive`](crate::machine::Machine::trace_keepalive).
    pub(crate) fn trace_keepalive(&self, state: StateId, key: u64) -> &(Vec<u64>, Keepalives) {
        let record = self.get_state(state);
        let trace_keepalive = || (self.machine).trace_keepalive(record.node, &record.bytes, key);
        let table = &self.timer_tables.keepalives;
        table.get_or_insert(&(state, key), trace_keepalive).1
    }

    /// See [`Machine::find_address`](crate::machine::Machine::find_address).
    pub(crate) fn find_address(&self, message: MessageId) -> Option<&MessageAddress> {
        let find_address = || (self.machine).find_address(&self.get_message(message).bytes);
        let table = &self.timer_tables.addresses;
        table.get_or_insert(&message, find_address).1.as_ref()
    }

    /// See [`Machine::split_content`](crate::machine::Machine::split_content).
    pub(crate) fn get_message_content(&self, message: MessageId) -> &Content {
        let item = Item::Message(&self.get_message(message).bytes);
        let split_content = || self.machine.split_content(item);
        let table = &self.timer_tables.message_contents;
        table.get_or_insert(&message, split_content).1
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
                    _ if result.omitted_actions.contains(&action) => {}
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
    ) -> &ArmedTimers {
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

    /// See [`Machine::split_content`](crate::machine::Machine::split_content).
    pub(crate) fn get_state_content(&self, state: StateId) -> &Content {
        let record = self.get_state(state);
        let split_content =
            || (self.machine).split_content(Item::State(record.node, &record.bytes));
        let table = &self.timer_tables.state_contents;
        table.get_or_insert(&state, split_content).1
    }
}
