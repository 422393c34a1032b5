//! The actions, views and frames of one process of a node.

use std::sync::atomic::Ordering;

use super::encoding::StateHeader;
use super::plan::get_procedure_key;
use super::repetition::Repetition;
use super::steps::NodeAction;
use super::{SystemMachine, describe, get_gather_key, timing};
use crate::machine::{ActionInfo, ActionKind, StateInfo};
use crate::scenario::{Disk, Goal};
use crate::violation::{Violation, ViolationKind};

pub(super) fn describe_frame(status: &pavane_core::FrameStatus<'_>) -> String {
    let (part, site) = (
        status.part,
        status.frame.map_or(0, |frame| frame.get_site()),
    );
    let location = describe::locate_site(part.procedure, site);
    format!("{}.{} at {location}", part.procedure.name, part.name)
}

impl SystemMachine {
    /// Runs the user code that a node evaluates between steps. `node` has just listed its actions.
    pub(super) fn verify_conditions_and_gauges(
        &self,
        index: usize,
        node: &mut pavane_core::CheckedNode,
    ) -> Option<Violation> {
        let violation =
            timing::find_timing_dependence(node, |reads| self.record_reads(index, reads));
        // A status request calls this in any state, so its panic would end the node.
        node.get_status().list_gauges();
        violation
    }

    /// Whether `frame` is a leak if it remains at node `index`.
    pub(super) fn must_end(&self, index: usize, frame: &pavane_core::FrameStatus<'_>) -> bool {
        if self.scenario.is_collector_probe {
            return self.is_passive_initiator(index, frame);
        }
        let must_end = self.plan.must_end(frame);
        if !must_end && frame.is_passive && frame.has_permit {
            self.has_exempt_permit.store(true, Ordering::Relaxed);
        }
        must_end
    }

    /// Describes `state` without its deposed leader.
    pub(super) fn inspect_node(&self, index: usize, state: &[u8]) -> StateInfo {
        self.read_segments(index, state, |header, node, lengths| {
            node.set_timing(Default::default());
            let actions = self.list_actions(index, &header, node);
            let has_hints = node.get_timing_reads().combination_count > 0;
            self.record_state_keys(index, state, lengths, &actions, node);
            let timing_violation = self.verify_conditions_and_gauges(index, node);
            let mut infos = Vec::from_iter(
                actions
                    .iter()
                    .map(|action| self.inspect_action(index, &header, action)),
            );
            if has_hints {
                let pairs = infos
                    .iter_mut()
                    .zip(timing::find_hinted_actions(node, &actions));
                pairs
                    .filter(|pair| pair.1)
                    .for_each(|(info, _)| info.kind = ActionKind::Hinted);
            }
            let view = self.create_view(index, &header, node);
            let scenario = &self.scenario;
            let is_reached = |goal: &Goal| matches!(goal, Goal::Node(holds) if holds(&view));
            let goals = scenario
                .goals
                .iter()
                .enumerate()
                .filter(|(_, goal)| is_reached(&goal.1));
            let failed = scenario
                .node_invariants
                .iter()
                .find(|invariant| !(invariant.holds)(&view));
            let frames = node
                .list_frames()
                .filter(|frame| self.must_end(index, frame));
            StateInfo {
                actions: infos,
                views: scenario
                    .view_checks
                    .iter()
                    .map(|check| (check.get_view)(&view))
                    .collect(),
                goals: goals.fold(0, |mask, (goal, _)| mask | 1 << goal),
                violation: failed
                    .map(|failed| Violation::new(ViolationKind::Invariant, &failed.name))
                    .or(timing_violation),
                pending_request_count: if scenario.is_collector_probe {
                    0
                } else {
                    header.pending_requests.len()
                },
                frames: frames.map(|status| describe_frame(&status)).collect(),
            }
        })
    }

    fn inspect_action(&self, node: usize, header: &StateHeader, action: &NodeAction) -> ActionInfo {
        use pavane_core::ActionKind as Core;
        let restarts = &self.plan.get_group(node).1;
        let create = |kind, budgets| ActionInfo {
            kind,
            budgets,
            gather: None,
        };
        let action = match action {
            NodeAction::Restart(Disk::Old) => {
                return create(ActionKind::Backup, restarts.budgets);
            }
            NodeAction::Restart(_) | NodeAction::RestartFromSetup(_) => {
                return create(ActionKind::Restart, restarts.budgets);
            }
            NodeAction::RepeatedStart(_) => return create(ActionKind::Hinted, 0),
            NodeAction::Fail(budgets) => return create(ActionKind::Restart, *budgets),
            NodeAction::Stop => return create(ActionKind::Internal, 0),
            NodeAction::Core(action) if action.kind == Core::Collect => {
                return create(ActionKind::Collect, self.plan.collection_budgets);
            }
            NodeAction::Core(action) => action,
        };
        let Some(part) = action.part else {
            return create(
                ActionKind::Timeout,
                self.plan.duplicate_budgets.unwrap_or(0),
            );
        };
        let rule = &self.plan.procedures[&get_procedure_key(part)];
        let start_budgets = match self.plan.find_repetition(action) {
            Some(Repetition::Sending) => Some(self.plan.continuation_budgets),
            _ => rule.start_budgets,
        };
        let is_watching =
            (action.frame).is_some_and(|frame| header.history.watching_frames.contains(&frame));
        let is_expired = action.get_timeout_slot() == Some(pavane_core::STATEMENT_SLOT)
            && (action.frame).is_some_and(|frame| header.history.expired_frames.contains(&frame));
        let info = match (action.kind, start_budgets) {
            (Core::Timeout, _) if is_expired => create(ActionKind::Timeout, 0),
            (Core::StartOnCondition | Core::StartOnTimer, Some(budgets)) => create(
                ActionKind::Start {
                    is_fair: rule.is_fair,
                },
                budgets,
            ),
            (Core::Timeout, _) if is_watching && !rule.has_timeout_limit => {
                create(ActionKind::Timeout, self.plan.leader_change_budgets)
            }
            (Core::Timeout, _) => create(ActionKind::Timeout, rule.timeout_budgets),
            // An earlier timer can block it, so a state with a sleep must count as quiescent.
            (Core::Sleep, _) if self.plan.layout.has_clock => create(ActionKind::Timeout, 0),
            // Only a continuation shows what expires while it lasts.
            (Core::Sleep, _) if self.plan.layout.requires_progress => {
                create(ActionKind::Timeout, 0)
            }
            (Core::Abandon, _) => create(ActionKind::Abandon, self.plan.abandon_budgets),
            _ => create(ActionKind::Internal, 0),
        };
        ActionInfo {
            gather: action.frame.map(get_gather_key),
            ..info
        }
    }
}
