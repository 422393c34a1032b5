//! Decides when a leader transfers its leadership, and to whom (journal/leadership-transfer.md).
//! No safety property depends on it. Times are counts of probe intervals, called ticks.

use crate::Leader;
use crate::replica::find_rank;
use pavane::prelude::*;
use std::collections::VecDeque;

/// The samples whose median is a node's value of a metric.
const SAMPLE_COUNT: usize = 7;
/// The consecutive probes after which a slow leader transfers. The followers repeat their
/// measurements meanwhile, which reveals a slowdown of all.
const SLOW_PROBE_COUNT: u32 = 5;
/// The time between a follower's probes while its leader is healthy.
const FOLLOWER_PROBE_TICKS: u32 = 16;
/// The time between the probes of an idle group, each of which wakes all of its processes.
const IDLE_PROBE_TICKS: u32 = 8;
/// A group is idle after this time without an entry, and with fewer than [`LOAD_MARGIN`] outputs in a tick.
const IDLE_TICKS: u32 = 32;
const REPORT_EXPIRY_TICKS: u32 = 40;
/// The time for which a leader has led, and a replica of lower rank has been healthy, before a
/// transfer between them. It is also the first backoff.
const BALANCE_TICKS: u32 = 80;
const MAX_BACKOFF_EXPONENT: u32 = 5;
/// The time without a change of this node's leadership that resets its backoff.
const BACKOFF_RESET_TICKS: u32 = BALANCE_TICKS << (MAX_BACKOFF_EXPONENT + 1);
/// After this many leaders have failed in turn, the cause is presumed to be the load.
const MAX_BACKOFF_PEER_COUNT: usize = 2;

/// The time for which a leader's baseline follows its metrics, after its term began or its load rose.
const LEARNING_TICKS: u32 = 16;
/// The load has risen if it exceeds four times the baseline's by this many outputs in a tick. A smaller
/// rise may be the retries and smaller batches that a slowdown causes.
const LOAD_MARGIN: u32 = 16;
/// Afterwards the baseline follows with this time constant.
const BASELINE_TICKS: u32 = 256;

/// A follower reports its highest values of the last one to two such periods. The nodes of a group
/// that was slow as a whole recover at different times.
const PEAK_TICKS: u32 = 32;
/// The same for steal, whose bursts on a shared host recur. A transfer to such a host gains nothing.
const STEAL_PEAK_TICKS: u32 = 360;
/// The limit on such past steal, so that a leader that loses half of its CPU time still transfers.
const MAX_PAST_STEAL_PERMILLE: u32 = 150;

/// How slow a node is. No metric includes the time that the node spends on its own work.
#[pavane::data]
#[derive(Copy, Default)]
struct Metrics {
    /// The round trip to a majority.
    round_trip_us: u32,
    sync_us: u32,
    steal_permille: u32,
    contention_permille: u32,
    retransmission_permille: u32,
}

impl Metrics {
    /// Whether a metric exceeds a multiple of that of `other` by `margin_percent` of its margin.
    fn exceeds_by(&self, other: &Self, margin_percent: u64) -> bool {
        // A follower that syncs on its event loop answers a probe after that sync.
        let round_trip_us = self.round_trip_us.saturating_sub(other.sync_us);
        // The two values, the multiple in percent, and the margin.
        let rows = [
            (round_trip_us, other.round_trip_us, 200, 4_000),
            (self.sync_us, other.sync_us, 300, 8_000),
            (self.steal_permille, other.steal_permille, 200, 200),
            (
                self.contention_permille,
                other.contention_permille,
                150,
                150,
            ),
            (
                self.retransmission_permille,
                other.retransmission_permille,
                300,
                5,
            ),
        ];
        rows.into_iter().any(|(own, other, percent, margin)| {
            u64::from(own) * 100 > u64::from(other) * percent + margin * margin_percent
        })
    }

    fn is_slower_than(&self, other: &Self) -> bool {
        self.exceeds_by(other, 100)
    }

    /// The gap between this and [`Self::is_slower_than`] is the hysteresis.
    fn is_as_fast_as(&self, other: &Self) -> bool {
        !self.exceeds_by(other, 50)
    }
}

/// What a node tells its group in a probe.
#[pavane::data]
#[derive(Copy)]
pub struct HealthReport {
    metrics: Metrics,
    /// The recent maxima of `metrics`, which a leader must exceed to count as slow.
    peaks: Metrics,
    rank: u32,
    is_leader: bool,
    /// Whether this leader appears slow, and so needs current reports.
    is_slow: bool,
    /// Whether the node has recently lost its leadership to slowness or an election.
    is_in_backoff: bool,
    /// Whether the node has been as fast as its leader for [`BALANCE_TICKS`] longer than it has been slower.
    is_stable: bool,
    is_idle: bool,
}

#[pavane::data]
#[derive(Default)]
struct Samples(VecDeque<u32>);

impl Samples {
    /// Returns the new median. Missing samples count as zero.
    fn add_sample(&mut self, value: u32) -> u32 {
        self.0.push_front(value);
        self.0.resize(SAMPLE_COUNT, 0);
        let mut values = Vec::from(self.0.clone());
        *values.select_nth_unstable(SAMPLE_COUNT / 2).1
    }
}

/// The maxima of a metric in the current period and in the previous one.
#[pavane::data]
#[derive(Default)]
struct Peak {
    maxima: (u32, u32),
    sample_count: u32,
}

impl Peak {
    /// Returns the new maximum. A period has `period_ticks` samples.
    fn add_sample(&mut self, value: u32, period_ticks: u32) -> u32 {
        if self.sample_count == period_ticks {
            (self.maxima, self.sample_count) = ((0, self.maxima.0), 0);
        }
        self.sample_count += 1;
        self.maxima.0 = self.maxima.0.max(value);
        self.maxima.0.max(self.maxima.1)
    }
}

fn convert_to_microseconds(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

/// A node's measurements of itself, and the reports of its group.
#[pavane::data]
#[derive(Default)]
pub struct Health {
    metrics: Metrics,
    /// What this leader's own traffic costs its machine, which idle followers do not pay.
    baseline: Metrics,
    /// The outputs of the role in one tick at `baseline`.
    baseline_load: u32,
    learning_ticks: u32,
    output_count: u32,
    loads: Samples,
    round_trips: Samples,
    syncs: Samples,
    steals: Samples,
    contentions: Samples,
    retransmissions: Samples,
    /// One for each field of [`Metrics`].
    peaks: [Peak; 5],
    /// The latest report of each other node, and its age in ticks.
    reports: MemberMap<(HealthReport, u32)>,
    /// The replicas that were not ready for a transfer, until their next report.
    unready_peers: MemberSet,
    /// Whether this stopping leader has found no replica ready.
    pub(crate) has_asked_all: bool,
    is_leader: bool,
    /// The time since `is_leader` changed.
    role_ticks: u32,
    healthy_ticks: u32,
    ticks_until_probe: u32,
    /// The time since this node last saw load or slowness.
    idle_ticks: u32,
    applied_index: u64,
    /// The ticks between the last start of `probe_group` and the next, less one.
    skipped_ticks: u32,
    backoff_ticks: u32,
    backoff_exponent: u32,
    slow_probe_count: u32,
    is_transfer_due: bool,
}

impl Health {
    pub(crate) fn has_round_trips(&self) -> bool {
        !self.round_trips.0.is_empty()
    }

    /// Returns the usual time of a round trip to a majority and one sync.
    pub(crate) fn estimate_round_time(&self) -> Duration {
        Duration::from_micros(
            u64::from(self.metrics.round_trip_us) + u64::from(self.metrics.sync_us),
        )
    }

    pub(crate) fn count_reports(&self, predicate: impl Fn(&HealthReport) -> bool) -> usize {
        self.reports.count_values(|(report, _)| predicate(report))
    }

    fn sample_machine(&mut self, interval: Duration, context: &Context) {
        let sync_us = convert_to_microseconds(context.get_recent_sync_delay(2 * interval));
        let pressure = context.get_machine_pressure();
        self.metrics = Metrics {
            round_trip_us: self.metrics.round_trip_us,
            sync_us: self.syncs.add_sample(sync_us),
            steal_permille: self.steals.add_sample(pressure.steal_permille),
            contention_permille: self.contentions.add_sample(pressure.contention_permille),
            retransmission_permille: self
                .retransmissions
                .add_sample(pressure.retransmission_permille),
        };
    }

    fn update_peaks(&mut self) -> Metrics {
        let (metrics, [round_trip, sync, steal, contention, retransmission]) =
            (self.metrics, &mut self.peaks);
        Metrics {
            round_trip_us: round_trip.add_sample(metrics.round_trip_us, PEAK_TICKS),
            sync_us: sync.add_sample(metrics.sync_us, PEAK_TICKS),
            steal_permille: steal
                .add_sample(metrics.steal_permille, STEAL_PEAK_TICKS)
                .min(MAX_PAST_STEAL_PERMILLE)
                .max(metrics.steal_permille),
            contention_permille: contention.add_sample(metrics.contention_permille, PEAK_TICKS),
            retransmission_permille: retransmission
                .add_sample(metrics.retransmission_permille, PEAK_TICKS),
        }
    }

    fn is_idle(&self) -> bool {
        self.idle_ticks >= IDLE_TICKS
            && (self.is_leader
                || self.count_reports(|report| report.is_leader && report.is_idle) > 0)
    }

    /// Returns the time from one start of `probe_group` to the next.
    pub(crate) fn get_period_ticks(&self) -> u32 {
        if self.is_idle() { IDLE_PROBE_TICKS } else { 1 }
    }

    fn update_idle_ticks(&mut self, elapsed_ticks: u32, context: &Context) {
        let load = context.get_output_count().wrapping_sub(self.output_count) / elapsed_ticks;
        let index = context.get_port().get_applied_index();
        let is_quiet = std::mem::replace(&mut self.applied_index, index) == index
            && load < LOAD_MARGIN
            && self.slow_probe_count == 0;
        self.idle_ticks = IDLE_TICKS.min(self.idle_ticks + elapsed_ticks) * u32::from(is_quiet);
    }

    fn update_baseline(&mut self, output_count: u32) {
        let previous_count = std::mem::replace(&mut self.output_count, output_count);
        let load = self
            .loads
            .add_sample(output_count.wrapping_sub(previous_count));
        if self.role_ticks == 0 {
            self.baseline = Metrics::default();
        }
        if self.role_ticks == 0 || load.saturating_sub(LOAD_MARGIN) / 4 > self.baseline_load {
            self.learning_ticks = LEARNING_TICKS;
        }
        self.learning_ticks = self.learning_ticks.saturating_sub(1);
        let (baseline, metrics) = (&mut self.baseline, self.metrics);
        for (average, value) in [
            (&mut self.baseline_load, load),
            (&mut baseline.round_trip_us, metrics.round_trip_us),
            (
                &mut baseline.contention_permille,
                metrics.contention_permille,
            ),
            (
                &mut baseline.retransmission_permille,
                metrics.retransmission_permille,
            ),
        ] {
            let step = average.abs_diff(value).div_ceil(BASELINE_TICKS);
            *average = match value > *average {
                true if self.learning_ticks > 0 => value,
                true => *average + average.abs_diff(value) / BASELINE_TICKS,
                false => *average - step,
            };
        }
    }

    /// Whether this leader is slower both than the sender of `report` and than its own baseline.
    fn is_slower_leader_than(&self, report: &HealthReport) -> bool {
        let (other, baseline) = (report.peaks, self.baseline);
        self.metrics.is_slower_than(&Metrics {
            round_trip_us: other.round_trip_us.max(baseline.round_trip_us),
            contention_permille: other.contention_permille.max(baseline.contention_permille),
            retransmission_permille: (other.retransmission_permille)
                .max(baseline.retransmission_permille),
            ..other
        })
    }

    fn advance_tick(&mut self, is_leader: bool) {
        self.backoff_ticks = self.backoff_ticks.saturating_sub(1);
        self.role_ticks = self.role_ticks.saturating_add(1);
        if self.role_ticks == BACKOFF_RESET_TICKS {
            self.backoff_exponent = 0;
        }
        if self.is_leader && !is_leader {
            self.backoff_ticks = BALANCE_TICKS << self.backoff_exponent;
            self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
        }
        if std::mem::replace(&mut self.is_leader, is_leader) != is_leader {
            (self.role_ticks, self.ticks_until_probe) = (0, 0);
            (self.slow_probe_count, self.is_transfer_due) = (0, false);
        }
        self.reports = self
            .reports
            .map_values(|_, &(report, age)| (report, age + 1));
        self.reports
            .retain(|_, (_, age)| *age < REPORT_EXPIRY_TICKS);
        let is_healthy = self.count_reports(|report| {
            report.is_leader && self.metrics.is_as_fast_as(&report.metrics)
        }) > 0;
        self.healthy_ticks = if is_healthy {
            BALANCE_TICKS.min(self.healthy_ticks + 1)
        } else if self.count_reports(|report| report.is_leader) > 0 {
            // Where every machine is slow at times, none is healthy for `BALANCE_TICKS` in a row.
            self.healthy_ticks.saturating_sub(1)
        } else {
            0
        };
    }

    pub(crate) fn record_report(&mut self, member: Member, report: HealthReport) {
        self.reports.insert(member, (report, 0));
        self.unready_peers.remove(member);
    }

    pub(crate) fn record_unready_peer(&mut self, member: Member) {
        self.unready_peers.insert(member);
    }

    /// A leader that resigns without being slow gets no backoff.
    pub(crate) fn record_resignation(&mut self, context: &mut Context) {
        let reason = match self.slow_probe_count {
            _ if context.is_stopping() => "stopping",
            0 => "balance",
            _ => "slow",
        };
        let peers = self
            .reports
            .map_values(|_, (report, _)| format!("rank {}: {:?}", report.rank, report.metrics));
        context.log_notice(format!(
            "transferring leadership: reason={reason} own={:?} baseline={:?} load={} peers={:?}",
            self.metrics,
            self.baseline,
            self.baseline_load,
            peers.list_sorted_values()
        ));
        self.is_leader &= self.slow_probe_count > 0;
        self.is_transfer_due = false;
    }

    /// Whether the sender of `report` should lead instead of this node, whose rank is `own_rank`.
    fn is_better_leader(&self, report: &HealthReport, own_rank: u32) -> bool {
        let is_faster = self.slow_probe_count >= SLOW_PROBE_COUNT
            && self.is_slower_leader_than(report)
            && self.count_reports(|report| report.is_in_backoff) < MAX_BACKOFF_PEER_COUNT;
        let restores_balance = self.role_ticks >= BALANCE_TICKS
            && report.rank < own_rank
            && report.is_stable
            && report.metrics.is_as_fast_as(&self.metrics);
        !report.is_in_backoff && (is_faster || restores_balance)
    }
}

impl Leader {
    fn get_rank(&self, context: &Context) -> u32 {
        find_rank(self.election_rank, context).0
    }

    /// Runs one tick, and returns the report to send if a probe is due.
    pub(crate) fn begin_probe(&mut self, context: &Context) -> Option<HealthReport> {
        let (rank, health) = (self.get_rank(context), &mut self.health);
        health.sample_machine(self.health_interval, context);
        let elapsed_ticks = health.skipped_ticks + 1;
        health.skipped_ticks = health.get_period_ticks() - 1;
        (0..elapsed_ticks).for_each(|_| health.advance_tick(context.get_port().is_running()));
        health.update_idle_ticks(elapsed_ticks, context);
        health.update_baseline(context.get_output_count());
        health.ticks_until_probe = health.ticks_until_probe.saturating_sub(elapsed_ticks);
        let (mut metrics, mut peaks) = (health.metrics, health.update_peaks());
        if !health.is_leader {
            if health.ticks_until_probe > 0 && health.count_reports(|report| report.is_slow) == 0 {
                return None;
            }
            // A follower probes rarely, so its median lags behind the leader's.
            let latest_us = health.round_trips.0.front().copied().unwrap_or(0);
            metrics.round_trip_us = metrics.round_trip_us.max(latest_us);
            peaks.round_trip_us = peaks.round_trip_us.max(latest_us);
        }
        health.ticks_until_probe = FOLLOWER_PROBE_TICKS;
        Some(HealthReport {
            metrics,
            peaks,
            rank,
            is_leader: health.is_leader,
            is_slow: health.slow_probe_count > 0,
            is_in_backoff: health.backoff_ticks > 0,
            is_idle: health.is_idle(),
            is_stable: health.healthy_ticks >= BALANCE_TICKS,
        })
    }

    /// Records the probe that began at the idle time `start_us`, and compares a leader with its followers.
    pub(crate) fn end_probe(&mut self, start_us: u64, is_answered: bool, context: &Context) {
        let round_trip = context
            .get_idle_time()
            .saturating_sub(Duration::from_micros(start_us));
        let health = &mut self.health;
        health.metrics.round_trip_us = health
            .round_trips
            .add_sample(convert_to_microseconds(round_trip));
        if health.is_leader {
            // A follower takes no sample while a sync blocks it, so it would seem faster after a shared stall.
            if !is_answered {
                (health.syncs, health.round_trips) = Default::default();
            }
            let faster_count = health.count_reports(|report| health.is_slower_leader_than(report));
            // Silent followers may have stalled since their reports.
            let is_slow = is_answered && 2 * faster_count > health.reports.len();
            health.slow_probe_count = if is_slow {
                SLOW_PROBE_COUNT.min(health.slow_probe_count + 1)
            } else {
                0
            };
            self.health.is_transfer_due =
                !context.is_leader_pinned() && !self.list_successors(true, context).is_empty();
        }
    }

    pub(crate) fn should_transfer(&self, context: &Context) -> bool {
        context.get_port().get_term().is_some()
            && (self.health.is_transfer_due || context.is_stopping())
    }

    /// Lists the best successors: healthy ones before others, and then by rank.
    fn list_successors(&self, must_be_better: bool, context: &Context) -> MemberSet {
        let (health, rank) = (&self.health, self.get_rank(context));
        let peers = context.list_group().exclude(context.get_member());
        let mut reports =
            peers.map_members(|member| health.reports.get(member).map(|entry| entry.0));
        reports.retain(|member, report| {
            !health.unready_peers.contains(member)
                && !context.is_disconnected(member)
                && (!must_be_better
                    || report.is_some_and(|report| health.is_better_leader(&report, rank)))
        });
        let costs = reports.map_values(|_, report| match report {
            Some(report) => {
                let faster_count =
                    health.count_reports(|other| report.metrics.is_slower_than(&other.metrics));
                (
                    report.is_in_backoff || 2 * faster_count >= health.reports.len(),
                    report.rank,
                )
            }
            None => (true, u32::MAX),
        });
        let least_cost = costs.join_values(|&cost| Min(cost));
        costs.select_members(|_, &cost| Some(Min(cost)) == least_cost)
    }

    /// A leader that stops takes any successor, and asks all again if none was ready.
    pub(crate) fn choose_successor(&mut self, context: &mut Context) -> Option<Member> {
        let must_be_better = std::mem::take(&mut self.health.is_transfer_due);
        let successors = self.list_successors(must_be_better, context);
        if successors.is_empty() && !must_be_better {
            self.health.has_asked_all |= !std::mem::take(&mut self.health.unready_peers).is_empty();
        }
        (!successors.is_empty()).then(|| context.choose_member(&successors))
    }
}
