//! The budgets of the timers and timeouts that a scenario does not name.
//!
//! They fire on a cluster without any fault, so each default is above 0 (journal/bugs/unstarted-timer-passes.md).

use std::collections::BTreeSet;

use pavane_core::TriggerKind;

use super::SystemMachine;
use super::describe::get_site_id;
use super::plan::{BudgetTable, Plan, get_procedure_key};
use crate::scenario::Scenario;

impl Plan {
    /// Follows the budgets of `limit_starts`.
    pub(super) fn resolve_other_starts(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        let (limits, mut shared_mask) = (&scenario.limits, None);
        let omitted_roles = self.list_omitted_roles();
        for part in self.parts.values() {
            let (key @ (protocol, name), trigger) = (get_procedure_key(part), part.trigger);
            let rule = self.procedures.get_mut(&key).expect("a part has a rule");
            let kind = trigger.map(|trigger| trigger.kind);
            let is_timer = matches!(kind, Some(TriggerKind::Periodic(_) | TriggerKind::Timer(_)));
            if !is_timer || rule.start_budgets.is_some() {
                continue;
            }
            // The log alone has more timers than there are budgets, and `run_unreplicated` runs none of them.
            let is_omitted = limits.untimed_protocols.contains(protocol)
                || (part.procedure.roles.iter()).any(|role| omitted_roles.contains(role));
            let mask = match (limits.other_starts, shared_mask) {
                (_, Some(mask)) => mask,
                (Some(limit @ 1..), _) => {
                    *shared_mask.insert(budgets.add_budget("starts of other timers", limit)?)
                }
                (None, _) if !is_omitted => budgets.add_budget(format!("starts of {name}"), 1)?,
                _ => budgets.add_omitted_timer_budget(name)?,
            };
            rule.start_budgets = Some(mask);
            self.layout.default_start_budgets |= mask;
        }
        Ok(())
    }

    pub(super) fn resolve_timeouts(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        let limits = &scenario.limits;
        let has_own_limits = limits.timeouts.is_none() && !limits.procedure_timeouts.is_empty();
        let name = match has_own_limits {
            true => "other timeouts",
            false => "timeouts",
        };
        let stated_limit = limits.timeouts.or(limits.other_timeouts);
        // The search with notices follows one that has this default.
        let default_limit = usize::from(!scenario.has_leader_notices);
        let total = budgets.add_budget(name, stated_limit.unwrap_or(default_limit))?;
        self.procedures
            .values_mut()
            .for_each(|rule| rule.timeout_budgets = total);
        for &protocol in (limits.untimed_protocols.iter()).filter(|_| stated_limit.is_none()) {
            let mask = budgets.add_budget(format!("other timeouts in {protocol}"), 0)?;
            let rules = (self.procedures.iter_mut()).filter(|(key, _)| key.0 == protocol);
            rules.for_each(|(_, rule)| rule.timeout_budgets = mask);
        }
        for (name, limit) in &limits.procedure_timeouts {
            let own = budgets.add_budget(format!("timeouts in {name}"), *limit)?;
            let rule = self.get_rule(name)?;
            rule.timeout_budgets = if has_own_limits { own } else { own | total };
            rule.has_timeout_limit = true;
        }
        Ok(())
    }
}

impl SystemMachine {
    /// Lists the procedures with a trigger on a running role of which no statement is among `reached_sites`.
    pub(crate) fn list_unstarted_procedures(&self, reached_sites: &[u64]) -> BTreeSet<String> {
        let (reached_sites, omitted_roles) = (
            BTreeSet::from_iter(reached_sites),
            self.plan.list_omitted_roles(),
        );
        let parts = (self.plan.parts.values()).filter(|part| part.trigger.is_some());
        let unstarted = parts.map(|part| part.procedure).filter(|procedure| {
            let mut sites =
                (0..procedure.sites.len()).map(|index| get_site_id(procedure, index as u32));
            !procedure.sites.is_empty()
                && !(procedure.roles.iter()).any(|role| omitted_roles.contains(role))
                && !sites.any(|site| reached_sites.contains(&site))
        });
        let names = unstarted.map(|procedure| match self.plan.find_procedure(procedure.name) {
            Ok(_) => procedure.name.to_owned(),
            Err(_) => format!("{}.{}", procedure.protocol, procedure.name),
        });
        names.collect()
    }
}
