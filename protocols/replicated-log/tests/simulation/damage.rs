//! Groups whose payloads are damaged.

use crate::cluster::Cluster;
use crate::recovery::{
    COMPACTION, copy_disks, create_acceptance, restart_group, wait_for_service, write_values,
};
use crate::resumption::{set_continuity_id, start_proven_group};
use crate::{SECOND, assert_value, start_group, write_value};
use pavane::Recovery;
use pavane_simulation::TICK;
use replicated_log::register::write;

fn create_value(key: u32) -> String {
    format!("value of key {key}.")
}

/// Damages each stored copy of the value of `key` on node `index`.
fn damage_value(cluster: &mut Cluster, index: usize, key: u32) {
    let machine = &mut cluster.machines[index];
    assert!(
        machine.damage_bytes(create_value(key).as_bytes()),
        "node {index} lacks key {key}"
    );
}

fn restart_all(cluster: &mut Cluster, recovery: Recovery) {
    restart_group(cluster, &copy_disks(cluster), [recovery; 3]);
}

fn count_damaged_entries(cluster: &mut Cluster) -> u64 {
    (0..cluster.machines.len())
        .map(|index| cluster.get_node(index).get_status().list_gauges()["log_damaged_entries"])
        .sum()
}

#[test]
fn group_recovers_if_each_entry_is_intact_on_one_replica() {
    const KEY_COUNT: u32 = 200;
    for node_count in [2, 3, 5] {
        let (mut cluster, ..) = start_group(node_count, 0, &[]);
        (0..KEY_COUNT).for_each(|key| write_value(&mut cluster, key, &create_value(key)));
        // The second round also damages the copies that the first has stored.
        for round in 0..2 {
            cluster.run_for(300 * TICK);
            for (index, key) in
                (0..node_count).flat_map(|index| (0..KEY_COUNT).map(move |key| (index, key)))
            {
                if (key as usize + round) % node_count != index {
                    damage_value(&mut cluster, index, key);
                }
            }
            (0..node_count).for_each(|index| cluster.restart_node(index));
            wait_for_service(&mut cluster);
            (0..KEY_COUNT).for_each(|key| assert_value(&mut cluster, key, &create_value(key)));
            assert_eq!(count_damaged_entries(&mut cluster), 0);
        }
    }
}

#[test]
fn group_serves_soon_after_read_errors_on_all_replicas() {
    const KEY_COUNT: u32 = 1000;
    let (mut cluster, ..) = start_group(3, 0, &[]);
    (0..KEY_COUNT).for_each(|key| write_value(&mut cluster, key, &create_value(key)));
    cluster.run_for(300 * TICK);
    for index in 0..3 {
        assert!(cluster.machines[index].damage_bytes(b"value of key"));
        cluster.restart_node(index);
    }
    cluster.run_for(SECOND);
    assert!(count_damaged_entries(&mut cluster) > u64::from(2 * KEY_COUNT));
    (cluster.machines.iter_mut()).for_each(|machine| machine.end_read_errors());
    cluster.run_for(3 * SECOND);
    assert_eq!(count_damaged_entries(&mut cluster), 0);
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 0, &create_value(0));
}

#[test]
fn longest_log_discards_a_damaged_entry_that_was_never_committed() {
    let (mut cluster, leader, _) = start_group(3, 0, &[]);
    write_value(&mut cluster, 1, "committed");
    cluster
        .cut_links
        .extend([1, 2].map(|step| (leader, (leader + step) % 3)));
    cluster.send_request(
        leader,
        &write::Request {
            key: 1,
            value: create_value(1),
        },
    );
    cluster.run_for(20 * TICK);
    damage_value(&mut cluster, leader, 1);
    restart_all(&mut cluster, Recovery::default());
    cluster.cut_links.clear();
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 1, "committed");
}

/// Damages a commit on the leader, and returns its only other holder to the disk from before `earlier_count`
/// further commits. The other two replicas restart with proofs.
fn damage_commit_and_roll_back(seed: u64, earlier_count: u32) -> Cluster {
    let mut cluster = start_proven_group(3, seed);
    let leader = cluster.find_leader().unwrap().1;
    let [rolled_back, lagging] = [1, 2].map(|step| (leader + step) % 3);
    write_values(&mut cluster, 1, "a");
    let old_disk = cluster.machines[rolled_back].copy_disk();
    write_values(&mut cluster, earlier_count, "b");
    cluster.kill_node(lagging);
    write_value(&mut cluster, 1, &create_value(1));
    (0..3).for_each(|index| cluster.kill_node(index));
    damage_value(&mut cluster, leader, 1);
    cluster.machines[rolled_back].replace_disk(old_disk);
    set_continuity_id(&mut cluster, rolled_back, 1);
    (0..3).for_each(|index| cluster.start_node(index));
    cluster
}

#[test]
fn entry_that_an_unproven_disk_lacks_is_discarded_only_into_a_new_epoch() {
    for seed in 0..8 {
        let mut cluster = damage_commit_and_roll_back(seed, 0);
        wait_for_service(&mut cluster);
        let leader = cluster.find_leader().unwrap().1;
        let replica = cluster.get_replica(leader);
        assert_eq!(replica.epoch.term, *replica.term, "seed {seed}");
    }
}

#[test]
fn disk_that_lacks_its_announced_commit_denies_no_entry() {
    let mut cluster = damage_commit_and_roll_back(0, 1);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn commit_without_an_intact_copy_stops_the_group_until_its_loss_is_accepted() {
    for has_lagging_replica in [true, false] {
        let (mut cluster, _, follower) = start_group(3, 0, &[]);
        write_value(&mut cluster, 1, "earlier");
        if has_lagging_replica {
            cluster.kill_node(follower);
        }
        write_value(&mut cluster, 1, &create_value(1));
        cluster.run_for(10 * TICK);
        for index in (0..3).filter(|&index| !has_lagging_replica || index != follower) {
            damage_value(&mut cluster, index, 1);
        }
        restart_all(&mut cluster, Recovery::default());
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.find_leader(), None);
        let problem = cluster
            .get_node((follower + 1) % 3)
            .get_status()
            .get_problem()
            .unwrap();
        assert!(
            problem.contains("no other replica has supplied"),
            "{problem}"
        );

        let acceptance = create_acceptance(&cluster);
        restart_all(&mut cluster, acceptance);
        wait_for_service(&mut cluster);
        assert_value(&mut cluster, 1, "earlier");
        cluster.run_until(5 * SECOND, |cluster| {
            (0..3).all(|index| cluster.get_node(index).get_status().get_problem().is_none())
        });
    }
}

#[test]
fn acceptance_discards_a_damaged_commit_although_the_recovery_starts_at_once() {
    for seed in 0..16 {
        let (mut cluster, ..) = start_group(3, seed, &[]);
        write_value(&mut cluster, 1, "earlier");
        write_value(&mut cluster, 1, &create_value(1));
        cluster.run_for(10 * TICK);
        for index in 0..3 {
            damage_value(&mut cluster, index, 1);
            // The recovery of rank 0 may then start before the first `detect_damage`.
            cluster.machines[index].rank = Some(index as u32);
            cluster.machines[index].sync_latency = TICK;
        }
        let acceptance = create_acceptance(&cluster);
        restart_all(&mut cluster, acceptance);
        wait_for_service(&mut cluster);
        assert_value(&mut cluster, 1, "earlier");
    }
}

#[test]
fn damaged_replica_follows_its_leader_after_it_was_cut_off() {
    let (mut cluster, _, follower) = start_group(3, 0, &COMPACTION);
    write_value(&mut cluster, 99, &create_value(99));
    write_values(&mut cluster, 2, "a");
    cluster.kill_node(follower);
    write_values(&mut cluster, 200, "b");
    damage_value(&mut cluster, follower, 99);
    let peers = [1, 2].map(|step| (follower + step) % 3);
    cluster.cut_links = (peers.iter())
        .flat_map(|&peer| [(follower, peer), (peer, follower)])
        .collect();
    cluster.start_node(follower);
    cluster.run_for(5 * SECOND);
    assert!(*cluster.get_replica(follower).term > cluster.find_leader().unwrap().0);

    cluster.cut_links.clear();
    wait_for_service(&mut cluster);
    assert_eq!(count_damaged_entries(&mut cluster), 0);
    assert_value(&mut cluster, 99, &create_value(99));
}

#[test]
fn checkpoint_replaces_a_damaged_entry_that_the_other_replicas_have_dropped() {
    let (mut cluster, leader, follower) = start_group(3, 0, &COMPACTION);
    write_value(&mut cluster, 99, &create_value(99));
    write_values(&mut cluster, 5, "a");
    // After a restart, no replica has the payload in memory.
    restart_all(&mut cluster, Recovery::default());
    wait_for_service(&mut cluster);
    cluster.run_for(SECOND);
    (0..3).for_each(|index| damage_value(&mut cluster, index, 99));
    let restarted = if cluster.find_leader().unwrap().1 == leader {
        follower
    } else {
        leader
    };
    cluster.restart_node(restarted);
    wait_for_service(&mut cluster);
    cluster.run_until(SECOND, |cluster| count_damaged_entries(cluster) > 0);

    write_values(&mut cluster, 200, "b");
    cluster.run_until(10 * SECOND, |cluster| count_damaged_entries(cluster) == 0);
    crate::recovery::move_leadership(&mut cluster, restarted);
    assert_value(&mut cluster, 99, &create_value(99));
}

#[test]
fn emptied_replica_rejoins_although_an_applied_entry_has_no_intact_copy() {
    for is_damaged in [false, true] {
        let (mut cluster, ..) = start_group(3, 0, &[]);
        write_value(&mut cluster, 1, &create_value(1));
        // After a restart, no replica has the payload in memory.
        restart_all(&mut cluster, Recovery::default());
        wait_for_service(&mut cluster);
        cluster.run_for(SECOND);
        if is_damaged {
            (0..3).for_each(|index| damage_value(&mut cluster, index, 1));
        }
        let follower = (cluster.find_leader().unwrap().1 + 1) % 3;
        cluster.kill_node(follower);
        cluster.machines[follower].replace_disk(Default::default());
        cluster.start_node(follower);
        cluster.run_for(20 * SECOND);
        assert!(
            cluster.are_all_voting() || is_damaged,
            "the control has failed"
        );
        assert!(
            cluster.are_all_voting(),
            "the emptied replica does not vote"
        );
        crate::recovery::move_leadership(&mut cluster, follower);
        assert_value(&mut cluster, 1, &create_value(1));
    }
}
