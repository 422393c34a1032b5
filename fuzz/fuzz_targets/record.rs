//! The records that a node recovers: changes and checkpoint chunks of every durable type, and durable
//! frames. The first tag selects the node.

#![no_main]

use pavane_fuzz::{STORED_KIND_COUNT, create_node, split_elements};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let kind_index = usize::from(data.first().copied().unwrap_or(0)) % STORED_KIND_COUNT;
    let mut node = create_node(kind_index);
    let mut offset = 0;
    for (_, record) in split_elements(data) {
        if node.recover(offset, record).is_err() {
            return;
        }
        offset += record.len() as u64;
    }
    // Frames are decoded at the start. The other nodes would run their protocol on the state.
    if kind_index == STORED_KIND_COUNT - 1 {
        _ = node.start(1);
    }
});
