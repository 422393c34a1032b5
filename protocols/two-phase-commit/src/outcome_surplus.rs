//! The multiple of `outcome_window` that a [`Participant`] keeps after moves.
//!
//! An outcome does not name its keys, so a target gets those of all shards of its source, and a source keeps those of a
//! released shard. They must not displace the outcomes of the shards that the group owns.

use crate::{HashInterval, Participant};
use pavane::prelude::*;

/// The shards of other groups that have outcomes in a group's queue.
#[pavane::data]
#[derive(Copy, Default)]
pub struct OutcomeSurplus {
    /// The shards that this group has held since the first of those moves, including those that have left.
    max_held_count: u32,
    /// The other shards of their sources.
    pub(crate) foreign_count: u32,
    /// The surplus ends once the outcomes below this index have left the queue.
    end_index: u64,
    /// The only shard of this group, now or earlier, that may have outcomes below `end_index`.
    only_shard: Option<HashInterval>,
}

impl Participant {
    /// Returns the number of owned and imported shards. A shard's outcomes arrive before it is owned.
    pub(crate) fn count_held_shards(&self) -> u32 {
        (self.owned_shards.count_shards() + self.count_imported_shards()) as u32
    }

    /// Returns the multiple of `outcome_window` beyond which the oldest outcomes are dropped.
    pub(crate) fn count_outcome_windows(&self) -> u32 {
        let surplus = self.get_outcome_surplus();
        self.count_held_shards().max(surplus.max_held_count) + surplus.foreign_count
    }

    /// Returns the stored surplus, or the default if that has ended.
    fn get_outcome_surplus(&self) -> OutcomeSurplus {
        let surplus = self.moves.outcome_surplus;
        let has_ended = self.store.get_outcome_range().start >= surplus.end_index
            && self.count_imported_shards() == 0;
        match has_ended {
            true => OutcomeSurplus::default(),
            false => surplus,
        }
    }

    /// Returns the surplus with which the import of `interval` continues, or begins if it `is_new`.
    pub(crate) fn prepare_outcome_surplus(
        &self,
        interval: HashInterval,
        is_new: bool,
    ) -> OutcomeSurplus {
        let (mut surplus, range) = (self.get_outcome_surplus(), self.store.get_outcome_range());
        let only_shard = surplus
            .only_shard
            .filter(|_| surplus.end_index == range.end);
        surplus.only_shard = only_shard.filter(|&shard| shard == interval);
        if !is_new {
            return surplus;
        }
        let has_left = |shard| shard != interval && !self.owned_shards.contains_interval(shard);
        if self.count_imported_shards() == 0
            && (range.is_empty() || only_shard.is_some_and(has_left))
        {
            // No retry needs an outcome of this queue.
            return OutcomeSurplus {
                only_shard: Some(interval),
                ..OutcomeSurplus::default()
            };
        }
        // The outcomes of a shard that has left cannot be dropped before older ones, so its window stays in use.
        surplus.max_held_count = surplus.max_held_count.max(self.count_held_shards()) + 1;
        surplus
    }

    /// Stores `surplus` for all outcomes so far. A queue has each outcome once, so it needs at most one window for each
    /// shard of the store.
    pub(crate) fn set_outcome_surplus(&mut self, surplus: OutcomeSurplus, context: &Context) {
        let total_count = (self.initial_shards).count_store_shards(context.count_members::<Self>());
        let max_held_count =
            (surplus.max_held_count.min(total_count as u32)).max(self.count_held_shards());
        self.moves.outcome_surplus = OutcomeSurplus {
            max_held_count,
            foreign_count: (surplus.foreign_count)
                .min((total_count as u32).saturating_sub(max_held_count)),
            end_index: self.store.get_outcome_range().end,
            // A known outcome is not imported again, so that of another shard of its source may be needed later.
            only_shard: surplus.only_shard.filter(|_| surplus.foreign_count == 0),
        };
    }

    /// Keeps the window of a shard that is about to be released.
    pub(crate) fn extend_outcome_surplus(&mut self, context: &Context) {
        let mut surplus = self.get_outcome_surplus();
        surplus
            .only_shard
            .take_if(|_| surplus.end_index < self.store.get_outcome_range().end);
        self.set_outcome_surplus(surplus, context);
    }
}
