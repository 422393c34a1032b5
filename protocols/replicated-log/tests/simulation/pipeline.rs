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
