//! How slow a replica is, and when it counts as slower than another.
//!
//! A leader and a follower on equal machines have equal metrics: none includes a node's own work, or the
//! queues behind its own traffic. So replicas are compared with each other, and never with their past.

use pavane::prelude::*;
use std::collections::VecDeque;

/// The samples that give a node's value of a metric.
const SAMPLE_COUNT: usize = 7;
/// A follower reports its highest values of the last one to two such periods. The nodes of a group
/// that was slow as a whole recover at different times.
const PEAK_TICKS: u32 = 32;
/// The same for steal, whose bursts on a shared host recur. A transfer to such a host gains nothing.
const STEAL_PEAK_TICKS: u32 = 360;
/// The limit on such past steal, so that a leader that loses half of its CPU time still transfers.
const MAX_PAST_STEAL_PERMILLE: u32 = 150;

/// A value is slower than another if it exceeds `percent` of that, or of `floor`, by `margin`.
struct Rule {
    /// Of the value, and of the peers' value.
    gauge_names: [&'static str; 2],
    percent: u64,
    margin: u64,
    floor: u32,
}

macro_rules! declare_rules {
    ($($name:literal: $percent:literal, $margin:literal, $floor:literal;)*) => {
        [$(Rule {
            gauge_names: [concat!("slow_", $name), concat!("peer_", $name)],
            percent: $percent,
            margin: $margin,
            floor: $floor,
        }),*]
    };
}

/// In the order of [`Metrics::list_values`]. A calm machine with one leader already has a contention of 35%.
const RULES: [Rule; 6] = declare_rules! {
    "round_trip_us": 200, 3_000, 0;
    "sync_us": 300, 8_000, 0;
    "timer_lateness_us": 200, 8_000, 0;
    "steal_permille": 200, 200, 0;
    "contention_permille": 150, 150, 350;
    "loss_permille": 300, 5, 0;
};

#[pavane::data]
#[derive(Copy, Default)]
pub(super) struct Metrics {
    /// The second shortest of the recent round trips to a majority.
    pub round_trip_us: u32,
    pub sync_us: u32,
    pub timer_lateness_us: u32,
    pub steal_permille: u32,
    pub contention_permille: u32,
    pub loss_permille: u32,
}

impl Metrics {
    /// No value is slower than these.
    pub const UNKNOWN: Self = Self {
        round_trip_us: u32::MAX,
        sync_us: u32::MAX,
        timer_lateness_us: u32::MAX,
        steal_permille: u32::MAX,
        contention_permille: u32::MAX,
        loss_permille: u32::MAX,
    };

    fn list_values(&self) -> [u32; RULES.len()] {
        [
            self.round_trip_us,
            self.sync_us,
            self.timer_lateness_us,
            self.steal_permille,
            self.contention_permille,
            self.loss_permille,
        ]
    }

    /// Returns for each metric whether it is slower than that of `other`, with `margin_percent` of its margin.
    fn compare_values(&self, other: &Self, margin_percent: u64) -> [bool; RULES.len()] {
        let own = Self {
            // A follower that syncs on its event loop answers a probe after that sync.
            round_trip_us: self.round_trip_us.saturating_sub(other.sync_us),
            ..*self
        };
        let (own, other) = (own.list_values(), other.list_values());
        std::array::from_fn(|index| {
            let rule = &RULES[index];
            u64::from(own[index]) * 100
                > u64::from(other[index].max(rule.floor)) * rule.percent
                    + rule.margin * margin_percent
        })
    }

    pub fn is_slower_than(&self, other: &Self) -> bool {
        self.compare_values(other, 100).contains(&true)
    }

    /// The gap between this and [`Self::is_slower_than`] is the hysteresis.
    pub fn is_as_fast_as(&self, other: &Self) -> bool {
        !self.compare_values(other, 50).contains(&true)
    }

    /// Returns two gauges for each metric that is slower than at half of the `peers`: its value, and
    /// the highest of theirs.
    pub fn list_evidence(&self, peers: &MemberMap<Self>) -> Vec<pavane::Gauge> {
        let mut gauges = Vec::new();
        for (index, Rule { gauge_names, .. }) in RULES.iter().enumerate() {
            let mut faster_peers = peers.clone();
            faster_peers.retain(|_, peer| self.compare_values(peer, 100)[index]);
            if let Some(Max(value)) =
                faster_peers.join_values(|peer| Max(peer.list_values()[index]))
                && 2 * faster_peers.len() >= peers.len()
            {
                gauges.push((gauge_names[0], self.list_values()[index].into()));
                gauges.push((gauge_names[1], value.into()));
            }
        }
        gauges
    }
}

/// The latest samples, from the newest.
#[pavane::data]
#[derive(Default)]
pub(super) struct Samples(VecDeque<u32>);

impl Samples {
    pub fn add_sample(&mut self, value: u32) {
        self.0.push_front(value);
        self.0.truncate(SAMPLE_COUNT);
    }

    pub fn get_latest(&self) -> Option<u32> {
        self.0.front().copied()
    }

    /// Returns the sample with `rank` smaller ones. Missing samples count as zero.
    pub fn select_sample(&self, rank: usize) -> u32 {
        let mut values = [0; SAMPLE_COUNT];
        (values.iter_mut().zip(&self.0)).for_each(|(value, sample)| *value = *sample);
        *values.select_nth_unstable(rank).1
    }

    pub fn get_median(&self) -> u32 {
        self.select_sample(SAMPLE_COUNT / 2)
    }

    /// Returns the new median.
    pub fn update_median(&mut self, value: u32) -> u32 {
        self.add_sample(value);
        self.get_median()
    }
}

/// The maxima of a value in the current period and in the previous one.
#[pavane::data]
#[derive(Default)]
pub(super) struct Peak {
    maxima: (u32, u32),
    sample_count: u32,
}

impl Peak {
    /// Returns the new maximum.
    pub fn add_sample(&mut self, value: u32) -> u32 {
        self.add_periodic_sample(value, PEAK_TICKS)
    }

    fn add_periodic_sample(&mut self, value: u32, period_ticks: u32) -> u32 {
        if self.sample_count == period_ticks {
            (self.maxima, self.sample_count) = ((0, self.maxima.0), 0);
        }
        self.sample_count += 1;
        self.maxima.0 = self.maxima.0.max(value);
        self.get_maximum()
    }

    pub fn get_maximum(&self) -> u32 {
        self.maxima.0.max(self.maxima.1)
    }
}

/// One for each field of [`Metrics`].
#[pavane::data]
#[derive(Default)]
pub(super) struct Peaks([Peak; 6]);

impl Peaks {
    /// Returns the new maxima.
    pub fn add_samples(&mut self, metrics: Metrics) -> Metrics {
        let [round_trip, sync, lateness, steal, contention, loss] = &mut self.0;
        Metrics {
            round_trip_us: round_trip.add_sample(metrics.round_trip_us),
            sync_us: sync.add_sample(metrics.sync_us),
            timer_lateness_us: lateness.add_sample(metrics.timer_lateness_us),
            steal_permille: steal
                .add_periodic_sample(metrics.steal_permille, STEAL_PEAK_TICKS)
                .min(MAX_PAST_STEAL_PERMILLE)
                .max(metrics.steal_permille),
            contention_permille: contention.add_sample(metrics.contention_permille),
            loss_permille: loss.add_sample(metrics.loss_permille),
        }
    }
}
