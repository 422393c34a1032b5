//! Versions and assignment generations after a restore, or a rollback that no node can detect.

use crate::cluster::{Cluster, SEQUENCER};
use crate::{create_put, find_key};
use metastore::{CommitResponse, get_assignment_generation};
use pavane_simulation::Records;
use std::time::Duration;

const NOW_MS: u64 = 1_800_000_000_000;
const YEAR_MS: u64 = 365 * 86_400_000;

fn copy_disks(cluster: &mut Cluster) -> Vec<Records> {
    cluster.run_for(Duration::from_millis(200));
    let machines = cluster.machines.iter();
    machines.map(|machine| machine.copy_disk()).collect()
}

fn restart_on_disks(
    cluster: &mut Cluster,
    disks: &[Records],
    start_time_ms: u64,
    restore_time_ms: u64,
) {
    (0..disks.len()).for_each(|index| cluster.kill_node(index));
    cluster.messages.clear();
    let recovery = &mut cluster.machines[SEQUENCER].recovery;
    (recovery.start_time_ms, recovery.restore_time_ms) = (start_time_ms, restore_time_ms);
    for (index, disk) in disks.iter().enumerate() {
        cluster.machines[index].inbox.clear();
        cluster.machines[index].replace_disk(disk.clone());
        cluster.start_node(index);
    }
    cluster.run_for(Duration::from_secs(1));
}

/// Restarts every node on `disks`, and returns the versions of a commit on one shard and of one on two.
fn commit_after_restart(
    cluster: &mut Cluster,
    disks: &[Records],
    start_time_ms: u64,
    restore_time_ms: u64,
) -> [u64; 2] {
    restart_on_disks(cluster, disks, start_time_ms, restore_time_ms);
    let keys = [0, 1].map(|shard_index| find_key("key", shard_index));
    let pairs = keys.each_ref().map(|key| (key.as_str(), "value"));
    [1, 2].map(|key_count| {
        let request = create_put(cluster.allocate_number(), &pairs[..key_count]);
        match cluster.call(&request) {
            Ok(CommitResponse::Committed { version, .. }) => version,
            response => panic!("{response:?}"),
        }
    })
}

#[test]
fn versions_rise_after_each_rollback_of_all_disks() {
    let mut cluster = Cluster::start(0, &[]);
    let disks = copy_disks(&mut cluster);
    let versions = [1, 2, 3]
        .map(|second| commit_after_restart(&mut cluster, &disks, NOW_MS + 1000 * second, 0));
    assert!(
        versions
            .as_flattened()
            .is_sorted_by(|left, right| left < right),
        "{versions:?}"
    );
}

#[test]
fn versions_rise_at_a_restore_after_a_start_with_a_clock_that_was_ahead() {
    for offset_ms in [YEAR_MS, 80 * YEAR_MS, 1000 * YEAR_MS] {
        let mut cluster = Cluster::start(0, &[]);
        let disks = copy_disks(&mut cluster);
        let earlier = commit_after_restart(&mut cluster, &disks, NOW_MS + offset_ms, 0);
        let later = commit_after_restart(&mut cluster, &disks, NOW_MS, NOW_MS);
        assert!(
            earlier[1] < later[0] && later[1] < 1 << 53,
            "{earlier:?}, {later:?}"
        );
    }
}

#[test]
fn versions_rise_after_each_rollback_of_a_restored_cluster() {
    let mut cluster = Cluster::start(0, &[]);
    let disks = copy_disks(&mut cluster);
    let [earlier, later] = [1, 2]
        .map(|second| commit_after_restart(&mut cluster, &disks, NOW_MS + 1000 * second, NOW_MS));
    assert!(earlier[1] < later[0], "versions repeat");
}

#[test]
fn versions_rise_after_a_second_bootstrap() {
    let mut cluster = Cluster::start(0, &[]);
    let disks = vec![Records::new(); cluster.machines.len()];
    let [earlier, later] =
        [1, 2].map(|second| commit_after_restart(&mut cluster, &disks, NOW_MS + 1000 * second, 0));
    assert!(earlier[1] < later[0], "versions repeat");
}

/// After a restore, a node reports the latest time of its earlier starts.
#[test]
fn versions_rise_at_a_second_restore_after_a_start_with_a_clock_that_was_ahead() {
    let mut cluster = Cluster::start(0, &[]);
    let disks = copy_disks(&mut cluster);
    let [earlier, later] = [1, 2].map(|second| {
        commit_after_restart(
            &mut cluster,
            &disks,
            NOW_MS + YEAR_MS,
            NOW_MS + 1000 * second,
        )
    });
    assert!(earlier[1] < later[0], "versions repeat");
}

/// Each request without the sequencer skips generations, which the next floor must exceed.
#[test]
fn assignment_generations_rise_after_each_restore_and_rollback() {
    for isolated_nodes in [vec![], vec![0], vec![SEQUENCER]] {
        let mut cluster = Cluster::start(0, &[]);
        let disks = copy_disks(&mut cluster);
        let mut generations = Vec::new();
        for minutes in [[1, 1], [2, 2], [3, 2]] {
            let [start_time_ms, restore_time_ms] = minutes.map(|minute| NOW_MS + 60_000 * minute);
            cluster.isolated_nodes.clear();
            restart_on_disks(&mut cluster, &disks, start_time_ms, restore_time_ms);
            cluster.isolated_nodes.clone_from(&isolated_nodes);
            for _ in 0..3 {
                generations.push(
                    cluster
                        .call(&get_assignment_generation::Request {})
                        .unwrap(),
                );
            }
        }
        assert!(
            generations.is_sorted_by(|left, right| left < right) && generations[8] < 1 << 53,
            "isolated_nodes is {isolated_nodes:?}, generations are {generations:?}"
        );
    }
}

#[test]
fn versions_exceed_those_of_four_million_discarded_commits_per_second() {
    const COMMITS_PER_MILLISECOND: u64 = 4000;

    for elapsed_ms in [1000, 25 * YEAR_MS] {
        let later_ms = NOW_MS + elapsed_ms;
        for restore_times_ms in [[0, 0], [NOW_MS, NOW_MS], [0, later_ms], [NOW_MS, later_ms]] {
            let mut cluster = Cluster::start(0, &[]);
            let disks = copy_disks(&mut cluster);
            let earlier = commit_after_restart(&mut cluster, &disks, NOW_MS, restore_times_ms[0]);
            let later = commit_after_restart(&mut cluster, &disks, later_ms, restore_times_ms[1]);
            let floor_of_0_5_0 = 256 * NOW_MS + (2048 - 256) * restore_times_ms[0];
            let discarded_version = earlier[1] + COMMITS_PER_MILLISECOND * elapsed_ms;
            assert!(
                floor_of_0_5_0 < earlier[0] && discarded_version < later[0] && later[1] < 1 << 53,
                "restore_times_ms is {restore_times_ms:?}: {earlier:?}, {later:?}"
            );
        }
    }
}
