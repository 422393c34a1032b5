//! Decoupled search with merged groups, which checks the whole store, must reach exactly the states
//! that an unreduced search reaches on a small one.

use metastore::{Write, commit, describe_system, nodes};
use pavane::checker::decoupled::compare_with_reference;
use pavane::checker::prelude::*;
use pavane::checker::system::SystemMachine;
use replicated_log::{bootstrap_log, configure_log};
use std::sync::Arc;

const STATE_LIMIT: usize = 3_000_000;

#[test]
fn put_races_with_a_failover() {
    compare_engines(3, 1);
}

/// With three replicas, a second round in flight multiplies the unreduced states by more than 80.
#[test]
fn pipelined_put_races_with_a_failover() {
    compare_engines(2, 16);
}

fn compare_engines(shard_size: usize, window_size: u64) {
    let put = commit::Request {
        client_id: "client".into(),
        request_id: 1,
        conditions: Vec::new(),
        writes: vec![Write {
            key: "key".into(),
            value: Some("value".into()),
        }],
    };
    let scenario = configure_log(
        Scenario::new("store")
            .limit_other_starts(0)
            .limit_other_timeouts(0),
    )
    .add_nodes(nodes::shard(), shard_size)
    .add_nodes(nodes::sequencer(), 2)
    .add_nodes(nodes::gateway(), 1)
    .set_parameter("use_pre_vote", false)
    .set_parameter("window_size", window_size)
    .limit_starts("catch_up", 0)
    .limit_starts("elect", 1)
    .limit_timeouts(0)
    .add_setup(bootstrap_log(Target::group("sequencer", 0)))
    .add_setup(bootstrap_log(Target::group("shard", 0)))
    .add_request("gateway", put);
    let machine = SystemMachine::new(&describe_system(), &scenario, &[]).unwrap();
    let state_count = compare_with_reference(Arc::new(machine), STATE_LIMIT).unwrap();
    assert!(
        state_count.is_some_and(|count| count > 100),
        "state_count is {state_count:?}"
    );
}
