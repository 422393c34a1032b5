//! Follows the global log.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use metastore::{LogEntry, read_log};

use super::run::Run;
use super::verifier::{LogSegment, Write};
use crate::StoreClient;
use crate::workload::Nonce;

const PAGE_LENGTH: u64 = 4096;
const PIPELINED_PAGE_COUNT: usize = 16;
/// The least time between two polls of the log's end.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The log has become shorter.
#[derive(Debug, thiserror::Error)]
#[error("the log had an entry at position {0}, and now ends before it")]
pub struct LostEntry(pub u64);

/// Passes the entries from `first_position` on to `handle_entries`, in order. Once `is_stopping`
/// is set, it reads the log to its current end and returns.
pub async fn follow_log(
    client: &StoreClient,
    first_position: u64,
    is_stopping: &AtomicBool,
    mut handle_entries: impl FnMut(Vec<LogEntry>),
) -> Result<()> {
    let mut from = first_position;
    loop {
        let next_poll = tokio::time::sleep(POLL_INTERVAL);
        let is_last_poll = is_stopping.load(Ordering::Acquire);
        let response = client
            .call(&read_log::Request {
                from,
                limit: PAGE_LENGTH as u32,
            })
            .await?;
        let end = response.next_position;
        ensure!(end >= from, LostEntry(from - 1));
        from += response.entries.len() as u64;
        handle_entries(response.entries);
        let pages = (from..end)
            .step_by(PAGE_LENGTH as usize)
            .map(|start| read_range(client, start..end.min(start + PAGE_LENGTH)));
        let mut pages = stream::iter(pages).buffered(PIPELINED_PAGE_COUNT);
        while let Some(entries) = pages.try_next().await? {
            handle_entries(entries);
        }
        from = from.max(end);
        if is_last_poll {
            return Ok(());
        }
        next_poll.await;
    }
}

/// Reads `positions`, which lie below a known end of the log.
async fn read_range(client: &StoreClient, positions: Range<u64>) -> Result<Vec<LogEntry>> {
    let mut entries = Vec::new();
    let mut from = positions.start;
    while from < positions.end {
        let mut response = client
            .call(&read_log::Request {
                from,
                limit: (positions.end - from) as u32,
            })
            .await?;
        ensure!(!response.entries.is_empty(), LostEntry(from));
        from += response.entries.len() as u64;
        entries.append(&mut response.entries);
    }
    Ok(entries)
}

/// Reduces `entries` to a segment that starts at `first_position`, and shares what they show.
pub fn digest_entries(run: &Run, first_position: u64, entries: &[LogEntry]) -> LogSegment {
    let mut segment = LogSegment::new(first_position);
    let mut writes = Vec::new();
    let mut versions = Vec::new();
    for entry in entries {
        let start = writes.len();
        for write in &entry.writes {
            let value = write.value.as_deref();
            if let Some(key) = run.keys.parse_key(&write.key) {
                writes.push(Write {
                    key,
                    nonce: value.map(|value| segment.verify_value(key, value, entry.version)),
                });
            } else if let Some(key) = run.parse_lease_key(&write.key) {
                writes.push(Write {
                    key,
                    nonce: value.map(|_| Nonce::MIN),
                });
            }
        }
        versions.resize(writes.len(), entry.version);
        let identity = run.parse_identity(&entry.client_id, entry.request_id);
        segment.add_entry(entry.position, entry.version, identity, &writes[start..]);
    }
    // This is how the commits of other processes and the current lease tokens become known.
    for (write, version) in writes.iter().zip(versions) {
        run.record_write(write.key, version, write.nonce.is_some());
    }
    run.record_position(segment.get_next_position() - 1);
    segment
}
