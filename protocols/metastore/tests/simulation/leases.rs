//! Expiry, renewal and handoff in time.

use crate::cluster::{Cluster, GATEWAYS, SHARD_COUNT, STORAGE_NODES};
use crate::{add_condition, create_put};
use metastore::{
    CommitResponse, LEASE_PREFIX, LeaseResponse, acquire_lease, assign_leases,
    get_holder_statistics, get_lease, get_lease_key, hand_off_lease, release_assigned_leases,
    release_lease, renew_lease, scan,
};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::time::Duration;

const TTL_MS: u64 = 1000;
const TTL: Duration = Duration::from_millis(TTL_MS);

fn acquire(cluster: &mut Cluster, holder: &str, request_id: u64) -> LeaseResponse {
    let request = acquire_lease::Request {
        client_id: holder.into(),
        request_id,
        name: "disk".into(),
        holder: holder.into(),
        ttl_ms: TTL_MS,
    };
    cluster.call(&request).unwrap()
}

#[track_caller]
fn expect_token(response: LeaseResponse) -> u64 {
    let LeaseResponse::Granted { token } = response else {
        panic!("expected a token, got {response:?}")
    };
    token
}

/// Writes keys on all shards under `token`, and returns whether that committed.
fn write_fenced(cluster: &mut Cluster, request_id: u64, token: u64) -> bool {
    let request = create_put(
        request_id,
        &["a", "b", "c", "d", "e", "f"].map(|key| (key, "1")),
    );
    cluster
        .call(&add_condition(request, get_lease_key(b"disk"), Some(token)))
        .unwrap()
        != CommitResponse::Conflict
}

fn count_leases(cluster: &mut Cluster) -> usize {
    cluster
        .call(&scan::Request {
            prefix: LEASE_PREFIX.into(),
            after: None,
            limit: 1000,
        })
        .unwrap()
        .items
        .len()
}

#[test]
fn a_lease_lasts_while_it_is_renewed_and_fences_after_its_expiry() {
    let mut cluster = Cluster::start(0, &[]);
    let token = expect_token(acquire(&mut cluster, "first", 1));
    let renewal = renew_lease::Request {
        name: "disk".into(),
        token,
    };
    for round in 0..6 {
        cluster.run_for(TTL * 3 / 4);
        if round % 2 == 0 {
            (0..SHARD_COUNT).for_each(|shard| cluster.restart_node(shard));
        }
        assert_eq!(
            acquire(&mut cluster, "second", round),
            LeaseResponse::Conflict
        );
        assert_eq!(cluster.call(&renewal), Ok(LeaseResponse::Granted { token }));
    }
    assert!(write_fenced(&mut cluster, 1, token));

    (0..SHARD_COUNT).for_each(|shard| cluster.restart_node(shard));
    cluster.run_for(TTL * 5 / 4);
    assert!(!write_fenced(&mut cluster, 2, token));
    assert_eq!(cluster.call(&renewal), Ok(LeaseResponse::Conflict));
    assert!(expect_token(acquire(&mut cluster, "second", 10)) > token);
}

#[test]
fn a_handoff_replaces_the_token_once() {
    let mut cluster = Cluster::start(0, &[]);
    let token = expect_token(acquire(&mut cluster, "first", 1));
    let handoff = hand_off_lease::Request {
        client_id: "first".into(),
        request_id: 2,
        name: "disk".into(),
        token,
        holder: "second".into(),
        ttl_ms: TTL_MS,
    };
    let new_token = expect_token(cluster.call(&handoff).unwrap());
    assert_eq!(
        cluster.call(&handoff),
        Ok(LeaseResponse::Granted { token: new_token })
    );
    assert!(!write_fenced(&mut cluster, 1, token));
    assert!(write_fenced(&mut cluster, 2, new_token));

    let description = cluster
        .call(&get_lease::Request {
            name: "disk".into(),
        })
        .unwrap()
        .unwrap();
    assert_eq!(
        (description.holder, description.token),
        ("second".into(), new_token)
    );
    for (request_id, token, expected) in [
        (1, token, LeaseResponse::Conflict),
        (2, new_token, LeaseResponse::Released),
    ] {
        let release = release_lease::Request {
            client_id: "second".into(),
            request_id,
            name: "disk".into(),
            token,
        };
        assert_eq!(cluster.call(&release), Ok(expected));
    }
    assert_eq!(count_leases(&mut cluster), 0);
}

/// Returns a cluster whose storage nodes have been assigned 30 leases.
fn start_holders(handoff_interval_ms: Option<u64>) -> Cluster {
    assign_names(Cluster::start(0, &[]), 30, handoff_interval_ms)
}

fn assign_names(
    mut cluster: Cluster,
    lease_count: u32,
    handoff_interval_ms: Option<u64>,
) -> Cluster {
    let names = (0..lease_count)
        .map(|index| format!("disk{index}").into())
        .collect();
    cluster
        .call(&assign_leases::Request {
            names,
            ttl_ms: TTL_MS,
            handoff_interval_ms,
            generation: None,
        })
        .unwrap();
    cluster
}

#[test]
fn an_instruction_is_repeated_for_the_storage_nodes_that_missed_it() {
    let mut cluster = start_holders(None);
    cluster.run_for(TTL);
    cluster.isolated_nodes = STORAGE_NODES[1..].to_vec();
    let token = cluster.send_request(&get_holder_statistics::Request {});
    cluster.run_for(Duration::from_millis(20));
    cluster.isolated_nodes.clear();
    let statistics = cluster
        .wait_for_response::<get_holder_statistics::Request>(token)
        .unwrap();
    assert_eq!((statistics.node_count, statistics.held_count), (3, 30));
}

#[test]
fn holders_keep_their_leases_when_their_gateway_fails() {
    let mut cluster = start_holders(None);
    for gateway in GATEWAYS {
        cluster.run_for(TTL);
        cluster.isolated_nodes = vec![gateway];
        cluster.run_for(TTL * 4);
        cluster.isolated_nodes.clear();
    }
    let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
    assert_eq!((statistics.held_count, statistics.loss_count), (30, 0));
}

#[test]
fn holders_keep_and_hand_off_their_leases_while_any_minority_of_gateways_is_dead() {
    for (seed, gateway_count) in [(0, 5), (1, 5), (2, 13), (3, 13)] {
        let cluster = Cluster::start_with_gateways(seed, &[], gateway_count);
        let mut cluster = assign_names(cluster, 30, Some(2 * TTL_MS));
        cluster.run_for(TTL);
        for _ in 0..4 {
            let gateways = cluster.list_gateways();
            cluster.isolated_nodes = gateways
                .choose_multiple(&mut cluster.random, gateway_count / 2)
                .copied()
                .collect();
            cluster.run_for(TTL * 2);
        }
        cluster.isolated_nodes.clear();
        let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
        assert_eq!(
            (statistics.acquisition_count, statistics.loss_count),
            (30, 0),
            "seed {seed}"
        );
    }
}

#[test]
fn the_messages_of_renewals_do_not_grow_with_the_leases() {
    let [few_count, many_count] = [30, 900].map(|lease_count| {
        let mut cluster = assign_names(Cluster::start(0, &[]), lease_count, None);
        cluster.run_for(TTL);
        let first_number = cluster.allocate_number();
        cluster.run_for(TTL * 3);
        let message_count = cluster.allocate_number() - first_number;
        assert_eq!(count_leases(&mut cluster), lease_count as usize);
        message_count
    });
    assert!(
        many_count < few_count * 5 / 4,
        "{few_count} and {many_count}"
    );
}

#[test]
fn leases_that_expire_in_a_partition_are_reacquired_within_their_time_to_live() {
    let mut cluster = start_holders(Some(100 * TTL_MS));
    cluster.run_for(TTL);
    cluster.isolated_nodes = STORAGE_NODES.to_vec();
    cluster.run_for(TTL * 2);
    assert_eq!(count_leases(&mut cluster), 0);
    cluster.isolated_nodes.clear();
    cluster.run_for(TTL);
    assert_eq!(count_leases(&mut cluster), 30);
}

#[test]
fn storage_nodes_renew_hand_off_and_release_their_leases() {
    let mut cluster = start_holders(Some(2 * TTL_MS));
    cluster.run_for(TTL * 10);
    let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
    assert_eq!(
        (statistics.node_count, statistics.acquisition_count),
        (STORAGE_NODES.len() as u64, 30)
    );
    assert_eq!(statistics.loss_count, 0);
    assert!(
        statistics.handoff_count > 100 && statistics.renewal_count > 600,
        "{statistics:?}"
    );
    assert_eq!(count_leases(&mut cluster), 30);

    cluster.loss_probability = 0.02;
    cluster.run_for(TTL * 20);
    cluster.loss_probability = 0.0;
    cluster.run_for(TTL * 15);
    assert_eq!(count_leases(&mut cluster), 30);

    cluster
        .call(&release_assigned_leases::Request { generation: None })
        .unwrap();
    cluster.run_for(TTL / 2);
    assert_eq!(count_leases(&mut cluster), 0);
}

/// A fenced write locks the lease, and its expiry waits without a timeout. Here such writes lose their
/// gateways, and their shards restart from checkpoints that hold their parts.
#[test]
fn a_lease_expires_after_crashes_during_fenced_writes() {
    for seed in 0..10 {
        let mut cluster = Cluster::start(seed, &[("checkpoint_bytes", 256)]);
        let token = expect_token(acquire(&mut cluster, "holder", 1));
        cluster.loss_probability = 0.05;
        for request_id in 1..=cluster.random.random_range(20..300) {
            let put = create_put(request_id, &[(&format!("key{}", request_id % 16), "value")]);
            cluster.send_request(&add_condition(put, get_lease_key(b"disk"), Some(token)));
            cluster.run_for(Duration::from_millis(5));
            if cluster.random.random_bool(0.1) {
                let node_index = cluster.random.random_range(0..STORAGE_NODES[0]);
                cluster.restart_node(node_index);
            }
        }
        cluster.loss_probability = 0.0;
        (0..STORAGE_NODES[0]).for_each(|node_index| cluster.restart_node(node_index));
        cluster.run_for(TTL * 5 / 4);
        let name = "disk".into();
        let lease = cluster.call(&get_lease::Request { name });
        assert_eq!(lease, Ok(None), "seed {seed}");
    }
}
