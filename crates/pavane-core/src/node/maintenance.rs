//! What the host does to a node's write-ahead log besides appending: compaction, salvage and import.

use super::Node;
use crate::codec::create_error;
use crate::storage::Selection;
use crate::{BackupProcedure, Output, Recovery, ShortageLevel, encode};
use std::io;

/// The result of [`Node::maintain_log`].
pub struct LogMaintenance<'a> {
    pub(super) node: &'a mut Node,
}

impl LogMaintenance<'_> {
    /// Makes [`Node::recover`] apply the records of a corrupt log that has lost the start of its last checkpoint. The roles
    /// then have only what those records have changed, so the node may export that, and must not serve.
    pub fn assume_genesis(&mut self) {
        (self.node.hosts.iter_mut()).for_each(|host| host.log.storage.assume_genesis());
    }

    /// Passes `chunk` to [`BackupProcedure::Import`], and each resulting record with its offset to
    /// `append_record`, which syncs it. It starts only the role of that procedure, so the node cannot serve afterwards.
    pub fn import_entries(
        &mut self,
        chunk: &[u8],
        append_record: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        (self.call_backup_procedure(BackupProcedure::Import, &encode(chunk), append_record))
            .map(drop)
    }

    /// Like [`Self::import_entries`] for any `procedure` that needs no message. Returns the encoded response.
    pub fn call_backup_procedure(
        &mut self,
        procedure: BackupProcedure,
        request: &[u8],
        mut append_record: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<Vec<u8>> {
        let request_index = self.node.get_status().find_backup_request(procedure)?;
        let (host_index, _) = self.node.request_targets[request_index];
        if !self.node.hosts[host_index].is_running {
            self.node.start_host(host_index, 0, Recovery::default())?;
        }
        self.node.handle_request(0, request_index, request);
        while let Some(write) = self.node.take_write() {
            append_record(write.offset, &write.bytes)?;
            self.node
                .handle_synced(self.node.get_status().get_end_offset());
        }
        while let Some(output) = self.node.poll_output() {
            if let Output::Response { result, .. } = output {
                return result
                    .map(|response| response.to_vec())
                    .map_err(io::Error::other);
            }
        }
        Err(create_error(format!(
            "`{}` has no response",
            procedure.get_name()
        )))
    }

    /// Returns the ascending offsets of the spilled payloads in the record at `offset`, which must be the
    /// last one that was taken or recovered. [`Node::recover`] ignores their bytes.
    pub fn list_payload_ranges(&mut self, offset: u64) -> Vec<std::ops::Range<u64>> {
        let mut ranges = Vec::new();
        for host in &mut self.node.hosts {
            (host.role.state).visit_selected(Selection::Active, &mut |_, _, field| {
                field.collect_payload_ranges(offset, &mut ranges)
            });
        }
        ranges.sort_unstable_by_key(|range| range.start);
        ranges
    }

    /// Starts the checkpoints that a shortage of disk space or damage requires. Call it before [`Node::run_ready`].
    pub fn poll_compaction(&mut self) {
        let disk = self.node.environment.disk.as_ref();
        self.report_damage(disk.map_or(0, |disk| disk.get_damage_end_offset()));
        self.node.compact_replicated_role();
        if self.node.get_status().is_space_low() || self.node.has_damaged_records() {
            self.node.compact_local_roles();
        }
    }

    /// Announces that a block before `end_offset` of a write-ahead log without metadata files is damaged.
    pub fn report_damage(&mut self, end_offset: u64) {
        if end_offset.min(self.node.production.end_offset)
            > self.node.get_status().get_rewrite_offset()
        {
            let applied_index = self.node.port.as_ref().map_or(0, |port| port.applied_index);
            self.node.compaction.rewrite_index =
                applied_index.max(self.node.get_status().get_log_progress().last_index) + 2;
            self.node.compaction.rewrite_offset = self.node.production.end_offset;
        }
    }

    /// Compares this node's free disk space with the size of its replicated role.
    pub fn measure_disk_shortage(&mut self) -> ShortageLevel {
        self.node.update_free_bytes();
        (self.node.port.as_ref()).map_or(ShortageLevel::None, |port| {
            port.host.log.storage.retention.get_shortage_level()
        })
    }
}
