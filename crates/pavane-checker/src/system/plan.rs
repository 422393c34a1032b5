//! Resolves the names of a scenario against the code, and numbers its nodes and budgets.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pavane_core::{
    Family, FrameStatus, Membership, NodeKind, PartId, PartInfo, RequestInfo, System, TriggerKind,
};

use super::ancestry::MemberIndex;
use super::describe::get_site_id;
use super::repetition::Repetition;
use crate::machine::{Budget, BudgetMask, COUNTED_BUDGET_LIMIT, Layout, NodeLayout, ViewProperty};
use crate::scenario::{Disk, EncodedRequest, Scenario, SetupStep, Target};

const DEFAULT_PROGRESS_DEADLINE: std::time::Duration = std::time::Duration::from_mins(10);

/// The protocol and the name of a procedure.
pub(super) type ProcedureKey = (&'static str, &'static str);

/// What a scenario says about one procedure.
#[derive(Clone, Default)]
pub(super) struct ProcedureRule {
    /// `None` for a condition procedure without a limit, whose start is mandatory.
    pub start_budgets: Option<BudgetMask>,
    pub timeout_budgets: BudgetMask,
    /// Whether `limit_timeouts_in` names it.
    pub has_timeout_limit: bool,
    /// The procedures whose enabled start prevents a start of this one on the same node.
    pub earlier_timers: Vec<ProcedureKey>,
    pub is_fair: bool,
    /// Whether no continuation starts it.
    pub is_omitted: bool,
    pub may_wait: bool,
    pub may_refuse: bool,
    /// The id of each `within` or `scope` that can call it, and whose interruption can leave its names waiting.
    pub calling_regions: BTreeSet<u64>,
    /// Whether it is declared durable, or is so by a `key` or through a caller.
    pub can_be_durable: bool,
    /// Whether some call of it has a `key`.
    pub is_keyed: bool,
}

/// How the nodes of one kind restart.
#[derive(Clone, Default)]
pub(super) struct RestartRule {
    pub disks: Vec<Disk>,
    pub budgets: BudgetMask,
    pub per_node_limit: usize,
    /// The most restarts of one node, under either form of limit.
    pub limit: usize,
    /// Whether the node runs a replicated role without its log, so that a restart deposes a leader.
    pub has_failovers: bool,
    /// The budgets of a permanent failure, if the node can have one.
    pub failure_budgets: Option<BudgetMask>,
}

impl RestartRule {
    /// Whether a node can fail for good, or restart with a disk that is not intact.
    pub fn can_lose_disk(&self) -> bool {
        self.failure_budgets.is_some()
            || (self.disks.iter()).any(|disk| !matches!(disk, Disk::Intact | Disk::Proven))
    }
}

/// A scenario with every name resolved.
pub(super) struct Plan {
    pub layout: Layout,
    pub membership: std::sync::Arc<Membership>,
    /// The code and the restart rule of each group.
    pub groups: Vec<(NodeKind, RestartRule)>,
    pub parts: BTreeMap<PartId, &'static PartInfo>,
    pub procedures: BTreeMap<ProcedureKey, ProcedureRule>,
    /// The procedures of which a `spawn` or a call with a `key` starts instances, without their protocols.
    pub spawned_names: BTreeSet<&'static str>,
    /// The timer procedures with unlimited starts, and the reduction that applies to each.
    pub unlimited_timers: BTreeMap<ProcedureKey, Option<Repetition>>,
    /// The budget of 0 of the ordinary starts under [`Repetition::Sending`], if there are any.
    pub continuation_budgets: BudgetMask,
    pub abandon_budgets: BudgetMask,
    /// The default budget of the timeouts that a change of leader expires, if the scenario has it.
    pub leader_change_budgets: BudgetMask,
    /// Whether the notices of new leaders can have effects that the default budgets lack.
    pub needs_leader_notices: bool,
    /// For each group, the nodes that its new leader notifies. It is empty in a search without notices.
    pub group_clients: Vec<Vec<usize>>,
    /// Whether such a notice retransmits the durable messages to its group, without a budget.
    pub has_leader_retransmissions: bool,
    pub collection_budgets: BudgetMask,
    /// `None` if the network delivers each durable message once, so that nodes need no channels.
    pub duplicate_budgets: Option<BudgetMask>,
    pub loss_budgets: Option<BudgetMask>,
    /// Whether a connection can break, also that of a client.
    pub has_losses: bool,
    pub has_old_disks: bool,
    pub has_disk_faults: bool,
    /// Whether a state holds the durations of its armed timers.
    pub has_durations: bool,
    /// Whether the view of a node also holds those of its replaced processes.
    pub has_process_views: bool,
}

pub(super) fn get_procedure_key(part: &PartInfo) -> ProcedureKey {
    (part.procedure.protocol, part.procedure.name)
}

/// Hands out budget indices: from the start for positive limits, and after those for zero.
#[derive(Default)]
pub(super) struct BudgetTable {
    counted: Vec<Budget>,
    zero: Vec<Budget>,
    /// The budget that the timers beyond [`MAX_DEFAULT_TIMER_BUDGET_COUNT`] share, or 0.
    shared_timer_mask: BudgetMask,
}

/// The remaining indices of limit 0 are for timeouts and faults.
const MAX_DEFAULT_TIMER_BUDGET_COUNT: usize = 36;

impl BudgetTable {
    pub fn add_budget(
        &mut self,
        name: impl Into<String>,
        limit: usize,
    ) -> Result<BudgetMask, String> {
        let Some(limit) = u16::try_from(limit).ok().filter(|&limit| limit < u16::MAX) else {
            return Ok(0);
        };
        let (list, range) = match limit {
            0 => (&mut self.zero, COUNTED_BUDGET_LIMIT..64),
            _ => (&mut self.counted, 0..COUNTED_BUDGET_LIMIT),
        };
        if list.len() == range.len() {
            return Err(format!(
                "more than {} budgets are of the same class as limit {limit}{}",
                range.len(),
                match limit {
                    0 => "",
                    _ => "; each timer has one, unless `limit_other_starts` combines them",
                }
            ));
        }
        list.push(Budget {
            name: name.into(),
            limit,
        });
        Ok(1 << (range.start + list.len() - 1))
    }

    /// Returns the budget of a timer that the scenario omits without its name. A shared one differs only in the report.
    pub fn add_omitted_timer_budget(&mut self, procedure_name: &str) -> Result<BudgetMask, String> {
        if self.zero.len() < MAX_DEFAULT_TIMER_BUDGET_COUNT {
            return self.add_budget(format!("starts of {procedure_name}"), 0);
        }
        if self.shared_timer_mask == 0 {
            self.shared_timer_mask = self.add_budget("starts of other timers", 0)?;
        }
        Ok(self.shared_timer_mask)
    }

    /// Returns the budgets by index. Unused indices have an empty name.
    fn into_budgets(mut self) -> Vec<Budget> {
        self.counted.resize(
            COUNTED_BUDGET_LIMIT,
            Budget {
                name: String::new(),
                limit: 0,
            },
        );
        [self.counted, self.zero].concat()
    }
}

fn apply_group_changes(membership: Membership, scenario: &Scenario) -> Result<Membership, String> {
    let mut changes = BTreeMap::new();
    for ((kind_name, number), change) in &scenario.group_changes {
        let groups = membership.list_groups().iter().enumerate();
        let (index, _) = (groups
            .filter(|(_, group)| group.kind.name == kind_name)
            .nth(*number))
        .ok_or_else(|| format!("`set_group_change` needs a group {number} of `{kind_name}`"))?;
        changes.insert(index, *change);
    }
    Ok(membership.with_changes(|index| changes.get(&index).copied().unwrap_or_default()))
}

impl Plan {
    /// `scenario` has one size for each group.
    pub fn new(system: &System, scenario: &Scenario) -> Result<Self, String> {
        system.validate_parameters(&scenario.parameters)?;
        if let Some(limit) = scenario.drift_limit
            && !(0.0..=0.5).contains(&limit.rate_error)
        {
            return Err(format!(
                "`limit_clock_drift` has a rate_error of {}, expected 0 to 0.5",
                limit.rate_error
            ));
        }
        if scenario.goals.len() > 64 {
            return Err(format!(
                "{} `sometimes` properties, expected at most 64",
                scenario.goals.len()
            ));
        }
        let declared = scenario.groups.iter();
        let groups: Vec<_> = declared
            .flat_map(|g| vec![(&g.kind, g.sizes[0]); g.group_count])
            .collect();
        if groups.is_empty() || groups.iter().any(|group| group.1 == 0) {
            return Err("expected at least one group, and at least one node in each".to_owned());
        }
        let sizes: Vec<_> = groups
            .iter()
            .map(|(kind, size)| (kind.name, *size))
            .collect();
        let membership = match scenario.unreplicated_kinds.is_empty() {
            true => Membership::new(system, &sizes)?,
            false => Membership::without_replication(system, &sizes)?,
        };
        let membership = apply_group_changes(membership, scenario)?;
        let parts = groups.iter().flat_map(|group| group.0.list_parts());
        let mut plan = Self {
            layout: Layout::default(),
            membership: membership.into(),
            parts: parts.map(|part| (part.get_wire_id(), part)).collect(),
            groups: groups
                .iter()
                .map(|group| (group.0.clone(), RestartRule::default()))
                .collect(),
            procedures: BTreeMap::new(),
            spawned_names: BTreeSet::new(),
            unlimited_timers: BTreeMap::new(),
            continuation_budgets: 0,
            abandon_budgets: 0,
            leader_change_budgets: 0,
            needs_leader_notices: false,
            group_clients: Vec::new(),
            has_leader_retransmissions: false,
            collection_budgets: 0,
            has_losses: false,
            duplicate_budgets: None,
            loss_budgets: None,
            has_old_disks: false,
            has_disk_faults: false,
            has_durations: false,
            has_process_views: false,
        };
        let durable_names = system.list_durable_procedures();
        let create_rule = |part: &&PartInfo| {
            let rule = ProcedureRule {
                can_be_durable: durable_names.contains(&part.procedure.format_name()),
                is_fair: scenario.are_all_procedures_fair,
                ..ProcedureRule::default()
            };
            (get_procedure_key(part), rule)
        };
        plan.procedures = plan.parts.values().map(create_rule).collect();
        for procedure in plan.parts.values().map(|part| part.procedure) {
            let keyed = procedure
                .callees
                .iter()
                .filter_map(|&(name, is_keyed)| is_keyed.then_some(name));
            for name in keyed.clone() {
                let parts = plan
                    .parts
                    .values()
                    .filter(|part| part.procedure.format_name() == name);
                for key in parts.map(|part| get_procedure_key(part)) {
                    plan.procedures.entry(key).or_default().is_keyed = true;
                }
            }
            let names = keyed.chain(procedure.spawned_procedures.iter().copied());
            (plan.spawned_names).extend(names.filter_map(|name| name.rsplit("::").next()));
        }
        plan.mark_interruptible_procedures();
        plan.validate_names(scenario)?;
        let mut budgets = BudgetTable::default();
        plan.resolve_procedures(scenario, &mut budgets)?;
        plan.resolve_faults(scenario, &mut budgets)?;
        plan.resolve_repetitions(scenario, &mut budgets)?;
        let create_property = |check: &crate::scenario::ViewCheck| ViewProperty {
            name: check.name.clone(),
            kind: check.kind,
        };
        plan.layout = Layout {
            nodes: plan.list_nodes(scenario),
            budgets: budgets.into_budgets(),
            goals: scenario.goals.iter().map(|goal| goal.0.clone()).collect(),
            view_properties: scenario.view_checks.iter().map(create_property).collect(),
            checks_quiescence: !scenario.allows_deadlock || scenario.fair_procedures.is_some(),
            requires_progress: scenario.fair_procedures.is_some(),
            progress_deadline: scenario.fair_procedures.as_ref().map(|_| {
                scenario
                    .progress_deadline
                    .unwrap_or(DEFAULT_PROGRESS_DEADLINE)
            }),
            tracks_interruptions: false,
            has_clock: scenario.drift_limit.is_some(),
            default_start_budgets: plan.layout.default_start_budgets,
        };
        if let Some(limit) = scenario.budget_limit {
            (plan.layout.budgets.iter_mut())
                .for_each(|budget| budget.limit = budget.limit.min(limit));
            for (_, rule) in plan
                .groups
                .iter_mut()
                .filter(|group| group.1.per_node_limit < usize::MAX)
            {
                rule.per_node_limit = rule.per_node_limit.min(limit.into());
            }
        }
        plan.layout.tracks_interruptions = plan.layout.checks_quiescence
            && !scenario.is_collector_probe
            && plan.parts.values().any(|part| {
                let rule = &plan.procedures[&get_procedure_key(part)];
                rule.can_be_durable
                    && !(rule.calling_regions.is_empty() && part.procedure.regions.is_empty())
            });
        plan.has_durations = plan.layout.checks_quiescence && !scenario.omits_durations;
        plan.has_process_views =
            (plan.groups.iter()).any(|(_, rule)| rule.disks.contains(&Disk::Replaced));
        Ok(plan)
    }

    /// Resolves `name` or `Protocol.name`.
    pub fn find_procedure(&self, name: &str) -> Result<ProcedureKey, String> {
        let is_named = |key: &&ProcedureKey| key.1 == name || name.split_once('.') == Some(**key);
        let format_key = |key: &ProcedureKey| format!("{}.{}", key.0, key.1);
        match Vec::from_iter(self.procedures.keys().filter(is_named))[..] {
            [key] => Ok(*key),
            ref matches => {
                let problem = if matches.is_empty() {
                    "unknown"
                } else {
                    "ambiguous"
                };
                let candidates = self
                    .procedures
                    .keys()
                    .filter(|key| matches.is_empty() || is_named(key));
                let names = Vec::from_iter(candidates.map(format_key)).join(", ");
                Err(format!(
                    "{problem} procedure `{name}`; expected one of: {names}"
                ))
            }
        }
    }

    /// Lists the nodes of `target`, at least one.
    pub fn list_target_nodes(&self, target: &Target) -> Result<Vec<usize>, String> {
        let groups = self.membership.list_groups().iter();
        let groups = groups
            .filter(|group| group.kind.name == target.kind_name)
            .enumerate();
        let groups = groups.filter(|(index, _)| target.group.is_none_or(|group| group == *index));
        let nodes = groups
            .flat_map(|(_, group)| group.nodes.clone())
            .enumerate();
        let nodes = nodes.filter(|(index, _)| target.node.is_none_or(|node| node == *index));
        let nodes: Vec<usize> = nodes.map(|(_, node)| node).collect();
        if nodes.is_empty() {
            return Err(format!("the scenario has no node for {target:?}"));
        }
        Ok(nodes)
    }

    pub fn get_group(&self, node: usize) -> &(NodeKind, RestartRule) {
        &self.groups[self.layout.nodes[node].group]
    }

    pub fn get_group_nodes(&self, group: usize) -> Range<usize> {
        self.membership.list_groups()[group].nodes.clone()
    }

    /// Returns the member of the unreplicated roles of `node`, and that of a replicated role, whose frames move within its group.
    pub fn list_member_indices(&self, node: usize) -> [MemberIndex; 2] {
        [
            MemberIndex::Node(node),
            MemberIndex::Group(self.membership.get_group_index(node)),
        ]
    }

    /// Lists the nodes of which one takes a message for `member`.
    pub fn list_member_nodes(&self, member: pavane_core::Member) -> Vec<usize> {
        match member.get_group_index() {
            Some(group) => self.get_group_nodes(group).collect(),
            None => Vec::from_iter(member.get_node_index()),
        }
    }

    /// Returns the procedure that serves `request` at the nodes of its target.
    pub fn find_request_procedure(&self, request: &EncodedRequest) -> Result<ProcedureKey, String> {
        let node = self.list_target_nodes(&request.target)?[0];
        let kind = &self.groups[self.membership.get_group_index(node)].0;
        let identify_request = |info: RequestInfo| (info.name, (info.get_fingerprint)());
        let expected = identify_request(request.info);
        let is_expected = |part: &&PartInfo| {
            (part.trigger).is_some_and(
                |t| matches!(t.kind, TriggerKind::Request(info) if identify_request(info) == expected),
            )
        };
        if let Some(part) = kind.list_parts().find(is_expected) {
            return Ok(get_procedure_key(part));
        }
        Err(format!(
            "nodes of kind `{}` do not serve the request `{}` of type `{}`",
            kind.name, request.name, request.type_name
        ))
    }

    /// Whether `allow_refusals` names the procedure of `request`.
    pub fn may_refuse(&self, request: &EncodedRequest) -> bool {
        let mut rules = self.procedures.iter();
        rules.any(|(&key, rule)| {
            rule.may_refuse
                && key.1 == request.name
                && self.find_request_procedure(request) == Ok(key)
        })
    }

    fn mark_interruptible_procedures(&mut self) {
        let procedures = BTreeMap::from_iter(
            (self.parts.values()).map(|part| (part.procedure.format_name(), *part)),
        );
        let mut calls = Vec::new();
        for part in procedures.values() {
            for (region, index) in part.procedure.regions.iter().zip(0..) {
                let id = get_site_id(part.procedure, index);
                calls.extend(region.callees.iter().map(|&name| (name, id)));
            }
        }
        while let Some((name, id)) = calls.pop() {
            if let Some(part) = procedures.get(name)
                && let Some(rule) = self.procedures.get_mut(&get_procedure_key(part))
                && rule.calling_regions.insert(id)
            {
                let callees = part.procedure.callees.iter();
                calls.extend(
                    callees.filter_map(|&(name, is_keyed)| (!is_keyed).then_some((name, id))),
                );
            }
        }
    }

    /// Whether `status` is a leak if it remains at quiescence, in any execution.
    pub fn must_end(&self, status: &FrameStatus<'_>) -> bool {
        let is_garbage = status.is_passive && status.frame.is_none();
        !self.procedures[&get_procedure_key(status.part)].may_wait
            && !is_garbage
            && !self.is_inside_region(status)
    }

    /// Whether the interruption of a region could explain that `status` remains. The node collects every passive
    /// frame, but one that no interruption explains is a durable instance that did not finish.
    pub fn is_inside_region(&self, status: &FrameStatus<'_>) -> bool {
        let rule = &self.procedures[&get_procedure_key(status.part)];
        let can_remain = status.is_passive && !rule.may_wait && !status.id.is_root(status.part.id);
        status.frame.filter(|_| can_remain).is_some_and(|frame| {
            let mut regions = status.part.procedure.regions.iter();
            !rule.calling_regions.is_empty()
                || regions.any(|region| region.sites.contains(&frame.get_site()))
        })
    }

    fn validate_names(&self, scenario: &Scenario) -> Result<(), String> {
        for name in &scenario.deferred_invariants {
            let node_names = scenario.node_invariants.iter().map(|check| &check.name);
            let mut names = node_names.chain(scenario.view_checks.iter().map(|check| &check.name));
            if !names.any(|other| other == name) {
                return Err(format!(
                    "`defer_invariant` names the unknown invariant `{name}`"
                ));
            }
        }
        for name in &scenario.unreplicated_kinds {
            self.list_target_nodes(&name.as_str().into())?;
        }
        for group in self.membership.list_groups() {
            let is_listed = scenario
                .unreplicated_kinds
                .iter()
                .any(|name| name == group.kind.name);
            if !self.membership.is_replication_enabled() && group.kind.is_replicated() && !is_listed
            {
                let name = group.kind.name;
                return Err(format!(
                    "`run_unreplicated` must name every replicated kind, also `{name}`"
                ));
            }
            let (name, size) = (group.kind.name, group.nodes.len());
            if is_listed && group.kind.is_replicated() && size > 1 {
                return Err(format!(
                    "`{name}` has a group of {size} nodes, but under `run_unreplicated` each node stands for a whole \
                     group; use the size 1, or `add_groups(nodes::{name}(), {size}, 1)` for {size} groups"
                ));
            }
        }
        if !self.membership.is_replication_enabled() {
            self.verify_omitted_roles(scenario)?;
        }
        for client in &scenario.clients {
            let mut previous_name = None;
            for request in &client.requests {
                self.find_request_procedure(request)?;
                if let Some(expected) = request
                    .previous_name
                    .filter(|&name| Some(name) != previous_name)
                {
                    return Err(format!(
                        "`send_after` expects `{expected}` as the previous request"
                    ));
                }
                previous_name = Some(request.type_name);
            }
        }
        scenario.setup.iter().try_for_each(|step| match step {
            SetupStep::Start(name, target) => self
                .find_procedure(name)
                .and(self.list_target_nodes(target))
                .map(drop),
            SetupStep::Request(request) => self.find_request_procedure(request).map(drop),
            SetupStep::Exclude(name) => self.find_procedure(name).map(drop),
            SetupStep::Settle => Ok(()),
        })
    }

    pub(super) fn get_rule(&mut self, name: &str) -> Result<&mut ProcedureRule, String> {
        let key = self.find_procedure(name)?;
        Ok(self
            .procedures
            .get_mut(&key)
            .expect("the key was just found"))
    }

    fn resolve_procedures(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        let limits = &scenario.limits;
        for (name, limit) in &limits.starts {
            let key = self.find_procedure(name)?;
            let parts = self
                .parts
                .values()
                .filter(|part| get_procedure_key(part) == key);
            let mut kinds = parts.filter_map(|part| Some(part.trigger?.kind));
            if kinds.all(|kind| matches!(kind, TriggerKind::Start | TriggerKind::Request(_))) {
                return Err(format!(
                    "`limit_starts` names `{name}`, which no timer or condition starts"
                ));
            }
            let mask = budgets.add_budget(format!("starts of {name}"), *limit)?;
            self.get_rule(name)?.start_budgets = Some(mask);
        }
        self.resolve_other_starts(scenario, budgets)?;
        self.resolve_timeouts(scenario, budgets)?;
        for (earlier, later) in &limits.timer_orders {
            let earlier_key = self.find_procedure(earlier)?;
            let later_key = self.find_procedure(later)?;
            let mut predecessors = vec![earlier_key];
            while let Some(key) = predecessors.pop() {
                if key == later_key {
                    return Err(format!(
                        "`order_timers({earlier:?}, {later:?})` closes a cycle, in which no timer could start"
                    ));
                }
                predecessors.extend(&self.procedures[&key].earlier_timers);
            }
            self.get_rule(later)?.earlier_timers.push(earlier_key);
        }
        for name in scenario.fair_procedures.iter().flatten() {
            self.get_rule(name)?.is_fair = true;
        }
        for name in &limits.omitted_procedures {
            let rule = self.get_rule(name)?;
            (rule.is_omitted, rule.is_fair) = (true, false);
        }
        for name in &scenario.refusing_procedures {
            self.get_rule(name)?.may_refuse = true;
        }
        for name in &scenario.waiting_procedures {
            self.get_rule(name)?.may_wait = true;
        }
        Ok(())
    }

    /// Nodes are interchangeable within a group, or within a kind whose groups are single nodes
    /// without an id of their own, unless a role is ordered or a client tells them apart.
    fn list_nodes(&self, scenario: &Scenario) -> Vec<NodeLayout> {
        let requests = scenario.clients.iter().flat_map(|client| &client.requests);
        let list_nodes = |request: &EncodedRequest| self.list_target_nodes(&request.target);
        let targets: Vec<Vec<usize>> = requests.flat_map(list_nodes).collect();
        let payloads = scenario.clients.iter().flat_map(|client| &client.requests);
        let payloads = payloads.filter(|request| request.previous_name.is_none());
        let payloads: Vec<u8> = payloads
            .filter_map(|request| (request.build)(None))
            .flatten()
            .collect();
        let named: Vec<_> = pavane_core::find_members(&payloads)
            .map(|m| m.1.get_node_index())
            .collect();
        let is_replication_enabled = self.membership.is_replication_enabled();
        let mut classes = BTreeMap::new();
        let mut nodes = Vec::new();
        for (group_index, group) in self.membership.list_groups().iter().enumerate() {
            let local_roles = group
                .kind
                .roles
                .iter()
                .filter(|r| !(r.is_replicated && is_replication_enabled));
            let mut roles = local_roles.flat_map(|role| role.info.list_roles());
            let is_ordered = roles.any(|role| role.family == Family::Ordered);
            // The zone of the observer identifies a timer by the index of its node.
            let has_fixed_ids = scenario.drift_limit.is_some()
                // A sweep addresses the roles by their index.
                || scenario.limits.collections > Some(0);
            let has_id =
                group.nodes.len() > 1 || group.kind.is_replicated() && is_replication_enabled;
            for node in group.nodes.clone() {
                let membership: Vec<bool> = targets
                    .iter()
                    .map(|target| target.contains(&node))
                    .collect();
                let change = (group.change.is_added, group.change.presence as u8);
                let key = (
                    group.kind.name,
                    has_id.then_some(group_index),
                    membership,
                    change,
                );
                let class_count = classes.len();
                let class = *classes.entry(key).or_insert(class_count);
                let class = (!has_fixed_ids && !named.contains(&Some(node))).then_some(class);
                nodes.push(NodeLayout {
                    name: format!("{}#{node}", group.kind.name),
                    group: group_index,
                    symmetry_class: class.filter(|_| !is_ordered),
                    indexed_class: class.filter(|_| is_ordered),
                });
            }
        }
        nodes
    }
}
