//! Finds the decisions of a shard's prepared parts in the histories of the other shards, after an accepted loss.

use crate::Participant;
use pavane::prelude::*;
use sequencer::{Decision, FoundDecision, TransactionId};
use shard_store::{Attempt, RequestContent};
use std::collections::BTreeMap;

/// The requests of a shard's prepared parts, and the lowest position that they can have.
pub(crate) type DecisionQuery = (BTreeMap<RequestContent, TransactionId>, u64);

/// The position and the version of each part whose request some shard has committed.
#[pavane::data]
pub struct CommittedParts(BTreeMap<TransactionId, (u64, u64)>);

impl Join for CommittedParts {
    fn join(mut self, other: Self) -> Self {
        for (id, result) in other.0 {
            let known = self.0.entry(id).or_insert(result);
            *known = result.min(*known);
        }
        self
    }
}

impl Participant {
    pub(crate) fn can_resolve_parts(&self) -> bool {
        self.source.is_resolving
            && self.passes.restore_cursor.is_none()
            && !self.needs_reconciliation()
    }

    pub(crate) fn create_decision_query(&self) -> DecisionQuery {
        let parts = self.store.get_parts().iter();
        let requests =
            parts.map(|(&id, part)| (RequestContent::from_attempt(&part.decode_attempt()), id));
        (
            requests.collect(),
            self.source.get_first_undecided_position(),
        )
    }

    pub(crate) fn find_committed_parts(&self, query: &DecisionQuery) -> CommittedParts {
        let results = self.store.find_transactions(&query.0, query.1);
        CommittedParts(results.map(|(&id, result)| (id, result)).collect())
    }

    /// Returns `None` if `attempt` is a later attempt of a request that has committed without this shard, before a move.
    fn confirm_decision(&self, attempt: &Attempt, decision: Decision) -> Option<FoundDecision> {
        let commit = &attempt.commit;
        let written_keys = commit.writes.iter().map(|write| &write.key);
        let mut required_count = 0;
        for key in written_keys.chain(commit.conditions.iter().map(|condition| &condition.key)) {
            let entry = self.store.get_entry(key);
            if !self.owned_shards.contains_key(key) || entry.version >= decision.version {
                return None;
            }
            required_count = required_count.max(self.get_required_count(entry));
        }
        Some(FoundDecision {
            decision,
            base_cut: attempt.get_part()?.header.base_cut,
            required_count,
        })
    }

    pub(crate) fn end_resolution(&mut self, parts: CommittedParts) {
        let decisions = parts.0.into_iter().filter_map(|(id, (position, version))| {
            let decision = Decision {
                id,
                position,
                version,
            };
            self.confirm_decision(&self.store.get_parts().get(&id)?.decode_attempt(), decision)
        });
        let decisions = decisions.collect();
        self.source.end_resolution(decisions);
    }
}
