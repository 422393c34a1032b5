//! The metadata file of a segment: a second copy of each record, without its payloads.
//!
//! Other replicas hold the payloads, but only this node knows which entries it has stored, and its term.
//! With a copy of that in another file, damage to a segment costs only payloads (Alagappan et al.,
//! "Protocol-Aware Recovery for Consensus-Based Storage", FAST 2018).
//!
//! A frame is written after its batch is synced, so it also proves that the batch was not torn. It is
//! synced in the background, and recovery writes the frames that a power loss has discarded.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Result;
use crate::block::{BLOCK_SECTOR_COUNT, BatchHeader};
use crate::directory::FILE_MODE;
use crate::error::IoContext;
use crate::segment::{Segment, get_segment_path};

/// Bounds the encoded length of a [`Frame::Header`].
const MAX_HEADER_BYTES: u64 = 64;

/// A batch of one record, without its payloads.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchMetadata {
    pub header: BatchHeader,
    pub end_sector_index: u32,
    /// The position in the record, and the bytes, of each part between two payloads.
    parts: Vec<(u32, Vec<u8>)>,
}

fn ends_in_last_block(header: BatchHeader, end_sector_index: u32) -> bool {
    let sector_count = end_sector_index.saturating_sub(header.get_last_block_sector_index());
    (1..=BLOCK_SECTOR_COUNT).contains(&sector_count)
}

impl BatchMetadata {
    /// `payload_ranges` are disjoint, ascending offsets within `record`.
    pub fn new(
        header: BatchHeader,
        end_sector_index: u32,
        record: &[u8],
        payload_ranges: &[Range<u64>],
    ) -> Self {
        assert!(
            ends_in_last_block(header, end_sector_index),
            "end_sector_index {end_sector_index} is not that of the batch at offset {}",
            header.offset
        );
        let get_position = |offset| (offset - header.offset) as usize;
        let starts = payload_ranges.iter().map(|range| get_position(range.end));
        let ends = payload_ranges.iter().map(|range| get_position(range.start));
        let parts = ([0].into_iter().chain(starts))
            .zip(ends.chain([record.len()]))
            .map(|(start, end)| (start as u32, record[start..end].to_vec()));
        Self {
            header,
            end_sector_index,
            parts: parts.collect(),
        }
    }

    /// Returns the encoded batch with zeros for its payloads, or `None` if a part exceeds the record.
    pub fn encode_batch(&self) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.header.payload_bytes as usize];
        for (position, part) in &self.parts {
            let start = *position as usize;
            (bytes.get_mut(start..start + part.len())?).copy_from_slice(part);
        }
        bytes.extend(self.header.payload_bytes.to_le_bytes());
        Some(bytes)
    }
}

/// On disk, a frame follows the segment's salt, its CRC32C and its length.
#[derive(BorshSerialize, BorshDeserialize)]
enum Frame {
    /// The first frame, which is synced. It replaces a damaged header of the segment.
    Header {
        log_id: u64,
        sequence: u64,
    },
    Batch(BatchMetadata),
}

/// Returns the salt, the frame and the encoded length of the valid frame at the start of `bytes`.
fn decode_frame(bytes: &[u8]) -> Option<(u64, Frame, usize)> {
    let mut input = bytes;
    let (salt, checksum, length) = <(u64, u32, u32)>::deserialize(&mut input).ok()?;
    let body =
        (input.get(..length as usize)).filter(|body| compute_checksum(salt, body) == checksum)?;
    let frame = borsh::from_slice(body).ok()?;
    Some((salt, frame, bytes.len() - input.len() + body.len()))
}

fn compute_checksum(salt: u64, body: &[u8]) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c(&salt.to_le_bytes()), body)
}

pub(crate) fn get_metadata_path(segment_path: &Path) -> PathBuf {
    segment_path.with_extension("meta")
}

/// Returns the readable prefix of the file, up to `max_bytes`. A missing frame matters only if its batch is damaged too.
fn read_metadata_file(segment_path: &Path, max_bytes: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    _ = File::open(get_metadata_path(segment_path))
        .and_then(|file| file.take(max_bytes).read_to_end(&mut bytes));
    bytes
}

/// Returns the salt of the segment at `segment_path`, if its metadata file has `expected_ids`: the log id and the sequence number.
pub(crate) fn find_salt(segment_path: &Path, expected_ids: (u64, u64)) -> Option<u64> {
    match decode_frame(&read_metadata_file(segment_path, MAX_HEADER_BYTES))? {
        (salt, Frame::Header { log_id, sequence }, _) if (log_id, sequence) == expected_ids => {
            Some(salt)
        }
        _ => None,
    }
}

/// The metadata file of one segment. It is opened for writing at the first frame.
pub(crate) struct MetadataFile {
    path: PathBuf,
    salt: u64,
    log_id: u64,
    sequence: u64,
    file: Option<File>,
    /// The end of the last valid frame. A recycled file continues with frames of another salt.
    /// The writer shares it with the readers that repair the file.
    pub end_position: Arc<AtomicU64>,
    /// The loaded frames, by the first sector of their batch.
    pub batches: BTreeMap<u32, BatchMetadata>,
}

impl MetadataFile {
    fn new(segment: &Segment, log_id: u64) -> Self {
        Self {
            path: get_metadata_path(&segment.path),
            salt: segment.salt,
            log_id,
            sequence: segment.sequence,
            file: None,
            end_position: Arc::default(),
            batches: BTreeMap::new(),
        }
    }

    /// Creates or reuses the file of the empty `segment`, and syncs its header.
    pub fn create(segment: &Segment, log_id: u64) -> Result<Self> {
        let mut metadata = Self::new(segment, log_id);
        metadata.write_header()?;
        let file = metadata.file.as_ref().expect("the header was written");
        file.sync_data().add_context("sync", &metadata.path)?;
        Ok(metadata)
    }

    /// Writes the header of the file of segment `sequence` in `directory`, unless it is valid.
    pub fn restore_header(directory: &Path, log_id: u64, sequence: u64) -> Result<()> {
        if find_salt(&get_segment_path(directory, sequence), (log_id, sequence)).is_some() {
            return Ok(());
        }
        Self::new(&Segment::open(directory, log_id, sequence)?, log_id).write_header()
    }

    /// Reads the valid frames of `segment`, also those that follow an invalid one.
    pub fn load(segment: &Segment, log_id: u64) -> Self {
        let mut metadata = Self::new(segment, log_id);
        let bytes = read_metadata_file(&segment.path, u64::MAX);
        for position in memchr::memmem::find_iter(&bytes, &segment.salt.to_le_bytes()) {
            if let Some((_, frame, length)) = decode_frame(&bytes[position..]) {
                (metadata.end_position).store((position + length) as u64, Ordering::Relaxed);
                if let Frame::Batch(batch) = frame {
                    (metadata.batches).insert(batch.header.first_sector_index, batch);
                }
            }
        }
        metadata.remove_mispaired_frames();
        metadata
    }

    /// Release 0.6.0 could store a batch's header with the end sector of a later batch, which recovery would
    /// skip after damage. The header alone does not expose that in a log with short blocks.
    fn remove_mispaired_frames(&mut self) {
        let first_indices = Vec::from_iter(self.batches.keys().copied());
        let mut next_indices = first_indices.into_iter().skip(1);
        self.batches.retain(|_, batch| {
            batch.end_sector_index <= next_indices.next().unwrap_or(u32::MAX)
                && ends_in_last_block(batch.header, batch.end_sector_index)
        });
    }

    /// Appends the frame of a synced batch.
    pub fn append_batch(&mut self, batch: BatchMetadata) -> Result<()> {
        if self.end_position.load(Ordering::Relaxed) == 0 {
            self.write_header()?;
        }
        self.write_frame(&Frame::Batch(batch))
    }

    fn write_header(&mut self) -> Result<()> {
        let (log_id, sequence) = (self.log_id, self.sequence);
        self.write_frame(&Frame::Header { log_id, sequence })
    }

    fn write_frame(&mut self, frame: &Frame) -> Result<()> {
        let body = borsh::to_vec(frame).expect("encoding to memory");
        let bytes = borsh::to_vec(&(self.salt, compute_checksum(self.salt, &body), body))
            .expect("encoding to memory");
        let file = match &self.file {
            Some(file) => file,
            None => {
                let mut options = File::options();
                options.write(true).create(true).mode(FILE_MODE);
                (self.file).insert(options.open(&self.path).add_context("create", &self.path)?)
            }
        };
        let position = (self.end_position).fetch_add(bytes.len() as u64, Ordering::Relaxed);
        (file.write_all_at(&bytes, position)).add_context("write", &self.path)
    }
}
