//! The checker's tests that a field is nothing but its encoding, and that its log rebuilds it.
//!
//! The checker keeps a state as bytes and restarts a node from those bytes. A real node keeps its
//! values in memory and restarts from logged changes and checkpoint passes. These tests run on each
//! step, and make the two equivalent. Each uses the field itself as scratch space, and leaves it as
//! if it had been decoded.

use super::undo::Image;
use super::{MAXIMUM_CHUNK_BYTES, UNLIMITED_CHUNK_BYTES};
use crate::codec::{is_same_text, raise_missing_encoding};
use crate::durable::{Binding, is_custom_type};
use crate::exposure::format_privately;
use crate::{Durable, Field, PHASE_COUNT, UndoMethod, Value};
use std::{fmt, io};
use xxhash_rust::xxh3::xxh3_128;

/// The slots of a field's cache of passed tests.
const CACHE_SLOT_COUNT: usize = 1 << 10;
/// A pass over a state of the checker that has more chunks than this does not end.
const MAX_CHUNK_COUNT: usize = 1 << 20;

/// Precedes each chunk in its output, as the header of a record does.
const CHUNK_PREFIX: [u8; 16] = [u8::MAX; 16];

/// One input of a rebuild.
enum Input {
    Changes(Vec<u8>),
    Chunk(Vec<u8>),
    Phase(u8),
}

/// The state of the tests of one field.
pub(super) struct Verifier {
    name: &'static str,
    is_volatile: bool,
    /// The encoding of the value on an empty disk.
    initial: Vec<u8>,
    /// The encoding of the value that the log describes.
    logged: Vec<u8>,
    /// What reverts the pending changes, from `take_undo` until they are taken.
    undo: Option<Vec<u8>>,
    /// Whether the undo is verified although the role has no undo log.
    is_undo_forced: bool,
    /// The hashes of the inputs of passed tests, direct-mapped.
    passed_hashes: Vec<u128>,
    /// The encoding and the `Debug` text of the value, as of [`Self::record_current`].
    current: Vec<u8>,
    text: String,
}

fn encode_field(field: &dyn Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    field.encode_value(&mut bytes);
    bytes
}

impl Verifier {
    pub fn new(name: &'static str, field: Field) -> Self {
        let mut verifier = Self {
            name,
            is_volatile: matches!(field, Field::Volatile(_)),
            initial: Vec::new(),
            logged: Vec::new(),
            undo: None,
            is_undo_forced: false,
            passed_hashes: vec![0; CACHE_SLOT_COUNT],
            current: Vec::new(),
            text: String::new(),
        };
        verifier.encode_current(field.into_value());
        verifier.initial = std::mem::take(&mut verifier.current);
        verifier.reset_value();
        verifier
    }

    fn encode_current(&mut self, field: &dyn Value) {
        self.current.clear();
        if let Err(error) = field.try_encode_value(&mut self.current) {
            let name = self.name;
            if self.is_volatile {
                raise_missing_encoding(&format!("the value of `{name}`"), &error.to_string());
            }
            panic!("the value of durable field `{name}` has no encoding: {error}");
        }
    }

    pub fn reset_value(&mut self) {
        self.logged.clone_from(&self.initial);
    }

    /// Verifies the undo of the next changes of `field`, if it has a custom type.
    pub fn enable_undo_verification(&mut self, field: &mut dyn Durable) {
        self.is_undo_forced = is_custom_type(field);
        if self.is_undo_forced {
            field.set_undo_recording(true);
        }
    }

    pub fn wrap_field<'a>(&'a mut self, field: &'a mut dyn Durable) -> VerifiedField<'a> {
        VerifiedField {
            verifier: self,
            field,
        }
    }

    /// Runs `test` unless it has passed on the inputs with this `hash`.
    fn run_once(&mut self, hash: u128, test: impl FnOnce(&Self)) {
        let slot = hash as usize % CACHE_SLOT_COUNT;
        if self.passed_hashes[slot] != hash {
            test(self);
            self.passed_hashes[slot] = hash;
        }
    }

    fn decode_field(&self, field: &mut dyn Value, mut bytes: &[u8]) {
        let name = self.name;
        if let Err(error) = field.decode_value(&mut bytes) {
            panic!("field `{name}` does not decode its own encoding: {error}");
        }
        assert!(
            bytes.is_empty(),
            "field `{name}` decodes only a prefix of its own encoding"
        );
    }

    /// Verifies that decoding the encoding of `field` gives the same value.
    pub fn verify_encoding(&mut self, field: &mut dyn Value) {
        self.record_current(field);
        self.verify_current(field);
    }

    fn record_current(&mut self, field: &dyn Value) {
        self.encode_current(field);
        self.text.clear();
        self.text = format_privately(field, std::mem::take(&mut self.text));
    }

    /// Verifies that the recorded encoding decodes to a value with the recorded text.
    fn verify_current(&mut self, field: &mut dyn Value) {
        let hash = hash_inputs(&[&self.current, self.text.as_bytes()]);
        self.run_once(hash, |Self { name, text, current, .. }| {
            if let Err(error) = field.decode_value(&mut current.as_slice()) {
                panic!("field `{name}` does not decode its own encoding: {error}");
            }
            let decoded_text = format_privately(field, String::new());
            assert!(
                is_same_text(text, &decoded_text),
                "field `{name}` has state outside its encoding: it is {text}, but decodes as {decoded_text}; encode all of it, without `#[borsh(skip)]`"
            );
        });
    }

    /// Verifies that `field`, which reports no changes, has none.
    pub fn verify_unchanged(&mut self, field: &mut dyn Durable) {
        end_undo_recording(field);
        self.verify_encoding(field);
        if self.current != self.logged {
            self.decode_field(field, &self.logged);
            self.compare_rebuilt(field, Ok(()), "it logged no change, so a restart gives");
        }
    }

    fn compare_rebuilt(&self, field: &dyn Durable, result: io::Result<()>, source: &str) {
        let Self { name, text, .. } = self;
        match result {
            Ok(()) if encode_field(field) == self.current => {}
            Ok(()) => panic!("durable field `{name}` is {text}, but {source} {field:?}"),
            Err(error) => {
                panic!("durable field `{name}` is {text}, but {source} an error: {error}")
            }
        }
    }

    /// Verifies that `changes` lead from the logged value to the current one, also during a pass.
    /// They are `None` if the value is logged whole.
    fn verify_changes(&self, field: &mut dyn Durable, changes: Option<&[u8]>) {
        if let Some(changes) = changes {
            self.decode_field(field, &self.logged);
            let result = field.apply_changes(changes, None);
            self.compare_rebuilt(field, result, "a restart from its logged changes gives");
        }
        self.verify_pass(field, 1, None);
        if is_custom_type(field) {
            // With the logged value in one chunk, this is how a snapshot reverts the next changes.
            let (byte_limit, interleaved) = match field.get_undo_method() {
                UndoMethod::Snapshot => (
                    UNLIMITED_CHUNK_BYTES,
                    changes.map(|changes| (0, 1, changes)),
                ),
                _ => (MAXIMUM_CHUNK_BYTES, None),
            };
            self.verify_pass(field, byte_limit, None);
            if interleaved.is_some() {
                self.verify_pass(field, byte_limit, interleaved);
            }
        }
        if let Some(changes) = changes {
            // In the first pass they meet a value that lacks elements. No chunk repairs them in the last.
            let positions: &[_] = match field.get_phased_bytes() {
                Some(_) => &[(0, 0), (PHASE_COUNT - 1, 0), (PHASE_COUNT - 1, 1)],
                None => &[(0, 0), (0, 1)],
            };
            for &(pass_index, chunk_count) in positions {
                self.verify_pass(field, 1, Some((pass_index, chunk_count, changes)));
            }
        }
        self.decode_field(field, &self.current);
    }

    /// Verifies that `undo` leads from the current value to the logged one.
    fn verify_undo(&self, field: &mut dyn Durable, undo: &[u8]) {
        // A node applies it to the value in memory, on whose layout it may rely. With an undo log, the
        // checker itself applies it to a decoded value.
        if !self.is_undo_forced {
            self.decode_field(field, &self.current);
        }
        let result = field.apply_undo(undo);
        if result.is_err() || encode_field(field) != self.logged {
            let actual = result.map_or_else(
                |error| format!("an error: {error}"),
                |()| format!("{field:?}"),
            );
            self.decode_field(field, &self.logged);
            let name = self.name;
            panic!("durable field `{name}` was {field:?}, but undoing its changes gives {actual}");
        }
        self.decode_field(field, &self.current);
    }

    /// Returns the phase of the current value.
    fn find_phase(&self, field: &mut dyn Durable) -> u8 {
        self.decode_field(field, &self.current);
        let phase = (0..PHASE_COUNT).find(|&phase| {
            field.set_phase(phase);
            encode_field(field) == self.current
        });
        phase.unwrap_or(0)
    }

    /// Rebuilds the current value from a checkpoint in chunks of `byte_limit`. With `interleaved`, it starts
    /// on the logged value, and the changes follow that number of chunks of the pass with that index.
    fn verify_pass(
        &self,
        field: &mut dyn Durable,
        byte_limit: usize,
        interleaved: Option<(u8, usize, &[u8])>,
    ) {
        let pass_count = field.get_phased_bytes().map_or(1, |_| PHASE_COUNT);
        // The changes depend on the phase in which they were made.
        let first_phase = match interleaved {
            Some((pass_index, ..)) if pass_count > 1 => {
                self.find_phase(field) + PHASE_COUNT - pass_index
            }
            _ => 0,
        };
        self.decode_field(field, interleaved.map_or(&self.current, |_| &self.logged));
        let mut inputs = Vec::new();
        for pass_index in 0..pass_count {
            let (phase, mut cursor, mut is_complete) =
                ((first_phase + pass_index) % PHASE_COUNT, Vec::new(), false);
            field.set_phase(phase);
            inputs.push(Input::Phase(phase));
            if let Some((_, chunk_count, changes)) =
                interleaved.filter(|position| position.0 == pass_index)
            {
                is_complete =
                    write_chunks(field, &mut cursor, byte_limit, chunk_count, &mut inputs);
                inputs.push(Input::Changes(changes.to_vec()));
                self.decode_field(field, &self.current);
            }
            assert!(
                is_complete
                    || write_chunks(field, &mut cursor, byte_limit, MAX_CHUNK_COUNT, &mut inputs),
                "the checkpoint pass of durable field `{}` does not end within {MAX_CHUNK_COUNT} chunks",
                self.name
            );
        }
        let expected = encode_field(field);
        self.decode_field(field, &self.initial);
        field.begin_rebuild();
        let result = inputs.iter().try_for_each(|input| match input {
            Input::Changes(changes) => field.apply_changes(changes, None),
            Input::Chunk(chunk) => field.apply_chunk(chunk),
            &Input::Phase(phase) => {
                field.set_phase(phase);
                Ok(())
            }
        });
        if result.is_err() || encode_field(field) != expected {
            let source = match interleaved {
                Some(_) => "a restart from a checkpoint pass during which it changed gives",
                None => "a restart from a checkpoint pass gives",
            };
            self.compare_rebuilt(field, result, source);
        }
    }
}

/// A decoded value records no undo, and the `Debug` text of a custom type may show that. Each verification is
/// followed by a call that resumes the recording.
fn end_undo_recording(field: &mut dyn Durable) {
    if is_custom_type(field) {
        field.set_undo_recording(false);
    }
}

/// A streaming hasher takes longer to initialize than these short inputs take to hash.
fn hash_inputs<const COUNT: usize>(inputs: &[&[u8]; COUNT]) -> u128 {
    xxh3_128(
        inputs
            .map(|input| xxh3_128(input).to_le_bytes())
            .as_flattened(),
    )
}

/// Appends at most `chunk_limit` chunks to `inputs`, and returns whether the pass is complete.
fn write_chunks(
    field: &dyn Durable,
    cursor: &mut Vec<u8>,
    byte_limit: usize,
    chunk_limit: usize,
    inputs: &mut Vec<Input>,
) -> bool {
    (0..chunk_limit).any(|_| {
        let mut chunk = CHUNK_PREFIX.to_vec();
        let is_last = field.write_chunk(cursor, byte_limit, &mut chunk);
        assert!(
            chunk.starts_with(&CHUNK_PREFIX),
            "`write_chunk` must only append to `output`"
        );
        chunk.drain(..CHUNK_PREFIX.len());
        inputs.push(Input::Chunk(chunk));
        is_last
    })
}

/// A durable field that verifies each of its changes as the node takes it.
pub(super) struct VerifiedField<'a> {
    verifier: &'a mut Verifier,
    field: &'a mut dyn Durable,
}

impl VerifiedField<'_> {
    /// Runs `apply`, by which the node itself changes the field to a logged value.
    fn apply_logged<R>(&mut self, apply: impl FnOnce(&mut dyn Durable) -> R) -> R {
        let result = apply(self.field);
        self.verifier.logged.clear();
        self.field.encode_value(&mut self.verifier.logged);
        result
    }

    fn verify_changes(&mut self, changes: Option<&[u8]>) {
        let (verifier, field) = (&mut *self.verifier, &mut *self.field);
        end_undo_recording(field);
        verifier.record_current(field);
        let hash = match changes {
            Some(changes) => hash_inputs(&[&verifier.logged, changes, &verifier.current]),
            None => hash_inputs(&[&verifier.current]),
        };
        if let Some(undo) = verifier.undo.take().filter(|_| changes.is_some()) {
            let hash = hash_inputs(&[&hash.to_le_bytes(), &undo]);
            verifier.run_once(hash, |verifier| verifier.verify_undo(field, &undo));
        }
        verifier.verify_current(field);
        verifier.run_once(hash, |verifier| verifier.verify_changes(field, changes));
        verifier.logged.clone_from(&verifier.current);
    }
}

impl fmt::Debug for VerifiedField<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.field.fmt(formatter)
    }
}

impl Value for VerifiedField<'_> {
    fn encode_value(&self, output: &mut Vec<u8>) {
        self.field.encode_value(output);
    }

    fn try_encode_value(&self, output: &mut Vec<u8>) -> io::Result<()> {
        self.field.try_encode_value(output)
    }

    fn decode_value(&mut self, input: &mut &[u8]) -> io::Result<()> {
        self.apply_logged(|field| field.decode_value(input))
    }
}

impl Durable for VerifiedField<'_> {
    fn has_changes(&self) -> bool {
        self.field.has_changes()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        let is_replaced = self
            .get_binding()
            .is_some_and(|binding| binding.is_replaced);
        let forced_method = (self.verifier.is_undo_forced).then(|| self.get_undo_method());
        if forced_method == Some(UndoMethod::Inverse) {
            self.take_undo();
        }
        let start_length = output.len();
        self.field.take_changes(output, None);
        if forced_method == Some(UndoMethod::Snapshot) {
            Image::take_snapshot(self.field);
        }
        self.verify_changes((!is_replaced).then(|| &output[start_length..]));
        if forced_method.is_some() {
            self.field.set_undo_recording(true);
        }
    }

    fn can_batch_changes(&self) -> bool {
        self.field.can_batch_changes()
    }

    fn apply_changes(&mut self, changes: &[u8], _: Option<u64>) -> io::Result<()> {
        self.apply_logged(|field| field.apply_changes(changes, None))
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        self.field.write_chunk(cursor, byte_limit, output)
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.apply_logged(|field| field.apply_chunk(chunk))
    }

    fn begin_rebuild(&mut self) {
        self.apply_logged(|field| field.begin_rebuild());
    }

    fn get_undo_method(&self) -> UndoMethod {
        self.field.get_undo_method()
    }

    fn set_undo_recording(&mut self, is_enabled: bool) {
        self.field.set_undo_recording(is_enabled);
    }

    fn can_undo_changes(&self) -> bool {
        self.field.can_undo_changes()
    }

    fn take_undo(&mut self) -> Vec<u8> {
        self.verifier.undo.insert(self.field.take_undo()).clone()
    }

    fn apply_undo(&mut self, undo: &[u8]) -> io::Result<()> {
        self.apply_logged(|field| field.apply_undo(undo))
    }

    fn get_phased_bytes(&self) -> Option<u64> {
        self.field.get_phased_bytes()
    }

    fn get_unphased_bytes(&self) -> u64 {
        self.field.get_unphased_bytes()
    }

    fn set_phase(&mut self, phase: u8) {
        self.apply_logged(|field| field.set_phase(phase));
    }

    fn get_identity(&mut self) -> &mut crate::ValueIdentity {
        self.field.get_identity()
    }

    fn get_binding(&mut self) -> Option<&mut Binding> {
        self.field.get_binding()
    }
}
