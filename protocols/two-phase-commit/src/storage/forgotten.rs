//! What a shard keeps of the clients that it has forgotten: enough to refuse all of their requests,
//! in bounded memory. See journal/forgetting-clients.md.

use std::io;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Request ids from here on count as timestamps. In microseconds since 1970, it lies in 2005.
pub const MIN_TIMESTAMP_ID: u64 = 1 << 50;

/// 32 MiB. The filter then contains a new client id with a probability of 0.007% after 10 million.
const BLOCK_COUNT: usize = 1 << 19;
const BLOCK_WORD_COUNT: usize = 8;

/// One block of a split block Bloom filter. A client id sets one bit in each word.
pub type Block = [u64; BLOCK_WORD_COUNT];

/// The highest request ids of forgotten clients.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Floors {
    /// Of the clients whose request ids were all timestamps.
    pub timestamp: u64,
    /// Of the other clients.
    pub counter: u64,
}

/// Covers every request of a forgotten client, and few others.
///
/// A new timestamp exceeds its floor. A new client that counts from 1 is below its floor, so a filter
/// of client ids tells it from the forgotten ones.
#[pavane::data]
#[derive(Default)]
pub struct ForgottenClients {
    pub floors: Floors,
    /// Empty until the first client with counter ids is forgotten.
    filter: Vec<Block>,
}

/// Returns the hash of `client_id` for the filter. It is part of the stored format.
pub fn hash_for_filter(client_id: &[u8]) -> u64 {
    xxh3_64_with_seed(client_id, 2)
}

/// Returns the index of the block of `hash`, and its bits there.
fn locate_bits(hash: u64) -> (usize, Block) {
    let bits = xxh3_64_with_seed(&hash.to_le_bytes(), 0);
    let block = std::array::from_fn(|index| 1 << (bits >> (6 * index) & 63));
    (hash as usize % BLOCK_COUNT, block)
}

impl ForgottenClients {
    /// Whether a forgotten client may have sent this request.
    pub fn may_contain(&self, client_id: &[u8], request_id: u64) -> bool {
        if (MIN_TIMESTAMP_ID..=self.floors.timestamp).contains(&request_id) {
            return true;
        }
        if self.filter.is_empty() || request_id > self.floors.counter {
            return false;
        }
        let (index, bits) = locate_bits(hash_for_filter(client_id));
        let mut words = self.filter[index].iter().zip(bits);
        words.all(|(word, bit)| word & bit != 0)
    }

    /// Adds the client id with this result of [`hash_for_filter`].
    pub fn insert_hash(&mut self, hash: u64) {
        let (index, bits) = locate_bits(hash);
        self.merge_block(index, bits);
    }

    pub fn list_blocks(&self) -> &[Block] {
        &self.filter
    }

    /// Restores the elements of [`Self::list_blocks`] from `first_index` on.
    pub fn restore_blocks(&mut self, first_index: usize, blocks: &[Block]) -> io::Result<()> {
        if first_index + blocks.len() > BLOCK_COUNT {
            return Err(io::Error::other(format!(
                "{} blocks from index {first_index} exceed the filter's {BLOCK_COUNT}",
                blocks.len()
            )));
        }
        for (index, &block) in (first_index..).zip(blocks) {
            self.merge_block(index, block);
        }
        Ok(())
    }

    /// Sets `bits` in the block at `index`.
    fn merge_block(&mut self, index: usize, bits: Block) {
        self.filter.resize(BLOCK_COUNT, Block::default());
        for (word, bit) in self.filter[index].iter_mut().zip(bits) {
            *word |= bit;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_contains_every_inserted_id_and_no_other_while_sparse() {
        let mut forgotten = ForgottenClients::default();
        forgotten.floors.counter = 5;
        for number in 0..10_000u32 {
            forgotten.insert_hash(hash_for_filter(&number.to_le_bytes()));
        }
        for number in 0..20_000u32 {
            let client_id = number.to_le_bytes();
            assert_eq!(forgotten.may_contain(&client_id, 5), number < 10_000);
            assert!(!forgotten.may_contain(&client_id, 6));
        }
    }
}
