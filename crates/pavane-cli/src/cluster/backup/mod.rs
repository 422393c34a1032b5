//! `backup`, which copies the data of a running cluster through its nodes.

pub mod index;
mod pins;
mod transfer;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use pavane_runtime::backup::Source;
use pavane_runtime::config::NodeEntry;
use pavane_runtime::control::{ControlClient, ControlRequest};
use tempfile::TempPath;

use super::build_directories::BuildDirectories;
use super::status::{NodeReport, NodeState, StatusClient, list_problems};
use super::survey::ClusterStatus;
use super::{Cluster, DirectoryArgument, summarize_items};
use crate::files::{create_private_directory, lock_directory, read_bytes, save_file, sync_path};
use crate::output::{format_count, print_line};
use index::{
    BackupIndex, DATA_DIRECTORY_NAME, FORMAT_VERSION, INDEX_NAME, compute_checksum,
    create_private_file, get_data_path,
};
use transfer::{SourcePlan, Transfer};

pub use index::verify_not_backup;

/// Exists while the command runs.
const MARKER_NAME: &str = "backup.incomplete";
/// Each attempt may hold the cluster, so this keeps it serving most of the time.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args, Debug)]
pub struct BackupArguments {
    /// An empty or new directory
    backup: PathBuf,
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The time after the first failed attempt in which another begins, as during an election
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u32,
}

pub fn get_unix_time_ms() -> Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?)
}

fn describe_missing_data(node: &NodeEntry, reports: &[NodeReport]) -> String {
    format!(
        "no node can supply the data of `{}`:\n  {}",
        node.group
            .as_ref()
            .filter(|_| reports.len() > 1)
            .unwrap_or(&node.name),
        summarize_items(list_problems(reports).into_iter(), "\n  ")
    )
}

/// Lists the nodes that serve from a lost disk, as `allow_lost_disk` lets them. A restore would make that disk current.
fn list_lost_disks(cluster: &Cluster, survey: &ClusterStatus) -> Result<Vec<String>> {
    let mut nodes = cluster.list_answering_nodes(survey);
    nodes.retain(|node| cluster.manifest.get_settings(&node.kind).allow_lost_disk);
    let responses = StatusClient::new(cluster)?.send_requests(&nodes, &ControlRequest::Describe)?;
    // A node that does not answer now refuses its hold if its disk is lost.
    let lost_nodes = (nodes.iter().zip(responses))
        .filter(|(_, response)| response.as_ref().is_ok_and(|node| !node.has_current_disk));
    Ok(lost_nodes.map(|(node, _)| node.name.clone()).collect())
}

/// Returns the sources of a backup, and the nodes that it omits since their protocol tolerates a lost disk.
fn plan_sources<'a>(
    cluster: &'a Cluster,
    survey: &ClusterStatus,
) -> Result<(Vec<SourcePlan<'a>>, Vec<&'a NodeEntry>)> {
    let manifest = &cluster.manifest;
    survey.verify_descriptions()?;
    let installed = cluster.inspect_build().descriptions;
    let lost_names = list_lost_disks(cluster, survey)?;
    let (mut plans, mut omitted_nodes, mut remaining_reports) =
        (Vec::new(), Vec::new(), &survey.reports[..]);
    let mut add_plan = |source, holder, followers| {
        let path = get_data_path(holder, source);
        plans.push(SourcePlan {
            source,
            path,
            holder,
            followers,
        })
    };
    for nodes in manifest.list_groups() {
        let reports = (remaining_reports.split_off(..nodes.len())).expect("each node has a report");
        if nodes[0].is_removed() {
            continue;
        }
        let kind = &nodes[0].kind;
        let describe_group = || describe_missing_data(&nodes[0], reports);
        // During a rollout, any of these may have stored the data of a node. A node that is down may have run the installed one.
        let running = survey.builds.iter().filter(|(_, node)| node.kind == *kind);
        let has_absent_node = !reports.iter().all(NodeReport::has_answered);
        let builds = Vec::from_iter(
            (running.map(|(build, _)| build))
                .chain(installed.get(kind).filter(|_| has_absent_node)),
        );
        ensure!(!builds.is_empty(), describe_group());
        let has_unreplicated_data = builds.iter().any(|build| build.has_unreplicated_data);
        let select_replicas = |is_leader| {
            let is_selected = move |report: &NodeReport| {
                report.has_answered() && report.is_leader == Some(is_leader)
            };
            (nodes.iter().zip(reports))
                .filter_map(move |(node, report)| is_selected(report).then_some(node))
        };
        if builds.iter().any(|build| build.is_replicated) {
            let leader = select_replicas(true).next().with_context(describe_group)?;
            add_plan(Source::Entries, leader, select_replicas(false).collect());
        }
        for (node, report) in nodes.iter().zip(reports).filter(|_| has_unreplicated_data) {
            if report.state == NodeState::Serving && !lost_names.contains(&node.name) {
                add_plan(Source::Records, node, Vec::new());
                continue;
            }
            omitted_nodes.push(node);
            // The remaining nodes of the kind must intersect each of its majorities.
            let omitted_count = omitted_nodes
                .iter()
                .filter(|other| other.kind == *kind)
                .count();
            ensure!(
                manifest.get_settings(kind).allow_lost_disk
                    && 2 * omitted_count <= manifest.list_nodes(kind).count(),
                match lost_names.contains(&node.name) {
                    true => format!(
                        "no node can supply the data of `{}`, which has lost its disk",
                        node.name
                    ),
                    false => describe_missing_data(node, std::slice::from_ref(report)),
                }
            );
        }
    }
    Ok((plans, omitted_nodes))
}

/// Copies the installed executables if the nodes run their build, and returns their relative paths.
fn copy_executables(
    cluster: &Cluster,
    survey: &ClusterStatus,
    backup_path: &Path,
) -> Result<Vec<PathBuf>> {
    let root = cluster.directory.get_root();
    let _lock = lock_directory(root)?;
    BuildDirectories::new(root).complete_installation()?;
    let installed = cluster.inspect_build().descriptions;
    let is_running = survey.builds.iter().any(|(running, node)| {
        (installed.get(&node.kind)).is_some_and(|build| build.identity == running.identity)
    });
    if !is_running {
        eprintln!(
            "warning: no node runs the build in {}, so the backup has no executables; restore it with --executables or --package",
            root.join("bin").display()
        );
        return Ok(Vec::new());
    }
    let paths = cluster
        .list_kinds()
        .into_iter()
        .map(|kind| Path::new("bin").join(kind));
    let paths = Vec::from_iter(paths.filter(|path| root.join(path).exists()));
    for path in &paths {
        save_file(
            &backup_path.join(path),
            &read_bytes(&root.join(path))?,
            0o700,
        )?;
    }
    Ok(paths)
}

fn write_backup(cluster: &Cluster, survey: &ClusterStatus, root: &Path) -> Result<()> {
    let Cluster {
        directory,
        manifest,
    } = cluster;
    let (plans, omitted_nodes) = plan_sources(cluster, survey)?;
    create_private_directory(&root.join(DATA_DIRECTORY_NAME))?;
    let transfer = Transfer::new(
        ControlClient::new(directory, manifest)?,
        manifest.nodes.len(),
    );
    let hold_duration = tokio::runtime::Runtime::new()?.block_on(transfer.run(&plans, root))?;
    sync_path(&root.join(DATA_DIRECTORY_NAME))?;

    let (mut checksums, mut byte_count) = (BTreeMap::new(), 0);
    for SourcePlan { path, .. } in &plans {
        byte_count += fs::metadata(root.join(path))?.len();
    }
    for path in
        (plans.into_iter().map(|plan| plan.path)).chain(copy_executables(cluster, survey, root)?)
    {
        checksums.insert(path.clone(), compute_checksum(&root.join(path))?);
    }
    let mut index = BackupIndex {
        index_checksum: String::new(),
        version: FORMAT_VERSION,
        time_ms: get_unix_time_ms()?,
        manifest: serde_json::to_value(manifest)?,
        checksums,
        node_names: (manifest.nodes.iter())
            .filter(|node| !omitted_nodes.contains(node))
            .map(|node| node.name.clone())
            .collect(),
    };
    index.save(root)?;
    for NodeEntry { name, .. } in omitted_nodes {
        eprintln!(
            "warning: node `{name}` does not serve or has lost its disk, and has `allow_lost_disk`, so it is restored with a lost disk"
        );
    }
    print_line(format_args!(
        "Saved {:.1} MB of {} to {}; commits waited for {} ms",
        byte_count as f64 / 1e6,
        format_count(index.node_names.len(), "node"),
        root.display(),
        hold_duration.as_millis()
    ))
}

fn remove_partial_files(root: &Path) {
    for name in [DATA_DIRECTORY_NAME, "bin"] {
        _ = fs::remove_dir_all(root.join(name));
    }
}

/// Verifies that the locked directory `root` is empty, after deleting the files of an interrupted backup. Returns
/// the marker by which the next command recognizes those, which is deleted on drop.
fn begin_backup(root: &Path) -> Result<TempPath> {
    let marker_path = root.join(MARKER_NAME);
    let is_interrupted = marker_path.try_exists()? && !root.join(INDEX_NAME).try_exists()?;
    if is_interrupted {
        remove_partial_files(root);
    }
    for entry in fs::read_dir(root)? {
        let name = entry?.file_name();
        // `save_file` may have left the beginning of the index.
        let is_own = name == MARKER_NAME || name.as_encoded_bytes().starts_with(b".tmp");
        ensure!(
            name == "lost+found" || is_interrupted && is_own,
            "{} is not empty: it has {}",
            root.display(),
            name.display()
        );
    }
    create_private_file(&marker_path)?;
    let marker = TempPath::try_from_path(marker_path)?;
    sync_path(root).map(|()| marker)
}

impl BackupArguments {
    /// Saves the data of all nodes as it was at one instant. A failure leaves the directory empty.
    pub fn create_backup(&self) -> Result<()> {
        let (mut cluster, root) = (self.directory.open_cluster()?, &self.backup);
        let (timeout, mut deadline) = (Duration::from_secs(self.timeout.into()), None);
        create_private_directory(root)?;
        let _lock = lock_directory(root)?;
        let _marker = begin_backup(root)?;
        loop {
            let survey = ClusterStatus::run(&mut cluster)?;
            if !survey.reports.iter().any(NodeReport::has_answered) {
                bail!(
                    "no node answers, and a backup reads from the running cluster:\n  {}",
                    summarize_items(list_problems(&survey.reports).into_iter(), "\n  ")
                );
            }
            let result = write_backup(&cluster, &survey, root);
            // A closed standard output does not undo a complete backup.
            if result.is_ok() || BackupIndex::load(root).is_ok() {
                return result;
            }
            remove_partial_files(root);
            if *deadline.get_or_insert(Instant::now() + timeout) <= Instant::now() {
                return result.context("no backup was written");
            }
            std::thread::sleep(ATTEMPT_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_volume_or_an_interrupted_backup_counts_as_empty() {
        for (names, is_empty) in [
            (&["lost+found"][..], true),
            (&[MARKER_NAME, "data", "bin"], true),
            (&["data"], false),
            (&[MARKER_NAME, INDEX_NAME, "data"], false),
        ] {
            let root = tempfile::tempdir().unwrap();
            for name in names {
                let path = root.path().join(name);
                match name.contains('.') {
                    true => fs::write(path, "").unwrap(),
                    false => fs::create_dir(path).unwrap(),
                }
            }
            assert_eq!(begin_backup(root.path()).is_ok(), is_empty, "{names:?}");
            assert_eq!(root.path().join("data").exists(), !is_empty, "{names:?}");
        }
    }
}
