//! Chooses how long a node batches its input and output. It performs no I/O.
//!
//! A read or write costs about the same for one message as for fifty, so a loaded node spends its
//! time in the kernel unless it makes fewer calls. The pacer is a feedback loop: it lengthens the
//! interval between calls until their rate falls to a target, and shortens it to zero while the
//! rate is below the target.

use std::time::Duration;

/// The time over which the rate is measured. It spans several intervals.
const WINDOW: Duration = Duration::from_millis(20);
/// A shorter interval would cost more in timers than it saves.
const MIN_INTERVAL: Duration = Duration::from_micros(100);

/// Two windows take an idle node to milliseconds, so that a sudden load builds no long queue.
const MAX_GROWTH_FACTOR: f64 = 16.0;

pub(super) struct Pacer {
    target_calls_per_second: f64,
    max_interval: Duration,
    interval: Duration,
    window_start: Duration,
    call_count: u32,
}

impl Pacer {
    pub fn new(target_calls_per_second: u32, max_interval: Duration) -> Self {
        Self {
            target_calls_per_second: target_calls_per_second.max(1).into(),
            max_interval,
            interval: Duration::ZERO,
            window_start: Duration::ZERO,
            call_count: 0,
        }
    }

    /// Returns the least time between two reads, or two writes, of a paced connection.
    pub fn get_interval(&self) -> Duration {
        self.interval
    }

    pub fn record_call(&mut self) {
        self.call_count += 1;
    }

    pub fn update_interval(&mut self, now: Duration) {
        let elapsed = now - self.window_start;
        if elapsed < WINDOW {
            return;
        }
        let load =
            f64::from(self.call_count) / elapsed.as_secs_f64() / self.target_calls_per_second;
        let interval = if load > 1.0 {
            self.interval.max(MIN_INTERVAL)
        } else {
            self.interval
        };
        let interval = interval.mul_f64(load.min(MAX_GROWTH_FACTOR));
        self.interval = if interval < MIN_INTERVAL {
            Duration::ZERO
        } else {
            interval.min(self.max_interval)
        };
        self.window_start = now;
        self.call_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_INTERVAL: Duration = Duration::from_millis(3);

    /// Runs 50 windows in which each connection has `messages_per_second`, and makes one call per
    /// message or per interval, whichever is fewer.
    fn simulate_load(
        pacer: &mut Pacer,
        connection_count: u32,
        messages_per_second: f64,
    ) -> Duration {
        for _ in 0..50 {
            let calls_per_second =
                messages_per_second.min(1.0 / pacer.get_interval().as_secs_f64());
            pacer.call_count = (calls_per_second * WINDOW.as_secs_f64()) as u32 * connection_count;
            pacer.update_interval(pacer.window_start + WINDOW);
        }
        pacer.get_interval()
    }

    #[test]
    fn interval_is_zero_below_the_target_rate() {
        assert_eq!(
            simulate_load(&mut Pacer::new(20_000, MAX_INTERVAL), 4, 4_000.0),
            Duration::ZERO
        );
    }

    #[test]
    fn interval_converges_to_the_target_rate() {
        let interval = simulate_load(&mut Pacer::new(20_000, MAX_INTERVAL), 20, 50_000.0);
        assert!((900..1100).contains(&interval.as_micros()), "{interval:?}");
    }

    #[test]
    fn interval_stops_at_the_maximum_and_resets_after_an_idle_period() {
        let mut pacer = Pacer::new(20_000, MAX_INTERVAL);
        assert_eq!(simulate_load(&mut pacer, 300, 1_000.0), MAX_INTERVAL);
        pacer.update_interval(pacer.window_start + Duration::from_secs(1));
        assert_eq!(pacer.get_interval(), Duration::ZERO);
    }

    #[test]
    fn zero_maximum_disables_pacing() {
        assert_eq!(
            simulate_load(&mut Pacer::new(20_000, Duration::ZERO), 300, 1_000.0),
            Duration::ZERO
        );
    }
}
