//! Lets a client verify that the history contains what it has seen. See journal/client-witness.md.
//!
//! An *epoch* is the period between two recoveries of the sequencer, in which no cut can be lost.

use crate::{Sequencer, Source};
use pavane::{Watermark, prelude::*};
use std::collections::VecDeque;

/// The watermark of an older epoch counts as lost.
const MAX_EPOCH_COUNT: usize = 1024;

/// Exceeds the number of uncommitted cuts on any disk.
const COUNTS_PER_TERM: u64 = 1 << 20;

/// Returns [`Watermark::count`] for the cuts up to `cut_number` and `term`, in the epoch that began in `recovery_term`.
///
/// A rollback can commit a cut that a later leader had replaced. The replacement has its number, and a higher count.
pub(crate) fn compute_watermark_count(cut_number: u64, term: u64, recovery_term: u64) -> u64 {
    let term_count = term.saturating_sub(recovery_term);
    cut_number.saturating_add(term_count.saturating_mul(COUNTS_PER_TERM))
}

/// The epochs that the current one continues.
#[pavane::data]
#[derive(Default)]
pub struct Epochs {
    /// The id of each, with the watermark count of its last cut that the next recovery found.
    ends: VecDeque<(RecoveryId, u64)>,
    /// When an operator last restored the cluster or accepted a loss.
    pub(crate) operator_time_ms: u64,
}

/// What has become of a part of the history, from the best to the worst.
#[pavane::data(json)]
#[derive(Copy, PartialOrd, Ord)]
#[serde(rename_all = "snake_case")]
pub enum HistoryStatus {
    /// The current history contains it.
    Intact,
    /// An operator has discarded it, by a restore or by accepting a loss.
    Discarded,
    /// It is missing, and no operator has accepted that.
    Lost,
}

/// The result of [`verify_watermarks`](crate::verify_watermarks).
#[pavane::data(json)]
#[derive(Copy)]
pub struct HistoryResponse {
    /// The worst status of the watermarks.
    pub status: HistoryStatus,
    /// The end of the current history.
    pub watermark: Watermark,
}

impl Sequencer {
    pub(crate) fn end_epoch(&mut self, epoch: RecoveryId) {
        let count = self.get_watermark_count();
        let epochs = &mut *self.epochs;
        if epochs.ends.len() == MAX_EPOCH_COUNT {
            epochs.ends.pop_front();
        }
        epochs.ends.push_back((epoch, count));
        epochs.operator_time_ms = epochs.operator_time_ms.max(self.operator_time_ms);
    }

    /// Handles an accepted loss of a source's entries. Its claim may belong to another history, so
    /// it does not show which cuts are still whole.
    pub(crate) fn discard_epochs(&mut self) {
        self.epochs.ends.clear();
    }

    /// Discards the watermarks that cover a cut after `last_cut`. The ledger does not store the term of each cut,
    /// so that includes every watermark from after the first failover of its epoch.
    pub(crate) fn truncate_epochs(&mut self, last_cut: u64) {
        for (_, count) in &mut self.epochs.ends {
            *count = last_cut.min(*count);
        }
    }

    pub(crate) fn classify_watermarks(&self, watermarks: &[Watermark]) -> HistoryResponse {
        let current = self.get_watermark();
        let classify_watermark = |watermark: &Watermark| {
            let mut ends = self
                .epochs
                .ends
                .iter()
                .copied()
                .chain([(current.epoch, current.count)]);
            if watermark.is_none()
                || ends.any(|(epoch, cut)| epoch == watermark.epoch && watermark.count <= cut)
            {
                HistoryStatus::Intact
            } else if watermark.restore_time_ms < self.epochs.operator_time_ms {
                HistoryStatus::Discarded
            } else {
                HistoryStatus::Lost
            }
        };
        HistoryResponse {
            status: (watermarks.iter().map(classify_watermark))
                .fold(HistoryStatus::Intact, Ord::max),
            watermark: current,
        }
    }
}

impl Source {
    /// Returns a watermark that covers the positions that this source knows. A subscriber passes it
    /// to [`Context::raise_watermark`] before it reveals an answer of the source.
    pub fn get_watermark(&self) -> Watermark {
        if self.trusts_disks.0 || !self.is_serving() {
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
