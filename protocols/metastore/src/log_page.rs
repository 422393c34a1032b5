//! Pages of the global log, which a gateway merges in slices, without decoding their entries.
//!
//! One gateway passes every commit of the store to a reader that follows the log. Decoding them
//! would stall its other requests for milliseconds with each page (journal/gateway-turns.md).

use crate::LogResponse;
use pavane::{Context, Responder, encode, encode_into};
use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;
use two_phase_commit::{PageLimit, Participant};

/// A step of a merge ends with the entry that reaches this size.
const SLICE_BYTES: usize = 64 << 10;

/// A page ends at this limit. A reader without pipelining needs such pages to follow 200,000 commits per second.
pub(crate) const PAGE_LIMIT: PageLimit = PageLimit {
    length: 16_384,
    byte_count: 4 << 20,
};

/// Sizes the buffer of a shard's share of a page, whose growth would copy it.
const EXPECTED_ENTRY_BYTES: usize = 256;

/// Describes the part of one entry that a shard holds.
#[pavane::data]
struct Span {
    position: u64,
    /// The length of its encoding.
    length: u32,
    /// The total length of its keys and values.
    byte_count: u32,
    /// The number of its elements in [`LogPage::write_indices`].
    index_count: u32,
}

/// One shard's share of a range of the log.
#[pavane::data]
pub struct LogPage {
    spans: Vec<Span>,
    /// The index in its transaction of each write of a transaction.
    write_indices: Vec<u32>,
    is_truncated: bool,
    /// An encoded `LogEntry` for each span. A later field would make the encoder's buffer grow again.
    bytes: Vec<u8>,
}

impl LogPage {
    pub(crate) fn read_page(
        participant: &Participant,
        positions: Range<u64>,
        limit: PageLimit,
    ) -> Option<Self> {
        let expected_bytes = (positions.end - positions.start) as usize * EXPECTED_ENTRY_BYTES;
        let mut bytes = Vec::with_capacity(expected_bytes.min(2 * limit.byte_count));
        let mut write_indices = Vec::new();
        let page = participant.convert_log(positions, limit, |position, payload| {
            let start = bytes.len();
            let (byte_count, indices) = payload.encode_entry(position, &mut bytes);
            write_indices.extend_from_slice(&indices);
            Span {
                position,
                length: (bytes.len() - start) as u32,
                byte_count: byte_count as u32,
                index_count: indices.len() as u32,
            }
        })?;
        Some(Self {
            spans: page.elements,
            write_indices,
            bytes,
            is_truncated: page.is_truncated,
        })
    }

    /// Returns the position from which fragments may be missing, if the page is truncated.
    pub(crate) fn find_end(&self) -> Option<u64> {
        let last = self.spans.last().filter(|_| self.is_truncated)?;
        Some(last.position + 1)
    }

    /// Returns its position and size.
    pub(crate) fn describe_first_fragment(&self) -> Option<(u64, usize)> {
        self.spans
            .first()
            .map(|span| (span.position, span.byte_count as usize))
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.bytes.len()
    }
}

/// A page, and the offsets of its next fragment in its three vectors.
#[pavane::data]
struct Cursor {
    page: LogPage,
    span_offset: usize,
    index_offset: usize,
    byte_offset: usize,
}

impl Cursor {
    fn get_span(&self) -> Option<&Span> {
        self.page.spans.get(self.span_offset)
    }

    /// Passes the next fragment, and returns the total length of its keys and values.
    fn advance_cursor(&mut self) -> usize {
        let span = &self.page.spans[self.span_offset];
        self.span_offset += 1;
        self.index_offset += span.index_count as usize;
        self.byte_offset += span.length as usize;
        span.byte_count as usize
    }

    /// Returns the encoding and the write indices of the fragment that was passed last.
    fn get_last_fragment(&self) -> (&[u8], &[u32]) {
        let (page, span) = (&self.page, &self.page.spans[self.span_offset - 1]);
        (
            &page.bytes[self.byte_offset - span.length as usize..self.byte_offset],
            &page.write_indices[self.index_offset - span.index_count as usize..self.index_offset],
        )
    }
}

/// A [`LogResponse`] that is being merged from the pages of the shards.
#[pavane::data]
pub struct LogMerge {
    cursors: Vec<Cursor>,
    /// The positions that remain to be merged.
    positions: Range<u64>,
    /// [`LogResponse::first_position`] and [`LogResponse::next_position`].
    log_bounds: (u64, u64),
    entry_count: u32,
    /// The total length of the merged keys and values.
    byte_count: usize,
    /// A placeholder for `entry_count`, and the merged entries.
    encoded: Vec<u8>,
}

impl LogMerge {
    /// The result has the entries at `positions` that are complete in `pages` and fit in a response.
    /// The first always fits.
    pub(crate) fn new(pages: Vec<LogPage>, positions: Range<u64>, log_bounds: (u64, u64)) -> Self {
        let end = (pages.iter().filter_map(LogPage::find_end)).fold(positions.end, u64::min);
        let mut encoded = encode(&0_u32);
        let page_bytes: usize = pages.iter().map(LogPage::count_bytes).sum();
        encoded.reserve(page_bytes + size_of_val(&log_bounds));
        let create_cursor = |page| Cursor {
            page,
            span_offset: 0,
            index_offset: 0,
            byte_offset: 0,
        };
        Self {
            cursors: pages.into_iter().map(create_cursor).collect(),
            positions: positions.start..end,
            log_bounds,
            entry_count: 0,
            byte_count: 0,
            encoded,
        }
    }

    /// Merges about `SLICE_BYTES`. Returns whether entries remain.
    pub(crate) fn merge_slice(&mut self) -> bool {
        let mut heap: BinaryHeap<_> = (self.cursors.iter().enumerate())
            .filter_map(|(index, cursor)| Some(Reverse((cursor.get_span()?.position, index))))
            .collect();
        let slice_end = self.encoded.len() + SLICE_BYTES;
        let mut cursor_indices = Vec::new();
        while self.encoded.len() < slice_end
            && let Some(position) = self.positions.next()
        {
            cursor_indices.clear();
            while let Some(mut least) = heap.peek_mut().filter(|least| least.0.0 == position) {
                let cursor = &mut self.cursors[least.0.1];
                cursor_indices.push(least.0.1);
                self.byte_count += cursor.advance_cursor();
                match cursor.get_span() {
                    Some(span) => least.0.0 = span.position,
                    None => _ = PeekMut::pop(least),
                }
            }
            if self.entry_count > 0 && self.byte_count > PAGE_LIMIT.byte_count {
                return false;
            }
            self.entry_count += 1;
            let get_fragment = |&index: &usize| self.cursors[index].get_last_fragment();
            match &cursor_indices[..] {
                [] => panic!("no shard returned position {position}"),
                [index] => self.encoded.extend_from_slice(get_fragment(index).0),
                indices => join_fragments(indices.iter().map(get_fragment), &mut self.encoded)
                    .expect("the shards encoded the fragments"),
            }
        }
        !self.positions.is_empty()
    }

    /// Sends the merged entries, without copying them.
    pub(crate) fn send_response(self, responder: Responder<LogResponse>, context: &mut Context) {
        responder.respond_with_encoding(self.encode_response(), context);
    }

    fn encode_response(mut self) -> Vec<u8> {
        encode_into(&self.entry_count, &mut self.encoded.as_mut_slice());
        encode_into(&self.log_bounds, &mut self.encoded);
        self.encoded
    }
}

/// Returns the offset after the encoded byte string at `offset` of `bytes`.
fn skip_byte_string(bytes: &[u8], offset: usize) -> Option<usize> {
    let prefix = bytes.get(offset..)?.first_chunk()?;
    Some(offset + prefix.len() + u32::from_le_bytes(*prefix) as usize)
}

/// Appends the encoded entry of a transaction to `output`, with its writes in their original order.
fn join_fragments<'a>(
    fragments: impl Iterator<Item = (&'a [u8], &'a [u32])>,
    output: &mut Vec<u8>,
) -> Option<()> {
    let (mut header, mut writes) = (None, Vec::new());
    for (bytes, write_indices) in fragments {
        // The header is `position`, `client_id`, `request_id` and `version`.
        let header_end = skip_byte_string(bytes, size_of::<u64>())? + 2 * size_of::<u64>();
        header = bytes.get(..header_end);
        let mut start = header_end + size_of::<u32>();
        for write_index in write_indices {
            let key_end = skip_byte_string(bytes, start)?;
            let end = match bytes.get(key_end)? {
                0 => key_end + 1,
                _ => skip_byte_string(bytes, key_end + 1)?,
            };
            writes.push((write_index, bytes.get(start..end)?));
            start = end;
        }
    }
    writes.sort_by_key(|pair| pair.0);
    output.extend_from_slice(header?);
    encode_into(&(writes.len() as u32), output);
    for (_, write) in writes {
        output.extend_from_slice(write);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};
    use two_phase_commit::{LogEntry, Write};

    const SHARD_COUNT: u8 = 5;

    /// The first byte of a key is the index of its shard.
    fn generate_entries(count: u64, max_value_bytes: usize) -> Vec<LogEntry> {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(count);
        let create_entry = |position| LogEntry {
            position,
            client_id: vec![7; random.random_range(0..40)].into(),
            request_id: random.random(),
            version: random.random(),
            writes: Vec::from_iter((0..random.random_range(1..5)).map(|index| {
                Write {
                    key: vec![random.random_range(0..SHARD_COUNT); random.random_range(1..40)]
                        .into(),
                    value: (random.random_bool(0.8))
                        .then(|| vec![index; random.random_range(0..max_value_bytes)].into()),
                }
            })),
        };
        (1..=count).map(create_entry).collect()
    }

    fn count_bytes(entry: &LogEntry) -> usize {
        (entry.writes.iter())
            .map(|write| write.key.len() + write.value.as_deref().map_or(0, <[u8]>::len))
            .sum()
    }

    fn create_page(entries: &[LogEntry], shard_index: u8) -> LogPage {
        let (mut spans, mut write_indices, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
        for mut entry in entries.iter().cloned() {
            let indices: Vec<u32>;
            (indices, entry.writes) = ((0..).zip(entry.writes))
                .filter(|(_, write)| write.key[0] == shard_index)
                .unzip();
            if !indices.is_empty() {
                spans.push(Span {
                    position: entry.position,
                    length: encode(&entry).len() as u32,
                    byte_count: count_bytes(&entry) as u32,
                    index_count: indices.len() as u32,
                });
                write_indices.extend(indices);
                encode_into(&entry, &mut bytes);
            }
        }
        LogPage {
            spans,
            write_indices,
            is_truncated: false,
            bytes,
        }
    }

    /// Returns the merged entries, and the size of the largest slice.
    fn merge_entries(entries: &[LogEntry]) -> (Vec<LogEntry>, usize) {
        let pages = (0..SHARD_COUNT).map(|index| create_page(entries, index));
        let mut merge = LogMerge::new(pages.collect(), 1..entries.len() as u64 + 1, (1, 9_000));
        let (mut has_more, mut max_slice_bytes) = (true, 0);
        while has_more {
            let start = merge.encoded.len();
            has_more = merge.merge_slice();
            max_slice_bytes = max_slice_bytes.max(merge.encoded.len() - start);
        }
        let response: LogResponse = pavane::decode(&merge.encode_response()).unwrap();
        assert_eq!(
            (response.first_position, response.next_position),
            (1, 9_000)
        );
        (response.entries.into(), max_slice_bytes)
    }

    #[test]
    fn bounded_slices_restore_the_entries_and_the_order_of_their_writes() {
        let entries = generate_entries(2_000, 300);
        let (merged, max_slice_bytes) = merge_entries(&entries);
        assert!(merged == entries);
        assert!((SLICE_BYTES..SLICE_BYTES + 2_000).contains(&max_slice_bytes));
    }

    #[test]
    fn merge_ends_before_the_entry_that_exceeds_the_page_limit() {
        let entries = generate_entries(100, 100_000);
        let (merged, _) = merge_entries(&entries);
        let byte_count: usize = merged.iter().map(count_bytes).sum();
        assert!(entries.starts_with(&merged) && byte_count <= PAGE_LIMIT.byte_count);
        assert!(byte_count + count_bytes(&entries[merged.len()]) > PAGE_LIMIT.byte_count);
    }
}
