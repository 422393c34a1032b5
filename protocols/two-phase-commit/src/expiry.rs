//! How the parts of retries outlast the expiry of other parts, but not their coordinator.
//!
//! An abort floor ends every older transaction of its shard. Beside a slow shard, first attempts keep expiring, and
//! their floors would abort each retry before its longer timeout.

use crate::Participant;
use pavane::prelude::*;
use sequencer::TransactionId;

/// Beyond this many withdrawals, one abort floor is cheaper.
const MAX_WITHDRAWAL_COUNT: usize = 1024;

impl Participant {
    pub(crate) fn watch_retry(&mut self, id: TransactionId, context: &Context) {
        self.retried_parts.insert(id);
        self.probe_timers.set(id, self.prepare_timeout / 2, context);
    }

    /// Handles the end of the part `id`.
    pub(crate) fn forget_expiry(&mut self, id: TransactionId) {
        self.withdrawn_parts.remove(&id);
        if self.retried_parts.remove(&id) {
            self.probe_timers.cancel(&id);
        }
    }

    /// `is_running` says whether the process that coordinates `id` has answered.
    pub(crate) fn end_probe(&mut self, id: TransactionId, is_running: bool, context: &Context) {
        match (self.retried_parts.contains(&id), is_running) {
            (true, true) => self.watch_retry(id, context),
            (true, false) => self.request_abort(id),
            (false, _) => {}
        }
    }

    /// Returns whether to try to abort the expired part `id` alone. If that has no result, the part expires again.
    pub(crate) fn begin_withdrawal(&mut self, id: TransactionId, context: &Context) -> bool {
        let is_due = !self.retried_parts.is_empty()
            && !self.retried_parts.contains(&id)
            // A prepared commit on this shard alone names the shard as its coordinator.
            && (self.find_header(id)).is_some_and(|header| header.coordinator != context.get_member())
            && self.withdrawn_parts.len() < MAX_WITHDRAWAL_COUNT
            && self.withdrawn_parts.insert(id);
        if is_due {
            self.prepare_timers.set(id, self.prepare_timeout, context);
        }
        is_due
    }

    /// Aborts the part `id`, whose vote can no longer count.
    pub(crate) fn end_withdrawal(&mut self, id: TransactionId, context: &mut Context) {
        if self.withdrawn_parts.contains(&id) {
            let weight = self.end_part(id, None, context);
            self.count_weight(weight);
        }
    }
}
