//! A durable sequence that grows at its end and is retained from a movable start.

use super::sequence_undo::SequenceUndo;
use super::{Binding, Conversion, UndoMethod};
use crate::version::{EncodingScope, restrict_value};
use crate::{Data, Durable, decode, encode, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeSet, VecDeque, vec_deque};
use std::{fmt, io, ops::Range};

/// A durable sequence in memory. Elements keep their indices, which start at 0, when a prefix is
/// dropped.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sequence<T> {
    start: u64,
    elements: VecDeque<T>,
    /// If there are changes, the index from which the elements differ from the logged ones.
    #[borsh(skip)]
    changed_from: Option<u64>,
    #[borsh(skip)]
    pub(super) binding: Binding,
    #[borsh(skip)]
    undo: Option<SequenceUndo<T>>,
    /// The indices of the elements whose conversion has dropped an entry of a map or set.
    #[borsh(skip)]
    merged_indices: BTreeSet<u64>,
}

impl<T> Sequence<T> {
    /// Returns the indices of the retained elements.
    pub fn get_range(&self) -> Range<u64> {
        self.start..self.start + self.elements.len() as u64
    }

    /// Returns the number of retained elements.
    pub fn len(&self) -> usize {
        self.elements.len()
    }

    /// Whether no element is retained.
    pub fn is_empty(&self) -> bool {
        self.elements.is_empty()
    }

    /// Returns the element at `index`, if it is retained.
    pub fn get(&self, index: u64) -> Option<&T> {
        self.elements.get(index.checked_sub(self.start)? as usize)
    }

    /// Returns the first retained element.
    pub fn get_first(&self) -> Option<&T> {
        self.elements.front()
    }

    /// Returns the last element.
    pub fn get_last(&self) -> Option<&T> {
        self.elements.back()
    }

    /// Iterates over the retained elements from `index`.
    pub fn iter_from(&self, index: u64) -> vec_deque::Iter<'_, T> {
        self.elements.range(self.count_before(index)..)
    }

    /// Returns the index of the first element for which `predicate` is false, by binary search.
    pub fn find_partition_point(&self, predicate: impl FnMut(&T) -> bool) -> u64 {
        self.start + crate::find_partition_point(&self.elements, predicate) as u64
    }

    /// Appends `element` and returns its index.
    pub fn push(&mut self, element: T) -> u64 {
        let index = self.get_range().end;
        self.mark_changed(index);
        self.elements.push_back(element);
        index
    }

    /// Removes the elements from index `end` on.
    pub fn truncate(&mut self, end: u64) {
        if end < self.get_range().end {
            let removed = self.elements.drain(self.count_before(end)..);
            match &mut self.undo {
                Some(undo) => undo.add_suffix(end, removed),
                None => drop(removed),
            }
            self.mark_changed(self.get_range().end);
        }
    }

    /// Drops the elements before index `start`.
    pub fn drop_prefix(&mut self, start: u64) {
        let count = self.count_before(start);
        if count > 0 {
            self.mark_changed(self.get_range().end);
            self.remove_first(count);
        }
    }

    /// Removes all elements. The next one gets the index `start`.
    pub fn reset(&mut self, start: u64) {
        self.remove_first(self.len());
        self.start = start;
        self.changed_from = Some(start);
    }

    fn remove_first(&mut self, count: usize) {
        self.start += count as u64;
        let removed = self.elements.drain(..count);
        if let Some(undo) = &mut self.undo {
            undo.add_prefix(removed);
        }
    }

    fn count_before(&self, index: u64) -> usize {
        (index.saturating_sub(self.start) as usize).min(self.elements.len())
    }

    fn mark_changed(&mut self, index: u64) {
        self.changed_from = Some(
            self.changed_from
                .map_or(index, |earlier| earlier.min(index)),
        );
    }

    /// Makes `end` the next index. During a rebuild it may lie outside the elements held so far.
    fn move_end(&mut self, end: u64) {
        if (self.start..=self.get_range().end).contains(&end) {
            self.elements.truncate(self.count_before(end));
        } else {
            self.elements.clear();
            self.start = end;
        }
    }

    pub(super) fn iter_mut_from(&mut self, index: u64) -> vec_deque::IterMut<'_, T> {
        self.elements.range_mut(self.count_before(index)..)
    }

    pub(super) fn is_changed(&self) -> bool {
        self.changed_from.is_some() || self.binding.is_replaced
    }

    pub(super) fn clear_unlogged(&mut self) {
        self.elements.clear();
        self.merged_indices.clear();
        self.start = 0;
    }

    pub(super) fn verify_conversion(&self) -> io::Result<()> {
        super::refuse_merged_keys(!self.merged_indices.is_empty())
    }

    /// Returns the index before which the elements are logged.
    pub(super) fn get_logged_end(&self) -> u64 {
        self.changed_from.unwrap_or(self.get_range().end)
    }

    /// Writes the net effect of the pending changes: the new start, and the changed suffix.
    pub(super) fn write_changes(
        &mut self,
        output: &mut Vec<u8>,
        mut write: impl FnMut(&mut T, &mut Vec<u8>),
    ) {
        let range = self.get_range();
        let changed_from = self
            .changed_from
            .take()
            .unwrap_or(range.end)
            .max(range.start);
        encode_into(&(range.start, changed_from, range.end), output);
        self.iter_mut_from(changed_from)
            .for_each(|element| write(element, output));
    }

    pub(super) fn read_changes(
        &mut self,
        mut input: &[u8],
        mut read: impl FnMut(&mut &[u8]) -> io::Result<(T, bool)>,
    ) -> io::Result<()> {
        let (start, changed_from, end) = <(u64, u64, u64)>::deserialize(&mut input)?;
        self.move_end(changed_from);
        (self.merged_indices).retain(|index| (start..changed_from).contains(index));
        for index in changed_from..end {
            let (element, has_merged_keys) = read(&mut input)?;
            self.elements.push_back(element);
            self.merged_indices.extend(has_merged_keys.then_some(index));
        }
        self.drop_prefix(start);
        self.changed_from = None;
        Ok(())
    }

    /// Chunks run from the end to the start, so that a rebuilt sequence is contiguous at all times.
    pub(super) fn write_elements(
        &self,
        cursor: &mut Vec<u8>,
        byte_limit: usize,
        output: &mut Vec<u8>,
        write: impl Fn(&T, &mut Vec<u8>),
    ) -> bool {
        let range = self.get_range();
        let previous = if cursor.is_empty() {
            range.end
        } else {
            decode(cursor).expect("the cursor is an index")
        };
        let mut index = previous.clamp(range.start, range.end);
        encode_into(&index, output);
        let end_length = output.len().saturating_add(byte_limit.max(1));
        while index > range.start && output.len() < end_length {
            index -= 1;
            // The marker byte counts elements whose own encoding is empty.
            output.push(0);
            write(&self.elements[self.count_before(index)], output);
        }
        *cursor = encode(&index);
        index == range.start
    }

    pub(super) fn read_elements(
        &mut self,
        mut input: &[u8],
        mut read: impl FnMut(&mut &[u8]) -> io::Result<(T, bool)>,
    ) -> io::Result<()> {
        let mut index = u64::deserialize(&mut input)?;
        if index > self.get_range().end {
            self.move_end(index);
        }
        while input.split_off_first().is_some() {
            let (element, has_merged_keys) = read(&mut input)?;
            if index == self.start && index > 0 {
                self.elements.push_front(element);
                self.start -= 1;
                (self.merged_indices).extend(has_merged_keys.then_some(self.start));
            }
            index = index.saturating_sub(1);
        }
        Ok(())
    }
}

impl<T> Default for Sequence<T> {
    fn default() -> Self {
        Self {
            start: 0,
            elements: VecDeque::new(),
            changed_from: None,
            binding: Binding::default(),
            undo: None,
            merged_indices: BTreeSet::new(),
        }
    }
}

impl<T: fmt::Debug> fmt::Debug for Sequence<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter
            .debug_map()
            .entries(self.get_range().zip(&self.elements))
            .finish()
    }
}

impl<T: Data> Durable for Sequence<T> {
    apply_without_conversion!();

    fn has_changes(&self) -> bool {
        self.is_changed()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        let is_restricted = EncodingScope::is_restricted();
        self.write_changes(output, |element, output| match is_restricted {
            true => output.extend(restrict_value(element)),
            false => encode_into(element, output),
        });
    }

    fn convert_changes(
        &mut self,
        changes: &[u8],
        _: Option<u64>,
        conversion: &Conversion,
    ) -> io::Result<()> {
        self.read_changes(changes, |input| conversion.read_value(0, input))
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        self.write_elements(cursor, byte_limit, output, |element, output| {
            encode_into(element, output)
        })
    }

    fn convert_chunk(&mut self, chunk: &[u8], conversion: &Conversion) -> io::Result<()> {
        self.read_elements(chunk, |input| conversion.read_value(0, input))
    }

    fn open_value(&mut self, _: &crate::BuildIdentity) -> io::Result<()> {
        self.verify_conversion()
    }

    fn begin_rebuild(&mut self) {
        self.clear_unlogged();
    }

    fn get_undo_method(&self) -> UndoMethod {
        UndoMethod::Inverse
    }

    fn set_undo_recording(&mut self, is_enabled: bool) {
        self.undo = is_enabled.then(|| SequenceUndo::new(self.get_range()));
    }

    fn take_undo(&mut self) -> Vec<u8> {
        let undo = self.undo.replace(SequenceUndo::new(self.get_range()));
        undo.map_or_else(Vec::new, |undo| undo.encode_elements())
    }

    fn apply_undo(&mut self, undo: &[u8]) -> io::Result<()> {
        let undo = SequenceUndo::decode_elements(undo)?;
        (self.elements).truncate(self.count_before(undo.kept_range.end));
        (self.elements).drain(..self.count_before(undo.kept_range.start));
        self.start = undo.kept_range.start - undo.prefix.len() as u64;
        for element in undo.prefix.into_iter().rev() {
            self.elements.push_front(element);
        }
        self.elements.extend(undo.suffix);
        Ok(())
    }

    fn get_identity(&mut self) -> &mut super::ValueIdentity {
        &mut self.binding.identity
    }

    fn get_binding(&mut self) -> Option<&mut Binding> {
        Some(&mut self.binding)
    }
}
