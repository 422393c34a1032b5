//! The clients that a shard knows, by number and by id.

use super::forgotten::{Floors, ForgottenClients, hash_for_filter};
use super::outcomes::RecordedOutcome;
use crate::ClientId;
use hashbrown::HashTable;
use pavane::prefetch_value;
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// Clients are forgotten in steps of this fraction of the limit, since each step reads all records.
const EVICTION_STEP_COUNT: usize = 8;

/// The most placeholders that one number creates, so that a stored number cannot size an allocation.
const MAX_PLACEHOLDER_COUNT: usize = 64;

/// What a shard knows of one client. The default marks a vacant number.
#[pavane::data]
#[derive(Default)]
pub struct ClientRecord {
    pub client_id: ClientId,
    /// One more than the index of its newest outcome, or 0.
    pub end_index: u64,
    pub highest_request_id: u64,
    /// The outcome with the highest request id of those that have left the queue.
    pub floor: Option<RecordedOutcome>,
    /// Whether one of its request ids was not a timestamp.
    pub has_counter_id: bool,
}

/// The change that forgets some clients.
#[pavane::data]
pub struct Eviction {
    numbers: Vec<u32>,
    /// The filter's hashes of those that have counter ids.
    hashes: Vec<u64>,
    floors: Floors,
}

/// The records of clients. During a rebuild, some are placeholders that neither index lists.
#[derive(Clone, Default)]
pub struct Clients {
    records: Vec<ClientRecord>,
    /// During a rebuild, the records that lie too far past the end of `records`.
    distant_records: BTreeMap<u32, ClientRecord>,
    numbers: HashTable<u32>,
    vacant_numbers: BTreeSet<u32>,
    pub forgotten: ForgottenClients,
}

impl Clients {
    /// Returns the records by number.
    pub fn list_records(&self) -> &[ClientRecord] {
        &self.records
    }

    pub fn find_number(&self, client_id: &[u8]) -> Option<u32> {
        let is_match = |&number: &u32| *self.records[number as usize].client_id == *client_id;
        self.numbers.find(xxh3_64(client_id), is_match).copied()
    }

    pub fn prefetch_record(&self, number: u32) {
        if let Some(record) = self.records.get(number as usize) {
            prefetch_value(record);
        }
    }

    /// Starts to load the record that [`Self::find_number`] is most likely to read.
    pub fn prefetch_client(&self, client_id: &[u8]) {
        if let Some(&number) = self.numbers.find(xxh3_64(client_id), |_| true) {
            self.prefetch_record(number);
        }
    }

    /// Returns the number that the next new client gets.
    pub fn get_next_number(&self) -> u32 {
        let vacant_number = self.vacant_numbers.first().copied();
        vacant_number.unwrap_or(self.records.len() as u32)
    }

    pub fn get_record_mut(&mut self, number: u32) -> &mut ClientRecord {
        if self.records.len() + MAX_PLACEHOLDER_COUNT < number as usize {
            return self.distant_records.entry(number).or_default();
        }
        while self.records.len() <= number as usize || self.has_next_distant_record() {
            let record = self.distant_records.remove(&(self.records.len() as u32));
            self.records.push(record.unwrap_or_default());
        }
        &mut self.records[number as usize]
    }

    fn has_next_distant_record(&self) -> bool {
        let first = self.distant_records.first_key_value();
        first.is_some_and(|(&number, _)| number as usize == self.records.len())
    }

    /// Gives `number` to a client. Its first outcome must follow in the same step.
    pub fn add_client(&mut self, number: u32, client_id: ClientId) {
        self.remove_client(number);
        self.vacant_numbers.remove(&number);
        self.numbers
            .insert_unique(xxh3_64(&client_id), number, |&number| {
                let record = self.records.get(number as usize);
                xxh3_64(
                    &record
                        .unwrap_or_else(|| &self.distant_records[&number])
                        .client_id,
                )
            });
        self.get_record_mut(number).client_id = client_id;
    }

    fn remove_client(&mut self, number: u32) {
        let hash = xxh3_64(&std::mem::take(self.get_record_mut(number)).client_id);
        if let Ok(entry) = self.numbers.find_entry(hash, |&other| other == number) {
            entry.remove();
        }
    }

    fn vacate_number(&mut self, number: u32) {
        self.remove_client(number);
        self.vacant_numbers.insert(number);
    }

    /// Restores an element of [`Self::list_records`].
    pub fn restore_record(&mut self, number: u32, record: ClientRecord) {
        if record.end_index == 0 {
            self.vacate_number(number);
        } else {
            self.add_client(number, record.client_id.clone());
            *self.get_record_mut(number) = record;
        }
    }

    /// Selects the clients to forget before a new one is added. A client is idle if all its outcomes
    /// lie below the index `queue_start`. `idle_limit` of them stay with timestamps, and as many with
    /// counters.
    ///
    /// The lowest request ids go first. The floors then stay as low as they can, and a few clients
    /// whose clocks are ahead do not raise them above the timestamps of the others.
    pub fn plan_eviction(&self, queue_start: u64, idle_limit: usize) -> Option<Eviction> {
        let step = idle_limit.div_ceil(EVICTION_STEP_COUNT).max(1);
        if !self.vacant_numbers.is_empty()
            || self.records.len() <= idle_limit
            || !self.records.len().is_multiple_of(step)
        {
            return None;
        }
        let mut eviction = Eviction {
            numbers: Vec::new(),
            hashes: Vec::new(),
            floors: self.forgotten.floors,
        };
        for has_counter_id in [false, true] {
            let records = self.records.iter().zip(0..);
            let mut idle: Vec<(u64, u32)> = records
                .filter(|(record, _)| record.has_counter_id == has_counter_id)
                .filter(|(record, _)| record.end_index <= queue_start)
                .map(|(record, number)| (record.highest_request_id, number))
                .collect();
            if idle.len() < idle_limit + step {
                continue;
            }
            // The bound keeps the step short after a lower limit or an upgrade.
            let count = (idle.len() - idle_limit).min(2 * step);
            let highest_request_id = idle.select_nth_unstable(count - 1).1.0;
            let numbers = idle[..count].iter().map(|pair| pair.1);
            eviction.numbers.extend(numbers.clone());
            let floor = if has_counter_id {
                let ids = numbers.map(|number| &self.records[number as usize].client_id);
                eviction.hashes.extend(ids.map(|id| hash_for_filter(id)));
                &mut eviction.floors.counter
            } else {
                &mut eviction.floors.timestamp
            };
            *floor = highest_request_id.max(*floor);
        }
        eviction.numbers.sort_unstable();
        (!eviction.numbers.is_empty()).then_some(eviction)
    }

    pub fn apply_eviction(&mut self, eviction: Eviction) {
        for number in eviction.numbers {
            self.vacate_number(number);
        }
        for hash in eviction.hashes {
            self.forgotten.insert_hash(hash);
        }
        self.forgotten.floors = eviction.floors;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distant_numbers_take_no_memory_until_the_records_reach_them() {
        let mut clients = Clients::default();
        for number in [u32::MAX, 1000, 1001] {
            clients.add_client(number, number.to_string().into());
        }
        assert!(clients.list_records().is_empty());
        for number in 0..1000 {
            clients.add_client(number, number.to_string().into());
        }
        assert_eq!(clients.get_next_number(), 1002);
        for number in 0..1002 {
            let client_id = number.to_string();
            assert_eq!(clients.find_number(client_id.as_bytes()), Some(number));
        }
    }
}
