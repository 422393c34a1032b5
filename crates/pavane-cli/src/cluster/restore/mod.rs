//! `restore`, which creates a new cluster with the data of a backup.

mod previous_files;
mod saved_cluster;

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pavane_runtime::backup::{IMAGE_NAME, ImageChunk};
use pavane_runtime::config::{ClusterDirectory, Manifest, NodeEntry, Topology};
use pavane_runtime::control::BuildDescription;
use pavane_runtime::tls::Certificates;
use tempfile::{TempDir, TempPath};

use super::accept_loss::{OfflineArguments, get_restore_time_ms};
use super::backup::index::{create_private_file, verify_not_backup};
use super::bootstrap::list_durable_nodes;
use super::builds::Build;
use super::install::InstallArguments;
use super::status::StatusClient;
use super::{Cluster, signal};
use crate::files::{copy_executable, create_private_directory, lock_directory, sync_path};
use crate::output::{format_count, print_line};
use saved_cluster::SavedCluster;

#[derive(clap::Args, Debug)]
pub struct RestoreArguments {
    /// The output of `pavane cluster backup`. For release 0.5.0 or earlier, those of all machines
    #[arg(required = true, value_name = "BACKUP")]
    backups: Vec<PathBuf>,
    /// Restores although the backups lack half of a group or more, which may then need `accept-loss`
    #[arg(long)]
    allow_incomplete: bool,
    #[command(flatten)]
    pub(super) offline: OfflineArguments,
    #[command(flatten)]
    install: InstallArguments,
}

/// Returns the cluster that the restore replaces.
fn find_previous_cluster(
    directory: &ClusterDirectory,
    saved: &Manifest,
) -> Result<Option<Cluster>> {
    let mut previous = match Cluster::find(directory) {
        Err(_) if !directory.get_manifest_path().try_exists()? => None,
        result => result?,
    };
    if let Some(Cluster { manifest, .. }) = &mut previous {
        if manifest.cluster_id == saved.cluster_id {
            // No running node tells this directory of a move. After a contradiction, its own placement holds.
            _ = manifest.merge_placement(&saved.get_placement());
        }
        ensure!(
            manifest.get_first_cluster_id() == saved.get_first_cluster_id(),
            "the backup is of cluster {}, but {} holds the unrelated cluster {}; restore it to an empty --data-dir",
            saved.cluster_id,
            directory.get_root().display(),
            manifest.cluster_id
        );
    }
    Ok(previous)
}

/// Writes the image of each of `nodes` into its directory. Dropping a result deletes that image.
fn write_images(
    cluster: &Cluster,
    nodes: &[&NodeEntry],
    saved: &SavedCluster,
) -> Result<Vec<TempPath>> {
    let (mut images, mut paths_by_parts) = (Vec::new(), BTreeMap::new());
    for node in nodes {
        let directory = cluster.directory.get_node_directory(&node.name);
        let (path, parts) = (directory.join(IMAGE_NAME), saved.parts.get(&node.name));
        create_private_directory(&directory)?;
        // That of an interrupted restore may be linked to another node's.
        _ = fs::remove_file(&path);
        images.push(TempPath::try_from_path(&path)?);
        // The replicas of a group have equal images.
        let equal_path = paths_by_parts.insert(parts, path.clone());
        if equal_path.is_none_or(|equal_path| fs::hard_link(equal_path, &path).is_err()) {
            let mut output = BufWriter::new(create_private_file(&path)?);
            (parts.into_iter().flatten()).try_for_each(|part| part.write_chunks(&mut output))?;
            ImageChunk::Trailer(cluster.manifest.cluster_id.0).write_frame(&mut output)?;
            output
                .flush()
                .with_context(|| format!("cannot write {}", path.display()))?;
            sync_path(&path)?;
        }
        sync_path(&directory)?;
    }
    Ok(images)
}

impl RestoreArguments {
    fn verify_location(&self, directory: &ClusterDirectory) -> Result<()> {
        verify_not_backup(directory)?;
        if let Ok(nodes_path) = directory.get_root().join("nodes").canonicalize() {
            for path in &self.backups {
                ensure!(
                    !path.canonicalize()?.starts_with(&nodes_path),
                    "the backup is inside {}, which the restore changes; move it elsewhere",
                    nodes_path.display()
                );
            }
        }
        Ok(())
    }

    /// Returns the build that the arguments name, or else the installed one, or else that of the backup, which
    /// it copies to `staging` since an archive may have lost the modes of its files.
    fn select_build(
        &self,
        layout: &Cluster,
        saved: &SavedCluster,
        staging: &Path,
    ) -> Result<Build> {
        let (kinds, installed) = (layout.list_kinds(), layout.directory.get_root().join("bin"));
        let has_all_kinds =
            |directory: &Path| kinds.iter().all(|kind| directory.join(kind).exists());
        let is_current = |build: &Build| {
            build
                .descriptions
                .values()
                .all(BuildDescription::has_cluster_versions)
        };
        let directory = if self.install.names_build() {
            (self.install.prepare_executables(&kinds)?).expect("the arguments name a build")
        } else if has_all_kinds(&installed)
            && is_current(&Build::inspect(&installed, kinds.clone()))
        {
            installed
        } else {
            let source = (saved.executables.as_deref().filter(|path| has_all_kinds(path)))
                .context("the backup has no executables of this release; pass --executables DIR or --package NAME")?;
            for kind in &kinds {
                copy_executable(&source.join(kind), &staging.join(kind))?;
            }
            staging.to_owned()
        };
        let build = Build::inspect(&directory, kinds.clone());
        ensure!(
            is_current(&build),
            "nothing was restored: the selected executables are of another release of Pavane; pass --executables DIR or --package NAME with a current build"
        );
        (kinds.first().iter())
            .try_for_each(|kind| self.install.validate_topology(&directory.join(kind)))?;
        build.verify_executables()?;
        Ok(build)
    }

    /// A refusal changes nothing. An interrupted restore can be repeated, and leaves lost disks until then.
    pub fn restore_backup(&self) -> Result<()> {
        let directory = self.offline.directory.resolve_directory()?;
        let (root, saved) = (directory.get_root(), SavedCluster::load(&self.backups)?);
        self.verify_location(&directory)?;
        let topology = self
            .install
            .topology
            .as_deref()
            .map(Topology::load)
            .transpose()?;
        create_private_directory(root)?;
        let _lock = lock_directory(root)?;
        let previous = find_previous_cluster(&directory, &saved.manifest)?;
        let mut manifest = match (&topology, &previous) {
            (Some(topology), _) => Manifest::resolve_topology(topology, None)?,
            (None, Some(previous)) => previous.manifest.clone(),
            // The original may keep running.
            (None, None) => saved
                .manifest
                .clone()
                .with_free_ports()
                .map_err(anyhow::Error::msg)?,
        };
        manifest.initial_version = saved.manifest.initial_version;
        manifest.add_missing_machines();
        saved.verify_witnesses(&manifest)?;
        let mut cluster = Cluster {
            directory: directory.clone(),
            manifest,
        };
        let _node_locks = match &previous {
            // An interrupted restore may have set the certificates aside.
            Some(previous) if topology.is_some() && StatusClient::new(previous).is_err() => {
                signal::lock_node_directories(previous, &previous.manifest.nodes)?
            }
            Some(previous) => self.offline.verify_stopped(previous)?,
            None => signal::lock_node_directories(&cluster, &cluster.manifest.nodes)?,
        };
        let staging = TempDir::new_in(root)?;
        let build = self.select_build(&cluster, &saved, staging.path())?;

        let is_scalable = |kind: &str| {
            topology.is_none()
                || build
                    .descriptions
                    .values()
                    .any(|build| build.scalable_kinds.contains(kind))
        };
        let start_time_ms = (previous.as_ref()).map_or(Ok(0), |previous| {
            directory.load_max_start_time_ms(&previous.manifest)
        })?;
        cluster.manifest =
            (saved
                .manifest
                .create_restored(cluster.manifest, is_scalable, start_time_ms))
            .map_err(anyhow::Error::msg)?;
        saved.keep_stored_generations(&mut cluster.manifest);
        let time_ms = get_restore_time_ms(previous.as_ref().unwrap_or(&cluster), saved.time_ms)?;
        saved.verify_durable_kinds(&cluster.manifest, &build)?;
        if !self.allow_incomplete {
            saved.verify_completeness(&cluster.manifest, &build)?;
        }
        let entries = cluster.manifest.nodes.clone();
        let mut nodes = list_durable_nodes(&entries, &build);
        nodes.retain(|node| !saved.is_lost(node));
        cluster.manifest.record_pending_images(&nodes);
        let Cluster { manifest, .. } = &cluster;
        let images = write_images(&cluster, &nodes, &saved).context("nothing was restored")?;

        // Certificates name their hosts. Those of another authority are the operator's own, as are all without a cluster.
        let tls_path = directory.get_tls_directory();
        let keeps_certificates = tls_path.join("ca.pem").try_exists()?
            && (previous.is_none()
                || topology.is_none()
                || Certificates::load(&tls_path)
                    .is_ok_and(|files| files.has_external_node_certificate()));
        previous_files::set_aside_files(root, time_ms, keeps_certificates)?;
        if manifest.tls && !keeps_certificates {
            pavane_runtime::tls::generate_certificates(&tls_path, &manifest.list_hosts())?;
        }
        build.install(&cluster, false)?;
        previous_files::set_aside_earlier_release(&cluster, time_ms)?;
        directory.install_manifest(manifest)?;
        for (node, image) in nodes.into_iter().zip(images) {
            image.keep()?;
            directory.issue_permit(manifest.cluster_id, &node.name, time_ms)?;
        }
        print_line(format_args!(
            "Restored {} as the new cluster {}. {}",
            format_count(manifest.list_current_nodes().count(), "node"),
            manifest.cluster_id,
            match manifest.list_current_nodes().all(NodeEntry::is_local) {
                true => "Start it with `pavane cluster up`",
                false =>
                    "As after `init`, start each machine from an empty directory, and then run `pavane cluster bootstrap` here, which sends the data",
            }
        ))
    }
}
