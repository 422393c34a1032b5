//! Finds the protocol crates of the user's cargo workspace.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use cargo_metadata::{Metadata, MetadataCommand, Package, TargetKind};

use crate::files::{list_source_files, read_text};

/// The flags that select a protocol crate and how it is built.
#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Package")]
pub struct PackageArguments {
    /// The protocol crate. Defaults to the one that contains the current directory
    #[arg(short, long = "package", value_name = "PACKAGE")]
    pub packages: Vec<String>,
    /// The Cargo.toml of the crate or its workspace
    #[arg(long, value_name = "FILE")]
    pub manifest_path: Option<PathBuf>,
    /// The cargo profile
    #[arg(long, value_name = "NAME", default_value = "release")]
    pub profile: String,
    /// For development: compiles the protocol for nodes incrementally, as for the checker. A rebuild is
    /// several times faster, and the nodes are slower
    #[arg(long)]
    pub incremental: bool,
}

/// A library crate with a `choreography!` at its root.
#[derive(Clone, Debug)]
pub struct ProtocolPackage {
    pub name: String,
    pub directory: PathBuf,
    pub workspace_root: PathBuf,
    /// The directory of each package of the workspace.
    pub member_directories: Vec<PathBuf>,
    pub target_directory: PathBuf,
    pub profile: String,
    /// Whether the local crates of nodes are compiled incrementally. Off by default, since the nodes are slower
    /// (journal/build-cost.md).
    pub is_incremental: bool,
    /// Whether a build is one of `pavane mutants`. It prints nothing, and returns the errors of rustc as `CompileErrors`.
    pub has_generated_mutants: bool,
}

impl ProtocolPackage {
    /// Returns the directory of everything that is generated for this crate.
    pub fn get_output_directory(&self) -> PathBuf {
        self.target_directory.join("pavane").join(&self.name)
    }
}

pub fn create_cargo_command() -> Command {
    let mut command = Command::new(std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    // `cargo run` sets these. Some build scripts watch them, and would rebuild their dependents.
    let prefixes = ["CARGO_PKG_", "CARGO_MANIFEST_"];
    for (name, _) in std::env::vars_os() {
        if prefixes
            .iter()
            .any(|prefix| name.as_encoded_bytes().starts_with(prefix.as_bytes()))
        {
            command.env_remove(name);
        }
    }
    command
}

pub const CARGO_MISSING_MESSAGE: &str = "cannot run cargo; install Rust from https://rustup.rs";

fn find_library_source(package: &Package) -> Option<&Path> {
    let is_library = |kind: &TargetKind| matches!(kind, TargetKind::Lib | TargetKind::RLib);
    let library = package
        .targets
        .iter()
        .find(|target| target.kind.iter().any(is_library))?;
    let depends_on_pavane = package.dependencies.iter().any(|dependency| {
        dependency.name == "pavane" && dependency.kind == cargo_metadata::DependencyKind::Normal
    });
    depends_on_pavane.then_some(library.src_path.as_std_path())
}

/// Lists the Rust files of the package in `directory`, without its tests, benchmarks and examples.
pub fn list_library_sources(directory: &Path) -> Result<Vec<PathBuf>> {
    let is_library_source = |path: &PathBuf| {
        path.extension().is_some_and(|extension| extension == "rs")
            && !["tests", "benches", "examples"]
                .iter()
                .any(|name| path.starts_with(directory.join(name)))
    };
    let mut paths = list_source_files(directory)?;
    paths.retain(is_library_source);
    Ok(paths)
}

fn has_glob(tree: &syn::UseTree) -> bool {
    match tree {
        syn::UseTree::Glob(_) => true,
        syn::UseTree::Path(path) => has_glob(&path.tree),
        syn::UseTree::Group(group) => group.items.iter().any(has_glob),
        syn::UseTree::Name(_) | syn::UseTree::Rename(_) => false,
    }
}

/// A file that does not parse may have one, and its build reports the error.
fn has_glob_export(path: &Path) -> bool {
    let file = read_text(path)
        .ok()
        .and_then(|text| syn::parse_file(&text).ok());
    file.is_none_or(|file| {
        file.items.iter().any(|item| {
            matches!(item, syn::Item::Use(item)
                if matches!(item.vis, syn::Visibility::Public(_)) && has_glob(&item.tree))
        })
    })
}

/// Whether the library names `list_scenarios` at its root, or has a glob export and defines it.
fn exports_scenarios(package: &Package) -> bool {
    let has_text = |path: &Path, pattern| read_text(path).is_ok_and(|text| text.contains(pattern));
    find_library_source(package).is_some_and(|root_path| {
        has_text(root_path, "list_scenarios")
            || has_glob_export(root_path)
                && (list_library_sources(get_directory(package))
                    .into_iter()
                    .flatten())
                .any(|path| has_text(&path, "fn list_scenarios("))
    })
}

pub fn get_directory(package: &Package) -> &Path {
    package
        .manifest_path
        .parent()
        .expect("a manifest is in a directory")
        .as_std_path()
}

fn join_names<'a>(names: impl Iterator<Item = &'a str>) -> String {
    let names: Vec<_> = names.collect();
    if names.is_empty() {
        "none; create one with `pavane new`".to_owned()
    } else {
        names.join(", ")
    }
}

impl PackageArguments {
    fn load_metadata(&self) -> Result<Metadata> {
        let mut command = MetadataCommand::new();
        if let Some(path) = &self.manifest_path {
            command.manifest_path(path);
        }
        command.no_deps().exec().or_else(|error| match error {
            cargo_metadata::Error::CargoMetadata { stderr } => bail!(
                "{}\nRun this command inside the protocol's workspace, or pass --manifest-path",
                stderr.trim().trim_start_matches("error: ")
            ),
            error => Err(error).context(CARGO_MISSING_MESSAGE),
        })
    }

    /// Returns the crates that `-p` names, or else the one that contains the current directory, or
    /// else all protocol crates of the workspace.
    pub fn select_packages(&self) -> Result<Vec<ProtocolPackage>> {
        let metadata = self.load_metadata()?;
        let protocols = || {
            metadata
                .packages
                .iter()
                .filter(|package| exports_scenarios(package))
        };
        let list_names = || join_names(protocols().map(|package| package.name.as_str()));
        let mut selected = Vec::new();
        for name in &self.packages {
            let Some(package) = metadata
                .packages
                .iter()
                .find(|package| package.name == name)
            else {
                bail!(
                    "the workspace has no package `{name}`; its protocol crates: {}",
                    list_names()
                );
            };
            ensure!(
                find_library_source(package).is_some(),
                "package `{name}` is not a library that depends on `pavane`; the protocol crates: {}",
                list_names()
            );
            selected.push(package);
        }
        if selected.is_empty() {
            let current_path = match &self.manifest_path {
                Some(path) => crate::files::normalize_path(&std::path::absolute(path)?),
                None => std::env::current_dir()?,
            };
            let enclosing = metadata
                .packages
                .iter()
                .filter(|package| current_path.starts_with(get_directory(package)));
            let innermost = enclosing.max_by_key(|package| get_directory(package));
            match innermost.filter(|package| find_library_source(package).is_some()) {
                Some(package) => selected.push(package),
                None => {
                    for package in &metadata.packages {
                        if exports_scenarios(package) {
                            selected.push(package);
                        } else if find_library_source(package).is_some() {
                            eprintln!(
                                "skipping package `{}`, which does not seem to export `list_scenarios`; -p selects it",
                                package.name
                            );
                        }
                    }
                }
            }
        }
        ensure!(
            !selected.is_empty(),
            "the workspace at {} has no protocol crate; create one with `pavane new`",
            metadata.workspace_root
        );
        let convert_package = |package: &Package| ProtocolPackage {
            name: package.name.to_string(),
            directory: get_directory(package).to_owned(),
            workspace_root: metadata.workspace_root.clone().into(),
            member_directories: (metadata.packages.iter())
                .map(|member| get_directory(member).to_owned())
                .collect(),
            target_directory: metadata.target_directory.clone().into(),
            profile: self.profile.clone(),
            is_incremental: self.incremental,
            has_generated_mutants: false,
        };
        Ok(selected.into_iter().map(convert_package).collect())
    }

    /// Like [`Self::select_packages`], for a command that takes one crate.
    pub fn select_package(&self) -> Result<ProtocolPackage> {
        let mut packages = self.select_packages()?;
        ensure!(
            packages.len() == 1,
            "select one protocol crate with -p: {}",
            join_names(packages.iter().map(|package| package.name.as_str()))
        );
        Ok(packages.remove(0))
    }
}
