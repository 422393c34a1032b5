//! Puts the manifest, certificates and executables into a cluster directory.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use pavane_runtime::config::{ClusterDirectory, Topology};

use super::{Cluster, get_executable_path};
use crate::files::{copy_executable, lock_directory};
use crate::harness::build_nodes;
use crate::workspace::PackageArguments;

#[derive(clap::Args, Debug)]
pub struct InstallArguments {
    /// The topology. Required for a new cluster
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
    /// Takes the output of `pavane build` from this directory instead of running cargo
    #[arg(long, value_name = "DIR", conflicts_with_all = ["packages", "manifest_path"])]
    executables: Option<PathBuf>,
    #[command(flatten)]
    package: PackageArguments,
}

impl InstallArguments {
    /// Returns the directory of the executables to install, after building them if necessary.
    fn prepare_executables(&self, kinds: &BTreeSet<String>) -> Result<Option<PathBuf>> {
        if let Some(directory) = &self.executables {
            for kind in kinds {
                ensure!(
                    directory.join(kind).is_file(),
                    "{} has no executable for node kind `{kind}`",
                    directory.display()
                );
            }
            return Ok(Some(directory.clone()));
        }
        if self.topology.is_none()
            && self.package.packages.is_empty()
            && self.package.manifest_path.is_none()
        {
            return Ok(None);
        }
        let package = self.package.select_package()?;
        let directory = package.get_output_directory().join("bin");
        let paths = build_nodes(&package, &directory)?;
        for kind in kinds {
            ensure!(
                paths.contains_key(kind),
                "the topology has node kind `{kind}`, but package `{}` declares only: {}",
                package.name,
                paths.into_keys().collect::<Vec<_>>().join(", ")
            );
        }
        Ok(Some(directory))
    }

    /// Creates or updates the cluster in `directory`.
    pub(super) fn install_cluster(&self, directory: ClusterDirectory) -> Result<Cluster> {
        let topology = self.topology.as_deref().map(Topology::load).transpose()?;
        let kinds = match &topology {
            Some(topology) => topology
                .groups
                .iter()
                .map(|group| group.kind.clone())
                .collect(),
            None => {
                let root = directory.get_root().display();
                ensure!(
                    directory.get_manifest_path().exists(),
                    "no cluster is stored in {root}; pass --topology FILE to create one"
                );
                directory
                    .load_manifest()?
                    .nodes
                    .into_iter()
                    .map(|node| node.kind)
                    .collect()
            }
        };
        let source_directory = self.prepare_executables(&kinds)?;

        let _lock = lock_directory(directory.get_root())?;
        let previous_manifest = directory.load_manifest().ok();
        let manifest = match &topology {
            Some(topology) => directory.apply_topology(topology)?,
            None => directory.load_manifest()?,
        };
        let mut is_changed = previous_manifest.as_ref() != Some(&manifest);
        if let Some(source_directory) = source_directory {
            for kind in &kinds {
                is_changed |= copy_executable(
                    &source_directory.join(kind),
                    &get_executable_path(directory.get_root(), kind),
                )?;
            }
        }
        let cluster = Cluster {
            directory,
            manifest,
        };
        let is_running = |node| matches!(cluster.find_process(node), Ok(Some(_)));
        if is_changed && cluster.manifest.nodes.iter().any(is_running) {
            eprintln!(
                "warning: running nodes keep their old executables and settings until they restart"
            );
        }
        Ok(cluster)
    }
}
