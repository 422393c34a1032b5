//! Finds batches from the headers that every block repeats, and the damaged parts of a batch.

use std::ops::Range;

use crate::Result;
use crate::block::{BLOCK_SECTOR_COUNT, BODY_BYTES, BatchHeader, BlockState};
use crate::segment::{BlockReader, FIRST_DATA_SECTOR};

/// Up to this distance, following the batches takes fewer reads than a binary search.
const MAX_SEQUENTIAL_BYTES: u64 = 64 << 10;
const MAX_SEQUENTIAL_SECTOR_COUNT: u32 = 128;

impl BlockReader {
    /// Returns the first batch that has a valid block and ends after the synced byte at `offset`. It
    /// holds that byte unless all blocks of the byte's batch are damaged.
    pub fn find_batch(&mut self, offset: u64) -> Result<Option<BatchHeader>> {
        let is_near = |header: &BatchHeader| {
            header.offset <= offset
                && offset.saturating_sub(header.get_end_offset()) <= MAX_SEQUENTIAL_BYTES
        };
        let mut sector_index = match self.get_last_header().filter(is_near) {
            Some(header) if offset < header.get_end_offset() => return Ok(Some(header)),
            Some(header) => header.get_last_block_sector_index(),
            None => self.search_earlier_sector(offset)?,
        };
        while let Some((index, header)) =
            self.find_header(sector_index..self.segment.sector_count)?
        {
            if offset < header.get_end_offset() {
                return Ok(Some(header));
            }
            sector_index = header.get_last_block_sector_index().max(index) + 1;
        }
        Ok(None)
    }

    /// Returns a sector in or before the batch of `offset`. Damage only moves the result toward the start.
    fn search_earlier_sector(&mut self, offset: u64) -> Result<u32> {
        let (mut low, mut high) = (FIRST_DATA_SECTOR, self.segment.sector_count);
        while high.saturating_sub(low) > MAX_SEQUENTIAL_SECTOR_COUNT {
            let middle = low.midpoint(high);
            match self.find_header(middle..middle + BLOCK_SECTOR_COUNT)? {
                Some((_, header)) if header.offset <= offset => low = middle,
                _ => high = middle,
            }
        }
        Ok(low)
    }

    /// Returns the sector index and the header of the first valid block that starts in `sector_indices`.
    pub fn find_header(
        &mut self,
        sector_indices: Range<u32>,
    ) -> Result<Option<(u32, BatchHeader)>> {
        let end_sector_index = sector_indices.end.saturating_add(BLOCK_SECTOR_COUNT);
        let mut index = sector_indices.start;
        while index < sector_indices.end {
            match self.read_block(index, end_sector_index) {
                Ok((BlockState::Valid { header, .. }, _)) => return Ok(Some((index, header))),
                Ok(_) => index += 1,
                // Each read of a bad sector may take seconds.
                Err(error) if error.is_unreadable() => {
                    index = (index + 1).next_multiple_of(BLOCK_SECTOR_COUNT)
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Adds the offsets that the invalid blocks of the synced `batch` hold to `damaged_ranges`.
    pub fn verify_batch(
        &mut self,
        batch: BatchHeader,
        end_sector_index: u32,
        damaged_ranges: &mut Vec<Range<u64>>,
    ) -> Result<()> {
        let end_offset = batch.get_end_offset();
        for (block_index, offset) in (batch.offset..end_offset).step_by(BODY_BYTES).enumerate() {
            match self.read_body(batch, block_index, end_sector_index) {
                Err(error) if error.is_damage() => {
                    damaged_ranges.push(offset..end_offset.min(offset + BODY_BYTES as u64))
                }
                result => _ = result?,
            }
        }
        Ok(())
    }

    /// Returns the body of the block at `block_index` of the synced `batch`.
    pub fn read_body(
        &mut self,
        batch: BatchHeader,
        block_index: usize,
        end_sector_index: u32,
    ) -> Result<&[u8]> {
        let sector_index = batch.get_sector_index(block_index);
        match self.read_block(sector_index, end_sector_index)?.0 {
            BlockState::Valid { header, .. } if header.offset == batch.offset => {
                Ok(self.read_block(sector_index, end_sector_index)?.1)
            }
            _ => Err(self.create_error(sector_index, "fails its checksum")),
        }
    }
}
