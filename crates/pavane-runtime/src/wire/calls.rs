//! [`Packet::Request`](super::Packet::Request) and [`Packet::Response`](super::Packet::Response), whose
//! fields have fixed offsets. These functions take a fifth of the instructions of the general ones.

use pavane_core::Viewable;

use super::{LENGTH_BYTES, MAX_FIELD_BYTES, MAX_PAYLOAD_BYTES, MAX_REQUEST_BYTES, ProcedureId};

const REQUEST_TAG: u8 = 3;
const RESPONSE_TAG: u8 = 5;
/// The length, the tag and the id.
pub(crate) const RESPONSE_HEADER_BYTES: usize = 13;
/// Those, and the procedure.
const REQUEST_HEADER_BYTES: usize = 25;

#[inline]
fn create_header<const LENGTH: usize>(tag: u8, id: u64) -> [u8; LENGTH] {
    let mut header = [0; LENGTH];
    header[LENGTH_BYTES] = tag;
    header[LENGTH_BYTES + 1..RESPONSE_HEADER_BYTES].copy_from_slice(&id.to_le_bytes());
    header
}

/// Returns the id, the rest of the packet and the rest of `input`, if it starts with a complete packet with `tag`.
#[inline]
fn split_packet(
    mut input: &[u8],
    tag: u8,
    max_payload_bytes: usize,
) -> Option<(u64, &[u8], &[u8])> {
    let length = u32::split_view(&mut input)? as usize;
    let mut body = input.split_off(..length)?;
    let has_tag =
        length <= max_payload_bytes + MAX_FIELD_BYTES && u8::split_view(&mut body)? == tag;
    has_tag.then_some((u64::split_view(&mut body)?, body, input))
}

/// Appends a request, whose parameters `write_parameters` appends.
#[inline]
pub(crate) fn encode_request_with(
    output: &mut Vec<u8>,
    id: u64,
    procedure: ProcedureId,
    write_parameters: impl FnOnce(&mut Vec<u8>),
) {
    let (start, mut header) = (
        output.len(),
        create_header::<REQUEST_HEADER_BYTES>(REQUEST_TAG, id),
    );
    let (name_hash, fingerprint) = header[RESPONSE_HEADER_BYTES..].split_at_mut(size_of::<u32>());
    name_hash.copy_from_slice(&procedure.name_hash.to_le_bytes());
    fingerprint.copy_from_slice(&procedure.fingerprint.to_le_bytes());
    output.extend_from_slice(&header);
    write_parameters(output);
    let length = u32::try_from(output.len() - start - LENGTH_BYTES).unwrap_or(u32::MAX);
    output[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Appends a response with a `payload` of at most [`MAX_PAYLOAD_BYTES`].
#[inline]
pub(crate) fn encode_response(output: &mut Vec<u8>, id: u64, payload: &[u8]) {
    let mut header = create_header::<RESPONSE_HEADER_BYTES>(RESPONSE_TAG, id);
    let length = (RESPONSE_HEADER_BYTES - LENGTH_BYTES + payload.len()) as u32;
    header[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    output.extend_from_slice(&header);
    output.extend_from_slice(payload);
}

/// Splits a complete request off `input`. Any other input stays, for [`decode_packet`](super::decode_packet).
#[inline]
pub(crate) fn split_request<'a>(input: &mut &'a [u8]) -> Option<(u64, ProcedureId, &'a [u8])> {
    let (id, mut body, rest) = split_packet(input, REQUEST_TAG, MAX_REQUEST_BYTES)?;
    let procedure = ProcedureId {
        name_hash: u32::split_view(&mut body)?,
        fingerprint: u64::split_view(&mut body)?,
    };
    *input = rest;
    Some((id, procedure, body))
}

/// Like [`split_request`], for a response.
#[inline]
pub(crate) fn split_response<'a>(input: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (id, payload, rest) = split_packet(input, RESPONSE_TAG, MAX_PAYLOAD_BYTES)?;
    *input = rest;
    Some((id, payload))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Packet, encode_packet};

    #[test]
    fn packets_have_the_general_encoding_and_only_complete_ones_are_split() {
        let (id, procedure) = (
            0x0102_0304_0506_0708,
            ProcedureId::new("put", 0x1112_1314_1516_1718),
        );
        let [mut request, mut response, mut expected] = [(); 3].map(|()| vec![9]);
        encode_request_with(&mut request, id, procedure, |output| output.extend(b"abc"));
        encode_packet(&mut expected, &Packet::Request { id, procedure }, b"abc");
        assert_eq!(request, expected);
        expected.truncate(1);
        encode_response(&mut response, id, b"abc");
        encode_packet(&mut expected, &Packet::Response { id }, b"abc");
        assert_eq!(response, expected);

        let (request, response) = (&request[1..], &response[1..]);
        let mut input = &[request, response].concat()[..];
        assert_eq!(split_response(&mut input), None);
        assert_eq!(
            split_request(&mut input),
            Some((id, procedure, &b"abc"[..]))
        );
        assert_eq!(split_request(&mut input), None);
        assert_eq!(split_response(&mut input), Some((id, &b"abc"[..])));
        assert!(input.is_empty());
        assert!((0..request.len()).all(|length| split_request(&mut &request[..length]).is_none()));
        assert!(
            (0..response.len()).all(|length| split_response(&mut &response[..length]).is_none())
        );
    }
}
