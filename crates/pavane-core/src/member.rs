//! Opaque member ids and their renaming inside encoded state.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io};

use crate::exposure::expose_id;

/// Precedes every encoded member. It is invalid UTF-8, so no string contains it.
const MAGIC: [u8; 5] = [0xF9, 0xC1, 0xFE, 0xA7, 0xFB];
const ENCODED_LENGTH: usize = 8;
const GROUP_BIT: u32 = 1 << 23;

/// One member of a role: a node, or a whole group if the role is replicated.
///
/// A member has equality only. It has no order and no hash, so a protocol cannot distinguish the
/// members of a family, and the checker may permute them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Member(u32);

/// Conversions for the runtime and the checker. Protocols that use them break symmetry.
#[doc(hidden)]
impl Member {
    pub fn from_node(node_index: usize) -> Self {
        assert!(
            node_index < GROUP_BIT as usize,
            "node_index {node_index} is too large"
        );
        Self(node_index as u32)
    }

    pub fn from_group(group_index: usize) -> Self {
        Self(Self::from_node(group_index).0 | GROUP_BIT)
    }

    pub fn get_node_index(self) -> Option<usize> {
        (self.0 & GROUP_BIT == 0).then_some(self.0 as usize)
    }

    pub fn get_group_index(self) -> Option<usize> {
        (self.0 & GROUP_BIT != 0).then_some((self.0 ^ GROUP_BIT) as usize)
    }

    pub fn to_bits(self) -> u32 {
        self.0
    }

    pub fn from_bits(bits: u32) -> Self {
        Self(bits & (GROUP_BIT * 2 - 1))
    }
}

impl Member {
    #[inline]
    fn to_bytes(self) -> [u8; ENCODED_LENGTH] {
        let [_, high, middle, low] = self.0.to_be_bytes();
        let [a, b, c, d, e] = MAGIC;
        [a, b, c, d, e, high, middle, low]
    }

    #[inline]
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let &[high, middle, low] = bytes.strip_prefix(&MAGIC)?.first_chunk()?;
        Some(Self(u32::from_be_bytes([0, high, middle, low])))
    }
}

impl fmt::Debug for Member {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        expose_id(*self);
        match self.get_group_index() {
            Some(index) => write!(formatter, "group#{index}"),
            None => write!(formatter, "node#{}", self.0),
        }
    }
}

impl BorshSerialize for Member {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        expose_id(*self);
        writer.write_all(&self.to_bytes())
    }
}

impl BorshDeserialize for Member {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = <[u8; ENCODED_LENGTH]>::deserialize_reader(reader)?;
        Self::from_bytes(&bytes).ok_or_else(|| crate::codec::create_error("invalid member id"))
    }
}

/// Lists the byte offset and value of every member inside encoded `bytes`, at any nesting depth.
pub fn find_members(bytes: &[u8]) -> impl Iterator<Item = (usize, Member)> {
    let candidates = bytes.iter().enumerate().filter(|pair| *pair.1 == MAGIC[0]);
    candidates.filter_map(|(offset, _)| Some((offset, Member::from_bytes(&bytes[offset..])?)))
}

/// Replaces every member inside encoded `bytes`. The result decodes, but is canonical only after
/// it has been decoded and encoded again, which sorts its sets and maps.
pub fn rename_members(bytes: &mut [u8], mut rename: impl FnMut(Member) -> Member) {
    let mut start = 0;
    loop {
        let Some((offset, member)) = find_members(&bytes[start..]).next() else {
            return;
        };
        start += offset + ENCODED_LENGTH;
        bytes[start - ENCODED_LENGTH..start].copy_from_slice(&rename(member).to_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemberMap, decode, encode};

    #[test]
    fn renaming_reaches_nested_payloads_and_decoding_sorts_again() {
        let [first, second] = [0, 1].map(Member::from_node);
        let create_state = |left, right| {
            let map = MemberMap::from_iter([(left, b'a'), (right, b'b')]);
            (map, encode(&(right, Member::from_group(0))))
        };
        let mut bytes = encode(&create_state(first, second));
        assert_eq!(find_members(&bytes).count(), 4);
        rename_members(&mut bytes, |member| {
            member
                .get_node_index()
                .map_or(member, |index| Member::from_node(1 - index))
        });
        let renamed: (MemberMap<u8>, Vec<u8>) = decode(&bytes).unwrap();
        assert_eq!(encode(&renamed), encode(&create_state(second, first)));
    }
}
