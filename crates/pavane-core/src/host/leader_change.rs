//! Decides which frames a change of leader interrupts.

use super::{Host, services::AwaitedGroups};
use crate::{Header, Member, Wait};
use std::time::Duration;

impl Host {
    /// Like [`Host::expire_timeouts_for`], without the frames whose exchange with `group` began with one of
    /// `delivered_headers`. The new leader answers those, and a timeout would run their requests twice.
    pub fn expire_lost_requests(
        &mut self,
        group: Member,
        delivered_headers: &[Header],
        now: Duration,
    ) {
        let is_first = |header: &&Header| {
            header.point == 0 && header.iteration.iter().all(|&index| index == 0)
        };
        let mut requests = Vec::from_iter(delivered_headers.iter().filter(is_first));
        requests.sort_unstable_by_key(|header| header.frame.counter);
        let mut exempt_slots = Vec::new();
        for (slot, entry) in self.entries.slots.iter() {
            let id = entry.id;
            let start = requests.partition_point(|header| header.frame.counter < id.counter);
            let is_delivered = requests[start..]
                .iter()
                .take_while(|header| header.frame.counter == id.counter)
                .any(|header| {
                    (header.frame.origin, header.frame.nonce) == (id.origin, id.nonce)
                        && header.part.has_same_procedure(entry.part.id)
                });
            if is_delivered && entry.wait == Wait::Message {
                exempt_slots.push((slot, entry.awaited_groups));
            }
        }
        for &(slot, _) in &exempt_slots {
            self.entries.slots[slot].awaited_groups = AwaitedGroups::None;
        }
        self.expire_timeouts_for(group, now);
        for (slot, awaited_groups) in exempt_slots {
            self.entries.slots[slot].awaited_groups = awaited_groups;
        }
    }
}
