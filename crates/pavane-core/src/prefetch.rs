//! Hints that load memory into the cache without waiting for it.
//!
//! A plain load cannot replace them: it holds up every later instruction, so far fewer misses overlap.
//! See journal/store-memory-layout.md.

const CACHE_LINE_BYTES: usize = 64;

/// Beyond this length the processor's own prefetcher has noticed a sequential access.
const MAX_RANGE_BYTES: usize = 1 << 10;

/// The part of a value that is loaded. A step reads few fields of a large one.
const MAX_VALUE_BYTES: usize = 4 * CACHE_LINE_BYTES;

/// Starts to load the `byte_count` bytes at `start`, which may be any address, up to 1 KiB.
#[inline]
pub fn prefetch_range<T>(start: *const T, byte_count: usize) {
    let (start, last_offset) = (start.cast::<i8>(), byte_count.clamp(1, MAX_RANGE_BYTES) - 1);
    // The number of iterations does not depend on the alignment, so a constant length unrolls.
    for index in 0..last_offset.div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(index * CACHE_LINE_BYTES));
    }
    prefetch_line(start.wrapping_add(last_offset));
}

#[inline]
fn prefetch_line(_address: *const i8) {
    // SAFETY: every x86-64 processor has the instruction, and it neither faults nor changes memory.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address, std::arch::x86_64::_MM_HINT_T0)
    }
}

/// Starts to load the first 256 bytes of `value`, without what it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    prefetch_range(start, size_of_val(value).min(MAX_VALUE_BYTES));
}
