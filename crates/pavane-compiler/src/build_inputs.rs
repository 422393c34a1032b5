//! Names the inputs of a build, and records those that a macro can observe.
//!
//! `pavane build` derives a build's id from the inputs that Cargo and rustc report. A program that embeds a
//! node is built without it, and takes the id of the installed build if the recorded inputs agree with those.
//! The record may have more than the build reads, since only the reported inputs are compared.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{env, fs};
use toml::Value;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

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

/// Parses the file `name` in `directory` and in each one above it. Cargo reports a malformed one.
fn list_enclosing_files<'a>(
    directory: &'a Path,
    name: &'a str,
) -> impl Iterator<Item = (&'a Path, Value)> {
    directory.ancestors().filter_map(move |directory| {
        let text = fs::read_to_string(directory.join(name)).ok()?;
        Some((directory, toml::from_str(&text).ok()?))
    })
}

/// Returns the directory of the dependency `name` of the package in `directory`, if it has a path.
fn find_path_dependency(directory: &Path, name: &str, entry: &Value) -> Option<PathBuf> {
    let resolve_path = |directory: &Path, entry: &Value| {
        directory
            .join(entry.get("path")?.as_str()?)
            .canonicalize()
            .ok()
    };
    if entry.get("workspace").is_none() {
        return resolve_path(directory, entry);
    }
    list_enclosing_files(directory, "Cargo.toml").find_map(|(root, manifest)| {
        resolve_path(
            root,
            manifest.get("workspace")?.get("dependencies")?.get(name)?,
        )
    })
}

/// Lists the string literals in `text` that are the first argument of a macro whose name ends with `suffix`.
fn list_literal_arguments<'a>(text: &'a str, suffix: &'a str) -> impl Iterator<Item = &'a str> {
    text.split(suffix).skip(1).filter_map(|rest| {
        let literal = rest.strip_prefix("!(")?.trim_start().strip_prefix('"')?;
        Some(literal.split_once('"')?.0)
    })
}

#[derive(Default)]
struct Recorder {
    inputs: BTreeSet<BuildInput>,
    /// Each with the name of its package.
    visited_paths: BTreeSet<(String, PathBuf)>,
}

/// A package in a local directory.
struct Package<'a> {
    name: &'a str,
    directory: &'a Path,
    /// Whether rustc compiles it with the variables of this process, apart from those of Cargo.
    shares_environment: bool,
}

impl Recorder {
    /// Adds the package in `directory`, and its path dependencies other than Pavane.
    fn add_package(&mut self, directory: &Path, is_root: bool) -> Option<()> {
        let (_, manifest) = list_enclosing_files(directory, "Cargo.toml").next()?;
        let name = manifest.get("package")?.get("name")?.as_str()?;
        if !self
            .visited_paths
            .insert((name.to_owned(), directory.join("Cargo.toml")))
        {
            return None;
        }
        let package = Package {
            name,
            directory,
            shares_environment: is_root || !directory.join("build.rs").exists(),
        };
        self.add_path(&package, &directory.join("src"));
        if let Some(path) = manifest
            .get("lib")
            .and_then(|lib| lib.get("path")?.as_str())
        {
            // The package's own directory may also hold a target or data directory.
            let root = directory.join(path);
            self.add_path(
                &package,
                root.parent()
                    .filter(|&parent| parent != directory)
                    .unwrap_or(&root),
            );
        }
        let arguments = || env::args_os().filter_map(|argument| argument.into_string().ok());
        if is_root && arguments().any(|argument| argument == "--crate-name") {
            let parse_feature = |argument: String| {
                Some(
                    argument
                        .strip_prefix("feature=\"")?
                        .strip_suffix('"')?
                        .to_owned(),
                )
            };
            self.inputs.insert(describe_features(
                name,
                arguments().filter_map(parse_feature),
            ));
        }
        let targets = manifest.get("target").and_then(Value::as_table);
        let tables = (targets.into_iter().flat_map(|targets| targets.values()))
            .chain([&manifest])
            .filter_map(|section| section.get("dependencies")?.as_table());
        for (name, entry) in tables.flatten().filter(|(name, _)| *name != "pavane") {
            if let Some(directory) = find_path_dependency(directory, name, entry) {
                self.add_package(&directory, false);
            }
        }
        Some(())
    }

    /// Adds the file or directory at `path`, with the files and variables that its code names.
    fn add_path(&mut self, package: &Package, path: &Path) -> Option<()> {
        let path = path.canonicalize().ok()?;
        if !self
            .visited_paths
            .insert((package.name.to_owned(), path.clone()))
        {
            return None;
        }
        if !path.is_file() {
            for entry in fs::read_dir(&path).ok()?.flatten() {
                self.add_path(package, &entry.path());
            }
            return Some(());
        }
        let contents = fs::read(&path).ok()?;
        let relative_path = compute_relative_path(&path, package.directory);
        self.inputs
            .insert(describe_file(package.name, &relative_path, &contents));
        let text = str::from_utf8(&contents).ok()?;
        for name in ["include", "include_bytes", "include_str"] {
            for included in list_literal_arguments(text, name).map(|name| path.with_file_name(name))
            {
                if included.is_file() {
                    self.add_path(package, &included);
                }
            }
        }
        for name in list_literal_arguments(text, "env") {
            if package.shares_environment && !name.starts_with("CARGO") {
                let value = env::var(name).ok();
                self.inputs
                    .insert(describe_variable(package.name, name, value.as_deref()));
            }
        }
        Some(())
    }

    fn add_locked_versions(&mut self, directory: &Path) -> Option<()> {
        let (_, lock) = list_enclosing_files(directory, "Cargo.lock").next()?;
        self.inputs
            .extend(lock.get("package")?.as_array()?.iter().filter_map(|entry| {
                let get_text = |key| entry.get(key)?.as_str();
                Some(describe_version(
                    get_text("name")?,
                    get_text("version")?,
                    get_text("source")?,
                ))
            }));
        Some(())
    }
}

/// Lists the inputs that a macro observes while rustc compiles the package in the canonical `directory`.
pub fn record_inputs(directory: &Path) -> BTreeSet<BuildInput> {
    let mut recorder = Recorder::default();
    recorder.add_package(directory, true);
    recorder.add_locked_versions(directory);
    recorder.inputs
}

/// Returns `System::input_hashes` for the crate that rustc compiles.
pub(crate) fn get_input_hashes() -> &'static [u8] {
    static HASHES: OnceLock<Vec<u8>> = OnceLock::new();

    HASHES.get_or_init(|| {
        let directory =
            env::var_os("CARGO_MANIFEST_DIR").and_then(|path| fs::canonicalize(path).ok());
        let inputs = directory
            .iter()
            .flat_map(|directory| record_inputs(directory));
        let hashes = inputs.flat_map(|(name, hash)| [xxh3_64(name.as_bytes()), hash as u64]);
        hashes.flat_map(u64::to_le_bytes).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_workspace() -> BTreeSet<BuildInput> {
        let temporary = tempfile::tempdir().unwrap();
        let root = temporary.path().canonicalize().unwrap();
        for (path, text) in [
            ("Cargo.toml", "workspace.dependencies.codes.path = 'codes'"),
            (
                "Cargo.lock",
                "package = [{ name = 'hash', version = '1.0.0', source = 'git+url#abc' }]",
            ),
            (
                "store/Cargo.toml",
                "package.name = 'store'\ndependencies.codes.workspace = true",
            ),
            ("codes/Cargo.toml", "package.name = 'codes'"),
            (
                "codes/src/nested/mod.rs",
                r#"include_str!("../../../table"); option_env!("UNSET_MODE");"#,
            ),
            ("table", "1"),
        ] {
            fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
            fs::write(root.join(path), text).unwrap();
        }
        record_inputs(&root.join("store"))
    }

    #[test]
    fn record_has_path_dependencies_included_files_variables_and_versions() {
        let expected = BTreeSet::from([
            describe_file("codes", Path::new("../table"), b"1"),
            describe_variable("codes", "UNSET_MODE", None),
            describe_version("hash", "1.0.0", "git+mirror#abc"),
        ]);
        assert!(record_workspace().is_superset(&expected));
    }

    /// An open bug. An embedded node takes the installed id although its host enables another feature.
    #[test]
    #[should_panic(expected = "the features are not compared")]
    fn embedded_node_compares_the_features_of_a_dependency() {
        let is_recorded = (record_workspace().iter()).any(|input| input.0 == "features of codes");
        assert!(is_recorded, "the features are not compared");
    }
}
