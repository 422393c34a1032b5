//! Tells the roles when long messages occupy a link, and delay the short ones behind them.
//!
//! Between two replicas, each part of a long message is a sign of life for both, since it can delay the
//! heartbeats for longer than their timeouts.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::Server;
use crate::wire::Packet;

/// The incomplete packet that counts as a long message. Shorter ones are never in progress for long.
const MIN_PARTIAL_BYTES: usize = 32 << 10;
/// The time for which a receiver has incomplete packets before it confirms them, and between two confirmations.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);
/// The queued output at which a peer counts as congested.
const CONGESTED_BYTES: usize = 1 << 20;
/// A shorter payload does not make a peer count as congested.
const MIN_CONGESTING_BYTES: usize = 4 << 10;

/// The long message from one replica that is in progress.
pub(super) struct PartialInput {
    byte_count: usize,
    confirmation_time: Duration,
}

/// By node index.
pub(super) type PartialInputs = BTreeMap<usize, PartialInput>;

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
        self.node
            .set_congested(node_index, queued_bytes >= CONGESTED_BYTES);
    }

    pub(super) fn update_congestion(&mut self) {
        for node_index in self.node.list_congested_nodes().to_vec() {
            self.measure_congestion(node_index);
        }
    }

    /// Follows a read from the peer `node_index`, which has left an incomplete packet of `byte_count` bytes.
    pub(super) fn record_partial_input(&mut self, node_index: usize, byte_count: usize) {
        if byte_count < MIN_PARTIAL_BYTES {
            self.partial_inputs.remove(&node_index);
            return;
        } else if self.membership.get_group_index(node_index) != self.group_index {
            return;
        }
        let next_time = self.now + CONFIRMATION_INTERVAL;
        let input = self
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
        self.node.record_partial_input(node_index);
        if self.now >= input.confirmation_time {
            input.confirmation_time = next_time;
            self.send_packet(node_index, Packet::PartialDelivery, Bytes::new());
        }
    }
}
