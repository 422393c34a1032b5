//! Restarts whose node proves that its disk is current.

use crate::{Cluster, SECOND, assert_value, faults::retry_write, write_value};
use pavane::RecoveryId;
use pavane_simulation::TICK;

pub fn set_continuity_id(cluster: &mut Cluster, index: usize, boot_count: u32) {
    cluster.machines[index].recovery.continuity_id = Some(RecoveryId::hash_parts(&boot_count));
}

pub fn start_proven_group(size: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::start(size, seed, &[]);
    for index in 0..size {
        set_continuity_id(&mut cluster, index, 0);
        cluster.restart_node(index);
    }
    cluster.run_until(2 * SECOND, |cluster| {
        cluster.find_leader().is_some() && cluster.are_all_voting()
    });
    cluster
}

/// Returns the group after the death of a minority, and the indices of the others from its leader on.
fn start_bare_majority(size: usize, seed: u64) -> (Cluster, Vec<usize>) {
    let mut cluster = start_proven_group(size, seed);
    let leader = cluster.find_leader().unwrap().1;
    let mut indices = Vec::from_iter((leader..leader + size).map(|index| index % size));
    for index in indices.split_off(size / 2 + 1) {
        cluster.kill_node(index);
    }
    write_value(&mut cluster, 1, "kept");
    (cluster, indices)
}

#[test]
fn bare_majority_commits_within_a_second_of_any_restarts_and_keeps_its_epoch() {
    for size in [3, 5] {
        for mask in 1..1 << (size / 2 + 1) {
            for downtime in [std::time::Duration::ZERO, 5 * SECOND] {
                let (mut cluster, indices) = start_bare_majority(size, mask);
                let epoch = cluster.get_replica(indices[0]).epoch;
                let ranks = (0..indices.len()).filter(|rank| mask >> rank & 1 == 1);
                ranks
                    .clone()
                    .for_each(|rank| cluster.kill_node(indices[rank]));
                cluster.run_for(downtime);
                ranks.for_each(|rank| cluster.start_node(indices[rank]));
                let start_time = cluster.now;
                retry_write(&mut cluster, 2, "new");
                let elapsed = cluster.now - start_time;
                assert!(elapsed < SECOND, "size {size}, mask {mask:b}: {elapsed:?}");
                assert_value(&mut cluster, 1, "kept");
                assert_eq!(cluster.get_replica(indices[0]).epoch, epoch);
            }
        }
    }
}

#[test]
fn replica_does_not_vote_after_a_reboot_however_often_it_restarts() {
    let (mut cluster, indices) = start_bare_majority(3, 0);
    set_continuity_id(&mut cluster, indices[1], 1);
    for _ in 0..2 {
        cluster.restart_node(indices[1]);
        cluster.run_for(5 * SECOND);
        assert!(!cluster.get_replica(indices[1]).is_voting());
        assert_eq!(cluster.find_leader(), None);
    }
}

#[test]
fn proven_disk_does_not_vote_after_its_member_has_voted_on_another_machine() {
    for (size, is_cold_start) in [(3, false), (3, true), (5, false), (5, true)] {
        let mut cluster = start_proven_group(size, 0);
        let leader = cluster.find_leader().unwrap().1;
        let member = (leader + 1) % size;
        cluster.run_for(SECOND);
        cluster.kill_node(member);
        let first_disk = cluster.machines[member].copy_disk();
        for index in (0..size).filter(|&index| is_cold_start || index == member) {
            set_continuity_id(&mut cluster, index, 1);
            cluster.restart_node(index);
        }
        cluster.run_until(5 * SECOND, |cluster| cluster.are_all_voting());

        // The second machine has announced no commit. A rejoin would need one more replica.
        (0..=size / 2).for_each(|offset| cluster.kill_node((member + offset) % size));
        cluster.machines[member].replace_disk(first_disk);
        set_continuity_id(&mut cluster, member, 0);
        for _ in 0..2 {
            cluster.start_node(member);
            cluster.run_for(3 * SECOND);
            let is_voting = cluster.get_replica(member).is_voting();
            assert!(!is_voting, "size {size}, is_cold_start {is_cold_start}");
            cluster.kill_node(member);
        }
    }
}

#[test]
fn group_with_proofs_survives_one_crash_soon_after_the_restart_of_all() {
    for (crashed, delay) in (0..3).flat_map(|index| {
        (0..1000)
            .step_by(50)
            .map(move |count| (index, count * TICK))
    }) {
        let mut cluster = start_proven_group(3, 0);
        write_value(&mut cluster, 1, "kept");
        for index in 0..3 {
            cluster.machines[index].sync_latency = 50 * TICK;
            cluster.machines[index].rank = Some(index as u32);
            cluster.kill_node(index);
        }
        // The first attempt to resume then times out, and a recovery has a longer timeout.
        for index in 0..3 {
            cluster.send_delays[index] = 60 * TICK;
            cluster.start_node(index);
        }
        cluster.run_for(delay);
        cluster.kill_node(crashed);
        cluster.run_for(5 * SECOND);
        assert!(
            cluster.find_leader().is_some(),
            "node {crashed} has crashed after {delay:?}"
        );
    }
}
