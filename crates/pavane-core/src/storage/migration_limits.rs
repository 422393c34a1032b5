//! How long a migration may block its node, and how long its record may be.

use super::Storage;
use std::time::Duration;

/// The longest record that is not split. With its headers it fits the longest message.
const MAXIMUM_ENTRY_BYTES: usize = 255 << 20;
/// The same for a record with a migration, which every leader would repeat until it is committed.
const MAXIMUM_MIGRATION_ENTRY_BYTES: usize = 16 << 20;
/// 10 MB a second. Migrating rows of 1 KB was about 40 times as fast.
const MIGRATION_NANOSECONDS_PER_BYTE: u64 = 100;
/// Another replica may be this many times as slow as this one.
const MEASURED_TIME_FACTOR: u32 = 3;

impl Storage {
    /// Returns a generous bound on the time of the migrations that the role's start will run. A slower
    /// migration deposes each replica at most once, since that replica has then measured it.
    pub fn estimate_migration_time(&self) -> Duration {
        let time = Duration::from_nanos(
            self.applied_bytes
                .saturating_mul(MIGRATION_NANOSECONDS_PER_BYTE),
        );
        match self.routes.has_retired_values() {
            true => time.max(self.measured_migration_time * MEASURED_TIME_FACTOR),
            false => Duration::ZERO,
        }
    }

    /// Returns the length above which the next record is split into fragments.
    pub fn get_entry_limit(&self) -> usize {
        match self.routes.has_migrated() {
            true => MAXIMUM_MIGRATION_ENTRY_BYTES,
            false => MAXIMUM_ENTRY_BYTES,
        }
    }
}
