//! The executable that `pavane check` and `pavane replay` build around a protocol crate.

use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::process::ExitCode;

use clap::Parser;
use pavane_core::System;
use serde_json::json;

use super::{CheckArguments, Checker, ReplayArguments, Verdict, pages};
use crate::instrumentation::{ExitGuard, get_scenario_access};
use crate::scenario::Scenario;
use crate::trace::ReplayEnd;
use crate::violation::ViolationKind;

const EXIT_VIOLATION: u8 = 1;
const EXIT_USAGE: u8 = 2;
const EXIT_INCOMPLETE: u8 = 3;

#[derive(Parser)]
#[command(name = "pavane")]
enum Command {
    /// Explores scenarios
    Check(Box<CheckArguments>),
    /// Replays a trace
    Replay(ReplayArguments),
}

/// Runs the subcommand `check` or `replay` of the process's arguments.
///
/// The exit code is 0 if all passed, 1 after a violation, 2 after a usage error or a diverged
/// replay, and 3 if a search or the continuation of a replay is incomplete.
pub fn run_main(package: &str, system: System, scenarios: Vec<Scenario>) -> ExitCode {
    let checker = Checker::new(package, system, &scenarios);
    let command = Command::parse();
    let _guard = ExitGuard::new(EXIT_USAGE);
    let run_command = || match command {
        Command::Check(arguments) if arguments.list => list_scenarios(&checker, &arguments),
        Command::Check(arguments) if arguments.conformance => run_conformance(&checker, &arguments),
        Command::Check(arguments) => run_check(&checker, &arguments),
        Command::Replay(arguments) if arguments.without_mutation => checker
            .follow_trace(&arguments.trace)
            .map(|violation| get_exit_code(violation.is_some(), false)),
        Command::Replay(arguments) => run_replay(&checker, &arguments),
    };
    let result = catch_unwind(AssertUnwindSafe(run_command)).unwrap_or_else(|payload| {
        match payload.downcast::<crate::search::ThreadError>() {
            Ok(error) => Err(error.0),
            Err(payload) => resume_unwind(payload),
        }
    });
    ExitCode::from(result.unwrap_or_else(|message| {
        eprintln!("error: {message}");
        EXIT_USAGE
    }))
}

/// A reader that closes the pipe must not change the exit code.
fn print_text(text: &str) {
    let _ = std::io::stdout().write_all(text.as_bytes());
}

fn list_scenarios(checker: &Checker, arguments: &CheckArguments) -> Result<u8, String> {
    let scenarios = checker.select_scenarios(arguments)?;
    if arguments.json {
        let entries = scenarios.iter().map(|scenario| {
            let mut entry = json!({"name": scenario.name, "suite": scenario.suite});
            if let Some(access) = get_scenario_access() {
                entry["run_time_input"] = access.into();
            }
            entry
        });
        print_text(&format!(
            "{:#}\n",
            json!({"scenarios": Vec::from_iter(entries)})
        ));
    } else {
        print_text(&String::from_iter(
            scenarios
                .iter()
                .map(|scenario| format!("{}\n", scenario.name)),
        ));
    }
    Ok(0)
}

fn format_report(report: &super::ScenarioReport, arguments: &CheckArguments) -> String {
    match arguments.verbose {
        _ if arguments.coverage => format!("{report:#}{}", report.format_unreached_sites()),
        true => format!("{report:#}"),
        false => format!("{report}"),
    }
}

fn run_check(checker: &Checker, arguments: &CheckArguments) -> Result<u8, String> {
    if arguments.checkpoint.is_some() {
        super::process::catch_stop_signals()
            .map_err(|error| format!("cannot handle signals: {error}"))?;
    }
    let reports = checker.check_scenarios(arguments, |report| {
        if !arguments.json {
            print_text(&format_report(report, arguments));
        }
    })?;
    let count = |verdict| {
        reports
            .iter()
            .filter(|report| report.result == verdict)
            .count()
    };
    let [passed, violated, incomplete] =
        [Verdict::Passed, Verdict::Violation, Verdict::Incomplete].map(count);
    // A signal skips the remaining scenarios.
    let incomplete = incomplete + checker.select_scenarios(arguments)?.len() - reports.len();
    let mut coverage_path = None;
    if arguments.coverage {
        match pages::write_coverage(&checker.package, &reports, arguments) {
            Ok(path) => coverage_path = Some(path),
            Err(message) => eprintln!("warning: {message}"),
        }
    }
    if let Some(path) = coverage_path.as_ref().filter(|_| !arguments.json) {
        print_text(&format!("coverage report: {}\n", path.display()));
    }
    let convert_report = |report| {
        let mut value = json!(report);
        value["text"] = format_report(report, arguments).into();
        value
    };
    print_text(&match arguments.json {
        true => format!(
            "{:#}\n",
            json!({"scenarios": Vec::from_iter(reports.iter().map(convert_report)), "coverage_path": coverage_path})
        ),
        false => format!("{passed} passed, {violated} with a violation, {incomplete} incomplete\n"),
    });
    Ok(get_exit_code(violated > 0, incomplete > 0))
}

fn run_conformance(checker: &Checker, arguments: &CheckArguments) -> Result<u8, String> {
    let reports = checker.check_conformance(arguments)?;
    if arguments.json {
        print_text(&format!("{:#}\n", json!({"scenarios": reports})));
    }
    for report in reports.iter().filter(|_| !arguments.json) {
        print_text(&match &report.violation {
            Some(violation) => format!("{}: VIOLATION: {violation}\n", report.name),
            None => format!(
                "{}: {} instances with {} actions conform in {} schedules; {} undecided\n",
                report.name,
                report.instance_count,
                report.action_count,
                report.schedule_count,
                report.undecided_count,
            ),
        });
    }
    let has_violation = reports.iter().any(|report| report.violation.is_some());
    let is_undecided = reports.iter().any(|report| report.undecided_count > 0);
    Ok(get_exit_code(has_violation, is_undecided))
}

fn get_exit_code(has_violation: bool, is_undecided: bool) -> u8 {
    match (has_violation, is_undecided) {
        (true, _) => EXIT_VIOLATION,
        (false, true) => EXIT_INCOMPLETE,
        (false, false) => 0,
    }
}

fn run_replay(checker: &Checker, arguments: &ReplayArguments) -> Result<u8, String> {
    let replay = checker.replay_trace(arguments)?;
    print_text(&replay.text);
    // Standard output does not depend on where the trace is.
    match pages::write_viewer(&replay, arguments) {
        Ok(Some(path)) => eprintln!("view it in a browser: {}", path.display()),
        Ok(None) => {}
        Err(message) if arguments.html.is_some() => return Err(message),
        Err(message) => eprintln!("warning: {message}; choose another file with --html"),
    }
    Ok(match replay.end {
        ReplayEnd::Passed => 0,
        ReplayEnd::Violation(found) if found.kind == ViolationKind::Undecided => EXIT_INCOMPLETE,
        ReplayEnd::Violation(_) => EXIT_VIOLATION,
        ReplayEnd::Diverged(_) => EXIT_USAGE,
    })
}
