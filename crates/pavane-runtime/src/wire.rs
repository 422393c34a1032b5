//! The binary protocol of peers and typed clients.
//!
//! The side that connects sends [`PREAMBLE`] and a [`Packet::Hello`]. After that both directions
//! carry packets: a little-endian `u32` length, a tag, Borsh-encoded fields and a payload. A batch
//! is the packets of one write.

mod calls;
mod version;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{Call, Header, Refusal, RefusalKind, Watermark, encode_into};

use crate::config::ClusterId;
use crate::network::Announcement;
pub(crate) use calls::{
    RESPONSE_HEADER_BYTES, encode_request_with, encode_response, split_request, split_response,
};
pub(crate) use version::MAGIC;
pub use version::WireVersions;

/// The first bytes of a connection that this build opens.
pub(crate) const PREAMBLE: [u8; 6] = WireVersions::SUPPORTED.encode_preamble();
/// The longest encoded request, and the longest HTTP body: 16 MiB.
pub const MAX_REQUEST_BYTES: usize = 16 << 20;
/// The longest payload of a message between nodes, or of a response: 256 MiB.
pub const MAX_PAYLOAD_BYTES: usize = 256 << 20;
/// The longest payload of a connection's first packet. It holds a placement in which every node changed.
pub(crate) const MAX_HANDSHAKE_BYTES: usize = 8 << 20;
/// Exceeds the fields of any packet, so that a limit on payloads gives one on packets.
pub(crate) const MAX_FIELD_BYTES: usize = 4096;
const LENGTH_BYTES: usize = 4;
/// The first wire version with [`Packet::Timeout`], [`Packet::Shed`] and [`Packet::Lateness`].
pub(crate) const TIMEOUT_VERSION: u8 = 8;

/// Returns the refusal for which [`Packet::Shed`] stands.
pub(crate) fn create_shed_refusal() -> Refusal {
    Refusal::new(
        RefusalKind::Overloaded,
        "the request cannot start within its timeout or its client's share",
    )
}

/// Returns what a `Hello` carries for the client `name`, which HTTP sends as text.
pub(crate) fn hash_client_name(name: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name)
}

/// Identifies an `on request` procedure and the version of its types.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProcedureId {
    pub(crate) name_hash: u32,
    pub(crate) fingerprint: u64,
}

impl ProcedureId {
    pub(crate) const fn new(name: &str, fingerprint: u64) -> Self {
        Self {
            name_hash: xxhash_rust::const_xxh3::xxh3_64(name.as_bytes()) as u32,
            fingerprint,
        }
    }

    /// Returns the id of the procedure whose parameters are `C`.
    pub fn of<C: Call>() -> Self {
        Self {
            fingerprint: C::get_fingerprint(),
            ..const { Self::new(C::NAME, 0) }
        }
    }
}

/// Begins the message with which a node refuses a typed request for a procedure that it lacks.
pub(crate) const UNKNOWN_PROCEDURE_TEXT: &str = "unknown procedure; ";

/// The indices of the two nodes of a peer connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerPair {
    pub source: u32,
    pub destination: u32,
}

/// The fields of a packet. A released variant keeps its index and its fields; see [`version`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Packet {
    /// Opens a connection. A client has no `peers`, and may omit `cluster_id`; its payload is the hash of its
    /// name, or empty. The payload of a peer is that of [`Self::Placement`].
    Hello {
        cluster_id: Option<u128>,
        peers: Option<PeerPair>,
    },
    /// Precedes all other output of the accepting side, except a `Rejection`.
    Welcome { version: u8 },
    /// Gives the reason for which the node closes the connection.
    Rejection(String),
    /// A client request. The payload is its parameters.
    Request { id: u64, procedure: ProcedureId },
    /// An `AdminRequest`. The payload, and that of the response, is JSON.
    Admin { id: u64 },
    /// The payload is the result of the request.
    Response { id: u64 },
    /// The request has no result.
    Refusal { id: u64, refusal: Refusal },
    /// A message between frames.
    Message(Header),
    /// Asks whether the receiver runs its group's replicated role.
    Probe,
    /// The sender runs its group's replicated role in `term`.
    Leader { term: u64 },
    /// The sender has stopped running its group's replicated role.
    NotLeader,
    /// When the sender takes the next batch of its group's replicated role.
    NextBatch(Announcement),
    /// The payload is the sender's placement and build, as JSON.
    Placement,
    /// Opens a connection for one `ControlRequest`. The payload, and that of the response, is JSON.
    Control { cluster_id: u128 },
    /// A message that was not delivered, because the sender does not run its group's replicated role.
    Returned(Header),
    /// The watermark of the following responses.
    Watermark(Watermark),
    /// The following messages are meant for the batch at this time of the receiver's clock.
    TargetBatch { time_us: u64 },
    /// Opens a connection between `peers` through the node with the index `relay`, which forwards all
    /// its bytes, including these, to `address`. The payload is that of [`Self::Placement`].
    TunnelHello {
        cluster_id: u128,
        peers: PeerPair,
        relay: u32,
        address: String,
        /// Whether it answers a tunnel of a moved replica.
        is_reply: bool,
    },
    /// Concerns the link between two peers.
    Link(LinkPacket),
    /// A `Message` within a group. The sender's stored data may name that many nodes.
    ReplicaMessage {
        header: Header,
        recorded_node_count: u32,
    },
    /// A `BackupRequest`, on the connection of a client with a node certificate.
    Backup { id: u64 },
    /// The shortage and the disk of the sender, a replica of the same group.
    Shortage(pavane_core::Shortage, pavane_core::StorageReport),
    /// The sender, a replica of the same group, has received a further part of a long packet.
    PartialDelivery,
    /// A drain has sealed the sender, a replica of the same group, for this time. With 0, that seal has ended.
    Seal { ttl_ms: u64 },
    /// The client wants no result of each following request later than this after its arrival. From version 8.
    Timeout { timeout_ms: u32 },
    /// A `Refusal` by admission, without its text. From version 8.
    Shed { id: u64 },
    /// The link to the sender, a replica of the same group, loses packets. From version 8.
    LinkLoss(LinkLoss),
    /// The delay with which the timers of the sender have repeatedly expired. From version 8.
    Lateness { lateness_ms: u32 },
    /// What the sender has recently sent to the receiver's replicated role. From version 8.
    TrafficShare(crate::network::TrafficShare),
}

impl Packet {
    /// Returns the version that the accepting side selected in this packet, its first.
    pub fn into_wire_version(self) -> Result<u8, WireError> {
        match self {
            Self::Welcome { version } => WireVersions::SUPPORTED.verify_version(version),
            Self::Rejection(reason) => Err(WireError::Rejected(reason)),
            _ => Err(WireError::Unexpected),
        }
    }
}

/// Parts of the TCP segments between two replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinkLoss {
    /// Those that the sender of this packet has retransmitted.
    pub outbound_permille: u16,
    /// The loss that the sender, which leads, attributes to the receiver.
    pub excess_permille: u16,
}

/// The packets with which peers detect a broken link, and find and release a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum LinkPacket {
    /// Asks for a `Pong`.
    Ping,
    /// Answers a `Ping` or a [`Packet::TunnelHello`].
    Pong,
    /// Asks whether the receiver reaches the node with this index.
    RelayQuery(u32),
    /// The node with this index has just answered the sender directly.
    RelayOffer(u32),
    /// The sender writes no further message to this tunnel.
    /// On a direct connection: the sender has left its silent tunnels to the receiver.
    EndTunnel,
    /// Answers `EndTunnel`, after the sender's last message.
    TunnelEnded,
}

/// Bytes that violate the protocol. The connection cannot be used afterwards.
#[derive(Debug, thiserror::Error)]
pub enum WireError {
    /// A length prefix exceeds the limit.
    #[error("packet length {length} exceeds the limit of {limit} bytes")]
    TooLong {
        /// The length that the prefix announced.
        length: usize,
        /// The longest payload that the receiver accepts.
        limit: usize,
    },
    /// The connection starts with these bytes, which are no preamble.
    #[error("unknown protocol {0:02x?}")]
    UnknownProtocol([u8; 4]),
    /// The ranges of the two sides are disjoint.
    // The `pavane` of every release recognizes "this node speaks wire version".
    #[error("this node speaks {supported}, and the other side {offered}; upgrade the older side")]
    NoCommonVersion {
        /// The range of the accepting node.
        supported: WireVersions,
        /// The range of the connecting side.
        offered: WireVersions,
    },
    /// The accepting node selected a version outside the offered range.
    #[error("the node selected wire version {version}, but was offered {offered}")]
    UnofferedVersion {
        /// The selected version.
        version: u8,
        /// The range of the connecting side.
        offered: WireVersions,
    },
    /// The fields of a packet do not decode.
    #[error("malformed packet: {0}")]
    Malformed(io::Error),
    /// A packet is not valid in this direction or at this time.
    #[error("unexpected packet type")]
    Unexpected,
    /// The node closed the connection for the given reason.
    #[error("the node rejected the connection: {0}")]
    Rejected(String),
    /// The peer's placement cannot be merged with this node's.
    #[error("{0}")]
    Placement(String),
}

/// Appends `packet`, whose payload `write_payload` appends, to `output`.
pub(crate) fn encode_packet_with(
    output: &mut Vec<u8>,
    packet: &Packet,
    write_payload: impl FnOnce(&mut Vec<u8>),
) {
    encode_packet_start(output, packet, 0, write_payload);
}

/// Like [`encode_packet_with`], for a payload whose last `remaining_bytes` the caller sends afterwards.
pub(crate) fn encode_packet_start(
    output: &mut Vec<u8>,
    packet: &Packet,
    remaining_bytes: usize,
    write_payload: impl FnOnce(&mut Vec<u8>),
) {
    output.extend_from_slice(&[0; LENGTH_BYTES]);
    let start = output.len();
    encode_into(packet, output);
    write_payload(output);
    // A saturated length is past every limit, so the receiver refuses it.
    let length = u32::try_from(output.len() - start + remaining_bytes).unwrap_or(u32::MAX);
    output[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
}

/// Appends `packet` and its `payload` to `output`.
pub(crate) fn encode_packet(output: &mut Vec<u8>, packet: &Packet, payload: &[u8]) {
    encode_packet_with(output, packet, |output| output.extend_from_slice(payload));
}

/// Appends the first bytes of a connection to `output`. A peer passes its encoded placement.
pub(crate) fn encode_handshake(
    output: &mut Vec<u8>,
    cluster_id: Option<ClusterId>,
    peers: Option<(PeerPair, &[u8])>,
) {
    let (peers, placement) = peers.unzip();
    output.extend_from_slice(&PREAMBLE);
    encode_packet(
        output,
        &Packet::Hello {
            cluster_id: cluster_id.map(|id| id.0),
            peers,
        },
        placement.unwrap_or_default(),
    );
}

/// Splits the first packet and its payload off `input`, or returns `None` if it is incomplete.
pub(crate) fn decode_packet<'a>(
    input: &mut &'a [u8],
    max_payload_bytes: usize,
) -> Result<Option<(Packet, &'a [u8])>, WireError> {
    let Some((&prefix, rest)) = input.split_first_chunk::<LENGTH_BYTES>() else {
        return Ok(None);
    };
    let length = u32::from_le_bytes(prefix) as usize;
    if length > max_payload_bytes + MAX_FIELD_BYTES {
        return Err(WireError::TooLong {
            length,
            limit: max_payload_bytes,
        });
    }
    let Some((mut body, rest)) = rest.split_at_checked(length) else {
        return Ok(None);
    };
    let packet = Packet::deserialize(&mut body).map_err(WireError::Malformed)?;
    *input = rest;
    Ok(Some((packet, body)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_packet() -> impl Strategy<Value = (Packet, Vec<u8>)> {
        let packet = prop_oneof![
            any::<(u64, u64)>().prop_map(|(id, fingerprint)| Packet::Request {
                id,
                procedure: ProcedureId::new("put", fingerprint)
            }),
            any::<String>().prop_map(Packet::Rejection),
            any::<u64>().prop_map(|term| Packet::Leader { term }),
            (0..1_u64 << 45, 1..3_u16, any::<Vec<u64>>()).prop_map(
                |(counter, protocol, indices)| {
                    let member = pavane_core::Member::from_node(1);
                    Packet::Message(Header {
                        sender: member,
                        receiver: member,
                        part: pavane_core::PartId(1),
                        frame: pavane_core::FrameId {
                            version: pavane_core::ClusterVersion {
                                protocol,
                                pavane: 1,
                            },
                            origin: member,
                            nonce: 1,
                            counter,
                            path: 0,
                        },
                        point: 0,
                        iteration: pavane_core::Iteration(indices.into()),
                        delivery: pavane_core::Delivery::Once,
                    })
                }
            ),
        ];
        (packet, any::<Vec<u8>>())
    }

    fn encode_packets(packets: &[(Packet, Vec<u8>)]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (packet, payload) in packets {
            encode_packet(&mut bytes, packet, payload);
        }
        bytes
    }

    proptest! {
        #[test]
        fn packets_survive_any_fragmentation(packets in prop::collection::vec(generate_packet(), 0..8), chunk_length in 1..200_usize) {
            let (mut buffer, mut decoded) = (Vec::new(), Vec::new());
            for chunk in encode_packets(&packets).chunks(chunk_length) {
                buffer.extend_from_slice(chunk);
                let mut input = &buffer[..];
                while let Some((packet, payload)) = decode_packet(&mut input, MAX_PAYLOAD_BYTES).unwrap() {
                    decoded.push((packet, payload.to_vec()));
                }
                buffer = input.to_vec();
            }
            prop_assert_eq!((decoded, buffer), (packets, Vec::new()));
        }

        /// Whatever decodes is the canonical encoding of its result, so nothing is misread.
        #[test]
        fn mutated_input_is_refused_or_canonical(packet in generate_packet(), mutations in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..6)) {
            let mut bytes = encode_packets(&[packet]);
            for (index, byte) in mutations {
                *index.get_mut(&mut bytes) = byte;
            }
            let mut input = &bytes[..];
            if let Ok(Some((packet, payload))) = decode_packet(&mut input, MAX_PAYLOAD_BYTES) {
                prop_assert_eq!(encode_packets(&[(packet, payload.to_vec())]), &bytes[..bytes.len() - input.len()]);
            }
        }
    }

    #[test]
    fn oversize_length_is_refused_before_the_body_arrives() {
        let result = decode_packet(&mut &[255; 4][..], MAX_REQUEST_BYTES);
        assert!(matches!(result, Err(WireError::TooLong { .. })));
    }
}
