//! How a leader loads spans of the archive, one batch of entries in each step.

use super::{Archive, Span};
use crate::history::{History, merge_histories};
use crate::record::{Change, Record, read_change, read_integer, write_payload};
use crate::{Attempt, Payload};
use global_order::{Run, TransactionId};
use pavane::bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::{io, ops::Range};

/// The spans that may wait to be loaded.
const MAX_QUEUE_LENGTH: usize = 64;
/// The size of the loaded spans, apart from the newest.
const CACHE_BYTES: u64 = 24 << 20;
/// The calls of [`ArchiveReader::expire_spans`] that an unused span outlasts.
const MAX_IDLE_COUNT: u32 = 2;

/// The commits of one span, and maybe some around it.
#[pavane::data(volatile)]
#[derive(Default)]
struct Commits {
    singles: History,
    transactions: History,
    parts: BTreeMap<TransactionId, Attempt>,
    runs: Vec<Run>,
}

#[pavane::data(volatile)]
struct LoadedSpan {
    span: Span,
    commits: Commits,
    idle_count: u32,
}

/// The spans of an [`Archive`] that a leader has loaded for readers, or is about to.
#[pavane::data(volatile)]
#[derive(Default)]
pub struct ArchiveReader {
    queue: VecDeque<Span>,
    /// The entries that were read for the first span of `queue`, and their commits.
    entry_count: u64,
    commits: Commits,
    cache: VecDeque<LoadedSpan>,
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

impl ArchiveReader {
    /// Queues the spans for a page of `byte_count` bytes at `positions`, and the one after them.
    pub fn request_page(&mut self, archive: &Archive, positions: Range<u64>, byte_count: usize) {
        let count = select_spans(archive, positions.clone(), byte_count).count();
        for span in archive.iter_spans(positions.start).take(count + 1) {
            if let Some(loaded) = self.cache.iter_mut().find(|loaded| loaded.span == span) {
                loaded.idle_count = 0;
            } else if self.queue.len() < MAX_QUEUE_LENGTH && !self.queue.contains(&span) {
                self.queue.push_back(span);
            }
        }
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
        Some(self.queue.front()?.entry_index + self.entry_count)
    }

    /// Takes the changes of the store in the next `entry_count` entries. If there are none, the span is
    /// lost, and the archive begins after it.
    pub fn add_entries(&mut self, archive: &mut Archive, entry_count: u64, changes: &[Bytes]) {
        let Some(&span) = self.queue.front() else {
            return;
        };
        self.entry_count += entry_count;
        match self.commits.add_changes(span, changes) {
            Ok(false) if entry_count > 0 => return,
            Ok(true) => self.cache_span(span),
            Ok(false) | Err(_) => archive.drop_boundaries(|boundary| boundary.position < span.end),
        }
        self.queue.pop_front();
        (self.entry_count, self.commits) = Default::default();
    }

    fn cache_span(&mut self, span: Span) {
        let mut total_bytes: u64 = self.cache.iter().map(|loaded| loaded.span.byte_count).sum();
        while let Some(evicted) = self.cache.pop_front_if(|_| total_bytes > CACHE_BYTES) {
            total_bytes -= evicted.span.byte_count;
        }
        self.commits.parts.clear();
        self.cache.push_back(LoadedSpan {
            span,
            commits: std::mem::take(&mut self.commits),
            idle_count: 0,
        });
    }

    /// Frees the spans that nobody has requested for a few calls.
    pub fn expire_spans(&mut self) {
        self.cache.retain_mut(|loaded| {
            loaded.idle_count += 1;
            loaded.idle_count <= MAX_IDLE_COUNT
        });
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
            loaded.is_some_and(|LoadedSpan { commits, .. }| {
                let range = positions.start.max(span.start)..positions.end.min(span.end);
                merge_histories(
                    &commits.singles,
                    &commits.transactions,
                    commits.runs.iter(),
                    range,
                )
                .all(|(position, payload)| visit(position, payload))
            })
        })
    }
}

impl Commits {
    /// Returns whether `changes` complete `span`.
    fn add_changes(&mut self, span: Span, changes: &[Bytes]) -> io::Result<bool> {
        for mut input in changes.iter().map(|bytes| &bytes[..]) {
            while !input.is_empty() {
                match read_change(&mut input)? {
                    Change::Commit {
                        location, payload, ..
                    } => self.singles.push(location.get_number(), payload.bytes),
                    Change::Prepare(id, attempt) => _ = self.parts.insert(id, *attempt),
                    Change::Decision(decision, _) if decision.position >= span.start => {
                        let attempt = self
                            .parts
                            .remove(&decision.id)
                            .ok_or(io::ErrorKind::NotFound)?;
                        let part = attempt.get_part().ok_or(io::ErrorKind::InvalidData)?;
                        let mut bytes = Vec::new();
                        write_payload(
                            &attempt.commit,
                            decision.version,
                            &part.write_indices,
                            &mut bytes,
                        );
                        self.transactions.push(decision.position, &bytes);
                    }
                    Change::Converted(bytes) => {
                        let is_complete = self.add_changes(span, &[bytes.into()])?;
                        if is_complete {
                            return Ok(true);
                        }
                    }
                    Change::Other(Record::Renumber(commit)) => {
                        self.singles.replace_payload(commit.index, &commit.payload)
                    }
                    Change::Other(Record::Abort(id)) => _ = self.parts.remove(&id),
                    Change::Other(Record::EndSpan { end, runs }) if end == span.end => {
                        return self.add_runs(&runs).map(|()| true);
                    }
                    _ => {}
                }
            }
        }
        Ok(false)
    }

    fn add_runs(&mut self, mut input: &[u8]) -> io::Result<()> {
        let mut run = Run {
            first_index: read_integer(&mut input)?,
            ..Run::default()
        };
        let first = self.singles.iter_from(run.first_index).next();
        if !input.is_empty() && first.is_none_or(|pair| pair.0 != run.first_index) {
            return Err(io::ErrorKind::NotFound.into());
        }
        while !input.is_empty() {
            run = Run {
                first_index: run.get_end_index(),
                first_position: run.get_end_position() + read_integer(&mut input)?,
                length: read_integer(&mut input)?,
            };
            self.runs.push(run);
        }
        Ok(())
    }
}
