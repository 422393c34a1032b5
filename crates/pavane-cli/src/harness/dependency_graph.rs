//! The packages that are linked into a harness, each identified by its name, version and source.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::{Output, Stdio};

use anyhow::{Context, Result, ensure};

use super::Harness;
use crate::workspace::{CARGO_MISSING_MESSAGE, create_cargo_command};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PackageId {
    pub name: String,
    pub version: String,
    /// The directory of a path dependency.
    pub directory: Option<PathBuf>,
    /// Any source but crates.io.
    source: Option<String>,
}

impl PackageId {
    /// Parses `NAME vVERSION`, which `(SOURCE)` follows outside crates.io.
    fn parse_text(text: &str) -> Option<Self> {
        let (name, rest) = text.split_once(" v")?;
        let (version, source) = match rest.split_once(" (") {
            Some((version, source)) => (version, source.strip_suffix(')')),
            None => (rest, None),
        };
        Some(Self {
            name: name.to_owned(),
            version: version.to_owned(),
            directory: source.map(PathBuf::from).filter(|path| path.is_absolute()),
            source: source.map(str::to_owned),
        })
    }

    /// Returns the argument of cargo that applies `setting`, a `KEY=VALUE` of `profile`, to this package.
    /// It applies to its namesakes too: cargo refuses `NAME@VERSION` beside a user's override for `NAME`.
    pub fn format_setting(&self, profile: &str, setting: &str) -> String {
        format!("--config=profile.{profile}.package.{}.{setting}", self.name)
    }

    /// Returns the name that the symbols of its library have, unless its manifest sets another one.
    pub fn format_crate_name(&self) -> String {
        self.name.replace('-', "_")
    }

    /// Returns whether cargo has built `artifact` from this package.
    pub fn has_artifact(&self, artifact: &cargo_metadata::Artifact) -> bool {
        let (id, Self { name, version, .. }) = (&artifact.package_id.repr, self);
        match &self.directory {
            Some(directory) => artifact.manifest_path == directory.join("Cargo.toml"),
            // An id omits the name if its URL ends in it.
            None => {
                !id.starts_with("path+")
                    && (id.ends_with(&format!("#{name}@{version}"))
                        || id.ends_with(&format!("#{version}")) && id.contains(&format!("/{name}")))
            }
        }
    }
}

/// The direct dependencies of each package, without macros and build dependencies.
pub(super) struct DependencyGraph {
    pub root: PackageId,
    pub dependencies: BTreeMap<PackageId, BTreeSet<PackageId>>,
}

impl DependencyGraph {
    /// Parses lines of a depth, a space and a package, which `(*)` follows for a repeat.
    fn parse_tree(text: &str) -> Option<Self> {
        let mut dependencies = BTreeMap::<_, BTreeSet<_>>::new();
        let mut ancestors = Vec::new();
        for line in text.lines() {
            let (depth, package) = line.trim_end_matches(" (*)").split_once(' ')?;
            let package = PackageId::parse_text(package)?;
            ancestors.truncate(depth.parse().ok()?);
            if let Some(parent) = ancestors.last() {
                dependencies.get_mut(parent)?.insert(package.clone());
            }
            dependencies.entry(package.clone()).or_default();
            ancestors.push(package);
        }
        let root = ancestors.into_iter().next()?;
        Some(Self { root, dependencies })
    }

    /// Lists `roots` and their dependencies at any depth, among the packages that `is_included` accepts.
    pub fn list_reachable<'a>(
        &'a self,
        roots: impl IntoIterator<Item = &'a PackageId>,
        is_included: impl Fn(&PackageId) -> bool,
    ) -> BTreeSet<PackageId> {
        let (mut reachable, mut pending) = (BTreeSet::new(), Vec::from_iter(roots));
        while let Some(package) = pending.pop() {
            if is_included(package) && reachable.insert(package.clone()) {
                pending.extend(&self.dependencies[package]);
            }
        }
        reachable
    }
}

impl Harness<'_> {
    /// Runs cargo with `arguments` on the harness, and captures its standard output.
    pub(super) fn query_cargo(&self, arguments: &[&str]) -> Result<Output> {
        create_cargo_command()
            .args(arguments)
            .args([
                "--all-features",
                "--quiet",
                "--color=never",
                "--manifest-path",
            ])
            .arg(self.directory.join("Cargo.toml"))
            .current_dir(&self.package.workspace_root)
            .stderr(Stdio::inherit())
            .output()
            .context(CARGO_MISSING_MESSAGE)
    }

    pub(super) fn load_dependency_graph(&self) -> Result<DependencyGraph> {
        let create_message = || {
            format!(
                "cannot list the dependencies of package `{}`",
                self.package.name
            )
        };
        let edges = "--edges=normal,no-proc-macro";
        let output = self.query_cargo(&["tree", edges, "--prefix=depth", "--format= {p}"])?;
        ensure!(output.status.success(), create_message());
        DependencyGraph::parse_tree(&String::from_utf8_lossy(&output.stdout))
            .with_context(create_message)
    }
}
