//! `backup`, `restore` and `accept-loss`.

use std::fs;
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use pavane_runtime::config::{ClusterDirectory, Manifest, NodeEntry, RestoreMarker};
use serde::{Deserialize, Serialize};

use super::directory_copy::{Checksums, DirectoryCopy, compute_checksums, sync_path};
use super::status::{NodeReport, StatusClient};
use super::{Cluster, signal};
use crate::files::{create_private_directory, lock_directory, read_bytes, update_file};
use crate::output::{format_count, print_line};

const FORMAT_VERSION: u32 = 1;
/// Written last, so that an interrupted backup has none.
const INDEX_NAME: &str = "backup.json";
const STAGING_NAME: &str = "restoring";
/// What a machine needs besides the manifest and its nodes' directories.
const INSTALLED_DIRECTORIES: [&str; 2] = ["bin", "tls"];

/// It holds the manifest, so that a backup cannot be started without a restore.
#[derive(Serialize, Deserialize)]
struct BackupIndex {
    version: u32,
    time_ms: u64,
    node_names: Vec<String>,
    manifest: serde_json::Value,
    /// Those of the nodes' files. A backup of release 0.3.0 has none.
    #[serde(default)]
    checksums: Checksums,
}

fn get_unix_time_ms() -> Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?)
}

/// Returns a node that answers, and that was not started from this cluster directory.
fn find_other_running_node(cluster: &Cluster) -> Result<Option<&NodeEntry>> {
    let mut nodes = Vec::new();
    for node in &cluster.manifest.nodes {
        nodes.extend(cluster.find_process(node)?.is_none().then_some(node));
    }
    let reports = StatusClient::new(cluster)?.query_nodes(&nodes)?;
    let index = reports.iter().position(NodeReport::is_active);
    Ok(index.map(|index| nodes[index]))
}

/// Fails if every node of a group that has stored data here lacks a segment of its log in `backup`.
fn verify_stored_data(cluster: &Cluster, backup: &ClusterDirectory) -> Result<()> {
    for replicas in cluster.manifest.list_groups() {
        let has_log = |node: &NodeEntry| {
            let directory = backup.get_node_directory(&node.name);
            pavane_wal::Directory::has_all_segments(&directory)
        };
        if replicas.iter().any(has_log) {
            continue;
        }
        for node in replicas.iter().filter(|node| node.is_local()) {
            let path = cluster.directory.get_node_directory(&node.name);
            // A moved node leaves its marker behind.
            let is_hosted = path.exists() || cluster.find_process(node)?.is_some();
            ensure!(
                !is_hosted || cluster.directory.load_storage_marker(&node.name)?.is_none(),
                "the stored data of node `{}` is missing from {}",
                node.name,
                path.display()
            );
        }
    }
    Ok(())
}

/// Copies the directories of this machine's nodes as they are at one instant.
pub fn create_backup(cluster: &Cluster, backup_path: &Path) -> Result<()> {
    let root = cluster.directory.get_root();
    let _lock = lock_directory(root)?;
    let verify_other_nodes = || match find_other_running_node(cluster)? {
        Some(node) => bail!(
            "node `{}` runs outside {}. Copies from different times do not fit together, so pause or stop \
             the nodes of every machine, then run `pavane cluster backup` on each",
            node.name,
            root.display()
        ),
        None => Ok(()),
    };
    verify_other_nodes()?;
    create_private_directory(backup_path)?;
    ensure!(
        fs::read_dir(backup_path)?.next().is_none(),
        "{} is not empty",
        backup_path.display()
    );

    let backup = ClusterDirectory::new(backup_path);
    let (mut copies, mut node_names) = (Vec::new(), Vec::new());
    for NodeEntry { name, .. } in &cluster.manifest.nodes {
        if let Some(copy) = DirectoryCopy::create(
            cluster.directory.get_node_directory(name),
            backup.get_node_directory(name),
        )? {
            copies.push(copy);
            node_names.push(name.clone());
        }
    }
    ensure!(
        !copies.is_empty(),
        "no node has a directory in {}",
        root.display()
    );

    let mut running = signal::list_running_nodes(cluster, &cluster.manifest.nodes)?;
    running.retain(|(_, process)| !process.is_paused());
    let running: Vec<_> = running.into_iter().map(|(node, _)| node).collect();
    let pause_start = Instant::now();
    if !running.is_empty() {
        let update_copies = || copies.iter_mut().try_for_each(DirectoryCopy::update_files);
        signal::run_while_paused(cluster, &running, update_copies)?;
    }
    let pause_duration = pause_start.elapsed();
    verify_stored_data(cluster, &backup)?;
    let checksums = compute_checksums(&copies, backup_path)?;

    for name in INSTALLED_DIRECTORIES {
        copies.extend(DirectoryCopy::create(
            root.join(name),
            backup_path.join(name),
        )?);
    }
    copies.iter().try_for_each(DirectoryCopy::sync_files)?;
    verify_other_nodes()?;
    let index = BackupIndex {
        version: FORMAT_VERSION,
        time_ms: get_unix_time_ms()?,
        node_names,
        checksums,
        manifest: serde_json::from_slice(&read_bytes(&cluster.directory.get_manifest_path())?)?,
    };
    let index_path = backup_path.join(INDEX_NAME);
    update_file(&index_path, serde_json::to_vec_pretty(&index)?)?;
    for path in [&index_path, backup_path, &backup_path.join("..")] {
        sync_path(path)?;
    }
    print_line(format_args!(
        "Copied {} to {}, with a pause of {} ms",
        format_count(index.node_names.len(), "node"),
        backup_path.display(),
        pause_duration.as_millis()
    ))
}

fn load_index(backup_path: &Path) -> Result<BackupIndex> {
    let path = backup_path.join(INDEX_NAME);
    ensure!(
        path.exists(),
        "{} is not a complete backup: it has no {INDEX_NAME}",
        backup_path.display()
    );
    let index: BackupIndex = serde_json::from_slice(&read_bytes(&path)?)
        .with_context(|| format!("cannot parse {}", path.display()))?;
    ensure!(
        index.version == FORMAT_VERSION,
        "{} has version {}; expected {FORMAT_VERSION}",
        path.display(),
        index.version
    );
    Ok(index)
}

fn verify_stopped(cluster: &Cluster) -> Result<()> {
    let local = signal::list_running_nodes(cluster, &cluster.manifest.nodes)?;
    match local
        .first()
        .map(|(node, _)| *node)
        .or(find_other_running_node(cluster)?)
    {
        Some(node) => bail!(
            "node `{}` is running; first run `pavane cluster down` on every machine",
            node.name
        ),
        None => Ok(()),
    }
}

/// Protocols derive counters that never repeat from this time, so it must exceed all earlier ones.
fn get_restore_time_ms(cluster: &Cluster, backup_time_ms: u64) -> Result<u64> {
    let mut last_time_ms = backup_time_ms;
    for NodeEntry { name, .. } in &cluster.manifest.nodes {
        let restore = cluster
            .directory
            .load_restore_marker(name)?
            .map_or(0, |marker| marker.time_ms);
        let storage = cluster
            .directory
            .load_storage_marker(name)?
            .map_or(0, |marker| marker.restore_time_ms);
        last_time_ms = last_time_ms.max(restore).max(storage);
    }
    let time_ms = get_unix_time_ms()?;
    ensure!(
        time_ms > last_time_ms,
        "the clock shows Unix time {time_ms} ms, but a backup or restore took place at {last_time_ms} ms; correct the clock"
    );
    Ok(time_ms)
}

fn verify_same_cluster(current: &Manifest, saved: &Manifest, root: &Path) -> Result<()> {
    let root = root.display();
    ensure!(
        current.cluster_id == saved.cluster_id,
        "the backup is of cluster {}, but {root} holds cluster {}; restore it to an empty --data-dir",
        saved.cluster_id,
        current.cluster_id
    );
    for saved_node in &saved.nodes {
        let node = current
            .find_node(&saved_node.name)
            .map(|index| &current.nodes[index]);
        ensure!(
            node.is_some_and(|node| node.generation == saved_node.generation),
            "node `{}` has another placement in {root} than in the backup; restore it to an empty --data-dir on every machine",
            saved_node.name
        );
    }
    Ok(())
}

/// Replaces the directories of this machine's nodes. An interruption leaves either the old ones or none.
pub fn restore_backup(directory: ClusterDirectory, backup_path: &Path) -> Result<()> {
    let index = load_index(backup_path)?;
    let root = &directory.get_root().to_owned();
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
    let saved_manifest = staging.load_manifest()?;
    let is_installed = directory.get_manifest_path().exists();
    let manifest = if is_installed {
        directory.load_manifest()?
    } else {
        saved_manifest.clone()
    };
    verify_same_cluster(&manifest, &saved_manifest, root)?;

    if !is_installed {
        for name in INSTALLED_DIRECTORIES {
            let copy = DirectoryCopy::create(backup_path.join(name), root.join(name))?;
            copy.iter().try_for_each(DirectoryCopy::sync_files)?;
        }
    }
    let cluster = Cluster {
        directory,
        manifest,
    };
    verify_stopped(&cluster)?;
    let marker = RestoreMarker {
        time_ms: get_restore_time_ms(&cluster, index.time_ms)?,
        accepts_loss: false,
    };
    let backup = ClusterDirectory::new(backup_path);
    let mut copies = Vec::new();
    for name in &index.node_names {
        ensure!(
            cluster.manifest.find_node(name).is_some(),
            "the backup lists the unknown node `{name}`"
        );
        let copy = DirectoryCopy::create(
            backup.get_node_directory(name),
            staging.get_node_directory(name),
        )?
        .with_context(|| {
            format!(
                "{} lacks the directory of node `{name}`",
                backup_path.display()
            )
        })?;
        copy.sync_files()?;
        copies.push(copy);
    }
    let checksums = compute_checksums(&copies, staging.get_root())?;
    for (path, expected) in &index.checksums {
        ensure!(
            checksums.get(path) == Some(expected),
            "nothing was restored: {} is missing or fails its checksum",
            backup_path.join(path).display()
        );
    }
    for name in &index.node_names {
        staging.save_restore_marker(name, marker)?;
    }

    let rename_path = |source: &Path, destination: &Path| {
        fs::rename(source, destination).with_context(|| {
            format!(
                "cannot rename {} to {}",
                source.display(),
                destination.display()
            )
        })
    };
    let (nodes_path, replaced_path) = (
        root.join("nodes"),
        root.join(format!("replaced-{}", marker.time_ms)),
    );
    if nodes_path.exists() {
        rename_path(&nodes_path, &replaced_path)?;
        print_line(format_args!(
            "Moved the previous data to {}",
            replaced_path.display()
        ))?;
    }
    rename_path(&staging.get_root().join("nodes"), &nodes_path)?;
    sync_path(root)?;
    // Last, so that an interrupted restore cannot be started as a new, empty cluster.
    if !is_installed {
        cluster.directory.save_manifest(&cluster.manifest)?;
    }
    print_line(format_args!(
        "Restored {}. Once every machine is restored, run `pavane cluster up`",
        format_count(index.node_names.len(), "node")
    ))
}

/// Lets the next start continue with whatever the directories hold.
pub fn accept_loss(cluster: &Cluster) -> Result<()> {
    let _lock = lock_directory(cluster.directory.get_root())?;
    verify_stopped(cluster)?;
    let marker = RestoreMarker {
        time_ms: get_restore_time_ms(cluster, 0)?,
        accepts_loss: true,
    };
    let directory = &cluster.directory;
    for replicas in cluster.manifest.list_groups() {
        let mut nodes = Vec::new();
        for node in replicas {
            let has_run_here = directory.get_node_directory(&node.name).exists()
                || directory.load_storage_marker(&node.name)?.is_some();
            nodes.extend(has_run_here.then_some(node));
        }
        if nodes.is_empty() {
            nodes.extend(replicas.iter().filter(|node| node.is_local()));
        }
        for node in nodes {
            directory.save_restore_marker(&node.name, marker)?;
        }
    }
    print_line(
        "The next start continues without the data that is lost. Run this on every machine, then `pavane cluster up`",
    )
}
