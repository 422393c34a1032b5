//! The local code of a [`Subscriber`].

use crate::{
    CutNotification, Origin, Run, SessionId, Subscriber, Succession, TransactionId, Verdict,
};
use pavane::{Watermark, prelude::*};
use std::collections::VecDeque;

const COVERED: Signal = Signal::new("subscriber.covered");
const DECIDED: Signal = Signal::new("subscriber.decided");

/// The runs kept for each source, for replies that arrive after their cut.
const RUN_LIMIT: usize = 256;

/// The commits kept for sources that have missed their slices.
const MAX_RECENT_COMMIT_COUNT: usize = 1 << 14;

/// A committed transaction, its version, and the watermark of its cut.
pub type RecentCommit = (TransactionId, u64, Watermark);

/// The last runs of one source by index, with gaps where a cut was missed.
#[pavane::data]
#[derive(Default)]
pub struct RecentRuns {
    /// In another session, the same indices may belong to other entries.
    session: SessionId,
    /// The same holds for the entries that a leader has appended, and its successor lacks.
    succession: Succession,
    runs: VecDeque<Run>,
    /// Covers `runs`. A session belongs to one epoch.
    watermark: Watermark,
}

impl Subscriber {
    /// Returns the runs of `source`, and the number of entries for which they apply to an answer from `origin`.
    fn find_runs(&self, source: Member, origin: Origin) -> Option<(&VecDeque<Run>, u64)> {
        let recent = self.runs.get(source)?;
        let shared_count = recent.succession.count_shared_entries(origin.term);
        (recent.session == origin.session).then_some((&recent.runs, shared_count))
    }

    /// Holds once the first `count` entries that `source` had at `origin` are known to have positions.
    pub fn is_covered(&self, source: Member, origin: Origin, count: u64) -> Condition {
        if count == 0 {
            return Condition::Ready;
        }
        COVERED
            .with(&source)
            .until_level(self.get_covered_count(source, origin), count)
    }

    /// Returns how many of the entries that `source` had at `origin` are known to have positions.
    pub fn get_covered_count(&self, source: Member, origin: Origin) -> u64 {
        self.find_runs(source, origin)
            .map_or(0, |(runs, shared_count)| {
                runs.back().map_or(0, Run::get_end_index).min(shared_count)
            })
    }

    /// Returns the position of the entry that `source` had at `index` and `origin`, if a recent cut
    /// gave it one.
    pub fn find_position(&self, source: Member, origin: Origin, index: u64) -> Option<u64> {
        let (runs, _) =
            (self.find_runs(source, origin)).filter(|&(_, shared_count)| index < shared_count)?;
        let mut runs = runs.iter().rev();
        runs.find(|run| run.first_index <= index)?
            .find_position(index)
    }

    /// Makes the responses of this step cover an answer that `source` gave at `origin` with `watermark`,
    /// and the positions that are known of its entries. Returns the watermark that does.
    pub fn cover_answer(
        &self,
        (source, origin): (Member, Origin),
        watermark: Watermark,
        context: &mut Context,
    ) -> Watermark {
        let recent = (self.runs.get(source)).filter(|recent| recent.session == origin.session);
        let later = recent.and_then(|recent| recent.watermark.select_later(watermark));
        context.raise_watermark(later.unwrap_or(watermark));
        later.unwrap_or(watermark)
    }

    /// Returns a new id for an attempt of the request with `request_hash`.
    pub fn allocate_transaction_id(
        &mut self,
        request_hash: u64,
        context: &Context,
    ) -> TransactionId {
        self.attempt_count += 1;
        TransactionId {
            boot_nonce: context.get_boot_nonce().to_bits(),
            number: self.attempt_count,
            request_hash,
        }
    }

    pub(crate) fn handle_notice(&mut self, notice: &CutNotification, context: &mut Context) {
        context.raise_watermark(notice.watermark);
        for &(source, session, succession, run) in &notice.runs {
            let recent = self.runs.get_or_default(source);
            if std::mem::replace(&mut recent.session, session) != session {
                recent.runs.clear();
                recent.succession = Succession::default();
            }
            recent.succession = recent.succession.max(succession);
            recent.watermark =
                (recent.watermark.select_later(notice.watermark)).unwrap_or(notice.watermark);
            let runs = &mut recent.runs;
            // Notices rarely overtake each other.
            let later_runs = runs.iter().rev();
            let later_runs = later_runs.take_while(|other| other.first_index >= run.first_index);
            runs.insert(runs.len() - later_runs.count(), run);
            if runs.len() > RUN_LIMIT {
                runs.pop_front();
            }
            let covered_count = runs.back().map_or(0, Run::get_end_index);
            context.notify_level(COVERED.with(&source), covered_count);
        }
        for &(id, verdict) in &notice.verdicts {
            self.record_verdict(id, (verdict, notice.watermark), context);
        }
    }

    /// Keeps the verdict on `id` from its arrival until [`Self::take_verdict`].
    pub fn expect_verdict(&mut self, id: TransactionId) {
        self.verdicts.insert(id, None);
    }

    /// Records `verdict`, if one on `id` is expected and none is known.
    pub fn set_verdict(&mut self, id: TransactionId, verdict: Verdict, context: &mut Context) {
        self.record_verdict(id, (verdict, Watermark::default()), context);
    }

    fn record_verdict(
        &mut self,
        id: TransactionId,
        verdict: (Verdict, Watermark),
        context: &mut Context,
    ) {
        if let Some(slot @ (None | Some((Verdict::Unknown, _)))) = self.verdicts.get_mut(&id) {
            *slot = Some(verdict);
            context.notify(DECIDED.with(&id));
        }
    }

    /// Holds once the expected verdict on `id` is recorded.
    pub fn has_verdict(&self, id: TransactionId) -> Condition {
        DECIDED.with(&id).until(self.verdicts[&id].is_some())
    }

    /// Returns what is known of `id`, makes the responses of this step cover that, and ends the
    /// expectation of its verdict.
    pub fn take_verdict(&mut self, id: TransactionId, context: &mut Context) -> Verdict {
        let Some((verdict, watermark)) = self.verdicts.remove(&id).flatten() else {
            return Verdict::Unknown;
        };
        context.raise_watermark(watermark);
        if let Verdict::Committed { version, .. } = verdict
            && !self.skips_evidence.0
        {
            if self.recent_commits.len() == MAX_RECENT_COMMIT_COUNT {
                self.recent_commits.pop_front();
            }
            self.recent_commits.push_back((id, version, watermark));
        }
        verdict
    }

    /// Lists the recent commits among the sorted `ids`.
    pub fn list_recent_commits(&self, ids: &[TransactionId]) -> Vec<RecentCommit> {
        let commits = self.recent_commits.iter().copied();
        commits
            .filter(|commit| ids.binary_search(&commit.0).is_ok())
            .collect()
    }
}
