//! When an operation stops retrying, and how long each attempt waits.

use crate::Coordinator;
use pavane::prelude::*;

/// An attempt that is busy at one shard locks its keys at all others until it is aborted. Transactions
/// on more shards than this therefore retry less often, or they would keep each other out and every
/// hot key locked (journal/contention.md).
pub(crate) const MIN_WIDTH: usize = 16;
/// Wider transactions retry like those on this many shards.
const MAX_WIDTH: usize = 64;
/// The retries that follow quickly at any width, since one short lock is the usual cause.
const QUICK_RETRY_COUNT: u32 = 2;
/// With this the widest transaction is older than a narrow one that has been retrying for a second.
const CUTS_PER_SHARD: u64 = 8;
/// Each unit of [`Failures`] adds this fraction of `reply_timeout` to the pause after a missing reply.
const PAUSE_DIVISOR: u32 = 10;
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// The failed attempts of one operation.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Failures {
    weight: u32,
    /// Whether the last attempt had no answer, and was not the first to fail.
    needs_pause: bool,
}

impl Failures {
    /// Returns the failures that precede an attempt: one if it `is_retry`.
    pub(crate) fn count_before(is_retry: bool) -> Self {
        Self {
            weight: is_retry.into(),
            needs_pause: false,
        }
    }

    /// Whether an attempt has failed.
    pub fn is_retry(self) -> bool {
        self.weight > 0
    }

    /// Counts an attempt that was answered without a result, or whose cut did not arrive.
    pub fn count_failure(&mut self) {
        self.needs_pause = false;
        self.weight = self.weight.saturating_add(1);
    }

    /// Counts an attempt that a shard did not answer. The shard may be overloaded, and repeating
    /// the request adds to its load, so the weight doubles.
    pub fn count_missing_reply(&mut self) {
        self.needs_pause = self.is_retry();
        self.weight = self.weight.saturating_mul(2).saturating_add(1);
    }
}

impl Coordinator {
    /// Whether an operation may make another attempt after `failures`.
    pub fn can_attempt(&self, failures: Failures) -> bool {
        failures.weight < self.timeout_limit
    }

    /// Returns how long the attempt after `failures` waits for a shard.
    pub fn get_reply_timeout(&self, failures: Failures) -> Duration {
        self.reply_timeout * (1 + u32::from(failures.is_retry()))
    }

    /// Returns the pause before the attempt after `failures`, of an operation on several shards. Each new
    /// leader of one of them ends an attempt at once, so the elections after the loss of a machine would
    /// otherwise use up the attempts.
    pub fn get_failover_pause(&self, failures: Failures) -> Duration {
        let weight = failures.weight.min(PAUSE_DIVISOR) * u32::from(failures.needs_pause);
        self.reply_timeout / PAUSE_DIVISOR * weight
    }

    /// Returns what the pause leaves of [`Self::get_reply_timeout`].
    pub fn get_remaining_timeout(&self, failures: Failures) -> Duration {
        self.get_reply_timeout(failures) - self.get_failover_pause(failures)
    }
}

/// Returns the age of a transaction that starts at `base_cut`. Each shard makes it older, so a
/// wide transaction waits for the narrow ones that it meets instead of starting again (journal/hot-keys.md).
pub(crate) fn compute_start_cut(base_cut: u64, shard_count: usize) -> u64 {
    base_cut + MAX_WIDTH.saturating_sub(shard_count) as u64 * CUTS_PER_SHARD
}

/// Returns the attempts with a busy lock that a transaction on `shard_count` shards may make.
pub(crate) fn scale_busy_limit(busy_limit: u32, shard_count: usize) -> u32 {
    let width = shard_count.clamp(MIN_WIDTH, MAX_WIDTH);
    (busy_limit as usize * MIN_WIDTH).div_ceil(width) as u32
}

/// Returns the longest delay after `busy_count` attempts with a busy lock. Up to [`MIN_WIDTH`] shards it
/// grows slowly, because the oldest transactions, which get the key next, sleep longest.
pub(crate) fn compute_max_backoff(busy_count: u32, shard_count: usize) -> Duration {
    let extra_width = shard_count.clamp(MIN_WIDTH, MAX_WIDTH) - MIN_WIDTH;
    let slow_count = busy_count.saturating_sub(QUICK_RETRY_COUNT);
    let wide_delay = Duration::from_millis(extra_width as u64) * slow_count.saturating_pow(2);
    (Duration::from_millis(3) * busy_count + wide_delay).min(MAX_BACKOFF)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wide_transactions_make_fewer_attempts_but_at_least_one() {
        let list_limits =
            |busy_limit| [2, 16, 32, 64, 1000].map(|count| scale_busy_limit(busy_limit, count));
        assert_eq!(list_limits(40), [40, 40, 20, 10, 10]);
        assert_eq!(list_limits(1), [1; 5]);
    }

    #[test]
    fn only_the_later_retries_of_wide_transactions_are_slow() {
        let list_delays_ms = |shard_count| {
            [1, 2, 3, 5, 39, u32::MAX]
                .map(|count| compute_max_backoff(count, shard_count).as_millis())
        };
        assert_eq!(list_delays_ms(16), [3, 6, 9, 15, 117, 1000]);
        assert_eq!(list_delays_ms(64), [3, 6, 57, 447, 1000, 1000]);
    }
}
