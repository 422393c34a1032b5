//! Measures how much this machine delays its processes, from Linux's counters (proc(5)).
//!
//! The counters cover the whole machine. Those of one thread would differ between a leader and a
//! follower on equal machines. A counter that the system lacks reads as zero.

use std::time::Duration;

use pavane_core::MachinePressure;

/// The least denominator, so that one tick on an idle machine is no large ratio.
const MIN_CPU_TICK_COUNT: u64 = 20;

#[derive(Clone, Copy, Default)]
pub(super) struct Counters {
    steal_ticks: u64,
    /// Includes `steal_ticks`.
    demanded_ticks: u64,
    contention_us: u64,
}

impl Counters {
    pub fn read_files() -> Self {
        let texts = ["/proc/stat", "/proc/pressure/cpu"]
            .map(|path| std::fs::read_to_string(path).unwrap_or_default());
        Self::parse_files(texts.each_ref().map(String::as_str))
    }

    fn parse_files([stat, pressure]: [&str; 2]) -> Self {
        let parse_number =
            |text: Option<&str>| text.and_then(|text| text.parse().ok()).unwrap_or(0);
        let get_ticks = |column| parse_number(stat.split_whitespace().nth(column));
        let mut pressure_words = pressure.split_whitespace();
        Self {
            steal_ticks: get_ticks(8),
            // All columns but idle and iowait. Guest time is part of user time.
            demanded_ticks: [1, 2, 3, 6, 7, 8].map(get_ticks).iter().sum(),
            contention_us: parse_number(
                pressure_words.find_map(|word| word.strip_prefix("total=")),
            ),
        }
    }

    pub fn compute_pressure(&self, previous: &Self, elapsed: Duration) -> MachinePressure {
        let get_increase = |get: fn(&Self) -> u64| get(self).saturating_sub(get(previous));
        let compute_permille = |part: u64, total: u64| (part * 1000 / total).min(1000) as u32;
        MachinePressure {
            steal_permille: compute_permille(
                get_increase(|counters| counters.steal_ticks),
                get_increase(|counters| counters.demanded_ticks).max(MIN_CPU_TICK_COUNT),
            ),
            contention_permille: compute_permille(
                get_increase(|counters| counters.contention_us),
                elapsed.as_micros() as u64,
            ),
            ..MachinePressure::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::timer_probe::SAMPLE_INTERVAL;

    #[test]
    fn pressure_is_the_ratio_of_the_counters_increases() {
        let missing = Counters::parse_files([""; 2]);
        let counters = Counters::parse_files([
            "cpu  40 5 15 900 70 4 6 30 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n",
            "some avg10=1.00 avg60=0.50 avg300=0.10 total=50000\nfull avg10=0.00 total=7\n",
        ]);
        let expected = MachinePressure {
            steal_permille: 300,
            contention_permille: 200,
            ..MachinePressure::default()
        };
        assert_eq!(
            counters.compute_pressure(&missing, SAMPLE_INTERVAL),
            expected
        );
        assert_eq!(
            missing.compute_pressure(&counters, SAMPLE_INTERVAL),
            MachinePressure::default()
        );
    }
}
