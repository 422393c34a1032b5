//! A durable value of the user's own type, changed by logical operations.

use super::{Binding, Conversion};
use crate::{Data, Durable, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io, ops::Deref};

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
    #[borsh(skip)]
    binding: Binding,
}

impl<T: Changeable> Logged<T> {
    /// Logs and applies `change`.
    pub fn apply_change(&mut self, change: T::Change) {
        // The marker byte counts changes whose own encoding is empty.
        encode_into(&(0u8, &change), &mut self.changes);
        self.value.apply_change(change);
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
        !self.changes.is_empty() || self.binding.is_replaced
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        output.append(&mut self.changes);
    }

    fn convert_changes(
        &mut self,
        mut changes: &[u8],
        _: Option<u64>,
        conversion: &Conversion,
    ) -> io::Result<()> {
        while !self.is_rebuilding && !changes.is_empty() {
            u8::deserialize(&mut changes)?;
            self.value
                .apply_change(conversion.read_value(1, &mut changes)?);
        }
        Ok(())
    }

    fn write_chunk(&self, _: &mut Vec<u8>, _: usize, output: &mut Vec<u8>) -> bool {
        encode_into(&self.value, output);
        true
    }

    fn convert_chunk(&mut self, chunk: &[u8], conversion: &Conversion) -> io::Result<()> {
        self.value = conversion.decode_value(chunk)?;
        self.is_rebuilding = false;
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
