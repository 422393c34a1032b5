//! The outcomes of a shard's latest requests, which make retries apply once.
//!
//! Outcomes form one queue, so that a follower records one without a lookup. Those of one client
//! are chained from its newest. See journal/store-memory-layout.md.

use super::Location;
use crate::ClientId;
use hashbrown::HashTable;
use pavane::Sequence;
use xxhash_rust::xxh3::xxh3_64;

/// What is known of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestStatus {
    New,
    Committed {
        location: Location,
        version: u64,
    },
    Conflict,
    /// It is not recorded, and a later request of its client has been forgotten.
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
    index: u64,
    client_number: u32,
    /// The distance to the client's previous outcome, or 0 if that is not in the queue.
    distance: u32,
    /// Whether the request id exceeds those of all earlier outcomes of the client.
    is_highest: bool,
}

#[pavane::data]
#[derive(Copy)]
pub struct Element {
    outcome: RecordedOutcome,
    client_number: u32,
    /// [`Link::distance`] in the upper 31 bits, and [`Link::is_highest`] in the lowest.
    chain: u32,
}

/// What a shard knows of one client.
#[pavane::data]
#[derive(Default)]
pub struct ClientRecord {
    client_id: ClientId,
    /// One more than the index of its newest outcome, or 0.
    end_index: u64,
    highest_request_id: u64,
    /// The outcome with the highest request id of those that have left the queue.
    floor: Option<RecordedOutcome>,
}

/// Clients are never removed: without its floor, a delayed duplicate would apply again.
#[derive(Clone, Default)]
pub struct Outcomes {
    pub queue: Sequence<Element>,
    /// By client number. During a rebuild, some are placeholders.
    clients: Vec<ClientRecord>,
    client_numbers: HashTable<u32>,
}

impl Outcomes {
    pub fn list_clients(&self) -> &[ClientRecord] {
        &self.clients
    }

    pub fn find_client_number(&self, client_id: &[u8]) -> Option<u32> {
        let is_match = |&number: &u32| *self.clients[number as usize].client_id == *client_id;
        self.client_numbers
            .find(xxh3_64(client_id), is_match)
            .copied()
    }

    pub fn get_status(&self, client_id: &[u8], request_id: u64) -> RequestStatus {
        let client = self
            .find_client_number(client_id)
            .map(|number| &self.clients[number as usize]);
        let Some(client) = client.filter(|client| request_id <= client.highest_request_id) else {
            return RequestStatus::New;
        };
        let mut next_index = client.end_index.checked_sub(1);
        while let Some((index, element)) =
            next_index.and_then(|index| Some((index, self.queue.get(index)?)))
        {
            if element.outcome.request_id == request_id {
                return element.outcome.get_status();
            }
            let (distance, is_highest) = (u64::from(element.chain >> 1), element.chain & 1 == 1);
            let is_below = is_highest && element.outcome.request_id < request_id;
            next_index = (distance > 0 && !is_below).then(|| index - distance);
        }
        match client.floor {
            Some(floor) if request_id == floor.request_id => floor.get_status(),
            Some(floor) if request_id < floor.request_id => RequestStatus::Expired,
            _ => RequestStatus::New,
        }
    }

    pub fn create_link(&self, client_number: u32, request_id: u64) -> Link {
        let (client, range) = (
            &self.clients[client_number as usize],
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

    fn get_client_mut(clients: &mut Vec<ClientRecord>, number: u32) -> &mut ClientRecord {
        if clients.len() <= number as usize {
            clients.resize_with(number as usize + 1, ClientRecord::default);
        }
        &mut clients[number as usize]
    }

    pub fn add_client(&mut self, number: u32, client_id: ClientId) {
        self.set_client(
            number,
            ClientRecord {
                client_id,
                ..ClientRecord::default()
            },
        );
    }

    pub fn set_client(&mut self, number: u32, record: ClientRecord) {
        let (hash, is_indexed) = (
            xxh3_64(&record.client_id),
            self.find_client_number(&record.client_id).is_some(),
        );
        *Self::get_client_mut(&mut self.clients, number) = record;
        if !is_indexed {
            self.client_numbers.insert_unique(hash, number, |&number| {
                xxh3_64(&self.clients[number as usize].client_id)
            });
        }
    }

    pub fn add_outcome(&mut self, link: Link, outcome: RecordedOutcome) {
        if self.queue.get_range().end != link.index {
            // A rebuild begins in the middle of the queue.
            self.queue.reset(link.index);
        }
        let chain = link.distance << 1 | u32::from(link.is_highest);
        self.queue.push(Element {
            outcome,
            client_number: link.client_number,
            chain,
        });
        let client = Self::get_client_mut(&mut self.clients, link.client_number);
        client.end_index = link.index + 1;
        if link.is_highest {
            client.highest_request_id = outcome.request_id;
        }
    }

    /// Moves the outcomes below the index `start` from the queue to the floors of their clients.
    pub fn drop_prefix(&mut self, start: u64) {
        let count = start.saturating_sub(self.queue.get_range().start) as usize;
        for element in self.queue.iter_from(0).take(count) {
            let floor = &mut Self::get_client_mut(&mut self.clients, element.client_number).floor;
            if floor.is_none_or(|floor| floor.request_id < element.outcome.request_id) {
                *floor = Some(element.outcome);
            }
        }
        self.queue.drop_prefix(start);
    }
}
