//! Waits for replicas that vote, but cannot lead until they have applied their logs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pavane_runtime::config::NodeEntry;

use super::Cluster;
use super::majority::MaintenanceLocks;
use super::status::StatusClient;
use crate::output::format_count;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Waits for the rebuilds of the other replicas in the groups of `stopping_nodes`.
pub fn wait_for_peers(
    cluster: &Cluster,
    stopping_nodes: &[&NodeEntry],
    timeout: Duration,
    locks: &MaintenanceLocks,
) -> Result<()> {
    let mut peers = cluster.list_group_nodes(stopping_nodes);
    peers.retain(|peer| !stopping_nodes.contains(peer));
    wait_for_rebuilds(cluster, &peers, timeout, Some(locks))
}

/// Waits until none of `nodes` rebuilds its role, and keeps `locks` meanwhile. A rebuild takes as long
/// as its log, so `timeout` limits only the time for which one makes no progress.
pub fn wait_for_rebuilds(
    cluster: &Cluster,
    nodes: &[&NodeEntry],
    timeout: Duration,
    locks: Option<&MaintenanceLocks>,
) -> Result<()> {
    let (client, mut nodes) = (StatusClient::new(cluster)?, nodes.to_vec());
    // By name, the applied index of each rebuild, and the time at which that was first reported.
    let mut progress = BTreeMap::new();
    while !nodes.is_empty() {
        let is_first_query = progress.is_empty();
        for report in client.query_nodes(&nodes)? {
            if let Some(index) = report.get_rebuild_index() {
                let current = (index, Instant::now());
                let last = progress.entry(report.name).or_insert(current);
                *last = if last.0 == index { *last } else { current };
            } else if report.has_answered() {
                progress.remove(&report.name);
            }
        }
        for (name, (index, time)) in &progress {
            ensure!(
                time.elapsed() <= timeout,
                "node `{name}` was rebuilding its role, and has reported no progress since entry {index} for {} s; its log is in {}/logs",
                timeout.as_secs(),
                cluster.directory.get_root().display()
            );
        }
        nodes.retain(|node| progress.contains_key(&node.name));
        if !nodes.is_empty() {
            if is_first_query {
                let replicas = format_count(nodes.len(), "replica");
                // The standard output of `status --json --wait` must hold only JSON.
                eprintln!("Waiting for the rebuild of {replicas}");
            }
            std::thread::sleep(POLL_INTERVAL);
            locks.map_or(Ok(()), MaintenanceLocks::renew_locks)?;
        }
    }
    Ok(())
}
