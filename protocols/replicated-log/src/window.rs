//! The batches that a leader has taken and not yet committed (journal/pipelined-log.md).

use crate::messages::EntryId;
use std::collections::VecDeque;

/// A window of this size takes no further batch, so the fragments of a long record do not queue on a connection.
const MAX_WINDOW_BYTES: usize = 4 << 20;

#[pavane::data]
struct Batch {
    /// The end of the leader's log after the batch.
    last: EntryId,
    byte_count: usize,
}

/// The uncommitted batches of one term, oldest first. The first entry of the term counts as one.
#[pavane::data]
#[derive(Default)]
pub struct Window {
    committed_count: u64,
    batches: VecDeque<Batch>,
}

impl Window {
    pub fn count_uncommitted_batches(&self) -> usize {
        self.batches.len()
    }

    pub fn count_taken_batches(&self) -> u64 {
        self.committed_count + self.batches.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn has_capacity(&self, window_size: usize) -> bool {
        let byte_counts = self.batches.iter().map(|batch| batch.byte_count);
        self.batches.len() < window_size && byte_counts.sum::<usize>() < MAX_WINDOW_BYTES
    }

    /// Whether a batch after the first `batch_count` is committed.
    pub fn has_later_commit(&self, batch_count: u64) -> bool {
        self.committed_count > batch_count
    }

    pub fn push_batch(&mut self, last: EntryId, byte_count: usize) {
        self.batches.push_back(Batch { last, byte_count });
    }

    /// Removes the oldest batch if it is among the first `batch_count` of the term, and returns its `last`.
    pub fn pop_batch(&mut self, batch_count: u64) -> Option<EntryId> {
        let batch = (self.batches).pop_front_if(|_| self.committed_count < batch_count)?;
        self.committed_count += 1;
        Some(batch.last)
    }
}
