//! The attempts that wait until a [`Participant`] has fewer undecided parts.
//!
//! Each wakes the next. Waking all of them for each part that ends would take quadratic time.

use crate::Participant;
use pavane::prelude::*;

/// For a ticket.
const CAPACITY_FREED: Signal = Signal::new("participant.capacity_freed");

impl Participant {
    /// Whether a further part may be prepared.
    pub(crate) fn has_capacity(&self) -> bool {
        self.locks.get_weight() < self.prepared_weight_limit.max(1)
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

    pub(crate) fn notify_capacity(&self, context: &mut Context) {
        if let Some(ticket) = self.capacity_queue.first().filter(|_| self.has_capacity()) {
            context.notify(CAPACITY_FREED.with(ticket));
        }
    }
}
