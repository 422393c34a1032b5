//! Recovery: streams the records, and distinguishes a torn tail from corruption.
//!
//! A batch is written only after the previous one was synced, so a crash tears at most one. Every
//! valid block from that point on must therefore belong to a batch at the offset where the log
//! ends. Writing resumes in a new segment, so a torn batch is never overwritten or completed.

use std::fs;
use std::sync::Arc;

use bytes::Bytes;

use crate::batch::{MAX_BATCH_BYTES, Records};
use crate::block::{BatchHeader, BlockState};
use crate::directory::LockedDirectory;
use crate::error::IoContext;
use crate::index::Index;
use crate::manifest::{MANIFEST_NAME, Manifest};
use crate::segment::{BlockReader, FIRST_DATA_BLOCK, Segment};
use crate::{Error, Options, Result, Writer};

/// The syncs of other nodes on the disk queue behind one such read of each recovering node.
const READ_AHEAD_BLOCK_COUNT: u32 = 64;

/// Reads the batches of one segment in order.
struct SegmentScan {
    blocks: BlockReader,
    next_block_index: u32,
}

impl SegmentScan {
    /// Returns the complete batch at `offset`, or `None` if the rest of the segment holds at most
    /// a torn one.
    fn read_batch(&mut self, offset: u64) -> Result<Option<(BatchHeader, Records)>> {
        let first_block_index = self.next_block_index;
        let end_block_index = self.blocks.segment.block_count;
        let mut batch_header = None;
        // Grows with verified blocks only, never by a stored length.
        let mut bodies = Vec::new();
        let mut is_torn = false;
        for block_index in first_block_index..end_block_index {
            let (header, body) = match self.blocks.read_block(block_index, end_block_index)? {
                (BlockState::Valid(header), body) => (header, body),
                (BlockState::Incomplete, _) => {
                    is_torn = true;
                    continue;
                }
                (BlockState::Damaged, _) => {
                    return Err(self.create_error(block_index, "fails its checksum"));
                }
            };
            if (header.offset, header.first_block_index) != (offset, first_block_index) {
                let cause = format!(
                    "belongs to offset {}, but the records before it end at offset {offset}",
                    header.offset
                );
                return Err(self.create_error(block_index, &cause));
            }
            if *batch_header.get_or_insert(header) != header
                || header.get_encoded_bytes() > MAX_BATCH_BYTES
            {
                return Err(self.create_error(block_index, "has an invalid batch header"));
            }
            if is_torn {
                continue;
            }
            bodies.extend_from_slice(body);
            if bodies.len() >= header.get_encoded_bytes() {
                let records = Records::decode_batch(header, bodies.into())
                    .ok_or_else(|| self.create_error(block_index, "has invalid record lengths"))?;
                self.next_block_index = block_index + 1;
                return Ok(Some((header, records)));
            }
        }
        Ok(None)
    }

    fn create_error(&self, block_index: u32, cause: &str) -> Error {
        Error::new_corruption(
            &self.blocks.segment.path,
            format!("block {block_index} {cause}"),
        )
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
}

impl Recovery {
    pub(crate) fn new(
        directory: Arc<LockedDirectory>,
        manifest: Manifest,
        options: Options,
    ) -> Self {
        Self {
            directory,
            options,
            index: Index::new(manifest.start),
            next_sequence: manifest.start.sequence,
            manifest,
            scan: None,
            records: Records::default(),
        }
    }

    /// Returns the next offset and record, or `None` at the end of the log.
    ///
    /// The record shares the allocation of its batch; copy the parts that are kept for long.
    pub fn read_record(&mut self) -> Result<Option<(u64, Bytes)>> {
        let retained_offset = self.manifest.start.retained_offset;
        loop {
            let record = self
                .records
                .find(|(offset, record)| offset + record.len() as u64 > retained_offset);
            if record.is_some() || !self.load_batch()? {
                return Ok(record);
            }
        }
    }

    fn load_batch(&mut self) -> Result<bool> {
        loop {
            if let Some(scan) = &mut self.scan
                && let Some((header, records)) = scan.read_batch(self.index.end_offset)?
            {
                self.index.add_batch(scan.blocks.segment.sequence, header);
                self.records = records;
                return Ok(true);
            }
            self.scan = None;
            if self.next_sequence >= self.manifest.end_sequence {
                return Ok(false);
            }
            let segment = Segment::open(
                &self.directory.path,
                self.manifest.log_id,
                self.next_sequence,
            )?;
            // A killed process may have written a batch without syncing it. Only the active
            // segment and its prepared successor can hold one.
            if self.manifest.end_sequence - self.next_sequence <= 2 {
                segment.sync_data()?;
            }
            let blocks = BlockReader::new(segment, READ_AHEAD_BLOCK_COUNT);
            self.scan = Some(SegmentScan {
                blocks,
                next_block_index: FIRST_DATA_BLOCK,
            });
            self.next_sequence += 1;
        }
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
            return Err(Error::new_corruption(
                &self.directory.path.join(MANIFEST_NAME),
                cause,
            ));
        }
        let end_sequence = self
            .index
            .get_last_sequence()
            .map_or(start.sequence, |last| last + 1);
        // A killed process may have exchanged the manifest's two files without syncing the directory.
        // Until that is done, a power loss can restore the file that the next `store` overwrites.
        self.directory.sync_entries()?;
        if end_sequence != self.manifest.end_sequence {
            self.manifest.end_sequence = end_sequence;
            self.manifest.store(&self.directory)?;
        }
        for (sequence, path) in self.directory.list_segments()? {
            if !self.manifest.get_sequences().contains(&sequence) {
                fs::remove_file(&path).add_context("delete", &path)?;
            }
        }
        Writer::new(self.directory, self.manifest, self.index, self.options)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::block::{BODY, BlockBuffer, seal_block};

    fn generate_length() -> impl Strategy<Value = u32> {
        prop_oneof![4 => 0..4u32, 1 => 4000..9000u32, 1 => any::<u32>()]
    }

    proptest! {
        /// Random bytes never pass the checksum, so this seals arbitrary headers and bodies.
        #[test]
        fn sealed_arbitrary_blocks_are_decoded_or_refused(
            inputs in prop::collection::vec(
                (0..3u64, generate_length(), generate_length(), 1..3u32, prop::collection::vec(0..3u8, 0..12)),
                1..5,
            )
        ) {
            let temporary = tempfile::tempdir().unwrap();
            let segment = Segment::create(temporary.path(), 0, 0, 1, true).unwrap();
            let mut buffer = BlockBuffer::default();
            let blocks = buffer.get_blocks(inputs.len());
            for ((block, block_index), input) in blocks.iter_mut().zip(1..).zip(inputs) {
                let (offset, payload_bytes, record_count, first_block_index, body) = input;
                block[BODY][..body.len()].copy_from_slice(&body);
                let header = BatchHeader { offset, payload_bytes, record_count, first_block_index };
                seal_block(block, segment.salt, block_index, header);
            }
            segment.write_blocks(1, blocks).unwrap();
            let segment = Segment::open(temporary.path(), 0, 0).unwrap();
            let mut scan = SegmentScan { blocks: BlockReader::new(segment, 2), next_block_index: 1 };
            match scan.read_batch(0) {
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
