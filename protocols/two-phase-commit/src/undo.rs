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
    /// For each entry, the commit that replaced it, and its size.
    elements: VecDeque<(Location, usize)>,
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

fn is_visible(location: Location, frontier: &Frontier) -> bool {
    match location {
        Location::Index(index) => index < frontier.count,
        Location::Position(position) => position <= frontier.transaction_position,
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
        self.elements.push_back((location, byte_count));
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
        for (location, byte_count) in self.elements.drain(..count) {
            self.byte_count -= byte_count;
            match location {
                Location::Index(index) => self.min_count = index + 1,
                Location::Position(position) => self.min_transaction_position = position,
            }
        }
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
        // A visible single-shard commit ran before the cut was made, and so before any later cut
        // reached this shard: everything before it is visible too.
        let is_boundary = |&(location, _): &_| {
            matches!(location, Location::Index(_)) && is_visible(location, frontier)
        };
        let skipped_count = self
            .elements
            .iter()
            .rposition(is_boundary)
            .map_or(0, |index| index + 1);

        let mut entries = BTreeMap::new();
        let payloads = self
            .entries
            .iter_from(self.entries.start + skipped_count as u64);
        for (&(location, _), (_, mut payload)) in self.elements.range(skipped_count..).zip(payloads)
        {
            let entry = Entry::read_entry(&mut payload).expect("push encoded the entry");
            if !is_visible(location, frontier) && is_selected(entry.key) {
                entries.entry(entry.key).or_insert(entry);
            }
        }
        Some(entries)
    }
}
