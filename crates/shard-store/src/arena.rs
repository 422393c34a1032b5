//! The memory of a table's entries, in slots of fixed size classes.
//!
//! A general allocator misses the cache several times to free and reuse a cold block, and adds its
//! own header. See journal/store-memory-layout.md.

use crate::Entry;
use pavane::prefetch_range;

/// The version, the length of the key, and a byte that is the phase times `SLOT_STEP_BYTES` plus the
/// length of the padding after the value.
const HEADER_BYTES: usize = 8 + 2 + 1;
const SLOT_STEP_BYTES: usize = 16;
const MIN_PAGE_SLOT_COUNT: u32 = 32;
/// The class of entries above 2 KiB, each of which is an allocation of its own.
const LARGE_CLASS: u8 = 0;
const MAX_SLOT_BYTES: usize = 2048;

/// Slots up to this size have half the step, since padding is a large part of a small entry.
const MAX_SMALL_SLOT_BYTES: usize = 128;
const SMALL_STEP_BYTES: usize = SLOT_STEP_BYTES / 2;
/// The classes that the smaller step adds.
const EXTRA_CLASS_COUNT: usize = MAX_SMALL_SLOT_BYTES / SLOT_STEP_BYTES;

const fn get_slot_bytes(class: u8) -> usize {
    match class as usize * SMALL_STEP_BYTES {
        slot_bytes @ ..=MAX_SMALL_SLOT_BYTES => slot_bytes,
        _ => (class as usize - EXTRA_CLASS_COUNT) * SLOT_STEP_BYTES,
    }
}

/// Returns the number of slots in a page of `class`. They nearly fill a power of two, because an
/// allocator rounds other sizes up by as much as a quarter.
fn count_page_slots(class: u8) -> u32 {
    const COUNTS: [u8; 256] = {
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

    fn new(class: u8, index: u32) -> Self {
        Self { class, index }
    }

    pub fn from_bits(bits: u64) -> Self {
        Self::new((bits >> u32::BITS) as u8, bits as u32)
    }

    pub fn to_bits(self) -> u64 {
        u64::from(self.class) << u32::BITS | u64::from(self.index)
    }

    /// Returns the index of its page, and its byte offset there.
    fn locate_slot(self) -> (usize, usize) {
        let slot_count = count_page_slots(self.class);
        let (page_index, slot_index) = (self.index / slot_count, self.index % slot_count);
        (
            page_index as usize,
            slot_index as usize * self.get_slot_bytes(),
        )
    }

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

/// Returns the class of the slots that fit `entry`, and the bytes that it takes.
fn classify_entry(entry: Entry) -> (u8, usize) {
    let length = HEADER_BYTES + entry.count_bytes();
    let class = match length {
        ..=MAX_SMALL_SLOT_BYTES => length.div_ceil(SMALL_STEP_BYTES) as u8,
        _ if length > MAX_SLOT_BYTES => LARGE_CLASS,
        _ => (length.div_ceil(SLOT_STEP_BYTES) + EXTRA_CLASS_COUNT) as u8,
    };
    (class, length)
}

impl Arena {
    #[inline]
    fn get_slot(&self, handle: Handle) -> &[u8] {
        let (page_index, offset) = handle.locate_slot();
        let page = &self.classes[usize::from(handle.class)].pages[page_index];
        if handle.class == LARGE_CLASS {
            page
        } else {
            &page[offset..][..handle.get_slot_bytes()]
        }
    }

    #[inline]
    fn get_slot_mut(&mut self, handle: Handle) -> &mut [u8] {
        let (page_index, offset) = handle.locate_slot();
        let page = &mut self.classes[usize::from(handle.class)].pages[page_index];
        if handle.class == LARGE_CLASS {
            page
        } else {
            &mut page[offset..][..handle.get_slot_bytes()]
        }
    }

    #[inline]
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

    /// Returns the free slot that [`Self::store_entry`] would take now, if it would take one.
    pub fn predict_slot(&self, entry: Entry, previous: Option<Handle>) -> Option<Handle> {
        let class_index = classify_entry(entry).0;
        if previous.is_some_and(|handle| handle.class == class_index) {
            return None;
        }
        let class = self.classes.get(usize::from(class_index))?;
        let index = *class.free_indices.last()?;
        (index < class.slot_count).then(|| Handle::new(class_index, index))
    }

    /// Starts to load the address that [`Self::prefetch_slot`] reads.
    pub fn prefetch_page_address(&self, handle: Handle) {
        let pages = &self.classes[usize::from(handle.class)].pages;
        prefetch_range(pages.as_ptr().wrapping_add(handle.locate_slot().0), 1);
    }

    pub fn prefetch_slot(&self, handle: Handle) {
        let slot = self.get_slot(handle);
        prefetch_range(slot.as_ptr(), slot.len());
    }

    /// Starts to load the first bytes of a slot, which hold most keys.
    pub fn prefetch_key(&self, handle: Handle) {
        prefetch_range(self.get_slot(handle).as_ptr(), 64);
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
    pub fn store_entry(&mut self, entry: Entry, phase: u8, previous: Option<Handle>) -> Handle {
        let (class, length) = classify_entry(entry);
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
        let page_index = handle.locate_slot().0;
        if page_index == class.pages.len() {
            class.pages.push(
                vec![0; count_page_slots(class_index) as usize * handle.get_slot_bytes()].into(),
            );
        }
        if class_index == LARGE_CLASS {
            class.pages[page_index] = vec![0; length].into();
        }
        handle
    }

    /// A call of [`Self::compact_class`] should follow.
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

    fn remove_last_slot(&mut self, class_index: u8) -> Option<(Handle, Handle)> {
        let last = Handle::new(
            class_index,
            self.classes[usize::from(class_index)].slot_count - 1,
        );
        let contents = (self.get_entry(last).version > 0).then(|| self.get_slot(last).to_vec());
        let class = &mut self.classes[usize::from(class_index)];
        class.slot_count -= 1;
        class
            .pages
            .truncate(class.slot_count.div_ceil(count_page_slots(class_index)) as usize);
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
