//! The data directory: its lock, its owner, and setting corrupt files aside.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::error::IoContext;
use crate::manifest::{COPY_NAME, MANIFEST_NAME, Manifest};
use crate::metadata::get_metadata_path;
use crate::segment::parse_segment_sequence;
use crate::{Error, Identity, Options, Recovery, Result};

/// Stored data is accessible to its owner only.
pub(crate) const FILE_MODE: u32 = 0o600;
const DIRECTORY_MODE: u32 = 0o700;

/// Holds the lock, which is on the directory itself so that no file can go stale or be copied.
pub(crate) struct LockedDirectory {
    pub path: PathBuf,
    pub handle: File,
}

impl LockedDirectory {
    pub fn sync_entries(&self) -> Result<()> {
        self.handle.sync_all().add_context("sync", &self.path)
    }

    pub fn list_segments(&self) -> Result<Vec<(u64, PathBuf)>> {
        list_segments(&self.path)
    }
}

/// Returns the sequence number and path of every segment file in `directory`, in no particular order.
pub(crate) fn list_segments(directory: &Path) -> Result<Vec<(u64, PathBuf)>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(directory).add_context("list", directory)? {
        let path = entry.add_context("list", directory)?.path();
        segments.extend(parse_segment_sequence(&path).map(|sequence| (sequence, path)));
    }
    Ok(segments)
}

/// An exclusively locked data directory.
///
/// The lock lasts until this value and the [`Recovery`] or [`Writer`](crate::Writer) made from it
/// are dropped, or the process exits.
pub struct Directory {
    pub(crate) locked: Arc<LockedDirectory>,
    pub(crate) identity: Identity,
}

impl Directory {
    /// Locks the directory at `path` for the node `identity`, and creates it if it is missing.
    /// Completes an interrupted [`Self::set_aside_files`] or one of its variants.
    pub fn lock(path: &Path, identity: Identity) -> Result<Self> {
        let path = std::path::absolute(path).add_context("resolve", path)?;
        create_directory(&path)?;
        let handle = File::open(&path).add_context("open", &path)?;
        match handle.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(Error::Locked { path }),
            result => result.map_err(io::Error::from).add_context("lock", &path)?,
        }
        restrict_access(&path);
        let directory = Self {
            locked: Arc::new(LockedDirectory { path, handle }),
            identity,
        };
        directory.complete_interrupted_moves()?;
        Ok(directory)
    }

    /// Verifies the owner of the directory and starts reading its records.
    pub fn recover(&self, options: Options) -> Result<Recovery> {
        self.verify_unused()?;
        let stored_manifest = match options.copies_metadata {
            true => Manifest::load_or_restore(&self.locked)?,
            false => Manifest::load(&self.locked)?,
        };
        let mut manifest = match stored_manifest {
            Some(manifest) => manifest,
            None if self.locked.list_segments()?.is_empty() => {
                let manifest = Manifest::new(self.identity.clone());
                manifest.store(&self.locked)?;
                manifest
            }
            None => {
                let path = self.locked.path.join(MANIFEST_NAME);
                return Err(Error::new_corruption(&path, "the manifest is missing"));
            }
        };
        if manifest.identity != self.identity {
            return Err(Error::WrongIdentity {
                path: self.locked.path.clone(),
                stored: manifest.identity,
                expected: self.identity.clone(),
            });
        }
        if options.copies_metadata {
            manifest.enable_copy(&self.locked)?;
        }
        Recovery::open(self.locked.clone(), manifest, options)
    }

    /// Returns the end offset of the log at `path`, or `None` if it is missing or corrupt. It takes no lock, and
    /// changes no file.
    pub fn find_end_offset(path: &Path) -> Result<Option<u64>> {
        let handle = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.add_context("open", path)?,
        };
        let path = path.to_owned();
        let directory = Arc::new(LockedDirectory { path, handle });
        let options = Options {
            copies_metadata: true,
            ..Options::default()
        };
        let read_end_offset =
            |manifest| Recovery::open(directory.clone(), manifest, options)?.read_end_offset();
        match Manifest::load(&directory).and_then(|stored| stored.map(read_end_offset).transpose())
        {
            Err(error) if error.is_corruption() => Ok(None),
            result => result,
        }
    }

    /// Moves the log's files to a new subdirectory `corrupt-N` and returns its path. The next
    /// recovery finds an empty log, so call this only if peers hold the data.
    ///
    /// The failed [`Recovery`] must be dropped first.
    pub fn set_aside_files(&self) -> Result<PathBuf> {
        self.move_files("corrupt")
    }

    /// Like [`Self::set_aside_files`] for an intact log, with the subdirectory `outdated-N`.
    pub fn set_aside_outdated_files(&self) -> Result<PathBuf> {
        self.move_files("outdated")
    }

    /// Like [`Self::set_aside_files`] for a log of another history, with the subdirectory `diverged-N`.
    pub fn set_aside_diverged_files(&self) -> Result<PathBuf> {
        self.move_files("diverged")
    }

    /// Lists the results of [`Self::set_aside_files`] in the directory at `path`, by number. It takes no lock.
    pub fn list_corrupt_directories(path: &Path) -> Result<Vec<PathBuf>> {
        Self::list_subdirectories(path, "corrupt-")
    }

    /// Like [`Self::list_corrupt_directories`] for [`Self::set_aside_diverged_files`].
    pub fn list_diverged_directories(path: &Path) -> Result<Vec<PathBuf>> {
        Self::list_subdirectories(path, "diverged-")
    }

    fn list_subdirectories(path: &Path, prefix: &str) -> Result<Vec<PathBuf>> {
        let mut paths = std::collections::BTreeMap::new();
        for entry in fs::read_dir(path).add_context("list", path)? {
            let entry = entry.add_context("list", path)?;
            let number = (entry.file_name().to_str())
                .and_then(|name| name.strip_prefix(prefix)?.parse::<u64>().ok());
            paths.extend(number.map(|number| (number, entry.path())));
        }
        Ok(paths.into_values().collect())
    }

    /// Returns the directory that collects the files of a move to `prefix-N`.
    fn get_staging_path(&self, prefix: &str) -> PathBuf {
        self.locked.path.join(format!("{prefix}.partial"))
    }

    /// A move begins with the rename of its first file. A recovery would take the other files for a corrupt log.
    fn complete_interrupted_moves(&self) -> Result<()> {
        for prefix in ["corrupt", "outdated", "diverged"] {
            let path = self.get_staging_path(prefix);
            let mut entries = match fs::read_dir(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result.add_context("list", &path)?,
            };
            match entries.next().transpose().add_context("list", &path)? {
                Some(_) => _ = self.move_files(prefix)?,
                None => fs::remove_dir(&path).add_context("remove", &path)?,
            }
        }
        Ok(())
    }

    fn move_files(&self, prefix: &str) -> Result<PathBuf> {
        self.verify_unused()?;
        let mut number = 1;
        let destination = loop {
            let path = self.locked.path.join(format!("{prefix}-{number}"));
            if !path.try_exists().add_context("inspect", &path)? {
                break path;
            }
            number += 1;
        };
        let staging_path = self.get_staging_path(prefix);
        create_directory(&staging_path)?;
        let mut paths =
            Vec::from([MANIFEST_NAME, COPY_NAME].map(|name| self.locked.path.join(name)));
        paths.extend(
            self.locked
                .list_segments()?
                .into_iter()
                .flat_map(|(_, path)| [get_metadata_path(&path), path]),
        );
        for path in &paths {
            if !path.try_exists().add_context("inspect", path)? {
                continue;
            }
            let name = path.file_name().expect("a directory entry has a name");
            fs::rename(path, staging_path.join(name)).add_context("rename", path)?;
        }
        sync_directory(&staging_path)?;
        self.locked.sync_entries()?;
        fs::rename(&staging_path, &destination).add_context("rename", &staging_path)?;
        self.locked.sync_entries()?;
        Ok(destination)
    }

    pub(crate) fn verify_unused(&self) -> Result<()> {
        if Arc::strong_count(&self.locked) > 1 {
            return Err(Error::Locked {
                path: self.locked.path.clone(),
            });
        }
        Ok(())
    }
}

/// Removes the group's and others' access to `directory` and its entries, which an earlier release or
/// a copy may have granted. A file of another owner, such as a mount point, keeps its mode.
fn restrict_access(directory: &Path) {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let paths = entries
        .map(|entry| entry.path())
        .filter(|path| !path.is_symlink());
    for path in paths.chain([directory.to_owned()]) {
        let mode = fs::metadata(&path).map_or(0, |metadata| metadata.permissions().mode());
        if mode & 0o077 != 0 {
            _ = fs::set_permissions(&path, Permissions::from_mode(mode & DIRECTORY_MODE));
        }
    }
}

fn sync_directory(path: &Path) -> Result<()> {
    File::open(path)
        .and_then(|handle| handle.sync_all())
        .add_context("sync", path)
}

/// Creates `path` and its missing ancestors, and syncs their entries.
fn create_directory(path: &Path) -> Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_directory(parent)?;
    DirBuilder::new()
        .recursive(true)
        .mode(DIRECTORY_MODE)
        .create(path)
        .add_context("create", path)?;
    sync_directory(parent)
}
