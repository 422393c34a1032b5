//! Reads the global log in order, with several pages in flight.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use metastore_api::{ClientId, LogEntry, LogResponse, Write, read_log};
use pavane::{SequenceView, Viewable};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::client::decode_response;
use crate::{StoreClient, StoreError};

const MAX_PAGE_LENGTH: u64 = 4096;
/// Pages of large entries are shorter. A full window fits a gateway's default `max_queue_bytes`.
const PAGE_BYTES: u64 = 1536 << 10;
/// A page of this size is returned even if it is incomplete.
const MAX_PAGE_BYTES: u64 = 2 * PAGE_BYTES;
const MAX_WINDOW_PAGE_COUNT: usize = 32;
/// A slower page halves the window, so that pages do not time out behind each other on a slow link.
const MAX_PAGE_LATENCY: Duration = Duration::from_secs(1);

/// Consecutive entries of the log.
#[derive(Debug)]
pub struct LogPage<T> {
    /// The positions of the entries. It is empty at the end of the log.
    pub positions: Range<u64>,
    /// The position of the next commit when the page was read.
    pub log_end: u64,
    /// The converted entries.
    pub content: T,
    byte_count: u64,
    latency: Duration,
}

/// A [`LogEntry`] that borrows from its page.
pub struct LogEntryView<'a> {
    /// [`LogEntry::position`].
    pub position: u64,
    /// [`LogEntry::client_id`].
    pub client_id: &'a [u8],
    /// [`LogEntry::request_id`].
    pub request_id: u64,
    /// [`LogEntry::version`].
    pub version: u64,
    /// Iterates over the `key` and `value` of each of [`LogEntry::writes`].
    pub writes: SequenceView<'a, Write>,
}

impl<'a> LogEntryView<'a> {
    /// Splits the encoding of a [`LogEntry`] off `input`.
    #[inline]
    pub fn split_view(input: &mut &'a [u8]) -> Option<Self> {
        Some(Self {
            position: u64::split_view(input)?,
            client_id: ClientId::split_view(input)?,
            request_id: u64::split_view(input)?,
            version: u64::split_view(input)?,
            writes: Vec::<Write>::split_view(input)?,
        })
    }
}

/// Returns the number of entries in an encoded [`LogResponse`], their encodings, and its `next_position`.
fn split_response(mut bytes: &[u8]) -> Option<(u32, &[u8], u64)> {
    let count = u32::split_view(&mut bytes)?;
    let (bytes, next_position) = bytes.split_last_chunk()?;
    let (entries, _first_position) = bytes.split_last_chunk::<8>()?;
    Some((count, entries, u64::from_le_bytes(*next_position)))
}

/// Appends the views of the entries of `response` to `views`.
fn append_views<'a>(response: &'a [u8], views: &mut Vec<LogEntryView<'a>>) -> Option<()> {
    let (count, mut entries, _) = split_response(response)?;
    views.reserve(entries.len().min(count as usize));
    for _ in 0..count {
        views.push(LogEntryView::split_view(&mut entries)?);
    }
    entries.is_empty().then_some(())
}

#[cold]
fn describe_malformed_response(response: &[u8]) -> StoreError {
    decode_response::<LogResponse>(response).expect_err("a response that decodes has views")
}

/// Takes the first position and the encoded responses of a page.
type Convert<T> = dyn Fn(u64, &[Vec<u8>]) -> Result<T, StoreError> + Send + Sync;

/// A request for `positions`, which ends when it is dropped.
struct PendingPage<T> {
    positions: Range<u64>,
    task: JoinHandle<Result<LogPage<T>, StoreError>>,
}

impl<T> Drop for PendingPage<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Reads ahead of its caller, up to the last end of the log that it has seen.
pub struct LogReader<T> {
    client: Arc<StoreClient>,
    convert: Arc<Convert<T>>,
    /// The positions that no page in `pending` covers.
    unrequested: Range<u64>,
    pending: VecDeque<PendingPage<T>>,
    log_end: u64,
    page_length: u64,
    window_page_count: usize,
}

impl<T: Send + 'static> LogReader<T> {
    /// Creates a reader of `positions`. `convert` gets the first position and the entries of each page.
    /// It runs in that page's task, so a runtime with several threads converts pages in parallel.
    pub fn new(
        client: Arc<StoreClient>,
        positions: Range<u64>,
        convert: impl Fn(u64, Vec<LogEntry>) -> T + Send + Sync + 'static,
    ) -> Self {
        let convert = move |position, responses: &[Vec<u8>]| {
            let mut entries = Vec::new();
            for response in responses {
                entries.append(&mut decode_response::<LogResponse>(response)?.entries.into());
            }
            Ok(convert(position, entries))
        };
        Self::from_conversion(client, positions, Arc::new(convert))
    }

    /// Like [`Self::new`], without an allocation or a copy for each entry.
    pub fn with_views(
        client: Arc<StoreClient>,
        positions: Range<u64>,
        convert: impl Fn(u64, &[LogEntryView]) -> T + Send + Sync + 'static,
    ) -> Self {
        let convert = move |position, responses: &[Vec<u8>]| {
            let mut views = Vec::new();
            for response in responses {
                append_views(response, &mut views)
                    .ok_or_else(|| describe_malformed_response(response))?;
            }
            Ok(convert(position, &views))
        };
        Self::from_conversion(client, positions, Arc::new(convert))
    }

    fn from_conversion(
        client: Arc<StoreClient>,
        positions: Range<u64>,
        convert: Arc<Convert<T>>,
    ) -> Self {
        Self {
            client,
            convert,
            unrequested: positions,
            pending: VecDeque::new(),
            log_end: 0,
            page_length: MAX_PAGE_LENGTH,
            window_page_count: 1,
        }
    }

    /// Returns the next page, or `None` after the last of `positions`. It does not wait for new commits.
    /// After an error or a cancellation, the next call continues at the same position.
    pub async fn read_page(&mut self) -> Result<Option<LogPage<T>>, StoreError> {
        if self.pending.is_empty() && !self.unrequested.is_empty() {
            self.request_next_page();
        }
        let Some(first) = self.pending.front_mut() else {
            return Ok(None);
        };
        let result = (&mut first.task).await;
        let requested = first.positions.clone();
        self.pending.pop_front();
        let page = result
            .unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
            .inspect_err(|_| self.restart_at(requested.start))?;
        match page
            .byte_count
            .checked_div(page.positions.end - page.positions.start)
        {
            Some(entry_bytes) => {
                self.page_length = (PAGE_BYTES / entry_bytes).clamp(1, MAX_PAGE_LENGTH);
                self.log_end = self.log_end.max(page.log_end);
            }
            None => self.log_end = 0,
        }
        self.window_page_count = match page.latency < MAX_PAGE_LATENCY {
            true => MAX_WINDOW_PAGE_COUNT.min(self.window_page_count + 1),
            false => self.window_page_count.div_ceil(2),
        };
        if page.positions.end != requested.end {
            if page.positions.end < page.log_end {
                // The entries have grown, so the later pages are probably truncated too.
                self.window_page_count = 1;
            }
            self.restart_at(page.positions.end);
        }
        while self.pending.len() < self.window_page_count
            && !self.unrequested.is_empty()
            && self.get_next_positions().end <= self.log_end
        {
            self.request_next_page();
        }
        Ok(Some(page))
    }

    /// Returns whether it has returned the last of `positions`.
    pub fn is_finished(&self) -> bool {
        self.pending.is_empty() && self.unrequested.is_empty()
    }

    fn restart_at(&mut self, position: u64) {
        self.pending.clear();
        self.unrequested.start = position;
    }

    fn get_next_positions(&self) -> Range<u64> {
        let Range { start, end } = self.unrequested;
        start..end.min(start.saturating_add(self.page_length))
    }

    fn request_next_page(&mut self) {
        let positions = self.get_next_positions();
        self.unrequested.start = positions.end;
        let (client, convert) = (self.client.clone(), self.convert.clone());
        let range = positions.clone();
        let task = tokio::spawn(async move {
            let page = fetch_page(&client, range).await?;
            Ok(LogPage {
                content: convert(page.positions.start, &page.content)?,
                positions: page.positions,
                log_end: page.log_end,
                byte_count: page.byte_count,
                latency: page.latency,
            })
        });
        self.pending.push_back(PendingPage { positions, task });
    }
}

/// Reads `positions`, up to the end of the log or to about `MAX_PAGE_BYTES`.
///
/// A response also ends at one group's share of its size limit, as after a stall of that group. Returning
/// such a page would discard all later ones in flight (journal/pacing-on-machines.md).
async fn fetch_page(
    client: &StoreClient,
    positions: Range<u64>,
) -> Result<LogPage<Vec<Vec<u8>>>, StoreError> {
    let mut page = LogPage {
        positions: positions.start..positions.start,
        log_end: 0,
        content: Vec::new(),
        byte_count: 0,
        latency: Duration::ZERO,
    };
    loop {
        let (from, start_time) = (page.positions.end, Instant::now());
        let limit = (positions.end - from) as u32;
        let bytes = client
            .call_undecoded(&read_log::Request { from, limit })
            .await?;
        let (count, _, log_end) =
            split_response(&bytes).ok_or_else(|| describe_malformed_response(&bytes))?;
        page.positions.end += u64::from(count);
        page.log_end = log_end;
        page.byte_count += bytes.len() as u64;
        page.latency = page.latency.max(start_time.elapsed());
        page.content.push(bytes);
        if page.positions.end == from
            || page.positions.end >= positions.end.min(page.log_end)
            || page.byte_count >= MAX_PAGE_BYTES
        {
            return Ok(page);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn views_have_the_entries_of_a_response_and_need_every_byte() {
        let create_entry = |position| LogEntry {
            position,
            client_id: "client".into(),
            request_id: 7,
            version: 9,
            writes: vec![
                Write {
                    key: "a".into(),
                    value: Some("b".into())
                };
                position as usize
            ],
        };
        let entries = vec![create_entry(1), create_entry(2)];
        let bytes = pavane::encode(&LogResponse {
            entries: entries.clone().into(),
            first_position: 1,
            next_position: 5,
        });
        let mut views = Vec::new();
        append_views(&bytes, &mut views).unwrap();
        let copies = views.into_iter().map(|view| LogEntry {
            position: view.position,
            client_id: view.client_id.into(),
            request_id: view.request_id,
            version: view.version,
            writes: Vec::from_iter(view.writes.map(|write| Write {
                key: write.key.into(),
                value: write.value.map(Into::into),
            })),
        });
        assert_eq!(
            (Vec::from_iter(copies), split_response(&bytes).unwrap().2),
            (entries, 5)
        );
        assert!(
            (0..bytes.len())
                .all(|length| append_views(&bytes[..length], &mut Vec::new()).is_none())
        );
    }
}
