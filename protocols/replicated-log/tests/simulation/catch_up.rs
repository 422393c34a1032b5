//! The rate at which a follower catches up in a cluster of many groups.

use crate::cluster::Cluster;
use crate::{SECOND, wait_for_new_leader};
use pavane::prelude::*;
use pavane_core::{Input, Membership};
use pavane_simulation::{Simulation, TICK};

const GROUP_COUNT: usize = 64;

choreography! {
    protocol Shards;
    use protocol replicated_log::ReplicatedLog;
    use role replicated_log::Leader;
    use role replicated_log::Replica;

    role Shard[] { durable values: Table<u32, String> }
    node shard { Leader, Replica, replicated Shard }

    on request put(key: u32, value: String) at shard: Shard {
        shard.{ self.values.insert(key, value); }
    }
}

/// Writes `value_bytes` in each tick of 100 ms, and returns the last index of each replica of group 0.
fn run_period(cluster: &mut Cluster, leader: usize, value_bytes: usize) -> [u64; 3] {
    for key in 0..100 {
        let value = "x".repeat(value_bytes);
        cluster.send_request(leader, &put::Request { key, value });
        cluster.run_tick();
    }
    [0, 1, 2].map(|index| cluster.get_replica(index).get_last().index)
}

/// Starts group 0 of many, whose ranks are its node indices. Node 0 leads term 1.
fn start_group() -> Cluster {
    let membership = Membership::new(&describe_system(), &[("shard", 3); GROUP_COUNT]).unwrap();
    let mut cluster = Cluster::new(Simulation::start(membership, |_| nodes::shard(), [], 0));
    (3..3 * GROUP_COUNT).for_each(|index| cluster.kill_node(index));
    for index in 0..3 {
        cluster.machines[index].rank = Some(index as u32);
        cluster.restart_node(index);
    }
    wait_for_new_leader(&mut cluster, 0, SECOND);
    assert_eq!(cluster.find_leader(), Some((1, 0)));
    cluster
}

/// Returns the most entries that a follower stores in one period after it has missed 20, as a
/// multiple of the leader's. It must catch up within as many periods as it has missed.
fn measure_catch_up(value_bytes: usize) -> u64 {
    let mut cluster = start_group();
    let (term, leader) = cluster.find_leader().unwrap();
    let follower = (leader + 1) % 3;
    cluster.cut_links.insert((leader, follower));
    let mut indices = [0; 3];
    (0..20).for_each(|_| indices = run_period(&mut cluster, leader, value_bytes));
    let leader_rate = indices[leader] / 20;
    cluster.cut_links.clear();
    let mut peak_rate = 0;
    for _ in 0..20 {
        let previous = indices[follower];
        indices = run_period(&mut cluster, leader, value_bytes);
        peak_rate = peak_rate.max(indices[follower] - previous);
    }
    assert_eq!(indices[follower], indices[leader]);
    assert_eq!(cluster.find_leader(), Some((term, leader)));
    peak_rate.div_ceil(leader_rate)
}

#[test]
fn follower_catches_up_at_a_small_multiple_of_the_write_rate() {
    let multiple = measure_catch_up(2_000);
    println!("at 2 MB/s a follower stores {multiple} times as much as its leader");
    assert!(multiple <= 5, "{multiple}");
}

#[test]
fn follower_catches_up_with_a_hot_group() {
    measure_catch_up(100_000);
}

#[test]
fn follower_that_a_new_leader_needs_is_not_paced() {
    let mut cluster = start_group();
    // A loaded leader holds its output to a surplus follower for up to one period.
    cluster.cut_links.insert((0, 2));
    run_period(&mut cluster, 0, 6_000);
    cluster.kill_node(0);
    // A connection closes after its last append has arrived.
    cluster.run_tick();
    (1..3).for_each(|index| {
        cluster
            .get_node(index)
            .handle_input(Input::Disconnection(0))
    });
    let elapsed = TICK + wait_for_new_leader(&mut cluster, 1, SECOND);
    println!("a new leader with a late follower after {elapsed:?}");
    assert!(elapsed <= 100 * TICK, "{elapsed:?}");
}

#[test]
fn stopping_leader_makes_its_restarted_followers_rebuild_at_once() {
    let mut cluster = start_group();
    (0..150).for_each(|_| _ = run_period(&mut cluster, 0, 2_000));
    for follower in [1, 2] {
        cluster.restart_node(follower);
        cluster.run_until(SECOND, |cluster| cluster.get_replica(follower).is_voting());
    }
    cluster.get_node(0).handle_input(Input::StopRequest);
    let mut downtime = Duration::ZERO;
    let elapsed = cluster.run_until(60 * SECOND, |cluster| {
        downtime += TICK * u32::from(cluster.find_leader().is_none());
        cluster.find_leader().is_some_and(|(term, _)| term == 2)
    });
    println!("a rebuilt successor after {elapsed:?}, no leader for {downtime:?}");
    assert!(elapsed <= 200 * TICK && downtime <= 20 * TICK);
}

#[test]
fn queued_appends_advance_a_rebuild_by_a_multiple_of_their_size() {
    let mut cluster = start_group();
    (0..100).for_each(|_| _ = run_period(&mut cluster, 0, 1_000));
    cluster.restart_node(1);
    cluster.run_until(SECOND, |cluster| cluster.get_replica(1).is_voting());
    let get_applied_index =
        |cluster: &mut Cluster| cluster.get_node(1).get_port().unwrap().get_applied_index();
    let applied_index = get_applied_index(&mut cluster);
    cluster.machines[1].is_paused = true;
    let [leader_index, follower_index, _] = run_period(&mut cluster, 0, 100);
    cluster.machines[1].is_paused = false;
    cluster.run_tick();
    let multiple =
        (get_applied_index(&mut cluster) - applied_index) / (leader_index - follower_index);
    // Each small append applies one old entry, and the timer applies one slice.
    assert!((1..=3).contains(&multiple), "{multiple}");
}

#[test]
fn follower_without_space_waits_for_a_checkpoint_unless_its_entries_fit() {
    for (free_bytes, is_expected_to_follow) in [(100_000, false), (10_000_000, true)] {
        let mut cluster = start_group();
        cluster.cut_links.insert((0, 1));
        let indices = run_period(&mut cluster, 0, 2_000);
        cluster.machines[1].set_free_bytes(free_bytes);
        cluster.restart_node(1);
        cluster.cut_links.clear();
        cluster.run_for(5 * SECOND);
        let last_index = cluster.get_replica(1).get_last().index;
        assert_eq!(last_index >= indices[0], is_expected_to_follow);
    }
}
