//! What the host tells a node besides the time, messages, requests and syncs.

use super::{Node, SEALED_START_REFUSAL};
use crate::{
    Disk, Header, MachinePressure, Member, Membership, ProcedureInfo, Shortage, StorageReport,
    Suspensions, WorkerPool,
};
use std::{rc::Rc, sync::Arc, time::Duration};

/// A resource or a constant of the host, which [`Node::configure`] takes before [`Node::start`].
pub enum Setup<'a> {
    /// Read access to the node's write-ahead log.
    Disk(Box<dyn Disk>),
    /// The disk counts as full once the retained records of the write-ahead log have this many bytes.
    DiskLimit(u64),
    /// The instances that have panicked.
    Suspensions(&'a Rc<Suspensions>),
    /// The clock of [`Node::set_time`]. Every timeout and timer counts from its value when it is
    /// armed, and none expires before the next [`Node::set_time`]. Without one, time stands still in a turn.
    Clock(Box<dyn Fn() -> Duration>),
    /// The wall-clock time at which the node's time was zero, which `Context::align_interval`
    /// uses to keep the groups of a machine apart. A wrong value costs only latency.
    Epoch(Duration),
    /// The result of `Context::get_rank`.
    Rank(u32),
    /// The result of [`crate::ReplicatedStateMachine::count_local_groups`].
    LocalGroupCount(usize),
    /// The result of [`crate::ReplicatedStateMachine::spans_machines`].
    SpansMachines(bool),
    /// The threads that do the deferred work of the replicated role.
    WorkerPool(WorkerPool),
    /// The version that the cluster is known to have enabled, which the build supports. The default is the
    /// build's latest. Stored data and messages of a later one raise it.
    Version(crate::ClusterVersion),
}

/// An event or a measurement for [`Node::handle_input`].
pub enum Input<'a> {
    /// The cluster has enabled this version. It has no effect if the build does not support it.
    Version(crate::ClusterVersion),
    /// Makes `Context::is_stopping` true.
    StopRequest,
    /// Replaces the membership with one that has further groups at its end, or later [`crate::Presence`]s.
    Membership(Arc<Membership>),
    /// Until the next such input, no timer, condition or election starts an instance of these procedures,
    /// and their volatile frames take no step.
    SealedProcedures(&'a [&'static ProcedureInfo]),
    /// Messages to the old leader of `group` may be lost, so the frames that wait for an answer from it time out at once.
    LeaderChange {
        /// The group that has a new leader.
        group: Member,
        /// The messages that went to the new leader. A frame whose request is among them keeps waiting.
        delivered_headers: &'a [Header],
    },
    /// The connection to the node at this index has failed, for `Context::is_disconnected`.
    Disconnection(usize),
    /// More of a long message from the node at this index has arrived, for `Context::is_receiving_from`.
    PartialInput(usize),
    /// The node at this index has received more of a long message, for `Context::is_sending_to_majority`.
    PartialDelivery(usize),
    /// The result of `Context::is_congested`.
    Congestion {
        /// The receiver.
        node_index: usize,
        /// Whether much output is queued for it.
        is_congested: bool,
    },
    /// The argument of `Context::is_batch_due`.
    GroupHold {
        /// The receiver.
        group_index: usize,
        /// Whether the runtime holds messages to its replicated role.
        is_held: bool,
    },
    /// The result of `Context::get_batch_interval`.
    BatchInterval(Duration),
    /// The result of `Context::get_sync_delay`.
    SyncDelay(Duration),
    /// A further duration that `Context::get_idle_time` excludes.
    BusyTime(Duration),
    /// The result of `Context::get_machine_pressure`.
    MachinePressure(MachinePressure),
    /// The result of `Context::get_shortage`.
    Shortage(Shortage),
    /// The join of the recent results of [`crate::NodeStatus::get_storage_report`] on the other replicas.
    PeerReport(StorageReport),
}

impl Node {
    /// Gives the node one part of its setup.
    pub fn configure(&mut self, setup: Setup) {
        let environment = &mut self.environment;
        match (setup, &mut self.port) {
            (Setup::Version(version), _) => environment.version = version,
            (Setup::Disk(disk), _) => environment.disk = Some(disk),
            (Setup::DiskLimit(byte_count), _) => {
                environment.hints.disk_limit_bytes = Some(byte_count)
            }
            (Setup::Clock(clock), _) => environment.clock = Some(clock),
            (Setup::Epoch(epoch), _) => environment.pacing.epoch = epoch,
            (Setup::Rank(rank), _) => environment.hints.rank = Some(rank),
            (Setup::LocalGroupCount(count), Some(port)) => port.local_group_count = count.max(1),
            (Setup::SpansMachines(spans_machines), Some(port)) => {
                port.spans_machines = spans_machines
            }
            (Setup::WorkerPool(pool), Some(port)) => port.worker_pool = pool,
            (Setup::LocalGroupCount(_) | Setup::SpansMachines(_) | Setup::WorkerPool(_), None) => {}
            (Setup::Suspensions(suspensions), _) => {
                for host_index in 0..self.count_hosts() {
                    self.get_host(host_index).0.set_suspensions(suspensions);
                }
            }
        }
    }

    /// Applies `input`. The steps that it enables run in the next [`Node::run_ready`].
    #[inline]
    pub fn handle_input(&mut self, input: Input) {
        let environment = &mut self.environment;
        let (hints, now) = (&mut environment.hints, environment.now);
        match input {
            Input::Version(version) => _ = self.raise_version(version),
            Input::StopRequest => hints.is_stopping = true,
            Input::Membership(membership) => environment.config.membership = membership,
            Input::SealedProcedures(procedures) => self.seal_procedures(procedures),
            Input::LeaderChange {
                group,
                delivered_headers,
            } => {
                for host_index in 0..self.count_active_hosts() {
                    self.run_input(host_index, |host, _| {
                        host.handle_leader_change(group, delivered_headers, now)
                    });
                }
            }
            Input::Disconnection(node_index) => {
                let group_index = environment.config.membership.get_group_index(node_index);
                let (peers, member) =
                    (&mut hints.disconnected_peers, Member::from_node(node_index));
                if group_index == environment.group_index && !peers.contains(&member) {
                    peers.push(member);
                }
            }
            Input::PartialInput(node_index) => _ = hints.receive_times.insert(node_index, now),
            Input::PartialDelivery(node_index) => _ = hints.send_times.insert(node_index, now),
            Input::Congestion {
                node_index,
                is_congested,
            } => {
                hints.congested_nodes.retain(|&index| index != node_index);
                hints
                    .congested_nodes
                    .extend(is_congested.then_some(node_index));
            }
            Input::GroupHold {
                group_index,
                is_held,
            } => {
                if let Some(signal) = environment.pacing.set_held(group_index, is_held) {
                    for host_index in 0..self.count_hosts() {
                        let waiters = &mut self.get_host(host_index).0.services.waiters;
                        waiters.notify_level(signal, u64::MAX);
                    }
                }
            }
            Input::BatchInterval(interval) => environment.pacing.batch_interval = interval,
            Input::SyncDelay(delay) => environment.sync_delay = delay,
            Input::BusyTime(duration) => hints.busy_time += duration,
            Input::MachinePressure(pressure) => hints.pressure = pressure,
            Input::Shortage(shortage) => hints.shortage = shortage,
            Input::PeerReport(report) => self.compaction.peer_report = report,
        }
    }

    fn seal_procedures(&mut self, procedures: &[&'static ProcedureInfo]) {
        for host_index in 0..self.count_hosts() {
            let suspended = &mut self.get_host(host_index).0.durable.suspended;
            procedures.clone_into(&mut suspended.sealed_procedures);
        }
        if let Some(port) = &mut self.port
            && (port
                .start_refusal
                .take_if(|cause| cause == SEALED_START_REFUSAL))
            .is_some()
        {
            self.start_replicated_role();
        }
    }
}
