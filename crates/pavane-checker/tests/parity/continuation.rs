//! Requests that a node answers, although the continuation is long or never quiescent.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes, check_with};

const DELAY: Duration = Duration::from_millis(10);

choreography! {
    protocol Waits;

    role Server { remaining_count: u32, is_ready: bool }
    role Poller { phase: bool }

    node server { Server }
    node poller { Poller }

    on start poll at poller: Poller {
        loop {
            sleep poller.(DELAY);
            poller.{ self.phase = !self.phase; }
        }
    }

    on timer tick at server: Server every (DELAY) when (self.remaining_count > 0) {
        server.{ self.remaining_count -= 1; }
    }

    /// It repeats a state, which must not count as a proof that a countdown never ends.
    on timer send_heartbeat at server: Server every (DELAY) {
        yield server;
    }

    on request await_ticks(tick_count: u32) at server: Server {
        server.{ self.remaining_count = tick_count; }
        wait server.(self.remaining_count == 0);
    }

    on request await_readiness() at server: Server {
        wait server.(self.is_ready);
    }

    on request scan_after_timeouts(row_count: u32) at server: Server {
        let mut index: u32 = server.(0);
        wait server.(self.is_ready) timeout (DELAY) else {}
        wait server.(self.is_ready) timeout (DELAY) else {}
        while server.(index < row_count) {
            server.{ index += 1; }
            yield server;
        }
    }

    on request poll_until_deadline() at server: Server {
        within server.(10 * DELAY) {
            while server.(!self.is_ready) { sleep server.(DELAY); }
        }
    }

    /// Each iteration starts the timeout again, so it never expires.
    on request postpone_deadline() at server: Server {
        loop {
            within server.(10 * DELAY) {
                sleep server.(DELAY);
                if server.(!self.is_ready) { continue; }
            }
            break;
        }
    }
}

fn create_scenario(request: impl pavane::Call) -> Scenario {
    Scenario::new("waits")
        .add_nodes(nodes::server(), 1)
        .add_request("server", request)
}

fn add_poller(scenario: Scenario) -> Scenario {
    scenario
        .add_nodes(nodes::poller(), 1)
        .allow_waiting_frames("poll")
}

#[test]
fn a_loop_with_sleep_starves_no_timeout_or_timer() {
    let ticks = create_scenario(await_ticks::Request { tick_count: 3 });
    for scenario in [
        create_scenario(scan_after_timeouts::Request { row_count: 0 }),
        create_scenario(poll_until_deadline::Request {}),
        ticks.clone().require_progress(&["tick"]),
        ticks.clone().limit_starts("tick", 1),
        ticks,
    ] {
        assert_passes(describe_system(), add_poller(scenario));
    }
}

#[test]
fn an_endless_wait_is_a_violation() {
    let waiting = create_scenario(await_readiness::Request {});
    for (scenario, expected) in [
        (waiting.clone(), ViolationKind::Deadlock),
        (
            waiting.clone().require_progress(&["send_heartbeat"]),
            ViolationKind::Progress,
        ),
        (add_poller(waiting), ViolationKind::Livelock),
        (
            create_scenario(postpone_deadline::Request {}),
            ViolationKind::Livelock,
        ),
    ] {
        assert_fails(describe_system(), scenario, expected);
    }
}

#[test]
fn a_limit_of_the_continuation_is_no_verdict() {
    let await_ticks = |tick_count| create_scenario(await_ticks::Request { tick_count });
    let scan_rows = |row_count| create_scenario(scan_after_timeouts::Request { row_count });
    for (short, long) in [
        (await_ticks(2_100), await_ticks(13_000)),
        (
            await_ticks(100).require_progress(&["tick"]),
            (await_ticks(13_000).require_progress(&["tick"])).set_progress_deadline(Duration::MAX),
        ),
        (
            scan_rows(600).require_progress(&[]),
            scan_rows(13_000).require_progress(&[]),
        ),
    ] {
        assert_passes(describe_system(), short);
        let (report, _) = check_with(describe_system(), long, |_| {});
        assert_eq!(report.result, Verdict::Incomplete, "{report}");
        assert!(report.violation.is_none() && report.trace_path.is_some());
        assert!(
            format!("{report:#}").contains("limit of 12000 steps"),
            "{report}"
        );
    }
}

#[test]
fn a_pass_that_needs_a_continuation_prints_its_bound() {
    let scenario = create_scenario(scan_after_timeouts::Request { row_count: 0 });
    let report = assert_passes(describe_system(), scenario);
    assert!(
        format!("{report:#}").contains("fair schedules per state <= 1"),
        "{report}"
    );
}
