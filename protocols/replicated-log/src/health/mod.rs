//! Decides when a leader transfers its leadership, and to whom (journal/leadership-transfer.md).
//! No safety property depends on it. Times are counts of probe intervals, called ticks.

mod metrics;

use self::metrics::{Metrics, Peak, Peaks, Samples};
use crate::Leader;
use crate::replica::find_rank;
use pavane::prelude::*;
use pavane::{Gauge, Gauges};

/// The consecutive probes after which a slow leader transfers. The followers repeat their
/// measurements meanwhile, which reveals a slowdown of all.
const SLOW_PROBE_COUNT: u32 = 4;
/// The time between a follower's probes while its leader is healthy.
const FOLLOWER_PROBE_TICKS: u32 = 16;
/// A new process lacks samples for this long, and those count as zero. Its timer lateness needs about 10 ticks.
const WARM_UP_TICKS: u32 = FOLLOWER_PROBE_TICKS;
/// The time between the probes of an idle group, each of which wakes all of its processes.
const IDLE_PROBE_TICKS: u32 = 8;
/// A group is idle after this time without an entry, and with fewer than [`IDLE_OUTPUT_COUNT`] outputs in a tick.
const IDLE_TICKS: u32 = 32;
const IDLE_OUTPUT_COUNT: u32 = 16;
const REPORT_EXPIRY_TICKS: u32 = 40;
/// A leader whose event loop has recently been busier than this stays, unless it is slow. Another machine
/// looks calm for as long as it does not lead, and may not sustain that load.
const MAX_BALANCE_BUSY_PERMILLE: u32 = 200;
/// The time for which a leader has led, and a replica of lower rank has been healthy, before a
/// transfer between them. It is also the first backoff.
const BALANCE_TICKS: u32 = 80;
const MAX_BACKOFF_EXPONENT: u32 = 5;
/// The time without a change of this node's leadership that resets its backoff.
const BACKOFF_RESET_TICKS: u32 = BALANCE_TICKS << (MAX_BACKOFF_EXPONENT + 1);
/// After this many leaders have failed in turn, the cause is presumed to be the load.
const MAX_BACKOFF_PEER_COUNT: usize = 2;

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

fn convert_to_microseconds(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

/// A node's measurements of itself, and the reports of its group.
#[pavane::data]
#[derive(Default)]
pub struct Health {
    metrics: Metrics,
    output_count: u32,
    round_trips: Samples,
    syncs: Samples,
    steals: Samples,
    contentions: Samples,
    losses: Samples,
    peaks: Peaks,
    busy_permille: Peak,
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
        self.round_trips.get_latest().is_some()
    }

    /// Returns the usual time of a round trip to a majority and one sync.
    pub(crate) fn estimate_round_time(&self) -> Duration {
        Duration::from_micros(
            u64::from(self.round_trips.get_median()) + u64::from(self.metrics.sync_us),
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
            sync_us: self.syncs.update_median(sync_us),
            timer_lateness_us: pressure.timer_lateness_us,
            steal_permille: self.steals.update_median(pressure.steal_permille),
            contention_permille: self.contentions.update_median(pressure.contention_permille),
            loss_permille: self.losses.update_median(pressure.retransmission_permille),
        };
        self.busy_permille.add_sample(pressure.busy_permille);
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
        let previous_count = std::mem::replace(&mut self.output_count, context.get_output_count());
        let load = self.output_count.wrapping_sub(previous_count) / elapsed_ticks;
        let index = context.get_port().get_applied_index();
        let is_quiet = std::mem::replace(&mut self.applied_index, index) == index
            && load < IDLE_OUTPUT_COUNT
            && self.slow_probe_count == 0;
        self.idle_ticks = IDLE_TICKS.min(self.idle_ticks + elapsed_ticks) * u32::from(is_quiet);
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
            "transferring leadership: reason={reason} own={:?} peers={:?}",
            self.metrics,
            peers.list_sorted_values()
        ));
        self.is_leader &= self.slow_probe_count > 0;
        self.is_transfer_due = false;
    }

    /// Whether the sender of `report` should lead instead of this node, whose rank is `own_rank`.
    fn is_better_leader(&self, report: &HealthReport, own_rank: u32) -> bool {
        let is_faster = self.slow_probe_count >= SLOW_PROBE_COUNT
            && self.metrics.is_slower_than(&report.peaks)
            && report.metrics.is_as_fast_as(&self.metrics)
            && self.count_reports(|report| report.is_in_backoff) < MAX_BACKOFF_PEER_COUNT;
        let restores_balance = self.role_ticks >= BALANCE_TICKS
            && self.busy_permille.get_maximum() <= MAX_BALANCE_BUSY_PERMILLE
            && report.rank < own_rank
            && report.is_stable
            && report.metrics.is_as_fast_as(&self.metrics);
        !report.is_in_backoff && (is_faster || restores_balance)
    }
}

impl Gauges for Leader {
    /// Lists the metrics in which this replica is slow.
    fn list_gauges(&self) -> Vec<Gauge> {
        let peers = (self.health.reports).map_values(|_, (report, _)| report.peaks);
        self.health.metrics.list_evidence(&peers)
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
        health.ticks_until_probe = health.ticks_until_probe.saturating_sub(elapsed_ticks);
        let (mut metrics, mut peaks) = (health.metrics, health.peaks.add_samples(health.metrics));
        if !health.is_leader {
            if health.ticks_until_probe > 0 && health.count_reports(|report| report.is_slow) == 0 {
                return None;
            }
            // A follower probes rarely, so its value lags behind the leader's.
            let latest_us = health.round_trips.get_latest().unwrap_or(0);
            metrics.round_trip_us = metrics.round_trip_us.max(latest_us);
            peaks.round_trip_us = peaks.round_trip_us.max(latest_us);
            if health.role_ticks < WARM_UP_TICKS {
                peaks = Metrics::UNKNOWN;
            }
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
        (health.round_trips).add_sample(convert_to_microseconds(round_trip));
        health.metrics.round_trip_us = health.round_trips.select_sample(1);
        if health.is_leader {
            // A follower takes no sample while a sync blocks it, so it would seem faster after a shared stall.
            if !is_answered {
                (health.syncs, health.round_trips) = Default::default();
            }
            let faster_count =
                health.count_reports(|report| health.metrics.is_slower_than(&report.peaks));
            // Silent followers may have stalled since their reports.
            let is_slow = is_answered && 2 * faster_count >= health.reports.len().max(1);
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
