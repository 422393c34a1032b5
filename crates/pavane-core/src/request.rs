//! Client requests: their types, their JSON form and their refusals.

use crate::codec::{Codec, Data, decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io;

/// The parameters of an `on request` procedure. The compiler implements it.
pub trait Call: Data + Serialize + DeserializeOwned {
    /// The result of the procedure.
    type Response: Data + Serialize;
    /// The name of the procedure, without its protocol.
    const NAME: &'static str;

    /// Returns a hash of the parameter and result types. A client and a node must agree on it.
    fn get_fingerprint() -> u64;
}

/// A type-erased [`Call`].
#[derive(Clone, Copy, Debug)]
pub struct RequestInfo {
    /// [`Call::NAME`].
    pub name: &'static str,
    /// [`Call::get_fingerprint`].
    pub get_fingerprint: fn() -> u64,
    /// The codec of the parameters.
    pub request_codec: Codec,
    /// The codec of the result.
    pub response_codec: Codec,
    /// Converts parameters from JSON to their encoding.
    pub parse_json_request: fn(&[u8]) -> serde_json::Result<Vec<u8>>,
    /// Converts an encoded result to JSON.
    pub format_json_response: fn(&[u8]) -> io::Result<Vec<u8>>,
}

impl RequestInfo {
    /// Returns the description of `C`.
    pub const fn of<C: Call>() -> Self {
        Self {
            name: C::NAME,
            get_fingerprint: C::get_fingerprint,
            request_codec: Codec::of::<C>(),
            response_codec: Codec::of::<C::Response>(),
            parse_json_request: |json| Ok(encode(&serde_json::from_slice::<C>(json)?)),
            format_json_response: |bytes| Ok(serde_json::to_vec(&decode::<C::Response>(bytes)?)?),
        }
    }
}

/// The class of a [`Refusal`].
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum RefusalKind {
    /// The request is malformed or past a limit. It had no effect.
    Invalid,
    /// The request refers to data that is no longer retained. It had no effect.
    Expired,
    /// A queue is full. This attempt had no effect.
    Overloaded,
    /// This node cannot serve the request now. This attempt had no effect.
    Unavailable,
    /// The request may or may not take effect.
    Unknown,
}

/// The answer to a request that has no result.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[error("{message}")]
pub struct Refusal {
    /// The class, which tells a client whether to retry.
    pub kind: RefusalKind,
    /// The cause.
    pub message: String,
}

impl Refusal {
    /// Creates a refusal.
    pub fn new(kind: RefusalKind, message: impl Into<String>) -> Self {
        Self {
            kind,
            message: message.into(),
        }
    }
}
