//! Copies of directories that may change meanwhile.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::Xxh3Default;

use crate::files::{create_private_directory, sync_path};

/// A write in progress has already set its file's time. A file that is this close to the newest one
/// of its directory is therefore copied again, even if its time stays the same.
const RECENT_SECONDS: i64 = 5;

pub type Checksums = BTreeMap<PathBuf, String>;

#[derive(Clone, Copy, PartialEq, Eq)]
struct FileVersion {
    inode: u64,
    length: u64,
    change_seconds: i64,
    change_nanoseconds: i64,
}

impl From<Metadata> for FileVersion {
    fn from(metadata: Metadata) -> Self {
        Self {
            inode: metadata.ino(),
            length: metadata.len(),
            change_seconds: metadata.ctime(),
            change_nanoseconds: metadata.ctime_nsec(),
        }
    }
}

/// A copy of the files of one directory, without its subdirectories.
pub struct DirectoryCopy {
    source: PathBuf,
    destination: PathBuf,
    /// The files of `source` at the start of the last update.
    copied: BTreeMap<PathBuf, FileVersion>,
}

/// Returns `None` for a file that a running node has deleted.
fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn list_files(directory: &Path) -> io::Result<BTreeMap<PathBuf, FileVersion>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let metadata = allow_missing(fs::metadata(entry.path()))?.filter(Metadata::is_file);
        files.extend(metadata.map(|metadata| (entry.file_name().into(), metadata.into())));
    }
    Ok(files)
}

fn compute_checksum(path: &Path) -> io::Result<String> {
    let mut reader = BufReader::with_capacity(256 << 10, File::open(path)?);
    let mut hasher = Xxh3Default::new();
    while !reader.fill_buf()?.is_empty() {
        hasher.update(reader.buffer());
        reader.consume(reader.buffer().len());
    }
    Ok(format!("{:016x}", hasher.digest()))
}

impl DirectoryCopy {
    /// Copies `source` once, unless it does not exist.
    pub fn create(source: PathBuf, destination: PathBuf) -> Result<Option<Self>> {
        if !source.try_exists()? {
            return Ok(None);
        }
        create_private_directory(&destination)?;
        let mut copy = Self {
            source,
            destination,
            copied: BTreeMap::new(),
        };
        copy.update_files()?;
        Ok(Some(copy))
    }

    /// Copies what has changed. The result is exact if the source does not change during the call.
    pub fn update_files(&mut self) -> Result<()> {
        self.copy_changes().with_context(|| {
            format!(
                "cannot copy {} to {}",
                self.source.display(),
                self.destination.display()
            )
        })
    }

    fn copy_changes(&mut self) -> io::Result<()> {
        let files = list_files(&self.source)?;
        let newest_seconds = self
            .copied
            .values()
            .map(|version| version.change_seconds)
            .max();
        let is_current = |name: &PathBuf| {
            files.get(name).is_some_and(|version| {
                self.copied.get(name) == Some(version)
                    && Some(version.change_seconds + RECENT_SECONDS) < newest_seconds
            })
        };
        for name in list_files(&self.destination)?
            .keys()
            .filter(|name| !is_current(name))
        {
            fs::remove_file(self.destination.join(name))?;
        }
        for name in files.keys().filter(|name| !is_current(name)) {
            allow_missing(fs::copy(
                self.source.join(name),
                self.destination.join(name),
            ))?;
        }
        self.copied = files;
        Ok(())
    }

    /// Fails if the source has changed since the start of the last update.
    pub fn verify_unchanged(&self) -> Result<()> {
        ensure!(
            list_files(&self.source)? == self.copied,
            "{} has changed during the pause, so the backup is incomplete; delete it, and repeat the command",
            self.source.display()
        );
        Ok(())
    }

    /// Returns the XXH3 hash of each file of the copy, by its name joined to `prefix`.
    pub fn compute_checksums(&self, prefix: &Path) -> Result<Checksums> {
        let mut checksums = Checksums::new();
        for name in list_files(&self.destination)?.keys() {
            let path = self.destination.join(name);
            let checksum = compute_checksum(&path)
                .with_context(|| format!("cannot read {}", path.display()))?;
            checksums.insert(prefix.join(name), checksum);
        }
        Ok(checksums)
    }

    /// Gives each file of the copy the permissions `mode`.
    pub fn set_modes(&self, mode: u32) -> Result<()> {
        for name in list_files(&self.destination)?.keys() {
            let path = self.destination.join(name);
            fs::set_permissions(&path, fs::Permissions::from_mode(mode))
                .with_context(|| format!("cannot set the mode of {}", path.display()))?;
        }
        Ok(())
    }

    /// Makes the copied files of the source durable. A read-only or failing disk must not prevent its backup.
    pub fn sync_source(&self) {
        for name in self.copied.keys() {
            _ = sync_path(&self.source.join(name));
        }
    }

    /// Makes the copy and its directory entry durable.
    pub fn sync_files(&self) -> Result<()> {
        for name in list_files(&self.destination)?.keys() {
            sync_path(&self.destination.join(name))?;
        }
        sync_path(&self.destination)?;
        sync_path(&self.destination.join(".."))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn update_follows_overwritten_renamed_and_deleted_files() {
        let root = tempfile::tempdir().unwrap();
        let (source, destination) = (root.path().join("source"), root.path().join("copy"));
        fs::create_dir(&source).unwrap();
        for name in ["a", "b", "c"] {
            fs::write(source.join(name), name).unwrap();
        }
        let mut copy = DirectoryCopy::create(source.clone(), destination.clone())
            .unwrap()
            .unwrap();
        fs::write(source.join("a"), "x").unwrap();
        fs::rename(source.join("b"), source.join("d")).unwrap();
        fs::remove_file(source.join("c")).unwrap();
        assert!(copy.verify_unchanged().is_err());
        copy.update_files().unwrap();
        copy.verify_unchanged().unwrap();
        let read_text = |name| fs::read_to_string(destination.join(name)).ok();
        assert_eq!(
            ["a", "b", "c", "d"].map(read_text),
            [Some("x".into()), None, None, Some("b".into())]
        );
    }
}
