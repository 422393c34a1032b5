//! Backups that hold an entry which only a minority has stored.

use crate::cluster::Cluster;
use crate::recovery::{create_restore, restart_on_disk, wait_for_service};
use crate::{SECOND, assert_value, start_group, wait_for_new_leader, write, write_value};
use pavane::Recovery;
use pavane_simulation::{Records, TICK};

fn copy_all_disks(cluster: &Cluster) -> Vec<Records> {
    Vec::from_iter(cluster.machines.iter().map(|machine| machine.copy_disk()))
}

/// Returns a group, a backup in which `holder_count` replicas have a write, and the index of another
/// replica. After the backup, the others have replaced that write.
fn create_forked_backup(size: usize, holder_count: usize) -> (Cluster, Vec<Records>, usize) {
    create_forked_window(size, holder_count, 1)
}

/// Like [`create_forked_backup`], with `entry_count` uncommitted entries.
fn create_forked_window(
    size: usize,
    holder_count: usize,
    entry_count: u64,
) -> (Cluster, Vec<Records>, usize) {
    let (mut cluster, leader, _) = start_group(size, 0, &[]);
    write_value(&mut cluster, 0, "acknowledged");
    let indices = Vec::from_iter((0..size).map(|offset| (leader + offset) % size));
    let (holders, others) = indices.split_at(holder_count);
    (cluster.cut_links).extend(others.iter().map(|&other| (leader, other)));
    let expected_index = cluster.get_replica(leader).get_last().index + entry_count;
    for _ in 0..entry_count {
        let value = "replaced".into();
        cluster.send_request(leader, &write::Request { key: 0, value });
        cluster.run_tick();
    }
    cluster.run_for(20 * TICK);
    assert_eq!(cluster.get_replica(leader).get_last().index, expected_index);
    let backup = copy_all_disks(&cluster);

    let (term, _) = cluster.find_leader().unwrap();
    holders.iter().for_each(|&index| cluster.kill_node(index));
    cluster.cut_links.clear();
    wait_for_new_leader(&mut cluster, term, 5 * SECOND);
    assert_value(&mut cluster, 0, "acknowledged");
    write_value(&mut cluster, 0, "later");
    (cluster, backup, others[0])
}

/// Restarts all replicas on `disks`. An empty one is lost, and the others get `recovery`.
fn restart_all_replicas(cluster: &mut Cluster, disks: &[Records], recovery: Recovery) {
    (0..disks.len()).for_each(|index| cluster.kill_node(index));
    cluster.run_for(10 * TICK);
    let loss = Recovery {
        has_lost_disk: true,
        ..Recovery::default()
    };
    for (index, disk) in disks.iter().enumerate() {
        restart_on_disk(
            cluster,
            index,
            disk,
            if disk.is_empty() { loss } else { recovery },
        );
    }
}

#[test]
fn restore_drops_an_entry_that_a_majority_lacks() {
    for (size, holder_count) in [(3, 1), (4, 1), (5, 1), (5, 2)] {
        let (mut cluster, backup, _) = create_forked_backup(size, holder_count);
        let restore = create_restore(&cluster);
        restart_all_replicas(&mut cluster, &backup, restore);
        wait_for_service(&mut cluster);
        assert_value(&mut cluster, 0, "acknowledged");
    }
}

#[test]
fn restore_drops_a_whole_window_that_a_majority_lacks() {
    for (size, holder_count) in [(3, 1), (5, 2)] {
        let (mut cluster, backup, _) = create_forked_window(size, holder_count, 16);
        let restore = create_restore(&cluster);
        restart_all_replicas(&mut cluster, &backup, restore);
        wait_for_service(&mut cluster);
        assert_value(&mut cluster, 0, "acknowledged");
    }
}

#[test]
fn restore_drops_the_entry_although_the_group_crashes_at_any_time() {
    for tick_count in (0..400).step_by(3) {
        let (mut cluster, backup, _) = create_forked_backup(3, 1);
        let restore = create_restore(&cluster);
        restart_all_replicas(&mut cluster, &backup, restore);
        cluster.run_for(tick_count * TICK);
        let disks = copy_all_disks(&cluster);
        restart_all_replicas(&mut cluster, &disks, restore);
        wait_for_service(&mut cluster);
        assert_value(&mut cluster, 0, "acknowledged");
    }
}

/// One follower has missed the write. The backup of the other has it, is missing, or is from after a loss of its disk.
#[test]
fn restore_keeps_a_last_entry_that_may_be_acknowledged() {
    let (mut cluster, leader, follower) = start_group(3, 0, &[]);
    let old_disk = cluster.machines[follower].copy_disk();
    cluster.kill_node((leader + 2) % 3);
    write_value(&mut cluster, 0, "acknowledged");
    let mut backup = copy_all_disks(&cluster);
    cluster.kill_node(leader);
    let loss = Recovery {
        has_lost_disk: true,
        ..Recovery::default()
    };
    restart_on_disk(&mut cluster, follower, &old_disk, loss);
    cluster.run_for(10 * TICK);
    let outdated_disk = cluster.machines[follower].copy_disk();
    for disk in [backup[follower].clone(), Records::new(), outdated_disk] {
        backup[follower] = disk;
        let restore = create_restore(&cluster);
        restart_all_replicas(&mut cluster, &backup, restore);
        wait_for_service(&mut cluster);
        assert_value(&mut cluster, 0, "acknowledged");
    }
}

/// The disks equal those of the previous test, whose entry must be kept. The role gives it new versions.
#[test]
fn restore_of_copied_logs_is_not_reported_as_a_committed_backup() {
    for (size, holder_count) in [(3, 1), (5, 2)] {
        for is_missing in [false, true] {
            let (mut cluster, mut backup, other) = create_forked_backup(size, holder_count);
            if is_missing {
                backup[other] = Records::new();
            }
            let restore = create_restore(&cluster);
            restart_all_replicas(&mut cluster, &backup, restore);
            wait_for_service(&mut cluster);
            let epoch = cluster.get_replica(0).epoch;
            assert!(epoch.operator_time_ms > 0 && !epoch.is_committed_backup);
        }
    }
}

/// No replica has announced the later writes yet, so only the newer log proves their commits.
#[test]
fn newer_backup_on_a_minority_is_refused_instead_of_shortened() {
    let (mut cluster, leader, _) = start_group(3, 0, &[]);
    write_value(&mut cluster, 0, "older");
    let mut backup = copy_all_disks(&cluster);
    (0..2).for_each(|_| write_value(&mut cluster, 0, "newer"));
    backup[leader] = cluster.machines[leader].copy_disk();
    let restore = create_restore(&cluster);
    restart_all_replicas(&mut cluster, &backup, restore);
    let expected = cluster.get_replica(leader).get_last();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_replica(leader).get_last(), expected);
    assert_eq!(cluster.find_leader(), None);
}
