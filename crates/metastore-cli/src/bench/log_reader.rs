//! Follows the global log, at the store or at another process, and feeds the verifier.

use std::io::Write as _;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use metastore::{LogEntry, read_log};

use super::log_relay::{LogRelay, LogSubscription};
use super::run::Run;
use super::verification::Input;
use super::verifier::{LogSegment, Write};
use crate::workload::Nonce;
use metastore_client::StoreClient;

const MAX_PAGE_LENGTH: u64 = 4096;
/// Pages of large values are shorter, so that the pipeline holds no more than the log retains.
const PAGE_BYTES: f64 = (2 << 20) as f64;
const PIPELINED_PAGE_COUNT: usize = 16;
/// The least time between two polls of the log's end.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The log has become shorter.
#[derive(Debug, thiserror::Error)]
#[error("the log had an entry at position {0}, and now ends before it")]
pub struct LostEntry(pub u64);

/// Passes the entries from `first_position` on to `handle_entries`, in order. Once `is_stopping`
/// returns true, it reads the log to its current end and returns.
pub async fn follow_log(
    run: &Run,
    client: &Arc<StoreClient>,
    first_position: u64,
    is_stopping: impl Fn() -> bool,
    mut handle_entries: impl FnMut(Vec<LogEntry>),
) -> Result<()> {
    let page_length =
        ((PAGE_BYTES / run.workload.values.get_mean_bytes()) as u64).clamp(1, MAX_PAGE_LENGTH);
    let mut from = first_position;
    loop {
        let next_poll = tokio::time::sleep(POLL_INTERVAL);
        let is_last_poll = is_stopping();
        let response = client
            .call(&read_log::Request {
                from,
                limit: page_length as u32,
            })
            .await?;
        let end = response.next_position;
        ensure!(end >= from, LostEntry(from - 1));
        from += response.entries.len() as u64;
        handle_entries(response.entries.into());
        // Each page is a task, so that pages are decoded in parallel.
        let pages = (from..end).step_by(page_length as usize).map(|start| {
            let positions = start..end.min(start + page_length);
            let task = tokio::spawn(read_range(client.clone(), positions));
            async { task.await? }
        });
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
async fn read_range(client: Arc<StoreClient>, positions: Range<u64>) -> Result<Vec<LogEntry>> {
    let mut entries = Vec::new();
    let mut from = positions.start;
    while from < positions.end {
        let response = client
            .call(&read_log::Request {
                from,
                limit: (positions.end - from) as u32,
            })
            .await?;
        ensure!(!response.entries.is_empty(), LostEntry(from));
        from += response.entries.len() as u64;
        entries.extend(response.entries);
    }
    Ok(entries)
}

/// Samples the time from a position's acknowledgement until the log shows it, until `is_stopping` is
/// set. Returns the mean and the maximum in milliseconds.
pub async fn measure_log_lag(run: Arc<Run>, is_stopping: Arc<AtomicBool>) -> (f64, f64) {
    let (mut sample_count, mut total_us, mut max_us, mut last_floor) = (0_u64, 0, 0, 0);
    let is_stopping = || is_stopping.load(Ordering::Acquire);
    while !is_stopping() {
        tokio::time::sleep(POLL_INTERVAL.mul_f64(rand::random_range(2.0..6.0))).await;
        let start = run.get_send_point();
        if start.floor == std::mem::replace(&mut last_floor, start.floor) {
            continue;
        }
        while run.logged_position.load(Ordering::Relaxed) < start.floor && !is_stopping() {
            tokio::time::sleep(POLL_INTERVAL / 8).await;
        }
        let lag_us = run.get_time_us() - start.time_us;
        (sample_count, total_us, max_us) =
            (sample_count + 1, total_us + lag_us, lag_us.max(max_us));
    }
    (
        (total_us / sample_count.max(1)) as f64 / 1e3,
        max_us as f64 / 1e3,
    )
}

/// Supplies the log to this process's verifier, and to the subscribers of its relay.
pub struct LogFeed {
    pub run: Arc<Run>,
    pub client: Arc<StoreClient>,
    pub next_position: u64,
    pub relay: Option<Arc<LogRelay>>,
    pub subscription: Option<LogSubscription>,
    /// Set after the last answer.
    pub is_stopping: Arc<AtomicBool>,
}

impl LogFeed {
    /// Sends the log to `inputs`, then `Input::LogEnd`. Returns once the relay has no subscriber.
    pub async fn feed_log(mut self, inputs: Sender<Input>) {
        let result = self.feed_verifier(&inputs).await;
        let is_complete = result.is_ok();
        // A send fails only after the run has failed for another reason.
        _ = inputs.send(Input::LogEnd(result));
        if let Some(relay) = self.relay.clone()
            && is_complete
        {
            // After a failure the subscribers follow the log themselves, and report their own error.
            _ = self.follow_store(|| !relay.has_subscribers(), drop).await;
        }
    }

    async fn feed_verifier(&mut self, inputs: &Sender<Input>) -> Result<()> {
        let flag = self.is_stopping.clone();
        let is_stopping = || flag.load(Ordering::Acquire);
        let send_segment = |segment| _ = inputs.send(Input::Log(segment));
        if let Some(mut subscription) = self.subscription.take() {
            let mut end = None;
            loop {
                if end.is_none() && is_stopping() {
                    let next_position = self.client.get_log_bounds().await?.end;
                    ensure!(
                        next_position >= self.next_position,
                        LostEntry(next_position)
                    );
                    end = Some(next_position);
                }
                if end.is_some_and(|end| self.next_position >= end) {
                    return Ok(());
                }
                match subscription.receive_segment(self.next_position).await {
                    Ok(segment) => send_segment(self.record_segment(segment)),
                    Err(error) => {
                        _ = writeln!(
                            std::io::stderr(),
                            "warning: --log-source failed, so this process reads the log itself: {error:#}"
                        );
                        break;
                    }
                }
            }
        }
        self.follow_store(is_stopping, send_segment).await
    }

    async fn follow_store(
        &mut self,
        is_stopping: impl Fn() -> bool,
        handle_segment: impl Fn(LogSegment),
    ) -> Result<()> {
        let (run, client) = (self.run.clone(), self.client.clone());
        follow_log(&run, &client, self.next_position, is_stopping, |entries| {
            let segment = self.digest_entries(&entries);
            handle_segment(self.record_segment(segment));
        })
        .await
    }

    /// Verifies the values of `entries`, reduces them to a segment, and relays it.
    fn digest_entries(&self, entries: &[LogEntry]) -> LogSegment {
        let run = &self.run;
        let mut segment = LogSegment::new(self.next_position);
        let mut writes = Vec::with_capacity(2 * entries.len());
        let mut write_ranges = Vec::with_capacity(entries.len());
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
            write_ranges.push(start..writes.len());
            let identity = run.id.parse_identity(&entry.client_id, entry.request_id);
            segment.add_entry(entry.position, entry.version, identity, &writes[start..]);
        }
        if let Some(relay) = &self.relay {
            let entry_writes = write_ranges.iter().map(|range| &writes[range.clone()]);
            relay.publish_entries(
                entries.iter().zip(entry_writes),
                segment.get_next_position(),
            );
        }
        segment
    }

    /// This is how the commits of other processes and the current lease tokens become known.
    fn record_segment(&mut self, segment: LogSegment) -> LogSegment {
        for (write, version) in segment.iter_writes() {
            self.run
                .record_write(write.key, version, write.nonce.is_some());
        }
        let release_position = self.run.release_position.get().copied();
        for write in segment.get_writes_below(release_position.unwrap_or(u64::MAX)) {
            if write.nonce.is_none() && write.key >= self.run.keys.get_total_count() {
                self.run.freed_lease_count.fetch_add(1, Ordering::Relaxed);
            }
        }
        self.next_position = segment.get_next_position();
        (self.run.logged_position).store(self.next_position - 1, Ordering::Relaxed);
        self.run.record_position(self.next_position - 1);
        segment
    }
}
