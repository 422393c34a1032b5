//! The latest outcomes of a shard in the order in which they were recorded, with a hash index.
//!
//! As in DEFLATE, a bucket points to its newest element and each element to the previous one, so
//! trimming the queue does not touch the index. A bucket also has a Bloom filter of its chain, so the lookup
//! of a new request rarely reads an element. The index is resized incrementally: a new table
//! takes over the elements from the oldest on, a few with each append.

use crate::Location;
use crate::outcomes::{RecordedOutcome, RequestKey};
use borsh::{BorshDeserialize, BorshSerialize};
use pavane::{PrefetchBatch, prefetch_range};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::{fmt, io, ops::Range};

/// Elements are stored in pages, so that growth copies none.
const PAGE_LENGTH: u64 = 1024;
const MIN_BUCKET_COUNT: usize = 16;
/// The elements that each append moves to the first table, while there are several.
const REHASH_STEP_COUNT: u64 = 4;
/// One in this many appends takes the steps of all, so that their cache misses overlap.
const REHASH_INTERVAL: u64 = if cfg!(test) { 2 } else { 16 };
/// The buckets of the next table that each append clears. The first touch of a page can take 20 µs on a virtual
/// machine, and hashed accesses would touch all pages of a new table within a few batches.
const CLEARED_BUCKET_COUNT: usize = if cfg!(test) { 16 } else { 64 };
/// An append prefetches the element that lies this far ahead.
const PREFETCH_DISTANCE: usize = 8;

/// The lowest 31 bits of an index, above a set bit. The default points to nothing.
type Pointer = u32;

fn create_pointer(index: u64) -> Pointer {
    (index as u32) << 1 | 1
}

/// Returns the index in `range` that `pointer` refers to, if there is one.
#[inline]
fn resolve_pointer(pointer: Pointer, range: Range<u64>) -> Option<u64> {
    let distance = create_pointer(range.end).wrapping_sub(pointer) >> 1;
    let index = range.end.checked_sub(distance.into())?;
    (pointer != 0 && range.contains(&index)).then_some(index)
}

/// A [`RecordedOutcome`] in 40 bytes.
#[derive(Clone, Copy, Default)]
struct Element {
    key: RequestKey,
    previous: Pointer,
    content_hash: [u8; 6],
    location_bits: [u8; 7],
    version: [u8; 7],
}

/// Returns the lowest `N` bytes of `value`.
pub fn pack_integer<const N: usize>(value: u64) -> [u8; N] {
    *(value.to_le_bytes().first_chunk()).expect("`N` is at most 8")
}

/// The inverse of [`pack_integer`].
pub fn unpack_integer<const N: usize>(packed: [u8; N]) -> u64 {
    let mut bytes = [0; 8];
    bytes[..N].copy_from_slice(&packed);
    u64::from_le_bytes(bytes)
}

impl Element {
    fn new(outcome: RecordedOutcome, previous: Pointer) -> Self {
        Self {
            key: outcome.key,
            previous,
            content_hash: pack_integer(outcome.content_hash),
            location_bits: pack_integer(outcome.location_bits),
            version: pack_integer(outcome.version),
        }
    }

    fn get_outcome(&self) -> RecordedOutcome {
        RecordedOutcome {
            key: self.key,
            content_hash: unpack_integer(self.content_hash),
            location_bits: unpack_integer(self.location_bits),
            version: unpack_integer(self.version),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    newest: Pointer,
    /// Has the [`get_filter_bits`] of each element of the chain, and maybe of former ones.
    filter: u32,
}

/// Uses bits of `hash` that select no bucket.
#[inline]
fn get_filter_bits(hash: u64) -> u32 {
    1 << (hash >> 59) | 1 << (hash >> 54 & 31)
}

/// The buckets of the elements from the end of the previous table up to `end`.
#[derive(Clone)]
struct BucketTable {
    end: u64,
    heads: Vec<Bucket>,
}

fn compute_bucket_count(queue_length: usize) -> usize {
    queue_length.next_power_of_two().max(MIN_BUCKET_COUNT)
}

impl BucketTable {
    fn new(end: u64, queue_length: usize) -> Self {
        let heads = vec![Bucket::default(); compute_bucket_count(queue_length)];
        Self { end, heads }
    }

    fn is_sized_for(&self, queue_length: usize) -> bool {
        (self.heads.len() / 8..=self.heads.len()).contains(&queue_length.max(MIN_BUCKET_COUNT))
    }

    #[inline]
    fn find_bucket(&self, hash: u64) -> usize {
        hash as usize & (self.heads.len() - 1)
    }

    /// Makes `index`, whose key has `hash`, the newest element of its bucket, and returns the previous one.
    /// The queue begins at `start`.
    #[inline]
    fn link_element(&mut self, index: u64, hash: u64, start: u64) -> Pointer {
        let bucket_index = self.find_bucket(hash);
        let bucket = &mut self.heads[bucket_index];
        let has_chain = resolve_pointer(bucket.newest, start..index).is_some();
        bucket.filter = (bucket.filter * u32::from(has_chain)) | get_filter_bits(hash);
        std::mem::replace(&mut bucket.newest, create_pointer(index))
    }
}

/// Elements keep their indices when a prefix is dropped.
#[derive(Clone, Default)]
pub struct OutcomeQueue {
    range: Range<u64>,
    /// The first page begins at the multiple of `PAGE_LENGTH` at or below the start of `range`.
    pages: VecDeque<Vec<Element>>,
    tables: VecDeque<BucketTable>,
    /// The cleared part of the table that will replace the first one.
    next_heads: Vec<Bucket>,
    /// The first indices of the pages that have had the outcome of a single-shard commit, in order.
    single_page_starts: VecDeque<u64>,
}

/// Returns the first index of the page of `index`, if `outcome` is that of a single-shard commit.
fn find_single_page_start(index: u64, outcome: RecordedOutcome) -> Option<u64> {
    matches!(outcome.get_location(), Some(Location::Index(_))).then(|| index - index % PAGE_LENGTH)
}

impl OutcomeQueue {
    #[inline]
    pub fn get_range(&self) -> Range<u64> {
        self.range.clone()
    }

    pub fn get_length(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// Returns the page of `index`, and its offset there.
    fn locate_element(&self, index: u64) -> (usize, usize) {
        let page = index / PAGE_LENGTH - self.range.start / PAGE_LENGTH;
        (page as usize, (index % PAGE_LENGTH) as usize)
    }

    fn get_element(&self, index: u64) -> &Element {
        let (page, offset) = self.locate_element(index);
        &self.pages[page][offset]
    }

    fn get_element_mut(&mut self, index: u64) -> &mut Element {
        let (page, offset) = self.locate_element(index);
        &mut self.pages[page][offset]
    }

    /// Returns the outcome at `index`, which must be in the queue.
    pub fn get_outcome(&self, index: u64) -> RecordedOutcome {
        self.get_element(index).get_outcome()
    }

    /// Returns the index, in the shard's log, of the oldest single-shard commit. It reads at most two pages.
    pub fn find_first_single(&self) -> Option<u64> {
        let mut indices = (self.single_page_starts.iter()).flat_map(|&start| {
            start.max(self.range.start)..self.range.end.min(start + PAGE_LENGTH)
        });
        indices.find_map(|index| match self.get_outcome(index).get_location()? {
            Location::Index(log_index) => Some(log_index),
            Location::Position(_) => None,
        })
    }

    /// Iterates over the indices in the bucket of `key` in one table, from the newest.
    fn iter_bucket(&self, table_index: usize, hash: u64) -> impl Iterator<Item = u64> {
        let table = &self.tables[table_index];
        let start = table_index
            .checked_sub(1)
            .map_or(0, |index| self.tables[index].end);
        let newest = resolve_pointer(
            table.heads[table.find_bucket(hash)].newest,
            self.range.start..table.end,
        );
        std::iter::successors(newest, |&index| {
            resolve_pointer(self.get_element(index).previous, self.range.start..index)
        })
        .take_while(move |&index| index >= start)
    }

    /// Changes the outcome at `index`, if it is in the queue.
    pub fn set_version(&mut self, index: u64, version: u64) {
        if self.range.contains(&index) {
            self.get_element_mut(index).version = pack_integer(version);
        }
    }

    #[inline]
    pub fn find_outcome(&self, key: RequestKey) -> Option<RecordedOutcome> {
        self.find_element(key)
            .map(|(_, element)| element.get_outcome())
    }

    /// Like [`Self::find_outcome`]. After a move, the queue can have the ids that a client has used at two groups.
    pub fn find_content(&self, key: RequestKey, content_hash: u64) -> Option<RecordedOutcome> {
        (0..self.tables.len())
            .flat_map(|table_index| self.iter_bucket(table_index, key.compute_hash()))
            .map(|index| self.get_outcome(index))
            .find(|outcome| (outcome.key, outcome.content_hash) == (key, content_hash))
    }

    pub fn find_index(&self, key: RequestKey) -> Option<u64> {
        self.find_element(key).map(|(index, _)| index)
    }

    #[inline]
    fn find_element(&self, key: RequestKey) -> Option<(u64, &Element)> {
        let hash = key.compute_hash();
        let bits = get_filter_bits(hash);
        for (table_index, table) in self.tables.iter().enumerate() {
            if table.heads[table.find_bucket(hash)].filter & bits == bits
                && let Some(index) = (self.iter_bucket(table_index, hash))
                    .find(|&index| self.get_element(index).key == key)
            {
                return Some((index, self.get_element(index)));
            }
        }
        None
    }

    /// Loads the buckets of `key`.
    #[inline]
    pub fn prefetch_bucket(&self, key: RequestKey, batch: &mut PrefetchBatch) {
        let hash = key.compute_hash();
        for table in &self.tables {
            batch.add_range(&table.heads[table.find_bucket(hash)], 1);
        }
    }

    /// Continues at `end`, if that is not the end. A rebuild begins in the middle of the queue.
    #[inline]
    pub fn move_end(&mut self, end: u64) {
        if end != self.range.end {
            *self = Self::default();
            self.range = end..end;
        }
    }

    #[inline]
    fn resize_first_table(&mut self) {
        if !self.tables[0].is_sized_for(self.get_length()) {
            self.extend_next_table();
        }
    }

    #[cold]
    fn extend_next_table(&mut self) {
        let (bucket_count, heads) = (
            compute_bucket_count(self.get_length()),
            &mut self.next_heads,
        );
        heads.reserve_exact(bucket_count.saturating_sub(heads.len()));
        heads.resize(
            bucket_count.min(heads.len() + CLEARED_BUCKET_COUNT),
            Bucket::default(),
        );
        if heads.len() == bucket_count {
            heads.shrink_to_fit();
            self.tables.push_front(BucketTable {
                end: self.range.start,
                heads: std::mem::take(heads),
            });
        }
    }

    #[inline(never)]
    fn rehash_elements(&mut self) {
        let start = self.tables[0].end;
        let end = (self.range.end).min(start.saturating_add(REHASH_INTERVAL * REHASH_STEP_COUNT));
        let (table, batch) = (&self.tables[0], &mut PrefetchBatch::default());
        let hashes = SmallVec::<[_; 64]>::from_iter(
            (start..end).map(|index| self.get_element(index).key.compute_hash()),
        );
        (hashes.iter()).for_each(|&hash| batch.add_range(&table.heads[table.find_bucket(hash)], 1));
        batch.start_loads();
        for (index, hash) in (start..end).zip(hashes) {
            self.get_element_mut(index).previous =
                self.tables[0].link_element(index, hash, self.range.start);
        }
        self.tables[0].end = end;
        while self.tables.get(1).is_some_and(|table| table.end <= end) {
            self.tables.remove(1);
        }
    }

    pub fn push_back(&mut self, index: u64, outcome: RecordedOutcome) {
        self.move_end(index);
        if let Some(start) = find_single_page_start(index, outcome)
            && self.single_page_starts.back() != Some(&start)
        {
            self.single_page_starts.push_back(start);
        }
        let length = self.get_length();
        // The last table takes all new elements until the first has caught up.
        if (self.tables.back()).is_none_or(|table| table.heads.len() < length / 2) {
            self.tables.push_back(BucketTable::new(index, length));
        }
        self.resize_first_table();
        if self.tables.len() > 1 && index.is_multiple_of(REHASH_INTERVAL) {
            self.rehash_elements();
        }
        self.range.end = index.saturating_add(1);
        let table = self.tables.back_mut().expect("a table was added");
        let previous = table.link_element(index, outcome.key.compute_hash(), self.range.start);
        table.end = self.range.end;

        let (page, offset) = self.locate_element(index);
        if page == self.pages.len() {
            let capacity = if page == 0 { 0 } else { PAGE_LENGTH };
            self.pages.push_back(Vec::with_capacity(capacity as usize));
        }
        let elements = &mut self.pages[page];
        if elements.len() != offset {
            elements.resize(offset, Element::default());
        }
        elements.push(Element::new(outcome, previous));
        prefetch_range(
            elements.as_ptr().wrapping_add(offset + PREFETCH_DISTANCE),
            1,
        );
    }

    /// Prepends `outcome` if `index` directly precedes the queue.
    pub fn restore_outcome(&mut self, index: u64, outcome: RecordedOutcome) {
        let (start, length) = (self.range.start, self.get_length());
        if start.checked_sub(1) != Some(index) {
            return;
        }
        if length == 0 {
            return self.push_back(index, outcome);
        }
        self.resize_first_table();
        let hash = outcome.key.compute_hash();
        let bucket = self.tables[0].find_bucket(hash);
        self.tables[0].heads[bucket].filter |= get_filter_bits(hash);
        match self.iter_bucket(0, hash).last() {
            Some(oldest) => self.get_element_mut(oldest).previous = create_pointer(index),
            None => self.tables[0].heads[bucket].newest = create_pointer(index),
        }
        if start.is_multiple_of(PAGE_LENGTH) {
            let page = vec![Element::default(); PAGE_LENGTH as usize];
            self.pages.push_front(page);
        }
        if let Some(start) = find_single_page_start(index, outcome)
            && self.single_page_starts.front() != Some(&start)
        {
            self.single_page_starts.push_front(start);
        }
        self.range.start = index;
        *self.get_element_mut(index) = Element::new(outcome, 0);
    }

    /// Removes the elements below the index `start`.
    pub fn drop_prefix(&mut self, start: u64) {
        let start = start.clamp(self.range.start, self.range.end);
        self.pages.drain(..self.locate_element(start).0);
        let dropped_count = pavane::find_partition_point(&self.single_page_starts, |&other| {
            other + PAGE_LENGTH <= start
        });
        self.single_page_starts.drain(..dropped_count);
        self.tables.retain(|table| table.end > start);
        self.range.start = start;
    }

    /// Removes the elements from the index `end` on.
    pub fn truncate(&mut self, end: u64) {
        for index in (end.max(self.range.start)..self.range.end).rev() {
            let Element { key, previous, .. } = *self.get_element(index);
            // The first table that reaches an element indexes it, so any later one is empty.
            let table_index =
                pavane::find_partition_point(&self.tables, |table| table.end <= index);
            self.tables.truncate(table_index + 1);
            let table = &mut self.tables[table_index];
            let bucket = table.find_bucket(key.compute_hash());
            (table.heads[bucket].newest, table.end, self.range.end) = (previous, index, index);
        }
        self.pages
            .truncate(self.locate_element(self.range.end).0 + 1);
        (self.single_page_starts).retain(|&start| start < self.range.end);
    }

    fn list_outcomes(&self) -> Vec<RecordedOutcome> {
        Vec::from_iter(self.get_range().map(|index| self.get_outcome(index)))
    }
}

/// The encoding omits the index.
impl BorshSerialize for OutcomeQueue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.range.start, self.list_outcomes()).serialize(writer)
    }
}

impl BorshDeserialize for OutcomeQueue {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut queue = Self::default();
        queue.move_end(u64::deserialize_reader(reader)?);
        for outcome in Vec::deserialize_reader(reader)? {
            queue.push_back(queue.range.end, outcome);
        }
        Ok(queue)
    }
}

impl fmt::Debug for OutcomeQueue {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.list_outcomes().fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    #[test]
    fn append_clears_a_bounded_part_of_the_next_table() {
        let (mut queue, mut previous_count) = (OutcomeQueue::default(), MIN_BUCKET_COUNT);
        for index in 0..100_000 {
            let outcome = RecordedOutcome::new(RequestKey::new(b"client", index), 1, None, index);
            queue.push_back(index, outcome);
            let lengths = queue.tables.iter().map(|table| table.heads.len());
            let bucket_count = lengths.sum::<usize>() + queue.next_heads.len();
            assert!(bucket_count <= previous_count + CLEARED_BUCKET_COUNT);
            previous_count = bucket_count;
        }
        assert_eq!(queue.tables.len(), 1);
        assert!(queue.tables[0].is_sized_for(queue.get_length()));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn lookups_are_exact_and_short_for_every_order_of_request_ids(
            steps in vec((0..5u8, prop_oneof![0..40u64, 0..3000u64]), 1..16),
            multiplier in prop_oneof![Just(1), Just(u64::MAX), Just(1 << 24)],
            single_interval in prop_oneof![1..10u64, 1..5000u64],
        ) {
            // Pointers wrap around within the test.
            const START: u64 = (1 << 32) - 1000;
            // An index gets another request after each truncation at or below it.
            let create_outcome = |index: u64, truncated_ends: &[u64]| {
                let client_id = [truncated_ends.iter().filter(|&&end| end <= index).count() as u8];
                let key = RequestKey::new(&client_id, index.wrapping_mul(multiplier));
                let location = index.is_multiple_of(single_interval).then_some(Location::Index(index));
                RecordedOutcome::new(key, 1, location, index)
            };
            let mut queue = OutcomeQueue::default();
            queue.move_end(START);
            let mut ends = Vec::new();
            for (kind, count) in steps {
                let Range { start, end } = queue.get_range();
                match kind {
                    0 => (start - count..start).rev()
                        .for_each(|index| queue.restore_outcome(index, create_outcome(index, &ends))),
                    1 => queue.drop_prefix(start + count),
                    2 => {
                        queue.truncate(end - count);
                        ends.push(queue.range.end);
                    }
                    _ => (end..end + count).for_each(|index| queue.push_back(index, create_outcome(index, &ends))),
                }
                let first_single = queue.get_range().find(|index| index.is_multiple_of(single_interval));
                prop_assert_eq!(queue.find_first_single(), first_single);
                for index in queue.range.start - 100..queue.range.end + 100 {
                    let (outcome, original) = (create_outcome(index, &ends), create_outcome(index, &[]));
                    prop_assert!(original == outcome || queue.find_outcome(original.key).is_none());
                    let expected = queue.range.contains(&index).then_some(outcome);
                    prop_assert_eq!(queue.find_outcome(outcome.key), expected);
                    let compared = (0..queue.tables.len()).flat_map(|table| queue.iter_bucket(table, outcome.key.compute_hash()));
                    prop_assert!(compared.count() <= 40);
                }
            }
        }
    }
}
