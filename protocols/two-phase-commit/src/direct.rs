//! A *direct* attempt of a transaction: its parts travel in [batches](crate::Batch), and each shard
//! votes in its next report to the sequencer. See journal/direct-votes.md.
//!
//! The sequencer can commit it without the coordinator, which may therefore abort it only after a shard
//! or the sequencer has refused it.

use crate::participant::BlockReason;
use crate::transaction::{Retries, Vote, VoteOutcome};
use crate::{Attempt, Batch, BatchReply, Coordinator, Participant, Plan, Reply, Waiter};
use pavane::prelude::*;
use sequencer::{DirectVote, TransactionId, Verdict};

/// One shard's part of a direct attempt.
#[pavane::data]
pub struct DirectPart {
    pub(crate) attempt: Attempt,
    shard_count: u32,
    byte_count: u64,
}

impl DirectPart {
    /// Returns the size of its keys and values.
    pub fn count_bytes(&self) -> usize {
        self.attempt.commit.count_bytes()
    }

    pub(crate) fn create_vote(&self) -> DirectVote {
        let header = self.attempt.get_part().expect("it is a prepare").header;
        DirectVote {
            id: header.id,
            subscriber: header.coordinator,
            base_cut: header.base_cut,
            source_count: self.shard_count,
            byte_count: self.byte_count,
        }
    }
}

/// A shard's answer to a [`DirectPart`].
#[pavane::data]
pub(crate) enum PartReply {
    /// With [`Vote::needs_confirmation`].
    Prepared(bool),
    /// The shard never votes for this attempt.
    Rejected(Box<Vote>),
    /// The answer follows in `continue_part`.
    Waiting,
}

/// The answers to one direct attempt so far.
#[pavane::data]
#[derive(Default)]
pub struct PartReplies {
    missing_count: usize,
    /// The join of the rejections.
    rejection: Option<Box<Vote>>,
    has_lost_reply: bool,
    /// [`Vote::needs_confirmation`] of the shards that have prepared.
    needs_confirmation: bool,
}

impl Plan {
    /// Returns the part of `shard` in the attempt that [`Coordinator::begin_direct_attempt`] began.
    /// Send it at most once.
    pub fn create_direct_part(&self, shard: Member) -> DirectPart {
        let header = self.direct_header.expect("the attempt has begun");
        DirectPart {
            attempt: self.create_prepare(shard, header, &Retries::default()),
            shard_count: self.count_shards() as u32,
            byte_count: self.byte_count,
        }
    }
}

impl Coordinator {
    /// Makes the first attempt of `plan` a direct one. The caller sends its parts, and calls
    /// `commit_across_shards` in the same step.
    pub fn begin_direct_attempt(&mut self, plan: &mut Plan, context: &Context) {
        let header = self.create_header(plan, &Retries::default(), context);
        let replies = PartReplies {
            missing_count: plan.count_shards(),
            ..PartReplies::default()
        };
        plan.direct_header = Some(header);
        self.subscriber.expect_verdict(header.id);
        self.part_replies.insert(header.id.number, replies);
    }

    /// Ends the wait for the verdict of a direct attempt at a failover of the sequencer or of a shard of `plan`.
    /// A shard's leader that has answered the batch can still lose its vote, or a part that waits for a lock.
    pub(crate) fn watch_leaders(&self, plan: &Plan, context: &mut Context) {
        self.subscriber.watch_sequencer(context);
        context.watch_known_leaders(&plan.list_shards());
    }

    /// Removes the parts of `batch`, and counts their answers. An empty `reply` stands for a lost one.
    pub(crate) fn add_part_replies(
        &mut self,
        batch: &mut Batch,
        reply: &mut BatchReply,
        context: &mut Context,
    ) {
        let mut replies = std::mem::take(&mut reply.parts).into_iter();
        for part in std::mem::take(&mut batch.parts) {
            self.add_part_reply(part.create_vote().id, replies.next(), context);
        }
    }

    pub(crate) fn add_part_reply(
        &mut self,
        id: TransactionId,
        reply: Option<PartReply>,
        context: &mut Context,
    ) {
        // A reply to an earlier process of this coordinator can have the number of a running attempt.
        let is_own = id.boot_nonce == context.get_boot_nonce().to_bits();
        let Some(replies) = self.part_replies.get_mut(&id.number).filter(|_| is_own) else {
            return;
        };
        // A waiting part is counted twice if its batch times out. `has_lost_reply` then voids the join.
        if replies.missing_count == 0 {
            return;
        }
        match reply {
            Some(PartReply::Waiting) => return,
            Some(PartReply::Prepared(needs_confirmation)) => {
                replies.needs_confirmation |= needs_confirmation
            }
            Some(PartReply::Rejected(vote)) => {
                let earlier = replies.rejection.take().map(|earlier| *earlier);
                replies.rejection = earlier.join(Some(*vote)).map(Box::new);
            }
            None => replies.has_lost_reply = true,
        }
        replies.missing_count -= 1;
        if replies.missing_count == 0 && replies.rejection.is_some() {
            self.subscriber.set_verdict(id, Verdict::Refused, context);
        } else if replies.missing_count == 0 && replies.has_lost_reply {
            self.subscriber.set_verdict(id, Verdict::Unknown, context);
        }
    }

    /// Returns the verdict of the direct attempt `id`, and the join of its votes if all have arrived.
    pub(crate) fn end_direct_attempt(
        &mut self,
        id: TransactionId,
        context: &mut Context,
    ) -> (Verdict, Option<Vote>) {
        let replies = self.part_replies.remove(&id.number);
        let replies =
            replies.filter(|replies| replies.missing_count == 0 && !replies.has_lost_reply);
        let vote = replies.map(|replies| {
            let mut vote =
                (replies.rejection).map_or(Vote::new(VoteOutcome::Prepared), |vote| *vote);
            vote.needs_confirmation |= replies.needs_confirmation;
            vote
        });
        (self.subscriber.take_verdict(id, context), vote)
    }
}

impl Participant {
    /// Removes the parts of `batch`, and adds their answers to `reply`. Returns those for `continue_parts`.
    pub(crate) fn prepare_parts(
        &mut self,
        batch: &mut Batch,
        reply: &mut BatchReply,
        context: &mut Context,
    ) -> Vec<DirectPart> {
        let (parts, mut waiting_parts) = (std::mem::take(&mut batch.parts).into_iter(), Vec::new());
        reply.parts =
            Vec::from_iter(parts.map(|part| self.try_part(part, &mut waiting_parts, context)));
        waiting_parts
    }

    /// Prepares or rejects `part`, or else adds it to `waiting_parts`.
    fn try_part(
        &mut self,
        part: DirectPart,
        waiting_parts: &mut Vec<DirectPart>,
        context: &mut Context,
    ) -> PartReply {
        if !self.can_check(&part.attempt.commit).is_ready() {
            waiting_parts.push(part);
            return PartReply::Waiting;
        }
        let content_hash = part.attempt.get_content_hash();
        let obstacle = self.check_attempt(&part.attempt, content_hash, Waiter::default(), context);
        let rejection = match obstacle {
            None => None,
            Some(BlockReason::Answered(receipt))
                if receipt.required_count <= self.source.get_covered_count() =>
            {
                Some(self.resolve_position(receipt, context))
            }
            Some(_) => {
                waiting_parts.push(part);
                return PartReply::Waiting;
            }
        };
        self.vote_directly(part.create_vote(), (part.attempt, rejection), context)
    }

    /// Prepares `attempt` and reports `vote`, unless `admit_attempt` has returned a `rejection`.
    pub(crate) fn vote_directly(
        &mut self,
        vote: DirectVote,
        (attempt, rejection): (Attempt, Option<Reply>),
        context: &mut Context,
    ) -> PartReply {
        if rejection.is_some() {
            return PartReply::Rejected(Box::new(self.prepare_part(attempt, rejection, context)));
        }
        let needs_confirmation = self.needs_confirmation(&attempt);
        self.store_part(attempt, context);
        self.source.queue_vote(vote);
        PartReply::Prepared(needs_confirmation)
    }
}
