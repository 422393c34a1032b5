//! The crates that hold a protocol's code, and the settings that all their builds share.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Result;

use super::Harness;
use super::dependency_graph::PackageId;
use super::libraries::is_known_library;
use super::manifest::load_manifest;
use crate::files::read_text;
use crate::workspace::list_library_sources;

#[derive(Clone, Default)]
pub struct UserCrates {
    /// The protocol's package and its dependencies, without Pavane and its dependencies. A *local*
    /// package is a path dependency.
    pub(super) packages: BTreeSet<PackageId>,
    /// What local packages depend on at any depth, except through Pavane or a known library. Pavane
    /// may depend on such a package too.
    pub(super) libraries: BTreeSet<PackageId>,
    /// The direct dependencies of each crate that Pavane links, by crate name.
    pub(super) pavane_dependencies: BTreeMap<String, BTreeSet<String>>,
}

impl Harness<'_> {
    pub(super) fn list_user_crates(&self) -> Result<UserCrates> {
        let graph = self.load_dependency_graph()?;
        let roots = &graph.dependencies[&graph.root];
        let pavane_packages =
            graph.list_reachable(roots.iter().filter(|id| id.name == "pavane"), |_| true);
        let packages = &graph.list_reachable(roots, |_| true) - &pavane_packages;
        let is_local = |id: &&PackageId| id.directory.is_some() && packages.contains(id);
        let is_library = |id: &&PackageId| {
            !(is_local(id) || pavane_packages.contains(id) && is_known_library(&id.name))
        };
        let dependencies =
            (packages.iter().filter(is_local)).flat_map(|id| &graph.dependencies[id]);
        let libraries = graph.list_reachable(dependencies, |id| is_library(&id));
        let mut pavane_dependencies = BTreeMap::<_, BTreeSet<_>>::new();
        for id in &pavane_packages {
            let names = graph.dependencies[id]
                .iter()
                .map(PackageId::format_crate_name);
            (pavane_dependencies
                .entry(id.format_crate_name())
                .or_default())
            .extend(names);
        }
        Ok(UserCrates {
            packages,
            libraries,
            pavane_dependencies,
        })
    }
}

impl UserCrates {
    /// Lists the local packages, or the others.
    pub fn list_packages(&self, is_local: bool) -> impl Iterator<Item = &PackageId> {
        (self.packages.iter()).filter(move |id| id.directory.is_some() == is_local)
    }

    /// Like [`Self::list_packages`], with the names that symbols have.
    pub fn list_crate_names(&self, is_local: bool) -> Vec<String> {
        let find_library_name = |id: &PackageId| {
            let manifest = load_manifest(id.directory.as_ref()?).ok()?;
            Some(manifest.get("lib")?.get("name")?.as_str()?.to_owned())
        };
        self.list_packages(is_local)
            .map(|id| find_library_name(id).unwrap_or_else(|| id.format_crate_name()))
            .collect()
    }

    /// Lists the directories of the local packages.
    pub fn list_directories(&self) -> impl Iterator<Item = &PathBuf> {
        self.packages.iter().filter_map(|id| id.directory.as_ref())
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
        let packages = self.packages.iter();
        let mut arguments =
            Vec::from_iter(packages.map(|id| id.format_setting(profile, "overflow-checks=true")));
        if self.has_debug_assertions()? {
            let packages = self.list_packages(true);
            arguments
                .extend(packages.map(|id| id.format_setting(profile, "debug-assertions=true")));
        }
        Ok(arguments)
    }
}
