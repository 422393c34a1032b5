//! Tells the roles when long messages occupy a link, and delay the short ones behind them.
//!
//! Between two replicas, each part of a long message is a sign of life for both, since it can delay the
//! heartbeats for longer than their timeouts.

use pavane_core::Input;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::Server;
use crate::wire::Packet;

/// The incomplete packet that counts as a long message. Shorter ones are never in progress for long.
const MIN_PARTIAL_BYTES: usize = 32 << 10;
/// The time for which a receiver has incomplete packets before it confirms them, and between two confirmations.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);
/// The time for which a link counts as slow after such a confirmation.
const SLOW_LINK_LIFETIME: Duration = Duration::from_secs(60);
/// The queued output at which a peer counts as congested.
const CONGESTED_BYTES: usize = 1 << 20;
/// A shorter payload does not make a peer count as congested.
const MIN_CONGESTING_BYTES: usize = 4 << 10;

/// The long message from one replica that is in progress.
pub(super) struct PartialInput {
    byte_count: usize,
    confirmation_time: Duration,
}

/// The long messages between this node and the other replicas, by node index.
#[derive(Default)]
pub(super) struct LongMessages {
    partial_inputs: BTreeMap<usize, PartialInput>,
    /// When a message from or to each was last in progress for [`CONFIRMATION_INTERVAL`].
    slow_times: BTreeMap<usize, Duration>,
}

impl Server {
    /// Follows the queuing of a payload of `byte_count` bytes for the peer `node_index`.
    #[inline]
    pub(super) fn detect_congestion(&mut self, node_index: usize, byte_count: usize) {
        if byte_count >= MIN_CONGESTING_BYTES {
            self.measure_congestion(node_index);
        }
    }

    fn measure_congestion(&mut self, node_index: usize) {
        let queued_bytes = self
            .peers
            .get_queued_bytes(&mut self.connections, node_index);
        self.node.handle_input(Input::Congestion {
            node_index,
            is_congested: queued_bytes >= CONGESTED_BYTES,
        });
    }

    pub(super) fn update_congestion(&mut self) {
        for node_index in self.node.get_status().list_congested_nodes().to_vec() {
            self.measure_congestion(node_index);
        }
    }

    /// Follows a read from the peer `node_index`, which has left an incomplete packet of `byte_count` bytes.
    pub(super) fn record_partial_input(&mut self, node_index: usize, byte_count: usize) {
        if byte_count < MIN_PARTIAL_BYTES {
            self.long_messages.partial_inputs.remove(&node_index);
            return;
        } else if self.membership.get_group_index(node_index) != self.group_index {
            return;
        }
        let next_time = self.now + CONFIRMATION_INTERVAL;
        let input = self
            .long_messages
            .partial_inputs
            .entry(node_index)
            .or_insert(PartialInput {
                byte_count: 0,
                confirmation_time: next_time,
            });
        // A read may find no new bytes, and a paused sender must be suspected.
        if std::mem::replace(&mut input.byte_count, byte_count) == byte_count {
            return;
        }
        if self.now >= input.confirmation_time {
            input.confirmation_time = next_time;
            self.long_messages.slow_times.insert(node_index, self.now);
            self.send_packet(node_index, Packet::PartialDelivery, Bytes::new());
        }
        if !self.may_have_faster_link(node_index) {
            self.node.handle_input(Input::PartialInput(node_index));
        }
    }

    /// Whether the group has other peers than `node_index`, and none has recently been slow too. An election
    /// then replaces a leader whose own link is slow.
    fn may_have_faster_link(&self, node_index: usize) -> bool {
        let mut times = self.long_messages.slow_times.iter();
        self.membership.list_groups()[self.group_index].nodes.len() > 2
            && !times
                .any(|(&index, &time)| index != node_index && self.now < time + SLOW_LINK_LIFETIME)
    }

    /// Handles a [`Packet::PartialDelivery`] of the peer `node_index`.
    pub(super) fn record_partial_delivery(&mut self, node_index: usize) {
        self.long_messages.slow_times.insert(node_index, self.now);
        self.node.handle_input(Input::PartialDelivery(node_index));
    }
}
