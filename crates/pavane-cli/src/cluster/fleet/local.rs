//! `pavane cluster apply` on one machine, without agents.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use pavane_runtime::config::NodeEntry;

use super::apply::{ApplyArguments, Request};
use super::deployment::{Plane, compute_configuration_hash};
use super::plan::print_plan;
use super::reconciler::publish_placement;
use super::supervisor::delete_node_directory;
use crate::cluster::removal::{list_removal_steps, print_leaving_groups, retire_ready_groups};
use crate::cluster::restart::restart_nodes;
use crate::cluster::signal::{list_running_nodes, stop_nodes};
use crate::cluster::survey::ClusterStatus;
use crate::cluster::{Cluster, get_executable_path, start_local_nodes};
use crate::files::lock_directory;
use crate::output::{format_count, print_line};

/// Each process has its [`compute_process_configuration`] in this variable. So the repetition of an interrupted
/// rollout finds the nodes that remain.
pub const CONFIGURATION_VARIABLE: &str = "PAVANE_CONFIGURATION";

/// Identifies the settings and the executable with which `node` would start now.
pub fn compute_process_configuration(cluster: &Cluster, node: &NodeEntry) -> String {
    let file = get_executable_path(cluster.directory.get_root(), &node.kind).metadata();
    let version = file
        .ok()
        .map(|file| (file.ino(), file.mtime(), file.mtime_nsec()));
    compute_configuration_hash(&cluster.manifest, &node.kind, version).to_string()
}

/// Lists the running nodes that have not started with the files of `cluster`, or all if `is_build_new`.
fn list_outdated_nodes(cluster: &Cluster, is_build_new: bool) -> Result<Vec<&NodeEntry>> {
    let running = list_running_nodes(cluster, cluster.manifest.list_current_nodes())?.into_iter();
    let outdated = running.filter(|(node, process)| {
        is_build_new
            || process.read_variable(CONFIGURATION_VARIABLE)
                != Some(compute_process_configuration(cluster, node))
    });
    Ok(outdated.map(|(node, _)| node).collect())
}

/// Stops the nodes that are removed, retires the groups that are ready, and deletes their data.
fn remove_nodes(cluster: &mut Cluster, timeout: Duration) -> Result<()> {
    if (cluster.manifest.nodes.iter()).all(|node| node.presence.is_staying()) {
        return Ok(());
    }
    let _lock = lock_directory(cluster.directory.get_root())?;
    let list_removed_nodes = |cluster: &Cluster| {
        Vec::from_iter(
            cluster
                .manifest
                .nodes
                .iter()
                .filter(|node| node.is_removed())
                .cloned(),
        )
    };
    stop_nodes(cluster, &list_removed_nodes(cluster), timeout)?;
    if let Some(manifest) = retire_ready_groups(cluster)? {
        cluster.manifest = manifest;
        cluster.save_placement()?;
    }
    publish_placement(
        cluster,
        &Vec::from_iter(cluster.manifest.list_current_nodes()),
    )?;
    let nodes = list_removed_nodes(cluster);
    stop_nodes(cluster, &nodes, timeout)?;
    for node in &nodes {
        if cluster.directory.get_node_directory(&node.name).exists() {
            delete_node_directory(cluster, node)?;
            print_line(format_args!("Removed {}", node.name))?;
        }
    }
    print_leaving_groups(&cluster.manifest)
}

pub fn apply_locally(arguments: &ApplyArguments, request: &Request) -> Result<()> {
    let mut preview = Cluster {
        directory: Plane::Data.get_directory(&request.root),
        manifest: request.preview_manifest()?,
    };
    let nodes = &Vec::from_iter(preview.manifest.list_current_nodes().cloned());
    ensure!(
        nodes.iter().all(NodeEntry::is_local),
        "a topology with one machine has no controller, so run this command on that machine, {}",
        nodes[0].get_host()
    );
    let build = request.inspect_build();
    let start_count = nodes.len() - list_running_nodes(&preview, nodes)?.len();
    let restart_count =
        list_outdated_nodes(&preview, build.differs_from_installed(&preview)?)?.len();
    let timeout = arguments.timeout.get_duration();
    if arguments.dry_run && start_count < nodes.len() {
        let survey = ClusterStatus::run_until_described(&mut preview, timeout)?;
        build.verify_compatibility(&preview, &survey)?;
    }
    let steps = [("start", start_count), ("restart", restart_count)];
    let steps = steps.iter().filter(|(_, count)| *count > 0);
    let mut steps = Vec::from_iter(
        steps.map(|(verb, count)| format!("{verb} {} on this host", format_count(*count, "node"))),
    );
    if let Some(stored) = Cluster::find(&preview.directory)? {
        steps.extend(list_removal_steps(&stored.manifest, &preview.manifest));
    }
    print_plan(&steps)?;
    if arguments.dry_run {
        return Ok(());
    }

    let install = (arguments.install).with_executables(request.executables.clone());
    let mut cluster = install.install_cluster(preview.directory, timeout)?;
    start_local_nodes(&cluster, None, timeout)?;
    remove_nodes(&mut cluster, timeout)?;
    let survey = ClusterStatus::run_until_described(&mut cluster, timeout)?;
    match list_outdated_nodes(&cluster, false)?.as_slice() {
        [] => Ok(()),
        nodes => {
            restart_nodes(&cluster, &survey, nodes, timeout)?;
            cluster.inspect_build().mark_if_served(&cluster)
        }
    }
}
