//! The budgets of faults. Their defaults include what each allowed fault causes on a cluster.

use pavane_core::NodeKind;

use super::plan::{BudgetTable, Plan, RestartRule, get_procedure_key};
use crate::scenario::{Disk, Scenario};

/// Two losses defeat a message with one retry, and a multicast to two members.
const DEFAULT_LOSS_LIMIT: usize = 2;

pub(super) fn has_node_parameter(scenario: &Scenario, name: &str) -> bool {
    let mut keys = scenario.parameters.0.keys();
    keys.any(|key| key.strip_prefix("Node.").unwrap_or(key) == name)
}

pub(super) fn is_replicated(kind: &NodeKind) -> bool {
    kind.programs
        .iter()
        .any(|program| program.role.is_replicated)
}

impl Plan {
    pub(super) fn resolve_faults(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        let abandonment_limit = scenario.limits.abandonments.unwrap_or(1);
        self.abandon_budgets = budgets.add_budget("abandonments", abandonment_limit)?;
        self.resolve_restarts(scenario, budgets)?;
        if !self.membership.is_replication_enabled() {
            self.resolve_failovers(scenario, budgets)?;
        }
        self.resolve_total_restarts(scenario, budgets)?;
        self.resolve_permanent_failures(scenario, budgets)?;
        self.resolve_early_timeouts(scenario, budgets)?;
        self.resolve_losses(scenario, budgets)?;
        self.resolve_channels(scenario, budgets)
    }

    fn resolve_restarts(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        for kind_name in (scenario.recovery_mappings.keys()).chain(scenario.witness_counts.keys()) {
            self.list_target_nodes(&kind_name.as_str().into())?;
        }
        let limits = &scenario.limits;
        for restarts in limits.restarts.iter().filter(|restarts| restarts.limit > 0) {
            let (kind_name, limit, disks) = (&restarts.kind_name, restarts.limit, &restarts.disks);
            self.list_target_nodes(&kind_name.as_str().into())?;
            if disks.is_empty() {
                return Err(format!("the restarts of `{kind_name}` list no disk"));
            }
            let has_replicas = self.membership.is_replication_enabled()
                && (self.membership.list_groups().iter())
                    .filter(|group| group.kind.name == kind_name)
                    .all(|group| group.kind.is_replicated() && group.nodes.len() > 1);
            if disks.contains(&Disk::Proven) && !has_replicas {
                return Err(format!(
                    "`{kind_name}` has no `Disk::Proven`, because only one of several replicas of a role on its log has a restart proof"
                ));
            }
            let has_old_disk = disks.contains(&Disk::Old);
            let mut rule = RestartRule {
                disks: disks.clone(),
                per_node_limit: usize::MAX,
                limit,
                ..Default::default()
            };
            let name = format!("restarts of {kind_name} with disks {disks:?}");
            if restarts.is_per_node {
                rule.per_node_limit = limit;
            } else {
                rule.budgets = budgets.add_budget(name, limit)?;
            }
            self.has_old_disks |= has_old_disk;
            self.has_disk_faults |=
                (disks.iter()).any(|disk| !matches!(disk, Disk::Intact | Disk::Proven));
            for group in self
                .groups
                .iter_mut()
                .filter(|group| group.0.name == kind_name)
            {
                group.1 = rule.clone();
            }
        }
        Ok(())
    }

    /// Lists the kinds whose nodes can restart, or the others.
    fn list_kind_names(&self, can_restart: bool) -> Vec<&'static str> {
        let groups = self
            .groups
            .iter()
            .filter(|group| group.1.disks.is_empty() != can_restart);
        Vec::from_iter(std::collections::BTreeSet::from_iter(
            groups.map(|group| group.0.name),
        ))
    }

    fn resolve_total_restarts(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        let Some(limit) = scenario.limits.total_restarts else {
            return Ok(());
        };
        if limit > 0 && self.groups.iter().all(|group| group.1.disks.is_empty()) {
            return Err(format!(
                "`limit_restarts({limit})` has no effect, because no `allow_restarts` names a kind"
            ));
        }
        let kind_names = self.list_kind_names(true);
        if kind_names.is_empty() {
            return Ok(());
        }
        let mask = budgets.add_budget(
            format!("restarts of {} in total", kind_names.join(" and ")),
            limit,
        )?;
        for (_, rule) in &mut self.groups {
            rule.budgets |= mask;
        }
        Ok(())
    }

    /// Gives the unreplicated kinds without a budget of restarts one failover in total.
    fn resolve_failovers(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        let mut default_budgets = 0;
        for (kind, rule) in self
            .groups
            .iter_mut()
            .filter(|group| is_replicated(&group.0))
        {
            let mut restarts = scenario.limits.restarts.iter();
            if restarts.all(|restarts| restarts.kind_name != kind.name) {
                if default_budgets == 0 {
                    default_budgets = budgets.add_budget("failovers", 1)?;
                }
                (rule.disks, rule.budgets) = (vec![Disk::Intact], default_budgets);
                rule.per_node_limit = usize::MAX;
            }
            rule.has_failovers = rule.disks.contains(&Disk::Intact);
        }
        Ok(())
    }

    /// A change of leader expires the timeouts of the frames that wait for its group. Unless the
    /// scenario limits them, the procedures of such a group's role and the frames that watch a leader share
    /// one timeout at any time. A second search has the notices of new leaders instead, which expire them all.
    fn resolve_early_timeouts(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        let limits = &scenario.limits;
        let is_listed = |entries: &[(String, usize)], least_limit, key| {
            entries
                .iter()
                .any(|(name, limit)| *limit >= least_limit && self.find_procedure(name) == Ok(key))
        };
        let (mut keys, mut can_change_leader) = (Vec::new(), false);
        for (kind, rule) in &self.groups {
            let list_keys = |is_replicated| {
                let programs = kind
                    .programs
                    .iter()
                    .filter(move |program| program.role.is_replicated == is_replicated);
                programs
                    .flat_map(|program| &program.parts)
                    .map(|part| get_procedure_key(part))
            };
            // Any procedure of the log that starts by itself may be an election.
            if !rule.disks.is_empty()
                || rule.failure_budgets.is_some()
                || list_keys(false).any(|key| is_listed(&limits.starts, 1, key))
            {
                can_change_leader |= is_replicated(kind);
                keys.extend(
                    list_keys(true).filter(|&key| !is_listed(&limits.procedure_timeouts, 0, key)),
                );
            }
        }
        self.has_leader_retransmissions =
            limits.duplicates.is_none() && self.has_replicated_channels();
        let clients =
            Vec::from_iter((0..self.groups.len()).map(|group| self.list_group_clients(group)));
        self.needs_leader_notices = can_change_leader
            && (limits.timeouts.is_none() || self.has_leader_retransmissions)
            && clients.iter().any(|nodes| !nodes.is_empty());
        if scenario.has_leader_notices {
            self.group_clients = clients;
        } else if limits.timeouts.is_none() && can_change_leader {
            let mask = budgets.add_budget("timeouts at a change of leader", 1)?;
            self.leader_change_budgets = mask;
            for (_, rule) in self
                .procedures
                .iter_mut()
                .filter(|(key, _)| keys.contains(key))
            {
                rule.timeout_budgets = mask;
            }
        }
        Ok(())
    }

    /// A crash breaks the connections of its node, and a role past `backlog_bytes` drops messages.
    fn resolve_losses(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        let has_restarts = self.groups.iter().any(|group| !group.1.disks.is_empty());
        let stable_kinds = self.list_kind_names(false);
        if !has_restarts {
            budgets.add_budget("restarts", 0)?;
        } else if !stable_kinds.is_empty() {
            budgets.add_budget(format!("restarts of {}", stable_kinds.join(" and ")), 0)?;
        }
        let has_failures = self
            .groups
            .iter()
            .any(|group| group.1.failure_budgets.is_some());
        let has_cause =
            has_restarts || has_failures || has_node_parameter(scenario, "backlog_bytes");
        let default_limit = if has_cause { DEFAULT_LOSS_LIMIT } else { 0 };
        let limit = scenario.limits.losses.unwrap_or(default_limit);
        self.has_losses = limit > 0;
        // Only a check at quiescence distinguishes a lost message from a late one.
        if !scenario.allows_deadlock || scenario.fair_procedures.is_some() {
            let mask = budgets.add_budget("losses", limit)?;
            self.loss_budgets = self.has_losses.then_some(mask);
        }
        Ok(())
    }

    /// Whether a role that runs with its log takes part in a durable procedure with messages.
    fn has_replicated_channels(&self) -> bool {
        let programs = self.groups.iter().flat_map(|group| group.0.programs.iter());
        let parts = programs
            .filter(|program| program.role.is_replicated)
            .flat_map(|program| &program.parts);
        let has_receive = |key| {
            (self.parts.values())
                .any(|part| get_procedure_key(part) == key && !part.points.is_empty())
        };
        self.membership.is_replication_enabled()
            && parts
                .map(|part| get_procedure_key(part))
                .any(|key| self.procedures[&key].can_be_durable && has_receive(key))
    }

    /// Duplicates, flow control and the collector need the nodes' own channels of durable messages.
    fn resolve_channels(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        if !self.procedures.values().any(|rule| rule.can_be_durable) {
            return Ok(());
        }
        let limits = &scenario.limits;
        let collection_limit = limits.collections.unwrap_or(0);
        self.collection_budgets = budgets.add_budget("collections", collection_limit)?;
        let names = ["mailbox_limit", "unacknowledged_limit", "frame_limit"];
        // A change of leader discards held messages and undoes receives. Only retransmissions repair that.
        let is_replicated = self.has_replicated_channels();
        // A disk that is not intact has forgotten which messages its node has taken.
        let duplicate_limit =
            (limits.duplicates).unwrap_or((self.has_disk_faults || is_replicated).into());
        // A message that can be lost with its sender needs a retransmission whenever that sender survives.
        // `allow_duplicates(0)` excludes retransmissions, and so those losses.
        let has_final_losses = self.loss_budgets.is_some()
            && limits.duplicates.is_none()
            && self.groups.iter().any(|(_, rule)| rule.can_lose_disk());
        let has_channels = duplicate_limit > 0
            || has_final_losses
            || is_replicated
            || collection_limit > 0
            || names.iter().any(|name| has_node_parameter(scenario, name));
        let mask = budgets.add_budget("duplicates", duplicate_limit)?;
        self.duplicate_budgets = has_channels.then_some(mask);
        Ok(())
    }
}
