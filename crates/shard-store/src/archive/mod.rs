//! The older part of the global log, which stays in the entries of the shard's replicated log.
//!
//! The archive is a series of *spans*: ranges of positions, each with the first entry that holds one
//! of its commits. A span ends with a record of its runs, so it can be read from the entries alone.
//! See journal/log-from-disk.md.

mod early;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

pub use early::EarlyBlock;
pub use reader::ArchiveReader;
pub use writer::{ArchiveLimits, ArchiveWriter, LogState};

use borsh::{BorshDeserialize, BorshSerialize};
use pavane::{Durable, DurableSchema, Sequence, UndoMethod};
use std::io;

/// The end of one span and the start of the next.
#[pavane::data]
#[derive(Copy)]
pub struct Boundary {
    /// The position after the shard's last commit so far.
    position: u64,
    /// No commit from `position` on was logged, or prepared, before this entry.
    entry_index: u64,
    /// The time for which the shard has had a leader.
    time_seconds: u64,
    /// The disk space that the shard has used up.
    byte_count: u64,
}

/// A range of positions, of which at least the last belongs to this shard.
#[pavane::data]
#[derive(Copy)]
struct Span {
    start: u64,
    end: u64,
    entry_index: u64,
    byte_count: u64,
}

/// The index of a shard's archive. It makes the replicas keep the entries that it refers to.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Archive {
    boundaries: Sequence<Boundary>,
}

impl Archive {
    /// Returns the position from which the archive has this shard's commits.
    pub fn get_first_position(&self) -> Option<u64> {
        Some(self.boundaries.get_first()?.position)
    }

    /// Whether it has dropped the position at which it began.
    pub fn is_trimmed(&self) -> bool {
        self.boundaries.get_range().start > 0
    }

    /// Drops everything.
    pub fn clear_spans(&mut self) {
        self.boundaries.drop_prefix(u64::MAX);
    }

    /// Iterates over the spans that end after `position`.
    fn iter_spans(&self, position: u64) -> impl Iterator<Item = Span> {
        let boundaries = &self.boundaries;
        let index = boundaries.find_partition_point(|boundary| boundary.position <= position);
        let starts = boundaries.iter_from(index.saturating_sub(1));
        let pairs = starts.clone().zip(starts.skip(1));
        let spans = pairs.map(|(start, end)| Span {
            start: start.position,
            end: end.position,
            entry_index: start.entry_index,
            byte_count: end.byte_count - start.byte_count,
        });
        spans.filter(|span| span.start < span.end)
    }

    /// Drops the first boundaries, while they satisfy `is_lost`.
    fn drop_boundaries(&mut self, is_lost: impl FnMut(&Boundary) -> bool) {
        let index = self.boundaries.find_partition_point(is_lost);
        self.boundaries.drop_prefix(index);
    }
}

impl DurableSchema for Archive {
    type Records = (Boundary,);
}

impl Durable for Archive {
    fn get_identity(&mut self) -> &mut pavane::ValueIdentity {
        self.boundaries.get_identity()
    }

    fn has_changes(&self) -> bool {
        self.boundaries.has_changes()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, offset: Option<u64>) {
        self.boundaries.take_changes(output, offset);
    }

    fn can_batch_changes(&self) -> bool {
        true
    }

    fn apply_changes(&mut self, changes: &[u8], offset: Option<u64>) -> io::Result<()> {
        self.boundaries.apply_changes(changes, offset)
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        self.boundaries.write_chunk(cursor, byte_limit, output)
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.boundaries.apply_chunk(chunk)
    }

    fn begin_rebuild(&mut self) {
        self.boundaries.begin_rebuild();
    }

    fn get_undo_method(&self) -> UndoMethod {
        self.boundaries.get_undo_method()
    }

    fn set_undo_recording(&mut self, is_enabled: bool) {
        self.boundaries.set_undo_recording(is_enabled);
    }

    fn take_undo(&mut self) -> Vec<u8> {
        self.boundaries.take_undo()
    }

    fn apply_undo(&mut self, undo: &[u8]) -> io::Result<()> {
        self.boundaries.apply_undo(undo)
    }

    fn get_retained_index(&self) -> Option<u64> {
        Some(self.boundaries.get_first()?.entry_index)
    }
}
