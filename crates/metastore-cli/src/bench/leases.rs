//! Has the cluster's storage nodes hold, renew and hand off the workload's leases.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use metastore::limits::MAX_KEY_COUNT;
use metastore::{
    HolderStatistics, Key, LEASE_PREFIX, assign_leases, get_holder_statistics,
    release_assigned_leases,
};

use super::run::Run;
use crate::StoreClient;
use crate::workload::Leases;

const ACQUISITION_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Assigns the leases and waits until all are acquired. Returns the storage nodes' totals by then.
pub async fn start_leases(
    run: &Run,
    leases: &Leases,
    client: &StoreClient,
) -> Result<HolderStatistics> {
    // An interrupted run leaves its leases assigned, and they would add to this run's load.
    client.call(&release_assigned_leases::Request {}).await?;
    let names: Vec<Key> = (0..leases.count.get())
        .map(|index| run.lease_keys.format_key(index)[LEASE_PREFIX.len()..].into())
        .collect();
    for names in names.chunks(MAX_KEY_COUNT) {
        client
            .call(&assign_leases::Request {
                names: names.to_vec(),
                ttl_ms: leases.ttl_ms,
                handoff_interval_ms: leases.handoff_interval_ms,
            })
            .await?;
    }
    let deadline = Instant::now() + ACQUISITION_TIMEOUT;
    let first_key = run.keys.get_total_count();
    loop {
        // The storage nodes' counts miss leases in the middle of a handoff, but the log does not.
        let free_count = (first_key..first_key + leases.count.get())
            .filter(|&key| run.get_version(key).is_none())
            .count();
        if free_count == 0 {
            return Ok(client.call(&get_holder_statistics::Request {}).await?);
        }
        ensure!(
            Instant::now() < deadline,
            "{free_count} leases were not acquired within {ACQUISITION_TIMEOUT:?}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Releases the leases, and returns the activity since `initial`.
pub async fn stop_leases(
    initial: HolderStatistics,
    client: &StoreClient,
) -> Result<HolderStatistics> {
    let last = client.call(&get_holder_statistics::Request {}).await?;
    client.call(&release_assigned_leases::Request {}).await?;
    // A storage node that restarted counts from 0 again.
    Ok(HolderStatistics {
        acquisition_count: last
            .acquisition_count
            .saturating_sub(initial.acquisition_count),
        renewal_count: last.renewal_count.saturating_sub(initial.renewal_count),
        handoff_count: last.handoff_count.saturating_sub(initial.handoff_count),
        loss_count: last.loss_count.saturating_sub(initial.loss_count),
        ..last
    })
}
