//! Chooses the moves of `balance_shards` from the groups' reports. Each group takes part in one move at a time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use two_phase_commit::{HashInterval, LoadWindow};

/// A group is overloaded above this percentage of the mean load, if that holds without its hottest tag.
const OVERLOAD_PERCENT: u64 = 130;
/// No group is overloaded below this many operations a second.
const MIN_OVERLOAD_RATE: u64 = 1000;
/// The consecutive overloaded rounds before the first split. By default they take a minute.
const OVERLOAD_ROUND_COUNT: u32 = 12;
/// A split must take this percentage of its source's load, and leave both groups that far below it.
const MIN_GAIN_PERCENT: u64 = 5;
/// An added group gets hashes until it has this percentage of the mean number.
const FILL_PERCENT: u128 = 90;
/// Those hashes may raise its load to this percentage of the mean, at which it is not split again.
const FILL_LOAD_PERCENT: u64 = 115;
/// The rounds after a cancelled move in which its two groups get no other. By default they take five minutes.
const COOLDOWN_ROUND_COUNT: u64 = 60;

/// One group's report.
#[pavane::data]
pub struct GroupLoad {
    pub(crate) index: u32,
    /// See [`two_phase_commit::Moves::get_revision`].
    pub(crate) revision: u64,
    pub(crate) hashes: Vec<HashInterval>,
    pub(crate) window: Option<LoadWindow>,
    pub(crate) is_added: bool,
    pub(crate) is_leaving: bool,
    pub(crate) is_moving: bool,
    /// Whether it is short of memory or disk.
    pub(crate) is_full: bool,
}

impl GroupLoad {
    fn count_hashes(&self) -> u128 {
        self.hashes
            .iter()
            .map(|interval| interval.count_hashes())
            .sum()
    }

    fn compute_rate(&self) -> Option<u64> {
        self.window.as_ref().map(LoadWindow::compute_total_rate)
    }
}

/// A move that the balancer asks of a source.
#[pavane::data]
#[derive(Copy)]
pub struct MoveOrder {
    pub(crate) source_index: u32,
    /// That of the source's report.
    pub(crate) revision: u64,
    pub(crate) interval: HashInterval,
    pub(crate) target_index: u32,
}

/// What one leader of the sequencer remembers between its rounds.
#[pavane::data]
#[derive(Default)]
pub struct Balancer {
    round_count: u64,
    /// By group, the consecutive rounds in which it was overloaded.
    overload_counts: BTreeMap<u32, u32>,
    /// By group, its load in its last complete window.
    rates: BTreeMap<u32, u64>,
    /// The last order to each source, until its move has ended.
    orders: BTreeMap<u32, MoveOrder>,
    /// By source and target, the round until which they get no move.
    cooldowns: BTreeMap<(u32, u32), u64>,
}

/// The moves of one round.
struct Round<'a> {
    /// The groups that are in no move.
    idle_groups: Vec<&'a GroupLoad>,
    cooldowns: &'a BTreeMap<(u32, u32), u64>,
    /// The number of hashes of a group if all that stay had equally many.
    mean_hash_count: u128,
    mean_rate: u64,
    orders: Vec<MoveOrder>,
}

/// Returns the first and the last `hash_count` hashes of `interval`.
fn list_ends(interval: HashInterval, hash_count: u128) -> [HashInterval; 2] {
    let excess = interval.count_hashes().saturating_sub(hash_count.max(1)) as u64;
    [
        HashInterval {
            last: interval.last - excess,
            ..interval
        },
        HashInterval {
            first: interval.first + excess,
            ..interval
        },
    ]
}

/// Returns the end of one of `hashes` whose load is closest to `rate`, and that load. Of two, it takes the narrower.
fn find_split(
    hashes: &[HashInterval],
    window: &LoadWindow,
    rate: u64,
) -> Option<(HashInterval, u64)> {
    let list_candidates = |&interval: &HashInterval| {
        let total_rate = window.compute_rate(interval).operation_count;
        window
            .iter_prefix_rates(interval)
            .flat_map(move |(last, prefix_rate)| {
                let suffix = (last < interval.last).then(|| {
                    (
                        HashInterval {
                            first: last + 1,
                            ..interval
                        },
                        total_rate - prefix_rate,
                    )
                });
                suffix
                    .into_iter()
                    .chain([(HashInterval { last, ..interval }, prefix_rate)])
            })
    };
    (hashes.iter().flat_map(list_candidates))
        .min_by_key(|(interval, part_rate)| (part_rate.abs_diff(rate), interval.count_hashes()))
}

impl<'a> Round<'a> {
    fn select_idle_groups(&self, is_selected: impl Fn(&GroupLoad) -> bool) -> Vec<&'a GroupLoad> {
        self.idle_groups
            .iter()
            .copied()
            .filter(|group| is_selected(group))
            .collect()
    }

    fn can_move(&self, source: &GroupLoad, target: &GroupLoad) -> bool {
        let is_idle = |group: &GroupLoad| {
            self.idle_groups
                .iter()
                .any(|idle| idle.index == group.index)
        };
        source.index != target.index
            && !target.is_leaving
            && !target.is_full
            && !self.cooldowns.contains_key(&(source.index, target.index))
            && is_idle(source)
            && is_idle(target)
    }

    fn add_order(&mut self, source: &GroupLoad, interval: HashInterval, target: &GroupLoad) {
        (self.idle_groups)
            .retain(|group| group.index != source.index && group.index != target.index);
        self.orders.push(MoveOrder {
            source_index: source.index,
            revision: source.revision,
            interval,
            target_index: target.index,
        });
    }

    /// Gives the emptiest group what it lacks of the mean, and at least an eighth of that.
    fn drain_group(&mut self, source: &GroupLoad) -> Option<()> {
        let targets = self.select_idle_groups(|target| self.can_move(source, target));
        let target = targets
            .into_iter()
            .min_by_key(|target| target.count_hashes())?;
        let interval = *source.hashes.first()?;
        let min_count = self.mean_hash_count / 8;
        let hash_count =
            (self.mean_hash_count.saturating_sub(target.count_hashes())).max(min_count);
        let is_whole = interval.count_hashes() < hash_count + min_count;
        self.add_order(
            source,
            if is_whole {
                interval
            } else {
                list_ends(interval, hash_count)[0]
            },
            target,
        );
        Some(())
    }

    /// Splits the load of `source` and of the least loaded group at its median.
    fn split_group(&mut self, source: &GroupLoad) -> Option<u32> {
        let targets = self
            .select_idle_groups(|target| self.can_move(source, target))
            .into_iter();
        let (target_rate, target) = (targets
            .filter_map(|target| Some((target.compute_rate()?, target))))
        .min_by_key(|(rate, target)| (*rate, target.count_hashes()))?;
        let (window, source_rate) = source.window.as_ref().zip(source.compute_rate())?;
        let (interval, rate) = find_split(
            &source.hashes,
            window,
            source_rate.checked_sub(target_rate)? / 2,
        )?;
        let min_gain = source_rate * MIN_GAIN_PERCENT / 100;
        (rate >= min_gain && target_rate + rate + min_gain <= source_rate).then(|| {
            self.add_order(source, interval, target);
            target.index
        })
    }

    /// Gives `target` the least loaded end of an interval of the group with the most hashes.
    fn fill_group(&mut self, target: &GroupLoad) -> Option<()> {
        let sources = self.select_idle_groups(|source| self.can_move(source, target));
        let source = sources
            .into_iter()
            .max_by_key(|source| (source.count_hashes(), Reverse(source.index)))?;
        let hash_count = (source.count_hashes().checked_sub(self.mean_hash_count)?)
            .min(self.mean_hash_count - target.count_hashes());
        let widest = source
            .hashes
            .iter()
            .max_by_key(|interval| interval.count_hashes())?;
        let compute_rate = |interval: &HashInterval| {
            Some(
                source
                    .window
                    .as_ref()?
                    .compute_rate(*interval)
                    .operation_count,
            )
        };
        let interval = list_ends(*widest, hash_count)
            .into_iter()
            .min_by_key(compute_rate)?;
        let max_rate = (self.mean_rate * FILL_LOAD_PERCENT / 100).max(MIN_OVERLOAD_RATE);
        (interval.count_hashes() >= self.mean_hash_count / 64
            && compute_rate(&interval)? + target.compute_rate()? <= max_rate)
            .then(|| self.add_order(source, interval, target))
    }
}

impl Balancer {
    /// Returns the number of the new round, from 0.
    pub(crate) fn begin_round(&mut self) -> u64 {
        self.round_count += 1;
        self.round_count - 1
    }

    /// Returns the mean load. A group without a window counts with its previous one.
    fn record_reports(&mut self, groups: &[GroupLoad], staying_count: usize) -> u64 {
        self.cooldowns.retain(|_, end| *end > self.round_count);
        for group in groups.iter().filter(|group| !group.is_moving) {
            if let Some(order) = self.orders.remove(&group.index)
                && group.revision != order.revision
                && (group.hashes.iter()).any(|interval| interval.contains_interval(order.interval))
            {
                (self.cooldowns).insert(
                    (group.index, order.target_index),
                    self.round_count + COOLDOWN_ROUND_COUNT,
                );
            }
        }
        let indices = BTreeSet::from_iter(groups.iter().map(|group| group.index));
        self.rates.retain(|index, _| indices.contains(index));
        self.overload_counts
            .retain(|index, _| indices.contains(index));
        (self.rates).extend(
            groups
                .iter()
                .filter_map(|group| Some((group.index, group.compute_rate()?))),
        );
        let mean_rate = self.rates.values().sum::<u64>()
            / self.rates.len().clamp(1, staying_count.max(1)) as u64;
        for (index, window) in groups
            .iter()
            .filter_map(|group| Some((group.index, group.window.as_ref()?)))
        {
            let divisible_rate = window.compute_total_rate() - window.compute_hottest_rate();
            match divisible_rate > (mean_rate * OVERLOAD_PERCENT / 100).max(MIN_OVERLOAD_RATE) {
                true => *self.overload_counts.entry(index).or_default() += 1,
                false => _ = self.overload_counts.remove(&index),
            }
        }
        mean_rate
    }

    /// Returns the moves after the reports of `groups`. Unless `is_enabled`, they only empty the leaving groups.
    pub(crate) fn plan_moves(
        &mut self,
        groups: &[GroupLoad],
        staying_count: usize,
        is_enabled: bool,
    ) -> Vec<MoveOrder> {
        let mean_rate = self.record_reports(groups, staying_count);
        // A target knows of its move only from the first chunk on.
        let busy_indices =
            BTreeSet::from_iter(self.orders.values().map(|order| order.target_index));
        let is_idle = |group: &&GroupLoad| !group.is_moving && !busy_indices.contains(&group.index);
        let mut round = Round {
            idle_groups: groups.iter().filter(is_idle).collect(),
            cooldowns: &self.cooldowns,
            mean_hash_count: (1 << 64) / staying_count.max(1) as u128,
            mean_rate,
            orders: Vec::new(),
        };
        for source in round.select_idle_groups(|group| group.is_leaving) {
            round.drain_group(source);
        }
        let is_overloaded = |group: &GroupLoad| {
            self.overload_counts.get(&group.index) >= Some(&OVERLOAD_ROUND_COUNT)
        };
        let mut sources = round.select_idle_groups(|group| is_enabled && is_overloaded(group));
        sources.sort_by_key(|source| Reverse(source.compute_rate()));
        for source in sources {
            // The target may get half of a load that was several times the mean, and need not wait again.
            if let Some(target_index) = round.split_group(source) {
                self.overload_counts
                    .insert(target_index, OVERLOAD_ROUND_COUNT);
            }
        }
        let min_count = round.mean_hash_count * FILL_PERCENT / 100;
        let mut targets = round.select_idle_groups(|group| {
            is_enabled && group.is_added && group.count_hashes() < min_count
        });
        targets.sort_by_key(|target| target.count_hashes());
        for target in targets {
            round.fill_group(target);
        }
        let orders = round.orders;
        (self.orders).extend(orders.iter().map(|order| (order.source_index, *order)));
        orders
    }
}

#[cfg(test)]
mod tests;
