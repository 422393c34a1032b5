//! Trace files: replay in other processes, on changed code, and as regression tests.

use std::path::{Path, PathBuf};
use std::process::Command;

use pavane::checker::prelude::*;
use pavane::checker::trace::{Replay, ReplayEnd};
use pavane::checker::{CheckArguments, ReplayArguments, Trace};

use crate::faults::{create_lock_scenario, describe_system};
use crate::support::create_arguments;

const TRACE_VARIABLE: &str = "PAVANE_TEST_TRACE";

fn create_checker() -> Checker {
    let scenario =
        create_lock_scenario(4)
            .limit_timeouts(1)
            .allow_restarts("shard", 4, &[Disk::Intact]);
    Checker::new("test", describe_system(), &[scenario])
}

/// Finds the violation that a volatile lock allows, on many threads.
fn find_trace(directory: &tempfile::TempDir) -> PathBuf {
    let arguments = CheckArguments {
        threads: Some(8),
        volatile_field: vec!["Shard.lock".to_owned()],
        ..create_arguments(directory)
    };
    let reports = create_checker()
        .check_scenarios(&arguments, |_| {})
        .expect("the scenario is valid");
    reports[0]
        .trace_path
        .clone()
        .expect("the mutation is caught")
}

fn replay_file(path: &Path) -> Result<Replay, String> {
    create_checker().replay_trace(&ReplayArguments {
        trace: path.to_owned(),
        ..ReplayArguments::default()
    })
}

/// As a child process, this test writes the replay of the trace that its parent names.
#[test]
fn a_trace_replays_byte_identically_in_a_hundred_processes() {
    if let Some(path) = std::env::var_os(TRACE_VARIABLE).map(PathBuf::from) {
        return std::fs::write(path.with_extension("txt"), replay_file(&path).unwrap().text)
            .unwrap();
    }
    let directory = tempfile::tempdir().unwrap();
    let path = find_trace(&directory);
    let expected = replay_file(&path).unwrap().text;
    for _ in 0..100 {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([
            "--exact",
            "traces::a_trace_replays_byte_identically_in_a_hundred_processes",
        ]);
        assert!(
            command
                .env(TRACE_VARIABLE, &path)
                .output()
                .unwrap()
                .status
                .success()
        );
        assert_eq!(
            std::fs::read_to_string(path.with_extension("txt")).unwrap(),
            expected
        );
        std::fs::remove_file(path.with_extension("txt")).unwrap();
    }
}

#[test]
fn a_trace_is_minimal_and_shows_lines_messages_and_changes() {
    let directory = tempfile::tempdir().unwrap();
    let path = find_trace(&directory);
    // The request, and a restart, a receive and a reply for each shard.
    assert_eq!(Trace::load(&path).unwrap().steps.len(), 1 + 3 * 4);
    let text = replay_file(&path).unwrap().text;
    for expected in [
        "faults.rs:",
        "sends coordinator#0 -> shard#1 acquire",
        "~ Shard.lock: Some(2)",
        "answers acquire of client 0: true",
    ] {
        assert!(text.contains(expected), "{expected} is missing from {text}");
    }
}

#[test]
fn on_repaired_code_a_replay_diverges_and_the_regression_test_passes() {
    let directory = tempfile::tempdir().unwrap();
    let path = find_trace(&directory);
    Trace {
        volatile_fields: Vec::new(),
        ..Trace::load(&path).unwrap()
    }
    .save(&path)
    .unwrap();
    assert!(
        matches!(replay_file(&path).unwrap().end, ReplayEnd::Diverged(cause) if cause.contains("another result"))
    );
    create_checker().assert_trace_passes(&path);
}

#[test]
#[should_panic(expected = "two transactions hold the locks")]
fn the_regression_test_fails_while_the_bug_exists() {
    let directory = tempfile::tempdir().unwrap();
    let checker = Checker::new(
        "test",
        describe_system(),
        &[create_lock_scenario(2).allow_restarts("shard", 2, &[Disk::Empty])],
    );
    let reports = checker
        .check_scenarios(&create_arguments(&directory), |_| {})
        .unwrap();
    checker.assert_trace_passes(reports[0].trace_path.as_ref().unwrap());
}

#[test]
fn the_peak_in_flight_has_a_witness() {
    let directory = tempfile::tempdir().unwrap();
    let reports = create_checker()
        .check_scenarios(&create_arguments(&directory), |_| {})
        .unwrap();
    let replay = replay_file(reports[0].peak_trace_path.as_ref().unwrap()).unwrap();
    assert_eq!(
        (
            replay.end,
            replay.text.matches("sends ").count(),
            reports[0].peak_in_flight
        ),
        (ReplayEnd::Passed, 4, 4)
    );
}

#[test]
fn a_trace_file_tolerates_a_bom_and_crlf_and_names_other_defects() {
    let directory = tempfile::tempdir().unwrap();
    let path = find_trace(&directory);
    let text = std::fs::read_to_string(&path).unwrap();
    let replay_text = |text: String| {
        std::fs::write(&path, text).unwrap();
        replay_file(&path)
    };
    assert!(matches!(
        replay_text(format!("\u{feff}{}", text.replace('\n', "\r\n")))
            .unwrap()
            .end,
        ReplayEnd::Violation(_)
    ));
    let version_field = format!("\"version\": {}", pavane_checker::trace::FORMAT_VERSION);
    assert!(
        replay_text(text.replace(&version_field, "\"version\": 9"))
            .unwrap_err()
            .contains("version 9, expected 1")
    );
    assert!(
        replay_text(text[..text.len() / 2].to_owned())
            .unwrap_err()
            .contains("line")
    );
    assert!(
        replay_text(text.replace("\"faults\"", "\"other\""))
            .unwrap_err()
            .contains("no scenario `other`")
    );
    assert!(matches!(
        replay_text(text.replace("\"node\": 0", "\"node\": 99"))
            .unwrap()
            .end,
        ReplayEnd::Diverged(_)
    ));
}
