//! Catch-up over a slow link, from a hung disk, and of many small entries.

use crate::{SECOND, start_group, write_value};
use pavane_core::{ParameterValue, Setup};
use pavane_simulation::TICK;
use replicated_log::register::write;
use std::{cell::Cell, rc::Rc};

#[test]
fn follower_catches_up_over_a_link_that_delays_a_chunk_beyond_the_timeout() {
    const VALUE_BYTES: usize = 100_000;
    const VALUE_COUNT: u32 = 200;
    const BYTES_PER_TICK: usize = 1_000;

    let (mut cluster, leader, follower) = start_group(3, 0, &[]);
    cluster.cut_links.insert((leader, follower));
    (0..VALUE_COUNT).for_each(|key| write_value(&mut cluster, key, &"x".repeat(VALUE_BYTES)));
    cluster.cut_links.clear();
    cluster.slow_receiver = Some((follower, BYTES_PER_TICK));
    let expected = cluster.get_replica(leader).get_last();
    let transfer_time = TICK * VALUE_COUNT * (VALUE_BYTES / BYTES_PER_TICK) as u32;
    let elapsed = cluster.run_until(5 * transfer_time, |cluster| {
        cluster.get_replica(follower).get_last() >= expected
    });
    println!("caught up after {elapsed:?}; the entries alone take {transfer_time:?}");
}

#[test]
fn follower_reports_its_lag_until_it_has_the_committed_entries() {
    let (mut cluster, leader, follower) = start_group(3, 0, &[]);
    cluster.cut_links.insert((leader, follower));
    (0..20).for_each(|key| write_value(&mut cluster, key, &"x".repeat(100_000)));
    // The group is idle, so the follower gets only heartbeats.
    cluster.run_for(SECOND);
    cluster.cut_links.clear();
    cluster.slow_receiver = Some((follower, 10_000));
    let expected = cluster.get_replica(leader).get_last().index;
    let mut has_reported_lag = false;
    while let Some(problem) = cluster
        .get_node(follower)
        .get_status()
        .get_problem()
        .map(str::to_owned)
    {
        let lag = expected - cluster.get_replica(follower).get_last().index;
        if problem.starts_with("catching up:") && lag > 0 {
            let gauges = cluster.get_node(follower).get_status().list_gauges();
            assert_eq!(gauges["log_lag_entries"], lag);
            has_reported_lag = true;
        }
        assert!(cluster.now < 600 * SECOND, "{problem}");
        cluster.run_tick();
    }
    assert_eq!(cluster.get_replica(follower).get_last().index, expected);
    assert!(has_reported_lag);
}

#[test]
fn follower_catches_up_from_another_while_the_disk_of_the_leader_hangs() {
    let (mut cluster, leader, follower) = start_group(3, 0, &[]);
    cluster.cut_links.insert((leader, follower));
    write_value(&mut cluster, 0, "a");
    cluster.run_for(10 * TICK);
    cluster.machines[leader].sync_latency = 60 * SECOND;
    let value = "b".into();
    let token = cluster.send_request(leader, &write::Request { key: 0, value });
    cluster.run_for(10 * TICK);
    cluster.cut_links.clear();
    cluster.run_until(2 * SECOND, |cluster| cluster.responses.contains_key(&token));
    assert_eq!(cluster.take_response::<write::Request>(token), Some(Ok(())));
}

/// The source reads each entry from its own blocks of the disk, in one step.
#[test]
fn chunk_has_a_bounded_number_of_small_entries() {
    let (mut cluster, leader, follower) = start_group(3, 0, &[]);
    cluster.cut_links.insert((leader, follower));
    (0..3000).for_each(|_| write_value(&mut cluster, 0, "a"));
    cluster.cut_links.clear();
    let expected = cluster.get_replica(leader).get_last().index;
    let mut last_index = cluster.get_replica(follower).get_last().index;
    cluster.run_until(SECOND, |cluster| {
        let index = cluster.get_replica(follower).get_last().index;
        let entry_count = index - std::mem::replace(&mut last_index, index);
        assert!(entry_count <= 256, "a chunk has {entry_count} entries");
        index == expected
    });
}

/// The leader appends more than the 1,024 entries of a chunk during each sync of the follower.
#[test]
fn follower_with_a_slow_disk_catches_up_with_a_busy_leader() {
    let parameters = [("catch_up_buffer_bytes", ParameterValue::Integer(64 << 10))];
    let (mut cluster, leader, follower) = start_group(3, 0, &parameters);
    cluster.cut_links.insert((leader, follower));
    (0..3000).for_each(|_| write_value(&mut cluster, 0, "a"));
    cluster.cut_links.clear();
    cluster.machines[follower].sync_latency = 6 * SECOND;
    cluster.run_until(40 * SECOND, |cluster| {
        write_value(cluster, 0, "b");
        cluster.get_replica(follower).get_last() == cluster.get_replica(leader).get_last()
    });
}

#[test]
fn follower_catches_up_while_large_commits_compact_the_log() {
    let (mut cluster, leader, follower) = start_group(3, 0, &[]);
    let value = "x".repeat(4 << 20);
    cluster.cut_links.insert((leader, follower));
    (0..20).for_each(|key| write_value(&mut cluster, key % 2, &value));
    cluster.cut_links.clear();
    assert!(cluster.get_replica(leader).get_base() > cluster.get_replica(follower).get_last());
    cluster.machines[follower].sync_latency = 20 * TICK;
    cluster.run_until(500 * TICK, |cluster| {
        write_value(cluster, 0, &value);
        cluster.get_replica(follower).get_last() == cluster.get_replica(leader).get_last()
    });
}

/// Within a tick, the leader's clock advances by 10 ms each time that it is read, as if each entry took that long.
#[test]
fn slow_reads_shorten_the_chunks_of_a_catch_up() {
    const VALUE_BYTES: usize = 100_000;

    // A checkpoint would make some entries longer.
    let parameters = [("checkpoint_bytes", ParameterValue::Integer(1 << 30))];
    let (mut cluster, leader, follower) = start_group(3, 0, &parameters);
    cluster.cut_links.insert((leader, follower));
    (0..100).for_each(|key| write_value(&mut cluster, key, &"x".repeat(VALUE_BYTES)));
    let time = Rc::new(Cell::new(cluster.now));
    let clock = time.clone();
    (cluster.get_node(leader)).configure(Setup::Clock(Box::new(move || {
        clock.replace(clock.get() + 10 * TICK)
    })));
    cluster.cut_links.clear();
    cluster.max_message_bytes = 0;
    let expected = cluster.get_replica(leader).get_last();
    cluster.run_until(10 * SECOND, |cluster| {
        time.set(cluster.now);
        cluster.get_replica(follower).get_last() >= expected
    });
    let entry_count = cluster.max_message_bytes / VALUE_BYTES;
    assert!(entry_count <= 10, "one step has read {entry_count} entries");
}
