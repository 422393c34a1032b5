//! The outstanding requests of one thread, by id and by age.

use std::collections::VecDeque;

use slab::Slab;

use super::recorder::Request;

/// No request has this id, because no slot has this index.
const VACANT_ID: u64 = u64::MAX;

/// An id has a slot index in its low half, and a sequence number in its high half. A late response
/// therefore never matches the next request of its slot.
#[derive(Default)]
pub struct RequestTable {
    requests: Slab<Request>,
    /// The id in each slot. It is much smaller than `requests`, so it stays in the cache.
    slot_ids: Vec<u64>,
    /// The ids in the order of insertion, including some removed ones.
    queue: VecDeque<u64>,
    /// The length of the prefix of `queue` that [`Self::take_late_request`] has passed.
    late_count: usize,
    sequence_number: u32,
}

fn get_slot(id: u64) -> usize {
    id as u32 as usize
}

impl RequestTable {
    pub fn get_count(&self) -> usize {
        self.requests.len()
    }

    /// Returns the id of `request`.
    pub fn insert_request(&mut self, request: Request) -> u64 {
        let slot = self.requests.insert(request);
        self.sequence_number = self.sequence_number.wrapping_add(1);
        let id = u64::from(self.sequence_number) << 32 | slot as u64;
        self.slot_ids
            .resize(self.slot_ids.len().max(slot + 1), VACANT_ID);
        self.slot_ids[slot] = id;
        self.queue.push_back(id);
        id
    }

    /// Loads the request into the cache. Consecutive calls overlap their cache misses.
    pub fn prefetch_request(&self, id: u64) {
        std::hint::black_box(
            self.requests
                .get(get_slot(id))
                .map(|request| (request.sent.floor, request.undecided_count)),
        );
    }

    pub fn remove_request(&mut self, id: u64) -> Option<Request> {
        *self
            .slot_ids
            .get_mut(get_slot(id))
            .filter(|current| **current == id)? = VACANT_ID;
        Some(self.requests.remove(get_slot(id)))
    }

    pub fn find_oldest(&mut self) -> Option<(u64, &Request)> {
        while self
            .queue
            .pop_front_if(|id| self.slot_ids[get_slot(*id)] != *id)
            .is_some()
        {
            self.late_count = self.late_count.saturating_sub(1);
        }
        self.queue
            .front()
            .map(|&id| (id, &self.requests[get_slot(id)]))
    }

    pub fn find_request(&mut self, id: u64) -> Option<&mut Request> {
        (self.slot_ids.get(get_slot(id)) == Some(&id)).then(|| &mut self.requests[get_slot(id)])
    }

    /// Returns the id of the next request that was first sent at or before `time_us`, each once.
    pub fn take_late_request(&mut self, time_us: u64) -> Option<u64> {
        loop {
            let id = *self.queue.get(self.late_count)?;
            let is_late = self
                .find_request(id)
                .map(|request| request.sent.time_us <= time_us);
            if is_late == Some(false) {
                return None;
            }
            self.late_count += 1;
            if is_late.is_some() {
                return Some(id);
            }
        }
    }
}
