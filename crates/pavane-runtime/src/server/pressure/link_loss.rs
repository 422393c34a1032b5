//! Attributes the packet loss within a group to the replica that causes it. It performs no I/O.
//!
//! TCP counts a loss at its sender, wherever it happens. So both ends of a link tell each other their count, and
//! the link has the higher one. A replica is lossy if it lacks good links to a majority. A follower's only busy link is that to
//! its leader, so the leader also tells it by how much that link is worse than the others.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;

use crate::network::{ConnectionId, SegmentCounts};
use crate::wire::LinkLoss;

/// The time constant of the counts.
const DECAY_SECONDS: f32 = 1.5;
/// The least denominator, so that one retransmission on an idle link is no large ratio.
const MIN_SEGMENT_COUNT: f32 = 400.0;
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Link {
    sent_count: f32,
    retransmitted_count: f32,
    report: Option<(Duration, LinkLoss)>,
}

impl Link {
    fn get_outbound_permille(&self) -> u16 {
        (1000.0 * self.retransmitted_count / self.sent_count.max(MIN_SEGMENT_COUNT)).min(1000.0)
            as u16
    }

    fn get_permille(&self) -> u16 {
        let inbound_permille = self
            .report
            .map_or(0, |(_, report)| report.outbound_permille);
        self.get_outbound_permille().max(inbound_permille)
    }
}

pub(in crate::server) struct LinkLosses<Id = ConnectionId> {
    time: Duration,
    counts: HashMap<Id, SegmentCounts>,
    /// By node index.
    links: BTreeMap<usize, Link>,
}

impl<Id> Default for LinkLosses<Id> {
    fn default() -> Self {
        Self {
            time: Duration::ZERO,
            counts: HashMap::default(),
            links: BTreeMap::new(),
        }
    }
}

impl<Id: Eq + std::hash::Hash> LinkLosses<Id> {
    pub fn record_report(&mut self, node_index: usize, report: LinkLoss, now: Duration) {
        self.links.entry(node_index).or_default().report = Some((now, report));
    }

    /// Takes the totals of each connection within the group, with the index of its peer.
    pub(super) fn record_counts(
        &mut self,
        connections: impl Iterator<Item = (Id, usize, SegmentCounts)>,
        now: Duration,
    ) {
        let elapsed = now - std::mem::replace(&mut self.time, now);
        let decay = (-elapsed.as_secs_f32() / DECAY_SECONDS).exp();
        for link in self.links.values_mut() {
            link.sent_count *= decay;
            link.retransmitted_count *= decay;
            link.report
                .take_if(|(time, _)| now > *time + REPORT_TIMEOUT);
        }
        let previous_counts = std::mem::take(&mut self.counts);
        for (id, node_index, counts) in connections {
            // The first sample may include the retransmissions of the handshake.
            let previous = previous_counts.get(&id).unwrap_or(&counts);
            let link = self.links.entry(node_index).or_default();
            link.sent_count += counts.sent_count.wrapping_sub(previous.sent_count) as f32;
            link.retransmitted_count +=
                (counts.retransmitted_count).wrapping_sub(previous.retransmitted_count) as f32;
            self.counts.insert(id, counts);
        }
    }

    /// Returns the loss that this replica causes, and the reports for those of its `peer_count` peers with a lossy link.
    pub(super) fn attribute_losses(
        &self,
        peer_count: usize,
        is_leader: bool,
    ) -> (u16, Vec<(usize, LinkLoss)>) {
        let mut values = Vec::from_iter(self.links.values().map(Link::get_permille));
        values.resize(peer_count, 0);
        values.sort_unstable();
        let majority_permille = values[peer_count.div_ceil(2) - 1];
        let reported = self.links.values().filter_map(|link| link.report);
        let excess_permille = reported.map(|(_, report)| report.excess_permille).max();
        let reports = self.links.iter().map(|(&node_index, link)| {
            let excess_permille = link.get_permille().saturating_sub(2 * majority_permille);
            let report = LinkLoss {
                outbound_permille: link.get_outbound_permille(),
                excess_permille: if is_leader { excess_permille } else { 0 },
            };
            (node_index, report)
        });
        let reports = reports.filter(|(_, report)| *report != LinkLoss::default());
        (
            majority_permille.max(excess_permille.unwrap_or(0)),
            reports.collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::timer_probe::SAMPLE_INTERVAL;

    /// Takes the sender and the receiver.
    type LinkSelector = fn(usize, usize) -> bool;

    /// Returns the loss of each replica. Node 0 leads.
    fn measure_losses(node_count: usize, is_lossy: LinkSelector) -> Vec<u16> {
        let mut nodes = Vec::from_iter((0..node_count).map(|_| LinkLosses::<usize>::default()));
        let mut losses = vec![0; node_count];
        for step in 1..20 {
            let now = SAMPLE_INTERVAL * step;
            for index in 0..node_count {
                let connections = (0..node_count).filter(|&peer| peer != index).map(|peer| {
                    let sent_count = step * if index == 0 || peer == 0 { 200 } else { 1 };
                    let counts = SegmentCounts {
                        sent_count,
                        retransmitted_count: sent_count / 10 * u32::from(is_lossy(index, peer)),
                    };
                    (peer, peer, counts)
                });
                nodes[index].record_counts(connections, now);
                let (loss, reports) = nodes[index].attribute_losses(node_count - 1, index == 0);
                losses[index] = loss;
                for (peer, report) in reports {
                    nodes[peer].record_report(index, report, now);
                }
            }
        }
        losses
    }

    #[test]
    fn loss_in_either_direction_is_attributed_to_its_machine_alone() {
        let faults: [(LinkSelector, usize); 4] = [
            (|sender, _| sender == 0, 0),
            (|_, receiver| receiver == 0, 0),
            (|sender, _| sender == 1, 1),
            (|_, receiver| receiver == 1, 1),
        ];
        for ((is_lossy, lossy_index), node_count) in faults
            .into_iter()
            .flat_map(|fault| [(fault, 3), (fault, 5)])
        {
            for (index, loss) in measure_losses(node_count, is_lossy).into_iter().enumerate() {
                let expected = if index == lossy_index { 95..101 } else { 0..5 };
                assert!(
                    expected.contains(&loss),
                    "node {index} of {node_count} has {loss}"
                );
            }
        }
    }
}
