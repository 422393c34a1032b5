//! The notice of a new leader, which expires each timeout that awaits its group, and repeats the
//! durable messages to it.
//!
//! A new leader sends it to every node that can address the group. It stays in flight until it
//! has one of those effects, which then spend no budget.

use pavane_core::{CheckedNode, FrameId, Member, Message, PartInfo, encode};

use super::SystemMachine;
use super::encoding::{Envelope, StateHeader};
use super::plan::{Plan, get_procedure_key};

impl Plan {
    /// Lists the nodes with a part that can send to the replicated role of `group`.
    pub(super) fn list_group_clients(&self, group: usize) -> Vec<usize> {
        let programs = self.groups[group].0.programs.iter();
        let receivers = Vec::from_iter(
            (programs.filter(|program| program.role.is_replicated))
                .flat_map(|program| &program.parts)
                .filter(|part| !part.points.is_empty()),
        );
        let can_send = |part: &PartInfo| {
            receivers.iter().any(|receiver| {
                receiver.id != part.id && get_procedure_key(receiver) == get_procedure_key(part)
            })
        };
        (0..self.groups.len())
            .filter(|&other| self.groups[other].0.list_parts().any(can_send))
            .flat_map(|other| self.get_group_nodes(other))
            .collect()
    }
}

impl SystemMachine {
    /// Returns whether a pass needs a further search, with the notices of new leaders.
    pub(crate) fn needs_leader_notices(&self) -> bool {
        self.plan.needs_leader_notices
    }

    /// Whether node `index` runs a replicated role without its log.
    pub(super) fn is_unreplicated(&self, index: usize) -> bool {
        let membership = &self.plan.membership;
        let kind = membership.list_groups()[self.plan.layout.nodes[index].group].kind;
        kind.is_replicated() && !membership.is_replication_enabled()
    }

    /// Returns the term in which node `index` runs its replicated role, with or without the log.
    pub(super) fn find_term(
        &self,
        index: usize,
        header: &StateHeader,
        node: &CheckedNode,
    ) -> Option<u64> {
        match self.is_unreplicated(index) {
            true => Some(self.compute_nonce(index, header.restart_count)),
            false => node.get_leadership(),
        }
    }

    /// Encodes the notices of node `index`, whose step has changed its term from `previous` to `term`.
    pub(super) fn list_leader_notices(
        &self,
        index: usize,
        [previous, term]: [Option<u64>; 2],
    ) -> Vec<Vec<u8>> {
        let group_index = self.plan.layout.nodes[index].group;
        // The first term has no former leader that could lose a message.
        let is_new = term > Some(1) && term != previous;
        let Some(clients) = self.plan.group_clients.get(group_index).filter(|_| is_new) else {
            return Vec::new();
        };
        let group = match self.plan.membership.is_replication_enabled() {
            true => Member::from_group(group_index),
            false => Member::from_node(index),
        };
        let encode_notice = |&client| {
            let node = Member::from_node(client);
            encode(&Envelope::LeaderChange { node, group })
        };
        clients.iter().map(encode_notice).collect()
    }

    /// Lists the durable messages that `node` repeats at a notice from `group`.
    pub(super) fn list_retransmissions(&self, node: &CheckedNode, group: Member) -> Vec<Message> {
        let messages = node.list_unacknowledged_messages().filter(|message| {
            self.plan.has_leader_retransmissions && message.header.receiver == group
        });
        messages.cloned().collect()
    }

    /// Lists the further frames of `node` whose timeouts a notice from `group` expires.
    pub(super) fn list_expiring_frames(
        &self,
        header: &StateHeader,
        node: &CheckedNode,
        group: Member,
    ) -> Vec<FrameId> {
        let frames = node.list_awaiting_frames(group).filter(|(frame, part)| {
            self.scenario.limits.timeouts.is_none()
                && !self.plan.procedures[&get_procedure_key(part)].has_timeout_limit
                && !header.history.expired_frames.contains(frame)
        });
        frames.map(|(frame, _)| frame).collect()
    }
}
