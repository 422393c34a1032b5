//! The block, the unit of checksumming: one to eight sectors of 512 bytes.
//!
//! A block is a header, a body and a trailer. The last four bytes of each sector are moved to the
//! trailer and replaced by a stamp, as in the update sequence array of NTFS. A block with a bad
//! checksum therefore shows whether all its sectors were written, which distinguishes a bit flip in
//! the last batch from a torn write.
//!
//! The writer gives every block eight sectors, as format version 1 requires. Shorter blocks occur in
//! the logs of releases 0.3.0 and 0.4.0.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) const SECTOR_BYTES: usize = 512;
/// The sector count of a full block. Only the last block of a batch may be shorter.
pub(crate) const BLOCK_SECTOR_COUNT: u32 = 8;
pub(crate) const BLOCK_BYTES: usize = BLOCK_SECTOR_COUNT as usize * SECTOR_BYTES;
const STAMP_BYTES: usize = 4;
const STAMP_START: usize = SECTOR_BYTES - STAMP_BYTES;
const CHECKSUM_BYTES: usize = 4;
const HEADER_END: usize = 32;
/// The body length of a full block.
pub(crate) const BODY_BYTES: usize = get_body_range(BLOCK_SECTOR_COUNT as usize).end - HEADER_END;

pub(crate) type Sector = [u8; SECTOR_BYTES];
pub(crate) type FullBlock = [Sector; BLOCK_SECTOR_COUNT as usize];

/// Describes the batch that a block belongs to.
#[derive(BorshSerialize, BorshDeserialize, Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct BatchHeader {
    /// The logical offset of the first record.
    pub offset: u64,
    /// The total length of the records.
    pub payload_bytes: u32,
    pub record_count: u32,
    /// The index, in the segment, of the first sector of the batch.
    pub first_sector_index: u32,
}

/// What the sectors from one index on turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BlockState {
    Valid {
        header: BatchHeader,
        sector_count: u32,
    },
    /// No block that starts here was completely written since the segment got its salt.
    Incomplete,
    /// Completely written, and changed afterwards.
    Damaged,
}

pub(crate) const fn get_body_range(sector_count: usize) -> Range<usize> {
    HEADER_END..sector_count * STAMP_START
}

/// Returns the sector count of the full blocks that hold `byte_count` bytes. A short block would share a
/// 4 KiB physical sector with the next batch, and a power loss during that write could destroy both.
pub(crate) fn compute_sector_count(byte_count: usize) -> u32 {
    byte_count.div_ceil(BODY_BYTES) as u32 * BLOCK_SECTOR_COUNT
}

/// A stored position is the index of a 4 KiB page, with the sector in that page as its top 3 bits.
fn encode_position(sector_index: u32) -> u32 {
    sector_index.rotate_right(BLOCK_SECTOR_COUNT.ilog2())
}

/// The stamp identifies the start and the length of its block, so that the parts of two torn blocks
/// never look like a complete one. It is never zero, so that it differs from prewritten space.
fn compute_stamp(salt: u64, sector_index: u32, sector_count: usize) -> [u8; STAMP_BYTES] {
    let missing_count = BLOCK_SECTOR_COUNT - sector_count as u32;
    let shape = missing_count * BLOCK_SECTOR_COUNT + sector_index % BLOCK_SECTOR_COUNT;
    ((salt as u32 | 1) ^ (shape * 0x0202_0202)).to_le_bytes()
}

/// The position is the seed, so that a block is valid at only one.
fn compute_checksum(block: &[u8], sector_index: u32) -> [u8; CHECKSUM_BYTES] {
    let bytes = &block[CHECKSUM_BYTES..get_body_range(block.len() / SECTOR_BYTES).end];
    crc32c::crc32c_append(encode_position(sector_index), bytes).to_le_bytes()
}

/// Returns the salt and the header that an unverified block claims in its first sector.
pub(crate) fn decode_header(sector: &Sector) -> (u64, BatchHeader) {
    let (salt, mut header): (u64, BatchHeader) =
        borsh::from_slice(&sector[CHECKSUM_BYTES..HEADER_END])
            .expect("the header has a fixed size");
    header.first_sector_index = (header.first_sector_index).rotate_left(BLOCK_SECTOR_COUNT.ilog2());
    (salt, header)
}

/// Converts a block whose body is filled to its form on disk.
pub(crate) fn seal_block(
    block: &mut [Sector],
    salt: u64,
    sector_index: u32,
    mut header: BatchHeader,
) {
    let (sector_count, block) = (block.len(), block.as_flattened_mut());
    header.first_sector_index = encode_position(header.first_sector_index);
    borsh::to_writer(&mut block[CHECKSUM_BYTES..HEADER_END], &(salt, header))
        .expect("the header has a fixed size");
    let checksum = compute_checksum(block, sector_index);
    block[..CHECKSUM_BYTES].copy_from_slice(&checksum);
    let stamp = compute_stamp(salt, sector_index, sector_count);
    for (stamp_start, saved_start) in list_stamp_offsets(sector_count) {
        block.copy_within(stamp_start..stamp_start + STAMP_BYTES, saved_start);
        block[stamp_start..][..STAMP_BYTES].copy_from_slice(&stamp);
    }
}

/// Returns the offset of each stamp, and of the bytes that it replaced in the trailer.
fn list_stamp_offsets(sector_count: usize) -> impl Iterator<Item = (usize, usize)> {
    let saved_starts = (get_body_range(sector_count).end..).step_by(STAMP_BYTES);
    let stamp_starts = (0..sector_count).map(|index| index * SECTOR_BYTES + STAMP_START);
    stamp_starts.zip(saved_starts)
}

/// Verifies the block at the start of `sectors`. If it is valid, `output` starts with the block as
/// it was before [`seal_block`].
pub(crate) fn unseal_block(
    sectors: &[Sector],
    salt: u64,
    sector_index: u32,
    output: &mut FullBlock,
) -> BlockState {
    let max_count = sectors.len().min(output.len());
    let stamped_count = (1..=max_count).rfind(|&count| {
        let stamp = compute_stamp(salt, sector_index, count);
        (sectors[..count].iter()).all(|sector| sector[STAMP_START..] == stamp)
    });
    let (stored_salt, header) = decode_header(&sectors[0]);
    // A block whose only damage is in a stamp is still valid.
    let mut counts: RangeInclusive<usize> =
        stamped_count.map_or(1..=max_count, |count| count..=count);
    let mut verify_checksum = |count: usize| {
        let block = output[..count].as_flattened_mut();
        block.copy_from_slice(sectors[..count].as_flattened());
        for (stamp_start, saved_start) in list_stamp_offsets(count) {
            block.copy_within(saved_start..saved_start + STAMP_BYTES, stamp_start);
        }
        block[..CHECKSUM_BYTES] == compute_checksum(block, sector_index)
    };
    match counts.find(|&count| stored_salt == salt && verify_checksum(count)) {
        Some(count) => BlockState::Valid {
            header,
            sector_count: count as u32,
        },
        None if stamped_count.is_some() => BlockState::Damaged,
        None => BlockState::Incomplete,
    }
}

/// A reusable buffer with the alignment that direct I/O requires.
#[derive(Default)]
pub(crate) struct SectorBuffer {
    bytes: Vec<u8>,
}

impl SectorBuffer {
    /// Returns the first `sector_count` sectors. Growing the buffer discards its contents.
    pub fn get_sectors(&mut self, sector_count: u32) -> &mut [Sector] {
        let required_bytes = sector_count as usize * SECTOR_BYTES + BLOCK_BYTES;
        if self.bytes.len() < required_bytes {
            self.bytes = vec![0; required_bytes];
        }
        let start = self.bytes.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        &mut self.bytes[start..].as_chunks_mut().0[..sector_count as usize]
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

    fn create_block(salt: u64, sector_index: u32, sector_count: usize) -> Vec<Sector> {
        let sector = std::array::from_fn(|index| ((index + salt as u8 as usize) % 251) as u8 + 1);
        let mut block = vec![sector; sector_count];
        seal_block(&mut block, salt, sector_index, BatchHeader::default());
        block
    }

    fn decode_block(sectors: &[Sector], sector_index: u32) -> (BlockState, Vec<u8>) {
        let mut output = [[0; SECTOR_BYTES]; 8];
        let state = unseal_block(sectors, SALT, sector_index, &mut output);
        let body = &output.as_flattened()[get_body_range(sectors.len().min(8))];
        (state, body.to_vec())
    }

    #[test]
    fn every_bit_flip_is_damage_or_leaves_the_body_intact() {
        for sector_count in [1, 2, 8] {
            let sealed = create_block(SALT, 5, sector_count);
            let expected = decode_block(&sealed, 5);
            assert!(matches!(expected.0, BlockState::Valid { .. }));
            for bit_index in 0..sector_count * SECTOR_BYTES * 8 {
                let mut block = sealed.clone();
                block.as_flattened_mut()[bit_index / 8] ^= 1 << (bit_index % 8);
                let result = decode_block(&block, 5);
                if bit_index / 8 % SECTOR_BYTES >= STAMP_START {
                    assert_eq!(result, expected);
                } else {
                    assert_eq!(result.0, BlockState::Damaged, "bit {bit_index}");
                }
            }
        }
    }

    #[test]
    fn no_subset_of_the_sectors_of_two_blocks_looks_damaged() {
        for (first_index, last_count) in [(8, 8), (11, 3), (15, 1)] {
            let create_blocks = |salt| {
                let last = create_block(salt, first_index + 8, last_count);
                [create_block(salt, first_index, 8), last].concat()
            };
            let (sealed, stale) = (create_blocks(SALT), create_blocks(!SALT));
            for sector_mask in 0..1u32 << sealed.len().min(11) {
                let select_sector = |index: usize| match sector_mask >> index & 1 {
                    1 => sealed[index],
                    _ if last_count == 1 => [0; SECTOR_BYTES],
                    _ => stale[index],
                };
                let sectors: Vec<_> = (0..sealed.len()).map(select_sector).collect();
                for index in 0..sectors.len() {
                    let state = decode_block(&sectors[index..], first_index + index as u32).0;
                    let is_complete = (index == 0 && sectors[..8] == sealed[..8])
                        || (index == 8 && sectors[8..] == sealed[8..]);
                    assert_ne!(state, BlockState::Damaged);
                    assert_eq!(state != BlockState::Incomplete, is_complete);
                }
            }
        }
    }

    #[test]
    fn block_in_another_page_is_damaged() {
        assert_eq!(
            decode_block(&create_block(SALT, 5, 8), 13).0,
            BlockState::Damaged
        );
    }
}
