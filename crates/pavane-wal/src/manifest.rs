//! The manifest: who owns the directory, and which segments make up the log.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::directory::{FILE_MODE, LockedDirectory};
use crate::error::IoContext;
use crate::{Error, FORMAT_VERSION, READABLE_VERSIONS, Result};

pub(crate) const MANIFEST_NAME: &str = "manifest";
/// Exists with [`crate::Options::copies_metadata`].
pub(crate) const COPY_NAME: &str = "manifest.copy";
const TEMPORARY_NAME: &str = "manifest.new";
const MAGIC: [u8; 8] = *b"PAVANMAN";
const MAX_MANIFEST_BYTES: u64 = 64 << 10;

/// The owner of a data directory.
#[derive(BorshSerialize, BorshDeserialize, Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The identifier of the cluster.
    pub cluster: String,
    /// The name of the node.
    pub node: String,
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "node `{}` of cluster `{}`",
            self.node, self.cluster
        )
    }
}

/// The start of the log.
#[derive(BorshSerialize, BorshDeserialize, Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct LogStart {
    pub sequence: u64,
    /// The offset of the first record in the segment `sequence`.
    pub segment_offset: u64,
    /// Records that end at or before this offset are deleted.
    pub retained_offset: u64,
}

#[derive(BorshSerialize, BorshDeserialize, Clone, Debug, PartialEq)]
pub(crate) struct Manifest {
    pub identity: Identity,
    /// Repeated in each segment, so that a segment of another log is refused.
    pub log_id: u64,
    pub start: LogStart,
    /// A segment is listed before its first batch is written, so its absence is corruption.
    pub end_sequence: u64,
    /// Synced offsets whose records, with all later ones, restore the node's state. Since version 2.
    pub checkpoint: Range<u64>,
    /// Whether [`Self::store`] also writes [`COPY_NAME`].
    #[borsh(skip)]
    has_copy: bool,
}

impl Manifest {
    pub fn new(identity: Identity) -> Self {
        Self {
            identity,
            log_id: rand::random(),
            start: LogStart::default(),
            end_sequence: 0,
            checkpoint: 0..0,
            has_copy: false,
        }
    }

    pub fn get_sequences(&self) -> Range<u64> {
        self.start.sequence..self.end_sequence
    }

    pub fn load(directory: &LockedDirectory) -> Result<Option<Self>> {
        Self::load_file(directory, MANIFEST_NAME)
    }

    /// Like [`Self::load`], but replaces a damaged manifest with its copy.
    ///
    /// The copy is older only after an interrupted [`Self::store`], on which nothing depends.
    pub fn load_or_restore(directory: &LockedDirectory) -> Result<Option<Self>> {
        match Self::load(directory) {
            Err(error) if error.is_damage() => {
                let copy = (Self::load_file(directory, COPY_NAME).ok().flatten()).ok_or(error)?;
                copy.store(directory)?;
                // The damaged file now has this name, and may lie on a bad sector.
                _ = fs::remove_file(directory.path.join(TEMPORARY_NAME));
                Ok(Some(copy))
            }
            result => result,
        }
    }

    /// Makes the copy equal to this stored manifest, now and at each [`Self::store`].
    pub fn enable_copy(&mut self, directory: &LockedDirectory) -> Result<()> {
        if Self::load_file(directory, COPY_NAME)
            .ok()
            .flatten()
            .as_ref()
            != Some(self)
        {
            let path = directory.path.join(COPY_NAME);
            _ = fs::remove_file(&path);
            self.write_file(&path)?;
        }
        self.has_copy = true;
        Ok(())
    }

    fn load_file(directory: &LockedDirectory, name: &str) -> Result<Option<Self>> {
        let path = directory.path.join(name);
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.add_context("open", &path)?,
        };
        let mut bytes = Vec::new();
        file.take(MAX_MANIFEST_BYTES)
            .read_to_end(&mut bytes)
            .map_err(|error| Error::from_failed_read(&path, 0, error))?;
        let create_error =
            || Error::new_corruption(&path, "the manifest is malformed or fails its checksum");
        let (contents, checksum) = bytes.split_last_chunk().ok_or_else(create_error)?;
        if crc32c::crc32c(contents).to_le_bytes() != *checksum {
            return Err(create_error());
        }
        let contents = contents.strip_prefix(&MAGIC).ok_or_else(create_error)?;
        let (version, body) = contents.split_first_chunk().ok_or_else(create_error)?;
        let version = u32::from_le_bytes(*version);
        if !READABLE_VERSIONS.contains(&version) {
            return Err(Error::UnsupportedVersion { path, version });
        }
        let mut body = body.to_vec();
        if version == 1 {
            borsh::to_writer(&mut body, &(0..0u64)).expect("encoding to memory");
        }
        borsh::from_slice(&body)
            .map(Some)
            .map_err(|_| create_error())
    }

    /// Replaces the stored manifest atomically and durably.
    ///
    /// Two files exchange names, so that no block is freed: where the file system discards freed
    /// blocks, that delays every sync on the disk.
    pub fn store(&self, directory: &LockedDirectory) -> Result<()> {
        let path = directory.path.join(TEMPORARY_NAME);
        self.write_file(&path)?;
        let destination = directory.path.join(MANIFEST_NAME);
        // The exchange fails for the first manifest, and on a file system that lacks it.
        renameat_with(CWD, &path, CWD, &destination, RenameFlags::EXCHANGE)
            .or_else(|_| fs::rename(&path, &destination))
            .add_context("rename", &path)?;
        directory.sync_entries()?;
        if self.has_copy {
            self.write_file(&directory.path.join(COPY_NAME))?;
        }
        Ok(())
    }

    fn write_file(&self, path: &Path) -> Result<()> {
        let mut bytes = borsh::to_vec(&(MAGIC, FORMAT_VERSION, self)).expect("encoding to memory");
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        let mut options = File::options();
        options.mode(FILE_MODE);
        let mut file = (options.write(true).create(true).truncate(false).open(path))
            .add_context("create", path)?;
        file.write_all(&bytes)
            .and_then(|()| file.set_len(bytes.len() as u64))
            .add_context("write", path)?;
        file.sync_data().add_context("sync", path)
    }
}
