//! Counts what the production nodes do.

use super::Cluster;
use crate::hints::RECORD_GAUGE;
use crate::peer::Peer;
use pavane_core::ActivityKind;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Something that happens on a cluster, or in the search for its outcome.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
pub enum Mechanism {
    /// A frame takes a timeout.
    Timeout,
    /// The timer that fails the condition of every `scope` starts.
    ScopeFailure,
    /// A volatile frame is abandoned or cancelled.
    Abandonment,
    /// A durable frame is collected or cancelled.
    DurableAbandonment,
    /// A message of the collector removes an entry.
    Collection,
    /// A receiver defers an acknowledgement, which pauses the sending frame.
    Deferral,
    /// The network loses a volatile message.
    VolatileLoss,
    /// The network loses a durable message or its acknowledgement.
    DurableLoss,
    /// The network duplicates a message.
    Duplicate,
    /// A node runs steps during a sync, which then share the next record.
    Batching,
    /// A node that is not replicated crashes.
    Crash,
    /// A crash loses a message between two nodes that is not retransmitted.
    LossInCrash,
    /// A crash loses a record that was not synced.
    UnsyncedRecordLoss,
    /// A restarted node replays a record.
    ReplayedRecord,
    /// A node restarts from a log whose prefix was deleted after a checkpoint pass.
    RecoveryFromCheckpoint,
    /// A crash, a failover or `interrupt_requests` occurs while a client waits for that node.
    InterruptedRequest,
    /// A group gets a new leader.
    Failover,
    /// A deposed leader gets a durable message, so its successor gets another copy.
    DeposedLeaderCopy,
    /// A deposed leader adds a record.
    DeposedLeaderStep,
    /// A node restarts from an earlier state of its disk.
    OldDisk,
    /// A node restarts with an empty disk.
    EmptyDisk,
    /// Such a node gets a durable message, which it may have had before.
    DeliveryAfterDiskFault,
    /// A guard, a limit or a node that does not lead refuses a request.
    HeaderRefusal,
    /// A request of a program with `defer` is refused, possibly because its responder was dropped.
    DeferredRefusal,
    /// A search with verified symmetry reaches an outcome.
    Symmetry,
    /// The verification refutes symmetry, and the search starts again.
    RefutedSymmetry,
}

/// How often each [`Mechanism`] acted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts(BTreeMap<Mechanism, usize>);

impl Counts {
    /// Returns the count of `mechanism`.
    pub fn get(&self, mechanism: Mechanism) -> usize {
        self.0.get(&mechanism).copied().unwrap_or(0)
    }

    /// Increases the count of `mechanism`.
    pub fn add(&mut self, mechanism: Mechanism, count: usize) {
        if count > 0 {
            *self.0.entry(mechanism).or_default() += count;
        }
    }

    /// Adds every count of `other`.
    pub fn add_all(&mut self, other: &Self) {
        other
            .0
            .iter()
            .for_each(|(&mechanism, &count)| self.add(mechanism, count));
    }

    /// Lists the mechanisms that never acted.
    pub fn list_missing(&self) -> Vec<Mechanism> {
        let mechanisms = <Mechanism as clap::ValueEnum>::value_variants()
            .iter()
            .copied();
        mechanisms
            .filter(|&mechanism| self.get(mechanism) == 0)
            .collect()
    }
}

/// The state of one node's role at the end of the last tick.
#[derive(Clone, Default)]
pub(super) struct Observer {
    pub has_run_frame: bool,
    sleep_count: usize,
    is_closed: bool,
    record_count: usize,
    /// The number of the record that was being synced.
    unsynced_write: Option<usize>,
    /// The index of this deposed leader in `Cluster::deposed_entries`.
    deposed_index: Option<usize>,
}

impl Cluster {
    pub(super) fn observe_node(&mut self, node_index: usize) {
        let is_serving = self.is_serving(node_index);
        if self
            .simulation
            .get_node(node_index)
            .take_interruption()
            .is_some()
        {
            let request_count = self.interrupt_requests(node_index);
            self.counts
                .add(Mechanism::InterruptedRequest, request_count);
        }
        let (machine, observer) = (
            &mut self.simulation.machines[node_index],
            &mut self.observers[node_index],
        );
        let unsynced_write = machine.has_unsynced_writes().then_some(machine.write_count);
        let node = machine.node.as_mut().expect("the node runs");
        let mut activities = node.take_observations().activities;
        activities.retain(|activity| {
            activity.name.member.get_group_index().is_some() == self.plan.is_replicated
        });
        let list_activities = |kind| {
            activities
                .iter()
                .filter(move |activity| activity.kind == kind)
        };
        let gauges =
            (is_serving && !activities.is_empty()).then(|| node.get_status().list_gauges());
        let peer = node.get_role::<Peer>().expect("the node hosts the role");
        if let Some(gauges) = gauges {
            assert_eq!(gauges[RECORD_GAUGE], peer.records.len() as u64);
        }
        let sleep_count = peer.sleep_count.saturating_sub(observer.sleep_count);
        self.counts.add(
            Mechanism::Timeout,
            list_activities(ActivityKind::Timeout)
                .count()
                .saturating_sub(sleep_count),
        );
        for activity in list_activities(ActivityKind::Abandonment) {
            let is_durable = activity.name.frame.is_durable();
            self.counts.add(
                if is_durable {
                    Mechanism::DurableAbandonment
                } else {
                    Mechanism::Abandonment
                },
                1,
            );
        }
        self.counts.add(
            Mechanism::ScopeFailure,
            (peer.is_closed && !observer.is_closed).into(),
        );

        let has_new_record = peer.records.len() > observer.record_count;
        if has_new_record || !activities.is_empty() {
            let is_batched = unsynced_write.is_some() && unsynced_write == observer.unsynced_write;
            self.counts.add(Mechanism::Batching, is_batched.into());
            self.active_tick_count += 1;
            self.last_activity_time = self.simulation.now;
            observer.has_run_frame = true;
        }
        if has_new_record && is_serving && !self.leaders.contains(&node_index) {
            self.counts.add(Mechanism::DeposedLeaderStep, 1);
            let index = *observer.deposed_index.get_or_insert_with(|| {
                self.deposed_entries.push(Vec::new());
                self.deposed_entries.len() - 1
            });
            self.deposed_entries[index] = peer.list_entries();
        }
        (observer.sleep_count, observer.is_closed) = (peer.sleep_count, peer.is_closed);
        (observer.record_count, observer.unsynced_write) = (peer.records.len(), unsynced_write);
    }
}
