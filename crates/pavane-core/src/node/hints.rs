//! The runtime's side of `context/hints.rs`.

use super::Node;
use crate::{
    LogProgress, MachinePressure, Member, ReplicatedStateMachine, Shortage, ShortageLevel,
};
use std::time::Duration;

impl Node {
    /// Sets the result of `Context::get_rank`, before [`Node::start`].
    pub fn set_rank(&mut self, rank: u32) {
        self.environment.hints.rank = Some(rank);
    }

    /// Makes `Context::is_stopping` true. Call [`Node::run_ready`] afterwards.
    pub fn handle_stop_request(&mut self) {
        self.environment.hints.is_stopping = true;
    }

    /// Until the next call, no timer, condition or election starts an instance of `procedures`, and their
    /// volatile frames take no step. Call [`Node::run_ready`] afterwards.
    pub fn set_sealed_procedures(&mut self, procedures: &[&'static crate::ProcedureInfo]) {
        for host_index in 0..self.count_hosts() {
            procedures.clone_into(
                &mut self
                    .get_host(host_index)
                    .0
                    .durable
                    .suspended
                    .sealed_procedures,
            );
        }
        if let Some(port) = &mut self.port
            && (port
                .start_refusal
                .take_if(|cause| cause == super::SEALED_START_REFUSAL))
            .is_some()
        {
            self.start_replicated_role();
        }
    }

    /// Counts the events that wait for a sync or a commit, and that the node's stop loses.
    pub fn count_held_events(&self) -> u64 {
        let hosts = self
            .hosts
            .iter()
            .chain(self.port.as_ref().map(|port| &port.host));
        hosts.map(|host| host.count_held_events()).sum()
    }

    /// Returns what the log last passed to `Context::announce_log_progress`.
    pub fn get_log_progress(&self) -> LogProgress {
        self.environment.hints.log_progress
    }

    /// Like [`Self::get_log_progress`], but `None` unless this replica votes and no peer of its group is disconnected.
    pub fn get_follower_progress(&self) -> Option<LogProgress> {
        let hints = &self.environment.hints;
        (self.get_voting() == Some(true) && hints.disconnected_peers.is_empty())
            .then_some(hints.log_progress)
    }

    /// Whether a step has called `Context::announce_supersession`.
    pub fn is_superseded(&self) -> bool {
        self.environment.hints.is_superseded
    }

    /// Excludes `duration` from `Context::get_idle_time`.
    pub fn add_busy_time(&mut self, duration: Duration) {
        self.environment.hints.busy_time += duration;
    }

    /// Sets the result of `Context::get_machine_pressure`.
    pub fn set_machine_pressure(&mut self, pressure: MachinePressure) {
        self.environment.hints.pressure = pressure;
    }

    /// Sets the threads that do the deferred work of the replicated role.
    pub fn set_worker_pool(&mut self, pool: crate::WorkerPool) {
        if let Some(port) = &mut self.port {
            port.worker_pool = pool;
        }
    }

    /// Sets the result of [`ReplicatedStateMachine::count_local_groups`].
    pub fn set_local_group_count(&mut self, group_count: usize) {
        if let Some(port) = &mut self.port {
            port.local_group_count = group_count.max(1);
        }
    }

    /// Sets the result of `Context::get_shortage`.
    pub fn set_shortage(&mut self, shortage: Shortage) {
        self.environment.hints.shortage = shortage;
    }

    /// Treats the disk as full once the retained records of the write-ahead log have `byte_count` bytes.
    pub fn set_disk_limit(&mut self, byte_count: u64) {
        self.environment.hints.disk_limit_bytes = Some(byte_count);
    }

    /// Compares this node's free disk space with the size of its replicated role.
    pub fn measure_disk_shortage(&mut self) -> ShortageLevel {
        self.update_free_bytes();
        (self.port.as_ref()).map_or(ShortageLevel::None, |port| {
            port.host.log.storage.retention.get_shortage_level()
        })
    }

    /// Announces that the connection to the node at `node_index` has failed, for
    /// `Context::is_disconnected`. Call [`Node::run_ready`] afterwards.
    pub fn handle_disconnection(&mut self, node_index: usize) {
        let environment = &mut self.environment;
        let group_index = environment.config.membership.get_group_index(node_index);
        let peers = &mut environment.hints.disconnected_peers;
        let member = Member::from_node(node_index);
        if group_index == environment.group_index && !peers.contains(&member) {
            peers.push(member);
        }
    }

    /// Announces that more of a long message from the node at `node_index` has arrived, for `Context::is_receiving_from`.
    pub fn record_partial_input(&mut self, node_index: usize) {
        (self.environment.hints.receive_times).insert(node_index, self.environment.now);
    }

    /// Announces that the node at `node_index` has received more of a long message, for `Context::is_sending_to_majority`.
    pub fn record_partial_delivery(&mut self, node_index: usize) {
        (self.environment.hints.send_times).insert(node_index, self.environment.now);
    }

    /// Returns the indices of the nodes for which `Context::is_congested` holds.
    pub fn list_congested_nodes(&self) -> &[usize] {
        &self.environment.hints.congested_nodes
    }

    /// Sets the result of `Context::is_congested`. Call [`Node::run_ready`] afterwards.
    pub fn set_congested(&mut self, node_index: usize, is_congested: bool) {
        let nodes = &mut self.environment.hints.congested_nodes;
        nodes.retain(|&index| index != node_index);
        nodes.extend(is_congested.then_some(node_index));
    }

    /// Takes the last argument of `Context::log_notice`.
    pub fn take_notice(&mut self) -> Option<String> {
        self.environment.hints.notice.take()
    }

    /// Whether the replicated role runs here, and another node of the group may be reachable.
    pub fn can_transfer_role(&self) -> bool {
        let environment = &self.environment;
        let group = &environment.config.membership.list_groups()[environment.group_index];
        self.get_port()
            .is_some_and(ReplicatedStateMachine::is_running)
            && environment.hints.disconnected_peers.len() + 1 < group.nodes.len()
    }
}
