//! Measures how late a sleeping thread wakes.
//!
//! The thread does no work, so a leader and a follower on equal machines get equal results. It sees what no
//! counter of the machine shows: a throttled cgroup, a paused process, or a hypervisor that reports no steal.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const SLEEP_DURATION: Duration = Duration::from_millis(10);
/// The thread ends this long after the node's last work, so that an idle cluster costs nothing.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(4);
/// The result is the lateness that `RECURRENCE_COUNT` of the samples in `WINDOW` have reached. One burst is
/// over before a transfer could help.
const WINDOW: Duration = Duration::from_secs(4);
const RECURRENCE_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct TimerProbe {
    /// While the thread runs: its highest lateness since the last sample, and the time of the last work.
    thread_state: Option<(Arc<AtomicU32>, Duration)>,
    samples: VecDeque<(Duration, u32)>,
}

fn measure_lateness(max_lateness_us: &Weak<AtomicU32>) {
    let mut time = Instant::now();
    loop {
        std::thread::sleep(SLEEP_DURATION);
        let previous_time = std::mem::replace(&mut time, Instant::now());
        let lateness = (time - previous_time).saturating_sub(SLEEP_DURATION);
        let Some(max_lateness_us) = max_lateness_us.upgrade() else {
            return;
        };
        let lateness_us = lateness.as_micros().try_into().unwrap_or(u32::MAX);
        max_lateness_us.fetch_max(lateness_us, Ordering::Relaxed);
    }
}

impl TimerProbe {
    /// Takes a sample, and returns the recurring lateness.
    pub fn take_lateness_us(&mut self, has_worked: bool, now: Duration) -> u32 {
        if has_worked {
            let start_thread = || {
                let max_lateness_us = Arc::default();
                let weak = Arc::downgrade(&max_lateness_us);
                let thread = std::thread::Builder::new().name("timer-probe".to_owned());
                // Without the thread the lateness is zero, like a counter that the system lacks.
                _ = (thread.stack_size(64 << 10)).spawn(move || measure_lateness(&weak));
                (max_lateness_us, now)
            };
            self.thread_state.get_or_insert_with(start_thread).1 = now;
        }
        (self.thread_state).take_if(|(_, work_time)| now > *work_time + ACTIVITY_TIMEOUT);
        let lateness_us = (self.thread_state.as_ref())
            .map_or(0, |(lateness_us, _)| lateness_us.swap(0, Ordering::Relaxed));
        self.add_sample(lateness_us, now)
    }

    fn add_sample(&mut self, lateness_us: u32, now: Duration) -> u32 {
        self.samples.retain(|&(time, _)| now < time + WINDOW);
        self.samples.push_back((now, lateness_us));
        let mut values = Vec::from_iter(self.samples.iter().map(|sample| sample.1));
        values.sort_unstable();
        values
            .into_iter()
            .nth_back(RECURRENCE_COUNT - 1)
            .unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_recurring_lateness_counts() {
        let find_maximum = |is_late: fn(u32) -> bool| {
            let mut probe = TimerProbe::default();
            let get_lateness_us = |index| if is_late(index) { 50_000 } else { 100 };
            let results = (0..100)
                .map(|index| probe.add_sample(get_lateness_us(index), SAMPLE_INTERVAL * index));
            results.fold((0, 0), |(max_us, _), last_us| {
                (last_us.max(max_us), last_us)
            })
        };
        assert_eq!(find_maximum(|index| index % 20 < 3), (100, 100));
        assert_eq!(find_maximum(|index| index % 4 == 0), (50_000, 50_000));
        assert_eq!(find_maximum(|index| index < 50), (50_000, 100));
    }
}
