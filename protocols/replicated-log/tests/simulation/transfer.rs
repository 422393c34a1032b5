//! When leadership moves, when it stays, and how long the group does not serve meanwhile.

use crate::cluster::Cluster;
use crate::{SECOND, assert_stable_leader, assert_value, wait_for_new_leader, write_value};
use pavane::RefusalKind;
use pavane_core::{Input, MachinePressure};
use pavane_simulation::TICK;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use replicated_log::register::write;
use std::time::Duration;

/// Starts a group whose ranks are its node indices. Node 0 leads term 1.
fn start_ranked_group(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(node_count, 0, &[]);
    for index in 0..node_count {
        cluster.machines[index].rank = Some(index as u32);
        cluster.restart_node(index);
    }
    wait_for_new_leader(&mut cluster, 0, SECOND);
    assert_stable_leader(&mut cluster, 3 * SECOND);
    assert_eq!(cluster.find_leader(), Some((1, 0)));
    cluster
}

/// Sends the leader a write in each tick, and requires that all are acknowledged. Returns the
/// total time without a leader.
#[track_caller]
fn run_load(cluster: &mut Cluster, duration: Duration) -> Duration {
    let (mut tokens, mut downtime) = (Vec::new(), Duration::ZERO);
    for _ in 0..duration.as_millis() {
        match cluster.find_leader() {
            Some((_, leader)) => tokens.push(send_write(cluster, leader)),
            None => downtime += TICK,
        }
        cluster.run_tick();
    }
    for token in tokens {
        cluster.run_until(20 * SECOND, |cluster| {
            cluster.responses.contains_key(&token)
        });
        assert_eq!(cluster.take_response::<write::Request>(token), Some(Ok(())));
    }
    downtime
}

fn send_write(cluster: &mut Cluster, index: usize) -> u64 {
    let value = "load".into();
    cluster.send_request(index, &write::Request { key: 0, value })
}

#[derive(Clone, Copy, Debug)]
enum Slowdown {
    Disk,
    Delay,
    Steal,
    Contention,
    Loss,
    Lateness,
}

use Slowdown::{Contention, Delay, Disk, Lateness, Loss, Steal};
const SLOWDOWNS: [Slowdown; 6] = [Disk, Delay, Steal, Contention, Loss, Lateness];

fn apply_slowdown(cluster: &mut Cluster, index: usize, slowdown: Slowdown) {
    let mut pressure = MachinePressure::default();
    match slowdown {
        Disk => cluster.machines[index].sync_latency = 40 * TICK,
        Delay => cluster.send_delays[index] = 15 * TICK,
        Steal => pressure.steal_permille = 250,
        Contention => pressure.contention_permille = 800,
        Lateness => pressure.timer_lateness_us = 20_000,
        Loss => pressure.retransmission_permille = 10,
    }
    cluster
        .get_node(index)
        .handle_input(Input::MachinePressure(pressure));
}

/// Kills a process, whose connections close.
fn crash_process(cluster: &mut Cluster, index: usize) {
    cluster.kill_node(index);
    let nodes = cluster
        .machines
        .iter_mut()
        .filter_map(|machine| machine.node.as_mut());
    nodes.for_each(|node| node.handle_input(Input::Disconnection(index)));
}

#[test]
fn stopping_leader_answers_its_requests_and_keeps_its_state() {
    for node_count in [2, 3, 5] {
        let mut cluster = start_ranked_group(node_count);
        let accepted = send_write(&mut cluster, 0);
        cluster.get_node(0).handle_input(Input::StopRequest);
        let downtime = run_load(&mut cluster, 100 * TICK);
        println!("{node_count} replicas: no leader for {downtime:?}");
        // The last batch, the one before it, the vote and the first entry each take a round of 4 ticks.
        assert!(downtime <= 20 * TICK, "{downtime:?}");
        assert_eq!(cluster.find_leader(), Some((2, 1)));
        assert_eq!(
            cluster.take_response::<write::Request>(accepted),
            Some(Ok(()))
        );
    }
}

#[test]
fn paused_role_refuses_requests_without_effect() {
    let mut cluster = start_ranked_group(3);
    cluster.get_node(0).handle_input(Input::StopRequest);
    let mut token = 0;
    cluster.run_until(SECOND, |cluster| {
        token = send_write(cluster, 0);
        cluster.get_node(0).get_port().unwrap().is_paused()
    });
    cluster.run_tick();
    let response = cluster.take_response::<write::Request>(token).unwrap();
    assert_eq!(response.unwrap_err().kind, RefusalKind::Unavailable);
}

#[test]
fn stopping_leader_skips_dead_silent_and_stopping_replicas() {
    let mut cluster = start_ranked_group(5);
    crash_process(&mut cluster, 1);
    cluster.machines[2].is_paused = true;
    cluster.get_node(3).handle_input(Input::StopRequest);
    cluster.get_node(0).handle_input(Input::StopRequest);
    assert!(run_load(&mut cluster, SECOND) <= 20 * TICK);
    assert_eq!(cluster.find_leader(), Some((2, 4)));
}

#[test]
fn slow_leader_transfers_within_two_seconds_and_returns_when_healthy() {
    for (slowdown, node_count) in SLOWDOWNS.into_iter().zip([5, 5, 3, 5, 3, 3]) {
        let mut cluster = start_ranked_group(node_count);
        run_load(&mut cluster, 3 * SECOND);
        apply_slowdown(&mut cluster, 0, slowdown);
        let downtime = run_load(&mut cluster, 1500 * TICK);
        println!("{slowdown:?}: no leader for {downtime:?}");
        assert_eq!(cluster.find_leader(), Some((2, 1)), "{slowdown:?}");
        assert!(downtime < 70 * TICK, "{slowdown:?}");
        assert_stable_leader(&mut cluster, 14 * SECOND);

        (cluster.machines[0].sync_latency, cluster.send_delays[0]) = (2 * TICK, Duration::ZERO);
        cluster
            .get_node(0)
            .handle_input(Input::MachinePressure(MachinePressure::default()));
        assert!(wait_for_new_leader(&mut cluster, 2, 25 * SECOND) >= 10 * SECOND);
        assert_eq!(cluster.find_leader(), Some((3, 0)), "{slowdown:?}");
    }
}

#[test]
fn one_slow_disk_delays_only_the_write_that_meets_the_transfer() {
    for (slow_index, expected_term) in [(0, 2), (1, 1)] {
        let mut cluster = start_ranked_group(3);
        cluster.machines[slow_index].sync_latency = SECOND;
        let mut long_latencies = Vec::new();
        for _ in 0..1000 {
            let start = cluster.now;
            cluster.run_until(5 * SECOND, |cluster| {
                cluster.find_leader().is_some_and(|(_, leader)| {
                    let token = send_write(cluster, leader);
                    cluster.run_until(5 * SECOND, |cluster| cluster.responses.contains_key(&token));
                    cluster.take_response::<write::Request>(token) == Some(Ok(()))
                })
            });
            long_latencies.extend(Some(cluster.now - start).filter(|&time| time >= 10 * TICK));
        }
        println!("slow node {slow_index}: {long_latencies:?}");
        assert_eq!(cluster.find_leader().unwrap().0, expected_term);
        assert!((long_latencies.len() as u64) < expected_term);
        assert!(long_latencies.iter().all(|&time| time <= 30 * TICK));
    }
}

fn list_evidence(cluster: &mut Cluster, index: usize) -> Vec<&'static str> {
    let gauges = cluster.get_node(index).get_status().list_gauges();
    Vec::from_iter(gauges.into_keys().filter(|name| name.starts_with("slow_")))
}

#[test]
fn replica_that_is_slow_from_its_election_transfers_and_reports_the_evidence() {
    let names = [
        "sync_us",
        "round_trip_us",
        "steal_permille",
        "contention_permille",
        "loss_permille",
        "timer_lateness_us",
    ];
    for (slowdown, name) in SLOWDOWNS.into_iter().zip(names) {
        let mut cluster = start_ranked_group(5);
        (0..5).for_each(|index| cluster.restart_node(index));
        apply_slowdown(&mut cluster, 0, slowdown);
        // It must win the election.
        (1..5).for_each(|index| {
            cluster.cut_links.extend(
                (1..5)
                    .filter(|&other| other != index)
                    .map(|other| (index, other)),
            )
        });
        wait_for_new_leader(&mut cluster, 1, 5 * SECOND);
        cluster.cut_links.clear();
        assert_eq!(cluster.find_leader().unwrap().1, 0, "{slowdown:?}");
        run_load(&mut cluster, 12 * SECOND);
        assert_eq!(cluster.find_leader().unwrap().1, 1, "{slowdown:?}");
        assert_eq!(list_evidence(&mut cluster, 0), [format!("slow_{name}")]);
        assert!((1..5).all(|index| list_evidence(&mut cluster, index).is_empty()));
    }
}

#[test]
fn leader_that_slows_down_gradually_transfers() {
    let mut cluster = start_ranked_group(5);
    for delay_ms in 1..=12 {
        cluster.send_delays[0] = delay_ms * TICK;
        cluster.run_for(30 * SECOND);
    }
    assert_eq!(cluster.find_leader(), Some((2, 1)));
}

#[test]
fn queues_behind_the_leaders_own_load_cause_no_transfer() {
    let (mut cluster, mut random) = (start_ranked_group(5), ChaCha8Rng::seed_from_u64(0));
    cluster
        .get_node(0)
        .handle_input(Input::MachinePressure(MachinePressure {
            contention_permille: 600,
            busy_permille: 900,
            ..MachinePressure::default()
        }));
    // Two of five probes wait in a queue.
    for _ in 0..2000 {
        cluster.send_delays[0] =
            random.random_range(10..20) * TICK * u32::from(random.random_bool(0.4));
        cluster.run_for(25 * TICK);
    }
    assert_eq!(cluster.find_leader(), Some((1, 0)));
}

#[test]
fn restarted_follower_takes_no_leadership_from_an_equal_machine() {
    // The delays after which a new process first measures the pressure, and the lateness.
    for (slowdown, delay_ms) in [(Disk, 0), (Contention, 250), (Lateness, 1250)] {
        let mut cluster = start_ranked_group(3);
        for index in [2, 1, 0] {
            apply_slowdown(&mut cluster, index, slowdown);
            run_load(&mut cluster, 3 * SECOND);
        }
        cluster.restart_node(1);
        run_load(&mut cluster, delay_ms * TICK);
        apply_slowdown(&mut cluster, 1, slowdown);
        run_load(&mut cluster, 5 * SECOND);
        assert_eq!(cluster.find_leader(), Some((1, 0)), "{slowdown:?}");
    }
}

#[test]
fn loaded_leader_does_not_move_for_balance() {
    let mut cluster = start_ranked_group(3);
    crash_process(&mut cluster, 0);
    wait_for_new_leader(&mut cluster, 1, SECOND);
    cluster.start_node(0);
    for (busy_permille, expected) in [(400, (2, 1)), (100, (3, 0))] {
        cluster
            .get_node(1)
            .handle_input(Input::MachinePressure(MachinePressure {
                busy_permille,
                ..MachinePressure::default()
            }));
        for _ in 0..300 {
            write_value(&mut cluster, 1, "a");
            cluster.run_for(100 * TICK);
        }
        assert_eq!(cluster.find_leader(), Some(expected));
    }
}

#[test]
fn slow_leader_moves_to_the_only_fast_replica_and_never_to_one_that_is_slow_otherwise() {
    for (slowdowns, expected) in [
        (&[Lateness, Lateness][..], (2, 2)),
        (&[Lateness, Loss, Loss], (1, 0)),
    ] {
        let mut cluster = start_ranked_group(3);
        for (index, &slowdown) in slowdowns.iter().enumerate() {
            apply_slowdown(&mut cluster, index, slowdown);
        }
        run_load(&mut cluster, 4 * SECOND);
        assert_eq!(cluster.find_leader(), Some(expected));
    }
}

#[test]
fn slowdown_that_causes_retries_causes_a_transfer() {
    let mut cluster = start_ranked_group(5);
    run_load(&mut cluster, 3 * SECOND);
    apply_slowdown(&mut cluster, 0, Delay);
    for tick in 0..1500 {
        if let Some((_, leader)) = cluster.find_leader() {
            for _ in 0..2 + tick % 2 {
                send_write(&mut cluster, leader);
            }
        }
        cluster.run_tick();
    }
    assert_eq!(cluster.find_leader(), Some((2, 1)));
}

#[test]
fn ordinary_steal_of_a_shared_host_causes_no_transfer() {
    let mut cluster = start_ranked_group(5);
    set_steal(&mut cluster, 0, 180);
    assert_stable_leader(&mut cluster, 4 * SECOND);
}

fn set_steal(cluster: &mut Cluster, index: usize, steal_permille: u32) {
    let pressure = MachinePressure {
        steal_permille,
        ..MachinePressure::default()
    };
    cluster
        .get_node(index)
        .handle_input(Input::MachinePressure(pressure));
}

#[test]
fn bursts_of_steal_on_all_hosts_cause_no_transfer_but_a_worse_one_does() {
    let mut cluster = start_ranked_group(5);
    for index in (0..5).rev().cycle().take(15) {
        set_steal(&mut cluster, index, 350);
        assert_stable_leader(&mut cluster, 2 * SECOND);
        set_steal(&mut cluster, index, 20);
        assert_stable_leader(&mut cluster, 4 * SECOND);
    }
    set_steal(&mut cluster, 0, 550);
    run_load(&mut cluster, 1500 * TICK);
    assert_eq!(cluster.find_leader(), Some((2, 1)));
}

#[test]
fn leadership_returns_to_rank_zero_although_every_machine_is_slow_at_times() {
    let mut cluster = start_ranked_group(3);
    crash_process(&mut cluster, 0);
    wait_for_new_leader(&mut cluster, 1, SECOND);
    cluster.start_node(0);
    for index in (0..3).cycle().take(60) {
        set_steal(&mut cluster, index, 180);
        cluster.run_for(SECOND);
        set_steal(&mut cluster, index, 20);
    }
    assert_eq!(cluster.find_leader(), Some((3, 0)));
}

#[test]
fn slowdown_of_all_machines_that_ends_last_at_the_leader_causes_no_transfer() {
    for slowdown in [Disk, Contention, Loss, Lateness] {
        let mut cluster = start_ranked_group(5);
        run_load(&mut cluster, 3 * SECOND);
        (0..5).for_each(|index| apply_slowdown(&mut cluster, index, slowdown));
        run_load(&mut cluster, 3 * SECOND);
        for indices in [1..5, 0..1] {
            for index in indices {
                cluster.machines[index].sync_latency = 2 * TICK;
                let node = cluster.get_node(index);
                node.handle_input(Input::MachinePressure(MachinePressure::default()));
            }
            run_load(&mut cluster, 3 * SECOND);
        }
        assert_eq!(cluster.find_leader(), Some((1, 0)), "{slowdown:?}");
    }
}

#[test]
fn slow_leader_skips_a_slow_successor() {
    let mut cluster = start_ranked_group(5);
    apply_slowdown(&mut cluster, 1, Disk);
    apply_slowdown(&mut cluster, 0, Steal);
    run_load(&mut cluster, 4 * SECOND);
    assert_eq!(cluster.find_leader(), Some((2, 2)));
}

#[test]
fn slowdown_of_all_machines_or_of_a_follower_changes_no_leader() {
    for slowdown in SLOWDOWNS {
        for indices in [0..5, 1..2] {
            let mut cluster = start_ranked_group(5);
            indices.for_each(|index| apply_slowdown(&mut cluster, index, slowdown));
            assert_stable_leader(&mut cluster, 4 * SECOND);
        }
    }
}

#[test]
fn stall_of_a_shared_disk_causes_no_election() {
    // Some replicas may complete their last sync just before the stall.
    for synced_count in 0..=2 {
        let mut cluster = start_ranked_group(5);
        let set_latency = |cluster: &mut Cluster, start: usize, latency| {
            let machines = cluster.machines[start..].iter_mut();
            machines.for_each(|machine| machine.sync_latency = latency);
        };
        set_latency(&mut cluster, synced_count, 10 * SECOND);
        send_write(&mut cluster, 0);
        cluster.run_for(10 * TICK);
        set_latency(&mut cluster, 0, 10 * SECOND);
        cluster.run_for(9 * SECOND);
        set_latency(&mut cluster, 0, 2 * TICK);
        assert_eq!(run_load(&mut cluster, 4 * SECOND), Duration::ZERO);
        assert_eq!(cluster.find_leader(), Some((1, 0)));
    }
}

#[test]
fn pause_of_all_processes_causes_no_election() {
    let mut cluster = start_ranked_group(5);
    (0..5).for_each(|index| cluster.machines[index].is_paused = true);
    cluster.run_for(10 * SECOND);
    for index in (0..5).rev() {
        cluster.machines[index].is_paused = false;
        cluster.run_for(10 * TICK);
    }
    assert_eq!(run_load(&mut cluster, 3 * SECOND), Duration::ZERO);
    assert_eq!(cluster.find_leader(), Some((1, 0)));
}

#[test]
fn latency_spikes_cause_no_transfer() {
    let (mut cluster, mut random) = (start_ranked_group(5), ChaCha8Rng::seed_from_u64(0));
    for _ in 0..3000 {
        for delay in &mut cluster.send_delays {
            let range = if random.random_bool(0.05) {
                15..40
            } else {
                0..2
            };
            *delay = random.random_range(range) * TICK;
        }
        cluster.run_for(40 * TICK);
    }
    assert_eq!(cluster.find_leader(), Some((1, 0)));
}

#[test]
fn slowness_that_follows_the_leadership_causes_few_transfers() {
    let mut cluster = start_ranked_group(5);
    for _ in 0..3000 {
        for index in 0..5 {
            let node = cluster.get_node(index);
            node.handle_input(Input::MachinePressure(MachinePressure {
                steal_permille: node.get_leadership().map_or(0, |_| 500),
                ..MachinePressure::default()
            }));
        }
        cluster.run_for(100 * TICK);
    }
    let transfer_count = *cluster.get_replica(0).term - 1;
    println!("{transfer_count} transfers in five minutes");
    assert!(transfer_count <= 16, "{transfer_count}");
}

#[test]
fn failover_is_fast_and_the_replica_of_rank_zero_leads_again() {
    let cut_input =
        |cluster: &mut Cluster, index| cluster.cut_links.extend((1..5).map(|other| (other, index)));
    let cut_power = |cluster: &mut Cluster, index| cluster.kill_node(index);
    let faults = [
        ("crash", crash_process as fn(&mut Cluster, usize), 100),
        ("power loss", cut_power, 450),
        ("no input", cut_input, 600),
    ];
    for (name, inject_fault, limit_ms) in faults {
        let mut cluster = start_ranked_group(5);
        write_value(&mut cluster, 1, "a");
        inject_fault(&mut cluster, 0);
        let elapsed = wait_for_new_leader(&mut cluster, 1, limit_ms * TICK);
        println!("{name}: a new leader after {elapsed:?}");
        assert_eq!(cluster.find_leader(), Some((2, 1)));
        cluster.run_for(12 * SECOND);
        assert_eq!(cluster.find_leader(), Some((2, 1)));
        cluster.cut_links.clear();
        if cluster.machines[0].node.is_none() {
            cluster.start_node(0);
        }
        wait_for_new_leader(&mut cluster, 2, 25 * SECOND);
        assert_eq!(cluster.find_leader(), Some((3, 0)));
        assert_value(&mut cluster, 1, "a");
    }
}

/// A follower syncs on its event loop, so it takes no sample during the stall.
#[test]
fn stall_that_blocks_the_followers_causes_no_transfer() {
    for stall_ms in (6000..=10_000).step_by(500) {
        let mut cluster = start_ranked_group(3);
        let duration = stall_ms * TICK;
        (0..3).for_each(|index| cluster.machines[index].sync_latency = duration);
        send_write(&mut cluster, 0);
        cluster.run_until(SECOND, |cluster| {
            cluster
                .machines
                .iter()
                .all(|machine| machine.has_unsynced_writes())
        });
        (0..3).for_each(|index| cluster.machines[index].sync_latency = 2 * TICK);
        (1..3).for_each(|index| cluster.machines[index].is_paused = true);
        cluster.run_for(duration);
        (1..3).for_each(|index| cluster.machines[index].is_paused = false);
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.find_leader(), Some((1, 0)), "after {stall_ms} ms");
    }
}
