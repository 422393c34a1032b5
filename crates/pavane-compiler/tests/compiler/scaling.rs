//! The cost of compiling grows linearly with the length of a choreography.
//!
//! The test compares counts of allocated bytes, which do not depend on the load of the machine.

use crate::{compile_source, wrap_body};
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::time::Instant;

thread_local! {
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods pass their arguments to the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const MIXED_LINES: &str = "\
a.(self.count) -> b.x: u32;
if b.(x > 0) {
    b.(x) -> c.y: u32;
    c.{ self.total += y; }
} else if a.(self.is_done) { return; }
match a.(self.mode) { 0 => { yield b; } _ => {} }
while c.(self.is_busy) {
    c.(1) -> a.z: u32 timeout (DELAY) else { break; }
    wait a.(self.count > z);
}
";

/// Returns sources of `line_count` lines, each with a description.
fn list_sources(line_count: usize) -> [(&'static str, String); 4] {
    let procedures = (0..line_count / 50).map(|index| {
        format!(
            "procedure p{index}() at a: A with b: B, c: C {{ {} }}",
            MIXED_LINES.repeat(5)
        )
    });
    let arms = (0..line_count).map(|index| format!("{index} => {{ a.({index}) -> b._: u32; }}\n"));
    [
        (
            "one procedure",
            wrap_body(&MIXED_LINES.repeat(line_count / 10)),
        ),
        (
            "many procedures",
            wrap_body("") + &procedures.collect::<String>(),
        ),
        (
            "one match",
            wrap_body(&format!("match a.(x) {{ {} }}", arms.collect::<String>())),
        ),
        (
            "early returns",
            wrap_body(&"if a.(x) { a.(1) -> b._: u32; return; }\n".repeat(line_count)),
        ),
    ]
}

fn count_allocated_bytes(source: &str) -> usize {
    let start = ALLOCATED_BYTES.get();
    let diagnostics = compile_source(source).diagnostics;
    assert!(diagnostics.is_empty(), "{diagnostics:?}");
    ALLOCATED_BYTES.get() - start
}

#[test]
fn five_times_the_lines_take_at_most_six_times_the_allocations() {
    for ((shape, small), (_, large)) in list_sources(1_000).into_iter().zip(list_sources(5_000)) {
        let (small, large) = (count_allocated_bytes(&small), count_allocated_bytes(&large));
        assert!(large < 6 * small, "{shape}: {small} bytes, then {large}");
    }
}

#[test]
#[ignore = "a benchmark: run it with --release --nocapture on an idle machine"]
fn print_compilation_times() {
    for line_count in [625, 1_250, 2_500, 5_000] {
        for (shape, source) in list_sources(line_count) {
            let start = Instant::now();
            let byte_count = count_allocated_bytes(&source);
            println!(
                "{shape}, {line_count} lines: {:?}, {} MiB allocated",
                start.elapsed(),
                byte_count >> 20
            );
        }
    }
}
