//! Votes that reach the sequencer in the sources' reports, without a hop through the subscriber
//! (Gray and Lamport, "Consensus on Transaction Commit"). See journal/direct-votes.md.
//!
//! A source sends each vote at most once. So a transaction commits at most once, and never after the
//! sequencer has dropped one of its votes.

use crate::{HistorySummary, Sequencer, Source, TransactionId};
use pavane::prelude::*;
use std::collections::{BTreeMap, btree_map::Entry};

/// The most queued votes that an abort searches.
const MAX_SEARCHED_COUNT: usize = 1024;

/// Tells the sequencer that a source has prepared its part of a transaction.
#[pavane::data]
#[derive(Copy)]
pub struct DirectVote {
    /// [`Transaction::id`](crate::Transaction::id). It must not be passed to `decide` as well.
    pub id: TransactionId,
    /// The receiver of the verdict.
    pub subscriber: Member,
    /// [`Transaction::base_cut`](crate::Transaction::base_cut).
    pub base_cut: u64,
    /// The number of votes that commit the transaction.
    pub source_count: u32,
    /// [`Transaction::byte_count`](crate::Transaction::byte_count).
    pub byte_count: u64,
}

/// The transactions that have some of their votes.
#[pavane::data]
#[derive(Default)]
pub struct PartialVotes {
    /// The subscriber and the voters, by base cut and id.
    transactions: BTreeMap<(u64, TransactionId), (Member, MemberSet)>,
}

impl Source {
    /// Adds `vote` to the next report. Its part must be stored in the same step.
    pub fn queue_vote(&mut self, vote: DirectVote) {
        self.votes.push(vote);
        self.is_report_due = true;
    }

    /// Drops the vote for the aborted transaction `id`, unless it was sent or many are queued, as they are
    /// without a session. Such a vote commits nothing.
    pub fn cancel_vote(&mut self, id: TransactionId) {
        if self.votes.len() <= MAX_SEARCHED_COUNT {
            self.votes.retain(|vote| vote.id != id);
        }
    }
}

impl Sequencer {
    /// Counts a vote of `source`, whose report has been added to the batch.
    pub(crate) fn add_vote(&mut self, source: Member, vote: &DirectVote) {
        let transactions = &mut self.partial_votes.transactions;
        let mut entry = match transactions.entry((vote.base_cut, vote.id)) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry((vote.subscriber, MemberSet::new())),
        };
        let (subscriber, voters) = entry.get_mut();
        if *subscriber != vote.subscriber {
            return self.batch.refuse_transaction(vote.subscriber, vote.id);
        }
        voters.insert(source);
        if voters.len() == vote.source_count as usize {
            let (_, voters) = entry.remove();
            self.batch.decide_transaction(&self.ledger, vote, &voters);
        }
    }

    /// Refuses the transaction `id` if it has the vote of `source` and lacks another. Returns whether it has, in which case
    /// `source` may abort its part.
    pub fn withdraw_vote(&mut self, source: Member, (base_cut, id): (u64, TransactionId)) -> bool {
        match self.partial_votes.transactions.entry((base_cut, id)) {
            Entry::Occupied(entry) if entry.get().1.contains(source) => {
                self.batch.refuse_transaction(entry.remove().0, id);
                true
            }
            _ => false,
        }
    }

    /// Refuses the transactions below `end_cut` that have a vote of `source` and lack another.
    pub(crate) fn refuse_votes(&mut self, source: Member, end_cut: u64) {
        let refused = (self.partial_votes.transactions)
            .extract_if(..(end_cut, TransactionId::default()), |_, (_, voters)| {
                voters.contains(source)
            });
        for ((_, id), (subscriber, _)) in refused {
            self.batch.refuse_transaction(subscriber, id);
        }
    }

    /// Refuses the transactions that have a vote of `source`, and no part in its new leader's `history`.
    pub(crate) fn refuse_lost_votes(&mut self, source: Member, history: &HistorySummary) {
        let is_lost = |id| (history.prepared.as_ref()).is_some_and(|ids| !ids.contains(&id));
        let refused = (self.partial_votes.transactions).extract_if(.., |&(_, id), (_, voters)| {
            voters.contains(source) && is_lost(id)
        });
        for ((_, id), (subscriber, _)) in refused {
            self.batch.refuse_transaction(subscriber, id);
        }
    }

    /// Refuses the oldest transactions that lack a vote. Usually a source has rejected them.
    pub(crate) fn evict_votes(&mut self) {
        let transactions = &mut self.partial_votes.transactions;
        let min_base_cut = self.ledger.cut_number.saturating_sub(self.vote_cut_limit);
        while let Some((&(base_cut, id), &(subscriber, _))) = transactions.first_key_value()
            && (base_cut < min_base_cut || transactions.len() > self.partial_vote_limit)
        {
            transactions.pop_first();
            self.batch.refuse_transaction(subscriber, id);
        }
    }
}
