//! A key hash in JSON: 16 hexadecimal digits, since many parsers round a number above 2^53.

use serde::{Deserialize, Deserializer, Serializer, de::Error};

/// Parses exactly 16 digits, so that a prefix is not taken for a small hash.
pub fn parse_hash(text: &str) -> Result<u64, String> {
    let is_valid = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    (u64::from_str_radix(text, 16).ok().filter(|_| is_valid))
        .ok_or_else(|| format!("the hash {text:?} is invalid; expected 16 hexadecimal digits"))
}

/// For `#[serde(with)]`.
pub fn serialize<S: Serializer>(hash: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&format_args!("{hash:016x}"))
}

/// For `#[serde(with)]`.
pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<u64, D::Error> {
    parse_hash(&String::deserialize(deserializer)?).map_err(D::Error::custom)
}
