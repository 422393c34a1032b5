//! A replica with commits that its group has lost stops that group.

use crate::cluster::Cluster;
use crate::recovery::{
    DIVERGED, assert_problem, copy_disks, create_acceptance, create_backup, create_restore,
    fork_history, restart_group, restart_on_disk, wait_for_service, write_values,
};
use crate::resumption::start_proven_group;
use crate::{SECOND, assert_stable_leader, assert_value, wait_for_new_leader};
use pavane::Recovery;
use pavane_simulation::Records;

/// Returns a group that has lost the value `b` to a snapshot with its restart proof, and the replica that has
/// that value. It has just returned, after a restart or a pause.
fn lose_commits(is_restarted: bool) -> (Cluster, usize) {
    let mut cluster = start_proven_group(3, 0);
    let (term, holder) = cluster.find_leader().unwrap();
    let [resumed, lagging] = [1, 2].map(|step| (holder + step) % 3);
    write_values(&mut cluster, 3, "a");
    let snapshot = cluster.machines[resumed].copy_disk();
    cluster.kill_node(lagging);
    write_values(&mut cluster, 3, "b");
    cluster.machines[holder].is_paused = true;
    cluster.kill_node(resumed);
    cluster.machines[resumed].replace_disk(snapshot);
    cluster.start_node(resumed);
    cluster.start_node(lagging);
    wait_for_new_leader(&mut cluster, term, 5 * SECOND);
    cluster.run_for(SECOND);
    cluster.machines[holder].inbox.clear();
    cluster.machines[holder].is_paused = false;
    if is_restarted {
        cluster.restart_node(holder);
    }
    (cluster, holder)
}

#[test]
fn group_stays_stopped_without_the_replica_that_has_its_lost_commits() {
    for is_restarted in [false, true] {
        let (mut cluster, holder) = lose_commits(is_restarted);
        let expected = cluster.get_replica(holder).get_last();
        cluster.run_for(5 * SECOND);
        assert_problem(&mut cluster, holder, DIVERGED);
        assert_eq!(cluster.get_replica(holder).get_last(), expected);
        assert_eq!(cluster.find_leader(), None);

        cluster.kill_node(holder);
        let others = [1, 2].map(|step| (holder + step) % 3);
        for index in others {
            cluster.restart_node(index);
        }
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.find_leader(), None);
        for index in others {
            assert_problem(&mut cluster, index, "stopped");
        }
    }
}

#[test]
fn replica_that_was_down_stops_too() {
    let (mut cluster, holder) = lose_commits(true);
    let leader = cluster.find_leader().unwrap().1;
    let absent = 3 - holder - leader;
    // The next entry lets its disk prove a commit of the new history.
    cluster.machines[holder].is_paused = true;
    write_values(&mut cluster, 1, "c");
    cluster.kill_node(absent);
    cluster.machines[holder].is_paused = false;
    cluster.run_for(5 * SECOND);
    cluster.start_node(absent);
    cluster.run_for(SECOND);
    assert_problem(&mut cluster, absent, "stopped");
}

#[test]
fn operator_selects_either_history() {
    for expected in ["a", "b"] {
        let (mut cluster, holder) = lose_commits(true);
        cluster.run_for(5 * SECOND);
        let mut disks = copy_disks(&cluster);
        for index in (0..3).filter(|&index| expected == "b" && index != holder) {
            disks[index] = Records::new();
        }
        let acceptance = create_acceptance(&cluster);
        restart_group(&mut cluster, &disks, [acceptance; 3]);
        wait_for_service(&mut cluster);
        assert_value(&mut cluster, 2, &expected.repeat(40));
    }
}

#[test]
fn commits_that_an_earlier_recovery_has_lost_stop_the_group() {
    for new_count in [1, 300, 700] {
        let (mut cluster, newer_disk) = fork_history(300, new_count);
        restart_on_disk(&mut cluster, 2, &newer_disk, Recovery::default());
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.find_leader(), None, "new_count {new_count}");
    }
}

#[test]
fn history_that_the_operator_has_discarded_stops_only_its_own_replica() {
    for create_recovery in [create_restore, create_acceptance] {
        let (mut cluster, backup, newer_disks) = create_backup();
        let recovery = create_recovery(&cluster);
        restart_group(&mut cluster, &backup, [recovery; 3]);
        wait_for_service(&mut cluster);
        restart_on_disk(&mut cluster, 2, &newer_disks[2], Recovery::default());
        cluster.run_for(3 * SECOND);
        assert_problem(&mut cluster, 2, DIVERGED);
        assert_stable_leader(&mut cluster, SECOND);
    }
}
