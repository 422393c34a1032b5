//! `pavane new`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use toml::{Table, Value};

use crate::files::{normalize_path, parse_toml, read_bytes, read_text, update_file};
use crate::output::print_line;
use crate::workspace::{CARGO_MISSING_MESSAGE, create_cargo_command};

const TEMPLATE_FILES: [(&str, &str); 4] = [
    ("src/lib.rs", include_str!("../template/src/lib.rs")),
    (
        "src/scenarios.rs",
        include_str!("../template/src/scenarios.rs"),
    ),
    ("mutations.toml", include_str!("../template/mutations.toml")),
    (
        "topologies/local.toml",
        include_str!("../template/topologies/local.toml"),
    ),
];

#[derive(clap::Args, Debug)]
pub struct NewArguments {
    /// The directory to create. Its last component is the name of the package
    #[arg(value_name = "NAME")]
    path: PathBuf,
    /// The Pavane checkout to depend on. Defaults to the source of this command
    #[arg(long, value_name = "DIR")]
    pavane_path: Option<PathBuf>,
}

/// Returns the package id under which `cargo install` recorded this executable.
fn find_installed_package_id() -> Option<String> {
    #[derive(Deserialize)]
    struct InstalledPackages {
        v1: BTreeMap<String, Vec<String>>,
    }

    let path = std::env::current_exe()
        .ok()?
        .parent()?
        .parent()?
        .join(".crates.toml");
    let installed: InstalledPackages = parse_toml(&read_text(&path).ok()?, &path).ok()?;
    installed
        .v1
        .into_keys()
        .find(|id| id.starts_with("pavane-cli "))
}

/// Converts a package id with a git or registry source to a dependency on the same source.
fn parse_remote_source(package_id: &str) -> Option<Value> {
    let source = package_id.split_once(" (")?.1.strip_suffix(')')?;
    if source.starts_with("registry+") {
        return Some(env!("CARGO_PKG_VERSION").into());
    }
    let (url, revision) = source.strip_prefix("git+")?.split_once('#')?;
    let url = url.split('?').next()?;
    Some(
        Table::from_iter([
            ("git".to_owned(), url.into()),
            ("rev".to_owned(), revision.into()),
        ])
        .into(),
    )
}

fn create_dependency(arguments: &NewArguments, checkout: &Path) -> Result<Value> {
    let remote_source = find_installed_package_id().and_then(|id| parse_remote_source(&id));
    if let (None, Some(dependency)) = (&arguments.pavane_path, remote_source) {
        return Ok(dependency);
    }
    let path = checkout.join("crates/pavane");
    ensure!(
        path.join("Cargo.toml").exists(),
        "{} is not a Pavane checkout; name one with --pavane-path",
        checkout.display()
    );
    Ok(Table::from_iter([(
        "path".to_owned(),
        path.to_string_lossy().into_owned().into(),
    )])
    .into())
}

pub fn run_new(arguments: NewArguments) -> Result<()> {
    let checkout = match &arguments.pavane_path {
        Some(path) => std::path::absolute(path)?,
        None => Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."),
    };
    let checkout = normalize_path(&checkout);
    let dependency = create_dependency(&arguments, &checkout)?;
    let directory = &arguments.path;
    ensure!(
        directory.file_name() != Some("pavane".as_ref()),
        "the name `pavane` is taken by the crate's dependency"
    );

    // Cargo validates the name, and adds the crate to an enclosing workspace.
    let status = create_cargo_command()
        .args(["new", "--lib", "--quiet", "--"])
        .arg(directory)
        .status()
        .context(CARGO_MISSING_MESSAGE)?;
    ensure!(status.success(), "cannot create {}", directory.display());
    for (path, contents) in TEMPLATE_FILES {
        update_file(&directory.join(path), contents)?;
    }
    let manifest_path = directory.join("Cargo.toml");
    let manifest = read_text(&manifest_path)?.replacen(
        "[dependencies]\n",
        &format!("[dependencies]\npavane = {dependency}\n"),
        1,
    );
    update_file(&manifest_path, manifest)?;
    if let Ok(ignored) = read_text(&directory.join(".gitignore")) {
        update_file(&directory.join(".gitignore"), format!("{ignored}/data\n"))?;
    }
    copy_lock_file(&checkout, &manifest_path)?;

    print_line(format_args!(
        "Created {0}. Next:\n\n    cd {0}\n    pavane project\n    pavane check\n    \
         pavane cluster up --topology topologies/local.toml --data-dir data\n    \
         curl -d '{{\"value\": 7}}' \"$(pavane cluster address primary-0 --data-dir data)/v1/write\"\n    \
         pavane cluster down --data-dir data",
        directory.display()
    ))
}

/// Starts a crate outside any workspace with the dependency versions that Pavane was tested with.
fn copy_lock_file(checkout: &Path, manifest_path: &Path) -> Result<()> {
    let metadata = cargo_metadata::MetadataCommand::new()
        .manifest_path(manifest_path)
        .no_deps()
        .exec()?;
    let lock_path = metadata.workspace_root.join("Cargo.lock");
    if let (false, Ok(contents)) = (lock_path.exists(), read_bytes(&checkout.join("Cargo.lock"))) {
        update_file(lock_path.as_std_path(), contents)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dependency_has_the_source_of_the_installed_command() {
        let format_dependency =
            |id| parse_remote_source(id).map(|dependency| dependency.to_string());
        assert_eq!(
            format_dependency(
                "pavane-cli 0.1.0 (git+https://example.com/pavane.git?branch=main#1a2b)"
            )
            .unwrap(),
            r#"{ git = "https://example.com/pavane.git", rev = "1a2b" }"#
        );
        assert_eq!(
            format_dependency("pavane-cli 0.1.0 (registry+https://example.com/index)").unwrap(),
            concat!('"', env!("CARGO_PKG_VERSION"), '"')
        );
        assert_eq!(
            format_dependency("pavane-cli 0.1.0 (path+file:///source/crates/pavane-cli)"),
            None
        );
    }
}
