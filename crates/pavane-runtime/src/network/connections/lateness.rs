//! Times the writes to clients by the slowest tenth of the responses. It performs no I/O.
//!
//! At a gateway those arrive in bursts, with the cuts. They are read and written at once, and the
//! other responses share their writes (journal/gateway-turns.md).

use std::time::Duration;

/// The responses that are not late, for each that is.
const EARLY_COUNT: u32 = 9;
/// One response lowers the threshold by the inverse of this fraction.
const STEP_DIVISOR: u32 = 1 << 14;

/// Without a late response, a flush follows the previous one after this many intervals.
const MAX_INTERVAL_COUNT: u32 = 3;
/// Another peer becomes the source after at most this many late responses in a row.
const MAX_VOTE_COUNT: u32 = 256;

/// `Id` identifies the connection of a peer.
pub(crate) struct ResponseTiming<Id> {
    lateness: LatencyQuantile,
    has_late_response: bool,
    last_flush: Duration,
    /// A late response is due from this time on. It advances by one interval with each flush.
    next_late_flush: Duration,
    /// The peer whose input is being handled.
    pub(super) current_peer: Option<Id>,
    /// The peer that causes most late responses, by the majority vote of Boyer and Moore.
    source: Option<Id>,
    vote_count: u32,
    /// Whether `source` has woken the node since the last flush.
    pub(super) has_source_woken: bool,
}

impl<Id: Copy + PartialEq> ResponseTiming<Id> {
    pub(super) fn new() -> Self {
        Self {
            lateness: LatencyQuantile::default(),
            has_late_response: false,
            last_flush: Duration::ZERO,
            next_late_flush: Duration::ZERO,
            current_peer: None,
            source: None,
            vote_count: 0,
            has_source_woken: false,
        }
    }

    #[inline]
    pub fn record_responses(&mut self, latency: Duration, count: u64) {
        if !self.lateness.record_latency(latency, count) {
            return;
        }
        self.has_late_response = true;
        if self.vote_count == 0 {
            self.source = self.current_peer;
        }
        self.vote_count = match self.source == self.current_peer {
            true => MAX_VOTE_COUNT.min(self.vote_count + 1),
            false => self.vote_count - 1,
        };
    }

    /// Returns the peer whose input ends a paced wait.
    pub(super) fn get_watched_peer(&self) -> Option<Id> {
        self.source.filter(|_| !self.has_source_woken)
    }

    pub(super) fn get_due_time(&self, interval: Duration) -> Duration {
        let latest = self.last_flush + interval * MAX_INTERVAL_COUNT;
        match self.has_late_response {
            true => self.next_late_flush.min(latest),
            false => latest,
        }
    }

    pub(super) fn record_flush(&mut self, now: Duration, interval: Duration) {
        self.next_late_flush = (self.next_late_flush + interval).clamp(now, now + interval);
        self.last_flush = now;
        (self.has_late_response, self.has_source_woken) = (false, false);
    }
}

/// A running estimate of the 90th percentile of the latency.
#[derive(Default)]
struct LatencyQuantile {
    threshold_ns: u64,
}

impl LatencyQuantile {
    /// Returns whether `latency` exceeds the estimate, and moves the estimate toward it.
    #[inline]
    fn record_latency(&mut self, latency: Duration, count: u64) -> bool {
        let latency_ns = latency.as_nanos() as u64;
        let is_late = latency_ns > self.threshold_ns;
        let step_ns = (self.threshold_ns * count).div_ceil(STEP_DIVISOR.into());
        self.threshold_ns = match is_late {
            true if self.threshold_ns == 0 => latency_ns,
            true => self.threshold_ns + step_ns * u64::from(EARLY_COUNT),
            false => self.threshold_ns.saturating_sub(step_ns),
        };
        is_late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(3);

    /// Runs a turn in each millisecond, with fast responses from the peers 1 to 9. Peer 0 causes slow
    /// ones every `period_ms`. Returns the times of the flushes in the last 600 ms.
    fn list_flush_times(period_ms: u64) -> Vec<u64> {
        let (mut timing, mut times_ms) = (ResponseTiming::new(), Vec::new());
        for time_ms in 0..9_600 {
            let slow_count = if time_ms % period_ms == 0 {
                3 * period_ms
            } else {
                0
            };
            let slow = (0..slow_count).map(|index| (0, 30 + index));
            for (peer, latency_ms) in (1..10).map(|peer| (peer, 10)).chain(slow) {
                timing.current_peer = Some(peer);
                timing.record_responses(Duration::from_millis(latency_ms), 1);
            }
            let now = Duration::from_millis(time_ms);
            if now >= timing.get_due_time(INTERVAL) {
                timing.record_flush(now, INTERVAL);
                times_ms.extend(time_ms.checked_sub(9_000));
            }
        }
        assert_eq!(timing.get_watched_peer(), Some(0));
        times_ms
    }

    #[test]
    fn bursts_of_late_responses_are_flushed_at_once_and_carry_the_others() {
        assert_eq!(list_flush_times(5), Vec::from_iter((0..600).step_by(5)));
    }

    #[test]
    fn flushes_are_one_to_three_intervals_apart_on_average() {
        assert_eq!(list_flush_times(1).len(), 200);
        let times_ms = list_flush_times(20);
        assert_eq!(times_ms[..5], [0, 9, 18, 20, 29]);
    }

    #[test]
    fn slowest_tenth_is_late_after_each_change_of_scale() {
        let mut lateness = LatencyQuantile::default();
        for unit_us in [10, 500, 50] {
            let mut record_index = |index: u64| {
                lateness.record_latency(Duration::from_micros((index * 37 % 100 + 1) * unit_us), 1)
            };
            (0..100_000).for_each(|index| _ = record_index(index));
            let late_indices = Vec::from_iter((0..1_000).filter(|&index| record_index(index)));
            assert!((90..=110).contains(&late_indices.len()), "{late_indices:?}");
            assert!(late_indices.iter().all(|index| index * 37 % 100 >= 88));
        }
    }
}
