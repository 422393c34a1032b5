//! Reads the outcomes that versions 0.1.0 and 0.2.0 stored, and migrates them.
//!
//! They name their clients by number, and a checkpoint gives the ids only afterwards. They are
//! therefore collected here until the first leader of a later version logs the migration.

use crate::ClientId;
use crate::Location;
use crate::clients::ClientRecord;
use crate::forgotten::{LegacyFloors, MIN_LEGACY_TIMESTAMP};
use crate::outcomes::{CLASS_BOUNDS, Outcomes, RecordedOutcome, RequestKey, UNKNOWN_CONTENT_HASH};
use borsh::BorshDeserialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

#[pavane::data]
#[derive(Copy)]
pub struct LegacyOutcome {
    pub request_id: u64,
    /// `None` for a conflict.
    pub location: Option<Location>,
    pub version: u64,
}

#[pavane::data]
#[derive(Copy)]
pub struct LegacyLink {
    pub index: u64,
    pub client_number: u32,
    unused_chain: (u32, bool),
}

#[pavane::data]
pub struct LegacyEviction {
    numbers: Vec<u32>,
    filter_hashes: Vec<u64>,
    floors: LegacyFloors,
}

#[pavane::data]
#[derive(Default)]
pub struct LegacyOutcomes {
    /// Client numbers and outcomes, by index.
    pub queue: BTreeMap<u64, (u32, LegacyOutcome)>,
    /// Client ids and floors, by client number.
    pub clients: BTreeMap<u32, (ClientId, Option<LegacyOutcome>)>,
    /// The numbers of the clients whose floors may cover request ids that are not timestamps.
    pub counter_clients: BTreeSet<u32>,
}

impl LegacyOutcomes {
    pub fn drop_prefix(&mut self, start: u64) {
        for (_, (number, outcome)) in self.queue.extract_if(..start, |_, _| true) {
            if outcome.request_id < MIN_LEGACY_TIMESTAMP {
                self.counter_clients.insert(number);
            }
            let floor = &mut self.clients.entry(number).or_default().1;
            if floor.is_none_or(|floor| floor.request_id < outcome.request_id) {
                *floor = Some(outcome);
            }
        }
    }

    pub fn apply_eviction(&mut self, eviction: LegacyEviction, outcomes: &mut Outcomes) {
        for number in eviction.numbers {
            self.clients.remove(&number);
        }
        for hash in eviction.filter_hashes {
            outcomes.forgotten.insert_hash(hash);
        }
        outcomes.forgotten.legacy_floors = eviction.floors;
    }

    /// Restores a chunk of the queue, which runs from the newest outcome to the oldest.
    pub fn restore_outcomes(&mut self, mut chunk: &[u8]) -> io::Result<()> {
        let mut index = u64::deserialize(&mut chunk)?;
        while !chunk.is_empty() {
            let (_, outcome, number, _): (u8, _, _, u32) =
                BorshDeserialize::deserialize(&mut chunk)?;
            index = index.saturating_sub(1);
            self.queue.insert(index, (number, outcome));
        }
        Ok(())
    }

    /// Splits the record of the client with this `number` off `input`.
    pub fn restore_client(&mut self, number: u32, input: &mut &[u8]) -> io::Result<()> {
        let (client_id, _, floor): (_, [u64; 2], _) = BorshDeserialize::deserialize(input)?;
        self.clients.insert(number, (client_id, floor));
        Ok(())
    }

    pub fn migrate_outcomes(self, outcomes: &mut Outcomes) {
        let convert_outcome = |client_id: &[u8], outcome: LegacyOutcome| {
            let key = RequestKey::new(client_id, outcome.request_id);
            RecordedOutcome::new(key, UNKNOWN_CONTENT_HASH, outcome.location, outcome.version)
        };
        for (number, (client_id, floor)) in &self.clients {
            let Some(floor) = *floor else { continue };
            // It covered all lower request ids, including those of other classes.
            let mut record = ClientRecord::new(0, convert_outcome(client_id, floor));
            record.expired_end = floor.request_id;
            outcomes.clients.restore_record(record);
            for bound in CLASS_BOUNDS
                .into_iter()
                .filter(|&bound| bound <= floor.request_id)
                .filter(|&bound| {
                    bound > MIN_LEGACY_TIMESTAMP || self.counter_clients.contains(number)
                })
            {
                outcomes
                    .forgotten
                    .insert_client(RequestKey::new(client_id, bound - 1));
            }
        }
        for (number, outcome) in self.queue.into_values() {
            // A client is missing only during a rebuild, in which a later pass restores all outcomes.
            if let Some((client_id, _)) = self.clients.get(&number) {
                let index = outcomes.queue.get_range().end;
                outcomes
                    .queue
                    .push_back(index, convert_outcome(client_id, outcome));
            }
        }
    }
}
