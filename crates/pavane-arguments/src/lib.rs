//! The flags of `pavane check` and `pavane replay`. The command parses them too, and need not link the checker.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The variable that lists, like `PATH`, the directories that `file!()` is relative to. The first
/// that has a file provides it, so the patched files of a mutation can hide the originals.
pub const SOURCE_PATH_VARIABLE: &str = "PAVANE_SOURCE_PATH";

/// When a scenario runs. Each suite includes those before it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum Suite {
    /// After every edit.
    #[default]
    Quick,
    /// Before a release.
    Nightly,
    /// Scenarios that may not finish in a night.
    Extended,
}

/// A search algorithm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Engine {
    /// Parallel breadth-first search with state hashing, symmetry and deferred silent steps.
    Stateful,
    /// Source-set DPOR with sleep sets, state hashing and symmetry.
    Dpor,
    /// Decoupled search, for quorum protocols with many nodes.
    Decoupled,
    /// The unreduced reference explorer.
    Oracle,
    /// Seeded random schedules. The result is never complete.
    Random,
}

/// A reduction that `--disable` turns off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Reduction {
    /// The cache of visited states (DPOR engine only).
    Hashing,
    /// Permutations of interchangeable nodes.
    Symmetry,
    /// The removal of messages that can never be received.
    DeadMessages,
    /// The deferral of silent steps, and gathers as one step.
    Deferral,
    /// The deferral of steps that only a pair invariant can see.
    DeferredViews,
    /// The early delivery of messages that can never have an effect again.
    StaleMessages,
    /// Sleep sets.
    SleepSets,
    /// Source sets.
    SourceSets,
    /// The inclusion test between decoupled states.
    Subsumption,
    /// Replies that stay with their sender until the gather ends.
    HeldReplies,
    /// Many-to-one messages that stay with their sender until their delivery.
    HeldMessages,
    /// Counted replies to a gather without a join, or with member ids.
    PooledReplies,
    /// Quorums as constraints instead of subsets.
    CountedQuorums,
    /// Groups of replicas as one member.
    MergedGroups,
    /// Answered messages that stay in a decoupled configuration.
    AnsweredMessages,
    /// Silent ends of gathers as local steps of a decoupled state.
    OptionalEnds,
    /// Every earlier disk in one decoupled configuration.
    CollectedBackups,
    /// Permutations of the nodes of an `ordered` family whose indices no code reads.
    IndexedSymmetry,
    /// The check of deposed leaders outside decoupled search.
    SeparateLeaders,
    /// Quorums as constraints for gathers without a join.
    CountedReplies,
    /// The omission of steps that only end frames.
    InertSteps,
    /// The inclusion test between decoupled states with different spent budgets.
    SpentBudgets,
    /// Instances that are numbered by their request.
    RequestIds,
    /// Restarts that keep an unused boot nonce.
    UnusedNonces,
    /// The static decision that the collector has no work.
    IdleCollector,
    /// The reuse of a step for equal states of its roles, and of a restart for an equal disk.
    StepMemo,
}

/// The flags of `pavane check`.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct CheckArguments {
    /// Runs this scenario, at every size unless the name ends in one. Repeatable
    #[arg(long, value_name = "NAME", conflicts_with = "suite")]
    pub scenario: Vec<String>,
    /// Runs this suite and those before it [default: quick]
    #[arg(long, value_enum)]
    pub suite: Option<Suite>,
    /// Prints the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Lists the selected scenarios without running them
    #[arg(long)]
    pub list: bool,
    /// Lists the statements, branches and crash points that were not reached, and writes
    /// coverage.html, which marks them in the source, to the trace directory
    #[arg(long)]
    pub coverage: bool,
    /// Compares random schedules with the global program, instead of searching
    #[arg(long)]
    pub conformance: bool,
    /// Also prints the bounds, assumptions, engine, reductions and coverage of each scenario
    #[arg(long)]
    pub verbose: bool,
    /// Shows no progress
    #[arg(long)]
    pub quiet: bool,
    /// Overrides the engine of each scenario
    #[arg(long, value_enum)]
    pub engine: Option<Engine>,
    /// Without a chosen engine, starts decoupled search beside the stateful one after this many states,
    /// or else after 2 seconds [default: 3000000]
    #[arg(long, value_name = "STATES")]
    pub switch_after: Option<u64>,
    /// Turns reductions off
    #[arg(long, value_enum, value_delimiter = ',', value_name = "REDUCTION")]
    pub disable: Vec<Reduction>,
    /// The number of threads [default: all cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: Option<u16>,
    /// The memory limit, such as 512M or 96G [default: three quarters of what is available]
    #[arg(long, value_name = "SIZE", value_parser = CheckArguments::parse_size)]
    pub memory: Option<usize>,
    /// The largest size of the state cache [default: half the memory limit]
    #[arg(long, value_name = "SIZE", value_parser = CheckArguments::parse_size)]
    pub cache: Option<usize>,
    /// Ends each scenario as incomplete after this time
    #[arg(long, value_name = "SECONDS", value_parser = CheckArguments::parse_seconds)]
    pub time_limit: Option<Duration>,
    /// Reports a step that runs longer than this as non-termination [default: 30]
    #[arg(long, value_name = "SECONDS", value_parser = CheckArguments::parse_seconds)]
    pub step_timeout: Option<Duration>,
    /// The length of the longest execution [default: 10000; 2000 for random schedules]
    #[arg(long, value_name = "STEPS")]
    pub depth_limit: Option<usize>,
    /// The seed of random schedules
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The number of random schedules [default: 1000]
    #[arg(long, value_name = "N")]
    pub schedules: Option<u64>,
    /// Runs only every N-th of the selected scenarios, beginning with number I, from 1. With --results
    /// the shares have similar durations instead, and --list then shows those
    #[arg(long, value_name = "I/N", value_parser = CheckArguments::parse_partition)]
    pub partition: Option<(usize, usize)>,
    /// Saves unfinished searches in this directory, and resumes them from it. The random and oracle engines save nothing
    #[arg(long, value_name = "DIRECTORY")]
    pub checkpoint: Option<PathBuf>,
    /// The time between two checkpoints [default: 600]
    #[arg(long, value_name = "SECONDS", value_parser = CheckArguments::parse_seconds)]
    pub checkpoint_interval: Option<Duration>,
    /// Writes traces to this directory [default: $PAVANE_TRACE_DIRECTORY, or target/pavane/traces]
    #[arg(long, value_name = "DIRECTORY")]
    pub trace_directory: Option<PathBuf>,
    /// Names a mutation of the protocol, which the scenario is expected to catch
    #[arg(long, value_name = "NAME")]
    pub mutation: Option<String>,
    /// Resets this durable field at every restart. Repeatable
    #[arg(long, value_name = "ROLE.FIELD")]
    pub volatile_field: Vec<String>,
}

/// The flags of `pavane replay`.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ReplayArguments {
    /// The trace file
    pub trace: PathBuf,
    /// Writes the HTML viewer to this file [default: beside the trace, unless the replay diverges]
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
    /// Writes no HTML viewer
    #[arg(long, conflicts_with = "html")]
    pub no_html: bool,
    /// Reports a step that runs longer than this as non-termination [default: 30]
    #[arg(long, value_name = "SECONDS", value_parser = CheckArguments::parse_seconds)]
    pub step_timeout: Option<Duration>,
    /// Follows the trace of a mutation as far as the code without it allows, and prints nothing
    #[arg(long, hide = true)]
    pub without_mutation: bool,
}

impl CheckArguments {
    /// Parses a number of bytes, such as `512M`.
    pub fn parse_size(text: &str) -> Result<usize, String> {
        let digit_count = text.bytes().take_while(u8::is_ascii_digit).count();
        let (digits, unit) = text.split_at(digit_count);
        let unit = unit.trim().to_ascii_uppercase();
        let prefix = unit.trim_end_matches('B').trim_end_matches('I');
        let exponent = ["", "K", "M", "G", "T"]
            .iter()
            .position(|known| *known == prefix);
        let size = digits.parse::<usize>().ok().zip(exponent);
        let size = size.and_then(|(number, exponent)| number.checked_mul(1 << (10 * exponent)));
        size.filter(|&size| size > 0)
            .ok_or_else(|| "expected a positive size such as 512M or 96G".to_owned())
    }

    /// Parses a number of seconds.
    pub fn parse_seconds(text: &str) -> Result<Duration, String> {
        let duration = text
            .parse()
            .ok()
            .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        let duration = duration.filter(|duration| duration.as_secs() < u64::from(u32::MAX));
        duration.ok_or_else(|| "expected a number of seconds, such as 30 or 0.5".to_owned())
    }

    /// Parses `I/N`, with `I` from 1 to `N`.
    pub fn parse_partition(text: &str) -> Result<(usize, usize), String> {
        let parts = text
            .split_once('/')
            .and_then(|(i, n)| Some((i.parse().ok()?, n.parse().ok()?)));
        let parts = parts.filter(|&(index, count)| (1..=count).contains(&index));
        parts.ok_or_else(|| "expected I/N with I from 1 to N, such as 2/8".to_owned())
    }
}
