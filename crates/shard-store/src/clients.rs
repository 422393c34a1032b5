//! For each recent client, the outcome with the highest request id of those that have left the queue.

use crate::outcomes::{ClientKey, RecordedOutcome, RequestKey};
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::{HashTable, hash_table::Entry};
use pavane::PrefetchBatch;
use std::io;

/// A rehash, an eviction and an element of a checkpoint each read one partition.
pub const PARTITION_COUNT: usize = 64;
/// Up to this count an eviction reads all records, since one partition would be a poor sample.
const MAX_UNSAMPLED_COUNT: usize = 4096;
/// An eviction takes this fraction of the records that it reads.
const EVICTION_DIVISOR: usize = 8;

/// What remains of the outcomes of one client that have left the queue.
#[pavane::data]
#[derive(Copy)]
pub struct ClientRecord {
    /// The one with the highest request id.
    pub floor: RecordedOutcome,
    /// The request ids of the others are below this, so one id that is far ahead refuses nothing.
    pub expired_end: u64,
    /// The index that the last one had in the queue.
    last_index: u64,
}

impl ClientRecord {
    pub fn new(index: u64, outcome: RecordedOutcome) -> Self {
        Self {
            floor: outcome,
            expired_end: 0,
            last_index: index,
        }
    }
}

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

fn sort_records<'a>(
    partitions: impl IntoIterator<Item = &'a HashTable<ClientRecord>>,
) -> Vec<ClientRecord> {
    let mut records = Vec::from_iter(partitions.into_iter().flatten().copied());
    records.sort_unstable_by_key(|record| (record.last_index, record.floor.key.client_key));
    records
}

impl Clients {
    pub fn count_records(&self) -> usize {
        self.partitions.iter().map(HashTable::len).sum()
    }

    #[inline]
    pub fn find_record(&self, client_key: ClientKey) -> Option<&ClientRecord> {
        let partition = self.partitions.get(find_partition(client_key))?;
        let is_match = |record: &ClientRecord| record.floor.key.client_key == client_key;
        partition.find(hash_key(client_key), is_match)
    }

    /// Starts to load the record that [`Self::find_record`] is most likely to read.
    #[inline]
    pub fn prefetch_floor(&self, client_key: ClientKey, batch: &mut PrefetchBatch) {
        if let Some(partition) = self.partitions.get(find_partition(client_key))
            && let Some(record) = partition.find(hash_key(client_key), |_| true)
        {
            batch.add_value(record);
        }
    }

    /// Takes the `outcome` that was at `index` in the queue, and returns the earlier record of its client.
    #[inline]
    pub fn raise_floor(
        &mut self,
        index: u64,
        mut outcome: RecordedOutcome,
    ) -> Option<ClientRecord> {
        let record = match self.find_entry(outcome.key.client_key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(ClientRecord::new(index, outcome));
                return None;
            }
        };
        let previous = *record;
        record.last_index = index;
        if record.floor.key.request_id < outcome.key.request_id {
            std::mem::swap(&mut record.floor, &mut outcome);
        }
        if outcome.key.request_id < record.floor.key.request_id {
            record.expired_end = record.expired_end.max(outcome.key.request_id + 1);
        }
        Some(previous)
    }

    /// Returns the record that covers `other`, which is from another store, and this one's of the same client.
    pub fn merge_record(&self, other: ClientRecord, last_index: u64) -> ClientRecord {
        let own = *self
            .find_record(other.floor.key.client_key)
            .unwrap_or(&other);
        let (own_id, other_id) = (own.floor.key.request_id, other.floor.key.request_id);
        let replaced_end = if own_id == other_id {
            0
        } else {
            own_id.min(other_id) + 1
        };
        ClientRecord {
            floor: if own_id < other_id {
                other.floor
            } else {
                own.floor
            },
            expired_end: replaced_end.max(own.expired_end).max(other.expired_end),
            last_index,
        }
    }

    pub fn restore_record(&mut self, record: ClientRecord) {
        self.find_entry(record.floor.key.client_key).insert(record);
    }

    fn find_entry(&mut self, client_key: ClientKey) -> Entry<'_, ClientRecord> {
        self.partitions.resize_with(PARTITION_COUNT, HashTable::new);
        self.partitions[find_partition(client_key)].entry(
            hash_key(client_key),
            |record| record.floor.key.client_key == client_key,
            |record| hash_key(record.floor.key.client_key),
        )
    }

    pub fn remove_client(&mut self, client_key: ClientKey) {
        let is_match = |record: &ClientRecord| record.floor.key.client_key == client_key;
        if let Some(partition) = self.partitions.get_mut(find_partition(client_key))
            && let Ok(entry) = partition.find_entry(hash_key(client_key), is_match)
        {
            entry.remove();
        }
    }

    /// Lists the records of one partition, from the least recently used.
    pub fn list_partition(&self, index: usize) -> Vec<ClientRecord> {
        sort_records(self.partitions.get(index))
    }

    /// Lists all records, from the least recently used.
    pub fn list_records(&self) -> Vec<ClientRecord> {
        sort_records(&self.partitions)
    }

    /// Returns the floors of the least recently used clients of the largest partition.
    pub fn plan_eviction(&self) -> Vec<RequestKey> {
        let largest = (0..self.partitions.len()).max_by_key(|&index| self.partitions[index].len());
        let records = match largest {
            Some(index) if self.count_records() > MAX_UNSAMPLED_COUNT => self.list_partition(index),
            _ => self.list_records(),
        };
        let evicted = &records[..records.len().div_ceil(EVICTION_DIVISOR)];
        evicted.iter().map(|record| record.floor.key).collect()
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
        for record in Vec::<ClientRecord>::deserialize_reader(reader)? {
            clients.restore_record(record);
        }
        Ok(clients)
    }
}
