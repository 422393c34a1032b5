//! `accept-loss`, which lets a stopped cluster continue without data that it has acknowledged.

use std::collections::BTreeSet;
use std::fs::File;

use anyhow::{Result, bail, ensure};
use pavane_runtime::config::{NodeEntry, PermitScope};
use pavane_wal::Directory;

use super::bootstrap::list_durable_nodes;
use super::certificates::is_on_this_machine;
use super::status::StatusClient;
use super::{Cluster, DirectoryArgument, signal, summarize_items};
use crate::files::lock_directory;
use crate::output::print_line;

#[derive(clap::Args, Debug)]
pub struct OfflineArguments {
    /// Confirms that the nodes whose addresses do not respond are stopped, as on a dead machine
    #[arg(long)]
    skip_unreachable: bool,
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,
}

#[derive(clap::Args, Debug)]
pub struct AcceptLossArguments {
    /// Confirms that permits/ is empty or gone in each directory in which `init` or `export` ran
    #[arg(long)]
    no_permits_left: bool,
    #[command(flatten)]
    pub(super) offline: OfflineArguments,
}

/// Fails if another directory may still hold the permit of one of `nodes`. That would replace the data that
/// the node stores from now on, if it were lost again.
fn verify_no_remote_permit(cluster: &Cluster, nodes: &[&NodeEntry]) -> Result<()> {
    let Cluster {
        directory,
        manifest,
    } = cluster;
    let local_names = directory.list_permits(manifest.cluster_id, PermitScope::AnyBoot)?;
    let durable_nodes = list_durable_nodes(&manifest.nodes, &cluster.inspect_build());
    let mut names = Vec::new();
    for node in durable_nodes {
        if node.machine.is_some()
            && nodes.contains(&node)
            && !local_names.contains(&node.name)
            && directory.may_await_permit(manifest, node)?
        {
            names.push(node.name.clone());
        }
    }
    ensure!(
        names.is_empty(),
        "these nodes may still await their permits: {}. Start them, and run `pavane cluster bootstrap` in the directory in \
         which `init` or `export` ran. If its permits/ is empty, deleted or lost for good, pass --no-permits-left",
        summarize_items(names.into_iter(), ", ")
    );
    Ok(())
}

/// Fails if the only copy of some data is corrupt. Its node would refuse to start, and discarding the intact rest of
/// that log is for the operator to decide.
fn verify_only_copies(cluster: &Cluster, nodes: &[&NodeEntry]) -> Result<()> {
    let builds = cluster.inspect_build().descriptions;
    for node in nodes {
        let has_peers = (cluster.manifest.nodes.iter())
            .any(|other| other.name != node.name && other.is_same_group(node));
        let has_only_copy = (builds.get(&node.kind))
            .is_some_and(|build| build.has_unreplicated_data || build.is_replicated && !has_peers);
        let path = cluster.directory.get_node_directory(&node.name);
        ensure!(
            !(has_only_copy
                && path.try_exists()?
                && Directory::has_segments_at(&path)?
                && Directory::find_end_offset(&path)?.is_none()),
            "nothing was changed: node `{}` has the only copy of its data, and its log is corrupt. Restore a backup, or move {} \
             away and repeat this command, which continues without all data of that node",
            node.name,
            path.display()
        );
    }
    Ok(())
}

/// Protocols derive counters that never repeat from this time, so it must exceed all earlier ones.
pub fn get_restore_time_ms(cluster: &Cluster, backup_time_ms: u64) -> Result<u64> {
    let mut last_time_ms = backup_time_ms;
    for node in &cluster.manifest.nodes {
        last_time_ms = last_time_ms.max(
            cluster
                .directory
                .load_restore_time_ms(&cluster.manifest, node)?,
        );
    }
    let time_ms = super::backup::get_unix_time_ms()?;
    ensure!(
        time_ms > last_time_ms,
        "the clock shows Unix time {time_ms} ms, but a backup or restore took place at {last_time_ms} ms; correct the clock"
    );
    Ok(time_ms)
}

/// Lists the nodes that start in the directory of `cluster`, including those that have no file left in it.
pub fn list_hosted_nodes(cluster: &Cluster) -> Result<Vec<&NodeEntry>> {
    let Cluster {
        directory,
        manifest,
    } = cluster;
    let (mut nodes, mut machines) = (Vec::new(), BTreeSet::new());
    for node in manifest.list_current_nodes() {
        let path = directory.get_node_directory(&node.name);
        // A dangling link may have been copied from another machine, with its markers.
        let has_run_here = path.try_exists()?
            || !path.is_symlink() && directory.has_hosted_node(manifest, node)?;
        // A translated address is not local.
        let is_hosted = is_on_this_machine(cluster, node)
            || has_run_here && node.generation == 0
            || directory.has_current_directory(node, manifest.cluster_id)?;
        nodes.extend(is_hosted.then_some(node));
        machines.extend((has_run_here && node.is_local()).then_some(&node.machine));
    }
    // Several machines may share this host and have a directory each.
    nodes
        .retain(|node| machines.is_empty() || machines.contains(&node.machine) || !node.is_local());
    Ok(nodes)
}

impl OfflineArguments {
    /// Verifies that no node of `cluster` runs, and returns locks that keep the local ones from starting.
    pub(super) fn verify_stopped(&self, cluster: &Cluster) -> Result<Vec<File>> {
        let describe_running = |name: &str| {
            format!("node `{name}` is running; first run `pavane cluster down` on every machine")
        };
        let nodes = Vec::from_iter(&cluster.manifest.nodes);
        if let Some((node, _)) = signal::list_running_nodes(cluster, nodes.iter().copied())?.first()
        {
            bail!(describe_running(&node.name));
        }
        let reports = StatusClient::new(cluster)?.query_nodes(&nodes)?;
        if let Some(report) = reports.iter().find(|report| report.is_active()) {
            bail!(describe_running(&report.name));
        }
        let locks = signal::lock_node_directories(cluster, nodes)?;
        let mut silent_names = (reports.iter().filter(|report| !report.is_absent))
            .map(|report| report.name.clone())
            .peekable();
        ensure!(
            self.skip_unreachable || silent_names.peek().is_none(),
            "these nodes may be paused or cut off instead of stopped: {}; first run `pavane cluster down` on every machine. \
             If their machines are dead, pass --skip-unreachable",
            summarize_items(silent_names, ", ")
        );
        Ok(locks)
    }
}

impl AcceptLossArguments {
    /// Lets the next start continue with whatever the directories hold.
    pub fn accept_loss(&self) -> Result<()> {
        let cluster = &self.offline.directory.open_cluster()?;
        let root = cluster.directory.get_root();
        let _lock = lock_directory(root)?;
        let _node_locks = self.offline.verify_stopped(cluster)?;
        let time_ms = get_restore_time_ms(cluster, 0)?;
        let nodes = list_hosted_nodes(cluster)?;
        if !self.no_permits_left {
            verify_no_remote_permit(cluster, &nodes)?;
        }
        verify_only_copies(cluster, &nodes)?;
        cluster.directory.sync_shared_files()?;
        for node in nodes {
            cluster
                .directory
                .accept_loss(&cluster.manifest, node, time_ms)?;
        }
        print_line(
            "The next start continues without the data that is lost. Run this on every machine, then `pavane cluster up`",
        )
    }
}

#[cfg(test)]
mod tests {
    use pavane_runtime::config::{ClusterDirectory, Manifest, Topology};

    use super::*;

    #[test]
    fn copy_of_the_directory_of_another_host_has_the_local_nodes() {
        let text = "group = [{ kind = 'shard', replicas = 2 }]\n\
                    machine = [{ name = 'a', host = '127.0.0.2' }, { name = 'b', host = '127.0.0.1' }]";
        let topology = Topology::parse(text, "test.toml".as_ref()).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let mut cluster = Cluster {
            directory: ClusterDirectory::new(directory.path()),
            manifest: Manifest::resolve_topology(&topology, None).unwrap(),
        };
        cluster.manifest.nodes[0].address = "192.0.2.1:1".to_owned();
        std::fs::create_dir_all(cluster.directory.get_node_directory("shard-0-0")).unwrap();
        let nodes = list_hosted_nodes(&cluster).unwrap();
        assert!(nodes.iter().any(|node| node.name == "shard-0-1"));
    }
}
