//! Runs Pavane's checker.

use std::sync::Arc;

use pavane::checker::machine::Machine;
use pavane::checker::run::Verdict;
use pavane::checker::search::{Engine, Reductions, SearchOptions};
use pavane::checker::testing::specifications::{create_paxos, create_two_phase};
use pavane::checker::transitions::Transitions;
use pavane::checker::{CheckArguments, Checker};

use crate::choreographies::{paxos, two_phase};
use crate::{Job, Specification};

/// Explores exactly the states of the specification, and returns their number.
fn explore_specification(job: &Job, thread_count: usize) -> u64 {
    let machine: Arc<dyn Machine> = match job.specification {
        Specification::TwoPhase => Arc::new(create_two_phase(job.member_count)),
        Specification::Paxos => Arc::new(create_paxos(job.member_count as u8, job.ballot_count)),
    };
    // The specification of Paxos itself has no dead messages and an atomic gather.
    let is_paxos = job.specification == Specification::Paxos;
    let options = SearchOptions {
        thread_count,
        reductions: Reductions {
            dead_messages: is_paxos,
            deferral: is_paxos,
            ..Reductions::NONE
        },
        cache_bytes: usize::MAX,
        ..SearchOptions::default()
    };
    let result = pavane::checker::stateful::explore(&Transitions::new(machine), &options);
    assert!(result.counterexample.is_none() && result.incomplete_reason.is_none());
    result.state_count
}

/// Checks the choreography as `pavane check` does, and returns the number of states.
fn check_choreography(job: &Job, engine: Engine, thread_count: usize) -> u64 {
    let (system, scenario) = match job.specification {
        Specification::TwoPhase => (
            two_phase::describe_system(),
            two_phase::create_scenario(job.member_count),
        ),
        Specification::Paxos => (
            paxos::describe_system(),
            paxos::create_scenario(job.member_count, job.ballot_count),
        ),
    };
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    let arguments = CheckArguments {
        engine: Some(engine),
        threads: Some(thread_count as u16),
        quiet: true,
        trace_directory: Some(directory.path().into()),
        ..CheckArguments::default()
    };
    let reports =
        Checker::new("checker-comparison", system, &[scenario]).check_scenarios(&arguments, |_| {});
    let report = &reports.expect("the scenario is valid")[0];
    assert!(report.result == Verdict::Passed, "{report}");
    report.state_count
}

/// Returns the number of states.
pub fn run_job(job: &Job, engine: Engine, thread_count: usize) -> u64 {
    match job.uses_reductions {
        true => check_choreography(job, engine, thread_count),
        false => explore_specification(job, thread_count),
    }
}
