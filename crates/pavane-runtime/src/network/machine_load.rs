//! Measures how busy the processors of this node are, from Linux's counters (proc(5)).
//!
//! A counter that the system lacks reads as zero.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity};

/// The counters have ticks of 10 ms.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct MachineLoad {
    /// The busy share of the processors on which the event loop may run. It is at least the share of its runnable
    /// time for which the loop waited, which also shows the quota of a cgroup.
    pub utilization: f64,
    /// The event loop's share of their busy time.
    pub own_share: f64,
}

impl MachineLoad {
    /// Returns the mean with the next measurement. A few cores have only some dozen ticks in one.
    pub fn smooth_load(self, next: Self) -> Self {
        Self {
            utilization: self.utilization.midpoint(next.utilization),
            own_share: self.own_share.midpoint(next.own_share),
        }
    }
}

/// In seconds.
#[derive(Clone, Copy, Default)]
struct Counters {
    /// Includes the time that the host has stolen.
    busy: f64,
    /// Includes that of processes with a low priority, which yield to the node.
    idle: f64,
    own_running: f64,
    own_waiting: f64,
}

impl Counters {
    /// Takes the texts of `/proc/stat` and of the thread's `schedstat`.
    fn parse_files([stat, schedstat]: [&str; 2], is_usable: impl Fn(usize) -> bool) -> Self {
        let parse_numbers = |text: &str| {
            Vec::from_iter(
                text.split_whitespace()
                    .map(|word| word.parse::<f64>().unwrap_or(0.0)),
            )
        };
        let (mut counters, tick_rate) = (
            Self::default(),
            rustix::param::clock_ticks_per_second() as f64,
        );
        for line in stat
            .lines()
            .skip(1)
            .map_while(|line| line.strip_prefix("cpu"))
        {
            if let [
                index,
                user,
                nice,
                system,
                idle,
                iowait,
                irq,
                softirq,
                steal,
                ..,
            ] = parse_numbers(line)[..]
                && is_usable(index as usize)
            {
                counters.busy += (user + system + irq + softirq + steal) / tick_rate;
                counters.idle += (nice + idle + iowait) / tick_rate;
            }
        }
        if let [running_ns, waiting_ns, ..] = parse_numbers(schedstat)[..] {
            (counters.own_running, counters.own_waiting) = (running_ns / 1e9, waiting_ns / 1e9);
        }
        counters
    }

    fn compute_load(&self, previous: &Self) -> MachineLoad {
        let get_increase = |get: fn(&Self) -> f64| (get(self) - get(previous)).max(0.0);
        let compute_share = |part: f64, total: f64| {
            if total > 0.0 {
                (part / total).min(1.0)
            } else {
                0.0
            }
        };
        let (busy, idle) = (
            get_increase(|counters| counters.busy),
            get_increase(|counters| counters.idle),
        );
        let (running, waiting) = (
            get_increase(|counters| counters.own_running),
            get_increase(|counters| counters.own_waiting),
        );
        MachineLoad {
            utilization: compute_share(busy, busy + idle)
                .max(compute_share(waiting, running + waiting)),
            own_share: compute_share(running, busy.max(running)),
        }
    }
}

#[derive(Default)]
pub(crate) struct LoadSampler {
    previous: Option<(Duration, Counters)>,
}

impl LoadSampler {
    /// Returns the load since the last sample, if the next one is due at `now`. The event loop calls it.
    pub fn poll_load(&mut self, now: Duration) -> Option<MachineLoad> {
        if (self.previous).is_some_and(|(time, _)| now < time + SAMPLE_INTERVAL) {
            return None;
        }
        let texts = ["/proc/stat", "/proc/thread-self/schedstat"]
            .map(|path| std::fs::read_to_string(path).unwrap_or_default());
        let affinity = sched_getaffinity(None).ok();
        let is_usable =
            |index| affinity.is_none_or(|set| index < CpuSet::MAX_CPU && set.is_set(index));
        let counters = Counters::parse_files(texts.each_ref().map(String::as_str), is_usable);
        Some(counters.compute_load(&self.previous.replace((now, counters))?.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAT: &str = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 100 25 50 150 25 10 15 25 0 0\ncpu1 400 0 0 0 0 0 0 0 0 0\nintr 5 6\n";

    fn parse_load(files: [&str; 2], cpu_count: usize) -> MachineLoad {
        Counters::parse_files(files, |index| index < cpu_count).compute_load(&Counters::default())
    }

    #[test]
    fn load_is_that_of_the_usable_processors_or_the_wait_for_them() {
        let load = parse_load([STAT, "500000000 0 7"], 1);
        assert_eq!((load.utilization, load.own_share), (0.5, 0.25));
        assert_eq!(parse_load([STAT, "500000000 0 7"], 2).utilization, 0.75);
        assert_eq!(
            parse_load([STAT, "1000000000 7000000000 7"], 1).utilization,
            0.875
        );
        assert_eq!(parse_load(["", ""], 1), MachineLoad::default());
    }

    #[test]
    fn busy_thread_sees_its_own_load() {
        let (mut sampler, start) = (LoadSampler::default(), std::time::Instant::now());
        while (sampler.poll_load(start.elapsed()))
            .is_none_or(|load| load.utilization * load.own_share == 0.0)
        {
            assert!(
                start.elapsed() < Duration::from_secs(60),
                "the counters do not advance"
            );
        }
    }
}
