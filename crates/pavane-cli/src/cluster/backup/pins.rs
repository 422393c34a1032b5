//! Keeps the pins of one attempt for as long as it makes progress, and releases them afterwards.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use pavane_runtime::backup::BackupConnection;
use pavane_runtime::control::ControlClient;
use tokio::time::{sleep, timeout};

use super::transfer::SourcePlan;

/// A pin expires 30 s after its last renewal.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(4);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(6);
/// A silent node delays the end of the command by this much.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time without a chunk after which no pin is renewed, so that a hung destination cannot fill the nodes' disks.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Each request has a connection of its own, since those of the transfer may be busy with a chunk.
const MAX_CONNECTION_COUNT: usize = 128;

/// The progress of the sources of one attempt.
pub struct Pins {
    backup_id: u64,
    /// Whether the source at each index is written.
    finished_flags: Vec<AtomicBool>,
    chunk_time: Mutex<Instant>,
}

impl Pins {
    pub fn new(backup_id: u64, source_count: usize) -> Self {
        Self {
            backup_id,
            finished_flags: (0..source_count).map(|_| AtomicBool::new(false)).collect(),
            chunk_time: Mutex::new(Instant::now()),
        }
    }

    pub fn record_chunk(&self, source_index: usize, is_last: bool) {
        self.finished_flags[source_index].store(is_last, Ordering::Relaxed);
        *self.chunk_time.lock().expect("no holder panics") = Instant::now();
    }

    /// Releases the pins of the finished sources, or all if `is_final`, and renews the others. A failure is ignored:
    /// an export refuses if it lacks what an expired pin has kept.
    async fn send_requests(
        &self,
        client: &ControlClient,
        plans: &[SourcePlan<'_>],
        is_final: bool,
    ) {
        let requests = plans
            .iter()
            .zip(&self.finished_flags)
            .flat_map(|(plan, flag)| {
                let nodes = plan.followers.iter().chain([&plan.holder]);
                nodes.map(move |node| async move {
                    let mut connection = BackupConnection::connect(client, &node.address).await?;
                    let is_released = is_final || flag.load(Ordering::Relaxed);
                    connection
                        .renew_pin(plan.source, self.backup_id, is_released)
                        .await
                })
            });
        let duration = if is_final {
            RELEASE_TIMEOUT
        } else {
            RENEWAL_TIMEOUT
        };
        let send_request = async |request| _ = timeout(duration, request).await;
        (stream::iter(requests).for_each_concurrent(MAX_CONNECTION_COUNT, send_request)).await;
    }

    /// Renews the pins of `plans` until `attempt` ends, and then releases them.
    pub async fn keep_during<T>(
        &self,
        client: &ControlClient,
        plans: &[SourcePlan<'_>],
        attempt: impl Future<Output = T>,
    ) -> T {
        let renew_pins = async {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                let chunk_time = *self.chunk_time.lock().expect("no holder panics");
                if chunk_time.elapsed() < STALL_TIMEOUT {
                    self.send_requests(client, plans, false).await;
                }
            }
        };
        let result = tokio::select! {
            result = attempt => result,
            result = renew_pins => result,
        };
        self.send_requests(client, plans, true).await;
        result
    }
}
