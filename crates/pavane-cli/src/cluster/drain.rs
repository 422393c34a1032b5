//! Lets the durable instances of a cluster end before it stops, so that any build can follow.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pavane_runtime::control::ControlRequest;

use super::builds::{Build, describe_durable_work};
use super::move_guards::list_descriptions;
use super::status::{NodeReport, StatusClient, is_same_group};
use super::survey::ClusterStatus;
use super::{Cluster, summarize_items};

/// The time after which nodes accept requests again if the command dies.
const PAUSE_TTL: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The queries of one round are not simultaneous, so it can miss an instance that moves between nodes.
const IDLE_ROUND_COUNT: usize = 2;
/// The first of the doubling periods for which the nodes are unsealed, and then sealed. A remaining instance
/// may wait for a sealed procedure.
const FIRST_SEAL_PERIOD: Duration = Duration::from_millis(500);

/// Fails if a node that does not answer may store a durable instance. A leader reports those of its group.
fn verify_stopped_nodes(build: &Build, survey: &ClusterStatus) -> Result<()> {
    let mut names = Vec::new();
    for replicas in survey.reports.chunk_by(is_same_group) {
        let has_leader = (replicas.iter()).any(|replica| replica.is_leader == Some(true));
        let descriptions = list_descriptions(build, survey, &replicas[0].kind);
        if descriptions.is_empty()
            || descriptions.iter().any(|kind| {
                !kind.durable_procedures.is_empty() && (kind.has_unreplicated_data || !has_leader)
            })
        {
            let stopped = replicas
                .iter()
                .filter(|replica| !replica.has_answered() && !replica.is_removed());
            names.extend(stopped.map(|replica| replica.name.clone()));
        }
    }
    ensure!(
        names.is_empty(),
        "these nodes do not answer and may store durable instances, so no node was stopped: {}. Start them, or run \
         `down` without `--drain` if the cluster was drained from another machine",
        summarize_items(names.into_iter(), ", ")
    );
    Ok(())
}

/// Returns the name and term of each leader that vouches for its group, if `reports` prove that no durable
/// instance is left. Otherwise it describes what is missing.
fn prove_idle(
    build: &Build,
    survey: &ClusterStatus,
    reports: &[NodeReport],
) -> Result<Vec<(String, Option<u64>)>, String> {
    describe_durable_work(survey, reports).map_or(Ok(()), Err)?;
    let mut leaders = Vec::new();
    for replicas in reports.chunk_by(is_same_group) {
        if let Some(report) = replicas.iter().find(|report| !report.has_answered()) {
            return Err(format!("node `{}` does not answer", report.name));
        }
        let mut descriptions = list_descriptions(build, survey, &replicas[0].kind).into_iter();
        if descriptions.any(|kind| kind.is_replicated && !kind.durable_procedures.is_empty()) {
            let leader = (replicas
                .iter()
                .find(|report| report.is_leader == Some(true)))
            .ok_or_else(|| {
                let name = &replicas[0].name;
                format!("the group of `{name}` may store durable instances, and has no leader")
            })?;
            leaders.push((leader.name.clone(), leader.term));
        }
    }
    Ok(leaders)
}

/// Makes the running nodes of all machines refuse new requests, and waits until none has durable work.
/// They then refuse for a further `timeout`, in which the other machines can be stopped.
pub fn drain_cluster(cluster: &mut Cluster, timeout: Duration) -> Result<()> {
    let deadline = Instant::now() + timeout;
    let survey = ClusterStatus::run(cluster)?;
    if let Some(report) =
        (survey.reports.iter()).find(|report| report.is_active() && !report.has_answered())
    {
        let cause = report.problem.as_deref().unwrap_or_default();
        bail!(
            "cannot drain node `{}`, so no node was stopped: {cause}",
            report.name
        );
    }
    let build = cluster.inspect_build();
    verify_stopped_nodes(&build, &survey)?;
    let (client, nodes) = (
        StatusClient::new(cluster)?,
        cluster.list_answering_nodes(&survey),
    );
    let pause_requests = |ttl, is_sealed| -> Result<()> {
        let responses =
            client.send_requests(&nodes, &ControlRequest::PauseRequests { ttl, is_sealed })?;
        for (node, response) in nodes.iter().zip(responses) {
            response.with_context(|| {
                format!("cannot drain node `{}`, so no node was stopped", node.name)
            })?;
        }
        Ok(())
    };
    let wait_until_idle = || {
        // The first period lets the running requests end.
        let (mut is_sealed, mut period, mut period_start) =
            (false, FIRST_SEAL_PERIOD, Instant::now());
        let (mut idle_count, mut last_leaders) = (0, Vec::new());
        while idle_count < IDLE_ROUND_COUNT {
            pause_requests(PAUSE_TTL, is_sealed)?;
            std::thread::sleep(POLL_INTERVAL);
            let proof = prove_idle(&build, &survey, &client.query_nodes(&nodes)?);
            let period_limit = if proof.is_ok() {
                FIRST_SEAL_PERIOD
            } else {
                period
            };
            match proof {
                Ok(leaders) if is_sealed => {
                    idle_count = if leaders == last_leaders {
                        idle_count + 1
                    } else {
                        1
                    };
                    last_leaders = leaders;
                    continue;
                }
                Err(cause) if is_sealed && Instant::now() >= deadline => bail!(
                    "{cause} after {} s, so no node was stopped, and requests are accepted again",
                    timeout.as_secs()
                ),
                _ => idle_count = 0,
            }
            if period_start.elapsed() >= period_limit || Instant::now() >= deadline {
                period *= if is_sealed { 2 } else { 1 };
                (is_sealed, period_start) = (!is_sealed, Instant::now());
            }
        }
        pause_requests(timeout.max(PAUSE_TTL), true)
    };
    wait_until_idle().inspect_err(|_| _ = pause_requests(Duration::ZERO, false))
}

/// Lets the stopped nodes start again, even if they have crashed since a drain.
pub fn erase_drain_records(cluster: &Cluster) -> Result<()> {
    cluster.manifest.nodes.iter().try_for_each(|node| {
        pavane_runtime::erase_drain_record(&cluster.directory.get_node_directory(&node.name))
            .with_context(|| format!("cannot end the drain of node `{}`", node.name))
    })
}
