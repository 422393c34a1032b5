//! A durable value that is logged whole.

use super::{Binding, Conversion};
use crate::version::{EncodingScope, restrict_value};
use crate::{Data, Durable, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::{Deref, DerefMut};
use std::{fmt, io};

/// A small durable value. Every mutable access logs the whole value.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Cell<T> {
    value: T,
    #[borsh(skip)]
    is_changed: bool,
    /// Whether the conversion of `value` has dropped an entry.
    #[borsh(skip)]
    has_merged_keys: bool,
    #[borsh(skip)]
    binding: Binding,
}

impl<T> Cell<T> {
    /// Creates a cell with the value that it has on an empty disk.
    pub fn new(value: T) -> Self {
        Self {
            value,
            is_changed: false,
            has_merged_keys: false,
            binding: Binding::default(),
        }
    }

    /// Replaces the value. It logs nothing if the value is the same.
    pub fn set(&mut self, value: T)
    where
        T: PartialEq,
    {
        if self.value != value {
            **self = value;
        }
    }
}

impl<T> Deref for Cell<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Cell<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.is_changed = true;
        &mut self.value
    }
}

impl<T: fmt::Debug> fmt::Debug for Cell<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.value.fmt(formatter)
    }
}

impl<T: Data> Durable for Cell<T> {
    apply_without_conversion!();

    fn has_changes(&self) -> bool {
        self.is_changed || self.binding.is_replaced
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        self.is_changed = false;
        match EncodingScope::is_restricted() {
            true => output.extend(restrict_value(&mut self.value)),
            false => encode_into(&self.value, output),
        }
    }

    fn convert_changes(
        &mut self,
        changes: &[u8],
        _: Option<u64>,
        conversion: &Conversion,
    ) -> io::Result<()> {
        self.convert_chunk(changes, conversion)
    }

    fn write_chunk(&self, _: &mut Vec<u8>, _: usize, output: &mut Vec<u8>) -> bool {
        encode_into(&self.value, output);
        true
    }

    fn convert_chunk(&mut self, chunk: &[u8], conversion: &Conversion) -> io::Result<()> {
        (self.value, self.has_merged_keys) = conversion.decode_value(chunk)?;
        Ok(())
    }

    fn open_value(&mut self, _: &crate::BuildIdentity) -> io::Result<()> {
        super::refuse_merged_keys(self.has_merged_keys)
    }

    fn log_default(&mut self) {
        self.is_changed = true;
    }

    fn get_undo_method(&self) -> super::UndoMethod {
        super::UndoMethod::Snapshot
    }

    fn get_identity(&mut self) -> &mut super::ValueIdentity {
        &mut self.binding.identity
    }

    fn get_binding(&mut self) -> Option<&mut Binding> {
        Some(&mut self.binding)
    }
}
