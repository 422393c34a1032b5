//! Segment files: naming, allocation, the header block and verified reads.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use crate::block::{
    BLOCK_BYTES, BLOCK_SECTOR_COUNT, BatchHeader, BlockState, FullBlock, SECTOR_BYTES, Sector,
    SectorBuffer, decode_header, get_body_range, seal_block, unseal_block,
};
use crate::directory::FILE_MODE;
use crate::error::IoContext;
use crate::metadata::{MetadataFile, find_salt, get_metadata_path};
use crate::{Error, FORMAT_VERSION, READABLE_VERSIONS, Result};

/// The first full block is the segment header.
pub(crate) const FIRST_DATA_SECTOR: u32 = BLOCK_SECTOR_COUNT;
const MAGIC: [u8; 8] = *b"PAVANWAL";
/// Small enough that a sync does not queue long behind one prewrite.
const PREWRITE_SECTOR_COUNT: u32 = 512;

pub(crate) fn get_segment_path(directory: &Path, sequence: u64) -> PathBuf {
    directory.join(format!("{sequence:012}.wal"))
}

pub(crate) fn parse_segment_sequence(path: &Path) -> Option<u64> {
    path.file_name()?
        .to_str()?
        .strip_suffix(".wal")?
        .parse()
        .ok()
}

/// Creates an empty file in place of a deleted segment, whose blocks then count as damaged.
pub(crate) fn create_missing_segment(directory: &Path, sequence: u64) -> Result<()> {
    let path = get_segment_path(directory, sequence);
    let mut options = OpenOptions::new();
    match (options.write(true).create_new(true).mode(FILE_MODE)).open(&path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result.map(drop).add_context("create", &path),
    }
}

/// Durably ends the file of segment `sequence` after `sector_count` sectors.
pub(crate) fn truncate_segment(directory: &Path, sequence: u64, sector_count: u32) -> Result<()> {
    let path = get_segment_path(directory, sequence);
    let file = (OpenOptions::new().write(true).open(&path)).add_context("open", &path)?;
    (file.set_len(get_position(sector_count))).add_context("truncate", &path)?;
    file.sync_all().add_context("sync", &path)
}

fn encode_segment_header(version: u32, log_id: u64, sequence: u64) -> Vec<u8> {
    borsh::to_vec(&(MAGIC, version, log_id, sequence)).expect("encoding to memory")
}

/// Returns the format version in the unverified header of the segment at `path`, if it has a header.
pub(crate) fn read_claimed_version(path: &Path) -> Result<Option<u32>> {
    let mut bytes = Vec::new();
    (File::open(path).and_then(|file| file.take(SECTOR_BYTES as u64).read_to_end(&mut bytes)))
        .add_context("read", path)?;
    let fields = (bytes.get(get_body_range(1))).and_then(|body| body.strip_prefix(&MAGIC));
    Ok(fields.and_then(|fields| Some(u32::from_le_bytes(*fields.first_chunk()?))))
}

fn get_position(sector_index: u32) -> u64 {
    u64::from(sector_index) * SECTOR_BYTES as u64
}

/// Opens with direct I/O, or through the page cache on a file system that refuses it.
fn open_direct(options: &OpenOptions, path: &Path) -> io::Result<File> {
    #[cfg(target_os = "linux")]
    {
        let flags = rustix::fs::OFlags::DIRECT.bits() as i32;
        match options.clone().custom_flags(flags).open(path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
            result => return result,
        }
    }
    options.open(path)
}

/// An open segment file.
pub(crate) struct Segment {
    pub file: File,
    pub path: PathBuf,
    pub sequence: u64,
    /// Drawn anew for each use of the file, so that blocks of an earlier use never validate.
    pub salt: u64,
    /// The length of the file when it was opened.
    pub sector_count: u32,
    /// Present while the segment is written or recovered with [`crate::Options::copies_metadata`].
    pub metadata: Option<MetadataFile>,
    /// Whether the file is deleted. It then reads as an empty one, and `file` is its metadata file.
    pub is_missing: bool,
}

impl Segment {
    /// Creates or reuses the file of `sequence`, extends it to `sector_count` and syncs its header.
    pub fn create(
        directory: &Path,
        log_id: u64,
        sequence: u64,
        sector_count: u32,
        prewrite: bool,
    ) -> Result<Self> {
        let path = get_segment_path(directory, sequence);
        let file = open_direct(
            OpenOptions::new().write(true).create(true).mode(FILE_MODE),
            &path,
        )
        .add_context("create", &path)?;
        let mut segment = Self::from_file(file, path, sequence)?;
        segment.salt = rand::random();
        segment.extend_file(sector_count, prewrite)?;

        let mut buffer = SectorBuffer::default();
        let block = buffer.get_sectors(FIRST_DATA_SECTOR);
        let header = encode_segment_header(FORMAT_VERSION, log_id, sequence);
        block[0][get_body_range(1)][..header.len()].copy_from_slice(&header);
        seal_block(block, segment.salt, 0, BatchHeader::default());
        segment.write_sectors(0, block)?;
        segment.sync_data()?;
        Ok(segment)
    }

    /// Opens the file of `sequence` for reading and verifies its header.
    pub fn open(directory: &Path, log_id: u64, sequence: u64) -> Result<Self> {
        let path = get_segment_path(directory, sequence);
        let file = match open_direct(OpenOptions::new().read(true), &path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(Error::new_corruption(&path, "the segment is missing"));
            }
            result => result.add_context("open", &path)?,
        };
        let mut segment = Self::from_file(file, path, sequence)?;
        let block = match segment.read_header_block() {
            Err(error) if error.is_damage() => {
                segment.salt = find_salt(&segment.path, (log_id, sequence)).ok_or(error)?;
                return Ok(segment);
            }
            result => result?,
        };
        let mut headers =
            READABLE_VERSIONS.map(|version| encode_segment_header(version, log_id, sequence));
        if !headers.any(|header| block[0][get_body_range(1)].starts_with(&header)) {
            let cause = "the segment header names another log or sequence number";
            return Err(Error::new_corruption(&segment.path, cause));
        }
        Ok(segment)
    }

    /// Like [`Self::open`], but also succeeds if only the metadata file is left.
    pub fn open_or_replace(directory: &Path, log_id: u64, sequence: u64) -> Result<Self> {
        let path = get_segment_path(directory, sequence);
        let is_missing = !path.try_exists().add_context("inspect", &path)?;
        let Some(salt) = is_missing
            .then(|| find_salt(&path, (log_id, sequence)))
            .flatten()
        else {
            return Self::open(directory, log_id, sequence);
        };
        let metadata_path = get_metadata_path(&path);
        Ok(Self {
            file: File::open(&metadata_path).add_context("open", &metadata_path)?,
            path,
            sequence,
            salt,
            sector_count: 0,
            metadata: None,
            is_missing,
        })
    }

    /// Returns the verified first block, and adopts its salt.
    fn read_header_block(&mut self) -> Result<FullBlock> {
        let mut buffer = SectorBuffer::default();
        let sectors = buffer.get_sectors(FIRST_DATA_SECTOR);
        self.read_sectors(0, sectors)?;
        self.salt = decode_header(&sectors[0]).0;
        let mut block = [[0; SECTOR_BYTES]; _];
        match unseal_block(sectors, self.salt, 0, &mut block) {
            BlockState::Valid { .. } => Ok(block),
            _ => Err(Error::new_corruption(
                &self.path,
                "the segment header fails its checksum",
            )),
        }
    }

    fn from_file(file: File, path: PathBuf, sequence: u64) -> Result<Self> {
        let length = file.metadata().add_context("inspect", &path)?.len();
        let sector_count =
            u32::try_from(length.next_multiple_of(BLOCK_BYTES as u64) / SECTOR_BYTES as u64)
                .map_err(|_| {
                    Error::new_corruption(&path, format!("the file has {length} bytes"))
                })?;
        Ok(Self {
            file,
            path,
            sequence,
            salt: 0,
            metadata: None,
            is_missing: false,
            sector_count,
        })
    }

    fn extend_file(&mut self, sector_count: u32, prewrite: bool) -> Result<()> {
        if prewrite {
            let mut buffer = SectorBuffer::default();
            for start in (self.sector_count..sector_count).step_by(PREWRITE_SECTOR_COUNT as usize) {
                let count = PREWRITE_SECTOR_COUNT.min(sector_count - start);
                self.write_sectors(start, buffer.get_sectors(count))?;
            }
        } else if self.sector_count < sector_count {
            let flags = rustix::fs::FallocateFlags::empty();
            match rustix::fs::fallocate(&self.file, flags, 0, get_position(sector_count)) {
                // The writes extend the file instead.
                Err(rustix::io::Errno::OPNOTSUPP) => {}
                result => result
                    .map_err(io::Error::from)
                    .add_context("allocate", &self.path)?,
            }
        }
        self.sector_count = self.sector_count.max(sector_count);
        Ok(())
    }

    pub fn write_sectors(&self, sector_index: u32, sectors: &[Sector]) -> Result<()> {
        let result = self
            .file
            .write_all_at(sectors.as_flattened(), get_position(sector_index));
        result.add_context("write", &self.path)
    }

    pub fn sync_data(&self) -> Result<()> {
        self.file.sync_data().add_context("sync", &self.path)
    }

    /// Fails if the file was deleted, which writes and syncs do not report.
    pub fn verify_linked(&self) -> Result<()> {
        // A request for the timestamps would make the next write update the inode.
        #[cfg(target_os = "linux")]
        let link_count = {
            use rustix::fs::{AtFlags, StatxFlags, statx};
            statx(&self.file, c"", AtFlags::EMPTY_PATH, StatxFlags::NLINK)
                .map(|status| status.stx_nlink)
        };
        #[cfg(not(target_os = "linux"))]
        let link_count = rustix::fs::fstat(&self.file).map(|status| status.st_nlink);
        match (link_count.map_err(io::Error::from)).add_context("inspect", &self.path)? {
            0 => Err(Error::new_deletion(&self.path)),
            _ => Ok(()),
        }
    }

    /// Fills `sectors`, which are whole 4 KiB pages, with zeros past the end of the file.
    fn read_sectors(&self, sector_index: u32, sectors: &mut [Sector]) -> Result<()> {
        let bytes = sectors.as_flattened_mut();
        let mut filled_bytes = 0;
        // A read that ends inside a page reached the end of the file.
        while !self.is_missing && filled_bytes < bytes.len() && filled_bytes % BLOCK_BYTES == 0 {
            let position = get_position(sector_index) + filled_bytes as u64;
            match self.file.read_at(&mut bytes[filled_bytes..], position) {
                Ok(0) => break,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(Error::from_failed_read(&self.path, position, error)),
                Ok(byte_count) => filled_bytes += byte_count,
            }
        }
        bytes[filled_bytes..].fill(0);
        Ok(())
    }
}

/// Reads the blocks of one segment through a read-ahead buffer.
pub(crate) struct BlockReader {
    pub segment: Segment,
    read_ahead_sector_count: u32,
    buffer: SectorBuffer,
    /// The sectors in `buffer` that can no longer change.
    buffered_range: Range<u32>,
    /// The sectors of the last read-ahead that failed. They are read one block at a time.
    unreadable_range: Range<u32>,
    block: Box<FullBlock>,
    /// The sector index and the state of `block`.
    block_state: Option<(u32, BlockState)>,
}

impl BlockReader {
    pub fn new(segment: Segment, read_ahead_sector_count: u32) -> Self {
        Self {
            segment,
            read_ahead_sector_count,
            buffer: SectorBuffer::default(),
            buffered_range: 0..0,
            unreadable_range: 0..0,
            block: Box::new([[0; SECTOR_BYTES]; _]),
            block_state: None,
        }
    }

    /// Returns the state and body of the block at `sector_index`. Sectors from `end_sector_index`
    /// on may still change, so they are not read ahead.
    pub fn read_block(
        &mut self,
        sector_index: u32,
        end_sector_index: u32,
    ) -> Result<(BlockState, &[u8])> {
        let state = match self.block_state {
            Some((index, state @ BlockState::Valid { .. })) if index == sector_index => state,
            _ if sector_index >= end_sector_index => BlockState::Incomplete,
            _ => self.load_block(sector_index, end_sector_index)?,
        };
        self.block_state = Some((sector_index, state));
        let body_range = match state {
            BlockState::Valid { sector_count, .. } => get_body_range(sector_count as usize),
            _ => 0..0,
        };
        Ok((state, &self.block.as_flattened()[body_range]))
    }

    /// Returns the header of the block that was read last, if it is valid.
    pub fn get_last_header(&self) -> Option<BatchHeader> {
        match self.block_state? {
            (_, BlockState::Valid { header, .. }) => Some(header),
            _ => None,
        }
    }

    fn load_block(&mut self, sector_index: u32, end_sector_index: u32) -> Result<BlockState> {
        let required_end = end_sector_index.min(sector_index.saturating_add(BLOCK_SECTOR_COUNT));
        if sector_index < self.buffered_range.start || required_end > self.buffered_range.end {
            let start = sector_index - sector_index % BLOCK_SECTOR_COUNT;
            let mut end = (start.saturating_add(self.read_ahead_sector_count))
                .clamp(required_end, end_sector_index);
            if self.unreadable_range.contains(&start) {
                end = required_end;
            }
            self.buffered_range = 0..0;
            let mut fill_buffer = |end: u32| {
                let count = (end - start).next_multiple_of(BLOCK_SECTOR_COUNT);
                (self.segment).read_sectors(start, self.buffer.get_sectors(count))
            };
            match fill_buffer(end) {
                // The bad sector may belong to a later block.
                Err(error) if error.is_unreadable() && end > required_end => {
                    (self.unreadable_range, end) = (start..end, required_end);
                    fill_buffer(end)?;
                }
                result => result?,
            }
            self.buffered_range = start..end;
        }
        let Range { start, end } = self.buffered_range;
        let sectors = &self.buffer.get_sectors(end - start)[(sector_index - start) as usize..];
        Ok(unseal_block(
            sectors,
            self.segment.salt,
            sector_index,
            &mut self.block,
        ))
    }

    pub fn create_error(&self, sector_index: u32, cause: &str) -> Error {
        let (page_index, position) = (
            sector_index / BLOCK_SECTOR_COUNT,
            get_position(sector_index),
        );
        let cause = format!("at byte {position}, block {page_index} {cause}");
        Error::new_corruption(&self.segment.path, cause)
    }
}
