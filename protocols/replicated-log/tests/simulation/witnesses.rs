//! Groups with witnesses. In a group of five, those are the nodes 3 and 4.

use crate::cluster::Cluster;
use crate::faults::retry_write;
use crate::recovery::{
    COMPACTION, create_acceptance, restart_on_disk, wait_for_service, write_values,
};
use crate::{SECOND, assert_stable_leader, assert_value, wait_for_new_leader, write_value};
use pavane::Recovery;
use pavane_core::{Input, ParameterValue, Setup};
use pavane_simulation::{Records, TICK};
use replicated_log::Leader;

/// Starts a group whose last `witness_count` nodes are witnesses, and waits until they are released.
pub fn start_with_witnesses(
    node_count: usize,
    witness_count: usize,
    seed: u64,
    parameters: &[(&str, ParameterValue)],
) -> Cluster {
    let mut cluster = Cluster::start(node_count, seed, parameters);
    for index in 0..node_count {
        let recovery = &mut cluster.machines[index].recovery;
        recovery.witness_count = witness_count;
        recovery.is_witness = index + witness_count >= node_count;
        cluster.restart_node(index);
    }
    wait_for_release(&mut cluster);
    cluster
}

#[track_caller]
fn wait_for_release(cluster: &mut Cluster) {
    wait_for_service(cluster);
    cluster.run_until(SECOND, |cluster| {
        let leader = cluster.find_leader().unwrap().1;
        (cluster.get_node(leader).get_role()).is_some_and(Leader::has_released_witnesses)
    });
}

fn count_entries(cluster: &mut Cluster, index: usize) -> u64 {
    let replica = cluster.get_replica(index);
    replica.get_last().index - replica.get_base().index
}

fn find_full_follower(cluster: &Cluster) -> usize {
    (cluster.find_leader().unwrap().1 + 1) % 3
}

#[track_caller]
fn assert_values(cluster: &mut Cluster, value: &str) {
    (0..40).for_each(|key| assert_value(cluster, key, &value.repeat(40)));
}

fn create_loss() -> Recovery {
    Recovery {
        has_lost_disk: true,
        ..Recovery::default()
    }
}

/// Restarts all nodes, those of `lost_indices` on empty disks.
fn restart_all(cluster: &mut Cluster, lost_indices: &[usize], recovery: Recovery) {
    (0..5).for_each(|index| cluster.kill_node(index));
    cluster.cut_links.clear();
    cluster.run_for(10 * TICK);
    for index in 0..5 {
        let has_lost_disk = lost_indices.contains(&index);
        let disk = match has_lost_disk {
            true => Records::new(),
            false => cluster.machines[index].copy_disk(),
        };
        restart_on_disk(
            cluster,
            index,
            &disk,
            Recovery {
                has_lost_disk,
                ..recovery
            },
        );
    }
}

fn list_pairs() -> impl Iterator<Item = [usize; 2]> {
    (0..5).flat_map(|first| (first + 1..5).map(move |second| [first, second]))
}

/// Returns a group in which one full replica has missed the last `write_count` writes, of "b".
fn create_lagging_replica(seed: u64, write_count: u32) -> Cluster {
    let mut cluster = start_with_witnesses(5, 2, seed, &COMPACTION);
    write_values(&mut cluster, 40, "a");
    let follower = find_full_follower(&cluster);
    let senders = (0..5).filter(|&index| index != follower);
    cluster
        .cut_links
        .extend(senders.map(|sender| (sender, follower)));
    write_values(&mut cluster, write_count, "b");
    cluster
}

#[test]
fn witnesses_of_a_healthy_group_neither_receive_nor_store_payloads() {
    let mut cluster = start_with_witnesses(5, 2, 0, &[]);
    cluster.run_for(2 * SECOND);
    // One payload would occupy this link for 10 s.
    cluster.slow_receiver = Some((3, 100));
    write_value(&mut cluster, 1, &"x".repeat(1_000_000));
    assert_stable_leader(&mut cluster, 3 * SECOND);
    cluster.run_for(SECOND);
    let last = cluster.get_replica(0).get_last();
    for index in 3..5 {
        assert_eq!(cluster.get_replica(index).get_base(), last);
        assert!(!cluster.machines[index].damage_bytes(b"stable"));
    }
    assert!(cluster.machines[0].damage_bytes(b"stable"));
}

#[test]
fn slow_full_replica_delays_only_one_round() {
    let mut cluster = start_with_witnesses(5, 2, 0, &[]);
    let follower = find_full_follower(&cluster);
    let measure_write = |cluster: &mut Cluster| {
        let start = cluster.now;
        write_value(cluster, 0, "a");
        cluster.now - start
    };
    let healthy = (0..100).map(|_| measure_write(&mut cluster)).max().unwrap();
    cluster.machines[follower].sync_latency = 80 * TICK;
    let first = measure_write(&mut cluster);
    println!("a write takes {healthy:?}, and {first:?} when a full replica slows down");
    assert!(first < 30 * TICK, "{first:?}");
    assert!((0..500).all(|_| measure_write(&mut cluster) <= healthy + 2 * TICK));
    cluster.machines[follower].sync_latency = 2 * TICK;
    wait_for_release(&mut cluster);
    cluster.run_until(SECOND, |cluster| count_entries(cluster, 3) == 0);
}

#[test]
fn group_serves_without_any_two_replicas_while_a_third_lags() {
    for (pair, seed) in list_pairs().flat_map(|pair| (0..4).map(move |seed| (pair, seed))) {
        println!("nodes {pair:?}, seed {seed}");
        let mut cluster = create_lagging_replica(seed, [40, 400][seed as usize % 2]);
        pair.into_iter().for_each(|index| cluster.kill_node(index));
        cluster.cut_links.clear();
        retry_write(&mut cluster, 40, "c");
        assert_values(&mut cluster, "b");
        for index in pair {
            restart_on_disk(&mut cluster, index, &Records::new(), create_loss());
        }
        wait_for_release(&mut cluster);
    }
}

#[test]
fn group_recovers_with_any_two_empty_disks_while_a_third_lags() {
    for (pair, seed) in list_pairs().flat_map(|pair| (0..2).map(move |seed| (pair, seed))) {
        println!("nodes {pair:?}, seed {seed}");
        let mut cluster = create_lagging_replica(seed, [40, 400][seed as usize]);
        restart_all(&mut cluster, &pair, Recovery::default());
        wait_for_service(&mut cluster);
        assert_values(&mut cluster, "b");
    }
}

#[test]
fn long_absence_promotes_the_witnesses_and_bounds_their_logs() {
    let mut cluster = create_lagging_replica(0, 1000);
    let leader = cluster.find_leader().unwrap().1;
    let entry_count = count_entries(&mut cluster, leader);
    assert!(entry_count < 200, "{entry_count}");
    assert_eq!(count_entries(&mut cluster, 3), entry_count);

    let acceptance = create_acceptance(&cluster);
    restart_all(&mut cluster, &[0, 1, 2], acceptance);
    wait_for_release(&mut cluster);
    assert_values(&mut cluster, "b");
    cluster.run_until(SECOND, |cluster| count_entries(cluster, 3) == 0);
}

#[test]
fn loss_of_all_full_replicas_is_refused_until_it_is_accepted() {
    let mut cluster = start_with_witnesses(5, 2, 0, &[]);
    write_values(&mut cluster, 40, "a");
    restart_all(&mut cluster, &[0, 1, 2], Recovery::default());
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.find_leader(), None);

    let acceptance = create_acceptance(&cluster);
    restart_all(&mut cluster, &[0, 1, 2], acceptance);
    wait_for_release(&mut cluster);
    let request = replicated_log::register::read::Request { key: 0 };
    assert_eq!(cluster.call_leader(&request), None);
}

#[test]
fn witnesses_expose_a_rollback_of_all_full_replicas() {
    let mut cluster = start_with_witnesses(5, 2, 0, &[]);
    write_values(&mut cluster, 40, "a");
    let disks = crate::recovery::copy_disks(&cluster);
    write_values(&mut cluster, 40, "b");
    crate::recovery::restart_group(&mut cluster, &disks, [Recovery::default(); 3]);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.find_leader(), None);
    let problem = cluster
        .get_node(3)
        .get_status()
        .get_problem()
        .unwrap()
        .to_string();
    assert!(problem.contains("accept-loss"), "{problem}");

    let acceptance = create_acceptance(&cluster);
    restart_all(&mut cluster, &[], acceptance);
    wait_for_release(&mut cluster);
    assert_values(&mut cluster, "a");
}

#[test]
fn acceptance_keeps_the_entries_that_only_witnesses_have() {
    let mut cluster = create_lagging_replica(0, 40);
    let follower = find_full_follower(&cluster);
    let acceptance = create_acceptance(&cluster);
    restart_all(
        &mut cluster,
        &[(follower + 1) % 3, (follower + 2) % 3],
        acceptance,
    );
    wait_for_service(&mut cluster);
    assert_values(&mut cluster, "b");
}

#[test]
fn stopping_leader_transfers_to_a_full_replica() {
    for seed in 0..8 {
        let mut cluster = start_with_witnesses(5, 2, seed, &[]);
        let (term, leader) = cluster.find_leader().unwrap();
        cluster.get_node(leader).handle_input(Input::StopRequest);
        wait_for_new_leader(&mut cluster, term, 100 * TICK);
        assert!(cluster.find_leader().unwrap().1 < 3);
    }
}

/// Delays a full replica's syncs by 25 ms for 300 ms of each second. Returns whether the witnesses
/// were released after each write from the second delay on, and the longest latency of those writes.
fn run_recurring_delays(create_setup: fn() -> Setup<'static>) -> (Vec<bool>, std::time::Duration) {
    let mut cluster = start_with_witnesses(5, 2, 0, &[]);
    (0..5).for_each(|index| cluster.get_node(index).configure(create_setup()));
    let (follower, start_time) = (find_full_follower(&cluster), cluster.now);
    let (mut released_flags, mut max_latency) = (Vec::new(), Default::default());
    while cluster.now < start_time + 6 * SECOND {
        let write_time = cluster.now;
        let is_delayed = (write_time - start_time).subsec_millis() < 300;
        cluster.machines[follower].sync_latency = if is_delayed { 25 * TICK } else { 2 * TICK };
        write_value(&mut cluster, 0, "a");
        if write_time >= start_time + SECOND {
            max_latency = (cluster.now - write_time).max(max_latency);
            let leader = cluster.find_leader().unwrap().1;
            released_flags.push(
                (cluster.get_node(leader).get_role()).is_some_and(Leader::has_released_witnesses),
            );
        }
    }
    (released_flags, max_latency)
}

#[test]
fn recurring_delays_keep_the_witnesses_of_separate_machines_engaged() {
    let (released_flags, max_latency) = run_recurring_delays(|| Setup::SpansMachines(true));
    assert!(!released_flags.contains(&true));
    assert!(max_latency < 10 * TICK, "{max_latency:?}");
}

#[test]
fn short_delays_engage_no_witness_on_a_machine_with_many_groups() {
    assert!(
        !run_recurring_delays(|| Setup::LocalGroupCount(9))
            .0
            .contains(&false)
    );
    assert!(
        run_recurring_delays(|| Setup::LocalGroupCount(1))
            .0
            .contains(&false)
    );
}
