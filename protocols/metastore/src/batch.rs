//! A gateway's single-key reads, single-shard commits and parts of transactions, batched by shard.
//!
//! The requests that reach a gateway together share one message to each shard, one frame at each
//! end, and their timeouts. A request to which its batch gives no result runs again by itself.

use crate::backlog::count_request_bytes;
use crate::large_commits::MIN_LARGE_BYTES;
use crate::responses::{convert_outcome, refuse_as_unavailable};
use crate::{CommitResponse, Gateway, ReadResponse};
use pavane::prelude::*;
use std::collections::VecDeque;
use two_phase_commit::{
    Action, Attempt, Batch, BatchReply, Commit, CommitReply, DirectPart, Item, Key, Outcome, Reply,
};

/// A batch takes no more operations once it has this many, or this many bytes of keys and values.
const MAX_OPERATION_COUNT: usize = 64;
const MAX_BYTES: usize = 256 << 10;
/// A batch waits while the unanswered ones of its shard have their gateway's share of this many bytes, apart
/// from [large commits](crate::large_commits). The shard would drop what exceeds its `backlog_bytes`.
const MAX_UNANSWERED_BYTES: usize = 4 << 20;
/// The reads for which a batch first allocates, and twice the commits.
const INITIAL_CAPACITY: usize = 16;

/// A batch, and its requests that have no answer yet.
#[pavane::data]
#[derive(Default)]
pub struct Requests {
    pub batch: Batch,
    byte_count: usize,
    /// The part of it that belongs to large commits.
    large_byte_count: usize,
    /// Each with its index in [`Batch::keys`].
    pub reads: VecDeque<(usize, Responder<ReadResponse>)>,
    /// Each with its index in [`Batch::commits`].
    pub commits: VecDeque<(usize, Responder<CommitResponse>)>,
    /// The requests that must run again.
    pub retries: Vec<Retry>,
}

impl Requests {
    fn add_commit_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        if byte_count >= MIN_LARGE_BYTES {
            self.large_byte_count += byte_count;
        }
    }

    fn is_full(&self) -> bool {
        let operation_count = self.reads.len() + self.commits.len() + self.batch.parts.len();
        self.byte_count >= MAX_BYTES || operation_count >= MAX_OPERATION_COUNT
    }
}

/// A request to which its batch gave no result.
#[pavane::data]
pub enum Retry {
    Read(Key, Responder<ReadResponse>),
    Commit(Box<Attempt>, Responder<CommitResponse>),
}

/// The batches that a gateway has yet to send. Each has an instance of `run_batch`.
#[pavane::data]
#[derive(Default)]
pub struct Batches {
    /// By shard index.
    queues: Vec<VecDeque<Requests>>,
    /// The bytes of the batches that were sent and have no reply, by shard index.
    unanswered_bytes: Vec<usize>,
}

impl Batches {
    /// Adds a batch unless the shard's last one takes more operations. Returns whether it did.
    pub(crate) fn open_batch(&mut self, shard_index: usize) -> bool {
        if shard_index >= self.queues.len() {
            self.queues.resize_with(shard_index + 1, VecDeque::new);
            self.unanswered_bytes.resize(shard_index + 1, 0);
        }
        let queue = &mut self.queues[shard_index];
        let is_needed = queue.back().is_none_or(Requests::is_full);
        if is_needed {
            queue.push_back(Requests::default());
        }
        is_needed
    }

    fn get_open_batch(&mut self, shard_index: usize) -> &mut Requests {
        let requests = self.queues[shard_index].back_mut();
        requests.expect("open_batch was called in this step")
    }

    pub(crate) fn queue_read(
        &mut self,
        shard_index: usize,
        key: Key,
        responder: Responder<ReadResponse>,
    ) {
        let requests = self.get_open_batch(shard_index);
        if requests.reads.is_empty() {
            requests.reads.reserve(INITIAL_CAPACITY);
            requests.batch.keys.reserve(INITIAL_CAPACITY);
        }
        requests.byte_count += key.len();
        requests.reads.push_back((requests.reads.len(), responder));
        requests.batch.keys.push(key);
    }

    pub(crate) fn queue_commit(
        &mut self,
        shard_index: usize,
        commit: Commit,
        responder: Responder<CommitResponse>,
    ) {
        let requests = self.get_open_batch(shard_index);
        if requests.commits.is_empty() {
            requests.commits.reserve(INITIAL_CAPACITY / 2);
            requests.batch.commits.reserve(INITIAL_CAPACITY / 2);
        }
        requests.add_commit_bytes(commit.count_bytes());
        requests
            .commits
            .push_back((requests.commits.len(), responder));
        requests.batch.commits.push(commit);
    }

    pub(crate) fn queue_part(&mut self, shard_index: usize, part: DirectPart) {
        let requests = self.get_open_batch(shard_index);
        requests.add_commit_bytes(part.count_bytes());
        requests.batch.parts.push(part);
    }

    /// Removes the shard's oldest batch.
    pub(crate) fn take_batch(&mut self, shard_index: usize) -> Requests {
        let requests = self.queues[shard_index].pop_front();
        let requests = requests.expect("each instance of run_batch has a batch");
        self.unanswered_bytes[shard_index] += requests.byte_count - requests.large_byte_count;
        requests
    }

    pub(crate) fn can_send(&self, shard_index: usize, context: &Context) -> bool {
        self.unanswered_bytes[shard_index] * context.count_members::<Gateway>()
            < MAX_UNANSWERED_BYTES
    }

    /// Follows the reply to `requests`, or its timeout.
    pub(crate) fn end_batch(&mut self, shard_index: usize, requests: &Requests) {
        self.unanswered_bytes[shard_index] -= requests.byte_count - requests.large_byte_count;
    }
}

impl Gateway {
    /// Answers the `requests` whose results in `reply` have their cuts, and moves those without a
    /// result to [`Requests::retries`]. Returns the least entry count that another one waits for.
    pub(crate) fn answer_requests(
        &mut self,
        (shard_index, shard): (usize, Member),
        requests: &mut Requests,
        reply: &mut BatchReply,
        context: &mut Context,
    ) -> Option<u64> {
        let subscriber = &self.coordinator.subscriber;
        subscriber.cover_answer((shard, reply.session), reply.watermark, context);
        (self.coordinator).add_part_replies(&mut requests.batch, reply, context);
        let covered_count = self
            .coordinator
            .subscriber
            .get_covered_count(shard, reply.session);
        let mut awaited_count = u64::MAX;
        for _ in 0..requests.reads.len() {
            let (index, responder) = requests.reads.pop_front()?;
            let key = &requests.batch.keys[index];
            match reply.readings.get(index) {
                Some(Some(reading)) if reading.required_count > covered_count => {
                    awaited_count = awaited_count.min(reading.required_count);
                    requests.reads.push_back((index, responder));
                }
                Some(Some(reading)) => {
                    let range = reading.value.as_ref();
                    let value =
                        range.map(|range| &reply.values[range.start as usize..range.end as usize]);
                    let items = [(key, value, reading.version)];
                    self.read_backlog.remove_request(&[shard_index], key.len());
                    responder.respond_with_view(&items[..], context);
                }
                _ => requests.retries.push(Retry::Read(key.clone(), responder)),
            }
        }
        if requests.reads.is_empty() {
            // The next reply reuses these blocks while they are in the cache.
            (
                requests.reads,
                requests.batch.keys,
                reply.readings,
                reply.values,
            ) = Default::default();
        }
        for _ in 0..requests.commits.len() {
            let (index, responder) = requests.commits.pop_front()?;
            let create_attempt = match reply.receipts.get(index) {
                Some(Some(receipt)) if receipt.required_count > covered_count => {
                    awaited_count = awaited_count.min(receipt.required_count);
                    requests.commits.push_back((index, responder));
                    continue;
                }
                Some(&Some(receipt))
                    if let Some(outcome) =
                        self.coordinator.find_outcome(shard, reply.session, receipt) =>
                {
                    let byte_count = count_request_bytes(&requests.batch.commits[index]);
                    self.answer_commit(&[shard_index], byte_count, outcome, responder, context);
                    continue;
                }
                // It met a lock or a shard that does not serve yet, and had no effect.
                Some(
                    None
                    | Some(CommitReply {
                        reply: Reply::TimedOut,
                        ..
                    }),
                ) => |commit| Attempt::new(commit, Action::Apply),
                _ => Attempt::create_retry,
            };
            let attempt = create_attempt(std::mem::take(&mut requests.batch.commits[index]));
            requests
                .retries
                .push(Retry::Commit(Box::new(attempt), responder));
        }
        (awaited_count < u64::MAX).then_some(awaited_count)
    }

    /// Ends a request that [`Batches::queue_read`] took. `item` is `None` if its retries ran out.
    pub(crate) fn answer_read(
        &mut self,
        shard_index: usize,
        key_bytes: usize,
        item: Option<Item>,
        responder: Responder<ReadResponse>,
        context: &mut Context,
    ) {
        self.read_backlog.remove_request(&[shard_index], key_bytes);
        match item {
            Some(item) => responder.respond(&ReadResponse { items: vec![item] }, context),
            None => responder.refuse(refuse_as_unavailable(), context),
        }
    }

    /// Ends a commit on the shards at `shard_indices`, which was admitted with `byte_count`.
    pub(crate) fn answer_commit(
        &mut self,
        shard_indices: &[usize],
        byte_count: usize,
        outcome: Outcome,
        responder: Responder<CommitResponse>,
        context: &mut Context,
    ) {
        self.commit_backlog
            .remove_request(shard_indices, byte_count);
        self.large_commits.end_commit(shard_indices, byte_count);
        match convert_outcome(outcome) {
            Ok(response) => responder.respond(&response, context),
            Err(refusal) => responder.refuse(refusal, context),
        }
    }
}
