//! Starts from old, partial and restored disks.

use crate::cluster::Cluster;
use crate::{SECOND, assert_value, start_group, wait_for_new_leader, write_value};
use pavane::Recovery;
use pavane_core::{Input, ParameterValue};
use pavane_simulation::{Records, TICK};

pub const HOUR_MS: u64 = 3_600_000;
pub const DIVERGED: &str = "it has committed entries that its group's leader lacks";
pub const POSSIBLY_DIVERGED: &str = "it has entries that its group's leader lacks";
pub const RESTORED: &str = "restored from a backup, and waiting";

/// Each write of [`write_values`] begins a checkpoint pass of several entries, and a pull copies few.
pub const COMPACTION: [(&str, ParameterValue); 3] = [
    ("checkpoint_bytes", ParameterValue::Integer(2000)),
    ("checkpoint_chunk_bytes", ParameterValue::Integer(100)),
    ("chunk_bytes", ParameterValue::Integer(500)),
];

/// Writes `write_count` values to 40 keys, and waits until all replicas know of the commits.
pub fn write_values(cluster: &mut Cluster, write_count: u32, value: &str) {
    (0..write_count).for_each(|index| write_value(cluster, index % 40, &value.repeat(40)));
    cluster.run_for(300 * TICK);
}

pub fn copy_disks(cluster: &Cluster) -> [Records; 3] {
    [0, 1, 2].map(|index| cluster.machines[index].copy_disk())
}

/// Restarts node `index` on `disk`. Unless `recovery` has a start time, it is the present one.
pub fn restart_on_disk(cluster: &mut Cluster, index: usize, disk: &Records, recovery: Recovery) {
    let now_ms = HOUR_MS + cluster.now.as_millis() as u64;
    cluster.kill_node(index);
    let machine = &mut cluster.machines[index];
    machine.inbox.clear();
    machine.replace_disk(disk.clone());
    machine.recovery = Recovery {
        start_time_ms: recovery.start_time_ms.max(now_ms),
        witness_count: machine.recovery.witness_count,
        is_witness: machine.recovery.is_witness,
        ..recovery
    };
    cluster.start_node(index);
}

pub fn restart_group(cluster: &mut Cluster, disks: &[Records; 3], recoveries: [Recovery; 3]) {
    (0..3).for_each(|index| cluster.kill_node(index));
    cluster.run_for(10 * TICK);
    (0..3).for_each(|index| restart_on_disk(cluster, index, &disks[index], recoveries[index]));
}

pub fn create_restore(cluster: &Cluster) -> Recovery {
    Recovery {
        operator_time_ms: HOUR_MS + cluster.now.as_millis() as u64,
        ..Recovery::default()
    }
}

pub fn create_acceptance(cluster: &Cluster) -> Recovery {
    Recovery {
        accepts_loss: true,
        ..create_restore(cluster)
    }
}

#[track_caller]
pub fn wait_for_service(cluster: &mut Cluster) {
    cluster.run_until(20 * SECOND, |cluster| {
        cluster.find_leader().is_some() && cluster.are_all_voting()
    });
}

#[track_caller]
pub fn assert_problem(cluster: &mut Cluster, index: usize, expected: &str) {
    let problem = cluster
        .get_node(index)
        .get_status()
        .get_problem()
        .unwrap_or_default();
    assert!(problem.starts_with(expected), "node {index}: {problem:?}");
}

/// Kills the other nodes in turn until node `index` leads.
pub fn move_leadership(cluster: &mut Cluster, index: usize) {
    for _ in 0..50 {
        let (term, leader) = cluster.find_leader().unwrap();
        if leader == index {
            return;
        }
        cluster.kill_node(leader);
        wait_for_new_leader(cluster, term, 5 * SECOND);
        cluster.machines[leader].recovery = Recovery::default();
        cluster.start_node(leader);
        wait_for_service(cluster);
    }
    panic!("node {index} wins none of 50 elections");
}

/// Returns a group, a complete disk with the value `a`, and the disks of a replica during its later catch-up.
fn record_catch_up() -> (Cluster, Records, Vec<Records>) {
    let (mut cluster, _, follower) = start_group(3, 0, &COMPACTION);
    write_values(&mut cluster, 80, "a");
    let old_disk = cluster.machines[follower].copy_disk();
    write_values(&mut cluster, 200, "b");
    restart_on_disk(&mut cluster, follower, &Records::new(), Recovery::default());
    let mut disks = Vec::new();
    cluster.run_until(10 * SECOND, |cluster| {
        let disk = cluster.machines[follower].copy_disk();
        if disks.last() != Some(&disk) {
            disks.push(disk);
        }
        cluster.are_all_voting()
    });
    (cluster, old_disk, disks)
}

#[test]
fn accepted_loss_continues_from_the_longest_log_with_a_whole_checkpoint() {
    let (mut cluster, old_disk, disks) = record_catch_up();
    let mut values = Vec::new();
    for disk in disks {
        let acceptance = create_acceptance(&cluster);
        let disks = [Records::new(), old_disk.clone(), disk];
        restart_group(&mut cluster, &disks, [acceptance; 3]);
        wait_for_service(&mut cluster);
        values.push(cluster.call_leader(&crate::read::Request { key: 0 }));
    }
    values.dedup();
    assert_eq!(values, ["a", "b"].map(|value| Some(value.repeat(40))));
}

/// Returns a group that has continued from older disks, and a disk of the history that it discarded.
pub fn fork_history(discarded_count: u32, new_count: u32) -> (Cluster, Records) {
    let (mut cluster, ..) = start_group(3, 0, &COMPACTION);
    write_values(&mut cluster, 40, "a");
    let old_disks = copy_disks(&cluster);
    write_values(&mut cluster, discarded_count, "b");
    let newer_disk = cluster.machines[2].copy_disk();
    restart_group(&mut cluster, &old_disks, [Recovery::default(); 3]);
    wait_for_service(&mut cluster);
    write_values(&mut cluster, new_count, "c");
    (cluster, newer_disk)
}

/// The leader's log ends before the replica's base, overlaps its log, or begins after its end.
const NEW_WRITE_COUNTS: [u32; 5] = [1, 250, 300, 350, 700];

#[test]
fn replica_of_a_discarded_history_keeps_its_compacted_log() {
    for new_count in NEW_WRITE_COUNTS {
        let (mut cluster, newer_disk) = fork_history(300, new_count);
        restart_on_disk(&mut cluster, 2, &newer_disk, Recovery::default());
        let expected = cluster.get_replica(2).get_last();
        cluster.run_for(3 * SECOND);
        assert_problem(&mut cluster, 2, DIVERGED);
        assert_eq!(cluster.get_replica(2).get_last(), expected);
    }
}

#[test]
fn replica_of_a_discarded_history_can_lead_after_it_accepts_the_loss() {
    for new_count in NEW_WRITE_COUNTS {
        let (mut cluster, newer_disk) = fork_history(300, new_count);
        let acceptance = create_acceptance(&cluster);
        restart_on_disk(&mut cluster, 2, &newer_disk, acceptance);
        cluster.run_for(SECOND);
        wait_for_service(&mut cluster);
        move_leadership(&mut cluster, 2);
        assert_value(&mut cluster, 0, &"c".repeat(40));
        let expected = if new_count == 1 { "a" } else { "c" };
        assert_value(&mut cluster, 39, &expected.repeat(40));
    }
}

#[test]
fn history_is_compared_across_a_copied_log_and_a_later_recovery() {
    let (mut cluster, newer_disk) = fork_history(300, 700);
    for index in 0..3 {
        restart_on_disk(&mut cluster, index, &Records::new(), Recovery::default());
        cluster.run_for(SECOND);
        wait_for_service(&mut cluster);
    }
    cluster.run_for(SECOND);
    let disks = copy_disks(&cluster);
    restart_group(&mut cluster, &disks, [Recovery::default(); 3]);
    wait_for_service(&mut cluster);
    restart_on_disk(&mut cluster, 2, &newer_disk, Recovery::default());
    cluster.run_for(3 * SECOND);
    assert_problem(&mut cluster, 2, DIVERGED);
}

#[test]
fn old_disk_of_the_same_history_rejoins_after_recoveries_and_compaction() {
    let (mut cluster, ..) = start_group(3, 0, &COMPACTION);
    let mut old_disks = Vec::new();
    for _ in 0..3 {
        write_values(&mut cluster, 150, "a");
        old_disks.push(cluster.machines[2].copy_disk());
        let disks = copy_disks(&cluster);
        restart_group(&mut cluster, &disks, [Recovery::default(); 3]);
        wait_for_service(&mut cluster);
    }
    write_values(&mut cluster, 150, "b");
    for disk in old_disks {
        restart_on_disk(&mut cluster, 2, &disk, Recovery::default());
        wait_for_service(&mut cluster);
    }
}

#[test]
fn replica_keeps_one_entry_that_the_recovery_lacked() {
    let (mut cluster, newer_disk) = fork_history(1, 1);
    restart_on_disk(&mut cluster, 2, &newer_disk, Recovery::default());
    cluster.run_for(3 * SECOND);
    assert_problem(&mut cluster, 2, POSSIBLY_DIVERGED);
}

/// The replica cannot distinguish this from the previous test, in which its entry was committed. The gauge makes
/// its node set the log aside, which the store's tests of damaged logs cover.
#[test]
fn disk_with_an_uncommitted_entry_asks_for_a_new_log_after_a_recovery_without_it() {
    let (mut cluster, leader, _) = start_group(3, 0, &[]);
    write_values(&mut cluster, 1, "a");
    let followers = (0..3).filter(|&index| index != leader);
    followers.for_each(|index| cluster.kill_node(index));
    let value = "b".to_owned();
    cluster.send_request(leader, &crate::write::Request { key: 0, value });
    cluster.run_for(50 * TICK);
    let mut disks = copy_disks(&cluster);
    let absent_disk = std::mem::take(&mut disks[leader]);
    restart_group(&mut cluster, &disks, [Recovery::default(); 3]);
    wait_for_service(&mut cluster);
    restart_on_disk(&mut cluster, leader, &absent_disk, Recovery::default());
    cluster.run_for(3 * SECOND);
    assert_problem(&mut cluster, leader, POSSIBLY_DIVERGED);
    assert!(
        (cluster.get_node(leader).get_status().list_gauges())
            .contains_key("log_unproven_divergence")
    );
}

/// A probe may confirm the entries before the next append arrives.
#[test]
fn all_entries_count_as_acknowledged_once_a_replica_votes() {
    let (mut cluster, _, follower) = start_group(3, 0, &[]);
    write_values(&mut cluster, 1, "a");
    let disk = cluster.machines[follower].copy_disk();
    restart_on_disk(&mut cluster, follower, &disk, Recovery::default());
    cluster.run_until(3 * SECOND, |cluster| {
        cluster.get_replica(follower).acknowledged_end.is_some()
    });
    cluster.run_until(3 * SECOND, |cluster| {
        cluster.get_replica(follower).is_voting()
    });
    assert_eq!(*cluster.get_replica(follower).acknowledged_end, None);
}

#[test]
fn restored_replica_refuses_a_leader_that_was_not_restored() {
    let (mut cluster, _, follower) = start_group(3, 0, &[]);
    let backup = cluster.machines[follower].copy_disk();
    write_value(&mut cluster, 0, "new");
    let restore = create_restore(&cluster);
    restart_on_disk(&mut cluster, follower, &backup, restore);
    cluster.run_for(3 * SECOND);
    assert_problem(&mut cluster, follower, RESTORED);
}

#[test]
fn acceptance_beside_a_leader_blocks_no_later_recovery() {
    let (mut cluster, _, follower) = start_group(3, 0, &[]);
    write_values(&mut cluster, 1, "a");
    let (disk, acceptance) = (
        cluster.machines[follower].copy_disk(),
        create_acceptance(&cluster),
    );
    restart_on_disk(&mut cluster, follower, &disk, acceptance);
    wait_for_service(&mut cluster);
    cluster.run_for(SECOND);
    let mut recoveries = [Recovery::default(); 3];
    recoveries[follower].operator_time_ms = acceptance.operator_time_ms;
    let disks = copy_disks(&cluster);
    restart_group(&mut cluster, &disks, recoveries);
    wait_for_service(&mut cluster);
}

/// Returns a group whose terms are 8 hours ahead of the clock, a backup of it, and its later disks.
pub fn create_backup() -> (Cluster, [Records; 3], [Records; 3]) {
    let (mut cluster, ..) = start_group(3, 0, &[]);
    write_values(&mut cluster, 2, "a");
    let mut recoveries = [Recovery::default(); 3];
    recoveries[1].start_time_ms = 9 * HOUR_MS;
    let disks = copy_disks(&cluster);
    restart_group(&mut cluster, &disks, recoveries);
    wait_for_service(&mut cluster);
    cluster.run_for(SECOND);
    let backup = copy_disks(&cluster);
    write_values(&mut cluster, 2, "b");
    let disks = copy_disks(&cluster);
    (cluster, backup, disks)
}

#[test]
fn partial_restore_is_refused_whatever_the_terms() {
    for restored_count in 1..3 {
        let (mut cluster, backup, mut disks) = create_backup();
        let (restore, mut recoveries) = (create_restore(&cluster), [Recovery::default(); 3]);
        disks[..restored_count].clone_from_slice(&backup[..restored_count]);
        recoveries[..restored_count].fill(restore);
        restart_group(&mut cluster, &disks, recoveries);
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.find_leader(), None);
        assert_problem(&mut cluster, 0, RESTORED);

        restart_group(&mut cluster, &backup, [restore; 3]);
        wait_for_service(&mut cluster);
        assert_value(&mut cluster, 0, &"a".repeat(40));
    }
}

#[test]
fn newer_backup_on_a_minority_is_refused() {
    let (mut cluster, mut disks, newer_disks) = create_backup();
    disks[2] = newer_disks[2].clone();
    let restore = create_restore(&cluster);
    restart_group(&mut cluster, &disks, [restore; 3]);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.find_leader(), None);
    assert_problem(&mut cluster, 2, RESTORED);
}

#[test]
fn restore_survives_a_crash_of_the_group_at_any_time() {
    for tick_count in 0..200 {
        let (mut cluster, backup, _) = create_backup();
        let restore = create_restore(&cluster);
        restart_group(&mut cluster, &backup, [restore; 3]);
        cluster.machines[tick_count as usize % 3].sync_latency = 7 * TICK;
        cluster.run_for(tick_count * TICK);
        let disks = copy_disks(&cluster);
        restart_group(&mut cluster, &disks, [restore; 3]);
        wait_for_service(&mut cluster);
        assert_value(&mut cluster, 0, &"a".repeat(40));
    }
}

#[test]
fn restart_of_the_leader_begins_no_epoch() {
    for seed in 0..20 {
        let (mut cluster, leader, _) = start_group(5, seed, &[]);
        write_values(&mut cluster, 1, "a");
        let disk = cluster.machines[leader].copy_disk();
        restart_on_disk(&mut cluster, leader, &disk, Recovery::default());
        (0..5).for_each(|index| {
            cluster
                .get_node(index)
                .handle_input(Input::Disconnection(leader))
        });
        wait_for_service(&mut cluster);
        let (term, _) = cluster.find_leader().unwrap();
        assert!(term < HOUR_MS, "seed {seed} recovers in term {term}");
    }
}

#[test]
fn group_without_pre_votes_recovers_after_a_majority_restarted() {
    let parameters = [("use_pre_vote", ParameterValue::Boolean(false))];
    let (mut cluster, ..) = start_group(3, 0, &parameters);
    write_value(&mut cluster, 0, "a");
    (0..2).for_each(|index| cluster.kill_node(index));
    cluster.run_for(5 * SECOND);
    (0..2).for_each(|index| cluster.start_node(index));
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 0, "a");
}

#[test]
fn clock_of_one_emptied_replica_raises_no_time_of_the_epoch() {
    let (mut cluster, ..) = start_group(3, 0, &[]);
    write_values(&mut cluster, 1, "a");
    let (mut disks, mut recoveries) = (copy_disks(&cluster), [Recovery::default(); 3]);
    disks[2] = Records::new();
    (recoveries[2].start_time_ms, recoveries[2].restore_time_ms) = (9 * HOUR_MS, 9 * HOUR_MS);
    restart_group(&mut cluster, &disks, recoveries);
    let expected = cluster.machines[0].recovery.start_time_ms;
    wait_for_service(&mut cluster);
    let recovery = Recovery::from(cluster.get_replica(0).epoch);
    assert_eq!(
        [recovery.start_time_ms, recovery.restore_time_ms],
        [expected; 2]
    );
}

#[test]
fn older_backup_on_a_minority_is_refused() {
    let (mut cluster, backup, mut disks) = create_backup();
    disks[2] = backup[2].clone();
    let restore = create_restore(&cluster);
    restart_group(&mut cluster, &disks, [restore; 3]);
    cluster.run_for(3 * SECOND);
    let leader = cluster.find_leader();
    assert_eq!(leader, None, "the group serves mixed backups");
}
