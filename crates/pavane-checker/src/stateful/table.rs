//! Sets of 128-bit fingerprints: the shared lock-free table, and a worker's filter in front of it.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::sync::atomic::Ordering;
use std::sync::{Mutex, MutexGuard};

use borsh::{BorshDeserialize, BorshSerialize};

use super::parallel::{SharedCounter, run_tasks};
use super::slots::{Slot, Slots};

const SLOT_BYTES: usize = size_of::<Slot>();
/// A probe begins at the start of a cache line, so that one prefetch nearly always covers it.
const LINE_SLOT_COUNT: usize = 64 / SLOT_BYTES;
const PAGE_SLOT_COUNT: usize = 4096 / SLOT_BYTES;
const HUGE_PAGE_SLOT_COUNT: usize = (2 << 20) / SLOT_BYTES;
const LEAST_SLOT_COUNT: usize = 64;
const INITIAL_SLOT_COUNT: usize = 2048;
/// Below this size the table grows fourfold instead of twofold, because each growth stops every worker.
const SMALL_SLOT_COUNT: usize = (16 << 20) / SLOT_BYTES;
/// The number of slots that an insertion tries before it falls back to the overflow set.
const PROBE_LIMIT: usize = 256;
/// Zero marks an empty word, so the lowest bit of each word of a stored fingerprint is set.
const MARK_BITS: u128 = 1 << 64 | 1;

/// The visited states. It grows, or forgets everything, only while no thread inserts.
pub(super) struct FingerprintTable {
    slots: Slots,
    /// Takes the insertions that race with the decision to grow.
    overflow: Mutex<HashSet<u128>>,
    entry_count: SharedCounter,
    slot_count_limit: usize,
}

fn iterate_fingerprints(slots: &[Slot]) -> impl Iterator<Item = u128> {
    let load = |slot: &Slot| {
        let [low, high] = slot.each_ref().map(|word| word.load(Ordering::Relaxed));
        u128::from(high) << 64 | u128::from(low)
    };
    slots.iter().map(load).filter(|&stored| stored != 0)
}

impl FingerprintTable {
    /// Creates a table that never grows past `byte_limit`.
    pub(super) fn new(byte_limit: usize) -> Self {
        let slot_count_limit = (byte_limit / SLOT_BYTES).max(LEAST_SLOT_COUNT);
        Self {
            slots: Slots::new(slot_count_limit.min(INITIAL_SLOT_COUNT)),
            overflow: Mutex::default(),
            entry_count: SharedCounter::default(),
            slot_count_limit,
        }
    }

    /// The index grows with the fingerprint, so a growth reads and writes sequentially.
    #[inline]
    fn get_first_index(&self, fingerprint: u128) -> usize {
        let line_count = (self.slots.len() / LINE_SLOT_COUNT) as u128;
        ((((fingerprint | MARK_BITS) >> 64) * line_count) >> 64) as usize * LINE_SLOT_COUNT
    }

    fn lock_overflow(&self) -> MutexGuard<'_, HashSet<u128>> {
        self.overflow
            .lock()
            .expect("no thread panics under this lock")
    }

    /// Prepares a later [`Self::insert`] of `fingerprint`.
    #[inline]
    pub(super) fn prefetch(&self, fingerprint: u128) {
        pavane_core::prefetch_value(&self.slots[self.get_first_index(fingerprint)]);
    }

    /// Returns whether `fingerprint` is new. The caller reports new ones to [`Self::add_count`].
    #[inline]
    pub(super) fn insert(&self, fingerprint: u128) -> bool {
        let marked = fingerprint | MARK_BITS;
        let (low, high) = (marked as u64, (marked >> 64) as u64);
        for slot in self.slots[self.get_first_index(marked)..]
            .iter()
            .take(PROBE_LIMIT)
        {
            let mut stored = slot[0].load(Ordering::Relaxed);
            if stored == 0 {
                match slot[0].compare_exchange(0, low, Ordering::Relaxed, Ordering::Relaxed) {
                    Ok(_) => {
                        slot[1].store(high, Ordering::Relaxed);
                        return true;
                    }
                    Err(winner) => stored = winner,
                }
            }
            if stored == low {
                while slot[1].load(Ordering::Relaxed) == 0 {
                    std::hint::spin_loop();
                }
                if slot[1].load(Ordering::Relaxed) == high {
                    return false;
                }
            }
        }
        self.insert_overflow(marked)
    }

    #[cold]
    fn insert_overflow(&self, marked: u128) -> bool {
        self.lock_overflow().insert(marked)
    }

    pub(super) fn add_count(&self, new_count: usize) {
        self.entry_count.add_count(new_count);
    }

    pub(super) fn get_count(&self) -> usize {
        self.entry_count.get_count()
    }

    pub(super) fn needs_growth(&self) -> bool {
        self.get_count() * 10 > self.slots.len() * 7
    }

    /// Keeps the table from growing by more than `byte_count`.
    pub(super) fn limit_growth(&mut self, byte_count: usize) {
        let affordable_count = self.slots.len() + byte_count / SLOT_BYTES;
        self.slot_count_limit = self.slot_count_limit.min(affordable_count);
    }

    /// Grows the table if it is 70% full. At its limit it is emptied, and the result is true.
    pub(super) fn grow_or_clear(&mut self, thread_count: usize) -> bool {
        if !self.needs_growth() {
            return false;
        }
        // A growth must leave room for an eighth more entries to be worth its time.
        let needed_count = (self.get_count() * 10).div_ceil(7) / 8 * 9 + 8;
        let factor = if self.slots.len() < SMALL_SLOT_COUNT {
            4
        } else {
            2
        };
        let slot_count = needed_count
            .next_power_of_two()
            .max(self.slots.len() * factor);
        let slot_count = slot_count.min(self.slot_count_limit);
        let old = std::mem::replace(&mut self.slots, Slots::new(slot_count));
        let overflow = std::mem::take(&mut *self.lock_overflow());
        if slot_count < needed_count {
            self.entry_count = SharedCounter::default();
            return true;
        }
        // Each task fills about one huge page or more, and a small table is not worth releasing early.
        let is_small = old.len() < SMALL_SLOT_COUNT;
        let task_length = if is_small {
            HUGE_PAGE_SLOT_COUNT / 4
        } else {
            HUGE_PAGE_SLOT_COUNT
        };
        let starts = (0..old.len()).step_by(task_length);
        run_tasks(starts, thread_count, |start| {
            let sources = start..old.len().min(start + task_length);
            // A page whose first access is a read faults twice, the second time on every core.
            let scale =
                |index: usize| (index as u128 * slot_count as u128 / old.len() as u128) as usize;
            let targets = &self.slots[scale(sources.start)..scale(sources.end)];
            for slot in targets.iter().step_by(PAGE_SLOT_COUNT) {
                let _ = slot[0].compare_exchange(0, 0, Ordering::Relaxed, Ordering::Relaxed);
            }
            iterate_fingerprints(&old[sources.clone()]).for_each(|stored| _ = self.insert(stored));
            if !is_small {
                old.release_range(sources);
            }
        });
        overflow
            .into_iter()
            .for_each(|stored| _ = self.insert(stored));
        false
    }

    /// Writes the number of fingerprints, each of them, and a zero.
    pub(super) fn write_entries(&self, mut output: &mut dyn Write) -> io::Result<()> {
        (self.get_count() as u64).serialize(&mut output)?;
        let overflow = self.lock_overflow();
        let fingerprints = iterate_fingerprints(&self.slots).chain(overflow.iter().copied());
        fingerprints
            .chain([0])
            .try_for_each(|fingerprint| fingerprint.serialize(&mut output))
    }

    /// Reads what [`Self::write_entries`] wrote, unless it exceeds the limit of this table.
    pub(super) fn read_entries(&mut self, mut input: &mut dyn Read) -> io::Result<()> {
        // The file lists the slots in order, so the table must have its final size first.
        self.add_count(u64::deserialize_reader(&mut input)? as usize);
        if !self.grow_or_clear(1) {
            // A new search on a partly filled table would skip states, so this must not return an error.
            while let fingerprint @ 1.. =
                u128::deserialize_reader(&mut input).expect("the checksum was verified")
            {
                self.insert(fingerprint);
            }
        }
        Ok(())
    }
}

/// A direct-mapped cache of the fingerprints that one worker has handled last. Most repeats are
/// among the successors of neighbouring states, so they end here, in the core's own cache.
pub(super) struct RecentFingerprints(Box<[u128]>);

impl RecentFingerprints {
    /// Creates a cache of `2^bit_count` fingerprints.
    pub(super) fn new(bit_count: u32) -> Self {
        Self(vec![0; 1 << bit_count].into())
    }

    #[inline]
    fn get_index(&self, fingerprint: u128) -> usize {
        fingerprint as usize & (self.0.len() - 1)
    }

    #[inline]
    pub(super) fn contains(&self, fingerprint: u128) -> bool {
        self.0[self.get_index(fingerprint)] == fingerprint | MARK_BITS
    }

    /// Returns whether `fingerprint` was absent.
    #[inline]
    pub(super) fn insert(&mut self, fingerprint: u128) -> bool {
        let is_absent = !self.contains(fingerprint);
        self.0[self.get_index(fingerprint)] = fingerprint | MARK_BITS;
        is_absent
    }
}
