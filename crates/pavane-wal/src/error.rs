//! The errors of the log.

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use crate::{FORMAT_VERSION, Identity, MAX_RECORD_BYTES};

/// The result of a log operation.
pub type Result<T> = std::result::Result<T, Error>;

/// A failed log operation.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    /// A system call failed.
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    /// Another process, or another log in this process, has the directory open.
    #[error("data directory {} is in use by another process; stop that process first", path.display())]
    Locked { path: PathBuf },
    /// The directory belongs to another node or cluster.
    #[error("data directory {} belongs to {stored}, not to {expected}", path.display())]
    WrongIdentity {
        path: PathBuf,
        stored: Identity,
        expected: Identity,
    },
    /// The directory was written in a format that this build does not read.
    #[error("{} has format version {version}; this build reads versions 1 to {FORMAT_VERSION}", path.display())]
    UnsupportedVersion { path: PathBuf, version: u32 },
    /// Synced data is damaged or missing. See [`Directory::set_aside_files`](crate::Directory).
    #[error("{} is corrupt: {cause}", path.display())]
    Corrupt { path: PathBuf, cause: String },
    /// The disk or the file system returned no data, as it does for a bad sector or a wrong checksum of
    /// its own. The cause may also be transient.
    #[error("cannot read {} at byte {position}: {cause}", path.display())]
    Unreadable {
        path: PathBuf,
        position: u64,
        cause: io::Error,
    },
    /// An earlier write or sync failed, so the contents of the disk are unknown.
    #[error("the log accepts no writes after an earlier failure: {cause}")]
    Poisoned { cause: String },
    /// An append did not start at the end of the log.
    #[error("cannot append at offset {offset}: the log ends at offset {end_offset}")]
    WrongOffset { offset: u64, end_offset: u64 },
    /// A record is empty or longer than [`MAX_RECORD_BYTES`].
    #[error("record length {length} is outside the range 1..={MAX_RECORD_BYTES}")]
    InvalidRecordLength { length: usize },
    /// A read named bytes that were deleted or are not synced.
    #[error(
        "cannot read {length} bytes at offset {offset}: the log holds offsets {start_offset}..{end_offset}"
    )]
    OutOfRange {
        offset: u64,
        length: usize,
        start_offset: u64,
        end_offset: u64,
    },
}

impl Error {
    /// Returns whether synced data is damaged or missing.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    /// Returns whether this is [`Self::Unreadable`].
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Unreadable { .. })
    }

    /// Returns whether another copy of the data would avoid this error.
    pub(crate) fn is_damage(&self) -> bool {
        self.is_corruption() || self.is_unreadable()
    }

    pub(crate) fn from_failed_read(path: &Path, position: u64, cause: io::Error) -> Self {
        let path = path.to_owned();
        match Errno::from_io_error(&cause) {
            Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ | Errno::NODATA) => Self::Unreadable {
                path,
                position,
                cause,
            },
            #[cfg(target_os = "linux")]
            Some(Errno::UCLEAN) => Self::Unreadable {
                path,
                position,
                cause,
            },
            _ => Self::Io {
                operation: "read",
                path,
                cause,
            },
        }
    }

    pub(crate) fn new_deletion(path: &Path) -> Self {
        Self::new_corruption(path, "it was deleted while the log was open")
    }

    pub(crate) fn new_corruption(path: &Path, cause: impl Into<String>) -> Self {
        Self::Corrupt {
            path: path.to_owned(),
            cause: cause.into(),
        }
    }
}

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Io {
            operation,
            path: path.to_owned(),
            cause,
        })
    }
}
