//! Deduplicated storage of encoded node states.
//!
//! The states of a node are combinations of few fields, frames and log entries. Content-defined
//! chunking finds the shared parts at any offset, so a state is a short list of ids.

use super::interner::Interner;
use smallvec::SmallVec;
use std::sync::Arc;

const MIN_CHUNK_BYTES: usize = 48;
const MAX_CHUNK_BYTES: usize = 1024;
/// A chunk ends where this many leading bits of the rolling hash are zero.
const BOUNDARY_BITS: u32 = 5;
/// The hash depends on the last `64 / HASH_SHIFT` bytes.
const HASH_SHIFT: u32 = 4;

pub type ChunkId = u32;

#[derive(Default)]
pub struct ChunkStore(Interner<Arc<[u8]>>);

impl ChunkStore {
    pub fn store_bytes(&self, mut bytes: &[u8]) -> Box<[ChunkId]> {
        let mut ids = SmallVec::<[ChunkId; 64]>::new();
        while !bytes.is_empty() {
            let (chunk, rest) = bytes.split_at(find_chunk_length(bytes));
            ids.push(self.0.intern_value(chunk.into()));
            bytes = rest;
        }
        ids.as_slice().into()
    }

    pub fn load_bytes(&self, ids: &[ChunkId]) -> Vec<u8> {
        let chunks = ids.iter().map(|&id| &**self.0.get_value(id));
        SmallVec::<[&[u8]; 64]>::from_iter(chunks).concat()
    }
}

fn find_chunk_length(bytes: &[u8]) -> usize {
    let bytes = &bytes[..bytes.len().min(MAX_CHUNK_BYTES)];
    let mut hash = 0u64;
    let end = bytes.iter().enumerate().position(|(index, &byte)| {
        let gear = (u64::from(byte) + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        hash = (hash << HASH_SHIFT).wrapping_add(gear);
        index + 1 >= MIN_CHUNK_BYTES && hash.leading_zeros() >= BOUNDARY_BITS
    });
    end.map_or(bytes.len(), |index| index + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_bytes_load_unchanged() {
        let store = ChunkStore::default();
        let long = Vec::from_iter((0..999u64).flat_map(u64::to_le_bytes));
        for bytes in [vec![], vec![0], vec![0; 3000], long] {
            assert_eq!(store.load_bytes(&store.store_bytes(&bytes)), bytes);
        }
    }

    #[test]
    fn shifted_bytes_share_most_chunks() {
        let store = ChunkStore::default();
        let bytes = Vec::from_iter((0..999u64).flat_map(u64::to_le_bytes));
        let (original, shifted) = (store.store_bytes(&bytes), store.store_bytes(&bytes[3..]));
        let new_count = shifted.iter().filter(|id| !original.contains(id)).count();
        assert!(10 * new_count < shifted.len(), "{new_count} chunks are new");
    }
}
