//! A durable value of the user's own type, changed by logical operations.

use super::{Binding, Conversion};
use crate::codec::create_error;
use crate::{Data, Durable, encode, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io, ops::Deref};
use xxhash_rust::xxh3::xxh3_64;

/// The bytes of pending changes above which they are compared with the size of the value.
const MIN_COMPARED_BYTES: usize = 4 << 10;

/// A value up to this size is logged whole, so that no other build ever applies its changes.
const MAX_WHOLE_BYTES: usize = 4 << 10;

/// The changes of a value up to this size end with its checksum in every record. Encoding a larger one
/// that often could stall the node, so it gets a checksum only after changes of twice its size.
const MAX_CHECKED_BYTES: usize = 256 << 10;

/// The byte before each item of a record.
const CHANGE_TAG: u8 = 0;
const VALUE_TAG: u8 = 1;
const CHECKSUM_TAG: u8 = 2;

/// A value with deterministic changes.
pub trait Changeable: Data {
    /// One change.
    type Change: Data;

    /// Applies `change`. A restart applies stored changes again, so new behaviour needs a new variant.
    fn apply_change(&mut self, change: Self::Change);
}

/// Logs each change of `T`. A checkpoint writes `T` whole, so it should stay below a few MiB.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Logged<T> {
    value: T,
    /// Changes are ignored until the checkpoint, which contains them, has been applied.
    is_rebuilding: bool,
    #[borsh(skip)]
    changes: Vec<u8>,
    /// Whether the pending changes have outgrown the value, which is then logged in their place. A
    /// value that is no durable field, and whose changes nothing takes, would otherwise keep them all.
    #[borsh(skip)]
    is_logged_whole: bool,
    /// The length of the value's encoding when it was last measured or read, or 0.
    #[borsh(skip)]
    known_length: usize,
    /// The bytes of the changes that were taken since the last checksum or whole value.
    #[borsh(skip)]
    unchecked_length: usize,
    /// Whether the value was rebuilt from other types, so that it need not match a checksum.
    #[borsh(skip)]
    is_converted: bool,
    /// Whether changes may follow the last whole value in the log.
    #[borsh(skip)]
    has_logged_changes: bool,
    /// Whether changes were replayed since the last whole value or matching checksum.
    #[borsh(skip)]
    has_unverified_changes: bool,
    /// Whether the replay has stopped, since `apply_change` may panic on a converted value. Unless a
    /// whole value follows, the role refuses to start because of `reordering_hash`.
    #[borsh(skip)]
    has_skipped_changes: bool,
    /// See [`Durable::get_replay_reordering`].
    #[borsh(skip)]
    reordering_hash: Option<(u32, u32)>,
    #[borsh(skip)]
    binding: Binding,
}

impl<T: Changeable> Logged<T> {
    /// Logs and applies `change`.
    pub fn apply_change(&mut self, change: T::Change) {
        if !self.is_logged_whole {
            encode_into(&(CHANGE_TAG, &change), &mut self.changes);
        }
        self.value.apply_change(change);
        // Measuring the value only after changes of twice its length amortizes the cost.
        if self.changes.len() > MIN_COMPARED_BYTES.max(2 * self.known_length) {
            self.known_length =
                borsh::object_length(&self.value).expect("the value has a Borsh encoding");
            if self.known_length < self.changes.len() {
                (self.changes, self.is_logged_whole) = (Vec::new(), true);
            }
        }
    }

    fn restore_value(&mut self, value: T, conversion: &Conversion) {
        (self.value, self.is_converted) = (value, !conversion.is_type_unchanged(0));
        (self.has_logged_changes, self.has_unverified_changes) = (false, false);
        self.has_skipped_changes = false;
    }
}

impl<T> Deref for Logged<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: fmt::Debug> fmt::Debug for Logged<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.value.fmt(formatter)
    }
}

impl<T: Changeable> Durable for Logged<T> {
    apply_without_conversion!();

    fn has_changes(&self) -> bool {
        !self.changes.is_empty() || self.is_logged_whole || self.binding.is_replaced
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        let (is_logged_whole, has_changes) = (
            std::mem::take(&mut self.is_logged_whole),
            !self.changes.is_empty(),
        );
        self.unchecked_length += self.changes.len();
        self.has_logged_changes |= has_changes;
        let is_check_due =
            self.known_length <= MAX_CHECKED_BYTES || self.unchecked_length > 2 * self.known_length;
        if !(is_logged_whole || has_changes && is_check_due) {
            return output.append(&mut self.changes);
        }
        let mut encoding = encode(&self.value);
        (self.known_length, self.unchecked_length) = (encoding.len(), 0);
        if is_logged_whole || encoding.len() <= MAX_WHOLE_BYTES {
            self.changes.clear();
            self.has_logged_changes = false;
            output.push(VALUE_TAG);
            output.append(&mut encoding);
        } else {
            output.append(&mut self.changes);
            encode_into(&(CHECKSUM_TAG, xxh3_64(&encoding)), output);
        }
    }

    fn convert_changes(
        &mut self,
        mut changes: &[u8],
        _: Option<u64>,
        conversion: &Conversion,
    ) -> io::Result<()> {
        while !self.is_rebuilding && !changes.is_empty() {
            self.is_converted |= !conversion.is_type_unchanged(0);
            match u8::deserialize(&mut changes)? {
                CHANGE_TAG => {
                    self.reordering_hash = self
                        .get_replay_reordering()
                        .or_else(|| conversion.get_reordering_hashes());
                    self.has_skipped_changes |= self.is_converted
                        && conversion.is_replay_refused
                        && self.reordering_hash == conversion.get_reordering_hashes();
                    let change = conversion.read_value(1, &mut changes)?;
                    if !self.has_skipped_changes {
                        self.value.apply_change(change);
                    }
                    (self.has_logged_changes, self.has_unverified_changes) = (true, true);
                }
                VALUE_TAG => {
                    self.restore_value(conversion.read_value(0, &mut changes)?, conversion)
                }
                CHECKSUM_TAG => {
                    let checksum = u64::deserialize(&mut changes)?;
                    if !self.is_converted && checksum != xxh3_64(&encode(&self.value)) {
                        return Err(create_error(format!(
                            "`apply_change` of `{}` gives another value than in the build that logged the changes; \
                             restore its behaviour, and give the new behaviour a new variant of `Change`",
                            std::any::type_name::<T>()
                        )));
                    }
                    self.has_unverified_changes &= self.is_converted;
                }
                tag => {
                    return Err(create_error(format!(
                        "a logged change has the unknown tag {tag}"
                    )));
                }
            }
        }
        Ok(())
    }

    fn write_chunk(&self, _: &mut Vec<u8>, _: usize, output: &mut Vec<u8>) -> bool {
        encode_into(&self.value, output);
        true
    }

    fn convert_chunk(&mut self, chunk: &[u8], conversion: &Conversion) -> io::Result<()> {
        self.restore_value(conversion.decode_value(chunk)?, conversion);
        (self.is_rebuilding, self.known_length) = (false, chunk.len());
        // A replica that has kept the records before this checkpoint still replays their changes.
        self.has_logged_changes = chunk.len() > MAX_WHOLE_BYTES;
        Ok(())
    }

    fn begin_rebuild(&mut self) {
        self.is_rebuilding = true;
    }

    fn log_default(&mut self) {
        self.binding.is_replaced = true;
    }

    fn is_replay_verified(&self) -> Option<bool> {
        Some(!self.has_unverified_changes)
    }

    fn get_replay_reordering(&self) -> Option<(u32, u32)> {
        self.reordering_hash.filter(|_| self.has_unverified_changes)
    }

    fn supersede_logged_changes(&mut self) {
        let has_changes = self.has_logged_changes || !self.changes.is_empty();
        self.is_logged_whole |= has_changes && !self.has_skipped_changes;
    }

    fn get_undo_method(&self) -> super::UndoMethod {
        super::UndoMethod::Snapshot
    }

    fn get_binding(&mut self) -> Option<&mut Binding> {
        Some(&mut self.binding)
    }
}
