//! A durable sequence whose payloads stay in the write-ahead log instead of in memory.

use super::{Binding, Conversion};
use crate::codec::read_slice;
use crate::timing::Hint;
use crate::{Context, DamageReport, Data, Disk, Durable, Sequence, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::{fmt, io, marker::PhantomData, ops::Range, panic::UnwindSafe, task::Poll};

/// The synced payloads that stay in memory, for the readers that follow the end closely: those within one of
/// these element counts of the end, and within its byte count. The second covers a leader's window, whose
/// entries a follower applies only after they are committed.
const CACHE_LIMITS: [(u64, u64); 3] = [(4, u64::MAX), (20, 6 << 20), (u64::MAX, 1 << 20)];

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Element<M> {
    metadata: M,
    length: u32,
    /// The position of the payload in the write-ahead log, once it has one.
    offset: Option<u64>,
    /// Always present while `offset` is absent or not synced.
    payload: Option<Bytes>,
}

impl<M> Element<M> {
    fn get_offsets(&self) -> Option<Range<u64>> {
        (self.offset).map(|offset| offset..offset + u64::from(self.length))
    }
}

fn expect_intact(
    index: u64,
    result: io::Result<Option<Bytes>>,
    context: &Context,
) -> Option<Bytes> {
    result.unwrap_or_else(|error| {
        if let Some(disk) = &context.environment.disk {
            disk.record_unhandled_damage();
        }
        panic!("cannot read element {index}: {error}")
    })
}

/// Makes a [`SpillSequence`] fail the test for interior mutability, from which only a durable field of
/// that very type is exempt. Nothing else retains the payloads. Rustc's error shows this name.
trait OnlyAsDurableField: Send + Sync + Unpin + UnwindSafe {}

/// A [`Sequence`] of metadata `M`, in memory, and a payload each, on disk.
///
/// A payload is written once: compaction keeps the write-ahead log from the first retained element.
/// In a replicated role and in the checker, payloads stay in memory.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SpillSequence<M> {
    elements: Sequence<Element<M>>,
    /// No element before this index has both an offset and a payload in memory.
    #[borsh(skip)]
    cached_from: u64,
    /// Whether an element may have an offset. One that was logged with a replaced value has none.
    #[borsh(skip)]
    has_offsets: bool,
    #[borsh(skip)]
    _marker: PhantomData<dyn OnlyAsDurableField>,
}

impl<M> SpillSequence<M> {
    /// Returns the indices of the retained elements.
    pub fn get_range(&self) -> Range<u64> {
        self.elements.get_range()
    }

    /// Returns the metadata at `index`, if it is retained.
    pub fn get_metadata(&self, index: u64) -> Option<&M> {
        Some(&self.elements.get(index)?.metadata)
    }

    /// Returns the payload length at `index`, if it is retained.
    pub fn get_payload_length(&self, index: u64) -> Option<usize> {
        Some(self.elements.get(index)?.length as usize)
    }

    /// Returns the index of the first element for which `predicate` is false, by binary search.
    pub fn find_partition_point(&self, mut predicate: impl FnMut(&M) -> bool) -> u64 {
        self.elements
            .find_partition_point(|element| predicate(&element.metadata))
    }

    /// Returns the payload at `index`, if it is retained.
    ///
    /// # Panics
    /// If the disk fails to return it intact, which stops the node. The next start of a replica then replaces its log.
    pub fn read_payload(&self, index: u64, context: &Context) -> Option<Bytes> {
        expect_intact(index, self.try_read_payload(index, context), context)
    }

    /// Like [`Self::read_payload`], without blocking. After `Pending`, call it again in a later step.
    /// The checker explores both results.
    pub fn poll_payload(&self, index: u64, context: &Context) -> Poll<Option<Bytes>> {
        (self.try_poll_payload(index, context)).map(|result| expect_intact(index, result, context))
    }

    /// Like [`Self::read_payload`], for a role that can obtain a damaged payload elsewhere.
    ///
    /// # Errors
    /// If the disk fails to return it intact. The next [`DamageReport`] then includes it.
    pub fn try_read_payload(&self, index: u64, context: &Context) -> io::Result<Option<Bytes>> {
        let read = |disk: &dyn Disk, offset, length| Poll::Ready(disk.read(offset, length));
        match self.load_payload(index, context, read) {
            Poll::Ready(result) => result,
            Poll::Pending => unreachable!("the read blocks"),
        }
    }

    /// Like [`Self::poll_payload`], with the errors of [`Self::try_read_payload`].
    pub fn try_poll_payload(
        &self,
        index: u64,
        context: &Context,
    ) -> Poll<io::Result<Option<Bytes>>> {
        if self.get_payload_length(index) > Some(0)
            && context.environment.read_hint(Hint::PayloadReady(index), 2) == Some(1)
        {
            return Poll::Pending;
        }
        self.load_payload(index, context, |disk, offset, length| {
            disk.poll_read(offset, length)
        })
    }

    fn load_payload(
        &self,
        index: u64,
        context: &Context,
        read: impl FnOnce(&dyn Disk, u64, usize) -> Poll<io::Result<Bytes>>,
    ) -> Poll<io::Result<Option<Bytes>>> {
        let Some(element) = self.elements.get(index) else {
            return Poll::Ready(Ok(None));
        };
        if element.payload.is_some() || element.length == 0 {
            return Poll::Ready(Ok(Some(element.payload.clone().unwrap_or_default())));
        }
        let offset = element.offset.expect("an evicted payload has an offset");
        let disk = context.environment.disk.as_deref();
        let disk = disk.expect("a node that evicts payloads has a disk");
        read(disk, offset, element.length as usize).map_ok(Some)
    }

    /// Returns the indices of the payloads that overlap `report`. The checker explores each single one, and none.
    pub fn list_damaged_indices(&self, report: &DamageReport, context: &Context) -> Vec<u64> {
        let has_payload = |&index: &u64| self.get_payload_length(index) > Some(0);
        if context.environment.is_checked() {
            let mut indices = self.get_range().filter(has_payload);
            let count = indices.clone().count();
            let choice =
                (context.environment).read_hint(Hint::DamagedIndex(count), count as u64 + 1);
            return Vec::from_iter(choice.and_then(|choice| indices.nth(choice as usize)));
        }
        // Offsets ascend. Only the elements of a replaced value, which are the first, and unlogged ones have none.
        let is_searchable =
            (self.elements.get_first()).is_some_and(|element| element.offset.is_some());
        let mut indices = Vec::new();
        for range in &report.ranges {
            let start = self.elements.find_partition_point(|element| {
                is_searchable
                    && (element.get_offsets()).is_some_and(|offsets| offsets.end <= range.start)
            });
            let overlapping = ((start..).zip(self.elements.iter_from(start)))
                .filter_map(|(index, element)| Some((index, element.get_offsets()?)))
                .take_while(|(_, offsets)| offsets.start < range.end)
                .filter_map(|(index, offsets)| (offsets.end > range.start).then_some(index));
            indices.extend(overlapping.filter(has_payload));
        }
        indices.sort_unstable();
        indices.dedup();
        indices
    }

    /// Appends an element and returns its index.
    pub fn push(&mut self, metadata: M, payload: Bytes) -> u64 {
        let length = u32::try_from(payload.len()).expect("a payload is shorter than 4 GiB");
        let index = self.elements.push(Element {
            metadata,
            length,
            offset: None,
            payload: Some(payload),
        });
        self.cached_from = self.cached_from.min(index);
        index
    }

    /// Removes the elements from index `end` on.
    pub fn truncate(&mut self, end: u64) {
        self.elements.truncate(end);
    }

    /// Drops the elements before index `start`.
    pub fn drop_prefix(&mut self, start: u64) {
        self.elements.drop_prefix(start);
    }

    /// Removes all elements. The next one gets the index `start`.
    pub fn reset(&mut self, start: u64) {
        self.elements.reset(start);
    }
}

impl<M> Default for SpillSequence<M> {
    fn default() -> Self {
        Self {
            elements: Sequence::default(),
            cached_from: 0,
            has_offsets: false,
            _marker: PhantomData,
        }
    }
}

impl<M: fmt::Debug> fmt::Debug for SpillSequence<M> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let describe =
            |element: &Element<M>| format!("{:?} + {} bytes", element.metadata, element.length);
        let texts = self.elements.iter_from(0).map(describe);
        let mut map = formatter.debug_map();
        for (index, text) in self.get_range().zip(texts) {
            map.entry(&index, &format_args!("{text}"));
        }
        map.finish()
    }
}

impl<M: Data> Durable for SpillSequence<M> {
    apply_without_conversion!();

    fn has_changes(&self) -> bool {
        self.elements.is_changed()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, offset: Option<u64>) {
        self.has_offsets |= offset.is_some();
        self.elements.write_changes(output, |element, output| {
            let payload = element
                .payload
                .as_deref()
                .expect("a new element holds its payload");
            encode_into(&(&element.metadata, payload), output);
            element.offset = offset.map(|offset| offset + (output.len() - payload.len()) as u64);
        });
    }

    fn convert_changes(
        &mut self,
        changes: &[u8],
        offset: Option<u64>,
        conversion: &Conversion,
    ) -> io::Result<()> {
        self.has_offsets |= offset.is_some();
        self.elements.read_changes(changes, |input| {
            let (metadata, has_merged_keys) = conversion.read_value(0, input)?;
            let payload = read_slice(input)?;
            let element = Element {
                metadata,
                length: payload.len() as u32,
                offset: offset
                    .map(|offset| offset + (changes.len() - input.len() - payload.len()) as u64),
                payload: offset.is_none().then(|| Bytes::copy_from_slice(payload)),
            };
            Ok((element, has_merged_keys))
        })
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        self.elements
            .write_elements(cursor, byte_limit, output, |element, output| {
                let payload = element
                    .payload
                    .as_ref()
                    .filter(|_| element.offset.is_none());
                encode_into(
                    &(&element.metadata, element.length, element.offset, payload),
                    output,
                );
            })
    }

    fn convert_chunk(&mut self, chunk: &[u8], conversion: &Conversion) -> io::Result<()> {
        self.elements.read_elements(chunk, |input| {
            let (metadata, has_merged_keys) = conversion.read_value(0, input)?;
            let (length, offset, payload) = BorshDeserialize::deserialize(input)?;
            let element = Element {
                metadata,
                length,
                offset,
                payload,
            };
            self.has_offsets |= element.offset.is_some();
            Ok((element, has_merged_keys))
        })
    }

    fn open_value(&mut self, _: &crate::BuildIdentity) -> io::Result<()> {
        self.elements.verify_conversion()
    }

    fn get_retained_offset(&self) -> Option<u64> {
        let mut elements = self.has_offsets.then(|| self.elements.iter_from(0))?;
        elements.find_map(|element| element.offset)
    }

    fn needs_offset(&self) -> bool {
        true
    }

    fn collect_payload_ranges(&self, start_offset: u64, ranges: &mut Vec<Range<u64>>) {
        let offsets = self
            .elements
            .iter_from(0)
            .rev()
            .map_while(Element::get_offsets);
        ranges.extend(offsets.take_while(|offsets| offsets.start > start_offset));
    }

    fn handle_synced(&mut self, end_offset: u64) {
        let range = self.get_range();
        self.cached_from = self.cached_from.clamp(range.start, range.end);
        let evictable_end = range.end.min(self.elements.get_logged_end());
        let evictable_count = evictable_end.saturating_sub(self.cached_from) as usize;
        for element in self
            .elements
            .iter_mut_from(self.cached_from)
            .take(evictable_count)
        {
            let later_bytes = (element.get_offsets())
                .map_or(u64::MAX, |offsets| end_offset.saturating_sub(offsets.end));
            let is_within = |(element_count, byte_count)| {
                range.end - self.cached_from <= element_count && later_bytes <= byte_count
            };
            if CACHE_LIMITS.into_iter().any(is_within) {
                break;
            }
            element.payload.take_if(|_| element.offset.is_some());
            self.cached_from += 1;
        }
    }

    fn begin_rebuild(&mut self) {
        self.elements.clear_unlogged();
    }

    fn get_undo_method(&self) -> super::UndoMethod {
        self.elements.get_undo_method()
    }

    fn set_undo_recording(&mut self, is_enabled: bool) {
        self.elements.set_undo_recording(is_enabled);
    }

    fn take_undo(&mut self) -> Vec<u8> {
        self.elements.take_undo()
    }

    fn apply_undo(&mut self, undo: &[u8]) -> io::Result<()> {
        self.elements.apply_undo(undo)
    }

    fn get_identity(&mut self) -> &mut super::ValueIdentity {
        &mut self.elements.binding.identity
    }

    fn get_binding(&mut self) -> Option<&mut Binding> {
        Some(&mut self.elements.binding)
    }
}
