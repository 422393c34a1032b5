//! Hints that load memory into the cache without waiting for it.
//!
//! A plain load cannot replace them: it holds up every later instruction, so far fewer misses overlap.
//! See journal/store-memory-layout.md.

const CACHE_LINE_BYTES: usize = 64;

/// Beyond this length the processor's own prefetcher has noticed a sequential access.
const MAX_RANGE_BYTES: usize = 1 << 10;

/// The part of a value that is loaded. A step reads few fields of a large one.
const MAX_VALUE_BYTES: usize = 4 * CACHE_LINE_BYTES;

/// The lines that a [`PrefetchBatch`] holds, about as many as a processor has prefetches in flight.
const MAX_LINE_COUNT: usize = 128;

/// Starts to load the `byte_count` bytes at `start`, which may be any address, up to 1 KiB.
#[inline]
pub fn prefetch_range<T>(start: *const T, byte_count: usize) {
    visit_lines(start, byte_count, prefetch_line);
}

#[inline(always)]
fn visit_lines<T>(start: *const T, byte_count: usize, mut visit: impl FnMut(*const i8)) {
    let (start, last_offset) = (start.cast::<i8>(), byte_count.clamp(1, MAX_RANGE_BYTES) - 1);
    // The number of iterations does not depend on the alignment, so a constant length unrolls.
    for index in 0..last_offset.div_ceil(CACHE_LINE_BYTES) {
        visit(start.wrapping_add(index * CACHE_LINE_BYTES));
    }
    visit(start.wrapping_add(last_offset));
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

/// Collects addresses, and prefetches them in one loop.
///
/// A prefetch that misses the TLB retires only after its page walk. Walks therefore overlap only if few
/// instructions and no mispredicted branch lie between them (journal/batched-prefetches.md).
pub struct PrefetchBatch {
    lines: [*const i8; MAX_LINE_COUNT],
    line_count: usize,
}

impl Default for PrefetchBatch {
    #[inline]
    fn default() -> Self {
        Self {
            lines: [std::ptr::null(); MAX_LINE_COUNT],
            line_count: 0,
        }
    }
}

impl PrefetchBatch {
    /// Like [`prefetch_range`], at the latest in the next [`Self::start_loads`].
    #[inline(always)]
    pub fn add_range<T>(&mut self, start: *const T, byte_count: usize) {
        if self.line_count + MAX_RANGE_BYTES / CACHE_LINE_BYTES >= MAX_LINE_COUNT {
            self.start_loads();
        }
        let mut line_count = self.line_count;
        visit_lines(start, byte_count, |line| {
            self.lines[line_count % MAX_LINE_COUNT] = line;
            line_count += 1;
        });
        self.line_count = line_count;
    }

    /// Like [`prefetch_value`], at the latest in the next [`Self::start_loads`].
    #[inline]
    pub fn add_value<T: ?Sized>(&mut self, value: &T) {
        let start = std::ptr::from_ref(value).cast::<u8>();
        self.add_range(start, size_of_val(value).min(MAX_VALUE_BYTES));
    }

    /// Adds the elements of `slice`, up to 1 KiB, without what they point to.
    #[inline]
    pub fn add_slice<T>(&mut self, slice: &[T]) {
        if !slice.is_empty() {
            self.add_range(slice.as_ptr(), size_of_val(slice));
        }
    }

    /// Prefetches what was added, and empties the batch.
    #[inline]
    pub fn start_loads(&mut self) {
        let lines = &self.lines[..std::mem::take(&mut self.line_count)];
        lines.iter().copied().for_each(prefetch_line);
    }
}
