//! A durable value that is logged whole.

use crate::{Data, Durable, decode, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::{Deref, DerefMut};
use std::{fmt, io};

/// A small durable value. Every mutable access logs the whole value.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Cell<T> {
    value: T,
    #[borsh(skip)]
    is_changed: bool,
}

impl<T> Cell<T> {
    /// Creates a cell with the value that it has on an empty disk.
    pub fn new(value: T) -> Self {
        Self {
            value,
            is_changed: false,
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
    fn has_changes(&self) -> bool {
        self.is_changed
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        self.is_changed = false;
        encode_into(&self.value, output);
    }

    fn apply_changes(&mut self, changes: &[u8], _: Option<u64>) -> io::Result<()> {
        self.apply_chunk(changes)
    }

    fn write_chunk(&self, _: &mut Vec<u8>, _: usize, output: &mut Vec<u8>) -> bool {
        encode_into(&self.value, output);
        true
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.value = decode(chunk)?;
        Ok(())
    }
}
