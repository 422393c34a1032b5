//! Leases beside a stale token, a dead gateway or one broken link.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT, STORAGE_NODES};
use metastore::{
    LeaseResponse, acquire_lease, assign_leases, get_holder_statistics, get_lease,
    release_assigned_leases, renew_lease,
};
use std::time::Duration;

const TTL_MS: u64 = 1000;
const TTL: Duration = Duration::from_millis(TTL_MS);

fn assign_names(cluster: &mut Cluster) {
    let names = (0..30).map(|index| format!("disk{index}").into()).collect();
    let request = assign_leases::Request {
        names,
        ttl_ms: TTL_MS,
        handoff_interval_ms: None,
        generation: None,
    };
    cluster.call(&request).unwrap();
}

fn acquire_token(cluster: &mut Cluster) -> u64 {
    let request = acquire_lease::Request {
        client_id: "holder".into(),
        request_id: 1,
        name: "disk".into(),
        holder: "holder".into(),
        ttl_ms: TTL_MS,
    };
    let Ok(LeaseResponse::Granted { token }) = cluster.call(&request) else {
        panic!("the free lease is not granted");
    };
    token
}

#[track_caller]
fn assert_all_held(cluster: &mut Cluster) {
    let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
    assert_eq!((statistics.held_count, statistics.loss_count), (30, 0));
}

#[test]
fn the_renewals_of_another_token_postpone_no_expiry() {
    let mut cluster = Cluster::start(0, &[]);
    let token = acquire_token(&mut cluster);
    for _ in 0..5 {
        cluster.run_for(TTL / 4);
        let renewal = renew_lease::Request {
            name: "disk".into(),
            token: token + 1,
        };
        assert_eq!(cluster.call(&renewal), Ok(LeaseResponse::Conflict));
    }
    assert_eq!(
        cluster.call(&get_lease::Request {
            name: "disk".into()
        }),
        Ok(None)
    );
}

#[test]
fn a_first_acquisition_leaves_a_dead_gateway() {
    for gateway in GATEWAYS {
        let mut cluster = Cluster::start(0, &[]);
        cluster.isolated_nodes = vec![gateway];
        assign_names(&mut cluster);
        cluster.run_for(TTL * 6);
        assert_all_held(&mut cluster);
    }
}

#[test]
fn an_acquisition_leaves_a_dead_gateway() {
    for gateway in GATEWAYS {
        let mut cluster = Cluster::start(0, &[]);
        // The storage nodes then have a preferred gateway, and no renewal that would notice its failure.
        assign_names(&mut cluster);
        cluster.run_for(TTL);
        cluster
            .call(&release_assigned_leases::Request { generation: None })
            .unwrap();
        cluster.run_for(TTL);
        cluster.isolated_nodes = vec![gateway];
        assign_names(&mut cluster);
        // The first success reorders the gateways, so another acquisition can try the dead one twice.
        cluster.run_for(TTL * 8);
        assert_all_held(&mut cluster);
    }
}

#[test]
fn the_renewals_that_one_shard_misses_are_repeated_at_another_gateway() {
    let mut cluster = Cluster::start(0, &[]);
    assign_names(&mut cluster);
    for gateway in GATEWAYS {
        cluster.run_for(TTL);
        cluster.broken_links = vec![(gateway, 0)];
        cluster.run_for(TTL * 3);
        cluster.broken_links.clear();
    }
    cluster.run_for(TTL);
    assert_all_held(&mut cluster);
}

#[test]
fn a_shard_whose_history_is_not_compared_confirms_no_token() {
    let mut cluster = Cluster::start(0, &[]);
    let token = acquire_token(&mut cluster);
    cluster.run_for(TTL / 4);
    cluster.kill_node(SEQUENCER);
    (0..SHARD_COUNT).for_each(|shard| cluster.restart_node(shard));
    let response = cluster.call(&renew_lease::Request {
        name: "disk".into(),
        token,
    });
    assert!(response.is_err(), "{response:?}");
}

/// The time after which a relay replaces a broken link.
const RELAY_DELAY: Duration = Duration::from_millis(1500);

/// Drops the messages between the storage nodes for `delay` from the first handoff.
fn assert_no_loss_with_delayed_grant(ttl_ms: u64, delay: Duration) {
    let get_statistics =
        |cluster: &mut Cluster| cluster.call(&get_holder_statistics::Request {}).unwrap();
    // The recipient of the only lease has no renewal cycle. One of many leases joins a running cycle.
    for (lease_count, seed) in [1, 100]
        .into_iter()
        .flat_map(|count| (0..6).map(move |seed| (count, seed)))
    {
        let mut cluster = Cluster::start(seed, &[]);
        let request = assign_leases::Request {
            names: Vec::from_iter((0..lease_count).map(|index| format!("disk{index}").into())),
            ttl_ms,
            handoff_interval_ms: Some(2000),
            generation: None,
        };
        cluster.call(&request).unwrap();
        cluster.broken_links = STORAGE_NODES
            .iter()
            .flat_map(|&sender| STORAGE_NODES.map(|receiver| (sender, receiver)))
            .collect();
        while get_statistics(&mut cluster).handoff_count == 0 {
            assert!(cluster.now < Duration::from_secs(10), "no handoff began");
        }
        cluster.run_for(delay);
        cluster.broken_links.clear();
        cluster.run_for(Duration::from_secs(4));
        let statistics = get_statistics(&mut cluster);
        assert_eq!(
            (statistics.acquisition_count, statistics.loss_count),
            (lease_count, 0),
            "a handed-off lease expired with seed {seed}"
        );
    }
}

#[test]
fn a_lease_outlasts_a_broken_link_that_delays_its_grant() {
    assert_no_loss_with_delayed_grant(3000, RELAY_DELAY);
}

#[test]
fn a_lease_of_two_seconds_outlasts_a_broken_link_that_delays_its_grant() {
    assert_no_loss_with_delayed_grant(2000, RELAY_DELAY);
}

/// A link that drops only large packets may be replaced only after its TCP connection has timed out.
#[test]
fn a_lease_outlasts_a_broken_link_that_delays_its_grant_beyond_its_ttl() {
    assert_no_loss_with_delayed_grant(1000, 4 * RELAY_DELAY);
}

/// The sender of the handoff has no renewal cycle for the new `ttl_ms`.
#[test]
fn a_handoff_that_shortens_a_lease_outlasts_a_broken_link() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = STORAGE_NODES
        .iter()
        .flat_map(|&sender| STORAGE_NODES.map(|receiver| (sender, receiver)))
        .collect();
    for (ttl_ms, handoff_interval_ms) in [(60_000, None), (TTL_MS, Some(500))] {
        let request = assign_leases::Request {
            names: vec!["disk".into()],
            ttl_ms,
            handoff_interval_ms,
            generation: None,
        };
        cluster.call(&request).unwrap();
        cluster.run_for(4 * TTL);
    }
    let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
    assert_eq!(
        (statistics.acquisition_count, statistics.handoff_count),
        (1, 1)
    );
    let name = "disk".into();
    let lease = cluster.call(&get_lease::Request { name }).unwrap();
    assert!(lease.is_some(), "the handed-off lease has expired");
}

#[test]
fn acquisitions_whose_outcomes_are_lost_do_not_expire() {
    let mut cluster = Cluster::start(0, &[]);
    // No acquisition has its position before the links to the storage nodes break.
    cluster.broken_links = Vec::from_iter((0..SHARD_COUNT).map(|shard| (shard, SEQUENCER)));
    assign_names(&mut cluster);
    cluster.run_for(TTL / 20);
    cluster.broken_links = (GATEWAYS.into_iter())
        .flat_map(|gateway| STORAGE_NODES.map(|node| (gateway, node)))
        .collect();
    cluster.run_for(TTL / 5);
    cluster.broken_links.clear();
    cluster.run_for(TTL * 6);
    assert_all_held(&mut cluster);
}
