//! Reads and single-shard commits that share one message to a participant.
//!
//! Nothing in a batch waits at the participant. An operation that meets a lock is left unanswered,
//! and its coordinator runs it again by itself.

use crate::{
    Action, Attempt, Commit, Coordinator, Key, Outcome, Participant, Reading, Reply, Status,
};
use pavane::prelude::*;
use sequencer::SessionId;

/// Independent operations on one shard.
#[pavane::data]
#[derive(Default)]
pub struct Batch {
    /// The keys whose newest values are read.
    pub keys: Vec<Key>,
    /// Commits whose keys are all on the shard.
    pub commits: Vec<Commit>,
}

/// The answer to one commit of a [`Batch`].
#[pavane::data]
#[derive(Copy)]
pub struct Receipt {
    reply: Reply,
    /// It may be revealed once this many entries of the shard's log have positions.
    pub required_count: u64,
}

/// The answers to a [`Batch`], in its order. An operation without one had no effect.
#[pavane::data]
#[derive(Default)]
pub struct BatchReply {
    /// The session to which its indices and counts belong.
    pub session: SessionId,
    /// One for each key.
    pub readings: Vec<Option<Reading>>,
    /// One for each commit.
    pub receipts: Vec<Option<Receipt>>,
}

impl Participant {
    /// Runs the reads first, so that they need not wait for the positions of the batch's commits.
    pub fn run_batch(&mut self, batch: Batch, context: &mut Context) -> BatchReply {
        self.store.prefetch_batch(&batch.keys, &batch.commits);
        let readings = if self.source.is_serving() {
            self.read_unlocked_keys(&batch.keys)
        } else {
            vec![None; batch.keys.len()]
        };
        let commits = batch.commits.into_iter();
        let receipts = commits.map(|commit| self.try_commit(commit, context));
        BatchReply {
            readings,
            receipts: receipts.collect(),
            session: self.source.get_session_id(),
        }
    }

    fn try_commit(&mut self, commit: Commit, context: &mut Context) -> Option<Receipt> {
        let status = self.begin_attempt(&Attempt::new(commit, Action::Apply), context);
        let (required_count, reply) = match status {
            Status::Done(reply @ Reply::Appended { index, .. }) => (index + 1, reply),
            Status::Done(reply) => (0, reply),
            Status::Uncovered(count, reply) if count > self.source.get_covered_count() => {
                (count, reply)
            }
            Status::Uncovered(_, reply) => (0, self.resolve_position(reply)),
            Status::Locked(_) | Status::Queued(..) | Status::Unconfirmed => {
                self.cancel_wait(&status, context);
                return None;
            }
        };
        Some(Receipt {
            reply,
            required_count,
        })
    }
}

impl Coordinator {
    /// Returns the outcome that `shard` gave in `receipt`, unless its cut has not arrived.
    pub fn find_outcome(
        &self,
        shard: Member,
        session: SessionId,
        receipt: Receipt,
    ) -> Option<Outcome> {
        match receipt.reply {
            Reply::Appended { index, version } => {
                let position = self.subscriber.find_position(shard, session, index)?;
                Some(Outcome::Committed { position, version })
            }
            Reply::Finished(outcome) => {
                let is_covered = self
                    .subscriber
                    .is_covered(shard, session, receipt.required_count);
                is_covered.is_ready().then_some(outcome)
            }
            Reply::Prepared | Reply::Busy | Reply::TimedOut => None,
        }
    }
}
