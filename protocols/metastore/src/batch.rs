//! A gateway's single-key reads and single-shard commits, batched by shard.
//!
//! The requests that reach a gateway together share one message to each shard, one frame there,
//! and their timeouts. A request holds a [`Ticket`] meanwhile. If its batch gives it no result, it
//! runs again by itself.

use crate::Shard;
use pavane::prelude::*;
use std::collections::VecDeque;
use two_phase_commit::{
    Action, Attempt, Batch, BatchReply, Commit, Coordinator, Item, Key, Outcome,
};

/// Its levels are the values of [`Stage`].
const ADVANCED: Signal = Signal::new("batch.advanced");

/// A batch takes no more operations once it has this many, or this many bytes of keys and values.
const MAX_OPERATION_COUNT: usize = 64;
const MAX_BYTES: usize = 256 << 10;

#[pavane::data]
#[derive(Copy, Default, PartialOrd, Ord)]
enum Stage {
    #[default]
    Unanswered,
    /// The shard has answered.
    Answered,
    /// All answers have their cuts, or a timeout has expired.
    Ended,
}

/// Identifies a batch until all of its requests have taken their results.
#[pavane::data]
#[derive(Copy)]
pub struct BatchId {
    pub shard_index: usize,
    number: u64,
}

impl BatchId {
    pub(crate) fn get_shard(self, context: &Context) -> Member {
        context.get_member_at::<Shard>(self.shard_index)
    }

    fn get_signal(self) -> Signal {
        ADVANCED.with(&(self.number << 24 ^ self.shard_index as u64))
    }
}

/// Identifies a read or a commit in a batch.
#[pavane::data]
#[derive(Copy)]
pub struct Ticket {
    pub id: BatchId,
    /// Whether the request has opened the batch, and must start it.
    pub is_first: bool,
    index: usize,
}

#[pavane::data]
#[derive(Default)]
struct Record {
    stage: Stage,
    /// The requests that have yet to take their results.
    ticket_count: usize,
    batch: Batch,
    /// Empty unless the shard has answered.
    reply: BatchReply,
}

/// The batches for one shard, by number.
#[pavane::data]
#[derive(Default)]
struct Queue {
    first_number: u64,
    records: VecDeque<Record>,
    /// The size of the last batch, if that takes more operations.
    open_bytes: Option<usize>,
}

impl Queue {
    fn get_last_number(&self) -> u64 {
        self.first_number + self.records.len() as u64 - 1
    }
}

/// The batches of one gateway.
#[pavane::data]
#[derive(Default)]
pub struct Batches {
    /// By shard index.
    queues: Vec<Queue>,
}

impl Batches {
    pub(crate) fn queue_read(&mut self, shard_index: usize, key: Key) -> Ticket {
        self.queue_operation(shard_index, key.len(), |batch| {
            batch.keys.push(key);
            batch.keys.len() - 1
        })
    }

    pub(crate) fn queue_commit(&mut self, shard_index: usize, commit: Commit) -> Ticket {
        self.queue_operation(shard_index, commit.count_bytes(), |batch| {
            batch.commits.push(commit);
            batch.commits.len() - 1
        })
    }

    /// Calls `add`, which returns the index of the operation, on an open batch.
    fn queue_operation(
        &mut self,
        shard_index: usize,
        byte_count: usize,
        add: impl FnOnce(&mut Batch) -> usize,
    ) -> Ticket {
        if shard_index >= self.queues.len() {
            self.queues.resize_with(shard_index + 1, Queue::default);
        }
        let queue = &mut self.queues[shard_index];
        let is_first = queue.open_bytes.is_none();
        if is_first {
            queue.records.push_back(Record::default());
        }
        let number = queue.get_last_number();
        let record = queue.records.back_mut().expect("a batch is open");
        record.ticket_count += 1;
        queue.open_bytes = Some(queue.open_bytes.unwrap_or(0) + byte_count)
            .filter(|&bytes| bytes < MAX_BYTES && record.ticket_count < MAX_OPERATION_COUNT);
        Ticket {
            id: BatchId {
                shard_index,
                number,
            },
            is_first,
            index: add(&mut record.batch),
        }
    }

    /// Makes later operations go to another batch.
    pub(crate) fn close_batch(&mut self, id: BatchId) {
        let queue = &mut self.queues[id.shard_index];
        if id.number == queue.get_last_number() {
            queue.open_bytes = None;
        }
    }

    fn get_record(&self, id: BatchId) -> &Record {
        let queue = &self.queues[id.shard_index];
        &queue.records[(id.number - queue.first_number) as usize]
    }

    fn get_record_mut(&mut self, id: BatchId) -> &mut Record {
        let queue = &mut self.queues[id.shard_index];
        &mut queue.records[(id.number - queue.first_number) as usize]
    }

    pub(crate) fn set_reply(&mut self, id: BatchId, reply: BatchReply, context: &mut Context) {
        self.get_record_mut(id).reply = reply;
        self.set_stage(id, Stage::Answered, context);
    }

    pub(crate) fn end_batch(&mut self, id: BatchId, context: &mut Context) {
        self.set_stage(id, Stage::Ended, context);
    }

    fn set_stage(&mut self, id: BatchId, stage: Stage, context: &mut Context) {
        self.get_record_mut(id).stage = stage;
        context.notify_level(id.get_signal(), stage as u64);
    }

    /// Holds once [`Self::take_item`] may be called. Most reads need no cut.
    pub(crate) fn is_read_done(&self, Ticket { id, index, .. }: Ticket) -> Condition {
        let record = self.get_record(id);
        let expected = match record.reply.readings.get(index) {
            Some(Some(reading)) if reading.required_count > 0 => Stage::Ended,
            _ => Stage::Answered,
        };
        id.get_signal()
            .until_level(record.stage as u64, expected as u64)
    }

    /// Holds once [`Self::take_outcome`] may be called.
    pub(crate) fn is_commit_done(&self, Ticket { id, .. }: Ticket) -> Condition {
        id.get_signal()
            .until_level(self.get_record(id).stage as u64, Stage::Ended as u64)
    }

    /// Returns the item of a read from `shard`, or else its key.
    pub(crate) fn take_item(
        &mut self,
        Ticket { id, index, .. }: Ticket,
        shard: Member,
        coordinator: &Coordinator,
    ) -> Result<Item, Key> {
        let Record { batch, reply, .. } = self.get_record_mut(id);
        let key = std::mem::take(&mut batch.keys[index]);
        let session = reply.session;
        let reading = reply.readings.get_mut(index).and_then(Option::take);
        self.release_ticket(id);
        let is_covered = |count| {
            coordinator
                .subscriber
                .is_covered(shard, session, count)
                .is_ready()
        };
        match reading {
            Some(reading) if is_covered(reading.required_count) => Ok(reading.into_item(key)),
            _ => Err(key),
        }
    }

    /// Returns the outcome of a commit on `shard`, or else its next attempt.
    pub(crate) fn take_outcome(
        &mut self,
        Ticket { id, index, .. }: Ticket,
        shard: Member,
        coordinator: &Coordinator,
    ) -> Result<Outcome, Box<Attempt>> {
        let Record { batch, reply, .. } = self.get_record_mut(id);
        let commit = std::mem::take(&mut batch.commits[index]);
        let session = reply.session;
        let receipt = reply.receipts.get(index).copied();
        self.release_ticket(id);
        let outcome = receipt
            .flatten()
            .and_then(|receipt| coordinator.find_outcome(shard, session, receipt));
        outcome.ok_or_else(|| {
            Box::new(match receipt {
                // It met a lock, which is no failure.
                Some(None) => Attempt::new(commit, Action::Apply),
                _ => Attempt::create_retry(commit),
            })
        })
    }

    fn release_ticket(&mut self, id: BatchId) {
        let record = self.get_record_mut(id);
        record.ticket_count -= 1;
        if record.ticket_count > 0 {
            return;
        }
        *record = Record::default();
        let queue = &mut self.queues[id.shard_index];
        while (queue
            .records
            .pop_front_if(|record| record.ticket_count == 0))
        .is_some()
        {
            queue.first_number += 1;
        }
        // The checker then cannot tell how the earlier requests were batched.
        if queue.records.is_empty() {
            queue.first_number = 0;
        }
    }
}

impl std::ops::Index<BatchId> for Batches {
    type Output = Batch;

    fn index(&self, id: BatchId) -> &Batch {
        &self.get_record(id).batch
    }
}
