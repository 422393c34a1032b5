//! The result of a run, as JSON and as text.

use std::fmt;

use metastore_api::HolderStatistics;
use pavane::Refusal;
use serde::{Deserialize, Serialize};

use super::faults::FaultRecord;
use super::pool::Share;
use super::recovery::{DegradedPeriod, list_degraded_periods, measure_recovery};
use super::statistics::{Counts, Latencies, RoutingCounts, Statistics};
use super::verification::Verification;

/// The result of a run. A latency is `None` if it is infinite. `docs/reference/load-generator.md` describes the fields.
#[derive(Serialize)]
pub struct Report {
    pub commits_per_second: f64,
    pub commit_p50_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
    pub commit_p999_ms: Option<f64>,
    /// The highest finite latency.
    pub commit_max_ms: f64,
    pub failed_commit_count: u64,
    pub commit_histogram: Vec<(Option<u64>, u64)>,
    pub violation_count: u64,
    #[serde(flatten)]
    pub verification: Verification,
    pub rate: f64,
    pub duration_seconds: f64,
    pub commits: Counts,
    pub operations: Vec<OperationReport>,
    pub refusal_examples: Vec<Refusal>,
    #[serde(flatten)]
    pub routing: RoutingCounts,
    #[serde(flatten)]
    pub environment: Environment,
    pub writes_per_second: f64,
    pub max_schedule_lag_ms: f64,
    pub degraded_periods: Vec<DegradedPeriod>,
    pub timeline: Vec<IntervalReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub share: Option<Share>,
}

/// What happened around the load.
#[derive(Default, Deserialize, Serialize)]
pub struct Environment {
    pub preload_seconds: f64,
    pub thread_count: u32,
    /// The mean count of cores that this process used during the load.
    pub bench_core_count: f64,
    /// The time from the acknowledgement of a commit until this process sees it in the log.
    pub log_lag_mean_ms: f64,
    pub log_lag_max_ms: f64,
    /// The storage nodes' activity during the load.
    pub leases: Option<HolderStatistics>,
    /// Why `leases` is missing or incomplete.
    pub lease_error: Option<String>,
    /// The leases that became free during the load, according to the log.
    pub expired_lease_count: Option<u64>,
    pub faults: Vec<FaultRecord>,
}

impl Environment {
    /// Adds another process of the same measurement. Only one process has the leases.
    pub fn merge(&mut self, other: Self) {
        self.preload_seconds = self.preload_seconds.max(other.preload_seconds);
        self.thread_count += other.thread_count;
        self.bench_core_count += other.bench_core_count;
        self.log_lag_mean_ms = self.log_lag_mean_ms.max(other.log_lag_mean_ms);
        self.log_lag_max_ms = self.log_lag_max_ms.max(other.log_lag_max_ms);
        self.leases = self.leases.or(other.leases);
        self.lease_error = self.lease_error.take().or(other.lease_error);
        self.expired_lease_count = self.expired_lease_count.or(other.expired_lease_count);
        for fault in other.faults {
            let is_same = |known: &FaultRecord| {
                (known.scheduled_seconds, known.action, &known.nodes)
                    == (fault.scheduled_seconds, fault.action, &fault.nodes)
            };
            if !self.faults.iter().any(is_same) {
                self.faults.push(fault);
            }
        }
        self.faults
            .sort_by(|left, right| left.scheduled_seconds.total_cmp(&right.scheduled_seconds));
    }
}

#[derive(Serialize)]
pub struct Percentiles {
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

impl From<&Latencies> for Percentiles {
    fn from(latencies: &Latencies) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies.compute_quantile_ms(quantile));
        Self {
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
        }
    }
}

#[derive(Serialize)]
pub struct OperationReport {
    pub name: String,
    #[serde(flatten)]
    pub counts: Counts,
    #[serde(flatten)]
    pub percentiles: Percentiles,
}

#[derive(Serialize)]
pub struct IntervalReport {
    pub start_seconds: f64,
    pub commits: Counts,
    pub reads: Counts,
    pub commit_latency: Percentiles,
}

/// Faults that were due at the same time share one period, which ends at the next fault.
fn measure_recoveries(faults: &mut [FaultRecord], statistics: &Statistics, duration_seconds: f64) {
    let mut end_seconds = duration_seconds;
    let groups =
        faults.chunk_by_mut(|left, right| left.scheduled_seconds == right.scheduled_seconds);
    for group in groups.rev() {
        let period = group[0].at_seconds..end_seconds;
        end_seconds = end_seconds.min(period.start);
        for fault in group {
            fault.recovery = measure_recovery(statistics, period.clone());
        }
    }
}

impl Report {
    pub(super) fn new(
        statistics: Statistics,
        verification: Verification,
        mut environment: Environment,
    ) -> Self {
        let duration_seconds = statistics.duration_us as f64 / 1e6;
        measure_recoveries(&mut environment.faults, &statistics, duration_seconds);
        let (mut commits, mut commit_latencies) = (Counts::default(), Latencies::new(3));
        for operation in statistics
            .operations
            .iter()
            .filter(|operation| operation.is_commit)
        {
            commits.merge(&operation.counts);
            if operation.is_ordinary_commit {
                commit_latencies.merge(&operation.latencies);
            }
        }
        let percentiles = Percentiles::from(&commit_latencies);
        let operations = statistics
            .operations
            .iter()
            .map(|measured| OperationReport {
                name: measured.name.clone(),
                counts: measured.counts,
                percentiles: (&measured.latencies).into(),
            });
        let timeline = (0..)
            .zip(&statistics.timeline)
            .map(|(index, interval)| IntervalReport {
                start_seconds: (index * statistics.interval_us) as f64 / 1e6,
                commits: interval.commits,
                reads: interval.reads,
                commit_latency: (&interval.commit_latencies).into(),
            });
        Self {
            commits_per_second: statistics.timely_commit_count as f64 / duration_seconds,
            commit_p50_ms: percentiles.p50_ms,
            commit_p99_ms: percentiles.p99_ms,
            commit_p999_ms: percentiles.p999_ms,
            commit_max_ms: (statistics.endings.iter())
                .map(|ending| ending.max_latency_us as f64 / 1e3)
                .fold(0.0, f64::max),
            failed_commit_count: commits.refusal_count + commits.timeout_count + commits.drop_count,
            commit_histogram: commit_latencies.list_buckets(),
            violation_count: verification.violations.get_count(),
            verification,
            rate: statistics.rate,
            duration_seconds,
            commits,
            operations: operations.collect(),
            environment,
            writes_per_second: statistics.write_count as f64 / duration_seconds,
            max_schedule_lag_ms: statistics.max_schedule_lag_us as f64 / 1e3,
            degraded_periods: list_degraded_periods(&statistics),
            timeline: timeline.collect(),
            refusal_examples: statistics.refusals,
            routing: statistics.routing,
            share: None,
        }
    }
}

fn format_latency(latency_ms: Option<f64>) -> String {
    latency_ms.map_or("-".to_owned(), |latency_ms| format!("{latency_ms:.2}"))
}

fn write_header(formatter: &mut fmt::Formatter, label: &str) -> fmt::Result {
    write!(formatter, "{label:<18}")?;
    for title in [
        "succeeded",
        "conflicts",
        "refused",
        "timed out",
        "dropped",
        "p50 ms",
        "p99 ms",
        "p99.9 ms",
        "max ms",
    ] {
        write!(formatter, "{title:>11}")?;
    }
    writeln!(formatter)
}

fn write_row(
    formatter: &mut fmt::Formatter,
    label: &str,
    counts: &Counts,
    percentiles: &Percentiles,
) -> fmt::Result {
    write!(formatter, "{label:<18}")?;
    for count in [
        counts.success_count,
        counts.conflict_count,
        counts.refusal_count,
        counts.timeout_count,
        counts.drop_count,
    ] {
        write!(formatter, "{count:>11}")?;
    }
    for latency_ms in [
        percentiles.p50_ms,
        percentiles.p99_ms,
        percentiles.p999_ms,
        percentiles.max_ms,
    ] {
        write!(formatter, "{:>11}", format_latency(latency_ms))?;
    }
    writeln!(formatter)
}

fn write_fault(formatter: &mut fmt::Formatter, fault: &FaultRecord) -> fmt::Result {
    const MAX_LISTED_NODE_COUNT: usize = 4;
    let nodes = match fault.nodes.len() {
        ..=MAX_LISTED_NODE_COUNT => fault.nodes.join(" "),
        node_count => format!("{node_count} nodes"),
    };
    let (action, recovery) = (fault.action.get_name(), &fault.recovery);
    write!(
        formatter,
        "fault at {:.3} s: {action} {nodes}: ",
        fault.at_seconds
    )?;
    match recovery.recovery_ms {
        Some(time_ms) => write!(formatter, "all shards at 90% after {time_ms} ms")?,
        None => write!(formatter, "a shard stayed below 90%")?,
    }
    write!(
        formatter,
        ", commit latency up to {:.1} ms, {} commits failed",
        recovery.max_commit_latency_ms, recovery.failed_commit_count
    )?;
    if let Some(time_ms) = fault.rejoin_ms {
        write!(formatter, ", serving after {time_ms} ms")?;
    }
    writeln!(formatter)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        const MAX_LISTED_PERIOD_COUNT: usize = 10;
        write_header(formatter, "commits at second")?;
        for interval in &self.timeline {
            write_row(
                formatter,
                &interval.start_seconds.to_string(),
                &interval.commits,
                &interval.commit_latency,
            )?;
        }
        writeln!(formatter)?;
        write_header(formatter, "operation")?;
        for operation in &self.operations {
            write_row(
                formatter,
                &operation.name,
                &operation.counts,
                &operation.percentiles,
            )?;
        }
        writeln!(formatter)?;
        let Environment {
            preload_seconds,
            thread_count,
            bench_core_count,
            log_lag_mean_ms,
            log_lag_max_ms,
            leases,
            lease_error,
            expired_lease_count,
            faults,
        } = &self.environment;
        for fault in faults {
            write_fault(formatter, fault)?;
        }
        let mut periods: Vec<_> = self.degraded_periods.iter().collect();
        periods.sort_by_key(|period| !period.duration_ms);
        for DegradedPeriod {
            start_ms,
            duration_ms,
            shard_count,
        } in periods.into_iter().take(MAX_LISTED_PERIOD_COUNT)
        {
            writeln!(
                formatter,
                "degraded at {:.2} s for {duration_ms} ms, shard count {shard_count}",
                *start_ms as f64 / 1e3
            )?;
        }
        for refusal in &self.refusal_examples {
            writeln!(
                formatter,
                "first refusal of kind {:?}: {refusal}",
                refusal.kind
            )?;
        }
        if let Some(HolderStatistics {
            held_count,
            renewal_count,
            handoff_count,
            loss_count,
            ..
        }) = leases
        {
            writeln!(
                formatter,
                "leases: {held_count} held, {renewal_count} renewals, {handoff_count} handoffs, {loss_count} lost"
            )?;
        }
        if let Some(error) = lease_error {
            writeln!(
                formatter,
                "the holders' counts of leases are incomplete: {error}"
            )?;
        }
        if let Some(count) = expired_lease_count {
            writeln!(
                formatter,
                "leases that expired, according to the log: {count}"
            )?;
        }
        let RoutingCounts {
            retry_count,
            retried_refusal_count,
            hedge_count,
            probe_count,
            move_count,
            reconnect_count,
            gateway_answer_counts,
        } = &self.routing;
        writeln!(
            formatter,
            "gateways: {retried_refusal_count} retried refusals, {retry_count} other retries, {hedge_count} hedges, {probe_count} probes, \
             {move_count} moves, {reconnect_count} reconnections, answers {gateway_answer_counts:?}"
        )?;
        writeln!(
            formatter,
            "commits: latency up to {:.1} ms, {} failed",
            self.commit_max_ms, self.failed_commit_count
        )?;
        writeln!(
            formatter,
            "bench: preload {preload_seconds:.1} s, {thread_count} load threads, {bench_core_count:.2} cores, {:.0} socket writes/s, \
             schedule lag up to {:.1} ms, log lag {log_lag_mean_ms:.0} ms and up to {log_lag_max_ms:.0} ms",
            self.writes_per_second, self.max_schedule_lag_ms,
        )?;
        for (kind, summary) in &self.verification.violations.0 {
            writeln!(
                formatter,
                "{} violations of kind {kind:?}, such as:",
                summary.count
            )?;
            summary
                .examples
                .iter()
                .try_for_each(|example| writeln!(formatter, "  {example}"))?;
        }
        if let Some(error) = &self.verification.log_error {
            writeln!(
                formatter,
                "{} answers are not verified, because the log could not be followed: {error}",
                self.verification.unverified_count
            )?;
        }
        let p99 = self
            .commit_p99_ms
            .map_or("infinite".to_owned(), |latency_ms| {
                format!("{latency_ms:.2} ms")
            });
        writeln!(
            formatter,
            "{:.0} commits/s of {:.0} offered, commit p99 {p99}, {} violations",
            self.commits_per_second, self.rate, self.violation_count
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::generator::{Arrival, Body};
    use crate::bench::run::Run;
    use crate::bench::statistics::Outcome;
    use crate::workload::Workload;

    // Operations of the workload.
    const PUT: u32 = 0;
    const WIDE_TRANSACTION: u32 = 4;
    const READ: u32 = 5;

    /// Each element is a count of requests, their operation, outcome, scheduled time and latency in ms.
    fn build_report(requests: &[(u32, u32, Outcome, u64, u64)]) -> Report {
        let workload = Workload::parse(include_str!(
            "../../../../protocols/metastore/workloads/small.toml"
        ))
        .unwrap();
        let run = Run::new(
            Workload {
                duration_seconds: 1.0,
                ..workload
            },
            4,
        );
        let mut total = Statistics::new(&run, 1_000_000);
        for &(count, operation_index, outcome, scheduled_ms, latency_ms) in requests {
            let mut statistics = Statistics::new(&run, 1_000_000);
            let arrival = Arrival {
                scheduled_us: scheduled_ms * 1_000,
                operation_index,
                client_offset: 0,
                shard: 1,
                body: Body::Scan { keys: 0..0 },
            };
            (0..count).for_each(|_| {
                statistics.record_outcome(&arrival, outcome, (scheduled_ms + latency_ms) * 1_000)
            });
            total.merge(statistics);
        }
        Report::new(total, Verification::default(), Environment::default())
    }

    #[test]
    fn only_commits_acknowledged_within_the_duration_count() {
        let report = build_report(&[
            (10, PUT, Outcome::Succeeded, 0, 1),
            (1, WIDE_TRANSACTION, Outcome::Succeeded, 0, 200),
            (5, PUT, Outcome::Succeeded, 999, 2),
            (5, PUT, Outcome::Conflicted, 0, 1),
            (50, READ, Outcome::Succeeded, 0, 300),
        ]);
        assert_eq!(
            (report.commits_per_second, report.commit_p99_ms),
            (11.0, Some(2.0))
        );
        assert!(
            report.operations[WIDE_TRANSACTION as usize]
                .percentiles
                .p99_ms
                >= Some(200.0)
        );
    }

    #[test]
    fn requests_without_a_result_have_infinite_latency() {
        for outcome in [Outcome::Refused, Outcome::TimedOut, Outcome::Dropped] {
            let compute_p99 = |count| {
                build_report(&[
                    (1_000 - count, PUT, Outcome::Succeeded, 0, 1),
                    (count, PUT, outcome, 0, 0),
                ])
                .commit_p99_ms
            };
            assert_eq!((compute_p99(10), compute_p99(11)), (Some(1.0), None));
        }
    }
}
