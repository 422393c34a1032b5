//! The setup runs on nodes without faults, each with a rank of its own.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};
use crate::{assert_all_engines_fail, assert_incomplete};

choreography! {
    protocol Banks;

    role Bank[] { balance: i64, is_closed: bool, has_seen_fault: bool, rank: Option<u32> }

    node bank { Bank }

    on condition close at bank: Bank when (context.is_stopping() && !self.is_closed) {
        bank.{ self.is_closed = true; }
    }

    on request withdraw() at bank: Bank {
        bank.{ self.balance -= i64::from(!self.is_closed); }
    }

    on request choose_fee(option_count: usize) at bank: Bank {
        bank.{ self.balance -= context.choose(option_count) as i64; }
    }

    on request read_hints() at bank: Bank {
        bank.{ (self.has_seen_fault, self.rank) = (context.is_stopping(), context.get_rank()); }
    }
}

#[test]
fn the_setup_starts_no_procedure_that_needs_a_fault() {
    let scenario = Scenario::new("withdrawal")
        .add_nodes(nodes::bank(), 1)
        .add_setup(Setup::settle())
        .add_request("bank", withdraw::Request {})
        .add_node_invariant("no debt", |node| {
            node.get_role::<Bank>()
                .is_some_and(|bank| bank.balance >= 0)
        });
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
}

#[test]
fn a_step_of_the_setup_reads_the_hints_of_a_cluster() {
    let read_hints = |index| Setup::request(Target::node("bank", index), read_hints::Request {});
    let scenario = Scenario::new("hints")
        .add_groups(nodes::bank(), 1, 2)
        .add_setup(read_hints(0))
        .add_setup(read_hints(1))
        .add_node_invariant("no fault", |node| {
            node.get_role::<Bank>()
                .is_some_and(|bank| !bank.has_seen_fault)
        })
        .add_pair_invariant(
            "distinct ranks",
            |node| node.get_role::<Bank>()?.rank,
            |left, right| left != right,
        );
    assert_passes(describe_system(), scenario);
}

fn create_fee_scenario(option_count: usize) -> Scenario {
    Scenario::new("fee")
        .add_nodes(nodes::bank(), 1)
        .add_setup(Setup::request("bank", choose_fee::Request { option_count }))
        .add_node_invariant("no debt", |node| {
            node.get_role::<Bank>()
                .is_some_and(|bank| bank.balance >= 0)
        })
}

#[test]
fn each_option_of_a_choice_in_the_setup_is_explored() {
    assert_passes(describe_system(), create_fee_scenario(1));
    assert_fails(
        describe_system(),
        create_fee_scenario(2),
        ViolationKind::Invariant,
    );
}

/// The setup chooses `fee_count` fees of 0, 1 or 2.
fn create_fees(fee_count: usize) -> Scenario {
    let scenario = Scenario::new("fees").add_nodes(nodes::bank(), 1);
    let step = Setup::request("bank", choose_fee::Request { option_count: 3 });
    (0..fee_count).fold(scenario, |scenario, _| scenario.add_setup(step.clone()))
}

fn has_balance(node: &NodeView<'_>, expected: i64) -> bool {
    node.get_role::<Bank>()
        .is_some_and(|bank| bank.balance == expected)
}

#[test]
fn the_search_begins_at_each_end_of_the_setup() {
    let scenario = create_fees(2)
        .add_request("bank", withdraw::Request {})
        .add_node_invariant("limited debt", |node| !has_balance(node, -5));
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}

#[test]
fn any_end_of_the_setup_can_reach_a_goal() {
    let scenario = create_fees(1)
        .expect_node("no fee", |node| has_balance(node, 0))
        .expect_node("small fee", |node| has_balance(node, -1));
    assert_passes(describe_system(), scenario.clone());
    let scenario = scenario.expect_node("large fee", |node| has_balance(node, -3));
    assert_fails(describe_system(), scenario, ViolationKind::Vacuous);
}

#[test]
fn a_setup_with_too_many_choices_is_incomplete() {
    assert_passes(describe_system(), create_fees(12));
    let step = Setup::request("bank", choose_fee::Request { option_count: 100 });
    let scenario = create_fees(0).add_setup(step.clone()).add_setup(step);
    assert_incomplete(describe_system(), scenario, "sequences of outcomes");
}
