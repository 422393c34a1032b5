//! `restore` and `accept-loss`, which change the directories of a stopped cluster.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pavane_runtime::config::{ClusterDirectory, ClusterId, Manifest, NodeEntry};

use super::Cluster;
use super::accept_loss::{OfflineArguments, get_restore_time_ms, list_hosted_nodes};
use super::backup::{
    BackupIndex, INSTALLED_DIRECTORIES, list_stored_groups, load_index, verify_not_backup,
};
use super::directory_copy::{Checksums, DirectoryCopy};
use super::node_exchange::{NodeExchange, REPLACED_PREFIX, STAGING_NAME};
use crate::files::{create_private_directory, lock_directory, sync_path, update_file};
use crate::output::{format_count, print_line};

fn describe_other_cluster(saved: &Manifest, cluster_id: ClusterId, root: &Path) -> String {
    format!(
        "the backup is of cluster {}, but {} holds cluster {cluster_id}; restore it to an empty --data-dir",
        saved.cluster_id,
        root.display()
    )
}

/// Returns whether a restore is complete without the new machine of `node`, whose move the manifest `saved`
/// lacks. That machine has no backup if the move followed this one, and nothing shows whether it did.
fn is_restorable_after_move(
    node: &NodeEntry,
    saved_node: &NodeEntry,
    current: &Manifest,
    saved: &Manifest,
) -> bool {
    let replicas =
        (current.nodes.iter().zip(&saved.nodes)).filter(|(other, _)| other.group == node.group);
    let unmoved_replicas = replicas
        .clone()
        .filter(|(new, old)| new.generation == old.generation);
    // An unreplicated node moves without its data only if it stores none.
    node.generation > saved_node.generation
        && node.data_move_generation <= saved_node.generation
        && (node.group.is_none() || 2 * unmoved_replicas.count() > replicas.count())
}

fn verify_same_cluster(
    current: &Manifest,
    saved: &Manifest,
    directory: &ClusterDirectory,
    index: &BackupIndex,
) -> Result<()> {
    let root = directory.get_root();
    ensure!(
        current.cluster_id == saved.cluster_id,
        describe_other_cluster(saved, current.cluster_id, root)
    );
    let root = root.display();
    for saved_node in &saved.nodes {
        let node = current
            .find_node(&saved_node.name)
            .map(|index| &current.nodes[index]);
        let is_missed_move = |node| {
            index.was_stopped
                && !directory.has_current_directory(node, current.cluster_id)
                && is_restorable_after_move(node, saved_node, current, saved)
        };
        ensure!(
            node.is_some_and(
                |node| node.generation == saved_node.generation || is_missed_move(node)
            ),
            "node `{}` has another placement in {root} than in the backup; restore it to an empty --data-dir on every machine",
            saved_node.name
        );
    }
    Ok(())
}

fn has_entries(directory: &Path) -> bool {
    fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some())
}

/// Returns the manifest of `directory`, or `None` if it has no readable copy of one.
fn find_current_manifest(
    directory: &ClusterDirectory,
    saved: &Manifest,
    index: &BackupIndex,
) -> Result<Option<Manifest>> {
    let root = directory.get_root();
    let manifest = match directory.find_manifest() {
        Err(_) if !directory.get_manifest_path().exists() => None,
        result => result?,
    };
    if let Some(manifest) = manifest {
        verify_same_cluster(&manifest, saved, directory, index)?;
        return Ok(Some(manifest));
    }
    for cluster_id in directory.list_recorded_clusters() {
        ensure!(
            cluster_id == saved.cluster_id,
            describe_other_cluster(saved, cluster_id, root)
        );
    }
    Ok(None)
}

/// Fails if the restore would change the backup at `backup_path`, or another one.
fn verify_location(directory: &ClusterDirectory, backup_path: &Path) -> Result<()> {
    verify_not_backup(directory)?;
    let backup_path = backup_path.canonicalize()?;
    for name in ["nodes", STAGING_NAME] {
        let path = directory.get_root().join(name);
        ensure!(
            !path
                .canonicalize()
                .is_ok_and(|path| backup_path.starts_with(path)),
            "the backup is inside {}, which the restore changes; move it elsewhere",
            path.display()
        );
    }
    Ok(())
}

/// Fails if the backup, whose manifest has `saved_node_count` nodes, has no replica of a group whose data
/// it would replace.
fn verify_groups(cluster: &Cluster, index: &BackupIndex, saved_node_count: usize) -> Result<()> {
    let saved_nodes = &cluster.manifest.nodes[..saved_node_count];
    let listed_nodes = (saved_nodes.iter()).filter(|node| index.node_names.contains(&node.name));
    let saved_groups = BTreeSet::from_iter(listed_nodes.map(NodeEntry::get_group_name));
    for node in list_stored_groups(cluster)?.into_iter().flatten() {
        ensure!(
            saved_groups.contains(node.get_group_name()) || !saved_nodes.contains(node),
            "the backup has no data of `{}`, which this directory has stored; use this machine's complete backup, or an empty --data-dir",
            node.get_group_name()
        );
    }
    Ok(())
}

/// Copies the nodes' files from the backup into a subdirectory of each node's directory, and verifies them.
fn stage_nodes<'a>(
    cluster: &'a Cluster,
    backup: &ClusterDirectory,
    index: &BackupIndex,
) -> Result<Vec<(&'a str, NodeExchange)>> {
    for name in &index.node_names {
        ensure!(
            cluster.manifest.find_node(name).is_some(),
            "the backup lists the unknown node `{name}`"
        );
    }
    let (mut exchanges, mut checksums) = (Vec::new(), Checksums::new());
    for NodeEntry { name, .. } in &cluster.manifest.nodes {
        let path = cluster.directory.get_node_directory(name);
        let is_saved = index.node_names.contains(name);
        if !is_saved && !path.exists() {
            continue;
        }
        let exchange = NodeExchange::prepare(path)?;
        if is_saved {
            let copy = DirectoryCopy::create(
                backup.get_node_directory(name),
                exchange.get_staging_path(),
            )?;
            let copy = copy.with_context(|| {
                format!(
                    "{} lacks the directory of node `{name}`",
                    backup.get_root().display()
                )
            })?;
            copy.set_modes(0o600)?;
            copy.sync_files()?;
            checksums.extend(copy.compute_checksums(&Path::new("nodes").join(name))?);
        }
        exchanges.push((name.as_str(), exchange));
    }
    for (path, expected) in &index.checksums {
        ensure!(
            checksums.get(path) == Some(expected),
            "nothing was restored: {} is missing or fails its checksum",
            backup.get_root().join(path).display()
        );
    }
    Ok(exchanges)
}

/// Copies those of `bin/` and `tls/` that `root` lacks to `staging_path`, and returns their names.
fn stage_installed_directories(
    root: &Path,
    backup_path: &Path,
    staging_path: &Path,
) -> Result<Vec<&'static str>> {
    let mut names = Vec::new();
    for name in INSTALLED_DIRECTORIES {
        if !has_entries(&root.join(name))
            && let Some(copy) =
                DirectoryCopy::create(backup_path.join(name), staging_path.join(name))?
        {
            copy.set_modes(if name == "bin" { 0o700 } else { 0o600 })?;
            copy.sync_files()?;
            names.push(name);
        }
    }
    Ok(names)
}

/// Adds the placement of the backup's manifest `saved` to `cluster.json`, or creates that file. The directories that a restore
/// replaces may hold the only record of a move, without which its repetition would refuse the backup.
fn save_restored_placement(cluster: &Cluster, saved: &Manifest) -> Result<()> {
    let directory = &cluster.directory;
    if !directory.get_manifest_path().exists() {
        return Ok(directory.save_manifest(&cluster.manifest)?);
    }
    // `cluster.manifest` may also have moves from after the backup, which the restore discards.
    let mut stored = directory.load_manifest()?;
    if (stored.merge_placement(&saved.get_placement())).is_ok_and(|indices| !indices.is_empty()) {
        directory.save_manifest(&stored)?;
    }
    Ok(())
}

impl OfflineArguments {
    /// Replaces the files of this machine's nodes. A refusal changes nothing. After an interruption,
    /// either the old files are in place or no node starts.
    pub fn restore_backup(&self, backup_path: &Path) -> Result<()> {
        let (directory, index) = (
            self.directory.resolve_directory()?,
            load_index(backup_path)?,
        );
        let (root, backup) = (
            &directory.get_root().to_owned(),
            ClusterDirectory::new(backup_path),
        );
        verify_location(&directory, backup_path)?;
        create_private_directory(root)?;
        let _lock = lock_directory(root)?;
        // An interrupted restore leaves it behind.
        _ = fs::remove_dir_all(root.join(STAGING_NAME));
        let staging_directory = tempfile::Builder::new()
            .prefix(STAGING_NAME)
            .rand_bytes(0)
            .tempdir_in(root)?;
        let staging = ClusterDirectory::new(staging_directory.path());
        update_file(
            &staging.get_manifest_path(),
            serde_json::to_vec(&index.manifest)?,
        )?;
        let mut saved_manifest = staging.load_manifest()?;
        backup.merge_recorded_placements(&mut saved_manifest);
        let saved_node_count = saved_manifest.nodes.len();
        let cluster = Cluster {
            manifest: find_current_manifest(&directory, &saved_manifest, &index)?
                .unwrap_or_else(|| saved_manifest.clone()),
            directory,
        };

        verify_groups(&cluster, &index, saved_node_count)?;
        let installed_names = stage_installed_directories(root, backup_path, staging.get_root())?;
        let tls_root = match installed_names.contains(&"tls") {
            true => staging.get_root(),
            false => root,
        };
        let _node_locks = self.verify_stopped(&cluster, tls_root)?;
        let time_ms = get_restore_time_ms(&cluster, index.time_ms)?;
        let hosted_nodes = list_hosted_nodes(&cluster)?;
        let exchanges = stage_nodes(&cluster, &backup, &index)?;

        cluster.directory.begin_restore()?;
        for name in installed_names {
            fs::rename(staging.get_root().join(name), root.join(name))
                .with_context(|| format!("cannot create {}", root.join(name).display()))?;
        }
        save_restored_placement(&cluster, &saved_manifest)?;
        let replaced_name = format!("{REPLACED_PREFIX}{time_ms}");
        let kept_path = root.join(&replaced_name);
        let mut linked_paths: Vec<PathBuf> = Vec::new();
        let restored_names = BTreeSet::from_iter(exchanges.iter().map(|(name, _)| *name));
        for (name, exchange) in exchanges {
            linked_paths.extend(exchange.exchange_files(&replaced_name, &kept_path.join(name))?);
        }
        for (node_index, node) in cluster.manifest.nodes.iter().enumerate() {
            let name = &node.name;
            let is_added = node_index >= saved_node_count
                && (restored_names.contains(name.as_str()) || hosted_nodes.contains(&node));
            // The backup also has the directories that moved nodes have left behind.
            let generation = backup.load_last_generation(name, cluster.manifest.cluster_id);
            if is_added
                || index.node_names.contains(name)
                    && generation.unwrap_or(0) >= node.min_data_generation
            {
                (cluster.directory).activate_restored_directory(
                    &cluster.manifest,
                    node,
                    time_ms,
                )?;
            }
            if node_index >= saved_node_count {
                (cluster.directory).issue_permit(cluster.manifest.cluster_id, name, time_ms)?;
            }
        }
        sync_path(&root.join("nodes"))?;
        cluster.directory.finish_restore()?;

        if kept_path.exists() {
            print_line(format_args!(
                "Moved the previous data to {}",
                kept_path.display()
            ))?;
        }
        for path in linked_paths {
            print_line(format_args!(
                "  It links to {}, on that node's disk",
                path.display()
            ))?;
        }
        print_line(format_args!(
            "Restored {}. Once every machine is restored, run `pavane cluster up`",
            format_count(index.node_names.len(), "node")
        ))
    }
}
