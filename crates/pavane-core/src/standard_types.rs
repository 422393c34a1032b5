//! Replaces the standard types whose Borsh encoding omits a part of their value, and which therefore have no schema.
//!
//! Each replacement has the schema and the encoding that version 0.6.0 gave to its standard type, so it reads that data.

use crate::codec::create_error;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::net::{AddrParseError, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};
use std::{fmt, io, ops, str::FromStr};

/// The first two tags are those of Borsh's encoding of a `SocketAddr`.
const V4_TAG: u8 = 0;
const V6_TAG: u8 = 1;
/// An IPv6 address whose `flowinfo` or `scope_id` is not 0.
const SCOPED_V6_TAG: u8 = 2;

/// A `SocketAddr` that can be stored and sent, with the `flowinfo` and `scope_id` of an IPv6 address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SocketAddress(pub SocketAddr);

impl BorshSerialize for SocketAddress {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.0 {
            SocketAddr::V6(address) if address.flowinfo() != 0 || address.scope_id() != 0 => {
                let (flowinfo, scope_id) = (address.flowinfo(), address.scope_id());
                BorshSerialize::serialize(&(SCOPED_V6_TAG, address, flowinfo, scope_id), writer)
            }
            address => BorshSerialize::serialize(&address, writer),
        }
    }
}

impl BorshDeserialize for SocketAddress {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(match u8::deserialize_reader(reader)? {
            V4_TAG => SocketAddrV4::deserialize_reader(reader)?.into(),
            V6_TAG => SocketAddrV6::deserialize_reader(reader)?.into(),
            SCOPED_V6_TAG => {
                let (ip, port, flowinfo, scope_id) = BorshDeserialize::deserialize_reader(reader)?;
                SocketAddrV6::new(ip, port, flowinfo, scope_id).into()
            }
            tag => {
                return Err(create_error(format!(
                    "a socket address has tag {tag}, expected at most {SCOPED_V6_TAG}"
                )));
            }
        }))
    }
}

impl ops::Deref for SocketAddress {
    type Target = SocketAddr;

    fn deref(&self) -> &SocketAddr {
        &self.0
    }
}

impl From<SocketAddr> for SocketAddress {
    fn from(address: SocketAddr) -> Self {
        Self(address)
    }
}

impl FromStr for SocketAddress {
    type Err = AddrParseError;

    fn from_str(text: &str) -> Result<Self, AddrParseError> {
        text.parse().map(Self)
    }
}

impl fmt::Debug for SocketAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

impl fmt::Display for SocketAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}

/// The stored parts of a `SocketAddrV6`. For an address with a scope, use [`SocketAddress`].
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct UnscopedAddressV6 {
    /// The IP address.
    pub ip: Ipv6Addr,
    /// The port.
    pub port: u16,
}

impl fmt::Debug for UnscopedAddressV6 {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(&SocketAddrV6::new(self.ip, self.port, 0, 0), formatter)
    }
}

/// The stored parts of a `RangeInclusive`. It is no iterator: to iterate across steps, use a `Range`.
#[derive(
    Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct InclusiveBounds<T> {
    /// The least value.
    pub start: T,
    /// The greatest value.
    pub end: T,
}

impl<T: fmt::Debug> fmt::Debug for InclusiveBounds<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(&(&self.start..=&self.end), formatter)
    }
}

/// No type implements it. It gives the `Schema` of each replaced type an error of its own.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be stored or sent, because its encoding omits a part of its value",
    label = "a restart or a message would change this value",
    note = "a `RangeInclusive` loses whether it is exhausted: use a `Range`, or `pavane::InclusiveBounds`",
    note = "an IPv6 socket address loses its scope: use `pavane::SocketAddress` for `SocketAddr`, and `pavane::UnscopedAddressV6` for `SocketAddrV6`",
    note = "these types of Pavane read the stored data of the standard types"
)]
pub trait CompleteEncoding {}
