//! The index of frames that wait for a condition, and the queues of frames that can run.
//!
//! Frames are named by slot. A queued slot may be stale, so its frame is examined before it runs.

use crate::Signal;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A frame's entry in [`Waiters`].
#[derive(Clone, Copy, Default)]
pub(super) enum Registration {
    #[default]
    None,
    Polled,
    /// The signal, the level, and a ticket that keeps equal waits in arrival order.
    Indexed((u64, u64, u64)),
}

#[derive(Default)]
pub(crate) struct Waiters {
    pub(super) indexed: BTreeMap<(u64, u64, u64), usize>,
    pub(super) polled: BTreeSet<usize>,
    pub(super) ready: VecDeque<usize>,
    pub(super) yielded: Vec<usize>,
    next_ticket: u64,
}

impl Waiters {
    pub fn notify_level(&mut self, signal: Signal, level: u64) {
        let range = (signal.0, 0, 0)..=(signal.0, level, u64::MAX);
        self.ready.extend(
            self.indexed
                .extract_if(range, |_, _| true)
                .map(|entry| entry.1),
        );
    }

    pub(super) fn add_indexed(&mut self, signal: Signal, level: u64, slot: usize) -> Registration {
        self.next_ticket += 1;
        let key = (signal.0, level, self.next_ticket);
        self.indexed.insert(key, slot);
        Registration::Indexed(key)
    }

    pub(super) fn add_polled(&mut self, slot: usize) -> Registration {
        self.polled.insert(slot);
        Registration::Polled
    }

    #[inline]
    pub(super) fn remove(&mut self, registration: Registration, slot: usize) {
        match registration {
            Registration::None => {}
            Registration::Polled => _ = self.polled.remove(&slot),
            Registration::Indexed(key) => _ = self.indexed.remove(&key),
        }
    }
}
