//! Runs Pavane's stateful engine beside Stateright, SPIN and TraceForge on the same specifications.
//!
//! Each run is a child process with a time limit. The tools take turns, so that they see the same load.

mod spin;
mod stateright_models;
mod traceforge_models;

use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use pavane_checker::machine::Machine;
use pavane_checker::search::{Reductions, SearchOptions};
use pavane_checker::testing::specifications::{create_paxos, create_two_phase};
use pavane_checker::transitions::Transitions;

/// The exit code of `timeout` when the time is over.
const TIMEOUT_EXIT_CODE: i32 = 124;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Specification {
    TwoPhase,
    Paxos,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Tool {
    Pavane,
    Stateright,
    Spin,
    Traceforge,
}

#[derive(clap::Args)]
struct Job {
    specification: Specification,
    /// The number of resource managers (at most 30), or of ballots (at most 3)
    size: usize,
    /// Uses hashing as the only reduction, which leaves out TraceForge
    #[arg(long = "hashing-only", action = clap::ArgAction::SetFalse)]
    uses_reductions: bool,
    /// The number of threads of each tool
    #[arg(long = "threads", default_value_t = 8)]
    thread_count: usize,
}

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    job: Job,
    /// The number of runs of each tool
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// The time limit of one run, in seconds
    #[arg(long, default_value_t = 120)]
    time_limit: u64,
    /// Runs this tool once in this process, and prints its count
    #[arg(long, hide = true)]
    child: Option<Tool>,
}

fn run_pavane(job: &Job) -> u64 {
    let machine: Arc<dyn Machine> = match job.specification {
        Specification::TwoPhase => Arc::new(create_two_phase(job.size)),
        Specification::Paxos => Arc::new(create_paxos(job.size)),
    };
    // The specification of Paxos itself has no dead messages and an atomic gather.
    let is_paxos = job.specification == Specification::Paxos;
    let least = Reductions {
        dead_messages: is_paxos,
        deferral: is_paxos,
        ..Reductions::NONE
    };
    let options = SearchOptions {
        thread_count: job.thread_count,
        reductions: if job.uses_reductions {
            Reductions::ALL
        } else {
            least
        },
        cache_bytes: usize::MAX,
        ..SearchOptions::default()
    };
    let result = pavane_checker::stateful::explore(&Transitions::new(machine), &options);
    assert!(result.counterexample.is_none() && result.incomplete_reason.is_none());
    result.state_count
}

/// Returns the count of states or executions and the seconds, or `None` at the time limit.
fn measure_run(tool: Tool, command: &Command, time_limit: u64) -> Result<Option<(u64, f64)>> {
    let mut limited = Command::new("timeout");
    limited
        .arg(time_limit.to_string())
        .arg(command.get_program())
        .args(command.get_args());
    limited.current_dir(command.get_current_dir().unwrap_or(".".as_ref()));
    let start = Instant::now();
    let output = limited.output().context("cannot run timeout")?;
    let (seconds, text) = (
        start.elapsed().as_secs_f64(),
        String::from_utf8_lossy(&output.stdout),
    );
    if output.status.code() == Some(TIMEOUT_EXIT_CODE) {
        return Ok(None);
    }
    let count = match tool {
        Tool::Spin => spin::parse_state_count(&text),
        _ => text.lines().last().and_then(|line| line.parse().ok()),
    };
    let describe_failure = || {
        format!(
            "{tool:?} did not finish: {text}{}",
            String::from_utf8_lossy(&output.stderr)
        )
    };
    Ok(Some((count.with_context(describe_failure)?, seconds)))
}

fn compare_tools(arguments: &Arguments) -> Result<()> {
    let (job, directory) = (&arguments.job, tempfile::tempdir()?);
    let mut commands = Vec::new();
    for &tool in Tool::value_variants()
        .iter()
        .filter(|&&tool| job.uses_reductions || tool != Tool::Traceforge)
    {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(std::env::args_os().skip(1))
            .args(["--child", &format!("{tool:?}").to_lowercase()]);
        commands.push((
            tool,
            if tool == Tool::Spin {
                spin::build_verifier(job, directory.path())?
            } else {
                command
            },
        ));
    }
    println!(
        "{:<12}{:>14}{:>12}{:>14}",
        "tool", "count", "seconds", "count/s"
    );
    for _ in 0..arguments.repeats {
        for (tool, command) in &commands {
            let name = format!("{tool:?}");
            match measure_run(*tool, command, arguments.time_limit)? {
                Some((count, seconds)) => println!(
                    "{name:<12}{count:>14}{seconds:>12.3}{:>14.0}",
                    count as f64 / seconds
                ),
                None => println!(
                    "{name:<12}{:>14}{:>12}",
                    "unfinished",
                    format!(">{}", arguments.time_limit)
                ),
            }
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let job = &arguments.job;
    let size_limit = if job.specification == Specification::Paxos {
        3
    } else {
        30
    };
    ensure!(
        (1..=size_limit).contains(&job.size),
        "size is {}, expected 1 to {size_limit}",
        job.size
    );
    ensure!(job.thread_count > 0, "--threads is 0, expected at least 1");
    let count = match arguments.child {
        Some(Tool::Pavane) => run_pavane(job),
        Some(Tool::Stateright) => stateright_models::run_job(job),
        Some(Tool::Traceforge) => traceforge_models::run_job(job),
        Some(Tool::Spin) | None => return compare_tools(&arguments),
    };
    println!("{count}");
    Ok(())
}
