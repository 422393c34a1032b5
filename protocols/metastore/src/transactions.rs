//! Joins a client's retries of a commit on several shards to the request that is already running.
//!
//! Each would otherwise take the locks by itself, even after the commit has its outcome, so retries
//! would lengthen the delay that causes them (journal/contention.md).

use pavane::prelude::*;
use std::collections::BTreeMap;
use two_phase_commit::{ClientId, Outcome};

const FINISHED: Signal = Signal::new("transactions.finished");

/// A client id, a request id and a content hash.
pub type RequestIds = (ClientId, u64, u64);

#[pavane::data]
#[derive(Default)]
struct Record {
    /// The requests that have yet to take the outcome.
    request_count: usize,
    outcome: Option<Outcome>,
}

/// The commits on several shards that one gateway runs.
#[pavane::data]
#[derive(Default)]
pub struct Transactions {
    records: BTreeMap<RequestIds, Record>,
}

impl Transactions {
    /// Counts a request, and returns whether it is the first with `ids`, which must run the commit.
    pub(crate) fn add_request(&mut self, ids: &RequestIds) -> bool {
        let record = self.records.entry(ids.clone()).or_default();
        record.request_count += 1;
        record.request_count == 1
    }

    pub(crate) fn set_outcome(
        &mut self,
        ids: &RequestIds,
        outcome: Outcome,
        context: &mut Context,
    ) {
        self.get_record_mut(ids).outcome = Some(outcome);
        context.notify(FINISHED.with(ids));
    }

    /// Holds once [`Self::take_outcome`] may be called.
    pub(crate) fn has_outcome(&self, ids: &RequestIds) -> Condition {
        FINISHED
            .with(ids)
            .until(self.records[ids].outcome.is_some())
    }

    /// Returns the outcome to one request, and forgets it after the last.
    pub(crate) fn take_outcome(&mut self, ids: &RequestIds) -> Outcome {
        let record = self.get_record_mut(ids);
        let outcome = record.outcome.expect("has_outcome held");
        record.request_count -= 1;
        if record.request_count == 0 {
            self.records.remove(ids);
        }
        outcome
    }

    fn get_record_mut(&mut self, ids: &RequestIds) -> &mut Record {
        self.records
            .get_mut(ids)
            .expect("add_request added the record")
    }
}
