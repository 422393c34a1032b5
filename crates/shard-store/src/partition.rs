//! A hash table of handles, with linear probing.
//!
//! A bucket holds a handle and part of its key's hash. So a lookup reads one cache line, whose address
//! is known in advance, and growth reads no entry. See journal/store-memory-layout.md.

use crate::arena::Handle;
use pavane::PrefetchBatch;

const TAG_BITS: u32 = u64::BITS - Handle::BITS;
const MIN_BUCKET_COUNT: usize = 4;

/// Partitions grow one at a time, so that no step rehashes the whole table.
pub const PARTITION_COUNT: usize = 64;

/// Uses bits that a [`Partition`] does not.
#[inline]
pub fn get_partition_index(hash: u64) -> usize {
    hash as usize % PARTITION_COUNT
}

/// Each bucket is 0, or a tag above the bits of a handle. At most four fifths are in use.
#[derive(Clone)]
pub struct Partition {
    buckets: Box<[u64]>,
    pub handle_count: usize,
    /// Its sizes are this times a power of 4/3, once they exceed it.
    base_bucket_count: usize,
}

/// Returns the highest bits of `hash` or of a bucket, but never 0.
#[inline]
fn get_tag(hash: u64) -> u64 {
    (hash >> Handle::BITS).max(1)
}

impl Partition {
    /// Partitions fill at the same rate. Each gets other sizes, so that no step resizes many of them.
    pub fn new(index: usize, partition_count: usize) -> Self {
        Self {
            buckets: Box::default(),
            handle_count: 0,
            base_bucket_count: 3 * partition_count + index,
        }
    }

    /// Iterates over the handles, in the order of their hashes.
    pub fn iter_handles(&self) -> impl Iterator<Item = Handle> {
        let buckets = self.buckets.iter().filter(|&&bucket| bucket != 0);
        buckets.map(|&bucket| Handle::from_bits(bucket))
    }

    /// Returns the index at which the search for `hash` starts.
    #[inline]
    fn get_first_index(&self, hash: u64) -> usize {
        ((get_tag(hash) * self.buckets.len() as u64) >> TAG_BITS) as usize
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.buckets.len() {
            0
        } else {
            index + 1
        }
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u64, batch: &mut PrefetchBatch) {
        let bucket = self
            .buckets
            .as_ptr()
            .wrapping_add(self.get_first_index(hash));
        batch.add_range(bucket, size_of::<[u64; 4]>());
    }

    /// Returns the first handle under `hash` that matches, with the index of its bucket.
    #[inline]
    pub fn find_handle(
        &self,
        hash: u64,
        mut is_match: impl FnMut(Handle) -> bool,
    ) -> Option<(usize, Handle)> {
        let (mut index, tag) = (self.get_first_index(hash), get_tag(hash));
        loop {
            let bucket = *self.buckets.get(index).filter(|&&bucket| bucket != 0)?;
            if bucket >> Handle::BITS == tag && is_match(Handle::from_bits(bucket)) {
                return Some((index, Handle::from_bits(bucket)));
            }
            index = self.get_next_index(index);
        }
    }

    /// Replaces the handle in the bucket at `index`.
    #[inline]
    pub fn set_handle(&mut self, index: usize, handle: Handle) {
        self.buckets[index] = get_tag(self.buckets[index]) << Handle::BITS | handle.to_bits();
    }

    pub fn insert_handle(&mut self, hash: u64, handle: Handle) {
        self.handle_count += 1;
        if self.handle_count * 5 > self.buckets.len() * 4 {
            self.resize_buckets();
        }
        self.insert_bucket(get_tag(hash) << Handle::BITS | handle.to_bits());
    }

    fn insert_bucket(&mut self, bucket: u64) {
        let mut index = self.get_first_index(bucket);
        while self.buckets[index] != 0 {
            index = self.get_next_index(index);
        }
        self.buckets[index] = bucket;
    }

    /// Leaves about three fifths of the buckets in use.
    fn resize_buckets(&mut self) {
        let mut bucket_count =
            (self.handle_count * 5 / 3).clamp(MIN_BUCKET_COUNT, self.base_bucket_count);
        while bucket_count * 3 < self.handle_count * 4 {
            bucket_count += bucket_count / 3;
        }
        let buckets = vec![0; bucket_count];
        for bucket in std::mem::replace(&mut self.buckets, buckets.into()) {
            if bucket != 0 {
                self.insert_bucket(bucket);
            }
        }
    }

    /// Empties the bucket at `index`, and moves back those whose search passes it (Knuth, 6.4 R).
    pub fn remove_handle(&mut self, index: usize) {
        let (mut empty_index, mut index) = (index, self.get_next_index(index));
        while self.buckets[index] != 0 {
            let get_distance = |start: usize| index.wrapping_sub(start);
            if get_distance(self.get_first_index(self.buckets[index])) >= get_distance(empty_index)
            {
                self.buckets[empty_index] = self.buckets[index];
                empty_index = index;
            }
            index = self.get_next_index(index);
        }
        self.buckets[empty_index] = 0;
        self.handle_count -= 1;
        if self.buckets.len() > MIN_BUCKET_COUNT.max(self.handle_count * 4) {
            self.resize_buckets();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};
    use std::collections::BTreeSet;

    proptest! {
        /// Few distinct tags at both ends of the range make long runs of buckets that wrap around.
        #[test]
        fn partition_matches_a_set(numbers in vec(0..60u64, 0..300)) {
            let hash_number = |number: u64| (number % 7).wrapping_sub(4) << 59;
            let find_index = |partition: &Partition, number| {
                let found = partition.find_handle(hash_number(number), |handle| handle.to_bits() == number);
                found.map(|pair| pair.0)
            };
            let (mut partition, mut expected) = (Partition::new(0, 4), BTreeSet::new());
            for number in numbers {
                match find_index(&partition, number) {
                    Some(index) => partition.remove_handle(index),
                    None => partition.insert_handle(hash_number(number), Handle::from_bits(number)),
                }
                expected = &expected ^ &BTreeSet::from([number]);
                let actual = (0..60).filter(|&number| find_index(&partition, number).is_some());
                prop_assert!(actual.eq(expected.iter().copied()));
            }
        }
    }

    #[test]
    fn the_first_handle_under_the_hash_zero_is_no_empty_bucket() {
        let mut partition = Partition::new(0, 4);
        partition.insert_handle(0, Handle::from_bits(0));
        assert!(partition.find_handle(0, |_| true).is_some());
    }
}
