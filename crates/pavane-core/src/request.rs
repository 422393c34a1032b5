//! Client requests: their types, their JSON form and their refusals.

mod float_range;
mod json_form;

use self::float_range::has_overflowed_float;
use self::json_form::format_json;
use crate::codec::{Codec, Data, create_error, decode, encode};
use crate::ignored_fields::find_ignored_field;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::{self, DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize};
use std::{collections::BTreeSet, fmt, io};

/// The parameters of an `on request` procedure. The compiler implements it.
pub trait Call: Data + Serialize + DeserializeOwned {
    /// The result of the procedure.
    type Response: Data + Serialize;
    /// The name of the procedure, without its protocol.
    const NAME: &'static str;

    /// Returns a hash of the protocol's name, the parameters and the result type. A client and a node must agree on it.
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
            parse_json_request: |json| Ok(encode(&parse_json::<C>(json)?)),
            format_json_response: |bytes| Ok(format_json(&decode::<C::Response>(bytes)?)?),
        }
    }
}

/// Parses `json`, and refuses unknown and repeated fields at any depth. Serde would ignore a
/// misspelled optional field of a parameter's type, and all but the last of a map's equal keys.
fn parse_json<T: BorshSerialize + Serialize + DeserializeOwned>(
    json: &[u8],
) -> serde_json::Result<T> {
    serde_json::from_slice::<UniqueKeys>(json)?;
    let mut unknown_path = None;
    let value =
        serde_ignored::deserialize(&mut serde_json::Deserializer::from_slice(json), |path| {
            unknown_path.get_or_insert_with(|| path.to_string());
        })?;
    if has_overflowed_float(json, &value)? {
        return Err(serde_json::Error::custom(
            "a number is outside the range of `f32`, the type of its field",
        ));
    }
    match unknown_path.or_else(|| find_ignored_field(json, &value)) {
        Some(path) => Err(serde_json::Error::custom(format!("unknown field `{path}`"))),
        None => Ok(value),
    }
}

/// Deserializes the fields beside the tag of a unit variant, of which there must be none.
#[doc(hidden)]
pub fn deserialize_no_fields<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct NoFields {}

    NoFields::deserialize(deserializer).map(drop)
}

/// Deserializes the only flattened field of a type from all its other fields, so that `T` sees and
/// refuses the unknown ones. Without any, an `Option` is `None`.
#[doc(hidden)]
pub fn deserialize_other_fields<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<T, D::Error> {
    let fields = serde_json::Map::deserialize(deserializer)?;
    let is_empty = fields.is_empty();
    let result =
        T::deserialize(serde_json::Value::Object(fields)).or_else(|error| match is_empty {
            true => T::deserialize(serde_json::Value::Null).or(Err(error)),
            false => Err(error),
        });
    result.map_err(D::Error::custom)
}

/// Serializes a field that is omitted if it is `None`, and whose `null` is therefore unambiguous.
#[doc(hidden)]
pub fn serialize_present_value<S: serde::Serializer>(
    value: &Option<impl Serialize>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match value {
        Some(value) => value.serialize(serializer),
        None => serializer.serialize_none(),
    }
}

/// The stack that decoding the parameters of a request may use. A node has up to 32 times as much,
/// for the code that later encodes, formats or drops the value.
const MAX_DECODING_STACK_BYTES: usize = 32 << 20;

/// An input that fails once its reader's stack is too deep. Each level of a recursive type reads a byte.
struct StackLimitedInput<'a> {
    bytes: &'a [u8],
    start_address: usize,
}

#[inline(always)]
fn get_stack_address() -> usize {
    let local = 0_u8;
    std::ptr::from_ref(std::hint::black_box(&local)).addr()
}

impl io::Read for StackLimitedInput<'_> {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.verify_depth()?;
        self.bytes.read(buffer)
    }

    #[inline]
    fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        self.verify_depth()?;
        self.bytes.read_exact(buffer)
    }
}

impl StackLimitedInput<'_> {
    #[inline]
    fn verify_depth(&self) -> io::Result<()> {
        match self.start_address.abs_diff(get_stack_address()) <= MAX_DECODING_STACK_BYTES {
            true => Ok(()),
            false => Err(create_error("a value is nested too deeply")),
        }
    }
}

/// Like [`decode`], for the parameters that a client has sent, which may be nested to any depth.
#[doc(hidden)]
pub fn decode_request<C: Call>(bytes: &[u8]) -> io::Result<C> {
    let mut input = StackLimitedInput {
        bytes,
        start_address: get_stack_address(),
    };
    let request = C::deserialize_reader(&mut input)?;
    decode::<()>(input.bytes).map(|()| request)
}

/// Any JSON value in which no object repeats a key.
struct UniqueKeys;

impl<'de> Deserialize<'de> for UniqueKeys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

macro_rules! accept_scalars {
    ($($method:ident($($scalar:ty)?))*) => {
        $(fn $method<E>(self $(, _: $scalar)?) -> Result<Self, E> {
            Ok(self)
        })*
    };
}

impl<'de> de::Visitor<'de> for UniqueKeys {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    accept_scalars!(visit_unit() visit_bool(bool) visit_i64(i64) visit_u64(u64) visit_f64(f64) visit_str(&str));

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut sequence: A) -> Result<Self, A::Error> {
        while sequence.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        let mut keys = BTreeSet::new();
        while let Some((key, Self)) = map.next_entry::<String, Self>()? {
            if let Some(key) = keys.replace(key) {
                return Err(A::Error::custom(format!("duplicate field `{key}`")));
            }
        }
        Ok(self)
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
    /// The memory or disk for stored data is exhausted. This attempt had no effect.
    Full,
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[derive(Debug, BorshSerialize, Serialize, Deserialize)]
    struct Options {
        limit: Option<u64>,
    }

    #[test]
    fn floats_keep_their_value() {
        let value: f64 = parse_json(b"449.49106478873813").unwrap();
        assert_eq!(format_json(&value).unwrap(), b"449.49106478873813");
        assert!(parse_json::<f32>(b"1e39").is_err());
    }

    #[test]
    fn a_buffered_number_must_fit_its_float() {
        #[derive(Debug, BorshSerialize, Serialize, Deserialize)]
        #[serde(tag = "op")]
        enum Operation {
            Scale {
                #[serde(default = "get_infinity")]
                narrow: f32,
                wide: Option<f64>,
            },
        }

        fn get_infinity() -> f32 {
            f32::INFINITY
        }

        let parse = |fields: &str, integer: u128| {
            let json = format!(r#"[{{"op": "Scale", {fields}}}, {integer}]"#);
            parse_json::<(Operation, u128)>(json.as_bytes())
        };
        for fields in [r#""narrow": 1e39"#, r#""narrow": -1e39, "wide": 1e300"#] {
            for integer in [0, 1 << 100] {
                let error = parse(fields, integer).unwrap_err().to_string();
                assert!(error.contains("range of `f32`"), "{error}");
            }
        }
        for fields in [r#""narrow": 3.4028235e38, "wide": 1e39"#, r#""wide": 1e39"#] {
            parse(fields, 0).unwrap();
        }
        parse(r#""wide": 1"#, 1 << 100).unwrap();
    }

    #[test]
    fn only_an_absent_value_is_null() {
        let json = format_json(&(None::<f64>, (), Some([()]), Some(1.5)));
        assert_eq!(json.unwrap(), b"[null,null,[null],1.5]");
        for result in [
            format_json(&[f64::INFINITY]),
            format_json(&BTreeMap::from([(1, Some(f32::NEG_INFINITY))])),
            format_json(&Ok::<_, u8>(Some(None::<u8>))),
            format_json(&(None..Some(()))),
        ] {
            assert!(result.unwrap_err().to_string().contains("null"));
        }
    }

    #[test]
    fn nested_fields_must_be_known_and_unique() {
        let parse = |json: &str| parse_json::<BTreeMap<String, Vec<Options>>>(json.as_bytes());
        assert_eq!(
            parse(r#"{"a": [{"limit": 3}, {}]}"#).unwrap()["a"][0].limit,
            Some(3)
        );
        for (json, expected) in [
            (r#"{"a": [{"limt": 3}]}"#, "unknown field `a.0.limt`"),
            (r#"{"a": [], "a": []}"#, "duplicate field `a`"),
            (r#"{"a": []} {}"#, "trailing characters"),
        ] {
            let error = parse(json).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
