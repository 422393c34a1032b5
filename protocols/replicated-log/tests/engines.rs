//! Decoupled search, which checks the log at 13 replicas, must reach exactly the states that an
//! unreduced search reaches at 3.

use pavane::checker::decoupled::compare_with_reference;
use pavane::checker::prelude::*;
use pavane::checker::system::SystemMachine;
use replicated_log::register::{nodes, write};
use replicated_log::{bootstrap_log, configure_log, describe_system};
use std::sync::Arc;

const STATE_LIMIT: usize = 3_000_000;

fn create_group() -> Scenario {
    create_group_of_size(3)
}

fn create_group_of_size(size: usize) -> Scenario {
    configure_log(Scenario::new("group"))
        .add_nodes(nodes::replica(), size)
        .add_setup(bootstrap_log(Target::node("replica", 0)))
        .limit_starts("catch_up", 0)
        .limit_starts("rejoin", 0)
}

fn add_write(scenario: Scenario) -> Scenario {
    scenario.add_request(
        "replica",
        write::Request {
            key: 0,
            value: "a".into(),
        },
    )
}

fn assert_states_match(scenario: Scenario) {
    let machine = SystemMachine::new(&describe_system(), &scenario, &[]).unwrap();
    let state_count = compare_with_reference(Arc::new(machine), STATE_LIMIT).unwrap();
    assert!(
        state_count.is_some_and(|count| count > 100),
        "state_count is {state_count:?}"
    );
}

#[test]
fn election_races_with_a_write() {
    assert_states_match(add_write(create_group()).limit_starts("elect", 1));
}

#[test]
fn two_elections_race() {
    assert_states_match(
        create_group()
            .set_parameter("use_pre_vote", false)
            .limit_starts("elect", 2),
    );
}

#[test]
fn replica_rejoins_with_any_disk() {
    let disks = [Disk::Intact, Disk::Old, Disk::Empty];
    assert_states_match(
        add_write(create_group())
            .allow_restarts("replica", 1, &disks)
            .limit_starts("rejoin", 1),
    );
}

#[test]
fn every_replica_restarts_with_any_disk() {
    let disks = [Disk::Intact, Disk::Old, Disk::Empty];
    assert_states_match(add_write(create_group()).allow_restarts_per_node("replica", 1, &disks));
}

/// Only the backups for the second restart are collected.
#[test]
fn every_replica_restarts_twice_with_an_old_disk() {
    let disks = [Disk::Old, Disk::Empty];
    assert_states_match(
        add_write(create_group_of_size(2)).allow_restarts_per_node("replica", 2, &disks),
    );
}

#[test]
fn empty_replica_catches_up() {
    let scenario = add_write(create_group()).allow_restarts_per_node("replica", 1, &[Disk::Empty]);
    assert_states_match(
        scenario
            .limit_starts("catch_up", 1)
            .limit_timeouts(UNLIMITED),
    );
}
