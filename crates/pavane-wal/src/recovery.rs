//! Recovery: streams the records, and distinguishes a torn tail from corruption.
//!
//! A batch is written only after the previous one was synced, so a crash tears at most one. Every
//! valid block from that point on must therefore belong to a batch at the offset where the log
//! ends. Writing resumes in a new segment, so a torn batch is never overwritten or completed.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::batch::{MAX_BATCH_BYTES, Records};
use crate::block::{BLOCK_SECTOR_COUNT, BatchHeader, BlockState};
use crate::directory::LockedDirectory;
use crate::index::Index;
use crate::manifest::{MANIFEST_NAME, Manifest};
use crate::metadata::{BatchMetadata, MetadataFile};
use crate::segment::{
    BlockReader, FIRST_DATA_SECTOR, Segment, create_missing_segment, truncate_segment,
};
use crate::{Error, Options, Result, Writer};

/// The syncs of other nodes on the disk queue behind one such read of each recovering node.
const READ_AHEAD_SECTOR_COUNT: u32 = 512;
/// Bounds an allocation for blocks that are not yet verified.
const MAX_RESERVED_BYTES: usize = 1 << 20;
/// With [`Options::starts_at_checkpoint`], a segment ends after this many sectors without a valid block.
const MAX_GAP_SECTOR_COUNT: u32 = 1024;

/// Reads the batches of one segment in order.
struct SegmentScan {
    blocks: BlockReader,
    next_sector_index: u32,
    max_gap_sector_count: u32,
    /// The last batch, if it has one record and the metadata file lacks it.
    uncopied_record: Option<(BatchHeader, Bytes)>,
    /// The failed read of a block that may belong to a complete batch at `next_sector_index`.
    read_error: Option<Error>,
}

impl SegmentScan {
    /// Returns the header of the first batch that ends after `offset`, from its blocks or its metadata.
    fn find_batch(&mut self, offset: u64) -> Result<Option<BatchHeader>> {
        let batches = self
            .blocks
            .segment
            .metadata
            .iter()
            .flat_map(|file| file.batches.values());
        let copy =
            (batches.map(|batch| batch.header)).find(|header| header.get_end_offset() > offset);
        let headers = self.blocks.find_batch(offset)?.into_iter().chain(copy);
        Ok(headers.min_by_key(|header| header.offset))
    }

    /// Returns the reason for which a batch may follow the last one, after [`Self::recover_batch`] has found none.
    fn into_tail_error(self) -> Option<Error> {
        let segment = &self.blocks.segment;
        let create_error = || Error::new_corruption(&segment.path, "the segment is missing");
        self.read_error.or(segment.is_missing.then(create_error))
    }

    /// Like [`Self::read_batch`], but restores a damaged batch that the metadata file describes.
    fn recover_batch(
        &mut self,
        offset: u64,
        damaged_ranges: &mut Vec<Range<u64>>,
    ) -> Result<Option<(BatchHeader, Records)>> {
        (self.uncopied_record, self.read_error) = (None, None);
        // The failed read may be transient, and explains why the blocks after it do not fit.
        (self.read_or_restore_batch(offset, damaged_ranges))
            .map_err(|error| self.read_error.take().unwrap_or(error))
    }

    fn read_or_restore_batch(
        &mut self,
        offset: u64,
        damaged_ranges: &mut Vec<Range<u64>>,
    ) -> Result<Option<(BatchHeader, Records)>> {
        let (sector_index, sector_count) =
            (self.next_sector_index, self.blocks.segment.sector_count);
        let Some(metadata) = &mut self.blocks.segment.metadata else {
            return self.read_batch(offset, sector_count);
        };
        let Some(copy) = metadata.batches.remove(&sector_index) else {
            let is_synced = metadata.batches.range(sector_index..).next().is_some();
            let batch = self.read_batch(offset, sector_count)?;
            if batch.is_none() && is_synced {
                return Err(self
                    .blocks
                    .create_error(sector_index, "was synced, and is incomplete"));
            }
            self.uncopied_record = (batch.clone().filter(|(header, _)| header.record_count == 1))
                .and_then(|(header, mut records)| Some((header, records.next()?.1)));
            return Ok(batch);
        };
        match self.read_batch(offset, copy.end_sector_index.min(sector_count)) {
            Ok(None) => {}
            Err(error) if error.is_damage() => {}
            result => return result,
        }
        let header = copy.header;
        let records = (header.offset == offset && header.get_encoded_bytes() <= MAX_BATCH_BYTES)
            .then(|| Records::decode_batch(header, copy.encode_batch()?.into()))
            .flatten()
            .ok_or_else(|| {
                self.blocks
                    .create_error(sector_index, "has invalid metadata")
            })?;
        self.blocks
            .verify_batch(header, sector_count, damaged_ranges)?;
        self.next_sector_index = copy.end_sector_index;
        Ok(Some((header, records)))
    }

    /// Returns the complete batch at `offset`, or `None` if the sectors before `limit_sector_index`
    /// hold at most a torn one.
    fn read_batch(
        &mut self,
        offset: u64,
        limit_sector_index: u32,
    ) -> Result<Option<(BatchHeader, Records)>> {
        let first_sector_index = self.next_sector_index;
        let end_sector_index = self.blocks.segment.sector_count;
        let mut batch_header = None;
        let mut bodies = Vec::new();
        let mut is_torn = false;
        let mut next_index = first_sector_index;
        let mut gap_start = first_sector_index;
        while next_index < limit_sector_index && next_index - gap_start < self.max_gap_sector_count
        {
            let sector_index = next_index;
            let block = match self.blocks.read_block(sector_index, end_sector_index) {
                Err(error) if error.is_unreadable() => {
                    if !std::mem::replace(&mut is_torn, true) {
                        self.read_error = Some(error);
                    }
                    // Each read of a bad sector may take seconds.
                    next_index = (sector_index + 1).next_multiple_of(BLOCK_SECTOR_COUNT);
                    continue;
                }
                result => result?,
            };
            let (header, body) = match block {
                (
                    BlockState::Valid {
                        header,
                        sector_count,
                    },
                    body,
                ) => {
                    next_index += sector_count;
                    gap_start = next_index;
                    (header, body)
                }
                (BlockState::Incomplete, _) => {
                    is_torn = true;
                    next_index += 1;
                    continue;
                }
                (BlockState::Damaged, _) => {
                    return Err(self.blocks.create_error(sector_index, "fails its checksum"));
                }
            };
            if (header.offset, header.first_sector_index) != (offset, first_sector_index) {
                let cause = format!(
                    "belongs to offset {}, but the records before it end at offset {offset}",
                    header.offset
                );
                return Err(self.blocks.create_error(sector_index, &cause));
            }
            if *batch_header.get_or_insert(header) != header
                || header.get_encoded_bytes() > MAX_BATCH_BYTES
            {
                return Err(self
                    .blocks
                    .create_error(sector_index, "has an invalid batch header"));
            }
            if is_torn {
                continue;
            }
            let missing_bytes = header.get_encoded_bytes() - bodies.len();
            bodies.reserve(missing_bytes.min(MAX_RESERVED_BYTES));
            bodies.extend_from_slice(&body[..missing_bytes.min(body.len())]);
            if bodies.len() >= header.get_encoded_bytes() {
                let records = Records::decode_batch(header, bodies.into()).ok_or_else(|| {
                    self.blocks
                        .create_error(sector_index, "has invalid record lengths")
                })?;
                self.next_sector_index = next_index;
                return Ok(Some((header, records)));
            }
            if next_index - sector_index < BLOCK_SECTOR_COUNT {
                return Err(self
                    .blocks
                    .create_error(sector_index, "is short, but does not end its batch"));
            }
        }
        Ok(None)
    }
}

/// Reads the stored records in order, holding one batch in memory.
///
/// Corruption can be reported after records were returned; the caller then discards them.
pub struct Recovery {
    directory: Arc<LockedDirectory>,
    manifest: Manifest,
    options: Options,
    index: Index,
    next_sequence: u64,
    scan: Option<SegmentScan>,
    records: Records,
    /// Records that end at or before this offset are not returned.
    start_offset: u64,
    damaged_ranges: Vec<Range<u64>>,
    /// Why a segment may have a batch after the last one so far. A batch of a later segment at that offset refutes it.
    tail_error: Option<Error>,
    /// Whether a block right after the last batch was unreadable.
    has_unreadable_tail: bool,
    /// The first segment whose metadata file may have unsynced frames.
    first_unsynced_sequence: u64,
}

impl Recovery {
    pub(crate) fn open(
        directory: Arc<LockedDirectory>,
        manifest: Manifest,
        options: Options,
    ) -> Result<Self> {
        let skipped_offsets = manifest.start.retained_offset..manifest.checkpoint.start;
        let mut recovery = Self {
            start_offset: skipped_offsets.start,
            directory,
            options,
            index: Index::new(manifest.start),
            next_sequence: manifest.start.sequence,
            // A killed process may have left such frames in its last two segments, which a prepared one follows.
            first_unsynced_sequence: manifest.end_sequence.saturating_sub(3),
            manifest,
            scan: None,
            damaged_ranges: Vec::new(),
            tail_error: None,
            has_unreadable_tail: false,
            records: Records::default(),
        };
        if options.skips_damaged_prefix && !skipped_offsets.is_empty()
            || options.starts_at_checkpoint && options.is_worth_skipping(skipped_offsets)
        {
            recovery.skip_to_checkpoint()?;
        }
        Ok(recovery)
    }

    /// Whether the first record is that of the checkpoint, and earlier ones are retained.
    fn has_skipped_records(&self) -> bool {
        self.start_offset > self.manifest.start.retained_offset
    }

    /// Reads only the first block of each segment before the checkpoint.
    fn skip_to_checkpoint(&mut self) -> Result<()> {
        self.start_offset = self.manifest.checkpoint.start;
        let mut last_scan = None;
        // The offsets of a segment's damaged first batches count toward the previous one, whose reads fail too.
        (self.index).add_segment(self.manifest.start.sequence, self.index.end_offset);
        for sequence in self.manifest.get_sequences() {
            let mut scan = match self.open_scan(sequence) {
                Err(error) if error.is_damage() && self.options.skips_damaged_prefix => continue,
                result => result?,
            };
            let min_offset = self.index.end_offset;
            let offsets = min_offset..=last_scan.as_ref().map_or(min_offset, |_| self.start_offset);
            let header = match scan
                .blocks
                .find_header(FIRST_DATA_SECTOR..FIRST_DATA_SECTOR + 1)?
            {
                Some((_, header)) => Some(header),
                None => {
                    self.load_metadata(&mut scan);
                    let metadata = scan.blocks.segment.metadata.as_ref();
                    // A search would read all of the prepared successor of the active segment.
                    if sequence + 1 == self.manifest.end_sequence
                        && metadata.is_none_or(|file| file.batches.is_empty())
                    {
                        break;
                    }
                    scan.find_batch(min_offset)?
                }
            };
            let is_valid = |header: &BatchHeader| match self.options.skips_damaged_prefix {
                true => (min_offset..=self.start_offset).contains(&header.offset),
                false => {
                    offsets.contains(&header.offset)
                        && header.first_sector_index == FIRST_DATA_SECTOR
                }
            };
            let header = match header {
                None if self.options.skips_damaged_prefix => continue,
                Some(header) if is_valid(&header) => header,
                _ => break,
            };
            self.index.add_segment(sequence, header.offset);
            self.index.end_offset = header.get_end_offset();
            (last_scan, self.next_sequence) = (Some(scan), sequence + 1);
        }
        let mut scan =
            last_scan.ok_or_else(|| self.create_error("no segment holds the checkpoint"))?;
        self.load_metadata(&mut scan);
        let header = (scan.find_batch(self.start_offset)?)
            .filter(|header| header.offset <= self.start_offset)
            .ok_or_else(|| self.create_error("no batch holds the checkpoint"))?;
        (self.index.end_offset, scan.next_sector_index) =
            (header.offset, header.first_sector_index);
        self.scan = Some(scan);
        Ok(())
    }

    fn load_metadata(&self, scan: &mut SegmentScan) {
        let segment = &mut scan.blocks.segment;
        segment.metadata = (self.options.copies_metadata)
            .then(|| MetadataFile::load(segment, self.manifest.log_id));
    }

    fn open_next_scan(&self) -> Result<SegmentScan> {
        let mut scan = self.open_scan(self.next_sequence)?;
        self.load_metadata(&mut scan);
        Ok(scan)
    }

    fn open_scan(&self, sequence: u64) -> Result<SegmentScan> {
        let (path, log_id) = (&self.directory.path, self.manifest.log_id);
        let segment = match self.options.copies_metadata {
            true => Segment::open_or_replace(path, log_id, sequence)?,
            false => Segment::open(path, log_id, sequence)?,
        };
        // A killed process may have written a batch without syncing it. Only the active
        // segment and its prepared successor can hold one.
        if self.manifest.end_sequence - sequence <= 2 {
            segment.sync_data()?;
        }
        Ok(SegmentScan {
            blocks: BlockReader::new(segment, READ_AHEAD_SECTOR_COUNT),
            next_sector_index: FIRST_DATA_SECTOR,
            uncopied_record: None,
            read_error: None,
            max_gap_sector_count: if self.has_skipped_records()
                && !self.options.skips_damaged_prefix
            {
                MAX_GAP_SECTOR_COUNT
            } else {
                u32::MAX
            },
        })
    }

    fn create_error(&self, cause: impl Into<String>) -> Error {
        Error::new_corruption(&self.directory.path.join(MANIFEST_NAME), cause)
    }

    /// Returns the next offset and record, or `None` at the end of the log.
    ///
    /// The record shares the allocation of its batch; copy the parts that are kept for long.
    pub fn read_record(&mut self) -> Result<Option<(u64, Bytes)>> {
        loop {
            let record = self
                .records
                .find(|(offset, record)| offset + record.len() as u64 > self.start_offset);
            if record.is_some() {
                return Ok(record);
            }
            // The caller never sees a deleted record, but each recovery reads its batch.
            let uncopied = (self.scan.as_ref()).and_then(|scan| scan.uncopied_record.as_ref());
            if uncopied.is_some_and(|(header, _)| header.get_end_offset() <= self.start_offset) {
                self.copy_missing_metadata(Vec::new)?;
            }
            if !self.load_batch()? {
                return Ok(None);
            }
        }
    }

    fn load_batch(&mut self) -> Result<bool> {
        loop {
            if let Some(scan) = &mut self.scan
                && let Some((header, records)) = (scan
                    .recover_batch(self.index.end_offset, &mut self.damaged_ranges))
                .map_err(|error| self.tail_error.take().unwrap_or(error))?
            {
                self.index
                    .add_batch(scan.blocks.segment.sequence, header, scan.next_sector_index);
                (self.records, self.tail_error) = (records, None);
                return Ok(true);
            }
            let tail_error = self.scan.take().and_then(SegmentScan::into_tail_error);
            self.tail_error = (self.tail_error.take().into_iter().chain(tail_error))
                .max_by_key(Error::is_unreadable);
            if self.next_sequence >= self.manifest.end_sequence {
                let is_complete = (self.options.acknowledged_offset)
                    .is_some_and(|offset| offset <= self.index.end_offset);
                self.has_unreadable_tail |=
                    (self.tail_error.as_ref()).is_some_and(Error::is_unreadable);
                return (self.tail_error.take().filter(|_| !is_complete)).map_or(Ok(false), Err);
            }
            self.scan = Some(self.open_next_scan()?);
            self.next_sequence += 1;
        }
    }

    /// Continues at the next valid batch that follows the records so far. Returns whether there is one.
    fn skip_damage(&mut self) -> Result<bool> {
        loop {
            if let Some(scan) = &mut self.scan {
                let end_sector_index = scan.blocks.segment.sector_count;
                for sector_index in scan.next_sector_index..end_sector_index {
                    if let (BlockState::Valid { header, .. }, _) =
                        scan.blocks.read_block(sector_index, end_sector_index)?
                        && header.first_sector_index == sector_index
                        && header.offset > self.index.end_offset
                    {
                        (self.index.end_offset, scan.next_sector_index) =
                            (header.offset, sector_index);
                        return Ok(true);
                    }
                }
            }
            if self.next_sequence >= self.manifest.end_sequence {
                return Ok(false);
            }
            self.scan = self.open_next_scan().ok();
            self.next_sequence += 1;
        }
    }

    /// Iterates over the records of a corrupt log, and omits the damaged batches that have no metadata.
    /// It ends with an error if no valid batch follows a damaged one.
    pub fn iter_intact_records(self) -> impl Iterator<Item = Result<(u64, Bytes)>> {
        let mut remaining = Some(self);
        std::iter::from_fn(move || {
            let mut recovery = remaining.take()?;
            let result = recovery.read_intact_record().transpose()?;
            remaining = result.is_ok().then_some(recovery);
            Some(result)
        })
    }

    fn read_intact_record(&mut self) -> Result<Option<(u64, Bytes)>> {
        loop {
            match self.read_record() {
                Err(error) if error.is_corruption() && self.skip_damage()? => {}
                result => return result,
            }
        }
    }

    /// With [`Options::copies_metadata`], copies the metadata of the record that was read last, if it has
    /// no valid copy. For the result of `list_payload_ranges`, see [`Writer::append_record`].
    pub fn copy_missing_metadata(
        &mut self,
        list_payload_ranges: impl FnOnce() -> Vec<Range<u64>>,
    ) -> Result<()> {
        if let Some(scan) = &mut self.scan
            && let Some((header, record)) = scan.uncopied_record.take()
            && let Some(metadata) = &mut scan.blocks.segment.metadata
        {
            let ranges = list_payload_ranges();
            let sequence = scan.blocks.segment.sequence;
            self.first_unsynced_sequence = self.first_unsynced_sequence.min(sequence);
            metadata.append_batch(BatchMetadata::new(
                header,
                scan.next_sector_index,
                &record,
                &ranges,
            ))?;
        }
        Ok(())
    }

    /// Returns the unreadable offsets of the records so far, ascending. Each record that overlaps one
    /// was restored from its metadata, and has zeros for all its payloads.
    pub fn take_damaged_ranges(&mut self) -> Vec<Range<u64>> {
        std::mem::take(&mut self.damaged_ranges)
    }

    pub(crate) fn read_end_offset(mut self) -> Result<u64> {
        while self.load_batch()? {}
        Ok(self.index.end_offset)
    }

    /// Verifies the records that were not read, drops a torn tail and opens the log for appending.
    pub fn finish(mut self) -> Result<Writer> {
        while self.load_batch()? {}
        let start = self.manifest.start;
        if !(start.segment_offset..=self.index.end_offset).contains(&start.retained_offset) {
            let cause = format!(
                "the log ends at offset {}, before its retained offset {}",
                self.index.end_offset, start.retained_offset
            );
            return Err(self.create_error(cause));
        }
        let is_checkpoint_lost = self.index.end_offset < self.manifest.checkpoint.end;
        if is_checkpoint_lost {
            if self.has_skipped_records() {
                return Err(self.create_error("the log ends inside its checkpoint"));
            }
            self.manifest.checkpoint = 0..0;
        }
        let end_sequence = self
            .index
            .get_last_sequence()
            .map_or(start.sequence, |last| last + 1);
        for sequence in start.sequence..end_sequence {
            create_missing_segment(&self.directory.path, sequence)?;
        }
        // An unreadable batch may be readable again later, and would then overlap the next segment.
        if self.has_unreadable_tail
            && let Some((sequence, sector_count)) = self.index.get_last_segment_end()
        {
            truncate_segment(&self.directory.path, sequence, sector_count)?;
        }
        // A killed process may have exchanged the manifest's two files without syncing the directory.
        // Until that is done, a power loss can restore the file that the next `store` overwrites.
        self.directory.sync_entries()?;
        if is_checkpoint_lost || end_sequence != self.manifest.end_sequence {
            self.manifest.end_sequence = end_sequence;
            self.manifest.store(&self.directory)?;
        }
        if self.options.copies_metadata {
            for sequence in self.manifest.get_sequences() {
                MetadataFile::restore_header(&self.directory.path, self.manifest.log_id, sequence)?;
            }
        }
        let writer = Writer::new(self.directory, self.manifest, self.index, self.options)?;
        writer.schedule_metadata_sync(self.first_unsynced_sequence);
        Ok(writer)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::block::{SectorBuffer, get_body_range, seal_block};

    fn generate_length() -> impl Strategy<Value = u32> {
        prop_oneof![4 => 0..4u32, 1 => 4000..9000u32, 1 => any::<u32>()]
    }

    proptest! {
        /// Random bytes never pass the checksum, so this seals arbitrary headers and bodies.
        #[test]
        fn sealed_arbitrary_blocks_are_decoded_or_refused(
            inputs in prop::collection::vec(
                (0..3u64, generate_length(), generate_length(), 8..10u32, prop_oneof![Just(8), 1..8u32], prop::collection::vec(0..3u8, 0..12)),
                1..5,
            )
        ) {
            let temporary = tempfile::tempdir().unwrap();
            let segment = Segment::create(temporary.path(), 0, 0, FIRST_DATA_SECTOR, true).unwrap();
            let mut buffer = SectorBuffer::default();
            let sectors = buffer.get_sectors(inputs.len() as u32 * BLOCK_SECTOR_COUNT);
            let mut index = 0;
            for (offset, payload_bytes, record_count, first_sector_index, sector_count, body) in inputs {
                let block = &mut sectors[index as usize..][..sector_count as usize];
                block[0][get_body_range(1)][..body.len()].copy_from_slice(&body);
                let header = BatchHeader { offset, payload_bytes, record_count, first_sector_index };
                seal_block(block, segment.salt, FIRST_DATA_SECTOR + index, header);
                index += sector_count;
            }
            segment.write_sectors(FIRST_DATA_SECTOR, sectors).unwrap();
            let segment = Segment::open(temporary.path(), 0, 0).unwrap();
            let mut scan = SegmentScan { blocks: BlockReader::new(segment, 16), next_sector_index: FIRST_DATA_SECTOR, max_gap_sector_count: u32::MAX, uncopied_record: None, read_error: None };
            match scan.recover_batch(0, &mut Vec::new()) {
                Ok(Some((header, records))) => {
                    let lengths: Vec<usize> = records.map(|(_, record)| record.len()).collect();
                    prop_assert_eq!(lengths.len(), header.record_count as usize);
                    prop_assert_eq!(lengths.iter().sum::<usize>(), header.payload_bytes as usize);
                }
                Ok(None) => {}
                Err(error) => prop_assert!(error.is_corruption()),
            }
        }
    }
}
