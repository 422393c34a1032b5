//! The last acknowledged instruction decides which leases the storage nodes hold, and on which terms.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT, STORAGE_NODES};
use crate::{create_put, find_key};
use metastore::{
    Key, LeaseDescription, assign_leases, get_assignment_generation, get_holder_statistics,
    get_lease, release_assigned_leases, release_lease,
};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
const LEASE_COUNT: usize = 12;
const RELEASE: release_assigned_leases::Request =
    release_assigned_leases::Request { generation: None };

fn list_names(prefix: &str) -> Vec<Key> {
    Vec::from_iter((0..LEASE_COUNT).map(|index| format!("{prefix}{index}").into()))
}

fn create_assignment(
    prefix: &str,
    ttl_ms: u64,
    handoff_interval_ms: Option<u64>,
) -> assign_leases::Request {
    assign_leases::Request {
        names: list_names(prefix),
        ttl_ms,
        handoff_interval_ms,
        generation: None,
    }
}

fn start_holders(ttl_ms: u64, handoff_interval_ms: Option<u64>) -> Cluster {
    let mut cluster = Cluster::start(0, &[]);
    let assignment = create_assignment("old", ttl_ms, handoff_interval_ms);
    cluster.call(&assignment).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(list_held(&mut cluster, "old").len(), LEASE_COUNT);
    cluster
}

fn list_held(cluster: &mut Cluster, prefix: &str) -> Vec<LeaseDescription> {
    let get_lease = |name| cluster.call(&get_lease::Request { name }).unwrap();
    list_names(prefix)
        .into_iter()
        .filter_map(get_lease)
        .collect()
}

#[test]
fn an_assignment_directly_after_a_release_revives_no_other_lease() {
    let mut cluster = start_holders(60_000, None);
    cluster.call(&RELEASE).unwrap();
    cluster
        .call(&create_assignment("new", 60_000, None))
        .unwrap();
    cluster.run_for(SECOND);
    assert_eq!(list_held(&mut cluster, "old"), []);
    assert_eq!(list_held(&mut cluster, "new").len(), LEASE_COUNT);
}

#[test]
fn a_release_covers_the_acquisitions_and_handoffs_that_wait_for_a_shard() {
    let mut cluster = start_holders(60_000, Some(100));
    cluster.isolated_nodes = Vec::from_iter(0..SHARD_COUNT);
    cluster
        .call(&create_assignment("new", 60_000, None))
        .unwrap();
    cluster.run_for(SECOND / 2);
    cluster.call(&RELEASE).unwrap();
    cluster.run_for(SECOND / 2);
    cluster.isolated_nodes.clear();
    // A grant that arrives after the message of `pass_policy` waits for `coordinator_timeout`.
    cluster.run_for(7 * SECOND);
    assert_eq!(list_held(&mut cluster, "old"), []);
    assert_eq!(list_held(&mut cluster, "new"), []);
}

#[test]
fn a_late_attempt_undoes_no_later_instruction() {
    let mut cluster = start_holders(60_000, None);
    let get_generation =
        |cluster: &mut Cluster| cluster.call(&get_assignment_generation::Request {}).ok();
    let release = release_assigned_leases::Request {
        generation: get_generation(&mut cluster),
    };
    cluster.call(&release).unwrap();
    let assignment = assign_leases::Request {
        generation: get_generation(&mut cluster),
        ..create_assignment("new", 60_000, None)
    };
    cluster.call(&assignment).unwrap();
    cluster.call(&release).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(list_held(&mut cluster, "new").len(), LEASE_COUNT);

    cluster.call(&RELEASE).unwrap();
    cluster.call(&assignment).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(list_held(&mut cluster, "new"), []);
}

#[test]
fn an_assignment_changes_the_terms_of_held_leases_wherever_they_are() {
    for handoff_interval_ms in [None, Some(300)] {
        let mut cluster = start_holders(2000, handoff_interval_ms);
        let mut assignment = create_assignment("old", 60_000, None);
        assignment.names.rotate_left(1);
        cluster.call(&assignment).unwrap();
        cluster.run_for(2 * SECOND);
        let leases = list_held(&mut cluster, "old");
        let ttls_ms = Vec::from_iter(leases.iter().map(|lease| lease.ttl_ms));
        assert_eq!(ttls_ms, [60_000; LEASE_COUNT]);
        cluster.isolated_nodes = STORAGE_NODES.to_vec();
        cluster.run_for(3 * SECOND);
        assert_eq!(list_held(&mut cluster, "old"), leases);
    }
}

#[test]
fn handoffs_continue_after_lost_policies() {
    let mut cluster = start_holders(1000, Some(200));
    cluster.loss_probability = 0.1;
    cluster.run_for(5 * SECOND);
    cluster.loss_probability = 0.0;
    cluster.run_for(6 * SECOND);
    let before = list_held(&mut cluster, "old");
    cluster.run_for(SECOND);
    let after = list_held(&mut cluster, "old");
    assert_eq!(after.len(), LEASE_COUNT);
    assert!(before.iter().all(|lease| !after.contains(lease)));
}

#[test]
fn repeated_losses_of_one_lease_do_not_postpone_the_acquisition_of_others() {
    let mut cluster = start_holders(4000, None);
    let mut short = create_assignment("short", 200, None);
    short.names.truncate(STORAGE_NODES.len());
    cluster.call(&short).unwrap();
    cluster.isolated_nodes = STORAGE_NODES.to_vec();
    cluster.run_for(5 * SECOND);
    assert_eq!(list_held(&mut cluster, "old"), []);
    cluster.isolated_nodes.clear();
    let deadline = cluster.now + 4 * SECOND;
    while cluster.now < deadline {
        for name in short.names.clone() {
            let lease = cluster.call(&get_lease::Request { name: name.clone() });
            let release = release_lease::Request {
                client_id: "client".into(),
                request_id: cluster.allocate_number(),
                name,
                token: lease.unwrap().map_or(1, |lease| lease.token),
            };
            cluster.call(&release).unwrap();
        }
    }
    let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
    assert!(
        statistics.loss_count > 3 * LEASE_COUNT as u64,
        "{statistics:?}"
    );
    assert_eq!(list_held(&mut cluster, "old").len(), LEASE_COUNT);
}

#[test]
fn a_release_covers_the_leases_that_were_handed_off_through_a_rolling_restart() {
    let mut cluster = start_holders(1000, Some(300));
    cluster
        .call(&create_assignment("old", 1000, Some(300)))
        .unwrap();
    for node_index in STORAGE_NODES {
        // Only the leases at the other nodes survive.
        while cluster.get_node(node_index).get_status().list_gauges()["held_leases"] > 4 {
            cluster.run_tick();
        }
        cluster.restart_node(node_index);
        cluster.run_for(SECOND / 2);
    }
    cluster.run_for(2 * SECOND);
    assert_ne!(list_held(&mut cluster, "old"), []);
    cluster.call(&RELEASE).unwrap();
    cluster.run_for(5 * SECOND);
    assert_eq!(list_held(&mut cluster, "old"), []);
}

fn fetch_generation(cluster: &mut Cluster) -> Option<u64> {
    Some(
        cluster
            .call(&get_assignment_generation::Request {})
            .unwrap(),
    )
}

#[test]
fn a_delayed_first_attempt_undoes_no_later_assignment() {
    for has_generation in [false, true] {
        let mut cluster = Cluster::start(0, &[]);
        let release = release_assigned_leases::Request {
            generation: fetch_generation(&mut cluster),
        };
        let assignment = assign_leases::Request {
            generation: has_generation
                .then(|| fetch_generation(&mut cluster))
                .flatten(),
            ..create_assignment("new", 60_000, None)
        };
        cluster.call(&assignment).unwrap();
        cluster.call(&release).unwrap();
        cluster.run_for(SECOND);
        assert_eq!(list_held(&mut cluster, "new").len(), LEASE_COUNT);
    }
}

#[test]
fn a_delayed_first_attempt_replaces_no_later_terms() {
    let mut cluster = Cluster::start(0, &[]);
    let [earlier, later] = [30_000, 60_000].map(|ttl_ms| assign_leases::Request {
        generation: fetch_generation(&mut cluster),
        ..create_assignment("new", ttl_ms, None)
    });
    cluster.call(&later).unwrap();
    cluster.call(&earlier).unwrap();
    cluster.run_for(SECOND);
    let leases = list_held(&mut cluster, "new");
    let ttls_ms = Vec::from_iter(leases.iter().map(|lease| lease.ttl_ms));
    assert_eq!(ttls_ms, [60_000; LEASE_COUNT]);
}

fn restart_nodes(cluster: &mut Cluster, node_indices: &[usize]) {
    for &node_index in node_indices {
        cluster.restart_node(node_index);
    }
    cluster.run_for(SECOND);
}

#[test]
fn a_late_assignment_undoes_no_release_after_storage_nodes_have_restarted() {
    let all_nodes = Vec::from_iter(0..=STORAGE_NODES[2]);
    for node_indices in [&STORAGE_NODES[..1], &all_nodes] {
        let mut cluster = Cluster::start(0, &[]);
        let assignment = assign_leases::Request {
            generation: fetch_generation(&mut cluster),
            ..create_assignment("old", 60_000, None)
        };
        cluster.call(&assignment).unwrap();
        cluster.call(&RELEASE).unwrap();
        cluster.run_for(SECOND);
        restart_nodes(&mut cluster, node_indices);
        cluster.call(&assignment).unwrap();
        cluster
            .call(&create_assignment("new", 60_000, None))
            .unwrap();
        cluster.run_for(SECOND);
        assert_eq!(list_held(&mut cluster, "old").len(), 0);
        assert_eq!(list_held(&mut cluster, "new").len(), LEASE_COUNT);
    }
}

#[test]
fn a_late_release_undoes_no_assignment_after_all_storage_nodes_have_restarted() {
    let mut cluster = Cluster::start(0, &[]);
    let release = release_assigned_leases::Request {
        generation: fetch_generation(&mut cluster),
    };
    cluster.call(&release).unwrap();
    restart_nodes(&mut cluster, &[&STORAGE_NODES[..], &[SEQUENCER]].concat());
    cluster
        .call(&create_assignment("new", 60_000, None))
        .unwrap();
    cluster.call(&release).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(list_held(&mut cluster, "new").len(), LEASE_COUNT);
}

/// After a power loss, each end's idle connection loses its messages until 3 s after the first one.
#[test]
fn the_attempts_to_reach_a_storage_node_outlast_a_dead_connection_in_each_direction() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![GATEWAYS[1]];
    let token = cluster.send_request(&create_assignment("new", 60_000, None));
    let mut links = [
        (GATEWAYS[0], STORAGE_NODES[0]),
        (STORAGE_NODES[0], GATEWAYS[0]),
    ]
    .map(|link| (link, Duration::MAX));
    while !cluster.responses.contains_key(&token) {
        cluster.run_tick();
        for (link, close_time) in &mut links {
            let is_selected = |sender, receiver| (sender, receiver) == *link;
            if cluster.now < *close_time && !cluster.take_messages(is_selected).is_empty() {
                *close_time = (cluster.now + 3 * SECOND).min(*close_time);
            }
        }
    }
    cluster
        .wait_for_response::<assign_leases::Request>(token)
        .unwrap();
}

#[test]
fn transfers_outlast_a_long_outage() {
    let mut cluster = Cluster::start(0, &[]);
    cluster
        .call(&create_assignment("old", 600_000, None))
        .unwrap();
    cluster.run_for(SECOND / 50);
    cluster.isolated_nodes = vec![SEQUENCER];
    cluster.run_for(30 * SECOND);
    cluster.isolated_nodes.clear();
    cluster.run_for(5 * SECOND);
    cluster.isolated_nodes = Vec::from_iter(0..SHARD_COUNT);
    assert_eq!(
        cluster.call(&RELEASE).unwrap().held_count,
        LEASE_COUNT as u64
    );
    cluster.run_for(45 * SECOND);
    cluster.isolated_nodes.clear();
    cluster.run_for(5 * SECOND);
    assert_eq!(list_held(&mut cluster, "old"), []);
}

#[test]
fn transfers_outlast_their_outcomes() {
    let mut cluster = Cluster::start(0, &[("outcome_window", 1)]);
    let run_partition = |cluster: &mut Cluster, links| {
        cluster.broken_links = links;
        cluster.run_for(SECOND);
        cluster.broken_links.clear();
        cluster.run_for(5 * SECOND);
    };
    let links = GATEWAYS.map(|gateway| STORAGE_NODES.map(|node| (gateway, node)));
    let names = Vec::from_iter((0..100).map(|index| format!("old{index}").into()));
    let assignment = assign_leases::Request {
        names,
        ..create_assignment("old", 600_000, None)
    };
    cluster.call(&assignment).unwrap();
    cluster.run_for(SECOND / 50);
    run_partition(&mut cluster, links.concat());
    assert_eq!(cluster.call(&RELEASE).unwrap().held_count, 100);

    // The first releases are lost, and the others make their ids expire.
    cluster.isolated_nodes = STORAGE_NODES.to_vec();
    cluster.run_for(SECOND / 20);
    cluster.isolated_nodes.clear();
    run_partition(&mut cluster, Vec::new());
    let count_keys = |index| cluster.get_node(index).get_status().list_gauges()["keys"];
    assert_eq!((0..SHARD_COUNT).map(count_keys).sum::<u64>(), 0);
}

#[test]
fn a_release_covers_the_leases_whose_grants_were_lost() {
    let mut cluster = start_holders(600_000, Some(200));
    cluster.broken_links = vec![(STORAGE_NODES[0], STORAGE_NODES[1])];
    cluster.run_for(5 * SECOND);
    cluster.broken_links.clear();
    cluster.call(&RELEASE).unwrap();
    cluster.run_for(5 * SECOND);
    assert_eq!(list_held(&mut cluster, "old").len(), 0);
}

#[test]
fn an_assignment_changes_the_terms_of_leases_that_move_during_it() {
    let mut cluster = start_holders(10_000, Some(2000));
    // The gateway waits for the sequencer between its survey and its instruction.
    cluster.isolated_nodes = vec![GATEWAYS[1]];
    let token = cluster.send_request(&create_assignment("old", 600_000, None));
    cluster.isolated_nodes.clear();
    cluster.broken_links = vec![(GATEWAYS[0], SEQUENCER)];
    cluster.run_for(SECOND);
    cluster.broken_links.clear();
    cluster
        .wait_for_response::<assign_leases::Request>(token)
        .unwrap();
    cluster.run_for(SECOND * 7 / 10);
    let ttls_ms = Vec::from_iter(
        list_held(&mut cluster, "old")
            .iter()
            .map(|lease| lease.ttl_ms),
    );
    assert_eq!(ttls_ms, [600_000; LEASE_COUNT]);
}

#[test]
fn a_shard_that_sheds_commits_in_a_disk_stall_still_takes_renewals() {
    let mut cluster = Cluster::start(0, &[("Node.backlog_bytes", 100_000)]);
    cluster.call(&create_assignment("old", 3000, None)).unwrap();
    cluster.run_for(SECOND);
    let leases = list_held(&mut cluster, "old");
    cluster.allows_shedding = true;
    cluster.machines[0].sync_latency = 8 * SECOND;
    cluster.send_request(&create_put(
        1,
        &[(&find_key("key", 0), &"x".repeat(100_000))],
    ));
    cluster.run_for(SECOND);
    cluster.machines[0].sync_latency = Duration::ZERO;
    cluster.run_for(9 * SECOND);
    assert!(cluster.shed_count > 0);
    assert!(list_held(&mut cluster, "old") == leases);
}

#[test]
fn leases_that_are_dealt_to_other_nodes_directly_after_their_release_are_acquired_at_once() {
    let mut cluster = start_holders(600_000, None);
    cluster.call(&RELEASE).unwrap();
    let mut assignment = create_assignment("old", 600_000, None);
    assignment.names.rotate_left(1);
    cluster.call(&assignment).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(list_held(&mut cluster, "old").len(), LEASE_COUNT);
}

/// A client has released the leases, so their nodes have stale grants when `assignment` arrives.
fn assert_released_leases_are_acquired(assignment: assign_leases::Request, timeout: Duration) {
    let mut cluster = start_holders(600_000, None);
    for (name, lease) in list_names("old")
        .into_iter()
        .zip(list_held(&mut cluster, "old"))
    {
        let release = release_lease::Request {
            client_id: "client".into(),
            request_id: cluster.allocate_number(),
            name,
            token: lease.token,
        };
        cluster.call(&release).unwrap();
    }
    assert_eq!(list_held(&mut cluster, "old"), []);
    cluster.call(&assignment).unwrap();
    cluster.run_for(timeout);
    assert_eq!(list_held(&mut cluster, "old").len(), LEASE_COUNT);
}

#[test]
fn an_assignment_with_another_ttl_replaces_stale_grants() {
    assert_released_leases_are_acquired(create_assignment("old", 3000, None), SECOND);
}

#[test]
fn an_assignment_with_handoffs_replaces_stale_grants() {
    assert_released_leases_are_acquired(create_assignment("old", 600_000, Some(60_000)), SECOND);
}

#[test]
fn an_assignment_with_the_same_terms_replaces_stale_grants() {
    // A gateway collects these renewals for one second.
    assert_released_leases_are_acquired(create_assignment("old", 600_000, None), 2 * SECOND);
}

#[test]
fn a_loss_postpones_no_acquisition_of_an_assignment() {
    let mut cluster = start_holders(300, None);
    cluster.isolated_nodes = STORAGE_NODES.to_vec();
    cluster.run_for(SECOND);
    cluster.isolated_nodes.clear();
    (cluster.call(&create_assignment("old", 600_000, None))).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(list_held(&mut cluster, "old").len(), LEASE_COUNT);
}
