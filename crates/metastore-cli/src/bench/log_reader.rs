//! Follows the global log, at the store or at another process, and feeds the verifier.

use std::io::Write as _;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Result, ensure};
use metastore_client::{LogEntryView, LogReader, StoreClient};
use tokio::time::Instant;

use super::log_relay::{Digest, LogRelay, LogSubscription};
use super::run::Run;
use super::verification::Input;
use super::verifier::{LogSegment, Write};
use crate::workload::Nonce;

/// The least time between two polls of the log's end.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The log has become shorter.
#[derive(Debug, thiserror::Error)]
#[error("the log had an entry at position {0}, and now ends before it")]
pub struct LostEntry(pub u64);

/// Passes the pages from `first_position` on to `convert` in parallel, and its results to `handle_page`
/// in order. Once `is_stopping` returns true, it reads the log to its current end and returns.
pub async fn follow_log<T: Send + 'static>(
    client: &Arc<StoreClient>,
    first_position: u64,
    is_stopping: impl Fn() -> bool,
    convert: impl Fn(u64, &[LogEntryView]) -> T + Send + Sync + 'static,
    mut handle_page: impl FnMut(T),
) -> Result<()> {
    let mut reader = LogReader::with_views(client.clone(), first_position..u64::MAX, convert);
    let (mut known_end, mut final_end) = (first_position, None);
    let mut next_poll = Instant::now() + POLL_INTERVAL;
    while let Some(page) = reader.read_page().await? {
        let Range { start, end } = page.positions;
        ensure!(page.log_end >= start, LostEntry(start - 1));
        ensure!(end > start || start >= known_end, LostEntry(start));
        known_end = known_end.max(page.log_end);
        handle_page(page.content);
        if final_end.is_none() && is_stopping() {
            let log_end = client.get_log_bounds().await?.end;
            ensure!(log_end >= known_end, LostEntry(known_end - 1));
            (known_end, final_end) = (log_end, Some(log_end));
        }
        if final_end.is_some_and(|final_end| end >= final_end) {
            break;
        }
        if end >= known_end {
            tokio::time::sleep_until(next_poll).await;
            next_poll = Instant::now() + POLL_INTERVAL;
        }
    }
    Ok(())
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
        let is_relayed = self.relay.is_some();
        let convert = move |position, entries: &[LogEntryView]| {
            digest_entries(&run, position, entries, is_relayed)
        };
        follow_log(
            &client,
            self.next_position,
            is_stopping,
            convert,
            |(segment, digest)| {
                if let Some(relay) = &self.relay {
                    relay.publish_digest(digest, segment.get_next_position());
                }
                handle_segment(self.record_segment(segment));
            },
        )
        .await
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

/// Verifies the values of `entries`, and reduces them to a segment. The digest is empty unless `is_relayed`.
fn digest_entries(
    run: &Run,
    first_position: u64,
    entries: &[LogEntryView],
    is_relayed: bool,
) -> (LogSegment, Digest) {
    let (mut segment, mut digest) = (LogSegment::new(first_position), Digest::default());
    let mut writes = Vec::new();
    for entry in entries {
        writes.clear();
        for write in entry.writes.clone() {
            let value = write.value;
            if let Some(key) = run.keys.parse_key(write.key) {
                let nonce = value.map(|value| segment.verify_value(key, value, entry.version));
                writes.push(Write { key, nonce });
            } else if let Some(key) = run.parse_lease_key(write.key) {
                let nonce = value.map(|_| Nonce::MIN);
                writes.push(Write { key, nonce });
            }
        }
        let identity = run.id.parse_identity(entry.client_id, entry.request_id);
        segment.add_entry(entry.position, entry.version, identity, &writes);
        if is_relayed {
            digest.add_entry(entry, &writes);
        }
    }
    (segment, digest)
}
