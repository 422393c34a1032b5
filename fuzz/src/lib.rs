//! What the fuzz targets and the generator of their seeds share.

use std::alloc::System;
use std::sync::Arc;

use pavane_core::{Membership, Mode, Node, NodeConfig};

#[path = "../../protocols/metastore/tests/simulation/cluster.rs"]
pub mod cluster;

/// An input is at most 16 KiB, so a decoder that needs more memory than this trusts a stored length.
const MAX_HEAP_BYTES: usize = 128 << 20;

/// libFuzzer's own limit on allocations works only with a sanitizer.
#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, MAX_HEAP_BYTES);

/// Ends each element of an input. Unlike a length prefix, it survives insertions and deletions.
pub const SEPARATOR: [u8; 4] = [0xfe, 0xed, 0xfa, 0xce];

/// Iterates over the elements of `input`, each as its first byte and the rest.
pub fn split_elements(mut input: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    std::iter::from_fn(move || {
        let tag = *input.split_off_first()?;
        let mut windows = input.windows(SEPARATOR.len());
        let length = windows.position(|window| window == SEPARATOR);
        let element = input.split_off(..length.unwrap_or(input.len()))?;
        _ = input.split_off(..SEPARATOR.len());
        Some((tag.into(), element))
    })
}

/// The nodes that [`create_node`] creates, which together have every kind of durable state.
pub const STORED_KIND_COUNT: usize = 4;

/// Creates a plain shard, a plain sequencer, a replica, or a node with a durable procedure.
pub fn create_node(kind_index: usize) -> Node {
    let store_groups = [("shard", 1), ("sequencer", 1), ("gateway", 1)];
    let system = metastore::describe_system();
    let (kind, membership, node_index) = match kind_index {
        0 | 1 => (
            [metastore::nodes::shard, metastore::nodes::sequencer][kind_index](),
            Membership::without_replication(&system, &store_groups),
            kind_index,
        ),
        2 => (
            metastore::nodes::shard(),
            Membership::new(&system, &store_groups),
            0,
        ),
        _ => (
            saga::nodes::agency(),
            Membership::new(
                &saga::describe_system(),
                &[("agency", 1), ("airline", 1), ("hotel", 1)],
            ),
            0,
        ),
    };
    let config = NodeConfig {
        membership: Arc::new(membership.unwrap()),
        node_index,
        parameters: Arc::default(),
        seed: 0,
        mode: Mode::Production,
        volatile_fields: Vec::new(),
    };
    Node::new(&kind, config)
}

/// Lists the codecs of all messages of the store.
pub fn list_message_codecs() -> Vec<pavane_core::Codec> {
    use metastore::nodes::{gateway, sequencer, shard, storage};
    let programs = [shard(), sequencer(), gateway(), storage()].map(|kind| kind.programs);
    let parts = programs.iter().flatten().flat_map(|program| &program.parts);
    let points = parts.flat_map(|part| part.points);
    points.map(|point| point.codec).collect()
}
