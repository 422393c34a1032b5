//! What the checker cannot see: how long recovery takes, and that timers cause no needless
//! election. All times are simulated.

mod accepted_losses;
mod backups;
mod broken_link;
mod catch_up;
mod cluster;
mod damage;
mod divergence;
mod faults;
mod leader_change;
mod migration;
mod old_disks;
mod partial_recovery;
mod pipeline;
mod rebuilds;
mod recovery;
mod resumption;
mod slow_catch_up;
mod superseded;
mod transfer;
mod uncommitted_backups;
mod witnesses;

use cluster::Cluster;
use pavane_core::ParameterValue;
use pavane_simulation::{Records, TICK};
use replicated_log::register::{read, write};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// Starts a group, and returns it with the index of its leader and of one follower.
fn start_group(
    node_count: usize,
    seed: u64,
    parameters: &[(&str, ParameterValue)],
) -> (Cluster, usize, usize) {
    let mut cluster = Cluster::start(node_count, seed, parameters);
    cluster.run_until(2 * SECOND, |cluster| {
        cluster.find_leader().is_some() && cluster.are_all_voting()
    });
    let leader = cluster.find_leader().unwrap().1;
    (cluster, leader, (leader + 1) % node_count)
}

#[track_caller]
fn write_value(cluster: &mut Cluster, key: u32, value: &str) {
    cluster.call_leader(&write::Request {
        key,
        value: value.into(),
    });
}

#[track_caller]
fn assert_value(cluster: &mut Cluster, key: u32, expected: &str) {
    assert_eq!(
        cluster.call_leader(&read::Request { key }).as_deref(),
        Some(expected)
    );
}

/// Writes for `duration`, and requires that the leader and its term stay the same.
#[track_caller]
fn assert_stable_leader(cluster: &mut Cluster, duration: Duration) {
    let (leader, end) = (cluster.find_leader(), cluster.now + duration);
    while cluster.now < end {
        write_value(cluster, 0, "stable");
        assert_eq!(cluster.find_leader(), leader);
    }
}

#[track_caller]
fn wait_for_new_leader(cluster: &mut Cluster, old_term: u64, timeout: Duration) -> Duration {
    cluster.run_until(timeout, |cluster| {
        cluster
            .find_leader()
            .is_some_and(|(term, _)| term > old_term)
    })
}

#[test]
fn groups_of_every_size_survive_a_cold_restart() {
    for node_count in 1..=7 {
        let (mut cluster, ..) = start_group(node_count, 0, &[]);
        write_value(&mut cluster, 1, "a");
        (0..node_count).for_each(|index| cluster.kill_node(index));
        (0..node_count).for_each(|index| cluster.start_node(index));
        wait_for_new_leader(&mut cluster, 0, 2 * SECOND);
        assert_value(&mut cluster, 1, "a");
    }
}

#[test]
fn idle_group_keeps_its_leader_and_reads_write_nothing() {
    let (mut cluster, ..) = start_group(3, 0, &[]);
    write_value(&mut cluster, 1, "a");
    // The next heartbeat announces the commit, which lets the replicas drop a prefix.
    cluster.run_for(200 * TICK);
    let count_writes = |cluster: &Cluster| {
        cluster
            .machines
            .iter()
            .map(|machine| machine.write_count)
            .sum::<usize>()
    };
    let expected = (cluster.find_leader(), count_writes(&cluster));
    cluster.run_for(20 * SECOND);
    assert_value(&mut cluster, 1, "a");
    assert_eq!((cluster.find_leader(), count_writes(&cluster)), expected);
}

#[test]
fn failover_takes_less_than_a_second() {
    for node_count in [3, 5] {
        let measure_failover = |seed| {
            let (mut cluster, leader, _) = start_group(node_count, seed, &[]);
            write_value(&mut cluster, 1, "a");
            let term = cluster.find_leader().unwrap().0;
            cluster.kill_node(leader);
            let elapsed = wait_for_new_leader(&mut cluster, term, 2 * SECOND);
            assert_value(&mut cluster, 1, "a");
            elapsed
        };
        let mut times: Vec<_> = (0..200).map(measure_failover).collect();
        times.sort();
        println!(
            "{node_count} replicas: median {:?}, maximum {:?}",
            times[100], times[199]
        );
        assert!(
            times[199] < SECOND,
            "the slowest failover took {:?}",
            times[199]
        );
    }
}

#[test]
fn batch_interval_paces_a_busy_leader_only() {
    let (mut cluster, leader, follower) = start_group(
        3,
        0,
        &[("batch_interval", ParameterValue::Duration(20 * TICK))],
    );
    cluster.run_for(SECOND);
    let (start, first_index) = (cluster.now, cluster.get_replica(follower).get_last().index);
    write_value(&mut cluster, 1, "a");
    assert!(cluster.now - start < 10 * TICK);
    for _ in 0..1000 {
        cluster.send_request(
            leader,
            &write::Request {
                key: 1,
                value: "b".into(),
            },
        );
        cluster.run_tick();
    }
    assert_eq!(
        cluster.get_replica(follower).get_last().index - first_index,
        51
    );
}

#[test]
fn paused_leader_serves_no_stale_read() {
    let (mut cluster, leader, _) = start_group(3, 0, &[]);
    write_value(&mut cluster, 1, "old");
    let term = cluster.find_leader().unwrap().0;
    cluster.machines[leader].is_paused = true;
    wait_for_new_leader(&mut cluster, term, SECOND);
    write_value(&mut cluster, 1, "new");
    let token = cluster.send_request(leader, &read::Request { key: 1 });
    cluster.machines[leader].is_paused = false;
    assert_stable_leader(&mut cluster, 2 * SECOND);
    assert!(
        cluster
            .take_response::<read::Request>(token)
            .unwrap()
            .is_err()
    );
}

#[test]
fn follower_that_is_cut_off_causes_no_election() {
    for (can_send, can_receive) in [(false, false), (true, false), (false, true)] {
        let (mut cluster, leader, follower) = start_group(3, 0, &[]);
        for other in (0..3).filter(|&other| other != follower) {
            cluster
                .cut_links
                .extend((!can_send).then_some((follower, other)));
            cluster
                .cut_links
                .extend((!can_receive).then_some((other, follower)));
        }
        assert_stable_leader(&mut cluster, 3 * SECOND);
        cluster.cut_links.clear();
        assert_stable_leader(&mut cluster, SECOND);
        cluster.run_for(10 * TICK);
        assert_eq!(
            cluster.get_replica(follower).get_last(),
            cluster.get_replica(leader).get_last()
        );
    }
}

#[test]
fn leader_that_is_cut_off_in_one_direction_is_replaced() {
    for can_send in [false, true] {
        let (mut cluster, leader, _) = start_group(3, 0, &[]);
        let term = cluster.find_leader().unwrap().0;
        let others = (0..3).filter(|&other| other != leader);
        cluster.cut_links.extend(others.map(|other| {
            if can_send {
                (other, leader)
            } else {
                (leader, other)
            }
        }));
        wait_for_new_leader(&mut cluster, term, 3 * SECOND);
        assert_stable_leader(&mut cluster, 3 * SECOND);
        assert_eq!(cluster.get_node(leader).get_leadership(), None);
    }
}

#[test]
fn replica_that_returns_with_a_higher_term_is_brought_back() {
    let (mut cluster, leader, _) = start_group(3, 0, &[]);
    let term = cluster.find_leader().unwrap().0;
    // The leader is silent until a follower has passed its pre-vote, whose ballot is then lost.
    cluster.machines[leader].is_paused = true;
    let find_candidate =
        |cluster: &mut Cluster| (0..3).find(|&index| *cluster.get_replica(index).term > term);
    cluster.run_until(SECOND, |cluster| find_candidate(cluster).is_some());
    let candidate = find_candidate(&mut cluster).unwrap();
    cluster
        .cut_links
        .extend((0..3).flat_map(|other| [(candidate, other), (other, candidate)]));
    cluster.machines[leader].is_paused = false;
    assert_stable_leader(&mut cluster, SECOND);
    assert_eq!(cluster.find_leader(), Some((term, leader)));

    cluster.cut_links.clear();
    let mut longest_write = Duration::ZERO;
    for _ in 0..200 {
        let start = cluster.now;
        faults::retry_write(&mut cluster, 1, "a");
        longest_write = longest_write.max(cluster.now - start);
    }
    assert!(longest_write < 400 * TICK, "a write took {longest_write:?}");
    assert_stable_leader(&mut cluster, SECOND);
    cluster.run_for(10 * TICK);
    assert_eq!(
        cluster.get_replica(candidate).get_last(),
        cluster.get_replica(leader).get_last()
    );
}

#[test]
fn one_slow_disk_delays_no_commit() {
    // Without probes the slow leader stays, as it does until a transfer.
    let parameters = [("health_interval", ParameterValue::Duration(3600 * SECOND))];
    let (mut cluster, leader, follower) = start_group(3, 0, &parameters);
    for slow_node in [leader, follower] {
        cluster.machines[slow_node].sync_latency = SECOND;
        for _ in 0..500 {
            let start = cluster.now;
            write_value(&mut cluster, 1, "a");
            assert!(cluster.now - start < 10 * TICK);
        }
        cluster.machines[slow_node].sync_latency = 2 * TICK;
        cluster.run_for(2 * SECOND);
    }
}

#[test]
fn group_with_only_slow_disks_elects_and_commits() {
    for seed in 0..20 {
        let mut cluster = Cluster::start(3, seed, &[]);
        cluster
            .machines
            .iter_mut()
            .for_each(|machine| machine.sync_latency = 400 * TICK);
        wait_for_new_leader(&mut cluster, 0, 10 * SECOND);
        assert_stable_leader(&mut cluster, 5 * SECOND);
        assert!(cluster.are_all_voting());
        let (term, leader) = cluster.find_leader().unwrap();
        cluster.kill_node(leader);
        wait_for_new_leader(&mut cluster, term, 10 * SECOND);
        assert_stable_leader(&mut cluster, 5 * SECOND);
    }
}

#[test]
fn lost_round_is_retried() {
    let (mut cluster, leader, _) = start_group(3, 0, &[]);
    cluster.cut_links.extend(
        (0..3)
            .filter(|&other| other != leader)
            .map(|other| (leader, other)),
    );
    let token = cluster.send_request(
        leader,
        &write::Request {
            key: 1,
            value: "a".into(),
        },
    );
    cluster.run_for(10 * TICK);
    cluster.cut_links.clear();
    cluster.run_for(250 * TICK);
    assert_eq!(cluster.take_response::<write::Request>(token), Some(Ok(())));
    assert_stable_leader(&mut cluster, 3 * SECOND);
}

#[test]
fn empty_replica_catches_up_with_a_busy_leader_that_compacts() {
    let parameters = [
        ("checkpoint_bytes", ParameterValue::Integer(64 << 10)),
        ("chunk_bytes", ParameterValue::Integer(4 << 10)),
    ];
    let (mut cluster, leader, follower) = start_group(3, 0, &parameters);
    write_value(&mut cluster, 1000, "first");
    let mut write_count = 0;
    let mut add_load = |cluster: &mut Cluster| {
        write_count += 1;
        cluster.send_request(
            leader,
            &write::Request {
                key: write_count % 500,
                value: "x".repeat(2000),
            },
        );
    };
    cluster.kill_node(follower);
    cluster.machines[follower].replace_disk(Records::new());
    cluster.run_until(10 * SECOND, |cluster| {
        add_load(cluster);
        cluster.get_replica(leader).get_base().index > 500
    });
    cluster.start_node(follower);
    cluster.run_until(3 * SECOND, |cluster| {
        add_load(cluster);
        let lag = cluster.get_replica(leader).get_last().index
            - cluster.get_replica(follower).get_last().index;
        lag == 0 && cluster.are_all_voting()
    });

    // Only the rebuilt replica has the last entry, so it must lead, from its own copy.
    cluster.cut_links.insert((leader, (follower + 1) % 3));
    write_value(&mut cluster, 1001, "last");
    cluster.kill_node(leader);
    wait_for_new_leader(&mut cluster, 0, 2 * SECOND);
    assert_eq!(cluster.find_leader().unwrap().1, follower);
    assert_value(&mut cluster, 1000, "first");
}

#[test]
fn replica_with_a_lost_disk_elects_nobody_while_the_other_holder_is_paused() {
    for is_disk_empty in [false, true] {
        let (mut cluster, leader, follower) = start_group(3, 0, &[]);
        let old_disk = if is_disk_empty {
            Records::new()
        } else {
            cluster.machines[follower].copy_disk()
        };
        let third = (follower + 1) % 3;
        cluster.cut_links.insert((leader, third));
        write_value(&mut cluster, 1, "a");
        cluster.machines[leader].is_paused = true;
        cluster.kill_node(follower);
        cluster.machines[follower].replace_disk(old_disk);
        cluster.start_node(follower);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.find_leader(), None);
        assert_eq!(
            cluster.get_node(follower).get_status().get_voting(),
            Some(false)
        );
        assert!(
            cluster
                .get_node(third)
                .get_status()
                .get_problem()
                .unwrap()
                .starts_with("no leader")
        );

        cluster.cut_links.clear();
        cluster.machines[leader].is_paused = false;
        cluster.run_until(5 * SECOND, |cluster| {
            cluster.are_all_voting() && cluster.find_leader().is_some()
        });
        assert_value(&mut cluster, 1, "a");
        assert_eq!(cluster.get_node(follower).get_status().get_problem(), None);
    }
}

#[test]
fn empty_replacement_unblocks_a_group_after_a_majority_restarted() {
    let (mut cluster, leader, _) = start_group(5, 0, &[]);
    write_value(&mut cluster, 1, "a");
    (0..5).for_each(|index| cluster.kill_node(index));
    (0..5)
        .filter(|&index| index != leader)
        .for_each(|index| cluster.start_node(index));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.find_leader(), None);
    cluster.machines[leader].replace_disk(Records::new());
    cluster.start_node(leader);
    wait_for_new_leader(&mut cluster, 0, SECOND);
    assert_value(&mut cluster, 1, "a");
}
