//! A wait without progress lasts until the deadline of progress, also beyond the limit of steps.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

choreography! {
    protocol Rounds;

    role Server { round_count: u64 }

    node server { Server }

    on request wait_for_round(round_count: u64) at server: Server {
        wait server.(self.round_count >= round_count);
    }

    on timer start_round at server: Server every (Duration::from_millis(1)) {
        server.{ self.round_count += 1; }
    }
}

fn create_scenario(round_count: u64) -> Scenario {
    Scenario::new("rounds")
        .add_nodes(nodes::server(), 1)
        .add_request("server", wait_for_round::Request { round_count })
        .require_progress_with_all_procedures()
}

#[test]
fn the_deadline_decides_a_wait_that_exceeds_the_step_limit() {
    let create = |count| create_scenario(count).set_progress_deadline(Duration::from_secs(15));
    assert_fails(describe_system(), create(u64::MAX), ViolationKind::Progress);
    assert_passes(describe_system(), create(14_000));
}

#[test]
#[ignore = "takes 600,000 steps"]
fn endless_rounds_without_progress_are_a_violation() {
    let scenario = create_scenario(u64::MAX);
    assert_fails(describe_system(), scenario, ViolationKind::Progress);
}

/// The deadline needs more than 100 times the step limit, and no state repeats.
#[test]
#[should_panic(expected = "INCOMPLETE")]
fn endless_rounds_before_a_distant_deadline_are_a_violation() {
    let scenario = create_scenario(u64::MAX).set_progress_deadline(Duration::from_secs(3_600));
    assert_fails(describe_system(), scenario, ViolationKind::Progress);
}
