//! Selects the unacknowledged messages that one retransmission repeats.

use super::channels::{ChannelKey, MessageKey};
use crate::{Message, Output};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

/// The messages, and the payload bytes, after which a batch ends.
const BATCH_COUNT: usize = 256;
const BATCH_BYTES: usize = 4 << 20;

/// The same for a retransmission, which then starts no further channel.
const TOTAL_COUNT: usize = 16 << 10;
const TOTAL_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Retransmission {
    /// The first channel that the last retransmission did not reach.
    next_channel: ChannelKey,
    /// By channel, the index at which its next rotating batch starts.
    next_indices: BTreeMap<ChannelKey, u64>,
    burst_count: u64,
}

struct Burst<'a> {
    messages: &'a BTreeMap<MessageKey, Message>,
    selected: Vec<Output>,
    byte_count: usize,
}

impl Burst<'_> {
    /// Adds the batch of `channel` from the index `start`. Returns the index of the next message, if any.
    fn add_batch(&mut self, channel: &ChannelKey, start: u64) -> Option<u64> {
        let (count_limit, byte_limit) = (
            self.selected.len() + BATCH_COUNT,
            self.byte_count + BATCH_BYTES,
        );
        for (key, message) in
            (self.messages).range((channel.clone(), start)..(channel.clone(), u64::MAX))
        {
            if self.selected.len() >= count_limit || self.byte_count >= byte_limit {
                return Some(key.1);
            }
            self.byte_count += message.payload.len();
            self.selected.push(Output::Message(message.clone()));
        }
        None
    }
}

impl Retransmission {
    /// Repeats the oldest batch of each channel, and its other batches in rotation, because
    /// deferred messages of other instances may fill the oldest one for ever.
    pub fn repeat_messages(
        &mut self,
        messages: &BTreeMap<MessageKey, Message>,
        outputs: &mut Vec<Output>,
    ) {
        let mut burst = Burst {
            messages,
            selected: Vec::new(),
            byte_count: 0,
        };
        let mut start = (std::mem::take(&mut self.next_channel), 0);
        while let Some(((channel, _), _)) = messages.range(start..).next() {
            if burst.selected.len() >= TOTAL_COUNT || burst.byte_count >= TOTAL_BYTES {
                self.next_channel = channel.clone();
                break;
            }
            let rotating_index = self.next_indices.remove(channel).unwrap_or(0);
            if let Some(index) = burst.add_batch(channel, 0)
                && let Some(index) = burst.add_batch(channel, index.max(rotating_index))
            {
                self.next_indices.insert(channel.clone(), index);
            }
            start = (channel.clone(), u64::MAX);
        }
        outputs.append(&mut burst.selected);
    }

    /// Starts each burst but the first at a pseudorandom message. A full connection drops the end of a burst,
    /// which would otherwise always have the same messages.
    pub fn rotate_burst(&mut self, burst: &mut [Output]) {
        self.burst_count += 1;
        if self.burst_count > 1 && !burst.is_empty() {
            burst.rotate_left(xxh3_64(&self.burst_count.to_le_bytes()) as usize % burst.len());
        }
    }
}
