//! Makes rustc report the files that a procedural macro reads by itself.
//!
//! Stable Rust gives a macro no way to declare them. A preloaded library adds them to the dependency info,
//! from which Cargo, the test for stale libraries and the build id all take the inputs of a crate.

use std::ffi::OsString;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::xxh3_64;

use crate::files::{lock_directory, update_file};
use crate::workspace::ProtocolPackage;

const LIBRARY_SOURCE: &str = include_str!("../../preload/macro_inputs.rs");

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
