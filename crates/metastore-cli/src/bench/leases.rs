//! Has the cluster's storage nodes hold, renew and hand off the workload's leases.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use metastore_api::limits::MAX_KEY_COUNT;
use metastore_api::{
    HolderStatistics, Key, LEASE_PREFIX, assign_leases, get_holder_statistics,
    release_assigned_leases, scan,
};

use super::report::Environment;
use super::run::{Run, RunId};
use crate::workload::Leases;
use metastore_client::StoreClient;

const ACQUISITION_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The counts at the start of the load.
pub struct LeaseTotals {
    holders: HolderStatistics,
    freed_count: u64,
}

/// Returns the name of a lease that a storage node holds, and that no run has assigned.
async fn find_foreign_lease(client: &StoreClient) -> Result<Option<Key>> {
    let mut request = scan::Request {
        prefix: LEASE_PREFIX.into(),
        after: None,
        limit: MAX_KEY_COUNT as u32,
    };
    loop {
        let page = client.call(&request).await?;
        for item in page.items {
            let name = &item.key[LEASE_PREFIX.len()..];
            // The value is `TTL_MS HOLDER`.
            let value = item.value.unwrap_or_default();
            let holder = value.splitn(2, |&byte| byte == b' ').nth(1);
            if holder.is_some_and(|holder| holder.starts_with(b"storage-"))
                && !RunId::is_prefix_of(name)
            {
                return Ok(Some(name.into()));
            }
            request.after = Some(item.key);
        }
        if !page.has_more {
            return Ok(None);
        }
    }
}

/// Assigns the leases and waits until all are acquired.
pub async fn start_leases(run: &Run, leases: &Leases, client: &StoreClient) -> Result<LeaseTotals> {
    // An interrupted run leaves its leases assigned, and they would add to this run's load.
    if let Some(name) = find_foreign_lease(client).await? {
        bail!(
            "the storage nodes hold the lease {name:?} of another client, and a run releases all of their leases; \
             pass --without-leases, or first call release_assigned_leases"
        );
    }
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

/// Records the activity since `initial` in `environment`, and releases the leases.
pub async fn stop_leases(
    run: &Run,
    initial: &LeaseTotals,
    client: &StoreClient,
    environment: &mut Environment,
) {
    if let Ok(bounds) = client.get_log_bounds().await {
        run.release_position.get_or_init(|| bounds.end);
    }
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
    if let Ok(Some(name)) = find_foreign_lease(client).await {
        (environment.lease_error).get_or_insert(format!(
            "no lease was released, since another client has assigned {name:?}"
        ));
    } else if let Err(error) = client
        .call(&release_assigned_leases::Request { generation: None })
        .await
    {
        (environment.lease_error)
            .get_or_insert(format!("the leases were not all released: {error}"));
    }
}

/// Counts the leases that expired between `initial` and their release, unless the log was not read that far.
/// The log shows them even if a storage node does not answer, or has restarted.
pub fn count_expired_leases(run: &Run, initial: &LeaseTotals) -> Option<u64> {
    (run.logged_position.load(Ordering::Relaxed) + 1 >= *run.release_position.get()?)
        .then(|| run.freed_lease_count.load(Ordering::Relaxed) - initial.freed_count)
}
