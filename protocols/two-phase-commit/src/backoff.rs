//! When an operation stops retrying, and how long each attempt waits.

use crate::{Attempt, Coordinator};
use pavane::prelude::*;

/// The failed attempts of one operation.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Failures {
    weight: u32,
}

impl Failures {
    /// Returns the failures that precede `attempt`: one if it is a retry.
    pub(crate) fn count_before(attempt: &Attempt) -> Self {
        Self {
            weight: attempt.is_retry.into(),
        }
    }

    /// Whether an attempt has failed.
    pub fn is_retry(self) -> bool {
        self.weight > 0
    }

    /// Counts an attempt that was answered without a result, or whose cut did not arrive.
    pub fn count_failure(&mut self) {
        self.weight = self.weight.saturating_add(1);
    }

    /// Counts an attempt that a shard did not answer. The shard may be overloaded, and repeating
    /// the request adds to its load, so the weight doubles.
    pub fn count_missing_reply(&mut self) {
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
}
