//! Finds a batch in a segment that recovery skipped, from the headers that every block repeats.

use crate::Result;
use crate::block::{BLOCK_SECTOR_COUNT, BODY_BYTES, BatchHeader, BlockState};
use crate::segment::{BlockReader, FIRST_DATA_SECTOR};

/// Up to this distance, following the batches takes fewer reads than a binary search.
const MAX_SEQUENTIAL_BYTES: u64 = 64 << 10;
const MAX_SEQUENTIAL_SECTOR_COUNT: u32 = 128;

impl BlockReader {
    /// Returns the header of the valid block at `sector_index`, and the index after that block.
    pub fn read_header(&mut self, sector_index: u32) -> Result<(BatchHeader, u32)> {
        match self.read_block(sector_index, self.segment.sector_count)?.0 {
            BlockState::Valid {
                header,
                sector_count,
            } => Ok((header, sector_index + sector_count)),
            _ => Err(self.create_error(sector_index, "fails its checksum")),
        }
    }

    /// Returns the batch that holds the synced byte at `offset`.
    pub fn find_batch(&mut self, offset: u64) -> Result<BatchHeader> {
        let is_near = |header: &BatchHeader| {
            header.offset <= offset
                && offset.saturating_sub(header.get_end_offset()) <= MAX_SEQUENTIAL_BYTES
        };
        let mut header = match self.get_last_header().filter(is_near) {
            Some(header) => header,
            None => self.search_earlier_batch(offset)?,
        };
        while offset >= header.get_end_offset() {
            let last_block_index = header.get_encoded_bytes().saturating_sub(1) / BODY_BYTES;
            let (_, next_index) = self.read_header(header.get_sector_index(last_block_index))?;
            let (next, _) = self.read_header(next_index)?;
            if (next.offset, next.first_sector_index) != (header.get_end_offset(), next_index) {
                return Err(self.create_error(next_index, "does not follow the batch before it"));
            }
            header = next;
        }
        Ok(header)
    }

    /// Returns a batch that starts at or shortly before `offset`.
    fn search_earlier_batch(&mut self, offset: u64) -> Result<BatchHeader> {
        let (mut low, mut high, mut result) = (FIRST_DATA_SECTOR, self.segment.sector_count, None);
        while high.saturating_sub(low) > MAX_SEQUENTIAL_SECTOR_COUNT {
            let middle = low.midpoint(high);
            match self
                .find_header(middle)?
                .filter(|header| header.offset <= offset)
            {
                Some(header) => (low, result) = (middle, Some(header)),
                None => high = middle,
            }
        }
        if result.is_none() {
            result = self
                .find_header(low)?
                .filter(|header| header.offset <= offset);
        }
        result.ok_or_else(|| self.create_error(low, "fails its checksum"))
    }

    /// Returns the header of the first valid block within a block's length after `sector_index`.
    pub fn find_header(&mut self, sector_index: u32) -> Result<Option<BatchHeader>> {
        for index in sector_index..sector_index + BLOCK_SECTOR_COUNT {
            if let (BlockState::Valid { header, .. }, _) =
                self.read_block(index, sector_index + 2 * BLOCK_SECTOR_COUNT)?
            {
                return Ok(Some(header));
            }
        }
        Ok(None)
    }
}
