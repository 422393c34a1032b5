//! Puts the manifest, certificates and executables into a cluster directory.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail, ensure};
use pavane_runtime::config::{ClusterDirectory, Topology};

use super::{Cluster, get_executable_path};
use crate::files::{copy_executable, create_private_directory, lock_directory};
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
    /// Lets a node's executable compare the topology with its protocol, before anything is installed.
    /// One for another platform or from an older version cannot; its nodes report a mistake at their start.
    fn validate_topology(&self, executable_path: &Path) -> Result<()> {
        let Some(topology_path) = &self.topology else {
            return Ok(());
        };
        let mut command = Command::new(executable_path);
        match command.arg("--check-topology").arg(topology_path).output() {
            Ok(output) if output.status.code() == Some(1) => {
                bail!("{}", String::from_utf8_lossy(&output.stderr).trim_end())
            }
            _ => Ok(()),
        }
    }

    /// Returns the directory of the executables to install, after building them if necessary.
    fn prepare_executables(&self, kinds: &BTreeSet<String>) -> Result<Option<PathBuf>> {
        if let Some(directory) = &self.executables {
            if let Some(kind) = kinds.iter().find(|kind| directory.join(kind).is_file()) {
                self.validate_topology(&directory.join(kind))?;
            }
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
        if let Some(path) = paths.values().next() {
            self.validate_topology(path)?;
        }
        for kind in kinds {
            ensure!(
                paths.contains_key(kind),
                "the cluster has node kind `{kind}`, but package `{}` declares only: {}",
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

        create_private_directory(directory.get_root())?;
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
                "warning: running nodes keep their old executables and settings until `pavane cluster restart`"
            );
        }
        Ok(cluster)
    }
}
