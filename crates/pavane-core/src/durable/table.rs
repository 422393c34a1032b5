//! A durable ordered map.

use super::migrated_keys::MigratedKeys;
use super::{Binding, Conversion, UndoMethod};
use crate::version::{EncodingScope, restrict_value};
use crate::{ClusterVersion, Data, Durable, decode, encode, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry, OccupiedEntry};
use std::ops::{Bound, Deref};
use std::{borrow::Borrow, fmt, io, panic::UnwindSafe};

/// The net change of one key since the last record.
#[derive(Clone)]
struct Change {
    /// `None` if the logged table lacks the key. It is empty unless undo is recorded.
    logged_value: Option<Vec<u8>>,
    /// The encoded value, or `None` after a removal.
    value: Option<Vec<u8>>,
}

#[derive(Clone, Default)]
struct Changes {
    /// By encoded key. Each key is in the logged table or in the current one, so a table that is no
    /// durable field, and whose changes nothing takes, does not grow with its history.
    by_key: BTreeMap<Vec<u8>, Change>,
    is_undo_recorded: bool,
}

impl Changes {
    /// Returns the change of `key`, whose value is `previous` until that change.
    fn open_change(
        &mut self,
        key: &impl Data,
        previous: Option<&impl Data>,
    ) -> OccupiedEntry<'_, Vec<u8>, Change> {
        match self.by_key.entry(encode(key)) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(Change {
                logged_value: previous.map(|value| match self.is_undo_recorded {
                    true => encode(value),
                    false => Vec::new(),
                }),
                value: None,
            }),
        }
    }

    fn add_removal(&mut self, key: &impl Data, previous: &impl Data) {
        let mut change = self.open_change(key, Some(previous));
        change.get_mut().value = None;
        if change.get().logged_value.is_none() {
            change.remove();
        }
    }

    /// Appends pairs of a key and the result of `get_value`. Removals come first, because keys with
    /// different encodings may be equal.
    fn write_pairs(&self, output: &mut Vec<u8>, get_value: impl Fn(&Change) -> Option<&[u8]>) {
        for has_value in [false, true] {
            for (key, change) in &self.by_key {
                let value = get_value(change);
                if value.is_some() == has_value {
                    output.extend_from_slice(key);
                    output.push(has_value.into());
                    output.extend_from_slice(value.unwrap_or_default());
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
    /// The encoded keys of the rows whose conversion has dropped an entry of a map or set.
    merged_rows: BTreeSet<Vec<u8>>,
}

impl<K: Data + Ord, V: Data> Table<K, V> {
    /// Sets the value of `key` and returns the previous one.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let entry = self.entries.entry(key);
        let previous = match &entry {
            Entry::Occupied(entry) => Some(entry.get()),
            Entry::Vacant(_) => None,
        };
        let change = self.changes.open_change(entry.key(), previous).into_mut();
        change.value = Some(encode(&value));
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
        self.changes.add_removal(&key, &value);
        Some(value)
    }

    /// Changes the value of `key` in place, if it has one, and returns the result of `change`.
    pub fn update<R>(&mut self, key: &K, change: impl FnOnce(&mut V) -> R) -> Option<R> {
        let (key, value) = self.entries.range_mut::<K, _>(key..=key).next()?;
        let pending = self.changes.open_change(key, Some(&*value)).into_mut();
        let result = change(value);
        pending.value = Some(encode(value));
        Some(result)
    }

    /// Removes the entries that do not satisfy `predicate`.
    pub fn retain(&mut self, mut predicate: impl FnMut(&K, &V) -> bool) {
        for (key, value) in self
            .entries
            .extract_if(.., |key, value| !predicate(key, value))
        {
            self.changes.add_removal(&key, &value);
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
            merged_rows: BTreeSet::new(),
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
            ..Self::default()
        })
    }
}

impl<K: Data + Ord, V: Data> Durable for Table<K, V> {
    apply_without_conversion!();

    fn has_changes(&self) -> bool {
        !self.changes.by_key.is_empty() || self.binding.is_replaced
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        self.migrated_keys = MigratedKeys::default();
        if EncodingScope::is_restricted() {
            for (key, change) in &mut self.changes.by_key {
                let key = decode::<K>(key).expect("a key decodes its own encoding");
                change.value = self.entries.get_mut(&key).map(restrict_value);
            }
        }
        (self.changes).write_pairs(output, |change| change.value.as_deref());
        self.changes.by_key.clear();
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
            let (key, is_key_merged): (K, _) =
                conversion.read_traced_value(0, &mut chunk, &mut source_hashes)?;
            let has_value = bool::deserialize(&mut chunk)?;
            (self.migrated_keys).record_change(&key, source_hashes, has_value)?;
            if !self.merged_rows.is_empty() {
                self.merged_rows.remove(&encode(&key));
            }
            if !has_value {
                self.entries.remove(&key);
                continue;
            }
            let (value, is_value_merged) = conversion.read_value(1, &mut chunk)?;
            if is_key_merged || is_value_merged {
                self.merged_rows.insert(encode(&key));
            }
            self.entries.insert(key, value);
        }
        Ok(())
    }

    fn open_value(&mut self, _: &crate::BuildIdentity) -> io::Result<()> {
        super::refuse_merged_keys(!self.merged_rows.is_empty())
    }

    fn begin_rebuild(&mut self) {
        self.entries.clear();
        self.merged_rows.clear();
        self.migrated_keys = MigratedKeys::default();
    }

    fn get_undo_method(&self) -> UndoMethod {
        UndoMethod::Inverse
    }

    fn set_undo_recording(&mut self, is_enabled: bool) {
        self.changes.is_undo_recorded = is_enabled;
    }

    fn take_undo(&mut self) -> Vec<u8> {
        if EncodingScope::is_restricted() && self.changes.is_undo_recorded {
            let changes = self.changes.by_key.values_mut();
            for bytes in changes.filter_map(|change| change.logged_value.as_mut()) {
                // A step has encoded the value, with all of its fields.
                let scope = EncodingScope::enter(ClusterVersion::LATEST);
                let value = decode::<V>(bytes).expect("a value decodes its own encoding");
                drop(scope);
                *bytes = encode(&value);
            }
        }
        let mut undo = Vec::new();
        (self.changes).write_pairs(&mut undo, |change| change.logged_value.as_deref());
        undo
    }

    fn apply_undo(&mut self, undo: &[u8]) -> io::Result<()> {
        self.apply_chunk(undo)
    }

    fn get_identity(&mut self) -> &mut super::ValueIdentity {
        &mut self.binding.identity
    }

    fn get_binding(&mut self) -> Option<&mut Binding> {
        Some(&mut self.binding)
    }
}
