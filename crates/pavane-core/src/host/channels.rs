//! Exactly-once delivery of durable messages: sequence numbers, retransmission and deduplication.

use crate::{
    Delivery, Durable, Header, Lineage, Message, Output, RoleId, SequenceNumber, Table, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The number of unacknowledged messages per channel that one retransmission repeats.
const RETRANSMIT_COUNT: usize = 256;

/// The encoded peer, part and nonce of a channel. Members have no order of their own.
type ChannelKey = Vec<u8>;

/// The indices that were delivered on one channel.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Delivered {
    /// Every index below this one.
    floor: u64,
    above_floor: BTreeSet<u64>,
}

#[derive(Default)]
pub(super) struct Channels {
    unacknowledged: Table<(ChannelKey, u64), Message>,
    delivered: Table<ChannelKey, Delivered>,
    /// Volatile: each start uses new channels, so an old disk cannot repeat a sequence number.
    pub next_indices: BTreeMap<ChannelKey, u64>,
    pub next_retransmission: Option<Duration>,
}

impl Channels {
    pub fn visit_durable(&mut self, visit: &mut dyn FnMut(&'static str, &mut dyn Durable)) {
        visit("Node.unacknowledged", &mut self.unacknowledged);
        visit("Node.delivered", &mut self.delivered);
    }

    pub fn clear_volatile_state(&mut self) {
        self.next_indices.clear();
        self.next_retransmission = None;
    }

    pub fn has_unacknowledged(&self) -> bool {
        !self.unacknowledged.is_empty()
    }

    pub fn list_unacknowledged(&self) -> impl Iterator<Item = &Message> {
        self.unacknowledged.values()
    }

    /// Numbers `message`, and keeps it until it is acknowledged.
    pub fn add_message(
        &mut self,
        message: &mut Message,
        role: RoleId,
        nonce: u64,
        lineage: Option<Lineage>,
    ) {
        let channel = encode(&(message.header.receiver, message.header.part, nonce));
        let next_index = self.next_indices.entry(channel.clone()).or_default();
        let index = std::mem::replace(next_index, *next_index + 1);
        let oldest = self
            .unacknowledged
            .range((channel.clone(), 0)..(channel.clone(), index))
            .next();
        let floor = oldest.map_or(index, |entry| entry.0.1);
        let number = SequenceNumber {
            role,
            nonce,
            index,
            floor,
        };
        message.header.delivery = match lineage {
            Some(lineage) => Delivery::SequencedWithLineage(Box::new((number, lineage))),
            None => Delivery::Sequenced(Box::new(number)),
        };
        // A copy, because the payload would keep its whole arena alive.
        let payload = Bytes::copy_from_slice(&message.payload);
        self.unacknowledged.insert(
            (channel, index),
            Message {
                header: message.header.clone(),
                payload,
            },
        );
    }

    pub fn handle_acknowledgement(&mut self, header: &Header, number: &SequenceNumber) {
        self.unacknowledged.remove(&(
            encode(&(header.sender, header.part, number.nonce)),
            number.index,
        ));
    }

    pub fn retransmit_messages(&self, outputs: &mut Vec<Output>) {
        let mut current = None;
        let mut count = 0;
        for ((channel, _), message) in self.unacknowledged.iter() {
            count = if current.replace(channel) == Some(channel) {
                count + 1
            } else {
                1
            };
            if count <= RETRANSMIT_COUNT {
                outputs.push(Output::Message(message.clone()));
            }
        }
    }

    pub fn is_duplicate(&self, header: &Header, number: &SequenceNumber) -> bool {
        let delivered = self.delivered.get(&get_incoming_key(header, number));
        delivered.is_some_and(|delivered| {
            number.index < delivered.floor || delivered.above_floor.contains(&number.index)
        })
    }

    pub fn record_delivery(&mut self, header: &Header, number: &SequenceNumber) {
        let channel = get_incoming_key(header, number);
        let mut delivered = self.delivered.get(&channel).cloned().unwrap_or_default();
        delivered.above_floor.insert(number.index);
        delivered.floor = delivered.floor.max(number.floor);
        delivered.above_floor = delivered.above_floor.split_off(&delivered.floor);
        while delivered.above_floor.remove(&delivered.floor) {
            delivered.floor += 1;
        }
        self.delivered.insert(channel, delivered);
    }
}

fn get_incoming_key(header: &Header, number: &SequenceNumber) -> ChannelKey {
    encode(&(header.sender, number.role, header.part, number.nonce))
}

pub(super) fn create_acknowledgement(header: &Header, number: &SequenceNumber) -> Output {
    let header = Header {
        sender: header.receiver,
        receiver: header.sender,
        delivery: Delivery::Acknowledgement(Box::new(*number)),
        ..header.clone()
    };
    Output::Message(Message {
        header,
        payload: Bytes::new(),
    })
}
