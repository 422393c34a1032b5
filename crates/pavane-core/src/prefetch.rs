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
    let skew = start.addr() % CACHE_LINE_BYTES;
    let first_line = start.cast::<i8>().wrapping_sub(skew);
    for offset in (0..skew + byte_count.min(MAX_RANGE_BYTES)).step_by(CACHE_LINE_BYTES) {
        let _line = first_line.wrapping_add(offset);
        // SAFETY: every x86-64 processor has the instruction, and it neither faults nor changes memory.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch(_line, std::arch::x86_64::_MM_HINT_T0)
        }
    }
}

/// Starts to load the first 256 bytes of `value`, without what it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    prefetch_range(start, size_of_val(value).min(MAX_VALUE_BYTES));
}
