//! Passes the seal of a drain on to the replicas that its command does not reach, because they started later.
//!
//! Such a replica could win an election and start durable instances. It needs the vote of a sealed one, so each
//! message of a sealed replica to its group follows a [`Packet::Seal`].

use pavane_core::Input;
use std::time::Duration;

use bytes::Bytes;

use super::Server;
use crate::wire::Packet;

impl Server {
    /// Must precede each message to `node_index`, another replica of this group.
    #[inline]
    pub(super) fn announce_seal(&mut self, node_index: usize) {
        if let Some(ttl) = self.deployment.drain_record.get_announced_ttl() {
            let ttl_ms = ttl.as_millis().try_into().unwrap_or(u64::MAX);
            self.send_packet(node_index, Packet::Seal { ttl_ms }, Bytes::new());
        }
    }

    /// Handles the [`Packet::Seal`] of a replica.
    pub(super) fn follow_seal(&mut self, ttl: Duration) {
        if self.deployment.drain_record.follow_seal(ttl) {
            self.deployment.request_pause_deadline = Some(self.now.saturating_add(ttl));
            (self.node).handle_input(Input::SealedProcedures(
                &self.deployment.system.list_durable_origins(),
            ));
            self.expire_request_pause();
        }
    }
}
