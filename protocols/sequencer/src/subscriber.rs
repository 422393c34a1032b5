//! The local code of a [`Subscriber`].

use crate::{Notice, Run, Subscriber, Transaction, TransactionKey, Verdict};
use pavane::prelude::*;
use std::collections::{BTreeMap, VecDeque};

const COVERED: Signal = Signal::new("subscriber.covered");
const DECIDED: Signal = Signal::new("subscriber.decided");

/// The runs kept for each source, for replies that arrive after their cut.
const RUN_LIMIT: usize = 256;

/// What a subscriber knows of one source.
#[pavane::data]
#[derive(Default)]
pub struct SourceView {
    /// Recent runs by index, with gaps where a cut was missed.
    runs: VecDeque<Run>,
    /// The verdicts that frames wait for, by prepare id.
    verdicts: BTreeMap<u64, Option<Verdict>>,
}

impl SourceView {
    fn get_covered_count(&self) -> u64 {
        self.runs.back().map_or(0, Run::get_end_index)
    }
}

impl Subscriber {
    /// Holds once the first `count` entries of `source` are known to have positions.
    pub fn is_covered(&self, source: Member, count: u64) -> Condition {
        let covered_count = self
            .sources
            .get(source)
            .map_or(0, SourceView::get_covered_count);
        if covered_count >= count {
            Condition::Ready
        } else {
            COVERED.with(&source).until_level(covered_count, count)
        }
    }

    /// Returns the position of the entry of `source` at `index`, if a recent cut gave it one.
    pub fn find_position(&self, source: Member, index: u64) -> Option<u64> {
        let mut runs = self.sources.get(source)?.runs.iter().rev();
        runs.find(|run| run.first_index <= index)?
            .find_position(index)
    }

    pub(crate) fn handle_notice(&mut self, notice: &Notice, context: &mut Context) {
        self.cut_number = self.cut_number.max(notice.cut);
        for &(source, run) in &notice.runs {
            let runs = &mut self.sources.get_or_default(source).runs;
            runs.insert(
                runs.partition_point(|other| other.first_index < run.first_index),
                run,
            );
            if runs.len() > RUN_LIMIT {
                runs.pop_front();
            }
            context.notify_level(COVERED.with(&source), run.get_end_index());
        }
        for &(key, verdict) in &notice.verdicts {
            if let Some(slot) = self
                .sources
                .get_mut(key.home)
                .and_then(|view| view.verdicts.get_mut(&key.prepare_id))
            {
                *slot = Some(verdict);
                context.notify(DECIDED.with(&key));
            }
        }
    }

    pub(crate) fn register_transaction(&mut self, transaction: &Transaction) -> TransactionKey {
        let key = transaction.get_key();
        self.sources
            .get_or_default(key.home)
            .verdicts
            .insert(key.prepare_id, None);
        key
    }

    pub(crate) fn has_verdict(&self, key: TransactionKey) -> Condition {
        let slot = self
            .sources
            .get(key.home)
            .and_then(|view| view.verdicts.get(&key.prepare_id));
        DECIDED.with(&key).until(slot.is_some_and(Option::is_some))
    }

    pub(crate) fn take_verdict(&mut self, key: TransactionKey) -> Verdict {
        let slot = self
            .sources
            .get_or_default(key.home)
            .verdicts
            .remove(&key.prepare_id);
        slot.flatten().unwrap_or(Verdict::Unknown)
    }
}
