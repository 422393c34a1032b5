//! Reads of moved shards while the sequencer is down.

use super::request_move;
use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT};
use crate::{create_put, find_key};
use metastore::{MovePhase, compute_shard_index, move_shard, read};
use pavane::{RecoveryId, RefusalKind};
use pavane_simulation::Simulation;
use std::time::Duration;
use two_phase_commit::Participant;

fn get_participant(cluster: &mut Cluster, group_index: usize) -> &Participant {
    cluster.get_node(group_index).get_role().unwrap()
}

fn has_released(cluster: &mut Cluster, group_index: usize) -> bool {
    (get_participant(cluster, group_index).moves.outgoing)
        .is_some_and(|outgoing| outgoing.phase == MovePhase::Released)
}

fn verify_imported_reads(has_failover: bool) {
    let mut cluster = Cluster::start(0, &[]);
    // A failover keeps the id of the recovery.
    cluster.machines[1].recovery.id = RecoveryId::hash_parts(&0);
    cluster.restart_node(1);
    let [moved_keys, unordered_keys] = [0, 1].map(|shard_index| {
        Vec::from_iter((0..20).map(|index| find_key(&format!("key{index}/"), shard_index)))
    });
    for (request_id, key) in (1..).zip(&moved_keys) {
        cluster
            .call(&create_put(request_id, &[(key, "1")]))
            .unwrap();
    }
    request_move(&mut cluster, 1, 0).unwrap();
    let deadline = cluster.now + Duration::from_secs(5);
    while !has_released(&mut cluster, 0) {
        assert!(cluster.now < deadline, "the shard is not released");
        cluster.run_tick();
    }
    cluster.broken_links = vec![(0, 1)];
    cluster.run_for(Duration::from_millis(100));
    cluster.isolated_nodes = vec![SEQUENCER];
    for (request_id, key) in (100..).zip(&unordered_keys) {
        cluster.send_request(&create_put(request_id, &[(key, "1")]));
    }
    cluster.run_for(Duration::from_millis(100));
    cluster.broken_links.clear();
    cluster.run_for(Duration::from_secs(3));
    let target = get_participant(&mut cluster, 1);
    let [moved_versions, unordered_versions] = [&moved_keys, &unordered_keys].map(|keys| {
        Vec::from_iter((keys.iter()).map(|key| target.get_newest(key.as_bytes()).unwrap().1))
    });
    assert!((moved_versions.iter()).any(|version| unordered_versions.contains(version)));
    if has_failover {
        cluster.restart_node(1);
    }

    for (keys, expected) in [
        (&moved_keys[..], Ok(())),
        (&unordered_keys[..2], Err(RefusalKind::Unavailable)),
    ] {
        for key in keys {
            let keys = vec![key.as_str().into()];
            let result = cluster.call(&read::Request { keys }).map(drop);
            assert_eq!(result.map_err(|refusal| refusal.kind), expected, "{key}");
        }
    }
}

#[test]
fn an_unordered_write_blocks_no_imported_key_with_its_version() {
    verify_imported_reads(false);
}

#[test]
fn a_new_leader_serves_imported_keys_with_the_versions_of_unordered_writes() {
    verify_imported_reads(true);
}

/// Shard 0 has moved from group 0 to group 1, and each of them has a later release without a position.
#[test]
fn a_gateway_learns_of_an_earlier_move_during_handovers_at_both_groups() {
    let mut cluster = Cluster::start(0, &[("shards_per_group", 2)]);
    let mut keys = (0..).map(|number| format!("key{number}"));
    let key = (keys.find(|key| compute_shard_index(key.as_bytes(), 2 * SHARD_COUNT) == 0)).unwrap();
    cluster.call(&create_put(1, &[(&key, "1")])).unwrap();
    let send_move = |cluster: &mut Cluster, shard, group| {
        let request = move_shard::Request {
            shard,
            group,
            epoch: None,
        };
        Simulation::send_request(cluster, GATEWAYS[0], &request);
    };
    send_move(&mut cluster, 0, 1);
    cluster.run_for(Duration::from_secs(1));
    send_move(&mut cluster, 1, 2);
    send_move(&mut cluster, 2, 3);
    let deadline = cluster.now + Duration::from_secs(5);
    while cluster.broken_links.len() < 2 {
        assert!(cluster.now < deadline, "a shard is not released");
        cluster.run_tick();
        let released_groups = (0..2).filter(|&index| has_released(&mut cluster, index));
        cluster.broken_links = Vec::from_iter(released_groups.map(|index| (SEQUENCER, index)));
    }
    cluster.isolated_nodes = vec![SEQUENCER];

    let keys = vec![key.into()];
    let token = Simulation::send_request(&mut cluster, GATEWAYS[1], &read::Request { keys });
    let result = cluster.wait_for_response::<read::Request>(token);
    let value = result.map(|mut response| response.items.remove(0).value);
    assert_eq!(value, Ok(Some("1".into())));
    for index in 0..2 {
        let group = get_participant(&mut cluster, index);
        assert!(!group.is_ownership_covered().is_ready());
    }
}

/// Asks to move shard 0 to `group` while its source cannot reach the sequencer, and then rolls the source back.
fn assert_revealed_request_outlasts_rollback(mut cluster: Cluster, group: u32) {
    let disk = cluster.machines[0].copy_disk();
    let before = super::describe_shard(&mut cluster, 0);
    cluster.broken_links.push((0, SEQUENCER));
    let result = super::request_move(&mut cluster, group, 0);
    let listing = cluster.call(&metastore::list_shards::Request {});
    let describe =
        |shard: &metastore::ShardDescription| (shard.epoch, shard.running_move.is_some());
    let is_revealed =
        result.is_ok() || listing.is_ok_and(|shards| describe(&shards[0]) != describe(&before));
    cluster.kill_node(0);
    cluster.machines[0].replace_disk(disk);
    cluster.start_node(0);
    cluster.broken_links.clear();
    cluster.run_for(Duration::from_secs(1));
    assert!(
        !is_revealed || cluster.get_node(0).get_status().get_problem().is_some(),
        "the rollback undoes a revealed request: {result:?}"
    );
}

#[test]
fn a_rollback_undoes_no_revealed_start_of_a_move() {
    assert_revealed_request_outlasts_rollback(Cluster::start(0, &[]), 1);
}

#[test]
fn a_rollback_undoes_no_revealed_cancellation() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = vec![(0, 1)];
    super::request_move(&mut cluster, 1, 0).unwrap();
    cluster.run_for(Duration::from_millis(200));
    assert_revealed_request_outlasts_rollback(cluster, 0);
}
