//! The store with nothing replaced: shards and the sequencer run on the replicated log.

use super::{
    SHARD_COUNT, create_commit, create_deletion, create_log_read, create_read, create_store,
};
use crate::{CommitResponse, commit, nodes, read_log};
use pavane::checker::prelude::*;
use replicated_log::{bootstrap_log, configure_log};

const SEQUENCER_SIZE: usize = 3;

pub fn list_scenarios() -> Vec<Scenario> {
    let second_transaction = create_commit(3, &[], &[1, 0]);
    let create_transaction_pair = |name, election_count| {
        create_whole_store(name, 3, election_count)
            .add_request("gateway", create_transaction())
            .add_request("gateway", second_transaction.clone())
    };
    vec![
        add_requests(create_whole_store("whole-store", 5, 1)),
        add_dependent_read(create_whole_store("transaction-with-failover", 3, 1)),
        add_dependent_read(create_verified_store(
            "verified-transaction-with-failover",
            1,
        ))
        .set_suite(Suite::Nightly),
        add_dependent_read(create_verified_store("pipelined-transaction", 0))
            .set_parameter("window_size", 16),
        add_dependent_read(create_whole_store(
            "pipelined-transaction-with-failover",
            3,
            1,
        ))
        .set_parameter("window_size", 16)
        .set_suite(Suite::Extended),
        add_requests(create_whole_store("three-replicas", 3, 1)).set_suite(Suite::Nightly),
        // The new leader and the conflict each need a report.
        create_whole_store("conflict-with-failover", 3, 1)
            .limit_starts("report_term", 2)
            .add_setup(Setup::request("gateway", create_commit(2, &[], &[0])))
            .add_request("gateway", create_transaction())
            .expect_response(
                "the transaction conflicts",
                |_: &commit::Request, response| *response == CommitResponse::Conflict,
            )
            .set_suite(Suite::Nightly),
        add_requests(create_whole_store("busy-shards", 3, 1))
            .set_parameter("busy_commit_count", 1)
            .set_suite(Suite::Nightly),
        add_requests(create_whole_store("always-busy-shards", 3, 1))
            .set_parameter("busy_commit_count", 0)
            .set_suite(Suite::Nightly),
        add_dependent_read(create_whole_store("three-failovers", 3, 3)).set_suite(Suite::Nightly),
        add_requests(create_whole_store("two-failovers", 3, 2)).set_suite(Suite::Nightly),
        create_whole_store("transaction-with-two-failovers", 3, 2)
            .add_request("gateway", create_transaction())
            .set_suite(Suite::Nightly),
        create_transaction_pair("transactions-and-write", 0)
            .add_request("gateway", create_commit(2, &[], &[0]))
            .set_suite(Suite::Nightly),
        create_transaction_pair("transactions-and-read", 0)
            .add_request("gateway", create_read(&[1]))
            .set_suite(Suite::Nightly),
        create_transaction_pair("transactions-and-failover", 1).set_suite(Suite::Nightly),
        add_requests(create_whole_store("two-transactions", 3, 0))
            .add_request("gateway", second_transaction)
            .set_suite(Suite::Nightly),
        create_archived_store("replicated-archive", 0).set_suite(Suite::Nightly),
        create_archived_store("replicated-archive-with-failover", 1).set_suite(Suite::Nightly),
        create_random_scenario().set_suite(Suite::Extended),
    ]
}

fn create_transaction() -> commit::Request {
    create_commit(1, &[0], &[0, 1])
}

/// Adds a cross-shard transaction, and then a read that must see it.
fn add_dependent_read(scenario: Scenario) -> Scenario {
    scenario.add_client(
        Client::new()
            .send("gateway", create_transaction())
            .send("gateway", create_read(&[1])),
    )
}

/// Adds a cross-shard transaction, a write that conflicts with it, and a read.
fn add_requests(scenario: Scenario) -> Scenario {
    scenario
        .add_request("gateway", create_transaction())
        .add_request("gateway", create_commit(2, &[], &[0]))
        .add_request("gateway", create_read(&[1]))
        .expect_response(
            "the transaction conflicts",
            |_: &commit::Request, response| *response == CommitResponse::Conflict,
        )
}

/// Creates groups that each have a leader.
pub fn create_groups(name: &str, shard_size: usize, timeout_limit: u64) -> Scenario {
    add_groups(create_store(name, timeout_limit), shard_size)
}

pub fn add_groups(scenario: Scenario, shard_size: usize) -> Scenario {
    let scenario = configure_log(scenario)
        .add_groups(nodes::shard(), SHARD_COUNT, shard_size)
        .add_nodes(nodes::sequencer(), SEQUENCER_SIZE)
        .add_nodes(nodes::gateway(), 1)
        .add_setup(bootstrap_log(Target::group("sequencer", 0)));
    let shards = (0..SHARD_COUNT).map(|index| Target::group("shard", index));
    // The sequencer grants no session until every shard has claimed one.
    let reports = (shards.clone()).map(|shard| Setup::start("report_term", shard));
    (shards.map(bootstrap_log).chain(reports)).fold(scenario, Scenario::add_setup)
}

/// The elections may be in any groups. Every replica may restart, but does not rejoin. The
/// scenarios without the log cover the timeouts of a failover.
fn create_whole_store(name: &str, shard_size: usize, election_count: usize) -> Scenario {
    let disks = &[Disk::Intact, Disk::Empty];
    create_groups(name, shard_size, 1)
        .set_engine(Engine::Decoupled)
        .set_parameter("window_size", 1)
        .set_parameter("skips_evidence", true)
        .set_parameter("skips_inherited_term", true)
        .limit_timeouts(0)
        .limit_starts("elect", election_count)
        // The answer of a conflict needs one too.
        .limit_starts("report_term", election_count.max(1))
        .limit_starts("catch_up", 0)
        .limit_starts("rejoin", 0)
        .allow_restarts_per_node("shard", 1, disks)
        .allow_restarts_per_node("sequencer", 1, disks)
}

/// Includes the round that stores a cut, and the checks for rollbacks.
fn create_verified_store(name: &str, election_count: usize) -> Scenario {
    create_whole_store(name, 3, election_count)
        .set_parameter("skips_evidence", false)
        .set_parameter("skips_inherited_term", false)
}

/// Reads a global log whose first commit only the entries of the shards' logs still hold.
fn create_archived_store(name: &str, election_count: usize) -> Scenario {
    create_whole_store(name, 3, election_count)
        .allow_archived_entries()
        .set_parameter("min_retained_bytes", 1)
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0, 1])))
        .add_setup(Setup::request("gateway", create_commit(2, &[], &[0])))
        .add_request("gateway", create_log_read())
        .limit_starts("age_archive", 1)
        // It polls a slow disk without end.
        .limit_starts("supply_entries", 3)
        // Only a further round tells a replica that the end of the span is committed.
        .limit_starts("send_heartbeat", 2)
        .expect_response(
            "the whole log is read",
            |_: &read_log::Request, response| response.entries.len() == 2,
        )
}

/// Retries, failovers, rejoins and aborts together, far beyond what a search can finish.
fn create_random_scenario() -> Scenario {
    let disks = &[Disk::Intact, Disk::Old, Disk::Empty];
    let writer = Client::new()
        .send("gateway", create_commit(3, &[], &[1, 0]))
        .send("gateway", create_read(&[0, 1]))
        .send("gateway", create_log_read());
    let retrier = Client::new()
        .send("gateway", create_deletion(4, 0))
        .send("gateway", create_transaction());
    add_requests(create_groups("random-whole-store", 3, 4))
        .add_client(writer)
        .add_client(retrier)
        .set_parameter("busy_limit", 3)
        .limit_timeouts(4)
        .limit_starts("elect", 3)
        .limit_starts("report_term", 8)
        .limit_starts("catch_up", 8)
        .limit_starts("rejoin", 4)
        .limit_starts("send_heartbeat", 6)
        .limit_starts("pull", 4)
        .limit_starts("expire_part", 2)
        .limit_starts("expire_versions", 2)
        .allow_restarts("shard", 2, disks)
        .allow_restarts("sequencer", 1, disks)
        .allow_deadlock()
        .set_random_schedules(100_000, 2000)
}
