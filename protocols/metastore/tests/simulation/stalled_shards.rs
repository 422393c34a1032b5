//! Shards that are stopped, slow or failing over, and the requests for the others.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER};
use crate::{add_condition, create_put, find_key};
use metastore::{CommitResponse, commit, read, scan};
use pavane::{Call, Member, RefusalKind};
use pavane_core::Input;
use pavane_simulation::Simulation;
use std::time::Duration;

const GATEWAY: usize = GATEWAYS[0];
const SECOND: Duration = Duration::from_secs(1);

/// Returns a cluster with one gateway, whose probes have found the node at `node_index` silent.
fn start_without(node_index: usize, parameters: &[(&str, u64)]) -> Cluster {
    let mut cluster = Cluster::start(0, parameters);
    cluster.isolated_nodes = vec![node_index, GATEWAYS[1]];
    cluster.run_for(3 * SECOND);
    cluster
}

/// Sends `requests`, and returns how many of them the gateway has not refused soon after.
fn count_admitted<C: Call>(cluster: &mut Cluster, requests: impl Iterator<Item = C>) -> usize {
    let tokens = Vec::from_iter(requests.map(|request| {
        cluster.run_tick();
        cluster.send_request(&request)
    }));
    cluster.run_for(SECOND / 10);
    let is_admitted = |&token: &u64| match cluster.take_response::<C>(token) {
        Some(Err(refusal)) => {
            assert_eq!(refusal.kind, RefusalKind::Overloaded);
            false
        }
        _ => true,
    };
    tokens.into_iter().filter(is_admitted).count()
}

fn create_read(shard_indices: &[usize]) -> read::Request {
    let keys = shard_indices
        .iter()
        .map(|&index| find_key("key", index).into());
    read::Request {
        keys: keys.collect(),
    }
}

fn create_scan() -> scan::Request {
    scan::Request {
        prefix: "".into(),
        after: None,
        limit: 10,
    }
}

fn create_transaction(request_id: u64, shard_indices: [usize; 2]) -> commit::Request {
    let keys = shard_indices.map(|index| find_key("key", index));
    create_put(request_id, &[(&keys[0], "1"), (&keys[1], "1")])
}

#[track_caller]
fn assert_commits(cluster: &mut Cluster, token: u64) {
    let response = cluster.wait_for_response::<commit::Request>(token);
    assert!(
        matches!(response, Ok(CommitResponse::Committed { .. })),
        "{response:?}"
    );
}

#[test]
fn a_stalled_shard_gets_a_small_share_of_the_requests_and_pages() {
    let mut cluster = start_without(0, &[]);
    assert_eq!(
        count_admitted(&mut cluster, (0..1000).map(|_| create_read(&[0]))),
        512
    );
    assert_eq!(
        count_admitted(&mut cluster, (0..200).map(|_| create_scan())),
        128
    );
    assert!(cluster.call(&create_read(&[1, 2])).is_ok());
    cluster.isolated_nodes = vec![GATEWAYS[1]];
    cluster.run_for(5 * SECOND);
    assert_eq!(
        count_admitted(&mut cluster, (0..1000).map(|_| create_read(&[0]))),
        1000
    );
}

#[test]
fn requests_for_two_shards_take_no_share_of_the_healthy_one() {
    let mut cluster = start_without(0, &[("request_limit", 90)]);
    assert_eq!(
        count_admitted(&mut cluster, (0..100).map(|_| create_read(&[0, 1]))),
        80
    );
    assert!(cluster.call(&create_read(&[1])).is_ok());
}

#[test]
fn large_commits_for_one_shard_leave_bytes_for_the_others() {
    // The probes have not yet found the shard silent.
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![0, GATEWAYS[1]];
    let (key, value) = (find_key("key", 0), "x".repeat(1 << 20));
    let puts = (0..240).map(|request_id| create_put(request_id, &[(&key, &value)]));
    assert_eq!(count_admitted(&mut cluster, puts), 228);
    let token = cluster.send_request(&create_put(1000, &[(&find_key("key", 1), &value)]));
    assert_commits(&mut cluster, token);
}

#[test]
fn a_transaction_that_waits_for_a_stalled_shard_locks_nothing() {
    let mut cluster = start_without(0, &[]);
    let token = cluster.send_request(&create_transaction(1, [0, 1]));
    for _ in 0..5000 {
        cluster.run_tick();
        assert_eq!(
            cluster.get_node(1).get_status().list_gauges()["prepared_transactions"],
            0
        );
    }
    cluster.isolated_nodes.clear();
    assert_commits(&mut cluster, token);
}

#[test]
fn many_failovers_in_a_row_do_not_use_up_the_attempts() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![0];
    let scan_token = Simulation::send_request(&mut cluster, GATEWAY, &create_scan());
    let token = Simulation::send_request(&mut cluster, GATEWAY, &create_transaction(1, [0, 1]));
    for _ in 0..20 {
        cluster.run_for(Duration::from_millis(25));
        for shard_index in [0, SEQUENCER] {
            (cluster.get_node(GATEWAY)).handle_input(Input::LeaderChange {
                group: Member::from_node(shard_index),
                delivered_headers: &[],
            });
        }
    }
    cluster.isolated_nodes.clear();
    assert!(
        cluster
            .wait_for_response::<scan::Request>(scan_token)
            .is_ok()
    );
    assert_commits(&mut cluster, token);
}

#[test]
fn requests_succeed_while_the_rounds_of_one_group_exceed_the_first_timeout() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.machines[1].sync_latency = Duration::from_millis(600);
    let token = cluster.send_request(&create_transaction(1, [0, 1]));
    assert_commits(&mut cluster, token);

    // An answer of the sequencer waits for the sync of the cut before it.
    cluster.machines[SEQUENCER].sync_latency = Duration::from_millis(600);
    let mut token = 0;
    for request_id in 2.. {
        cluster.send_request(&create_put(request_id, &[(&find_key("put", 0), "1")]));
        cluster.run_for(Duration::from_millis(20));
        if request_id == 50 {
            token = cluster.send_request(&create_read(&[2, 3]));
        } else if cluster.responses.contains_key(&token) {
            break;
        }
    }
    assert!(cluster.responses[&token].is_ok());
}

#[test]
fn later_wide_transactions_do_not_starve_a_narrow_write() {
    let shard_count = 32;
    let mut cluster = Cluster::start_with_shards(0, &[], shard_count);
    cluster.set_shard_rounds(Duration::from_millis(10), Duration::from_millis(5));
    cluster.machines[shard_count].sync_latency = Duration::from_millis(15);
    let keys = Vec::from_iter((0..100).map(|number| format!("wide{number}")));
    let pairs = Vec::from_iter(keys.iter().map(|key| (key.as_str(), "1")));
    let mut token = None;
    for request_id in 1.. {
        let wide = add_condition(create_put(request_id, &pairs), "directory".into(), None);
        cluster.send_request(&wide);
        cluster.run_for(Duration::from_millis(20));
        if request_id == 10 {
            let write = create_put(0, &[("directory", "1"), ("a", "1"), ("b", "1")]);
            token = Some(cluster.send_request(&write));
        }
        if token.is_some_and(|token| cluster.responses.contains_key(&token)) {
            break;
        }
    }
    assert_commits(&mut cluster, token.unwrap());
}

/// A probe of all shards is due only every 8 s.
#[test]
fn gateway_of_many_shards_soon_reports_the_sequencer_or_a_shard_that_it_uses() {
    const SHARD_COUNT: usize = 128;

    for index in [
        SHARD_COUNT,
        metastore::compute_shard_index(b"key", SHARD_COUNT),
    ] {
        let mut cluster = Cluster::start_with_shards(0, &[], SHARD_COUNT);
        cluster.isolated_nodes = vec![index];
        cluster.send_request(&create_put(1, &[("key", "value")]));
        cluster.run_for(Duration::from_secs(5));
        let problem = (1..=2).find_map(|offset| {
            cluster
                .get_node(SHARD_COUNT + offset)
                .get_status()
                .get_problem()
                .map(String::from)
        });
        assert!(
            problem
                .as_ref()
                .is_some_and(|text| text.starts_with("no answer")),
            "node {index}: {problem:?}"
        );
    }
}

/// The bound of 0.4.0: one `probe_interval` for each 8 shards, and two probes with a timeout of 1 s.
#[test]
fn idle_gateway_reports_a_silent_shard_after_two_probes() {
    for shard_count in [4, 32] {
        let mut cluster = Cluster::start_with_shards(0, &[], shard_count);
        cluster.isolated_nodes = vec![0];
        let sweep_period = SECOND / 2 * shard_count.div_ceil(8) as u32;
        cluster.run_for(sweep_period + 2 * SECOND + SECOND / 10);
        let problem = cluster.get_node(shard_count + 1).get_status().get_problem();
        assert!(
            problem.is_some_and(|text| text.starts_with("no answer")),
            "shard_count is {shard_count}, problem is {problem:?}"
        );
    }
}

/// An open bug: docs/operations/monitor.md promises this, but two probes take 2 s.
#[test]
#[should_panic(expected = "the silent shard is not reported")]
fn gateway_reports_a_silent_shard_that_a_request_needs_within_one_second() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![0];
    Simulation::send_request(&mut cluster, GATEWAY, &create_read(&[0]));
    cluster.run_for(SECOND + SECOND / 10);
    assert!(
        cluster
            .get_node(GATEWAY)
            .get_status()
            .get_problem()
            .is_some(),
        "the silent shard is not reported"
    );
}
