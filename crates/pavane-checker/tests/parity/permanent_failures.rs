//! The other nodes must make progress while some are dead for good.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_engines_agree, assert_fails, assert_passes, check_with};

const TIMEOUT: Duration = Duration::from_secs(1);

choreography! {
    protocol Quorums;

    role Front[] { has_won: bool, is_candidate: bool, term: u64 }
    role Voter[] { has_voted: bool }
    role Lock { is_locked: bool }

    node front { Front }
    node voter { Voter }
    node lock { Lock }

    procedure collect_votes(vote_count: usize) -> bool at front: Front {
        let voters: [Voter] = front.(context.list_members::<Voter>());
        voters.{ self.has_voted = true; }
        voters.(()) -> front.votes: join () until count(vote_count) or timeout (TIMEOUT);
        return front.(votes.is_met());
    }

    on request write(vote_count: usize) at front: Front {
        let is_met: bool = call collect_votes(vote_count) at front;
        if front.(!is_met) { refuse front.(Refusal::new(RefusalKind::Unknown, "no quorum")); }
    }

    on request await_all_votes() at front: Front {
        let is_met: bool = call collect_votes(3) at front;
        wait front.(is_met || self.has_won);
    }

    on request await_election() at front: Front {
        front.{ self.is_candidate = true; }
        wait front.(self.has_won);
    }

    on timer elect at front: Front every (TIMEOUT) when (self.is_candidate && !self.has_won) {
        let is_met: bool = call collect_votes(3) at front;
        front.{ (self.has_won, self.term) = (is_met, self.term + 1); }
    }

    /// Only a failure between its two messages to the lock blocks the retry at another node.
    on request use_lock() at front: Front {
        let lock: Lock = front.(context.get_single_member::<Lock>());
        wait lock.(!self.is_locked);
        lock.{ self.is_locked = true; }
        lock.(()) -> front._: ();
        front.(()) -> lock._: ();
        lock.{ self.is_locked = false; }
    }
}

fn create_scenario(request: impl pavane::Call) -> Scenario {
    Scenario::new("quorums")
        .add_nodes(nodes::front(), 2)
        .add_nodes(nodes::voter(), 3)
        .add_nodes(nodes::lock(), 1)
        .add_request("front", request)
        .limit_abandonments(0)
        .allow_losses(0)
}

fn create_write(vote_count: usize, failure_count: usize) -> Scenario {
    create_scenario(write::Request { vote_count }).allow_permanent_failures("voter", failure_count)
}

#[test]
fn a_quorum_survives_exactly_the_failure_of_the_other_members() {
    for engine in [Engine::Stateful, Engine::Dpor, Engine::Oracle] {
        for failure_count in 0..3 {
            let create = |failures| create_write(3 - failure_count, failures).set_engine(engine);
            assert_passes(describe_system(), create(failure_count));
            assert_fails(
                describe_system(),
                create(failure_count + 1),
                ViolationKind::Progress,
            );
        }
    }
    assert_engines_agree(
        describe_system(),
        &create_write(2, 1).allow_permanent_failures("front", 1),
    );
}

#[test]
fn a_counterexample_shows_the_failure_and_the_cycle() {
    let (_, text) = check_with(describe_system(), create_write(3, 1), |_| {});
    let (prefix, cycle) = text.split_once("can repeat for ever").expect(&text);
    assert!(prefix.contains("fails permanently"), "{text}");
    assert_eq!(
        cycle.matches("times out in collect_votes").count(),
        1,
        "{text}"
    );
}

#[test]
fn a_node_can_fail_between_any_two_steps_and_its_client_retries_elsewhere() {
    let create =
        |count| create_scenario(use_lock::Request {}).allow_permanent_failures("front", count);
    assert_passes(describe_system(), create(0));
    assert_fails(describe_system(), create(1), ViolationKind::Progress);
}

#[test]
fn a_counterexample_shows_the_stuck_state() {
    let scenario =
        create_scenario(await_all_votes::Request {}).allow_permanent_failures("voter", 1);
    let (report, text) = check_with(describe_system(), scenario, |_| {});
    assert_eq!(report.result, Verdict::Violation, "{report}");
    let (_, stuck_state) = text.split_once("Still waiting:").expect(&text);
    assert!(stuck_state.contains("await_all_votes.front"), "{text}");
}

#[test]
fn elections_with_growing_terms_fail_at_the_progress_deadline() {
    let create = |count| {
        create_scenario(await_election::Request {})
            .allow_permanent_failures("voter", count)
            .require_progress_with_all_procedures()
    };
    assert_passes(describe_system(), create(0));
    assert_fails(describe_system(), create(1), ViolationKind::Progress);
    crate::assert_incomplete(
        describe_system(),
        create(1).set_progress_deadline(Duration::MAX),
        "never answered",
    );
}

#[test]
fn a_global_invariant_sees_a_failed_node_and_a_progress_goal_does_not() {
    let get_vote = |node: &NodeView| node.get_role::<Voter>().map(|voter| voter.has_voted);
    let scenario = create_write(2, 1)
        .add_global_invariant("three voters", get_vote, |votes: &[bool]| votes.len() == 3)
        .add_progress_goal("all have voted", get_vote, |votes: &[bool]| {
            !votes.contains(&false)
        });
    assert_passes(describe_system(), scenario);
}
