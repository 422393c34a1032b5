//! The tunable parameters of the log.

use std::time::Duration;

/// How a new segment file gets its disk space. A recycled file needs none of these.
///
/// The measurements are in `journal/write-ahead-log.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Allocation {
    /// Prewrites while batches are small and reserves while they are large.
    #[default]
    Adaptive,
    /// Writes zeros ahead, so that a sync needs no metadata update. Not the default because it
    /// doubles the bytes written while the log grows; select it if disk bandwidth is plentiful.
    Prewrite,
    /// Reserves extents without writing them, which saves the zeros. Not the default because
    /// every sync then commits the file system's journal; select it on a copy-on-write file
    /// system, where prewriting gains nothing.
    Reserve,
}

/// The parameters of a log. They may differ between runs on one directory.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The size of the first segment after recovery. Each later segment doubles it.
    pub initial_segment_bytes: u64,
    /// The size at which the doubling stops.
    pub max_segment_bytes: u64,
    /// How new segment files get their disk space.
    pub allocation: Allocation,
    /// Whether recovery starts at the offset of [`Writer::set_checkpoint`](crate::Writer::set_checkpoint),
    /// if that skips more than two full segments. It then reads about a tenth of a replica's log.
    /// Off by default, because only a later read finds damage to the skipped records, and a long gap
    /// looks like the end of the log. Turn it on if peers hold the data (`journal/recovery-time.md`).
    pub starts_at_checkpoint: bool,
    /// Whether recovery starts at the stored checkpoint however little that skips, and accepts any damage before it.
    /// Off by default, because the damaged records stay unreadable. Turn it on after a recovery of the only copy has failed
    /// (`journal/bugs/only-copy-is-not-rewritten.md`).
    pub skips_damaged_prefix: bool,
    /// Whether [`Writer::append_record`](crate::Writer::append_record) keeps a second copy of each record
    /// without its payloads, which recovery returns in place of a damaged one. Off by default, because
    /// the caller must then obtain the payloads elsewhere. Turn it on if peers hold them
    /// (`journal/entry-repair.md`).
    pub copies_metadata: bool,
    /// The time between two syncs of those copies, while records are appended. A power loss discards the later ones.
    pub metadata_sync_interval: Duration,
    /// An offset after which no caller has relied on the log, if one is known. Recovery then accepts a deleted or
    /// unreadable part of the last segments that follows it, and discards that part.
    pub acknowledged_offset: Option<u64>,
}

impl Options {
    pub(crate) fn is_worth_skipping(&self, offsets: std::ops::Range<u64>) -> bool {
        offsets.end.saturating_sub(offsets.start) / 2 > self.max_segment_bytes
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            initial_segment_bytes: 256 << 10,
            max_segment_bytes: 16 << 20,
            allocation: Allocation::default(),
            starts_at_checkpoint: false,
            skips_damaged_prefix: false,
            copies_metadata: false,
            metadata_sync_interval: Duration::from_millis(250),
            acknowledged_offset: None,
        }
    }
}
