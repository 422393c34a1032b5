//! A node evaluates a condition and runs its step with the same hints.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

const DELAY: Duration = Duration::from_secs(1);

choreography! {
    protocol Draining;

    role Front { is_ready: bool, has_drained: bool, has_flushed: bool }

    node front { Front }

    on request set_ready() at front: Front {
        front.{ self.is_ready = true; }
    }

    on request receive_in_scope() at front: Front {
        scope front.(!context.is_stopping()) {
            let back: Front = front.(context.get_member());
            back.(()) -> front._: ();
        }
    }

    on request wait_in_scope() at front: Front {
        scope front.(!context.is_stopping()) {
            wait front.(self.is_ready);
            assert front.(self.is_ready);
        }
    }

    on request wait_for_either(tests_flag: bool) at front: Front {
        wait front.(self.is_ready || context.is_stopping());
        assert front.(self.is_ready || context.is_stopping() && tests_flag);
    }

    on condition drain at front: Front when (!self.has_drained && context.is_stopping()) {
        front.{ self.has_drained = true; assert!(context.is_stopping()); }
    }

    on condition flush at front: Front when (!self.has_flushed && context.get_sync_delay() < DELAY) {
        front.{ self.has_flushed = true; assert!(context.get_sync_delay() < DELAY); }
    }

    on timer draw at front: Front every (DELAY) when (context.get_sync_delay() < DELAY) {
        assert front.(context.draw_duration(DELAY, 2 * DELAY) == DELAY);
    }
}

fn create_scenario(request: impl pavane::Call) -> Scenario {
    Scenario::new("draining")
        .add_nodes(nodes::front(), 1)
        .add_request("front", set_ready::Request {})
        .add_request("front", request)
}

#[test]
fn a_step_never_reads_a_value_that_disables_it() {
    for scenario in [
        create_scenario(receive_in_scope::Request {}),
        create_scenario(wait_in_scope::Request {}),
        create_scenario(wait_for_either::Request { tests_flag: true }),
    ] {
        assert_passes(describe_system(), scenario);
    }
}

#[test]
fn a_step_still_reads_every_other_value() {
    for scenario in [
        create_scenario(wait_for_either::Request { tests_flag: false }),
        create_scenario(set_ready::Request {}).limit_starts("draw", 1),
    ] {
        let scenario = scenario.limit_starts("drain", 0).limit_starts("flush", 0);
        assert_fails(describe_system(), scenario, ViolationKind::Panic);
    }
}
