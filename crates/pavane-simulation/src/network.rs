//! Messages in flight.

use pavane_core::Message;
use std::{collections::BTreeMap, time::Duration};

/// Messages in flight, in the order of their arrival times and then of their sends.
pub struct Network<M = Message> {
    messages: BTreeMap<(Duration, u64), M>,
    sent_count: u64,
}

impl<M> Default for Network<M> {
    fn default() -> Self {
        Self {
            messages: BTreeMap::new(),
            sent_count: 0,
        }
    }
}

impl<M> Network<M> {
    /// Adds a message that arrives at `arrival_time`.
    pub fn send_message(&mut self, arrival_time: Duration, message: M) {
        self.sent_count += 1;
        self.messages
            .insert((arrival_time, self.sent_count), message);
    }

    /// Removes the first message that has arrived by `now`.
    pub fn take_arrival(&mut self, now: Duration) -> Option<M> {
        let first = self.messages.first_entry()?;
        (first.key().0 <= now).then(|| first.remove())
    }

    /// Returns the first arrival time.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.messages.keys().next().map(|key| key.0)
    }

    /// Lists the messages.
    pub fn list_messages(&self) -> impl Iterator<Item = &M> {
        self.messages.values()
    }

    /// Loses the messages that do not satisfy `is_retained`.
    pub fn retain_messages(&mut self, mut is_retained: impl FnMut(&M) -> bool) {
        self.messages.retain(|_, message| is_retained(message));
    }
}
