//! The identity of one start of a member.

use crate::Member;
use borsh::{BorshDeserialize, BorshSerialize};
use std::fmt;

/// An odd factor, so that the product is a bijection. The products of 1, 2 and 3, which are the
/// checker's nonces and the first terms, fall and then rise in both byte orders.
const SCRAMBLING_FACTOR: u64 = 0x9E37_79B9_7F4A_7C9F;

/// Identifies one start of one member: a start of the node, or a term of a replicated role.
///
/// It has equality only, since a later start need not have a greater value. `Debug` prints none.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BootNonce {
    member: Member,
    bits: u64,
}

impl BootNonce {
    #[inline]
    pub(crate) fn new(member: Member, nonce: u64) -> Self {
        let bits = nonce.wrapping_mul(SCRAMBLING_FACTOR);
        Self { member, bits }
    }

    #[inline]
    pub(crate) fn get_member(self) -> Member {
        self.member
    }

    /// Returns a number that differs between the starts of one member, for stored formats that have
    /// 64 bits for it. The checker tries one order of these numbers, which is equal for all members.
    #[doc(hidden)]
    pub fn to_bits(self) -> u64 {
        self.bits
    }
}

impl fmt::Debug for BootNonce {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("BootNonce")
    }
}
