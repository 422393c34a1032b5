//! The hops of a transaction, and its recovery from lost votes.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER};
use crate::{add_condition, create_put, find_key};
use metastore::{CommitResponse, commit};
use pavane::Member;
use pavane_core::Input;
use pavane_simulation::Simulation;
use std::time::Duration;

const GATEWAY: usize = GATEWAYS[0];

fn send_transaction(cluster: &mut Cluster, request_id: u64) -> u64 {
    let keys = [0, 1].map(|shard_index| find_key("key", shard_index));
    let request = create_put(request_id, &[(&keys[0], "1"), (&keys[1], "2")]);
    Simulation::send_request(cluster, GATEWAY, &request)
}

fn assert_first_commit(cluster: &mut Cluster, token: u64, max_latency: Duration) {
    cluster.run_for(max_latency);
    let response = cluster.take_response::<commit::Request>(token);
    assert!(
        matches!(
            response,
            Some(Ok(CommitResponse::Committed { position: 1, .. }))
        ),
        "the response after {max_latency:?} is {response:?}"
    );
}

#[test]
fn transactions_share_one_message_to_each_shard() {
    let mut cluster = Cluster::start(0, &[]);
    for request_id in 1..=10 {
        send_transaction(&mut cluster, request_id);
    }
    cluster.run_tick();
    let receivers =
        (cluster.messages.values()).map(|message| message.header.receiver.get_node_index());
    assert_eq!(
        receivers.filter(|&index| index < Some(SEQUENCER)).count(),
        2
    );
}

#[test]
fn votes_reach_the_sequencer_without_the_gateway() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = vec![(0, GATEWAY), (1, GATEWAY), (GATEWAY, SEQUENCER)];
    let token = send_transaction(&mut cluster, 1);
    // The gateway forwards the cut to the other shards after 20 ms.
    assert_first_commit(&mut cluster, token, Duration::from_millis(40));
}

#[test]
fn a_transaction_commits_once_soon_after_a_failover_of_the_sequencer() {
    let lost_vote = vec![(0, SEQUENCER)];
    let lost_votes = vec![(0, SEQUENCER), (1, SEQUENCER)];
    let lost_cut = vec![(SEQUENCER, 0), (SEQUENCER, 1), (SEQUENCER, GATEWAY)];
    for broken_links in [lost_vote, lost_votes, lost_cut] {
        let mut cluster = Cluster::start(0, &[]);
        cluster.broken_links = broken_links;
        let token = send_transaction(&mut cluster, 1);
        cluster.run_for(Duration::from_millis(30));
        cluster.broken_links.clear();
        cluster.restart_node(SEQUENCER);
        (cluster.get_node(GATEWAY)).handle_input(Input::LeaderChange {
            group: Member::from_node(SEQUENCER),
            delivered_headers: &[],
        });
        assert_first_commit(&mut cluster, token, Duration::from_millis(100));
    }
}

#[test]
fn the_expiry_of_a_part_ends_the_wait_for_a_lost_vote() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = vec![(0, SEQUENCER)];
    let token = send_transaction(&mut cluster, 1);
    cluster.run_for(Duration::from_millis(30));
    cluster.broken_links.clear();
    assert_first_commit(&mut cluster, token, Duration::from_millis(550));
}

#[test]
fn a_commit_on_one_shard_waits_for_a_reservation() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = vec![(1, SEQUENCER)];
    let (key, fence) = (find_key("key", 0), find_key("fence", 0));
    let add_fence = |request| add_condition(request, fence.as_str().into(), None);
    let requests = [
        add_fence(create_put(1, &[(&key, "1"), (&find_key("key", 1), "1")])),
        create_put(2, &[(&fence, "2")]),
        add_fence(create_put(3, &[(&key, "3")])),
    ];
    let [.., token] = requests.map(|request| {
        let token = Simulation::send_request(&mut cluster, GATEWAY, &request);
        cluster.run_for(Duration::from_millis(100));
        token
    });
    cluster.broken_links.clear();
    let response = cluster.wait_for_response::<commit::Request>(token);
    assert_eq!(response, Ok(CommitResponse::Conflict));
}

/// A transaction's first attempt expires at shard 0 before shard 1 has stored its vote.
fn start_with_slow_shard() -> Cluster {
    let mut cluster = Cluster::start(0, &[]);
    cluster.machines[1].sync_latency = Duration::from_millis(700);
    cluster
}

#[test]
fn expired_first_attempts_do_not_abort_the_retries_of_others() {
    let mut cluster = start_with_slow_shard();
    let tokens = Vec::from_iter((0..60).map(|request_id| {
        cluster.run_for(Duration::from_millis(250));
        let keys = [0, 1].map(|index| find_key(&format!("key{request_id}-"), index));
        let request = create_put(request_id, &[(&keys[0], "1"), (&keys[1], "2")]);
        Simulation::send_request(&mut cluster, GATEWAY, &request)
    }));
    let results = tokens
        .iter()
        .filter_map(|token| cluster.responses.get(token));
    let commit_count = results.flatten().count();
    assert!(commit_count >= 40, "commit_count is {commit_count}");
}

#[test]
fn the_retry_of_a_dead_gateway_expires_early() {
    let mut cluster = start_with_slow_shard();
    send_transaction(&mut cluster, 1);
    let run_until_prepared = |cluster: &mut Cluster, expected_count| {
        while cluster.get_node(0).get_status().list_gauges()["prepared_transactions"]
            != expected_count
        {
            assert!(
                cluster.now < Duration::from_secs(10),
                "expected_count is {expected_count}"
            );
            cluster.run_tick();
        }
        cluster.now
    };
    run_until_prepared(&mut cluster, 1);
    run_until_prepared(&mut cluster, 0);
    let start_time = run_until_prepared(&mut cluster, 1);
    cluster.isolated_nodes = vec![GATEWAY];
    let duration = run_until_prepared(&mut cluster, 0) - start_time;
    assert!(
        duration < Duration::from_millis(850),
        "duration is {duration:?}"
    );
}

#[test]
fn slow_witnesses_fail_no_read_of_several_keys() {
    let mut cluster = Cluster::start(0, &[]);
    for machine in &mut cluster.machines[..SEQUENCER] {
        machine.sync_latency = Duration::from_millis(1700);
    }
    let read = metastore::read::Request {
        keys: Vec::from_iter((0..2).map(|index| find_key("marker", index).into())),
    };
    let tokens = Vec::from_iter((0..60).map(|request_id| {
        cluster.run_for(Duration::from_millis(300));
        cluster.send_request(&create_put(
            request_id,
            &[(&format!("key{request_id}"), "1")],
        ));
        cluster.send_request(&read)
    }));
    for token in tokens {
        assert_eq!(
            cluster
                .wait_for_response::<metastore::read::Request>(token)
                .err(),
            None
        );
    }
}

/// Each answer to a probe is late, since the shards always have a round in progress.
#[test]
fn transactions_commit_at_shards_whose_rounds_exceed_the_timeout_of_a_probe() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.set_shard_rounds(Duration::from_millis(700), Duration::from_millis(700));
    let tokens = Vec::from_iter((0..60).map(|index| {
        cluster.run_for(Duration::from_millis(300));
        let prefix = format!("key{index}/");
        cluster.send_request(&create_put(1000 + index as u64, &[(&prefix, "1")]));
        let keys = [index, index + 1].map(|index| find_key(&prefix, index % SEQUENCER));
        cluster.send_request(&create_put(
            index as u64,
            &[(&keys[0], "1"), (&keys[1], "1")],
        ))
    }));
    for token in tokens {
        let response = cluster.wait_for_response::<metastore::commit::Request>(token);
        assert_eq!(response.err(), None);
    }
}

#[test]
fn a_full_shard_does_not_override_a_conflict_that_the_home_has_just_recorded() {
    let mut cluster = Cluster::start(0, &[]);
    let (home_key, other_key) = (find_key("a", 0), find_key("b", 1));
    let shortage = pavane::Shortage {
        disk: pavane::ShortageLevel::Critical,
        ..Default::default()
    };
    cluster.get_node(1).handle_input(Input::Shortage(shortage));
    let request = create_put(1, &[(&home_key, "1"), (&other_key, "1")]);
    assert_eq!(
        cluster.call(&request).unwrap_err().kind,
        pavane::RefusalKind::Full
    );
    let request = crate::add_condition(
        metastore::commit::Request {
            request_id: 2,
            ..request
        },
        home_key.into(),
        Some(1),
    );
    assert_eq!(
        cluster.call(&request),
        Ok(metastore::CommitResponse::Conflict)
    );
}
