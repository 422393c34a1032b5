//! Requests whose first group does not answer.

use super::run_move;
use crate::cluster::{Cluster, GATEWAYS};
use crate::{create_put, find_key};
use metastore::{
    LeaseResponse, acquire_lease, commit, get_lease, list_shards, move_shard, read, release_lease,
    renew_lease,
};
use pavane::RecoveryId;
use std::time::Duration;

fn restart_gateways(cluster: &mut Cluster) {
    for gateway in GATEWAYS {
        cluster.restart_node(gateway);
    }
}

#[test]
fn running_requests_leave_a_former_owner_that_is_down() {
    let mut cluster = Cluster::start(0, &[]);
    let [key, other_key] = [0, 2].map(|index| find_key("key", index));
    let [(name, token), (released_name, released_token)] = [1, 2].map(|request_id| {
        let name = metastore::Key::from(format!("{{{key}}}{request_id}"));
        let response = cluster.call(&acquire_lease::Request {
            client_id: "client".into(),
            request_id,
            name: name.clone(),
            holder: "holder".into(),
            ttl_ms: 10_000,
        });
        let Ok(LeaseResponse::Granted { token }) = response else {
            panic!("response is {response:?}");
        };
        (name, token)
    });
    run_move(&mut cluster, 0, 1);
    cluster.isolated_nodes = vec![0];
    restart_gateways(&mut cluster);

    let keys = vec![key.as_str().into()];
    let tokens = [
        cluster.send_request(&read::Request { keys }),
        cluster.send_request(&create_put(3, &[(&key, "1")])),
        cluster.send_request(&create_put(4, &[(&key, "2"), (&other_key, "2")])),
        cluster.send_request(&get_lease::Request { name: name.clone() }),
        cluster.send_request(&renew_lease::Request { name, token }),
        cluster.send_request(&release_lease::Request {
            client_id: "client".into(),
            request_id: 5,
            name: released_name,
            token: released_token,
        }),
    ];
    cluster.run_for(Duration::from_secs(8));
    let successes = tokens.map(|token| cluster.responses.get(&token).is_some_and(Result::is_ok));
    assert_eq!(successes, [true; 6]);
    let renewal = cluster.take_response::<renew_lease::Request>(tokens[4]);
    assert_eq!(renewal, Some(Ok(LeaseResponse::Granted { token })));
}

#[test]
fn a_gateway_finds_a_shard_whose_former_owner_waits_for_an_operator() {
    let mut cluster = Cluster::start(0, &[]);
    let disk = cluster.machines[0].copy_disk();
    run_move(&mut cluster, 0, 1);
    cluster.kill_node(0);
    cluster.machines[0].replace_disk(disk);
    cluster.start_node(0);
    cluster.run_for(Duration::from_secs(1));
    restart_gateways(&mut cluster);
    cluster.run_for(Duration::from_secs(3));
    assert!(cluster.get_node(0).get_status().get_problem().is_some());
    let request = create_put(1, &[(&find_key("key", 0), "1")]);
    cluster.call::<commit::Request>(&request).unwrap();
}

/// The group loses its state of the request at each tick of it.
#[test]
fn the_requests_of_an_operator_outlast_a_failover() {
    for (group, tick_count) in [0, 1]
        .into_iter()
        .flat_map(|group| (0..12).map(move |count| (group, count)))
    {
        let mut cluster = Cluster::start(0, &[]);
        // A failover keeps the id of the recovery.
        cluster.machines[0].recovery.id = RecoveryId::hash_parts(&0);
        cluster.restart_node(0);
        cluster.run_for(Duration::from_millis(100));
        let listing = cluster.send_request(&list_shards::Request {});
        let start = cluster.send_request(&move_shard::Request {
            shard: 0,
            group,
            epoch: None,
        });
        (0..tick_count).for_each(|_| cluster.run_tick());
        cluster.take_messages(|sender, receiver| sender == 0 || receiver == 0);
        cluster.restart_node(0);
        let listed = cluster.wait_for_response::<list_shards::Request>(listing);
        let started = cluster.wait_for_response::<move_shard::Request>(start);
        assert_eq!(
            (listed.err(), started),
            (None, Ok(())),
            "tick_count is {tick_count}"
        );
        let description = super::wait_for_end(&mut cluster);
        assert_eq!((description.group, description.epoch), (group, 1));
    }
}
