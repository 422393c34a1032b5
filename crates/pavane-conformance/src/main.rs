//! The full run: generates, compiles and checks many random programs.

mod batch;
mod campaign;

use anyhow::Result;
use batch::Package;
use clap::Parser;
use pavane_conformance::Report;
use pavane_conformance::differential::PlantedDifference;
use pavane_conformance::extension::print_extended_program;
use pavane_conformance::source::{self, PlantedBug};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

/// Tests the projection of random choreographies against the reference semantics.
#[derive(Parser)]
struct Arguments {
    /// Compares production nodes with the checker instead.
    #[arg(long)]
    differential: bool,
    /// Plants a difference between the two, which must then cause failures.
    #[arg(long, requires = "differential")]
    plant: Option<PlantedDifference>,
    /// Writes the seeds of each round and the report of each program to this file, as lines of JSON.
    #[arg(long, value_name = "FILE", requires = "differential")]
    output: Option<PathBuf>,
    /// Prints the totals of these files of `--output`, and runs nothing.
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "differential")]
    pool: Vec<PathBuf>,
    /// The number of programs to compile and explore.
    #[arg(long, default_value_t = 11_200)]
    count: usize,
    /// The seed of the first program.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of programs for each kind of planted bug.
    #[arg(long, default_value_t = 40)]
    planted_count: usize,
    /// The number of cores to use.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Where the generated package is built.
    #[arg(long, default_value = "target/conformance")]
    build_directory: PathBuf,
    /// Prints the program of this seed, and exits.
    #[arg(long, value_name = "SEED")]
    print: Option<u64>,
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    if let Some(seed) = arguments.print {
        match arguments.differential {
            true => print!("{}", print_extended_program(seed)),
            false => print!("{}", source::print_program(&source::generate_program(seed))),
        }
        return Ok(ExitCode::SUCCESS);
    }
    if !arguments.pool.is_empty() {
        let has_passed = campaign::pool_reports(&arguments.pool)?;
        return Ok(ExitCode::from(u8::from(!has_passed)));
    }
    let package = Package::create(&arguments.build_directory, arguments.jobs.into())?;
    let has_passed = if arguments.differential {
        campaign::compare_programs(&package, &arguments)?
    } else {
        let detects_bugs = check_planted_bugs(&package, arguments.planted_count)?;
        check_random_programs(&package, &arguments)? && detects_bugs
    };
    Ok(if has_passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn check_random_programs(package: &Package, arguments: &Arguments) -> Result<bool> {
    let mut refused_seeds = BTreeMap::<String, Vec<u64>>::new();
    let mut programs = source::list_seeds(arguments.first_seed).filter_map(|seed| {
        match source::find_refusal(seed) {
            None => Some((seed, source::emit_choreography(seed))),
            Some(message) => {
                refused_seeds
                    .entry(message.replace(char::is_numeric, ""))
                    .or_default()
                    .push(seed);
                None
            }
        }
    });
    let mut reports = Vec::new();
    while reports.len() < arguments.count {
        let size = package
            .get_round_size()
            .min(arguments.count - reports.len());
        for report in package.check_programs(&Vec::from_iter(programs.by_ref().take(size)))? {
            if let Some(failure) = report.get_failure() {
                println!("seed {}: {failure}", report.seed);
            }
            reports.push(report);
        }
        eprintln!("checked {} of {} programs", reports.len(), arguments.count);
    }
    for (message, seeds) in &refused_seeds {
        println!(
            "refused {}, such as seed {}: {message}",
            seeds.len(),
            seeds[0]
        );
    }
    let sum_reports =
        |get_count: fn(&Report) -> usize| reports.iter().map(get_count).sum::<usize>();
    let failure_count = sum_reports(|report| report.get_failure().is_some().into());
    println!(
        "last seed: {}",
        reports
            .last()
            .map_or(arguments.first_seed, |report| report.seed)
    );
    println!(
        "programs refused by the compiler: {}",
        refused_seeds.values().flatten().count()
    );
    println!("programs explored: {}", reports.len());
    println!(
        "  exhaustively: {}",
        sum_reports(|report| (report.is_exhaustive && report.failure.is_none()).into())
    );
    println!("  with a failure: {failure_count}");
    println!(
        "  with entries for the collector: {} ({} entries)",
        sum_reports(|report| (report.collected_count > 0).into()),
        sum_reports(|report| report.collected_count)
    );
    println!("states: {}", sum_reports(|report| report.state_count));
    println!(
        "executions compared: {}",
        sum_reports(|report| report.execution_count)
    );
    println!(
        "fault-free behaviours: {}",
        sum_reports(|report| report.behaviour_count)
    );
    Ok(failure_count == 0)
}

/// A bug can land in an arm that no execution takes, so each kind need only be detected somewhere.
fn check_planted_bugs(package: &Package, program_count: usize) -> Result<bool> {
    let mut detects_all = true;
    for bug in PlantedBug::ALL.into_iter().filter(|_| program_count > 0) {
        let reports = package.check_programs(&source::list_faulty_programs(bug, program_count))?;
        let list_seeds = |is_listed: fn(&Report) -> bool| {
            Vec::from_iter(
                reports
                    .iter()
                    .filter(|report| is_listed(report))
                    .map(|report| report.seed),
            )
        };
        let detected = list_seeds(|report| report.failure.is_some());
        println!(
            "{bug:?}: detected in {} of {program_count} programs: {detected:?}",
            detected.len()
        );
        println!(
            "  not detected: {:?}",
            list_seeds(|report| report.failure.is_none())
        );
        println!(
            "  detected by `--conformance`: {}",
            list_seeds(|report| report.trace_failure.is_some()).len()
        );
        detects_all &= !detected.is_empty();
    }
    Ok(detects_all)
}
