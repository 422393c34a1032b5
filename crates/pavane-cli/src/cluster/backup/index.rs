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
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::files::{create_private_directory, read_bytes, save_file};

/// Version 1 holds copies of the node directories of one machine.
pub const FORMAT_VERSION: u32 = 2;
/// Written last, so that an interrupted backup has none.
pub const INDEX_NAME: &str = "backup.json";
pub const DATA_DIRECTORY_NAME: &str = "data";

/// It holds the manifest, so that a backup cannot be started without a restore.
#[derive(Serialize, Deserialize)]
pub struct BackupIndex {
    /// The XXH3 hash of the file with this string empty. `save` sets it, and version 1 has none.
    #[serde(default)]
    pub index_checksum: String,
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
        let bytes = read_bytes(&path)?;
        let index: Self = serde_json::from_slice(&bytes)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&index.version),
            "{} has version {}; expected at most {FORMAT_VERSION}",
            path.display(),
            index.version
        );
        let text = String::from_utf8_lossy(&bytes).replacen(&index.index_checksum, "", 1);
        ensure!(
            (index.version == 1 && index.index_checksum.is_empty())
                || index.index_checksum == format!("{:016x}", xxh3_64(text.as_bytes())),
            "{} fails its checksum",
            path.display()
        );
        Ok(index)
    }

    pub fn save(&mut self, root: &Path) -> Result<()> {
        self.index_checksum.clear();
        self.index_checksum = format!("{:016x}", xxh3_64(&serde_json::to_vec_pretty(self)?));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_with_any_flipped_bit_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let (root, path) = (directory.path(), directory.path().join(INDEX_NAME));
        let mut index = BackupIndex {
            index_checksum: String::new(),
            version: FORMAT_VERSION,
            time_ms: 7,
            manifest: serde_json::json!({ "group": "shard-0" }),
            checksums: [("data/shard-0.entries".into(), "0a".into())].into(),
            node_names: vec!["shard-0-0".into()],
        };
        index.save(root).unwrap();
        BackupIndex::load(root).unwrap();
        let text = std::fs::read_to_string(&path).unwrap();
        let flip_bit = |bit: usize| {
            let mut bytes = text.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        };
        let downgraded = text.replace("\"version\": 2", "\"version\": 1");
        for bytes in (0..8 * text.len()).map(flip_bit).chain([downgraded.into()]) {
            std::fs::write(&path, &bytes).unwrap();
            assert!(
                BackupIndex::load(root).is_err(),
                "{}",
                String::from_utf8_lossy(&bytes)
            );
        }
    }
}
