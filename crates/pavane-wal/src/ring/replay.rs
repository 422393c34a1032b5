//! Copies a log's records from the ring back into its segment, before recovery reads that segment.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::file::{MAX_BATCH_SECTOR_COUNT, RECORDS_NAME, list_records, remove_synced_records};
use crate::Result;
use crate::block::{BLOCK_SECTOR_COUNT, BlockState, SECTOR_BYTES};
use crate::error::IoContext;
use crate::manifest::Manifest;
use crate::segment::{BlockReader, FIRST_DATA_SECTOR, Segment, get_position};

/// Returns the last segment that holds a batch. At most one prepared segment follows it.
fn find_active_segment(directory: &Path, manifest: &Manifest) -> Result<Option<BlockReader>> {
    for sequence in manifest.get_sequences().rev().take(2) {
        let segment = Segment::open(directory, manifest.log_id, sequence)?;
        let mut blocks = BlockReader::new(segment, 2 * BLOCK_SECTOR_COUNT);
        if blocks.find_header(FIRST_DATA_SECTOR)?.is_some() {
            return Ok(Some(blocks));
        }
    }
    Ok(None)
}

fn has_block_ending_at(blocks: &mut BlockReader, end_index: u32) -> Result<bool> {
    for index in end_index.saturating_sub(BLOCK_SECTOR_COUNT)..end_index {
        if let (BlockState::Valid { sector_count, .. }, _) = blocks.read_block(index, end_index)?
            && index + sector_count == end_index
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Writes and syncs each record of the ring at `ring_path` that continues the log in `directory`.
pub(crate) fn replay_ring(ring_path: &Path, directory: &Path, manifest: &Manifest) -> Result<()> {
    let ring_path = &ring_path.join(RECORDS_NAME);
    let ring = match File::open(ring_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.add_context("open", ring_path)?,
    };
    let Some(mut blocks) = find_active_segment(directory, manifest)? else {
        return Ok(());
    };
    let mut records = list_records(&ring, ring_path, |header| {
        (header.log_id, header.salt) == (manifest.log_id, blocks.segment.salt)
            && header.sector_count <= MAX_BATCH_SECTOR_COUNT
    })?;
    remove_synced_records(&mut records);
    records.sort_by_key(|(header, _)| header.first_sector_index);

    let path = &blocks.segment.path.clone();
    let file = File::options()
        .write(true)
        .open(path)
        .add_context("open", path)?;
    let mut end_index = None;
    for (header, position) in records {
        let index = header.first_sector_index;
        let mut batch = vec![0; header.sector_count as usize * SECTOR_BYTES];
        ring.read_exact_at(&mut batch, position)
            .add_context("read", ring_path)?;
        if crc32c::crc32c(&batch) == header.batch_checksum
            && (end_index == Some(index) || has_block_ending_at(&mut blocks, index)?)
        {
            file.write_all_at(&batch, get_position(index))
                .add_context("write", path)?;
            end_index = index.checked_add(header.sector_count);
        }
    }
    file.sync_data().add_context("sync", path)
}
