//! The identity by which a role notices that a field of a custom `Durable` type holds another value.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io};

/// Shows that a [`Durable`](crate::Durable) value is its field's logged value plus its own pending changes.
///
/// A node gives it a new token whenever it takes those changes. A default or decoded value has no token, and a
/// clone has a valid one only until then. Its encoding is empty, and all identities are equal.
#[derive(Clone, Default)]
pub struct ValueIdentity {
    /// Unique within a role, or 0 for none.
    pub(crate) token: u64,
}

impl ValueIdentity {
    /// Marks the token of a field of a custom type, which each visit of that field renews.
    pub(crate) const CUSTOM_TOKEN_BIT: u64 = 1 << 63;
}

impl fmt::Debug for ValueIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("_")
    }
}

impl PartialEq for ValueIdentity {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for ValueIdentity {}

impl BorshSerialize for ValueIdentity {
    fn serialize<W: io::Write>(&self, _: &mut W) -> io::Result<()> {
        Ok(())
    }
}

impl BorshDeserialize for ValueIdentity {
    fn deserialize_reader<R: io::Read>(_: &mut R) -> io::Result<Self> {
        Ok(Self::default())
    }
}
