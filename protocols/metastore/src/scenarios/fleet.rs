//! Random schedules of the 1,000 nodes of `topologies/fleet.toml`.
//!
//! The storage nodes hold no leases: their commits would take log positions that no client sees.

use super::{create_commit, create_read, create_store};
use crate::{CommitResponse, Write, commit, nodes};
use pavane::checker::prelude::*;
use replicated_log::{bootstrap_log, configure_log};

const SHARD_COUNT: usize = 64;
const REPLICA_COUNT: usize = 5;

/// Creates a transaction that writes the keys of the other requests, and keys on many more shards.
fn create_wide_transaction() -> commit::Request {
    let mut request = create_commit(3, &[], &[0, 1]);
    request.writes.extend((0..16).map(|index| Write {
        key: format!("wide-{index}").into(),
        value: Some("wide".into()),
    }));
    request
}

pub fn create_scenario() -> Scenario {
    let disks = &[Disk::Intact, Disk::Old, Disk::Empty];
    let writer = Client::new()
        .send("gateway", create_wide_transaction())
        .send("gateway", create_read(&[0, 1]));
    let scenario = configure_log(create_store("random-fleet", 4))
        .add_groups(nodes::shard(), SHARD_COUNT, REPLICA_COUNT)
        .add_nodes(nodes::sequencer(), REPLICA_COUNT)
        .add_nodes(nodes::gateway(), 12)
        .add_nodes(nodes::storage(), 663)
        .add_setup(bootstrap_log(Target::group("sequencer", 0)));
    (0..SHARD_COUNT)
        .fold(scenario, |scenario, index| {
            scenario.add_setup(bootstrap_log(Target::group("shard", index)))
        })
        .add_client(writer)
        .add_request("gateway", create_commit(1, &[0], &[0, 1]))
        .add_request("gateway", create_commit(2, &[], &[0]))
        .limit_timeouts(4)
        .limit_starts("elect", 8)
        .limit_starts("catch_up", 16)
        .limit_starts("rejoin", 8)
        .limit_starts("send_heartbeat", 8)
        .limit_starts("pull", 4)
        .allow_restarts("shard", 2, disks)
        .allow_restarts("sequencer", 1, disks)
        .allow_deadlock()
        .expect_response("a transaction commits", |_: &commit::Request, response| {
            *response != CommitResponse::Conflict
        })
        .set_random_schedules(10_000, 3_000)
        .set_suite(Suite::Extended)
}
