//! Saves a search to a file and resumes it, with any number of threads.
//!
//! A file holds a header, the transition layer, the part that the engine writes, and a checksum.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::Xxh3;

use crate::search::CheckpointOptions;
use crate::transitions::{Cause, MessageId, StateId, Transition, Transitions};

const MAGIC: [u8; 8] = *b"pavaneck";
const FORMAT_VERSION: u32 = 4;

/// A large file leaves this much of its file system free, for the results and traces of all searches.
const RESERVED_BYTES: u64 = 512 << 20;
/// The bytes between two tests of the free space.
const SPACE_TEST_INTERVAL_BYTES: usize = 32 << 20;

/// The file of an unfinished checkpoint. An error or a cancellation removes it.
struct PartialFile {
    file: File,
    path: PathBuf,
    reserved_bytes: u64,
    untested_bytes: usize,
}

impl PartialFile {
    fn create(path: PathBuf) -> io::Result<Self> {
        Ok(Self {
            file: File::create(&path)?,
            path,
            reserved_bytes: RESERVED_BYTES,
            untested_bytes: 0,
        })
    }
}

impl Write for PartialFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.untested_bytes >= SPACE_TEST_INTERVAL_BYTES {
            self.untested_bytes = 0;
            let space = rustix::fs::fstatvfs(&self.file)?;
            // Some file systems report no size.
            if space.f_blocks > 0
                && space.f_bavail.saturating_mul(space.f_frsize) < self.reserved_bytes
            {
                let message = format!(
                    "less than {} MiB of the disk would remain free",
                    self.reserved_bytes >> 20
                );
                return Err(io::Error::new(io::ErrorKind::StorageFull, message));
            }
        }
        let length = self
            .file
            .write(&bytes[..bytes.len().min(SPACE_TEST_INTERVAL_BYTES)])?;
        self.untested_bytes += length;
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Drop for PartialFile {
    /// After a rename, nothing has this path.
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

fn get_partial_path(options: &CheckpointOptions) -> PathBuf {
    options.path.with_extension("partial")
}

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

const SAVE_FAILURE_PREFIX: &str = "cannot save";
const RESUME_FAILURE_PREFIX: &str = "did not resume from";

/// Returns whether `note` says that a checkpoint could not be saved or read.
pub(crate) fn is_failure(note: &str) -> bool {
    note.starts_with(SAVE_FAILURE_PREFIX) || note.starts_with(RESUME_FAILURE_PREFIX)
}

/// Saves `transitions` and what `write_search` writes. A failure becomes one of `notes`.
pub(crate) fn save_checkpoint(
    options: &CheckpointOptions,
    transitions: &Transitions,
    notes: &mut Vec<String>,
    write_search: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) {
    // A resumed search would not verify the stored steps again, and could pass with their symmetry.
    if transitions.get_asymmetry().is_some() {
        return remove_checkpoint(Some(options));
    }
    if let Err(error) = write_file(options, transitions, write_search) {
        let note = format!("{SAVE_FAILURE_PREFIX} {}: {error}", options.path.display());
        if !notes.contains(&note) {
            notes.push(note);
        }
    }
}

/// Fills the empty `transitions` from the file of `options`, if it exists, and returns the first
/// result of `read_search`. The second is the number of explored states, for the note.
pub(crate) fn resume_checkpoint<T>(
    options: Option<&CheckpointOptions>,
    transitions: &Transitions,
    notes: &mut Vec<String>,
    read_search: impl FnOnce(&mut dyn Read) -> io::Result<(T, u64)>,
) -> Option<T> {
    let options = options.filter(|options| options.path.exists())?;
    let result = read_layer(options, transitions).and_then(|mut input| read_search(&mut input));
    let path = options.path.display();
    notes.push(match &result {
        Ok((_, state_count)) => format!("resumed from {path} after {state_count} states"),
        Err(error) => format!("{RESUME_FAILURE_PREFIX} {path}: {error}"),
    });
    Some(result.ok()?.0)
}

/// Removes the file of a finished search. One that stays behind resumes to the same verdict.
pub(crate) fn remove_checkpoint(options: Option<&CheckpointOptions>) {
    if let Some(options) = options {
        let _ = fs::remove_file(&options.path);
        // A killed process can have left it.
        let _ = fs::remove_file(get_partial_path(options));
    }
}

impl Transitions {
    /// Writes what the steps so far have exercised, and what the machine has recorded about them.
    fn write_coverage(&self, output: &mut impl Write) -> io::Result<()> {
        let views =
            (0..self.get_layout().view_properties.len()).filter(|&view| self.has_view(view));
        let sites = Vec::from_iter(self.list_reached_sites());
        let observations = Vec::from_iter(self.iterate_observations());
        (
            Vec::from_iter(views),
            sites,
            observations,
            self.get_machine().export_reads(),
        )
            .serialize(output)
    }

    fn read_coverage(&self, input: &mut impl Read) -> io::Result<()> {
        let (views, sites, observations, reads) =
            <(Vec<usize>, Vec<u64>, Vec<_>, Vec<u8>)>::deserialize_reader(input)?;
        views.into_iter().for_each(|view| self.record_view(view));
        self.record_sites(sites);
        for (observer, event) in observations {
            self.observe_event(observer, event);
        }
        self.get_machine().import_reads(&reads);
        Ok(())
    }
}

/// Replaces the file atomically. Ids are saved with their encodings, so they stay valid.
fn write_file(
    options: &CheckpointOptions,
    transitions: &Transitions,
    write_search: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    options.path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let partial = PartialFile::create(get_partial_path(options))?;
    let mut output = BufWriter::new(Hashed(partial, Xxh3::new()));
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
    (taken, transitions.get_reached_goals()).serialize(&mut output)?;
    transitions.write_coverage(&mut output)?;
    write_search(&mut output)?;
    let Hashed(mut partial, hasher) = output
        .into_inner()
        .map_err(io::IntoInnerError::into_error)?;
    hasher.digest().serialize(&mut partial)?;
    partial.file.sync_all()?;
    fs::rename(&partial.path, &options.path)
}

fn verify_file(file: &mut File, key: u128) -> io::Result<()> {
    let header = <([u8; 8], u32, u128)>::deserialize_reader(&mut *file)?;
    if header != (MAGIC, FORMAT_VERSION, key) {
        return Err(io::Error::other(
            "it belongs to another build, scenario, engine or set of reductions",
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

/// Fills `transitions`, and returns the rest of the file. An error leaves it usable for a new search.
fn read_layer(
    options: &CheckpointOptions,
    transitions: &Transitions,
) -> io::Result<impl Read + use<>> {
    let mut file = File::open(&options.path)?;
    verify_file(&mut file, options.key)?;
    assert_eq!(
        transitions.count_interned(),
        [0; 3],
        "a search resumes on an empty transition layer"
    );
    let mut reader = BufReader::new(file);
    let input = &mut reader;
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
    let (taken, goals) = <(Vec<(u32, bool, u32, u32)>, u64)>::deserialize_reader(input)?;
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
    transitions.read_coverage(input)?;
    Ok(reader)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_save_keeps_only_the_previous_checkpoint() {
        let directory = tempfile::tempdir().unwrap();
        let options = CheckpointOptions {
            path: directory.path().join("search.checkpoint"),
            interval: Default::default(),
            key: 1,
        };
        let machine = std::sync::Arc::new(crate::testing::specifications::create_two_phase(2));
        let transitions = Transitions::with_watchdog(machine, Default::default(), 0);
        let mut notes = Vec::new();
        save_checkpoint(&options, &transitions, &mut notes, |_| Ok(()));
        save_checkpoint(&options, &transitions, &mut notes, |_| {
            Err(io::ErrorKind::StorageFull.into())
        });
        assert_eq!(notes.len(), 1);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
        verify_file(&mut File::open(&options.path).unwrap(), options.key).unwrap();
    }

    #[test]
    fn a_large_file_leaves_the_reserved_space() {
        let directory = tempfile::tempdir().unwrap();
        let mut partial = PartialFile::create(directory.path().join("search.partial")).unwrap();
        partial.reserved_bytes = u64::MAX;
        partial.write_all(b"small").unwrap();
        partial.untested_bytes = SPACE_TEST_INTERVAL_BYTES;
        assert_eq!(
            partial.write(b"large").unwrap_err().kind(),
            io::ErrorKind::StorageFull
        );
    }
}
