//! Segment files: naming, allocation, the header block and verified reads.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use crate::block::{
    BLOCK_BYTES, BODY, BatchHeader, Block, BlockBuffer, BlockState, get_salt, seal_block,
    unseal_block,
};
use crate::directory::FILE_MODE;
use crate::error::IoContext;
use crate::{Error, FORMAT_VERSION, Result};

/// Block 0 is the segment header.
pub(crate) const FIRST_DATA_BLOCK: u32 = 1;
/// Small enough that a sync does not queue long behind one prewrite.
const PREWRITE_BLOCK_COUNT: u32 = 64;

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

fn encode_segment_header(log_id: u64, sequence: u64) -> Vec<u8> {
    borsh::to_vec(&(*b"PAVANWAL", FORMAT_VERSION, log_id, sequence)).expect("encoding to memory")
}

fn get_position(block_index: u32) -> u64 {
    u64::from(block_index) * BLOCK_BYTES as u64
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
    pub block_count: u32,
}

impl Segment {
    /// Creates or reuses the file of `sequence`, extends it to `block_count` and syncs its header.
    pub fn create(
        directory: &Path,
        log_id: u64,
        sequence: u64,
        block_count: u32,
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
        segment.extend_file(block_count, prewrite)?;

        let mut buffer = BlockBuffer::default();
        let blocks = buffer.get_blocks(1);
        let header = encode_segment_header(log_id, sequence);
        blocks[0][BODY][..header.len()].copy_from_slice(&header);
        seal_block(&mut blocks[0], segment.salt, 0, BatchHeader::default());
        segment.write_blocks(0, blocks)?;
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
        let mut buffer = BlockBuffer::default();
        let blocks = buffer.get_blocks(1);
        segment.read_blocks(0, blocks)?;
        segment.salt = get_salt(&blocks[0]);
        let cause = if !matches!(
            unseal_block(&mut blocks[0], segment.salt, 0),
            BlockState::Valid(_)
        ) {
            "the segment header fails its checksum"
        } else if !blocks[0][BODY].starts_with(&encode_segment_header(log_id, sequence)) {
            "the segment header names another log or sequence number"
        } else {
            return Ok(segment);
        };
        Err(Error::new_corruption(&segment.path, cause))
    }

    fn from_file(file: File, path: PathBuf, sequence: u64) -> Result<Self> {
        let length = file.metadata().add_context("inspect", &path)?.len();
        let block_count = u32::try_from(length.div_ceil(BLOCK_BYTES as u64))
            .map_err(|_| Error::new_corruption(&path, format!("the file has {length} bytes")))?;
        Ok(Self {
            file,
            path,
            sequence,
            salt: 0,
            block_count,
        })
    }

    fn extend_file(&mut self, block_count: u32, prewrite: bool) -> Result<()> {
        if prewrite {
            let mut buffer = BlockBuffer::default();
            for start in (self.block_count..block_count).step_by(PREWRITE_BLOCK_COUNT as usize) {
                let count = PREWRITE_BLOCK_COUNT.min(block_count - start);
                self.write_blocks(start, buffer.get_blocks(count as usize))?;
            }
        } else if self.block_count < block_count {
            let flags = rustix::fs::FallocateFlags::empty();
            match rustix::fs::fallocate(&self.file, flags, 0, get_position(block_count)) {
                // The writes extend the file instead.
                Err(rustix::io::Errno::OPNOTSUPP) => {}
                result => result
                    .map_err(io::Error::from)
                    .add_context("allocate", &self.path)?,
            }
        }
        self.block_count = self.block_count.max(block_count);
        Ok(())
    }

    pub fn write_blocks(&self, block_index: u32, blocks: &[Block]) -> Result<()> {
        let result = self
            .file
            .write_all_at(blocks.as_flattened(), get_position(block_index));
        result.add_context("write", &self.path)
    }

    pub fn sync_data(&self) -> Result<()> {
        self.file.sync_data().add_context("sync", &self.path)
    }

    /// Fills `blocks`, with zeros past the end of the file.
    fn read_blocks(&self, block_index: u32, blocks: &mut [Block]) -> Result<()> {
        let bytes = blocks.as_flattened_mut();
        let mut filled_bytes = 0;
        // A read that ends inside a block reached the end of the file.
        while filled_bytes < bytes.len() && filled_bytes % BLOCK_BYTES == 0 {
            let position = get_position(block_index) + filled_bytes as u64;
            match self.file.read_at(&mut bytes[filled_bytes..], position) {
                Ok(0) => break,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => filled_bytes += result.add_context("read", &self.path)?,
            }
        }
        bytes[filled_bytes..].fill(0);
        Ok(())
    }
}

/// Reads the blocks of one segment through a read-ahead buffer.
pub(crate) struct BlockReader {
    pub segment: Segment,
    read_ahead_block_count: u32,
    buffer: BlockBuffer,
    first_block_index: u32,
    states: Vec<BlockState>,
}

impl BlockReader {
    pub fn new(segment: Segment, read_ahead_block_count: u32) -> Self {
        Self {
            segment,
            read_ahead_block_count,
            buffer: BlockBuffer::default(),
            first_block_index: 0,
            states: Vec::new(),
        }
    }

    /// Returns the state and body of a block. Blocks from `end_block_index` on may still change,
    /// so they are not read ahead.
    pub fn read_block(
        &mut self,
        block_index: u32,
        end_block_index: u32,
    ) -> Result<(BlockState, &[u8])> {
        if block_index.wrapping_sub(self.first_block_index) as usize >= self.states.len() {
            let count = self
                .read_ahead_block_count
                .min(end_block_index - block_index);
            let blocks = self.buffer.get_blocks(count as usize);
            self.states.clear();
            self.segment.read_blocks(block_index, blocks)?;
            self.first_block_index = block_index;
            for (index, block) in (block_index..end_block_index).zip(blocks) {
                self.states
                    .push(unseal_block(block, self.segment.salt, index));
            }
        }
        let index = (block_index - self.first_block_index) as usize;
        Ok((
            self.states[index],
            &self.buffer.get_blocks(index + 1)[index][BODY],
        ))
    }
}
