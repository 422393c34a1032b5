//! Reads, single-shard commits and parts of transactions that share one message to a participant.
//!
//! Nothing in a batch waits at the participant. An operation that would have to is left unanswered,
//! and its coordinator runs it again. Such a part continues in `continue_parts`.

use crate::direct::{DirectPart, PartReply};
use crate::participant::BlockReason;
use crate::{
    Action, Attempt, Commit, Coordinator, Key, Outcome, Participant, PrepareSequenceNumber,
    ReadResult, Reply, Waiter,
};
use pavane::prelude::*;
use sequencer::{SessionId, Transaction};
use std::ops::Range;

/// Sizes the first allocation of [`BatchReply::values`].
const EXPECTED_VALUE_BYTES: usize = 512;

/// Independent operations on one shard.
#[pavane::data]
#[derive(Default)]
pub struct Batch {
    /// The epoch of the map by which the coordinator routed the operations.
    pub map_epoch: u64,
    /// The keys whose newest values are read.
    pub keys: Vec<Key>,
    /// Commits whose keys are all on the shard.
    pub commits: Vec<Commit>,
    /// Parts of transactions on several shards.
    pub parts: Vec<DirectPart>,
}

/// The answer to one commit of a [`Batch`].
#[pavane::data]
#[derive(Copy)]
pub struct CommitReply {
    /// The answer.
    pub reply: Reply,
    /// It may be revealed once this many entries of the shard's log have positions.
    pub required_count: u64,
}

impl CommitReply {
    pub(crate) fn create_conflict(required_count: u64) -> Self {
        Self {
            reply: Reply::Finished(Outcome::Conflict),
            required_count,
        }
    }
}

impl From<Reply> for CommitReply {
    fn from(reply: Reply) -> Self {
        let required_count = match reply {
            Reply::Appended { index, .. } => index + 1,
            _ => 0,
        };
        Self {
            reply,
            required_count,
        }
    }
}

/// The answers to a [`Batch`], in its order. An operation without one had no effect.
#[pavane::data]
#[derive(Default)]
pub struct BatchReply {
    /// The session to which its indices and counts belong.
    pub session: SessionId,
    /// Covers the positions that the shard knew.
    pub watermark: pavane::Watermark,
    /// One for each key.
    pub readings: Vec<Option<ReadResult<Range<u32>>>>,
    /// The values of `readings`, which therefore need no allocation of their own.
    pub values: Vec<u8>,
    /// One for each commit.
    pub receipts: Vec<Option<CommitReply>>,
    /// One for each receipt with [`Reply::Prepared`], to be passed to `sequencer::decide`.
    pub prepared: Vec<Transaction>,
    /// One for each part, for [`Coordinator::add_part_replies`].
    pub(crate) parts: Vec<PartReply>,
    /// If a key has no reading, the mark with which [`read_keys`](crate::read_keys) continues.
    pub read_mark: Option<PrepareSequenceNumber>,
}

impl Participant {
    /// Whether at least `busy_commit_count` entries and prepared parts wait for a cut.
    pub fn is_busy(&self) -> bool {
        let entry_count = self
            .counters
            .progress
            .count
            .saturating_sub(self.source.get_covered_count());
        entry_count + self.store.get_parts().len() as u64 >= self.busy_commit_count
    }

    /// Runs the reads first, so that they need not wait for the positions of the batch's commits.
    /// The caller passes `waiting_parts` to `continue_parts`.
    pub fn run_batch(
        &mut self,
        batch: Batch,
        waiting_parts: &mut Vec<DirectPart>,
        context: &mut Context,
    ) -> BatchReply {
        // This group has yet to learn of that map, by which it may own the keys. An older map is harmless,
        // since each key is compared with `owned_shards`.
        if batch.map_epoch > self.owned_shards.epoch {
            return BatchReply::default();
        }
        self.store.prefetch_batch(&batch.keys, &batch.commits);
        if self.source.has_urgent_slice() {
            self.apply_slices(context);
        }
        let mut values = Vec::with_capacity(batch.keys.len() * EXPECTED_VALUE_BYTES);
        let readings =
            self.read_current_keys_with(&batch.keys, PrepareSequenceNumber::LATEST, |value| {
                let start = values.len() as u32;
                values.extend_from_slice(value);
                start..values.len() as u32
            });
        let is_incomplete = readings.iter().any(Option::is_none);
        let read_mark = is_incomplete.then(|| {
            self.locks
                .mark_read(&batch.keys, PrepareSequenceNumber::LATEST)
        });
        let mut prepared = Vec::new();
        let commits = batch.commits.into_iter();
        let receipts = commits.map(|commit| self.try_commit(commit, &mut prepared, context));
        let receipts = receipts.collect();
        let parts = batch.parts.into_iter();
        let parts = parts.map(|part| self.try_part(part, waiting_parts, context));
        BatchReply {
            readings,
            values,
            receipts,
            parts: parts.collect(),
            session: self.source.get_session_id(),
            watermark: self.source.get_watermark(),
            prepared,
            read_mark,
        }
    }

    fn is_position_forgotten(&self, reply: Reply) -> bool {
        matches!(reply, Reply::Appended { index, .. }
            if index < self.source.get_covered_count() && self.source.find_position(index).is_none())
    }

    fn try_commit(
        &mut self,
        commit: Commit,
        prepared: &mut Vec<Transaction>,
        context: &mut Context,
    ) -> Option<CommitReply> {
        if !self.can_check(&commit).is_ready() {
            return None;
        }
        let attempt = Attempt::new(commit, Action::Apply);
        let content_hash = attempt.get_content_hash();
        match self.check_attempt(&attempt, content_hash, Waiter::default(), context) {
            None => Some(
                self.execute_commit(attempt.commit, content_hash, prepared, context)
                    .into(),
            ),
            // In a further attempt, the coordinator could not rule out that this one has committed.
            Some(BlockReason::Answered(receipt)) if self.is_position_forgotten(receipt.reply) => {
                Some(Reply::Finished(Outcome::Expired).into())
            }
            Some(BlockReason::Answered(receipt)) => Some(receipt),
            Some(BlockReason::Blocked(_) | BlockReason::Full | BlockReason::UnconfirmedTerm) => {
                None
            }
        }
    }
}

impl Coordinator {
    /// Returns the outcome that `shard` gave in `receipt`, unless its cut has not arrived.
    pub fn find_outcome(
        &self,
        shard: Member,
        session: SessionId,
        receipt: CommitReply,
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
