//! How long the store was slow, and how long it took to recover from each fault.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::statistics::{LATENCY_TARGET_US, SHARD_INTERVAL_US, Statistics};

const INTERVAL_MS: u64 = SHARD_INTERVAL_US / 1_000;
/// A shard has recovered when it answers this percentage of the commits that are offered to it.
const RECOVERED_PERCENTAGE: i64 = 90;
/// Smaller deficits are noise: the commits of a shard's latency target, or a few at a low rate.
const MIN_DEFICIT_COUNT: u64 = 10;

/// A time in which more than a tenth of the commits scheduled on some shard were slow.
#[derive(Debug, PartialEq, Serialize)]
pub struct DegradedPeriod {
    pub start_ms: u64,
    pub duration_ms: u64,
    /// The most shards that were affected at once.
    pub shard_count: usize,
}

pub fn list_degraded_periods(statistics: &Statistics) -> Vec<DegradedPeriod> {
    let mut periods: Vec<DegradedPeriod> = Vec::new();
    for (index, shards) in (0..).zip(statistics.shard_intervals.chunks(statistics.shard_count)) {
        let shard_count = shards
            .iter()
            .filter(|shard| shard.slow_count * 10 > shard.commit_count)
            .count();
        let start_ms = index * INTERVAL_MS;
        match periods.last_mut() {
            _ if shard_count == 0 => {}
            Some(period) if period.start_ms + period.duration_ms == start_ms => {
                period.duration_ms += INTERVAL_MS;
                period.shard_count = period.shard_count.max(shard_count);
            }
            _ => periods.push(DegradedPeriod {
                start_ms,
                duration_ms: INTERVAL_MS,
                shard_count,
            }),
        }
    }
    periods
}

/// The ordinary commits from a fault until the next one, or until the end of the load.
#[derive(Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct Recovery {
    /// The time until every shard is back at 90% of its offered commits. `None` if one is not.
    pub recovery_ms: Option<u64>,
    /// The highest finite latency of the commits that ended.
    pub max_commit_latency_ms: f64,
    /// The commits that were refused, timed out or were dropped.
    pub failed_commit_count: u64,
}

/// Returns the first interval of `intervals` from which on `shard` keeps up: over every period that
/// starts there, it answers at least 90% of its offered commits. That is where its cumulative deficit
/// is greatest. A sliding window would instead mistake the gaps between batches for outages.
fn find_recovery_interval(statistics: &Statistics, shard: usize, intervals: Range<usize>) -> usize {
    let get_commit_count = |index| statistics.get_shard_interval(index, shard).commit_count;
    let commit_count: u64 = intervals.clone().map(get_commit_count).map(u64::from).sum();
    let duration_us = (intervals.len() as u64 * SHARD_INTERVAL_US).max(1);
    let noise_count = (commit_count * LATENCY_TARGET_US / duration_us).max(MIN_DEFICIT_COUNT);
    let (mut deficit, mut max_deficit, mut recovery_index) =
        (0, 100 * noise_count as i64, intervals.start);
    for index in intervals {
        let counts = statistics.get_shard_interval(index, shard);
        deficit += RECOVERED_PERCENTAGE * i64::from(counts.commit_count)
            - 100 * i64::from(counts.answer_count);
        if deficit > max_deficit {
            (max_deficit, recovery_index) = (deficit, index + 1);
        }
    }
    recovery_index
}

/// Measures the `period` from a fault to the next, in seconds since the start of the load.
pub fn measure_recovery(statistics: &Statistics, period: Range<f64>) -> Recovery {
    let get_index = |seconds: f64| (seconds * 1e6) as usize / SHARD_INTERVAL_US as usize;
    let intervals = get_index(period.start)..get_index(period.end);
    let shards = 0..statistics.shard_count;
    let recovery_index = shards
        .map(|shard| find_recovery_interval(statistics, shard, intervals.clone()))
        .fold(intervals.start, usize::max);
    let mut recovery = Recovery {
        // A deficit that still grows in the last tenth of the period has not ended.
        recovery_ms: (recovery_index + intervals.len() / 10 < intervals.end).then(|| {
            (recovery_index as u64 * INTERVAL_MS).saturating_sub((period.start * 1e3) as u64)
        }),
        ..Recovery::default()
    };
    // The commits that end after the load belong to the last fault.
    let is_last = (period.end * 1e6) as u64 >= statistics.duration_us;
    let endings = statistics.endings.iter();
    let endings = endings.take(if is_last { usize::MAX } else { intervals.end });
    for ending in endings.skip(intervals.start) {
        let latency_ms = ending.max_latency_us as f64 / 1e3;
        recovery.max_commit_latency_ms = recovery.max_commit_latency_ms.max(latency_ms);
        recovery.failed_commit_count += ending.failure_count;
    }
    recovery
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::generator::{Arrival, Body};
    use crate::bench::run::Run;
    use crate::bench::statistics::Outcome;
    use crate::workload::Workload;

    /// Offers each of two shards a commit per millisecond for 10 s. Shard 0 answers in batches every
    /// 40 ms, and `answer_commit` maps a scheduled time to the outcome and end on shard 1.
    fn simulate_load(answer_commit: impl Fn(u64) -> (Outcome, u64)) -> Statistics {
        let text = include_str!("../../../../protocols/metastore/workloads/put.toml");
        let mut workload = Workload::parse(text).unwrap();
        workload.duration_seconds = 10.0;
        let mut statistics = Statistics::new(&Run::new(workload, 2), 1_000_000);
        for scheduled_ms in 0..10_000_u64 {
            let batched = (Outcome::Succeeded, scheduled_ms.next_multiple_of(40));
            for (shard, (outcome, end_ms)) in [(0, batched), (1, answer_commit(scheduled_ms))] {
                let arrival = Arrival {
                    scheduled_us: scheduled_ms * 1_000,
                    operation_index: 0,
                    client_offset: 0,
                    shard,
                    body: Body::Scan { keys: 0..0 },
                };
                statistics.record_outcome(&arrival, outcome, end_ms * 1_000);
            }
        }
        statistics
    }

    #[test]
    fn stalled_shard_recovers_when_it_answers_again() {
        let statistics = simulate_load(|time_ms| match time_ms {
            2_000..2_700 => (Outcome::Succeeded, 2_700),
            _ => (Outcome::Succeeded, time_ms + 1),
        });
        let expected = Recovery {
            recovery_ms: Some(700),
            max_commit_latency_ms: 700.0,
            failed_commit_count: 0,
        };
        assert_eq!(measure_recovery(&statistics, 2.0..5.0), expected);
        assert_eq!(measure_recovery(&statistics, 2.0..2.5).recovery_ms, None);
        let undisturbed = measure_recovery(&statistics, 5.0..10.0);
        assert_eq!(undisturbed.recovery_ms, Some(0));
        assert_eq!(undisturbed.max_commit_latency_ms, 39.0);
    }

    #[test]
    fn shard_at_80_percent_has_not_recovered() {
        let statistics = simulate_load(|time_ms| match time_ms {
            2_000..6_000 if time_ms % 5 == 0 => (Outcome::Refused, time_ms),
            _ => (Outcome::Succeeded, time_ms),
        });
        let recovery = measure_recovery(&statistics, 2.0..10.0);
        assert_eq!(
            (recovery.recovery_ms, recovery.failed_commit_count),
            (Some(4_000), 800)
        );
    }

    #[test]
    fn adjacent_slow_intervals_form_one_degraded_period() {
        let statistics = simulate_load(|time_ms| match time_ms {
            0..2 | 100..150 => (Outcome::Succeeded, time_ms + 60),
            150..200 => (Outcome::Refused, time_ms),
            _ => (Outcome::Succeeded, time_ms),
        });
        let expected = DegradedPeriod {
            start_ms: 100,
            duration_ms: 100,
            shard_count: 1,
        };
        assert_eq!(list_degraded_periods(&statistics), [expected]);
    }
}
