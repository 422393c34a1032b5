//! The full run of the differential test.

use crate::Arguments;
use crate::batch::Package;
use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use pavane_conformance::differential::{OutcomeKind, Report, Verdict};
use pavane_conformance::extension::{emit_extended_batch, emit_extended_choreography};
use pavane_conformance::production::{Counts, Mechanism};
use pavane_conformance::source::{PATH_LIMIT, generate_program};
use pavane_semantics::list_behaviours;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

/// One line of the file of `--output`.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum OutputLine {
    /// It precedes a round, so that the programs of a stopped round still count.
    Round {
        started_seeds: Vec<u64>,
    },
    Report(Report),
}

/// Returns whether the checker missed no outcome, and every mechanism acted.
pub fn compare_programs(package: &Package, arguments: &Arguments) -> Result<bool> {
    let create_file = |path: &PathBuf| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let mut output = arguments.output.as_ref().map(create_file).transpose()?;
    let (mut refused_count, mut panic_count) = (0, 0);
    let mut programs = (arguments.first_seed..).filter_map(|seed| {
        let result = std::panic::catch_unwind(|| {
            list_behaviours(&generate_program(seed), PATH_LIMIT).ok()?;
            Some(emit_extended_choreography(seed))
        });
        let items = result.unwrap_or_else(|_| {
            println!("seed {seed}: the compiler panics");
            panic_count += 1;
            None
        })?;
        refused_count += usize::from(items.is_none());
        Some((seed, items?))
    });
    let emit_executable = |batch: &[(u64, String)]| {
        emit_extended_batch(batch)
            + "fn main() { pavane_conformance::differential::print_reports(list_subjects()); }"
    };
    let planted = arguments
        .plant
        .and_then(|planted| planted.to_possible_value());
    let mut reports = Vec::<Report>::new();
    let mut programs = programs.by_ref().take(arguments.count);
    let mut generate_round = || Vec::from_iter(programs.by_ref().take(package.get_round_size()));
    let (mut round, argument) = (
        generate_round(),
        planted.as_ref().map(|value| value.get_name()),
    );
    let mut has_passed = false;
    while !round.is_empty() {
        println!("programs started: {}", reports.len() + round.len());
        if let Some(output) = &mut output {
            let started_seeds = round.iter().map(|program| program.0).collect();
            writeln!(
                output,
                "{}",
                serde_json::to_string(&OutputLine::Round { started_seeds })?
            )?;
        }
        let result;
        (round, result) = std::thread::scope(|scope| {
            let runner =
                scope.spawn(|| package.run_programs::<Report>(&round, emit_executable, argument));
            (
                generate_round(),
                runner.join().expect("the runner does not panic"),
            )
        });
        for report in result? {
            report
                .list_failures()
                .for_each(|failure| println!("{failure}"));
            if let Some(output) = &mut output {
                writeln!(output, "{}", serde_json::to_string(&report)?)?;
            }
            reports.push(report);
        }
        eprintln!("checked {} of {} programs", reports.len(), arguments.count);
        has_passed = print_totals(&reports);
    }
    println!("programs refused by the compiler: {refused_count}");
    Ok(has_passed && panic_count == 0)
}

/// Prints the failures and totals of the reports in `paths`, and returns whether they pass and
/// cover every started program.
pub fn pool_reports(paths: &[PathBuf]) -> Result<bool> {
    let (mut reports, mut seeds) = (Vec::new(), BTreeSet::new());
    let mut all_started_seeds = BTreeSet::new();
    for path in paths {
        let describe_error = || format!("cannot read {}", path.display());
        for line in fs::read_to_string(path)
            .with_context(describe_error)?
            .lines()
        {
            let report = match serde_json::from_str(line).with_context(describe_error)? {
                OutputLine::Report(report) => report,
                OutputLine::Round { started_seeds } => {
                    all_started_seeds.extend(started_seeds);
                    continue;
                }
            };
            ensure!(
                seeds.insert(report.seed),
                "seed {} occurs a second time in {}",
                report.seed,
                path.display()
            );
            report
                .list_failures()
                .for_each(|failure| println!("{failure}"));
            reports.push(report);
        }
    }
    let has_passed = print_totals(&reports);
    let unfinished_count = all_started_seeds.difference(&seeds).count();
    println!("programs that were started and have no report: {unfinished_count}");
    Ok(has_passed && unfinished_count == 0)
}

/// Returns whether `reports` pass. It runs after each round, so an interrupted run keeps its counts.
fn print_totals(reports: &[Report]) -> bool {
    let (mut counts, mut verdict_counts) = (
        Counts::default(),
        BTreeMap::<OutcomeKind, [usize; 3]>::new(),
    );
    for report in reports {
        counts.add_all(&report.counts);
        for (kind, verdict) in &report.verdicts {
            let index = match verdict {
                Verdict::Reached => 0,
                Verdict::Undecided => 1,
                Verdict::Failed(_) => 2,
            };
            verdict_counts.entry(*kind).or_default()[index] += 1;
        }
    }
    let failure_count = reports
        .iter()
        .filter(|report| report.list_failures().next().is_some())
        .count();
    println!(
        "last seed: {}",
        reports.iter().map(|report| report.seed).fold(0, u64::max)
    );
    println!(
        "programs compared: {}\n  with a failure: {failure_count}",
        reports.len()
    );
    println!(
        "states: {}",
        reports.iter().map(|report| report.state_count).sum::<u64>()
    );
    for (kind, [reached_count, undecided_count, failed_count]) in verdict_counts {
        println!(
            "{kind:?}: {reached_count} reached, {undecided_count} undecided, {failed_count} failed"
        );
    }
    for &mechanism in Mechanism::value_variants() {
        println!("{mechanism:?}: {}", counts.get(mechanism));
    }
    let missing = counts.list_missing();
    if !missing.is_empty() {
        println!("mechanisms that never acted: {missing:?}");
    }
    failure_count == 0 && missing.is_empty()
}
