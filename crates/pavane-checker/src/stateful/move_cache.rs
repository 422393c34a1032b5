//! A bounded map from the hash of a configuration to its moves, whose hits take no lock.

use std::sync::OnceLock;

use super::moves::NodeMoves;
use super::parallel::{SharedCounter, run_tasks};

const INITIAL_BUCKET_BITS: u32 = 9;
/// The base-2 logarithm of the factor by which the buckets grow.
const GROWTH_BITS: u32 = 2;
/// The number of old buckets that one task of a growth moves.
const TASK_BUCKET_COUNT: usize = 4096;

type Link = OnceLock<Box<Entry>>;

#[repr(C)]
struct Entry {
    key: u128,
    next: Link,
    moves: NodeMoves,
}

/// A chained hash table. It grows, or forgets everything, only while no thread reads it.
pub(super) struct MoveCache {
    buckets: Box<[Link]>,
    byte_limit: usize,
    thread_count: usize,
    entry_count: SharedCounter,
    byte_count: SharedCounter,
}

fn create_buckets(bit_count: u32) -> Box<[Link]> {
    (0..1usize << bit_count).map(|_| Link::new()).collect()
}

/// Uses the high bits, so that a range of buckets grows into a range.
#[inline]
fn get_bucket_index(key: u128, bucket_count: usize) -> usize {
    (((key >> 64) * bucket_count as u128) >> 64) as usize
}

impl MoveCache {
    pub fn new(byte_limit: usize, thread_count: usize) -> Self {
        Self {
            buckets: create_buckets(INITIAL_BUCKET_BITS),
            byte_limit,
            thread_count,
            entry_count: SharedCounter::default(),
            byte_count: SharedCounter::default(),
        }
    }

    #[inline(always)]
    fn get_bucket(&self, key: u128) -> &Link {
        &self.buckets[get_bucket_index(key, self.buckets.len())]
    }

    #[inline(always)]
    pub fn find_moves(&self, key: u128) -> Option<&NodeMoves> {
        let mut entry = self.get_bucket(key).get()?;
        while entry.key != key {
            entry = entry.next.get()?;
        }
        Some(&entry.moves)
    }

    /// Stores `moves`, unless a racing thread has stored those of `key`. Returns the stored ones.
    pub fn insert_moves(&self, key: u128, moves: NodeMoves) -> &NodeMoves {
        let mut link = self.get_bucket(key);
        self.entry_count.add_count(1);
        self.byte_count
            .add_count(size_of::<Entry>() + moves.count_heap_bytes());
        let mut created = Some(Box::new(Entry {
            key,
            next: Link::new(),
            moves,
        }));
        loop {
            let entry = link.get_or_init(|| created.take().expect("the entry is stored once"));
            if entry.key == key {
                return &entry.moves;
            }
            link = &entry.next;
        }
    }

    fn is_full(&self) -> bool {
        self.byte_count.get_count() > self.byte_limit
    }

    /// Returns whether the readers should stop for [`Self::grow_or_clear`].
    pub fn needs_maintenance(&self) -> bool {
        self.is_full() || self.entry_count.get_count() * 2 > self.buckets.len()
    }

    fn remove_entries(&mut self) {
        (self.entry_count, self.byte_count) = Default::default();
        let tasks = self.buckets.chunks_mut(TASK_BUCKET_COUNT);
        run_tasks(tasks, self.thread_count, |links| links.fill_with(Link::new));
    }

    /// Empties the cache if it is full, or adds buckets if it has fewer than two for each entry.
    pub fn grow_or_clear(&mut self) {
        if self.is_full() {
            self.remove_entries();
        } else if self.needs_maintenance() {
            let bit_count = self.buckets.len().trailing_zeros() + GROWTH_BITS;
            let mut old = std::mem::replace(&mut self.buckets, create_buckets(bit_count));
            let targets = self.buckets.chunks_mut(TASK_BUCKET_COUNT << GROWTH_BITS);
            let tasks = old.chunks_mut(TASK_BUCKET_COUNT).zip(targets);
            run_tasks(tasks, self.thread_count, |(sources, targets)| {
                for source in sources {
                    while let Some(mut entry) = source.take() {
                        let index = get_bucket_index(entry.key, 1 << bit_count) % targets.len();
                        *source =
                            std::mem::replace(&mut entry.next, std::mem::take(&mut targets[index]));
                        targets[index] = entry.into();
                    }
                }
            });
        }
    }
}

impl Drop for MoveCache {
    /// Freeing the entries on one thread can take a fifth of a parallel search.
    fn drop(&mut self) {
        self.remove_entries();
    }
}
