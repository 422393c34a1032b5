//! `backup`, and the format of its output.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use pavane_runtime::config::{ClusterDirectory, NodeEntry};
use serde::{Deserialize, Serialize};

use super::build_directories::BuildDirectories;
use super::directory_copy::{Checksums, DirectoryCopy};
use super::signal::RunningNode;
use super::status::{NodeReport, StatusClient, is_started_from_directory};
use super::{Cluster, signal};
use crate::files::{create_private_directory, lock_directory, read_bytes, save_file};
use crate::output::{format_count, print_line};

const FORMAT_VERSION: u32 = 1;
/// Written last, so that an interrupted backup has none.
const INDEX_NAME: &str = "backup.json";
/// What a machine needs besides the manifest and its nodes' directories.
pub const INSTALLED_DIRECTORIES: [&str; 2] = ["bin", "tls"];

/// It holds the manifest, so that a backup cannot be started without a restore.
#[derive(Serialize, Deserialize)]
pub struct BackupIndex {
    version: u32,
    pub time_ms: u64,
    pub node_names: Vec<String>,
    pub manifest: serde_json::Value,
    /// Those of the nodes' files. A backup of release 0.3.0 has none.
    #[serde(default)]
    pub checksums: Checksums,
    /// Whether no node of the machine was running. Its manifest may then lack an earlier move.
    #[serde(default)]
    pub was_stopped: bool,
}

pub fn get_unix_time_ms() -> Result<u64> {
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

/// Fails if `directory` is a backup. A node that started in it would invalidate its checksums.
pub fn verify_not_backup(directory: &ClusterDirectory) -> Result<()> {
    let root = directory.get_root();
    ensure!(
        !root.join(INDEX_NAME).exists() || directory.get_manifest_path().exists(),
        "{0} is a backup, not a data directory; run `pavane cluster restore {0} --data-dir DIR` with another directory",
        root.display()
    );
    Ok(())
}

/// Lists the machines of the nodes that have their current directory here.
fn list_hosted_machines(cluster: &Cluster) -> BTreeSet<&Option<String>> {
    let cluster_id = cluster.manifest.cluster_id;
    let nodes = (cluster.manifest.nodes.iter())
        .filter(|node| cluster.directory.has_current_directory(node, cluster_id));
    nodes.map(|node| &node.machine).collect()
}

/// Returns whether the directory of `node` is a link to a disk of another machine, as in a copy of that
/// machine's data directory.
pub fn has_copied_link(cluster: &Cluster, node: &NodeEntry) -> bool {
    let path = cluster.directory.get_node_directory(&node.name);
    if !path.is_symlink() || path.exists() {
        return false;
    }
    let machines = list_hosted_machines(cluster);
    !machines.is_empty() && !machines.contains(&node.machine)
}

/// Lists the machines of other hosts whose files are here only as part of a copy of their data directory.
///
/// `pavane cluster` writes a pid file only where the node's address is local, so a node behind a translated
/// address has none. A machine whose address is down for now has an original progress record.
fn list_copied_remote_machines(cluster: &Cluster) -> Result<BTreeSet<&Option<String>>> {
    let nodes = &cluster.manifest.nodes;
    let mut machines = BTreeSet::new();
    if nodes
        .iter()
        .any(|node| is_started_from_directory(cluster, node))
    {
        let remote_nodes =
            (nodes.iter()).filter(|node| cluster.get_pid_path(node).exists() && !node.is_local());
        machines.extend(remote_nodes.map(|node| &node.machine));
    }
    for node in nodes {
        if machines.contains(&node.machine)
            && (cluster.directory).find_recorded_log(&cluster.manifest, node) == Some(true)
        {
            machines.remove(&node.machine);
        }
    }
    Ok(machines)
}

/// Lists the replicas of each group that have stored data in the directory of `cluster`, even if it is now
/// missing, and that have not moved away since.
pub fn list_stored_groups(cluster: &Cluster) -> Result<Vec<Vec<&NodeEntry>>> {
    let Cluster {
        directory,
        manifest,
    } = cluster;
    let machines = list_hosted_machines(cluster);
    let started_machines: BTreeSet<_> = (manifest.nodes.iter())
        .filter(|node| directory.find_recorded_log(manifest, node) == Some(true))
        .map(|node| &node.machine)
        .collect();
    // A new machine may have received a copy of another machine's data directory.
    let is_copied = |node: &NodeEntry| {
        !started_machines.is_empty()
            && !started_machines.contains(&node.machine)
            && directory.find_recorded_log(manifest, node).is_some()
    };
    let remote_machines = list_copied_remote_machines(cluster)?;
    let (build, mut groups) = (cluster.inspect_build(), Vec::new());
    for replicas in manifest.list_groups() {
        let mut group = Vec::new();
        // A moved node leaves its marker behind.
        for node in (replicas.iter())
            .filter(|node| {
                node.generation == 0
                    || machines.contains(&node.machine)
                    // No record shows a new port that preceded the first start after an upgrade from 0.4.0.
                    || machines.is_empty() && node.min_data_generation == 0 && node.is_local()
                    || directory.find_recorded_log(manifest, node).is_some()
            })
            .filter(|node| !has_copied_link(cluster, node) && !is_copied(node))
            .filter(|node| !remote_machines.contains(&node.machine))
        {
            let is_durable =
                (build.descriptions.get(&node.kind)).is_none_or(|kind| kind.has_durable_state);
            let is_hosted = directory.has_hosted_node(manifest, node)?
                || directory.has_current_directory(node, manifest.cluster_id)
                || node.is_exported
                    && node.is_local()
                    && directory.get_node_directory(&node.name).exists();
            group.extend((is_durable && is_hosted).then_some(node));
        }
        groups.extend((!group.is_empty()).then_some(group));
    }
    Ok(groups)
}

fn describe_missing_data(cluster: &Cluster, node: &NodeEntry) -> String {
    let name = &node.name;
    let mut message = format!(
        "the stored data of node `{name}` is missing from {}, or outdated. Put its current directory back, \
         start it if its group can supply the data, or run `pavane cluster accept-loss` and start the cluster",
        cluster.directory.get_node_directory(name).display()
    );
    if let Some(machine) = &node.machine {
        message += &format!(
            ". Only if machine `{machine}` runs from another data directory, of which this one has received a copy, \
             delete nodes/{name} and markers/{name}.* here instead"
        );
    }
    message
}

/// Fails if `backup` lacks the complete logs of all replicas of a group that have stored data here, or of a
/// majority of that group, which may have been the only replicas with an acknowledged commit.
/// Returns the stopped replicas whose directories are outdated.
fn verify_stored_data<'a>(cluster: &'a Cluster, backup: &ClusterDirectory) -> Result<Vec<&'a str>> {
    let Cluster {
        directory,
        manifest,
    } = cluster;
    let mut outdated_names = Vec::new();
    let build = cluster.inspect_build();
    for replicas in list_stored_groups(cluster)? {
        let mut lost_names = Vec::new();
        for node in &replicas {
            let kind = build.descriptions.get(&node.kind);
            let may_be_lost = manifest.get_settings(&node.kind).allow_lost_disk
                && kind.is_none_or(|kind| !kind.is_replicated);
            if pavane_wal::Directory::has_all_segments(&backup.get_node_directory(&node.name))
                && (may_be_lost || directory.has_current_data(manifest, node)?)
            {
                continue;
            }
            outdated_names.push(node.name.as_str());
            let has_only_copy = !may_be_lost && kind.is_some_and(|kind| kind.has_unreplicated_data);
            ensure!(!has_only_copy, describe_missing_data(cluster, node));
            lost_names.push(format!("`{}`", node.name));
        }
        ensure!(
            lost_names.len() < replicas.len(),
            describe_missing_data(cluster, replicas[0])
        );
        let group_size = (cluster.manifest.nodes.iter())
            .filter(|node| node.is_same_group(replicas[0]))
            .count();
        ensure!(
            lost_names.len() <= group_size / 2,
            "the stored data of nodes {} is missing or outdated. They are a majority of their group, so the backup could lack \
             acknowledged commits; put their directories back, or run `pavane cluster accept-loss` and start the cluster",
            lost_names.join(", ")
        );
    }
    Ok(outdated_names)
}

/// Updates the copy of each node's directory in `backup`, or creates it.
fn update_copies<'a>(
    cluster: &'a Cluster,
    backup: &ClusterDirectory,
    copies: &mut BTreeMap<&'a str, DirectoryCopy>,
) -> Result<()> {
    for NodeEntry { name, .. } in &cluster.manifest.nodes {
        if let Some(copy) = copies.get_mut(name.as_str()) {
            copy.update_files()?;
        } else if let Some(copy) = DirectoryCopy::create(
            cluster.directory.get_node_directory(name),
            backup.get_node_directory(name),
        )? {
            copies.insert(name, copy);
        }
    }
    Ok(())
}

/// Copies the directories of this machine's nodes as they are at one instant.
pub fn create_backup(cluster: &Cluster, backup_path: &Path) -> Result<()> {
    let root = cluster.directory.get_root();
    let _lock = lock_directory(root)?;
    cluster.directory.verify_no_pending_restore()?;
    BuildDirectories::new(root).complete_installation()?;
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
    // Only a node that this command can signal may have its directory open.
    let lock_stopped_nodes = |running: &[RunningNode]| {
        let names = BTreeSet::from_iter(running.iter().map(|(node, _)| &node.name));
        let nodes = cluster.manifest.nodes.iter();
        signal::lock_node_directories(cluster, nodes.filter(|node| !names.contains(&node.name)))
    };
    lock_stopped_nodes(&signal::list_running_nodes(
        cluster,
        &cluster.manifest.nodes,
    )?)?;
    create_private_directory(backup_path)?;
    ensure!(
        fs::read_dir(backup_path)?.next().is_none(),
        "{} is not empty",
        backup_path.display()
    );

    let backup = ClusterDirectory::new(backup_path);
    let mut copies = BTreeMap::new();
    update_copies(cluster, &backup, &mut copies)?;
    ensure!(
        !copies.is_empty(),
        "no node has a directory in {}",
        root.display()
    );

    // Nodes may have stopped or paused during the first copy, so the second one is never skipped.
    let running = signal::list_running_nodes(cluster, &cluster.manifest.nodes)?;
    let pause_start = Instant::now();
    signal::run_while_paused(&running, || {
        let _locks = lock_stopped_nodes(&running)?;
        update_copies(cluster, &backup, &mut copies)?;
        for (node, process) in &running {
            ensure!(
                process.is_paused(),
                "node `{}` has continued or exited during the pause, so the backup is incomplete; delete it, and repeat the command",
                node.name
            );
        }
        copies
            .values()
            .try_for_each(DirectoryCopy::verify_unchanged)
    })?;
    let pause_duration = pause_start.elapsed();
    // A restore would trust such a log, and its group would take it for the backup of another time.
    for name in verify_stored_data(cluster, &backup)? {
        if copies.remove(name).is_some() {
            fs::remove_dir_all(backup.get_node_directory(name))?;
        }
    }

    let mut checksums = Checksums::new();
    for (name, copy) in &copies {
        checksums.extend(copy.compute_checksums(&Path::new("nodes").join(name))?);
        copy.sync_files()?;
        // A node may have stopped before a sync. After a power loss, its group could replace that entry.
        copy.sync_source();
    }
    for name in INSTALLED_DIRECTORIES {
        let copy = DirectoryCopy::create(root.join(name), backup_path.join(name))?;
        copy.iter().try_for_each(DirectoryCopy::sync_files)?;
    }
    verify_other_nodes()?;
    let index = BackupIndex {
        version: FORMAT_VERSION,
        time_ms: get_unix_time_ms()?,
        node_names: copies.into_keys().map(String::from).collect(),
        checksums,
        was_stopped: running.is_empty(),
        manifest: serde_json::to_value(&cluster.manifest)?,
    };
    let index_path = backup_path.join(INDEX_NAME);
    save_file(&index_path, &serde_json::to_vec_pretty(&index)?, 0o600)?;
    print_line(format_args!(
        "Copied {} to {}, with a pause of {} ms",
        format_count(index.node_names.len(), "node"),
        backup_path.display(),
        pause_duration.as_millis()
    ))
}

pub fn load_index(backup_path: &Path) -> Result<BackupIndex> {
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

#[cfg(test)]
mod tests {
    use pavane_runtime::config::{Manifest, Topology};

    use super::*;

    /// Returns a shard and a gateway on two machines. `root` has only the shard's storage marker.
    fn create_cluster(root: &Path) -> Cluster {
        let text = "group = [{ kind = 'shard' }, { kind = 'gateway' }]\n\
                    machine = [{ name = 'a', host = '127.0.0.2', kinds = ['shard'] }, \
                               { name = 'b', host = '127.0.0.1', kinds = ['gateway'] }]";
        let topology = Topology::parse(text, "test.toml".as_ref()).unwrap();
        let cluster = Cluster {
            directory: ClusterDirectory::new(root),
            manifest: Manifest::resolve_topology(&topology, None).unwrap(),
        };
        save_file(&root.join("markers/shard-0.json"), &[], 0o600).unwrap();
        cluster
    }

    /// The shard has no progress record of this release.
    fn verify_readdressed_shard(is_directory_shared: bool) {
        let directory = tempfile::tempdir().unwrap();
        let mut cluster = create_cluster(directory.path());
        cluster.manifest.nodes[0].generation += 1;
        if is_directory_shared {
            fs::create_dir_all(cluster.directory.get_node_directory("gateway-0")).unwrap();
        }
        assert!(
            list_stored_groups(&cluster)
                .unwrap()
                .iter()
                .any(|group| group[0].kind == "shard"),
            "the shard is not verified"
        );
    }

    #[test]
    fn readdressed_node_of_an_earlier_release_is_verified() {
        verify_readdressed_shard(false);
    }

    #[test]
    #[should_panic(expected = "the shard is not verified")]
    fn readdressed_node_of_an_earlier_release_is_verified_in_a_shared_directory() {
        verify_readdressed_shard(true);
    }

    #[test]
    fn copied_markers_of_another_host_expect_no_data_once_a_local_node_has_started() {
        for (shard_address, pid_indices, expected_count) in [
            ("192.0.2.1:1", &[0, 1][..], 0),
            // The shard has a translated address.
            ("192.0.2.1:1", &[1], 1),
            // No other machine uses the directory.
            ("192.0.2.1:1", &[0], 1),
            // Both machines may share the directory.
            ("127.0.0.2:1", &[0, 1], 1),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let mut cluster = create_cluster(directory.path());
            cluster.manifest.nodes[0].address = shard_address.to_owned();
            let nodes = &cluster.manifest.nodes;
            for &index in pid_indices {
                save_file(&cluster.get_pid_path(&nodes[index]), &[], 0o600).unwrap();
            }
            let group_count = list_stored_groups(&cluster).unwrap().len();
            assert_eq!(
                group_count, expected_count,
                "{shard_address} {pid_indices:?}"
            );
        }
    }
}
