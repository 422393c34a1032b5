//! The two protocols as message-passing threads, which is the form that TraceForge checks.
//!
//! Both allow fewer behaviours than the specifications: the transaction manager waits for every
//! vote, and every ballot starts.

use traceforge::thread::{self, ThreadId};
use traceforge::{Config, ConsType, nondet, recv_msg_block, send_msg};

use crate::{Job, Specification};

fn run_two_phase(manager_count: usize) {
    let coordinator = thread::current().id();
    let run_manager = move || {
        let is_prepared = nondet();
        send_msg(coordinator, is_prepared);
        let is_committed: bool = recv_msg_block();
        assert!(is_prepared || !is_committed);
    };
    let managers: Vec<_> = (0..manager_count)
        .map(|_| thread::spawn(run_manager).thread().id())
        .collect();
    let prepared_count = (0..manager_count)
        .filter(|_| recv_msg_block::<bool>())
        .count();
    managers
        .iter()
        .for_each(|&manager| send_msg(manager, prepared_count == manager_count));
}

/// A ballot and a value.
type Vote = (usize, bool);

#[derive(Clone, Debug, PartialEq)]
enum Request {
    Prepare(usize, ThreadId),
    Accept(Vote),
}

fn run_acceptor(learner: ThreadId, ballot_count: usize) {
    let (mut highest, mut last_vote) = (None, None::<Vote>);
    for _ in 0..2 * ballot_count {
        match recv_msg_block() {
            Request::Prepare(ballot, leader) if Some(ballot) > highest => {
                highest = Some(ballot);
                send_msg(leader, last_vote);
            }
            Request::Accept(vote) if Some(vote.0) >= highest => {
                (highest, last_vote) = (Some(vote.0), Some(vote));
                send_msg(learner, vote);
            }
            _ => {}
        }
    }
}

fn run_leader(ballot: usize, acceptors: &[ThreadId]) {
    acceptors
        .iter()
        .for_each(|&acceptor| send_msg(acceptor, Request::Prepare(ballot, thread::current().id())));
    let promises = (0..=acceptors.len() / 2).map(|_| recv_msg_block::<Option<Vote>>());
    let last_vote = promises.max().flatten();
    let value = last_vote.map_or_else(nondet, |vote| vote.1);
    acceptors
        .iter()
        .for_each(|&acceptor| send_msg(acceptor, Request::Accept((ballot, value))));
}

fn run_paxos(acceptor_count: usize, ballot_count: usize) {
    let learner = thread::current().id();
    let spawn_acceptor = |_| {
        thread::spawn(move || run_acceptor(learner, ballot_count))
            .thread()
            .id()
    };
    let acceptors = Vec::from_iter((0..acceptor_count).map(spawn_acceptor));
    for ballot in 0..ballot_count {
        let acceptors = acceptors.clone();
        thread::spawn(move || run_leader(ballot, &acceptors));
    }
    let (mut votes, mut chosen) = (Vec::new(), None);
    for _ in 0..acceptor_count * ballot_count {
        let vote: Vote = recv_msg_block();
        if votes.iter().filter(|&&other| other == vote).count() >= acceptor_count / 2 {
            assert_eq!(*chosen.get_or_insert(vote.1), vote.1);
        }
        votes.push(vote);
    }
}

/// Returns the number of executions, complete or blocked.
pub fn run_job(job: &Job, thread_count: usize) -> u64 {
    let mut builder = Config::builder().with_cons_type(ConsType::Bag);
    if thread_count > 1 {
        builder = builder
            .with_parallel(true)
            .with_parallel_workers(thread_count);
    }
    let (specification, member_count, ballot_count) =
        (job.specification, job.member_count, job.ballot_count);
    let statistics = traceforge::verify(builder.build(), move || match specification {
        Specification::TwoPhase => run_two_phase(member_count),
        Specification::Paxos => run_paxos(member_count, ballot_count),
    });
    (statistics.execs + statistics.block) as u64
}
