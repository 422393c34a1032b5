//! Has the cluster's storage nodes hold, renew and hand off the workload's leases.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use metastore::limits::MAX_KEY_COUNT;
use metastore::{
    HolderStatistics, Key, LEASE_PREFIX, assign_leases, get_holder_statistics,
    release_assigned_leases,
};

use super::report::Environment;
use super::run::Run;
use crate::StoreClient;
use crate::workload::Leases;

const ACQUISITION_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The counts at the start of the load.
pub struct LeaseTotals {
    holders: HolderStatistics,
    freed_count: u64,
}

/// Assigns the leases and waits until all are acquired.
pub async fn start_leases(run: &Run, leases: &Leases, client: &StoreClient) -> Result<LeaseTotals> {
    // An interrupted run leaves its leases assigned, and they would add to this run's load.
    client
        .call(&release_assigned_leases::Request { generation: None })
        .await?;
    let names: Vec<Key> = (0..leases.count.get())
        .map(|index| run.lease_keys.format_key(index)[LEASE_PREFIX.len()..].into())
        .collect();
    for names in names.chunks(MAX_KEY_COUNT) {
        client
            .call(&assign_leases::Request {
                names: names.to_vec(),
                ttl_ms: leases.ttl_ms,
                handoff_interval_ms: leases.handoff_interval_ms,
                generation: None,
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
            return Ok(LeaseTotals {
                holders: client.call(&get_holder_statistics::Request {}).await?,
                freed_count: run.freed_lease_count.load(Ordering::Relaxed),
            });
        }
        ensure!(
            Instant::now() < deadline,
            "{free_count} leases were not acquired within {ACQUISITION_TIMEOUT:?}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Records the activity since `initial` in `environment`, and releases the leases. The log shows the
/// expired leases even if a storage node does not answer, or has restarted.
pub async fn stop_leases(
    run: &Run,
    initial: LeaseTotals,
    client: &StoreClient,
    environment: &mut Environment,
) {
    let freed_count = run.freed_lease_count.load(Ordering::Relaxed);
    environment.expired_lease_count = Some(freed_count - initial.freed_count);
    match client.call(&get_holder_statistics::Request {}).await {
        Ok(mut last) => {
            for (count, initial_count) in [
                (
                    &mut last.acquisition_count,
                    initial.holders.acquisition_count,
                ),
                (&mut last.renewal_count, initial.holders.renewal_count),
                (&mut last.handoff_count, initial.holders.handoff_count),
                (&mut last.loss_count, initial.holders.loss_count),
            ] {
                if *count < initial_count {
                    environment.lease_error =
                        Some("a storage node restarted, and counts from 0".to_owned());
                }
                *count = count.saturating_sub(initial_count);
            }
            environment.leases = Some(last);
        }
        Err(error) => environment.lease_error = Some(error.to_string()),
    }
    if let Err(error) = client
        .call(&release_assigned_leases::Request { generation: None })
        .await
    {
        (environment.lease_error)
            .get_or_insert(format!("the leases were not all released: {error}"));
    }
}
