//! Lets the durable instances of a cluster end before it stops, so that any build can follow.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pavane_runtime::control::ControlRequest;

use super::builds::describe_durable_work;
use super::relocation::list_descriptions;
use super::status::{StatusClient, is_same_group};
use super::survey::ClusterStatus;
use super::{Cluster, summarize_items};

/// The time after which nodes accept requests again if the command dies.
const PAUSE_TTL: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The queries of one round are not simultaneous, so it can miss an instance that moves between nodes.
const IDLE_ROUND_COUNT: usize = 2;

/// Fails if a node that does not answer may store a durable instance. A leader reports those of its group.
fn verify_stopped_nodes(cluster: &Cluster, survey: &ClusterStatus) -> Result<()> {
    let (build, mut names) = (cluster.inspect_build(), Vec::new());
    for replicas in survey.reports.chunk_by(is_same_group) {
        let has_leader = (replicas.iter()).any(|replica| replica.is_leader == Some(true));
        let descriptions = list_descriptions(&build, survey, &replicas[0].kind);
        if descriptions.is_empty()
            || descriptions.iter().any(|kind| {
                !kind.durable_procedures.is_empty() && (kind.has_unreplicated_data || !has_leader)
            })
        {
            let stopped = replicas.iter().filter(|replica| !replica.has_answered());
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
    verify_stopped_nodes(cluster, &survey)?;
    let (client, nodes) = (
        StatusClient::new(cluster)?,
        cluster.list_answering_nodes(&survey),
    );
    let pause_requests = |ttl| -> Result<()> {
        let responses = client.send_requests(&nodes, &ControlRequest::PauseRequests { ttl })?;
        for (node, response) in nodes.iter().zip(responses) {
            response.with_context(|| {
                format!("cannot drain node `{}`, so no node was stopped", node.name)
            })?;
        }
        Ok(())
    };
    let wait_until_idle = || {
        let mut idle_count = 0;
        while idle_count < IDLE_ROUND_COUNT {
            pause_requests(PAUSE_TTL)?;
            std::thread::sleep(POLL_INTERVAL);
            match describe_durable_work(&survey, &client.query_nodes(&nodes)?) {
                None => idle_count += 1,
                Some(_) if Instant::now() < deadline => idle_count = 0,
                Some(work) => bail!(
                    "{work} after {} s, so no node was stopped, and requests are accepted again",
                    timeout.as_secs()
                ),
            }
        }
        pause_requests(timeout.max(PAUSE_TTL))
    };
    wait_until_idle().inspect_err(|_| _ = pause_requests(Duration::ZERO))
}
