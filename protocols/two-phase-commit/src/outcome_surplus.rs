//! The multiple of `outcome_window` that a [`Participant`] keeps after moves.
//!
//! An outcome does not name its keys, so a target gets those of all shards of its source, and a source keeps those of a
//! released shard. They must not displace the outcomes of the shards that the group owns.

use crate::Participant;
use pavane::prelude::*;

/// The shards of other groups that have outcomes in a group's queue.
#[pavane::data]
#[derive(Copy, Default)]
pub struct OutcomeSurplus {
    /// The highest [`Participant::count_held_shards`] at those moves.
    max_held_count: u32,
    /// The other shards of their sources.
    pub(crate) foreign_count: u32,
    /// The surplus ends once the outcomes below this index have left the queue.
    end_index: u64,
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
    pub(crate) fn get_outcome_surplus(&self) -> OutcomeSurplus {
        let surplus = self.moves.outcome_surplus;
        let has_ended = self.store.get_outcome_range().start >= surplus.end_index
            && self.count_imported_shards() == 0;
        match has_ended {
            true => OutcomeSurplus::default(),
            false => surplus,
        }
    }

    /// Stores `surplus` for all outcomes so far. A queue has each outcome once, so it needs at most one window for each
    /// shard of the store.
    pub(crate) fn set_outcome_surplus(&mut self, surplus: OutcomeSurplus, context: &Context) {
        let total_count = context.count_members::<Self>() * self.initial_shards.count_shards();
        let max_held_count = surplus.max_held_count.max(self.count_held_shards());
        self.moves.outcome_surplus = OutcomeSurplus {
            max_held_count,
            foreign_count: (surplus.foreign_count)
                .min((total_count as u32).saturating_sub(max_held_count)),
            end_index: self.store.get_outcome_range().end,
        };
    }
}
