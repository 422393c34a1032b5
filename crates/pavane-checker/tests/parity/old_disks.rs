//! The old disks that a node can find, and what it knows about them.

use pavane::Recovery;
use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_engines_agree, assert_passes};

choreography! {
    protocol OldDisks;

    role Store[] {
        durable value: Cell<u8>,
        durable start_count: Cell<u8>,
        value_at_start: u8,
        has_lost_disk: bool,
        accepts_loss: bool,
    }

    node store { Store }

    on start open_store at store: Store {
        store.{
            *self.start_count += 1;
            self.value_at_start = *self.value;
            self.has_lost_disk = context.get_recovery().has_lost_disk;
            self.accepts_loss = context.get_recovery().accepts_loss;
        }
    }

    on request put(value: u8) at store: Store {
        store.{ self.value.set(value); }
    }
}

/// The first node stores each of `values` in the setup.
fn create_store(size: usize, values: &[u8]) -> Scenario {
    let scenario = Scenario::new("old-disks").add_nodes(nodes::store(), size);
    values.iter().fold(scenario, |scenario, &value| {
        let request = put::Request { value };
        scenario.add_setup(Setup::request(Target::node("store", 0), request))
    })
}

fn forbid_state(scenario: Scenario, is_forbidden: fn(&Store) -> bool) -> Scenario {
    scenario.add_node_invariant("the state is allowed", move |node| {
        !is_forbidden(node.get_role().unwrap())
    })
}

#[track_caller]
fn assert_reachable(scenario: &Scenario, is_expected: fn(&Store) -> bool) {
    let scenario = forbid_state(scenario.clone(), is_expected);
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
}

#[test]
fn a_node_restarts_with_each_disk_of_the_setup() {
    for scenario in [
        create_store(1, &[1, 7]).allow_restarts("store", 1, &[Disk::Old]),
        create_store(1, &[1, 7]).allow_restarts_per_node("store", 1, &[Disk::Old]),
    ] {
        assert_reachable(&scenario, |store| store.value_at_start == 1);
        assert_reachable(&scenario, |store| store.value_at_start == 7);
        // The disk from before the first start.
        assert_reachable(&scenario, |store| {
            *store.start_count == 1 && *store.value == 0 && !store.has_lost_disk
        });
        let scenario = forbid_state(scenario, |store| *store.start_count > 2);
        assert_passes(describe_system(), scenario);
    }
}

#[test]
fn nodes_with_equal_states_and_different_old_disks_are_not_symmetric() {
    let scenario = create_store(3, &[1, 0]).allow_restarts("store", 2, &[Disk::Old]);
    assert_reachable(&scenario, |store| store.value_at_start == 1);
    assert_engines_agree(describe_system(), &scenario);
}

#[test]
fn an_old_disk_is_reported_as_lost_or_not() {
    let scenario = create_store(1, &[])
        .add_request("store", put::Request { value: 1 })
        .allow_restarts("store", 1, &[Disk::Old]);
    assert_reachable(&scenario, |store| {
        store.value_at_start == 1 && store.has_lost_disk
    });
    assert_reachable(&scenario, |store| {
        store.value_at_start == 1 && !store.has_lost_disk
    });
}

#[test]
fn a_restart_explores_each_mapped_recovery() {
    let scenario = create_store(1, &[1])
        .allow_restarts("store", 2, &[Disk::Intact])
        .map_recoveries("store", |restart_count, recovery| {
            let accepts_loss = restart_count == 1;
            vec![
                recovery,
                Recovery {
                    accepts_loss,
                    ..recovery
                },
            ]
        });
    assert_reachable(&scenario, |store| store.accepts_loss);
    assert_reachable(&scenario, |store| {
        *store.start_count == 2 && !store.accepts_loss
    });
    let scenario = forbid_state(scenario, |store| {
        *store.start_count != 2 && store.accepts_loss
    });
    assert_passes(describe_system(), scenario);
}
