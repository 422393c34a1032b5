//! A limit on running requests that follows their latency. It performs no I/O.

use std::time::Duration;

/// The mean of the latencies that were recorded since it was last taken.
#[derive(Default)]
pub(super) struct MeanLatency {
    total_micros: u64,
    count: u64,
}

impl MeanLatency {
    pub fn record_latency(&mut self, micros: u64) {
        self.total_micros += micros;
        self.count += 1;
    }

    pub fn take_mean(&mut self) -> Option<Duration> {
        let Self {
            total_micros,
            count,
        } = std::mem::take(self);
        total_micros.checked_div(count).map(Duration::from_micros)
    }
}

/// A limit on the cost of running requests. By Little's law, scaling it scales the latency of a
/// saturated system and leaves its throughput alone.
pub(super) struct Window {
    pub limit: u64,
    /// The highest cost that has counted toward `limit` since the last update.
    pub peak_cost: u64,
    /// Until then, completed requests do not show the effect of the last decrease.
    next_decrease_time: Duration,
}

impl Window {
    pub fn new(limit: u64) -> Self {
        Self {
            limit,
            peak_cost: 0,
            next_decrease_time: Duration::ZERO,
        }
    }

    /// `latency` is `None` if no request has completed. The limit then grows, since the running
    /// requests may wait for one that has yet to start.
    pub fn update_limit(
        &mut self,
        now: Duration,
        latency: Option<Duration>,
        target: Duration,
        min_limit: u64,
    ) {
        let peak_cost = std::mem::take(&mut self.peak_cost);
        match latency.filter(|&latency| latency > target) {
            None => self.limit = self.limit.saturating_add(self.limit / 16 + 1),
            Some(latency) if now >= self.next_decrease_time => {
                let factor = target.div_duration_f64(latency).clamp(0.5, 0.9);
                self.limit = min_limit.max((self.limit.min(peak_cost) as f64 * factor) as u64);
                self.next_decrease_time = now + latency;
            }
            Some(_) => {}
        }
    }
}
