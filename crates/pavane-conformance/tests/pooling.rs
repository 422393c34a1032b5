//! The totals of the differential test count the programs of a round that was stopped.

use clap::ValueEnum;
use pavane_conformance::differential::Report;
use pavane_conformance::production::Mechanism;
use std::path::Path;
use std::process::Command;

#[test]
fn a_started_program_without_a_report_fails_the_pool() {
    let mut report = Report::default();
    for &mechanism in Mechanism::value_variants() {
        report.counts.add(mechanism, 1);
    }
    let report = serde_json::to_string(&report).unwrap();
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("pooled-reports.jsonl");
    for (seeds, expected_count) in [("[0]", 0), ("[0, 1, 2]", 2)] {
        std::fs::write(&path, format!("{{\"started_seeds\": {seeds}}}\n{report}\n")).unwrap();
        let output = Command::new(env!("CARGO_BIN_EXE_pavane-conformance"))
            .args(["--differential", "--pool"])
            .arg(&path)
            .output()
            .unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(
            text.contains(&format!("have no report: {expected_count}\n")),
            "{output:?}"
        );
        assert_eq!(output.status.success(), expected_count == 0);
    }
}
