//! What the other nodes do while a role that runs with its log has no leader, or gets a new one.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_engines_agree, assert_fails, assert_passes};

const TIMEOUT: Duration = Duration::from_secs(3600);

choreography! {
    protocol Elections;

    role Front[] { timeout_count: u8, is_answered: bool }
    role Peer {}
    role Counter { durable value: Cell<u8> }
    /// Stands in for a replicated log of one node.
    role ManualLog {
        term: u64,
        commit_count: u64,
        /// The increments that an election has discarded.
        lost_count: u8,
        /// Whether an increment is committed.
        has_increment: bool,
        parameter election_timeout: Duration = TIMEOUT,
    }

    node front { Front }
    node peer { Peer }
    node counter { ManualLog, replicated Counter }

    on timer elect at log: ManualLog every (self.election_timeout) when (self.term < 3) {
        log.{
            self.lost_count += u8::from(!context.get_port().get_summary().is_empty() && !self.has_increment);
            self.term += 1;
            let port = context.get_port_mut();
            port.stop_role();
            port.start_role(self.term);
        }
    }

    on condition commit at log: ManualLog when (context.get_port().has_batch()) {
        log.{
            let port = context.get_port_mut();
            self.commit_count += u64::from(!port.take_batch().is_empty());
            self.has_increment |= !port.get_summary().is_empty();
            port.commit_batch(self.commit_count);
        }
    }

    on request ping() at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        counter.(()) -> front._: () timeout (TIMEOUT) else {
            front.{ self.timeout_count += 1; }
            return;
        }
        front.{ self.is_answered = true; }
    }

    durable on request increment() at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        counter.{ *self.value += 1; context.set_summary(&true); }
        counter.(()) -> front._: ();
        front.{ self.is_answered = true; }
    }

    /// The timeout awaits a role that is not replicated.
    on request ping_through_peer() at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        counter.(()) -> front._: ();
        let peer: Peer = front.(context.get_single_member::<Peer>());
        peer.(()) -> front._: () timeout (TIMEOUT) else {
            front.{ self.timeout_count += 1; }
            return;
        }
    }
}

fn create_nodes(front_count: usize) -> Scenario {
    Scenario::new("elections")
        .add_nodes(nodes::front(), front_count)
        .add_nodes(nodes::peer(), 1)
        .add_nodes(nodes::counter(), 1)
}

/// Returns a scenario with one change of leader, and the invariant that at most `limit` timeouts expire.
fn create_election(request: impl pavane::Call + Clone, limit: u8) -> Scenario {
    create_nodes(2)
        .add_setup(Setup::start("elect", "counter"))
        .limit_starts("elect", 1)
        .limit_abandonments(0)
        .add_request("front", request.clone())
        .add_request("front", request)
        .allow_deadlock()
        .add_global_invariant(
            "few timeouts expire",
            |node| Some(node.get_role::<Front>()?.timeout_count),
            move |counts| counts.iter().sum::<u8>() <= limit,
        )
}

#[test]
fn an_election_expires_the_timeouts_of_every_node() {
    let scenario = create_election(ping::Request {}, 2).add_global_invariant(
        "one front has no timeout",
        |node| Some(node.get_role::<Front>()?.timeout_count),
        |counts| counts.contains(&0),
    );
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
    assert_engines_agree(
        describe_system(),
        &create_election(ping::Request {}, 2).enable_leader_notices(),
    );
}

#[test]
fn an_election_does_not_expire_the_timeouts_that_await_other_roles() {
    assert_passes(
        describe_system(),
        create_election(ping_through_peer::Request {}, 1),
    );
}

#[test]
fn an_explicit_limit_also_bounds_the_timeouts_of_an_election() {
    let scenario = create_election(ping::Request {}, 1);
    assert_passes(describe_system(), scenario.clone().limit_timeouts(1));
    assert_passes(describe_system(), scenario.limit_timeouts_in("ping", 1));
}

#[test]
fn a_message_waits_for_a_leader_for_five_seconds() {
    let create_scenario = |seconds| {
        create_nodes(1)
            .set_parameter("election_timeout", Duration::from_secs(seconds))
            .add_request("front", ping::Request {})
            .require_progress_with_all_procedures()
            .add_progress_goal(
                "the counter answers",
                |node| Some(node.get_role::<Front>()?.is_answered),
                |values| values == [true],
            )
    };
    assert_passes(describe_system(), create_scenario(4));
    assert_fails(
        describe_system(),
        create_scenario(6),
        ViolationKind::Progress,
    );
}

#[test]
fn each_election_is_followed_by_a_retransmission() {
    let scenario = create_nodes(1)
        .add_setup(Setup::start("elect", "counter"))
        .limit_starts("elect", 2)
        .add_request("front", increment::Request {})
        .allow_deadlock()
        .add_node_invariant("no third leader takes the message", |node| {
            let counts = node.get_role::<ManualLog>().zip(node.get_role::<Counter>());
            counts.is_none_or(|(log, counter)| log.lost_count < 2 || *counter.value == 0)
        });
    assert_passes(describe_system(), scenario.clone().allow_duplicates(1));
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}
