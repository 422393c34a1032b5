//! Group commit across processes: logs on one disk share the syncs of one ring file.
//!
//! A log writes a batch to its own segment without a sync, and a copy to the ring. The copy makes
//! the batch durable until the segment is synced. The rules are in `docs/storage.md`.

mod file;
mod member;
mod replay;
mod state;
#[cfg(test)]
mod tests;
mod writer;

use std::path::PathBuf;
use std::time::Duration;

pub(crate) use replay::replay_ring;
pub(crate) use writer::RingWriter;

/// The ring of a log. The directories of all logs of one ring must have the same parent.
#[derive(Clone, Debug)]
pub struct RingOptions {
    /// The directory of the ring.
    pub path: PathBuf,
    /// Whether appends use the ring. Recovery reads it in either case.
    pub is_used_for_appends: bool,
    /// The capacity of the ring, if this log creates it.
    pub capacity_bytes: u64,
    /// The mean time between two syncs of the log's own segment.
    pub segment_sync_interval: Duration,
}

impl RingOptions {
    /// Returns the options for the ring at `path`, which `log_count` logs share.
    pub fn new(path: PathBuf, log_count: usize) -> Self {
        Self {
            path,
            // Fewer logs save too few syncs to pay for writing each byte twice.
            is_used_for_appends: log_count >= 16,
            capacity_bytes: (log_count as u64).clamp(4, 64) * (2 << 20),
            segment_sync_interval: Duration::from_millis(500),
        }
    }
}
