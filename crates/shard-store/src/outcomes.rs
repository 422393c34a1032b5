//! The outcomes of a shard's requests, which make retries apply once. See journal/deduplication.md.
//!
//! An outcome moves from the queue to the floor of its client, and from there to the forgotten
//! clients. Each of the three has a bounded size.

use crate::Location;
use crate::clients::{ClientRecord, Clients};
use crate::forgotten::{ForgottenClients, InsertionUndo};
use crate::outcome_queue::{OutcomeQueue, pack_integer, unpack_integer};
use crate::record::{read_integer, write_integer};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The content hash of the requests that versions before 0.3.0 stored.
pub const UNKNOWN_CONTENT_HASH: u64 = 0;

/// These separate counters, timestamps in seconds, milliseconds, microseconds and nanoseconds, and
/// the remaining request ids. They are part of the stored format.
pub const CLASS_BOUNDS: [u64; CLASS_COUNT - 1] = [
    1 << 30,
    1 << 40,
    1 << 50,
    1 << 52,
    1 << 60,
    1 << 62,
    1 << 63,
];
pub const CLASS_COUNT: usize = 8;

/// The hash of a client id, whose lowest bits are the class of its request ids. Ids of different
/// classes are never compared.
pub type ClientKey = u64;

/// It is part of the stored format.
#[inline]
pub fn hash_client_id(client_id: &[u8]) -> u64 {
    xxh3_64_with_seed(client_id, 2)
}

/// Identifies a request.
#[pavane::data]
#[derive(Copy, Default)]
pub struct RequestKey {
    pub client_key: ClientKey,
    pub request_id: u64,
}

impl RequestKey {
    #[inline]
    pub fn new(client_id: &[u8], request_id: u64) -> Self {
        let class = (CLASS_BOUNDS.iter())
            .take_while(|&&bound| bound <= request_id)
            .count();
        Self {
            client_key: hash_client_id(client_id) & !(CLASS_COUNT as u64 - 1) | class as u64,
            request_id,
        }
    }

    /// Converts an element of a map of floors.
    pub fn from_pair((&client_key, &request_id): (&ClientKey, &u64)) -> Self {
        Self {
            client_key,
            request_id,
        }
    }

    pub fn get_class(self) -> usize {
        self.client_key as usize % CLASS_COUNT
    }

    #[inline]
    pub fn compute_hash(self) -> u64 {
        xxh3_64_with_seed(&self.request_id.to_le_bytes(), self.client_key)
    }
}

/// What is known of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestStatus {
    /// It has no outcome yet.
    New,
    /// It has taken effect.
    Committed {
        /// Where it is stored.
        location: Location,
        /// The version of its keys.
        version: u64,
    },
    /// A condition has failed.
    Conflict,
    /// Its ids are recorded with other content.
    Reused,
    /// It is not recorded, and may be among the requests that were forgotten.
    Expired,
}

/// The outcome of one request.
#[pavane::data]
#[derive(Copy)]
pub struct RecordedOutcome {
    pub key: RequestKey,
    pub content_hash: u64,
    /// 0 for a conflict; otherwise an index or a position, above two bits that say which.
    pub location_bits: u64,
    pub version: u64,
}

#[inline]
pub fn write_content_hash(content_hash: u64, output: &mut Vec<u8>) {
    output.extend_from_slice(&pack_integer::<6>(content_hash));
}

#[inline]
pub fn read_content_hash(input: &mut &[u8]) -> io::Result<u64> {
    <[u8; 6]>::deserialize(input).map(unpack_integer)
}

impl RecordedOutcome {
    /// `location` is `None` for a conflict.
    #[inline]
    pub fn new(
        key: RequestKey,
        content_hash: u64,
        location: Option<Location>,
        version: u64,
    ) -> Self {
        let location_bits = match location {
            None => 0,
            Some(Location::Index(index)) => index << 2 | 1,
            Some(Location::Position(position)) => position << 2 | 2,
        };
        Self {
            key,
            content_hash,
            location_bits,
            version,
        }
    }

    pub fn get_location(&self) -> Option<Location> {
        match self.location_bits & 3 {
            0 => None,
            1 => Some(Location::Index(self.location_bits >> 2)),
            _ => Some(Location::Position(self.location_bits >> 2)),
        }
    }

    pub fn get_status(&self) -> RequestStatus {
        let version = self.version;
        self.get_location()
            .map_or(RequestStatus::Conflict, |location| {
                RequestStatus::Committed { location, version }
            })
    }

    /// Appends the encoding for checkpoints.
    pub fn write_outcome(&self, output: &mut Vec<u8>) {
        output.extend(self.key.client_key.to_le_bytes());
        for value in [self.key.request_id, self.location_bits, self.version] {
            write_integer(value, output);
        }
        write_content_hash(self.content_hash, output);
    }

    pub fn read_outcome(input: &mut &[u8]) -> io::Result<Self> {
        Ok(Self {
            key: RequestKey {
                client_key: u64::deserialize(input)?,
                request_id: read_integer(input)?,
            },
            location_bits: read_integer(input)?,
            version: read_integer(input)?,
            content_hash: read_content_hash(input)?,
        })
    }
}

/// Where the outcome of a commit goes. The leader logs it, so that it also applies during a rebuild.
#[derive(Clone, Copy)]
pub enum Link {
    /// To `index` in the queue.
    Queue { index: u64, content_hash: u64 },
    /// To `index` in the queue of a version before 0.3.0.
    Legacy { index: u64, client_number: u32 },
}

/// The latest outcomes, and what remains of earlier ones.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Outcomes {
    pub queue: OutcomeQueue,
    pub clients: Clients,
    pub forgotten: ForgottenClients,
}

impl Outcomes {
    /// Returns the outcome that is recorded under these ids, or else `New` or `Expired`.
    pub fn find_outcome(
        &self,
        client_id: &[u8],
        request_id: u64,
    ) -> Result<RecordedOutcome, RequestStatus> {
        let key = RequestKey::new(client_id, request_id);
        if let Some(outcome) = self.queue.find_outcome(key) {
            return Ok(outcome);
        }
        match self.clients.find_record(key.client_key) {
            Some(record) if key == record.floor.key => Ok(record.floor),
            Some(record) if request_id < record.expired_end => Err(RequestStatus::Expired),
            // A client that has a floor may also have had a higher one.
            _ if self.forgotten.may_contain(client_id, key) => Err(RequestStatus::Expired),
            _ => Err(RequestStatus::New),
        }
    }

    /// Moves the client whose floor has this `key` to the forgotten ones.
    pub fn forget_client(&mut self, key: RequestKey) -> InsertionUndo {
        self.clients.remove_client(key.client_key);
        self.forgotten.insert_client(key)
    }

    /// Moves the outcomes below the index `start` from the queue to the floors of their clients.
    /// `observe` gets the index of each, the outcome, and the earlier record of its client.
    pub fn drop_prefix(
        &mut self,
        start: u64,
        mut observe: impl FnMut((u64, RecordedOutcome, Option<ClientRecord>)),
    ) {
        let range = self.queue.get_range();
        let indices = range.start..start.min(range.end);
        let batch = &mut pavane::PrefetchBatch::default();
        for index in indices.clone() {
            (self.clients).prefetch_floor(self.queue.get_outcome(index).key.client_key, batch);
        }
        batch.start_loads();
        for index in indices {
            let outcome = self.queue.get_outcome(index);
            observe((index, outcome, self.clients.raise_floor(index, outcome)));
        }
        self.queue.drop_prefix(start);
    }
}
