//! The client protocol without I/O, for programs that run their own event loops.
//!
//! Get a connection from [`ClientConfig::connect_channel`](super::ClientConfig::connect_channel)
//! or [`ClientConfig::connect_stream`](super::ClientConfig::connect_stream), or start your own
//! with [`encode_hello`]. Requests may follow at once. Responses arrive in any order.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Duration;

use pavane_core::{Call, Refusal, Watermark, encode_into};

use crate::config::ClusterId;
use crate::wire::{
    MAX_PAYLOAD_BYTES, PREAMBLE, Packet, ProcedureId, TIMEOUT_VERSION, WireError,
    create_shed_refusal, decode_packet, encode_packet, hash_client_name, split_response,
};

/// The payload of a client's `Hello`. The connections with one value have one share of an overloaded node.
static CLIENT_IDENTITY: LazyLock<u64> =
    LazyLock::new(|| match std::env::var_os("PAVANE_CLIENT_NAME") {
        Some(name) if !name.is_empty() => hash_client_name(name.as_encoded_bytes().trim_ascii()),
        _ => RandomState::new().hash_one(()),
    });

/// The significant bits of a timeout in milliseconds. Similar timeouts then need no further packet.
const TIMEOUT_BIT_COUNT: u32 = 4;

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
    encode_packet(output, &hello, &CLIENT_IDENTITY.to_le_bytes());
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
    crate::wire::encode_request_with(output, id, ProcedureId::of::<C>(), write_parameters);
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
    let mut session = Session {
        watermark: *watermark,
        ..Session::default()
    };
    let result = session.decode_response(input);
    *watermark = session.watermark;
    result
}

/// What the packets of one connection have established.
#[derive(Clone, Copy, Debug, Default)]
pub struct Session {
    /// That of the last response.
    pub watermark: Watermark,
    /// The length of the node's recurring stalls, as from steal or throttling. It is 0 for a healthy one.
    pub lateness_ms: u32,
    /// It is 0 until the node has answered the handshake.
    pub(super) wire_version: u8,
    timeout_ms: Option<u32>,
}

impl Session {
    /// Appends what gives the following requests `timeout`, rounded up by at most an eighth. The node refuses
    /// one as `overloaded` instead of starting it too late, but never ends one that has started.
    ///
    /// It has no effect until [`Self::decode_response`] has seen the node's answer to the handshake.
    #[inline]
    pub fn set_timeout(&mut self, output: &mut Vec<u8>, timeout: Duration) {
        let timeout_ms = u32::try_from(timeout.as_millis()).unwrap_or(u32::MAX);
        let timeout_ms =
            timeout_ms | u32::MAX.unbounded_shr(timeout_ms.leading_zeros() + TIMEOUT_BIT_COUNT);
        if self.wire_version >= TIMEOUT_VERSION && self.timeout_ms.unwrap_or(u32::MAX) != timeout_ms
        {
            self.timeout_ms = Some(timeout_ms);
            encode_packet(output, &Packet::Timeout { timeout_ms }, &[]);
        }
    }

    /// Like [`decode_response`], and records the packets before that response.
    #[inline]
    pub fn decode_response<'a>(
        &mut self,
        input: &mut &'a [u8],
    ) -> Result<Option<Response<'a>>, WireError> {
        match split_response(input) {
            Some((id, payload)) => Ok(Some(Response {
                id,
                result: Ok(payload),
            })),
            None => self.decode_packets(input),
        }
    }

    fn decode_packets<'a>(
        &mut self,
        input: &mut &'a [u8],
    ) -> Result<Option<Response<'a>>, WireError> {
        while let Some((packet, payload)) = decode_packet(input, MAX_PAYLOAD_BYTES)? {
            let (id, result) = match packet {
                Packet::Response { id } => (id, Ok(payload)),
                Packet::Refusal { id, refusal } => (id, Err(refusal)),
                Packet::Shed { id } => (id, Err(create_shed_refusal())),
                Packet::Watermark(watermark) => {
                    self.watermark = watermark;
                    continue;
                }
                Packet::Lateness { lateness_ms } => {
                    self.lateness_ms = lateness_ms;
                    continue;
                }
                packet => {
                    self.wire_version = packet.into_wire_version()?;
                    continue;
                }
            };
            return Ok(Some(Response { id, result }));
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_is_sent_when_it_changes_and_only_to_a_node_that_knows_it() {
        for (version, expected) in [(7, vec![]), (8, vec![1023, 5, u32::MAX])] {
            let (mut session, mut output) = (Session::default(), Vec::new());
            encode_packet(&mut output, &Packet::Welcome { version }, &[]);
            assert_eq!(session.decode_response(&mut &output[..]).unwrap(), None);
            output.clear();
            for timeout_ms in [u64::MAX, 1000, 990, 5, u64::MAX] {
                session.set_timeout(&mut output, Duration::from_millis(timeout_ms));
            }
            let mut input = &output[..];
            let packets = std::iter::from_fn(|| decode_packet(&mut input, 0).unwrap());
            let expected = (expected.into_iter()).map(|timeout_ms| Packet::Timeout { timeout_ms });
            assert!(packets.map(|(packet, _)| packet).eq(expected));
        }
    }
}
