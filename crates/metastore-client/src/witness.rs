//! Detects that the store has lost a state that this client has seen. See journal/client-witness.md.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use metastore_api::{HistoryStatus, read_log, verify_history};
use pavane::runtime::client::{Client, ClientError, ProcedureId};
use pavane::{Refusal, RefusalKind, Watermark};

use crate::client::lock_mutex;
use crate::watermark_file::{WatermarkFile, WatermarkRecord};

/// The longest time for which a response is not covered by the saved watermark.
const SAVE_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Witness {
    /// Covers every response that the client has returned.
    watermark: Mutex<Watermark>,
    has_found_loss: AtomicBool,
    /// Covers every response to `read_log`, and the later responses from the same history.
    log_watermark: Mutex<Watermark>,
    /// Whether that was discarded. It stays set, because any number of readers may share the client.
    has_found_discard: AtomicBool,
    /// The directory of the files that keep watermarks between runs.
    directory: Option<PathBuf>,
    /// Opened by the first call, since only a gateway knows the cluster's id for certain.
    file: OnceLock<Option<Mutex<WatermarkFile>>>,
    is_save_scheduled: AtomicBool,
    /// Whether the next call must verify the stored watermark, which may prevent a save.
    needs_file_verification: AtomicBool,
}

/// Saves the watermark when it is dropped, also by a runtime that stops before the delay has passed.
struct ScheduledSave(Arc<Witness>);

impl Drop for ScheduledSave {
    fn drop(&mut self) {
        self.0.is_save_scheduled.store(false, Ordering::SeqCst);
        self.0.save_watermark();
    }
}

impl Witness {
    pub fn new(directory: Option<PathBuf>) -> Self {
        Self {
            directory,
            ..Self::default()
        }
    }

    /// Continues from the saved record. A client that cannot write `directory` keeps its watermark in memory.
    async fn open_file(&self, client: &Client) -> Result<(), ClientError> {
        if let (Some(directory), None) = (&self.directory, self.file.get()) {
            let cluster_id = client.get_status().await?.cluster_id.to_string();
            self.file.get_or_init(|| {
                let (file, record) = WatermarkFile::open(directory, &cluster_id).ok()?;
                *lock_mutex(&self.watermark) = record.watermark;
                self.has_found_loss.store(record.is_lost, Ordering::Relaxed);
                Some(Mutex::new(file))
            });
        }
        Ok(())
    }

    /// A full disk at the client must not fail the calls that have succeeded, so errors are ignored.
    pub fn save_watermark(&self) {
        if let Some(Some(file)) = self.file.get() {
            let mut file = lock_mutex(file);
            _ = file.save_record(WatermarkRecord {
                watermark: self.get_watermark(),
                is_lost: self.has_found_loss.load(Ordering::Relaxed),
            });
            (self.needs_file_verification).fetch_or(file.is_blocked, Ordering::Relaxed);
        }
    }

    /// Lets the file replace another client's watermark, unless that is lost. A failure is no error.
    async fn verify_stored_watermark(&self, client: &Client) -> Option<()> {
        let file = self.file.get()?.as_ref()?;
        let stored = lock_mutex(file).find_unverified_watermark(self.get_watermark())?;
        let watermarks = vec![stored];
        let response = client
            .call(&verify_history::Request { watermarks })
            .await
            .ok()?;
        (response.status != HistoryStatus::Lost && self.raise_watermark(response.watermark))
            .then(|| lock_mutex(file).verified_watermark = stored)
    }

    fn schedule_save(self: &Arc<Self>) {
        if self.directory.is_some() && !self.is_save_scheduled.swap(true, Ordering::SeqCst) {
            let save = ScheduledSave(self.clone());
            tokio::spawn(async move {
                tokio::time::sleep(SAVE_DELAY).await;
                tokio::task::spawn_blocking(move || drop(save));
            });
        }
    }

    pub fn get_watermark(&self) -> Watermark {
        *lock_mutex(&self.watermark)
    }

    /// Returns whether the responses to `read_log` may belong to different histories.
    pub fn is_log_discarded(&self) -> bool {
        self.has_found_discard.load(Ordering::Relaxed)
    }

    /// Sends the encoded `request` to `client`. Returns the encoded response, or `None` if the history
    /// there lacks the watermark.
    pub async fn run_call(
        self: &Arc<Self>,
        client: &Client,
        procedure: ProcedureId,
        request: &[u8],
    ) -> Result<Option<Vec<u8>>, ClientError> {
        self.open_file(client).await?;
        if self.has_found_loss.load(Ordering::Relaxed)
            && !self.verify_history(client, Watermark::default()).await?
        {
            return Ok(None);
        }
        let (response, received) = client.exchange_erased(procedure, request).await?;
        let is_log_read = procedure == ProcedureId::of::<read_log::Request>();
        let verify_response = async {
            Ok(
                (self.raise_watermark(received) || self.verify_history(client, received).await?)
                    && self.verify_log(client, received, is_log_read).await?,
            )
        };
        let is_intact = verify_response.await.map_err(|error| match error {
            // The request itself has taken effect.
            ClientError::Refused(refusal) => {
                ClientError::Refused(Refusal::new(RefusalKind::Unknown, refusal.message))
            }
            error => error,
        })?;
        if self.needs_file_verification.load(Ordering::Relaxed)
            && self.needs_file_verification.swap(false, Ordering::Relaxed)
        {
            self.verify_stored_watermark(client).await;
        }
        self.schedule_save();
        Ok(is_intact.then_some(response))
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
            self.needs_file_verification.store(true, Ordering::Relaxed);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runtime_that_stops_completes_the_scheduled_save() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = || WatermarkFile::open(directory.path(), "cluster").unwrap();
        let witness = Arc::new(Witness::new(Some(directory.path().to_owned())));
        witness.file.get_or_init(|| Some(Mutex::new(open_file().0)));
        witness.has_found_loss.store(true, Ordering::Relaxed);
        let mut builder = tokio::runtime::Builder::new_current_thread();
        (builder.enable_time().build().unwrap()).block_on(async { witness.schedule_save() });
        assert!(!witness.is_save_scheduled.load(Ordering::SeqCst));
        drop(witness);
        assert!(open_file().1.is_lost);
    }
}
