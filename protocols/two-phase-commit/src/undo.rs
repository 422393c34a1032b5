//! The entries that recent commits replaced, from which reads at a cut restore older versions.

use sequencer::Frontier;
use shard_store::{Entry, History, Location};
use std::collections::{BTreeMap, VecDeque};

/// The queue drops its oldest entries beyond this size, whatever their age.
const BYTE_LIMIT: usize = 32 << 20;
/// The memory of one element beyond its key and value.
const ELEMENT_BYTES: usize = 52;

/// A volatile queue, in the order of application. A new leader starts with an empty one.
#[pavane::data]
#[derive(Default)]
pub struct UndoQueue {
    elements: VecDeque<Element>,
    /// The encoded entries, numbered consecutively from `entries.start`.
    entries: History,
    byte_count: usize,
    /// The number of elements that were already queued at the last call of `expire_elements`.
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

    pub(crate) fn push(&mut self, location: Location, previous: Entry) {
        let byte_count = ELEMENT_BYTES + previous.count_bytes();
        self.entries
            .push_encoded(self.entries.start + self.elements.len() as u64, &previous);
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
            self.drop_oldest(1);
        }
    }

    /// Drops the elements that were queued before the previous call.
    pub(crate) fn expire_elements(&mut self) {
        self.drop_oldest(self.old_count);
        self.old_count = self.elements.len();
    }

    fn drop_oldest(&mut self, count: usize) {
        self.entries.drop_prefix(self.entries.start + count as u64);
        self.old_count = self.old_count.saturating_sub(count);
        for element in self.elements.drain(..count) {
            self.byte_count -= element.byte_count as usize;
            self.min_count = element.count;
            self.min_transaction_position = element.transaction_position;
        }
    }

    /// Returns the number of elements before the first one whose commit follows `frontier`.
    fn count_visible_prefix(&self, frontier: &Frontier) -> usize {
        self.elements.partition_point(|element| {
            element.count <= frontier.count
                && element.transaction_position <= frontier.transaction_position
        })
    }

    /// Returns the entry at `frontier` of each selected key that has changed since, or `None` if
    /// the queue does not reach back that far.
    pub(crate) fn restore_entries(
        &self,
        frontier: &Frontier,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> Option<BTreeMap<&[u8], Entry<'_>>> {
        if frontier.count < self.min_count
            || frontier.transaction_position < self.min_transaction_position
        {
            return None;
        }
        let skipped_count = self.count_visible_prefix(frontier);
        let mut entries = BTreeMap::new();
        let payloads = self
            .entries
            .iter_from(self.entries.start + skipped_count as u64);
        for (element, (_, mut payload)) in self.elements.range(skipped_count..).zip(payloads) {
            let entry = Entry::read_entry(&mut payload).expect("push encoded the entry");
            if !is_visible(element, frontier) && is_selected(entry.key) {
                entries.entry(entry.key).or_insert(entry);
            }
        }
        Some(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let restored = queue.restore_entries(&frontier, |_| true).unwrap();
            (queue.count_visible_prefix(&frontier), restored.len())
        };
        assert_eq!(describe_read(0, 998), (998, 4));
        assert_eq!(describe_read(0, 1001), (1000, 1));
        assert_eq!(describe_read(1, 1001), (1002, 0));
    }
}
