//! Keeps the files of the cluster that a restore replaces.
//!
//! A node's directory may be a mount point or a link to another disk, so it is never renamed itself.

use std::ffi::OsString;
use std::fs;
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use pavane_runtime::backup::IMAGE_NAME;
use pavane_runtime::control::BuildDescription;

use crate::cluster::Cluster;
use crate::cluster::build_directories::BuildDirectories;
use crate::cluster::builds::Build;
use crate::files::{create_private_directory, read_bytes, save_file, sync_path};
use crate::output::print_line;

const REPLACED_PREFIX: &str = "replaced-";

/// Lists the entries of `directory`. A missing one has none, and so has a regular file.
fn list_names(directory: &Path) -> Result<Vec<OsString>> {
    use io::ErrorKind::{NotADirectory, NotFound};

    match fs::read_dir(directory) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(Vec::new()),
        entries => {
            entries.and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect())
        }
    }
    .with_context(|| format!("cannot list {}", directory.display()))
}

/// Moves the files of `directory` to its subdirectory `replaced_name`. Then moves that to `kept_path`, or
/// links it there if it is on another file system.
fn move_files(directory: &Path, replaced_name: &str, kept_path: &Path) -> Result<()> {
    let (mut names, replaced_path) = (list_names(directory)?, directory.join(replaced_name));
    names.retain(|name| {
        !(name == IMAGE_NAME
            || name == "lost+found"
            || name.to_string_lossy().starts_with(REPLACED_PREFIX))
    });
    if names.is_empty() {
        return Ok(());
    }
    create_private_directory(&replaced_path)?;
    for name in &names {
        fs::rename(directory.join(name), replaced_path.join(name))?;
    }
    sync_path(&replaced_path)?;
    let parent = kept_path
        .parent()
        .expect("the path is in the data directory");
    create_private_directory(parent)?;
    match fs::rename(&replaced_path, kept_path) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            std::os::unix::fs::symlink(&replaced_path, kept_path)?
        }
        result => result?,
    }
    sync_path(parent)?;
    sync_path(directory)
}

/// Moves the stored data in `root` to `replaced-TIME/`, with a copy of the manifest.
pub fn set_aside_files(root: &Path, time_ms: u64, keeps_certificates: bool) -> Result<()> {
    let replaced_name = format!("{REPLACED_PREFIX}{time_ms}");
    let kept_root = root.join(&replaced_name);
    if root.join("cluster.json").try_exists()? {
        save_file(
            &kept_root.join("cluster.json"),
            &read_bytes(&root.join("cluster.json"))?,
            0o600,
        )?;
    }
    let mut paths = vec!["permits".into()];
    for name in list_names(&root.join("nodes"))? {
        paths.extend((name != "lost+found").then(|| Path::new("nodes").join(name)));
    }
    paths.push("markers".into());
    paths.extend((!keeps_certificates).then(|| "tls".into()));
    for path in paths {
        move_files(&root.join(&path), &replaced_name, &kept_root.join(&path)).with_context(
            || {
                format!(
                    "cannot set aside the files of {}",
                    root.join(&path).display()
                )
            },
        )?;
    }
    // A later `init` gives only a missing directory new certificates. This fails unless it is empty.
    _ = fs::remove_dir(root.join("tls"));
    if kept_root.exists() {
        print_line(format_args!(
            "Moved the previous data to {}",
            kept_root.display()
        ))?;
    }
    Ok(())
}

/// Moves `bin.previous/` to `replaced-TIME/` unless it is of this release, since `rollback` would install it beside
/// data that it cannot read.
pub fn set_aside_earlier_release(cluster: &Cluster, time_ms: u64) -> Result<()> {
    let root = cluster.directory.get_root();
    let path = BuildDirectories::new(root).previous;
    let descriptions = Build::inspect(&path, cluster.list_kinds()).descriptions;
    if !path.try_exists()?
        || descriptions
            .values()
            .all(BuildDescription::has_cluster_versions)
    {
        return Ok(());
    }
    let kept_root = root.join(format!("{REPLACED_PREFIX}{time_ms}"));
    create_private_directory(&kept_root)?;
    fs::rename(&path, kept_root.join("bin"))
        .with_context(|| format!("cannot set aside {}", path.display()))?;
    sync_path(root)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unreadable_directory_is_an_error() {
        let root = tempfile::tempdir().unwrap();
        // A link to itself fails for root too.
        std::os::unix::fs::symlink("nodes", root.path().join("nodes")).unwrap();
        let error = set_aside_files(root.path(), 1, true).unwrap_err();
        assert!(error.to_string().starts_with("cannot list"), "{error}");
    }
}
