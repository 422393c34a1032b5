//! Open bugs: promises of 0.4.0 that no longer hold (journal/promises-since-0.4.0.md).
//!
//! Each test that is expected to fail has a control without its trigger.

use crate::cluster::{Cluster, SEQUENCER};
use crate::{add_condition, create_put, find_key};
use metastore::{CommitResponse, assign_leases};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

fn assert_conflict_is_answered(isolated_nodes: &[usize]) {
    let mut cluster = Cluster::start(0, &[]);
    cluster.call(&create_put(1, &[("key", "1")])).unwrap();
    cluster.run_for(SECOND);
    cluster.isolated_nodes = isolated_nodes.to_vec();
    let request = add_condition(create_put(2, &[("key", "2")]), "key".into(), None);
    let response = (cluster.call(&request)).expect("the conflict is not answered");
    assert_eq!(response, CommitResponse::Conflict);
}

#[test]
fn a_conflict_is_answered_with_the_sequencer() {
    assert_conflict_is_answered(&[]);
}

#[test]
#[should_panic(expected = "the conflict is not answered")]
fn a_conflict_is_answered_without_the_sequencer() {
    assert_conflict_is_answered(&[SEQUENCER]);
}

fn assert_assignment_succeeds(isolated_nodes: &[usize]) {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = isolated_nodes.to_vec();
    let request = assign_leases::Request {
        names: vec![format!("{{{}}}", find_key("tag", 1)).into()],
        ttl_ms: 1000,
        handoff_interval_ms: None,
        generation: None,
    };
    cluster.call(&request).expect("the assignment is refused");
}

#[test]
fn an_assignment_succeeds_without_either_the_sequencer_or_another_shard() {
    assert_assignment_succeeds(&[SEQUENCER]);
    assert_assignment_succeeds(&[0]);
}

#[test]
#[should_panic(expected = "the assignment is refused")]
fn an_assignment_succeeds_without_both_the_sequencer_and_another_shard() {
    assert_assignment_succeeds(&[SEQUENCER, 0]);
}
