//! The entries that recent commits replaced, from which reads at a cut restore older versions.

use sequencer::Frontier;
use shard_store::{Entry, History, Location};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

/// The queue drops its oldest entries beyond this size, whatever their age.
const BYTE_LIMIT: usize = 32 << 20;
/// It then drops this fraction of them at once, so that their cache misses overlap.
const DROP_DIVISOR: usize = 1024;
/// The memory of one element beyond its key and value.
const ELEMENT_BYTES: usize = 52;
/// The consecutive elements that share an [`Index`].
const BLOCK_LENGTH: u64 = 1 << 13;
/// A read decodes a whole block if it needs more of its keys than this.
const MAX_INDEXED_COUNT: usize = 32;
/// A read uses indices if this many elements follow its frontier.
const MIN_DISTANT_COUNT: usize = 256;
/// Decoding this many elements takes about as long as indexing or finding one.
const DECODED_COUNT_PER_WEIGHT: usize = 16;

/// The numbers of each key's elements in one block, below `end`.
#[pavane::data]
#[derive(Default)]
struct Index {
    numbers: BTreeMap<Vec<u8>, Vec<u64>>,
    end: u64,
}

/// The keys of a read.
pub(crate) enum Selection<'a> {
    Keys(BTreeSet<&'a [u8]>),
    /// Those with `prefix`, from `start` on and below `end`.
    Range {
        prefix: &'a [u8],
        start: &'a [u8],
        end: Option<&'a [u8]>,
    },
}

impl Selection<'_> {
    pub(crate) fn contains(&self, key: &[u8]) -> bool {
        match *self {
            Self::Keys(ref keys) => keys.contains(key),
            Self::Range { prefix, start, end } => {
                key >= start && key.starts_with(prefix) && end.is_none_or(|end| key < end)
            }
        }
    }
}

/// A volatile queue, in the order of application. A new leader starts with an empty one.
#[pavane::data(volatile)]
#[derive(Default)]
pub struct UndoQueue {
    elements: VecDeque<Element>,
    /// The encoded entries, numbered consecutively from `entries.start`.
    entries: History,
    /// By block. Only reads at distant frontiers build them, so they cost other writes nothing.
    indices: BTreeMap<u64, Index>,
    byte_count: usize,
    /// The number of elements that already had positions at the last call of `expire_elements`.
    old_count: usize,
    /// A frontier can be restored only if it has at least this `count`.
    min_count: u64,
    /// The same for its `transaction_position`.
    min_transaction_position: u64,
}

/// Describes one entry, and the commit that replaced it.
#[pavane::data]
#[derive(Copy)]
struct Element {
    /// The least [`Frontier::count`] that includes the single-shard commits up to this element.
    count: u64,
    /// The same for [`Frontier::transaction_position`] and the transactions.
    transaction_position: u64,
    is_transaction: bool,
    byte_count: u32,
}

fn is_visible(element: &Element, frontier: &Frontier) -> bool {
    match element.is_transaction {
        false => element.count <= frontier.count,
        true => element.transaction_position <= frontier.transaction_position,
    }
}

impl UndoQueue {
    /// Creates the queue of a shard that has applied these commits.
    pub(crate) fn new(count: u64, transaction_position: u64) -> Self {
        Self {
            min_count: count,
            min_transaction_position: transaction_position,
            ..Self::default()
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.elements.is_empty()
    }

    #[inline]
    pub(crate) fn push(&mut self, location: Location, previous: Entry) {
        let byte_count = ELEMENT_BYTES + previous.count_bytes();
        self.entries
            .push_entry(self.entries.start + self.elements.len() as u64, previous);
        let (mut count, mut transaction_position) = (self.elements.back())
            .map_or((self.min_count, self.min_transaction_position), |last| {
                (last.count, last.transaction_position)
            });
        match location {
            Location::Index(index) => count = index + 1,
            Location::Position(position) => transaction_position = position,
        }
        self.elements.push_back(Element {
            count,
            transaction_position,
            is_transaction: matches!(location, Location::Position(_)),
            byte_count: byte_count as u32,
        });
        self.byte_count += byte_count;
        while self.byte_count > BYTE_LIMIT {
            self.drop_oldest(self.elements.len().div_ceil(DROP_DIVISOR));
        }
    }

    /// Like [`Self::push`] without the copy, so no frontier before the commit at `location` can be restored.
    pub(crate) fn skip_entry(&mut self, location: Location) {
        self.drop_oldest(self.elements.len());
        match location {
            Location::Index(index) => self.min_count = index + 1,
            Location::Position(position) => self.min_transaction_position = position,
        }
    }

    /// Drops the elements that were within `frontier` at the previous call. However slow the sequencer is, its next
    /// snapshot may precede the others.
    pub(crate) fn expire_elements(&mut self, frontier: &Frontier) {
        self.drop_oldest(self.old_count);
        self.old_count = self.count_visible_prefix(frontier);
    }

    fn drop_oldest(&mut self, count: usize) {
        self.entries.drop_prefix(self.entries.start + count as u64);
        while let Some(first) = self.indices.first_entry()
            && *first.key() < self.entries.start / BLOCK_LENGTH
        {
            first.remove();
        }
        self.old_count = self.old_count.saturating_sub(count);
        for element in self.elements.drain(..count) {
            self.byte_count -= element.byte_count as usize;
            self.min_count = element.count;
            self.min_transaction_position = element.transaction_position;
        }
    }

    /// Returns the number of elements before the first one whose commit follows `frontier`.
    fn count_visible_prefix(&self, frontier: &Frontier) -> usize {
        pavane::find_partition_point(&self.elements, |element| {
            element.count <= frontier.count
                && element.transaction_position <= frontier.transaction_position
        })
    }

    /// Returns the entry at `frontier` of each selected key that has changed since, or `None` if
    /// the queue does not reach back that far.
    pub(crate) fn restore_entries(
        &self,
        frontier: &Frontier,
        selection: &Selection,
    ) -> Option<BTreeMap<&[u8], Entry<'_>>> {
        if frontier.count < self.min_count
            || frontier.transaction_position < self.min_transaction_position
        {
            return None;
        }
        let mut entries = BTreeMap::new();
        for numbers in self.iter_blocks(frontier) {
            let mut add_entries = |numbers| {
                for (number, entry) in self.iter_entries(numbers) {
                    let element = self.get_element(number);
                    if !is_visible(element, frontier) && selection.contains(entry.key) {
                        entries.entry(entry.key).or_insert(entry);
                    }
                }
            };
            match self.search_index(&numbers, frontier, selection) {
                Some(found) => found
                    .into_iter()
                    .for_each(|number| add_entries(number..number + 1)),
                None => add_entries(numbers),
            }
        }
        Some(entries)
    }

    fn get_element(&self, number: u64) -> &Element {
        &self.elements[(number - self.entries.start) as usize]
    }

    fn iter_entries(&self, numbers: Range<u64>) -> impl Iterator<Item = (u64, Entry<'_>)> {
        let pairs = self.entries.iter_from(numbers.start).take(numbers.count());
        pairs.map(|(number, mut payload)| {
            (
                number,
                Entry::read_entry(&mut payload).expect("push encoded the entry"),
            )
        })
    }

    /// Iterates over the numbers of the elements that a read at `frontier` needs, by block.
    fn iter_blocks(&self, frontier: &Frontier) -> impl Iterator<Item = Range<u64>> + use<> {
        let start = self.entries.start + self.count_visible_prefix(frontier) as u64;
        let end = self.entries.start + self.elements.len() as u64;
        (start / BLOCK_LENGTH..end.div_ceil(BLOCK_LENGTH))
            .map(move |block| start.max(block * BLOCK_LENGTH)..end.min((block + 1) * BLOCK_LENGTH))
    }

    /// Whether so many elements follow `frontier` that a read needs indices.
    pub(crate) fn is_distant(&self, frontier: &Frontier) -> bool {
        self.elements.len() - self.count_visible_prefix(frontier) >= MIN_DISTANT_COUNT
    }

    /// Returns the index that covers `numbers`, which are in one block.
    fn find_index(&self, numbers: &Range<u64>) -> Option<&Index> {
        (self.indices.get(&(numbers.start / BLOCK_LENGTH))).filter(|index| index.end >= numbers.end)
    }

    /// Completes the index of one block after `frontier`. Returns the number of elements that it lacked.
    pub(crate) fn build_index(&mut self, frontier: &Frontier) -> usize {
        let mut blocks = self.iter_blocks(frontier);
        let Some(numbers) = blocks.find(|numbers| self.find_index(numbers).is_none()) else {
            return 0;
        };
        let block = numbers.start / BLOCK_LENGTH;
        let mut index = self.indices.remove(&block).unwrap_or_default();
        let start = index.end.max(block * BLOCK_LENGTH).max(self.entries.start);
        for (number, entry) in self.iter_entries(start..numbers.end) {
            index
                .numbers
                .entry(entry.key.to_vec())
                .or_default()
                .push(number);
        }
        index.end = numbers.end;
        self.indices.insert(block, index);
        (start..numbers.end).count()
    }

    /// Returns the work of [`Self::restore_entries`], in the unit of `step_weight_limit`.
    pub(crate) fn compute_weight(&self, frontier: &Frontier, selection: &Selection) -> usize {
        let weights = self.iter_blocks(frontier).map(|numbers| {
            match self.search_index(&numbers, frontier, selection) {
                Some(found) => 1 + found.len(),
                None => numbers.count() / DECODED_COUNT_PER_WEIGHT,
            }
        });
        weights.sum()
    }

    /// Lists the first element after `frontier` of each selected key, among the `numbers` of one block.
    /// Returns `None` if they have no index, or if it is cheaper to decode all of them.
    fn search_index(
        &self,
        numbers: &Range<u64>,
        frontier: &Frontier,
        selection: &Selection,
    ) -> Option<Vec<u64>> {
        let (index, start) = (&self.find_index(numbers)?.numbers, numbers.start);
        let lists: Vec<_> = match *selection {
            Selection::Keys(ref keys) if keys.len() > MAX_INDEXED_COUNT => return None,
            Selection::Keys(ref keys) => keys.iter().filter_map(|&key| index.get(key)).collect(),
            Selection::Range { start, .. } => (index.range(start.to_vec()..))
                .map_while(|(key, numbers)| selection.contains(key).then_some(numbers))
                .take(MAX_INDEXED_COUNT + 1)
                .collect(),
        };
        // The commits that write one key are applied in the order of their positions.
        let is_skipped =
            |&number: &u64| number < start || is_visible(self.get_element(number), frontier);
        let numbers = lists
            .iter()
            .filter_map(|list| list.get(list.partition_point(is_skipped)).copied());
        (lists.len() <= MAX_INDEXED_COUNT).then(|| numbers.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_prefix(prefix: &[u8]) -> Selection<'_> {
        Selection::Range {
            prefix,
            start: prefix,
            end: None,
        }
    }

    #[test]
    fn indices_change_no_result() {
        let mut queue = UndoQueue::new(0, 0);
        for number in 1..40_000 {
            // A key is written either by transactions or by commits on one shard.
            let key = (number * number % 1000).to_string();
            let location = [Location::Index, Location::Position][number as usize % 2](number);
            queue.push(
                location,
                Entry {
                    version: number,
                    key: key.as_bytes(),
                    value: &[],
                },
            );
        }
        let mut indexed = queue.clone();
        for (count, transaction_position) in [(0, 0), (9000, 20_000), (30_000, 15_000)] {
            let frontier = Frontier {
                count,
                transaction_position,
                end_position: 0,
            };
            while indexed.build_index(&frontier) > 0 {}
            let keys = Selection::Keys([&b"1"[..], b"2", b"4"].into());
            assert!(
                indexed
                    .search_index(&(2 * BLOCK_LENGTH..3 * BLOCK_LENGTH), &frontier, &keys)
                    .is_some()
            );
            for selection in [keys, select_prefix(b"1"), select_prefix(b"")] {
                let [expected, actual] = [&queue, &indexed].map(|queue| {
                    let entries = queue.restore_entries(&frontier, &selection).unwrap();
                    Vec::from_iter(entries.values().map(|entry| entry.version))
                });
                assert!(!expected.is_empty() && actual == expected);
            }
            queue.drop_oldest(5000);
            indexed.drop_oldest(5000);
        }
    }

    #[test]
    fn the_index_of_a_growing_block_is_cheap_and_changes_no_result() {
        let (mut queue, mut indexed) = (UndoQueue::new(0, 0), UndoQueue::new(0, 0));
        let selection = Selection::Keys([&b"1"[..], b"500", b"900"].into());
        let mut indexed_count = 0;
        for number in 0..20_000 {
            let key = (number % 1000).to_string();
            let entry = Entry {
                version: number + 1,
                key: key.as_bytes(),
                value: &[],
            };
            queue.push(Location::Index(number), entry);
            indexed.push(Location::Index(number), entry);
            if number % 300 > 0 {
                continue;
            }
            let frontier = Frontier {
                count: number.saturating_sub(700),
                transaction_position: 0,
                end_position: 0,
            };
            let list_versions = |queue: &UndoQueue| {
                let entries = queue.restore_entries(&frontier, &selection).unwrap();
                Vec::from_iter(entries.values().map(|entry| entry.version))
            };
            assert_eq!(list_versions(&indexed), list_versions(&queue));
            indexed_count += indexed.build_index(&frontier) + indexed.build_index(&frontier);
            assert_eq!(list_versions(&indexed), list_versions(&queue));
            assert_eq!(indexed_count as u64, number + 1);
            assert!(indexed.compute_weight(&frontier, &selection) <= 5);
        }
    }

    #[test]
    fn a_read_skips_every_element_before_the_first_invisible_one() {
        let mut queue = UndoQueue::new(0, 0);
        let locations = ((1..=1000).map(Location::Position))
            .chain([Location::Index(0), Location::Position(1001)]);
        for (number, location) in locations.enumerate() {
            queue.push(
                location,
                Entry::create_absent(number.to_string().as_bytes()),
            );
        }
        let describe_read = |count, transaction_position| {
            let frontier = Frontier {
                count,
                transaction_position,
                end_position: 0,
            };
            let restored = queue
                .restore_entries(&frontier, &select_prefix(b""))
                .unwrap();
            (queue.count_visible_prefix(&frontier), restored.len())
        };
        assert_eq!(describe_read(0, 998), (998, 4));
        assert_eq!(describe_read(0, 1001), (1000, 1));
        assert_eq!(describe_read(1, 1001), (1002, 0));
    }

    #[test]
    fn no_frontier_before_a_skipped_entry_is_restored() {
        let mut queue = UndoQueue::new(0, 0);
        queue.push(Location::Position(1), Entry::create_absent(b"first"));
        queue.push(Location::Index(0), Entry::create_absent(b"second"));
        queue.skip_entry(Location::Index(0));
        queue.skip_entry(Location::Position(3));
        queue.push(Location::Index(1), Entry::create_absent(b"third"));
        for (count, transaction_position, expected) in
            [(0, 3, None), (1, 1, None), (1, 3, Some(1)), (2, 3, Some(0))]
        {
            let frontier = Frontier {
                count,
                transaction_position,
                end_position: 0,
            };
            let entries = queue.restore_entries(&frontier, &select_prefix(b""));
            assert_eq!(entries.map(|entries| entries.len()), expected);
        }
    }

    #[test]
    fn the_byte_limit_drops_the_oldest_entries_and_leaves_newer_ones_their_time() {
        let mut queue = UndoQueue::new(0, 0);
        let value = &vec![0; BYTE_LIMIT / 5];
        let frontier = Frontier {
            count: 6,
            ..Frontier::default()
        };
        for index in 0..6 {
            queue.push(
                Location::Index(index),
                Entry {
                    version: index + 1,
                    key: b"key",
                    value,
                },
            );
            if index == 2 {
                queue.expire_elements(&frontier);
            }
        }
        let list_versions = |queue: &UndoQueue| {
            Vec::from_iter((0..6).filter_map(|count| {
                let frontier = Frontier {
                    count,
                    transaction_position: 0,
                    end_position: 0,
                };
                let entries = queue.restore_entries(&frontier, &select_prefix(b""))?;
                Some(entries.values().next()?.version)
            }))
        };
        assert_eq!(list_versions(&queue), [3, 4, 5, 6]);
        queue.expire_elements(&frontier);
        assert_eq!(list_versions(&queue), [4, 5, 6]);
    }
}
