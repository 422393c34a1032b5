//! Nodes that die, or are cut off, for good.
//!
//! Such a node has no step and receives nothing. No other node can tell it from one that is cut off,
//! and what the latter does by itself is an execution in which its messages are late.

use pavane_core::CheckedNode;

use super::SystemMachine;
use super::encoding::StateHeader;
use super::failover::Leadership;
use super::plan::{BudgetTable, Plan};
use crate::machine::{StateInfo, ViewPropertyKind};
use crate::scenario::Scenario;

/// Whether a property of this `kind` sees the last view of a failed node. It may count the views, as
/// in "a majority stores the entry". Any pair with that view also occurs without the failure.
fn keeps_view(kind: ViewPropertyKind) -> bool {
    matches!(kind, ViewPropertyKind::Global | ViewPropertyKind::Goal(_))
}

pub(super) fn has_failed(state: &[u8]) -> bool {
    StateHeader::split_state(state).0.leadership == Leadership::Failed
}

impl Plan {
    pub(super) fn resolve_permanent_failures(
        &mut self,
        scenario: &Scenario,
        budgets: &mut BudgetTable,
    ) -> Result<(), String> {
        for (kind_name, &count) in &scenario.limits.permanent_failures {
            self.list_target_nodes(&kind_name.as_str().into())?;
            if scenario.unreplicated_kinds.contains(kind_name) {
                return Err(format!(
                    "`allow_permanent_failures` names `{kind_name}`, whose nodes stand for whole groups under `run_unreplicated`; run that kind with its log"
                ));
            }
            for request in scenario.clients.iter().flat_map(|client| &client.requests) {
                if request.target.kind_name == *kind_name
                    && self.list_target_nodes(&request.target)?.len() <= count
                    && !self.may_refuse(request)
                {
                    let name = request.name;
                    return Err(format!(
                        "`allow_permanent_failures({kind_name:?}, {count})` lets all nodes of the target of `{name}` fail, \
                         so that request cannot make progress; give it more nodes, or call `allow_refusals({name:?})`"
                    ));
                }
            }
            let mask = budgets.add_budget(format!("permanent failures of {kind_name}"), count)?;
            for group in self
                .groups
                .iter_mut()
                .filter(|group| group.0.name == kind_name)
            {
                group.1.failure_budgets = (count > 0).then_some(mask);
            }
        }
        Ok(())
    }
}

impl SystemMachine {
    /// Returns the header of `node` after its failure. All failed nodes have one state, unless a property sees it.
    /// The processes that it has replaced run on other machines, so they may fail too, or keep running.
    pub(super) fn fail_node(&self, node: &mut CheckedNode, header: StateHeader) -> StateHeader {
        let (mut old_processes, mut history) = (header.old_processes, header.history);
        history.watching_frames.clear();
        history.expired_frames.clear();
        if !old_processes.is_empty() && node.take_choice(2) == 0 {
            old_processes.clear();
        }
        if !self
            .scenario
            .view_checks
            .iter()
            .any(|check| keeps_view(check.kind))
        {
            node.decode_disk(None)
                .expect("a node decodes an empty disk");
        }
        StateHeader {
            leadership: Leadership::Failed,
            old_processes,
            history,
            ..StateHeader::default()
        }
    }

    pub(super) fn inspect_failed_node(&self, index: usize, state: &[u8]) -> StateInfo {
        self.read_node(index, state, |header, node| {
            let (view, checks) = (
                self.create_view(index, &header, node),
                self.scenario.view_checks.iter(),
            );
            let views = checks.map(|check| {
                keeps_view(check.kind)
                    .then(|| (check.get_view)(&view))
                    .flatten()
            });
            StateInfo {
                views: views.collect(),
                ..StateInfo::default()
            }
        })
    }
}
