//! Decides which frames a change of leader interrupts.

use super::Frames;
use super::entry::{Entry, STATEMENT_SLOT};
use crate::{FrameId, Header, Member, PartInfo, ProcedureInfo, Wait};
use std::time::Duration;

/// The slots that one round examines.
const BATCH_SIZE: usize = 1 << 14;

/// A change of leader for which some frames have not been examined.
pub(crate) struct LeaderChange {
    group: Member,
    /// The number of changes that the role has heard of, up to this one.
    number: u32,
    /// The requests that went to the new leader, sorted by counter.
    requests: Vec<Header>,
    slots: std::ops::Range<usize>,
}

/// Whether the message needs no earlier one, which the former leader may have received.
fn is_first_message(header: &Header, procedure: &ProcedureInfo) -> bool {
    procedure
        .first_points
        .contains(&(header.part.0 as u8, header.point))
        && header.iteration.iter().all(|&index| index == 0)
}

/// Whether one of `requests`, which are sorted by counter, has the instance and procedure of `entry`.
/// Callers of one procedure can share a counter. A false match only leaves a timeout its full duration.
fn has_request_of(entry: &Entry, requests: &[Header]) -> bool {
    let id = entry.id;
    let start = requests.partition_point(|header| header.frame.counter < id.counter);
    requests[start..]
        .iter()
        .take_while(|header| header.frame.counter == id.counter)
        .any(|header| {
            (header.frame.origin, header.frame.nonce) == (id.origin, id.nonce)
                && header.part.has_same_procedure(entry.part.id)
                && is_first_message(header, entry.part.procedure)
        })
}

impl Frames {
    /// Expires the timeout of each receive or gather that lacks an answer from `group`, unless its request
    /// is among `delivered_headers`. The new leader answers those, and a timeout would run them twice.
    /// `number` counts the changes of leader up to this one.
    pub fn expire_timeouts_for(
        &mut self,
        group: Member,
        number: u32,
        delivered_headers: &[Header],
        now: Duration,
    ) {
        let mut requests = delivered_headers.to_vec();
        requests.sort_unstable_by_key(|header| header.frame.counter);
        self.leader_changes.push_back(LeaderChange {
            group,
            number,
            requests,
            slots: 0..self.slots.get_slot_count(),
        });
        self.advance_leader_changes(now);
    }

    /// See [`CheckedNode::list_awaiting_frames`](crate::CheckedNode::list_awaiting_frames).
    pub fn list_awaiting_frames(
        &self,
        group: Member,
    ) -> impl Iterator<Item = (FrameId, &'static PartInfo)> {
        let change = LeaderChange {
            group,
            number: u32::MAX,
            requests: Vec::new(),
            slots: 0..0,
        };
        let entries = self.slots.iter().map(|(_, entry)| entry);
        entries
            .filter(|entry| (entry.timeouts.iter()).any(|timeout| timeout.slot == STATEMENT_SLOT))
            .filter(move |entry| change.affects_entry(entry))
            .map(|entry| (entry.id, entry.part))
    }

    /// Examines the next frames for the pending changes of leader. Returns when to call again.
    pub fn advance_leader_changes(&mut self, now: Duration) -> Duration {
        let Some(change) = self.leader_changes.front_mut() else {
            return Duration::MAX;
        };
        let slots = change.slots.clone().take(BATCH_SIZE);
        change.slots.start += slots.len();
        for slot in slots {
            if self
                .slots
                .get(slot)
                .is_some_and(|entry| change.affects_entry(entry))
                && let mut timeouts = self.slots[slot].timeouts.iter_mut()
                && let Some(timeout) = timeouts.find(|timeout| timeout.slot == STATEMENT_SLOT)
            {
                timeout.deadline = now;
                self.deadlines.add_deadline(slot, now);
            }
        }
        if change.slots.is_empty() {
            self.leader_changes.pop_front();
        }
        now
    }
}

impl LeaderChange {
    fn affects_entry(&self, entry: &Entry) -> bool {
        let groups = &entry.awaited_groups;
        groups.precedes_change(self.number)
            && match entry.wait {
                Wait::Message => {
                    groups.awaits_answer(self.group) && !has_request_of(entry, &self.requests)
                }
                Wait::Condition => groups.is_watched(self.group),
                _ => false,
            }
    }
}
