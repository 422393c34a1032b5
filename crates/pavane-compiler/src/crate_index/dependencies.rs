//! The dependencies of a crate, and those of them that its code uses.

use super::{Prefix, Reference};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use syn::UseTree;
use toml::Value;
use xxhash_rust::xxh3::xxh3_64;

/// Where the code of a dependency comes from.
pub(super) enum Source {
    /// The root file of a path dependency.
    Path(PathBuf),
    /// The name of a package from a registry or a git repository.
    Package(String),
}

/// One leaf of a `use` item.
struct Import {
    /// The first identifier of the path.
    root: String,
    /// `None` for a glob.
    name: Option<String>,
}

#[derive(Default)]
pub(super) struct Dependencies {
    /// Each with the name by which the crate refers to it.
    sources: Vec<(String, Source)>,
    imports: Vec<Import>,
}

/// Parses the file `name` in each directory above `path`, the nearest first. Cargo reports a malformed one.
fn list_enclosing_files<'a>(
    path: &'a Path,
    name: &'a str,
) -> impl Iterator<Item = (&'a Path, Value)> {
    path.ancestors().filter_map(move |directory| {
        let text = std::fs::read_to_string(directory.join(name)).ok()?;
        Some((directory, toml::from_str(&text).ok()?))
    })
}

/// Returns `None` for Pavane's own crates, whose releases keep the meaning of stored values.
fn find_source(directory: &Path, name: &str, entry: &Value) -> Option<Source> {
    if entry.get("workspace").is_some() {
        return list_enclosing_files(directory, "Cargo.toml").find_map(|(directory, manifest)| {
            let entry = manifest.get("workspace")?.get("dependencies")?.get(name)?;
            find_declared_source(directory, name, entry)
        });
    }
    find_declared_source(directory, name, entry)
}

fn find_declared_source(directory: &Path, name: &str, entry: &Value) -> Option<Source> {
    let get_text = |key| entry.get(key).and_then(Value::as_str);
    let Some(path) = get_text("path") else {
        let package = get_text("package").unwrap_or(name);
        let is_own = package.split('-').next() == Some("pavane");
        return (!is_own).then(|| Source::Package(package.to_owned()));
    };
    let directory = directory.join(path).canonicalize().ok()?;
    let is_own = ["..", "../../protocols"].iter().any(|path| {
        let parent = Path::new(env!("CARGO_MANIFEST_DIR")).join(path);
        parent.canonicalize().ok().as_deref() == directory.parent()
    });
    let manifest = list_enclosing_files(&directory, "Cargo.toml").next()?.1;
    let root = manifest
        .get("lib")
        .and_then(|lib| lib.get("path")?.as_str());
    (!is_own).then(|| Source::Path(directory.join(root.unwrap_or("src/lib.rs"))))
}

/// Hashes the versions and commits of `package` in the nearest `Cargo.lock` above `file`.
pub(super) fn hash_locked_version(file: &Path, package: &str) -> Option<u64> {
    let lock = list_enclosing_files(file, "Cargo.lock").next()?.1;
    let mut text = String::new();
    for entry in lock.get("package")?.as_array()? {
        let get_text = |key| entry.get(key).and_then(Value::as_str).unwrap_or_default();
        if get_text("name") == package {
            let commit = get_text("source").split('#').nth(1).unwrap_or_default();
            text += &format!("{} {commit};", get_text("version"));
        }
    }
    Some(xxh3_64(text.as_bytes()))
}

impl Dependencies {
    /// Reads the nearest manifest above the root file `root`.
    pub fn read_manifest(root: &Path) -> Self {
        let mut dependencies = Self::default();
        let Some((directory, manifest)) = list_enclosing_files(root, "Cargo.toml").next() else {
            return dependencies;
        };
        let targets = manifest.get("target").and_then(Value::as_table);
        let tables = (targets.into_iter().flat_map(|targets| targets.values()))
            .chain([&manifest])
            .filter_map(|section| section.get("dependencies")?.as_table());
        for (name, entry) in tables.flatten() {
            let source = find_source(directory, name, entry);
            (dependencies.sources).extend(source.map(|source| (name.replace('-', "_"), source)));
        }
        dependencies
    }

    /// Adds the leaves of `tree`, whose path starts with `root` unless the tree is a whole `use` item.
    pub fn add_imports(&mut self, root: Option<&syn::Ident>, tree: &UseTree) {
        let (root, name) = match tree {
            UseTree::Path(path) => {
                return self.add_imports(root.or(Some(&path.ident)), &path.tree);
            }
            UseTree::Group(group) => {
                return (group.items.iter()).for_each(|tree| self.add_imports(root, tree));
            }
            UseTree::Name(leaf) => (root, Some(&leaf.ident)),
            UseTree::Rename(leaf) => (root.or(Some(&leaf.ident)), Some(&leaf.rename)),
            UseTree::Glob(_) => (root, None),
        };
        // `self` imports a module whose name the leaf lacks.
        let name = name.filter(|&name| name != "self").map(ToString::to_string);
        self.imports.extend(root.map(|root| Import {
            root: root.to_string(),
            name,
        }));
    }

    /// Returns whether `ident` is a dependency, or is imported from one by name.
    pub fn provides_name(&self, ident: &str) -> bool {
        let is_dependency = |name: &str| self.sources.iter().any(|source| source.0 == name);
        is_dependency(ident)
            || (self.imports.iter())
                .any(|import| import.name.as_deref() == Some(ident) && is_dependency(&import.root))
    }

    /// Lists the dependencies into which one of `references`, each with its module, may resolve.
    pub fn list_used_sources<'a>(
        &'a self,
        references: &'a BTreeSet<(usize, Reference)>,
    ) -> impl Iterator<Item = &'a (String, Source)> {
        self.sources.iter().filter(move |(name, source)| {
            let imports = Vec::from_iter(self.imports.iter().filter(|import| import.root == *name));
            references.iter().any(|(_, (prefix, ident))| match prefix {
                Prefix::PathStart => ident == name,
                Prefix::Nothing | Prefix::Path => (imports.iter())
                    .any(|import| import.name.as_ref().is_none_or(|name| name == ident)),
                // The import may be a trait. Only the sources show which methods that has.
                Prefix::Receiver => matches!(source, Source::Path(_)) && !imports.is_empty(),
                Prefix::Field => false,
            })
        })
    }
}
