//! The outcomes of a shard's latest requests, which make retries apply once.
//!
//! Outcomes form one queue, so that a follower records one without a lookup. Those of one client
//! are chained from its newest. See journal/store-memory-layout.md.

use super::Location;
use super::clients::Clients;
use super::forgotten::MIN_TIMESTAMP_ID;
use super::outcome_queue::{Element, OutcomeQueue};

/// What is known of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestStatus {
    New,
    Committed {
        location: Location,
        version: u64,
    },
    Conflict,
    /// It is not recorded, and may be among the requests that were forgotten.
    Expired,
}

/// The outcome of one request.
#[pavane::data]
#[derive(Copy)]
pub struct RecordedOutcome {
    pub request_id: u64,
    /// `None` for a conflict.
    pub location: Option<Location>,
    pub version: u64,
}

impl RecordedOutcome {
    fn get_status(&self) -> RequestStatus {
        self.location.map_or(RequestStatus::Conflict, |location| {
            RequestStatus::Committed {
                location,
                version: self.version,
            }
        })
    }
}

/// Where a new outcome goes. The leader computes it, so that it also applies during a rebuild.
#[pavane::data]
#[derive(Copy)]
pub struct Link {
    /// The index in the queue.
    pub index: u64,
    pub client_number: u32,
    /// The distance to the client's previous outcome, or 0 if that is not in the queue.
    distance: u32,
    /// Whether the request id exceeds those of all earlier outcomes of the client.
    is_highest: bool,
}

impl Link {
    /// Returns `distance` in the upper 31 bits, and `is_highest` in the lowest.
    pub fn get_chain(&self) -> u32 {
        self.distance << 1 | u32::from(self.is_highest)
    }

    pub fn from_chain(index: u64, client_number: u32, chain: u32) -> Self {
        Self {
            index,
            client_number,
            distance: chain >> 1,
            is_highest: chain & 1 == 1,
        }
    }
}

/// The latest outcomes, and what remains of earlier ones.
#[derive(Clone, Default)]
pub struct Outcomes {
    pub queue: OutcomeQueue,
    pub clients: Clients,
}

impl Outcomes {
    pub fn get_status(&self, client_id: &[u8], request_id: u64) -> RequestStatus {
        match self.search_client(client_id, request_id) {
            // A client that has a record may also have had an earlier one.
            RequestStatus::New if self.clients.forgotten.may_contain(client_id, request_id) => {
                RequestStatus::Expired
            }
            status => status,
        }
    }

    fn search_client(&self, client_id: &[u8], request_id: u64) -> RequestStatus {
        let number = self.clients.find_number(client_id);
        let client = number.map(|number| &self.clients.list_records()[number as usize]);
        let Some(client) = client.filter(|client| request_id <= client.highest_request_id) else {
            return RequestStatus::New;
        };
        let mut next_index = client.end_index.checked_sub(1);
        while let Some((index, element)) =
            next_index.and_then(|index| Some((index, self.queue.get(index)?)))
        {
            if element.request_id == request_id {
                return element.get_outcome().get_status();
            }
            let link = Link::from_chain(index, element.client_number, element.chain);
            let is_below = link.is_highest && element.request_id < request_id;
            next_index = (link.distance > 0 && !is_below).then(|| index - u64::from(link.distance));
        }
        match client.floor {
            Some(floor) if request_id == floor.request_id => floor.get_status(),
            Some(floor) if request_id < floor.request_id => RequestStatus::Expired,
            _ => RequestStatus::New,
        }
    }

    pub fn create_link(&self, client_number: u32, request_id: u64) -> Link {
        let (client, range) = (
            &self.clients.list_records()[client_number as usize],
            self.queue.get_range(),
        );
        let distance = if client.end_index > range.start {
            range.end + 1 - client.end_index
        } else {
            0
        };
        Link {
            index: range.end,
            client_number,
            distance: distance as u32,
            is_highest: request_id > client.highest_request_id,
        }
    }

    pub fn add_outcome(&mut self, link: Link, outcome: RecordedOutcome) {
        let element = Element::new(outcome, link.client_number, link.get_chain());
        self.queue.push(link.index, element);
        let client = self.clients.get_record_mut(link.client_number);
        client.end_index = link.index.saturating_add(1);
        client.has_counter_id |= outcome.request_id < MIN_TIMESTAMP_ID;
        if link.is_highest {
            client.highest_request_id = outcome.request_id;
        }
    }

    /// Moves the outcomes below the index `start` from the queue to the floors of their clients.
    pub fn drop_prefix(&mut self, start: u64) {
        for element in self.queue.iter_prefix(start) {
            self.clients.prefetch_record(element.client_number);
        }
        for element in self.queue.drain_prefix(start) {
            let floor = &mut self.clients.get_record_mut(element.client_number).floor;
            if floor.is_none_or(|floor| floor.request_id < element.request_id) {
                *floor = Some(element.get_outcome());
            }
        }
    }
}
