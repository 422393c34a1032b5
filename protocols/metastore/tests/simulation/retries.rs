//! Deduplication of overlapping requests, and over time.

use crate::cluster::{Cluster, GATEWAYS};
use crate::{add_condition, create_put, find_key};
use metastore::{CommitResponse, commit};
use pavane::RefusalKind;
use std::time::Duration;

#[test]
fn other_content_does_not_join_a_running_transaction() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![GATEWAYS[1]];
    let keys = [0, 1].map(|shard_index| find_key("key", shard_index));
    let tokens = ["1", "2"]
        .map(|value| cluster.send_request(&create_put(1, &[(&keys[0], value), (&keys[1], value)])));
    let responses = tokens.map(|token| cluster.wait_for_response::<commit::Request>(token));
    let refusals = responses
        .into_iter()
        .filter_map(|response| Some(response.err()?.kind));
    assert_eq!(Vec::from_iter(refusals), [RefusalKind::Invalid]);
}

#[test]
fn a_conflict_is_final_for_every_order_of_the_writes() {
    let mut cluster = Cluster::start(0, &[]);
    let keys = [0, 1, 2].map(|shard_index| find_key("key", shard_index));
    let put = create_put(1, &[(&keys[0], "1"), (&keys[1], "1")]);
    let mut request = add_condition(put, keys[2].as_str().into(), Some(1));
    assert_eq!(cluster.call(&request), Ok(CommitResponse::Conflict));
    let expected = CommitResponse::Committed {
        position: 1,
        version: 1,
    };
    assert_eq!(
        cluster.call(&create_put(2, &[(&keys[2], "1")])),
        Ok(expected)
    );
    request.writes.reverse();
    assert_eq!(cluster.call(&request), Ok(CommitResponse::Conflict));
}

#[test]
fn outcomes_outlast_the_retries_of_clients_and_gateways_and_then_expire() {
    let mut cluster = Cluster::start(0, &[("min_outcome_count", 4), ("retained_bytes", 1024)]);
    let create_request = |request_id| create_put(request_id, &[("key", "1")]);
    let outcome = cluster.call(&create_request(0)).unwrap();
    let mut request_ids = 1..;
    let mut run_load = |cluster: &mut Cluster, duration_seconds: usize| {
        for request_id in request_ids.by_ref().take(duration_seconds * 100) {
            cluster.send_request(&create_request(request_id));
            cluster.run_for(Duration::from_millis(10));
        }
    };
    run_load(&mut cluster, 49);
    assert_eq!(cluster.call(&create_request(0)), Ok(outcome));
    run_load(&mut cluster, 12);
    assert_eq!(
        cluster.call(&create_request(0)).unwrap_err().kind,
        RefusalKind::Expired
    );
}
