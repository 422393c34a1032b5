//! Frees the write-ahead log without waiting for changes, when it is short of space or damaged.

use super::Node;
use crate::executor::RoleExecutor;
use crate::{DiskSpace, StorageReport};

/// A forced pass of a role on the write-ahead log frees at least this many bytes, and twice its own size.
const MIN_FREED_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct CompactionState {
    pub space: Option<DiskSpace>,
    /// The join of the reports of the other replicas.
    pub peer_report: StorageReport,
    /// The end of the write-ahead log when damage was last found. All earlier records must be dropped.
    pub rewrite_offset: u64,
    /// The second entry of the group's log after `rewrite_offset`. A log also keeps the entry before its first.
    pub rewrite_index: u64,
}

impl Node {
    /// Returns the disk space of the records from `offset` on.
    fn count_log_bytes(&self, offset: u64) -> u64 {
        let disk = self.environment.disk.as_ref();
        let padded_bytes = disk.and_then(|disk| disk.count_padded_bytes(offset));
        (self.production.end_offset.saturating_sub(offset)).max(padded_bytes.unwrap_or(0))
    }

    pub(super) fn update_free_bytes(&mut self) {
        let quota_bytes = (self.environment.hints.disk_limit_bytes).map(|limit_bytes| {
            limit_bytes
                .saturating_sub(self.count_log_bytes(self.get_status().get_retained_offset()))
        });
        let Some(disk) = &self.environment.disk else {
            return;
        };
        let port_host = self.port.as_mut().map(|port| &mut port.host);
        for host in self.hosts.iter_mut().chain(port_host) {
            host.log.storage.retention.min_record_bytes = disk.get_min_record_bytes();
        }
        let Some(port) = &mut self.port else {
            return;
        };
        let retention = &mut port.host.log.storage.retention;
        let available_bytes = disk.get_available_bytes().unwrap_or(u64::MAX);
        let disk_bytes = disk.get_free_bytes().map(|free_bytes| {
            retention.reserve_unphased_bytes(DiskSpace {
                free_bytes,
                available_bytes,
            })
        });
        retention.free_bytes = disk_bytes.into_iter().chain(quota_bytes).min();
        retention.unshared_bytes = disk.get_unshared_bytes();
        self.compaction.space = (retention.free_bytes).map(|free_bytes| DiskSpace {
            free_bytes,
            available_bytes: match retention.is_awaiting_checkpoint {
                true => u64::MAX,
                false => available_bytes,
            },
        });
    }

    pub(super) fn has_damaged_records(&self) -> bool {
        self.get_status().get_rewrite_offset() > 0
            && self.get_status().get_retained_offset() < self.get_status().get_rewrite_offset()
    }

    pub(super) fn compact_replicated_role(&mut self) {
        let report = self
            .get_status()
            .get_storage_report()
            .join(self.compaction.peer_report);
        let Some(port) = &mut self.port else {
            return;
        };
        let retention = &mut port.host.log.storage.retention;
        (retention.group_space, retention.min_retained_index) =
            (report.space, self.compaction.rewrite_index);
        if !port.is_running() || port.host.log.storage.is_checkpoint_forced() {
            return;
        }
        if let Some(index) = self.find_required_index(report)
            && let Some(port) = &mut self.port
        {
            port.force_checkpoint(index);
        }
    }

    /// Returns the entry from which the group needs a checkpoint, if it needs one.
    fn find_required_index(&self, report: StorageReport) -> Option<u64> {
        let port = self.port.as_ref()?;
        if port.get_checkpoint_index() < report.required_index {
            return Some(report.required_index);
        }
        let count_log_bytes = || self.count_log_bytes(self.get_status().get_retained_offset());
        (port
            .host
            .log
            .storage
            .retention
            .is_compaction_due(count_log_bytes))
        .then_some(port.applied_index + 1)
    }

    /// The last pass of a role keeps the records before the payloads that remain.
    pub(super) fn compact_local_roles(&mut self) {
        let payload_offsets = self
            .hosts
            .iter()
            .filter_map(RoleExecutor::get_payload_offset);
        let needed_offset = payload_offsets.fold(self.production.end_offset, u64::min);
        for index in 0..self.hosts.len() {
            let storage = &self.hosts[index].log.storage;
            let Some(offset) = storage
                .get_checkpoint_position()
                .filter(|_| self.hosts[index].is_running)
            else {
                continue;
            };
            let freed_bytes =
                (self.count_log_bytes(offset)).saturating_sub(self.count_log_bytes(needed_offset));
            let position =
                match freed_bytes >= MIN_FREED_BYTES.max(2 * storage.retention.get_cycle_bytes()) {
                    true if self.get_status().is_space_low() => needed_offset,
                    _ => 0,
                };
            self.hosts[index].force_checkpoint(position.max(self.compaction.rewrite_offset));
        }
    }
}
