//! Saves a search to a file and resumes it, with any number of threads.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::Xxh3;

use super::Snapshot;
use super::table::FingerprintTable;
use crate::search::CheckpointOptions;
use crate::transitions::{Cause, MessageId, StateId, Transition, Transitions};

const MAGIC: [u8; 8] = *b"pavaneck";
const FORMAT_VERSION: u32 = 2;

/// Hashes the bytes that pass through a reader or writer.
struct Hashed<T>(T, Xxh3);

impl<T: Write> Write for Hashed<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.0.write(bytes)?;
        self.1.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Replaces the file atomically. Ids are saved with their encodings, so they stay valid.
pub(super) fn save_checkpoint(
    options: &CheckpointOptions,
    transitions: &Transitions,
    snapshot: &Snapshot,
    table: &FingerprintTable,
) -> io::Result<()> {
    options.path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let temporary_path = options.path.with_extension("partial");
    let mut output = BufWriter::new(Hashed(File::create(&temporary_path)?, Xxh3::new()));
    (MAGIC, FORMAT_VERSION, options.key).serialize(&mut output)?;
    let counts = transitions.count_interned().map(|count| count as u32);
    counts.serialize(&mut output)?;
    for record in (0..counts[0]).map(|id| transitions.get_state(StateId(id))) {
        (record.node as u32, &*record.bytes).serialize(&mut output)?;
    }
    (0..counts[1]).try_for_each(|id| {
        transitions
            .get_message(MessageId(id))
            .bytes
            .serialize(&mut output)
    })?;
    (0..counts[2]).try_for_each(|id| transitions.get_value(id).bytes.serialize(&mut output))?;
    let encode_taken = |(state, cause, transition): (StateId, Cause, &Transition)| {
        let mut outcomes = transitions.list_transitions(state, cause).iter();
        let outcome = outcomes
            .position(|other| std::ptr::eq(other, transition))
            .unwrap_or(0) as u32;
        match cause {
            Cause::Action(action) => (state.0, false, action as u32, outcome),
            Cause::Message(message) => (state.0, true, message.0, outcome),
        }
    };
    let taken: Vec<_> = transitions.iterate_taken().map(encode_taken).collect();
    (taken, transitions.get_reached_goals(), snapshot).serialize(&mut output)?;
    (table.get_count() as u64).serialize(&mut output)?;
    table.try_visit(|fingerprint| fingerprint.serialize(&mut output))?;
    0u128.serialize(&mut output)?;
    let Hashed(mut file, hasher) = output
        .into_inner()
        .map_err(io::IntoInnerError::into_error)?;
    hasher.digest().serialize(&mut file)?;
    file.sync_all()?;
    fs::rename(temporary_path, &options.path)
}

fn verify_file(file: &mut File, key: u128) -> io::Result<()> {
    let header = <([u8; 8], u32, u128)>::deserialize_reader(&mut *file)?;
    if header != (MAGIC, FORMAT_VERSION, key) {
        return Err(io::Error::other(
            "it belongs to another build, scenario or set of reductions",
        ));
    }
    io::Seek::rewind(file)?;
    let length = file.metadata()?.len().saturating_sub(8);
    let mut sink = Hashed(io::sink(), Xxh3::new());
    io::copy(&mut Read::by_ref(file).take(length), &mut sink)?;
    if u64::deserialize_reader(file)? != sink.1.digest() {
        return Err(io::Error::other("its checksum does not match"));
    }
    io::Seek::rewind(file)
}

/// Fills `table` and the empty `transitions`. An error leaves them usable for a new search.
pub(super) fn load_checkpoint(
    options: &CheckpointOptions,
    transitions: &Transitions,
    table: &mut FingerprintTable,
) -> io::Result<Snapshot> {
    let mut file = File::open(&options.path)?;
    verify_file(&mut file, options.key)?;
    assert_eq!(
        transitions.count_interned(),
        [0; 3],
        "a search resumes on an empty transition layer"
    );
    let input = &mut BufReader::new(file);
    let (_, _, _, counts) = <([u8; 8], u32, u128, [u32; 3])>::deserialize_reader(input)?;
    for _ in 0..counts[0] {
        let (node, bytes) = <(u32, Vec<u8>)>::deserialize_reader(input)?;
        transitions.intern_state(node as usize, &bytes);
    }
    for _ in 0..counts[1] {
        transitions.intern_message(&Vec::deserialize_reader(input)?);
    }
    for _ in 0..counts[2] {
        transitions.intern_value(&Vec::deserialize_reader(input)?);
    }
    let (taken, goals, snapshot) =
        <(Vec<(u32, bool, u32, u32)>, u64, Snapshot)>::deserialize_reader(input)?;
    for (state, is_message, cause, outcome) in taken {
        let cause = if is_message {
            Cause::Message(MessageId(cause))
        } else {
            Cause::Action(cause as usize)
        };
        transitions.record_transition(
            &transitions.list_transitions(StateId(state), cause)[outcome as usize],
        );
    }
    transitions.record_goals(goals);
    // The file lists the slots in order, so the table must have its final size first.
    table.add_count(u64::deserialize_reader(input)? as usize);
    if !table.grow_or_clear(1) {
        while let fingerprint @ 1.. =
            u128::deserialize_reader(input).expect("the checksum was verified")
        {
            table.insert(fingerprint);
        }
    }
    Ok(snapshot)
}
