//! Consecutive responses of a role in one buffer, which costs no allocation or reference count for each.

use crate::{Output, Viewable};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

const CAPACITY_BYTES: usize = 8 << 10;
/// A batch with less room takes no further response, so that it rarely grows.
const MIN_ROOM_BYTES: usize = 1280;
/// A longer response keeps its buffer, which the runtime can pass to another thread.
const MAX_RESPONSE_BYTES: usize = 32 << 10;
/// The token and the length.
const HEADER_BYTES: usize = 12;

/// The tokens and encoded results of successful requests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResponseBatch {
    buffer: Vec<u8>,
    count: usize,
}

impl ResponseBatch {
    /// Iterates over the responses in their order.
    #[inline]
    pub fn iter_responses(&self) -> impl Iterator<Item = (u64, &[u8])> + Clone {
        let mut input = &self.buffer[..];
        std::iter::from_fn(move || {
            Some((
                u64::split_view(&mut input)?,
                crate::ByteString::split_view(&mut input)?,
            ))
        })
    }
}

/// Appends the response `result` to a batch at the end of `outputs`. Returns false, without an effect,
/// unless it follows another response.
#[inline]
pub(crate) fn append_response(
    outputs: &mut Vec<Output>,
    token: u64,
    result: &(impl BorshSerialize + ?Sized),
) -> bool {
    match outputs.last() {
        Some(Output::Responses(batch)) if batch.buffer.len() + MIN_ROOM_BYTES <= CAPACITY_BYTES => {
        }
        Some(Output::Responses(_) | Output::Response { .. }) => {
            outputs.push(Output::Responses(ResponseBatch {
                buffer: Vec::with_capacity(CAPACITY_BYTES),
                count: 0,
            }));
        }
        _ => return false,
    }
    let Some(Output::Responses(ResponseBatch { buffer, count })) = outputs.last_mut() else {
        unreachable!("the last output is a batch");
    };
    let mut header = [0; HEADER_BYTES];
    header[..8].copy_from_slice(&token.to_le_bytes());
    buffer.extend_from_slice(&header);
    let start = buffer.len();
    crate::exposure::encode_into(result, buffer);
    let length = buffer.len() - start;
    if length <= MAX_RESPONSE_BYTES {
        buffer[start - 4..start].copy_from_slice(&(length as u32).to_le_bytes());
        *count += 1;
    } else {
        let earlier = buffer[..start - HEADER_BYTES].to_vec();
        let result = Ok(Bytes::from(std::mem::replace(buffer, earlier)).slice(start..));
        outputs.push(Output::Response { token, result });
    }
    true
}

impl Output {
    /// Returns the number of outputs that this one stands for: 1, or the responses of a batch.
    #[inline]
    pub fn count_items(&self) -> usize {
        match self {
            Self::Responses(batch) => batch.count,
            _ => 1,
        }
    }

    /// Iterates over this output, or over an [`Output::Response`] for each response of a batch.
    pub fn split_responses(self) -> impl Iterator<Item = Self> {
        let outputs = match self {
            Self::Responses(batch) => Vec::from_iter(batch.iter_responses().map(
                |(token, payload)| Self::Response {
                    token,
                    result: Ok(Bytes::copy_from_slice(payload)),
                },
            )),
            output => vec![output],
        };
        outputs.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn responses_of_any_length_keep_their_order_and_content() {
        let create_response = |token, length| Output::Response {
            token,
            result: Ok(encode(&vec![token as u8; length]).into()),
        };
        let lengths = [
            0,
            300,
            MAX_RESPONSE_BYTES,
            5,
            CAPACITY_BYTES,
            MAX_RESPONSE_BYTES - 4,
            MAX_RESPONSE_BYTES - 3,
            0,
        ];
        let mut outputs = Vec::new();
        assert!(!append_response(&mut outputs, 0, &0_u8) && outputs.is_empty());
        outputs.push(create_response(0, lengths[0]));
        for (token, &length) in (0..).zip(&lengths).skip(1) {
            assert!(append_response(
                &mut outputs,
                token,
                &vec![token as u8; length]
            ));
        }
        assert_eq!(
            outputs.iter().map(Output::count_items).sum::<usize>(),
            lengths.len()
        );
        let expected = (0..)
            .zip(lengths)
            .map(|(token, length)| create_response(token, length));
        assert!(
            outputs
                .into_iter()
                .flat_map(Output::split_responses)
                .eq(expected)
        );
    }
}
