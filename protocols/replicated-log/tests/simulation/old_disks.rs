//! Old disks that only the other replicas can recognize.

use crate::recovery::{
    POSSIBLY_DIVERGED, assert_problem, copy_disks, create_acceptance, create_backup,
    create_restore, fork_history, restart_group, restart_on_disk, wait_for_service, write_values,
};
use crate::{SECOND, assert_value, start_group, write_value};
use pavane::Recovery;
use pavane_simulation::Records;

/// The leader retains the entry that replaces the lost one, or has dropped it.
const NEW_WRITE_COUNTS: [u32; 2] = [0, 700];

#[test]
fn replica_keeps_one_entry_that_an_earlier_recovery_lacked() {
    for new_count in NEW_WRITE_COUNTS {
        let (mut cluster, newer_disk) = fork_history(1, new_count);
        let disks = copy_disks(&cluster);
        restart_group(&mut cluster, &disks, [Recovery::default(); 3]);
        wait_for_service(&mut cluster);
        // No disk remains that has voted in the first recovery.
        for index in 0..3 {
            restart_on_disk(&mut cluster, index, &Records::new(), Recovery::default());
            cluster.run_for(SECOND);
            wait_for_service(&mut cluster);
        }
        restart_on_disk(&mut cluster, 2, &newer_disk, Recovery::default());
        let expected = cluster.get_replica(2).get_last();
        cluster.run_for(3 * SECOND);
        assert_problem(&mut cluster, 2, POSSIBLY_DIVERGED);
        assert_eq!(cluster.get_replica(2).get_last(), expected);
    }
}

#[test]
fn replica_keeps_one_entry_although_it_votes_in_the_next_recovery() {
    for new_count in NEW_WRITE_COUNTS {
        let (mut cluster, newer_disk) = fork_history(1, new_count);
        let mut disks = copy_disks(&cluster);
        disks[2] = newer_disk;
        restart_group(&mut cluster, &disks, [Recovery::default(); 3]);
        let expected = cluster.get_replica(2).get_last();
        cluster.run_for(3 * SECOND);
        assert_problem(&mut cluster, 2, POSSIBLY_DIVERGED);
        assert_eq!(cluster.get_replica(2).get_last(), expected);
    }
}

#[test]
fn backups_that_differ_by_one_entry_are_refused() {
    for older_count in 1..3 {
        let (mut cluster, ..) = start_group(3, 0, &[]);
        write_values(&mut cluster, 1, "a");
        let older_disks = copy_disks(&cluster);
        write_values(&mut cluster, 1, "b");
        let mut disks = copy_disks(&cluster);
        disks[..older_count].clone_from_slice(&older_disks[..older_count]);
        let restore = create_restore(&cluster);
        restart_group(&mut cluster, &disks, [restore; 3]);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.find_leader(), None);
    }
}

#[test]
fn older_backup_of_a_busy_group_is_refused() {
    let (mut cluster, ..) = start_group(3, 0, &[]);
    let [older_disks, mut disks] = [(); 2].map(|()| {
        crate::assert_stable_leader(&mut cluster, 2 * SECOND);
        copy_disks(&cluster)
    });
    disks[2] = older_disks[2].clone();
    let restore = create_restore(&cluster);
    restart_group(&mut cluster, &disks, [restore; 3]);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn backup_of_a_lagging_follower_is_served() {
    let (mut cluster, _, follower) = start_group(3, 0, &[]);
    write_values(&mut cluster, 2, "a");
    cluster.machines[follower].is_paused = true;
    write_values(&mut cluster, 10, "b");
    cluster.run_for(3 * SECOND);
    let (disks, restore) = (copy_disks(&cluster), create_restore(&cluster));
    cluster.machines[follower].is_paused = false;
    restart_group(&mut cluster, &disks, [restore; 3]);
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 9, &"b".repeat(40));
}

#[test]
fn acceptance_on_the_machine_with_the_older_backup_ends_the_refusal() {
    let (mut cluster, backup, mut disks) = create_backup();
    disks[2] = backup[2].clone();
    let mut recoveries = [create_restore(&cluster); 3];
    restart_group(&mut cluster, &disks, recoveries);
    cluster.run_for(SECOND);
    assert_eq!(cluster.find_leader(), None);
    recoveries[2] = create_acceptance(&cluster);
    let disks = copy_disks(&cluster);
    restart_group(&mut cluster, &disks, recoveries);
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 0, &"b".repeat(40));
}

#[test]
fn lagging_replica_refuses_a_majority_that_was_rolled_back_behind_it() {
    let (mut cluster, _, follower) = start_group(3, 0, &[]);
    write_values(&mut cluster, 2, "a");
    let mut disks = copy_disks(&cluster);
    write_values(&mut cluster, 2, "b");
    cluster.kill_node(follower);
    write_value(&mut cluster, 0, "c");
    let current_disks = copy_disks(&cluster);
    disks[follower] = current_disks[follower].clone();
    restart_group(&mut cluster, &disks, [Recovery::default(); 3]);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.find_leader(), None, "the group has lost a commit");
    assert_problem(&mut cluster, (follower + 1) % 3, "its stored data is lost");

    restart_group(&mut cluster, &current_disks, [Recovery::default(); 3]);
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 0, "c");
}
