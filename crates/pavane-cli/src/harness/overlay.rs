//! Builds a protocol with some files replaced, without touching the user's sources.
//!
//! The crates that hold a replaced file, and those that depend on them, are copied. A copy has
//! another path, so cargo never confuses its artifacts with those of the original.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use toml::Table;

use super::manifest::{
    convert_path, get_dependency_path, list_dependencies, load_standalone_manifest,
};
use crate::files::{list_source_files, read_bytes, update_file};

/// The new text of each replaced file, by absolute path.
pub type Overlay = BTreeMap<PathBuf, String>;

/// The directory of each copy, by the directory of the original crate.
pub type Copies = BTreeMap<PathBuf, PathBuf>;

/// The module that the text of generated mutants calls.
pub const MUTANT_SELECTION_PATH: &str = "::pavane::mutant_selection";

struct Copier<'a> {
    output_directory: &'a Path,
    /// The files that are not yet replaced in any copy.
    remaining: Overlay,
    /// The directory from which each visited crate is built.
    sources: Copies,
    /// The protocol's dependency on Pavane, which a crate with generated mutants needs too.
    pavane: Option<toml::Value>,
}

impl Copier<'_> {
    /// Returns the directory from which to build the crate in `directory`.
    fn prepare_crate(&mut self, directory: &Path) -> Result<PathBuf> {
        if let Some(source) = self.sources.get(directory) {
            return Ok(source.clone());
        }
        // Ends the recursion on a dependency cycle, which cargo then reports.
        self.sources
            .insert(directory.to_owned(), directory.to_owned());
        let mut manifest = load_standalone_manifest(directory)?;
        let mut needs_copy = false;
        for (_, dependency) in list_dependencies(&mut manifest) {
            if let Some(path) = get_dependency_path(dependency) {
                let source = self.prepare_crate(path)?;
                needs_copy |= source != path;
                dependency["path"] = convert_path(&source);
            }
        }
        let is_in_crate = |path: &PathBuf| {
            path.ancestors()
                .find(|ancestor| ancestor.join("Cargo.toml").is_file())
                == Some(directory)
        };
        let has_mutants = (self.remaining.iter())
            .any(|(path, text)| is_in_crate(path) && text.contains(MUTANT_SELECTION_PATH));
        if let Some(pavane) = self.pavane.clone().filter(|_| has_mutants)
            && let toml::Value::Table(dependencies) = manifest
                .entry("dependencies")
                .or_insert(Table::new().into())
        {
            dependencies.entry("pavane").or_insert(pavane);
        }
        if needs_copy || self.remaining.keys().any(is_in_crate) {
            let copy = self.copy_crate(directory, &manifest)?;
            self.sources.insert(directory.to_owned(), copy);
        }
        Ok(self.sources[directory].clone())
    }

    fn copy_crate(&mut self, directory: &Path, manifest: &Table) -> Result<PathBuf> {
        let name = manifest
            .get("package")
            .and_then(|package| package.get("name")?.as_str());
        let copy = self
            .output_directory
            .join(name.with_context(|| format!("{} is not a package", directory.display()))?);
        update_file(&copy.join("Cargo.toml"), manifest.to_string())?;
        for path in list_source_files(directory)? {
            let relative_path = path.strip_prefix(directory)?;
            if relative_path != "Cargo.toml" {
                let contents = match self.remaining.remove(&path) {
                    Some(text) => text.into_bytes(),
                    None => read_bytes(&path)?,
                };
                update_file(&copy.join(relative_path), contents)?;
            }
        }
        for path in list_source_files(&copy)? {
            if !directory.join(path.strip_prefix(&copy)?).exists() {
                fs::remove_file(&path)
                    .with_context(|| format!("cannot delete {}", path.display()))?;
            }
        }
        Ok(copy)
    }
}

/// Copies what `overlay` changes of the crate in `directory` and of its path dependencies.
pub fn copy_changed_crates(
    directory: &Path,
    overlay: &Overlay,
    output_directory: &Path,
) -> Result<Copies> {
    let mut copier = Copier {
        output_directory,
        remaining: overlay.clone(),
        sources: Copies::new(),
        pavane: (load_standalone_manifest(directory)?.get("dependencies"))
            .and_then(|entries| entries.get("pavane").cloned()),
    };
    copier.prepare_crate(directory)?;
    if let Some(path) = copier.remaining.keys().next() {
        anyhow::bail!(
            "{} is not a source file of the crate or of one of its path dependencies",
            path.display()
        );
    }
    copier.sources.retain(|original, source| original != source);
    Ok(copier.sources)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::read_text;

    #[test]
    fn only_the_changed_crate_and_its_dependents_are_copied() {
        let temporary = tempfile::tempdir().unwrap();
        let root = temporary.path();
        let crates = [
            ("store", &["commit", "util"][..]),
            ("commit", &["log"]),
            ("log", &["util"]),
            ("util", &[]),
            ("unused", &[]),
        ];
        for (name, dependencies) in crates {
            let lines: Vec<_> = dependencies
                .iter()
                .map(|name| format!("{name}.path = '../{name}'"))
                .collect();
            let manifest = format!(
                "package.name = '{name}'\n[dependencies]\n{}",
                lines.join("\n")
            );
            update_file(&root.join(name).join("Cargo.toml"), manifest).unwrap();
            update_file(&root.join(name).join("src/lib.rs"), "original").unwrap();
        }
        let copy_with_change = |name: &str| {
            let overlay =
                Overlay::from([(root.join(name).join("src/lib.rs"), "changed".to_owned())]);
            copy_changed_crates(&root.join("store"), &overlay, &root.join("copies"))
        };
        let read_copy = |path: &str| read_text(&root.join("copies").join(path)).unwrap();

        let copied: Vec<_> = copy_with_change("log").unwrap().into_keys().collect();
        assert_eq!(
            copied,
            ["commit", "log", "store"].map(|name| root.join(name))
        );
        assert_eq!(read_copy("log/src/lib.rs"), "changed");
        assert!(read_copy("commit/Cargo.toml").contains("copies/log"));
        assert_eq!(read_text(&root.join("log/src/lib.rs")).unwrap(), "original");

        copy_with_change("util").unwrap();
        assert_eq!(read_copy("log/src/lib.rs"), "original");
        assert!(
            copy_with_change("unused")
                .unwrap_err()
                .to_string()
                .contains("is not a source file")
        );
    }
}
