//! Keeps the attempts of one call from competing for a slow link.
//!
//! clients/python/metastore_client.py repeats the rule and its constants. Its sockets have a timeout, so
//! it allows a long transfer no longer stall.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::AbortHandle;
use pavane::runtime::client::{Client, Transfer};
use tokio::sync::OnceCell;

const MIN_TRANSFER_BYTES: usize = 16 << 10;
/// A transfer without progress for this long is stalled. Two that last longer are both slow.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
/// Each hedge of a transfer takes half of a client's slow link for `TRANSFER_TIMEOUT`.
const MAX_SLOW_COUNT: usize = 3;

/// Concurrent attempts share the result of connecting.
pub type ClientCell = Arc<OnceCell<Result<Client, String>>>;

pub fn get_transfer(client: &ClientCell) -> Option<Transfer> {
    client.get()?.as_ref().ok()?.get_transfer()
}

/// Whether `transfer` is large, and continues. TCP's recovery from a loss can take seconds, and a hedge would
/// starve it, so a transfer may also stall for half of the time that its repetition would take.
pub fn is_progressing(transfer: &Transfer) -> bool {
    let timeout = TRANSFER_TIMEOUT + (transfer.progress_time - transfer.start_time) / 2;
    transfer.byte_count >= MIN_TRANSFER_BYTES && transfer.progress_time.elapsed() < timeout
}

struct Attempt {
    gateway: usize,
    /// The gateway may have a newer connection.
    client: ClientCell,
    handle: AbortHandle,
}

/// The attempts of a call that have no result.
#[derive(Default)]
pub struct OpenAttempts {
    attempts: Vec<Attempt>,
    /// The attempts that were ended for being slow.
    slow_count: usize,
    /// The gateways at which a transfer of this call was seen in progress.
    pub transfer_gateways: BTreeSet<usize>,
    /// Whether an attempt has ended that may take effect, now or later.
    pub has_unknown_outcome: bool,
}

impl OpenAttempts {
    pub fn list_gateways(&self) -> impl Iterator<Item = usize> {
        self.attempts.iter().map(|attempt| attempt.gateway)
    }

    /// Whether each attempt so far has ended without an effect.
    pub fn are_all_refused(&self) -> bool {
        self.attempts.is_empty() && !self.has_unknown_outcome
    }

    pub fn add_attempt(&mut self, gateway: usize, client: ClientCell, handle: AbortHandle) {
        self.attempts.push(Attempt {
            gateway,
            client,
            handle,
        });
    }

    pub fn remove_attempt(&mut self, client: &ClientCell) {
        let mut attempts = self.attempts.iter();
        if let Some(index) = attempts.position(|attempt| Arc::ptr_eq(&attempt.client, client)) {
            self.attempts.remove(index);
        }
    }

    /// Returns whether the call may start a further attempt. A transfer gets one hedge at a time, and a few
    /// in all, since only some gateways may be slow. Of two slow transfers, the leading one continues. One
    /// that has stalled further ahead stays open, since it may continue.
    pub fn limit_attempts(
        &mut self,
        gateway_count: usize,
        close_connection: impl Fn(usize, &ClientCell),
    ) -> bool {
        let transfers = (self.attempts.iter()).filter_map(|attempt| {
            let transfer = get_transfer(&attempt.client).filter(is_progressing)?;
            self.transfer_gateways.insert(attempt.gateway);
            Some((attempt.client.clone(), transfer.byte_count))
        });
        let Some((leader, leading_bytes)) = transfers.max_by_key(|(_, bytes)| *bytes) else {
            return true;
        };
        let mut stalled_count = 0;
        self.attempts.retain(|attempt| {
            let transfer = get_transfer(&attempt.client).filter(|transfer| {
                !Arc::ptr_eq(&attempt.client, &leader)
                    && transfer.start_time.elapsed() > TRANSFER_TIMEOUT
            });
            let Some(transfer) = transfer else {
                return true;
            };
            if transfer.byte_count > leading_bytes {
                stalled_count += usize::from(!is_progressing(&transfer));
                return true;
            }
            attempt.handle.abort();
            close_connection(attempt.gateway, &attempt.client);
            self.slow_count += 1;
            self.has_unknown_outcome = true;
            false
        });
        self.attempts.len() - stalled_count < 2
            && self.attempts.len() + self.slow_count < gateway_count.min(MAX_SLOW_COUNT + 1)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_long_transfer_may_stall_for_longer_than_a_short_one() {
        let progress_time = Instant::now() - 2 * TRANSFER_TIMEOUT;
        let [short, long] = [1, 120].map(|seconds| Transfer {
            start_time: progress_time - Duration::from_secs(seconds),
            progress_time,
            byte_count: MIN_TRANSFER_BYTES,
        });
        assert!(!is_progressing(&short) && is_progressing(&long));
    }
}
