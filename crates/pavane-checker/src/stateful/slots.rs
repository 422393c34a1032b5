//! The memory of the fingerprint table.
//!
//! A probe is a random access to gigabytes. Huge pages remove most of its page walk.

#![allow(unsafe_code)]

use std::ops::{Deref, Range};
use std::sync::atomic::AtomicU64;

use memmap2::{MmapMut, MmapRaw};

/// The two words of a fingerprint, or zeros.
pub(super) type Slot = [AtomicU64; 2];

/// An array of slots in an anonymous mapping, which begins zeroed.
pub(super) struct Slots(MmapRaw);

impl Slots {
    pub fn new(slot_count: usize) -> Self {
        let byte_count = slot_count * size_of::<Slot>();
        let mapping = MmapMut::map_anon(byte_count).unwrap_or_else(|error| {
            panic!("cannot map {byte_count} bytes for the state cache: {error}")
        });
        // The advice is optional: a kernel without huge pages refuses it.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(memmap2::Advice::HugePage);
        Self(mapping.into())
    }

    /// Returns the memory of `slots`, which must begin at a page boundary, to the operating system.
    /// They may then read as zeros.
    pub fn release_range(&self, slots: Range<usize>) {
        let (start, length) = (slots.start * size_of::<Slot>(), size_of_val(&self[slots]));
        // SAFETY: the range is inside the private mapping, and is only ever accessed through
        // atomics, for which the replacement by zeros is a valid concurrent store.
        #[cfg(target_os = "linux")]
        let _ = unsafe {
            self.0
                .unchecked_advise_range(memmap2::UncheckedAdvice::DontNeed, start, length)
        };
        #[cfg(not(target_os = "linux"))]
        let _ = (start, length);
    }
}

impl Deref for Slots {
    type Target = [Slot];

    #[inline]
    fn deref(&self) -> &[Slot] {
        // SAFETY: the mapping is page-aligned, initialized, writable, owned by `self` and never
        // accessed as another type. Every bit pattern is a valid slot.
        unsafe {
            std::slice::from_raw_parts(self.0.as_mut_ptr().cast(), self.0.len() / size_of::<Slot>())
        }
    }
}
