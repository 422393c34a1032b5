//! Makes rustc report the files, directories and variables that a procedural macro reads by itself.
//!
//! Stable Rust gives a macro no way to declare them. A preloaded library adds them to the dependency info,
//! from which Cargo, the test for stale libraries and the build id all take the inputs of a crate.

use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::xxh3_64;

use crate::files::{lock_directory, update_file};
use crate::workspace::ProtocolPackage;

const LIBRARY_SOURCE: &str = include_str!("../../preload/macro_inputs.rs");

/// A read of a macro that Cargo cannot track.
#[derive(Debug, PartialEq)]
pub(super) struct MacroInput {
    /// `entries`, `status`, or the hash of the contents that the macro has read and then changed, or read from a pipe or socket.
    kind: String,
    pub path: PathBuf,
}

impl MacroInput {
    /// Parses a `line` that the preloaded library has added to the dependency info.
    pub fn parse_line(line: &str) -> Option<Self> {
        let (kind, path) = line.strip_prefix("# macro-input:")?.split_once(':')?;
        Some(Self {
            kind: kind.to_owned(),
            path: path.into(),
        })
    }

    /// Returns whether the change time of the path shows a change of [`Self::read_value`], and little else.
    pub fn has_change_time(&self) -> bool {
        self.kind == "entries" || self.kind == "status" && !self.path.is_dir()
    }

    /// Describes what the macro would read now, or what it has overwritten. An absent path gives `None`.
    pub fn read_value(&self) -> Result<Option<String>> {
        if !matches!(self.kind.as_str(), "entries" | "status") {
            return Ok(Some(format!("contents {}", self.kind)));
        }
        let read_path = || -> std::io::Result<String> {
            let metadata = fs::metadata(&self.path)?;
            if !metadata.is_dir() {
                return Ok(format!("length {}", metadata.len()));
            }
            let mut entries = Vec::new();
            if self.kind == "entries" {
                for entry in fs::read_dir(&self.path)? {
                    let entry = entry?;
                    entries.push((entry.file_name(), entry.file_type()?.is_dir()));
                }
            }
            entries.sort_unstable();
            Ok(format!("{} {entries:?}", self.kind))
        };
        match read_path() {
            Ok(value) => Ok(Some(value)),
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                Ok(None)
            }
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                Ok(Some("denied".to_owned()))
            }
            Err(error) => {
                Err(error).with_context(|| format!("cannot read {}", self.path.display()))
            }
        }
    }
}

/// Puts `value` in front of the list in the variable `name` of `command`.
fn prepend_variable(command: &mut Command, name: &str, mut value: OsString) {
    if let Some(inherited) = std::env::var_os(name).filter(|text| !text.is_empty()) {
        value.extend([":".into(), inherited]);
    }
    command.env(name, value);
}

/// Preloads the library into the processes of the cargo `command`. The first call compiles it.
pub(super) fn record_macro_inputs(command: &mut Command, package: &ProtocolPackage) -> Result<()> {
    let directory = package.target_directory.join("pavane/.preload");
    let name = format!("libpavane_{:016x}.so", xxh3_64(LIBRARY_SOURCE.as_bytes()));
    let path = directory.join(&name);
    if !path.exists() {
        let _lock = lock_directory(&directory)?;
        let (source_path, partial_path) = (directory.join("inputs.rs"), directory.join("partial"));
        update_file(&source_path, LIBRARY_SOURCE)?;
        let status = Command::new(std::env::var_os("RUSTC").unwrap_or_else(|| "rustc".into()))
            .args([
                "--edition=2024",
                "--crate-type=cdylib",
                "-O",
                "-Cpanic=abort",
            ])
            .args(["-Cstrip=symbols", "-o"])
            .args([&partial_path, &source_path])
            // Rustup finds the toolchain from here.
            .current_dir(&package.workspace_root)
            .status()
            .context("cannot run `rustc`")?;
        ensure!(status.success(), "cannot compile {}", source_path.display());
        (fs::File::open(&partial_path).and_then(|file| file.sync_all()))
            .and_then(|()| fs::rename(&partial_path, &path))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    // `LD_PRELOAD` cannot have a path with a space.
    prepend_variable(command, "LD_LIBRARY_PATH", directory.into());
    prepend_variable(command, "LD_PRELOAD", name.into());
    Ok(())
}
