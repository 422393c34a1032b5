//! A cluster passes through the states of the setup too.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::assert_passes;

choreography! {
    protocol Accounts;

    role Account[] { balance: i64 }

    node account { Account }

    on request add(amount: i64) at account: Account {
        account.{ self.balance += amount; }
    }
}

const NAME: &str = "no debt";

fn get_balance(node: &NodeView) -> Option<i64> {
    Some(node.get_role::<Account>()?.balance)
}

/// Lists a scenario for each form of invariant.
fn list_scenarios(amounts: [i64; 2]) -> [Scenario; 3] {
    let scenario = Scenario::new("setup").add_nodes(nodes::account(), 2);
    let scenario = amounts.into_iter().fold(scenario, |scenario, amount| {
        scenario.add_setup(Setup::request("account", add::Request { amount }))
    });
    [
        (scenario.clone()).add_node_invariant(NAME, |node| get_balance(node) >= Some(0)),
        (scenario.clone()).add_pair_invariant(NAME, get_balance, |_, right| *right >= 0),
        scenario.add_global_invariant(NAME, get_balance, |views| views.iter().sum::<i64>() >= 0),
    ]
}

#[test]
fn invariants_apply_between_the_steps_of_the_setup() {
    for scenario in list_scenarios([-1, 1]) {
        assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
        assert_passes(describe_system(), scenario.defer_invariant(NAME));
    }
    for scenario in list_scenarios([1, -1]) {
        assert_passes(describe_system(), scenario);
    }
}
