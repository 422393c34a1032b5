//! The ring file: a header page, then chunks of records that start at page boundaries.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::{BLOCK_BYTES, SECTOR_BYTES, Sector};
use crate::error::IoContext;
use crate::{Error, FORMAT_VERSION, Result};

pub(super) const RECORDS_NAME: &str = "records";
pub(super) const PAGE_BYTES: u64 = BLOCK_BYTES as u64;
/// For a larger batch, a second copy costs more than a sync of its own.
pub(super) const MAX_BATCH_SECTOR_COUNT: u32 = 256;
const FILE_MAGIC: [u8; 8] = *b"PAVANRNG";
const RECORD_MAGIC: [u8; 8] = *b"PAVANREC";
const BUFFER_BYTES: usize = 64 << 10;

/// The first sector of a record. The sectors of the batch follow, as they are in the segment.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RecordHeader {
    /// The name of the log's directory.
    pub owner: String,
    pub log_id: u64,
    pub salt: u64,
    pub first_sector_index: u32,
    pub sector_count: u32,
    /// The segment was synced up to this sector when the record was written.
    pub synced_sector_index: u32,
    pub batch_checksum: u32,
}

impl RecordHeader {
    pub fn encode_sector(&self) -> Sector {
        seal_sector(RECORD_MAGIC, self)
    }
}

fn seal_sector(magic: [u8; 8], value: &impl BorshSerialize) -> Sector {
    let mut sector = [0; SECTOR_BYTES];
    let (body, checksum) = sector.split_last_chunk_mut().expect("a checksum fits");
    borsh::to_writer(&mut *body, &(magic, value)).expect("a header fits a sector");
    *checksum = crc32c::crc32c(body).to_le_bytes();
    sector
}

fn unseal_sector<T: BorshDeserialize>(magic: [u8; 8], page: &[u8]) -> Option<T> {
    let (body, checksum) = page.get(..SECTOR_BYTES)?.split_last_chunk()?;
    let mut fields = body.strip_prefix(&magic)?;
    (crc32c::crc32c(body).to_le_bytes() == *checksum).then(|| T::deserialize(&mut fields).ok())?
}

/// Extends `file` with zeros to `capacity_bytes`, so that a later sync changes no metadata.
pub(super) fn prepare_file(file: &File, capacity_bytes: u64) -> io::Result<()> {
    file.write_all_at(&seal_sector(FILE_MAGIC, &FORMAT_VERSION), 0)?;
    let start = file.metadata()?.len().next_multiple_of(PAGE_BYTES);
    let (end, zeros) = (PAGE_BYTES + capacity_bytes, vec![0; BUFFER_BYTES]);
    for position in (start..end).step_by(BUFFER_BYTES) {
        file.write_all_at(
            &zeros[..BUFFER_BYTES.min((end - position) as usize)],
            position,
        )?;
    }
    file.sync_data()
}

/// Returns each valid header that `is_selected` accepts, with the position of its batch.
///
/// Every page is examined, because a process may reserve space and never write it.
pub(super) fn list_records(
    file: &File,
    path: &Path,
    is_selected: impl Fn(&RecordHeader) -> bool,
) -> Result<Vec<(RecordHeader, u64)>> {
    let length = file.metadata().add_context("inspect", path)?.len();
    let (mut buffer, mut records) = (vec![0; BUFFER_BYTES], Vec::new());
    for start in (0..length).step_by(BUFFER_BYTES) {
        let bytes = &mut buffer[..(length - start).min(BUFFER_BYTES as u64) as usize];
        file.read_exact_at(bytes, start).add_context("read", path)?;
        if start == 0
            && let Some(version) = unseal_sector::<u32>(FILE_MAGIC, bytes)
            && version != FORMAT_VERSION
        {
            let path = path.to_owned();
            return Err(Error::UnsupportedVersion { path, version });
        }
        for (page, position) in bytes
            .chunks(BLOCK_BYTES)
            .zip((start..).step_by(BLOCK_BYTES))
        {
            let header = unseal_sector(RECORD_MAGIC, page).filter(&is_selected);
            records.extend(header.map(|header| (header, position + SECTOR_BYTES as u64)));
        }
    }
    Ok(records)
}

/// Removes the records that another record shows to be synced in their segment.
pub(super) fn remove_synced_records(records: &mut Vec<(RecordHeader, u64)>) {
    let mut synced_indices = std::collections::HashMap::new();
    for (header, _) in &*records {
        let index = synced_indices.entry(header.salt).or_insert(0);
        *index = header.synced_sector_index.max(*index);
    }
    records.retain(|(header, _)| header.first_sector_index >= synced_indices[&header.salt]);
}
