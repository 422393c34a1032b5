//! A lock-free set of 128-bit fingerprints.

use std::collections::HashSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

const SHARD_COUNT: usize = 64;
const SLOT_BYTES: usize = 16;
/// The number of slots that an insertion tries before it falls back to the overflow set.
const PROBE_LIMIT: usize = 128;

/// Zero marks an empty word, so the lowest bit of each word of a fingerprint is set.
type Slot = [AtomicU64; 2];

/// The visited states. It grows, or forgets everything, only while no thread inserts.
pub(super) struct FingerprintTable {
    shards: Vec<Box<[Slot]>>,
    /// Takes the insertions that race with the decision to grow.
    overflow: Mutex<HashSet<u128>>,
    entry_count: AtomicUsize,
    shard_length_limit: usize,
}

fn create_shard(length: usize) -> Box<[Slot]> {
    (0..length).map(|_| Slot::default()).collect()
}

#[inline]
fn split_words(fingerprint: u128) -> [u64; 2] {
    [fingerprint as u64 | 1, (fingerprint >> 64) as u64 | 1]
}

#[inline]
fn get_shard_index([first, _]: [u64; 2]) -> usize {
    (first >> 58) as usize % SHARD_COUNT
}

/// Returns whether `words` is new, or `None` if its slots are taken.
#[inline]
fn insert_words(shard: &[Slot], [first, second]: [u64; 2]) -> Option<bool> {
    for offset in 0..PROBE_LIMIT.min(shard.len()) {
        let slot = &shard[((second >> 1) as usize + offset) & (shard.len() - 1)];
        let mut stored = slot[0].load(Ordering::Relaxed);
        if stored == 0 {
            match slot[0].compare_exchange(0, first, Ordering::Relaxed, Ordering::Relaxed) {
                Ok(_) => {
                    slot[1].store(second, Ordering::Relaxed);
                    return Some(true);
                }
                Err(winner) => stored = winner,
            }
        }
        if stored == first {
            while slot[1].load(Ordering::Relaxed) == 0 {
                std::hint::spin_loop();
            }
            if slot[1].load(Ordering::Relaxed) == second {
                return Some(false);
            }
        }
    }
    None
}

fn iterate_shard(shard: &[Slot]) -> impl Iterator<Item = [u64; 2]> {
    let words = shard
        .iter()
        .map(|slot| slot.each_ref().map(|word| word.load(Ordering::Relaxed)));
    words.filter(|words| words[0] != 0)
}

impl FingerprintTable {
    /// Creates a table that never grows past about `byte_limit`.
    pub(super) fn new(byte_limit: usize) -> Self {
        let shard_length_limit = 1 << (byte_limit / SLOT_BYTES / SHARD_COUNT).max(1).ilog2();
        Self {
            shards: (0..SHARD_COUNT)
                .map(|_| create_shard(shard_length_limit.min(32)))
                .collect(),
            overflow: Mutex::default(),
            entry_count: AtomicUsize::new(0),
            shard_length_limit,
        }
    }

    /// Reads the first slot of `fingerprint`. Doing so for a batch overlaps the cache misses.
    #[inline]
    pub(super) fn touch_slot(&self, fingerprint: u128) -> u64 {
        let words = split_words(fingerprint);
        let shard = &self.shards[get_shard_index(words)];
        shard[(words[1] >> 1) as usize & (shard.len() - 1)][0].load(Ordering::Relaxed)
    }

    /// Returns whether `fingerprint` is new. The caller reports new ones to [`Self::add_count`].
    #[inline]
    pub(super) fn insert(&self, fingerprint: u128) -> bool {
        let words = split_words(fingerprint);
        insert_words(&self.shards[get_shard_index(words)], words).unwrap_or_else(|| {
            let mut overflow = self
                .overflow
                .lock()
                .expect("no thread panics under this lock");
            overflow.insert(u128::from(words[1]) << 64 | u128::from(words[0]))
        })
    }

    pub(super) fn add_count(&self, new_count: usize) {
        self.entry_count.fetch_add(new_count, Ordering::Relaxed);
    }

    pub(super) fn get_count(&self) -> usize {
        self.entry_count.load(Ordering::Relaxed)
    }

    pub(super) fn needs_growth(&self) -> bool {
        self.entry_count.load(Ordering::Relaxed) * 10 > self.shards[0].len() * SHARD_COUNT * 7
    }

    /// Keeps the table from growing by `byte_count` or more.
    pub(super) fn limit_growth(&mut self, byte_count: usize) {
        let length = self.shards[0].len();
        let affordable = length + byte_count.saturating_sub(1) / SLOT_BYTES / SHARD_COUNT;
        self.shard_length_limit = self.shard_length_limit.min(1 << affordable.ilog2());
    }

    /// Grows the table if it is 70% full. At its limit it is emptied, and the result is true.
    pub(super) fn grow_or_clear(&mut self, thread_count: usize) -> bool {
        if !self.needs_growth() {
            return false;
        }
        let (entry_count, old_length) = (self.entry_count.get_mut(), self.shards[0].len());
        let mut overflow =
            std::mem::take(self.overflow.get_mut().expect("the lock is not poisoned"));
        let needed_length = (*entry_count * 10 / 7 / SHARD_COUNT + 1).next_power_of_two();
        // Small tables grow faster, because each growth stops every worker.
        let factor = if old_length < 1 << 14 { 4 } else { 2 };
        let length = needed_length
            .max(old_length * factor)
            .min(self.shard_length_limit);
        let is_full = length < needed_length.max(old_length + 1);
        let resize_shards = |shards: &mut [Box<[Slot]>]| {
            let mut rejected = Vec::new();
            for shard in shards {
                let old = std::mem::replace(shard, create_shard(length));
                let kept = iterate_shard(&old).take_while(|_| !is_full);
                rejected.extend(kept.filter(|&words| insert_words(shard, words).is_none()));
            }
            rejected
        };
        let rejected = if old_length < 1 << 10 {
            resize_shards(&mut self.shards)
        } else {
            std::thread::scope(|scope| {
                let parts = self.shards.chunks_mut(SHARD_COUNT.div_ceil(thread_count));
                let workers: Vec<_> = parts
                    .map(|part| scope.spawn(|| resize_shards(part)))
                    .collect();
                workers
                    .into_iter()
                    .flat_map(|w| w.join().expect("resizing does not panic"))
                    .collect()
            })
        };
        if is_full {
            *entry_count = 0;
            overflow.clear();
        }
        overflow.extend(
            rejected
                .iter()
                .map(|words| u128::from(words[1]) << 64 | u128::from(words[0])),
        );
        overflow
            .into_iter()
            .for_each(|fingerprint| _ = self.insert(fingerprint));
        is_full
    }

    /// Calls `visit` with every fingerprint.
    pub(super) fn try_visit<E>(&self, visit: impl FnMut(u128) -> Result<(), E>) -> Result<(), E> {
        let overflow = self
            .overflow
            .lock()
            .expect("no thread panics under this lock");
        let words = self.shards.iter().flat_map(|shard| iterate_shard(shard));
        let stored = words.map(|words| u128::from(words[1]) << 64 | u128::from(words[0]));
        stored.chain(overflow.iter().copied()).try_for_each(visit)
    }
}
