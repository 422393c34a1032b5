//! Timers and timeouts fire on a cluster without a fault, so a pass omits them only if its scenario says so.

use pavane::checker::prelude::*;
use pavane::checker::run::{ScenarioReport, Verdict};
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::check_with_defaults;

const DELAY: Duration = Duration::from_secs(1);

choreography! {
    protocol Erasing;

    role Server[] {
        is_erased: bool,
        erase_timer: Timer,
        tick_count: u8,
        parameter first_erasing_tick: u8 = 1,
        parameter is_scheduling: bool = false,
    }
    role Backup {}

    node server { Server }
    node backup { Backup }

    on timer schedule_erasure at server: Server every (DELAY) when (self.is_scheduling) {
        server.{ self.tick_count += 1; }
        if server.(self.tick_count >= self.first_erasing_tick) {
            server.{ self.erase_timer.set(DELAY, context); }
        }
    }

    on timer erase at server: Server from self.erase_timer {
        server.{ self.is_erased = true; }
    }

    on request ping() at server: Server {
        let backup: Backup = server.(context.get_single_member::<Backup>());
        server.(()) -> backup._: ();
        backup.(()) -> server._: () timeout (DELAY) else {
            server.{ self.is_erased = true; }
            return;
        }
    }
}

fn create_scenario() -> Scenario {
    Scenario::new("erasing")
        .add_nodes(nodes::server(), 1)
        .add_nodes(nodes::backup(), 1)
        .add_node_invariant("nothing is erased", |node| {
            (node.get_role::<Server>()).is_none_or(|server| !server.is_erased)
        })
}

fn check_engines(scenario: &Scenario) -> [ScenarioReport; 3] {
    [Engine::Stateful, Engine::Dpor, Engine::Decoupled].map(|engine| {
        check_with_defaults(
            describe_system(),
            scenario.clone().set_engine(engine),
            |_| {},
        )
        .0
    })
}

#[track_caller]
fn assert_erasure(scenario: &Scenario) {
    for report in check_engines(scenario) {
        let kind = report.violation.as_ref().map(|violation| violation.kind);
        assert_eq!(kind, Some(ViolationKind::Invariant), "{report}");
    }
}

#[track_caller]
fn assert_pass_without(scenario: &Scenario, expected_names: &str) {
    for report in check_engines(scenario) {
        assert_eq!(report.result, Verdict::Passed, "{report}");
        let expected = format!("\n  never started: {expected_names}\n");
        assert!(report.to_string().ends_with(&expected), "{report}");
    }
}

#[test]
fn each_timer_starts_unless_the_scenario_omits_it() {
    let scenario = create_scenario().set_parameter("is_scheduling", true);
    assert_erasure(&scenario);
    assert_erasure(&scenario.clone().limit_other_starts(2));
    assert_pass_without(&scenario.clone().limit_other_starts(1), "erase, ping");
    assert_pass_without(&scenario.clone().omit_procedure("erase"), "erase, ping");
    let all_names = "erase, ping, schedule_erasure";
    assert_pass_without(&scenario.clone().limit_other_starts(0), all_names);
    assert_pass_without(&scenario.clone().omit_timers_in("Erasing"), all_names);
    assert_erasure(&scenario.omit_timers_in("Other"));
}

#[test]
fn a_timeout_fires_unless_the_scenario_omits_it() {
    let scenario = create_scenario().add_request("server", ping::Request {});
    assert_erasure(&scenario);
    assert_erasure(&scenario.clone().limit_timeouts_in("erase", 1));
    let timer_names = "erase, schedule_erasure";
    assert_pass_without(&scenario.clone().limit_timeouts(0), timer_names);
    assert_pass_without(&scenario.clone().limit_other_timeouts(0), timer_names);
    assert_pass_without(&scenario.omit_timers_in("Erasing"), timer_names);
}

/// An open bug: journal/bugs/unstarted-timer-passes.md.
#[test]
#[should_panic(expected = "passes without a stated omission")]
fn no_default_budget_hides_a_timer_that_runs_on_each_node() {
    let scenario = Scenario::new("two-servers")
        .add_nodes(nodes::server(), 2)
        .add_nodes(nodes::backup(), 1)
        .set_parameter("is_scheduling", true)
        .add_global_invariant(
            "a server has the data",
            |node| node.get_role::<Server>().map(|server| server.is_erased),
            |flags: &[bool]| flags.contains(&false),
        );
    assert_erasure_by_default(scenario);
}

/// An open bug.
#[test]
#[should_panic(expected = "passes without a stated omission")]
fn no_default_budget_hides_a_whole_procedure() {
    let scenario = create_scenario().set_parameter("is_scheduling", true);
    assert_erasure_by_default(scenario.set_parameter("first_erasing_tick", 2));
}

/// Requires that `scenario`, which has a violation within four starts of timers, does not pass with the default budgets.
fn assert_erasure_by_default(scenario: Scenario) {
    assert_erasure(&scenario.clone().limit_other_starts(4));
    let report = check_with_defaults(describe_system(), scenario, |_| {}).0;
    assert_ne!(
        report.result,
        Verdict::Passed,
        "passes without a stated omission: {report}"
    );
}
