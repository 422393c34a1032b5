//! Reading synced ranges while the writer runs.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Mutex;

use bytes::Bytes;

use crate::batch::Records;
use crate::block::{BLOCK_BYTES, BODY_BYTES, BatchHeader, BlockState, compute_sector_count};
use crate::index::{BatchLocation, SharedIndex};
use crate::metadata::{BatchMetadata, MetadataFile};
use crate::segment::{BlockReader, Segment};
use crate::{Error, Result};

/// Readers are mostly sequential: a follower that catches up, or a client that follows the log.
const READ_AHEAD_SECTOR_COUNT: u32 = 256;

/// The result of [`Reader::verify_batch`].
#[derive(Debug, Default)]
pub struct Verification {
    /// The offset at which the next call continues.
    pub end_offset: u64,
    /// The size of the verified blocks on disk.
    pub disk_bytes: u64,
    /// The offsets that cannot be read, ascending.
    pub damaged_ranges: Vec<Range<u64>>,
}

/// The result of [`Reader::repair_metadata`].
#[derive(Debug, Default)]
pub struct MetadataRepair {
    /// The offset at which the next call continues.
    pub end_offset: u64,
    /// The records that had no valid copy, and have one again.
    pub repaired_count: usize,
    /// The records that are damaged in both files. The next recovery that reads one fails.
    pub unreadable_count: usize,
}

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

    /// Returns the approximate disk space of the retained records from `offset` on, with their padding.
    pub fn count_padded_bytes(&self, offset: u64) -> u64 {
        self.index.lock().count_padded_bytes(offset)
    }

    /// Returns the offsets that are synced and retained.
    pub fn get_offsets(&self) -> std::ops::Range<u64> {
        let index = self.index.lock();
        index.retained_offset..index.end_offset
    }

    /// Returns the record that contains the byte at `offset`, after its own offset.
    pub fn read_record(&self, offset: u64) -> Result<(u64, Bytes)> {
        self.read_batch_record(offset).map(|(_, record)| record)
    }

    /// Like [`Self::read_record`], after the header of the record's batch.
    fn read_batch_record(&self, offset: u64) -> Result<(BatchHeader, (u64, Bytes))> {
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
        let record = records.find(|(start, record)| start + record.len() as u64 > offset);
        record.map(|record| (batch, record)).ok_or_else(|| {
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
        let blocks = self.open_segment(cached, location.sequence)?;
        let Some((batch, end_sector_index)) =
            find_batch(blocks, &location, offset)?.filter(|(batch, _)| batch.offset <= offset)
        else {
            let cause = format!("each block of the batch at offset {offset} fails its checksum");
            return Err(Error::new_corruption(&blocks.segment.path, cause));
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
            let body = blocks.read_body(batch, position / BODY_BYTES, end_sector_index)?;
            let bytes = &body[position % BODY_BYTES..];
            let length = bytes.len().min(end_position - position);
            output.extend_from_slice(&bytes[..length]);
            position += length;
        }
        Ok(())
    }

    fn open_segment<'a>(
        &self,
        cached: &'a mut Option<BlockReader>,
        sequence: u64,
    ) -> Result<&'a mut BlockReader> {
        let blocks = match cached.take() {
            Some(blocks) if blocks.segment.sequence == sequence => blocks,
            _ => BlockReader::new(
                Segment::open(&self.directory, self.log_id, sequence)?,
                READ_AHEAD_SECTOR_COUNT,
            ),
        };
        Ok(cached.insert(blocks))
    }

    /// Verifies the metadata file of the first segment with records in `offsets`, and appends the copies that it
    /// lacks. Returns `None` if there is no such segment. The log must have [`crate::Options::copies_metadata`].
    ///
    /// A new copy includes the payloads, whose positions only the node knows. Records that recovery skipped need none.
    pub fn repair_metadata(&self, offsets: Range<u64>) -> Result<Option<MetadataRepair>> {
        let index = self.index.lock();
        let Some((sequence, batches)) = index.list_segment_batches(offsets) else {
            return Ok(None);
        };
        let active = index.active_metadata.clone();
        drop(index);
        MetadataFile::restore_header(&self.directory, self.log_id, sequence)?;
        let segment = Segment::open(&self.directory, self.log_id, sequence)?;
        let mut metadata = MetadataFile::load(&segment, self.log_id);
        if let Some((_, end_position)) = active.filter(|active| active.0 == sequence) {
            metadata.end_position = end_position;
        }
        let mut repair = MetadataRepair::default();
        for (offset, first_sector_index) in batches {
            repair.end_offset = offset + 1;
            if metadata.batches.contains_key(&first_sector_index) {
                continue;
            }
            match self.read_batch_record(offset) {
                Ok((header, (_, record))) if header.record_count == 1 => {
                    let end_sector_index =
                        first_sector_index + compute_sector_count(header.get_encoded_bytes());
                    metadata.append_batch(BatchMetadata::new(
                        header,
                        end_sector_index,
                        &record,
                        &[],
                    ))?;
                    repair.repaired_count += 1;
                }
                // A segment that was deleted meanwhile only looks damaged.
                Err(_) if self.index.lock().verify_range(offset, 1).is_err() => {}
                Err(error) if error.is_damage() => repair.unreadable_count += 1,
                result => _ = result?,
            }
        }
        Ok(Some(repair))
    }

    /// Verifies the first retained batch that ends after `offset`. Returns `None` at the end of the log.
    /// Blocks in this reader's buffer are not read again, so each pass over the log needs a new clone.
    pub fn verify_batch(&self, offset: u64) -> Result<Option<Verification>> {
        let index = self.index.lock();
        let offset = offset.max(index.retained_offset);
        let Ok(location) = index.find_batch(offset) else {
            return Ok(None);
        };
        drop(index);
        let mut cached = self.blocks.lock().expect("no thread panics during a read");
        let mut damaged_ranges = Vec::new();
        let blocks = match self.open_segment(&mut cached, location.sequence) {
            Err(error) if error.is_damage() => None,
            result => Some(result?),
        };
        let (valid_offset, end_offset) = if let Some(blocks) = blocks
            && let Some((batch, end_sector_index)) = find_batch(blocks, &location, offset)?
        {
            blocks.verify_batch(batch, end_sector_index, &mut damaged_ranges)?;
            (batch.offset, batch.get_end_offset())
        } else {
            let end_offset = (location.batch).map_or(location.skipped_end_offset, |(batch, _)| {
                batch.get_end_offset()
            });
            (end_offset, end_offset)
        };
        if valid_offset > offset {
            damaged_ranges.insert(0, offset..valid_offset);
        }
        // A segment that was deleted meanwhile only looks damaged.
        let retained_offset = self.index.lock().retained_offset;
        damaged_ranges.retain(|range| range.end > retained_offset);
        Ok(Some(Verification {
            end_offset,
            disk_bytes: (end_offset - offset).div_ceil(BODY_BYTES as u64) * BLOCK_BYTES as u64,
            damaged_ranges,
        }))
    }
}

/// Returns [`BatchLocation::batch`], or else the result of [`BlockReader::find_batch`].
fn find_batch(
    blocks: &mut BlockReader,
    location: &BatchLocation,
    offset: u64,
) -> Result<Option<(BatchHeader, u32)>> {
    match location.batch {
        None => Ok((blocks.find_batch(offset)?).zip(Some(blocks.segment.sector_count))),
        batch => Ok(batch),
    }
}
