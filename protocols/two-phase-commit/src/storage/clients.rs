//! For each recent client, the outcome with the highest request id of those that have left the queue.

use super::outcomes::{ClientKey, RecordedOutcome, RequestKey};
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashTable;
use pavane::prefetch_value;
use std::io;

/// A rehash, an eviction and an element of a checkpoint each read one partition.
pub const PARTITION_COUNT: usize = 64;
/// An eviction takes this fraction of a partition.
const EVICTION_DIVISOR: usize = 8;

/// The index of the client's last outcome that has left the queue, and its floor.
pub type ClientRecord = (u64, RecordedOutcome);

#[derive(Clone, Default)]
pub struct Clients {
    /// Empty until the first record is added.
    partitions: Vec<HashTable<ClientRecord>>,
}

fn find_partition(client_key: ClientKey) -> usize {
    (client_key >> 32) as usize % PARTITION_COUNT
}

/// The lowest bits of a key are not random.
fn hash_key(client_key: ClientKey) -> u64 {
    client_key ^ client_key >> 40
}

impl Clients {
    pub fn count_records(&self) -> usize {
        self.partitions.iter().map(HashTable::len).sum()
    }

    pub fn find_floor(&self, client_key: ClientKey) -> Option<&RecordedOutcome> {
        let partition = self.partitions.get(find_partition(client_key))?;
        let is_match = |record: &ClientRecord| record.1.key.client_key == client_key;
        Some(&partition.find(hash_key(client_key), is_match)?.1)
    }

    /// Starts to load the record that [`Self::find_floor`] is most likely to read.
    pub fn prefetch_floor(&self, client_key: ClientKey) {
        if let Some(partition) = self.partitions.get(find_partition(client_key))
            && let Some(record) = partition.find(hash_key(client_key), |_| true)
        {
            prefetch_value(record);
        }
    }

    /// Takes the `outcome` that was at `index` in the queue.
    pub fn raise_floor(&mut self, index: u64, outcome: RecordedOutcome) {
        let client_key = outcome.key.client_key;
        self.partitions.resize_with(PARTITION_COUNT, HashTable::new);
        let entry = self.partitions[find_partition(client_key)].entry(
            hash_key(client_key),
            |record| record.1.key.client_key == client_key,
            |record| hash_key(record.1.key.client_key),
        );
        let (last_index, floor) = entry.or_insert((index, outcome)).into_mut();
        *last_index = index;
        if floor.key.request_id < outcome.key.request_id {
            *floor = outcome;
        }
    }

    pub fn remove_client(&mut self, client_key: ClientKey) {
        let is_match = |record: &ClientRecord| record.1.key.client_key == client_key;
        if let Some(partition) = self.partitions.get_mut(find_partition(client_key))
            && let Ok(entry) = partition.find_entry(hash_key(client_key), is_match)
        {
            entry.remove();
        }
    }

    /// Lists the records of one partition, from the least recently used.
    pub fn list_partition(&self, index: usize) -> Vec<ClientRecord> {
        let mut records = Vec::from_iter(self.partitions.get(index).into_iter().flatten().copied());
        records.sort_unstable_by_key(|record| (record.0, record.1.key.client_key));
        records
    }

    pub fn list_records(&self) -> Vec<ClientRecord> {
        Vec::from_iter((0..self.partitions.len()).flat_map(|index| self.list_partition(index)))
    }

    /// Returns the floors of the least recently used clients of the largest partition.
    pub fn plan_eviction(&self) -> Vec<RequestKey> {
        let largest = (0..self.partitions.len()).max_by_key(|&index| self.partitions[index].len());
        let records = self.list_partition(largest.unwrap_or(0));
        let evicted = &records[..records.len().div_ceil(EVICTION_DIVISOR)];
        evicted.iter().map(|record| record.1.key).collect()
    }
}

impl BorshSerialize for Clients {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.list_records().serialize(writer)
    }
}

impl BorshDeserialize for Clients {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut clients = Self::default();
        for (index, outcome) in Vec::<ClientRecord>::deserialize_reader(reader)? {
            clients.raise_floor(index, outcome);
        }
        Ok(clients)
    }
}
