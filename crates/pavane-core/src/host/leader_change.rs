//! Decides which frames a change of leader interrupts.

use super::Host;
use super::entry::{Entry, STATEMENT_SLOT};
use crate::{Header, Member, Wait};
use std::time::Duration;

/// Whether the message needs no earlier one, which the former leader may have received.
fn is_first_message(header: &Header) -> bool {
    header.point == 0 && header.iteration.iter().all(|&index| index == 0)
}

/// Whether one of `requests`, which are sorted by counter, has the instance and procedure of `entry`.
/// Callers of one procedure can share a counter. A false match only leaves a timeout its full duration.
fn has_request_of(entry: &Entry, requests: &[&Header]) -> bool {
    let id = entry.id;
    let start = requests.partition_point(|header| header.frame.counter < id.counter);
    requests[start..]
        .iter()
        .take_while(|header| header.frame.counter == id.counter)
        .any(|header| {
            (header.frame.origin, header.frame.nonce) == (id.origin, id.nonce)
                && header.part.has_same_procedure(entry.part.id)
        })
}

impl Host {
    /// Expires the timeout of each receive or gather that lacks an answer from `group`, unless its request
    /// is among `delivered_headers`. The new leader answers those, and a timeout would run them twice.
    pub fn expire_timeouts_for(
        &mut self,
        group: Member,
        delivered_headers: &[Header],
        now: Duration,
    ) {
        self.services.channels.next_retransmission = Some(now);
        let mut requests = Vec::from_iter(delivered_headers);
        requests.retain(|header| is_first_message(header));
        requests.sort_unstable_by_key(|header| header.frame.counter);
        for (slot, entry) in self.entries.slots.iter_mut() {
            let is_awaiting = match entry.wait {
                Wait::Message => {
                    entry.awaited_groups.awaits_answer(group) && !has_request_of(entry, &requests)
                }
                Wait::Condition => entry.awaited_groups.is_watched(group),
                _ => false,
            };
            let mut timeouts = entry.timeouts.iter_mut();
            if is_awaiting
                && let Some(timeout) = timeouts.find(|timeout| timeout.slot == STATEMENT_SLOT)
            {
                timeout.deadline = now;
                self.deadlines.add_deadline(slot, now);
            }
        }
    }
}
