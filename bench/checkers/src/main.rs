//! Runs Pavane's checker beside Stateright, SPIN and TraceForge on the same protocols and bounds.
//!
//! Each run is a child process with a time limit. The tools take turns, so that they see the same load.

mod choreographies;
mod pavane_models;
mod results;
mod spin;
mod stateright_models;
mod traceforge_models;

use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use pavane::checker::search::Engine;

use self::results::Series;

/// The allocator of `pavane check`. Stateright and TraceForge get it too.
#[global_allocator]
static ALLOCATOR: pavane::runtime::Allocator = pavane::runtime::Allocator;

/// The exit code of `timeout` when the time is over.
const TIMEOUT_EXIT_CODE: i32 = 124;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Specification {
    TwoPhase,
    Paxos,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Tool {
    /// Pavane's stateful engine
    Stateful,
    /// Pavane's decoupled engine
    Decoupled,
    /// Stateright's depth-first search, the one that has symmetry
    StaterightDfs,
    /// Stateright's breadth-first search
    StaterightBfs,
    Spin,
    Traceforge,
}

impl Tool {
    fn is_peer(self) -> bool {
        !matches!(self, Self::Stateful | Self::Decoupled)
    }

    fn get_name(self) -> String {
        let value = self.to_possible_value().expect("no tool is hidden");
        value.get_name().to_owned()
    }

    fn supports_job(self, job: &Job) -> bool {
        match self {
            Self::Decoupled | Self::Traceforge => job.uses_reductions,
            Self::StaterightBfs => !job.uses_reductions,
            Self::Stateful | Self::StaterightDfs | Self::Spin => true,
        }
    }
}

#[derive(clap::Args)]
struct Job {
    specification: Specification,
    /// The number of resource managers (at most 30) or acceptors (at most 15)
    member_count: usize,
    /// The number of ballots of Paxos, at most 3
    #[arg(long = "ballots", default_value_t = 3)]
    ballot_count: usize,
    /// Uses hashing as the only reduction, so that every tool explores the same states
    #[arg(long = "hashing-only", action = clap::ArgAction::SetFalse)]
    uses_reductions: bool,
}

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    job: Job,
    /// The numbers of threads. Each tool runs with each
    #[arg(long, value_delimiter = ',', default_value = "8")]
    threads: Vec<std::num::NonZeroU16>,
    /// The tools [default: all that support the job]
    #[arg(long, value_delimiter = ',')]
    tools: Vec<Tool>,
    /// The number of runs of each tool. One that reaches the time limit is not run again
    #[arg(long, default_value = "3")]
    repeats: std::num::NonZeroUsize,
    /// The time limit of one run, in seconds
    #[arg(long, default_value = "120")]
    time_limit: std::num::NonZeroU32,
    /// Runs this tool once in this process, and prints its count
    #[arg(long, hide = true, requires = "child_threads")]
    child: Option<Tool>,
    #[arg(long, hide = true)]
    child_threads: Option<usize>,
}

/// Returns the count of states or executions and the seconds, or `None` at the time limit.
fn measure_run(tool: Tool, command: &Command, time_limit: u32) -> Result<Option<(u64, f64)>> {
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

fn create_command(job: &Job, tool: Tool, thread_count: usize, directory: &Path) -> Result<Command> {
    if tool == Tool::Spin {
        return spin::build_verifier(job, thread_count, &directory.join(thread_count.to_string()));
    }
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1));
    command.args([
        "--child",
        &tool.get_name(),
        "--child-threads",
        &thread_count.to_string(),
    ]);
    Ok(command)
}

fn compare_tools(arguments: &Arguments) -> Result<()> {
    let (job, directory) = (&arguments.job, tempfile::tempdir()?);
    let (mut commands, mut all_series) = (Vec::new(), Vec::new());
    for &tool in Tool::value_variants() {
        if tool.supports_job(job) && (arguments.tools.is_empty() || arguments.tools.contains(&tool))
        {
            for thread_count in arguments.threads.iter().map(|count| count.get().into()) {
                commands.push(create_command(job, tool, thread_count, directory.path())?);
                all_series.push(Series::new(tool, thread_count));
            }
        }
    }
    let time_limit = arguments.time_limit.get();
    for _ in 0..arguments.repeats.get() {
        for (series, command) in all_series.iter_mut().zip(&commands) {
            if series.is_finished() {
                series.add_run(measure_run(series.tool, command, time_limit)?, time_limit);
            }
        }
    }
    results::print_results(job, &all_series)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let job = &arguments.job;
    let member_limit = match job.specification {
        Specification::TwoPhase => 30,
        Specification::Paxos => stateright_models::ACCEPTOR_LIMIT,
    };
    let (member_count, ballot_count) = (job.member_count, job.ballot_count);
    ensure!(
        (2..=member_limit).contains(&member_count),
        "MEMBER_COUNT is {member_count}, expected 2 to {member_limit}"
    );
    ensure!(
        (1..=3).contains(&ballot_count),
        "--ballots is {ballot_count}, expected 1 to 3"
    );
    let thread_count = arguments.child_threads.unwrap_or(1);
    let count = match arguments.child {
        Some(Tool::Stateful) => pavane_models::run_job(job, Engine::Stateful, thread_count),
        Some(Tool::Decoupled) => pavane_models::run_job(job, Engine::Decoupled, thread_count),
        Some(tool @ (Tool::StaterightDfs | Tool::StaterightBfs)) => {
            stateright_models::run_job(job, tool, thread_count)
        }
        Some(Tool::Traceforge) => traceforge_models::run_job(job, thread_count),
        Some(Tool::Spin) | None => return compare_tools(&arguments),
    };
    println!("{count}");
    Ok(())
}
