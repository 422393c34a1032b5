//! A refusal is no progress, unless a retry succeeds.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

choreography! {
    protocol Retries;

    role Front { is_open: bool, is_locked: bool }
    role Back {}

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
