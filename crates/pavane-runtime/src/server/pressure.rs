//! Measures how much this machine delays its processes, from Linux's counters (proc(5)).
//!
//! The counters cover the whole machine. Those of one thread would differ between a leader and a
//! follower on equal machines. A counter that the system lacks reads as zero.

use std::time::Duration;

use pavane_core::MachinePressure;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The least denominators, so that one event on an idle machine is no large ratio.
const MIN_CPU_TICK_COUNT: u64 = 20;
const MIN_SEGMENT_COUNT: u64 = 400;

#[derive(Clone, Copy, Default)]
struct Counters {
    steal_ticks: u64,
    /// Includes `steal_ticks`.
    demanded_ticks: u64,
    contention_us: u64,
    sent_segments: u64,
    retransmitted_segments: u64,
}

impl Counters {
    /// Takes the texts of `/proc/stat`, `/proc/pressure/cpu` and `/proc/net/snmp`.
    fn parse_files([stat, pressure, snmp]: [&str; 3]) -> Self {
        let parse_number =
            |text: Option<&str>| text.and_then(|text| text.parse().ok()).unwrap_or(0);
        let get_ticks = |column| parse_number(stat.split_whitespace().nth(column));
        let find_tcp_counter = |name| {
            let mut rows = snmp.lines().filter(|line| line.starts_with("Tcp:"));
            let column = rows.next()?.split(' ').position(|word| word == name)?;
            rows.next()?.split(' ').nth(column)
        };
        let mut pressure_words = pressure.split_whitespace();
        Self {
            steal_ticks: get_ticks(8),
            // All columns but idle and iowait. Guest time is part of user time.
            demanded_ticks: [1, 2, 3, 6, 7, 8].map(get_ticks).iter().sum(),
            contention_us: parse_number(
                pressure_words.find_map(|word| word.strip_prefix("total=")),
            ),
            sent_segments: parse_number(find_tcp_counter("OutSegs")),
            retransmitted_segments: parse_number(find_tcp_counter("RetransSegs")),
        }
    }

    fn compute_pressure(&self, previous: &Self, elapsed: Duration) -> MachinePressure {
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
            retransmission_permille: compute_permille(
                get_increase(|counters| counters.retransmitted_segments),
                get_increase(|counters| counters.sent_segments).max(MIN_SEGMENT_COUNT),
            ),
        }
    }
}

#[derive(Default)]
pub(super) struct PressureSampler {
    previous: Option<(Duration, Counters)>,
}

impl PressureSampler {
    /// Returns the pressure since the last sample, if the next one is due at `now`.
    pub fn poll_pressure(&mut self, now: Duration) -> Option<MachinePressure> {
        if (self.previous).is_some_and(|(time, _)| now < time + SAMPLE_INTERVAL) {
            return None;
        }
        let texts = ["/proc/stat", "/proc/pressure/cpu", "/proc/net/snmp"]
            .map(|path| std::fs::read_to_string(path).unwrap_or_default());
        let counters = Counters::parse_files(texts.each_ref().map(String::as_str));
        let (time, previous) = self.previous.replace((now, counters))?;
        Some(counters.compute_pressure(&previous, now - time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pressure_is_the_ratio_of_the_counters_increases() {
        let missing = Counters::parse_files([""; 3]);
        let counters = Counters::parse_files([
            "cpu  40 5 15 900 70 4 6 30 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n",
            "some avg10=1.00 avg60=0.50 avg300=0.10 total=50000\nfull avg10=0.00 total=7\n",
            "Ip: Forwarding\nIp: 1\nTcp: InSegs OutSegs RetransSegs\nTcp: 9 2000 40\n",
        ]);
        let expected = MachinePressure {
            steal_permille: 300,
            contention_permille: 200,
            retransmission_permille: 20,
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
