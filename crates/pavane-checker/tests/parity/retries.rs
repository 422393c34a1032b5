//! A refusal is no progress, unless a retry succeeds.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

choreography! {
    protocol Retries;

    role Front { is_open: bool, is_locked: bool }
    role Back { durable attempt_count: Cell<u8>, durable is_stored: Cell<bool> }

    node front { Front }
    node back { Back }

    on request enter(is_invalid: bool) at front: Front {
        if front.(!self.is_open) {
            refuse front.(Refusal::new(if is_invalid { RefusalKind::Invalid } else { RefusalKind::Unavailable }, "closed"));
        }
    }

    on timer open at front: Front every (Duration::from_secs(1)) {
        front.{ self.is_open = true; }
    }

    on request receive_nothing() at front: Front {
        let back: Back = front.(context.get_single_member::<Back>());
        back.(None::<()>)? -> front._: ();
    }

    /// Sets the value at its attempt number `effective_attempt`, and refuses the earlier ones.
    durable on request store_value(effective_attempt: u8) at back: Back {
        back.{ *self.attempt_count = (*self.attempt_count + 1).min(2); }
        if back.(*self.attempt_count < effective_attempt) {
            refuse back.(Refusal::new(RefusalKind::Unavailable, "the attempt is too early"));
        }
        back.{ *self.is_stored |= effective_attempt > 0; }
    }

    /// An abandonment leaks the lock.
    on request call_under_lock() at front: Front {
        if front.(std::mem::replace(&mut self.is_locked, true)) {
            refuse front.(Refusal::new(RefusalKind::Overloaded, "locked"));
        }
        let back: Back = front.(context.get_single_member::<Back>());
        back.(()) -> front._: ();
        front.{ self.is_locked = false; }
    }
}

fn create_scenario(request: impl pavane::Call) -> Scenario {
    Scenario::new("retries")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 1)
        .add_request("front", request)
        .require_progress(&[])
}

fn create_goal_scenario(effective_attempt: u8) -> Scenario {
    Scenario::new("goal")
        .add_nodes(nodes::back(), 1)
        .add_request("back", store_value::Request { effective_attempt })
        .add_progress_goal(
            "the value is stored",
            |node| Some(*node.get_role::<Back>()?.is_stored),
            |values| values == [true],
        )
}

#[test]
fn a_goal_may_need_the_retry_of_a_lost_request() {
    let scenario = create_goal_scenario(1);
    assert_passes(describe_system(), scenario.clone().allow_losses(1));
    let scenario = scenario.allow_restarts("back", 1, &[Disk::Intact]);
    assert_passes(describe_system(), scenario);
}

#[test]
fn a_goal_fails_if_no_attempt_or_only_the_retry_of_a_refusal_reaches_it() {
    for effective_attempt in [0, 2] {
        let scenario = create_goal_scenario(effective_attempt).allow_losses(1);
        assert_fails(describe_system(), scenario, ViolationKind::Progress);
    }
}

#[test]
fn a_request_that_is_always_refused_or_abandoned_makes_no_progress() {
    for scenario in [
        create_scenario(enter::Request { is_invalid: false }),
        create_scenario(receive_nothing::Request {}),
        create_scenario(call_under_lock::Request {}),
    ] {
        assert_fails(describe_system(), scenario, ViolationKind::Progress);
    }
}

#[test]
fn a_successful_retry_and_a_final_or_allowed_refusal_are_progress() {
    let refused = create_scenario(enter::Request { is_invalid: false });
    for scenario in [
        refused
            .clone()
            .require_progress(&["open"])
            .allow_restarts("front", 1, &[Disk::Intact]),
        refused.allow_refusals("enter"),
        create_scenario(enter::Request { is_invalid: true }),
        create_scenario(call_under_lock::Request {}).limit_abandonments(0),
    ] {
        assert_passes(describe_system(), scenario);
    }
}
