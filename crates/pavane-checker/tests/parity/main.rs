//! Programs that fail on a cluster through a behaviour of the node itself, and so must fail the check.

mod approximations;
mod clients;
mod clock_drift;
mod collector;
mod continuation;
mod continuation_failures;
mod coverage;
mod cycles;
mod default_budgets;
mod deposed_leaders;
mod durations;
mod encodings;
mod failover;
mod failover_leaks;
mod fault_effects;
mod groups;
mod hinted_conditions;
mod hints;
mod host_calls;
mod keyed_calls;
mod late_requests;
mod leader_changes;
mod leaks;
mod limits;
mod local_roles;
mod network;
mod old_disks;
mod own_messages;
mod permanent_failures;
mod progress;
mod progress_deadline;
mod reclamation;
mod reduction_conditions;
mod renamings;
mod renewed_waits;
mod replaced_processes;
mod replicated_channels;
mod reports;
mod request_names;
mod required_variants;
mod retries;
mod role_copies;
mod setup;
mod setup_hints;
mod setup_symmetry;
mod signals;
mod smaller_bounds;
mod start_times;
mod starts;
#[path = "../choreographies/support.rs"]
#[allow(dead_code)]
mod support;
mod timer_responses;
mod timing;
mod trace_files;
mod unreplicated;

use pavane::System;
use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;

/// Requires a violation of kind `expected`, with a trace that replays, from each engine that decides it.
#[track_caller]
fn assert_all_engines_fail(system: System, scenario: &Scenario, expected: ViolationKind) {
    let engines = [
        Engine::Stateful,
        Engine::Dpor,
        Engine::Oracle,
        Engine::Random,
    ];
    let is_safety = expected != ViolationKind::Deadlock;
    for engine in engines
        .into_iter()
        .chain(is_safety.then_some(Engine::Decoupled))
    {
        let (report, text) =
            support::check_with(system, scenario.clone().set_engine(engine), |_| {});
        let kind = report.violation.as_ref().map(|violation| violation.kind);
        assert_eq!(kind, Some(expected), "{engine:?}: {report}{text}");
    }
}

#[track_caller]
fn assert_incomplete(system: System, scenario: Scenario, expected_reason: &str) {
    let (report, _) = support::check_with(system, scenario, |_| {});
    let reason = report.incomplete_reason.as_deref().unwrap_or_default();
    assert_eq!(
        report.result,
        pavane::checker::run::Verdict::Incomplete,
        "{report}"
    );
    assert!(reason.contains(expected_reason), "{report}");
}
