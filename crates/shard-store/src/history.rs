//! Byte strings under increasing numbers, retained from a movable start.

use crate::{Entry, Payload};
use borsh::{BorshDeserialize, BorshSerialize};
use global_order::Run;
use pavane::{encode_into, prefetch_range, read_slice};
use std::collections::VecDeque;
use std::{fmt, io, ops::Range};

const SEGMENT_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 12;
/// One step of a trim drops this many segments, or this fraction of the remaining ones if that is more.
const MIN_TRIMMED_SEGMENT_COUNT: usize = 4;
const TRIM_STEP_DIVISOR: usize = 32;
/// An append prefetches the bytes that lie this far ahead. A recycled segment is in no cache.
const PREFETCH_DISTANCE_BYTES: usize = 1 << 10;

/// Pairs of a number and a payload, encoded one after the other. It is never empty.
#[derive(Clone)]
struct Segment {
    first_number: u64,
    last_number: u64,
    bytes: Vec<u8>,
    /// Whether `bytes` was allocated with [`SEGMENT_BYTES`], and not shrunk.
    is_reusable: bool,
}

/// Payloads are packed into segments, so that an append is one copy and trimming frees few blocks.
#[derive(Clone, Default)]
pub struct History {
    /// The first segment may still hold older numbers.
    pub start: u64,
    segments: VecDeque<Segment>,
    /// The total length of `segments`.
    byte_count: usize,
    /// The buffers of dropped segments. The allocator would return their pages to the kernel, and each
    /// new segment would fault them in again.
    spare_buffers: Vec<Vec<u8>>,
}

/// Iterates over the numbers and payloads in the bytes of a segment.
pub fn iter_pairs(mut bytes: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    std::iter::from_fn(move || {
        let number = (!bytes.is_empty()).then(|| u64::deserialize(&mut bytes).ok())??;
        Some((number, read_slice(&mut bytes).ok()?))
    })
}

/// Iterates over the commits at `positions`, in order. `runs` give the positions of `singles`.
pub fn merge_histories<'a>(
    singles: &'a History,
    transactions: &'a History,
    runs: impl Iterator<Item = &'a Run>,
    Range { start, end }: Range<u64>,
) -> impl Iterator<Item = (u64, Payload<'a>)> {
    let mut runs = runs
        .skip_while(move |run| run.get_end_position() <= start)
        .peekable();
    let first_index = runs.peek().map_or(u64::MAX, |run| {
        run.first_index + start.saturating_sub(run.first_position)
    });
    let positions = runs.flat_map(move |run| run.first_position.max(start)..run.get_end_position());
    let mut singles = positions
        .zip(singles.iter_from(first_index).map(|pair| pair.1))
        .peekable();
    let mut transactions = transactions.iter_from(start).peekable();
    std::iter::from_fn(move || {
        let transaction_position = transactions.peek().map_or(u64::MAX, |pair| pair.0);
        let (position, bytes) = singles
            .next_if(|pair| pair.0 < transaction_position)
            .or_else(|| transactions.next())?;
        (position < end).then(|| (position, Payload::from_history(bytes)))
    })
}

impl History {
    /// Returns the size of the payloads and their headers, including dropped ones in the first segment.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Appends `payload` under a `number` above all earlier ones.
    #[inline]
    pub fn push(&mut self, number: u64, payload: &[u8]) {
        self.open_payload(number, payload.len())
            .extend_from_slice(payload);
    }

    /// Like [`Self::push`], with the encoding of `entry`.
    #[inline]
    pub fn push_entry(&mut self, number: u64, entry: Entry) {
        entry.write_entry(self.open_payload(number, entry.count_encoded_bytes()));
    }

    /// Returns the buffer to which the caller must append `payload_length` bytes.
    #[inline]
    fn open_payload(&mut self, number: u64, payload_length: usize) -> &mut Vec<u8> {
        let length = HEADER_BYTES + payload_length;
        self.byte_count += length;
        if self
            .segments
            .back()
            .is_none_or(|segment| segment.bytes.len() + length > SEGMENT_BYTES)
        {
            self.add_segment(number, length);
        }
        let segment = self.segments.back_mut().expect("a segment has room");
        segment.last_number = number;
        let end = segment.bytes.as_ptr_range().end;
        prefetch_range(end.wrapping_add(PREFETCH_DISTANCE_BYTES), length);
        let header = u128::from(number) | u128::from(payload_length as u32) << u64::BITS;
        segment
            .bytes
            .extend_from_slice(&header.to_le_bytes()[..HEADER_BYTES]);
        &mut segment.bytes
    }

    /// Begins a segment whose first pair has this `number` and `length`.
    #[cold]
    fn add_segment(&mut self, number: u64, length: usize) {
        if let Some(full) = self
            .segments
            .back_mut()
            .filter(|full| full.bytes.len() < SEGMENT_BYTES * 7 / 8)
        {
            full.bytes.shrink_to_fit();
            full.is_reusable = false;
        }
        let capacity = if self.segments.is_empty() {
            length
        } else {
            length.max(SEGMENT_BYTES)
        };
        let spare = (capacity == SEGMENT_BYTES).then(|| self.spare_buffers.pop());
        let mut bytes = spare.flatten().unwrap_or_default();
        bytes.reserve_exact(capacity);
        self.segments.push_back(Segment {
            first_number: number,
            last_number: number,
            bytes,
            is_reusable: capacity == SEGMENT_BYTES,
        });
    }

    /// Replaces the payload under `number`, if it is held.
    pub fn replace_payload(&mut self, number: u64, payload: &[u8]) {
        let index =
            pavane::find_partition_point(&self.segments, |segment| segment.last_number < number);
        if let Some(segment) = self.segments.get_mut(index) {
            let mut bytes = Vec::new();
            for pair in iter_pairs(&segment.bytes) {
                encode_into(
                    &if pair.0 == number {
                        (number, payload)
                    } else {
                        pair
                    },
                    &mut bytes,
                );
            }
            self.byte_count = self.byte_count - segment.bytes.len() + bytes.len();
            (segment.bytes, segment.is_reusable) = (bytes, false);
        }
    }

    /// Drops the payloads below `start`.
    pub fn drop_prefix(&mut self, start: u64) {
        self.start = self.start.max(start);
        while let Some(Segment {
            mut bytes,
            is_reusable,
            ..
        }) = self
            .segments
            .pop_front_if(|segment| segment.last_number < self.start)
        {
            self.byte_count -= bytes.len();
            if is_reusable {
                bytes.clear();
                self.spare_buffers.push(bytes);
            }
            self.spare_buffers.truncate(2 * self.segments.len());
        }
    }

    /// Returns the start after one step of a trim toward `start`.
    pub(crate) fn limit_trim(&self, start: u64) -> u64 {
        let count =
            pavane::find_partition_point(&self.segments, |segment| segment.last_number < start);
        match MIN_TRIMMED_SEGMENT_COUNT.max(count / TRIM_STEP_DIVISOR) {
            limit if limit < count => self.segments[limit].first_number,
            _ => start,
        }
    }

    /// Iterates over the bytes of the segments that [`Self::drop_prefix`] would drop.
    pub(crate) fn iter_segments_below(&self, start: u64) -> impl DoubleEndedIterator<Item = &[u8]> {
        let start = start.max(self.start);
        let count =
            pavane::find_partition_point(&self.segments, |segment| segment.last_number < start);
        (self.segments.range(..count)).map(|segment| segment.bytes.as_slice())
    }

    /// Drops the payloads from the number `end` on.
    pub(crate) fn truncate(&mut self, end: u64) {
        let count =
            pavane::find_partition_point(&self.segments, |segment| segment.first_number < end);
        for segment in self.segments.drain(count..) {
            self.byte_count -= segment.bytes.len();
        }
        if let Some(segment) = self.segments.back_mut() {
            let mut length = 0;
            for (number, payload) in iter_pairs(&segment.bytes).take_while(|pair| pair.0 < end) {
                segment.last_number = number;
                length += HEADER_BYTES + payload.len();
            }
            self.byte_count -= segment.bytes.len() - length;
            segment.bytes.truncate(length);
        }
    }

    /// Returns one more than the highest number that is held, or `start`.
    pub fn get_end(&self) -> u64 {
        self.segments
            .back()
            .map_or(self.start, |segment| segment.last_number + 1)
    }

    /// Whether a retained number may lie below `end`.
    pub fn has_number_below(&self, end: u64) -> bool {
        self.segments
            .front()
            .is_some_and(|segment| segment.first_number.max(self.start) < end)
    }

    /// Iterates over the retained numbers from `start` on, with their payloads.
    pub fn iter_from(&self, start: u64) -> impl Iterator<Item = (u64, &[u8])> {
        let start = start.max(self.start);
        let segments = self.segments.range(
            pavane::find_partition_point(&self.segments, |segment| segment.last_number < start)..,
        );
        segments
            .flat_map(|segment| iter_pairs(&segment.bytes))
            .skip_while(move |pair| pair.0 < start)
    }

    /// Returns the newest segment that begins below `end`, with its first number.
    ///
    /// Checkpoints run from the newest segment to the oldest. A rebuilt history is then contiguous
    /// at all times, and what is trimmed in the meantime is never written.
    pub fn find_segment_below(&self, end: u64) -> Option<(u64, &[u8])> {
        let index =
            pavane::find_partition_point(&self.segments, |segment| segment.first_number < end)
                .checked_sub(1)?;
        Some((
            self.segments[index].first_number,
            &self.segments[index].bytes,
        ))
    }

    /// Prepends the part of a segment from [`Self::find_segment_below`] that is not yet held.
    pub fn restore_segment(&mut self, bytes: &[u8]) {
        let end = self
            .segments
            .front()
            .map_or(u64::MAX, |segment| segment.first_number);
        let mut numbers = None;
        let mut length = 0;
        for (number, payload) in iter_pairs(bytes).take_while(|pair| pair.0 < end) {
            numbers.get_or_insert((number, number)).1 = number;
            length += HEADER_BYTES + payload.len();
        }
        if let Some((first_number, last_number)) = numbers {
            self.byte_count += length;
            self.segments.push_front(Segment {
                is_reusable: false,
                first_number,
                last_number,
                bytes: bytes[..length].to_vec(),
            });
        }
    }
}

/// The encoding does not depend on the boundaries of segments.
impl BorshSerialize for History {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.start, self.iter_from(0).collect::<Vec<_>>()).serialize(writer)
    }
}

impl BorshDeserialize for History {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut history = Self {
            start: u64::deserialize_reader(reader)?,
            ..Self::default()
        };
        for (number, payload) in Vec::<(u64, Vec<u8>)>::deserialize_reader(reader)? {
            history.push(number, &payload);
        }
        Ok(history)
    }
}

impl PartialEq for History {
    fn eq(&self, other: &Self) -> bool {
        self.start == other.start && self.iter_from(0).eq(other.iter_from(0))
    }
}

impl Eq for History {}

impl fmt::Debug for History {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter
            .debug_list()
            .entries(self.iter_from(0).map(|pair| pair.0))
            .finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payloads_share_segments_that_trimming_frees() {
        let mut history = History::default();
        (0..100).for_each(|number| history.push(number, &[0; SEGMENT_BYTES / 10 - HEADER_BYTES]));
        assert_eq!(history.segments.len(), 10);
        history.drop_prefix(75);
        assert_eq!(history.segments.len(), 3);
        history.truncate(85);
        assert_eq!(history.get_byte_count(), 15 * (SEGMENT_BYTES / 10));
    }
}
