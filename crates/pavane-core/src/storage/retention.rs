//! When a phased pass is due, and how much of a group's log is kept before its checkpoint.
//!
//! A pass frees nothing while a field retains the entries before it, so passes are then rare. Both
//! the retention and the interval shrink with the free disk space. See journal/log-from-disk.md.

use super::DurableFields;
use crate::settings::Settings;
use crate::{PHASE_COUNT, ShortageLevel};
use std::time::Duration;

/// The factor by which retained entries lengthen the interval between two passes.
const RETAINED_INTERVAL_FACTOR: u64 = 4;
/// One interval takes at most this fraction of the free space, so that a whole cycle fits.
const FREE_SPACE_DIVISOR: u64 = 6;
/// With less free space than this, or than the phased fields take, no entry is retained.
const MIN_RESERVED_BYTES: u64 = 64 << 20;
/// Phased fields below this fraction of the free space may share one phase.
const SINGLE_PHASE_DIVISOR: u64 = 24;
/// A phased pass writes little, so its chunks are this many times smaller. It then spans most of the
/// time to the next one, and the disk sees no burst.
const PHASED_CHUNK_DIVISOR: usize = 4;
/// The same while syncs take longer than `CONGESTED_SYNC_DELAY`.
const CONGESTED_CHUNK_DIVISOR: usize = 64;
const CONGESTED_SYNC_DELAY: Duration = Duration::from_millis(30);

/// The inputs of these decisions. They have no effect in the checker, where no field retains entries.
#[derive(Debug, Default)]
pub(crate) struct Retention {
    /// This node's share of the free disk space, if it is known.
    pub free_bytes: Option<u64>,
    /// The duration of this node's latest sync.
    pub sync_delay: Duration,
    /// The least result of `Durable::get_retained_index`.
    requested_index: Option<u64>,
    phased_bytes: u64,
    /// `phased_bytes` at the start of the latest pass.
    pub(super) pass_phased_bytes: u64,
}

impl Retention {
    pub(super) fn inspect_fields(&mut self, fields: &mut dyn DurableFields) {
        (self.requested_index, self.phased_bytes) = (None, 0);
        fields.visit_durable(&mut |_, field| {
            let indices = [self.requested_index, field.get_retained_index()];
            self.requested_index = indices.into_iter().flatten().min();
            self.phased_bytes += field.get_phased_bytes().unwrap_or(0);
        });
    }

    pub(super) fn begin_pass(&mut self) {
        self.pass_phased_bytes = self.phased_bytes;
    }

    /// Returns the first entry to keep. Between once and twice the reserved space, it moves from the
    /// checkpoint to the requested index.
    pub fn get_retained_index(&self, checkpoint_index: u64) -> u64 {
        let count = checkpoint_index.saturating_sub(self.requested_index.unwrap_or(u64::MAX));
        let reserved_bytes = self.phased_bytes.max(MIN_RESERVED_BYTES);
        let spare_bytes = (self.free_bytes.unwrap_or(u64::MAX)).saturating_sub(reserved_bytes);
        let sixteenths = 16 * spare_bytes.min(reserved_bytes) / reserved_bytes;
        checkpoint_index - count * sixteenths / 16
    }

    /// A cycle of passes rewrites the state before the log is freed. The threshold lies below the free
    /// space that retention leaves, so retained entries cause no shortage.
    pub fn get_shortage_level(&self) -> ShortageLevel {
        match self.free_bytes {
            Some(0) => ShortageLevel::Critical,
            Some(free_bytes) if free_bytes < self.phased_bytes / 4 * 3 => ShortageLevel::Low,
            _ => ShortageLevel::None,
        }
    }

    fn get_interval_limit(&self) -> u64 {
        let free_bytes = self.requested_index.and(self.free_bytes);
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
        let min_bytes = self.free_bytes.unwrap_or(0) / SINGLE_PHASE_DIVISOR;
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
