//! The files of a backup.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pavane_runtime::backup::Source;
use pavane_runtime::config::{ClusterDirectory, NodeEntry};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::files::{create_private_directory, read_bytes, save_file};

/// Version 1 holds copies of the node directories of one machine.
pub const FORMAT_VERSION: u32 = 2;
/// Written last, so that an interrupted backup has none.
const INDEX_NAME: &str = "backup.json";
pub const DATA_DIRECTORY_NAME: &str = "data";

/// It holds the manifest, so that a backup cannot be started without a restore.
#[derive(Serialize, Deserialize)]
pub struct BackupIndex {
    pub version: u32,
    pub time_ms: u64,
    pub manifest: serde_json::Value,
    /// The XXH3 hash of each file. A backup of release 0.3.0 has none.
    #[serde(default)]
    pub checksums: BTreeMap<PathBuf, String>,
    /// The nodes of which the backup has all data.
    pub node_names: Vec<String>,
}

impl BackupIndex {
    pub fn load(root: &Path) -> Result<Self> {
        let path = root.join(INDEX_NAME);
        ensure!(
            path.exists(),
            "{} is not a complete backup: it has no {INDEX_NAME}",
            root.display()
        );
        let index: Self = serde_json::from_slice(&read_bytes(&path)?)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&index.version),
            "{} has version {}; expected at most {FORMAT_VERSION}",
            path.display(),
            index.version
        );
        Ok(index)
    }

    pub fn save(&self, root: &Path) -> Result<()> {
        save_file(
            &root.join(INDEX_NAME),
            &serde_json::to_vec_pretty(self)?,
            0o600,
        )
    }

    pub fn verify_checksums(&self, root: &Path) -> Result<()> {
        for (path, expected) in &self.checksums {
            let is_inside = (path.components()).all(|part| matches!(part, Component::Normal(_)));
            ensure!(
                is_inside
                    && compute_checksum(&root.join(path)).is_ok_and(|actual| actual == *expected),
                "nothing was restored: {} is missing or fails its checksum",
                root.join(path).display()
            );
        }
        Ok(())
    }
}

/// Returns the relative path of the file with the `source` of `node`.
pub fn get_data_path(node: &NodeEntry, source: Source) -> PathBuf {
    Path::new(DATA_DIRECTORY_NAME).join(match source {
        Source::Entries => format!("{}.entries", node.get_group_name()),
        Source::Records => format!("{}.records", node.name),
    })
}

pub fn compute_checksum(path: &Path) -> io::Result<String> {
    let mut reader = BufReader::with_capacity(256 << 10, File::open(path)?);
    let mut hasher = Xxh3Default::new();
    while !reader.fill_buf()?.is_empty() {
        hasher.update(reader.buffer());
        reader.consume(reader.buffer().len());
    }
    Ok(format!("{:016x}", hasher.digest()))
}

/// Creates or empties the file at `path`, which only its owner can read.
pub fn create_private_file(path: &Path) -> Result<File> {
    create_private_directory(path.parent().context("the path has no parent")?)?;
    let mut options = File::options();
    (options
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(path))
    .with_context(|| format!("cannot create {}", path.display()))
}

/// Fails if `directory` is a backup. A node that started in it would invalidate its checksums.
pub fn verify_not_backup(directory: &ClusterDirectory) -> Result<()> {
    let root = directory.get_root();
    ensure!(
        !root.join(INDEX_NAME).exists() || directory.get_manifest_path().exists(),
        "{0} is a backup, not a data directory; run `pavane cluster restore {0} --data-dir DIR` with another directory",
        root.display()
    );
    Ok(())
}
