//! Exactly-once delivery of durable messages: sequence numbers, retransmission and deduplication.

use super::flow::Windows;
use super::retransmission::Retransmission;
use crate::codec::create_error;
use crate::settings::Settings;
use crate::{
    Delivery, Durable, Header, Lineage, Message, Output, PartId, PartInfo, RoleId, SequenceNumber,
    Table, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

/// The encoded peer, part and nonce of a channel. Members have no order of their own.
pub(crate) type ChannelKey = Vec<u8>;

/// The channel and index of a sent message.
pub(crate) type MessageKey = (ChannelKey, u64);

/// The indices that were delivered on one channel.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Delivered {
    /// Every index below this one.
    floor: u64,
    /// Only version 0.4.0 and earlier ones stored indices here.
    above_floor: BTreeSet<u64>,
}

#[derive(Default)]
pub(crate) struct Channels {
    unacknowledged: Table<MessageKey, Message>,
    delivered: Table<ChannelKey, Delivered>,
    /// The delivered indices above the floor of their channel. With a row each, they are logged once.
    delivered_indices: Table<(ChannelKey, u64), ()>,
    /// Volatile: each start uses new channels, so an old disk cannot repeat a sequence number.
    pub next_indices: BTreeMap<ChannelKey, u64>,
    pub next_retransmission: Option<Duration>,
    pub retransmission: Retransmission,
    pub windows: Windows,
}

impl Channels {
    #[inline(always)]
    pub fn visit_durable(&mut self, visit: &mut impl FnMut(&'static str, &mut dyn Durable)) {
        visit("Node.unacknowledged", &mut self.unacknowledged);
        visit("Node.delivered", &mut self.delivered);
        visit("Node.delivered.indices", &mut self.delivered_indices);
    }

    pub fn clear_volatile_state(&mut self) {
        self.next_indices.clear();
        self.next_retransmission = None;
        self.retransmission = Retransmission::default();
        self.windows = Windows::default();
    }

    pub fn has_unacknowledged(&self) -> bool {
        !self.unacknowledged.is_empty()
    }

    pub fn has_unacknowledged_changes(&self) -> bool {
        self.unacknowledged.has_changes()
    }

    /// Counts the unacknowledged messages other than stragglers.
    pub fn count_unacknowledged(&self) -> usize {
        self.unacknowledged.len() - self.windows.count_stragglers()
    }

    /// Lists the receiving parts of the unacknowledged messages.
    pub fn list_addressed_parts(&self) -> BTreeSet<PartId> {
        let ids = self
            .unacknowledged
            .values()
            .map(|message| message.header.part);
        ids.filter(|&id| id != PartId::NONE).collect()
    }

    /// Fails if an unacknowledged message is of a procedure that `program` lacks or has in another version.
    /// Its receiver would refuse it for ever, although no frame of its instance may be left.
    pub fn verify_versions(&self, program: &crate::RoleProgram) -> io::Result<()> {
        let parts = &Vec::from_iter(program.list_all_parts());
        let headers = self.unacknowledged.values().map(|message| &message.header);
        let addresses = (headers.filter(|header| header.part != PartId::NONE))
            .map(|header| (header.part, header.frame.version));
        for (id, version) in std::collections::BTreeSet::from_iter(addresses) {
            // The sending and the receiving part differ only in their index, the last byte.
            let has_version = |part: &&PartInfo| {
                part.accepts_id(PartId(id.0 & !0xFF | part.id.0 & 0xFF), version)
            };
            if parts.iter().any(has_version) {
                continue;
            }
            let suggestion = crate::schema::suggest_part_id(parts, id);
            let procedure = match parts.iter().find(|part| part.id.has_same_procedure(id)) {
                Some(part) => format!(
                    "procedure `{}`, since this build has another version of it",
                    part.procedure.name
                ),
                None => "a procedure that this build lacks".to_owned(),
            };
            return Err(create_error(format!(
                "cannot deliver a stored message of {procedure}; start the previous build on all nodes, and stop it once none has `has_durable_work` in its status{suggestion}"
            )));
        }
        Ok(())
    }

    /// Lists the unacknowledged messages that their receiver may not have stored.
    pub fn list_in_flight(&self) -> impl Iterator<Item = &Message> {
        self.select_in_flight(..).map(|(_, message)| message)
    }

    /// Like [`Self::list_in_flight`], for those among `keys`.
    pub fn select_in_flight(
        &self,
        keys: impl std::ops::RangeBounds<MessageKey>,
    ) -> impl Iterator<Item = (&MessageKey, &Message)> {
        let entries = self.unacknowledged.range(keys);
        entries.filter(|(key, _)| !self.windows.is_deferred(key))
    }

    /// Numbers `message`, and keeps it until it is acknowledged.
    pub fn add_message(
        &mut self,
        message: &mut Message,
        role: RoleId,
        nonce: u64,
        lineage: Option<Lineage>,
    ) -> MessageKey {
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
            (channel.clone(), index),
            Message {
                header: message.header.clone(),
                payload,
            },
        );
        (channel, index)
    }

    /// Returns whether a paused frame may continue.
    pub fn handle_acknowledgement(
        &mut self,
        header: &Header,
        number: &SequenceNumber,
        settings: &Settings,
    ) -> bool {
        let key = get_acknowledged_key(header, number);
        self.unacknowledged.remove(&key);
        for copy in self.windows.take_other_copies(&key, header) {
            if let Some(message) = self.unacknowledged.get(&copy) {
                (self.windows).add_straggler(copy, message, settings.straggler_bytes);
            }
        }
        (self.windows).remove_message(&key, settings.unacknowledged_limit)
    }

    /// Counts the stored messages to groups as stragglers, so that `straggler_bytes` holds across restarts.
    pub fn restore_stragglers(&mut self, settings: &Settings) {
        for (key, message) in self.unacknowledged.iter() {
            if message.header.frame.is_shared() {
                (self.windows).add_straggler(key.clone(), message, settings.straggler_bytes);
            }
        }
    }

    pub fn handle_deferral(&mut self, header: &Header, number: &SequenceNumber) {
        let key = get_acknowledged_key(header, number);
        if self.unacknowledged.contains_key(&key) {
            self.windows.defer_message(key);
        }
    }

    /// Repeats a bounded part of the unacknowledged messages.
    pub fn retransmit_messages(&mut self, outputs: &mut Vec<Output>) {
        self.retransmission
            .repeat_messages(&self.unacknowledged, outputs);
    }

    pub fn is_duplicate(&self, header: &Header, number: &SequenceNumber) -> bool {
        let key = (get_incoming_key(header, number), number.index);
        let is_listed = |row: &Delivered| key.1 < row.floor || row.above_floor.contains(&key.1);
        self.delivered.get(&key.0).is_some_and(is_listed)
            || self.delivered_indices.contains_key(&key)
    }

    pub fn record_delivery(&mut self, header: &Header, number: &SequenceNumber) {
        let channel = get_incoming_key(header, number);
        let previous = self.delivered.get(&channel).cloned().unwrap_or_default();
        let indices = &mut self.delivered_indices;
        for &index in &previous.above_floor {
            indices.insert((channel.clone(), index), ());
        }
        let mut floor = previous.floor.max(number.floor);
        if number.index == floor {
            floor += 1;
        } else {
            indices.insert((channel.clone(), number.index), ());
        }
        let mut key = (channel, 0);
        while let Some(((channel, index), ())) = indices.range(&key..).next()
            && *channel == key.0
            && *index <= floor
        {
            (floor, key.1) = (floor.max(index + 1), *index);
            indices.remove(&key);
        }
        if floor != previous.floor || !previous.above_floor.is_empty() {
            let above_floor = BTreeSet::new();
            (self.delivered).insert(key.0, Delivered { floor, above_floor });
        }
    }
}

fn get_incoming_key(header: &Header, number: &SequenceNumber) -> ChannelKey {
    encode(&(header.sender, number.role, header.part, number.nonce))
}

fn get_acknowledged_key(header: &Header, number: &SequenceNumber) -> MessageKey {
    let channel = encode(&(header.sender, header.part, number.nonce));
    (channel, number.index)
}

/// Returns the acknowledgement or deferral of the message with `header`.
pub(crate) fn create_answer(header: &Header, delivery: Delivery) -> Output {
    let header = Header {
        sender: header.receiver,
        receiver: header.sender,
        delivery,
        ..header.clone()
    };
    Output::Message(Message {
        header,
        payload: Bytes::new(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FrameId, Member};

    #[test]
    #[should_panic(expected = "each start of the sender has left a row")]
    fn rows_of_earlier_starts_are_dropped() {
        const START_COUNT: usize = 1000;

        let (mut channels, member) = (Channels::default(), Member::from_node(0));
        let header = Header {
            sender: member,
            receiver: member,
            frame: FrameId::create_root(member, 0, 0, PartId::NONE, true),
            part: PartId::NONE,
            point: 0,
            iteration: Default::default(),
            delivery: Delivery::Once,
        };
        for nonce in 0..START_COUNT as u64 {
            let number = SequenceNumber {
                role: RoleId(0),
                nonce,
                index: 0,
                floor: 0,
            };
            channels.record_delivery(&header, &number);
        }
        assert!(
            channels.delivered.len() < START_COUNT,
            "each start of the sender has left a row"
        );
    }
}
