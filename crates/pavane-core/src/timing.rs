//! The values that stand in the checker for the clock, the disk's speed and the load.

use crate::Member;
use std::time::Duration;

/// Selects everything that one run of a step reads about timing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// The value of all durations and counts.
    pub sample: TimingSample,
    /// The values of the flags and the rank, as digits of a mixed-radix number in the order of their
    /// first reads. `u64::MAX` selects the last value of each.
    pub combination: u64,
}

/// What local code has read since a [`Timing`] was selected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimingReads {
    /// Whether it read a [`TimingSample`].
    pub has_sample: bool,
    /// The product of the numbers of values of the flags and the rank that it read.
    pub combination_count: u64,
    /// Whether it asked for archived entries of the log, of which the checker has none.
    pub has_entries: bool,
}

impl TimingReads {
    /// Adds the reads of another run.
    pub fn merge_reads(&mut self, other: Self) {
        self.has_sample |= other.has_sample;
        self.combination_count = self.combination_count.max(other.combination_count);
        self.has_entries |= other.has_entries;
    }
}

/// A value with a small domain. The checker varies each independently of the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hint {
    Rank,
    Stopping,
    Disconnected(Member),
    BatchDue(Member),
    PayloadReady(u64),
}

/// Selects the result of each method of `Context` that measures a time or a load. The checker runs a step
/// that calls one once for each sample, so a value that only sets a deadline adds no outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TimingSample {
    /// The shortest duration.
    #[default]
    Minimum,
    /// The longest duration.
    Maximum,
    /// A duration between those that is no round number.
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
