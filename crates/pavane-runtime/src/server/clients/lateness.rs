//! Tells clients how late this node's timers are, so that they leave it before their requests are late.

use std::time::Duration;

use crate::network::{ConnectionId, Connections};
use crate::server::timer_probe::{SAMPLE_INTERVAL, TimerProbe};
use crate::wire::{Packet, TIMEOUT_VERSION, encode_packet};

/// Less is reported as zero, so that a healthy node sends nothing.
const MIN_LATENESS_MS: u32 = 4;

#[derive(Default)]
pub(in crate::server) struct LatenessReporter {
    probe: TimerProbe,
    sample_time: Duration,
    /// Whether a request has started since then.
    pub(super) has_request: bool,
    pub lateness_ms: u32,
}

impl LatenessReporter {
    pub fn update_lateness(&mut self, now: Duration) {
        if now >= self.sample_time + SAMPLE_INTERVAL {
            self.sample_time = now;
            let has_request = std::mem::take(&mut self.has_request);
            let lateness_ms = self.probe.take_lateness_us(has_request, now) / 1000;
            self.lateness_ms = lateness_ms * u32::from(lateness_ms >= MIN_LATENESS_MS);
        }
    }

    /// Updates what the client of `id` is told. A typed one gets a packet if that has changed.
    #[inline]
    pub(super) fn report_lateness(&self, connections: &mut Connections, id: ConnectionId) {
        let lateness_ms = self.lateness_ms;
        if let Some(connection) = connections.find_connection(id)
            && std::mem::replace(&mut connection.lateness_ms, lateness_ms) != lateness_ms
            && connection.wire_version >= Some(TIMEOUT_VERSION)
        {
            encode_packet(
                connection.channel.get_output(),
                &Packet::Lateness { lateness_ms },
                &[],
            );
        }
    }
}
