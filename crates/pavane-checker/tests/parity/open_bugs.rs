//! Wrong programs that still pass.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::assert_fails;

const PERIOD: Duration = Duration::from_millis(1);
const TIMEOUT: Duration = Duration::from_secs(10);

choreography! {
    protocol OpenBugs;

    role Front { has_heartbeat: bool, is_expired: bool, timer: Timer }
    role Peer[] {}

    node front { Front }
    node peer { Peer }

    on timer send_heartbeat at front: Front every (PERIOD) {
        front.{ self.has_heartbeat = true; }
    }

    on request await_silence() at front: Front {
        while front.(!self.is_expired) { call await_heartbeat() at front; }
    }

    procedure await_heartbeat() at front: Front {
        wait front.(self.has_heartbeat) timeout (TIMEOUT) else { front.{ self.is_expired = true; } }
        front.{ self.has_heartbeat = false; }
    }

    on request poll_timer() at front: Front {
        let mut count: u32 = front.(0);
        while front.(!self.is_expired) {
            front.{
                if count == 0 { self.timer.set(TIMEOUT, context); }
                count = (count + 1) % 1_000;
            }
            sleep front.(PERIOD);
        }
    }

    on timer expire at front: Front from self.timer {
        front.{ self.is_expired = true; }
    }
}

fn create_scenario() -> Scenario {
    Scenario::new("open").add_nodes(nodes::front(), 1)
}

/// Each call has a new frame, so its timeout does not count as the same one.
#[test]
#[should_panic(expected = "open: passed")]
fn a_timeout_that_a_new_frame_restarts_never_expires() {
    let scenario = create_scenario().add_request("front", await_silence::Request {});
    assert_fails(describe_system(), scenario, ViolationKind::Deadlock);
}

/// Beside an endless loop, only the last 250 steps for each node can postpone a timer.
#[test]
#[should_panic(expected = "open: passed")]
fn a_timer_that_a_loop_seldom_renews_never_expires() {
    let scenario = create_scenario().add_request("front", poll_timer::Request {});
    assert_fails(describe_system(), scenario, ViolationKind::Livelock);
}
