//! Keeps nodes off the machines that have missed a change of the certificates, because they had no node.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use pavane_runtime::config::NodeEntry;

use crate::cluster::survey::ClusterStatus;
use crate::cluster::{Cluster, summarize_items};
use crate::files::{create_private_directory, save_file};
use crate::output::print_line;

/// Has an empty file for each such machine, until `issue-machine`.
const MARKER_DIRECTORY: &str = "outdated-machines";

fn get_marker_path(cluster: &Cluster, machine: &str) -> PathBuf {
    (cluster.directory.get_root().join(MARKER_DIRECTORY)).join(machine)
}

fn has_node(cluster: &Cluster, machine: &str) -> bool {
    (cluster.manifest.nodes.iter()).any(|node| node.machine.as_deref() == Some(machine))
}

fn list_spare_machines(cluster: &Cluster) -> impl Iterator<Item = String> {
    let names = (cluster.manifest.machines.iter()).map(|machine| machine.name.clone());
    names.filter(|name| !has_node(cluster, name))
}

/// Records that the next version of the certificates does not reach the machines without nodes.
pub(super) fn mark_spare_machines(cluster: &Cluster) -> Result<()> {
    list_spare_machines(cluster).try_for_each(|name| {
        create_private_directory(&cluster.directory.get_root().join(MARKER_DIRECTORY))?;
        save_file(&get_marker_path(cluster, &name), b"", 0o600)
    })
}

pub(super) fn unmark_machine(cluster: &Cluster, machine: &str) -> Result<()> {
    let path = get_marker_path(cluster, machine);
    match fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot delete {}", path.display())),
    }
}

/// Names the machines that a change has not reached.
pub(super) fn print_spare_machines(cluster: &Cluster) -> Result<()> {
    match summarize_items(list_spare_machines(cluster), ", ").as_str() {
        "" => Ok(()),
        names => print_line(format_args!(
            "These machines have no node, so they keep their previous files: {names}. After the last change, give each a new \
             tls/, as from `pavane cluster certificates issue-machine`"
        )),
    }
}

/// Lists the machines without nodes that have missed a change in this directory.
pub fn list_outdated_machines(cluster: &Cluster) -> impl Iterator<Item = String> {
    list_spare_machines(cluster).filter(|name| get_marker_path(cluster, name).exists())
}

/// Fails if the new machine of `node` is among [`list_outdated_machines`].
pub fn verify_new_machine(cluster: &Cluster, node: &NodeEntry) -> Result<()> {
    match list_outdated_machines(cluster).find(|name| node.machine.as_ref() == Some(name)) {
        None => Ok(()),
        Some(name) => bail!(
            "machine `{name}` had no node when the certificates were changed, so `{}` could not connect from there; \
             first give it the output of `pavane cluster certificates issue-machine {name}`",
            node.name
        ),
    }
}

/// Fails if the running nodes and this directory refuse each other's certificates, so that it cannot learn of moves.
pub fn verify_accepted_certificates(cluster: &Cluster) -> Result<()> {
    let reports = ClusterStatus::run(&mut cluster.clone())?.reports;
    let refusing = reports.iter().find(|report| report.has_tls_error);
    if let Some(report) = refusing {
        ensure!(
            reports.iter().any(|report| report.has_answered()),
            "node `{}` and this directory do not accept each other's certificates, so it cannot learn which nodes to start: {}. \
             Replace its tls/ with one from `pavane cluster certificates issue-machine`",
            report.name,
            report.problem.as_deref().unwrap_or_default()
        );
    }
    Ok(())
}
