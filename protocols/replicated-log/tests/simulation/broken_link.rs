//! Restarts while two replicas cannot reach each other.

use crate::cluster::Cluster;
use crate::recovery::{HOUR_MS, restart_on_disk, wait_for_service, write_values};
use crate::{SECOND, assert_value, start_group, write_value};
use pavane::Recovery;
use pavane_simulation::TICK;

/// Restarts all nodes with their indices as ranks.
fn restart_with_ranks(cluster: &mut Cluster) {
    for index in 0..3 {
        cluster.machines[index].rank = Some(index as u32);
        cluster.restart_node(index);
    }
}

/// Cuts the link between the two nodes other than `index`.
fn cut_other_nodes(cluster: &mut Cluster, index: usize) {
    let [first, second] = [1, 2].map(|offset| (index + offset) % 3);
    cluster.cut_links.extend([(first, second), (second, first)]);
}

fn restart_node(cluster: &mut Cluster, index: usize) {
    let disk = cluster.machines[index].copy_disk();
    restart_on_disk(cluster, index, &disk, Recovery::default());
}

#[test]
fn restarted_leader_serves_beside_a_broken_link() {
    for seed in 0..10 {
        let (mut cluster, leader, _) = start_group(3, seed, &[]);
        cut_other_nodes(&mut cluster, leader);
        write_values(&mut cluster, 1, "a");
        restart_node(&mut cluster, leader);
        wait_for_service(&mut cluster);
        assert_value(&mut cluster, 0, &"a".repeat(40));
    }
}

#[test]
fn restarted_leader_without_its_last_entry_serves_beside_a_broken_link() {
    let (mut cluster, leader, _) = start_group(3, 0, &[]);
    cut_other_nodes(&mut cluster, leader);
    cluster.machines[leader].sync_latency = 20 * TICK;
    write_value(&mut cluster, 0, "a");
    restart_node(&mut cluster, leader);
    assert_eq!(cluster.get_replica(leader).get_last().index, 1);
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 0, "a");
}

#[test]
fn group_starts_while_the_replica_of_rank_zero_has_a_broken_link() {
    let (mut cluster, ..) = start_group(3, 0, &[]);
    write_values(&mut cluster, 1, "a");
    cut_other_nodes(&mut cluster, 2);
    restart_with_ranks(&mut cluster);
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 0, &"a".repeat(40));
}

#[test]
fn end_of_a_long_partition_begins_no_epoch() {
    for seed in 0..20 {
        let (mut cluster, leader, _) = start_group(3, seed, &[]);
        write_values(&mut cluster, 1, "a");
        (0..3).for_each(|index| cut_other_nodes(&mut cluster, index));
        restart_node(&mut cluster, leader);
        cluster.run_for(10 * SECOND);
        cluster.cut_links.clear();
        wait_for_service(&mut cluster);
        let (term, _) = cluster.find_leader().unwrap();
        assert!(term < HOUR_MS, "seed {seed} recovers in term {term}");
    }
}
