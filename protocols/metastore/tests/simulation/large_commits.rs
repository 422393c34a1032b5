//! Bursts of large commits wait at the gateways. No shard drops them, so none ends as `unknown`.

use crate::cluster::{Cluster, GATEWAYS};
use crate::{create_put, find_key};
use metastore::commit;
use pavane::RefusalKind;
use pavane_simulation::Simulation;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// Writes a value of 1 MB for each element of `shard_indices`.
fn create_commit(request_id: u64, shard_indices: &[usize]) -> commit::Request {
    let value = "x".repeat(1_000_000);
    let keys = Vec::from_iter(shard_indices.iter().map(|&index| find_key("key", index)));
    let pairs = Vec::from_iter(keys.iter().map(|key| (key.as_str(), value.as_str())));
    create_put(request_id, &pairs)
}

fn verify_burst(gateway_count: usize, commit_count: u64, shard_indices: &[usize]) {
    let mut cluster = Cluster::start_with_gateways(0, &[], gateway_count);
    cluster.allows_shedding = true;
    cluster.machines[0].sync_latency = Duration::from_millis(150);
    cluster.machines[1].sync_latency = Duration::from_millis(20);
    let gateways = cluster.list_gateways().into_iter().cycle();
    let tokens = Vec::from_iter((0..commit_count).zip(gateways).map(|(id, gateway)| {
        if id % gateway_count as u64 == 0 {
            cluster.run_tick();
        }
        Simulation::send_request(&mut cluster, gateway, &create_commit(id, shard_indices))
    }));
    for token in tokens {
        let result = cluster.wait_for_response::<commit::Request>(token);
        assert_eq!(result.err(), None);
    }
    assert_eq!(cluster.shed_count, 0);
}

#[test]
fn a_burst_of_puts_at_many_gateways_commits() {
    verify_burst(8, 100, &[0]);
}

#[test]
fn a_burst_of_transactions_commits() {
    verify_burst(2, 100, &[0, 1]);
}

#[test]
fn one_commit_at_each_gateway_may_exceed_the_backlog_of_a_shard() {
    verify_burst(30, 30, &[0; 4]);
    verify_burst(30, 30, &[0, 0, 1, 1]);
}

#[test]
fn large_transactions_for_a_stopped_shard_end_in_time_and_block_no_other_shard() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![1, GATEWAYS[1]];
    let deadline = cluster.now + 15 * SECOND;
    let tokens = Vec::from_iter((0..20).map(|request_id| {
        cluster.run_for(SECOND / 100);
        cluster.send_request(&create_commit(request_id, &[0, 1]))
    }));
    for (request_id, max_duration) in [(20, 3 * SECOND), (21, SECOND / 10)] {
        let start_time = cluster.now;
        cluster.call(&create_commit(request_id, &[0, 2])).unwrap();
        assert!(cluster.now - start_time < max_duration);
    }
    for token in tokens {
        let result = cluster.wait_for_response::<commit::Request>(token);
        let kind = result.unwrap_err().kind;
        assert!(
            matches!(kind, RefusalKind::Unknown | RefusalKind::Unavailable),
            "{kind:?}"
        );
    }
    assert!(cluster.now < deadline, "{:?}", cluster.now);
}

/// With 64 shards, the probes are 4 s apart.
#[test]
fn large_transactions_for_a_stopped_shard_delay_no_put_and_hasten_the_probes() {
    let mut cluster = Cluster::start_with_shards(0, &[], 64);
    let keys = [0, 1, 2].map(|index| {
        let mut keys = (0..).map(|number| format!("key{number}"));
        keys.find(|key| metastore::compute_shard_index(key.as_bytes(), 64) == index)
            .unwrap()
    });
    let value = "x".repeat(1_000_000);
    let create_commit = |request_id, indices: [usize; 2]| {
        create_put(
            request_id,
            &indices.map(|index| (keys[index].as_str(), value.as_str())),
        )
    };
    cluster.isolated_nodes = vec![1];
    for request_id in 0..20 {
        cluster.run_tick();
        cluster.send_request(&create_commit(request_id, [0, 1]));
    }
    for (request_id, indices, max_duration) in [(20, [0, 0], SECOND / 10), (21, [0, 2], 4 * SECOND)]
    {
        let start_time = cluster.now;
        cluster.call(&create_commit(request_id, indices)).unwrap();
        let duration = cluster.now - start_time;
        assert!(duration < max_duration, "{indices:?} took {duration:?}");
    }
}

#[test]
fn one_of_many_gateways_gets_the_capacity_of_a_slow_shard() {
    let mut cluster = Cluster::start_with_gateways(0, &[], 10);
    cluster.machines[1].sync_latency = SECOND / 10;
    let (keys, value) = (
        [0, 1].map(|index| find_key("key", index)),
        "x".repeat(150_000),
    );
    let tokens = Vec::from_iter((0..180).map(|request_id| {
        cluster.run_for(SECOND / 60);
        let commit = create_put(request_id, &[(&keys[0], &value), (&keys[1], &value)]);
        Simulation::send_request(&mut cluster, GATEWAYS[0], &commit)
    }));
    cluster.run_for(SECOND);
    let results = tokens
        .iter()
        .filter_map(|token| cluster.responses.get(token));
    assert_eq!(results.flatten().count(), 180);
}

#[test]
fn reservations_of_a_dead_gateway_end_early() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.machines[0].sync_latency = SECOND / 20;
    for request_id in 0..20 {
        Simulation::send_request(&mut cluster, GATEWAYS[1], &create_commit(request_id, &[0]));
    }
    cluster.run_for(SECOND / 10);
    cluster.isolated_nodes = vec![GATEWAYS[1]];
    let start_time = cluster.now;
    cluster.call(&create_commit(20, &[0; 4])).unwrap();
    let duration = cluster.now - start_time;
    assert!(duration < SECOND * 3 / 2, "duration is {duration:?}");
}
