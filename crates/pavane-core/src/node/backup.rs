//! The node's side of [`BackupProcedure`].

use super::Node;
use crate::codec::create_error;
use crate::{BackupProcedure, Output, Recovery, RequestInfo, encode};
use std::io;

impl Node {
    /// Returns the prefix of [`Node::list_requests`] that clients may call.
    pub fn list_client_requests(&self) -> &[RequestInfo] {
        let count =
            (self.requests).partition_point(|info| !BackupProcedure::is_reserved_name(info.name));
        &self.requests[..count]
    }

    /// Returns the index of `procedure` in [`Node::list_requests`].
    ///
    /// # Errors
    /// If no role of this node has it.
    pub fn find_backup_request(&self, procedure: BackupProcedure) -> io::Result<usize> {
        let name = procedure.get_name();
        (self.requests.iter().position(|info| info.name == name))
            .ok_or_else(|| create_error(format!("the log of this node has no procedure `{name}`")))
    }

    /// Returns the offset at which the last result of [`Node::take_write`] ends.
    pub fn get_end_offset(&self) -> u64 {
        self.production.end_offset
    }

    /// Makes [`Node::recover`] apply the records of a corrupt log that has lost the start of its last checkpoint. The roles
    /// then have only what those records have changed, so the node may export that, and must not serve.
    pub fn assume_genesis(&mut self) {
        (self.hosts.iter_mut()).for_each(|host| host.log.storage.assume_genesis());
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
        let request_index = self.find_backup_request(procedure)?;
        let (host_index, _) = self.request_targets[request_index];
        if !self.hosts[host_index].is_running {
            self.start_host(host_index, 0, Recovery::default())?;
        }
        self.handle_request(0, request_index, request);
        while let Some(write) = self.take_write() {
            append_record(write.offset, &write.bytes)?;
            self.handle_synced(self.get_end_offset());
        }
        while let Some(output) = self.poll_output() {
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
}
