//! Waits for replicas that vote, but cannot serve until they have copied and applied their logs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pavane_runtime::config::NodeEntry;

use super::Cluster;
use super::majority::{MaintenanceLocks, verify_majorities};
use super::status::{NodeReport, StatusClient, is_same_group};
use crate::output::format_count;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The state of one replica's catch-up and rebuild.
struct Progress {
    /// The least `log_lag_entries` so far.
    lag_entries: u64,
    last_index: u64,
    /// The end of the leader's log at that lag. Old entries can be far larger than new ones, so the lag may grow until
    /// the follower has copied them. Beyond this index, one that copies more slowly than its leader appends makes no progress.
    target_index: u64,
    rebuild_index: Option<u64>,
    update_time: Instant,
}

impl Progress {
    fn new(report: &NodeReport) -> Self {
        let [lag_entries, last_index] = ["log_lag_entries", "log_last_index"]
            .map(|name| report.gauges.get(name).copied().unwrap_or(0));
        Self {
            lag_entries,
            last_index,
            target_index: last_index + lag_entries,
            rebuild_index: report.get_rebuild_index(),
            update_time: Instant::now(),
        }
    }

    fn record_report(&mut self, report: &NodeReport) {
        let current = Self::new(report);
        let has_advanced = match report.is_catching_up() {
            true => {
                self.lag_entries == 0 && current.lag_entries > 0
                    || current.lag_entries < self.lag_entries
            }
            false => current.rebuild_index != self.rebuild_index,
        };
        if has_advanced {
            *self = current;
        } else if self.last_index < current.last_index.min(self.target_index) {
            (self.last_index, self.update_time) = (current.last_index, current.update_time);
        }
    }
}

/// Waits for the rebuilds of the other replicas in the groups of `stopping_nodes`, and for the catch-ups without
/// which a group would lack a majority.
pub fn wait_for_peers(
    cluster: &Cluster,
    stopping_nodes: &[&NodeEntry],
    timeout: Duration,
    locks: &MaintenanceLocks,
) -> Result<()> {
    let mut peers = cluster.list_group_nodes(stopping_nodes);
    let reports = StatusClient::new(cluster)?.query_nodes(&peers)?;
    let is_omitted = |report: &NodeReport| {
        report.is_catching_up() || stopping_nodes.iter().any(|node| node.name == report.name)
    };
    for replicas in reports.chunk_by(is_same_group) {
        if verify_majorities(replicas, is_omitted).is_ok() {
            let omitted = replicas.iter().filter(|report| is_omitted(report));
            omitted.for_each(|report| peers.retain(|peer| peer.name != report.name));
        }
    }
    peers.retain(|peer| !stopping_nodes.contains(peer));
    wait_for_rebuilds(cluster, &peers, timeout, Some(locks))
}

/// Waits until none of `nodes` catches up or rebuilds its role, and keeps `locks` meanwhile. Both take as long
/// as the log, so `timeout` limits only the time for which one makes no progress.
pub fn wait_for_rebuilds(
    cluster: &Cluster,
    nodes: &[&NodeEntry],
    timeout: Duration,
    locks: Option<&MaintenanceLocks>,
) -> Result<()> {
    let (client, mut nodes) = (StatusClient::new(cluster)?, nodes.to_vec());
    let mut progress = BTreeMap::new();
    while !nodes.is_empty() {
        let is_first_query = progress.is_empty();
        for report in client.query_nodes(&nodes)? {
            if report.is_catching_up() || report.get_rebuild_index().is_some() {
                let entry = progress.entry(report.name.clone());
                (entry.or_insert_with(|| Progress::new(&report))).record_report(&report);
            } else if report.has_answered() {
                progress.remove(&report.name);
            }
        }
        for (name, progress) in &progress {
            ensure!(
                progress.update_time.elapsed() <= timeout,
                "node `{name}` {} for {} s; its log is in {}/logs",
                match (progress.lag_entries, progress.rebuild_index) {
                    (0, Some(index)) => format!(
                        "was rebuilding its role, and has reported no progress since entry {index}"
                    ),
                    (count, _) =>
                        format!("was catching up, and has not reduced its lag of {count} entries"),
                },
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

#[cfg(test)]
mod tests {
    use super::super::status::tests::create_reports;
    use super::*;

    #[test]
    fn growing_lag_is_progress_only_until_the_first_missing_entries_are_copied() {
        let create_report = |last_index, lag_entries| {
            let mut report = create_reports().remove(0);
            report.problem = Some("catching up: it votes".to_owned());
            (report.gauges).insert("log_last_index".to_owned(), last_index);
            (report.gauges).insert("log_lag_entries".to_owned(), lag_entries);
            report
        };
        let mut progress = Progress::new(&create_report(0, 100));
        let unchanged_time = Instant::now() + Duration::from_secs(3600);
        let steps = [
            (50, 300, true),
            (50, 400, false),
            (100, 500, true),
            (150, 700, false),
            (900, 99, true),
        ];
        for (last_index, lag_entries, expected) in steps {
            progress.update_time = unchanged_time;
            progress.record_report(&create_report(last_index, lag_entries));
            let has_advanced = progress.update_time != unchanged_time;
            assert_eq!(has_advanced, expected, "at index {last_index}");
        }
    }
}
