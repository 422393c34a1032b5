//! The rate at which a follower catches up in a cluster of many groups.

use crate::cluster::Cluster;
use crate::{SECOND, wait_for_new_leader};
use pavane::prelude::*;
use pavane_core::Membership;
use pavane_simulation::Simulation;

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

/// Returns the most entries that a follower stores in one period after it has missed 20, as a
/// multiple of the leader's. It must catch up within as many periods as it has missed.
fn measure_catch_up(value_bytes: usize) -> u64 {
    let membership = Membership::new(&describe_system(), &[("shard", 3); GROUP_COUNT]).unwrap();
    let mut cluster = Cluster::new(Simulation::start(membership, |_| nodes::shard(), [], 0));
    (3..3 * GROUP_COUNT).for_each(|index| cluster.kill_node(index));
    wait_for_new_leader(&mut cluster, 0, SECOND);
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
