//! New versions for the entries of a restore that a discarded history may have replaced.
//!
//! Copies of a group's disks can end with entries that were never committed, and no recovery can always tell. Other
//! entries have then had their versions. An entry is known to be committed once another role has heard of it.

use crate::session::SERVING;
use crate::{Cut, Sequencer, Slice, Source};
use pavane::prelude::*;

impl Source {
    /// Makes the including role responsible for [`Self::take_unproven_index`]. Call it at each start.
    pub fn enable_renumbering(&mut self) {
        self.can_renumber = true;
    }

    /// Whether [`Self::take_unproven_index`] has a result. Until then the source neither serves nor reports its entries.
    pub fn has_unproven_entry(&self) -> bool {
        self.unproven_index.is_some()
    }

    /// Handles the first session after a restore, before which the sequencer had heard of `reported_count` entries.
    pub(crate) fn begin_renumbering(&mut self, reported_count: u64) {
        if self.can_renumber && reported_count < self.progress.count {
            self.unproven_index.set(Some(reported_count));
        }
    }

    /// Returns the next local entry to which the caller must give a new version in this step. No client has seen it.
    pub fn take_unproven_index(&mut self, context: &mut Context) -> Option<u64> {
        let index = (*self.unproven_index)?;
        let next_index = Some(index + 1).filter(|&index| index < self.progress.count);
        self.unproven_index.set(next_index);
        self.is_report_due = true;
        context.notify(SERVING);
        Some(index)
    }
}

impl Sequencer {
    /// Whether an operator has chosen the disks since the last sessions were opened, however many recoveries ago.
    pub(crate) fn has_new_operator_time(&self) -> bool {
        // Data without `epochs` has the time of its last restore only in `sessions`.
        self.operator_time_ms > self.epochs.operator_time_ms
            && self.operator_time_ms != self.sessions.restore_time_ms
    }

    /// Takes new versions from the floor for the transactions of the cuts that no source has received.
    pub(crate) fn renumber_unproven_cuts(&mut self) {
        // The cut number of a source with another history may be that of a replacement.
        let mut claims = self.claims.clone();
        claims.retain(|source, claim| self.is_matching_claim(source, claim));
        let cuts = claims.map_values(|source, claim| {
            let stored_cut = claim.cut.max(self.find_cut(claim.witnessed).unwrap_or(0));
            stored_cut.max(self.find_resolved_cut(source, claim))
        });
        let proven_cut = cuts.join_values(|&cut| Max(cut)).map_or(0, |cut| cut.0);
        let first_position = self.ledger.sources.join_values(|record| {
            let slices = record.slices.iter().filter(|slice| slice.cut > proven_cut);
            Min(slices
                .flat_map(|slice| &slice.decisions)
                .next()
                .map_or(u64::MAX, |first| first.position))
        });
        let Some(Min(first_position)) = first_position.filter(|position| position.0 < u64::MAX)
        else {
            return;
        };
        self.truncate_epochs(proven_cut);
        let floor = self.sessions.version_floor;
        self.sessions.version_floor += self.ledger.end.position - first_position;
        self.replace_slices(self.ledger.sources.map_values(|_, record| {
            let mut slices = Vec::from(record.slices.clone());
            let unproven_slices = slices.iter_mut().filter(|slice| slice.cut > proven_cut);
            for decision in unproven_slices.flat_map(|slice| &mut slice.decisions) {
                decision.version = floor + 1 + decision.position - first_position;
            }
            slices
        }));
    }

    /// Drops the retained slices of each source, and adds those of `lists` in order.
    fn replace_slices(&mut self, mut lists: MemberMap<Vec<Slice>>) {
        let mut applied_cuts = lists.map_values(|_, _| u64::MAX);
        for rank in 0.. {
            lists.retain(|_, slices| rank < slices.len());
            if lists.is_empty() {
                return;
            }
            self.ledger.apply_change(Cut {
                number: self.ledger.cut_number,
                end: self.ledger.end,
                is_trim_point: false,
                first_position: self.ledger.get_first_position(),
                slices: lists.map_values(|_, slices| slices[rank].clone()),
                applied_cuts: std::mem::take(&mut applied_cuts),
            });
        }
    }
}
