//! Detects that the store has lost a state that this client has seen. See journal/client-witness.md.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use metastore::{HistoryStatus, verify_history};
use pavane::runtime::client::{Client, ClientError};
use pavane::{Call, Watermark};

use crate::client::lock_mutex;

#[derive(Default)]
pub(crate) struct Witness {
    /// Covers every response that the client has returned.
    watermark: Mutex<Watermark>,
    has_found_loss: AtomicBool,
    has_read_log: AtomicBool,
    /// Whether a part of the history was discarded since the first `read_log`. It stays set, because
    /// any number of readers may share the client.
    has_found_discard: AtomicBool,
}

impl Witness {
    pub fn get_watermark(&self) -> Watermark {
        *lock_mutex(&self.watermark)
    }

    /// Notes the response to a `read_log`. Returns false if an earlier one may belong to another history.
    pub fn continue_log(&self) -> bool {
        let has_read_log = self.has_read_log.swap(true, Ordering::Relaxed);
        if !has_read_log {
            self.has_found_discard.store(false, Ordering::Relaxed);
        }
        !self.has_found_discard.load(Ordering::Relaxed)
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
        let is_discarded = response.status == HistoryStatus::Discarded;
        self.has_found_discard
            .fetch_or(is_discarded, Ordering::Relaxed);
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
