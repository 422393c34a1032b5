//! A histogram of durations for one thread, whose update takes no atomic operation and no search.

use std::time::Duration;

/// The first bound. Each doubling has a further one at 1.5 times its start.
const FIRST_BOUND_NS: u64 = 125_000;
/// Up to 8.192 s.
const BOUND_COUNT: usize = 33;

pub(crate) struct Histogram {
    /// The last bucket has no bound.
    counts: [u64; BOUND_COUNT + 1],
    total_us: u64,
}

impl Default for Histogram {
    fn default() -> Self {
        Self {
            counts: [0; _],
            total_us: 0,
        }
    }
}

impl Histogram {
    #[inline]
    pub fn record_duration(&mut self, duration: Duration) {
        self.record_durations(duration, 1);
    }

    #[inline]
    pub fn record_durations(&mut self, duration: Duration, count: u64) {
        let duration_ns = duration.as_nanos() as u64;
        let half_count = duration_ns.saturating_sub(1) / (FIRST_BOUND_NS / 2);
        // As in a float, the exponent and the next bit are the index.
        let index = match half_count.checked_ilog2() {
            None | Some(0) => 0,
            Some(exponent) => 2 * u64::from(exponent) + (half_count >> (exponent - 1)) - 3,
        };
        self.counts[BOUND_COUNT.min(index as usize)] += count;
        self.total_us += count * (duration_ns / 1_000);
    }

    /// Lists the inclusive upper bound of each bucket in seconds, and its own count.
    pub fn list_buckets(&self) -> impl Iterator<Item = (Option<f64>, u64)> {
        self.counts.iter().enumerate().map(|(index, &count)| {
            let bound_ns = (FIRST_BOUND_NS / 2 * (2 + index as u64 % 2)) << (index / 2);
            (
                (index < BOUND_COUNT).then_some(bound_ns as f64 / 1e9),
                count,
            )
        })
    }

    pub fn get_total_seconds(&self) -> f64 {
        self.total_us as f64 / 1e6
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duration_counts_in_the_first_bucket_that_it_does_not_exceed() {
        let bounds = Vec::from_iter(Histogram::default().list_buckets().map(|bucket| bucket.0));
        assert_eq!(bounds[..3], [0.000_125, 0.000_187_5, 0.000_25].map(Some));
        assert_eq!(bounds[BOUND_COUNT - 1..], [Some(8.192), None]);
        let find_index = |duration| {
            let mut histogram = Histogram::default();
            histogram.record_duration(duration);
            histogram
                .counts
                .iter()
                .position(|&count| count == 1)
                .unwrap()
        };
        assert_eq!(find_index(Duration::ZERO), 0);
        for (index, &seconds) in bounds.iter().flatten().enumerate() {
            let bound = Duration::from_secs_f64(seconds);
            assert_eq!(find_index(bound), index);
            assert_eq!(find_index(bound + Duration::from_nanos(1)), index + 1);
        }
    }
}
