//! Without the sequencer, a write that has no position blocks only the reads of its own keys.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT};
use crate::{create_put, find_key};
use metastore::{
    LeaseResponse, acquire_lease, assign_leases, get_holder_statistics, move_shard, read,
    release_lease, renew_lease,
};
use pavane::{RecoveryId, RefusalKind};
use pavane_simulation::Simulation;
use std::time::Duration;
use two_phase_commit::Participant;

fn verify_reads(has_failover: bool) {
    // A new leader then rebuilds its state in several steps.
    let mut cluster = Cluster::start(0, &[("step_weight_limit", 1)]);
    // A failover keeps the id of the recovery.
    cluster.machines[0].recovery.id = RecoveryId::hash_parts(&0);
    cluster.restart_node(0);
    let tag = find_key("tag", 0);
    let format_key = |name: &str| format!("{{{tag}}}{name}");
    let put = create_put(
        1,
        &[(&format_key("ordered"), "1"), (&format_key("deleted"), "1")],
    );
    cluster.call(&put).unwrap();
    let acquisition = acquire_lease::Request {
        client_id: "client".into(),
        request_id: 2,
        name: format_key("lease").into(),
        holder: "holder".into(),
        ttl_ms: 600_000,
    };
    let Ok(LeaseResponse::Granted { token }) = cluster.call(&acquisition) else {
        panic!("the lease was not granted");
    };
    cluster.run_for(Duration::from_millis(100));

    cluster.isolated_nodes = vec![SEQUENCER];
    let mut deletion = create_put(4, &[(&format_key("deleted"), "")]);
    deletion.writes[0].value = None;
    for request in [create_put(3, &[(&format_key("written"), "1")]), deletion] {
        cluster.send_request(&request);
        cluster.run_for(Duration::from_millis(100));
    }
    if has_failover {
        cluster.restart_node(0);
    }
    for (name, expected) in [
        ("deleted", Err(RefusalKind::Unavailable)),
        ("written", Err(RefusalKind::Unavailable)),
        ("ordered", Ok(Some("1".into()))),
        ("absent", Ok(None)),
    ] {
        let keys = vec![format_key(name).into()];
        let result = cluster.call(&read::Request { keys });
        let value = result.map(|mut response| response.items.remove(0).value);
        assert_eq!(value.map_err(|refusal| refusal.kind), expected, "{name}");
    }
    let renewal = renew_lease::Request {
        name: acquisition.name,
        token,
    };
    assert_eq!(cluster.call(&renewal), Ok(LeaseResponse::Granted { token }));
}

#[test]
fn an_unordered_deletion_blocks_no_read_of_another_absent_key() {
    verify_reads(false);
}

#[test]
fn a_new_leader_serves_the_keys_without_unordered_writes() {
    verify_reads(true);
}

#[test]
fn a_lease_is_renewed_if_only_the_gateway_has_the_cut_of_its_acquisition() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = Vec::from_iter((0..SHARD_COUNT).map(|index| (SEQUENCER, index)));
    let acquisition = acquire_lease::Request {
        client_id: "client".into(),
        request_id: 1,
        name: "lease".into(),
        holder: "holder".into(),
        ttl_ms: 600_000,
    };
    let Ok(LeaseResponse::Granted { token }) = cluster.call(&acquisition) else {
        panic!("the lease was not granted");
    };
    cluster.isolated_nodes = vec![SEQUENCER];
    let renew_token = |cluster: &mut Cluster, token| {
        let name = acquisition.name.clone();
        (cluster.call(&renew_lease::Request { name, token })).map_err(|refusal| refusal.kind)
    };
    assert_eq!(
        renew_token(&mut cluster, token),
        Ok(LeaseResponse::Granted { token })
    );
    assert_eq!(
        renew_token(&mut cluster, token + 1),
        Ok(LeaseResponse::Conflict)
    );

    // No answer reveals a release without a position.
    cluster.send_request(&release_lease::Request {
        client_id: "client".into(),
        request_id: 2,
        name: acquisition.name.clone(),
        token,
    });
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(renew_token(&mut cluster, token), Err(RefusalKind::Unknown));
}

#[test]
fn the_renewals_of_storage_nodes_are_confirmed_by_shards_that_lack_the_cuts() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = Vec::from_iter((0..SHARD_COUNT).map(|index| (SEQUENCER, index)));
    let assignment = assign_leases::Request {
        names: vec!["lease".into()],
        ttl_ms: 1000,
        handoff_interval_ms: None,
        generation: None,
    };
    cluster.call(&assignment).unwrap();
    cluster.run_for(Duration::from_millis(300));
    cluster.isolated_nodes = vec![SEQUENCER];
    cluster.run_for(Duration::from_secs(2));
    let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
    assert!(statistics.renewal_count >= 5, "{statistics:?}");
}

#[test]
fn a_lease_outlasts_an_outage_that_interrupts_its_handoff() {
    let mut cluster = Cluster::start(0, &[]);
    let assignment = assign_leases::Request {
        names: Vec::from_iter((0..30).map(|index| format!("lease{index}").into())),
        ttl_ms: 4000,
        handoff_interval_ms: Some(2000),
        generation: None,
    };
    cluster.call(&assignment).unwrap();
    for (isolated_nodes, seconds) in [(vec![], 1), (vec![SEQUENCER], 12), (vec![], 6)] {
        cluster.isolated_nodes = isolated_nodes;
        cluster.run_for(Duration::from_secs(seconds));
    }
    let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
    assert_eq!(
        (statistics.acquisition_count, statistics.loss_count),
        (30, 0)
    );
}

#[test]
fn a_shard_holds_a_bounded_number_of_bytes_without_positions() {
    let mut cluster = Cluster::start(0, &[("timeout_limit", 1)]);
    // The later restart is then a failover.
    cluster.machines[0].recovery.id = RecoveryId::hash_parts(&0);
    cluster.restart_node(0);
    cluster.run_for(Duration::from_secs(1));
    cluster.isolated_nodes = vec![SEQUENCER];
    let value = "x".repeat(1_000_000);
    let create_commit = |request_id| {
        let key = find_key(&format!("key{request_id}/"), 0);
        create_put(request_id, &[(key.as_str(), value.as_str()); 4])
    };
    for request_id in 0..40 {
        cluster.call(&create_commit(request_id)).unwrap_err();
        if request_id == 20 {
            cluster.restart_node(0);
        }
    }
    assert_eq!(cluster.get_node(0).get_status().list_gauges()["keys"], 34);
    cluster.isolated_nodes.clear();
    cluster.run_for(Duration::from_secs(1));
    cluster.call(&create_commit(40)).unwrap();
}

/// The sequencer stops at each tick of a move.
#[test]
fn a_moving_shard_serves_reads_and_renewals() {
    for tick_count in 0..80 {
        let mut cluster = Cluster::start(0, &[]);
        let key = find_key("key", 0);
        cluster.call(&create_put(1, &[(&key, "1")])).unwrap();
        let name = metastore::Key::from(format!("{{{key}}}"));
        let response = cluster.call(&acquire_lease::Request {
            client_id: "client".into(),
            request_id: 2,
            name: name.clone(),
            holder: "holder".into(),
            ttl_ms: 600_000,
        });
        let Ok(LeaseResponse::Granted { token }) = response else {
            panic!("response is {response:?}");
        };
        let request = move_shard::Request {
            shard: 0,
            group: 1,
            epoch: None,
        };
        cluster.call(&request).unwrap();
        (0..tick_count).for_each(|_| cluster.run_tick());
        cluster.isolated_nodes = vec![SEQUENCER];
        cluster.run_for(Duration::from_millis(50));
        let keys = vec![key.into()];
        let value = (cluster.call(&read::Request { keys }))
            .map(|mut response| response.items.remove(0).value);
        assert_eq!(value, Ok(Some("1".into())), "tick_count is {tick_count}");
        assert_eq!(
            cluster.call(&renew_lease::Request { name, token }),
            response
        );
        let target = cluster.get_node(1).get_role::<Participant>().unwrap();
        let has_moved = !target.moves.reassignments.is_empty();
        assert!(
            has_moved || tick_count < 79,
            "the move outlasts the last outage"
        );
    }
}

#[test]
fn an_unordered_write_blocks_no_key_of_a_transaction_with_its_version() {
    let mut cluster = Cluster::start(0, &[]);
    let [key, other_key, unordered_key] =
        [("a", 0), ("b", 1), ("c", 0)].map(|(prefix, index)| find_key(prefix, index));
    let token = cluster.send_request(&create_put(1, &[(&key, "1"), (&other_key, "1")]));
    let mut slices = Vec::new();
    while !cluster.responses.contains_key(&token) {
        cluster.run_tick();
        slices
            .extend(cluster.take_messages(|sender, receiver| (sender, receiver) == (SEQUENCER, 0)));
    }
    cluster.isolated_nodes = vec![SEQUENCER];
    cluster.send_request(&create_put(2, &[(&unordered_key, "1")]));
    cluster.run_for(Duration::from_millis(20));
    cluster.deliver_messages(slices);
    cluster.run_for(Duration::from_millis(20));
    let group = cluster.get_node(0).get_role::<Participant>().unwrap();
    let versions = [&key, &unordered_key].map(|key| group.get_newest(key.as_bytes()).unwrap().1);
    assert_eq!(versions[0], versions[1]);

    for (key, expected) in [
        (key, Ok(())),
        (unordered_key, Err(RefusalKind::Unavailable)),
    ] {
        let result = cluster.call(&read::Request {
            keys: vec![key.into()],
        });
        assert_eq!(result.map(drop).map_err(|refusal| refusal.kind), expected);
    }
}

fn assert_key_is_served_without_its_slice(loses_gateway: bool) {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = vec![(SEQUENCER, 0)];
    let keys = [0, 1].map(|index| find_key("key", index));
    let request = create_put(1, &[(&keys[0], "1"), (&keys[1], "1")]);
    let token = Simulation::send_request(&mut cluster, GATEWAYS[0], &request);
    let response = cluster.wait_for_response::<metastore::commit::Request>(token);
    let Ok(metastore::CommitResponse::Committed { version, .. }) = response else {
        panic!("response is {response:?}");
    };
    cluster.isolated_nodes = vec![SEQUENCER];
    if loses_gateway {
        cluster.isolated_nodes.push(GATEWAYS[0]);
    }
    let keys = vec![keys[0].as_str().into()];
    let response = cluster.call(&read::Request { keys });
    let item = response
        .expect("the key of an acknowledged transaction is not served")
        .items
        .remove(0);
    assert_eq!(
        (item.value, item.version),
        (Some("1".into()), Some(version))
    );
}

#[test]
fn the_key_of_an_acknowledged_transaction_is_served_although_its_slice_is_lost() {
    assert_key_is_served_without_its_slice(false);
}

/// An open bug: apart from the sequencer, only the transaction's gateway has the verdict for that group.
#[test]
#[should_panic(expected = "the key of an acknowledged transaction is not served")]
fn the_key_of_an_acknowledged_transaction_is_served_although_its_gateway_is_lost_too() {
    assert_key_is_served_without_its_slice(true);
}

#[test]
fn reads_of_several_keys_outlast_the_failover_of_a_sequencer_with_slow_syncs() {
    let mut cluster = Cluster::start(0, &[]);
    // A failover keeps the id of the recovery.
    cluster.machines[SEQUENCER].recovery.id = RecoveryId::hash_parts(&0);
    cluster.restart_node(SEQUENCER);
    cluster.run_for(Duration::from_secs(1));
    cluster.machines[SEQUENCER].sync_latency = Duration::from_millis(1500);
    let keys = Vec::from_iter((0..2).map(|index| find_key("key", index)));
    let request = read::Request {
        keys: keys.iter().map(|key| key.as_str().into()).collect(),
    };
    let tokens = Vec::from_iter((0..60).map(|request_id| {
        if request_id == 30 {
            cluster.restart_node(SEQUENCER);
        }
        cluster.run_for(Duration::from_millis(300));
        cluster.send_request(&create_put(
            request_id,
            &[(&keys[request_id as usize % 2], "1")],
        ));
        cluster.send_request(&request)
    }));
    let refusals = tokens
        .into_iter()
        .filter_map(|token| cluster.wait_for_response::<read::Request>(token).err());
    assert_eq!(refusals.count(), 0);
}

/// An open bug: only an abort floor ends a part whose vote is lost, and that also ends the shard's other old parts.
#[test]
#[should_panic(expected = "another transaction is aborted")]
fn votes_that_the_sequencer_has_lost_abort_no_other_transaction() {
    let mut cluster = Cluster::start(0, &[]);
    let create_transaction = |request_id: u64, other_index| {
        let keys = [0, other_index].map(|index| find_key(&format!("key{request_id}/"), index));
        create_put(request_id, &[(&keys[0], "1"), (&keys[1], "1")])
    };
    cluster.machines[2].sync_latency = Duration::from_millis(300);
    cluster.isolated_nodes = vec![SEQUENCER];
    Simulation::send_request(&mut cluster, GATEWAYS[0], &create_transaction(1, 1));
    cluster.run_for(Duration::from_millis(300));
    cluster.isolated_nodes.clear();
    let token = Simulation::send_request(&mut cluster, GATEWAYS[1], &create_transaction(2, 2));
    cluster
        .wait_for_response::<metastore::commit::Request>(token)
        .unwrap();
    let gateway = cluster
        .get_node(GATEWAYS[1])
        .get_role::<sequencer::Subscriber>();
    assert_eq!(
        gateway.unwrap().attempt_count,
        1,
        "another transaction is aborted"
    );
}
