//! Refuses a planned operation that would take a replica group below its voting majority.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pavane_runtime::config::NodeEntry;
use pavane_runtime::control::ControlRequest;

use super::status::{NodeReport, StatusClient, is_same_group, list_problems};
use super::survey::Survey;
use super::{Cluster, summarize_items};

/// The time for which an interrupted command blocks others. It exceeds the timeout of a renewal.
const LOCK_TTL: Duration = Duration::from_secs(10);
const LOCK_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Runs `action` with the maintenance locks of the answering replicas in the groups of `nodes`. Two
/// majorities intersect, so no other command stops a replica between a check and a stop in `action`.
pub fn run_with_maintenance_locks<T>(
    cluster: &Cluster,
    survey: &Survey,
    nodes: &[&NodeEntry],
    timeout: Duration,
    action: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let groups = BTreeSet::from_iter(nodes.iter().filter_map(|node| node.group.as_ref()));
    let mut replicas = cluster.list_answering_nodes(survey);
    replicas.retain(|node| {
        node.group
            .as_ref()
            .is_some_and(|group| groups.contains(group))
    });
    let replicas = &replicas[..];
    let client = &StatusClient::new(cluster)?;
    let holder_id = RandomState::new().hash_one(std::process::id());
    let request_locks = move |nodes: &[&NodeEntry], ttl| {
        client.send_requests(nodes, &ControlRequest::LockMaintenance { holder_id, ttl })
    };
    // In index order, which prevents a deadlock. Each attempt also renews the locks so far.
    let find_locked_node = || -> Result<_> {
        for node in replicas {
            let response = request_locks(&[node], LOCK_TTL)?.remove(0);
            if response.is_ok_and(|response| response.maintenance_holder_id != Some(holder_id)) {
                return Ok(Some(node));
            }
        }
        Ok(None)
    };
    let deadline = Instant::now() + timeout;
    let result = std::thread::scope(|scope| {
        while let Some(node) = find_locked_node()? {
            ensure!(
                Instant::now() < deadline,
                "after {} s, another command still restarts or moves a replica in the group of `{}`",
                timeout.as_secs(),
                node.name
            );
            std::thread::sleep(LOCK_RETRY_INTERVAL);
        }
        let (_stop_sender, stop_receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            while stop_receiver.recv_timeout(LOCK_RENEWAL_INTERVAL)
                == Err(RecvTimeoutError::Timeout)
            {
                _ = request_locks(replicas, LOCK_TTL);
            }
        });
        action()
    });
    _ = request_locks(replicas, Duration::ZERO);
    result
}

pub fn get_majority(replicas: &[NodeReport]) -> usize {
    replicas.len() / 2 + 1
}

/// Verifies that each group in `reports` with a replica that `is_stopping` has a voting majority
/// among its other replicas. A single node has no majority to lose.
pub fn verify_majorities(
    reports: &[NodeReport],
    is_stopping: impl Fn(&NodeReport) -> bool,
) -> Result<()> {
    for replicas in reports
        .chunk_by(is_same_group)
        .filter(|group| group.len() > 1)
    {
        let (stopping, others): (Vec<_>, Vec<_>) =
            replicas.iter().partition(|replica| is_stopping(replica));
        let voting_count = others
            .iter()
            .filter(|replica| replica.counts_in_quorums())
            .count();
        ensure!(
            stopping.is_empty() || voting_count >= get_majority(replicas),
            "without {}, only {voting_count} of the {} replicas of group {} would vote, and its majority is {}{}",
            summarize_items(stopping.iter().map(|node| format!("`{}`", node.name)), ", "),
            replicas.len(),
            replicas[0].group.as_deref().unwrap_or_default(),
            get_majority(replicas),
            String::from_iter(
                list_problems(replicas)
                    .iter()
                    .map(|text| format!("\n  {text}"))
            )
        );
    }
    Ok(())
}
