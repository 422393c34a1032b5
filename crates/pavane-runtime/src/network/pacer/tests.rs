use super::*;

const MAX_INTERVAL: Duration = Duration::from_millis(3);

const IDLE: f64 = 0.05;
const BUSY: f64 = 0.6;

/// Creates the pacer of one of `group_count` equally busy nodes on a machine with `utilization`.
fn create_pacer(utilization: f64, group_count: f64) -> Pacer {
    let share = Share {
        group_count,
        local_group_count: group_count,
        spans_machines: false,
        node_count: 1,
        has_spare_cores: false,
    };
    let own_share = 0.25 / group_count;
    Pacer {
        machine_load: MachineLoad {
            utilization,
            own_share,
        },
        ..Pacer::new(share, MAX_INTERVAL)
    }
}

/// Runs 50 windows in which each connection has `messages_per_second`, and makes one call per
/// message or per interval, whichever is fewer.
fn simulate_load(pacer: &mut Pacer, connection_count: u32, messages_per_second: f64) -> Duration {
    for _ in 0..50 {
        let call_rate = messages_per_second.min(1.0 / pacer.get_interval().as_secs_f64());
        pacer.window.call_count = (call_rate * MIN_WINDOW.as_secs_f64()) as u32 * connection_count;
        pacer.update_interval(pacer.window.start + MIN_WINDOW, false, || None);
    }
    pacer.get_interval()
}

/// Runs 200 rounds of `round_us`, each with a read and a write for each of `peer_count` messages.
/// Returns the interval in microseconds.
fn simulate_rounds(pacer: &mut Pacer, peer_count: u32, round_us: u64) -> u128 {
    let (mut now, duration) = (pacer.window.start, Duration::from_micros(round_us));
    for _ in 0..200 {
        now += duration.max(pacer.get_interval());
        pacer.window.call_count += 2 * peer_count;
        pacer.record_batch(peer_count, false);
        pacer.record_round(duration);
        pacer.update_interval(now, true, || None);
    }
    pacer.get_interval().as_micros()
}

#[test]
fn interval_is_zero_on_an_idle_machine_and_for_few_calls() {
    assert!(simulate_load(&mut create_pacer(IDLE, 10.0), 4, 4_000.0).is_zero());
    assert!(simulate_load(&mut create_pacer(1.0, 1000.0), 4, 100.0).is_zero());
}

#[test]
fn interval_rises_with_the_load_and_the_root_of_the_calls_and_peers() {
    let measure_us = |utilization, group_count, connection_count| {
        let mut pacer = create_pacer(utilization, group_count);
        simulate_load(&mut pacer, connection_count, 50_000.0).as_micros()
    };
    let base_us = measure_us(BUSY, 1.0, 16);
    assert!((470..630).contains(&base_us), "{base_us}");
    for interval_us in [measure_us(BUSY, 4.0, 16), measure_us(BUSY, 1.0, 64)] {
        assert!((940..1260).contains(&interval_us), "{interval_us}");
    }
    assert!(measure_us(0.4, 1.0, 16) < base_us / 2);
    assert_eq!(measure_us(1.0, 1.0, 16), measure_us(MAX_LOAD, 1.0, 16));
}

#[test]
fn calls_alone_do_not_saturate_an_event_loop() {
    let interval = simulate_load(&mut create_pacer(IDLE, 1.0), 90, 50_000.0);
    assert!((650..1050).contains(&interval.as_micros()), "{interval:?}");
}

#[test]
fn only_a_node_with_many_calls_measures_its_machine() {
    let mut pacer = create_pacer(0.0, 1.0);
    pacer.update_interval(MIN_WINDOW, false, || panic!("the node is idle"));
    pacer.window.call_count = 100;
    let load = MachineLoad {
        utilization: 1.0,
        own_share: 1.0,
    };
    pacer.update_interval(2 * MIN_WINDOW, false, || Some(load));
    assert_eq!(pacer.get_utilization(), 0.5);
}

#[test]
fn interval_stops_at_the_maximum_and_resets_after_an_idle_period() {
    let mut pacer = create_pacer(BUSY, 1.0);
    assert_eq!(simulate_load(&mut pacer, 600, 1_000.0), MAX_INTERVAL);
    pacer.update_interval(pacer.window.start + Duration::from_secs(1), false, || None);
    assert!(pacer.get_interval().is_zero());
}

#[test]
fn zero_maximum_disables_pacing() {
    let mut pacer = create_pacer(BUSY, 64.0);
    pacer.max_interval = Duration::ZERO;
    assert!(simulate_load(&mut pacer, 300, 1_000.0).is_zero());
    assert_eq!(simulate_rounds(&mut pacer, 12, 1_000), 0);
}

#[test]
fn leaders_that_share_a_busy_machine_take_fewer_batches() {
    assert!(simulate_rounds(&mut create_pacer(IDLE, 64.0), 12, 1_000) < 1_000);
    let interval_us = simulate_rounds(&mut create_pacer(BUSY, 64.0), 12, 1_000);
    assert!((11_000..15_000).contains(&interval_us), "{interval_us}");
}

#[test]
fn only_busy_group_of_many_is_paced_like_a_lone_one() {
    let mut pacer = create_pacer(BUSY, 64.0);
    pacer.machine_load.own_share = 0.25;
    pacer.traffic_share = TrafficShare {
        own_bytes: 9,
        total_bytes: 9,
    };
    assert_eq!(
        simulate_rounds(&mut pacer, 12, 1_000),
        simulate_rounds(&mut create_pacer(BUSY, 1.0), 12, 1_000)
    );
}

#[test]
fn load_of_other_programs_lengthens_the_interval_less() {
    let measure_us = |own_share| {
        let mut pacer = create_pacer(1.0, 1.0);
        pacer.machine_load.own_share = own_share;
        simulate_rounds(&mut pacer, 12, 500)
    };
    assert!(2 * measure_us(0.01) < measure_us(0.25));
}

#[test]
fn group_on_separate_machines_has_no_surplus() {
    for (group_count, spans_machines, expected) in [
        (1.0, true, false),
        (1.0, false, true),
        (64.0, true, false),
        (64.0, false, true),
    ] {
        let mut pacer = create_pacer(BUSY, group_count);
        pacer.share.spans_machines = spans_machines;
        simulate_rounds(&mut pacer, 12, 1_000);
        assert_eq!(!pacer.get_surplus_period().is_zero(), expected);
    }
}

#[test]
fn queueing_counts_less_with_fewer_groups_on_the_machine() {
    let mut pacer = create_pacer(IDLE, 64.0);
    pacer.share.local_group_count = 13.0;
    simulate_rounds(&mut pacer, 12, 3_000);
    assert!(simulate_rounds(&mut pacer, 12, 6_000) < 6_000);
}

#[test]
fn interval_follows_the_sync_time_between_a_quarter_and_a_whole_round() {
    for (sync_us, expected_us) in [(100, 1_000), (2_000, 2_000), (50_000, 4_000)] {
        let mut pacer = create_pacer(IDLE, 1.0);
        (0..SAMPLE_COUNT).for_each(|_| pacer.record_sync(Duration::from_micros(sync_us)));
        let interval_us = simulate_rounds(&mut pacer, 12, 4_000);
        assert!(
            interval_us.abs_diff(expected_us) < expected_us / 8,
            "{interval_us}"
        );
    }
}

#[test]
fn rounds_of_a_lone_group_stop_overlapping_while_they_queue() {
    let mut pacer = create_pacer(IDLE, 1.0);
    for (round_us, expected_us) in [(3_000, 750), (8_000, 8_000), (3_000, 750)] {
        let interval_us = simulate_rounds(&mut pacer, 12, round_us);
        assert!(
            interval_us.abs_diff(expected_us) < expected_us / 8,
            "{interval_us}"
        );
    }
}

#[test]
fn rounds_between_machines_overlap_despite_jitter() {
    let mut pacer = create_pacer(IDLE, 1.0);
    pacer.share.spans_machines = true;
    simulate_rounds(&mut pacer, 12, 2_000);
    assert!(simulate_rounds(&mut pacer, 12, 4_000) < 2_300);
}

#[test]
fn one_client_at_a_time_is_never_delayed() {
    assert_eq!(simulate_rounds(&mut create_pacer(BUSY, 64.0), 2, 500), 0);
}

#[test]
fn interval_ends_with_a_full_batch() {
    let mut pacer = create_pacer(IDLE, 1.0);
    simulate_rounds(&mut pacer, 12, 3_000);
    simulate_rounds(&mut pacer, 12, 8_000);
    pacer.record_round(Duration::from_millis(8));
    pacer.record_logged_bytes(50 * FULL_BATCH_BYTES as usize);
    pacer.update_interval(
        pacer.window.start + Duration::from_millis(100),
        true,
        || None,
    );
    assert_eq!(pacer.get_interval(), Duration::from_millis(2));
    assert!(simulate_rounds(&mut pacer, 12, 8_000) > 7_000);
}

#[test]
fn only_queueing_lengthens_the_interval_beyond_a_quarter_round() {
    let mut pacer = create_pacer(IDLE, 64.0);
    assert!(simulate_rounds(&mut pacer, 12, 3_000) < 850);
    assert!(simulate_rounds(&mut pacer, 12, 6_000) > 6_000);
    assert!(simulate_rounds(&mut pacer, 12, 3_000) < 850);
}
