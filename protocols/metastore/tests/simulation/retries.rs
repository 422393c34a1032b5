//! Deduplication of overlapping requests, and over time.

use crate::cluster::{Cluster, GATEWAYS, SHARD_COUNT};
use crate::{add_condition, create_put, find_key};
use metastore::{CommitResponse, Key, acquire_lease, commit, compute_shard_index, get_lease_key};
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

#[test]
fn a_retry_finds_its_position_among_conflicts_and_expiries() {
    let mut cluster = Cluster::start(0, &[("retained_bytes", 1024)]);
    let mut request_ids = 1..;
    let key = find_key("key", 0);
    for request_id in request_ids.by_ref().take(300) {
        let put = create_put(request_id, &[(&key, "1")]);
        cluster.send_request(&add_condition(put, key.as_str().into(), Some(1)));
    }
    cluster.run_for(Duration::from_millis(100));
    let request = create_put(1_000_000, &[(&key, "1")]);
    let outcome = cluster.call(&request).unwrap();

    // An expiry is an entry of the log without an outcome.
    let names = (0..).map(|number| Key::from(format!("lease{number}")));
    let names = names.filter(|name| compute_shard_index(&get_lease_key(name), SHARD_COUNT) == 0);
    for (name, request_id) in names.zip(request_ids).take(400) {
        cluster.send_request(&acquire_lease::Request {
            client_id: "client".into(),
            request_id,
            name,
            holder: "holder".into(),
            ttl_ms: 1,
        });
        cluster.run_tick();
    }
    cluster.run_for(Duration::from_millis(100));
    // The gateways forget the recent cuts, so only the shard knows the position.
    for gateway in GATEWAYS {
        cluster.restart_node(gateway);
    }
    assert_eq!(cluster.call(&request), Ok(outcome));
}

#[test]
fn a_recorded_conflict_outlasts_the_outcomes_of_another_shard() {
    let mut cluster = Cluster::start(0, &[("outcome_window", 8)]);
    let (home_key, other_key) = (find_key("a", 0), find_key("b", 1));
    let put = create_put(1, &[(&home_key, "1"), (&other_key, "1")]);
    let request = add_condition(put, home_key.as_str().into(), Some(1));
    assert_eq!(cluster.call(&request), Ok(CommitResponse::Conflict));
    for request_id in 2..40 {
        let put = create_put(request_id, &[(&other_key, "2")]);
        cluster.call(&put).unwrap();
    }
    assert_eq!(cluster.call(&request), Ok(CommitResponse::Conflict));
}

/// The shard still has the client's last outcome, but no node has its position.
#[test]
fn a_retry_whose_position_is_forgotten_is_refused_as_expired() {
    let mut cluster = Cluster::start(0, &[("outcome_window", 8), ("retained_bytes", 1024)]);
    let request = commit::Request {
        client_id: "idle".into(),
        ..create_put(1, &[("key", "1")])
    };
    cluster.call(&request).unwrap();
    for request_id in 2..200 {
        cluster
            .call(&create_put(request_id, &[("key", "2")]))
            .unwrap();
    }
    for gateway in GATEWAYS {
        cluster.restart_node(gateway);
    }
    assert_eq!(
        cluster.call(&request).unwrap_err().kind,
        RefusalKind::Expired
    );
}

/// An open bug: an outcome does not name its home shard.
#[test]
#[should_panic(expected = "ids that are reused on another shard are refused")]
fn ids_that_are_reused_on_another_shard_of_the_group_run_as_a_new_request() {
    let mut cluster = Cluster::start(0, &[("shards_per_group", 2)]);
    let [first, second] = [0, 1].map(|shard_index| {
        let mut keys = (0..).map(|number| format!("key{number}"));
        let key =
            keys.find(|key| compute_shard_index(key.as_bytes(), 2 * SHARD_COUNT) == shard_index);
        create_put(1, &[(&key.unwrap(), "1")])
    });
    cluster.call(&first).unwrap();
    let result = cluster.call(&second);
    assert!(
        result.is_ok(),
        "ids that are reused on another shard are refused: {result:?}"
    );
}
