//! The selection of scenarios, invalid scenarios, and limits.

use std::time::Duration;

use pavane::checker::CheckArguments;
use pavane::checker::prelude::*;
use pavane::checker::run::{Reduction, Verdict};
use pavane::checker::violation::ViolationKind;

use crate::faults::{acquire, create_lock_scenario, describe_system, nodes};
use crate::support::{assert_fails, check_with};

#[test]
fn suites_names_and_partitions_select_scenarios() {
    let create = |name, suite| {
        Scenario::new(name)
            .set_suite(suite)
            .add_nodes(nodes::shard(), [2, 3])
    };
    let checker = Checker::new(
        "test",
        describe_system(),
        &[
            create("a", Suite::Quick),
            create("b", Suite::Nightly),
            create("c", Suite::Extended),
        ],
    );
    let select = |suite, names: &[&str], partition| {
        let scenario = names.iter().map(|&name| name.to_owned()).collect();
        let selected = checker.select_scenarios(&CheckArguments {
            suite,
            scenario,
            partition,
            ..CheckArguments::default()
        })?;
        Ok::<_, String>(
            Vec::from_iter(selected.iter().map(|scenario| scenario.get_name())).join(" "),
        )
    };
    assert_eq!(select(None, &[], None).unwrap(), "a-2 a-3");
    assert_eq!(
        select(Some(Suite::Nightly), &[], None).unwrap(),
        "a-2 a-3 b-2 b-3"
    );
    assert_eq!(select(None, &["c", "a-3"], None).unwrap(), "a-3 c-2 c-3");
    assert_eq!(
        select(Some(Suite::Extended), &[], Some((2, 4))).unwrap(),
        "a-3 c-3"
    );
    assert!(
        select(None, &["d"], None)
            .unwrap_err()
            .contains("expected one of: a-2, a-3, b-2")
    );
}

#[test]
fn an_empty_list_of_sizes_is_an_error() {
    let create = |name, sizes: Vec<usize>| Scenario::new(name).add_nodes(nodes::shard(), sizes);
    let scenarios = [create("sized", vec![2]), create("empty", Vec::new())];
    let checker = Checker::new("test", describe_system(), &scenarios);
    let error = checker.select_scenarios(&CheckArguments::default()).err();
    assert_eq!(
        error.as_deref(),
        Some("scenario `empty` has an empty list of sizes for the kind `shard`")
    );
}

#[test]
fn an_invalid_scenario_is_an_error_that_names_the_cause() {
    let base = || create_lock_scenario(2);
    let request = || acquire::Request { transaction: 3 };
    for (scenario, expected) in [
        (Scenario::new("empty"), "at least one group"),
        (
            base().limit_timeouts_in("aquire", 1),
            "unknown procedure `aquire`; expected one of: Commit.acquire",
        ),
        (
            base().limit_starts("acquire", 1),
            "which no timer or condition starts",
        ),
        (
            base().allow_restarts("shards", 1, &[Disk::Intact]),
            "no node for",
        ),
        (base().allow_restarts("shard", 1, &[]), "list no disk"),
        (
            base().add_request("shard", request()),
            "do not serve the request `acquire`",
        ),
        (
            base().add_request(Target::node("coordinator", 1), request()),
            "no node for",
        ),
        (base().set_parameter("size", 1), "unknown parameter `size`"),
        (base().add_nodes(nodes::coordinator(), 1), "has one member"),
    ] {
        let checker = Checker::new("test", describe_system(), &[scenario]);
        let error = checker
            .check_scenarios(&CheckArguments::default(), |_| {})
            .unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_setup_step_that_cannot_run_fails_the_scenario() {
    let scenario = create_lock_scenario(2).add_setup(Setup::start("acquire", "coordinator"));
    assert!(
        assert_fails(describe_system(), scenario, ViolationKind::Setup)
            .contains("`acquire` cannot start")
    );
}

#[test]
fn a_limit_makes_the_result_incomplete_and_explains_the_size() {
    let endless = create_lock_scenario(6).allow_restarts("shard", UNLIMITED, &[Disk::Intact]);
    type Adjustment = fn(&mut CheckArguments);
    let limits: [(Adjustment, &str); 3] = [
        (
            |arguments| arguments.time_limit = Some(Duration::from_millis(100)),
            "time limit",
        ),
        (|arguments| arguments.memory = Some(1 << 20), "memory limit"),
        (|arguments| arguments.depth_limit = Some(1), "depth limit"),
    ];
    for (adjust, expected) in limits {
        let (report, _) = check_with(describe_system(), endless.clone(), |arguments| {
            // Each restart then leads to a new state.
            arguments.disable = vec![Reduction::UnusedNonces, Reduction::InertSteps];
            adjust(arguments)
        });
        assert_eq!(report.result, Verdict::Incomplete);
        assert!(report.incomplete_reason.unwrap().contains(expected));
        if expected == "depth limit" {
            assert_eq!(report.diagnosis.unwrap().fields[0].0, "boot_nonce");
        }
    }
}
