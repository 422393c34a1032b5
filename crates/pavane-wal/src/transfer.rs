//! Copying the records of one log into another, at the same offsets.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use crate::directory::{LockedDirectory, list_segments};
use crate::error::IoContext;
use crate::maintenance::delete_segment;
use crate::manifest::{MANIFEST_NAME, Manifest};
use crate::segment::read_claimed_version;
use crate::{Directory, Error, Options, Recovery, Result, Writer};

impl Directory {
    /// Starts reading the records of the log at `path`, whoever owns it. It takes no lock, and changes no file
    /// before [`Recovery::finish`].
    pub fn open_copy(path: &Path) -> Result<Recovery> {
        let (handle, path) = (File::open(path).add_context("open", path)?, path.to_owned());
        let directory = Arc::new(LockedDirectory { path, handle });
        let manifest = Manifest::load(&directory)?.ok_or_else(|| {
            Error::new_corruption(
                &directory.path.join(MANIFEST_NAME),
                "the manifest is missing",
            )
        })?;
        Recovery::open(directory, manifest, Options::default())
    }

    /// Returns whether a record was ever appended to the log.
    pub fn has_segments(&self) -> Result<bool> {
        Self::has_segments_at(&self.locked.path)
    }

    /// Like [`Self::has_segments`] for the log at `path`. It takes no lock.
    pub fn has_segments_at(path: &Path) -> Result<bool> {
        Ok(!list_segments(path)?.is_empty())
    }

    /// Returns whether the log at `path` has segments of format version 1, that of releases 0.1.0 and 0.2.0, and
    /// of no other. It takes no lock.
    pub fn has_only_first_format(path: &Path) -> Result<bool> {
        let mut versions = BTreeSet::new();
        for (_, path) in list_segments(path)? {
            versions.extend(read_claimed_version(&path)?);
        }
        Ok(versions == BTreeSet::from([1]))
    }

    /// Replaces the log with an empty one, whose first record gets the offset `start_offset`.
    pub fn create_log(&self, start_offset: u64) -> Result<Writer> {
        self.verify_unused()?;
        for (_, path) in self.locked.list_segments()? {
            delete_segment(&path)?;
        }
        let mut manifest = Manifest::new(self.identity.clone());
        (
            manifest.start.segment_offset,
            manifest.start.retained_offset,
        ) = (start_offset, start_offset);
        manifest.store(&self.locked)?;
        self.recover(Options::default())?.finish()
    }
}
