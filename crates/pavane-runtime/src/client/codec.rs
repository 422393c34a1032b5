//! The client protocol without I/O, for programs that run their own event loops.
//!
//! Get a connection from [`ClientConfig::connect_channel`](super::ClientConfig::connect_channel)
//! or [`ClientConfig::connect_stream`](super::ClientConfig::connect_stream), or start your own
//! with [`encode_hello`]. Requests may follow at once. Responses arrive in any order.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use pavane_core::{Call, Refusal, Watermark, encode_into};

use crate::config::ClusterId;
use crate::wire::{
    MAX_PAYLOAD_BYTES, PREAMBLE, Packet, ProcedureId, WireError, decode_packet, encode_packet,
    encode_packet_with,
};

/// The payload of a client's `Hello`: a random number by which admission groups the connections of
/// this process.
static PROCESS_ID: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));

/// The answer to one request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response<'a> {
    /// The id that was passed to [`encode_request`].
    pub id: u64,
    /// The Borsh encoding of the request's [`Call::Response`], or the refusal.
    pub result: Result<&'a [u8], Refusal>,
}

/// Appends the first bytes of a connection. A node of a cluster other than `cluster_id` rejects it.
pub fn encode_hello(output: &mut Vec<u8>, cluster_id: Option<ClusterId>) {
    let hello = Packet::Hello {
        cluster_id: cluster_id.map(|id| id.0),
        peers: None,
    };
    output.extend_from_slice(&PREAMBLE);
    encode_packet(output, &hello, &PROCESS_ID.to_le_bytes());
}

/// Appends `request`. Its response carries `id`, which the node does not interpret.
pub fn encode_request<C: Call>(output: &mut Vec<u8>, id: u64, request: &C) {
    encode_request_with::<C>(output, id, |output| encode_into(request, output));
}

/// Like [`encode_request`], but `write_parameters` appends the Borsh encoding of a `C`, so that
/// the caller need not build one.
pub fn encode_request_with<C: Call>(
    output: &mut Vec<u8>,
    id: u64,
    write_parameters: impl FnOnce(&mut Vec<u8>),
) {
    encode_packet_with(
        output,
        &Packet::Request {
            id,
            procedure: ProcedureId::of::<C>(),
        },
        write_parameters,
    );
}

/// Splits the first response off `input`, or returns `None` if it is incomplete. In both cases
/// `input` is left at the first byte that must be kept.
pub fn decode_response<'a>(input: &mut &'a [u8]) -> Result<Option<Response<'a>>, WireError> {
    decode_response_with_watermark(input, &mut Watermark::default())
}

/// Like [`decode_response`], but keeps `watermark` at the last one that the connection has received.
pub fn decode_response_with_watermark<'a>(
    input: &mut &'a [u8],
    watermark: &mut Watermark,
) -> Result<Option<Response<'a>>, WireError> {
    while let Some((packet, payload)) = decode_packet(input, MAX_PAYLOAD_BYTES)? {
        match packet {
            Packet::Response { id } => {
                return Ok(Some(Response {
                    id,
                    result: Ok(payload),
                }));
            }
            Packet::Refusal { id, refusal } => {
                return Ok(Some(Response {
                    id,
                    result: Err(refusal),
                }));
            }
            Packet::Watermark(received) => *watermark = received,
            packet => _ = packet.into_wire_version()?,
        }
    }
    Ok(None)
}
