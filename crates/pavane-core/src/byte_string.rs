//! A byte string with inline storage, for short keys and values.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;
use std::hash::{Hash, Hasher};
use std::{borrow::Borrow, fmt, io, ops::Deref};

/// A malformed length can allocate at most this much beyond the input.
const DECODE_STEP_BYTES: usize = 64 << 10;

/// Bytes that need no allocation up to a length of 24.
///
/// In JSON it is a string, or an array of numbers if it is not UTF-8.
#[derive(Default)]
pub struct ByteString(SmallVec<[u8; 24]>);

impl ByteString {
    /// Replaces the contents with `bytes`, and keeps the allocation.
    #[inline]
    pub fn assign_bytes(&mut self, bytes: &[u8]) {
        self.0.clear();
        self.0.extend_from_slice(bytes);
    }
}

impl Clone for ByteString {
    #[inline]
    fn clone(&self) -> Self {
        // The derived implementation copies byte by byte.
        Self::from(&**self)
    }
}

impl Deref for ByteString {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Borrow<[u8]> for ByteString {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl PartialEq for ByteString {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for ByteString {}

impl PartialOrd for ByteString {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for ByteString {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        (**self).cmp(other)
    }
}

impl Hash for ByteString {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl From<&[u8]> for ByteString {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }
}

impl From<Vec<u8>> for ByteString {
    #[inline]
    fn from(bytes: Vec<u8>) -> Self {
        Self(SmallVec::from_vec(bytes))
    }
}

impl From<&str> for ByteString {
    fn from(text: &str) -> Self {
        text.as_bytes().into()
    }
}

impl From<String> for ByteString {
    fn from(text: String) -> Self {
        text.into_bytes().into()
    }
}

impl fmt::Display for ByteString {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&String::from_utf8_lossy(self))
    }
}

impl fmt::Debug for ByteString {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "\"{}\"", self.escape_ascii())
    }
}

impl BorshSerialize for ByteString {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&**self, writer)
    }
}

impl BorshDeserialize for ByteString {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)? as usize;
        let mut inline = [0; 24];
        if let Some(bytes) = inline.get_mut(..length) {
            reader.read_exact(bytes)?;
            return Ok(Self(SmallVec::from_buf_and_len(inline, length)));
        }
        read_bytes(reader, length).map(Self::from)
    }
}

fn read_bytes(reader: &mut impl io::Read, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length.min(DECODE_STEP_BYTES));
    while bytes.len() < length {
        let start = bytes.len();
        bytes.resize(length.min(start + DECODE_STEP_BYTES), 0);
        reader.read_exact(&mut bytes[start..])?;
    }
    Ok(bytes)
}

impl Serialize for ByteString {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(self) {
            Ok(text) => serializer.serialize_str(text),
            Err(_) => serializer.serialize_bytes(self),
        }
    }
}

impl<'de> Deserialize<'de> for ByteString {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Visitor)
    }
}

struct Visitor;

impl<'de> de::Visitor<'de> for Visitor {
    type Value = ByteString;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a string or an array of bytes")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<ByteString, E> {
        Ok(text.into())
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, sequence: A) -> Result<ByteString, A::Error> {
        <Vec<u8> as Deserialize>::deserialize(de::value::SeqAccessDeserializer::new(sequence))
            .map(Into::into)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_preserves_text_and_binary() {
        for (bytes, json) in [("kä".as_bytes(), "\"kä\""), (&[0xFF, 1], "[255,1]")] {
            let value = ByteString::from(bytes);
            assert_eq!(serde_json::to_string(&value).unwrap(), json);
            assert_eq!(serde_json::from_str::<ByteString>(json).unwrap(), value);
        }
    }

    #[test]
    fn borsh_preserves_every_length_class() {
        for length in [0, 24, 25, DECODE_STEP_BYTES * 2 + 1] {
            let value = ByteString::from((0..length).map(|index| index as u8).collect::<Vec<_>>());
            assert_eq!(
                borsh::from_slice::<ByteString>(&borsh::to_vec(&value).unwrap()).unwrap(),
                value
            );
        }
    }

    #[test]
    fn borsh_rejects_a_length_beyond_the_input() {
        assert!(borsh::from_slice::<ByteString>(&[0xFF, 0xFF, 0xFF, 0xFF, 1]).is_err());
    }
}
