//! The clock on which the deadlines of durable frames are stored: the time for which the role has run.
//!
//! The stored value is a lower bound, so no timeout ends early after a restart or a change of leader.

use crate::Cell;
use std::time::Duration;

/// An idle role with a running timeout logs its uptime after this fraction of the time since its start.
const INTERVAL_DIVISOR: u32 = 8;
const MIN_INTERVAL: Duration = Duration::from_millis(250);
const MAX_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Uptime {
    /// The uptime at the last record in which a timeout ran, in microseconds.
    pub stored_us: Cell<u64>,
    /// The node's time, and the uptime, at the start of the role.
    start_time: Duration,
    start_us: u64,
    /// The node's time that `stored_us` stands for.
    stored_time: Duration,
    /// No stored timeout has a later deadline.
    last_deadline: Duration,
    has_recorded_stop: bool,
    /// The node's time at the role's last round.
    pub now: Duration,
}

impl Uptime {
    pub fn start(&mut self, now: Duration) {
        (self.start_time, self.start_us, self.stored_time) = (now, *self.stored_us, now);
        (self.last_deadline, self.has_recorded_stop) = (Duration::ZERO, false);
    }

    /// Returns the time from the start of the role to its last round.
    pub fn get_running_time(&self) -> Duration {
        self.now.saturating_sub(self.start_time)
    }

    fn convert_to_uptime(&self, time: Duration) -> u64 {
        let elapsed_us = time.saturating_sub(self.start_time).as_micros();
        self.start_us
            .saturating_add(elapsed_us.try_into().unwrap_or(u64::MAX))
    }

    /// Returns the stored form of `deadline`, which is rounded up.
    pub fn save_deadline(&mut self, deadline: Duration) -> u64 {
        self.last_deadline = self.last_deadline.max(deadline);
        self.convert_to_uptime(deadline.saturating_add(Duration::from_nanos(999)))
    }

    /// Returns the microseconds from the start of the role to the stored `deadline_us`.
    pub fn restore_deadline(&mut self, deadline_us: u64) -> u64 {
        let remaining_us = deadline_us.saturating_sub(self.start_us);
        self.save_deadline(
            self.start_time
                .saturating_add(Duration::from_micros(remaining_us)),
        );
        remaining_us
    }

    /// Must precede each record. `has_frames` tells whether the role stores any.
    pub fn record_time(&mut self, has_frames: bool) {
        if !has_frames {
            self.last_deadline = Duration::ZERO;
        } else if self.stored_time < self.now.min(self.last_deadline) {
            self.stored_time = self.now;
            self.stored_us.set(self.convert_to_uptime(self.now));
        }
    }

    /// Returns when the role needs a record only for its uptime.
    #[inline]
    pub fn get_record_time(&mut self, is_stopping: bool) -> Duration {
        if self.stored_time >= self.last_deadline {
            return Duration::MAX;
        }
        let interval =
            (self.stored_time - self.start_time) / INTERVAL_DIVISOR * u32::from(!is_stopping);
        match self.stored_time + interval.clamp(MIN_INTERVAL, MAX_INTERVAL) {
            _ if is_stopping && !std::mem::replace(&mut self.has_recorded_stop, true) => {
                Duration::ZERO
            }
            time if time < self.last_deadline => time,
            _ => Duration::MAX,
        }
    }
}
