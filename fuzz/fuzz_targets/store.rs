//! The changes and checkpoint chunks of a shard's store, without the length prefixes of a record.
//! An odd tag marks a chunk, and an input with a chunk is a rebuild.

#![no_main]

use pavane::Durable;
use pavane_fuzz::split_elements;
use two_phase_commit::Store;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut store = Store::default();
    if split_elements(data).any(|(tag, _)| tag % 2 == 1) {
        store.begin_rebuild();
    }
    _ = split_elements(data).try_for_each(|(tag, bytes)| match tag % 2 {
        0 => store.apply_changes(bytes, None),
        _ => store.apply_chunk(bytes),
    });
});
