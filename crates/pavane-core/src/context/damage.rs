//! The damage that reads and the background verification have found in the write-ahead log.

use super::Context;
use crate::timing::Hint;
use std::ops::Range;

/// Parts of the write-ahead log that cannot be read. See [`crate::SpillSequence::list_damaged_indices`].
pub struct DamageReport {
    pub(crate) ranges: Vec<Range<u64>>,
}

impl Context<'_> {
    /// Whether damage was found since the last [`Self::take_damage_report`]. The checker explores both results.
    pub fn has_damage_report(&self) -> bool {
        let disk = self.environment.disk.as_ref();
        self.read_flag(Hint::Damage, disk.is_some_and(|disk| disk.has_damage()))
    }

    /// Returns the damage that was found since the last call. It may repeat earlier damage.
    pub fn take_damage_report(&mut self) -> DamageReport {
        let disk = self.environment.disk.as_ref();
        DamageReport {
            ranges: disk.map_or(Vec::new(), |disk| disk.take_damaged_ranges()),
        }
    }
}
