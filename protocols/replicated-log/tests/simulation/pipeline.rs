//! The latency and the bounds of a leader's window of uncommitted batches.

use crate::{SECOND, assert_value, start_group, write};
use pavane_simulation::TICK;
use replicated_log::Leader;

#[test]
fn write_waits_for_no_earlier_round() {
    let (mut cluster, leader, _) = start_group(3, 0, &[]);
    cluster.send_delays.fill(4 * TICK);
    let mut measure_latency = |earlier_write_count| {
        cluster.run_for(SECOND);
        let value = "a".into();
        let request = write::Request { key: 0, value };
        for _ in 0..earlier_write_count {
            cluster.send_request(leader, &request);
            cluster.run_tick();
        }
        let token = cluster.send_request(leader, &request);
        cluster.run_until(SECOND, |cluster| cluster.responses.contains_key(&token))
    };
    let unloaded_latency = measure_latency(0);
    for earlier_write_count in 1..40 {
        // A follower may have just begun a sync of two ticks.
        assert!(measure_latency(earlier_write_count) <= unloaded_latency + 2 * TICK);
    }
}

#[test]
fn window_is_bounded_by_count_and_bytes_and_commits_after_its_rounds_are_lost() {
    for (value_bytes, expected_count) in [(1, 16), (1 << 20, 4)] {
        let (mut cluster, leader, _) = start_group(3, 0, &[]);
        (cluster.cut_links).extend([1, 2].map(|offset| (leader, (leader + offset) % 3)));
        let value = "a".repeat(value_bytes);
        for key in 0..expected_count + 2 {
            let value = value.clone();
            cluster.send_request(leader, &write::Request { key, value });
            cluster.run_tick();
        }
        let role: &Leader = cluster.get_node(leader).get_role().unwrap();
        assert_eq!(role.count_uncommitted_batches(), expected_count as usize);
        cluster.cut_links.clear();
        assert_value(&mut cluster, expected_count + 1, &value);
    }
}

#[test]
fn deferred_bytes_do_not_count_toward_the_backlog_of_a_follower() {
    let parameters = [(
        "backlog_bytes",
        pavane_core::ParameterValue::Integer(10_000),
    )];
    for (deferred_bytes, is_complete) in [(0, false), (100_000, true)] {
        let (mut cluster, leader, follower) = start_group(3, 0, &parameters);
        cluster.machines[follower].sync_latency = 10 * SECOND;
        cluster
            .get_node(follower)
            .set_deferred_bytes(deferred_bytes);
        (0..30).for_each(|key| crate::write_value(&mut cluster, key, &"x".repeat(1_000)));
        let last = cluster.get_replica(leader).get_last();
        assert_eq!(
            cluster.get_replica(follower).get_last() == last,
            is_complete
        );
    }
}
