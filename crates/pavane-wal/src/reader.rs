//! Reading synced ranges while the writer runs.

use std::path::PathBuf;
use std::sync::Mutex;

use bytes::Bytes;

use crate::Result;
use crate::batch::Records;
use crate::block::{BODY_BYTES, BatchHeader, BlockState};
use crate::index::SharedIndex;
use crate::segment::{BlockReader, Segment};

/// Readers are mostly sequential: a follower that catches up, or a client that follows the log.
const READ_AHEAD_SECTOR_COUNT: u32 = 256;

/// Reads synced ranges of the log and verifies their checksums. Each clone has its own buffer.
pub struct Reader {
    directory: PathBuf,
    log_id: u64,
    index: SharedIndex,
    blocks: Mutex<Option<BlockReader>>,
}

impl Clone for Reader {
    fn clone(&self) -> Self {
        Self::new(self.directory.clone(), self.log_id, self.index.clone())
    }
}

impl Reader {
    pub(crate) fn new(directory: PathBuf, log_id: u64, index: SharedIndex) -> Self {
        Self {
            directory,
            log_id,
            index,
            blocks: Mutex::new(None),
        }
    }

    /// Returns the `length` bytes at `offset`. The range may span records.
    pub fn read_range(&self, offset: u64, length: usize) -> Result<Bytes> {
        self.index.lock().verify_range(offset, length)?;
        let mut cached = self.blocks.lock().expect("no thread panics during a read");
        let mut output = Vec::with_capacity(length);
        let end_offset = offset + length as u64;
        while output.len() < length {
            let next_offset = offset + output.len() as u64;
            if let Err(error) =
                self.read_from_batch(&mut cached, next_offset, end_offset, &mut output)
            {
                *cached = None;
                // A segment that was deleted during the read only looks corrupt.
                self.index.lock().verify_range(offset, length)?;
                return Err(error);
            }
        }
        Ok(output.into())
    }

    /// Returns the offsets that are synced and retained.
    pub fn get_offsets(&self) -> std::ops::Range<u64> {
        let index = self.index.lock();
        index.retained_offset..index.end_offset
    }

    /// Returns the record that contains the byte at `offset`, after its own offset.
    pub fn read_record(&self, offset: u64) -> Result<(u64, Bytes)> {
        let mut cached = self.blocks.lock().expect("no thread panics during a read");
        let (blocks, mut batch, end_sector_index) = self.open_batch(&mut cached, offset)?;
        let mut bodies = Vec::new();
        while bodies.len() < batch.get_encoded_bytes() {
            let sector_index = batch.get_sector_index(bodies.len() / BODY_BYTES);
            match blocks.read_block(sector_index, end_sector_index)? {
                (BlockState::Valid { header, .. }, body) if header.offset == batch.offset => {
                    batch = header;
                    bodies.extend_from_slice(body);
                }
                _ => return Err(blocks.create_error(sector_index, "fails its checksum")),
            }
        }
        let mut records = Records::decode_batch(batch, bodies.into())
            .into_iter()
            .flatten();
        (records.find(|(start, record)| start + record.len() as u64 > offset)).ok_or_else(|| {
            blocks.create_error(batch.first_sector_index, "has invalid record lengths")
        })
    }

    /// Returns a reader of the segment with `offset`, the batch with it, and the end of the synced sectors.
    fn open_batch<'a>(
        &self,
        cached: &'a mut Option<BlockReader>,
        offset: u64,
    ) -> Result<(&'a mut BlockReader, BatchHeader, u32)> {
        let location = self.index.lock().find_batch(offset)?;
        cached.take_if(|blocks| blocks.segment.sequence != location.sequence);
        let blocks = match cached {
            Some(blocks) => blocks,
            None => {
                let segment = Segment::open(&self.directory, self.log_id, location.sequence)?;
                cached.insert(BlockReader::new(segment, READ_AHEAD_SECTOR_COUNT))
            }
        };
        let (batch, end_sector_index) = match location.batch {
            Some(batch) => batch,
            None => (blocks.find_batch(offset)?, blocks.segment.sector_count),
        };
        Ok((blocks, batch, end_sector_index))
    }

    /// Appends the bytes from `offset` up to `end_offset` or the end of their batch to `output`.
    fn read_from_batch(
        &self,
        cached: &mut Option<BlockReader>,
        offset: u64,
        end_offset: u64,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let (blocks, batch, end_sector_index) = self.open_batch(cached, offset)?;
        let mut position = (offset - batch.offset) as usize;
        let end_position = (end_offset.min(batch.get_end_offset()) - batch.offset) as usize;
        while position < end_position {
            let sector_index = batch.get_sector_index(position / BODY_BYTES);
            let (state, body) = blocks.read_block(sector_index, end_sector_index)?;
            if !matches!(state, BlockState::Valid { header, .. } if header.offset == batch.offset) {
                return Err(blocks.create_error(sector_index, "fails its checksum"));
            }
            let bytes = &body[position % BODY_BYTES..];
            let length = bytes.len().min(end_position - position);
            output.extend_from_slice(&bytes[..length]);
            position += length;
        }
        Ok(())
    }
}
