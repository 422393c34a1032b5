//! The negotiation of a connection's wire version.
//!
//! The side that connects offers a range in its preamble. The other side answers with the newest common version in
//! `Packet::Welcome`, or with `Packet::Rejection`. The first side need not wait for that, given these rules:
//!
//! - The encoding of a packet never changes, and its tag is never reused. A version adds or retires packets.
//! - Until the `Welcome`, a side sends only packets that every version of its range has.
//! - Afterwards, both send only the packets of the connection's version.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::WireError;

/// The first bytes of a connection. No HTTP request or TLS record starts with the first of them.
pub(crate) const MAGIC: [u8; 4] = [0xF0, b'P', b'V', b'N'];
/// The preamble of an earlier version has one version byte instead of two.
const FIRST_NEGOTIATED_VERSION: u8 = 6;

/// An inclusive range of wire versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireVersions {
    /// The oldest version.
    pub min: u8,
    /// The newest version.
    pub max: u8,
}

impl WireVersions {
    /// The versions that this build speaks.
    pub const SUPPORTED: Self = Self { min: 7, max: 8 };

    /// Returns the newest version that both this range and `offered` contain.
    pub(crate) fn select_version(self, offered: Self) -> Result<u8, WireError> {
        let version = self.max.min(offered.max);
        if version < self.min.max(offered.min) {
            let supported = self;
            return Err(WireError::NoCommonVersion { supported, offered });
        }
        Ok(version)
    }

    /// Returns the `version` of a `Welcome`, if this range contains it.
    pub(crate) fn verify_version(self, version: u8) -> Result<u8, WireError> {
        if !(self.min..=self.max).contains(&version) {
            let offered = self;
            return Err(WireError::UnofferedVersion { version, offered });
        }
        Ok(version)
    }

    pub(crate) const fn encode_preamble(self) -> [u8; 6] {
        [MAGIC[0], MAGIC[1], MAGIC[2], MAGIC[3], self.min, self.max]
    }

    /// Splits the preamble off `input`, or returns `None` if it is incomplete.
    pub(crate) fn decode_preamble(input: &mut &[u8]) -> Result<Option<Self>, WireError> {
        let (min, max, rest) = match input.split_first_chunk() {
            Some((&magic, _)) if magic != MAGIC => return Err(WireError::UnknownProtocol(magic)),
            Some((_, [min, rest @ ..])) if *min < FIRST_NEGOTIATED_VERSION => (*min, *min, rest),
            Some((_, [min, max, rest @ ..])) => (*min, *max, rest),
            _ => return Ok(None),
        };
        *input = rest;
        Ok(Some(Self { min, max }))
    }
}

impl fmt::Display for WireVersions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "wire version {}", self.min),
            false => write!(formatter, "wire versions {} to {}", self.min, self.max),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Packet;

    #[test]
    fn selected_version_is_the_newest_that_both_sides_accept() {
        let list_ranges =
            || (5..10).flat_map(|min| (5..10).map(move |max| WireVersions { min, max }));
        for (own, offered) in
            list_ranges().flat_map(|own| list_ranges().map(move |other| (own, other)))
        {
            let expected = (5..10).rfind(|&version| {
                own.verify_version(version).is_ok() && offered.verify_version(version).is_ok()
            });
            assert_eq!(own.select_version(offered).ok(), expected);
        }
    }

    #[test]
    fn incomplete_preamble_is_not_consumed() {
        let versions = WireVersions { min: 6, max: 9 };
        let preamble = versions.encode_preamble();
        for length in 0..=preamble.len() {
            let mut input = &preamble[..length];
            let decoded = WireVersions::decode_preamble(&mut input).unwrap();
            assert_eq!(decoded, (length == preamble.len()).then_some(versions));
            assert_eq!(input.len(), length % preamble.len());
        }
    }

    #[test]
    fn answers_to_a_preamble_keep_the_encoding_that_other_releases_read() {
        assert_eq!(pavane_core::encode(&Packet::Welcome { version: 7 }), [1, 7]);
        let rejection = Packet::Rejection("x".to_owned());
        assert_eq!(pavane_core::encode(&rejection), [2, 1, 0, 0, 0, b'x']);
    }
}
