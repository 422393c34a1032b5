//! Replaces the files in a node's directory, which may be a mount point or a link to another disk.
//!
//! The directory itself is never renamed, so the new files are on the disk of the old ones.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::files::{create_private_directory, sync_path};

/// The subdirectory that holds the new files until they are verified.
pub const STAGING_NAME: &str = "restoring";
/// Begins the name of a directory with the files that a restore has replaced.
pub const REPLACED_PREFIX: &str = "replaced-";

/// The replacement of one directory's files. Dropping it removes the files that are still staged.
pub struct NodeExchange {
    directory: PathBuf,
    /// Whether `directory` is to be removed if it ends up empty.
    is_temporary: bool,
}

fn rename_path(source: &Path, destination: &Path) -> Result<()> {
    fs::rename(source, destination).with_context(|| {
        format!(
            "cannot rename {} to {}",
            source.display(),
            destination.display()
        )
    })
}

/// Moves the entries of `source` that belong to a node. Returns whether it had any.
fn move_entries(source: &Path, destination: &Path) -> Result<bool> {
    let mut names = Vec::new();
    for entry in
        fs::read_dir(source).with_context(|| format!("cannot list {}", source.display()))?
    {
        names.push(entry?.file_name());
    }
    names.retain(|name| {
        let text = name.to_string_lossy();
        !(text == STAGING_NAME || text == "lost+found" || text.starts_with(REPLACED_PREFIX))
    });
    if names.is_empty() {
        return Ok(false);
    }
    create_private_directory(destination)?;
    for name in &names {
        rename_path(&source.join(name), &destination.join(name))?;
    }
    sync_path(destination)?;
    sync_path(source)?;
    Ok(true)
}

impl NodeExchange {
    /// Creates an empty staging directory in `directory`.
    pub fn prepare(directory: PathBuf) -> Result<Self> {
        let exchange = Self {
            is_temporary: !directory.exists(),
            directory,
        };
        // An interrupted restore leaves it behind.
        match fs::remove_dir_all(exchange.get_staging_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.with_context(|| {
                format!("cannot clear {}", exchange.get_staging_path().display())
            })?,
        }
        create_private_directory(&exchange.get_staging_path())?;
        Ok(exchange)
    }

    pub fn get_staging_path(&self) -> PathBuf {
        self.directory.join(STAGING_NAME)
    }

    /// Moves the current files to a subdirectory called `replaced_name`, and the staged ones into their
    /// place. Then moves that subdirectory to `kept_path`, or links it there if it is on another file
    /// system. Returns the subdirectory in that case.
    pub fn exchange_files(
        mut self,
        replaced_name: &str,
        kept_path: &Path,
    ) -> Result<Option<PathBuf>> {
        self.is_temporary = true;
        let replaced_path = self.directory.join(replaced_name);
        let had_files = move_entries(&self.directory, &replaced_path)?;
        move_entries(&self.get_staging_path(), &self.directory)?;
        if !had_files {
            return Ok(None);
        }
        let parent = kept_path
            .parent()
            .expect("the path ends with a node's name");
        create_private_directory(parent)?;
        let result = match fs::rename(&replaced_path, kept_path) {
            Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
                std::os::unix::fs::symlink(&replaced_path, kept_path).map(|()| Some(replaced_path))
            }
            result => result.map(|()| None),
        };
        sync_path(parent)?;
        result.with_context(|| format!("cannot create {}", kept_path.display()))
    }
}

impl Drop for NodeExchange {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(self.get_staging_path());
        if self.is_temporary {
            // It succeeds only for a plain directory without files.
            _ = fs::remove_dir(&self.directory);
        }
    }
}
