//! Shows an edit of the encodings that no schema describes: those of commits, parts, entries and outcomes.
//!
//! `format_sample.bin` has the changes and the chunks of one small store, as version 0.7.0 wrote them. It never
//! changes. A build that reads other contents from it describes its format differently, and so refuses stored data.
//! So does a build with any other edit of this crate's code, until [`COMPATIBLE_SOURCE_HASH`] declares it.

use crate::{Payload, Store};
use pavane::{Durable, decode, encode_into};
use std::io;
use xxhash_rust::xxh3::xxh3_64;

pub const SAMPLE: &[u8] = include_bytes!("format_sample.bin");

/// The result of [`hash_contents`] for the store that wrote [`SAMPLE`].
pub const CONTENTS_HASH: u64 = 16_107_279_145_396_454_111;

/// Declares that the [`SOURCES`] with this hash read all stored data as the earlier releases did.
pub const COMPATIBLE_SOURCE_HASH: u64 = 9_084_290_369_261_328_410;

/// Every other file of this crate, apart from its tests.
pub const SOURCES: &[&str] = &[
    include_str!("apply.rs"),
    include_str!("archive/early.rs"),
    include_str!("archive/mod.rs"),
    include_str!("archive/reader.rs"),
    include_str!("archive/writer.rs"),
    include_str!("arena.rs"),
    include_str!("attempt.rs"),
    include_str!("checkpoint.rs"),
    include_str!("clients.rs"),
    include_str!("compression/bits.rs"),
    include_str!("compression/legacy.rs"),
    include_str!("compression/mod.rs"),
    include_str!("compression/packer.rs"),
    include_str!("compression/unpacker.rs"),
    include_str!("content_hash.rs"),
    include_str!("entry.rs"),
    include_str!("forgotten.rs"),
    include_str!("history.rs"),
    include_str!("index_builder.rs"),
    include_str!("index_page.rs"),
    include_str!("json_integer.rs"),
    include_str!("key_index.rs"),
    include_str!("key_table.rs"),
    include_str!("legacy_outcomes.rs"),
    include_str!("lib.rs"),
    include_str!("outcome_queue.rs"),
    include_str!("outcomes.rs"),
    include_str!("partition.rs"),
    include_str!("parts.rs"),
    include_str!("record.rs"),
    include_str!("renumbering.rs"),
    include_str!("replay_queue.rs"),
    include_str!("retries.rs"),
    include_str!("shard_map.rs"),
    include_str!("transfer.rs"),
    include_str!("types.rs"),
    include_str!("views.rs"),
    include_str!("undo.rs"),
];

/// The results of `take_changes`, and the chunks of each phase.
pub type Sample = (Vec<Vec<u8>>, Vec<Vec<Vec<u8>>>);

/// Hashes what clients can learn from `store`, in a form that uses none of those encodings.
pub fn hash_contents(store: &Store) -> u64 {
    let (contents, output) = (&store.contents, &mut Vec::new());
    store.visit_entries(&[], |entry| {
        encode_into(&entry.to_item(), output);
        true
    });
    for (number, bytes) in (contents.singles.iter_from(0)).chain(contents.transactions.iter_from(0))
    {
        let fragment = Payload::from_history(bytes).to_fragment(number);
        let outcomes = &contents.outcomes;
        let outcome = outcomes.find_outcome(&fragment.entry.client_id, fragment.entry.request_id);
        encode_into(&(fragment, outcome.ok()), output);
    }
    for (id, part) in store.get_parts() {
        let attempt = part.decode_attempt();
        encode_into(&(id, &attempt.commit, attempt.get_part()), output);
    }
    xxh3_64(output)
}

/// Returns the hashes of the stores that the changes and the chunks of `sample` give.
fn replay_sample(sample: &[u8]) -> io::Result<[u64; 2]> {
    let (records, passes): Sample = decode(sample)?;
    let (mut follower, mut rebuilt) = (Store::default(), Store::default());
    (records.iter()).try_for_each(|changes| follower.apply_changes(changes, None))?;
    rebuilt.begin_rebuild();
    for (chunks, phase) in passes.iter().zip(0..) {
        rebuilt.set_phase(phase);
        (chunks.iter()).try_for_each(|chunk| rebuilt.apply_chunk(chunk))?;
    }
    Ok([follower, rebuilt].map(|mut store| {
        while store.has_deferred_work() {
            store.run_deferred_work(Default::default(), true);
        }
        hash_contents(&store)
    }))
}

/// Returns nothing if this build reads `sample` as its writer did, like the schemas of all earlier versions.
pub fn describe_deviation(sample: &[u8]) -> String {
    match replay_sample(sample) {
        Ok([CONTENTS_HASH, CONTENTS_HASH]) => String::new(),
        Ok(hashes) => format!("sample {hashes:x?}"),
        Err(error) => format!("sample: {error}"),
    }
}

/// Returns nothing if `sources` are declared to be compatible.
pub fn describe_edit(sources: &[&str]) -> String {
    match global_order::hash_sources(sources) {
        COMPATIBLE_SOURCE_HASH => String::new(),
        hash => format!("sources {hash}"),
    }
}
