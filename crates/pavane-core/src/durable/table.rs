//! A durable ordered map.

use super::migrated_keys::MigratedKeys;
use super::{Binding, Conversion};
use crate::{Data, Durable, decode, encode, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, btree_map::Entry};
use std::ops::{Bound, Deref};
use std::{borrow::Borrow, fmt, io, panic::UnwindSafe};

/// The net change of one key since the last record.
#[derive(Clone)]
struct Change {
    /// Whether the logged table has the key.
    is_logged: bool,
    /// The encoded value, or `None` after a removal.
    value: Option<Vec<u8>>,
}

/// The changes by encoded key. Each key is in the logged table or in the current one, so a table
/// that is no durable field, and whose changes nothing takes, does not grow with its history.
#[derive(Clone, Default)]
struct Changes(BTreeMap<Vec<u8>, Change>);

impl Changes {
    fn add_value(&mut self, key: &impl Data, value: &impl Data, is_new: bool) {
        let change = self.0.entry(encode(key)).or_insert(Change {
            is_logged: !is_new,
            value: None,
        });
        change.value = Some(encode(value));
    }

    fn add_removal(&mut self, key: &impl Data) {
        let key = encode(key);
        if self.0.remove(&key).is_none_or(|change| change.is_logged) {
            let (is_logged, value) = (true, None);
            self.0.insert(key, Change { is_logged, value });
        }
    }

    /// Appends pairs of a key and an optional value. Removals come first, because keys with
    /// different encodings may be equal.
    fn take_pairs(&mut self, output: &mut Vec<u8>) {
        let changes = std::mem::take(&mut self.0);
        for has_value in [false, true] {
            for (key, Change { value, .. }) in &changes {
                if value.is_some() == has_value {
                    output.extend_from_slice(key);
                    output.push(has_value.into());
                    output.extend_from_slice(value.as_deref().unwrap_or_default());
                }
            }
        }
    }
}

/// A durable ordered map. A record holds the last change of each key. It is read as a `BTreeMap`.
#[derive(Clone)]
pub struct Table<K, V> {
    entries: BTreeMap<K, V>,
    changes: Changes,
    binding: Binding,
    /// It is empty from the first change with this build's key type.
    migrated_keys: MigratedKeys<K>,
}

impl<K: Data + Ord, V: Data> Table<K, V> {
    /// Sets the value of `key` and returns the previous one.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let entry = self.entries.entry(key);
        let is_new = matches!(entry, Entry::Vacant(_));
        self.changes.add_value(entry.key(), &value, is_new);
        match entry {
            Entry::Occupied(mut entry) => Some(entry.insert(value)),
            Entry::Vacant(entry) => {
                entry.insert(value);
                None
            }
        }
    }

    /// Removes `key` and returns its value.
    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let (key, value) = self.entries.remove_entry(key)?;
        self.changes.add_removal(&key);
        Some(value)
    }

    /// Changes the value of `key` in place, if it has one, and returns the result of `change`.
    pub fn update<R>(&mut self, key: &K, change: impl FnOnce(&mut V) -> R) -> Option<R> {
        let (key, value) = self.entries.range_mut::<K, _>(key..=key).next()?;
        let result = change(value);
        self.changes.add_value(key, value, false);
        Some(result)
    }

    /// Removes the entries that do not satisfy `predicate`.
    pub fn retain(&mut self, mut predicate: impl FnMut(&K, &V) -> bool) {
        for (key, _) in self
            .entries
            .extract_if(.., |key, value| !predicate(key, value))
        {
            self.changes.add_removal(&key);
        }
    }
}

/// `BTreeMap` has another bound, with which a timer among the values would pass as storable.
impl<K: UnwindSafe, V: UnwindSafe> UnwindSafe for Table<K, V> {}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            changes: Changes::default(),
            binding: Binding::default(),
            migrated_keys: MigratedKeys::default(),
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
            changes: Changes::default(),
            binding: Binding::default(),
            migrated_keys: MigratedKeys::default(),
        })
    }
}

impl<K: Data + Ord, V: Data> Durable for Table<K, V> {
    apply_without_conversion!();

    fn has_changes(&self) -> bool {
        !self.changes.0.is_empty() || self.binding.is_replaced
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        self.migrated_keys = MigratedKeys::default();
        self.changes.take_pairs(output);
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

    /// Another build may order the keys differently, so this one must get the same chunk and cursor.
    fn is_cursor_valid(&self, previous_cursor: Option<&[u8]>, chunk: &[u8], cursor: &[u8]) -> bool {
        let is_key = |bytes: &&[u8]| bytes.is_empty() || decode::<K>(bytes).is_ok();
        previous_cursor.filter(is_key).is_some_and(|bytes| {
            let (mut own_cursor, mut own_chunk) = (bytes.to_vec(), Vec::with_capacity(chunk.len()));
            !self.write_chunk(&mut own_cursor, chunk.len(), &mut own_chunk)
                && (&own_chunk[..], &own_cursor[..]) == (chunk, cursor)
        })
    }

    fn convert_chunk(&mut self, mut chunk: &[u8], conversion: &Conversion) -> io::Result<()> {
        if conversion.is_type_unchanged(0) {
            self.migrated_keys = MigratedKeys::default();
        }
        while !chunk.is_empty() {
            let mut source_hashes = Vec::new();
            let key: K = conversion.read_traced_value(0, &mut chunk, &mut source_hashes)?;
            let has_value = bool::deserialize(&mut chunk)?;
            (self.migrated_keys).record_change(&key, source_hashes, has_value)?;
            match has_value {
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
        self.migrated_keys = MigratedKeys::default();
    }

    fn get_binding(&mut self) -> Option<&mut Binding> {
        Some(&mut self.binding)
    }
}
