//! Reductions that make the ids of instances depend less on the order of steps.
//!
//! Nodes compare ids and nonces only for equality, so any assignment without repeats has the same executions.
//! `journal/reduction-arguments.md` has the arguments.

use pavane_core::CheckedNode;
use serde::{Deserialize, Serialize};

use super::SystemMachine;
use super::defects::has_defect;
use super::encoding::ClientRequest;
use crate::scenario::Disk;
use crate::search::Reductions;

/// The fields of [`Reductions`] that change the states of a machine, and so its traces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdReductions {
    /// See [`Reductions::request_ids`].
    pub request_ids: bool,
    /// See [`Reductions::unused_nonces`].
    pub unused_nonces: bool,
}

impl IdReductions {
    pub(crate) fn new(reductions: Reductions) -> Self {
        Self {
            request_ids: reductions.request_ids,
            unused_nonces: reductions.unused_nonces,
        }
    }
}

impl SystemMachine {
    /// Lists the names of those that apply to some node.
    pub(crate) fn list_id_reductions(&self) -> impl Iterator<Item = &'static str> {
        let keeps_nonces =
            (0..self.plan.layout.nodes.len()).any(|index| self.can_keep_nonce(index));
        let names = [
            self.has_request_ids().then_some("request-ids"),
            keeps_nonces.then_some("unused-nonces"),
        ];
        names.into_iter().flatten()
    }

    /// The collector, which only a node with channels has, compares the numbers of instances by their order.
    pub(super) fn has_request_ids(&self) -> bool {
        self.scenario.id_reductions.request_ids && self.plan.duplicate_budgets.is_none()
    }

    /// Passes `request` to `node`, in whose requests it has `index`. Its instance gets the position of `request`
    /// among those of its procedure. Each starts at most once. A retry can start more often, and is counted after them.
    pub(super) fn start_numbered_instance(
        &self,
        node: &mut CheckedNode,
        index: usize,
        request: &ClientRequest,
    ) {
        let own = self.get_request(request);
        let send = |node: &mut CheckedNode| {
            node.handle_request(request.get_token(), index, &request.payload)
        };
        if !self.has_request_ids() || self.plan.spawned_names.contains(own.name) {
            return send(node);
        }
        // The requests of the setup, whose client is the last, come first.
        let (setup, clients) = self.clients.split_last().expect("the setup is a client");
        let mut peers =
            (setup.iter().chain(clients.iter().flatten())).filter(|other| other.name == own.name);
        if request.request_index & ClientRequest::RETRY_BIT != 0 {
            let next_number = node.replace_instance_number(index, 0);
            node.replace_instance_number(index, next_number.max(peers.count() as u64));
            return send(node);
        }
        let number = peers.position(|other| std::ptr::eq(other, own));
        let mut number = number.expect("the request belongs to a client");
        if has_defect!(self, ReusedRequestIds) && node.list_frames().next().is_none() {
            number = 0;
        }
        let next_number = node.replace_instance_number(index, number as u64);
        send(node);
        node.replace_instance_number(index, next_number);
    }

    /// Whether the count of restarts of node `index` determines only its nonce and its messages to itself.
    pub(super) fn can_keep_nonce(&self, index: usize) -> bool {
        let (scenario, plan) = (&self.scenario, &self.plan);
        let (kind, rule) = plan.get_group(index);
        scenario.id_reductions.unused_nonces
            && !rule.disks.is_empty()
            && (rule.disks.iter()).all(|disk| matches!(disk, Disk::Intact | Disk::Empty))
            && rule.per_node_limit == usize::MAX
            && !super::faults::is_replicated(kind)
            && !scenario.recovery_mappings.contains_key(kind.name)
            && scenario.variant_index == 0
            // The sequence numbers of channels and the ids of repeated starts contain the nonce.
            && plan.duplicate_budgets.is_none()
            && plan.unlimited_timers.is_empty()
            && !plan.layout.has_clock
    }
}
