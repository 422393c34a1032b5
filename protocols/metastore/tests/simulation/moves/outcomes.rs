//! The outcomes that a move copies to its target.

use super::run_move;
use crate::cluster::{Cluster, SHARD_COUNT};
use crate::{create_put, find_key};
use metastore::compute_shard_index;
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

/// Fills `outcome_window` at each of the 16 shards, and repeats every commit after the `moves` of a shard to a group.
fn verify_retries_after(moves: &[(u32, u32)]) {
    let mut cluster = Cluster::start(0, &[("outcome_window", 8), ("shards_per_group", 4)]);
    let shard_count = 4 * SHARD_COUNT;
    let create_request = |request_id: u64| {
        let shard_index = request_id as usize % shard_count;
        let mut keys = (0..).map(|number| format!("key{number}"));
        let key = keys.find(|key| compute_shard_index(key.as_bytes(), shard_count) == shard_index);
        create_put(request_id, &[(&key.unwrap(), "1")])
    };
    let requests = Vec::from_iter((0..8 * shard_count as u64).map(create_request));
    let outcomes = Vec::from_iter(
        requests
            .iter()
            .map(|request| cluster.call(request).unwrap()),
    );
    for &(shard, group) in moves {
        run_move(&mut cluster, shard, group);
    }
    for (request, outcome) in requests.iter().zip(outcomes) {
        let request_id = request.request_id;
        assert_eq!(cluster.call(request), Ok(outcome), "request {request_id}");
    }
}

#[test]
fn a_target_keeps_its_outcomes_although_its_source_has_several_shards() {
    verify_retries_after(&[(0, 1)]);
}

#[test]
fn outcomes_outlast_moves_from_several_sources_and_a_further_move() {
    verify_retries_after(&[(0, 1), (8, 1), (0, 3), (12, 1)]);
}

#[test]
fn a_target_keeps_its_outcomes_although_a_shard_has_just_passed_through_it() {
    verify_retries_after(&[(0, 1), (0, 0), (8, 1)]);
}

#[test]
fn a_target_keeps_its_outcomes_although_several_shards_have_passed_through_it() {
    verify_retries_after(&[(0, 1), (0, 0), (8, 1), (8, 2), (12, 1), (12, 0), (1, 1)]);
}

/// The outcomes of shard 0 first reach group 4 with shard 1, and so stay at the start of its queue.
#[test]
fn an_idle_target_keeps_the_outcomes_that_an_earlier_shard_has_brought() {
    verify_outcomes_at_idle_target(1);
}

/// Each import raises the count of held shards, until the count of foreign ones is limited to 0.
#[test]
fn an_idle_target_keeps_those_outcomes_after_repeated_imports() {
    verify_outcomes_at_idle_target(4);
}

fn verify_outcomes_at_idle_target(import_count: usize) {
    let mut cluster = Cluster::start_with_shards(0, &[("outcome_window", 8)], 5);
    let commit_requests = |cluster: &mut Cluster, shard_index: usize| {
        let mut keys = (0..).map(|number| format!("key{number}"));
        let key = keys
            .find(|key| compute_shard_index(key.as_bytes(), 5) == shard_index)
            .unwrap();
        Vec::from_iter((0..8).map(|index| {
            cluster.call(&create_put(10 * shard_index as u64 + index, &[(&key, "1")]))
        }))
    };
    let outcomes = commit_requests(&mut cluster, 0);
    run_move(&mut cluster, 1, 0);
    run_move(&mut cluster, 1, 2);
    commit_requests(&mut cluster, 1);
    commit_requests(&mut cluster, 2);
    for (shard, group) in [(1, 4), (1, 1)].repeat(import_count) {
        run_move(&mut cluster, shard, group);
    }
    run_move(&mut cluster, 0, 4);
    commit_requests(&mut cluster, 4);
    assert_eq!(commit_requests(&mut cluster, 0), outcomes);
}
