//! Learns the placement and the builds of the running nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use pavane_runtime::VersionState;
use pavane_runtime::config::{Manifest, NodeEntry};
use pavane_runtime::control::{
    BuildDescription, ControlRequest, NodeDescription, Placement, describe_former_process,
};

use super::builds::{describe_undeclared_pair, is_refused};
use super::status::{NodeReport, NodeState, StatusClient, list_problems};
use super::{Cluster, summarize_items};

/// A changed placement, or a node that disconnects after its report, needs one further round.
const MAX_ROUND_COUNT: usize = 3;

/// The state of all nodes.
pub struct ClusterStatus {
    /// One for each node of the manifest.
    pub reports: Vec<NodeReport>,
    /// The builds that run, each with one of its nodes.
    pub builds: Vec<(BuildDescription, NodeEntry)>,
    /// The latest cluster versions that a node has reported, or recorded in this directory.
    pub versions: VersionState,
    /// The reasons for which those builds cannot work together.
    pub incompatibilities: BTreeSet<String>,
    conflicts: Vec<String>,
    /// Describes a new address in the manifest of which no running node knows.
    unknown_move: Option<String>,
    /// The same, if [`is_discarded_move`] holds for it, or the node still answers at its former address.
    discarded_move: Option<String>,
    /// The reason for which `builds` lacks a build that runs.
    description_error: Option<DescriptionError>,
}

/// Why no node of some build and placement has described itself.
struct DescriptionError {
    message: String,
    /// The node has closed its listener since its report, as it does to reopen after a bootstrap grant.
    is_disconnection: bool,
    /// The node may only be busy.
    is_timeout: bool,
}

fn is_disconnection(kind: ErrorKind) -> bool {
    matches!(
        kind,
        ErrorKind::ConnectionRefused
            | ErrorKind::ConnectionReset
            | ErrorKind::BrokenPipe
            | ErrorKind::UnexpectedEof
    )
}

/// Returns a description from one node of each build and placement in `reports`. If all nodes of one
/// fail, it also returns an error.
fn describe_deployments<'a>(
    client: &StatusClient,
    nodes: &[&'a NodeEntry],
    reports: &[NodeReport],
) -> (
    Vec<(&'a NodeEntry, NodeDescription)>,
    Option<DescriptionError>,
) {
    let mut candidates = BTreeMap::<_, Vec<_>>::new();
    for (report, &node) in reports.iter().zip(nodes) {
        if let Some(hashes) = &report.deployment_hashes {
            candidates.entry(hashes).or_default().push(node);
        }
    }
    let describe_error = |node: &NodeEntry, error: &dyn Display, kind| {
        let message = format!(
            "node `{}` runs, but did not describe its build: {error}",
            node.name
        );
        Some(DescriptionError {
            message,
            is_disconnection: is_disconnection(kind),
            is_timeout: kind == ErrorKind::TimedOut,
        })
    };
    let (mut descriptions, mut last_error) = (Vec::new(), None);
    // The first attempt asks one node of each deployment, and the second all nodes of those that failed.
    for max_node_count in [1, usize::MAX] {
        let (mut keys, mut nodes) = (Vec::new(), Vec::new());
        for (&hashes, candidates) in &candidates {
            for &node in candidates.iter().rev().take(max_node_count) {
                keys.push(hashes);
                nodes.push(node);
            }
        }
        let Some(first_node) = nodes.first() else {
            break;
        };
        let responses = match client.send_requests(&nodes, &ControlRequest::Describe) {
            Ok(responses) => responses,
            // A user without the node certificate still gets the reports.
            Err(error) => {
                return (
                    descriptions,
                    describe_error(first_node, &error, ErrorKind::Other),
                );
            }
        };
        let mut errors = BTreeMap::new();
        for ((hashes, node), response) in keys.into_iter().zip(nodes).zip(responses) {
            match response {
                Ok(description) => {
                    descriptions.extend(candidates.remove(hashes).map(|_| (node, description)))
                }
                Err(error) => {
                    errors.insert(hashes, describe_error(node, &error, error.kind()));
                }
            }
        }
        last_error = candidates.keys().find_map(|hashes| errors.remove(hashes)?);
    }
    (descriptions, last_error)
}

/// Describes a process that has the `placement` of `representative`, and a lower generation than in
/// `manifest`. It counts as a voter, but would exit as soon as a node starts from `manifest`.
fn find_replaced_process(
    manifest: &Manifest,
    reports: &[NodeReport],
    representative: &NodeEntry,
    placement: &Placement,
) -> Option<String> {
    let hashes = &reports[manifest.find_node(&representative.name)?].deployment_hashes;
    let (_, node) = manifest.nodes.iter().enumerate().find(|&(index, node)| {
        reports[index].deployment_hashes == *hashes
            && placement.get_generation(index) < node.generation
    })?;
    Some(describe_former_process(&node.name))
}

/// Lists the nodes whose generation in `manifest` exceeds that in all of `descriptions`, each with the latter.
fn list_unknown_moves<'a>(
    manifest: &'a Manifest,
    descriptions: &[(&NodeEntry, NodeDescription)],
) -> Vec<(&'a NodeEntry, u64)> {
    let find_unknown_move = |(index, node): (usize, &'a NodeEntry)| {
        let placements = descriptions.iter().map(|(_, node)| &node.placement);
        let known_generation = placements
            .filter(|placement| index < placement.get_node_count())
            .map(|placement| placement.get_generation(index))
            .max()?;
        (known_generation < node.generation).then_some((node, known_generation))
    };
    manifest
        .nodes
        .iter()
        .enumerate()
        .filter_map(find_unknown_move)
        .collect()
}

/// A move that empties a replica is made known to a majority of its group. So if the group serves without
/// knowing of it, it has been undone.
fn is_discarded_move(node: &NodeEntry, known_generation: u64, reports: &[NodeReport]) -> bool {
    let mut replicas = reports.iter().filter(|report| report.group == node.group);
    node.group.is_some()
        && node.min_data_generation > known_generation.max(node.data_move_generation)
        && replicas.any(|replica| replica.state == NodeState::Serving)
}

fn describe_unknown_move(node: &NodeEntry) -> String {
    format!(
        "this directory has moved node {} to {}, of which no running node knows, as after a return to earlier snapshots; \
         replace its cluster.json with one from a machine that serves",
        node.name, node.address
    )
}

fn find_versions(cluster: &Cluster, reports: &[NodeReport]) -> VersionState {
    let Cluster {
        directory,
        manifest,
    } = cluster;
    // A node that cannot read its record does not start, and another user may lack the permission.
    let states = reports.iter().filter_map(|report| {
        (report.versions).or_else(|| directory.load_version_state(manifest, &report.name).ok())
    });
    states.fold(
        VersionState::enable(manifest.initial_version),
        VersionState::join,
    )
}

/// Returns the address of the node called `name`. Unless it answers there, the other nodes may know a newer one.
pub fn find_current_address(mut cluster: Cluster, name: String) -> Result<String> {
    let names = [name];
    let nodes = cluster.find_nodes(&names)?;
    // A user without the client certificate still gets the stored address.
    let reports = StatusClient::new(&cluster).and_then(|client| client.query_nodes(&nodes));
    if reports
        .is_ok_and(|reports| !reports[0].has_answered() && reports[0].state != NodeState::Paused)
    {
        ClusterStatus::run(&mut cluster)?;
    }
    Ok(cluster.find_nodes(&names)?[0].address.clone())
}

impl ClusterStatus {
    /// Queries all nodes, and adds the changes of the placement that they know to `cluster.manifest`.
    pub fn run(cluster: &mut Cluster) -> Result<Self> {
        for round_number in 1..=MAX_ROUND_COUNT {
            let client = StatusClient::new(cluster)?;
            let nodes: Vec<_> = cluster.manifest.nodes.iter().collect();
            let reports = client.query_nodes(&nodes)?;
            let (descriptions, description_error) = describe_deployments(&client, &nodes, &reports);
            let description_error = match description_error {
                Some(error) if error.is_disconnection && round_number < MAX_ROUND_COUNT => continue,
                error => error,
            };
            let mut manifest = cluster.manifest.clone();
            let (mut builds, mut conflicts) = (Vec::new(), Vec::new());
            let moves = list_unknown_moves(&cluster.manifest, &descriptions);
            let unknown_move = moves.first().map(|(node, _)| describe_unknown_move(node));
            let discarded_move = (moves.iter())
                .find(|(node, generation)| is_discarded_move(node, *generation, &reports))
                .filter(|_| description_error.is_none())
                .map(|(node, _)| describe_unknown_move(node));
            // A start from this directory would spread the edits, and end their running processes. Unlike a
            // move, an edit of a stopped cluster has had no check of the majorities.
            let edited_nodes = Vec::from_iter((moves.iter()).filter_map(|&(node, generation)| {
                (!node.has_moved_since(generation)).then_some(node)
            }));
            let discarded_move = discarded_move.or_else(|| {
                let mut sources = descriptions.iter().filter(|_| !edited_nodes.is_empty());
                let name = sources
                    .find_map(|(source, _)| client.find_former_process(source, &edited_nodes))?;
                Some(describe_former_process(&name))
            });
            conflicts.extend(discarded_move.clone());
            for (node, description) in descriptions {
                if let Err(cause) = manifest.merge_placement(&description.placement) {
                    conflicts.push(format!(
                        "node {} and this directory disagree: {cause}",
                        node.name
                    ));
                }
                conflicts.extend(find_replaced_process(
                    &cluster.manifest,
                    &reports,
                    node,
                    &description.placement,
                ));
                builds.push((description.build, node.clone()));
            }
            conflicts.dedup();
            if manifest == cluster.manifest {
                let mut survey = Self {
                    versions: find_versions(cluster, &reports),
                    reports,
                    builds,
                    incompatibilities: BTreeSet::new(),
                    conflicts,
                    unknown_move,
                    discarded_move,
                    description_error,
                };
                let builds = survey.builds.iter().map(|(build, _)| build);
                survey.incompatibilities = survey.list_incompatibilities(cluster, builds)?;
                // A user without access to the permits can still survey.
                _ = super::bootstrap::revoke_unneeded_permits(cluster, &survey);
                return Ok(survey);
            }
            cluster.manifest = manifest;
        }
        bail!("the placement changed {MAX_ROUND_COUNT} times during this command; run it again")
    }

    /// Like [`Self::run`], but repeats it for up to `timeout` while a node that runs is too slow to describe itself.
    pub fn run_until_described(cluster: &mut Cluster, timeout: Duration) -> Result<Self> {
        let deadline = Instant::now() + timeout;
        loop {
            let survey = Self::run(cluster)?;
            let error = survey.description_error.as_ref();
            if !error.is_some_and(|error| error.is_timeout) || Instant::now() >= deadline {
                return Ok(survey);
            }
        }
    }

    /// Lists the messages and log entries of `builds` that a running node would refuse.
    pub fn list_incompatibilities<'a>(
        &self,
        cluster: &Cluster,
        builds: impl Iterator<Item = &'a BuildDescription>,
    ) -> Result<BTreeSet<String>> {
        let mut reasons = BTreeSet::new();
        let version = self.versions.enabled;
        let running_builds = Vec::from_iter(
            (self.builds.iter()).map(|(build, node)| (build.select_version(version), node)),
        );
        for build in builds {
            let build = &build.select_version(version);
            for (running, node) in &running_builds {
                let names = build.list_incompatible_procedures(running);
                reasons.extend(
                    names
                        .iter()
                        .map(|name| format!("procedure `{name}` differs")),
                );
                reasons.extend(describe_undeclared_pair(self, build, running));
                if build.identity.id != running.identity.id && !build.has_common_formats(running) {
                    reasons.insert("the releases of Pavane have no common formats".to_owned());
                }
                if build.kind != running.kind
                    || !build.is_replicated
                    || build.storage == running.storage
                {
                    continue;
                }
                let request = ControlRequest::CheckStorage(build.storage.clone());
                let response = StatusClient::new(cluster)?
                    .send_requests(&[*node], &request)?
                    .remove(0)?;
                // `drop_unknown_fields` excuses a field of a running build that is being replaced, but
                // not one that `build` adds, which an old leader would discard.
                let is_running =
                    (running_builds.iter()).any(|(other, _)| other.storage == build.storage);
                let conflicts = (response.storage_conflicts.iter()).filter(|conflict| {
                    conflict.is_replicated
                        && (!is_running || is_refused(conflict, &cluster.manifest, &node.kind))
                });
                reasons.extend(conflicts.map(|conflict| {
                    format!(
                        "running replicas cannot read the new type of `{}`",
                        conflict.field
                    )
                }));
            }
        }
        Ok(reasons)
    }

    /// Returns whether each running build can work beside `added_nodes`.
    pub fn accepts_nodes(&self, added_nodes: &[NodeEntry]) -> bool {
        (self.builds.iter()).all(|(build, _)| {
            added_nodes
                .iter()
                .all(|node| build.scalable_kinds.contains(&node.kind))
        })
    }

    /// Returns whether at least half of the nodes do not answer. Those may serve another command, behind a partition.
    pub fn is_minority(&self) -> bool {
        let answers = self.reports.iter().filter(|report| report.has_answered());
        2 * answers.count() <= (self.reports.iter().filter(|report| !report.is_removed())).count()
    }

    /// Returns whether a node has a process, which may be paused.
    pub fn has_process(&self, cluster: &Cluster) -> bool {
        let mut nodes = cluster.manifest.nodes.iter().zip(&self.reports);
        nodes.any(|(node, report)| report.has_process(node))
    }

    /// Fails if sending this directory's placement to the running nodes would move one without any check.
    pub fn verify_known_moves(&self) -> Result<()> {
        match &self.unknown_move {
            Some(message) => bail!(
                "{message}. If the change was made while the cluster was down, start that node first"
            ),
            None => Ok(()),
        }
    }

    /// Fails if a node that starts from this directory would repeat a move that a restore has discarded, or end a
    /// process that does not know of its move.
    pub fn verify_no_discarded_move(&self) -> Result<()> {
        match &self.discarded_move {
            Some(message) => bail!("{message}"),
            None => Ok(()),
        }
    }

    /// Fails unless [`Self::builds`] is complete.
    pub fn verify_descriptions(&self) -> Result<()> {
        match &self.description_error {
            Some(error) => bail!("{}; nothing was changed", error.message),
            None => Ok(()),
        }
    }

    /// Fails if a running node has a manifest that contradicts this directory's.
    pub fn verify_agreement(&self) -> Result<()> {
        ensure!(self.conflicts.is_empty(), "{}", self.conflicts.join("\n"));
        Ok(())
    }

    /// Fails if the running nodes disagree about the manifest, or run incompatible builds.
    pub fn verify_uniformity(&self) -> Result<()> {
        self.verify_agreement()?;
        ensure!(
            self.incompatibilities.is_empty(),
            "the nodes run incompatible builds ({}); install one build everywhere and restart them",
            summarize_items(self.incompatibilities.iter().cloned(), ", ")
        );
        Ok(())
    }

    /// Lists all reasons for which the cluster is not healthy.
    pub fn list_problems(&self) -> Vec<String> {
        let disagreement = self
            .verify_uniformity()
            .err()
            .map(|error| error.to_string());
        disagreement
            .into_iter()
            .chain(list_problems(&self.reports))
            .collect()
    }
}
