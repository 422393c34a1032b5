//! Explores a published specification and prints the number of states and the rate.

use std::sync::Arc;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use pavane_checker::machine::Machine;
use pavane_checker::search::{Reductions, SearchOptions};
use pavane_checker::stateful;
use pavane_checker::testing::specifications::{create_paxos, create_two_phase};
use pavane_checker::transitions::Transitions;

#[derive(Clone, Copy, ValueEnum)]
enum Specification {
    TwoPhase,
    Paxos,
}

#[derive(Parser)]
struct Arguments {
    specification: Specification,
    /// The number of resource managers, or of ballots
    size: usize,
    /// Uses hashing as the only reduction
    #[arg(long)]
    hashing_only: bool,
    /// The number of threads
    #[arg(long, default_value = "1")]
    threads: std::num::NonZeroUsize,
}

fn main() {
    let arguments = Arguments::parse();
    let machine: Arc<dyn Machine> = match arguments.specification {
        Specification::TwoPhase => Arc::new(create_two_phase(arguments.size)),
        Specification::Paxos => Arc::new(create_paxos(arguments.size)),
    };
    let options = SearchOptions {
        thread_count: arguments.threads.get(),
        reductions: if arguments.hashing_only {
            Reductions::NONE
        } else {
            Reductions::ALL
        },
        cache_bytes: usize::MAX,
        ..SearchOptions::default()
    };
    let start = Instant::now();
    let result = stateful::explore(&Transitions::new(machine), &options);
    let seconds = start.elapsed().as_secs_f64();
    assert!(result.counterexample.is_none() && result.incomplete_reason.is_none());
    let (state_count, transition_count) = (result.state_count, result.transition_count);
    println!(
        "{state_count} states, {transition_count} transitions, {seconds:.3} s, {:.0} states/s",
        state_count as f64 / seconds
    );
}
