//! Requests at the boundaries of responses, pages and attempts.

use crate::cluster::Cluster;
use crate::{create_put, find_key};
use metastore::limits::{MAX_RESPONSE_BYTES, MAX_VALUE_BYTES};
use metastore::{Condition, commit, read, read_log};
use pavane::RefusalKind;
use std::time::Duration;

fn count_items(cluster: &mut Cluster, keys: &[String]) -> Result<usize, RefusalKind> {
    let keys = keys.iter().map(|key| key.as_str().into()).collect();
    let response = cluster.call(&read::Request { keys });
    response
        .map(|response| response.items.len())
        .map_err(|refusal| refusal.kind)
}

#[test]
fn a_read_returns_exactly_its_limit_of_bytes() {
    let mut cluster = Cluster::start(0, &[]);
    let mut keys = Vec::from_iter(
        (0..MAX_RESPONSE_BYTES / MAX_VALUE_BYTES).map(|index| format!("key{index}")),
    );
    for (key, request_id) in keys.iter().zip(1..) {
        let value = "v".repeat(MAX_VALUE_BYTES - key.len());
        cluster
            .call(&create_put(request_id, &[(key, &value)]))
            .unwrap();
    }
    assert_eq!(count_items(&mut cluster, &keys), Ok(keys.len()));
    keys.push("k".into());
    assert_eq!(count_items(&mut cluster, &keys), Err(RefusalKind::Invalid));
}

#[test]
fn a_read_combines_a_large_and_a_small_answer() {
    let mut cluster = Cluster::start(0, &[]);
    let (keys, value) = (
        [find_key("a", 0), find_key("b", 0), find_key("c", 1)],
        "v".repeat(MAX_VALUE_BYTES),
    );
    cluster
        .call(&create_put(1, &[(&keys[0], &value), (&keys[1], &value)]))
        .unwrap();
    assert_eq!(count_items(&mut cluster, &keys), Ok(3));
}

#[test]
fn a_page_of_the_log_has_one_entry_if_two_exceed_it() {
    let mut cluster = Cluster::start(0, &[]);
    let value = "v".repeat(MAX_VALUE_BYTES);
    for shard_index in 0..2 {
        let keys = ["a", "b", "c"].map(|prefix| find_key(prefix, shard_index));
        let pairs = keys.each_ref().map(|key| (key.as_str(), value.as_str()));
        cluster
            .call(&create_put(shard_index as u64 + 1, &pairs))
            .unwrap();
    }
    let page = cluster
        .call(&read_log::Request { from: 1, limit: 2 })
        .unwrap();
    assert_eq!(page.entries.len(), 1);
}

#[test]
fn the_shard_of_the_least_key_records_a_commit_without_writes() {
    let mut cluster = Cluster::start(0, &[]);
    let create_request = |shard_index| commit::Request {
        conditions: [find_key("a", 0), find_key("b", shard_index)]
            .map(|key| Condition {
                key: key.into(),
                version: None,
            })
            .into(),
        ..create_put(1, &[])
    };
    cluster.call(&create_request(1)).unwrap();
    assert_eq!(
        cluster.call(&create_request(2)).unwrap_err().kind,
        RefusalKind::Invalid
    );
}

#[test]
fn the_attempts_at_a_silent_shard_end() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.kill_node(0);
    let response = cluster.call(&create_put(1, &[(&find_key("key", 0), "value")]));
    assert_eq!(response.unwrap_err().kind, RefusalKind::Unknown);
    assert!(cluster.now < Duration::from_secs(15), "{:?}", cluster.now);
}
