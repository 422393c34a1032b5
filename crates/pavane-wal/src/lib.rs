//! The write-ahead log (WAL) of a node: one logical byte stream of atomic records.
//!
//! A record is identified by its offset, the total length of all records before it. The file
//! format and the recovery rules are in `docs/internals/storage.md`.
//!
//! ```
//! use pavane_wal::{Directory, Identity, Options};
//!
//! # let temporary = tempfile::tempdir().unwrap();
//! # let path = temporary.path();
//! let identity = Identity { cluster: "production".into(), node: "shard-0-1".into() };
//! let directory = Directory::lock(path, identity)?;
//! let mut recovery = directory.recover(Options::default())?;
//! while let Some((offset, record)) = recovery.read_record()? {
//!     println!("{offset}: {record:?}");
//! }
//! let mut writer = recovery.finish()?;
//! let end_offset = writer.append(0, &["first", "second"])?;
//! assert_eq!(end_offset, 11);
//! assert_eq!(writer.create_reader().read_range(5, 6)?, "second");
//! # Ok::<(), pavane_wal::Error>(())
//! ```

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod batch;
mod block;
mod directory;
mod error;
mod index;
mod maintenance;
mod manifest;
mod metadata;
mod options;
mod reader;
mod recovery;
mod search;
mod segment;
mod transfer;
mod writer;

pub use batch::MAX_RECORD_BYTES;
pub use directory::Directory;
pub use error::{Error, Result};
pub use manifest::Identity;
pub use options::{Allocation, Options};
pub use reader::{MetadataRepair, Reader, Verification};
pub use recovery::Recovery;
pub use writer::Writer;

/// The least disk space of one append.
pub const MIN_APPEND_BYTES: usize = block::BLOCK_SECTOR_COUNT as usize * block::SECTOR_BYTES;

/// The version of the manifest, segment and block formats.
const FORMAT_VERSION: u32 = 2;
/// Each version is a special case of the next.
const READABLE_VERSIONS: std::ops::RangeInclusive<u32> = 1..=FORMAT_VERSION;
