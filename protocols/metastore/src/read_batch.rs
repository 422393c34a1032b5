//! Single-key reads, batched by shard.
//!
//! The reads that reach a gateway together share one message to each shard, one frame and one
//! timeout. A read that its batch does not answer runs again by itself.

use crate::routing::compute_shard_index;
use crate::{ReadResponse, Shard};
use pavane::prelude::*;
use std::collections::BTreeMap;
use two_phase_commit::{Coordinator, Key, Reading};

const ANSWERED: Signal = Signal::new("read_batch.answered");

/// The number of keys in one batch.
const BATCH_LENGTH: usize = 64;

/// Identifies a queued read.
#[pavane::data]
#[derive(Copy)]
pub struct Ticket {
    batch_number: u64,
    index: u32,
}

/// Keys of one shard.
#[pavane::data]
pub struct ReadBatch {
    number: u64,
    pub shard: Member,
    pub keys: Vec<Key>,
}

/// One read after its batch has ended.
#[pavane::data]
pub struct BatchedRead {
    pub shard: Member,
    pub key: Key,
    pub reading: Option<Reading>,
}

impl BatchedRead {
    /// Holds once the reading may be revealed.
    pub fn is_covered(&self, coordinator: &Coordinator) -> Condition {
        match self
            .reading
            .as_ref()
            .map_or(0, |reading| reading.required_count)
        {
            0 => Condition::Ready,
            count => coordinator.subscriber.is_covered(self.shard, count),
        }
    }

    pub fn into_response(self) -> ReadResponse {
        ReadResponse {
            items: vec![
                self.reading
                    .expect("the batch answered the read")
                    .into_item(self.key),
            ],
        }
    }
}

#[pavane::data]
struct EndedBatch {
    batch: ReadBatch,
    /// Empty after a timeout.
    readings: Vec<Option<Reading>>,
    untaken_count: usize,
}

/// The batches of one gateway.
#[pavane::data]
#[derive(Default)]
pub struct ReadBatches {
    batch_count: u64,
    /// The batches that are not yet sent.
    queue: Vec<ReadBatch>,
    /// For each shard, the index of its last batch in `queue`.
    open_indices: Vec<Option<u32>>,
    /// By number.
    ended: BTreeMap<u64, EndedBatch>,
}

impl ReadBatches {
    pub(crate) fn queue_read(&mut self, key: Key, context: &Context) -> Ticket {
        if self.open_indices.is_empty() {
            self.open_indices
                .resize(context.count_members::<Shard>(), None);
        }
        let shard_index = compute_shard_index(&key, self.open_indices.len());
        let open_index = self.open_indices[shard_index]
            .filter(|&index| self.queue[index as usize].keys.len() < BATCH_LENGTH);
        let index = open_index.unwrap_or_else(|| {
            self.batch_count += 1;
            let shard = context.get_member_at::<Shard>(shard_index);
            self.queue.push(ReadBatch {
                number: self.batch_count,
                shard,
                keys: Vec::new(),
            });
            self.queue.len() as u32 - 1
        });
        self.open_indices[shard_index] = Some(index);
        let batch = &mut self.queue[index as usize];
        batch.keys.push(key);
        Ticket {
            batch_number: batch.number,
            index: batch.keys.len() as u32 - 1,
        }
    }

    pub(crate) fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Takes one queued batch. The caller must take all of them in the same step.
    pub(crate) fn take_batch(&mut self) -> ReadBatch {
        self.open_indices.clear();
        self.queue.pop().expect("a batch is queued")
    }

    pub(crate) fn end_batch(
        &mut self,
        batch: ReadBatch,
        readings: Vec<Option<Reading>>,
        context: &mut Context,
    ) {
        context.notify(ANSWERED.with(&batch.number));
        self.ended.insert(
            batch.number,
            EndedBatch {
                untaken_count: batch.keys.len(),
                batch,
                readings,
            },
        );
    }

    pub(crate) fn has_ended(&self, ticket: Ticket) -> Condition {
        // A batch is queued when a read first waits, and then no lookup is needed.
        let is_queued = self
            .queue
            .first()
            .is_some_and(|batch| batch.number <= ticket.batch_number);
        if !is_queued && self.ended.contains_key(&ticket.batch_number) {
            return Condition::Ready;
        }
        ANSWERED.with(&ticket.batch_number).until(false)
    }

    pub(crate) fn take_read(&mut self, ticket: Ticket) -> BatchedRead {
        let ended = self
            .ended
            .get_mut(&ticket.batch_number)
            .expect("the batch has ended");
        let read = BatchedRead {
            shard: ended.batch.shard,
            key: std::mem::take(&mut ended.batch.keys[ticket.index as usize]),
            reading: ended
                .readings
                .get_mut(ticket.index as usize)
                .and_then(Option::take),
        };
        ended.untaken_count -= 1;
        if ended.untaken_count == 0 {
            self.ended.remove(&ticket.batch_number);
        }
        read
    }
}
