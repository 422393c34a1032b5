//! What a node exchanges with other nodes, clients and its host application.

use crate::codec::{Data, decode};
use crate::{FrameId, Lineage, Member, PartId, Refusal, RoleId};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use smallvec::SmallVec;
use std::{borrow::Cow, io, ops::Deref};

/// The indices of the loops that enclose a program point, outermost first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Iteration(pub SmallVec<[u64; 2]>);

impl Deref for Iteration {
    type Target = [u64];

    fn deref(&self) -> &[u64] {
        &self.0
    }
}

impl BorshSerialize for Iteration {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        u8::try_from(self.len())
            .map_err(io::Error::other)?
            .serialize(writer)?;
        self.iter().try_for_each(|index| index.serialize(writer))
    }
}

impl BorshDeserialize for Iteration {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut indices = SmallVec::new();
        for _ in 0..u8::deserialize_reader(reader)? {
            indices.push(u64::deserialize_reader(reader)?);
        }
        Ok(Self(indices))
    }
}

/// The position of a durable message among those from one role to one member and procedure part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SequenceNumber {
    /// The outermost role of the sender.
    pub role: RoleId,
    /// The boot nonce or term under which the message was first sent.
    pub nonce: u64,
    /// The number of earlier messages under `nonce`.
    pub index: u64,
    /// Every message below this index has been acknowledged.
    pub floor: u64,
}

/// The role of a message in retransmission.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Delivery {
    /// The message is sent once. The transport may lose it, and must not duplicate it.
    Once,
    /// The message is retransmitted until it is acknowledged. Only the checker, which does not
    /// collect frames, and version 0.1.0 send it without a lineage.
    Sequenced(Box<SequenceNumber>),
    /// The message acknowledges a sequenced one, and has no payload.
    Acknowledgement(Box<SequenceNumber>),
    /// Like `Sequenced`, with the lineage of the sending frame.
    SequencedWithLineage(Box<(SequenceNumber, Lineage)>),
    /// The receiver has stored a sequenced message, but its mailbox is too long. The sending frame
    /// pauses until a retransmission is acknowledged. The message has no payload.
    Deferral(Box<SequenceNumber>),
    /// A loop that skips the receiving frame still runs. The message has no payload, and its iteration is the
    /// number of names that have passed it on.
    Keepalive,
}

/// Everything in a message except its payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The sending node, or its group if the sending role is replicated.
    pub sender: Member,
    /// The receiving node, or a group whose leader is to receive the message.
    pub receiver: Member,
    /// The receiving part.
    pub part: PartId,
    /// The receiving frame.
    pub frame: FrameId,
    /// An index into the receiving part's `points`.
    pub point: u16,
    /// The loop indices at the point.
    pub iteration: Iteration,
    /// Whether the message is retransmitted.
    pub delivery: Delivery,
}

/// A message between two frames.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Message {
    /// The address.
    pub header: Header,
    /// The encoded value. The messages of one multicast share it.
    pub payload: Bytes,
}

/// A value published to monitors and to the host application.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Event {
    /// The name of the value's Rust type.
    pub type_name: Cow<'static, str>,
    /// The encoded value.
    pub payload: Bytes,
}

impl Event {
    /// Returns the value if it has the type `T`.
    pub fn decode_as<T: Data>(&self) -> Option<T> {
        let has_type = self.type_name == std::any::type_name::<T>();
        has_type.then(|| decode(&self.payload).expect("an event decodes as its own type"))
    }
}

/// An effect of a node that is safe to perform: the writes that it depends on are synced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Output {
    /// A message, possibly to this node.
    Message(Message),
    /// The answer to a client request. Each request gets one, unless the node crashes.
    Response {
        /// The value that was passed to `Node::handle_request`.
        token: u64,
        /// The encoded result of the procedure.
        result: Result<Bytes, Refusal>,
    },
    /// An event.
    Event(Event),
    /// The watermark of the following responses. A checked node has none.
    Watermark(crate::Watermark),
    /// Several successful responses of [`Responder`](crate::Responder)s. A checked node has none.
    Responses(crate::ResponseBatch),
}
