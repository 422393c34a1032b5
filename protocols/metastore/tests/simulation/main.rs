//! The store's requests on simulated time: what depends on clocks, sizes or long histories.

mod assignments;
mod batching;
mod boundaries;
mod bounded_steps;
mod cluster;
mod contact;
mod contention;
mod deposed_leaders;
mod failover_latency;
mod former_promises;
mod history;
mod hot_keys;
mod large_commits;
mod late_messages;
mod lease_faults;
mod leases;
mod moves;
mod requests;
mod retries;
mod rollbacks;
mod sequencer_outage;
mod shard_map;
mod shares;
mod stalled_shards;
mod stopped_shard_floods;
mod storage_requests;
mod transactions;
mod watermarks;

use cluster::SHARD_COUNT;
use metastore::{Condition, Write, commit, compute_shard_index};

/// Returns a key that starts with `prefix` and is on the shard at `shard_index`.
fn find_key(prefix: &str, shard_index: usize) -> String {
    let mut keys = (0..).map(|number| format!("{prefix}{number}"));
    keys.find(|key| compute_shard_index(key.as_bytes(), SHARD_COUNT) == shard_index)
        .unwrap()
}

fn create_put(request_id: u64, pairs: &[(&str, &str)]) -> commit::Request {
    let writes = pairs.iter().map(|&(key, value)| Write {
        key: key.into(),
        value: Some(value.into()),
    });
    commit::Request {
        client_id: "client".into(),
        request_id,
        conditions: Vec::new(),
        writes: writes.collect(),
    }
}

fn add_condition(
    request: commit::Request,
    key: metastore::Key,
    version: Option<u64>,
) -> commit::Request {
    commit::Request {
        conditions: vec![Condition { key, version }],
        ..request
    }
}
