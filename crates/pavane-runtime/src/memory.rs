//! How node executables get transparent huge pages.
//!
//! Huge pages save a loaded node TLB misses, but would triple the memory of an idle one, and on a
//! virtual machine one fault can take over 10 ms. So a node process starts without them. Once it is
//! large, a thread populates a huge page ahead of the heap's growth, and all other faults get
//! small pages (journal/page-faults.md).

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread::Thread;

const LARGE_RESIDENT_BYTES: usize = 16 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// mimalloc packs blocks up to this size at ascending addresses. Larger ones are sparse.
const MAX_PACKED_BLOCK_BYTES: usize = 64 << 10;
/// The huge pages of a heap of 32 GiB have distinct slots.
const SLOT_COUNT: usize = 16 << 10;

/// Stays false in a program that embeds a node, since the setting applies to the whole process.
static IS_DEFERRED: AtomicBool = AtomicBool::new(false);
static POPULATOR: OnceLock<Thread> = OnceLock::new();
/// The numbers of the requested huge pages, each in the slot of its remainder. The allocator writes
/// them, so it cannot be a collection that allocates or locks.
static REQUESTED_PAGES: [AtomicU32; SLOT_COUNT] = [const { AtomicU32::new(0) }; SLOT_COUNT];

/// Disables huge pages in this process, and in those that it starts, until a node in it is large.
/// A launcher calls it too, because the allocator touches its first pages before `main`.
pub fn defer_huge_pages() {
    IS_DEFERRED.store(true, Ordering::Relaxed);
    set_huge_pages(false);
}

/// Starts the thread that populates huge pages if the process has become large. It may read a file in `/proc`.
pub(crate) fn update_huge_pages() {
    if IS_DEFERRED.load(Ordering::Relaxed)
        && read_resident_bytes().is_some_and(|bytes| bytes > LARGE_RESIDENT_BYTES)
    {
        IS_DEFERRED.store(false, Ordering::Relaxed);
        let builder = std::thread::Builder::new().name("page-populator".to_owned());
        if let Ok(handle) = builder.spawn(run_populator) {
            _ = POPULATOR.set(handle.thread().clone());
        }
    }
}

/// Requests the huge page after that of a new block of `size` bytes at `address`.
#[inline]
pub(crate) fn request_next_page(address: usize, size: usize) {
    if let Some(populator) = POPULATOR.get()
        && size <= MAX_PACKED_BLOCK_BYTES
    {
        let page_number = address / HUGE_PAGE_BYTES + 1;
        let slot = &REQUESTED_PAGES[page_number % SLOT_COUNT];
        if slot.load(Ordering::Relaxed) != page_number as u32 {
            slot.store(page_number as u32, Ordering::Relaxed);
            populator.unpark();
        }
    }
}

fn run_populator() {
    let (mut populated_pages, mut heap) = (vec![0; SLOT_COUNT], Heap::default());
    loop {
        std::thread::park();
        for (slot, populated) in REQUESTED_PAGES.iter().zip(&mut populated_pages) {
            let page_number = slot.load(Ordering::Relaxed);
            if page_number != *populated {
                *populated = page_number;
                heap.populate_page(page_number as usize * HUGE_PAGE_BYTES);
            }
        }
    }
}

/// The mappings in which faults get small pages.
#[derive(Default)]
struct Heap {
    mappings: Vec<Range<usize>>,
}

impl Heap {
    /// Populates the huge page at `start`, if it is in the same mapping as the byte before it.
    fn populate_page(&mut self, start: usize) {
        let page = start..start + HUGE_PAGE_BYTES;
        let is_match = |mapping: &Range<usize>| mapping.start < start && page.end <= mapping.end;
        if !self.mappings.iter().any(is_match) {
            let Some(mapping) = list_mappings().into_iter().find(is_match) else {
                return;
            };
            advise_range(&mapping, Advice::SmallPages);
            self.mappings.push(mapping);
            set_huge_pages(true);
        }
        // The huge page outlasts the last advice, which applies once the allocator has purged it.
        for advice in [Advice::HugePages, Advice::Populate, Advice::SmallPages] {
            advise_range(&page, advice);
        }
    }
}

fn list_mappings() -> Vec<Range<usize>> {
    let parse_address = |text| usize::from_str_radix(text, 16).ok();
    let text = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let ranges = text.lines().filter_map(|line| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(parse_address(start)?..parse_address(end)?)
    });
    ranges.collect()
}

enum Advice {
    SmallPages,
    HugePages,
    Populate,
}

/// A kernel that refuses `advice` leaves the range to ordinary faults.
#[allow(unsafe_code, reason = "`madvise` takes an address")]
fn advise_range(range: &Range<usize>, advice: Advice) {
    #[cfg(target_os = "linux")]
    {
        let advice = match advice {
            Advice::SmallPages => rustix::mm::Advice::LinuxNoHugepage,
            Advice::HugePages => rustix::mm::Advice::LinuxHugepage,
            Advice::Populate => rustix::mm::Advice::LinuxPopulateWrite,
        };
        let start = std::ptr::without_provenance_mut(range.start);
        // SAFETY: none of these changes the contents or the protection of any address.
        _ = unsafe { rustix::mm::madvise(start, range.len(), advice) };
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
