//! File operations for which only `NotFound` means that a file is absent. Any other error may hide stored data.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use super::ConfigError;

/// Converts `NotFound` to `None`.
pub(crate) fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the result of `operation` on `path`, or `None` if a file is missing.
pub(super) fn access_file<'a, T>(
    path: &'a Path,
    operation: impl FnOnce(&'a Path) -> io::Result<T>,
) -> Result<Option<T>, ConfigError> {
    allow_missing(operation(path)).map_err(|error| ConfigError::from_io(path, error))
}

pub(super) fn has_file(path: &Path) -> Result<bool, ConfigError> {
    Ok(access_file(path, fs::metadata)?.is_some())
}

/// Lists the entries of `directory`. A missing one has none, and so has a regular file.
pub(super) fn list_paths(directory: &Path) -> Result<Vec<PathBuf>, ConfigError> {
    let list_entries = |directory| match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    };
    Ok(access_file(directory, list_entries)?.unwrap_or_default())
}

pub(super) fn has_entries(directory: &Path) -> Result<bool, ConfigError> {
    Ok(!list_paths(directory)?.is_empty())
}

/// Syncs the file or directory at `path`, unless it is missing.
pub(super) fn sync_path(path: &Path) -> Result<(), ConfigError> {
    access_file(path, |path| File::open(path)?.sync_all()).map(drop)
}

/// Syncs `directory` and its regular files.
pub(super) fn sync_files(directory: &Path) -> Result<(), ConfigError> {
    for path in list_paths(directory)? {
        // The log may delete a segment meanwhile.
        if access_file(&path, fs::metadata)?.is_some_and(|metadata| metadata.is_file()) {
            sync_path(&path)?;
        }
    }
    sync_path(directory)
}

/// Gives `file` the owner of the file at `path`, or else of its directory, if this process runs as root. A command
/// must not take a file away from the user of the nodes.
pub(super) fn inherit_owner(file: &File, path: &Path) -> io::Result<()> {
    if rustix::process::geteuid().is_root() {
        let metadata = fs::metadata(path).or_else(|_| fs::metadata(path.with_file_name(".")))?;
        // A file system without owners, or one that maps root to another user, refuses.
        _ = fchown(file, Some(metadata.uid()), Some(metadata.gid()));
    }
    Ok(())
}
