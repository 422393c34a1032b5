//! The intact entries of a log that this replica has set aside as corrupt (journal/bugs/corrupt-majority-lacks-commit.md).
//!
//! A recovery counts such a replica only beside a log that reaches its `lost_log_end`. A candidate with a shorter one
//! adopts these entries like those of a witness, one run at a time, so one corrupt log can fill the gaps of another.
//! A run is a part of the log of the leader that created its last entry, even if a damaged record has replaced it.

use super::BackupChunk;
use crate::Replica;
use crate::messages::{Append, Chunk, DiskReport, Entry, EntryId, Pull, Term, get_entry_bytes};
use pavane::prelude::*;

/// An exported chunk ends with the entry that exceeds this size.
const CHUNK_BYTES: usize = 512 << 10;

/// Consecutive entries of the corrupt log.
#[pavane::data]
struct Run {
    previous: EntryId,
    entries: Vec<Entry>,
    /// The index of a committed position, after which the entries hold a whole checkpoint.
    base_index: Option<u64>,
}

impl Run {
    fn get_position(&self, index: u64) -> Option<EntryId> {
        let term = match index.checked_sub(self.previous.index)?.checked_sub(1) {
            Some(offset) => self.entries.get(offset as usize)?.term,
            None => self.previous.term,
        };
        Some(EntryId { term, index })
    }

    fn get_last(&self) -> EntryId {
        (self.get_position(self.previous.index + self.entries.len() as u64))
            .expect("the run has its last entry")
    }

    /// Returns the last position that this run shares with the log that `term_ends` describes.
    fn find_common_position(&self, term_ends: &[EntryId]) -> Option<EntryId> {
        term_ends.iter().find_map(|end| {
            let count = self.entries.partition_point(|entry| entry.term <= end.term);
            let position = self.get_position(end.index.min(self.previous.index + count as u64))?;
            (position.term == end.term).then_some(position)
        })
    }
}

/// The runs of intact entries, which damaged records separate.
#[pavane::data]
#[derive(Default)]
pub struct SalvagedEntries(Vec<Run>);

impl SalvagedEntries {
    pub(super) fn find_payload(&self, position: EntryId) -> Option<Bytes> {
        self.0.iter().find_map(|run| {
            let offset = position.index.checked_sub(run.previous.index + 1)?;
            let entry = run.entries.get(offset as usize)?;
            (entry.term == position.term).then(|| entry.payload.clone())
        })
    }

    /// Returns the run that would make the log with `term_ends` longest, and their last common position or else the run's
    /// base. Only a run of `last_term`, the highest of all corrupt logs, replaces entries that a later leader may have committed.
    fn find_extension(&self, term_ends: &[EntryId], last_term: Term) -> Option<(&Run, EntryId)> {
        let find_start = |run: &Run| match run.find_common_position(term_ends) {
            Some(common) => {
                (common == term_ends[0] || run.get_last().term == last_term).then_some(common)
            }
            None => run.get_position(run.base_index?),
        };
        let longer_runs = self.0.iter().filter(|run| run.get_last() > term_ends[0]);
        (longer_runs.filter_map(|run| Some((run, find_start(run)?))))
            .max_by_key(|(run, _)| run.get_last())
    }
}

// The node that replays the corrupt log up to the end of a run.
impl Replica {
    /// Returns the first readable entries after `previous_index`, and the index at which they end. The elements before
    /// `first_index` precede a damaged record, which may have replaced them.
    pub(super) fn export_salvaged_entries(
        &self,
        first_index: u64,
        previous_index: u64,
        context: &Context,
    ) -> Option<(u64, Vec<u8>)> {
        let read_entry = |index| {
            let (term, payload) = (
                self.get_position(index)?.term,
                self.read_entry(index, context)?,
            );
            // `reset_log` stores its base without the payload.
            (index > self.get_base().index || !payload.is_empty()).then_some((term, payload))
        };
        let start = (first_index.max(previous_index + 1)).max(self.get_base().index);
        let (index, (term, _)) =
            (start..=self.get_last().index).find_map(|index| Some((index, read_entry(index)?)))?;
        // If any log has an entry of the same term at the previous index, that is the predecessor.
        let previous_term = match self.get_position(index - 1) {
            Some(previous) if index > first_index || index == 1 => previous.term,
            _ => term,
        };
        let mut byte_count = 0;
        let entries = (index..).map_while(read_entry).take_while(|(_, payload)| {
            let is_included = byte_count < CHUNK_BYTES;
            byte_count += get_entry_bytes(payload);
            is_included
        });
        let entries = Vec::from_iter(entries);
        let end_index = index - 1 + entries.len() as u64;
        // After damage, the first element need not be the base.
        let base_index = (*self.rebuild_base).max(if first_index == 0 {
            self.get_base().index
        } else {
            0
        });
        let has_base = (first_index.max(index - 1)..=end_index).contains(&base_index)
            && self.get_position(base_index).is_some();
        let chunk: BackupChunk = (
            has_base.then_some(base_index),
            (previous_term, index - 1),
            entries,
        );
        Some((end_index, pavane::encode(&chunk)))
    }
}

impl Replica {
    /// Keeps the next `entries`, which follow `previous`. An adoption needs a candidate of at least their term.
    pub(super) fn add_salvaged_entries(
        &mut self,
        base_index: Option<u64>,
        previous: EntryId,
        entries: Vec<Entry>,
    ) {
        self.observe_term(entries.last().map_or(0, |entry| entry.term));
        match self.salvaged_entries.0.last_mut() {
            Some(run) if run.get_last() == previous => {
                run.entries.extend(entries);
                run.base_index = run.base_index.max(base_index);
            }
            _ => self.salvaged_entries.0.push(Run {
                previous,
                entries,
                base_index,
            }),
        }
    }

    pub(crate) fn has_salvaged_entries(&self) -> bool {
        !self.salvaged_entries.0.is_empty()
    }

    /// Returns the end of the corrupt log if it has supplied entries, or else index 0.
    pub(super) fn find_salvaged_end(&self) -> EntryId {
        (self.lost_log_end.filter(|_| self.has_salvaged_entries())).unwrap_or_default()
    }

    /// Handles the `disks` of a recovery that they do not allow. A disk that is only suspected to be outdated stays unchanged.
    pub(super) fn request_salvaged_entries(&mut self, disks: &DiskReport, context: &Context) {
        if disks.salvaged_end > self.get_last()
            && !self.is_witness
            && (self.lost_log_end.is_some() || !self.is_log_incomplete(context))
        {
            self.request_adoption(disks.salvaged_end, true);
        }
    }

    /// `last_term` is that of the longest corrupt log.
    pub(super) fn read_salvaged_chunk(&self, pull: &Pull, last_term: Term) -> Option<Chunk> {
        let (salvaged, previous) = (self
            .salvaged_entries
            .find_extension(&pull.term_ends, last_term))
        .filter(|_| *self.term <= pull.term)?;
        let remaining = &salvaged.entries[(previous.index - salvaged.previous.index) as usize..];
        let mut byte_count = 0;
        let entries = remaining.iter().take(pull.entry_limit).take_while(|entry| {
            let is_included = byte_count < pull.chunk_bytes.max(1);
            byte_count += get_entry_bytes(&entry.payload);
            is_included
        });
        let entries = Vec::from_iter(entries.cloned());
        Some(Chunk {
            is_first: salvaged.find_common_position(&pull.term_ends).is_none(),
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
