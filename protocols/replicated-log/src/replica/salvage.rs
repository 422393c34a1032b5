//! The last entries of a log that this replica has set aside as corrupt (journal/bugs/corrupt-majority-lacks-commit.md).
//!
//! A recovery counts such a replica only beside a log that reaches its `lost_log_end`. A candidate with a shorter one
//! adopts these entries like those of a witness. They only extend its log, at a position that both logs have.

use crate::Replica;
use crate::messages::{Append, Chunk, DiskReport, Entry, EntryId, Pull, get_entry_bytes};
use pavane::prelude::*;

/// Consecutive entries of the corrupt log.
#[pavane::data]
#[derive(Default)]
pub struct SalvagedEntries {
    previous: EntryId,
    entries: Vec<Entry>,
}

impl SalvagedEntries {
    fn get_position(&self, index: u64) -> Option<EntryId> {
        let term = match index.checked_sub(self.previous.index)?.checked_sub(1) {
            Some(offset) => self.entries.get(offset as usize)?.term,
            None => self.previous.term,
        };
        Some(EntryId { term, index })
    }

    pub(super) fn find_payload(&self, position: EntryId) -> Option<Bytes> {
        let offset = position.index.checked_sub(self.previous.index + 1)?;
        let entry = self.entries.get(offset as usize)?;
        (entry.term == position.term).then(|| entry.payload.clone())
    }

    /// Whether they continue the log that ends at `last`.
    fn can_extend(&self, last: EntryId) -> bool {
        self.get_position(last.index) == Some(last) && self.get_position(last.index + 1).is_some()
    }
}

impl Replica {
    /// Keeps the next `entries`, which follow `previous`. An adoption needs a candidate of at least their term.
    pub(super) fn add_salvaged_entries(&mut self, previous: EntryId, entries: Vec<Entry>) {
        self.observe_term(entries.last().map_or(0, |entry| entry.term));
        let salvaged = &mut self.salvaged_entries;
        if salvaged.get_position(previous.index) != Some(previous) || salvaged.can_extend(previous)
        {
            *salvaged = SalvagedEntries {
                previous,
                entries: Vec::new(),
            };
        }
        salvaged.entries.extend(entries);
    }

    pub(crate) fn has_salvaged_entries(&self) -> bool {
        !self.salvaged_entries.entries.is_empty()
    }

    /// Returns the end of the corrupt log if its salvaged entries continue the log that ends at `last`, or else index 0.
    pub(super) fn find_salvaged_end(&self, last: EntryId) -> EntryId {
        (self
            .lost_log_end
            .filter(|_| self.salvaged_entries.can_extend(last)))
        .unwrap_or_default()
    }

    /// Handles the `disks` of a recovery that they do not allow.
    pub(super) fn request_salvaged_entries(&mut self, disks: &DiskReport, context: &Context) {
        if disks.salvaged_end > self.get_last()
            && !self.is_witness
            && !self.is_log_incomplete(context)
        {
            self.request_adoption(disks.salvaged_end, true);
        }
    }

    pub(super) fn read_salvaged_chunk(&self, pull: &Pull) -> Option<Chunk> {
        let (salvaged, previous) = (&self.salvaged_entries, pull.term_ends[0]);
        if !salvaged.can_extend(previous) || *self.term > pull.term {
            return None;
        }
        let remaining = &salvaged.entries[(previous.index - salvaged.previous.index) as usize..];
        let mut byte_count = 0;
        let entries = remaining.iter().take(pull.entry_limit).take_while(|entry| {
            let is_included = byte_count < pull.chunk_bytes.max(1);
            byte_count += get_entry_bytes(&entry.payload);
            is_included
        });
        let entries = Vec::from_iter(entries.cloned());
        Some(Chunk {
            is_first: false,
            is_last: entries.len() == remaining.len(),
            append: Append {
                term: pull.term,
                previous,
                entries,
                commit_index: 0,
                is_heartbeat: false,
                is_stalled: false,
                problem: None,
                summary: Vec::new(),
            },
            term_ends: Default::default(),
            epoch_starts: Default::default(),
        })
    }
}
