//! A cluster passes through the states of the setup too.

use std::sync::atomic::{AtomicI64, Ordering};

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_fails, assert_passes};

static RUN_COUNT: AtomicI64 = AtomicI64::new(0);

#[pavane::data]
pub struct First(usize);

impl Join for First {
    fn join(self, _: Self) -> Self {
        self
    }
}

choreography! {
    protocol Accounts;

    role Account[] { balance: i64 }

    node account { Account }

    on request add(amount: i64) at account: Account {
        account.{ self.balance += amount; }
    }

    on request add_run_count() at account: Account {
        account.{ self.balance += RUN_COUNT.fetch_add(1, Ordering::Relaxed); }
    }

    on request gather_first() at account: Account {
        let peers: [Account] = account.(context.list_members::<Account>());
        peers.(First(context.choose(2))) -> account._: join First until all;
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

fn create_scenario(step: Setup) -> Scenario {
    let scenario = Scenario::new("setup").add_nodes(nodes::account(), 2);
    scenario.add_setup(step)
}

#[test]
fn the_laws_of_a_join_in_the_setup_are_verified() {
    let scenario = create_scenario(Setup::request("account", gather_first::Request {}));
    assert_fails(describe_system(), scenario, ViolationKind::JoinLaw);
}

#[test]
fn each_step_of_the_setup_is_repeated() {
    let scenario = create_scenario(Setup::request("account", add_run_count::Request {}));
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Nondeterminism);
}
