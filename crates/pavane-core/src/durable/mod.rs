//! Types that log their changes instead of their contents.
//!
//! A role's stored form is a stream of changes, interleaved with *checkpoint passes* that write
//! each field in chunks while it keeps changing. To rebuild a field, the node takes a default
//! value, calls [`Durable::begin_rebuild`], and applies all changes and chunks from the start of a
//! complete pass in their logged order. Changes must therefore apply to a partial value: "set key
//! to 5", not "increment key". [`Logged`] derives such changes for a small value.
//!
//! A large value can be *phased*: a pass then writes only what has not changed for a cycle of
//! [`PHASE_COUNT`] passes, and a rebuild reads that many passes. See [`Durable::get_phased_bytes`].

/// Implements `apply_changes` and `apply_chunk` by their converting forms.
macro_rules! apply_without_conversion {
    () => {
        fn apply_changes(&mut self, changes: &[u8], offset: Option<u64>) -> io::Result<()> {
            self.convert_changes(changes, offset, &Conversion::default())
        }

        fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
            self.convert_chunk(chunk, &Conversion::default())
        }
    };
}

mod binding;
mod cell;
mod delta;
mod identity;
mod legacy_changes;
mod logged;
mod migrated_keys;
mod sequence;
mod sequence_undo;
mod spill_sequence;
mod table;

pub use binding::Binding;
pub use cell::Cell;
pub use identity::ValueIdentity;
pub(crate) use logged::invalidate_delta_bases;
pub use logged::{Changeable, Logged};
pub(crate) use migrated_keys::{KeyCollision, refuse_merged_keys};
pub use sequence::Sequence;
pub use spill_sequence::SpillSequence;
pub use table::Table;

use crate::Value;
use crate::codec::create_error;
use crate::schema::Conversion;
use std::io;

/// The number of passes in which a phased value writes each of its elements. It is part of the
/// stored format.
pub const PHASE_COUNT: u8 = 8;

/// How a deposed leader reverts the uncommitted changes of a [`Durable`] type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UndoMethod {
    /// It drops the whole role, and applies the log again.
    Rebuild,
    /// The node keeps one chunk with the whole value, and the changes since. It applies them to a
    /// default value after [`Durable::begin_rebuild`]. This suits a small value that is not phased.
    Snapshot,
    /// The type implements [`Durable::take_undo`] and [`Durable::apply_undo`].
    Inverse,
}

/// The type of a `durable` field. Its Borsh encoding is the whole value, without pending changes.
///
/// A replay starts from the `Default` of the type, so a build with another one refuses the stored data. The
/// pending changes of that value are not logged.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be the type of a `durable` field",
    label = "this type does not record its changes",
    note = "use `Cell<{Self}>` for a small value, `Table<K, V>` for a map or `Sequence<T>` for a list"
)]
pub trait Durable: Value {
    /// Returns a `#[borsh(skip)]` field of this value, or the identity of a `Durable` value inside it.
    ///
    /// The pending changes of an assigned value do not describe its difference from the logged one. So a step
    /// that leaves a field of your own type with another identity panics, before any of its outputs.
    fn get_identity(&mut self) -> &mut ValueIdentity;

    /// Whether `take_changes` has something to write.
    fn has_changes(&self) -> bool;

    /// Appends the changes since the last call to `output`. If `output` becomes part of the node's
    /// write-ahead log, `offset` is the position of `output[0]` there.
    fn take_changes(&mut self, output: &mut Vec<u8>, offset: Option<u64>);

    /// Declares that one `take_changes` or `take_undo` may cover several steps, which the checker does
    /// not test. Otherwise a node calls them after each step, without an `offset`, as the checker does.
    /// All values of a type give the same result.
    fn can_batch_changes(&self) -> bool {
        false
    }

    /// Applies what one `take_changes` call wrote, without recording it as a change. `offset` is
    /// the position of `changes[0]` in the write-ahead log.
    fn apply_changes(&mut self, changes: &[u8], offset: Option<u64>) -> io::Result<()>;

    /// Appends the next chunk of the current contents, of about `byte_limit` bytes or empty,
    /// and returns whether it is the last. `byte_limit` is at least 1, and excludes the earlier
    /// contents of `output`. `cursor` is empty for the first chunk and keeps
    /// what this function stores in it. The value has no pending changes. The cursor is logged, and
    /// another replica or a restarted node continues from it.
    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool;

    /// Applies what one `write_chunk` call wrote. It is called only during a rebuild.
    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()>;

    /// Announces that this default value is about to be rebuilt from a checkpoint pass.
    fn begin_rebuild(&mut self) {}

    /// Whether `apply_changes` or `apply_chunk` has left derived state, such as an index, to
    /// `run_deferred_work`. The encoding of the value must not depend on it.
    fn has_deferred_work(&self) -> bool {
        false
    }

    /// May do a few milliseconds of that work. A replica calls it after each slice of its log. With `has_caught_up`,
    /// the calls continue until `has_deferred_work` is false, and nothing may be deferred afterwards.
    fn run_deferred_work(&mut self, _pool: crate::WorkerPool, _has_caught_up: bool) {}

    /// Returns how uncommitted changes are reverted. All values of a type give the same result.
    fn get_undo_method(&self) -> UndoMethod {
        UndoMethod::Rebuild
    }

    /// Sets whether later changes are recorded for `take_undo`. A new or decoded value records none.
    fn set_undo_recording(&mut self, _is_enabled: bool) {}

    /// Whether `take_undo` reverts the pending changes. Otherwise a leader that is deposed before their commit
    /// drops the whole role, as for [`UndoMethod::Rebuild`]. This lets a type bound what it records.
    fn can_undo_changes(&self) -> bool {
        true
    }

    /// Returns what reverts the pending changes. It directly precedes `take_changes`. The result is
    /// never stored or sent, so its format may change.
    fn take_undo(&mut self) -> Vec<u8> {
        Vec::new()
    }

    /// Applies the newest result of `take_undo` that was not applied yet, without recording it as a
    /// change. The value has no pending changes.
    fn apply_undo(&mut self, _undo: &[u8]) -> io::Result<()> {
        Err(create_error("its type does not implement `apply_undo`"))
    }

    /// Returns the approximate size of the contents if the type is phased, and otherwise `None`.
    ///
    /// A phased type keeps, with each element, the phase at its last change. A pass writes the
    /// elements whose phase follows its own, which are the oldest, and an element that a chunk
    /// restores keeps that phase. So any [`PHASE_COUNT`] consecutive passes, with the changes among
    /// them, hold every element, and an element that changes in each cycle is never in a chunk.
    fn get_phased_bytes(&self) -> Option<u64> {
        None
    }

    /// Returns the approximate size of what a phased type writes in the pass of phase 0, beyond
    /// [`Self::get_phased_bytes`]. A replica keeps disk space for it. It does not lengthen a cycle.
    fn get_unphased_bytes(&self) -> u64 {
        0
    }

    /// Sets the phase, below [`PHASE_COUNT`], of the changes and chunks that follow. A default value
    /// has phase 0.
    fn set_phase(&mut self, _phase: u8) {}

    /// Returns the least offset in the write-ahead log that the value may still read.
    fn get_retained_offset(&self) -> Option<u64> {
        None
    }

    /// Whether `take_changes` without an `offset` keeps payloads in memory that belong on the disk.
    #[doc(hidden)]
    fn needs_offset(&self) -> bool {
        false
    }

    /// Adds the offsets of the spilled payloads after `start_offset`, whose bytes a replay ignores.
    #[doc(hidden)]
    fn collect_payload_ranges(&self, _start_offset: u64, _ranges: &mut Vec<std::ops::Range<u64>>) {}

    /// In a replicated role, returns the first entry of the group's log that the value would like to
    /// [read again](crate::Context::request_entries). A replica keeps it while its disk has room.
    fn get_retained_index(&self) -> Option<u64> {
        None
    }

    /// Announces that the write-ahead log is synced, and readable, below `end_offset`.
    fn handle_synced(&mut self, _end_offset: u64) {}

    /// Like `apply_changes`, for changes that may have been stored with other type arguments.
    #[doc(hidden)]
    fn convert_changes(
        &mut self,
        changes: &[u8],
        offset: Option<u64>,
        conversion: &Conversion,
    ) -> io::Result<()> {
        refuse_conversion(conversion)?;
        self.apply_changes(changes, offset)
    }

    /// Like `apply_chunk`, for a chunk that may have been stored with other type arguments.
    #[doc(hidden)]
    fn convert_chunk(&mut self, chunk: &[u8], conversion: &Conversion) -> io::Result<()> {
        refuse_conversion(conversion)?;
        self.apply_chunk(chunk)
    }

    /// Returns whether `write_chunk` can continue from `cursor`. A build that had the same contents
    /// stored it with `chunk`, which it wrote from `previous_cursor`. That is `None` unless it was valid.
    #[doc(hidden)]
    fn is_cursor_valid(
        &self,
        _previous_cursor: Option<&[u8]>,
        _chunk: &[u8],
        _cursor: &[u8],
    ) -> bool {
        true
    }

    /// Makes the next record hold the whole value if a replay would start from the `Default` of a
    /// type argument, which another build may define differently.
    #[doc(hidden)]
    fn log_default(&mut self) {}

    /// Whether a node replays the changes of a migration on a copy of the value, if it has no binding.
    #[doc(hidden)]
    fn needs_migration_check(&self) -> bool {
        true
    }

    /// Describes what the schema of a custom type omits. It is called on a default value, and a build refuses
    /// data that was stored with another result.
    #[doc(hidden)]
    fn describe_format(&mut self) -> String {
        crate::schema::describe_default(self)
    }

    /// Returns [`Changeable::has_legacy_behaviour`] of a [`Logged`] value.
    #[doc(hidden)]
    fn can_replay_legacy_changes(&self) -> bool {
        true
    }

    /// Completes a rebuilt value before its role starts in `build`.
    #[doc(hidden)]
    fn open_value(&mut self, _build: &crate::BuildIdentity) -> io::Result<()> {
        Ok(())
    }

    /// Returns the binding of a value whose replacement the node can log, as one chunk that follows
    /// `begin_rebuild`.
    #[doc(hidden)]
    fn get_binding(&mut self) -> Option<&mut Binding> {
        None
    }
}

/// Drops the pending changes of a default value, which a replay starts from. A record with them would
/// revert the logged changes since.
pub(crate) fn discard_default_changes(value: &mut dyn Durable) {
    if value.has_changes() {
        value.take_changes(&mut Vec::new(), None);
    }
}

/// Returns whether the type of `field` is not one of this module.
pub(crate) fn is_custom_type(field: &mut dyn Durable) -> bool {
    field.get_binding().is_none()
}

/// Returns whether a node takes the changes of `field` after each step.
pub(crate) fn is_unbatched(field: &mut dyn Durable) -> bool {
    is_custom_type(field) && !field.can_batch_changes()
}

fn refuse_conversion(conversion: &Conversion) -> io::Result<()> {
    match conversion.is_identity() {
        true => Ok(()),
        false => Err(create_error(
            "its type arguments have changed, and it is no type of the library",
        )),
    }
}
