//! Covers a set of multisets with ranges, each of which is one quorum constraint.

use std::collections::BTreeSet;

use smallvec::SmallVec;

/// The number of replies with each value.
pub type Counts = SmallVec<[u8; 16]>;

/// The multisets of `total` replies whose count of each value lies between its minimum and its maximum.
#[derive(Clone, Debug, PartialEq)]
pub struct CountRange {
    pub total: u8,
    pub minimums: Counts,
    /// Each is 0, or the number of members that can send the value.
    pub maximums: Counts,
}

fn is_subset(left: &Counts, right: &Counts) -> bool {
    left.iter().zip(right).all(|(left, right)| left <= right)
}

impl CountRange {
    fn contains(&self, counts: &Counts) -> bool {
        counts.iter().sum::<u8>() == self.total
            && is_subset(&self.minimums, counts)
            && is_subset(counts, &self.maximums)
    }

    /// Returns the number of multisets in the range.
    fn count_multisets(&self) -> usize {
        let mut counts_by_total = vec![0_usize; usize::from(self.total) + 1];
        counts_by_total[0] = 1;
        for (&minimum, &maximum) in self.minimums.iter().zip(&self.maximums) {
            for total in (0..counts_by_total.len()).rev() {
                let prefixes =
                    (minimum..=maximum).filter_map(|count| total.checked_sub(count.into()));
                counts_by_total[total] = prefixes
                    .map(|prefix| counts_by_total[prefix])
                    .fold(0, usize::saturating_add);
            }
        }
        counts_by_total[usize::from(self.total)]
    }

    /// Returns a range with `seed` that lies within `class`, and that no change of one bound can extend.
    fn grow_from(seed: &Counts, class: &BTreeSet<Counts>, limits: &Counts) -> Self {
        let maximums = seed
            .iter()
            .zip(limits)
            .map(|(&count, &limit)| if count > 0 { limit } else { 0 });
        let mut range = Self {
            total: seed.iter().sum(),
            minimums: seed.clone(),
            maximums: maximums.collect(),
        };
        let mut try_change = |change: &dyn Fn(&mut Self)| {
            let mut candidate = range.clone();
            change(&mut candidate);
            if candidate != range
                && class
                    .iter()
                    .filter(|counts| candidate.contains(counts))
                    .count()
                    == candidate.count_multisets()
            {
                range = candidate;
            }
        };
        // The result usually depends on which values occur, and not on how often.
        for least_minimum in [1, 0] {
            for index in 0..seed.len() {
                for minimum in (least_minimum..seed[index]).rev() {
                    try_change(&|range| range.minimums[index] = range.minimums[index].min(minimum));
                }
            }
            for index in 0..seed.len() {
                try_change(&|range| range.maximums[index] = limits[index]);
            }
        }
        if range.minimums == *seed {
            (range.maximums.iter_mut().zip(seed))
                .for_each(|(maximum, &count)| *maximum *= u8::from(count > 0));
        }
        range
    }
}

/// Returns ranges within `class`, each with one of its multisets. Every multiset of `class` has a subset in one
/// of them. No multiset has more of a value than `limits`.
pub fn cover_class<'c>(
    class: &'c BTreeSet<Counts>,
    limits: &Counts,
) -> Vec<(CountRange, &'c Counts)> {
    let is_minimal = |counts: &&Counts| {
        !class
            .iter()
            .any(|other| other != *counts && is_subset(other, counts))
    };
    let mut uncovered = Vec::from_iter(class.iter().filter(is_minimal));
    uncovered.sort_by_key(|counts| counts.iter().filter(|&&count| count > 0).count());
    let mut ranges = Vec::new();
    while let Some(&seed) = uncovered.last() {
        let range = CountRange::grow_from(seed, class, limits);
        uncovered.retain(|counts| !range.contains(counts));
        ranges.push((range, seed));
    }
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn list_multisets() -> impl Iterator<Item = Counts> {
        (0..48).map(|number| Counts::from_slice(&[number % 4, number / 4 % 4, number / 16]))
    }

    #[test]
    fn any_three_of_three_values_are_one_range() {
        let class =
            BTreeSet::from_iter(list_multisets().filter(|counts| counts.iter().sum::<u8>() >= 3));
        let ranges = cover_class(&class, &Counts::from_slice(&[3, 3, 2]));
        assert_eq!(ranges.len(), 1);
        assert_eq!(
            (ranges[0].0.total, &ranges[0].0.minimums[..]),
            (3, &[0; 3][..])
        );
    }

    proptest! {
        #[test]
        fn ranges_lie_within_the_class_and_cover_it(left: u64, right: u64) {
            let selected = list_multisets().enumerate().filter(|(index, _)| (left | right) >> index & 1 == 1);
            let class = BTreeSet::from_iter(selected.map(|pair| pair.1).filter(|counts| counts.iter().sum::<u8>() > 2));
            let ranges = cover_class(&class, &Counts::from_slice(&[3, 3, 2]));
            let covered = Vec::from_iter(list_multisets().filter(|counts| ranges.iter().any(|range| range.0.contains(counts))));
            prop_assert!(covered.iter().all(|counts| class.contains(counts)));
            prop_assert!(class.iter().all(|counts| covered.iter().any(|other| is_subset(other, counts))));
        }
    }
}
