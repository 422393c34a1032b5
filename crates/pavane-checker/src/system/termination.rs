//! Freedom from deadlocks and leaked frames that follows from the form of the procedures.
//!
//! A volatile frame that waits for a message is abandoned after a while, and that refuses its request. Without
//! loops, and without waits that lack a timeout, a frame therefore ends whatever the other frames do.

use std::collections::{BTreeMap, BTreeSet};

use pavane_core::{ProcedureInfo, TriggerKind};

use super::SystemMachine;
use crate::machine::BudgetMask;

/// Whether some of `procedures` can call or spawn themselves.
fn has_recursion(procedures: &BTreeMap<String, &ProcedureInfo>) -> bool {
    let mut remaining = BTreeSet::from_iter(procedures.keys().map(String::as_str));
    loop {
        let leaf = remaining.iter().copied().find(|&name| {
            let callees = procedures[name].callees.iter().map(|callee| &callee.0);
            let mut children = callees.chain(procedures[name].spawned_procedures);
            !children.any(|child| remaining.contains(child))
        });
        match leaf {
            Some(name) => remaining.remove(name),
            None => return !remaining.is_empty(),
        };
    }
}

impl SystemMachine {
    /// See [`Machine::has_bounded_waits`](crate::machine::Machine::has_bounded_waits).
    pub(super) fn are_waits_bounded(&self, cutoffs: BudgetMask) -> bool {
        let plan = &self.plan;
        let parts = || plan.parts.values();
        let procedures = parts().map(|part| (part.procedure.format_name(), part.procedure));
        let procedures = BTreeMap::from_iter(procedures);
        let mut triggers = parts().filter_map(|part| Some(part.trigger?.kind));
        // A replicated role answers only with a majority, and a condition can start instances for ever.
        if plan.groups.iter().any(|(kind, rule)| {
            super::faults::is_replicated(kind) || rule.failure_budgets.is_some()
        }) || plan.procedures.values().any(|rule| rule.can_be_durable)
            || triggers.any(|kind| matches!(kind, TriggerKind::Condition(_)))
            || procedures.values().any(|info| !info.has_only_bounded_waits)
        {
            return false;
        }
        // Each instance and each call has a new id, so the finite search has seen the end of every
        // recursion. That covers the continuation only if the search has cut off none of its steps.
        let restart_budgets = plan
            .groups
            .iter()
            .fold(0, |mask, group| mask | group.1.budgets);
        !has_recursion(&procedures)
            || cutoffs & !restart_budgets == 0 && procedures.values().all(|info| !info.is_recurring)
    }
}
