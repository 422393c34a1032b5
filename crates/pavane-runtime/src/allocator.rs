//! The allocator of node executables: mimalloc, behind a stack of freed blocks for each size.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page, so a short-lived
//! allocation usually misses the cache. A stack returns the block that was used last
//! (journal/request-cost.md).

#![allow(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::{c_int, c_long};

use mimalloc::MiMalloc;

/// The alignment of cached blocks, and the step between the sizes of small ones.
const CLASS_BYTES: usize = 16;
const SMALL_CLASS_COUNT: usize = 64;
/// The size of the largest small block, and the step between the sizes of larger ones.
const LARGE_CLASS_BYTES: usize = SMALL_CLASS_COUNT * CLASS_BYTES;
const MAX_BLOCK_BYTES: usize = 16 << 10;
const CLASS_COUNT: usize = SMALL_CLASS_COUNT + MAX_BLOCK_BYTES / LARGE_CLASS_BYTES - 1;
/// The size of the blocks in one stack.
const MAX_STACK_BYTES: usize = 32 << 10;
/// A stack then has an odd number of cache lines, so the stacks use different cache sets.
const MAX_STACK_LENGTH: usize = 71;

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

    /// Returns the free pages of this thread to the kernel at once.
    pub(crate) fn purge_free_pages() {
        unsafe extern "C" {
            safe fn mi_collect(force: bool);
        }
        mi_collect(true);
    }
}

/// Returns the free memory of this thread's heap, and that of no heap, to the kernel. It can take long.
pub(crate) fn release_free_memory() {
    unsafe extern "C" {
        safe fn mi_collect(force: bool);
    }
    mi_collect(true);
}

/// The addresses are kept apart from the blocks, which have often left the cache when they are freed.
#[repr(C)]
struct Stack {
    length: Cell<u32>,
    /// 0 unless the thread has a [`StackGuard`].
    capacity: Cell<u32>,
    blocks: [Cell<*mut u8>; MAX_STACK_LENGTH],
}

/// Enables the stacks of a thread, and empties them at its end. The stacks have no destructor
/// themselves, because each access would then test whether it is registered.
struct StackGuard;

thread_local! {
    static STACKS: [Stack; CLASS_COUNT] = const {
        [const {
            Stack {
                length: Cell::new(0),
                capacity: Cell::new(0),
                blocks: [const { Cell::new(std::ptr::null_mut()) }; MAX_STACK_LENGTH],
            }
        }; CLASS_COUNT]
    };
    static GUARD: StackGuard = {
        set_capacities(MAX_STACK_BYTES);
        StackGuard
    };
}

fn set_capacities(byte_count: usize) {
    STACKS.with(|stacks| {
        for (class, stack) in stacks.iter().enumerate() {
            let capacity = byte_count / get_class_layout(class).size();
            stack.capacity.set(capacity.min(MAX_STACK_LENGTH) as u32);
        }
    });
}

#[inline]
fn pop_block(class: usize) -> Option<*mut u8> {
    STACKS.with(|stacks| {
        let stack = &stacks[class];
        let index = stack.length.get().wrapping_sub(1);
        let block = stack.blocks.get(index as usize)?.get();
        stack.length.set(index);
        Some(block)
    })
}

/// Returns false if the stack is full.
///
/// # Safety
/// `block` is a free block of `class`.
#[inline]
unsafe fn push_block(class: usize, block: *mut u8) -> bool {
    STACKS.with(|stacks| {
        let (stack, length) = (&stacks[class], stacks[class].length.get());
        let Some(element) = stack
            .blocks
            .get(length as usize)
            .filter(|_| length < stack.capacity.get())
        else {
            return false;
        };
        element.set(block);
        stack.length.set(length + 1);
        true
    })
}

/// Returns a block to mimalloc, and enables the stacks at the first call of a thread.
///
/// # Safety
/// `block` is a free block of `class`.
#[inline(never)]
unsafe fn release_block(class: usize, block: *mut u8) {
    _ = GUARD.try_with(|_| {});
    unsafe { MiMalloc.dealloc(block, get_class_layout(class)) }
}

impl Drop for StackGuard {
    fn drop(&mut self) {
        for class in 0..CLASS_COUNT {
            while let Some(block) = pop_block(class) {
                // SAFETY: a stack owns its blocks, which have the layout of its class.
                unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
            }
        }
        set_capacities(0);
    }
}

#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    match layout.size().wrapping_sub(1) {
        _ if layout.align() > CLASS_BYTES => None,
        offset if offset < LARGE_CLASS_BYTES => Some(offset / CLASS_BYTES),
        offset if offset < MAX_BLOCK_BYTES => {
            Some(SMALL_CLASS_COUNT - 1 + offset / LARGE_CLASS_BYTES)
        }
        _ => None,
    }
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    let size = match class.checked_sub(SMALL_CLASS_COUNT) {
        None => (class + 1) * CLASS_BYTES,
        Some(large_class) => (large_class + 2) * LARGE_CLASS_BYTES,
    };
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
        if !unsafe { push_block(class, block) } {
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

    proptest! {
        /// Each block is filled with its index, so an overlap or a short copy changes a byte.
        #[test]
        fn blocks_are_aligned_and_keep_their_contents(
            operations in prop::collection::vec((0..64_u8, prop_oneof![1..1500_usize, 1..20_000_usize], 0..7_u32, any::<bool>()), 0..200),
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
