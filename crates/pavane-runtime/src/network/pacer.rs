//! The controller that chooses a node's one batching interval. It performs no I/O.
//!
//! A socket call or a sync costs about the same for one message as for fifty. A leader takes one
//! batch in each interval, and any other node reads and writes each connection once. The interval is
//! the longest of three terms, all of which are zero on a lightly loaded machine (journal/measured-pacing.md):
//!
//! - The *cost* term weighs the CPU time of the calls, at a price that rises with the machine's load, against the delay.
//! - The *congestion* term follows the time for which a leader's rounds queue, wherever they do.
//! - The *pipeline* term starts a leader's rounds no faster than its followers can sync them, and
//!   overlaps them less as they queue. It is at most one round.
//!
//! It never exceeds the time in which the node logs a full batch.

use std::time::Duration;

use super::machine_load::MachineLoad;
use super::traffic::TrafficShare;
use crate::config::{Manifest, NodeEntry};

/// Up to this load, CPU time is free. From the second one on, a longer interval would only add latency.
const FREE_LOAD: f64 = 0.15;
const MAX_LOAD: f64 = 0.7;
/// Scales [`compute_unit_interval`].
const UNIT_INTERVAL: Duration = Duration::from_micros(120);
/// The least CPU time of a socket call. One event loop can be saturated by calls on an idle machine.
const CALL_DURATION: Duration = Duration::from_micros(5);
/// The cost of a round's syncs and wakeups, in socket calls.
const ROUND_CALL_COUNT: f64 = 120.0;
/// If the event loops of one kind take less of their machine's busy time, their CPU time is that much cheaper.
const MIN_KIND_SHARE: f64 = 0.1;
/// A node with fewer calls in a second would gain nothing from an interval, and does not measure its machine.
const MIN_CALL_RATE: f64 = 500.0;
/// With fewer messages in a round, one client at a time is being served, and a delay merges nothing.
const MIN_ROUND_MESSAGE_COUNT: f64 = 2.5;

/// A larger batch is no cheaper for each byte, and leaves the other stages of a commit idle (journal/one-shard.md).
const FULL_BATCH_BYTES: f64 = (256 << 10) as f64;

/// The least time over which rates are measured, and the least number of intervals.
const MIN_WINDOW: Duration = Duration::from_millis(20);
const WINDOW_INTERVAL_COUNT: u32 = 6;
/// A shorter interval would cost more in timers than it saves.
const MIN_INTERVAL: Duration = Duration::from_micros(100);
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
    logged_bytes: usize,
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
    machine_load: MachineLoad,
    /// The sum of the recent reports of peers.
    pub traffic_share: TrafficShare,
    cost_interval: Duration,
    /// It follows each round, so that it does not outlast a few slow syncs.
    pipeline_interval: Duration,
    /// The longer of the cost and congestion terms.
    interval: Duration,
    /// The time in which the node has recently logged `FULL_BATCH_BYTES`.
    full_batch_time: Duration,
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

/// Returns the interval of a node that serves all requests with one call in each interval. Like the wait in a
/// queue, it rises with the inverse of the idle time.
fn compute_unit_interval(load: f64) -> Duration {
    let load = load.clamp(FREE_LOAD, MAX_LOAD);
    UNIT_INTERVAL.mul_f64((load - FREE_LOAD) / (1.0 - load))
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
            machine_load: MachineLoad::default(),
            traffic_share: TrafficShare::default(),
            cost_interval: Duration::ZERO,
            pipeline_interval: Duration::ZERO,
            interval: Duration::ZERO,
            full_batch_time: Duration::MAX,
            sync_durations: Samples::default(),
            typical_sync: Duration::ZERO,
            round_durations: Samples::default(),
            typical_round: Duration::ZERO,
            base_round: None,
        }
    }

    pub fn get_interval(&self) -> Duration {
        (self.interval.max(self.pipeline_interval)).min(self.full_batch_time)
    }

    /// Returns the time in which the node has recently logged a full batch.
    pub fn get_full_batch_time(&self) -> Duration {
        self.full_batch_time
    }

    /// Reading more often than writing costs few calls, because the other side's writes bound the reads.
    pub fn get_read_interval(&self) -> Duration {
        self.interval / READS_PER_INTERVAL
    }

    /// Returns the time between a loaded leader's rounds, or zero if every follower should get each round
    /// at once. On separate machines, the p99 of a round halves if the fastest followers decide each one.
    pub fn get_surplus_period(&self) -> Duration {
        match self.is_sequential {
            _ if self.share.spans_machines => Duration::ZERO,
            true => self.interval,
            false => self.interval.max(self.typical_round),
        }
    }

    /// Returns the median time from the start of a batch's replication to its commit.
    pub fn get_typical_round(&self) -> Duration {
        self.typical_round
    }

    /// Returns the utilization of the machine that the interval is based on.
    pub fn get_utilization(&self) -> f64 {
        self.machine_load.utilization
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

    pub fn record_logged_bytes(&mut self, byte_count: usize) {
        self.window.logged_bytes += byte_count;
    }

    pub fn record_sync(&mut self, duration: Duration) {
        self.typical_sync = self.sync_durations.add_sample(duration);
    }

    /// `poll_load` returns the machine's load, if it has a new measurement.
    pub fn update_interval(
        &mut self,
        now: Duration,
        is_leader: bool,
        poll_load: impl FnOnce() -> Option<MachineLoad>,
    ) {
        let elapsed = now - self.window.start;
        if elapsed < MIN_WINDOW.max(self.interval * WINDOW_INTERVAL_COUNT) {
            return;
        }
        let batch_count = self.window.logged_bytes as f64 / FULL_BATCH_BYTES;
        self.full_batch_time = match is_leader && batch_count >= 1.0 {
            true => elapsed.div_f64(batch_count),
            false => Duration::MAX,
        };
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
        let call_count = f64::from(self.window.call_count)
            + f64::from(self.window.round_count) * ROUND_CALL_COUNT;
        let call_rate = call_count / elapsed.as_secs_f64();
        if self.is_sequential {
            self.cost_interval = bound(self.cost_interval / 2);
            self.interval = self.cost_interval;
        } else {
            if call_rate >= MIN_CALL_RATE
                && let Some(load) = poll_load()
            {
                self.machine_load = self.machine_load.smooth_load(load);
                self.traffic_share.decay_share();
            }
            self.cost_interval = bound(self.compute_cost_term(call_rate, elapsed));
            let floor = self.interval.mul_f64(get_min_decay_factor(elapsed));
            let target = self.cost_interval.max(self.compute_congestion_term());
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

    /// An interval `T` with `c` calls costs CPU time in proportion to `c / T`, and delays the one in `n` requests
    /// that passes this node by `T / 2`. The weighted sum is least if `T` is proportional to the root of `c * n`.
    fn compute_cost_term(&self, call_rate: f64, elapsed: Duration) -> Duration {
        if call_rate < MIN_CALL_RATE {
            return Duration::ZERO;
        }
        let (share, load) = (self.share, self.machine_load);
        let peer_count = self
            .traffic_share
            .count_busy_groups()
            .min(share.group_count);
        // Batching frees little of a machine that other programs load.
        let kind_share = load.own_share * peer_count.min(share.local_group_count);
        let weight = peer_count * (kind_share / MIN_KIND_SHARE).min(1.0);
        let call_count = call_rate * self.interval.max(MIN_INTERVAL).as_secs_f64();
        let call_load = (CALL_DURATION * self.window.call_count).div_duration_f64(elapsed);
        let load = load.utilization.max(call_load);
        compute_unit_interval(load).mul_f64((call_count * weight).sqrt())
    }

    /// A slow disk on the leader's own node delays no round, so a sync counts for at most a round.
    fn compute_pipeline_term(&self) -> Duration {
        let is_loaded = !self.is_sequential && self.window.round_count > 0;
        let Some(base) = self.base_round.filter(|_| is_loaded) else {
            return Duration::ZERO;
        };
        let round = self.typical_round;
        // Between machines, much of a round's excess over the shortest is the jitter of its hops.
        let factor = if self.share.spans_machines {
            1
        } else {
            QUEUEING_FACTOR
        };
        let interval = (round.saturating_sub(base) * factor).max(self.typical_sync);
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
mod tests;
