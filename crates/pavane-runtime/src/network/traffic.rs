//! Tells each group which share of a node's output to all groups it gets. It performs no I/O.
//!
//! A leader cannot see whether the other groups are busy, or whether other programs load its machine.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A report would describe a longer time before the present load.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// The bytes that nodes have sent to one group, and to all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TrafficShare {
    pub own_bytes: u64,
    pub total_bytes: u64,
}

impl TrafficShare {
    pub fn add_share(&mut self, other: Self) {
        self.own_bytes = self.own_bytes.saturating_add(other.own_bytes);
        self.total_bytes = self.total_bytes.saturating_add(other.total_bytes);
    }

    /// Halves the weight of the reports so far.
    pub fn decay_share(&mut self) {
        (self.own_bytes, self.total_bytes) = (self.own_bytes / 2, self.total_bytes / 2);
    }

    /// Returns the number of groups that would each get this share, which is infinite without reports.
    pub fn count_busy_groups(self) -> f64 {
        match self.own_bytes {
            0 => f64::INFINITY,
            own_bytes => (self.total_bytes as f64 / own_bytes as f64).max(1.0),
        }
    }
}

/// Since the last report to one group.
#[derive(Clone, Copy, Default)]
struct Period {
    start_time: Duration,
    /// [`Traffic::total_bytes`] at that time.
    start_bytes: u64,
    own_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Traffic {
    total_bytes: u64,
    /// By group index.
    periods: Vec<Period>,
}

impl Traffic {
    /// Counts a message to the group at `group_index`. Returns the report for that group, if one is due.
    pub fn record_message(
        &mut self,
        group_index: usize,
        byte_count: usize,
        now: Duration,
    ) -> Option<TrafficShare> {
        if group_index >= self.periods.len() {
            self.periods.resize(group_index + 1, Period::default());
        }
        let period = &mut self.periods[group_index];
        self.total_bytes += byte_count as u64;
        period.own_bytes += byte_count as u64;
        let elapsed = now - period.start_time;
        if elapsed < REPORT_INTERVAL {
            return None;
        }
        let next = Period {
            start_time: now,
            start_bytes: self.total_bytes,
            own_bytes: 0,
        };
        let Period {
            start_bytes,
            own_bytes,
            ..
        } = std::mem::replace(period, next);
        let total_bytes = self.total_bytes - start_bytes;
        (elapsed < MAX_REPORT_INTERVAL).then_some(TrafficShare {
            own_bytes,
            total_bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_group_learns_its_share_of_the_present_load() {
        let (mut traffic, mut shares) = (Traffic::default(), [TrafficShare::default(); 2]);
        assert_eq!(shares[0].count_busy_groups(), f64::INFINITY);
        traffic.record_message(2, 1 << 30, Duration::ZERO);
        for time_ms in 5_000..6_000 {
            for (index, byte_count) in [(0, 100), (1, 700)] {
                let report =
                    traffic.record_message(index, byte_count, Duration::from_millis(time_ms));
                shares[index].add_share(report.unwrap_or_default());
            }
        }
        assert_eq!(
            shares.map(TrafficShare::count_busy_groups),
            [8.0, 8.0 / 7.0]
        );
    }
}
