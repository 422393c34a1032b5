//! How a leader adds spans to the archive, and expires them.

use super::{Archive, Boundary};
use crate::Store;
use crate::record::{Record, write_integer};
use global_order::{Run, TransactionId};
use std::{ops::Range, time::Duration};

/// A span ends at this size, or with the second in which it began.
const SPAN_BYTES: u64 = 256 << 10;
/// A span without commits ends after so many entries, so that it does not retain them for ever.
const EMPTY_SPAN_ENTRY_COUNT: u64 = 64;
/// The typical disk space of an entry beyond its changes.
const ENTRY_BYTES: u64 = 2 << 10;

/// How much of the archive is kept.
#[derive(Clone, Copy)]
pub struct ArchiveLimits {
    /// The age at which a span is dropped.
    pub retention: Duration,
    /// The size of the later spans at which a span is dropped.
    pub byte_count: u64,
}

/// The progress of a shard, between two slices.
pub struct LogState {
    /// The result of `Context::get_entry_range`.
    pub entries: Range<u64>,
    /// The indices of the single-shard commits that no applied slice covers.
    pub uncovered_indices: Range<u64>,
    /// The position of the last transaction, or 0.
    pub transaction_position: u64,
}

/// The commits that had no position when the log ended before `entry_index`.
#[pavane::data]
struct Undecided {
    entry_index: u64,
    single_count: u64,
    ids: Vec<TransactionId>,
}

/// The volatile state of a leader that maintains an [`Archive`].
#[pavane::data]
pub struct ArchiveWriter {
    time_seconds: u64,
    byte_count: u64,
    /// The end of the entries in `byte_count`.
    counted_index: u64,
    /// The position after the last commit of the applied slices.
    position: u64,
    /// The runs since the last boundary.
    runs: Vec<Run>,
    /// No commit without a position was logged before this entry.
    entry_index: Option<u64>,
    /// Gives the next value of `entry_index`.
    undecided: Option<Undecided>,
}

impl ArchiveWriter {
    /// Continues `archive`. `runs` are those of the applied slices from `first_position` on.
    pub fn new(
        archive: &Archive,
        first_position: u64,
        runs: impl Iterator<Item = Run>,
        state: &LogState,
    ) -> Self {
        let last = archive.boundaries.get_last();
        let position = last.map_or(first_position, |last| last.position);
        let mut writer = Self {
            time_seconds: last.map_or(0, |last| last.time_seconds),
            byte_count: last.map_or(0, |last| last.byte_count),
            counted_index: state.entries.end,
            position,
            runs: Vec::new(),
            entry_index: last.map(|last| last.entry_index),
            undecided: None,
        };
        (runs.filter(|run| run.first_position >= position)).for_each(|run| writer.add_run(run));
        writer
    }

    /// Notes the run of a slice that was applied.
    pub fn add_run(&mut self, run: Run) {
        if run.length > 0 {
            self.position = run.get_end_position();
            self.runs.push(run);
        }
    }

    /// Follows the start, and the application of slices. It ends the current span if that is full, or
    /// begins below `first_position`, from which on the store has the log in memory.
    pub fn update_archive(
        &mut self,
        archive: &mut Archive,
        store: &mut Store,
        first_position: u64,
        state: &LogState,
    ) {
        self.observe_state(store, state);
        let Some(entry_index) = self.entry_index else {
            // The archive will begin after these commits.
            return self.runs.clear();
        };
        if let Some(last) = archive.boundaries.get_last() {
            if last.position == self.position {
                if entry_index < last.entry_index + EMPTY_SPAN_ENTRY_COUNT {
                    return;
                }
            } else if last.position < first_position
                || self.byte_count >= last.byte_count + SPAN_BYTES
            {
                let (end, runs) = (self.position, encode_runs(&self.runs));
                store.log_record(Record::EndSpan { end, runs });
            } else {
                return;
            }
        }
        self.runs.clear();
        archive.boundaries.push(Boundary {
            position: self.position,
            entry_index,
            time_seconds: self.time_seconds,
            byte_count: self.byte_count,
        });
    }

    fn observe_state(&mut self, store: &mut Store, state: &LogState) {
        let (end_index, uncovered) = (state.entries.end, &state.uncovered_indices);
        let entry_count = end_index - std::mem::replace(&mut self.counted_index, end_index);
        self.byte_count += std::mem::take(&mut store.logged_bytes) + entry_count * ENTRY_BYTES;
        self.position = self.position.max(state.transaction_position + 1);

        let parts = store.get_parts();
        let is_decided = |undecided: &mut Undecided| {
            // Each id is looked up about once, however many slices it takes to decide them all.
            let last_index = undecided.ids.iter().rposition(|id| parts.contains_key(id));
            undecided
                .ids
                .truncate(last_index.map_or(0, |index| index + 1));
            undecided.ids.is_empty() && undecided.single_count <= uncovered.start
        };
        if let Some(decided) = self.undecided.take_if(is_decided) {
            self.entry_index = Some(decided.entry_index);
        }
        if parts.is_empty() && uncovered.is_empty() {
            self.entry_index = Some(end_index);
        } else if self.undecided.is_none() {
            self.undecided = Some(Undecided {
                entry_index: end_index,
                single_count: uncovered.end,
                ids: parts.keys().copied().collect(),
            });
        }
    }

    /// Runs once a second. It ends the current span, and drops those that exceed `limits` or whose
    /// entries this node lacks.
    pub fn advance_time(
        &mut self,
        archive: &mut Archive,
        store: &mut Store,
        limits: ArchiveLimits,
        state: &LogState,
    ) {
        self.update_archive(archive, store, u64::MAX, state);
        self.time_seconds += 1;
        let index = archive.boundaries.find_partition_point(|boundary| {
            Duration::from_secs(self.time_seconds - boundary.time_seconds) > limits.retention
                || self.byte_count - boundary.byte_count > limits.byte_count
        });
        archive.boundaries.drop_prefix(index.saturating_sub(1));
        archive.drop_boundaries(|boundary| boundary.entry_index < state.entries.start);
    }
}

/// Encodes the first index, and then the distance from the previous run and the length of each.
fn encode_runs(runs: &[Run]) -> Vec<u8> {
    let (mut bytes, mut position) = (Vec::new(), 0);
    write_integer(runs.first().map_or(0, |run| run.first_index), &mut bytes);
    for run in runs {
        write_integer(run.first_position - position, &mut bytes);
        write_integer(run.length, &mut bytes);
        position = run.get_end_position();
    }
    bytes
}
