//! When node executables use transparent huge pages.
//!
//! Huge pages save a loaded node most of its page faults and TLB misses, but would triple the
//! memory of an idle one. So a node process starts without them, and gets them once it is large.

use std::sync::atomic::{AtomicBool, Ordering};

const LARGE_RESIDENT_BYTES: usize = 16 << 20;

/// Stays false in a program that embeds a node, since the setting applies to the whole process.
static IS_DEFERRED: AtomicBool = AtomicBool::new(false);

/// Disables huge pages in this process, and in those that it starts, until a node in it is large.
/// A launcher calls it too, because the allocator touches its first pages before `main`.
pub fn defer_huge_pages() {
    IS_DEFERRED.store(true, Ordering::Relaxed);
    set_huge_pages(false);
}

/// Enables deferred huge pages if the process has become large. It may read a file in `/proc`.
pub(crate) fn update_huge_pages() {
    if IS_DEFERRED.load(Ordering::Relaxed)
        && read_resident_bytes().is_none_or(|bytes| bytes > LARGE_RESIDENT_BYTES)
    {
        IS_DEFERRED.store(false, Ordering::Relaxed);
        set_huge_pages(true);
    }
}

fn read_resident_bytes() -> Option<usize> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(text.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}

fn set_huge_pages(is_enabled: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!is_enabled);
}
