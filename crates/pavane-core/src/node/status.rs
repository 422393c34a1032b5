//! What the host of a node can read without changing it.

use super::Node;
use crate::codec::create_error;
use crate::executor::RoleExecutor;
use crate::{
    BackupProcedure, BatchCounts, BatchSchedule, FrameStatus, LogProgress, ReplicatedStateMachine,
    RequestInfo, StorageReport,
};
use std::io;

/// The result of [`Node::get_status`]. Each value is computed when it is read.
#[derive(Clone, Copy)]
pub struct NodeStatus<'a> {
    pub(super) node: &'a Node,
}

impl<'a> NodeStatus<'a> {
    /// Returns the latest version that the node knows to be enabled.
    pub fn get_version(self) -> crate::ClusterVersion {
        self.node.environment.version
    }

    /// Returns the offset at which the last result of [`Node::take_write`] ends.
    pub fn get_end_offset(self) -> u64 {
        self.node.production.end_offset
    }

    /// Returns the offset before which the write-ahead log may be deleted. It never decreases, and
    /// may lie inside a record, which must then be kept.
    pub fn get_retained_offset(self) -> u64 {
        self.node
            .hosts
            .iter()
            .filter_map(RoleExecutor::get_retained_offset)
            .min()
            .unwrap_or(0)
    }

    /// Returns the offset from which the synced records restore the node. Between the retained offset
    /// and this one, only spilled payloads are needed.
    pub fn get_checkpoint_offset(self) -> u64 {
        let storages = self.node.hosts.iter().map(|host| &host.log.storage);
        (storages.filter(|storage| !storage.is_empty()))
            .map(|storage| storage.get_checkpoint_position().unwrap_or(0))
            .min()
            .unwrap_or(0)
    }

    /// Returns what the other replicas pass to [`crate::Input::PeerReport`].
    pub fn get_storage_report(self) -> StorageReport {
        StorageReport {
            space: self.node.compaction.space,
            required_index: if self.node.has_damaged_records() {
                self.node.compaction.rewrite_index
            } else {
                0
            },
        }
    }

    /// Returns the approximate size of the replicated role, or 0.
    pub fn estimate_state_bytes(self) -> u64 {
        (self.node.port.as_ref())
            .map_or(0, |port| port.host.log.storage.retention.get_cycle_bytes())
    }

    /// Whether this replica has so little disk space that it keeps only what a rebuild needs.
    pub fn is_space_low(self) -> bool {
        (self.node.port.as_ref()).is_some_and(|port| port.host.log.storage.retention.is_space_low())
    }

    /// Returns the offset before which the write-ahead log has damage that prevents a recovery, or 0.
    /// The record at that offset must begin a file, so that all earlier ones can be deleted.
    pub fn get_rewrite_offset(self) -> u64 {
        self.node.compaction.rewrite_offset
    }

    /// Whether a role writes a checkpoint that does not wait for changes.
    pub fn is_checkpoint_forced(self) -> bool {
        self.node
            .list_hosts()
            .any(|host| host.log.storage.is_checkpoint_forced())
    }

    /// Whether the synced checkpoint follows the damage, and the group's log has no entry from before it. A recovery can
    /// then skip the damaged records, although a spilled payload of another role retains them.
    pub fn can_skip_damaged_records(self) -> bool {
        self.get_checkpoint_offset() >= self.get_rewrite_offset()
            && (self.node.port.as_ref())
                .is_none_or(|port| port.first_index >= self.node.compaction.rewrite_index)
    }

    /// Counts the events that wait for a sync or a commit, and that the node's stop loses.
    pub fn count_held_events(self) -> u64 {
        let hosts = self
            .node
            .hosts
            .iter()
            .chain(self.node.port.as_ref().map(|port| &port.host));
        hosts.map(|host| host.count_held_events()).sum()
    }

    /// Returns what the log last passed to `Context::announce_log_progress`.
    pub fn get_log_progress(self) -> LogProgress {
        self.node.environment.hints.log_progress
    }

    /// Like [`Self::get_log_progress`], but `None` unless this replica votes and no peer of its group is disconnected.
    pub fn get_follower_progress(self) -> Option<LogProgress> {
        let hints = &self.node.environment.hints;
        (self.get_voting() == Some(true) && hints.disconnected_peers.is_empty())
            .then_some(hints.log_progress)
    }

    /// Whether a step has called `Context::announce_supersession`.
    pub fn is_superseded(self) -> bool {
        self.node.environment.hints.is_superseded
    }

    /// Returns the indices of the nodes for which `Context::is_congested` holds.
    pub fn list_congested_nodes(self) -> &'a [usize] {
        &self.node.environment.hints.congested_nodes
    }

    /// Whether the replicated role runs here, and another node of the group may be reachable.
    pub fn can_transfer_role(self) -> bool {
        let environment = &self.node.environment;
        let group = &environment.config.membership.list_groups()[environment.group_index];
        self.node
            .get_port()
            .is_some_and(ReplicatedStateMachine::is_running)
            && environment.hints.disconnected_peers.len() + 1 < group.nodes.len()
    }

    /// Returns the totals of the replicated role's batches, or zeros without such a role.
    pub fn get_batch_counts(self) -> BatchCounts {
        self.node
            .get_port()
            .map(|port| port.batch_counts)
            .unwrap_or_default()
    }

    /// Returns what the log last passed to `Context::announce_batch_interval`, in the node's time.
    pub fn get_batch_schedule(self) -> BatchSchedule {
        self.node.environment.pacing.schedule
    }

    /// Whether a durable instance runs here or awaits an acknowledgement. A graceful stop waits for none.
    pub fn has_durable_work(self) -> bool {
        self.node.list_hosts().any(RoleExecutor::has_durable_work)
    }

    /// Whether [`Node::start`] was called.
    pub fn is_started(self) -> bool {
        self.node.hosts.iter().all(|host| host.is_running)
    }

    /// Returns the number of frames in all roles.
    pub fn count_frames(self) -> usize {
        self.node.list_hosts().map(RoleExecutor::count_frames).sum()
    }

    /// Lists the frames that have taken no step for more than `seconds`, in no particular order.
    pub fn list_blocked_frames(self, seconds: u64) -> impl Iterator<Item = FrameStatus<'a>> {
        let time_seconds = self.node.environment.now.as_secs().saturating_sub(seconds);
        self.node
            .list_hosts()
            .flat_map(move |host| host.list_frames_before(time_seconds))
    }

    /// Returns the [`crate::Gauges`] of the running roles, and of a replicated role that is not being rebuilt.
    pub fn list_gauges(self) -> std::collections::BTreeMap<&'static str, u64> {
        let (mut gauges, mut totals) = (Vec::new(), std::collections::BTreeMap::new());
        let is_follower = |host: &RoleExecutor| {
            host.get_program().role.is_replicated && host.log.storage.is_whole()
        };
        for host in self
            .node
            .list_hosts()
            .filter(|host| host.is_running || is_follower(host))
        {
            host.role.state.collect_gauges(&mut gauges);
        }
        for (name, value) in gauges {
            let total = totals.entry(name).or_default();
            *total = value.saturating_add(*total);
        }
        totals
    }

    /// Lists the gauges of the roles on the node's own disk, which need not have started.
    pub fn list_stored_gauges(self) -> Vec<crate::Gauge> {
        let mut gauges = Vec::new();
        for host in &self.node.hosts {
            host.role.state.collect_gauges(&mut gauges);
        }
        gauges
    }

    /// Returns what the roles last passed to `Context::set_voting`.
    pub fn get_voting(self) -> Option<bool> {
        self.node.environment.is_voting
    }

    /// Returns why this build cannot read its group's entries, or the first problem that a role has
    /// passed to `Context::set_problem`.
    pub fn get_problem(self) -> Option<&'a str> {
        self.node.list_hosts().find_map(|host| {
            host.log
                .storage
                .get_schema_error()
                .or(host.services.problem.as_deref())
        })
    }

    /// Returns the prefix of [`Node::list_requests`] that clients may call.
    pub fn list_client_requests(self) -> &'a [RequestInfo] {
        let count = (self.node.requests)
            .partition_point(|info| !BackupProcedure::is_reserved_name(info.name));
        &self.node.requests[..count]
    }

    /// Returns the index of `procedure` in [`Node::list_requests`].
    ///
    /// # Errors
    /// If no role of this node has it.
    pub fn find_backup_request(self, procedure: BackupProcedure) -> io::Result<usize> {
        let name = procedure.get_name();
        (self.node.requests.iter().position(|info| info.name == name))
            .ok_or_else(|| create_error(format!("the log of this node has no procedure `{name}`")))
    }
}
