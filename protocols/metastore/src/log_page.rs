//! Pages of the global log, which a gateway merges without decoding their entries.
//!
//! One gateway passes every commit of the store to a reader that follows the log. Decoding them
//! would stall its other requests for milliseconds with each page (journal/request-cost.md).

use pavane::borsh::{BorshDeserialize, BorshSerialize};
use pavane::serde::{Deserialize, Deserializer, Serialize, Serializer};
use pavane::{Schema, SchemaHasher, decode, encode_into};
use std::ops::{Deref, Range};
use std::{fmt, io, sync::OnceLock};
use two_phase_commit::{LogEntry, PageLimit, Participant};

/// A page ends at this limit. A reader without pipelining needs such pages to follow 200,000 commits per second.
pub(crate) const PAGE_LIMIT: PageLimit = PageLimit {
    length: 16_384,
    byte_count: 4 << 20,
};

/// Fits one shard's share of the pages of a reader that follows the log.
const INITIAL_PAGE_BYTES: usize = 32 << 10;

/// Describes the part of one entry that a shard holds.
#[pavane::data]
struct Span {
    position: u64,
    /// The length of its encoding.
    length: u32,
    /// The total length of its keys and values.
    byte_count: u32,
    write_indices: Vec<u32>,
}

/// One shard's share of a range of the log.
#[pavane::data]
pub struct LogPage {
    spans: Vec<Span>,
    /// An encoded [`LogEntry`] for each span.
    bytes: Vec<u8>,
    is_truncated: bool,
}

/// A span and its bytes.
type Part<'a> = (&'a Span, &'a [u8]);

impl LogPage {
    pub(crate) fn read_page(
        participant: &Participant,
        positions: Range<u64>,
        limit: PageLimit,
    ) -> Option<Self> {
        let mut bytes = Vec::with_capacity(INITIAL_PAGE_BYTES);
        let page = participant.convert_log(positions, limit, |position, payload| {
            let start = bytes.len();
            let (byte_count, write_indices) = payload.encode_entry(position, &mut bytes);
            Span {
                position,
                length: (bytes.len() - start) as u32,
                byte_count: byte_count as u32,
                write_indices,
            }
        })?;
        Some(Self {
            spans: page.elements,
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

    fn iter_parts(&self) -> impl Iterator<Item = Part<'_>> {
        let mut rest = &self.bytes[..];
        self.spans.iter().map(move |span| {
            let bytes = rest.split_off(..span.length as usize);
            (span, bytes.expect("the spans cover the bytes"))
        })
    }
}

/// Consecutive entries of the global log. It dereferences to a slice of them, and is encoded like a
/// `Vec<LogEntry>`.
#[derive(Clone)]
pub struct LogEntries {
    /// Empty if the value was created from `decoded`.
    encoded: Vec<u8>,
    decoded: OnceLock<Vec<LogEntry>>,
}

impl LogEntries {
    /// Returns the entries from position `from` that are below `end`, complete in `pages`, and fit
    /// in a response. The first always fits.
    pub(crate) fn merge_pages(pages: &[LogPage], from: u64, end: u64) -> Self {
        let end = (pages.iter().filter_map(LogPage::find_end)).fold(end, u64::min);
        let mut parts = Vec::from_iter(pages.iter().flat_map(LogPage::iter_parts));
        parts.sort_by_key(|part| part.0.position);
        let mut groups = parts.chunk_by(|left, right| left.0.position == right.0.position);

        let capacity: usize = pages.iter().map(|page| page.bytes.len()).sum();
        let (mut entry_count, mut byte_count) = (0_u32, 0);
        let mut encoded = Vec::with_capacity(size_of_val(&entry_count) + capacity);
        encode_into(&entry_count, &mut encoded);
        for position in from..end {
            let group = groups
                .next()
                .filter(|parts| parts[0].0.position == position);
            let group = group.expect("every position belongs to a shard");
            byte_count += (group.iter().map(|part| part.0.byte_count as usize)).sum::<usize>();
            if entry_count > 0 && byte_count > PAGE_LIMIT.byte_count {
                break;
            }
            entry_count += 1;
            match group {
                [(_, bytes)] => encoded.extend_from_slice(bytes),
                _ => encode_into(&join_parts(group), &mut encoded),
            }
        }
        encode_into(&entry_count, &mut encoded.as_mut_slice());
        Self {
            encoded,
            decoded: OnceLock::new(),
        }
    }
}

/// Returns the entry of a transaction, with its writes in their original order.
fn join_parts(parts: &[Part]) -> LogEntry {
    let (mut joined, mut writes) = (None, Vec::new());
    for (span, bytes) in parts {
        let mut entry: LogEntry = decode(bytes).expect("a shard encoded the entry");
        writes.extend(span.write_indices.iter().zip(entry.writes.drain(..)));
        joined = Some(entry);
    }
    writes.sort_by_key(|pair| pair.0);
    let mut entry = joined.expect("a transaction has parts");
    entry.writes.extend(writes.into_iter().map(|pair| pair.1));
    entry
}

impl Deref for LogEntries {
    type Target = [LogEntry];

    fn deref(&self) -> &[LogEntry] {
        let decode_entries = || decode(&self.encoded).expect("merge_pages encoded the entries");
        self.decoded.get_or_init(decode_entries)
    }
}

impl From<Vec<LogEntry>> for LogEntries {
    fn from(entries: Vec<LogEntry>) -> Self {
        Self {
            encoded: Vec::new(),
            decoded: entries.into(),
        }
    }
}

impl From<LogEntries> for Vec<LogEntry> {
    fn from(mut entries: LogEntries) -> Self {
        entries.decoded.take().unwrap_or_else(|| entries.to_vec())
    }
}

impl IntoIterator for LogEntries {
    type Item = LogEntry;
    type IntoIter = std::vec::IntoIter<LogEntry>;

    fn into_iter(self) -> Self::IntoIter {
        Vec::from(self).into_iter()
    }
}

impl<'a> IntoIterator for &'a LogEntries {
    type Item = &'a LogEntry;
    type IntoIter = std::slice::Iter<'a, LogEntry>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl PartialEq for LogEntries {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for LogEntries {}

impl fmt::Debug for LogEntries {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

impl Schema for LogEntries {
    fn describe_schema(hasher: &mut SchemaHasher) {
        Vec::<LogEntry>::describe_schema(hasher);
    }
}

impl BorshSerialize for LogEntries {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.decoded.get() {
            Some(entries) => BorshSerialize::serialize(entries, writer),
            None => writer.write_all(&self.encoded),
        }
    }
}

impl BorshDeserialize for LogEntries {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::from)
    }
}

impl Serialize for LogEntries {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self)
    }
}

impl<'de> Deserialize<'de> for LogEntries {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <Vec<LogEntry> as Deserialize>::deserialize(deserializer).map(Self::from)
    }
}
