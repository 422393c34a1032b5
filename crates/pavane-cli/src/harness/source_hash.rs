//! The key of a stored result: a hash of everything that a checker and its mutations are built from.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use cargo_metadata::Metadata;
use pavane_runtime::BuildIdentity;

use super::build_inputs::{describe_file, describe_text};
use super::{Artifacts, Harness};
use crate::files::{list_source_files, read_bytes};
use crate::workspace::{get_directory, list_library_sources};

impl Harness<'_> {
    /// Hashes the inputs of the checker in `artifacts`, without the paths of the checkout or the toolchain.
    pub(super) fn hash_sources(
        &self,
        metadata: &Metadata,
        artifacts: &Artifacts,
    ) -> Result<String> {
        let mut inputs = self.identify_build(metadata, artifacts, artifacts)?.inputs;
        let mut add_file = |owner: &str, directory: &Path, path: &Path| -> Result<()> {
            if path.exists() {
                let relative_path = path.strip_prefix(directory)?;
                inputs.insert(describe_file(owner, relative_path, &read_bytes(path)?));
            }
            Ok(())
        };
        // The id of a build omits the profiles and the declarations that decide a verdict.
        let (root, directory) = (&self.package.workspace_root, &self.package.directory);
        for name in ["Cargo.toml", "Cargo.lock"] {
            add_file("the workspace", root, &root.join(name))?;
        }
        add_file(
            &self.package.name,
            directory,
            &directory.join("mutations.toml"),
        )?;
        let local_packages = Vec::from_iter(
            (metadata.packages.iter())
                .filter(|package| package.source.is_none() && package.name != self.name),
        );
        for package in &local_packages {
            // A mutation can enable code that the checker omits.
            let directory = get_directory(package);
            let mut paths = BTreeSet::from_iter(list_library_sources(directory)?);
            paths.extend(list_source_files(&directory.join("src")).unwrap_or_default());
            paths.insert(directory.join("Cargo.toml"));
            for path in paths {
                add_file(&package.name, directory, &path)?;
            }
        }
        for (library, _) in &artifacts.libraries {
            if local_packages
                .iter()
                .any(|package| package.id == library.package_id)
            {
                let checks = (
                    library.profile.debug_assertions,
                    library.profile.overflow_checks,
                );
                let name = format!("checks of {}", library.target.name);
                inputs.insert(describe_text(name, &format!("{checks:?}")));
            }
        }
        Ok(BuildIdentity::compute_id(&inputs))
    }
}
