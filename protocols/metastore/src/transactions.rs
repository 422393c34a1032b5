//! Joins a client's retries of a commit on several shards to the request that is already running.
//!
//! Each would otherwise take the locks by itself, even after the commit has its outcome, so retries
//! would lengthen the delay that causes them (journal/contention.md).

use crate::responses::send_outcome;
use crate::{CommitResponse, Gateway};
use pavane::prelude::*;
use std::collections::{BTreeMap, btree_map::Entry};
use two_phase_commit::{ClientId, Outcome};

/// A content hash, a request id and a client id. Most comparisons end at the first.
pub type RequestIds = (u64, u64, ClientId);

/// A request's shards, its size, and its responder.
type Request = (Vec<Member>, usize, Responder<CommitResponse>);

/// The commits on several shards that one gateway runs.
#[pavane::data]
#[derive(Default)]
pub struct Transactions {
    joined_requests: BTreeMap<RequestIds, Vec<Request>>,
}

impl Transactions {
    /// Returns whether no commit with `ids` was running, so that the caller must run it.
    pub(crate) fn begin_transaction(&mut self, ids: &RequestIds) -> bool {
        let entry = self.joined_requests.entry(ids.clone());
        let is_first = matches!(entry, Entry::Vacant(_));
        entry.or_default();
        is_first
    }

    pub(crate) fn join_transaction(&mut self, ids: &RequestIds, request: Request) {
        let requests = self.joined_requests.get_mut(ids);
        requests.expect("the transaction runs").push(request);
    }
}

impl Gateway {
    /// Answers the `request` that ran a transaction, and those that joined it.
    pub(crate) fn end_transaction(
        &mut self,
        ids: &RequestIds,
        request: Request,
        outcome: Outcome,
        context: &mut Context,
    ) {
        let joined_requests = self.transactions.joined_requests.remove(ids);
        for (shards, byte_count, responder) in [request]
            .into_iter()
            .chain(joined_requests.expect("the transaction runs"))
        {
            self.large_commits.end_commit(&shards, byte_count);
            send_outcome(outcome, responder, context);
        }
    }
}
