//! Lets the durable instances of a cluster end before it stops, so that any build can follow.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use pavane_runtime::control::ControlRequest;

use super::Cluster;
use super::builds::describe_durable_work;
use super::status::StatusClient;
use super::survey::ClusterStatus;

/// The time after which nodes accept requests again if the command dies.
const PAUSE_TTL: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The queries of one round are not simultaneous, so it can miss an instance that moves between nodes.
const IDLE_ROUND_COUNT: usize = 2;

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
