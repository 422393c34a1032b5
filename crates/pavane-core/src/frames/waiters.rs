//! The index of frames that wait for a condition, and the queues of frames that can run.
//!
//! Frames are named by slot. A queued slot may be stale, so its frame is examined before it runs.

use crate::{Signal, prefetch_value};
use std::cmp::Reverse;
use std::collections::hash_map::{Entry, HashMap};
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

/// Emptied queues that are kept for reuse, and cancelled waits that are tolerated in any case.
const SLACK_COUNT: usize = 256;
/// The first waits of a notified queue, whose tickets are loaded together.
const PREFETCH_COUNT: usize = 32;

/// A frame's entry in [`Waiters`].
#[derive(Clone, Copy, Default)]
pub(crate) enum Registration {
    #[default]
    None,
    Polled,
    Indexed,
}

/// The waits for one signal: the level, a ticket that keeps equal waits in arrival order, the slot.
type Queue = BinaryHeap<Reverse<(u64, u64, usize)>>;

#[derive(Default)]
pub(crate) struct Waiters {
    /// A cancelled wait stays in its queue until a notification or a sweep reaches it.
    queues: HashMap<u64, Queue, foldhash::fast::FixedState>,
    spare_queues: Vec<Queue>,
    /// The ticket of each slot's current wait, or 0.
    tickets: Vec<u64>,
    pub(crate) last_ticket: u64,
    /// The waits in `queues`, and how many of them are cancelled.
    queued_count: usize,
    cancelled_count: usize,
    /// The slots of the frames that wait for a `bool`, by ticket.
    pub(crate) polled: BTreeMap<u64, usize>,
    /// Whether a step has run since they were last queued.
    pub(crate) is_poll_due: bool,
    pub(crate) round_count: u64,
    pub(crate) ready: VecDeque<usize>,
    /// The frames at the front of `ready` that the role's start has loaded.
    pub recovered_count: usize,
    pub(crate) yielded: Vec<usize>,
}

impl Waiters {
    pub fn notify_level(&mut self, signal: Signal, level: u64) {
        if self.queued_count == 0 {
            return;
        }
        let Entry::Occupied(mut entry) = self.queues.entry(signal.0) else {
            return;
        };
        let queue = entry.get_mut();
        for &Reverse((_, _, slot)) in queue.iter().take(PREFETCH_COUNT) {
            prefetch_value(&self.tickets[slot]);
        }
        while let Some(&Reverse((_, ticket, slot))) = queue.peek().filter(|wait| wait.0.0 <= level)
        {
            queue.pop();
            self.queued_count -= 1;
            if self.tickets[slot] == ticket {
                self.tickets[slot] = 0;
                self.ready.push_back(slot);
            } else {
                self.cancelled_count -= 1;
            }
        }
        if queue.is_empty() {
            let queue = entry.remove();
            if self.spare_queues.len() < SLACK_COUNT && queue.capacity() <= SLACK_COUNT {
                self.spare_queues.push(queue);
            }
        }
    }

    #[inline]
    fn assign_ticket(&mut self, slot: usize) {
        if slot >= self.tickets.len() {
            self.tickets.resize(slot + 1, 0);
        }
        self.last_ticket += 1;
        self.tickets[slot] = self.last_ticket;
    }

    /// Adds a wait of the frame at `slot`, which has no other.
    pub fn add_indexed(&mut self, signal: Signal, level: u64, slot: usize) -> Registration {
        self.assign_ticket(slot);
        self.queued_count += 1;
        let queue = self
            .queues
            .entry(signal.0)
            .or_insert_with(|| self.spare_queues.pop().unwrap_or_default());
        queue.push(Reverse((level, self.last_ticket, slot)));
        Registration::Indexed
    }

    /// Lists the slot, signal and level of each frame that waits for a notification, by slot.
    pub fn list_indexed_waits(&self) -> Vec<(usize, Signal, u64)> {
        let mut waits = Vec::new();
        for (&signal, queue) in &self.queues {
            let current = queue
                .iter()
                .filter(|wait| self.tickets[wait.0.2] == wait.0.1);
            waits.extend(current.map(|&Reverse((level, _, slot))| (slot, Signal(signal), level)));
        }
        waits.sort_unstable_by_key(|wait| wait.0);
        waits
    }

    pub fn add_polled(&mut self, slot: usize) -> Registration {
        self.assign_ticket(slot);
        self.polled.insert(self.last_ticket, slot);
        Registration::Polled
    }

    #[inline]
    pub fn remove(&mut self, registration: Registration, slot: usize) {
        match registration {
            Registration::Polled => {
                _ = self.polled.remove(&std::mem::take(&mut self.tickets[slot]))
            }
            Registration::Indexed if self.tickets[slot] != 0 => self.cancel_wait(slot),
            _ => {}
        }
    }

    /// Sweeps once most waits are cancelled, so memory is proportional to the number of frames.
    fn cancel_wait(&mut self, slot: usize) {
        self.tickets[slot] = 0;
        self.cancelled_count += 1;
        if self.cancelled_count > self.queued_count / 2 + SLACK_COUNT {
            self.queues.retain(|_, queue| {
                queue.retain(|&Reverse((_, ticket, slot))| self.tickets[slot] == ticket);
                !queue.is_empty()
            });
            self.queued_count -= std::mem::take(&mut self.cancelled_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        /// The model is a list of (level, signal, slot) in arrival order.
        #[test]
        fn notifications_wake_the_same_frames_as_a_list(
            operations in prop::collection::vec((0..50_u8, 0..40_u64, 0..8_u64, 0..16_usize), 0..3_000),
        ) {
            let (mut waiters, mut model) = (Waiters::default(), Vec::new());
            let mut registrations = [Registration::None; 16];
            for (kind, signal, level, slot) in operations {
                if kind == 0 {
                    waiters.notify_level(Signal(signal), level);
                    let is_woken = |wait: &mut (u64, u64, usize)| wait.1 == signal && wait.0 <= level;
                    let mut expected = Vec::from_iter(model.extract_if(.., is_woken));
                    expected.sort_by_key(|wait| wait.0);
                    prop_assert!(waiters.ready.drain(..).eq(expected.iter().map(|wait| wait.2)));
                } else {
                    waiters.remove(registrations[slot], slot);
                    registrations[slot] = waiters.add_indexed(Signal(signal), level, slot);
                    model.retain(|wait| wait.2 != slot);
                    model.push((level, signal, slot));
                }
                prop_assert_eq!(waiters.queued_count - waiters.cancelled_count, model.len());
                prop_assert!(waiters.queued_count <= 2 * (SLACK_COUNT + 16 + 1));
            }
            prop_assert_eq!(waiters.queues.values().map(Queue::len).sum::<usize>(), waiters.queued_count);
        }
    }
}
