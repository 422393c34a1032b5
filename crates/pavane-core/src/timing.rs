//! The values that stand in the checker for the clock, the disk's speed and the load.

use std::time::Duration;

/// Selects the result of each method of `Context` that depends on timing. The checker runs a step
/// that calls one once for each sample, so a value that only sets a deadline adds no outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TimingSample {
    /// The shortest duration. A batch is due.
    #[default]
    Minimum,
    /// The longest duration. No batch is due.
    Maximum,
    /// A duration between those that is no round number. No batch is due.
    Intermediate,
}

impl TimingSample {
    pub(crate) fn select_duration(self, minimum: Duration, maximum: Duration) -> Duration {
        let range = maximum.saturating_sub(minimum);
        match self {
            Self::Minimum => minimum,
            Self::Maximum => minimum + range,
            Self::Intermediate => minimum + range / 7 * 3,
        }
    }
}
