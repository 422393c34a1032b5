//! The attempts that wait until a [`Participant`] has fewer undecided parts, or has time for a large one.

use crate::locks::compute_weight;
use crate::participant::BlockReason;
use crate::{Attempt, Commit, CommitReply, Participant, Reply, Waiter};
use pavane::prelude::*;
use sequencer::{Frontier, TransactionId};

/// For a ticket.
const CAPACITY_FREED: Signal = Signal::new("participant.capacity_freed");
const TURN_ENDED: Signal = Signal::new("participant.turn_ended");
/// The node's limit on the bytes of a turn's messages suffices for lighter attempts.
const MIN_HEAVY_WEIGHT: usize = 256;
/// The size of the waiting attempts. One release can apply them all, and `backlog_bytes` no longer counts them.
const MAX_WAITING_BYTES: usize = 64 << 20;
/// An attempt waits only if this multiple of its size is free, so large ones leave capacity for small ones.
const WAITING_SHARE_FACTOR: usize = 4;
/// The memory of a waiting condition or write beyond its key and value.
const WAITING_KEY_BYTES: usize = 64;

pub(crate) fn count_waiting_bytes(commit: &Commit) -> usize {
    commit.count_bytes() + WAITING_KEY_BYTES * (commit.conditions.len() + commit.writes.len())
}

impl Participant {
    /// Whether a further attempt of `byte_count` bytes may wait.
    pub(crate) fn can_wait(&self, byte_count: usize) -> bool {
        self.waiting_bytes + byte_count * WAITING_SHARE_FACTOR <= MAX_WAITING_BYTES
    }

    /// Returns the rejection of `attempt`, unless it may take effect in this step.
    pub(crate) fn check_without_waiting(
        &mut self,
        attempt: &Attempt,
        context: &mut Context,
    ) -> Option<CommitReply> {
        if !self.can_check(&attempt.commit).is_ready() {
            return Some(Reply::TimedOut.into());
        }
        match self.check_attempt(
            attempt,
            attempt.get_content_hash(),
            Waiter::default(),
            context,
        )? {
            BlockReason::Answered(receipt) => Some(receipt),
            BlockReason::Blocked(_) | BlockReason::Full | BlockReason::UnconfirmedTerm => {
                Some(Reply::TimedOut.into())
            }
        }
    }

    /// Holds unless many writes follow `frontier`, and this turn has taken `step_weight_limit`.
    pub fn can_read_at(&self, frontier: &Frontier) -> Condition {
        TURN_ENDED.until(
            self.heavy_weight < self.step_weight_limit.max(1)
                || !self.undo_queue.is_distant(frontier),
        )
    }

    /// Holds unless this turn has taken `step_weight_limit`.
    pub fn can_continue_scan(&self) -> Condition {
        TURN_ENDED.until(self.heavy_weight < self.step_weight_limit.max(1))
    }

    /// Holds unless `commit` is heavy, and others have taken `step_weight_limit` in this turn of the event loop.
    pub(crate) fn can_check(&self, commit: &Commit) -> Condition {
        TURN_ENDED.until(
            self.heavy_weight < self.step_weight_limit.max(1)
                || (commit.conditions.len() + commit.writes.len() < MIN_HEAVY_WEIGHT
                    && compute_weight(commit) < MIN_HEAVY_WEIGHT),
        )
    }

    /// The same for the abort of the part `id`.
    pub(crate) fn can_abort(&self, id: TransactionId) -> Condition {
        // A part whose locks are not rebuilt is not aborted.
        let weight = self.locks.find_weight(id).unwrap_or(0);
        TURN_ENDED
            .until(self.heavy_weight < self.step_weight_limit.max(1) || weight < MIN_HEAVY_WEIGHT)
    }

    /// Counts the check or the abort of an attempt with `weight`.
    pub(crate) fn count_weight(&mut self, weight: usize) {
        if weight >= MIN_HEAVY_WEIGHT {
            self.heavy_weight += weight;
        }
    }

    pub(crate) fn end_turn(&mut self, context: &mut Context) {
        self.heavy_weight = 0;
        context.notify(TURN_ENDED);
    }

    /// Whether a further part may be prepared.
    pub(crate) fn has_capacity(&self) -> bool {
        self.locks.get_weight() < self.prepared_weight_limit.max(1) && self.can_append()
    }

    pub(crate) fn join_capacity_queue(&mut self) -> u64 {
        let ticket = self.capacity_queue.last().map_or(0, |last| last + 1);
        self.capacity_queue.insert(ticket);
        ticket
    }

    /// Holds once the attempt with `ticket` is the first, and may be prepared.
    pub(crate) fn await_capacity(&self, ticket: u64) -> Condition {
        let is_first = self.capacity_queue.first() == Some(&ticket);
        (CAPACITY_FREED.with(&ticket)).until(is_first && self.has_capacity())
    }

    pub(crate) fn leave_capacity_queue(&mut self, ticket: u64, context: &mut Context) {
        self.capacity_queue.remove(&ticket);
        self.notify_capacity(context);
    }

    /// Each attempt wakes the next. Waking all of them for each part that ends would take quadratic time.
    pub(crate) fn notify_capacity(&self, context: &mut Context) {
        if let Some(ticket) = self.capacity_queue.first().filter(|_| self.has_capacity()) {
            context.notify(CAPACITY_FREED.with(ticket));
        }
    }
}
