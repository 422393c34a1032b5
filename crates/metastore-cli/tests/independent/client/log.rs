//! Reads of the global log.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::Rng;
use serde::Deserialize;
use serde_json::json;

use super::{CLIENT_ID_PREFIX, Client, Failure, MAX_ATTEMPT_TIMEOUT};
use crate::history::{LogEntry, LogPage, Operation};

const PAGE_LENGTH: u64 = 4096;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The background load also has ids and values that are not UTF-8.
#[derive(Deserialize)]
#[serde(untagged)]
enum ByteString {
    Text(String),
    Bytes(Vec<u8>),
}

impl ByteString {
    fn into_text(self) -> String {
        match self {
            Self::Text(text) => text,
            Self::Bytes(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
        }
    }
}

#[derive(Deserialize)]
struct ResponseWrite {
    key: ByteString,
    value: Option<ByteString>,
}

#[derive(Deserialize)]
struct ResponseEntry {
    position: u64,
    client_id: ByteString,
    request_id: u64,
    version: u64,
    writes: Vec<ResponseWrite>,
}

#[derive(Deserialize)]
struct LogResponse {
    entries: Vec<ResponseEntry>,
    first_position: u64,
    next_position: u64,
}

impl Client<'_> {
    /// Follows the log with short, overlapping pages, and skips ahead if it falls behind.
    pub(super) fn read_log_end(&mut self, gateway_index: usize, timeout: Duration) {
        let max_position = self.run.max_position.load(Ordering::Relaxed);
        let from = (self.next_log_position.saturating_sub(5))
            .max(max_position.saturating_sub(200))
            .max(1);
        if let Ok(page) = self.read_log_page(gateway_index, from..from + 50, timeout) {
            self.next_log_position = page.positions.end;
        }
    }

    /// Returns the retained positions.
    pub fn get_log_bounds(&mut self) -> Range<u64> {
        let page = self.run.retry_until_success("read_log", |timeout| {
            self.read_log_page(0, u64::MAX..u64::MAX, timeout).ok()
        });
        page.first_position..page.next_position
    }

    /// Returns whether an entry from `position` on writes a key that is not a lease, and advances it.
    pub fn find_data_write(&mut self, position: &mut u64) -> bool {
        let body = json!({"from": position, "limit": PAGE_LENGTH});
        match self.call_gateway::<LogResponse>(0, "read_log", &body, MAX_ATTEMPT_TIMEOUT) {
            Ok(LogResponse { entries, .. }) => {
                *position += entries.len() as u64;
                let mut writes = entries.into_iter().flat_map(|entry| entry.writes);
                writes.any(|write| !write.key.into_text().starts_with("!lease/"))
            }
            Err(failure) => failure == Failure::Expired,
        }
    }

    /// Reads a page at any retained position, which a leader may have to load from its disk.
    pub fn read_random_log_page(&mut self) {
        let positions = self.get_log_bounds();
        let from = self.random.random_range(positions.start..=positions.end);
        self.run.retry_until_success("read_log", |timeout| {
            let result = self.read_log_page(0, from..from + 200, timeout);
            matches!(result, Ok(_) | Err(Failure::Expired)).then_some(())
        });
    }

    /// Like [`Self::get_log_bounds`], and requires that only unrecorded commits have displaced an entry.
    fn verify_log_bounds(&mut self) -> Range<u64> {
        let Range { start, end } = self.get_log_bounds();
        assert!(
            start == 1 || self.run.settings.has_unrecorded_commits(),
            "the log starts at position {start}, although it is shorter than `retained_bytes`"
        );
        start..end
    }

    pub fn read_retained_log(&mut self) {
        let Range { mut start, end } = self.verify_log_bounds();
        while start < end {
            let positions = start..end.min(start + PAGE_LENGTH);
            start = self.run.retry_until_success("read_log", |_| {
                match self.read_log_page(0, positions.clone(), MAX_ATTEMPT_TIMEOUT) {
                    Ok(page) => page.positions.last().map(|position| position + 1),
                    // The rest of the page may still be retained.
                    Err(Failure::Expired) => Some(self.verify_log_bounds().start)
                        .filter(|first| *first > positions.start),
                    Err(_) => None,
                }
            });
        }
    }

    /// Reads every `follower_count`th page from `start_position` on, before the background load
    /// displaces it from the retained log.
    pub fn follow_log(
        &mut self,
        start_position: u64,
        follower_count: u64,
        is_stopping: &AtomicBool,
    ) {
        let mut start = start_position + self.index as u64 % follower_count * PAGE_LENGTH;
        let mut end = start + PAGE_LENGTH;
        let mut gateway_index = self.index % self.gateways.len();
        while !is_stopping.load(Ordering::Relaxed) {
            match self.read_log_page(gateway_index, start..end, Duration::from_secs(1)) {
                Ok(page) => {
                    start = page.positions.end;
                    if start < end && start >= page.next_position {
                        std::thread::sleep(POLL_INTERVAL);
                    }
                }
                Err(Failure::Expired) => start = end,
                Err(_) => {
                    gateway_index = (gateway_index + 1) % self.gateways.len();
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
            if start == end {
                end += follower_count * PAGE_LENGTH;
                start = end - PAGE_LENGTH;
            }
        }
    }

    fn read_log_page(
        &mut self,
        gateway_index: usize,
        positions: Range<u64>,
        timeout: Duration,
    ) -> Result<LogPage, Failure> {
        let (from, limit) = (positions.start, positions.end - positions.start);
        let body = json!({"from": from, "limit": limit});
        let call_time = self.run.recorder.get_time();
        let response: LogResponse = self.call_gateway(gateway_index, "read_log", &body, timeout)?;
        let entry_count = response.entries.len();
        let returned_positions = response.entries.iter().map(|entry| entry.position);
        assert!(
            returned_positions.eq(positions.take(entry_count)),
            "read_log {body} returned too many entries, or skipped or repeated a position"
        );
        let entries = response.entries.into_iter();
        let page = LogPage {
            positions: from..from + entry_count as u64,
            entries: Vec::from_iter(entries.filter_map(|entry| self.convert_entry(entry))),
            first_position: response.first_position,
            next_position: response.next_position,
        };
        let operation = Operation::ReadLog(page.clone());
        (self.run.recorder).record_operation("log read", call_time, operation);
        Ok(page)
    }

    /// Returns `None` for an entry of the background load.
    fn convert_entry(&self, entry: ResponseEntry) -> Option<LogEntry> {
        let client_id = entry.client_id.into_text();
        let write_count = entry.writes.len();
        let writes = Vec::from_iter(entry.writes.into_iter().filter_map(|write| {
            let (key_set, key) = self.run.keys.parse_key_name(&write.key.into_text())?;
            Some((key_set, key, write.value.map(ByteString::into_text)))
        }));
        if writes.is_empty()
            && !client_id.starts_with(CLIENT_ID_PREFIX)
            && self.run.settings.has_unrecorded_commits()
        {
            return None;
        }
        assert_eq!(
            writes.len(),
            write_count,
            "log entry {} writes a key that no client sent",
            entry.position
        );
        Some(LogEntry {
            position: entry.position,
            client_id,
            request_id: entry.request_id,
            version: entry.version,
            writes,
        })
    }
}
