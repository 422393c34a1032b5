//! How a replicated role reads old entries of its group's log.
//!
//! The role asks for the entries from an index on, the log supplies a batch of them as its disk
//! delivers, and the role takes that batch. No step waits for the disk. In the checker a role has
//! entries only with `Fidelity::has_entries`. If it runs without its log, each step is one entry.

use super::Context;
use crate::storage::{PartialRecord, list_field_changes};
use crate::timing::Hint;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::ops::Range;

/// The state that the role and its log share.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryReads {
    /// The stored entries that the role contains. `None` without a log.
    #[borsh(skip)]
    pub range: Option<Range<u64>>,
    requested_index: Option<u64>,
    supplied: Option<Vec<Bytes>>,
    /// The index of the next entry that the role takes, and the fragments that directly precede it.
    #[borsh(skip)]
    next_index: u64,
    #[borsh(skip)]
    partial_record: PartialRecord,
    /// Replaces the log of a replicated role that the checker runs without it.
    pub simulated_log: Option<SimulatedLog>,
}

/// The retained entries of a role that runs without its log.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SimulatedLog {
    dropped_count: u64,
    pub payloads: Vec<Bytes>,
}

impl SimulatedLog {
    fn get_range(&self) -> Range<u64> {
        self.dropped_count + 1..self.dropped_count + 1 + self.payloads.len() as u64
    }

    /// Returns `count` entries from `index`, which is in range. A count of 0 drops that entry.
    fn read_entries(&mut self, index: u64, count: u64) -> Vec<Bytes> {
        let offset = (index - self.dropped_count - 1) as usize;
        if count == 0 {
            self.payloads.drain(..=offset);
            self.dropped_count = index;
            return Vec::new();
        }
        self.payloads[offset..][..count as usize].to_vec()
    }
}

/// The methods for a replicated role.
impl Context<'_> {
    /// Returns the indices of the committed entries that this node stores. The changes of this step
    /// go to the entry at its end, or a later one. It is `None` without a log.
    pub fn get_entry_range(&self) -> Option<Range<u64>> {
        self.record_entry_read();
        let reads = &self.environment.entry_reads;
        (reads.simulated_log.as_ref().map(SimulatedLog::get_range)).or(reads.range.clone())
    }

    fn record_entry_read(&self) {
        let environment = &self.environment;
        environment.record_read(|reads| {
            let groups = environment.config.membership.list_groups();
            reads.has_entries |= groups[environment.group_index].kind.is_replicated();
        });
    }

    /// Asks the log for some entries from `index` on. It replaces the previous request.
    pub fn request_entries(&mut self, index: u64) {
        self.record_entry_read();
        if !self.environment.is_checked() || self.environment.fidelity.has_entries {
            let reads = &mut self.environment.entry_reads;
            (reads.requested_index, reads.supplied) = (Some(index), None);
            if std::mem::replace(&mut reads.next_index, index) != index {
                reads.partial_record = PartialRecord::default();
            }
        }
    }

    /// Whether the log has answered [`Self::request_entries`].
    pub fn has_supplied_entries(&self) -> bool {
        let reads = &self.environment.entry_reads;
        reads.supplied.is_some()
            || reads.simulated_log.is_some()
                && reads.requested_index.is_some()
                && self.environment.read_hint(Hint::EntriesSupplied, 2) == Some(0)
    }

    /// Returns the answer of the simulated log. The checker tries each length.
    fn take_simulated_entries(&mut self) -> Option<Vec<Bytes>> {
        let reads = &mut self.environment.entry_reads;
        let range = reads.simulated_log.as_ref()?.get_range();
        let index = reads
            .requested_index
            .take()
            .filter(|index| range.contains(index))?;
        let omitted_count =
            (self.environment).read_hint(Hint::SuppliedEntryCount, range.end - index + 1)?;
        Some(
            self.environment
                .entry_reads
                .simulated_log
                .as_mut()?
                .read_entries(index, range.end - index - omitted_count),
        )
    }

    /// Takes that answer: the number of entries, which is 0 if the first is no longer stored, and
    /// the changes that they hold for the field `name`, such as `Role.field`. A record that spans
    /// several entries counts for the last one, if consecutive requests have read all of them.
    pub fn take_entry_changes(&mut self, name: &str) -> (u64, Vec<Bytes>) {
        let payloads = (self.environment.entry_reads.supplied.take())
            .or_else(|| self.take_simulated_entries())
            .unwrap_or_default();
        let (reads, mut changes) = (&mut self.environment.entry_reads, Vec::new());
        reads.next_index += payloads.len() as u64;
        let add_changes = |payload| {
            if let Some(record) = reads.partial_record.add_entry(payload)? {
                changes.extend(list_field_changes(&record, name)?);
            }
            std::io::Result::Ok(())
        };
        payloads
            .iter()
            .try_for_each(add_changes)
            .expect("a committed entry is a record");
        (payloads.len() as u64, changes)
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
