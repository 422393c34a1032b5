//! Finds the libraries that Cargo considers fresh although a source has changed.
//!
//! Cargo compares modification times, so it misses a file that `mv`, `cp -p` or `tar` has put in place.
//! The id of the build would then describe other code than it has.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use cargo_metadata::Artifact;
use pavane_runtime::BuildIdentity;

use super::Artifacts;
use super::build_id::DependencyInfo;
use crate::files::{read_bytes, update_file};

/// Returns whether `library` may have been compiled from other contents than `source_paths` have.
/// Otherwise it records their hash beside the library, for the next call.
fn is_stale(library: &Artifact, directory: &Path, source_paths: &[PathBuf]) -> Result<bool> {
    let output = fs::metadata(&library.filenames[0])?;
    let build_time = (output.mtime(), output.mtime_nsec());
    let contents: Vec<_> =
        (source_paths.iter().map(|path| read_bytes(path))).collect::<Result<_>>()?;
    let (prefix, hash) = (
        format!("{build_time:?} "),
        BuildIdentity::compute_id(&contents),
    );
    let record_path = library.filenames[0].with_extension("sources");
    let record = fs::read_to_string(&record_path).unwrap_or_default();
    if let Some(recorded_hash) = record.strip_prefix(&prefix) {
        return Ok(recorded_hash != hash);
    }
    // Another command has compiled it. No tool preserves the change time of a file or directory.
    let mut paths = (source_paths.iter())
        .flat_map(|path| {
            path.ancestors()
                .take_while(|&path| !directory.starts_with(path))
        })
        .filter(|path| path.file_name().is_some());
    let is_changed = |path: &Path| {
        fs::metadata(path).is_ok_and(|source| (source.ctime(), source.ctime_nsec()) > build_time)
    };
    if library.fresh && paths.any(is_changed) {
        return Ok(true);
    }
    update_file(record_path.as_ref(), prefix + &hash)?;
    Ok(false)
}

/// Makes Cargo compile each stale local library of `artifacts` again, and returns whether there was one.
pub(super) fn invalidate_stale_libraries(artifacts: &Artifacts) -> Result<bool> {
    let is_local_library = |unit: &&Artifact| {
        unit.package_id.repr.starts_with("path+")
            && !unit.target.is_custom_build()
            && !unit.target.is_bin()
    };
    let mut has_stale_library = false;
    for library in artifacts.units.iter().filter(is_local_library) {
        let directory = library.manifest_path.as_std_path().with_file_name("");
        let paths = DependencyInfo::load_for_library(library, artifacts)?.paths;
        if is_stale(library, &directory, &paths)? {
            // Deleting the library instead could break a concurrent run of Cargo.
            let root_path = &library.target.src_path;
            (File::open(root_path).and_then(|file| file.set_modified(SystemTime::now()))).with_context(|| {
                format!("Cargo has missed a change of a source, and {root_path} cannot be touched; run `cargo clean`")
            })?;
            has_stale_library = true;
        }
    }
    Ok(has_stale_library)
}
