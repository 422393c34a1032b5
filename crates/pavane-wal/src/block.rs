//! The 4 KiB block, the unit of I/O and of checksumming.
//!
//! A block is a header, a body and a trailer. The last four bytes of each 512-byte sector are moved
//! to the trailer and replaced by a stamp, as in the update sequence array of NTFS. A block with a
//! bad checksum therefore shows whether all its sectors were written, which distinguishes a bit
//! flip in the last batch from a torn write.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) const BLOCK_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;
const SECTOR_COUNT: usize = BLOCK_BYTES / SECTOR_BYTES;
const STAMP_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 4;
const HEADER_END: usize = 32;
const TRAILER_START: usize = BLOCK_BYTES - SECTOR_COUNT * STAMP_BYTES;
pub(crate) const BODY: Range<usize> = HEADER_END..TRAILER_START;
pub(crate) const BODY_BYTES: usize = TRAILER_START - HEADER_END;

pub(crate) type Block = [u8; BLOCK_BYTES];

/// Describes the batch that a block belongs to.
#[derive(BorshSerialize, BorshDeserialize, Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct BatchHeader {
    /// The logical offset of the first record.
    pub offset: u64,
    /// The total length of the records.
    pub payload_bytes: u32,
    pub record_count: u32,
    /// The index, in the segment, of the first block of the batch.
    pub first_block_index: u32,
}

/// What a block on disk turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BlockState {
    Valid(BatchHeader),
    /// Not written, or only partly written, since the segment got its salt.
    Incomplete,
    /// Completely written, and changed afterwards.
    Damaged,
}

fn get_stamp_range(sector_index: usize) -> Range<usize> {
    let end = (sector_index + 1) * SECTOR_BYTES;
    end - STAMP_BYTES..end
}

/// The stamp is never zero, so that it differs from prewritten space.
fn compute_stamp(salt: u64) -> [u8; STAMP_BYTES] {
    (salt as u32 | 1).to_le_bytes()
}

/// The block index is the seed, so that a block is valid at only one position.
fn compute_checksum(block: &Block, block_index: u32) -> [u8; CHECKSUM_BYTES] {
    crc32c::crc32c_append(block_index, &block[CHECKSUM_BYTES..TRAILER_START]).to_le_bytes()
}

fn decode_header(block: &Block) -> (u64, BatchHeader) {
    borsh::from_slice(&block[CHECKSUM_BYTES..HEADER_END]).expect("the header has a fixed size")
}

/// Returns the salt that an unverified block claims.
pub(crate) fn get_salt(block: &Block) -> u64 {
    decode_header(block).0
}

/// Converts a block whose body is filled to its form on disk.
pub(crate) fn seal_block(block: &mut Block, salt: u64, block_index: u32, header: BatchHeader) {
    borsh::to_writer(&mut block[CHECKSUM_BYTES..HEADER_END], &(salt, header))
        .expect("the header has a fixed size");
    let checksum = compute_checksum(block, block_index);
    block[..CHECKSUM_BYTES].copy_from_slice(&checksum);
    for sector_index in 0..SECTOR_COUNT {
        let range = get_stamp_range(sector_index);
        block.copy_within(range.clone(), TRAILER_START + sector_index * STAMP_BYTES);
        block[range].copy_from_slice(&compute_stamp(salt));
    }
}

/// Reverses [`seal_block`] in place and verifies the block.
pub(crate) fn unseal_block(block: &mut Block, salt: u64, block_index: u32) -> BlockState {
    let mut has_all_stamps = true;
    for sector_index in 0..SECTOR_COUNT {
        let range = get_stamp_range(sector_index);
        has_all_stamps &= block[range.clone()] == compute_stamp(salt);
        let saved_start = TRAILER_START + sector_index * STAMP_BYTES;
        block.copy_within(saved_start..saved_start + STAMP_BYTES, range.start);
    }
    let (stored_salt, header) = decode_header(block);
    if stored_salt == salt && block[..CHECKSUM_BYTES] == compute_checksum(block, block_index) {
        BlockState::Valid(header)
    } else if has_all_stamps {
        BlockState::Damaged
    } else {
        BlockState::Incomplete
    }
}

/// A reusable buffer with the alignment that direct I/O requires.
#[derive(Default)]
pub(crate) struct BlockBuffer {
    bytes: Vec<u8>,
}

impl BlockBuffer {
    /// Returns the first `block_count` blocks. Growing the buffer discards its contents.
    pub fn get_blocks(&mut self, block_count: usize) -> &mut [Block] {
        let required_bytes = (block_count + 1) * BLOCK_BYTES;
        if self.bytes.len() < required_bytes {
            self.bytes = vec![0; required_bytes];
        }
        let start = self.bytes.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        &mut self.bytes[start..].as_chunks_mut().0[..block_count]
    }

    /// Frees the memory if it exceeds `max_bytes`.
    pub fn limit_capacity(&mut self, max_bytes: usize) {
        if self.bytes.len() > max_bytes {
            self.bytes = Vec::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SALT: u64 = 0x1122_3344_5566_7788;

    fn create_block(salt: u64, seed: usize) -> Block {
        let mut block = std::array::from_fn(|index| (index * seed % 251) as u8);
        seal_block(&mut block, salt, 5, BatchHeader::default());
        block
    }

    #[test]
    fn every_bit_flip_is_damage_or_leaves_the_body_intact() {
        let sealed = create_block(SALT, 7);
        let mut expected = sealed;
        unseal_block(&mut expected, SALT, 5);
        for bit_index in 0..BLOCK_BYTES * 8 {
            let mut block = sealed;
            block[bit_index / 8] ^= 1 << (bit_index % 8);
            let state = unseal_block(&mut block, SALT, 5);
            if bit_index / 8 % SECTOR_BYTES >= SECTOR_BYTES - STAMP_BYTES {
                assert_eq!(state, BlockState::Valid(BatchHeader::default()));
                assert_eq!(block[BODY], expected[BODY]);
            } else {
                assert_eq!(state, BlockState::Damaged, "bit {bit_index}");
            }
        }
    }

    #[test]
    fn every_proper_subset_of_sectors_is_incomplete() {
        let sealed = create_block(SALT, 7);
        for previous in [[0; BLOCK_BYTES], create_block(!SALT, 11)] {
            for sector_mask in 0..u8::MAX {
                let mut block = std::array::from_fn(|index| {
                    let is_written = sector_mask >> (index / SECTOR_BYTES) & 1 == 1;
                    if is_written {
                        sealed[index]
                    } else {
                        previous[index]
                    }
                });
                assert_eq!(unseal_block(&mut block, SALT, 5), BlockState::Incomplete);
            }
        }
    }

    #[test]
    fn block_at_another_index_is_damaged() {
        assert_eq!(
            unseal_block(&mut create_block(SALT, 7), SALT, 6),
            BlockState::Damaged
        );
    }
}
