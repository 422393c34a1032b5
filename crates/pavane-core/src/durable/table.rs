//! A durable ordered map.

use super::{Binding, Conversion};
use crate::{Data, Durable, decode, encode, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::ops::{Bound, Deref};
use std::{borrow::Borrow, fmt, io};

/// A durable ordered map. It logs each insertion and removal, and is read as a `BTreeMap`.
#[derive(Clone)]
pub struct Table<K, V> {
    entries: BTreeMap<K, V>,
    /// Encoded pairs of a key and an optional value.
    changes: Vec<u8>,
    binding: Binding,
}

impl<K: Data + Ord, V: Data> Table<K, V> {
    /// Sets the value of `key` and returns the previous one.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        encode_into(&(&key, Some(&value)), &mut self.changes);
        self.entries.insert(key, value)
    }

    /// Removes `key` and returns its value.
    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let (key, value) = self.entries.remove_entry(key)?;
        encode_into(&(&key, None::<&V>), &mut self.changes);
        Some(value)
    }

    /// Changes the value of `key` in place, if it has one, and returns the result of `change`.
    pub fn update<R>(&mut self, key: &K, change: impl FnOnce(&mut V) -> R) -> Option<R> {
        let value = self.entries.get_mut::<K>(key)?;
        let result = change(value);
        encode_into(&(key, Some(&*value)), &mut self.changes);
        Some(result)
    }

    /// Removes the entries that do not satisfy `predicate`.
    pub fn retain(&mut self, mut predicate: impl FnMut(&K, &V) -> bool) {
        for (key, _) in self
            .entries
            .extract_if(.., |key, value| !predicate(key, value))
        {
            encode_into(&(&key, None::<&V>), &mut self.changes);
        }
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            changes: Vec::new(),
            binding: Binding::default(),
        }
    }
}

impl<K, V> Deref for Table<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &BTreeMap<K, V> {
        &self.entries
    }
}

impl<K: fmt::Debug, V: fmt::Debug> fmt::Debug for Table<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.entries.fmt(formatter)
    }
}

impl<K: BorshSerialize, V: BorshSerialize> BorshSerialize for Table<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.entries.serialize(writer)
    }
}

impl<K: BorshDeserialize + Ord, V: BorshDeserialize> BorshDeserialize for Table<K, V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            entries: BTreeMap::deserialize_reader(reader)?,
            changes: Vec::new(),
            binding: Binding::default(),
        })
    }
}

impl<K: Data + Ord, V: Data> Durable for Table<K, V> {
    apply_without_conversion!();

    fn has_changes(&self) -> bool {
        !self.changes.is_empty() || self.binding.is_replaced
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        output.append(&mut self.changes);
    }

    fn convert_changes(
        &mut self,
        changes: &[u8],
        _: Option<u64>,
        conversion: &Conversion,
    ) -> io::Result<()> {
        self.convert_chunk(changes, conversion)
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        let next_key: Option<K> =
            (!cursor.is_empty()).then(|| decode(cursor).expect("the cursor is a key"));
        let start = next_key.map_or(Bound::Unbounded, Bound::Included);
        let end_length = output.len().saturating_add(byte_limit.max(1));
        for (key, value) in self.entries.range((start, Bound::Unbounded)) {
            if output.len() >= end_length {
                *cursor = encode(key);
                return false;
            }
            encode_into(&(key, Some(value)), output);
        }
        true
    }

    fn convert_chunk(&mut self, mut chunk: &[u8], conversion: &Conversion) -> io::Result<()> {
        while !chunk.is_empty() {
            let key: K = conversion.read_value(0, &mut chunk)?;
            match bool::deserialize(&mut chunk)? {
                true => self
                    .entries
                    .insert(key, conversion.read_value(1, &mut chunk)?),
                false => self.entries.remove(&key),
            };
        }
        Ok(())
    }

    fn begin_rebuild(&mut self) {
        self.entries.clear();
    }

    fn get_binding(&mut self) -> Option<&mut Binding> {
        Some(&mut self.binding)
    }
}
