//! Names and hashes the inputs of a build.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_128;

/// The name of one input of a build, and a hash of its value.
pub type BuildInput = (String, u128);

/// Describes a file with `contents`, whose `path` is relative to `package`.
pub fn describe_file(package: &str, path: &Path, contents: &[u8]) -> BuildInput {
    (
        format!("file {} of {package}", path.display()),
        xxh3_128(contents),
    )
}

/// Describes the value of `env!(name)` in `package`.
pub fn describe_variable(package: &str, name: &str, value: Option<&str>) -> BuildInput {
    describe_text(
        format!("variable {name} of {package}"),
        &value.map_or(String::new(), |value| format!("={value}")),
    )
}

/// Describes the enabled `features` of `package`.
pub fn describe_features(package: &str, features: impl IntoIterator<Item = String>) -> BuildInput {
    let features = Vec::from_iter(BTreeSet::from_iter(features));
    describe_text(format!("features of {package}"), &features.join(","))
}

/// Describes a `package` from a registry or a git repository, whose `source` ends with the commit.
pub fn describe_version(package: &str, version: &str, source: &str) -> BuildInput {
    let commit = source.split('#').nth(1).unwrap_or_default();
    describe_text(
        format!("version of {package}"),
        &format!("{version} {commit}"),
    )
}

/// Describes the input `name`, whose value is `text`.
pub fn describe_text(name: String, text: &str) -> BuildInput {
    (name, xxh3_128(text.as_bytes()))
}

/// Returns `path` relative to `directory`. Both are canonical.
pub fn compute_relative_path(path: &Path, directory: &Path) -> PathBuf {
    let mut prefix = PathBuf::new();
    for ancestor in directory.ancestors() {
        match path.strip_prefix(ancestor) {
            Ok(suffix) => return prefix.join(suffix),
            Err(_) => prefix.push(".."),
        }
    }
    path.to_owned()
}
