//! Lets a client verify that the history contains what it has seen. See journal/client-witness.md.
//!
//! An *epoch* is the period between two recoveries of the sequencer, in which no cut can be lost.

use crate::{Sequencer, Source};
use global_order::{HistoryResponse, HistoryStatus};
use pavane::{Watermark, prelude::*};
use std::collections::VecDeque;

/// Exceeds the number of uncommitted cuts on any disk.
pub(crate) const COUNTS_PER_TERM: u64 = 1 << 20;

/// Returns [`Watermark::count`] for the cuts up to `cut_number` and `term`, in the epoch that began in `recovery_term`.
///
/// A rollback can commit a cut that a later leader had replaced. The replacement has its number, and a higher count.
/// `term` must be that of the cut, since the counts between two [`TermRange`]s belong to lost cuts.
pub(crate) fn compute_watermark_count(cut_number: u64, term: u64, recovery_term: u64) -> u64 {
    let term_count = term.saturating_sub(recovery_term);
    cut_number.saturating_add(term_count.saturating_mul(COUNTS_PER_TERM))
}

/// The epochs that the current one continues.
#[pavane::data]
#[derive(Default)]
pub struct Epochs {
    /// The last count of each epoch that version 0.6.0 or an earlier one has ended.
    ends: VecDeque<(RecoveryId, u64)>,
    /// When an operator last restored the cluster or accepted a loss.
    pub(crate) operator_time_ms: u64,
    /// [`TermRange::first_count`] of the current term.
    #[pavane(added)]
    first_count: u64,
}

/// The watermarks of the cuts that the history has from one term of the sequencer.
#[pavane::data]
#[derive(Copy)]
pub struct TermRange {
    epoch: RecoveryId,
    /// The terms since the recovery that began `epoch`.
    term_count: u64,
    /// It is 0 in the first range of `epoch`, which includes the cuts of earlier epochs.
    first_count: u64,
    last_count: u64,
}

impl TermRange {
    fn compute_count(&self, cut_number: u64) -> u64 {
        compute_watermark_count(cut_number, self.term_count, 0)
    }
}

impl Sequencer {
    fn get_current_range(&self) -> TermRange {
        TermRange {
            epoch: self.sessions.recovery_id,
            term_count: self.term.saturating_sub(self.sessions.recovery_term),
            first_count: self.epochs.first_count,
            last_count: self.get_watermark_count(),
        }
    }

    /// Iterates from the current range to the oldest.
    fn iter_ranges(&self) -> impl Iterator<Item = TermRange> {
        let legacy_ranges = (self.epochs.ends.iter()).map(|&(epoch, last_count)| TermRange {
            epoch,
            term_count: 0,
            first_count: 0,
            last_count,
        });
        std::iter::once(self.get_current_range())
            .chain(self.ended_ranges.iter_from(0).rev().copied())
            .chain(legacy_ranges)
    }

    /// Begins the range of `leader_term` with the next cut.
    pub(crate) fn begin_term(&mut self) {
        let range = self.get_current_range();
        self.ended_ranges.push(range);
        self.term.set(self.leader_term);
        self.epochs.first_count = self.get_watermark_count() + 1;
    }

    pub(crate) fn end_epoch(&mut self) {
        let range = self.get_current_range();
        self.ended_ranges.push(range);
        self.epochs.first_count = 0;
        self.epochs.operator_time_ms = self.epochs.operator_time_ms.max(self.operator_time_ms);
    }

    /// Returns the term of the cut `cut_number`, or the first term of this epoch if the cut precedes it.
    pub(crate) fn find_term(&self, cut_number: u64) -> u64 {
        let range = (self.iter_ranges())
            .find(|range| range.first_count <= range.compute_count(cut_number))
            .expect("an epoch begins with the count 0");
        (self.sessions.recovery_term + range.term_count).min(*self.term)
    }

    /// Handles an accepted loss of a source's entries. Its claim may belong to another history, so
    /// it does not show which cuts are still whole.
    pub(crate) fn discard_epochs(&mut self) {
        self.epochs.ends.clear();
        self.ended_ranges.truncate(0);
    }

    /// Discards the watermarks that cover a cut after `last_cut`. Version 0.6.0 did not store the term of each cut,
    /// so in its epochs that includes every watermark from after the first failover.
    pub(crate) fn truncate_epochs(&mut self, last_cut: u64) {
        for (_, count) in &mut self.epochs.ends {
            *count = last_cut.min(*count);
        }
        let ranges = Vec::from_iter(self.ended_ranges.iter_from(0).copied());
        self.ended_ranges.truncate(0);
        for mut range in ranges {
            range.last_count = range.last_count.min(range.compute_count(last_cut));
            self.ended_ranges.push(range);
        }
    }

    /// Returns the number of the cut that has `watermark`, if the history contains it.
    pub(crate) fn find_cut(&self, watermark: Watermark) -> Option<u64> {
        let range = self.iter_ranges().find(|range| {
            range.epoch == watermark.epoch
                && (range.first_count..=range.last_count).contains(&watermark.count)
        })?;
        Some(watermark.count.saturating_sub(range.compute_count(0)))
    }

    pub(crate) fn classify_watermark(&self, watermark: Watermark) -> HistoryStatus {
        if watermark.is_none() || self.find_cut(watermark).is_some() {
            HistoryStatus::Intact
        } else if watermark.restore_time_ms < self.epochs.operator_time_ms {
            HistoryStatus::Discarded
        } else {
            HistoryStatus::Lost
        }
    }

    pub(crate) fn classify_watermarks(&self, watermarks: &[Watermark]) -> HistoryResponse {
        HistoryResponse {
            status: (watermarks.iter())
                .map(|&watermark| self.classify_watermark(watermark))
                .fold(HistoryStatus::Intact, Ord::max),
            watermark: self.get_watermark(),
        }
    }
}

impl Source {
    /// Returns a watermark that covers the positions that this source knows. A subscriber passes it
    /// to [`Context::raise_watermark`] before it reveals an answer of the source.
    pub fn get_watermark(&self) -> Watermark {
        match self.is_serving() {
            true => self.get_received_watermark(),
            false => Watermark::default(),
        }
    }

    /// Returns the evidence for a new leader of the sequencer. Without a session, a claim has it instead.
    pub(crate) fn list_session_watermarks(&self) -> [Watermark; 2] {
        match self.has_session() {
            true => [self.get_received_watermark(), *self.witnessed],
            false => Default::default(),
        }
    }

    pub(crate) fn get_received_watermark(&self) -> Watermark {
        if self.trusts_disks.0 {
            return Watermark::default();
        }
        Watermark {
            epoch: self.session.sequencer_recovery,
            restore_time_ms: self.session.restore_time_ms,
            count: compute_watermark_count(
                self.get_received_cut(),
                self.get_sequencer_term(),
                self.session.recovery_term,
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use pavane::Role;

    #[test]
    fn watermark_stays_intact_after_2000_recoveries() {
        let mut sequencer = Sequencer::create(&Default::default());
        let watermarks = Vec::from_iter((0..2000).map(|index| {
            sequencer.recovery_id = RecoveryId::hash_parts(&index);
            sequencer.complete_recovery(|_| unreachable!("no loss is accepted"));
            sequencer.get_watermark()
        }));
        let response = sequencer.classify_watermarks(&watermarks);
        assert_eq!(response.status, HistoryStatus::Intact);
    }

    #[test]
    fn accepted_loss_ends_the_watermarks_of_an_epoch_of_version_0_6_0() {
        let mut sequencer = Sequencer::create(&Default::default());
        let epoch = RecoveryId::hash_parts(&1);
        sequencer.epochs.ends.push_back((epoch, 10));
        let list_intact_counts = |sequencer: &Sequencer| {
            Vec::from_iter([5, 6, 10, 11].into_iter().filter(|&count| {
                let watermark = Watermark {
                    epoch,
                    restore_time_ms: 0,
                    count,
                };
                sequencer.classify_watermark(watermark) == HistoryStatus::Intact
            }))
        };
        assert_eq!(list_intact_counts(&sequencer), [5, 6, 10]);
        sequencer.truncate_epochs(20);
        assert_eq!(list_intact_counts(&sequencer), [5, 6, 10]);
        sequencer.truncate_epochs(5);
        assert_eq!(list_intact_counts(&sequencer), [5]);
        sequencer.discard_epochs();
        assert_eq!(list_intact_counts(&sequencer), [0; 0]);
    }
}
