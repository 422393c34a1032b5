//! Hides the allocator's calls of the C library, and stops a thread that allocates without end.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use super::library_calls::run_unrecorded;

thread_local! {
    static SUSPENSION_FLAG: Cell<Option<&'static AtomicBool>> = const { Cell::new(None) };
}

/// Returns a flag that, once set, blocks this thread for ever at its next allocation.
pub(crate) fn get_suspension_flag() -> &'static AtomicBool {
    let flag = SUSPENSION_FLAG
        .get()
        .unwrap_or_else(|| Box::leak(Box::default()));
    SUSPENSION_FLAG.set(Some(flag));
    flag
}

#[inline]
fn wait_while_suspended() {
    while SUSPENSION_FLAG
        .get()
        .is_some_and(|flag| flag.load(Ordering::Relaxed))
    {
        std::thread::sleep(Duration::from_secs(3600));
    }
}

/// The global allocator of a checker executable, around the real one.
pub struct InstrumentedAllocator<A>(pub A);

// SAFETY: every method passes its arguments to the same method of `A`.
unsafe impl<A: GlobalAlloc> GlobalAlloc for InstrumentedAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        wait_while_suspended();
        run_unrecorded(|| unsafe { self.0.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        wait_while_suspended();
        run_unrecorded(|| unsafe { self.0.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        wait_while_suspended();
        run_unrecorded(|| unsafe { self.0.realloc(block, layout, new_size) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        run_unrecorded(|| unsafe { self.0.dealloc(block, layout) })
    }
}
