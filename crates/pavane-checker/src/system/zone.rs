//! The possible ages of running timers, as a difference bound matrix (Dill, 1989).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::machine::BudgetMask;

/// The index of a node, and the [`TimerInfo::key`](crate::machine::TimerInfo::key) of a timer.
pub(super) type TimerId = (u32, u64);

const UNBOUNDED: i128 = i128::MAX;

/// The ages at which a timer can expire, in nanoseconds of real time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ExpiryRange {
    pub earliest_ns: i128,
    pub latest_ns: Option<i128>,
    /// The budgets that the expiry spends.
    pub budgets: BudgetMask,
}

/// A convex set of ages, closed under the passing of time up to the first [`ExpiryRange::latest_ns`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Zone {
    /// Sorted by id. The age of element `i` is variable `i + 1`, and variable 0 is the constant 0.
    timers: Vec<(TimerId, ExpiryRange)>,
    /// `bounds[i][j]` is the maximum of variable `i` minus variable `j`.
    bounds: Vec<Vec<i128>>,
}

impl Default for Zone {
    fn default() -> Self {
        Self {
            timers: Vec::new(),
            bounds: vec![vec![0]],
        }
    }
}

impl Zone {
    pub fn is_empty(&self) -> bool {
        self.timers.is_empty()
    }

    /// Returns the variable and the range of `id`, if the zone tracks it.
    fn find_timer(&self, id: TimerId) -> Option<(usize, ExpiryRange)> {
        let index = self
            .timers
            .binary_search_by_key(&id, |timer| timer.0)
            .ok()?;
        Some((index + 1, self.timers[index].1))
    }

    /// Whether `id` can expire before any other timer must. An untracked timer always can.
    pub fn can_expire(&self, id: TimerId) -> bool {
        self.find_timer(id)
            .is_none_or(|(variable, range)| self.bounds[variable][0] >= range.earliest_ns)
    }

    /// Returns a timer that reaches its latest age before `id` reaches its earliest, at all ages of the zone.
    pub fn find_blocking_timer(&self, id: TimerId) -> Option<TimerId> {
        let (variable, range) = self.find_timer(id)?;
        let mut timers = self.timers.iter().zip(&self.bounds[variable][1..]);
        timers.find_map(|(&(other_id, other), difference_ns)| {
            let age_ns = difference_ns.saturating_add(other.latest_ns?);
            (age_ns < range.earliest_ns).then_some(other_id)
        })
    }

    /// Keeps the ages at which `id` can expire. [`Self::can_expire`] must hold.
    pub fn require_expiry(&mut self, id: TimerId) {
        if let Some((variable, range)) = self.find_timer(id) {
            self.bounds[0][variable] = self.bounds[0][variable].min(-range.earliest_ns);
            self.tighten_bounds();
        }
    }

    /// Removes the timers that `is_removed` selects, adds `started` with age 0, and lets time pass.
    /// A timer with one of `exhausted_budgets` never expires, so it loses its latest age: it would stop the time.
    pub fn replace_timers(
        &mut self,
        is_removed: impl Fn(TimerId) -> bool,
        started: impl Iterator<Item = (TimerId, ExpiryRange)>,
        exhausted_budgets: BudgetMask,
    ) {
        let kept = self
            .timers
            .iter()
            .copied()
            .zip(1..)
            .filter(|(timer, _)| !is_removed(timer.0));
        let mut timers = Vec::from_iter(kept.chain(started.map(|timer| (timer, 0))));
        timers.sort_by_key(|(timer, _)| timer.0);
        let sources: Vec<usize> = [0]
            .into_iter()
            .chain(timers.iter().map(|entry| entry.1))
            .collect();
        let copy_row = |&row: &usize| {
            sources
                .iter()
                .map(|&column| self.bounds[row][column])
                .collect()
        };
        self.bounds = sources.iter().map(copy_row).collect();
        self.timers = timers.into_iter().map(|entry| entry.0).collect();
        for (row, (_, range)) in self.bounds[1..].iter_mut().zip(&mut self.timers) {
            range
                .latest_ns
                .take_if(|_| range.budgets & exhausted_budgets != 0);
            row[0] = range.latest_ns.unwrap_or(UNBOUNDED);
        }
        self.extrapolate_ages();
        self.tighten_bounds();
    }

    /// Merges the ages beyond `earliest_ns` of timers without `latest_ns`, so that the zones are finite.
    fn extrapolate_ages(&mut self) {
        let timers = self.timers.iter().zip(1..);
        for ((_, range), variable) in timers.filter(|((_, range), _)| range.latest_ns.is_none()) {
            for bound in &mut self.bounds[variable] {
                if *bound > range.earliest_ns {
                    *bound = UNBOUNDED;
                }
            }
            for row in &mut self.bounds {
                row[variable] = row[variable].max(-range.earliest_ns);
            }
        }
    }

    /// Computes the canonical form, by the Floyd-Warshall algorithm.
    fn tighten_bounds(&mut self) {
        for middle in 0..self.bounds.len() {
            let middle_row = self.bounds[middle].clone();
            for row in self
                .bounds
                .iter_mut()
                .filter(|row| row[middle] != UNBOUNDED)
            {
                let first = row[middle];
                for (bound, &second) in row.iter_mut().zip(&middle_row) {
                    if second != UNBOUNDED {
                        *bound = (*bound).min(first + second);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    const TIMER_COUNT: u64 = 4;
    /// Exceeds each bound of a range, so that all greater ages are equivalent.
    const AGE_LIMIT: i128 = 8;

    /// Enumerates integer ages, which is exact for closed ranges (Henzinger, Manna and Pnueli, 1992).
    #[test]
    fn zones_agree_with_enumerated_ages_on_random_schedules() {
        let mut blocked_count = 0;
        for seed in 0..400 {
            let mut draw_count = 0_u64;
            let mut draw_number = |limit: u64| {
                draw_count += 1;
                xxhash_rust::xxh3::xxh3_64_with_seed(&draw_count.to_le_bytes(), seed) % limit
            };
            let (mut zone, mut ranges) = (Zone::default(), BTreeMap::<TimerId, ExpiryRange>::new());
            let mut valuations = BTreeSet::from([BTreeMap::<TimerId, i128>::new()]);
            for _ in 0..30 {
                let [removed, started] = [(); 2].map(|()| (0, draw_number(TIMER_COUNT)));
                if let Some(range) = ranges.get(&removed).filter(|_| draw_number(4) > 0) {
                    let is_due =
                        |ages: &BTreeMap<TimerId, i128>| ages[&removed] >= range.earliest_ns;
                    assert_eq!(
                        zone.can_expire(removed),
                        valuations.iter().any(is_due),
                        "seed {seed}"
                    );
                    if !zone.can_expire(removed) {
                        blocked_count += 1;
                        continue;
                    }
                    zone.require_expiry(removed);
                    valuations.retain(is_due);
                }
                let earliest_ns = i128::from(draw_number(6));
                let latest_ns =
                    (draw_number(4) > 0).then(|| earliest_ns + i128::from(draw_number(3)));
                let range = ExpiryRange {
                    earliest_ns,
                    latest_ns,
                    budgets: 1 << draw_number(24),
                };
                let exhausted_budgets = 1 << draw_number(24);
                zone.replace_timers(
                    |id| id == removed || id == started,
                    [(started, range)].into_iter(),
                    exhausted_budgets,
                );
                ranges.remove(&removed);
                ranges.insert(started, range);
                for range in ranges
                    .values_mut()
                    .filter(|range| range.budgets == exhausted_budgets)
                {
                    range.latest_ns = None;
                }
                for mut ages in std::mem::take(&mut valuations) {
                    ages.remove(&removed);
                    ages.insert(started, 0);
                    while ages
                        .iter()
                        .all(|(id, age)| ranges[id].latest_ns.is_none_or(|latest| *age <= latest))
                        && valuations.insert(ages.clone())
                    {
                        ages.values_mut()
                            .for_each(|age| *age = AGE_LIMIT.min(*age + 1));
                    }
                }
            }
        }
        assert!(
            blocked_count > 500,
            "only {blocked_count} expiries were impossible"
        );
    }
}
