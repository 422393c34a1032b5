//! The network, crashes and failovers.

use super::{Cluster, MEMBER_COUNT, Mechanism};
use crate::peer::DELAY;
use pavane_checker::prelude::Disk;
use pavane_core::{Delivery, Message, PartId};
use pavane_simulation::TICK;
use rand::{Rng, seq::IndexedRandom};
use std::time::Duration;

/// After this time the network is reliable and quick.
const FAULT_PERIOD: Duration = Duration::from_secs(6);

/// The bounds of a message's latency. The last exceeds the timeouts of the programs.
const LATENCY_BOUNDS: [Duration; 4] = [
    Duration::from_millis(2),
    Duration::from_millis(10),
    Duration::from_millis(40),
    DELAY.saturating_mul(3),
];

impl Cluster {
    /// Returns whether `message` belongs to the log of a replicated role.
    fn is_log_message(&self, message: &Message) -> bool {
        self.plan.is_replicated && message.header.receiver.get_node_index().is_some()
    }

    pub(super) fn send_message(&mut self, sender: usize, message: Message) {
        let (now, header) = (self.simulation.now, &message.header);
        let can_fail = now < FAULT_PERIOD && !self.is_log_message(&message);
        let (is_collector, is_repeatable) = (
            header.part == PartId::COLLECTOR,
            header.delivery != Delivery::Once,
        );
        self.counts.add(
            Mechanism::Deferral,
            matches!(header.delivery, Delivery::Deferral(_)).into(),
        );
        let mut copy_count = 1;
        if can_fail && self.plan.is_lossy && self.random.random_bool(0.15) {
            let can_duplicate =
                is_repeatable || self.plan.duplicates_volatile_messages && !is_collector;
            copy_count = 2 * usize::from(can_duplicate && self.random.random());
            let mechanism = match (copy_count, is_repeatable) {
                (0, false) => Mechanism::VolatileLoss,
                (0, true) => Mechanism::DurableLoss,
                _ => Mechanism::Duplicate,
            };
            self.counts.add(mechanism, (!is_collector).into());
        }
        // A round of the collector ends only if all of its messages are quick.
        let is_slow =
            can_fail && self.plan.is_slow && (!is_collector || self.random.random_bool(0.02));
        let bounds = &LATENCY_BOUNDS[..LATENCY_BOUNDS.len() - usize::from(!is_slow)];
        for _ in 0..copy_count {
            let bound = *bounds.choose(&mut self.random).expect("there are bounds");
            let latency = self.random.random_range(Duration::ZERO..bound);
            self.network
                .send_message(now + latency, (sender, message.clone()));
        }
    }

    pub(super) fn deliver_message(&mut self, sender: usize, message: Message) {
        let receiver = message.header.receiver;
        let node_index = match receiver
            .get_group_index()
            .map(|member| self.leaders[member])
        {
            None => receiver
                .get_node_index()
                .expect("a member is a group or a node"),
            Some(leader) if self.is_serving(leader ^ 1) && self.random.random() => {
                let is_sequenced =
                    matches!(message.header.delivery, Delivery::SequencedWithLineage(_));
                self.counts
                    .add(Mechanism::DeposedLeaderCopy, is_sequenced.into());
                leader ^ 1
            }
            Some(leader) if self.is_serving(leader) => leader,
            Some(_) => {
                return self
                    .network
                    .send_message(self.simulation.now + 10 * TICK, (sender, message));
            }
        };
        if self.reverted_nodes.contains(&node_index) {
            let is_sequenced = matches!(message.header.delivery, Delivery::SequencedWithLineage(_));
            self.counts
                .add(Mechanism::DeliveryAfterDiskFault, is_sequenced.into());
        }
        let node = self.simulation.get_node(node_index);
        let (is_collector, frame_count) = (
            message.header.part == PartId::COLLECTOR,
            node.get_status().count_frames(),
        );
        node.handle_message(message)
            .expect("a node accepts the messages of its own build");
        if is_collector {
            self.counts.add(
                Mechanism::Collection,
                frame_count.saturating_sub(node.get_status().count_frames()),
            );
        }
    }

    /// Crashes a member, or replaces its leader. It prefers the one with the clients, and those that
    /// have run a frame.
    pub(super) fn restart_member(&mut self) {
        self.restart_ticks.pop();
        self.last_activity_time = self.simulation.now;
        let members = Vec::from_iter(0..MEMBER_COUNT);
        let get_weight = |&member: &usize| {
            1 + 20 * usize::from(member == 0 || self.observers[self.leaders[member]].has_run_frame)
        };
        let member = *members
            .choose_weighted(&mut self.random, get_weight)
            .expect("the weights are positive");
        let pending = self.clients.iter().filter_map(|client| client.pending);
        let request_count = pending
            .filter(|pending| pending.0 == self.leaders[member])
            .count();
        self.counts
            .add(Mechanism::InterruptedRequest, request_count);
        if !self.plan.is_replicated || self.random.random_bool(0.25) {
            self.crash_node(self.leaders[member]);
        }
        if self.plan.is_replicated {
            self.leaders[member] ^= 1;
            self.start_term(member);
        }
        let mechanism = if self.plan.is_replicated {
            Mechanism::Failover
        } else {
            Mechanism::Crash
        };
        self.counts.add(mechanism, 1);
        self.observers[self.leaders[member]] = Default::default();
    }

    fn revert_disk(&mut self, node_index: usize, disk: Disk) {
        let entries = self.get_peer(node_index).list_entries();
        self.lost_entries.push(entries);
        self.reverted_nodes.push(node_index);
        let backup = self.backups[node_index].choose(&mut self.random);
        let machine = &mut self.simulation.machines[node_index];
        machine.replace_disk(backup.cloned().unwrap_or_default());
        machine.recovery.has_lost_disk = disk == Disk::Empty;
        let mechanism = match disk {
            Disk::Old => Mechanism::OldDisk,
            _ => Mechanism::EmptyDisk,
        };
        self.counts.add(mechanism, 1);
    }

    fn crash_node(&mut self, node_index: usize) {
        let machine = &self.simulation.machines[node_index];
        let mut records = machine.copy_disk();
        self.counts.add(
            Mechanism::UnsyncedRecordLoss,
            machine.has_unsynced_writes().into(),
        );
        self.counts.add(Mechanism::ReplayedRecord, records.len());
        let is_compacted = records.keys().next().is_some_and(|&offset| offset > 0);
        self.counts
            .add(Mechanism::RecoveryFromCheckpoint, is_compacted.into());
        if let Some(disk) = self.plan.disk_fault {
            self.revert_disk(node_index, disk);
        }
        self.simulation.kill_node(node_index);
        if self.plan.loses_synced_record && !is_compacted {
            records.pop_last();
            self.simulation.machines[node_index].replace_disk(records);
        }
        self.simulation.start_node(node_index);
        self.simulation.get_node(node_index).set_tracing(true);
        // A response that was released in this tick is still in the process.
        self.interrupt_requests(node_index);
        // The process loses its messages to itself, and the buffers of its connections.
        self.network
            .retain_messages(|(sender, Message { header, .. })| {
                let leader = header
                    .receiver
                    .get_group_index()
                    .map(|member| self.leaders[member]);
                let ends = [Some(*sender), leader.or(header.receiver.get_node_index())];
                let end_count = ends.iter().filter(|&&end| end == Some(node_index)).count();
                let is_lost = self.random.random_ratio(end_count as u32, 2);
                self.counts.add(
                    Mechanism::LossInCrash,
                    (is_lost && end_count == 1 && header.delivery == Delivery::Once).into(),
                );
                !is_lost
            });
    }
}
