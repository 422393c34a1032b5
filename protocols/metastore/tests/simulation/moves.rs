//! Moves of shards over time. `history.rs` checks random ones under faults.

use crate::cluster::{Cluster, GATEWAYS, SHARD_COUNT};
use crate::{create_put, find_key};
use metastore::{
    MovePhase, ShardDescription, assign_leases, commit, get_holder_statistics, list_shards,
    move_shard, read,
};
use pavane::RefusalKind;
use std::time::Duration;

fn describe_shard(cluster: &mut Cluster, shard: u32) -> ShardDescription {
    cluster
        .call(&list_shards::Request {})
        .unwrap()
        .swap_remove(shard as usize)
}

fn run_move(cluster: &mut Cluster, shard: u32, group: u32) {
    cluster
        .call(&move_shard::Request {
            shard,
            group,
            epoch: None,
        })
        .unwrap();
    cluster.run_for(Duration::from_millis(300));
    let description = describe_shard(cluster, shard);
    assert_eq!((description.group, description.running_move), (group, None));
}

#[test]
fn no_commit_is_refused_during_a_move() {
    let mut cluster = Cluster::start(0, &[]);
    let keys = [0, 1, 2].map(|index| find_key("key", index));
    cluster.send_request(&move_shard::Request {
        shard: 0,
        group: 1,
        epoch: None,
    });
    let tokens = Vec::from_iter((1..300).map(|request_id| {
        let value = "v".repeat(if request_id % 7 == 0 { 20_000 } else { 1 });
        cluster.run_tick();
        cluster.send_request(&create_put(
            request_id,
            &[(&keys[0], &value), (&keys[request_id as usize % 3], "1")],
        ))
    }));
    for token in tokens {
        cluster.wait_for_response::<commit::Request>(token).unwrap();
    }
    assert_eq!(describe_shard(&mut cluster, 0).group, 1);
}

#[test]
fn storage_nodes_keep_their_leases_while_every_shard_moves() {
    let mut cluster = Cluster::start(0, &[]);
    let names = Vec::from_iter((0..60).map(|number| format!("lease{number}").into()));
    cluster
        .call(&assign_leases::Request {
            names,
            ttl_ms: 1000,
            handoff_interval_ms: Some(1500),
            generation: None,
        })
        .unwrap();
    cluster.run_for(Duration::from_millis(500));
    let group_count = SHARD_COUNT as u32;
    for number in group_count..6 * group_count {
        run_move(
            &mut cluster,
            number % group_count,
            (number + number / group_count) % group_count,
        );
    }
    cluster.run_for(Duration::from_secs(3));
    let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
    assert_eq!(
        (statistics.acquisition_count, statistics.loss_count),
        (60, 0)
    );
    assert!(statistics.handoff_count > 200, "{statistics:?}");
}

#[test]
fn a_lease_expires_at_its_new_group() {
    let mut cluster = Cluster::start(0, &[]);
    let name = metastore::Key::from(format!("{{{}}}", find_key("key", 0)));
    let acquisition = metastore::acquire_lease::Request {
        client_id: "client".into(),
        request_id: 1,
        name: name.clone(),
        holder: "holder".into(),
        ttl_ms: 1000,
    };
    cluster.call(&acquisition).unwrap();
    let lookup = metastore::get_lease::Request { name };
    for group in [1, 0, 1, 0] {
        run_move(&mut cluster, 0, group);
        assert!(cluster.call(&lookup).unwrap().is_some());
    }
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.call(&lookup), Ok(None));
}

#[test]
fn a_new_gateway_finds_a_shard_whose_first_group_is_down() {
    let mut cluster = Cluster::start(0, &[]);
    let key = find_key("key", 0);
    cluster.call(&create_put(1, &[(&key, "1")])).unwrap();
    run_move(&mut cluster, 0, 1);
    cluster.isolated_nodes = vec![0];
    GATEWAYS
        .into_iter()
        .for_each(|gateway| cluster.restart_node(gateway));
    cluster.run_for(Duration::from_secs(5));
    let response = cluster.call(&read::Request {
        keys: vec![key.into()],
    });
    assert_eq!(response.unwrap().items[0].value, Some("1".into()));
}

#[test]
fn a_source_serves_while_it_cannot_reach_its_target_and_can_cancel() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = vec![(1, 0)];
    cluster
        .call(&move_shard::Request {
            shard: 0,
            group: 1,
            epoch: None,
        })
        .unwrap();
    cluster
        .call(&create_put(1, &[(&find_key("key", 0), "1")]))
        .unwrap();
    let refusal = cluster
        .call(&move_shard::Request {
            shard: 0,
            group: 2,
            epoch: None,
        })
        .unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Unavailable);
    cluster
        .call(&move_shard::Request {
            shard: 0,
            group: 0,
            epoch: None,
        })
        .unwrap();
    assert_eq!(
        describe_shard(&mut cluster, 0).running_move.unwrap().phase,
        MovePhase::Cancelled
    );
    cluster.broken_links.clear();
    cluster.run_for(Duration::from_secs(3));
    run_move(&mut cluster, 0, 2);
}

#[test]
fn a_delayed_retry_does_not_move_a_shard_again() {
    let mut cluster = Cluster::start(0, &[]);
    let request = move_shard::Request {
        shard: 0,
        group: 1,
        epoch: Some(0),
    };
    for _ in 0..2 {
        cluster.call(&request).unwrap();
        cluster.run_for(Duration::from_millis(300));
    }
    run_move(&mut cluster, 0, 0);
    assert_eq!(
        cluster.call(&request).unwrap_err().kind,
        RefusalKind::Invalid
    );
    let description = describe_shard(&mut cluster, 0);
    assert_eq!((description.epoch, description.running_move), (2, None));
}

#[test]
fn an_unknown_shard_or_group_is_refused() {
    let mut cluster = Cluster::start(0, &[]);
    for (shard, group) in [(SHARD_COUNT as u32, 0), (0, SHARD_COUNT as u32)] {
        let refusal = cluster
            .call(&move_shard::Request {
                shard,
                group,
                epoch: None,
            })
            .unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::Invalid);
    }
}

/// An open bug: a cancellation does not increment the shard's epoch.
#[test]
#[should_panic(expected = "the delayed request restarted the cancelled move")]
fn a_delayed_retry_does_not_restart_a_cancelled_move() {
    let mut cluster = Cluster::start(0, &[]);
    let [request, cancellation] = [1, 0].map(|group| move_shard::Request {
        shard: 0,
        group,
        epoch: Some(0),
    });
    cluster.broken_links = vec![(1, 0)];
    cluster.call(&request).unwrap();
    cluster.call(&cancellation).unwrap();
    cluster.broken_links.clear();
    cluster.run_for(Duration::from_secs(3));
    let description = describe_shard(&mut cluster, 0);
    assert_eq!((description.group, description.running_move), (0, None));

    let response = cluster.call(&request);
    cluster.run_for(Duration::from_millis(300));
    assert_eq!(
        describe_shard(&mut cluster, 0).group,
        0,
        "the delayed request restarted the cancelled move, with response {response:?}"
    );
}
