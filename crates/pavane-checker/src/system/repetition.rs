//! Timer procedures with unlimited starts, whose frames all end in their first step.
//!
//! Nothing compares the ids of their instances, so all get the same one. A start that changes nothing
//! could then have run any number of times, and one message stands for all its copies. See
//! `journal/reduction-arguments.md`.

use pavane_core::{Action, ActionKind, Arrival, TriggerKind, encode};

use super::SystemMachine;
use super::encoding::{Envelope, StateHeader, Transmission};
use super::plan::{BudgetTable, Plan, get_procedure_key};
use crate::machine::{NodeInput, Outcome};
use crate::scenario::{Disk, Scenario};

/// How the search starts such a procedure.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Repetition {
    /// Its ordinary start suffices, because it sends nothing, or is needed, because a drift limit orders it.
    Local,
    /// The search takes a further action, and only the fault-free continuation the ordinary start.
    Sending,
}

impl Plan {
    pub(super) fn resolve_repetitions(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        let has_second_processes = (self.groups.iter())
            .any(|(_, rule)| rule.has_failovers || rule.disks.contains(&Disk::Replaced));
        for part in self.parts.values() {
            let (key, procedure) = (get_procedure_key(part), part.procedure);
            let kind = part.trigger.map(|trigger| trigger.kind);
            if !matches!(kind, Some(TriggerKind::Periodic(_) | TriggerKind::Timer(_)))
                || self.procedures[&key].start_budgets != Some(0)
            {
                continue;
            }
            let parts = self.parts.values();
            let parts = parts.filter(|part| get_procedure_key(part) == key);
            let points = Vec::from_iter(parts.flat_map(|part| part.points));
            let has_single_steps = procedure.has_only_plain_receives
                && !procedure.is_durable
                && points.iter().all(|point| point.arrival == Arrival::Starts);
            let is_ordered =
                matches!(kind, Some(TriggerKind::Timer(_))) && scenario.drift_limit.is_some();
            let repetition = match points.is_empty() {
                _ if !has_single_steps => None,
                true => Some(Repetition::Local),
                false if has_second_processes => None,
                false if is_ordered => Some(Repetition::Local),
                false => Some(Repetition::Sending),
            };
            self.unlimited_timers.insert(key, repetition);
        }
        let mut repetitions = self.unlimited_timers.values();
        if repetitions.any(|&repetition| repetition == Some(Repetition::Sending)) {
            // The report omits a budget without a name.
            self.continuation_budgets = budgets.add_budget("", 0)?;
            self.layout.default_start_budgets |= self.continuation_budgets;
        }
        Ok(())
    }

    pub(super) fn find_repetition(&self, action: &Action) -> Option<Repetition> {
        let part = action
            .part
            .filter(|_| action.kind == ActionKind::StartOnTimer)?;
        *self.unlimited_timers.get(&get_procedure_key(part))?
    }
}

fn is_unlimited(message: &[u8]) -> bool {
    matches!(
        Envelope::decode_message(message),
        Envelope::Message {
            transmission: Transmission::Unlimited,
            ..
        }
    )
}

impl SystemMachine {
    /// Keeps [`Transmission::Unlimited`] on the messages of an outcome that can repeat in `state`, unless
    /// the node has sent them before, and makes those of other outcomes ordinary ones.
    pub(super) fn resolve_unlimited_messages(
        &self,
        state: &[u8],
        input: NodeInput<'_>,
        outcomes: &mut [Outcome],
    ) {
        if self.plan.continuation_budgets == 0 {
            return;
        }
        for outcome in outcomes {
            let can_repeat = outcome.state == state && outcome.events.is_empty();
            let (mut header, body) = StateHeader::split_state(state);
            outcome.messages.retain_mut(|bytes| {
                let Envelope::Message {
                    message,
                    local_restart_count,
                    transmission: Transmission::Unlimited,
                } = Envelope::decode_message(bytes)
                else {
                    return true;
                };
                if !can_repeat {
                    *bytes = encode(&Envelope::Message {
                        message,
                        local_restart_count,
                        transmission: Transmission::First,
                    });
                } else if header.unlimited_messages.contains(&message) {
                    return false;
                } else {
                    header.unlimited_messages.push(message);
                }
                true
            });
            if can_repeat {
                header.unlimited_messages.sort_by_cached_key(encode);
                outcome.state = [&encode(&header), body].concat();
            }
            if let NodeInput::Message(message) = input
                && is_unlimited(message)
            {
                outcome.messages.push(message.to_vec());
            }
        }
    }

    /// Whether a copy of the unlimited `message`, which is ready, would do anything in `state`.
    pub(super) fn has_effect(&self, index: usize, state: &[u8], message: &[u8]) -> bool {
        let outcomes = self.run_step(index, state, NodeInput::Message(message));
        outcomes.iter().any(|outcome| {
            outcome.state != state
                || outcome.messages.len() > 1
                || !outcome.events.is_empty()
                || outcome.goals != 0
                || outcome.violation.is_some()
        })
    }

    /// Describes each timer procedure whose unlimited starts may make the states infinite.
    pub(super) fn describe_unlimited_timers(&self) -> Vec<String> {
        let timers = self.plan.unlimited_timers.iter();
        let names = timers
            .filter(|timer| timer.1.is_none())
            .map(|timer| timer.0.1);
        let describe_timer = |name| {
            format!(
                "`{name}` has unlimited starts, and each has a new instance id, because it is durable, \
                 a name waits in it, or the scenario has failovers. Bound it with \
                 `limit_starts(\"{name}\", 2)`, or let each name take at most one message and send \
                 an answer to a new name instead of a gather"
            )
        };
        names.map(describe_timer).collect()
    }
}
