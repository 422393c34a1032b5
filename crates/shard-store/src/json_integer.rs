//! The JSON form of a `u64` that may exceed what a double represents exactly, for `#[serde(with)]`.
//!
//! JavaScript and jq round larger numbers, so those are written as decimal strings. Both forms are read.

use serde::{Deserializer, Serializer, de};
use std::fmt;

const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

/// Writes `value` as a number below 2^53, and otherwise as a string.
pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    match *value {
        ..=MAX_SAFE_INTEGER => serializer.serialize_u64(*value),
        _ => serializer.collect_str(value),
    }
}

/// Reads a number or a decimal string.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    deserializer.deserialize_any(Visitor)
}

struct Visitor;

impl de::Visitor<'_> for Visitor {
    type Value = u64;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an integer from 0 to 2^64 - 1, as a number or a decimal string")
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<u64, E> {
        Ok(value)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        (text.parse()).map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}
