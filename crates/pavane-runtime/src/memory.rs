//! The pages of a node process (journal/page-faults.md).

use std::ops::Range;

/// Twice the checker's stack, so that recursion which passes there fits.
const MAX_STACK_BYTES: usize = 1 << 30;

/// Returns the stack size of an event loop. Only the pages in use take memory, but by default Linux
/// refuses a mapping that exceeds the machine's memory.
pub(crate) fn compute_stack_bytes() -> usize {
    #[cfg(target_os = "linux")]
    let memory_bytes = {
        let info = rustix::system::sysinfo();
        (info.totalram as usize).saturating_mul(info.mem_unit as usize)
    };
    #[cfg(not(target_os = "linux"))]
    let memory_bytes = usize::MAX;
    MAX_STACK_BYTES.min(memory_bytes / 2)
}

/// Disables transparent huge pages in this process, and in those that it starts. A launcher calls it
/// too, because the allocator touches its first pages before `main`.
///
/// On a virtual machine, the fault of one huge page can stall the event loop for over 10 ms. They
/// also triple the memory of an idle node.
pub fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// Removes code and constants from the resident set, since much of them served only the start.
/// They stay in the page cache, from which the next use maps them again.
#[allow(unsafe_code, reason = "`madvise` takes an address")]
pub(crate) fn unmap_file_pages() {
    let text = std::fs::read_to_string("/proc/self/smaps").unwrap_or_default();
    #[cfg(target_os = "linux")]
    for range in list_unmodified_mappings(&text) {
        let start = std::ptr::without_provenance_mut(range.start);
        // SAFETY: the mapping is read-only and has no private page, so its file restores every byte.
        _ = unsafe { rustix::mm::madvise(start, range.len(), rustix::mm::Advice::LinuxDontNeed) };
    }
}

/// Lists the read-only file mappings in `smaps` that no relocation or breakpoint has changed.
fn list_unmodified_mappings(smaps: &str) -> Vec<Range<usize>> {
    let parse_range = |text: &str| {
        let (start, end) = text.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let (mut mappings, mut candidate) = (Vec::new(), None);
    for line in smaps.lines() {
        match Vec::from_iter(line.split_whitespace())[..] {
            [range, "r--p" | "r-xp", _, _, inode, ..] if inode != "0" => {
                candidate = parse_range(range)
            }
            ["Anonymous:" | "Swap:", size, _] if size != "0" => candidate = None,
            ["VmFlags:", ..] => mappings.extend(candidate.take()),
            _ => {}
        }
    }
    mappings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_read_only_file_mappings_without_private_pages_are_unmapped() {
        for (permissions, inode, anonymous_kib, swap_kib, is_expected) in [
            ("r-xp", 7, 0, 0, true),
            ("r--p", 7, 0, 0, true),
            ("r--p", 7, 4, 0, false),
            ("r--p", 7, 0, 4, false),
            ("rw-p", 7, 0, 0, false),
            ("r-xp", 0, 0, 0, false),
        ] {
            let smaps = format!(
                "1000-a000 {permissions} 0 fe:00 {inode} /a\nAnonymous: {anonymous_kib} kB\nSwap: {swap_kib} kB\nVmFlags: rd\n"
            );
            let expected = Vec::from_iter(is_expected.then_some(0x1000..0xa000));
            assert_eq!(list_unmodified_mappings(&smaps), expected, "{smaps}");
        }
    }
}
