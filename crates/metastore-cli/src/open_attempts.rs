//! Keeps the attempts of one call from competing for a slow link.
//!
//! clients/python/metastore_client.py repeats the rule and its constants.

use std::time::Duration;

use futures_util::future::AbortHandle;
use pavane::runtime::client::Transfer;

const MIN_TRANSFER_BYTES: usize = 16 << 10;
/// A transfer without progress for this long is stalled. Two that last longer are both slow.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);

/// Whether `transfer` is large, and continues.
pub fn is_progressing(transfer: &Transfer) -> bool {
    transfer.byte_count >= MIN_TRANSFER_BYTES && transfer.progress_time.elapsed() < TRANSFER_TIMEOUT
}

/// The attempts of a call that have no result, each with its gateway.
#[derive(Default)]
pub struct OpenAttempts {
    attempts: Vec<(usize, AbortHandle)>,
    /// The attempts that were ended for being slow.
    slow_count: usize,
}

impl OpenAttempts {
    pub fn add_attempt(&mut self, gateway: usize, handle: AbortHandle) {
        self.attempts.push((gateway, handle));
    }

    pub fn remove_attempt(&mut self, gateway: usize) {
        if let Some(index) = self
            .attempts
            .iter()
            .position(|(other, _)| *other == gateway)
        {
            self.attempts.remove(index);
        }
    }

    /// Returns whether the call may start a further attempt. A transfer gets one hedge at a time, and one
    /// for each other gateway, since only some may be slow. Of two slow transfers, the leading one continues.
    pub fn limit_attempts(
        &mut self,
        gateway_count: usize,
        get_transfer: impl Fn(usize) -> Option<Transfer>,
        close_connection: impl Fn(usize),
    ) -> bool {
        let transfers = (self.attempts.iter()).filter_map(|&(gateway, _)| {
            Some((gateway, get_transfer(gateway).filter(is_progressing)?))
        });
        let leader = transfers.max_by_key(|(_, transfer)| transfer.byte_count);
        let Some((leading_gateway, _)) = leader else {
            return true;
        };
        self.attempts.retain(|(gateway, handle)| {
            let is_slow = *gateway != leading_gateway
                && get_transfer(*gateway)
                    .is_some_and(|transfer| transfer.start_time.elapsed() > TRANSFER_TIMEOUT);
            if is_slow {
                handle.abort();
                close_connection(*gateway);
                self.slow_count += 1;
            }
            !is_slow
        });
        self.attempts.len() < 2 && self.slow_count + 1 < gateway_count
    }
}
