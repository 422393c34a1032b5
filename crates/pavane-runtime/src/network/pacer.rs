//! The controller that chooses a node's one batching interval. It performs no I/O.
//!
//! A socket call or a sync costs about the same for one message as for fifty. A leader takes one
//! batch in each interval, and any other node reads and writes each connection once. The interval is
//! the longest of three terms, all of which are zero on a lightly loaded node (journal/pacing.md):
//!
//! - The *budget* term holds the rate of calls to the node's share of its machine.
//! - The *congestion* term follows the time for which a leader's rounds queue, wherever they do.
//! - The *pipeline* term starts a leader's rounds no faster than its followers can sync them, and
//!   overlaps them less as they queue. It is at most one round.

use std::time::Duration;

use crate::config::{Manifest, NodeEntry};

/// The calls per second and core that all nodes of one kind may make: about a tenth of the core.
const CORE_CALL_RATE: f64 = 12_000.0;
/// The socket calls per second that one event loop may make.
const THREAD_CALL_RATE: f64 = 90_000.0;
/// The cost of a round's syncs and wakeups in socket calls, at a contention of 1.
const ROUND_CALL_COUNT: f64 = 40.0;
/// With fewer messages in a round, one client at a time is being served, and a delay merges nothing.
const MIN_ROUND_MESSAGE_COUNT: f64 = 2.5;

/// The least time over which rates are measured, and the least number of intervals.
const MIN_WINDOW: Duration = Duration::from_millis(20);
const WINDOW_INTERVAL_COUNT: u32 = 6;
/// A shorter interval would cost more in timers than it saves.
const MIN_INTERVAL: Duration = Duration::from_micros(100);
/// Two windows take an idle node to milliseconds, so that a sudden load builds no long queue.
const MAX_GROWTH_FACTOR: f64 = 16.0;
/// A leader's longest interval, as a multiple of that of other nodes. A request passes it once, and
/// its batches cost syncs.
const LEADER_INTERVAL_FACTOR: u32 = 7;
const READS_PER_INTERVAL: u32 = 2;
/// The ratio of two adjacent intervals. An interval falls by at most one step in a window.
const STEP_FACTOR: f64 = 0.8;
/// A window of this length resets the interval.
const IDLE_TIME: Duration = Duration::from_secs(1);
/// The rounds or syncs whose median is the typical duration.
const SAMPLE_COUNT: usize = 9;
/// More rounds in flight would save less than an eighth of a round.
const PIPELINE_DEPTH: u32 = 4;
/// Typical rounds stop overlapping at twice their shortest duration, since further packets would only queue.
const QUEUEING_FACTOR: u32 = 2;
/// The shortest duration of a round rises by this fraction in a second, so that it follows a new path.
const BASE_DRIFT_RATE: f64 = 0.02;

/// The part of its machine and of its cluster that a node is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Share {
    /// The machine's cores for each of its nodes, or expected leaders, of this kind.
    core_count: f64,
    /// The cluster's groups of this kind.
    group_count: f64,
    /// Those of them that have a replica on this machine.
    local_group_count: f64,
    /// Whether the node's group has a replica on another machine.
    pub spans_machines: bool,
    /// The cluster's nodes of all kinds.
    pub node_count: usize,
    /// Whether the machine has two cores for each of its nodes.
    pub has_spare_cores: bool,
}

/// Returns the weight of a round: one group's rounds never queue behind each other, and many groups' do.
fn compute_contention(group_count: f64) -> f64 {
    (group_count - 1.0).sqrt() / 2.0
}

impl Share {
    pub fn new(manifest: &Manifest, node: &NodeEntry, core_count: usize) -> Self {
        let list_nodes = || manifest.list_nodes(&node.kind);
        let list_replicas = || list_nodes().filter(|other| other.is_same_group(node));
        let replica_count = list_replicas().count().max(1) as f64;
        let neighbors = list_nodes().filter(|other| other.get_host() == node.get_host());
        let neighbor_count = neighbors.count() as f64;
        let group_count = list_nodes().count() as f64 / replica_count;
        Self {
            core_count: core_count as f64 / (neighbor_count / replica_count).max(1.0),
            group_count,
            local_group_count: group_count.min(neighbor_count),
            node_count: manifest.nodes.len(),
            has_spare_cores: 2 * manifest
                .nodes
                .iter()
                .filter(|other| other.get_host() == node.get_host())
                .count()
                <= core_count,
            spans_machines: list_replicas().any(|other| other.get_host() != node.get_host()),
        }
    }
}

#[derive(Default)]
struct Window {
    start: Duration,
    call_count: u32,
    round_count: u32,
    /// The rounds that began while no other was in flight.
    isolated_round_count: u32,
    message_count: u32,
}

/// The latest durations, oldest first.
#[derive(Default)]
struct Samples([Duration; SAMPLE_COUNT]);

impl Samples {
    /// Returns the new median.
    fn add_sample(&mut self, duration: Duration) -> Duration {
        self.0.rotate_left(1);
        self.0[SAMPLE_COUNT - 1] = duration;
        *{ self.0 }.select_nth_unstable(SAMPLE_COUNT / 2).1
    }
}

pub(crate) struct Pacer {
    share: Share,
    max_interval: Duration,
    window: Window,
    /// Whether the last window served one client at a time.
    is_sequential: bool,
    budget_interval: Duration,
    /// It follows each round, so that it does not outlast a few slow syncs.
    pipeline_interval: Duration,
    /// The longer of the budget and congestion terms.
    interval: Duration,
    sync_durations: Samples,
    typical_sync: Duration,
    round_durations: Samples,
    typical_round: Duration,
    /// The duration of a round that does not queue.
    base_round: Option<Duration>,
}

/// Rounds to a whole number of steps below `max_interval`, so that the leaders of a machine mostly
/// have one period, over which their phases are spread evenly.
fn quantize_interval(interval: Duration, max_interval: Duration) -> Duration {
    if interval.is_zero() || interval >= max_interval {
        return interval;
    }
    let step_count = interval
        .div_duration_f64(max_interval)
        .log(STEP_FACTOR)
        .round();
    max_interval.mul_f64(STEP_FACTOR.powf(step_count))
}

/// A stall looks like idleness, and the backlog after it needs the interval most.
fn get_min_decay_factor(window: Duration) -> f64 {
    if window < IDLE_TIME { STEP_FACTOR } else { 0.0 }
}

impl Pacer {
    pub fn new(share: Share, max_interval: Duration) -> Self {
        Self {
            share,
            max_interval,
            window: Window::default(),
            is_sequential: true,
            budget_interval: Duration::ZERO,
            pipeline_interval: Duration::ZERO,
            interval: Duration::ZERO,
            sync_durations: Samples::default(),
            typical_sync: Duration::ZERO,
            round_durations: Samples::default(),
            typical_round: Duration::ZERO,
            base_round: None,
        }
    }

    pub fn get_interval(&self) -> Duration {
        self.interval.max(self.pipeline_interval)
    }

    /// Reading more often than writing costs few calls, because the other side's writes bound the reads.
    pub fn get_read_interval(&self) -> Duration {
        self.interval / READS_PER_INTERVAL
    }

    /// Returns the time between a loaded leader's rounds, or zero if every follower should get each round
    /// at once. The only group of its kind saves few syncs with a surplus, and on separate machines its
    /// rounds are a quarter shorter if the fastest followers decide each one.
    pub fn get_surplus_period(&self) -> Duration {
        match self.is_sequential {
            _ if self.share.spans_machines && self.share.group_count <= 1.0 => Duration::ZERO,
            true => self.interval,
            false => self.interval.max(self.typical_round),
        }
    }

    /// Returns the median time from the start of a batch's replication to its commit.
    pub fn get_typical_round(&self) -> Duration {
        self.typical_round
    }

    /// Counts a read or write of a paced connection.
    pub fn record_call(&mut self) {
        self.window.call_count += 1;
    }

    /// Counts a batch with `message_count` outputs, which `is_overlapping` if an earlier one is uncommitted.
    pub fn record_batch(&mut self, message_count: u32, is_overlapping: bool) {
        self.window.message_count += message_count;
        self.window.isolated_round_count += u32::from(!is_overlapping);
    }

    pub fn record_round(&mut self, duration: Duration) {
        self.window.round_count += 1;
        self.base_round = Some(self.base_round.unwrap_or(duration).min(duration));
        self.typical_round = self.round_durations.add_sample(duration);
        self.pipeline_interval = self.compute_pipeline_term();
    }

    pub fn record_sync(&mut self, duration: Duration) {
        self.typical_sync = self.sync_durations.add_sample(duration);
    }

    pub fn update_interval(&mut self, now: Duration, is_leader: bool) {
        let elapsed = now - self.window.start;
        if elapsed < MIN_WINDOW.max(self.interval * WINDOW_INTERVAL_COUNT) {
            return;
        }
        let factor = if is_leader { LEADER_INTERVAL_FACTOR } else { 1 };
        let max_interval = self.max_interval.saturating_mul(factor);
        let bound = |interval: Duration| match interval < MIN_INTERVAL {
            true => Duration::ZERO,
            false => interval.min(max_interval),
        };
        let (round_count, message_count) =
            (self.window.isolated_round_count, self.window.message_count);
        self.is_sequential =
            f64::from(message_count) < f64::from(round_count) * MIN_ROUND_MESSAGE_COUNT;
        if self.is_sequential {
            self.budget_interval = bound(self.budget_interval / 2);
            self.interval = self.budget_interval;
        } else {
            self.budget_interval = bound(self.compute_budget_term(elapsed));
            let floor = self.interval.mul_f64(get_min_decay_factor(elapsed));
            let target = self.budget_interval.max(self.compute_congestion_term());
            self.interval = bound(quantize_interval(target.max(floor), max_interval));
        }
        self.pipeline_interval = self.compute_pipeline_term();
        let drift = 1.0 + BASE_DRIFT_RATE * elapsed.as_secs_f64();
        self.base_round =
            (self.base_round).map(|base| base.mul_f64(drift).min(base.max(self.typical_round)));
        self.window = Window {
            start: now,
            ..Window::default()
        };
    }

    fn compute_budget_term(&self, elapsed: Duration) -> Duration {
        let get_rate = |count: u32| f64::from(count) / elapsed.as_secs_f64();
        let (call_rate, round_rate) = (
            get_rate(self.window.call_count),
            get_rate(self.window.round_count),
        );
        let machine_load = (call_rate
            + round_rate * ROUND_CALL_COUNT * compute_contention(self.share.group_count))
            / (CORE_CALL_RATE * self.share.core_count);
        let load = machine_load.max(call_rate / THREAD_CALL_RATE);
        if load <= 1.0 {
            return (self.budget_interval).mul_f64(load.max(get_min_decay_factor(elapsed)));
        }
        // An interval below the present time between rounds would change nothing.
        let round_period = elapsed
            .checked_div(self.window.round_count)
            .unwrap_or_default();
        // After a sudden load, the typical round is still that of the idle node.
        let latest_round = self.round_durations.0[SAMPLE_COUNT - 1];
        let interval = self
            .interval
            .max(MIN_INTERVAL)
            .max(round_period.min(self.typical_round.max(latest_round)));
        interval.mul_f64(load.min(MAX_GROWTH_FACTOR))
    }

    /// A slow disk on the leader's own node delays no round, so a sync counts for at most a round.
    fn compute_pipeline_term(&self) -> Duration {
        let is_loaded = !self.is_sequential && self.window.round_count > 0;
        let Some(base) = self.base_round.filter(|_| is_loaded) else {
            return Duration::ZERO;
        };
        let round = self.typical_round;
        let interval = (round.saturating_sub(base) * QUEUEING_FACTOR).max(self.typical_sync);
        let max_interval = self.max_interval.saturating_mul(LEADER_INTERVAL_FACTOR);
        quantize_interval(
            interval
                .clamp(round / PIPELINE_DEPTH, round)
                .min(max_interval),
            max_interval,
        )
    }

    fn compute_congestion_term(&self) -> Duration {
        match self.base_round {
            Some(base) if self.window.round_count > 0 => {
                let gain = compute_contention(self.share.local_group_count);
                self.typical_round.saturating_sub(base).mul_f64(gain)
            }
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_INTERVAL: Duration = Duration::from_millis(3);

    fn create_pacer(core_count: f64, group_count: f64) -> Pacer {
        Pacer::new(
            Share {
                core_count,
                group_count,
                local_group_count: group_count,
                spans_machines: false,
                node_count: 1,
                has_spare_cores: false,
            },
            MAX_INTERVAL,
        )
    }

    /// Runs 50 windows in which each connection has `messages_per_second`, and makes one call per
    /// message or per interval, whichever is fewer.
    fn simulate_load(
        pacer: &mut Pacer,
        connection_count: u32,
        messages_per_second: f64,
    ) -> Duration {
        for _ in 0..50 {
            let call_rate = messages_per_second.min(1.0 / pacer.get_interval().as_secs_f64());
            pacer.window.call_count =
                (call_rate * MIN_WINDOW.as_secs_f64()) as u32 * connection_count;
            pacer.update_interval(pacer.window.start + MIN_WINDOW, false);
        }
        pacer.get_interval()
    }

    /// Runs 200 rounds of `round_us`, each with a read and a write for each of `peer_count` messages.
    /// Returns the interval in microseconds.
    fn simulate_rounds(pacer: &mut Pacer, peer_count: u32, round_us: u64) -> u128 {
        let (mut now, duration) = (pacer.window.start, Duration::from_micros(round_us));
        for _ in 0..200 {
            now += duration.max(pacer.get_interval());
            pacer.window.call_count += 2 * peer_count;
            pacer.record_batch(peer_count, false);
            pacer.record_round(duration);
            pacer.update_interval(now, true);
        }
        pacer.get_interval().as_micros()
    }

    #[test]
    fn interval_is_zero_within_the_budget() {
        assert!(simulate_load(&mut create_pacer(4.0, 1.0), 4, 4_000.0).is_zero());
    }

    #[test]
    fn interval_converges_to_the_budget_of_the_thread_or_the_machine() {
        for (core_count, connection_count) in [(32.0, 90), (1.0, 12)] {
            let interval = simulate_load(
                &mut create_pacer(core_count, 1.0),
                connection_count,
                50_000.0,
            );
            assert!((900..1100).contains(&interval.as_micros()), "{interval:?}");
        }
    }

    #[test]
    fn interval_stops_at_the_maximum_and_resets_after_an_idle_period() {
        let mut pacer = create_pacer(4.0, 1.0);
        assert_eq!(simulate_load(&mut pacer, 300, 1_000.0), MAX_INTERVAL);
        pacer.update_interval(pacer.window.start + Duration::from_secs(1), false);
        assert!(pacer.get_interval().is_zero());
    }

    #[test]
    fn zero_maximum_disables_pacing() {
        let mut pacer = create_pacer(0.5, 64.0);
        pacer.max_interval = Duration::ZERO;
        assert!(simulate_load(&mut pacer, 300, 1_000.0).is_zero());
        assert_eq!(simulate_rounds(&mut pacer, 12, 1_000), 0);
    }

    #[test]
    fn leaders_that_share_a_machine_take_fewer_batches() {
        assert!(simulate_rounds(&mut create_pacer(32.0, 1.0), 12, 1_000) < 300);
        let interval_us = simulate_rounds(&mut create_pacer(1.5, 64.0), 12, 1_000);
        assert!((9_000..12_000).contains(&interval_us), "{interval_us}");
    }

    #[test]
    fn lone_group_on_separate_machines_has_no_surplus() {
        for (group_count, spans_machines, expected) in
            [(1.0, true, false), (1.0, false, true), (64.0, true, true)]
        {
            let mut pacer = create_pacer(4.0, group_count);
            pacer.share.spans_machines = spans_machines;
            simulate_rounds(&mut pacer, 12, 1_000);
            assert_eq!(!pacer.get_surplus_period().is_zero(), expected);
        }
    }

    #[test]
    fn queueing_counts_less_with_fewer_groups_on_the_machine() {
        let mut pacer = create_pacer(32.0, 64.0);
        pacer.share.local_group_count = 13.0;
        simulate_rounds(&mut pacer, 12, 3_000);
        assert!(simulate_rounds(&mut pacer, 12, 6_000) < 6_000);
    }

    #[test]
    fn interval_follows_the_sync_time_between_a_quarter_and_a_whole_round() {
        for (sync_us, expected_us) in [(100, 1_000), (2_000, 2_000), (50_000, 4_000)] {
            let mut pacer = create_pacer(32.0, 1.0);
            (0..SAMPLE_COUNT).for_each(|_| pacer.record_sync(Duration::from_micros(sync_us)));
            let interval_us = simulate_rounds(&mut pacer, 12, 4_000);
            assert!(
                interval_us.abs_diff(expected_us) < expected_us / 8,
                "{interval_us}"
            );
        }
    }

    #[test]
    fn rounds_of_a_lone_group_stop_overlapping_while_they_queue() {
        let mut pacer = create_pacer(32.0, 1.0);
        for (round_us, expected_us) in [(3_000, 750), (8_000, 8_000), (3_000, 750)] {
            let interval_us = simulate_rounds(&mut pacer, 12, round_us);
            assert!(
                interval_us.abs_diff(expected_us) < expected_us / 8,
                "{interval_us}"
            );
        }
    }

    #[test]
    fn one_client_at_a_time_is_never_delayed() {
        assert_eq!(simulate_rounds(&mut create_pacer(0.5, 64.0), 2, 500), 0);
    }

    #[test]
    fn only_queueing_lengthens_the_interval_beyond_a_quarter_round() {
        let mut pacer = create_pacer(32.0, 64.0);
        assert!(simulate_rounds(&mut pacer, 12, 3_000) < 850);
        assert!(simulate_rounds(&mut pacer, 12, 6_000) > 6_000);
        assert!(simulate_rounds(&mut pacer, 12, 3_000) < 850);
    }
}
