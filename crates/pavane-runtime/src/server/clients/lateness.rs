//! Finds the slowest tenth of a node's responses, which are flushed ahead of the pacing interval.

use std::time::Duration;

/// The responses that are not late, for each that is.
const EARLY_COUNT: u32 = 9;
/// One response lowers the threshold by the inverse of this fraction.
const STEP_DIVISOR: u32 = 1 << 14;

/// A running estimate of the 90th percentile of the latency.
#[derive(Default)]
pub(super) struct Lateness {
    threshold_ns: u64,
}

impl Lateness {
    /// Returns whether `latency` exceeds the estimate, and moves the estimate toward it.
    #[inline]
    pub fn record_latency(&mut self, latency: Duration) -> bool {
        let latency_ns = latency.as_nanos() as u64;
        let is_late = latency_ns > self.threshold_ns;
        let step_ns = self.threshold_ns.div_ceil(STEP_DIVISOR.into());
        self.threshold_ns = match is_late {
            true if self.threshold_ns == 0 => latency_ns,
            true => self.threshold_ns + step_ns * u64::from(EARLY_COUNT),
            false => self.threshold_ns - step_ns,
        };
        is_late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slowest_tenth_is_late_after_each_change_of_scale() {
        let mut lateness = Lateness::default();
        for unit_us in [10, 500, 50] {
            let mut record_index = |index: u64| {
                lateness.record_latency(Duration::from_micros((index * 37 % 100 + 1) * unit_us))
            };
            (0..100_000).for_each(|index| _ = record_index(index));
            let late_indices = Vec::from_iter((0..1_000).filter(|&index| record_index(index)));
            assert!((90..=110).contains(&late_indices.len()), "{late_indices:?}");
            assert!(late_indices.iter().all(|index| index * 37 % 100 >= 88));
        }
    }
}
