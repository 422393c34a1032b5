//! Each move ends, although its target is slow or its source is busy.

use super::{begin_partial_copy, describe_shard, fill_shard, request_move, wait_for_end};
use crate::cluster::{Cluster, SHARD_COUNT};
use crate::create_put;
use metastore::compute_shard_index;
use pavane::{Shortage, ShortageLevel};
use pavane_core::Input;
use std::time::Duration;
use two_phase_commit::Participant;

/// Moves shard 0 of eight to a group whose syncs take `sync_latency`, and returns the owner after the move's end. Every
/// 10 ms, `commit_count` commits each write `key_count` new keys of the shard at `busy_index`.
fn run_slow_move(
    sync_latency: Duration,
    busy_index: usize,
    commit_count: u64,
    key_count: u64,
) -> u32 {
    let mut cluster = Cluster::start(0, &[("step_weight_limit", 8), ("shards_per_group", 2)]);
    let mut tags = (0..).map(|number| format!("tag{number}"));
    let tag = tags
        .find(|tag| compute_shard_index(tag.as_bytes(), 2 * SHARD_COUNT) == busy_index)
        .unwrap();
    let run_load = |cluster: &mut Cluster| {
        for _ in 0..commit_count {
            let request_id = cluster.allocate_number();
            let keys = Vec::from_iter(
                (0..key_count).map(|index| format!("{{{tag}}}{request_id}/{index}")),
            );
            let pairs = Vec::from_iter(keys.iter().map(|key| (key.as_str(), "1")));
            cluster.send_request(&create_put(request_id, &pairs));
        }
        cluster.run_for(Duration::from_millis(10));
    };
    (0..20).for_each(|_| run_load(&mut cluster));
    cluster.machines[1].sync_latency = sync_latency;
    request_move(&mut cluster, 1, 0).unwrap();
    let deadline = cluster.now + Duration::from_secs(10) + 30 * sync_latency;
    while (cluster.get_node(0).get_role::<Participant>())
        .is_some_and(|group| group.moves.outgoing.is_some())
    {
        assert!(cluster.now < deadline, "the move has not ended");
        run_load(&mut cluster);
    }
    cluster.machines[1].sync_latency = Duration::from_millis(1);
    cluster.run_for(2 * sync_latency);
    let description = describe_shard(&mut cluster, 0);
    assert_eq!((description.epoch, description.running_move), (1, None));
    description.group
}

#[test]
fn an_idle_shard_leaves_a_group_that_records_outcomes_faster_than_one_step_a_round() {
    assert_eq!(run_slow_move(Duration::from_millis(50), 1, 2, 1), 1);
}

#[test]
fn a_shard_moves_while_it_is_written_faster_than_one_step_a_round() {
    assert_eq!(run_slow_move(Duration::from_millis(50), 0, 1, 3), 1);
}

#[test]
fn a_move_that_cannot_catch_up_is_cancelled() {
    assert_eq!(run_slow_move(Duration::from_millis(50), 0, 1, 50), 0);
    assert_eq!(run_slow_move(Duration::from_millis(50), 1, 30, 1), 0);
}

#[test]
fn two_idle_groups_exchange_shards_at_the_same_time() {
    // With so small a `step_weight_limit`, the default pauses between the chunks would take over 10 s.
    let parameters = [
        ("step_weight_limit", pavane_core::ParameterValue::Integer(2)),
        (
            "chunk_interval",
            pavane_core::ParameterValue::Duration(Duration::ZERO),
        ),
    ];
    let mut cluster = Cluster::start_with_values(0, parameters, crate::cluster::SHARD_COUNT, 2);
    let keys = [0, 1].map(|index| crate::find_key("key", index));
    for _ in 0..100 {
        for key in keys.iter().cycle().take(20) {
            let request_id = cluster.allocate_number();
            cluster.send_request(&create_put(request_id, &[(key, "1")]));
        }
        cluster.run_for(Duration::from_millis(20));
    }
    for (shard, group) in [(0, 1), (1, 0)] {
        cluster.send_request(&metastore::move_shard::Request {
            shard,
            group,
            epoch: None,
        });
    }
    cluster.run_for(Duration::from_secs(10));
    let descriptions = [0, 1].map(|shard| describe_shard(&mut cluster, shard));
    assert_eq!(
        descriptions.map(|shard| (shard.group, shard.running_move)),
        [(1, None), (0, None)]
    );
}

#[test]
fn a_shard_moves_to_a_group_that_needs_more_than_the_first_timeout() {
    assert_eq!(run_slow_move(Duration::from_millis(2500), 0, 0, 0), 1);
}

#[test]
fn a_move_whose_target_exceeds_every_timeout_is_cancelled() {
    assert_eq!(run_slow_move(Duration::from_secs(9), 0, 0, 0), 0);
}

#[test]
fn a_move_waits_for_a_full_target_unless_its_own_copy_may_have_filled_it() {
    let mut cluster = Cluster::start(0, &[("step_weight_limit", 2)]);
    fill_shard(&mut cluster);
    let set_memory_level = |cluster: &mut Cluster, memory| {
        let shortage = Shortage {
            memory,
            ..Shortage::default()
        };
        cluster.get_node(1).handle_input(Input::Shortage(shortage));
    };
    set_memory_level(&mut cluster, ShortageLevel::Low);
    request_move(&mut cluster, 1, 0).unwrap();
    cluster.run_for(Duration::from_secs(10));
    set_memory_level(&mut cluster, ShortageLevel::None);
    begin_partial_copy(&mut cluster);

    set_memory_level(&mut cluster, ShortageLevel::Low);
    assert_eq!(wait_for_end(&mut cluster).group, 0);
    cluster.run_for(Duration::from_secs(1));
    let target = cluster.get_node(1).get_role::<Participant>().unwrap();
    assert_eq!(target.store.count_keys(), 0);
}

/// Stops the move of shard 0 once group 1 has 84 keys.
fn begin_large_copy(cluster: &mut Cluster) {
    request_move(cluster, 1, 0).unwrap();
    while cluster.get_node(1).get_status().list_gauges()["keys"] < 84 {
        cluster.run_tick();
    }
    cluster.broken_links = vec![(0, 1)];
}

/// Group 1 has a partial copy of the keys `{TAG}0` to `{TAG}99`, between keys of its own.
#[test]
fn a_scan_skips_the_hidden_keys_of_a_copy_in_bounded_steps() {
    let mut cluster = Cluster::start(0, &[("step_weight_limit", 2)]);
    let own_keys = ["a", "b", "}", "~"].map(|prefix| crate::find_key(prefix, 1));
    let pairs = Vec::from_iter(own_keys.iter().map(|key| (key.as_str(), "1")));
    cluster.call(&create_put(2, &pairs)).unwrap();
    let writes = fill_shard(&mut cluster).writes.into_iter();
    let mut expected_keys = Vec::from_iter(
        writes
            .map(|write| write.key)
            .chain(own_keys.map(Into::into)),
    );
    expected_keys.sort();
    begin_large_copy(&mut cluster);

    let start_time = cluster.now;
    let request = metastore::scan::Request {
        prefix: "".into(),
        after: None,
        limit: 200,
    };
    let items = cluster.call(&request).unwrap().items;
    assert_eq!(
        Vec::from_iter(items.into_iter().map(|item| item.key)),
        expected_keys
    );
    // A turn takes one tick.
    let duration = cluster.now - start_time;
    assert!(
        duration >= Duration::from_millis(40),
        "duration is {duration:?}"
    );
}

/// An open bug: each step of such a scan takes the whole turn's budget, which large commits share.
#[test]
#[should_panic(expected = "the commit has waited for the scans")]
fn scans_of_hidden_keys_delay_no_large_commit() {
    let mut cluster = Cluster::start(0, &[("step_weight_limit", 2)]);
    fill_shard(&mut cluster);
    begin_large_copy(&mut cluster);
    for _ in 0..40 {
        cluster.send_request(&metastore::scan::Request {
            prefix: "".into(),
            after: None,
            limit: 1,
        });
    }
    cluster.run_for(Duration::from_millis(50));
    let tag = crate::find_key("other", 1);
    let keys = Vec::from_iter((0..300).map(|number| format!("{{{tag}}}{number}")));
    let pairs = Vec::from_iter(keys.iter().map(|key| (key.as_str(), "1")));
    let start_time = cluster.now;
    let result = cluster.call(&create_put(2, &pairs));
    let duration = cluster.now - start_time;
    assert!(
        result.is_ok() && duration < Duration::from_millis(200),
        "the commit has waited for the scans for {duration:?}"
    );
}
