//! File operations whose errors name the file.

use std::fs::{self, File, TryLockError};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;

/// Reads a text file, without its byte order mark and with LF line endings, as rustc does.
pub fn read_text(path: &Path) -> Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').replace("\r\n", "\n"))
}

/// Returns the line, from 1, of the byte at `offset`.
pub fn get_line_number(text: &str, offset: usize) -> usize {
    1 + text
        .bytes()
        .take(offset)
        .filter(|&byte| byte == b'\n')
        .count()
}

/// Parses the TOML `text` of the file at `path`.
pub fn parse_toml<T: DeserializeOwned>(text: &str, path: &Path) -> Result<T> {
    toml::from_str(text).map_err(|error| {
        let line = get_line_number(text, error.span().unwrap_or_default().start);
        anyhow!("{}:{line}: {}", path.display(), error.message())
    })
}

pub fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

/// Durably creates `path` and its missing ancestors, accessible to their owner only.
pub fn create_private_directory(path: &Path) -> Result<()> {
    use std::os::unix::fs::DirBuilderExt;

    let create_message = || format!("cannot create {}", path.display());
    let absolute_path = std::path::absolute(path).with_context(create_message)?;
    let missing_paths = Vec::from_iter(absolute_path.ancestors().take_while(|path| !path.exists()));
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .with_context(create_message)?;
    (missing_paths.iter()).try_for_each(|path| sync_path(&path.join("..")))
}

pub fn sync_path(path: &Path) -> Result<()> {
    File::open(path)
        .and_then(|file| file.sync_all())
        .with_context(|| format!("cannot sync {}", path.display()))
}

/// Replaces a file, durably. A power loss meanwhile leaves the old or the new contents. Missing directories
/// are accessible to their owner only.
pub fn save_file(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    create_private_directory(path.parent().context("the path has no parent")?)?;
    write_file(path, contents, mode, File::sync_all)?;
    sync_path(&path.with_file_name("."))
}

/// Writes a file only if its contents differ, since cargo rebuilds by modification time. Returns
/// whether they did.
pub fn update_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<bool> {
    update_file_with_mode(path, contents.as_ref(), 0o644)
}

/// Like [`update_file`]. A process that runs the old executable keeps it.
pub fn update_executable(path: &Path, contents: impl AsRef<[u8]>) -> Result<bool> {
    update_file_with_mode(path, contents.as_ref(), 0o755)
}

/// Copies an executable unless `destination` is identical. Returns whether it was not.
pub fn copy_executable(source: &Path, destination: &Path) -> Result<bool> {
    update_executable(destination, read_bytes(source)?)
}

pub fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

fn update_file_with_mode(path: &Path, contents: &[u8], mode: u32) -> Result<bool> {
    if fs::read(path).is_ok_and(|stored| stored == contents) {
        return Ok(false);
    }
    write_file(path, contents, mode, |_| Ok(())).map(|()| true)
}

/// Writes a temporary file, passes it to `finish`, and renames it to `path`.
fn write_file(
    path: &Path,
    contents: &[u8],
    mode: u32,
    finish: fn(&File) -> std::io::Result<()>,
) -> Result<()> {
    use std::io::Write;
    use std::os::unix::fs::PermissionsExt;

    let directory = path.parent().context("the path has no parent")?;
    create_directory(directory)?;
    let replace_file = || -> std::io::Result<()> {
        let permissions = fs::Permissions::from_mode(mode);
        let mut file = tempfile::Builder::new()
            .permissions(permissions)
            .tempfile_in(directory)?;
        file.write_all(contents)?;
        finish(file.as_file())?;
        // Closed before the rename, since a file that is open for writing cannot be executed.
        Ok(file.into_temp_path().persist(path)?)
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Lists the files under `directory`, without hidden entries, build output, cluster data and nested
/// packages.
pub fn list_source_files(directory: &Path) -> Result<Vec<PathBuf>> {
    const SKIPPED_DIRECTORY_MARKERS: [&str; 3] = ["Cargo.toml", "CACHEDIR.TAG", "cluster.json"];

    let mut paths = Vec::new();
    let entries =
        fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))?;
    for entry in entries {
        let entry = entry?;
        let path = entry.path();
        if entry.file_name().as_encoded_bytes().starts_with(b".") {
            continue;
        }
        if path.is_file() {
            paths.push(path);
        } else if path.is_dir()
            && !SKIPPED_DIRECTORY_MARKERS
                .iter()
                .any(|name| path.join(name).exists())
        {
            paths.extend(list_source_files(&path)?);
        }
    }
    Ok(paths)
}

/// Removes `.` and `..` without following symbolic links, as cargo does.
pub fn normalize_path(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for component in path.components() {
        match component {
            Component::CurDir => {}
            Component::ParentDir => drop(normalized.pop()),
            _ => normalized.push(component),
        }
    }
    normalized
}

/// Waits for an exclusive lock on `directory`, which lasts until the result is dropped.
pub fn lock_directory(directory: &Path) -> Result<File> {
    create_directory(directory)?;
    let create_message = || format!("cannot lock {}", directory.display());
    let handle = File::open(directory).with_context(create_message)?;
    if let Err(error) = handle.try_lock() {
        if matches!(error, TryLockError::WouldBlock) {
            eprintln!(
                "Waiting for another pavane command that uses {}",
                directory.display()
            );
        }
        handle.lock().with_context(create_message)?;
    }
    Ok(handle)
}
