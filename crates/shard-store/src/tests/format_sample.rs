//! The sample by which a build notices an edit of the store's encodings.

use super::*;
use crate::format_sample::{
    CONTENTS_HASH, SAMPLE, SOURCES, Sample, describe_deviation, describe_edit, hash_contents,
};

/// Repeats the operations of the store that wrote [`SAMPLE`]. Returns it, and what this build writes.
fn write_sample() -> (Store, Sample) {
    let (mut store, mut sample) = (Store::default(), Sample::default());
    for round in 0..4 {
        let (client, key) = (FIRST_TIMESTAMP_CLIENT + round, 3 * round);
        let create_commit = |key, value_length, is_transaction| Operation::Commit {
            client,
            key,
            value_length,
            is_transaction,
        };
        let operations = [
            create_commit(key, Some(70 * usize::from(round)), false),
            create_commit(key + 1, Some(5), true),
            create_commit(key / 2, None, round % 2 == 0),
            Operation::Conflict { client },
            Operation::Prepare {
                client,
                key: key + 2,
                is_deletion: round == 2,
            },
            Operation::Decide {
                rank: 1,
                is_committed: round == 1,
            },
        ];
        // The rounds have integers of different lengths, and records with one and with several changes.
        for (operation, number) in operations.iter().zip(1 << (12 * round)..) {
            apply_operation(&mut store, operation, number);
            if store.has_changes()
                && (round % 2 == 1 || matches!(operation, Operation::Decide { .. }))
            {
                let mut changes = Vec::new();
                store.take_changes(&mut changes, None);
                sample.0.push(changes);
            }
        }
    }
    for phase in 0..PHASE_COUNT {
        store.set_phase(phase);
        let (mut cursor, mut chunks, mut is_last) = (Vec::new(), Vec::new(), false);
        while !is_last {
            let mut chunk = Vec::new();
            is_last = store.write_chunk(&mut cursor, 1 << 20, &mut chunk);
            chunks.push(chunk);
        }
        sample.1.push(chunks);
    }
    (store, sample)
}

#[test]
fn this_build_reads_the_sample_as_its_writer_did() {
    let (store, sample) = write_sample();
    assert_eq!(hash_contents(&store), CONTENTS_HASH);
    assert_eq!(describe_deviation(&encode(&sample)), "");
    assert_eq!(Store::default().describe_format(), "");
}

/// To a reader, other bytes are the same as another meaning of the same bytes.
#[test]
fn another_meaning_of_a_change_or_chunk_changes_the_format() {
    let sample: Sample = decode(SAMPLE).unwrap();
    let edit_value = |bytes: &mut Vec<u8>| {
        if let Some(index) = bytes.windows(5).position(|value| value == [10; 5]) {
            bytes[index + 2] += 1;
        }
    };
    let (mut changes, mut chunks) = (sample.clone(), sample);
    changes.0.iter_mut().for_each(edit_value);
    chunks.1.iter_mut().flatten().for_each(edit_value);
    for sample in [changes, chunks] {
        assert_ne!(describe_deviation(&encode(&sample)), "");
    }
}

#[test]
fn the_sources_are_declared_compatible() {
    assert_eq!(
        describe_edit(SOURCES),
        "",
        "if this build reads all stored data as before, set COMPATIBLE_SOURCE_HASH to this hash"
    );
}

#[test]
fn an_edit_of_code_changes_the_format_although_no_sample_shows_it() {
    let describe_replacement = |old: &str, new: &str| {
        let sources = Vec::from_iter(SOURCES.iter().map(|source| source.replace(old, new)));
        assert_ne!(sources, SOURCES);
        describe_edit(&Vec::from_iter(sources.iter().map(String::as_str)))
    };
    assert_ne!(describe_replacement("to_le_bytes", "to_be_bytes"), "");
    assert_eq!(describe_replacement("/// ", "/// Edited. "), "");
    assert_eq!(describe_replacement("\n", "\r\n"), "");
}

#[test]
fn the_sources_include_every_file() {
    let mut paths = vec![std::path::PathBuf::from(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/src"
    ))];
    while let Some(path) = paths.pop() {
        if path
            .file_stem()
            .is_some_and(|stem| stem == "tests" || stem == "format_sample")
        {
            continue;
        } else if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let source = std::fs::read_to_string(&path).unwrap();
            assert!(SOURCES.contains(&source.as_str()), "SOURCES lacks {path:?}");
        }
    }
}
