//! What a shard keeps of the clients that it has forgotten: enough to refuse all of their requests,
//! in bounded memory. See journal/deduplication.md.
//!
//! The contents do not depend on the order of insertions, so a rebuild may get them in any order.

use crate::outcomes::{CLASS_COUNT, ClientKey, RequestKey, hash_client_id};
use std::{collections::BTreeMap, io};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// So many clients keep their own highest request id, in about 25 bytes each. The tests of rebuilds must exceed it.
const EXACT_CLIENT_LIMIT: usize = if cfg!(test) { 1 << 12 } else { 1 << 22 };
/// Further clients share this many highest request ids, each within one class.
const SHARED_FLOOR_COUNT: u64 = 1 << 16;

const BLOCK_COUNT: u32 = 1 << 19;
const BLOCK_WORD_COUNT: usize = 8;

/// Version 0.2.0 did not add clients to the filter whose request ids were all at least this.
pub const MIN_LEGACY_TIMESTAMP: u64 = 1 << 50;

/// One block of a split block Bloom filter. A client sets one bit in each word.
pub type Block = [u64; BLOCK_WORD_COUNT];

/// The highest request ids of the clients that version 0.2.0 forgot.
#[pavane::data]
#[derive(Copy, Default)]
pub struct LegacyFloors {
    /// Of the clients whose request ids were all timestamps.
    pub timestamp: u64,
    /// Of the other clients.
    pub counter: u64,
}

/// Covers every request of a forgotten client. Up to [`EXACT_CLIENT_LIMIT`] it covers no request of
/// another client.
#[pavane::data]
#[derive(Default)]
pub struct ForgottenClients {
    /// The highest request id of each class. A new timestamp exceeds it, and needs no lookup.
    class_floors: [u64; CLASS_COUNT],
    /// The highest request ids of the clients with the lowest keys.
    pub exact_floors: BTreeMap<ClientKey, u64>,
    /// Those of the other clients, by key modulo [`SHARED_FLOOR_COUNT`].
    pub shared_floors: BTreeMap<ClientKey, u64>,
    /// The nonzero blocks of a filter of those other clients.
    pub filter: BTreeMap<u32, Block>,
    pub legacy_floors: LegacyFloors,
}

/// The values that the insertion of one client has replaced.
#[pavane::data]
pub struct InsertionUndo {
    class_floors: [u64; CLASS_COUNT],
    client_key: ClientKey,
    exact_floor: Option<u64>,
    /// The client that lost its exact floor, with its shared floor and its block of the filter.
    eviction: Option<(RequestKey, Option<u64>, Option<Block>)>,
}

/// The values that [`ForgottenClients::merge_shared_floors`] has replaced.
#[pavane::data]
pub struct SharedFloorsUndo {
    class_floors: [u64; CLASS_COUNT],
    legacy_floors: LegacyFloors,
    floors: Vec<(ClientKey, Option<u64>)>,
    blocks: Vec<(u32, Option<Block>)>,
}

fn restore_value<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}

/// Returns the index of the block of `hash`, and its bits there.
fn locate_bits(hash: u64) -> (u32, Block) {
    let bits = xxh3_64_with_seed(&hash.to_le_bytes(), 0);
    let block = std::array::from_fn(|index| 1 << (bits >> (6 * index) & 63));
    (hash as u32 % BLOCK_COUNT, block)
}

/// The block must not depend on the bits that select the class and the shared floor.
fn hash_for_filter(client_key: ClientKey) -> u64 {
    client_key.rotate_right(SHARED_FLOOR_COUNT.ilog2())
}

fn raise_floor(floor: &mut u64, request_id: u64) {
    *floor = request_id.max(*floor);
}

impl ForgottenClients {
    /// Whether a forgotten client may have sent the request of `client_id` with this `key`.
    pub fn may_contain(&self, client_id: &[u8], key: RequestKey) -> bool {
        let RequestKey {
            client_key,
            request_id,
        } = key;
        let LegacyFloors { timestamp, counter } = self.legacy_floors;
        if (MIN_LEGACY_TIMESTAMP..=timestamp).contains(&request_id)
            || (request_id <= counter && self.has_hash(hash_client_id(client_id)))
        {
            return true;
        }
        let shared_key = client_key % SHARED_FLOOR_COUNT;
        request_id <= self.class_floors[key.get_class()]
            && (Some(&request_id) <= self.exact_floors.get(&client_key)
                || (Some(&request_id) <= self.shared_floors.get(&shared_key)
                    && self.has_hash(hash_for_filter(client_key))))
    }

    /// Adds the client whose highest request has this `key`.
    pub fn insert_client(&mut self, key: RequestKey) -> InsertionUndo {
        self.insert_with_limit(key, EXACT_CLIENT_LIMIT)
    }

    fn insert_with_limit(&mut self, key: RequestKey, exact_limit: usize) -> InsertionUndo {
        let mut undo = InsertionUndo {
            class_floors: self.class_floors,
            client_key: key.client_key,
            exact_floor: None,
            eviction: None,
        };
        raise_floor(&mut self.class_floors[key.get_class()], key.request_id);
        let floor = (self.exact_floors.entry(key.client_key))
            .and_modify(|floor| undo.exact_floor = Some(*floor));
        raise_floor(floor.or_default(), key.request_id);
        if self.exact_floors.len() > exact_limit
            && let Some((client_key, request_id)) = self.exact_floors.pop_last()
        {
            let hash = hash_for_filter(client_key);
            let evicted = RequestKey {
                client_key,
                request_id,
            };
            let shared_floor = self.shared_floors.get(&(client_key % SHARED_FLOOR_COUNT));
            let block = self.filter.get(&locate_bits(hash).0);
            undo.eviction = Some((evicted, shared_floor.copied(), block.copied()));
            self.insert_hash(hash);
            self.raise_shared_floor(evicted);
        }
        undo
    }

    /// Reverts the last [`Self::insert_client`] that is not reverted yet.
    pub fn revert_insertion(&mut self, undo: InsertionUndo) {
        if let Some((key, shared_floor, block)) = undo.eviction {
            self.exact_floors.insert(key.client_key, key.request_id);
            let shared_key = key.client_key % SHARED_FLOOR_COUNT;
            restore_value(&mut self.shared_floors, shared_key, shared_floor);
            let (block_index, _) = locate_bits(hash_for_filter(key.client_key));
            restore_value(&mut self.filter, block_index, block);
        }
        restore_value(&mut self.exact_floors, undo.client_key, undo.exact_floor);
        self.class_floors = undo.class_floors;
    }

    /// Also covers the requests that `shared` covers in another store.
    pub fn merge_shared_floors(
        &mut self,
        shared: &crate::transfer::SharedFloors,
    ) -> SharedFloorsUndo {
        let keys = shared
            .floors
            .iter()
            .map(|key| key.client_key % SHARED_FLOOR_COUNT);
        let undo = SharedFloorsUndo {
            class_floors: self.class_floors,
            legacy_floors: self.legacy_floors,
            floors: Vec::from_iter(keys.map(|key| (key, self.shared_floors.get(&key).copied()))),
            blocks: Vec::from_iter(
                shared
                    .blocks
                    .iter()
                    .map(|pair| (pair.0, self.filter.get(&pair.0).copied())),
            ),
        };
        for &key in &shared.floors {
            self.raise_shared_floor(key);
        }
        for &(index, block) in &shared.blocks {
            self.merge_block(index % BLOCK_COUNT, block)
                .expect("the index is in the filter");
        }
        raise_floor(
            &mut self.legacy_floors.timestamp,
            shared.legacy_floors.timestamp,
        );
        raise_floor(
            &mut self.legacy_floors.counter,
            shared.legacy_floors.counter,
        );
        undo
    }

    /// Reverts the last [`Self::merge_shared_floors`].
    pub fn revert_merge(&mut self, undo: SharedFloorsUndo) {
        (self.class_floors, self.legacy_floors) = (undo.class_floors, undo.legacy_floors);
        for (key, floor) in undo.floors {
            restore_value(&mut self.shared_floors, key, floor);
        }
        for (index, block) in undo.blocks {
            restore_value(&mut self.filter, index, block);
        }
    }

    pub fn raise_shared_floor(&mut self, key: RequestKey) {
        let shared_key = key.client_key % SHARED_FLOOR_COUNT;
        raise_floor(&mut self.class_floors[key.get_class()], key.request_id);
        raise_floor(
            self.shared_floors.entry(shared_key).or_default(),
            key.request_id,
        );
    }

    fn has_hash(&self, hash: u64) -> bool {
        let (index, bits) = locate_bits(hash);
        let has_bits = |block: &Block| block.iter().zip(bits).all(|(word, bit)| word & bit != 0);
        self.filter.get(&index).is_some_and(has_bits)
    }

    pub fn insert_hash(&mut self, hash: u64) {
        let (index, bits) = locate_bits(hash);
        (self.merge_block(index, bits)).expect("locate_bits returns an index in the filter");
    }

    /// Sets `bits` in the block at `index`.
    pub fn merge_block(&mut self, index: u32, bits: Block) -> io::Result<()> {
        if index >= BLOCK_COUNT {
            let message = format!("blocks from index {index} exceed the filter's {BLOCK_COUNT}");
            return Err(io::Error::other(message));
        }
        if bits != Block::default() {
            for (word, bit) in self.filter.entry(index).or_default().iter_mut().zip(bits) {
                *word |= bit;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICROSECONDS: u64 = 1_800_000_000_000_000;

    fn insert_clients(numbers: impl Iterator<Item = u32>, request_id: u64) -> ForgottenClients {
        let mut forgotten = ForgottenClients::default();
        for number in numbers {
            forgotten.insert_with_limit(RequestKey::new(&number.to_le_bytes(), request_id), 1000);
        }
        forgotten
    }

    fn is_refused(forgotten: &ForgottenClients, number: u32, request_id: u64) -> bool {
        let client_id = number.to_le_bytes();
        forgotten.may_contain(&client_id, RequestKey::new(&client_id, request_id))
    }

    #[test]
    fn clients_beyond_the_exact_limit_stay_refused_in_any_order_of_insertion() {
        for request_id in [0, 5, MICROSECONDS, u64::MAX - 1] {
            let forgotten = insert_clients(0..10_000, request_id);
            assert_eq!(forgotten.exact_floors.len(), 1000);
            assert!(forgotten == insert_clients((0..10_000).rev(), request_id));
            for number in 0..20_000 {
                assert_eq!(is_refused(&forgotten, number, request_id), number < 10_000);
                assert!(!is_refused(&forgotten, number, request_id + 1));
            }
        }
    }

    #[test]
    fn a_saturated_filter_refuses_no_request_id_of_another_class() {
        let mut forgotten = insert_clients(0..100_000, MICROSECONDS * 1000);
        let blocks = (0..BLOCK_COUNT).map(|index| (index, [u64::MAX; BLOCK_WORD_COUNT]));
        forgotten.filter = blocks.collect();
        for number in 99_000..101_000 {
            assert!(!is_refused(&forgotten, number, MICROSECONDS));
            assert!(!is_refused(&forgotten, number, 1));
        }
    }
}
