//! The ages of a [`Participant`]'s outcomes, in runs of `age_outcomes`. Each is a lower bound.
//!
//! A move puts outcomes at the end of the target's queue. Their earlier age travels with them, so that a target
//! takes every recent outcome, and repeated moves do not keep the old ones for ever.

use crate::Participant;
use shard_store::Delta;
use std::collections::BTreeMap;

/// The age of outcomes is measured in this fraction of `outcome_retention`.
pub(crate) const OUTCOME_MARK_COUNT: u32 = 16;
const EXPIRED_AGE: u8 = OUTCOME_MARK_COUNT as u8;

/// The most outcomes that one run of `age_outcomes` drops.
const MAX_DROPPED_COUNT: u64 = 1 << 15;

/// The ages that outcomes had when they were imported. A new leader takes them for 0.
#[pavane::data]
#[derive(Default)]
pub struct ImportedAges {
    /// By the index from which each applies.
    ages: BTreeMap<u64, u8>,
}

impl ImportedAges {
    fn get_age(&self, index: u64) -> u8 {
        let pair = self.ages.range(..=index).next_back();
        pair.map_or(0, |pair| *pair.1)
    }

    /// Adds the outcomes from `first_index` on, which follow all others.
    fn add_ages(&mut self, first_index: u64, ages: &[u8]) {
        let mut previous = self.get_age(first_index);
        for (index, &age) in (first_index..).zip(ages.iter().chain(&[0])) {
            if std::mem::replace(&mut previous, age) != age {
                self.ages.insert(index, age);
            }
        }
    }

    /// Forgets the outcomes below the index `start`.
    fn drop_prefix(&mut self, start: u64) {
        while self.ages.keys().nth(1).is_some_and(|&next| next <= start) {
            self.ages.pop_first();
        }
    }
}

impl Participant {
    /// Notes the end of the queue, and drops the expired outcomes that no commit has dropped.
    pub(crate) fn mark_outcomes(&mut self) {
        let mut marks = (*self.outcome_marks).clone();
        marks.truncate(OUTCOME_MARK_COUNT as usize);
        marks.push_front(self.store.get_outcome_range().end);
        self.outcome_marks.set(marks);
        self.drop_outcomes(MAX_DROPPED_COUNT);
    }

    fn drop_outcomes(&mut self, max_count: u64) {
        self.store.drop_outcomes(self.get_retry_limits(), max_count);
        self.imported_ages
            .drop_prefix(self.store.get_outcome_range().start);
    }

    /// Returns the age of the outcome at `index` in the queue.
    pub(crate) fn compute_outcome_age(&self, index: u64) -> u8 {
        let mark_count =
            pavane::find_partition_point(&self.outcome_marks, |&end| end > index) as u8;
        (self.imported_ages.get_age(index) + mark_count.saturating_sub(1)).min(EXPIRED_AGE)
    }

    /// Stores `delta`, whose outcomes have `ages`, and drops at most as many outcomes as it adds.
    pub(crate) fn import_aged_delta(&mut self, mut delta: Delta, mut ages: Vec<u8>) {
        self.store
            .remove_known_outcomes(&mut delta, &mut ages, EXPIRED_AGE);
        self.imported_ages
            .add_ages(self.store.get_outcome_range().end, &ages);
        self.store.import_delta(delta);
        self.drop_outcomes(ages.len() as u64);
    }
}
