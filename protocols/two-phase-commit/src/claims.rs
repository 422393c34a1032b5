//! The held locks of a shard, behind a counting filter. Every read and write looks for a holder,
//! and nearly always finds none.

use crate::locks::{Lock, PrepareSequenceNumber};
use pavane::borsh::{BorshDeserialize, BorshSerialize};
use sequencer::TransactionId;
use std::{collections::BTreeSet, fmt, io};

/// A group with 100,000 commits a second holds about 1,000 locks.
const BUCKET_COUNT: usize = 8192;

/// A lock, the mark at the prepare of its holder, and that holder.
type HeldLock = (Lock, PrepareSequenceNumber, TransactionId);

#[derive(Clone, Default, Eq)]
pub(crate) struct Claims {
    claims: BTreeSet<HeldLock>,
    /// The number of claims in each bucket. Empty until the first claim.
    counts: Vec<u32>,
}

fn find_bucket((hash, _): Lock) -> usize {
    hash as usize % BUCKET_COUNT
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    pub fn insert_claim(&mut self, claim: HeldLock) {
        self.counts.resize(BUCKET_COUNT, 0);
        self.counts[find_bucket(claim.0)] += u32::from(self.claims.insert(claim));
    }

    pub fn remove_claim(&mut self, claim: HeldLock) {
        if self.claims.remove(&claim) {
            self.counts[find_bucket(claim.0)] -= 1;
        }
    }

    /// Iterates over the holders of `lock`, by their marks.
    pub fn iter_holders(
        &self,
        lock: Lock,
    ) -> impl Iterator<Item = (PrepareSequenceNumber, TransactionId)> {
        let claims = match self.counts.get(find_bucket(lock)) {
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
        assert_eq!(claims.counts, [0; BUCKET_COUNT]);
    }
}
