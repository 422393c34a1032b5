//! A durable value of the user's own type, changed by logical operations.

use super::{Binding, Conversion};
use crate::{Data, Durable, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io, ops::Deref};

/// The bytes of pending changes above which they are compared with the size of the value.
const MIN_COMPARED_BYTES: usize = 4 << 10;

/// A value with deterministic changes.
pub trait Changeable: Data {
    /// One change.
    type Change: Data;

    /// Applies `change`.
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
    #[borsh(skip)]
    binding: Binding,
}

impl<T: Changeable> Logged<T> {
    /// Logs and applies `change`.
    pub fn apply_change(&mut self, change: T::Change) {
        if !self.is_logged_whole {
            // `true` would precede a whole value. The byte also counts changes with an empty encoding.
            encode_into(&(false, &change), &mut self.changes);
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
        if std::mem::take(&mut self.is_logged_whole) {
            encode_into(&(true, &self.value), output);
        }
        output.append(&mut self.changes);
    }

    fn convert_changes(
        &mut self,
        mut changes: &[u8],
        _: Option<u64>,
        conversion: &Conversion,
    ) -> io::Result<()> {
        while !self.is_rebuilding && !changes.is_empty() {
            match bool::deserialize(&mut changes)? {
                true => self.value = conversion.read_value(0, &mut changes)?,
                false => (self.value).apply_change(conversion.read_value(1, &mut changes)?),
            }
        }
        Ok(())
    }

    fn write_chunk(&self, _: &mut Vec<u8>, _: usize, output: &mut Vec<u8>) -> bool {
        encode_into(&self.value, output);
        true
    }

    fn convert_chunk(&mut self, chunk: &[u8], conversion: &Conversion) -> io::Result<()> {
        self.value = conversion.decode_value(chunk)?;
        (self.is_rebuilding, self.known_length) = (false, chunk.len());
        Ok(())
    }

    fn begin_rebuild(&mut self) {
        self.is_rebuilding = true;
    }

    fn log_default(&mut self) {
        self.binding.is_replaced = true;
    }

    fn get_binding(&mut self) -> Option<&mut Binding> {
        Some(&mut self.binding)
    }
}
