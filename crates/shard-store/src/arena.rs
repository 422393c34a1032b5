//! The memory of a table's entries, in slots of fixed size classes.
//!
//! A general allocator misses the cache several times to free and reuse a cold block, and adds its
//! own header. See journal/store-memory-layout.md.

use crate::Entry;
use pavane::PrefetchBatch;

/// The version, the length of the key, and a byte that is the phase times `SLOT_STEP_BYTES` plus the
/// length of the padding after the value.
const HEADER_BYTES: usize = 8 + 2 + 1;
const SLOT_STEP_BYTES: usize = 16;
const MIN_PAGE_SLOT_COUNT: u32 = 32;
/// The pages of a class double after this many of each size, so that their addresses stay in the cache and the
/// last one wastes little.
const DOUBLING_PAGE_COUNT: u32 = 16;
const MAX_DOUBLING_COUNT: u32 = 4;
/// The class of entries above 2 KiB, each of which is an allocation of its own.
const LARGE_CLASS: u8 = 0;
const MAX_SLOT_BYTES: usize = 2048;

/// Slots up to this size have half the step, since padding is a large part of a small entry.
const MAX_SMALL_SLOT_BYTES: usize = 128;
const SMALL_STEP_BYTES: usize = SLOT_STEP_BYTES / 2;
/// The classes that the smaller step adds.
const EXTRA_CLASS_COUNT: usize = MAX_SMALL_SLOT_BYTES / SLOT_STEP_BYTES;
const CLASS_COUNT: usize = MAX_SLOT_BYTES / SLOT_STEP_BYTES + EXTRA_CLASS_COUNT + 1;

#[inline]
const fn get_slot_bytes(class: u8) -> usize {
    match class as usize * SMALL_STEP_BYTES {
        slot_bytes @ ..=MAX_SMALL_SLOT_BYTES => slot_bytes,
        _ => (class as usize - EXTRA_CLASS_COUNT) * SLOT_STEP_BYTES,
    }
}

/// Returns the number of slots in the first page of `class`. They nearly fill a power of two, because an
/// allocator rounds other sizes up by as much as a quarter.
#[inline]
fn count_page_slots(class: u8) -> u32 {
    static COUNTS: [u8; 256] = {
        let (mut counts, mut class) = ([1; 256], 1u32);
        while class < 256 {
            let slot_bytes = get_slot_bytes(class as u8) as u32;
            counts[class as usize] =
                ((slot_bytes * MIN_PAGE_SLOT_COUNT).next_power_of_two() / slot_bytes) as u8;
            class += 1;
        }
        counts
    };
    COUNTS[usize::from(class)].into()
}

/// The address of an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(Rust, packed)]
pub struct Handle {
    class: u8,
    index: u32,
}

impl Handle {
    /// The number of low bits that [`Self::to_bits`] sets and [`Self::from_bits`] reads.
    pub const BITS: u32 = u8::BITS + u32::BITS;

    #[inline]
    fn new(class: u8, index: u32) -> Self {
        Self { class, index }
    }

    #[inline]
    pub fn from_bits(bits: u64) -> Self {
        Self::new((bits >> u32::BITS) as u8, bits as u32)
    }

    #[inline]
    pub fn to_bits(self) -> u64 {
        u64::from(self.class) << u32::BITS | u64::from(self.index)
    }

    /// Returns the index of its page, its byte offset there, and the slot count of that page.
    #[inline(always)]
    fn locate_slot(self) -> (usize, usize, u32) {
        if self.class == LARGE_CLASS {
            return (self.index as usize, 0, 1);
        }
        let unit_slot_count = count_page_slots(self.class);
        let unit_index = self.index / unit_slot_count;
        let doubling_count = ((unit_index / DOUBLING_PAGE_COUNT) | 1)
            .ilog2()
            .min(MAX_DOUBLING_COUNT);
        let (page_offset, slot_count) = (
            unit_index >> doubling_count,
            unit_slot_count << doubling_count,
        );
        (
            (doubling_count * DOUBLING_PAGE_COUNT + page_offset) as usize,
            (self.index - page_offset * slot_count) as usize * self.get_slot_bytes(),
            slot_count,
        )
    }

    #[inline]
    fn get_slot_bytes(self) -> usize {
        get_slot_bytes(self.class)
    }
}

/// A class, and the indices of some of its slots.
pub type SlotRange = (u8, std::ops::Range<u32>);

#[derive(Clone, Default)]
struct Class {
    pages: Vec<Box<[u8]>>,
    /// The slots in use or free. A free slot has the version 0.
    slot_count: u32,
    free_count: u32,
    /// The free slots. Compaction may leave indices from `slot_count` on, which are skipped.
    free_indices: Vec<u32>,
}

impl Class {
    fn pop_free_index(&mut self) -> Option<u32> {
        let index = std::iter::from_fn(|| self.free_indices.pop())
            .find(|&index| index < self.slot_count)?;
        self.free_count -= 1;
        Some(index)
    }
}

/// Stores entries, and gives memory back when the sizes of values shift.
#[derive(Clone, Default)]
pub struct Arena {
    classes: Vec<Class>,
}

/// By class, how many of the newest free slots have been prefetched.
pub type FreeListDepths = [u8; CLASS_COUNT];

/// Returns the class of the slots that fit `length` bytes, including the header.
#[inline]
fn classify_length(length: usize) -> u8 {
    match length {
        ..=MAX_SMALL_SLOT_BYTES => length.div_ceil(SMALL_STEP_BYTES) as u8,
        _ if length > MAX_SLOT_BYTES => LARGE_CLASS,
        _ => (length.div_ceil(SLOT_STEP_BYTES) + EXTRA_CLASS_COUNT) as u8,
    }
}

impl Arena {
    #[inline(always)]
    fn get_slot(&self, handle: Handle) -> &[u8] {
        let (page_index, offset, _) = handle.locate_slot();
        let page = &self.classes[usize::from(handle.class)].pages[page_index];
        if handle.class == LARGE_CLASS {
            page
        } else {
            &page[offset..][..handle.get_slot_bytes()]
        }
    }

    #[inline(always)]
    fn get_slot_mut(&mut self, handle: Handle) -> &mut [u8] {
        let (page_index, offset, _) = handle.locate_slot();
        let page = &mut self.classes[usize::from(handle.class)].pages[page_index];
        if handle.class == LARGE_CLASS {
            page
        } else {
            &mut page[offset..][..handle.get_slot_bytes()]
        }
    }

    #[inline(always)]
    pub fn get_entry(&self, handle: Handle) -> Entry<'_> {
        let (header, rest) = self
            .get_slot(handle)
            .split_first_chunk::<HEADER_BYTES>()
            .expect("a slot has a header");
        let [version @ .., key_low, key_high, last_byte] = *header;
        let (key, value) = rest[..rest.len() - usize::from(last_byte) % SLOT_STEP_BYTES]
            .split_at(u16::from_le_bytes([key_low, key_high]).into());
        Entry {
            version: u64::from_le_bytes(version),
            key,
            value,
        }
    }

    #[inline]
    pub fn get_phase(&self, handle: Handle) -> u8 {
        self.get_slot(handle)[HEADER_BYTES - 1] / SLOT_STEP_BYTES as u8
    }

    /// Starts to load the first `byte_count` bytes of each slot.
    #[inline]
    pub fn prefetch_slots(&self, handles: &[Handle], byte_count: usize, batch: &mut PrefetchBatch) {
        for &handle in handles {
            let slot = self.get_slot(handle);
            batch.add_range(slot.as_ptr(), slot.len().min(byte_count));
        }
        batch.start_loads();
    }

    /// Adds the free slot that an entry of `entry_bytes` takes after the earlier ones of `depths`, unless
    /// another slot is freed first.
    #[inline]
    pub fn prefetch_free_slot(
        &self,
        entry_bytes: usize,
        depths: &mut FreeListDepths,
        batch: &mut PrefetchBatch,
    ) {
        let class_index = classify_length(HEADER_BYTES + entry_bytes);
        let depth = &mut depths[usize::from(class_index)];
        if let Some(class) = self.classes.get(usize::from(class_index))
            && let Some(&index) = class.free_indices.iter().nth_back((*depth).into())
            && index < class.slot_count
        {
            let slot = self.get_slot(Handle::new(class_index, index));
            batch.add_range(slot.as_ptr(), slot.len());
        }
        *depth = depth.saturating_add(1);
    }

    /// Starts to load the first bytes of each slot, which hold most keys.
    pub fn prefetch_keys(&self, handles: &[Handle]) {
        self.prefetch_slots(handles, 64, &mut PrefetchBatch::default());
    }

    /// Divides all slots into ranges of at most `slot_count`.
    pub fn list_slot_ranges(&self, slot_count: usize) -> Vec<SlotRange> {
        let ranges = (self.classes.iter().zip(0..)).flat_map(|(class, class_index)| {
            let starts = (0..class.slot_count).step_by(slot_count);
            starts.map(move |start| {
                (
                    class_index,
                    start..class.slot_count.min(start + slot_count as u32),
                )
            })
        });
        ranges.collect()
    }

    /// Iterates over the slots that are in use among some of one class.
    pub fn iter_entries(
        &self,
        (class, indices): SlotRange,
    ) -> impl Iterator<Item = (Handle, Entry<'_>)> {
        let handles = indices.map(move |index| Handle::new(class, index));
        (handles.filter(|&handle| !self.get_slot(handle).is_empty()))
            .map(|handle| (handle, self.get_entry(handle)))
            .filter(|(_, entry)| entry.version > 0)
    }

    /// Stores `entry`, in the slot of `previous` if that has the right size.
    #[inline]
    pub fn store_entry(&mut self, entry: Entry, phase: u8, previous: Option<Handle>) -> Handle {
        let length = HEADER_BYTES + entry.count_bytes();
        let class = classify_length(length);
        let is_reusable = |handle: &Handle| handle.class == class && class != LARGE_CLASS;
        let handle = previous
            .filter(is_reusable)
            .unwrap_or_else(|| self.allocate_slot(class, length));

        let slot = self.get_slot_mut(handle);
        let key_length = u16::try_from(entry.key.len()).expect("a key is shorter than 64 KiB");
        slot[..8].copy_from_slice(&entry.version.to_le_bytes());
        slot[8..10].copy_from_slice(&key_length.to_le_bytes());
        slot[10] = phase * SLOT_STEP_BYTES as u8 + (slot.len() - length) as u8;
        let (key, value) = slot[HEADER_BYTES..length].split_at_mut(entry.key.len());
        key.copy_from_slice(entry.key);
        value.copy_from_slice(entry.value);
        handle
    }

    fn allocate_slot(&mut self, class_index: u8, length: usize) -> Handle {
        if self.classes.len() <= class_index.into() {
            self.classes
                .resize_with(usize::from(class_index) + 1, Class::default);
        }
        let class = &mut self.classes[usize::from(class_index)];
        let index = class.pop_free_index().unwrap_or_else(|| {
            class.slot_count += 1;
            class.slot_count - 1
        });
        let handle = Handle::new(class_index, index);
        let (page_index, _, slot_count) = handle.locate_slot();
        if page_index == class.pages.len() {
            class
                .pages
                .push(vec![0; slot_count as usize * handle.get_slot_bytes()].into());
        }
        if class_index == LARGE_CLASS {
            class.pages[page_index] = vec![0; length].into();
        }
        handle
    }

    /// A call of [`Self::compact_class`] should follow.
    #[inline]
    pub fn free_slot(&mut self, handle: Handle) {
        let class_index = usize::from(handle.class);
        self.classes[class_index].free_indices.push(handle.index);
        self.classes[class_index].free_count += 1;
        if handle.class == LARGE_CLASS {
            self.classes[class_index].pages[handle.locate_slot().0] = Box::default();
        } else {
            self.get_slot_mut(handle)[..8].fill(0);
        }
    }

    /// Shrinks the class of `handle` if an eighth of it is free. That may move one entry: the result then
    /// holds the old and the new handle of that entry.
    #[inline]
    pub fn compact_class(&mut self, handle: Handle) -> Option<(Handle, Handle)> {
        let (class_index, mut moved) = (usize::from(handle.class), None);
        while moved.is_none()
            && handle.class != LARGE_CLASS
            && self.classes[class_index].free_count
                > self.classes[class_index].slot_count / 8 + MIN_PAGE_SLOT_COUNT
        {
            moved = self.remove_last_slot(handle.class);
        }
        moved
    }

    #[cold]
    fn remove_last_slot(&mut self, class_index: u8) -> Option<(Handle, Handle)> {
        let last = Handle::new(
            class_index,
            self.classes[usize::from(class_index)].slot_count - 1,
        );
        let contents = (self.get_entry(last).version > 0).then(|| self.get_slot(last).to_vec());
        let class = &mut self.classes[usize::from(class_index)];
        class.slot_count -= 1;
        let (page_index, offset, _) = last.locate_slot();
        class.pages.truncate(page_index + usize::from(offset > 0));
        let Some(contents) = contents else {
            class.free_count -= 1;
            return None;
        };
        let target = Handle::new(
            class_index,
            class.pop_free_index().expect("the class has free slots"),
        );
        self.get_slot_mut(target).copy_from_slice(&contents);
        Some((last, target))
    }

    #[cfg(test)]
    pub fn count_bytes(&self) -> usize {
        self.classes
            .iter()
            .flat_map(|class| &class.pages)
            .map(|page| page.len())
            .sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_slots_fill_each_page_before_the_next() {
        for class in [LARGE_CLASS, 2, 17, classify_length(MAX_SLOT_BYTES)] {
            let (mut page_index, mut slot_index) = (0, 0);
            for handle in (0..40_000).map(|index| Handle::new(class, index)) {
                let (actual_index, offset, slot_count) = handle.locate_slot();
                assert_eq!(
                    (actual_index, offset),
                    (page_index, slot_index * handle.get_slot_bytes())
                );
                assert!(
                    slot_count <= count_page_slots(class).max(handle.index / DOUBLING_PAGE_COUNT)
                );
                slot_index = (slot_index + 1) % slot_count as usize;
                page_index += usize::from(slot_index == 0);
            }
        }
    }
}
