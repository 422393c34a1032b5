//! Keeps a volatile name from being abandoned while a loop skips it, and so sends it no label.

use super::{Host, Surroundings};
use crate::{Delivery, FrameId, Header, Iteration, Message, Name, PartId};

/// A keepalive is sent at most this often per `abandon_timeout`.
const KEEPALIVES_PER_TIMEOUT: u32 = 8;

impl Host {
    /// Sends a keepalive to `names`, which run `part`, if the frame at `slot` has sent none recently.
    pub(super) fn send_keepalives(
        &mut self,
        surroundings: &Surroundings,
        slot: usize,
        part: PartId,
        names: &[Name],
    ) {
        let now = surroundings.environment.now;
        let entry = &mut self.entries.slots[slot];
        // The loop began in this step or in the previous one.
        let start_time = match entry.step_time_seconds {
            0 => now,
            seconds => std::time::Duration::from_secs(seconds.into()),
        };
        let time = entry
            .get_extras()
            .keepalive_times
            .entry(part)
            .or_insert(start_time);
        if now.saturating_sub(*time) <= self.settings.abandon_timeout / KEEPALIVES_PER_TIMEOUT {
            return;
        }
        *time = now;
        for name in names {
            let header = Header {
                sender: self.services.member,
                receiver: name.member,
                part,
                frame: name.frame,
                point: 0,
                iteration: Iteration::default(),
                delivery: Delivery::Keepalive,
            };
            let payload = bytes::Bytes::new();
            self.services
                .send_message(Message { header, payload }, surroundings.environment);
        }
    }

    pub(super) fn handle_keepalive(&mut self, surroundings: &Surroundings, frame: FrameId) {
        if let Some(slot) = self.entries.find_slot(frame) {
            let now = surroundings.environment.now;
            let deadline = &mut self.entries.slots[slot].abandon_deadline;
            *deadline = now
                .saturating_add(self.settings.abandon_timeout)
                .max(*deadline);
        }
    }
}
