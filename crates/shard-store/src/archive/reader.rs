//! How a leader loads spans of the archive, one batch of entries in each step.
//!
//! A span's entries begin one commit latency before those of its predecessor end. Under load that is
//! the size of many spans, so consecutive spans share one scan (journal/pacing-on-machines.md).

use super::{Archive, Span};
use crate::history::{History, merge_histories};
use crate::record::{Change, Record, read_change, read_integer};
use crate::{Payload, PreparedPart};
use global_order::{Run, TransactionId};
use pavane::bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::{io, ops::Range};

/// The spans that may wait to be loaded.
const MAX_QUEUE_LENGTH: usize = 64;
/// The size of the loaded spans, apart from the newest and those of pages that are still loading.
const CACHE_BYTES: u64 = 24 << 20;
/// A scan ends once one batch of entries has completed this many bytes of spans that were not requested.
const MAX_PREFETCH_BYTES: u64 = CACHE_BYTES / 4;
/// The calls of [`ArchiveReader::expire_spans`] that an unused span outlasts.
const MAX_IDLE_COUNT: u32 = 2;

#[pavane::data(volatile)]
struct LoadedSpan {
    span: Span,
    singles: History,
    transactions: History,
    runs: Vec<Run>,
    idle_count: u32,
}

/// A pass over consecutive entries, with the commits that belong to no completed span.
#[pavane::data(volatile)]
struct Scan {
    /// The span that the scan completes next, or `None` after the last of the archive.
    span: Option<Span>,
    /// The `start` of the span for which the scan began.
    first_position: u64,
    next_index: u64,
    singles: History,
    transactions: History,
    parts: BTreeMap<TransactionId, PreparedPart>,
}

/// The spans of an [`Archive`] that a leader has loaded for readers, or is about to.
#[pavane::data(volatile)]
#[derive(Default)]
pub struct ArchiveReader {
    queue: VecDeque<Span>,
    scan: Option<Scan>,
    cache: VecDeque<LoadedSpan>,
    /// The start and end of the spans of each page that has one in `queue`. Its other spans must stay in `cache`.
    loading_pages: Vec<(u64, u64)>,
}

/// Iterates over the spans that hold the first `byte_count` bytes at `positions`.
fn select_spans(
    archive: &Archive,
    positions: Range<u64>,
    byte_count: usize,
) -> impl Iterator<Item = Span> {
    let mut total_bytes = 0;
    archive.iter_spans(positions.start).take_while(move |span| {
        let is_needed = span.start < positions.end && total_bytes < byte_count as u64;
        total_bytes += span.byte_count * u64::from(span.start >= positions.start);
        is_needed
    })
}

fn contains_span((start, end): (u64, u64), span: &Span) -> bool {
    (start..end).contains(&span.start)
}

impl ArchiveReader {
    /// Queues the spans for a page of `byte_count` bytes at `positions`, and the one after them.
    pub fn request_page(&mut self, archive: &Archive, positions: Range<u64>, byte_count: usize) {
        let count = select_spans(archive, positions.clone(), byte_count).count();
        let mut page = (u64::MAX, 0);
        for span in archive.iter_spans(positions.start).take(count + 1) {
            page = (page.0.min(span.start), span.end);
            if let Some(loaded) = self.cache.iter_mut().find(|loaded| loaded.span == span) {
                loaded.idle_count = 0;
            } else if self.queue.len() < MAX_QUEUE_LENGTH && !self.queue.contains(&span) {
                self.queue.push_back(span);
            }
        }
        if !self.loading_pages.contains(&page) {
            self.loading_pages.push(page);
        }
        self.forget_loaded_pages();
    }

    fn forget_loaded_pages(&mut self) {
        (self.loading_pages)
            .retain(|&page| self.queue.iter().any(|span| contains_span(page, span)));
    }

    /// Whether the span of `position` is loaded or queued, or the queue takes another.
    pub fn can_request(&self, archive: &Archive, position: u64) -> bool {
        self.queue.len() < MAX_QUEUE_LENGTH
            || archive.iter_spans(position).next().is_none_or(|span| {
                self.queue.contains(&span) || self.cache.iter().any(|loaded| loaded.span == span)
            })
    }

    /// Whether a span of that page is still in the queue.
    pub fn is_loading(&self, archive: &Archive, positions: Range<u64>, byte_count: usize) -> bool {
        select_spans(archive, positions, byte_count).any(|span| self.queue.contains(&span))
    }

    /// Returns the entry from which [`Self::add_entries`] continues.
    pub fn get_next_index(&self) -> Option<u64> {
        let span = *self.queue.front()?;
        let scan = self.scan.as_ref().filter(|scan| scan.can_continue(span));
        Some(scan.map_or(span.entry_index, |scan| scan.next_index))
    }

    /// Takes the changes of the store in the next `entry_count` entries. If there are none, the span is
    /// lost, and the archive begins after it.
    pub fn add_entries(&mut self, archive: &mut Archive, entry_count: u64, changes: &[Bytes]) {
        let Some(&span) = self.queue.front() else {
            return;
        };
        self.forget_loaded_pages();
        let scan = self.scan.take().filter(|scan| scan.can_continue(span));
        let mut scan = scan.unwrap_or_else(|| Scan::new(span));
        scan.next_index += entry_count;
        let mut completed_spans = Vec::new();
        let result = scan.add_changes(archive, changes, &mut completed_spans);
        let is_valid = result.is_ok() && entry_count > 0;
        // After a failure in a later span of the scan, that span gets a scan of its own.
        if !is_valid && completed_spans.is_empty() && scan.first_position == span.start {
            archive.drop_boundaries(|boundary| boundary.position < span.end);
            self.queue.pop_front();
        }
        let mut prefetched_bytes = 0;
        for loaded in completed_spans {
            match self.queue.iter().position(|&span| span == loaded.span) {
                Some(index) => _ = self.queue.remove(index),
                None if prefetched_bytes > MAX_PREFETCH_BYTES => return,
                None => prefetched_bytes += loaded.span.byte_count,
            }
            self.cache_span(loaded);
        }
        self.scan = is_valid.then_some(scan);
    }

    fn cache_span(&mut self, loaded: LoadedSpan) {
        self.cache.retain(|other| other.span != loaded.span);
        let mut total_bytes: u64 = self.cache.iter().map(|loaded| loaded.span.byte_count).sum();
        self.cache.retain(|LoadedSpan { span, .. }| {
            let is_needed = (self.loading_pages.iter()).any(|&page| contains_span(page, span));
            let is_kept = is_needed || total_bytes <= CACHE_BYTES;
            total_bytes -= span.byte_count * u64::from(!is_kept);
            is_kept
        });
        self.cache.push_back(loaded);
    }

    /// Frees the spans that nobody has requested for a few calls.
    pub fn expire_spans(&mut self) {
        self.cache.retain_mut(|loaded| {
            loaded.idle_count += 1;
            loaded.idle_count <= MAX_IDLE_COUNT
        });
        if self.cache.is_empty() && self.queue.is_empty() {
            self.scan = None;
        }
    }

    /// Calls `visit` with the archived commits at `positions` until it returns false, or a span is not
    /// loaded. Returns whether neither happened.
    pub fn visit_commits(
        &self,
        archive: &Archive,
        positions: Range<u64>,
        mut visit: impl FnMut(u64, Payload) -> bool,
    ) -> bool {
        select_spans(archive, positions.clone(), usize::MAX).all(|span| {
            let loaded = self.cache.iter().find(|loaded| loaded.span == span);
            loaded.is_some_and(|loaded| {
                let range = positions.start.max(span.start)..positions.end.min(span.end);
                merge_histories(
                    &loaded.singles,
                    &loaded.transactions,
                    loaded.runs.iter(),
                    range,
                )
                .all(|(position, payload)| visit(position, payload))
            })
        })
    }
}

/// Returns the payloads of `history` under `numbers`, and drops all below their end.
fn take_payloads(history: &mut History, numbers: Range<u64>) -> History {
    let mut taken = History::default();
    let pairs = history.iter_from(numbers.start);
    for (number, payload) in pairs.take_while(|pair| pair.0 < numbers.end) {
        taken.push(number, payload);
    }
    history.drop_prefix(numbers.end);
    taken
}

impl Scan {
    fn new(span: Span) -> Self {
        Self {
            span: Some(span),
            first_position: span.start,
            next_index: span.entry_index,
            singles: History::default(),
            transactions: History::default(),
            parts: BTreeMap::new(),
        }
    }

    /// Whether this scan completes `span` next, and has reached its entries.
    fn can_continue(&self, span: Span) -> bool {
        self.span == Some(span) && self.next_index >= span.entry_index
    }

    /// Appends the spans that `changes` complete to `completed_spans`.
    fn add_changes(
        &mut self,
        archive: &Archive,
        changes: &[Bytes],
        completed_spans: &mut Vec<LoadedSpan>,
    ) -> io::Result<()> {
        for mut input in changes.iter().map(|bytes| &bytes[..]) {
            while let Some(span) = self.span.filter(|_| !input.is_empty()) {
                match read_change(&mut input)? {
                    Change::Commit {
                        location, payload, ..
                    } => self.singles.push(location.get_number(), payload.bytes),
                    Change::Prepare(id, part) => _ = self.parts.insert(id, part),
                    Change::Decision(decision, _) if decision.position >= span.start => {
                        let part =
                            (self.parts.remove(&decision.id)).ok_or(io::ErrorKind::NotFound)?;
                        let mut bytes = Vec::new();
                        (part.decode_prefix().payload)
                            .write_with_version(decision.version, &mut bytes);
                        self.transactions.push(decision.position, &bytes);
                    }
                    Change::Converted(bytes) => {
                        self.add_changes(archive, &[bytes.into()], completed_spans)?
                    }
                    Change::Other(Record::Renumber(commit)) => {
                        self.singles.replace_payload(commit.index, &commit.payload)
                    }
                    Change::Other(Record::Abort(id)) => _ = self.parts.remove(&id),
                    Change::Other(Record::EndSpan { end, runs }) if end == span.end => {
                        completed_spans.push(self.take_span(span, &runs)?);
                        self.span = archive
                            .iter_spans(end)
                            .next()
                            .filter(|next| next.start == end);
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Removes the commits of `span`, whose encoded runs are `input`.
    fn take_span(&mut self, span: Span, mut input: &[u8]) -> io::Result<LoadedSpan> {
        let first_index = read_integer(&mut input)?;
        let first = self.singles.iter_from(first_index).next();
        if !input.is_empty() && first.is_none_or(|pair| pair.0 != first_index) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let mut run = Run {
            first_index,
            ..Run::default()
        };
        let mut runs = Vec::new();
        while !input.is_empty() {
            run = Run {
                first_index: run.get_end_index(),
                first_position: run.get_end_position() + read_integer(&mut input)?,
                length: read_integer(&mut input)?,
            };
            runs.push(run);
        }
        Ok(LoadedSpan {
            span,
            singles: take_payloads(&mut self.singles, first_index..run.get_end_index()),
            transactions: take_payloads(&mut self.transactions, span.start..span.end),
            runs,
            idle_count: 0,
        })
    }
}
