//! Runs a scenario as `pavane check` does.

use std::sync::Arc;

use pavane::System;
use pavane_checker::machine::Machine;
use pavane_checker::prelude::*;
use pavane_checker::run::{CheckArguments, ReplayArguments, ScenarioReport, Verdict};
use pavane_checker::search::SearchOptions;
use pavane_checker::system::SystemMachine;
use pavane_checker::testing::campaign::list_configurations;
use pavane_checker::testing::differential::record_behaviour;
use pavane_checker::trace::ReplayEnd;
use pavane_checker::violation::{Violation, ViolationKind};

pub fn create_arguments(directory: &tempfile::TempDir) -> CheckArguments {
    CheckArguments {
        threads: Some(2),
        quiet: true,
        trace_directory: Some(directory.path().to_owned()),
        ..CheckArguments::default()
    }
}

/// Like [`check_with_defaults`], but only the timers and timeouts that `scenario` names fire. A test of one cause of a
/// violation would otherwise also pass through a default budget.
pub fn check_with(
    system: System,
    scenario: Scenario,
    adjust: impl FnOnce(&mut CheckArguments),
) -> (ScenarioReport, String) {
    let scenario = scenario.limit_other_starts(0).limit_other_timeouts(0);
    check_with_defaults(system, scenario, adjust)
}

/// Checks `scenario`. If it leaves a trace, that must replay to the same violation.
pub fn check_with_defaults(
    system: System,
    scenario: Scenario,
    adjust: impl FnOnce(&mut CheckArguments),
) -> (ScenarioReport, String) {
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    let mut arguments = create_arguments(&directory);
    adjust(&mut arguments);
    let checker = Checker::new("test", system, &[scenario]);
    let report = checker
        .check_scenarios(&arguments, |_| {})
        .expect("the scenario is valid")
        .remove(0);
    let Some(trace) = report.trace_path.clone() else {
        return (report, String::new());
    };
    let replay = checker
        .replay_trace(&ReplayArguments {
            trace,
            step_timeout: arguments.step_timeout,
            ..ReplayArguments::default()
        })
        .expect("the trace loads");
    // An incomplete report has a trace only if it is undecided.
    let undecided = report.incomplete_reason.as_ref().and_then(|reason| {
        let message = reason.strip_prefix("undecided: ")?;
        Some(Violation::new(ViolationKind::Undecided, message))
    });
    let expected = match report.result {
        Verdict::Incomplete => undecided,
        _ => report.violation.clone(),
    };
    assert_eq!(
        Some(replay.end),
        expected.map(ReplayEnd::Violation),
        "{}",
        replay.text
    );
    (report, replay.text)
}

pub fn assert_passes(system: System, scenario: Scenario) -> ScenarioReport {
    let (report, text) = check_with(system, scenario, |_| {});
    assert_eq!(report.result, Verdict::Passed, "{report}{text}");
    report
}

/// Returns the text of the replay.
pub fn assert_fails(system: System, scenario: Scenario, expected: ViolationKind) -> String {
    let (report, text) = check_with(system, scenario, |_| {});
    assert_eq!(
        report.violation.as_ref().map(|violation| violation.kind),
        Some(expected),
        "{report}{text}"
    );
    text
}

/// Compares each configuration that has a cache with the oracle. Returns the oracle's state count.
pub fn assert_engines_agree(system: System, scenario: &Scenario) -> u64 {
    let machine: Arc<dyn Machine> =
        Arc::new(SystemMachine::new(&system, scenario, &[]).expect("the scenario is valid"));
    let record = |explore: &dyn Fn(&_, &_) -> _, options: &SearchOptions| {
        let (behaviour, result) =
            record_behaviour(machine.clone(), explore, options).expect("the search ends");
        (
            (
                behaviour.violations,
                behaviour.goals,
                behaviour.quiescent_states,
            ),
            result.state_count,
        )
    };
    let (expected, state_count) =
        record(&pavane_checker::oracle::explore, &SearchOptions::default());
    for configuration in list_configurations() {
        let options = &configuration.options;
        if options.reductions.hashing && options.cache_bytes > 1 << 20 {
            assert!(
                record(&configuration.explore, options).0 == expected,
                "{}",
                configuration.name
            );
        }
    }
    state_count
}
