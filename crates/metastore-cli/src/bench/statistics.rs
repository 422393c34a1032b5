//! Counts and latencies, by operation and over time.

use hdrhistogram::Histogram;
use pavane::Refusal;
use serde::{Deserialize, Serialize};

use super::generator::Arrival;
use super::run::Run;

/// The resolution of [`Statistics::shard_intervals`].
pub const SHARD_INTERVAL_US: u64 = 25_000;
/// A commit that takes longer counts as slow.
pub const LATENCY_TARGET_US: u64 = 50_000;

/// How a request ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Succeeded,
    Conflicted,
    Refused,
    TimedOut,
    /// Not sent, because the bench's own queues were full.
    Dropped,
}

/// Requests by outcome.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Counts {
    pub success_count: u64,
    pub conflict_count: u64,
    pub refusal_count: u64,
    pub timeout_count: u64,
    pub drop_count: u64,
}

impl Counts {
    fn add_outcome(&mut self, outcome: Outcome) {
        *match outcome {
            Outcome::Succeeded => &mut self.success_count,
            Outcome::Conflicted => &mut self.conflict_count,
            Outcome::Refused => &mut self.refusal_count,
            Outcome::TimedOut => &mut self.timeout_count,
            Outcome::Dropped => &mut self.drop_count,
        } += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.success_count += other.success_count;
        self.conflict_count += other.conflict_count;
        self.refusal_count += other.refusal_count;
        self.timeout_count += other.timeout_count;
        self.drop_count += other.drop_count;
    }
}

/// Latencies in microseconds, of which some may be infinite.
#[derive(Clone, Deserialize, Serialize)]
#[serde(into = "LatencyCounts", try_from = "LatencyCounts")]
pub struct Latencies {
    finite: Histogram<u64>,
    infinite_count: u64,
}

/// The stored form of [`Latencies`].
#[derive(Deserialize, Serialize)]
struct LatencyCounts {
    significant_digit_count: u8,
    /// Pairs of microseconds and their count.
    finite: Vec<(u64, u64)>,
    infinite_count: u64,
}

impl From<Latencies> for LatencyCounts {
    fn from(
        Latencies {
            finite,
            infinite_count,
        }: Latencies,
    ) -> Self {
        let samples = finite.iter_recorded();
        Self {
            significant_digit_count: finite.sigfig(),
            finite: samples
                .map(|sample| (sample.value_iterated_to(), sample.count_at_value()))
                .collect(),
            infinite_count,
        }
    }
}

impl TryFrom<LatencyCounts> for Latencies {
    type Error = anyhow::Error;

    fn try_from(counts: LatencyCounts) -> anyhow::Result<Self> {
        let mut finite = Histogram::new(counts.significant_digit_count)?;
        for (latency_us, count) in counts.finite {
            finite.record_n(latency_us, count)?;
        }
        Ok(Self {
            finite,
            infinite_count: counts.infinite_count,
        })
    }
}

impl Latencies {
    pub fn new(significant_digit_count: u8) -> Self {
        Self {
            finite: Histogram::new(significant_digit_count).expect("at most 5 digits"),
            infinite_count: 0,
        }
    }

    fn add_latency(&mut self, latency_us: Option<u64>) {
        match latency_us {
            Some(latency_us) => self.finite += latency_us,
            None => self.infinite_count += 1,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.finite += &other.finite;
        self.infinite_count += other.infinite_count;
    }

    /// Returns `None` if the latency at `quantile` is infinite, or if there is no sample.
    pub fn compute_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * (self.finite.len() + self.infinite_count) as f64).ceil();
        let finite_count = self.finite.len() as f64;
        // Half a rank less, so that rounding cannot select the next sample.
        (1.0..=finite_count)
            .contains(&rank)
            .then(|| self.finite.value_at_quantile((rank - 0.5) / finite_count) as f64 / 1e3)
    }

    /// Lists each whole number of milliseconds to which latencies round up, with their count. The
    /// infinite ones come last, as `None`.
    pub fn list_buckets(&self) -> Vec<(Option<u64>, u64)> {
        let mut buckets: Vec<(Option<u64>, u64)> = Vec::new();
        for sample in self.finite.iter_recorded() {
            let latency_ms = Some(sample.value_iterated_to().div_ceil(1000));
            match buckets.last_mut() {
                Some((last_ms, count)) if *last_ms == latency_ms => {
                    *count += sample.count_at_value();
                }
                _ => buckets.push((latency_ms, sample.count_at_value())),
            }
        }
        buckets.extend((self.infinite_count > 0).then_some((None, self.infinite_count)));
        buckets
    }
}

#[derive(Clone, Deserialize, Serialize)]
pub struct OperationStatistics {
    pub name: String,
    pub is_commit: bool,
    /// Whether it is part of the overall commit percentiles.
    pub is_ordinary_commit: bool,
    pub counts: Counts,
    pub latencies: Latencies,
}

/// One interval of the timeline.
#[derive(Clone, Deserialize, Serialize)]
pub struct Interval {
    /// Of the requests that ended in the interval.
    pub commits: Counts,
    pub reads: Counts,
    /// Of the ordinary commits that were scheduled in the interval.
    pub commit_latencies: Latencies,
}

impl Default for Interval {
    fn default() -> Self {
        Self {
            commits: Counts::default(),
            reads: Counts::default(),
            commit_latencies: Latencies::new(2),
        }
    }
}

/// The ordinary commits of one shard in one interval.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
#[serde(into = "[u32; 3]", from = "[u32; 3]")]
pub struct ShardInterval {
    /// Those that were scheduled in it.
    pub commit_count: u32,
    /// Those of `commit_count` that missed the latency target.
    pub slow_count: u32,
    /// Those that succeeded or conflicted in it.
    pub answer_count: u32,
}

impl From<ShardInterval> for [u32; 3] {
    fn from(interval: ShardInterval) -> Self {
        [
            interval.commit_count,
            interval.slow_count,
            interval.answer_count,
        ]
    }
}

impl From<[u32; 3]> for ShardInterval {
    fn from([commit_count, slow_count, answer_count]: [u32; 3]) -> Self {
        Self {
            commit_count,
            slow_count,
            answer_count,
        }
    }
}

/// Where requests went, and how often they were repeated.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct RoutingCounts {
    /// Attempts that followed a broken connection or a silent gateway.
    pub retry_count: u64,
    /// Attempts that followed a refusal.
    pub retried_refusal_count: u64,
    pub hedge_count: u64,
    pub probe_count: u64,
    /// How often a load thread moved traffic away from a gateway.
    pub move_count: u64,
    pub reconnect_count: u64,
    /// For each gateway, the requests that it answered first.
    pub gateway_answer_counts: Vec<u64>,
}

impl RoutingCounts {
    pub fn count_answer(&mut self, gateway: usize) {
        *get_or_extend(&mut self.gateway_answer_counts, gateway) += 1;
    }

    fn merge(&mut self, other: &Self) {
        self.retry_count += other.retry_count;
        self.retried_refusal_count += other.retried_refusal_count;
        self.hedge_count += other.hedge_count;
        self.probe_count += other.probe_count;
        self.move_count += other.move_count;
        self.reconnect_count += other.reconnect_count;
        for (gateway, count) in other.gateway_answer_counts.iter().enumerate() {
            *get_or_extend(&mut self.gateway_answer_counts, gateway) += count;
        }
    }
}

/// The ordinary commits that ended in one interval, on all shards.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub struct Ending {
    pub max_latency_us: u64,
    pub failure_count: u64,
}

#[derive(Clone, Deserialize, Serialize)]
pub struct Statistics {
    /// The offered commits per second.
    pub rate: f64,
    pub duration_us: u64,
    pub interval_us: u64,
    pub shard_count: usize,
    pub operations: Vec<OperationStatistics>,
    /// The commits that were acknowledged before the end of the duration.
    pub timely_commit_count: u64,
    pub timeline: Vec<Interval>,
    /// Indexed by interval times `shard_count`, plus the shard.
    pub shard_intervals: Vec<ShardInterval>,
    /// By the same intervals.
    pub endings: Vec<Ending>,
    /// The first refusal of each kind.
    pub refusals: Vec<Refusal>,
    pub routing: RoutingCounts,
    pub write_count: u64,
    pub max_schedule_lag_us: u64,
}

fn get_or_extend<T: Clone + Default>(values: &mut Vec<T>, index: usize) -> &mut T {
    if index >= values.len() {
        values.resize(index + 1, T::default());
    }
    &mut values[index]
}

impl Statistics {
    pub fn new(run: &Run, interval_us: u64) -> Self {
        let operations = run
            .workload
            .operations
            .iter()
            .map(|operation| OperationStatistics {
                name: operation.name.clone(),
                is_commit: operation.kind.is_commit(),
                is_ordinary_commit: operation.kind.is_commit() && !operation.has_own_percentiles,
                counts: Counts::default(),
                latencies: Latencies::new(3),
            });
        Self {
            rate: run.workload.rate,
            duration_us: (run.workload.duration_seconds * 1e6) as u64,
            interval_us,
            shard_count: run.shard_count,
            operations: operations.collect(),
            timely_commit_count: 0,
            timeline: Vec::new(),
            shard_intervals: Vec::new(),
            endings: Vec::new(),
            refusals: Vec::new(),
            routing: RoutingCounts::default(),
            write_count: 0,
            max_schedule_lag_us: 0,
        }
    }

    /// `end_us` is the time since the start of the load.
    pub fn record_outcome(&mut self, arrival: &Arrival, outcome: Outcome, end_us: u64) {
        let latency_us = matches!(outcome, Outcome::Succeeded | Outcome::Conflicted)
            .then(|| end_us - arrival.scheduled_us);
        let operation = &mut self.operations[arrival.operation_index as usize];
        operation.counts.add_outcome(outcome);
        operation.latencies.add_latency(latency_us);
        let interval = get_or_extend(&mut self.timeline, (end_us / self.interval_us) as usize);
        if !operation.is_commit {
            return interval.reads.add_outcome(outcome);
        }
        interval.commits.add_outcome(outcome);
        self.timely_commit_count +=
            u64::from(outcome == Outcome::Succeeded && end_us <= self.duration_us);
        if operation.is_ordinary_commit {
            self.timeline[(arrival.scheduled_us / self.interval_us) as usize]
                .commit_latencies
                .add_latency(latency_us);
            let scheduled = self.get_interval_at(arrival.scheduled_us, arrival.shard);
            scheduled.commit_count += 1;
            scheduled.slow_count +=
                u32::from(latency_us.is_none_or(|latency_us| latency_us > LATENCY_TARGET_US));
            self.get_interval_at(end_us, arrival.shard).answer_count +=
                u32::from(latency_us.is_some());
            let ending = get_or_extend(&mut self.endings, (end_us / SHARD_INTERVAL_US) as usize);
            ending.max_latency_us = ending.max_latency_us.max(latency_us.unwrap_or(0));
            ending.failure_count += u64::from(latency_us.is_none());
        }
    }

    fn get_interval_at(&mut self, time_us: u64, shard: u32) -> &mut ShardInterval {
        let index = (time_us / SHARD_INTERVAL_US) as usize * self.shard_count + shard as usize;
        get_or_extend(&mut self.shard_intervals, index)
    }

    pub fn get_shard_interval(&self, index: usize, shard: usize) -> ShardInterval {
        let interval = self.shard_intervals.get(index * self.shard_count + shard);
        interval.copied().unwrap_or_default()
    }

    pub fn record_refusal(&mut self, refusal: Refusal) {
        if self.refusals.iter().all(|other| other.kind != refusal.kind) {
            self.refusals.push(refusal);
        }
    }

    /// Returns whether `other` can be merged into it.
    pub fn has_settings_of(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|statistics| {
            let names: Vec<_> = statistics
                .operations
                .iter()
                .map(|operation| &operation.name)
                .collect();
            (
                statistics.duration_us,
                statistics.interval_us,
                statistics.shard_count,
                names,
            )
        });
        left == right
    }

    pub fn merge(&mut self, other: Self) {
        for (operation, other) in self.operations.iter_mut().zip(&other.operations) {
            operation.counts.merge(&other.counts);
            operation.latencies.merge(&other.latencies);
        }
        for (index, other) in other.timeline.iter().enumerate() {
            let interval = get_or_extend(&mut self.timeline, index);
            interval.commits.merge(&other.commits);
            interval.reads.merge(&other.reads);
            interval.commit_latencies.merge(&other.commit_latencies);
        }
        for (index, other) in other.shard_intervals.iter().enumerate() {
            let interval = get_or_extend(&mut self.shard_intervals, index);
            interval.commit_count += other.commit_count;
            interval.slow_count += other.slow_count;
            interval.answer_count += other.answer_count;
        }
        for (index, other) in other.endings.iter().enumerate() {
            let ending = get_or_extend(&mut self.endings, index);
            ending.max_latency_us = ending.max_latency_us.max(other.max_latency_us);
            ending.failure_count += other.failure_count;
        }
        other
            .refusals
            .into_iter()
            .for_each(|refusal| self.record_refusal(refusal));
        self.timely_commit_count += other.timely_commit_count;
        self.routing.merge(&other.routing);
        self.write_count += other.write_count;
        self.max_schedule_lag_us = self.max_schedule_lag_us.max(other.max_schedule_lag_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_round_up_to_milliseconds_and_end_with_the_infinite_latencies() {
        let mut latencies = Latencies::new(3);
        for latency_us in [Some(400), None, Some(1000), Some(1001), Some(49_500), None] {
            latencies.add_latency(latency_us);
        }
        let expected = [(Some(1), 2), (Some(2), 1), (Some(50), 1), (None, 2)];
        assert_eq!(latencies.list_buckets(), expected);
    }
}
