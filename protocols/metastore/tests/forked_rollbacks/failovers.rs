//! A replica returns to a snapshot with its restart proof, so its group fails over without a recovery.

use crate::{Cluster, GATEWAY, SHARD};
use metastore::read;
use pavane::RecoveryId;

impl Cluster {
    pub(crate) fn start_with_restart_proofs() -> Self {
        let mut cluster = Self::start();
        for (index, machine) in cluster.simulation.machines.iter_mut().enumerate() {
            machine.recovery.continuity_id = Some(RecoveryId::hash_parts(&index));
        }
        cluster.roll_back_group(0..0, &[]);
        cluster
    }
}

/// Commits the value `2` without one follower, and then kills the leader. If `is_rolled_back`, the other
/// follower returns to its disk from before that commit. Returns the cluster after the next election.
fn fail_over(is_rolled_back: bool) -> Cluster {
    let mut cluster = Cluster::start_with_restart_proofs();
    cluster.commit_put(1);
    let leader = cluster.find_leader(SHARD).unwrap();
    let [resumed, lagging] = [1, 2].map(|step| (leader + step) % SHARD.len());
    let snapshot = cluster.simulation.machines[resumed].copy_disk();
    cluster.simulation.kill_node(lagging);
    cluster.commit_put(2);
    cluster.simulation.kill_node(leader);
    cluster.simulation.kill_node(resumed);
    if is_rolled_back {
        cluster.simulation.machines[resumed].replace_disk(snapshot);
    }
    cluster.simulation.start_node(resumed);
    cluster.simulation.start_node(lagging);
    cluster.run_ticks(3000);
    assert!(cluster.find_leader(SHARD).is_some());
    cluster
}

fn read_value(cluster: &mut Cluster) -> Option<metastore::ReadResponse> {
    let keys = vec!["key".into()];
    let token = (cluster.simulation).send_request(GATEWAY, &read::Request { keys });
    cluster.run_ticks(1000);
    cluster
        .simulation
        .take_response::<read::Request>(token)?
        .ok()
}

#[test]
fn leader_that_lacks_a_commit_neither_answers_nor_appends() {
    let mut cluster = fail_over(true);
    assert_eq!(read_value(&mut cluster), None);
    let token = cluster.send_put(3);
    cluster.run_ticks(3000);
    let response = (cluster.simulation).take_response::<metastore::commit::Request>(token);
    assert!(response.is_none_or(|result| result.is_err()));
    let problem = cluster.simulation.get_node(GATEWAY).get_problem();
    assert!(problem.unwrap().contains("is behind the sequencer"));
}

#[test]
fn leader_with_every_commit_serves() {
    let mut cluster = fail_over(false);
    let value = read_value(&mut cluster).unwrap().items.remove(0).value;
    assert_eq!(value, Some("2".into()));
    cluster.commit_put(3);
}

#[test]
fn leader_with_a_replaced_entry_does_not_answer() {
    // One of these ticks precedes the append of the entry, with no other round open.
    for tick_count in 0..4 {
        let mut cluster = Cluster::start_with_restart_proofs();
        let former_leader = cluster.find_leader(SHARD).unwrap();
        let disks = cluster.replace_entry(SHARD, tick_count);
        let leader = cluster.find_leader(SHARD).unwrap();
        let resumed = SHARD.sum::<usize>() - former_leader - leader;
        cluster.simulation.kill_node(leader);
        cluster.simulation.kill_node(resumed);
        cluster.simulation.machines[resumed].replace_disk(disks[resumed].clone());
        cluster.simulation.start_node(resumed);
        cluster.simulation.start_node(former_leader);
        // The second election shows that a refused leader does not pass its own term on.
        for _ in 0..2 {
            cluster.run_ticks(3000);
            assert_eq!(read_value(&mut cluster), None, "tick_count is {tick_count}");
            let refused = cluster.find_leader(SHARD).unwrap();
            cluster.simulation.restart_node(refused);
        }
    }
}
