//! The held locks of a shard, by lock and by holder. Every read and write looks for a holder, and nearly
//! always finds none.
//!
//! No result depends on the order of the hash tables.

use crate::locks::{Lock, PrepareSequenceNumber, Rank};
use hashbrown::{HashTable, hash_table::Entry};
use pavane::PrefetchBatch;
use pavane::borsh::{BorshDeserialize, BorshSerialize};
use sequencer::TransactionId;
use smallvec::SmallVec;
use std::{collections::BTreeSet, fmt, io};

/// Tables that have had more locks are freed when their last holder ends.
const MAX_IDLE_CAPACITY: usize = 1 << 12;

/// The mark at the prepare of a holder, and its id.
type Claim = (PrepareSequenceNumber, TransactionId);

/// A prepared part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Holder {
    pub id: TransactionId,
    pub mark: PrepareSequenceNumber,
    pub rank: Rank,
    pub weight: usize,
    /// It may name a lock several times.
    pub locks: SmallVec<[Lock; 3]>,
}

#[derive(Clone)]
struct HeldLock {
    lock: Lock,
    first_claim: Claim,
    later_claims: BTreeSet<Claim>,
}

#[derive(Clone, Default)]
pub(crate) struct Claims {
    locks: HashTable<HeldLock>,
    holders: HashTable<Holder>,
    /// The most locks so far. It decides only when the tables are freed.
    peak_lock_count: usize,
}

#[inline]
fn hash_lock((hash, mode): Lock) -> u64 {
    hash.rotate_left(mode as u32 * 21)
}

#[inline]
fn hash_id(id: TransactionId) -> u64 {
    (id.request_hash ^ id.number).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

impl Claims {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    #[inline]
    pub fn find_holder(&self, id: TransactionId) -> Option<&Holder> {
        self.holders.find(hash_id(id), |holder| holder.id == id)
    }

    /// Starts to load what the removal of the holders `ids` touches.
    pub fn prefetch_holders(&self, ids: impl Iterator<Item = TransactionId> + Clone) {
        fn add_element<T>(table: &HashTable<T>, hash: u64, batch: &mut PrefetchBatch) {
            // The search reads only the table's tags.
            (table.find(hash, |_| true).into_iter()).for_each(|element| batch.add_value(element));
        }
        let batch = &mut PrefetchBatch::default();
        (ids.clone()).for_each(|id| add_element(&self.holders, hash_id(id), batch));
        batch.start_loads();
        for holder in ids.filter_map(|id| self.find_holder(id)) {
            (holder.locks.iter())
                .for_each(|&lock| add_element(&self.locks, hash_lock(lock), batch));
        }
        batch.start_loads();
    }

    /// No holder has the id of `holder`.
    pub fn add_holder(&mut self, holder: Holder) {
        let claim = (holder.mark, holder.id);
        for &lock in &holder.locks {
            match (self.locks).entry(
                hash_lock(lock),
                |held| held.lock == lock,
                |held| hash_lock(held.lock),
            ) {
                Entry::Vacant(entry) => {
                    entry.insert(HeldLock {
                        lock,
                        first_claim: claim,
                        later_claims: BTreeSet::new(),
                    });
                }
                Entry::Occupied(entry) if entry.get().first_claim == claim => {}
                Entry::Occupied(entry) => {
                    let held = entry.into_mut();
                    held.later_claims.insert(claim.max(held.first_claim));
                    held.first_claim = claim.min(held.first_claim);
                }
            }
        }
        self.peak_lock_count = self.peak_lock_count.max(self.locks.len());
        (self.holders).insert_unique(hash_id(holder.id), holder, |holder| hash_id(holder.id));
    }

    pub fn remove_holder(&mut self, id: TransactionId) -> Option<Holder> {
        let entry = self
            .holders
            .find_entry(hash_id(id), |holder| holder.id == id);
        let (holder, _) = entry.ok()?.remove();
        let claim = (holder.mark, id);
        for &lock in &holder.locks {
            let Ok(mut entry) = self
                .locks
                .find_entry(hash_lock(lock), |held| held.lock == lock)
            else {
                continue;
            };
            let held = entry.get_mut();
            if held.first_claim != claim {
                held.later_claims.remove(&claim);
            } else if let Some(next) = held.later_claims.pop_first() {
                held.first_claim = next;
            } else {
                entry.remove();
            }
        }
        if self.is_empty() && self.peak_lock_count > MAX_IDLE_CAPACITY {
            *self = Self::default();
        }
        Some(holder)
    }

    #[inline]
    fn find_lock(&self, lock: Lock) -> Option<&HeldLock> {
        self.locks.find(hash_lock(lock), |held| held.lock == lock)
    }

    /// Returns the first of [`Self::iter_holders`].
    #[inline]
    pub fn find_first_holder(&self, lock: Lock) -> Option<Claim> {
        Some(self.find_lock(lock)?.first_claim)
    }

    /// Iterates over the holders of `lock`, by their marks.
    pub fn iter_holders(&self, lock: Lock) -> impl Iterator<Item = Claim> {
        let held = self.find_lock(lock).into_iter();
        held.flat_map(|held| std::iter::once(&held.first_claim).chain(&held.later_claims))
            .copied()
    }

    fn list_holders(&self) -> Vec<&Holder> {
        let mut holders = Vec::from_iter(&self.holders);
        holders.sort_unstable_by_key(|holder| holder.id);
        holders
    }
}

impl PartialEq for Claims {
    fn eq(&self, other: &Self) -> bool {
        self.list_holders() == other.list_holders()
    }
}

impl Eq for Claims {}

impl fmt::Debug for Claims {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.list_holders().fmt(formatter)
    }
}

impl BorshSerialize for Claims {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let holders = self.list_holders().into_iter();
        let rows = holders.map(|holder| {
            (
                holder.id,
                holder.mark,
                holder.rank,
                holder.weight,
                &holder.locks[..],
            )
        });
        Vec::from_iter(rows).serialize(writer)
    }
}

impl BorshDeserialize for Claims {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut claims = Self::default();
        for (id, mark, rank, weight, locks) in
            Vec::<(_, _, _, _, Vec<Lock>)>::deserialize_reader(reader)?
        {
            let locks = locks.into();
            claims.add_holder(Holder {
                id,
                mark,
                rank,
                weight,
                locks,
            });
        }
        Ok(claims)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::locks::Mode;
    use pavane::{decode, encode};

    #[test]
    fn claims_match_an_ordered_set() {
        let (mut claims, mut expected) = (Claims::default(), BTreeSet::new());
        let all_locks =
            Vec::from_iter((0..4).flat_map(|hash| [(hash, Mode::Write), (hash, Mode::Condition)]));
        for step in 0..2000u64 {
            let bits = xxhash_rust::xxh3::xxh3_64(&step.to_le_bytes()) as usize;
            let id = TransactionId {
                number: bits as u64 % 7,
                ..TransactionId::default()
            };
            if claims.remove_holder(id).is_some() {
                expected.retain(|&(_, _, other)| other != id);
            } else {
                let mark = decode(&encode(&(bits >> 8 & 3))).unwrap();
                let locks =
                    SmallVec::from_iter([16, 24, 32].map(|shift| all_locks[bits >> shift & 7]));
                expected.extend(locks.iter().map(|&lock| (lock, mark, id)));
                claims.add_holder(Holder {
                    id,
                    mark,
                    rank: Rank::default(),
                    weight: 1,
                    locks,
                });
            }
            let copy: Claims = decode(&encode(&claims)).unwrap();
            for (claims, &lock) in [&claims, &copy]
                .into_iter()
                .flat_map(|claims| all_locks.iter().map(move |lock| (claims, lock)))
            {
                let rows = expected.iter().filter(|row| row.0 == lock);
                assert!(claims.iter_holders(lock).eq(rows.map(|row| (row.1, row.2))));
                assert_eq!(
                    claims.find_first_holder(lock),
                    claims.iter_holders(lock).next()
                );
            }
        }
    }
}
