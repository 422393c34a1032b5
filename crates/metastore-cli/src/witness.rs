//! Detects that the store has lost a state that this client has seen. See journal/client-witness.md.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use metastore::{HistoryStatus, read_log, verify_history};
use pavane::runtime::client::{Client, ClientError};
use pavane::{Call, Watermark};

use crate::client::lock_mutex;

#[derive(Default)]
pub(crate) struct Witness {
    /// Covers every response that the client has returned.
    watermark: Mutex<Watermark>,
    has_found_loss: AtomicBool,
    /// Covers every response to `read_log`, and the later responses from the same history.
    log_watermark: Mutex<Watermark>,
    /// Whether that was discarded. It stays set, because any number of readers may share the client.
    has_found_discard: AtomicBool,
}

impl Witness {
    pub fn get_watermark(&self) -> Watermark {
        *lock_mutex(&self.watermark)
    }

    /// Returns whether the responses to `read_log` may belong to different histories.
    pub fn is_log_discarded(&self) -> bool {
        self.has_found_discard.load(Ordering::Relaxed)
    }

    /// Sends the encoded `request` to `client`. Returns `None` if the history there lacks the watermark.
    pub async fn run_call<C: Call>(
        &self,
        client: &Client,
        request: &[u8],
    ) -> Result<Option<C::Response>, ClientError> {
        if self.has_found_loss.load(Ordering::Relaxed)
            && !self.verify_history(client, Watermark::default()).await?
        {
            return Ok(None);
        }
        let (response, received) = client.exchange_with_watermark::<C>(request).await?;
        let is_intact =
            self.raise_watermark(received) || self.verify_history(client, received).await?;
        let is_log_read = C::NAME == read_log::Request::NAME;
        let is_intact = is_intact && self.verify_log(client, received, is_log_read).await?;
        let result = is_intact.then(|| pavane::decode(&response)).transpose();
        result.map_err(ClientError::MalformedResponse)
    }

    /// Returns false if `received` is from another epoch.
    fn raise_watermark(&self, received: Watermark) -> bool {
        let mut watermark = lock_mutex(&self.watermark);
        let later = watermark.select_later(received);
        *watermark = later.unwrap_or(*watermark);
        later.is_some()
    }

    /// Raises `log_watermark` to `received`, or notes its discard. Returns false if it is lost.
    async fn verify_log(
        &self,
        client: &Client,
        mut received: Watermark,
        is_log_read: bool,
    ) -> Result<bool, ClientError> {
        while !self.is_log_discarded() {
            let verified = {
                let mut watermark = lock_mutex(&self.log_watermark);
                if watermark.is_none() && !is_log_read {
                    break;
                }
                if let Some(later) = watermark.select_later(received) {
                    *watermark = later;
                    break;
                }
                *watermark
            };
            let mut watermarks = vec![verified];
            // Another late response from a discarded history says nothing about the log.
            watermarks.extend(is_log_read.then_some(received));
            let response = client.call(&verify_history::Request { watermarks }).await?;
            if response.status == HistoryStatus::Lost {
                self.has_found_loss.store(true, Ordering::Relaxed);
                return Ok(false);
            }
            received = response.watermark;
            self.raise_watermark(received);
            let mut watermark = lock_mutex(&self.log_watermark);
            if response.status == HistoryStatus::Discarded {
                self.has_found_discard.store(true, Ordering::Relaxed);
            } else if *watermark == verified {
                // Otherwise a concurrent call has raised it, and the next iteration verifies that.
                *watermark = received;
            }
        }
        Ok(true)
    }

    async fn verify_history(
        &self,
        client: &Client,
        received: Watermark,
    ) -> Result<bool, ClientError> {
        let verified = self.get_watermark();
        let watermarks = vec![verified, received];
        let response = client.call(&verify_history::Request { watermarks }).await?;
        let is_lost = response.status == HistoryStatus::Lost;
        self.has_found_loss.store(is_lost, Ordering::Relaxed);
        let mut watermark = lock_mutex(&self.watermark);
        if !is_lost {
            // A concurrent call may have raised it beyond `verified`. The next response then verifies that.
            let fallback = if *watermark == verified {
                response.watermark
            } else {
                *watermark
            };
            *watermark = watermark
                .select_later(response.watermark)
                .unwrap_or(fallback);
        }
        Ok(!is_lost)
    }
}
