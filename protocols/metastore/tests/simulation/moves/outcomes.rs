//! The outcomes that a move copies to its target.

use super::run_move;
use crate::cluster::Cluster;
use crate::{create_put, find_key};
use std::ops::Range;
use std::time::Duration;
use two_phase_commit::Participant;

fn commit_puts(cluster: &mut Cluster, request_ids: Range<u64>, shard_index: usize) {
    let key = find_key("key", shard_index);
    for request_id in request_ids {
        let request = create_put(request_id, &[(&key, "1")]);
        cluster.call(&request).unwrap();
    }
}

fn count_outcomes(cluster: &mut Cluster, group_index: usize) -> usize {
    let group = cluster.get_node(group_index).get_role::<Participant>();
    group.unwrap().store.count_outcomes()
}

#[test]
fn a_recent_outcome_outlasts_moves_to_groups_that_have_dropped_higher_ids() {
    let mut cluster = Cluster::start(0, &[("min_outcome_count", 4)]);
    commit_puts(&mut cluster, 100..140, 1);
    commit_puts(&mut cluster, 200..240, 2);
    cluster.run_for(Duration::from_secs(55));
    // A group trims its outcomes at every 256th.
    commit_puts(&mut cluster, 300..520, 1);
    commit_puts(&mut cluster, 600..820, 2);
    let request = create_put(1, &[(&find_key("key", 0), "1")]);
    let outcome = cluster.call(&request).unwrap();
    for group in [1, 2] {
        run_move(&mut cluster, 0, group);
        assert_eq!(cluster.call(&request), Ok(outcome), "at group {group}");
    }
}

#[test]
fn a_target_keeps_the_outcomes_of_its_own_shard_and_of_the_moving_one() {
    let mut cluster = Cluster::start(0, &[("outcome_window", 32)]);
    commit_puts(&mut cluster, 0..32, 0);
    commit_puts(&mut cluster, 100..132, 1);
    run_move(&mut cluster, 0, 1);
    assert_eq!(count_outcomes(&mut cluster, 1), 64);
}

#[test]
fn outcomes_expire_although_their_shard_keeps_moving() {
    let mut cluster = Cluster::start(0, &[("min_outcome_count", 4)]);
    commit_puts(&mut cluster, 0..100, 0);
    for group in [1, 0].repeat(5) {
        cluster.run_for(Duration::from_secs(20));
        run_move(&mut cluster, 0, group);
    }
    let counts = [0, 1].map(|index| count_outcomes(&mut cluster, index));
    assert!(counts.iter().all(|&count| count <= 20), "{counts:?}");
}

#[test]
fn a_group_without_commits_keeps_imported_outcomes_within_its_limits() {
    let parameters = [("outcome_window", 32), ("min_outcome_count", 2)];
    let mut cluster = Cluster::start(0, &parameters);
    for shard_index in 0..3 {
        commit_puts(
            &mut cluster,
            100 * shard_index..100 * shard_index + 31,
            shard_index as usize,
        );
    }
    // Each of these shards leaves again, so the limits of group 3 are at most those of two shards.
    for shard in 0..3 {
        run_move(&mut cluster, shard, 3);
        let count = count_outcomes(&mut cluster, 3);
        assert!(
            count <= 64,
            "count is {count} after the move of shard {shard}"
        );
        run_move(&mut cluster, shard, shard);
    }
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(count_outcomes(&mut cluster, 3), 2);
}
