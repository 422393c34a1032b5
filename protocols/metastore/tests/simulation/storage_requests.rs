//! How long the requests to the storage nodes take, and which groups they need.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT, STORAGE_NODES};
use metastore::{
    acquire_lease, assign_leases, get_assignment_generation, get_holder_statistics, get_lease,
    release_assigned_leases,
};
use pavane::{Call, RefusalKind};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

fn create_assignment(name: &str, generation: Option<u64>) -> assign_leases::Request {
    assign_leases::Request {
        names: vec![name.into()],
        ttl_ms: 1000,
        handoff_interval_ms: None,
        generation,
    }
}

fn fetch_generation(cluster: &mut Cluster) -> Option<u64> {
    Some((cluster.call(&get_assignment_generation::Request {})).unwrap())
}

fn is_held(cluster: &mut Cluster, name: &str) -> bool {
    let name = name.into();
    (cluster.call(&get_lease::Request { name }).unwrap()).is_some()
}

fn verify_refusal<C: Call>(request: &C) {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![STORAGE_NODES[0]];
    let start_time = cluster.now;
    let message = cluster.call(request).err().unwrap().message;
    assert!(message.starts_with("1 of 3 storage nodes"), "{message}");
    let elapsed_ms = (cluster.now - start_time).as_millis();
    assert!(
        (8000..8100).contains(&elapsed_ms),
        "`{}` took {elapsed_ms} ms",
        C::NAME
    );
}

#[test]
fn a_silent_node_causes_a_refusal_after_four_attempts_of_two_seconds() {
    verify_refusal(&create_assignment("lease", None));
    verify_refusal(&release_assigned_leases::Request { generation: None });
    verify_refusal(&get_holder_statistics::Request {});
    verify_refusal(&get_assignment_generation::Request {});
}

/// Each of an assignment, a release and a second assignment runs without one of `stopped_nodes`. Late attempts
/// of the first two follow.
fn verify_order(stopped_nodes: [usize; 3], has_restarts: bool) {
    let mut cluster = Cluster::start(0, &[]);
    let begin_outage = |cluster: &mut Cluster, node_indices: &[usize]| {
        cluster.isolated_nodes = node_indices.to_vec();
        if has_restarts {
            (SEQUENCER + 1..=STORAGE_NODES[2]).for_each(|index| cluster.restart_node(index));
        }
    };
    begin_outage(&mut cluster, &stopped_nodes[..1]);
    let assignment = create_assignment("old", fetch_generation(&mut cluster));
    cluster.call(&assignment).unwrap();

    begin_outage(&mut cluster, &stopped_nodes[1..2]);
    let generation = fetch_generation(&mut cluster);
    let release = release_assigned_leases::Request { generation };
    cluster.call(&release).unwrap();

    begin_outage(&mut cluster, &stopped_nodes[2..]);
    cluster.call(&assignment).unwrap();
    cluster.call(&create_assignment("new", None)).unwrap();
    cluster.isolated_nodes.clear();
    for _ in 0..2 {
        cluster.run_for(7 * SECOND);
        assert_eq!(
            ["old", "new"].map(|name| is_held(&mut cluster, name)),
            [false, true],
            "stopped_nodes is {stopped_nodes:?}, has_restarts is {has_restarts}"
        );
        cluster.call(&release).unwrap();
    }
}

#[test]
fn assignments_and_releases_keep_their_order_without_the_sequencer_or_a_shard() {
    for bits in 0..8 {
        let stopped_nodes = [0, 1, 2].map(|shift| [SEQUENCER, 0][bits >> shift & 1]);
        verify_order(stopped_nodes, false);
        verify_order(stopped_nodes, true);
    }
}

#[test]
fn a_release_needs_no_shard_while_a_storage_node_knows_the_generations() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.call(&create_assignment("lease", None)).unwrap();
    cluster.run_for(SECOND);
    cluster.isolated_nodes = Vec::from_iter(0..SHARD_COUNT);
    let generation = fetch_generation(&mut cluster);
    (cluster.call(&release_assigned_leases::Request { generation })).unwrap();
}

#[test]
fn large_assignments_that_wait_for_a_silent_node_leave_most_of_a_gateway_free() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![STORAGE_NODES[0], GATEWAYS[1]];
    // Three such instructions can reach a storage node in one tick. The gateway repeats one that is shed.
    cluster.allows_shedding = true;
    // About 10 MB.
    let assignment = assign_leases::Request {
        names: vec!["x".repeat(1000).into(); 10_000],
        ..create_assignment("", None)
    };
    for _ in 0..2 {
        let tokens = [(); 8].map(|()| {
            cluster.run_tick();
            cluster.send_request(&assignment)
        });
        cluster.run_for(SECOND);
        let results = (tokens.iter()).filter_map(|token| cluster.responses.get(token));
        let kinds = Vec::from_iter(results.map(|result| result.as_ref().unwrap_err().kind));
        assert_eq!(kinds, [RefusalKind::Overloaded; 2]);
        cluster.run_for(8 * SECOND);
    }
}

#[test]
fn a_lease_whose_grant_arrives_after_its_missing_policy_is_released_at_once() {
    let mut cluster = Cluster::start(0, &[]);
    let names = Vec::from_iter((0..300).map(|index| format!("lease{index}")));
    let assignment = assign_leases::Request {
        names: Vec::from_iter(names.iter().map(|name| name.as_str().into())),
        handoff_interval_ms: Some(20),
        ..create_assignment("", None)
    };
    cluster.call(&assignment).unwrap();
    cluster.run_for(SECOND / 3);
    (cluster.call(&release_assigned_leases::Request { generation: None })).unwrap();
    cluster.run_for(SECOND / 2);
    let count_keys = |index| cluster.get_node(index).get_status().list_gauges()["keys"];
    assert_eq!((0..SHARD_COUNT).map(count_keys).sum::<u64>(), 0);
}

#[test]
fn a_failed_release_cancels_no_later_assignment() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.call(&create_assignment("first", None)).unwrap();
    cluster.run_for(SECOND);
    cluster.isolated_nodes = vec![0, SEQUENCER];
    (cluster.call(&release_assigned_leases::Request { generation: None })).unwrap_err();

    // The gateway reads the shard that has missed the release, and the second node reads another.
    cluster.isolated_nodes = Vec::from_iter(1..SHARD_COUNT);
    let mut assignment = create_assignment("first", None);
    assignment.names.push("second".into());
    cluster.call(&assignment).unwrap();
    cluster.isolated_nodes = vec![0];
    cluster.run_for(SECOND / 10);
    cluster.isolated_nodes.clear();
    cluster.run_for(5 * SECOND);
    assert!(is_held(&mut cluster, "second"));
}

#[test]
fn an_acquisition_is_repeated_soon_if_the_read_after_its_conflict_is_lost() {
    let mut cluster = Cluster::start(0, &[]);
    let acquisition = acquire_lease::Request {
        client_id: "client".into(),
        request_id: 1,
        name: "lease".into(),
        holder: "holder".into(),
        ttl_ms: 1000,
    };
    cluster.call(&acquisition).unwrap();
    let assignment = assign_leases::Request {
        ttl_ms: 600_000,
        ..create_assignment("lease", None)
    };
    cluster.call(&assignment).unwrap();
    // The node receives the generations and the conflict.
    let mut answer_count = 0;
    while answer_count < 2 {
        cluster.run_tick();
        let answers = cluster.take_messages(|_, receiver| receiver == STORAGE_NODES[0]);
        answer_count += answers.len();
        cluster.deliver_messages(answers);
    }
    cluster.isolated_nodes = vec![STORAGE_NODES[0]];
    cluster.run_for(SECOND);
    cluster.isolated_nodes.clear();
    cluster.run_for(3 * SECOND);
    assert!(is_held(&mut cluster, "lease"));
}
