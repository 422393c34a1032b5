//! The setup runs on nodes without faults, each with a rank of its own.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_fails, assert_passes};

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
fn a_choice_in_the_setup_is_printed_as_a_bound() {
    for option_count in [1, 2] {
        let report =
            assert_passes(describe_system(), create_fee_scenario(option_count)).to_string();
        assert_eq!(
            report.contains("outcomes of a setup step <= 1"),
            option_count > 1,
            "{report}"
        );
    }
}

/// An open bug: a search has one initial state.
#[test]
#[should_panic(expected = "fee: passed")]
fn each_option_of_a_choice_in_the_setup_is_explored() {
    assert_fails(
        describe_system(),
        create_fee_scenario(2),
        ViolationKind::Invariant,
    );
}
