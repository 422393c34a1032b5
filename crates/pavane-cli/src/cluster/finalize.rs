//! `pavane cluster finalize`: ends the possibility of a rollback, and then enables the version of the running build.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pavane_runtime::ClusterVersion;
use pavane_runtime::control::ControlRequest;

use super::status::{NodeReport, StatusClient, is_same_group};
use super::survey::ClusterStatus;
use super::{Cluster, summarize_items};
use crate::output::{format_count, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

fn list_names<'a>(reports: impl Iterator<Item = &'a NodeReport>) -> Option<String> {
    let names = Vec::from_iter(reports.map(|report| report.name.clone()));
    (!names.is_empty()).then(|| summarize_items(names.into_iter(), ", "))
}

/// Describes a version that a running build has, and that the cluster has not enabled.
pub fn describe_pending_version(survey: &ClusterStatus) -> Option<String> {
    let enabled = survey.versions.enabled;
    let versions = Vec::from_iter(
        survey
            .reports
            .iter()
            .filter_map(|report| report.build_version),
    );
    let latest = versions.iter().copied().fold(enabled, ClusterVersion::join);
    let count = versions
        .iter()
        .filter(|version| version.includes(latest))
        .count();
    (latest != enabled).then(|| {
        format!(
            "the cluster runs version {enabled}; {count} of {} answering nodes have version {latest}, which `pavane cluster finalize` enables",
            versions.len()
        )
    })
}

/// Returns the version that each answering node supports. Fails unless the cluster can serve without the others.
fn select_version(cluster: &Cluster, survey: &ClusterStatus) -> Result<ClusterVersion> {
    survey.verify_descriptions()?;
    ensure!(
        !survey.is_minority(),
        "at least half of the nodes do not answer"
    );
    let versions = survey.builds.iter().map(|(build, _)| build.version);
    let version = versions.fold(survey.versions.finalized, ClusterVersion::join);
    let is_outdated = |report: &&NodeReport| {
        report
            .build_version
            .is_some_and(|own| !own.includes(version))
    };
    if let Some(names) = list_names(survey.reports.iter().filter(is_outdated)) {
        bail!(
            "these nodes run a build without version {version}: {names}. Run `pavane cluster restart` on their machines"
        );
    }
    // Such a node would stop as soon as it hears of the version.
    let is_silent = |report: &&NodeReport| report.is_active() && !report.has_answered();
    if let Some(names) = list_names(survey.reports.iter().filter(is_silent)) {
        bail!(
            "these nodes have a process, but do not say which build it runs: {names}. Stop them, or wait until they answer"
        );
    }
    let installed = cluster.inspect_build();
    ensure!(
        (installed.descriptions.values()).all(|build| build.version.includes(version)),
        "the running nodes have version {version}, but the build that is installed here does not; complete its rollback, or install theirs again"
    );
    for replicas in survey.reports.chunk_by(is_same_group) {
        let voters = (replicas.iter())
            .filter(|replica| replica.has_answered() && replica.is_voting != Some(false));
        if let Some(group) = &replicas[0].group {
            ensure!(
                2 * voters.count() > replicas.len(),
                "no majority of group `{group}` answers and votes"
            );
        }
    }
    let builds = Vec::from_iter(
        survey
            .builds
            .iter()
            .map(|(build, _)| build.select_version(version)),
    );
    for (build, other) in builds
        .iter()
        .flat_map(|build| builds.iter().map(move |other| (build, other)))
    {
        ensure!(
            build.list_incompatible_procedures(other).is_empty()
                && (build.kind != other.kind || build.storage == other.storage),
            "builds {} and {} both run, and differ in version {version}; complete the rollout of one",
            build.identity.id,
            other.identity.id
        );
    }
    Ok(version)
}

/// Finalizes the version of the build that the nodes run. A repetition completes an interrupted one.
pub fn finalize_version(cluster: &mut Cluster, timeout: Duration) -> Result<()> {
    let deadline = Instant::now() + timeout;
    let survey = ClusterStatus::run_until_described(cluster, timeout)?;
    let version = select_version(cluster, &survey)
        .map_err(|error| anyhow::anyhow!("{error:#}, so nothing was finalized"))?;
    let (client, nodes) = (
        StatusClient::new(cluster)?,
        cluster.list_answering_nodes(&survey),
    );
    // No node may enable the version before a majority of each group refuses the builds that lack it.
    for is_enabled in [false, true] {
        let responses = client.send_requests(
            &nodes,
            &ControlRequest::FinalizeVersion {
                version,
                is_enabled,
            },
        )?;
        for (node, response) in nodes.iter().zip(responses) {
            response.with_context(|| {
                format!(
                    "version {version} is partly finalized, so it cannot be rolled back; run the command again. Node `{}` has failed",
                    node.name
                )
            })?;
        }
    }
    // A replicated role moves to the version with the next entry of its leader.
    loop {
        let reports = client.query_nodes(&nodes)?;
        let mut groups = reports
            .chunk_by(is_same_group)
            .filter(|replicas| replicas[0].is_leader.is_some());
        let Some(replicas) = groups.find(|replicas| {
            replicas
                .iter()
                .all(|replica| replica.is_leader != Some(true))
        }) else {
            break;
        };
        ensure!(
            Instant::now() < deadline,
            "version {version} is finalized, but the group of `{}` has no leader; its next one enables the version",
            replicas[0].name
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    print_line(format_args!(
        "Finalized version {version} on {}",
        format_count(nodes.len(), "node")
    ))?;
    match list_names(
        survey
            .reports
            .iter()
            .filter(|report| !report.has_answered()),
    ) {
        Some(names) => print_line(format_args!(
            "These nodes are down, and follow when they start with a build that has that version: {names}"
        )),
        None => Ok(()),
    }
}
