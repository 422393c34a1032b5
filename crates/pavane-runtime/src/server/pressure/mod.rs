//! Measures what delays this replica, for the rule that moves leaders (journal/slow-machines.md).

mod counters;
mod link_loss;

use std::time::Duration;

use bytes::Bytes;
use pavane_core::{Input, MachinePressure};

use self::counters::Counters;
use self::link_loss::LinkLosses;
use super::Server;
use super::timer_probe::{SAMPLE_INTERVAL, TimerProbe};
use crate::wire::Packet;

#[derive(Default)]
pub(super) struct PressureSampler {
    previous: Option<(Duration, Counters)>,
    /// The event loop's busy time since then.
    pub busy_duration: Duration,
    log_bytes: u64,
    pub link_losses: LinkLosses,
    timer_probe: TimerProbe,
}

impl Server {
    /// Passes the pressure since the last sample to the roles, if the next one is due.
    pub(super) fn update_pressure(&mut self) {
        let now = self.now;
        let Some(sampler) = (self.pressure_sampler.as_mut()).filter(|sampler| {
            sampler
                .previous
                .is_none_or(|(time, _)| now >= time + SAMPLE_INTERVAL)
        }) else {
            return;
        };
        let counters = Counters::read_files();
        let busy_duration = std::mem::take(&mut sampler.busy_duration);
        let Some((time, previous)) = sampler.previous.replace((now, counters)) else {
            return;
        };
        let log_bytes = self.metrics.log_bytes;
        let has_written = std::mem::replace(&mut sampler.log_bytes, log_bytes) != log_bytes;
        let peer_count = self.membership.list_groups()[self.group_index].nodes.len() - 1;
        (sampler.link_losses).record_counts(self.connections.list_group_segment_counts(), now);
        let (loss_permille, reports) =
            (sampler.link_losses).attribute_losses(peer_count, self.leadership.is_some());
        self.node
            .handle_input(Input::MachinePressure(MachinePressure {
                retransmission_permille: loss_permille.into(),
                timer_lateness_us: (sampler.timer_probe)
                    .take_lateness_us(has_written && !self.entry.is_witness, now),
                busy_permille: (busy_duration.div_duration_f64(now - time) * 1000.0) as u32,
                ..counters.compute_pressure(&previous, now - time)
            }));
        for (node_index, report) in reports {
            self.send_packet(node_index, Packet::LinkLoss(report), Bytes::new());
        }
    }
}
