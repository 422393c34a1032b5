//! The crates that hold a protocol's code, and the settings that all their builds share.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};

use super::Harness;
use super::manifest::load_manifest;
use crate::files::read_text;
use crate::legacy_build::METADATA_KEY;
use crate::workspace::{CARGO_MISSING_MESSAGE, create_cargo_command, list_library_sources};

/// The protocol's package and its dependencies, without Pavane and its dependencies. A local package,
/// which is a path dependency, has its directory.
#[derive(Default)]
pub struct UserCrates(BTreeMap<String, Option<PathBuf>>);

impl Harness<'_> {
    /// Lists `root` and the packages that are linked into it (`--package`), or that link it (`--invert`).
    fn list_linked_packages(
        &self,
        direction_flag: &str,
        root: &str,
    ) -> Result<BTreeMap<String, Option<PathBuf>>> {
        let output = create_cargo_command()
            .args([
                "tree",
                "--quiet",
                "--edges=normal,no-proc-macro",
                "--prefix=none",
                "--color=never",
            ])
            .args([direction_flag, root, "--manifest-path"])
            .arg(self.directory.join("Cargo.toml"))
            .current_dir(&self.package.workspace_root)
            .stderr(Stdio::inherit())
            .output()
            .context(CARGO_MISSING_MESSAGE)?;
        ensure!(
            output.status.success(),
            "cannot list the dependencies of package `{}`",
            self.package.name
        );
        // A line is `NAME vVERSION`, then `(SOURCE)` outside the registry, then `(*)` for a repeat.
        let parse_line = |line: &str| {
            let (name, rest) = line.trim_end_matches(" (*)").split_once(' ')?;
            let source = rest
                .split_once(" (")
                .and_then(|(_, source)| source.strip_suffix(')'));
            Some((
                name.to_owned(),
                source.map(PathBuf::from).filter(|path| path.is_absolute()),
            ))
        };
        Ok(String::from_utf8_lossy(&output.stdout)
            .lines()
            .filter_map(parse_line)
            .collect())
    }

    pub(super) fn list_user_crates(&self) -> Result<UserCrates> {
        let pavane_packages = self.list_linked_packages("--package", "pavane")?;
        let mut packages = self.list_linked_packages("--package", &self.name)?;
        packages.retain(|name, _| {
            *name == self.package.name || *name != self.name && !pavane_packages.contains_key(name)
        });
        Ok(UserCrates(packages))
    }

    /// Returns whether one of the user's crates that is not local can implement the traits of Borsh.
    pub(super) fn has_external_encodings(&self) -> Result<bool> {
        let mut external_packages = self.user_crates.list_packages(false).peekable();
        if external_packages.peek().is_none() {
            return Ok(false);
        }
        let dependents = self.list_linked_packages("--invert", "borsh@1")?;
        Ok(external_packages.any(|name| dependents.contains_key(name)))
    }
}

/// Returns whether the package in `directory`, or its workspace, has [`METADATA_KEY`].
fn can_open_legacy_data(directory: &Path) -> bool {
    let mut manifests = directory
        .ancestors()
        .filter_map(|path| load_manifest(path).ok());
    let package = load_manifest(directory)
        .ok()
        .and_then(|mut manifest| manifest.remove("package"));
    let workspace = manifests.find_map(|mut manifest| manifest.remove("workspace"));
    let get_flag = |section: toml::Value| {
        section
            .get("metadata")?
            .get("pavane")?
            .get(METADATA_KEY)?
            .as_bool()
    };
    [package, workspace]
        .into_iter()
        .flatten()
        .find_map(get_flag)
        == Some(true)
}

impl UserCrates {
    /// Returns the local packages that must be compared with an installed build of 0.1.0 or 0.2.0.
    pub fn select_compared_crates(&self) -> Self {
        let mut packages = self.0.clone();
        packages.retain(|_, directory| {
            directory
                .as_deref()
                .is_some_and(|path| !can_open_legacy_data(path))
        });
        Self(packages)
    }

    /// Returns the latest modification time of a library source.
    pub fn find_source_time(&self) -> Result<Option<SystemTime>> {
        let paths = self.list_library_sources()?.into_iter().flatten();
        Ok(paths
            .filter_map(|path| path.metadata().ok()?.modified().ok())
            .max())
    }

    /// Lists the names of the local packages, or of the others.
    pub fn list_packages(&self, is_local: bool) -> impl Iterator<Item = &String> {
        self.0
            .iter()
            .filter(move |(_, directory)| directory.is_some() == is_local)
            .map(|(name, _)| name)
    }

    /// Like [`Self::list_packages`], with the names that symbols have.
    pub fn list_crate_names(&self, is_local: bool) -> Vec<String> {
        let find_library_name = |name: &String| {
            let manifest = load_manifest(self.0[name].as_ref()?).ok()?;
            Some(manifest.get("lib")?.get("name")?.as_str()?.to_owned())
        };
        let names = self.list_packages(is_local);
        names
            .map(|name| find_library_name(name).unwrap_or_else(|| name.replace('-', "_")))
            .collect()
    }

    /// Lists the directories of the local packages.
    pub fn list_directories(&self) -> impl Iterator<Item = &PathBuf> {
        self.0.values().flatten()
    }

    /// Lists the Rust files of each local package, without its tests, benchmarks and examples.
    fn list_library_sources(&self) -> Result<Vec<Vec<PathBuf>>> {
        self.list_directories()
            .map(|directory| list_library_sources(directory))
            .collect()
    }

    fn has_debug_assertions(&self) -> Result<bool> {
        let has_assertion =
            |path: &PathBuf| read_text(path).is_ok_and(|text| text.contains("debug_assert"));
        Ok(self
            .list_library_sources()?
            .iter()
            .flatten()
            .any(has_assertion))
    }

    /// Returns the arguments of cargo that make user code fail alike in the checker and in a node.
    /// Debug assertions also slow the standard library down, so they are on only if there are any.
    pub fn list_cargo_arguments(&self, profile: &str) -> Result<Vec<String>> {
        let format_setting =
            |name, key| format!("--config=profile.{profile}.package.{name}.{key}=true");
        let mut arguments = Vec::from_iter(
            self.0
                .keys()
                .map(|name| format_setting(name, "overflow-checks")),
        );
        if self.has_debug_assertions()? {
            arguments.extend(
                self.list_packages(true)
                    .map(|name| format_setting(name, "debug-assertions")),
            );
        }
        Ok(arguments)
    }
}
