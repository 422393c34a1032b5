//! Sends the first attempt of a transaction in the scenarios that have no gateway of the store.

use crate::direct::PartReply;
use crate::transaction::{Vote, VoteOutcome};
use crate::{Attempt, Batch, BatchReply, DirectPart, Outcome, Plan, Reply};
use pavane::prelude::*;
use sequencer::{DirectVote, Report};

/// The join of the reports with the votes for one transaction.
#[pavane::data]
struct Reports {
    /// The votes that all of them contain.
    votes: Vec<DirectVote>,
    /// Has the progress of each shard whose entries lack positions.
    progress: Vote,
}

/// A shard's rejection of a part, or else the report with its vote.
type PartResult = (Option<Vote>, Option<Reports>);

choreography! {
    protocol FirstAttempts;
    use protocol crate::TwoPhaseCommit;
    use role crate::Coordinator;
    use role crate::Participant;
    use role sequencer::Sequencer;

    /// A coordinator that starts transactions.
    role Initiator[] {
        /// Runs them.
        include coordinator: crate::Coordinator,
        /// Whether the shards vote in their reports, as in a gateway's first attempt. Otherwise the
        /// coordinator gathers the votes, as in a gateway's retries.
        parameter is_direct: bool = false,
        /// Whether the reports of a direct attempt arrive together or never, and its replies to the coordinator
        /// arrive together. The checker then counts them instead of enumerating their orders
        /// (journal/checking-direct-votes.md). It requires `trusts_disks`.
        parameter counts_votes: bool = false,
    }

    /// Runs the transaction of `plan` until it has an outcome.
    procedure run_transaction(plan: Plan) -> Outcome at initiator: Initiator {
        let mut plan: Plan = initiator.(plan);
        if initiator.(self.is_direct) {
            initiator.{ self.coordinator.begin_direct_attempt(&mut plan, context); }
            if initiator.(self.counts_votes) {
                spawn send_counted_parts(plan.clone()) at initiator;
            } else {
                spawn send_parts(plan.clone()) at initiator;
            }
        }
        let result: (Outcome, Plan) = call crate::commit_across_shards(plan) at initiator;
        let outcome: Outcome = initiator.(result.0);
        return initiator.(outcome);
    }

    /// Sends each part of a direct attempt in a batch of its own.
    procedure send_parts(plan: Plan) at coordinator: Coordinator {
        let shards: [Participant] = coordinator.(plan.list_shards());
        coordinator.(|shard| create_batch(&plan, shard)) -> shards.batch: Batch;
        let mut reply: BatchReply = shards.(BatchReply::default());
        let waiting_parts: Vec<DirectPart> = shards.(self.prepare_parts(&mut batch.clone(), &mut reply, context));
        let receiver: Coordinator = shards.(coordinator);
        shards.((batch, reply)) -> receiver.mut answer: (Batch, BatchReply);
        receiver.{ self.add_part_replies(&mut answer.0, &mut answer.1, context); }
        if shards.(!waiting_parts.is_empty()) { spawn crate::continue_parts(waiting_parts) at shards; }
    }

    /// Like `send_parts`, with one gather for the reports and one for the replies.
    procedure send_counted_parts(plan: Plan) at coordinator: Coordinator {
        let shards: [Participant] = coordinator.(plan.list_shards());
        let sequencer: Sequencer = coordinator.(context.get_single_member::<Sequencer>());
        coordinator.(plan.list_shards()) -> sequencer.voters: MemberSet;
        coordinator.(|shard| create_batch(&plan, shard)) -> shards.batch: Batch;
        let result: PartResult = call run_part(batch) at shards;

        shards.(result.1.clone())? -> sequencer.reports: join Reports until all;
        sequencer.{ reports.into_value().expect("a plan has a shard").deliver_reports(self, &voters, context); }

        shards.(result.0) -> coordinator.rejection: join Option<Vote> until all or timeout (self.reply_timeout);
        let is_complete: bool = coordinator.(rejection.is_met());
        coordinator.{ self.add_joined_replies(&plan, rejection.into_value().flatten(), is_complete, context); }
    }

    /// Runs the only part of `batch`, and continues as `continue_part` does if it must wait.
    procedure run_part(mut batch: Batch) -> PartResult at shard: Participant {
        let mut replies: BatchReply = shard.(BatchReply::default());
        let mut waiting_parts: Vec<DirectPart> = shard.(self.prepare_parts(&mut batch, &mut replies, context));
        let mut reply: PartReply = shard.(replies.parts.remove(0));
        if let Some(part) = shard.(waiting_parts.pop()) {
            let vote: DirectVote = shard.(part.create_vote());
            let admission: (Attempt, Option<Reply>) = call crate::admit_attempt(part.attempt) at shard;
            shard.{ reply = self.vote_directly(vote, admission, context); }
        }
        return shard.(self.take_part_result(reply, context));
    }
}

fn create_batch(plan: &Plan, shard: Member) -> Batch {
    Batch {
        parts: vec![plan.create_direct_part(shard)],
        ..Batch::default()
    }
}

impl crate::Participant {
    fn take_part_result(&mut self, reply: PartReply, context: &Context) -> PartResult {
        if let PartReply::Rejected(vote) = reply {
            return (Some(*vote), None);
        }
        let progress = Vote {
            uncovered: self.list_uncovered(context),
            ..Vote::new(VoteOutcome::Prepared)
        };
        let votes = self.source.take_report().votes;
        (None, Some(Reports { votes, progress }))
    }
}

impl crate::Coordinator {
    /// Counts one reply for each shard of `plan`. Unless `is_complete`, all but `rejection` are lost.
    fn add_joined_replies(
        &mut self,
        plan: &Plan,
        rejection: Option<Vote>,
        is_complete: bool,
        context: &mut Context,
    ) {
        let id = plan.direct_header.expect("the attempt has begun").id;
        let mut rejection = rejection.map(|vote| PartReply::Rejected(Box::new(vote)));
        for _ in 0..plan.count_shards() {
            let reply = rejection
                .take()
                .or(is_complete.then_some(PartReply::Prepared(false)));
            self.add_part_reply(id, reply, context);
        }
    }
}

impl Join for Reports {
    fn join(mut self, other: Self) -> Self {
        self.votes.retain(|vote| other.votes.contains(vote));
        self.progress = self.progress.join(other.progress);
        self
    }
}

impl Reports {
    /// Passes the report of each of `shards` to `sequencer`. They acknowledge no slices.
    fn deliver_reports(
        &self,
        sequencer: &mut sequencer::Sequencer,
        shards: &MemberSet,
        context: &mut Context,
    ) {
        let uncovered = &self.progress.uncovered;
        assert!(
            uncovered.len() <= 1,
            "the order of reports matters, because {} shards have new entries",
            uncovered.len()
        );
        for shard in shards.iter_by_id() {
            let report = Report {
                progress: uncovered.get(shard).copied().unwrap_or_default(),
                votes: self.votes.clone(),
                ..Report::default()
            };
            sequencer.handle_report(shard, &report, context);
        }
    }
}
