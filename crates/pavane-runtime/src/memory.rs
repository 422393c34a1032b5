//! Node executables use no transparent huge pages.
//!
//! On a virtual machine, the fault of one huge page can stall the event loop for over 10 ms. They
//! also add half to the memory of a loaded node, and triple that of an idle one (journal/page-faults.md).

/// Disables huge pages in this process, and in those that it starts. A launcher calls it too,
/// because the allocator touches its first pages before `main`.
pub fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}
