//! Whether one process of a node can receive a message.

use pavane_core::{CheckedNode, Message, Readiness as CoreReadiness};

use super::SystemMachine;
use super::encoding::{Envelope, ProcessKind, StateHeader, Transmission};
use crate::machine::Readiness;

impl SystemMachine {
    pub(super) fn execute_classification(
        &self,
        index: usize,
        state: &[u8],
        bytes: &[u8],
    ) -> Readiness {
        let StateHeader {
            restart_count,
            process_kind,
            ..
        } = StateHeader::split_state(state).0;
        let is_replaced = process_kind == ProcessKind::Replaced;
        match Envelope::decode_message(bytes) {
            Envelope::Message {
                local_restart_count: Some(count),
                ..
            } if count != restart_count => Readiness::Never,
            Envelope::Message {
                message,
                transmission: Transmission::Unlimited,
                ..
            } => {
                match self.read_node(index, state, |_, node| {
                    self.classify_core_message(node, &message)
                }) {
                    Readiness::Ready if !self.has_effect(index, state, bytes) => Readiness::Later,
                    readiness => readiness,
                }
            }
            Envelope::Message {
                message,
                transmission,
                ..
            } => self.read_node(index, state, |_, node| {
                if transmission == Transmission::Persistent && node.is_message_deferred(&message) {
                    return Readiness::Later;
                }
                self.classify_core_message(node, &message)
            }),
            Envelope::Request(request) if self.can_overtake_request(&request) => Readiness::Ready,
            // A client retries until a node accepts its request.
            Envelope::Request(request)
            | Envelope::LateRequest(request)
            | Envelope::RepeatedRequest(request) => {
                match self.can_accept_request(index, state, &request) {
                    true => Readiness::Ready,
                    false => Readiness::Later,
                }
            }
            Envelope::HostCall {
                restart_count: Some(count),
                ..
            } if count != restart_count => Readiness::Never,
            Envelope::HostCall { .. } => Readiness::Ready,
            Envelope::LeaderChange { group, .. } => self.read_node(index, state, |header, node| {
                match self.list_expiring_frames(&header, node, group).is_empty()
                    && self.list_retransmissions(node, group).is_empty()
                {
                    true => Readiness::Later,
                    false => Readiness::Ready,
                }
            }),
            Envelope::RefusedRequest(_) => Readiness::Later,
            Envelope::Restore { .. } if is_replaced => Readiness::Never,
            Envelope::Restore { .. } => {
                match (restart_count as usize) < self.plan.get_group(index).1.per_node_limit {
                    true => Readiness::Ready,
                    false => Readiness::Never,
                }
            }
        }
    }

    /// Corrects the node's classification where faults or a failover make it temporary or final.
    fn classify_core_message(&self, node: &CheckedNode, message: &Message) -> Readiness {
        let header = &message.header;
        let (is_durable, is_replicated) = (
            header.frame.is_durable(),
            header.receiver.get_group_index().is_some(),
        );
        let follows_start = |(_, point): (_, &pavane_core::PointInfo)| {
            point.arrival == pavane_core::Arrival::Follows
        };
        match node.classify_message(message) {
            CoreReadiness::Ready => Readiness::Ready,
            // An old disk, or the loss of uncommitted changes, brings a durable frame back.
            CoreReadiness::Never if is_durable && (is_replicated || self.plan.has_old_disks) => {
                Readiness::Later
            }
            CoreReadiness::Never => Readiness::Never,
            // The volatile frame has already started, and a role that does not run has no frames.
            CoreReadiness::Later
                if is_replicated
                    && !is_durable
                    && node.get_leadership().is_none()
                    && self.find_point(message).is_some_and(follows_start) =>
            {
                Readiness::Never
            }
            CoreReadiness::Later => Readiness::Later,
        }
    }
}
