//! The held locks of a shard, behind a counting filter. Every read and write looks for a holder,
//! and nearly always finds none.

use crate::locks::{Lock, PrepareSequenceNumber};
use pavane::borsh::{BorshDeserialize, BorshSerialize};
use sequencer::TransactionId;
use std::{collections::BTreeSet, fmt, io};

const MIN_BUCKET_COUNT: usize = 64;
/// The filter is rebuilt once it has fewer buckets than this for each claim, or 64 times as many.
const MIN_BUCKETS_PER_CLAIM: usize = 16;

/// A lock, the mark at the prepare of its holder, and that holder.
type HeldLock = (Lock, PrepareSequenceNumber, TransactionId);

#[derive(Clone, Default, Eq)]
pub(crate) struct Claims {
    claims: BTreeSet<HeldLock>,
    /// The number of claims in each bucket. A count that has reached its maximum stays there.
    counts: Vec<u8>,
    /// A bit for each bucket that has claims. Unlike `counts`, it stays in the cache.
    used_bits: Vec<u64>,
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    /// The result is out of range until the first claim.
    #[inline]
    fn find_bucket(&self, (hash, _): Lock) -> usize {
        hash as usize & self.counts.len().wrapping_sub(1)
    }

    fn count_claim(&mut self, lock: Lock) {
        let bucket = self.find_bucket(lock);
        self.counts[bucket] = self.counts[bucket].saturating_add(1);
        self.used_bits[bucket / 64] |= 1 << (bucket % 64);
    }

    pub fn insert_claim(&mut self, claim: HeldLock) {
        if !self.claims.insert(claim) {
            return;
        }
        let needed_count = (self.claims.len() * MIN_BUCKETS_PER_CLAIM).max(MIN_BUCKET_COUNT);
        if (needed_count..=64 * needed_count).contains(&self.counts.len()) {
            return self.count_claim(claim.0);
        }
        let bucket_count = (2 * needed_count).next_power_of_two();
        (self.counts, self.used_bits) = (vec![0; bucket_count], vec![0; bucket_count / 64]);
        let claims = std::mem::take(&mut self.claims);
        claims.iter().for_each(|claim| self.count_claim(claim.0));
        self.claims = claims;
    }

    pub fn remove_claim(&mut self, claim: HeldLock) {
        let bucket = self.find_bucket(claim.0);
        if self.claims.remove(&claim) && self.counts[bucket] < u8::MAX {
            self.counts[bucket] -= 1;
            self.used_bits[bucket / 64] &= !(u64::from(self.counts[bucket] == 0) << (bucket % 64));
        }
    }

    /// Iterates over the holders of `lock`, by their marks.
    pub fn iter_holders(
        &self,
        lock: Lock,
    ) -> impl Iterator<Item = (PrepareSequenceNumber, TransactionId)> {
        let bucket = self.find_bucket(lock);
        let claims = match (self.used_bits.get(bucket / 64)).map(|bits| bits >> (bucket % 64) & 1) {
            None | Some(0) => Default::default(),
            Some(_) => self.claims.range(
                (
                    lock,
                    PrepareSequenceNumber::default(),
                    TransactionId::default(),
                )..,
            ),
        };
        claims
            .take_while(move |claim| claim.0 == lock)
            .map(|claim| (claim.1, claim.2))
    }
}

impl PartialEq for Claims {
    fn eq(&self, other: &Self) -> bool {
        self.claims == other.claims
    }
}

impl fmt::Debug for Claims {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.claims.fmt(formatter)
    }
}

impl BorshSerialize for Claims {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.claims.serialize(writer)
    }
}

impl BorshDeserialize for Claims {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut claims = Self::default();
        for claim in Vec::deserialize_reader(reader)? {
            claims.insert_claim(claim);
        }
        Ok(claims)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removed_claim_leaves_the_filter() {
        let claim = (
            (7, crate::locks::Mode::Write),
            PrepareSequenceNumber::default(),
            TransactionId::default(),
        );
        let mut claims = Claims::default();
        claims.insert_claim(claim);
        claims.remove_claim(claim);
        assert_eq!(claims.counts, [0; 2 * MIN_BUCKET_COUNT]);
        assert_eq!(claims.used_bits, [0; 2]);
    }

    #[test]
    fn holders_are_found_while_the_filter_grows_saturates_and_shrinks() {
        let create_claim = |number: u64| {
            // The even numbers share one lock.
            let hash = (number % 2 * number).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            let id = TransactionId {
                number,
                ..TransactionId::default()
            };
            (
                (hash, crate::locks::Mode::Write),
                PrepareSequenceNumber::default(),
                id,
            )
        };
        let is_held = |claims: &Claims, number| {
            let (lock, _, id) = create_claim(number);
            claims.iter_holders(lock).any(|holder| holder.1 == id)
        };
        let mut claims = Claims::default();
        assert!(!is_held(&claims, 1));
        (0..1000).for_each(|number| claims.insert_claim(create_claim(number)));
        for number in 0..1000 {
            assert!(is_held(&claims, number));
            claims.remove_claim(create_claim(number));
            assert!(!is_held(&claims, number));
        }
        claims.insert_claim(create_claim(1));
        assert!(is_held(&claims, 1));
        assert_eq!(claims.counts.len(), 2 * MIN_BUCKET_COUNT);
    }
}
