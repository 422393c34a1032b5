//! The allocator of node executables: mimalloc, behind a stack of freed blocks for each size.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page, so a short-lived
//! allocation usually misses the cache. A stack returns the block that was used last
//! (journal/request-cost.md, journal/batched-prefetches.md).

#![allow(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::{c_int, c_long};

use mimalloc::MiMalloc;
use pavane_core::prefetch_range;

/// The alignment of cached blocks, and the step between the sizes of the smallest.
const CLASS_BYTES: usize = 16;
/// Above this size there are four classes for each power of two, as in mimalloc.
const MAX_LINEAR_BYTES: usize = 4 * CLASS_BYTES;
const MAX_BLOCK_BYTES: usize = 256 << 10;
const CLASS_COUNT: usize = 4 + 4 * (MAX_BLOCK_BYTES / MAX_LINEAR_BYTES).ilog2() as usize;
/// The size of the blocks in one stack.
const MAX_STACK_BYTES: usize = 512 << 10;
const MIN_STACK_CAPACITY: usize = 8;
/// The blocks that are prefetched together, so that their page walks overlap, and the part of each.
const PREFETCH_BLOCK_COUNT: usize = 8;
const PREFETCH_BLOCK_BYTES: usize = 64;

/// The allocator that `pavane build` links into node executables, and `pavane check` into the checker.
pub struct Allocator;

impl Allocator {
    /// Keeps freed memory for a minute instead of a second. On a virtual machine, faulting it in
    /// again takes milliseconds for each MiB (journal/page-faults.md).
    pub fn delay_purging() {
        // The `mimalloc` crate links the library, and has no binding for this part of mimalloc.h.
        const PURGE_DELAY_OPTION: c_int = 15;
        unsafe extern "C" {
            fn mi_option_set(option: c_int, value: c_long);
        }
        // SAFETY: the option exists, and mimalloc reads it anew at each purge.
        unsafe { mi_option_set(PURGE_DELAY_OPTION, 60_000) }
    }
}

/// Returns the free memory of this thread's heap, and that of no heap, to the kernel. It can take long.
pub(crate) fn release_free_memory() {
    unsafe extern "C" {
        safe fn mi_collect(force: bool);
    }
    release_stacks();
    mi_collect(true);
}

/// The addresses are kept apart from the blocks, which have often left the cache when they are freed.
struct Stack {
    length: Cell<u32>,
    /// It grows only while the thread has a [`StackGuard`].
    capacity: Cell<u16>,
    /// Whether an allocation has found the stack empty since it last grew. A thread that only frees keeps nothing.
    was_empty: Cell<bool>,
    /// An array of `capacity` addresses from `MiMalloc`, unless that is 0.
    blocks: Cell<*mut *mut u8>,
}

/// Empties the stacks at the end of a thread. They have no destructor themselves, because each access
/// would then test whether it is registered.
struct StackGuard;

thread_local! {
    static STACKS: [Stack; CLASS_COUNT] = const {
        [const {
            Stack {
                length: Cell::new(0),
                capacity: Cell::new(0),
                was_empty: Cell::new(false),
                blocks: Cell::new(std::ptr::null_mut()),
            }
        }; CLASS_COUNT]
    };
    static GUARD: StackGuard = const { StackGuard };
}

impl Stack {
    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        let Some(index) = self.length.get().checked_sub(1) else {
            self.was_empty.set(true);
            return None;
        };
        self.length.set(index);
        // SAFETY: the first `length` addresses are initialized.
        let blocks = unsafe { std::slice::from_raw_parts(self.blocks.get(), index as usize + 1) };
        // A batch of requests allocates hundreds of blocks in a row, most of which have left the cache.
        if let [earlier @ .., _] = blocks
            && earlier.len().is_multiple_of(PREFETCH_BLOCK_COUNT)
            && let Some(next_blocks) = earlier.last_chunk::<PREFETCH_BLOCK_COUNT>()
        {
            (next_blocks.iter()).for_each(|&block| prefetch_range(block, PREFETCH_BLOCK_BYTES));
        }
        blocks.last().copied()
    }

    /// Returns false if the stack is full.
    ///
    /// # Safety
    /// `block` is a free block of this stack's class.
    #[inline]
    unsafe fn push_block(&self, block: *mut u8) -> bool {
        let length = self.length.get();
        let has_room = length < self.capacity.get().into();
        if has_room {
            unsafe { self.blocks.get().add(length as usize).write(block) };
            self.length.set(length + 1);
        }
        has_room
    }

    /// Moves the addresses to an array of `capacity`, which is at least `length`, if there is memory for it.
    fn set_capacity(&self, capacity: u16) {
        let get_layout = |capacity: u16| Layout::array::<*mut u8>(capacity.into());
        let (Ok(old_layout), Ok(layout)) = (get_layout(self.capacity.get()), get_layout(capacity))
        else {
            return;
        };
        let mut blocks = std::ptr::null_mut::<*mut u8>();
        // SAFETY: no layout is empty, and the old array has `old_layout` and `length` addresses.
        unsafe {
            if capacity > 0 {
                blocks = MiMalloc.alloc(layout).cast();
                if blocks.is_null() {
                    return;
                }
            }
            if self.length.get() > 0 {
                blocks.copy_from_nonoverlapping(self.blocks.get(), self.length.get() as usize);
            }
            if self.capacity.get() > 0 {
                MiMalloc.dealloc(self.blocks.get().cast(), old_layout);
            }
        }
        self.blocks.set(blocks);
        self.capacity.set(capacity);
    }
}

#[inline]
fn pop_block(class: usize) -> Option<*mut u8> {
    STACKS.with(|stacks| stacks[class].pop_block())
}

/// Grows the full stack of `class` for `block`, or else returns that to mimalloc.
///
/// # Safety
/// `block` is a free block of `class`.
#[inline(never)]
unsafe fn release_block(class: usize, block: *mut u8) {
    let layout = get_class_layout(class);
    STACKS.with(|stacks| {
        let (stack, old_capacity) = (&stacks[class], usize::from(stacks[class].capacity.get()));
        if stack.was_empty.take()
            && (old_capacity + 1) * layout.size() <= MAX_STACK_BYTES
            && GUARD.try_with(|_| {}).is_ok()
        {
            let capacity = (2 * old_capacity).max(MIN_STACK_CAPACITY);
            stack.set_capacity(capacity.min(MAX_STACK_BYTES / layout.size()) as u16);
        }
        if !unsafe { stack.push_block(block) } {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    });
}

/// Returns the blocks in this thread's stacks to mimalloc.
fn release_stacks() {
    STACKS.with(|stacks| {
        for (class, stack) in stacks.iter().enumerate() {
            while let Some(block) = stack.pop_block() {
                // SAFETY: a stack owns its blocks, which have the layout of its class.
                unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
            }
            stack.set_capacity(0);
        }
    });
}

impl Drop for StackGuard {
    fn drop(&mut self) {
        release_stacks();
    }
}

#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    let offset = layout.size().wrapping_sub(1);
    (layout.align() <= CLASS_BYTES && offset < MAX_BLOCK_BYTES).then(|| {
        let doubling_count = ((offset | MAX_LINEAR_BYTES) / MAX_LINEAR_BYTES).ilog2() as usize;
        4 * doubling_count + ((offset / CLASS_BYTES) >> doubling_count)
    })
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    let doubling_count = (class / 4).saturating_sub(1);
    let size = ((class - 4 * doubling_count + 1) * CLASS_BYTES) << doubling_count;
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(size, CLASS_BYTES) }
}

// SAFETY: every block comes from `MiMalloc`, with the layout of its class if it has one, and so
// fits every layout of that class. A block is in at most one stack, and only while it is free.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = find_class(layout) else {
            return unsafe { MiMalloc.alloc(layout) };
        };
        pop_block(class).unwrap_or_else(|| unsafe { MiMalloc.alloc(get_class_layout(class)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = find_class(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if !STACKS.with(|stacks| unsafe { stacks[class].push_block(block) }) {
            unsafe { release_block(class, block) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = find_class(layout);
        if let Some(block) = class.and_then(pop_block) {
            unsafe { block.write_bytes(0, layout.size()) };
            return block;
        }
        unsafe { MiMalloc.alloc_zeroed(class.map_or(layout, get_class_layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (find_class(layout), find_class(new_layout)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, new_size) },
            (old_class, new_class) if old_class == new_class => block,
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_fits() {
        let find_size_class = |size| find_class(Layout::from_size_align(size, 1).unwrap());
        for size in 1..=MAX_BLOCK_BYTES {
            let expected = (0..CLASS_COUNT).find(|&class| get_class_layout(class).size() >= size);
            assert_eq!(find_size_class(size), expected, "{size}");
        }
        assert_eq!(find_size_class(MAX_BLOCK_BYTES), Some(CLASS_COUNT - 1));
        assert_eq!(find_size_class(MAX_BLOCK_BYTES + 1), None);
    }

    #[test]
    fn a_stack_grows_to_its_limit_with_repeated_bursts() {
        let layout = Layout::from_size_align(1024, 1).unwrap();
        let get_length = || STACKS.with(|stacks| stacks[find_class(layout).unwrap()].length.get());
        let lengths = Vec::from_iter((0..9).map(|_| {
            let blocks = Vec::from_iter((0..1000).map(|_| unsafe { Allocator.alloc(layout) }));
            (blocks.into_iter()).for_each(|block| unsafe { Allocator.dealloc(block, layout) });
            get_length()
        }));
        assert_eq!(lengths, [8, 16, 32, 64, 128, 256, 512, 512, 512]);
        release_stacks();
        assert_eq!(get_length(), 0);
    }

    proptest! {
        /// Each block is filled with its index, so an overlap or a short copy changes a byte.
        #[test]
        fn blocks_are_aligned_and_keep_their_contents(
            operations in prop::collection::vec((0..64_u8, prop_oneof![50 => 1..1500_usize, 50 => 1..20_000_usize, 1 => 200_000..300_000_usize], 0..7_u32, any::<bool>()), 0..200),
        ) {
            let mut blocks = [None::<(*mut u8, Layout)>; 64];
            let is_filled = |block: *mut u8, length, byte| {
                unsafe { std::slice::from_raw_parts(block, length) }.iter().all(|&other| other == byte)
            };
            for (index, size, shift, is_replaced) in operations {
                let mut layout = Layout::from_size_align(size, 1 << shift).unwrap();
                let block = match blocks[usize::from(index)] {
                    None => {
                        let block = unsafe { Allocator.alloc_zeroed(layout) };
                        prop_assert!(is_filled(block, size, 0));
                        block
                    }
                    Some((old_block, old_layout)) if is_replaced => {
                        prop_assert!(is_filled(old_block, old_layout.size(), index));
                        unsafe { Allocator.dealloc(old_block, old_layout) };
                        unsafe { Allocator.alloc(layout) }
                    }
                    Some((old_block, old_layout)) => {
                        layout = Layout::from_size_align(size, old_layout.align()).unwrap();
                        let block = unsafe { Allocator.realloc(old_block, old_layout, size) };
                        prop_assert!(is_filled(block, size.min(old_layout.size()), index));
                        block
                    }
                };
                prop_assert_eq!(block.addr() % layout.align(), 0);
                unsafe { block.write_bytes(index, size) };
                blocks[usize::from(index)] = Some((block, layout));
            }
            for (block, layout) in blocks.into_iter().flatten() {
                unsafe { Allocator.dealloc(block, layout) };
            }
        }
    }
}
