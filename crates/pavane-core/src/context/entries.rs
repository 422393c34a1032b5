//! How a replicated role reads old entries of its group's log.
//!
//! The role asks for the entries from an index on, the log supplies a batch of them as its disk
//! delivers, and the role takes that batch. No step waits for the disk. The checker has no disk, so
//! there a role has no entries.

use super::Context;
use crate::storage::list_field_changes;
use bytes::Bytes;
use std::ops::Range;

/// The state that the role and its log share.
#[derive(Default)]
pub(crate) struct EntryReads {
    /// The stored entries that the role contains. `None` without a log, and in the checker.
    pub range: Option<Range<u64>>,
    requested_index: Option<u64>,
    supplied: Option<Vec<Bytes>>,
}

/// The methods for a replicated role.
impl Context<'_> {
    /// Returns the indices of the committed entries that this node stores. The changes of this step
    /// go to the entry at its end, or a later one. It is `None` without a log, and in the checker.
    pub fn get_entry_range(&self) -> Option<Range<u64>> {
        self.note_entry_read();
        self.environment.entry_reads.range.clone()
    }

    /// Makes the checker's report print that it explores no such read.
    fn note_entry_read(&self) {
        self.environment.timing_reads.borrow_mut().0.has_entries = true;
    }

    /// Asks the log for some entries from `index` on. It replaces the previous request.
    pub fn request_entries(&mut self, index: u64) {
        self.note_entry_read();
        let reads = &mut self.environment.entry_reads;
        (reads.requested_index, reads.supplied) = (Some(index), None);
    }

    /// Whether the log has answered [`Self::request_entries`].
    pub fn has_supplied_entries(&self) -> bool {
        self.environment.entry_reads.supplied.is_some()
    }

    /// Takes that answer: the number of entries, which is 0 if the first is no longer stored, and
    /// the changes that they hold for the field `name`, such as `Role.field`.
    pub fn take_entry_changes(&mut self, name: &str) -> (u64, Vec<Bytes>) {
        let payloads = (self.environment.entry_reads.supplied.take()).unwrap_or_default();
        let changes = payloads.iter().flat_map(|payload| {
            list_field_changes(payload, name).expect("a committed entry is a record")
        });
        (payloads.len() as u64, changes.collect())
    }
}

/// The methods for a role that implements a log.
impl Context<'_> {
    /// Returns the index from which the replicated role waits for entries.
    pub fn get_requested_index(&self) -> Option<u64> {
        (self.environment.entry_reads.requested_index).filter(|_| self.get_port().is_running())
    }

    /// Answers with the payloads of consecutive committed entries, or with none if the first is dropped.
    pub fn supply_entries(&mut self, payloads: Vec<Bytes>) {
        let reads = &mut self.environment.entry_reads;
        (reads.requested_index, reads.supplied) = (None, Some(payloads));
    }
}
