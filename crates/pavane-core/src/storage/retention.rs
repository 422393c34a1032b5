//! When a phased pass is due, and how much of a group's log is kept before its checkpoint.
//!
//! A pass frees nothing while a field retains the entries before it, so passes are then rare. Both
//! the retention and the interval shrink with the free disk space. See journal/log-from-disk.md.

use super::DurableFields;
use crate::settings::Settings;
use crate::{DiskSpace, PHASE_COUNT, ShortageLevel};
use std::time::Duration;

/// The factor by which retained entries lengthen the interval between two passes.
const RETAINED_INTERVAL_FACTOR: u64 = 4;
/// One interval takes at most this fraction of the free space, so that a whole cycle fits.
const FREE_SPACE_DIVISOR: u64 = 6;
/// With less free space than this, or than a cycle of passes writes, no entry is retained.
const MIN_RESERVED_BYTES: u64 = 64 << 20;
/// Phased fields below this fraction of the free space may share one phase.
const SINGLE_PHASE_DIVISOR: u64 = 24;
/// A phased pass writes little, so its chunks are this many times smaller. It then spans most of the
/// time to the next one, and the disk sees no burst.
const PHASED_CHUNK_DIVISOR: usize = 4;
/// The same while syncs take longer than `CONGESTED_SYNC_DELAY`.
const CONGESTED_CHUNK_DIVISOR: usize = 64;
const CONGESTED_SYNC_DELAY: Duration = Duration::from_millis(30);
/// The most that a forced pass leaves available, for the segments that a log allocates in advance.
const MAX_MARGIN_BYTES: u64 = 32 << 20;
/// A forced checkpoint frees at least this many bytes, and this fraction of what it writes.
const MIN_OBSOLETE_BYTES: u64 = 1 << 20;
const OBSOLETE_DIVISOR: u64 = 4;
/// That fraction while a replica has no free space.
const CRITICAL_OBSOLETE_DIVISOR: u64 = 16;

/// The counters at the start of a forced checkpoint.
#[derive(Clone, Copy, Debug, Default)]
struct Baseline {
    change_bytes: u64,
    cycle_bytes: u64,
}

/// The inputs of these decisions. They have no effect in the checker, where no field retains entries.
#[derive(Debug, Default)]
pub(crate) struct Retention {
    /// This node's share of the free disk space, if it is known.
    pub free_bytes: Option<u64>,
    /// See `Disk::get_unshared_bytes`.
    pub unshared_bytes: Option<u64>,
    /// Whether this replica stores no entry until one of them begins a checkpoint that replaces its log.
    pub is_awaiting_checkpoint: bool,
    /// The least space among the replicas of the group. Their leader paces the passes of all.
    pub group_space: Option<DiskSpace>,
    /// See `Disk::get_min_record_bytes`.
    pub min_record_bytes: usize,
    /// No entry before this index is retained behind the checkpoint.
    pub min_retained_index: u64,
    /// The duration of this node's latest sync.
    pub sync_delay: Duration,
    /// The least result of `Durable::get_retained_index`.
    requested_index: Option<u64>,
    phased_bytes: u64,
    /// `phased_bytes` at the start of the latest pass.
    pub(super) pass_phased_bytes: u64,
    /// The sum of `Durable::get_unphased_bytes`.
    unphased_bytes: u64,
    /// The size of the latest pass of a role without phases.
    pub(super) whole_pass_bytes: u64,
    /// The disk space of all changes so far.
    pub(super) change_bytes: u64,
    /// That of the forced checkpoint in progress, and that of the last one that was completed.
    pending_baseline: Baseline,
    baseline: Option<Baseline>,
}

impl Retention {
    pub(super) fn inspect_fields(&mut self, fields: &mut dyn DurableFields) {
        let summary = fields.summarize_fields();
        self.requested_index = summary.retained_index;
        (self.phased_bytes, self.unphased_bytes) =
            (summary.phased_bytes.unwrap_or(0), summary.unphased_bytes);
    }

    /// Returns the approximate size of a checkpoint.
    pub fn get_cycle_bytes(&self) -> u64 {
        self.phased_bytes + self.unphased_bytes + self.whole_pass_bytes
    }

    fn get_reserved_bytes(&self) -> u64 {
        self.get_cycle_bytes().max(MIN_RESERVED_BYTES)
    }

    /// Lowers the free bytes of a file system so that what no deletion frees can still be rewritten once
    /// they are used up, beside its margin and half of its reserve.
    pub fn reserve_unphased_bytes(&self, space: DiskSpace) -> u64 {
        let limit_bytes = space.free_bytes.midpoint(space.available_bytes);
        (space.free_bytes).min(
            limit_bytes
                .saturating_sub(self.unphased_bytes + self.unphased_bytes.min(MAX_MARGIN_BYTES)),
        )
    }

    /// Whether so little space is free that this node retains no entry behind the checkpoint.
    pub fn is_space_low(&self) -> bool {
        (self.free_bytes).is_some_and(|free_bytes| free_bytes < self.get_reserved_bytes())
    }

    /// Returns the most that a catch-up may store, once every leader takes this replica for low on space.
    pub fn get_catch_up_limit(&self) -> Option<u64> {
        let bytes = (self.unshared_bytes).filter(|_| self.free_bytes < Some(MIN_RESERVED_BYTES))?;
        Some(bytes - MAX_MARGIN_BYTES.min(bytes / 2))
    }

    /// Whether a replica is low on space, and a checkpoint would free enough of a log of `count_log_bytes`.
    pub fn is_compaction_due(&self, count_log_bytes: impl FnOnce() -> u64) -> bool {
        let free_bytes = self.group_space.map_or(u64::MAX, |space| space.free_bytes);
        if free_bytes >= self.get_reserved_bytes() {
            return false;
        }
        let cycle_bytes = self.get_cycle_bytes();
        // The log may exceed `cycle_bytes` for reasons that a checkpoint does not remove, so the
        // next one waits for changes or deletions.
        let recent_bytes = self.baseline.map_or(u64::MAX, |baseline| {
            (self.change_bytes - baseline.change_bytes + baseline.cycle_bytes)
                .saturating_sub(cycle_bytes)
        });
        let required_bytes = match self.compute_level(free_bytes) {
            ShortageLevel::None => (cycle_bytes / OBSOLETE_DIVISOR).max(free_bytes / 2),
            ShortageLevel::Low => cycle_bytes / OBSOLETE_DIVISOR,
            ShortageLevel::Critical => cycle_bytes / CRITICAL_OBSOLETE_DIVISOR,
        };
        recent_bytes.min(count_log_bytes().saturating_sub(cycle_bytes))
            >= required_bytes.max(MIN_OBSOLETE_BYTES)
    }

    /// Whether a forced chunk may follow the `written_bytes` of the pass of `phase`. It uses the reserves
    /// only if the pass fits, since a later one must still be possible after deletions.
    pub(super) fn has_space_for_pass(&self, phase: u8, written_bytes: u64) -> bool {
        let pass_bytes = self.get_cycle_bytes() - if phase == 0 { 0 } else { self.unphased_bytes };
        let required_bytes =
            pass_bytes.saturating_sub(written_bytes) + pass_bytes.min(MAX_MARGIN_BYTES);
        self.group_space.is_none_or(|space| {
            space.free_bytes >= MIN_RESERVED_BYTES || space.available_bytes > required_bytes
        })
    }

    pub(super) fn begin_forced_checkpoint(&mut self) {
        self.pending_baseline = Baseline {
            change_bytes: self.change_bytes,
            cycle_bytes: self.get_cycle_bytes(),
        };
    }

    pub(super) fn end_forced_checkpoint(&mut self) {
        self.baseline = Some(self.pending_baseline);
    }

    pub(super) fn begin_pass(&mut self) {
        self.pass_phased_bytes = self.phased_bytes;
    }

    /// Returns the first entry to keep. Between once and twice the reserved space, it moves from the
    /// checkpoint to the requested index.
    pub fn get_retained_index(&self, checkpoint_index: u64) -> u64 {
        let requested_index =
            (self.requested_index.unwrap_or(u64::MAX)).max(self.min_retained_index);
        let count = checkpoint_index.saturating_sub(requested_index);
        let reserved_bytes = self.get_reserved_bytes();
        let spare_bytes = (self.free_bytes.unwrap_or(u64::MAX)).saturating_sub(reserved_bytes);
        let sixteenths = 16 * spare_bytes.min(reserved_bytes) / reserved_bytes;
        checkpoint_index - count * sixteenths / 16
    }

    pub fn get_shortage_level(&self) -> ShortageLevel {
        self.compute_level(self.free_bytes.unwrap_or(u64::MAX))
    }

    /// A cycle of passes rewrites the state before the log is freed. The threshold lies below the free
    /// space that retention leaves, so retained entries cause no shortage, and deletions lower it to 0.
    fn compute_level(&self, free_bytes: u64) -> ShortageLevel {
        let state_bytes = self.phased_bytes + self.unphased_bytes.min(self.phased_bytes);
        match free_bytes {
            0 => ShortageLevel::Critical,
            _ if free_bytes < state_bytes / 4 * 3 => ShortageLevel::Low,
            _ => ShortageLevel::None,
        }
    }

    fn get_least_free_bytes(&self) -> Option<u64> {
        let group_bytes = self.group_space.map(|space| space.free_bytes);
        self.free_bytes.into_iter().chain(group_bytes).min()
    }

    fn get_interval_limit(&self) -> u64 {
        let free_bytes = self.requested_index.and(self.get_least_free_bytes());
        free_bytes.map_or(u64::MAX, |bytes| bytes / FREE_SPACE_DIVISOR)
    }

    fn get_usual_interval(&self, settings: &Settings) -> u64 {
        (self.phased_bytes.saturating_mul(settings.checkpoint_growth)).div_ceil(PHASE_COUNT.into())
    }

    /// Returns the bytes of changes between the starts of two phased passes.
    pub(super) fn get_interval_bytes(&self, checkpoint_index: u64, settings: &Settings) -> u64 {
        let is_retained = (self.requested_index).is_some_and(|index| index <= checkpoint_index);
        // No phase gets more than half of the elements, so that the log can be freed gradually.
        // Passes over a smaller state would only advance the cycle, and with it the first rewrite.
        let min_bytes = self.get_least_free_bytes().unwrap_or(0) / SINGLE_PHASE_DIVISOR;
        let has_doubled = self.phased_bytes >= min_bytes.max(2 * self.pass_phased_bytes);
        let factor = match is_retained && !has_doubled {
            true => RETAINED_INTERVAL_FACTOR,
            false => 1,
        };
        (self.get_usual_interval(settings).saturating_mul(factor))
            .min(self.get_interval_limit())
            .max(settings.checkpoint_bytes.div_ceil(PHASE_COUNT.into()))
    }

    /// Returns the divisor of the chunk size of a phased pass that began `logged_bytes` of changes ago.
    /// Slow syncs delay it by at most the usual interval, and only while that much space is spare.
    pub(super) fn get_chunk_divisor(&self, logged_bytes: u64, settings: &Settings) -> usize {
        let usual_bytes = self.get_usual_interval(settings);
        let max_delay_bytes =
            usual_bytes.min(self.get_interval_limit().saturating_sub(usual_bytes));
        if self.is_pass_urgent(settings) {
            1
        } else if self.sync_delay > CONGESTED_SYNC_DELAY && logged_bytes < max_delay_bytes {
            CONGESTED_CHUNK_DIVISOR
        } else {
            PHASED_CHUNK_DIVISOR
        }
    }

    /// Whether so little space is free that a pass must outrun the changes.
    fn is_pass_urgent(&self, settings: &Settings) -> bool {
        self.get_interval_limit() < self.get_usual_interval(settings) / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Mode, Parameters};

    fn create_retention(free_mib: u64, phased_mib: u64) -> Retention {
        Retention {
            free_bytes: Some(free_mib << 20),
            requested_index: Some(1),
            phased_bytes: phased_mib << 20,
            ..Retention::default()
        }
    }

    fn create_space(free_mib: u64, available_mib: u64) -> Option<DiskSpace> {
        Some(DiskSpace {
            free_bytes: free_mib << 20,
            available_bytes: available_mib << 20,
        })
    }

    #[test]
    fn the_smallest_disk_of_the_group_paces_the_passes() {
        let settings = Settings::new(&Parameters::default(), Mode::Production);
        let mut retention = create_retention(100_000, 48);
        retention.group_space = create_space(60, 160);
        assert_eq!(retention.get_interval_bytes(1, &settings), 10 << 20);
    }

    #[test]
    fn a_checkpoint_that_frees_nothing_is_repeated_only_after_changes_or_deletions() {
        let mut retention = create_retention(0, 100);
        retention.group_space = create_space(0, 1000);
        assert!(!retention.is_compaction_due(|| 105 << 20));
        assert!(retention.is_compaction_due(|| 200 << 20));
        for (change_mib, phased_mib, expected) in [(1, 100, false), (7, 100, true), (0, 90, true)] {
            retention.phased_bytes = 100 << 20;
            retention.begin_forced_checkpoint();
            retention.change_bytes += change_mib << 20;
            retention.phased_bytes = phased_mib << 20;
            retention.end_forced_checkpoint();
            assert_eq!(retention.is_compaction_due(|| 200 << 20), expected);
        }
    }

    #[test]
    fn a_forced_pass_uses_the_reserve_only_if_it_fits() {
        let mut retention = create_retention(0, 100);
        retention.unphased_bytes = 200 << 20;
        for (free_mib, available_mib, phase, written_mib, expected) in [
            (0, 340, 0, 0, true),
            (0, 300, 0, 0, false),
            (0, 140, 0, 200, true),
            (0, 140, 1, 0, true),
            (0, 20, 1, 500, false),
            (64, 100, 0, 0, true),
        ] {
            retention.group_space = create_space(free_mib, available_mib);
            assert_eq!(
                retention.has_space_for_pass(phase, written_mib << 20),
                expected
            );
        }
        let space = create_space(300, 500).unwrap();
        assert_eq!(retention.reserve_unphased_bytes(space), 168 << 20);
    }

    #[test]
    fn doubling_shortens_the_interval_only_if_the_state_is_large_for_the_disk() {
        let settings = Settings::new(&Parameters::default(), Mode::Production);
        for (free_mib, expected_mib) in [(1000, 16), (200, 4)] {
            let interval_bytes = create_retention(free_mib, 16).get_interval_bytes(1, &settings);
            assert_eq!(interval_bytes, expected_mib << 20);
        }
    }

    #[test]
    fn slow_syncs_delay_a_pass_within_the_interval_and_the_free_space() {
        let settings = Settings::new(&Parameters::default(), Mode::Production);
        for (sync_ms, free_mib, logged_mib, expected) in [
            (5, 1000, 0, PHASED_CHUNK_DIVISOR),
            (100, 1000, 11, CONGESTED_CHUNK_DIVISOR),
            (100, 1000, 12, PHASED_CHUNK_DIVISOR),
            (100, 60, 0, PHASED_CHUNK_DIVISOR),
            (100, 10, 0, 1),
        ] {
            let mut retention = create_retention(free_mib, 48);
            retention.sync_delay = Duration::from_millis(sync_ms);
            assert_eq!(
                retention.get_chunk_divisor(logged_mib << 20, &settings),
                expected
            );
        }
    }

    #[test]
    fn retention_and_interval_shrink_with_the_free_space() {
        let settings = Settings::new(&Parameters::default(), Mode::Production);
        // The free MiB, then the retained index, the interval in MiB, and the urgency.
        for (free_mib, expected) in [
            (1000, (200, 48, false)),
            (96, (600, 16, false)),
            (60, (1000, 10, false)),
            (0, (1000, 1, true)),
        ] {
            let retention = Retention {
                free_bytes: Some(free_mib << 20),
                requested_index: Some(200),
                phased_bytes: 48 << 20,
                pass_phased_bytes: 47 << 20,
                ..Retention::default()
            };
            let actual = (
                retention.get_retained_index(1000),
                retention.get_interval_bytes(1000, &settings) >> 20,
                retention.is_pass_urgent(&settings),
            );
            assert_eq!(actual, expected);
        }
    }
}
