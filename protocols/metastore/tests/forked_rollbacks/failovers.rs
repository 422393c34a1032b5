//! A replica returns to a snapshot with its restart proof, so its group fails over without a recovery.

use crate::{Cluster, GATEWAY, SHARD};
use metastore::read;
use pavane::RecoveryId;
use pavane_core::Setup;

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
    let problem = cluster
        .simulation
        .get_node(GATEWAY)
        .get_status()
        .get_problem();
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

/// The first leader has the lowest rank. With the sequencer, it gets the leadership back.
#[test]
fn returning_replica_leads_again_only_while_the_sequencer_serves() {
    let mut cluster = Cluster::start();
    cluster.commit_put(1);
    let acquisition = metastore::acquire_lease::Request {
        client_id: "holder".into(),
        request_id: 1,
        name: "volume".into(),
        holder: "holder".into(),
        ttl_ms: 3_600_000,
    };
    let metastore::LeaseResponse::Granted { token } = cluster.call_gateway(&acquisition) else {
        panic!("the lease is not granted");
    };
    let first_leader = cluster.find_leader(SHARD).unwrap();
    cluster.simulation.kill_node(first_leader);
    for index in SHARD.filter(|&index| index != first_leader) {
        cluster.simulation.get_node(index).configure(Setup::Rank(1));
    }
    cluster.run_ticks(3000);
    crate::SEQUENCER.for_each(|index| cluster.simulation.kill_node(index));
    cluster.simulation.start_node(first_leader);
    cluster.run_ticks(25_000);
    let keys = vec!["key".into()];
    let items = cluster
        .call_gateway(&metastore::read::Request { keys })
        .items;
    assert_eq!(items[0].value, Some("1".into()));
    let renewal = metastore::renew_lease::Request {
        name: acquisition.name,
        token,
    };
    assert_eq!(
        cluster.call_gateway(&renewal),
        metastore::LeaseResponse::Granted { token }
    );

    crate::SEQUENCER.for_each(|index| cluster.simulation.start_node(index));
    cluster.run_ticks(12_000);
    assert_eq!(cluster.find_leader(SHARD), Some(first_leader));
}

/// Like `fail_over`, but the snapshot precedes the shard's last session.
fn fail_over_to_earlier_session(has_commit: bool) -> Cluster {
    let mut cluster = Cluster::start_with_restart_proofs();
    cluster.commit_put(1);
    let leader = cluster.find_leader(SHARD).unwrap();
    let [resumed, lagging] = [1, 2].map(|step| (leader + step) % SHARD.len());
    let snapshot = cluster.simulation.machines[resumed].copy_disk();
    cluster.simulation.kill_node(lagging);
    crate::SEQUENCER.for_each(|index| cluster.simulation.kill_node(index));
    for index in crate::SEQUENCER {
        let recovery = &mut cluster.simulation.machines[index].recovery;
        (recovery.continuity_id, recovery.start_time_ms) = (None, 7_200_000);
        cluster.simulation.start_node(index);
    }
    cluster.run_ticks(4000);
    if has_commit {
        cluster.commit_put(2);
    }
    cluster.simulation.kill_node(leader);
    cluster.simulation.kill_node(resumed);
    cluster.simulation.machines[resumed].replace_disk(snapshot);
    cluster.simulation.start_node(resumed);
    cluster.simulation.start_node(lagging);
    cluster.run_ticks(5000);
    cluster
}

#[test]
fn leader_with_a_replaced_session_reports_the_rollback() {
    let mut cluster = fail_over_to_earlier_session(true);
    assert_eq!(read_value(&mut cluster), None);
    let problem = cluster
        .simulation
        .get_node(GATEWAY)
        .get_status()
        .get_problem();
    assert!(
        problem.is_some_and(|problem| problem.contains("is behind the sequencer")),
        "problem is {problem:?}"
    );
}

#[test]
fn leader_with_a_replaced_session_and_every_commit_serves() {
    fail_over_to_earlier_session(false).commit_put(2);
}

/// Stops the sequencer, and renews a lease. If `has_failover`, the shard's leader is killed before the renewal.
fn assert_renewal_needs_no_sequencer(has_failover: bool) {
    let mut cluster = Cluster::start();
    let metastore::LeaseResponse::Granted { token } = cluster.acquire_lease("holder") else {
        panic!("the lease is not granted");
    };
    crate::SEQUENCER.for_each(|index| cluster.simulation.kill_node(index));
    if has_failover {
        let leader = cluster.find_leader(SHARD).unwrap();
        cluster.simulation.kill_node(leader);
    }
    cluster.run_ticks(3000);
    assert!(cluster.find_leader(SHARD).is_some());
    let name = "volume".into();
    let request = metastore::renew_lease::Request { name, token };
    let response_token = cluster.simulation.send_request(GATEWAY, &request);
    cluster.run_ticks(3000);
    assert_eq!(
        (cluster.simulation).take_response::<metastore::renew_lease::Request>(response_token),
        Some(Ok(metastore::LeaseResponse::Granted { token })),
        "the lease is not renewed"
    );
}

#[test]
fn lease_is_renewed_without_the_sequencer() {
    assert_renewal_needs_no_sequencer(false);
}

/// An open bug: 0.4.0 promised this. A new leader now first compares its history with the sequencer.
#[test]
#[should_panic(expected = "the lease is not renewed")]
fn lease_is_renewed_without_the_sequencer_after_a_failover() {
    assert_renewal_needs_no_sequencer(true);
}
