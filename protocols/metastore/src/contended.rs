//! The requests of a batch whose keys undecided transactions write. They continue as two groups, so
//! that a hot key costs no frame or message for each request.

use crate::backlog::count_request_bytes;
use crate::batch::{Requests, Retry};
use crate::{CommitResponse, Gateway, ReadResponse};
use pavane::prelude::*;
use sequencer::Verdict;
use std::mem::take;
use two_phase_commit::{
    Attempt, BatchReply, Commit, Item, Key, KeyQuery, PrepareSequenceNumber, Reply, convert_verdict,
};

pub type PreparedCommits = Vec<(Commit, Responder<CommitResponse>)>;
pub type DelayedReads = Vec<(Key, Responder<ReadResponse>)>;

impl Requests {
    /// Removes the commits of [`BatchReply::prepared`], in its order.
    pub(crate) fn take_prepared_commits(&mut self, reply: &BatchReply) -> PreparedCommits {
        let mut prepared = Vec::new();
        for (index, responder) in take(&mut self.commits) {
            if reply.receipts[index].is_some_and(|receipt| receipt.reply == Reply::Prepared) {
                prepared.push((take(&mut self.batch.commits[index]), responder));
            } else {
                self.commits.push_back((index, responder));
            }
        }
        prepared
    }

    /// Removes the reads that `reply` does not answer.
    pub(crate) fn take_delayed_reads(&mut self, reply: &BatchReply) -> DelayedReads {
        let mut delayed = Vec::new();
        for (index, responder) in take(&mut self.reads) {
            match reply.readings[index] {
                None => delayed.push((take(&mut self.batch.keys[index]), responder)),
                Some(_) => self.reads.push_back((index, responder)),
            }
        }
        delayed
    }
}

pub(crate) fn create_query(reads: &DelayedReads, mark: PrepareSequenceNumber) -> KeyQuery {
    KeyQuery {
        keys: reads.iter().map(|read| read.0.clone()).collect(),
        mark,
        is_retry: false,
    }
}

impl Gateway {
    /// Answers the `commits` that have committed, and returns the others.
    pub(crate) fn answer_prepared_commits(
        &mut self,
        shard_index: usize,
        commits: PreparedCommits,
        verdicts: Vec<Verdict>,
        context: &mut Context,
    ) -> Vec<Retry> {
        let mut retries = Vec::new();
        for ((commit, responder), verdict) in commits.into_iter().zip(verdicts) {
            match convert_verdict(verdict) {
                Some(outcome) => self.answer_commit(
                    &[shard_index],
                    count_request_bytes(&commit),
                    outcome,
                    responder,
                    context,
                ),
                None => retries.push(Retry::Commit(
                    Box::new(Attempt::create_retry(commit)),
                    responder,
                )),
            }
        }
        retries
    }

    /// Answers the `reads` that have an element of `items`, and returns the others.
    pub(crate) fn answer_delayed_reads(
        &mut self,
        shard_index: usize,
        reads: DelayedReads,
        items: Option<Vec<Option<Item>>>,
        context: &mut Context,
    ) -> Vec<Retry> {
        let (mut items, mut retries) = (items.into_iter().flatten(), Vec::new());
        for (key, responder) in reads {
            match items.next().flatten() {
                Some(item) => {
                    self.answer_read(shard_index, key.len(), Some(item), responder, context)
                }
                None => retries.push(Retry::Read(key, responder)),
            }
        }
        retries
    }
}
