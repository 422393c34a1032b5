//! Reads a `Cargo.toml` into a form that means the same in any directory.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use toml::{Table, Value};

use crate::files::{normalize_path, parse_toml, read_text};

const DEPENDENCY_KEYS: [&str; 2] = ["dependencies", "build-dependencies"];

pub fn load_manifest(directory: &Path) -> Result<Table> {
    let path = directory.join("Cargo.toml");
    parse_toml(&read_text(&path)?, &path)
}

/// Returns the list at `key` in `[package.metadata.pavane]`.
pub fn list_declared_names(manifest: &Table, key: &str) -> Result<Vec<String>> {
    let keys = ["metadata", "pavane", key].into_iter();
    let list = keys.fold(manifest.get("package"), |value, key| value?.get(key));
    list.map_or(Ok(Vec::new()), |list| list.clone().try_into())
        .with_context(|| format!("expected a list of strings at `package.metadata.pavane.{key}`"))
}

/// Returns the directory that a path dependency names.
pub fn get_dependency_path(dependency: &Value) -> Option<&Path> {
    Some(Path::new(dependency.get("path")?.as_str()?))
}

pub fn convert_path(path: &Path) -> Value {
    Value::String(path.to_string_lossy().into_owned())
}

/// Makes the path of a dependency absolute, given the `directory` of its manifest.
pub fn resolve_dependency_path(dependency: &mut Value, directory: &Path) {
    if let Some(path) = get_dependency_path(dependency) {
        dependency["path"] = convert_path(&normalize_path(&directory.join(path)));
    }
}

/// Iterates over the entries of the table at `key`, if there is one.
pub fn list_entries<'a>(
    table: &'a mut Table,
    key: &str,
) -> impl Iterator<Item = (&'a String, &'a mut Value)> + use<'a> {
    table
        .get_mut(key)
        .and_then(Value::as_table_mut)
        .into_iter()
        .flatten()
}

/// Removes from the profiles of `manifest` the settings of each package that `lock_file` lacks.
pub fn remove_unused_settings(manifest: &mut Table, lock_file: &Table) {
    let packages = lock_file.get("package").and_then(Value::as_array);
    let names = BTreeSet::from_iter(
        (packages.into_iter().flatten()).filter_map(|package| package.get("name")?.as_str()),
    );
    for (_, profile) in list_entries(manifest, "profile") {
        if let Some(Value::Table(settings)) = profile.get_mut("package") {
            // The other forms of a key are `*`, and a name with a version or a source.
            settings.retain(|key, _| names.contains(key) || key.contains(['*', '@', ':']));
        }
    }
}

/// Lists the normal and build dependencies for all platforms.
pub fn list_dependencies(manifest: &mut Table) -> Vec<(&String, &mut Value)> {
    let mut dependencies = Vec::new();
    for (key, value) in manifest {
        let Some(table) = value.as_table_mut() else {
            continue;
        };
        if DEPENDENCY_KEYS.contains(&key.as_str()) {
            dependencies.extend(table);
        } else if key == "target" {
            dependencies.extend(
                table
                    .iter_mut()
                    .filter_map(|(_, platform)| platform.as_table_mut())
                    .flat_map(list_dependencies),
            );
        }
    }
    dependencies
}

fn find_workspace(directory: &Path, manifest: &Table) -> Option<(PathBuf, Value)> {
    let explicit_root = manifest
        .get("package")
        .and_then(|package| package.get("workspace")?.as_str());
    let start = normalize_path(&directory.join(explicit_root.unwrap_or(".")));
    start.ancestors().find_map(|root| {
        Some((
            root.to_owned(),
            load_manifest(root).ok()?.remove("workspace")?,
        ))
    })
}

fn is_inherited(value: &Value) -> bool {
    value.get("workspace") == Some(&Value::Boolean(true))
}

/// Applies the keys of a member's dependency to the workspace's definition of it.
fn merge_dependency(inherited: &Value, member: &Value) -> Value {
    let mut merged = match inherited {
        Value::Table(table) => table.clone(),
        version => Table::from_iter([("version".to_owned(), version.clone())]),
    };
    for (key, value) in member.as_table().into_iter().flatten() {
        match (key.as_str(), merged.get_mut(key), value) {
            ("workspace", ..) => {}
            ("features", Some(Value::Array(features)), Value::Array(added)) => {
                features.extend(added.clone())
            }
            _ => drop(merged.insert(key.clone(), value.clone())),
        }
    }
    Value::Table(merged)
}

/// Loads the manifest of the library in `directory` with absolute dependency paths, with what it
/// inherits from its workspace filled in, and without the tables that a dependency does not use.
pub fn load_standalone_manifest(directory: &Path) -> Result<Table> {
    let mut manifest = load_manifest(directory)?;
    let workspace = find_workspace(directory, &manifest);
    let find_inherited = |section: &str, key: &str| {
        workspace
            .as_ref()
            .and_then(|(root, workspace)| Some((root, workspace.get(section)?.get(key)?)))
            .with_context(|| {
                format!(
                    "{}/Cargo.toml inherits `workspace.{section}.{key}`, which is not defined",
                    directory.display()
                )
            })
    };
    for (key, value) in
        list_entries(&mut manifest, "package").filter(|(_, value)| is_inherited(value))
    {
        *value = find_inherited("package", key)?.1.clone();
    }
    for (name, dependency) in list_dependencies(&mut manifest) {
        let mut base_directory = directory;
        if is_inherited(dependency) {
            let (root, inherited) = find_inherited("dependencies", name)?;
            *dependency = merge_dependency(inherited, dependency);
            base_directory = root;
        }
        resolve_dependency_path(dependency, base_directory);
    }
    manifest.retain(|key, _| {
        ["package", "lib", "features", "target"].contains(&key) || DEPENDENCY_KEYS.contains(&key)
    });
    for platform in
        list_entries(&mut manifest, "target").filter_map(|(_, platform)| platform.as_table_mut())
    {
        platform.retain(|key, _| DEPENDENCY_KEYS.contains(&key));
    }
    if let Some(Value::Table(package)) = manifest.get_mut("package") {
        package.retain(|key, _| !["workspace", "default-run"].contains(&key));
    }
    manifest.insert("workspace".to_owned(), Table::new().into());
    Ok(manifest)
}

/// Lists `directory` and the directories of its crate's path dependencies, at any depth, without Pavane.
pub fn list_local_crates(directory: &Path) -> Result<BTreeSet<PathBuf>> {
    let (mut directories, mut pending) = (BTreeSet::new(), vec![directory.to_owned()]);
    while let Some(directory) = pending.pop() {
        let mut manifest = load_standalone_manifest(&directory)?;
        if directories.insert(directory) {
            let entries =
                list_entries(&mut manifest, "dependencies").filter(|(name, _)| *name != "pavane");
            pending.extend(
                entries.filter_map(|(_, entry)| Some(get_dependency_path(entry)?.to_owned())),
            );
        }
    }
    Ok(directories)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::update_file;

    #[test]
    fn standalone_manifest_has_no_inheritance_and_no_relative_path() {
        let temporary = tempfile::tempdir().unwrap();
        let root = temporary.path();
        let workspace = toml::toml! {
            [workspace]
            package.edition = "2024"
            dependencies.log = { path = "crates/log", features = ["a"] }
            dependencies.serde = "1"
        };
        let member = toml::toml! {
            package = { name = "store", edition.workspace = true }
            lints.workspace = true
            dependencies.log = { workspace = true, features = ["b"], optional = true }
            build-dependencies.generator.path = "../generator"
            dev-dependencies.serde.workspace = true
            target.unix.dependencies.serde.workspace = true
            target.unix.dev-dependencies.serde.workspace = true
        };
        update_file(&root.join("Cargo.toml"), format!("\u{feff}{workspace}")).unwrap();
        update_file(&root.join("crates/store/Cargo.toml"), member.to_string()).unwrap();
        let log_path = convert_path(&root.join("crates/log"));
        let generator_path = convert_path(&root.join("crates/generator"));
        let expected = toml::toml! {
            package = { name = "store", edition = "2024" }
            dependencies.log = { path = log_path, features = ["a", "b"], optional = true }
            build-dependencies.generator.path = generator_path
            target.unix.dependencies.serde.version = "1"
            workspace = {}
        };
        assert_eq!(
            load_standalone_manifest(&root.join("crates/store")).unwrap(),
            expected
        );
    }
}
