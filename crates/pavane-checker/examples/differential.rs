//! Compares every combination of reductions with the oracle on many random protocols.

use std::process::ExitCode;

use clap::Parser;
use pavane_checker::testing::campaign::run_campaign;

#[derive(Parser)]
struct Arguments {
    /// The number of protocols
    #[arg(long, default_value_t = 10_000)]
    protocols: usize,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of threads
    #[arg(long, default_value = "8")]
    threads: std::num::NonZeroUsize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let thread_count = arguments.threads.get();
    let run_share = |thread: usize| {
        let seeds = (arguments.seed + thread as u64..).step_by(thread_count);
        run_campaign(
            seeds,
            (arguments.protocols + thread_count - 1 - thread) / thread_count,
        )
    };
    let results: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count)
            .map(|thread| scope.spawn(move || run_share(thread)))
            .collect();
        workers
            .into_iter()
            .map(|worker| worker.join().expect("a campaign does not panic"))
            .collect()
    });
    let failures: Vec<_> = results.iter().flat_map(|result| &result.failures).collect();
    failures.iter().for_each(|failure| println!("{failure}"));
    println!(
        "{} protocols ({} with a violation): {} searches agree with the oracle, {} disagree, {} hit their state limit",
        results
            .iter()
            .map(|result| result.protocol_count)
            .sum::<usize>(),
        results
            .iter()
            .map(|result| result.violating_count)
            .sum::<usize>(),
        results
            .iter()
            .map(|result| result.agreement_count)
            .sum::<usize>(),
        failures.len(),
        results
            .iter()
            .map(|result| result.unfinished_count)
            .sum::<usize>(),
    );
    if failures.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
