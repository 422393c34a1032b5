//! A continuation gives each armed timer the duration with which it was armed.

use pavane::checker::prelude::*;
use pavane::checker::trace::ReplayEnd;
use pavane::checker::violation::{Violation, ViolationKind};
use pavane::prelude::*;

use crate::support::{assert_engines_agree, assert_passes, check_with};

const SECOND: Duration = Duration::from_secs(1);
const LOADING_DURATION: Duration = Duration::from_secs(5);

choreography! {
    protocol Durations;

    role Server[] { loading: Timer, is_ready: bool, expiries: Timers<u32>, spare: Timer, unused: Timer }
    role Starter { loading: Timer, is_ready: bool, has_started: bool }

    node server { Server }
    node starter { Starter }

    on timer finish_loading at server: Server from self.loading {
        server.{ self.is_ready = true; }
    }

    /// It is never answered if the timeout precedes the end of the loading.
    on request fetch(seconds: u32) at server: Server {
        server.{ self.loading.set(LOADING_DURATION, context); }
        wait server.(self.is_ready) timeout (seconds * SECOND) else { wait server.(false); }
    }

    on request fetch_with_choice() at server: Server {
        server.{ self.loading.set(LOADING_DURATION, context); }
        let mut seconds: u32 = server.([10, 1][context.choose(2)]);
        wait server.(self.is_ready) timeout (std::mem::take(&mut seconds) * SECOND) else { wait server.(false); }
    }

    on request fetch_by_rank(short_rank: u32) at server: Server {
        server.{ self.loading.set(LOADING_DURATION, context); }
        wait server.(self.is_ready) timeout (if context.get_rank() == Some(short_rank) { SECOND } else { 10 * SECOND }) else {
            wait server.(false);
        }
    }

    on request draw_timeout(max_seconds: u32) at server: Server {
        server.{ self.expiries.set(0, context.draw_duration(SECOND, max_seconds * SECOND), context); }
        sleep server.(context.draw_duration(SECOND, max_seconds * SECOND));
    }

    durable on request fetch_durably(seconds: u32) at server: Server {
        server.{ self.loading.set(LOADING_DURATION, context); }
        wait server.(self.is_ready) timeout (seconds * SECOND) else { wait server.(false); }
    }

    on timer drop_spare at server: Server from self.spare {}

    /// The loading takes `seconds` in all, and its timer is in another field for the first `pause` seconds.
    on request fetch_after_move(seconds: u32, pause: u32) at server: Server {
        server.{ self.spare.set(seconds * SECOND, context); }
        wait server.(false) timeout (pause * SECOND) else {}
        server.{ self.loading = std::mem::take(&mut self.spare); self.is_ready = false; }
        wait server.(self.is_ready) timeout (10 * SECOND) else { wait server.(false); }
    }

    /// The search itself moves the timer, which replaces one of another duration.
    on request fetch_after_swap(seconds: u32, is_unused: bool) at server: Server {
        server.{ self.spare.set(seconds * SECOND, context); self.unused = self.spare.clone(); }
        yield server;
        server.{ self.loading = std::mem::take(if is_unused { &mut self.unused } else { &mut self.spare }); }
        wait server.(self.is_ready) timeout (3 * SECOND) else { wait server.(false); }
    }

    on start restart_loading at server: Server {
        server.{ self.loading.set(LOADING_DURATION, context); }
    }

    on request acquire(key: u32, seconds: u32) at server: Server {
        if server.(self.expiries.is_set(&key)) {
            refuse server.(Refusal::new(RefusalKind::Unavailable, "the lease is held"));
        }
        server.{ self.expiries.set(key, seconds * SECOND, context); }
    }

    on timer expire(key: u32) at server: Server from self.expiries {
        emit server.(key);
    }

    on start warm_up at starter: Starter {
        starter.{ self.loading.set(LOADING_DURATION, context); }
        let mut attempt_index: u32 = starter.(0);
        while starter.(attempt_index < 2 && !self.is_ready) {
            wait starter.(self.is_ready) timeout (10u32.pow(attempt_index) * SECOND) else {
                starter.{ attempt_index += 1; self.loading.cancel(); }
            }
        }
        starter.{ self.has_started = self.is_ready; }
    }

    on timer finish_warm_up at starter: Starter from self.loading {
        starter.{ self.is_ready = true; }
    }

    on request await_start() at starter: Starter {
        wait starter.(self.has_started);
    }
}

fn create_servers(server_count: usize) -> Scenario {
    Scenario::new("durations")
        .add_groups(nodes::server(), 1, server_count)
        .require_progress_with_all_procedures()
}

fn create_leases() -> Scenario {
    let leases = [(1, 1), (1, 1), (2, u32::MAX)].into_iter();
    leases.fold(create_servers(1), |scenario, (key, seconds)| {
        scenario.add_request("server", acquire::Request { key, seconds })
    })
}

#[track_caller]
fn assert_request_hangs(scenario: Scenario) {
    let (report, text) = check_with(describe_system(), scenario, |_| {});
    // A restart ends the request of a durable frame.
    let expected = [ViolationKind::Deadlock, ViolationKind::LeakedFrame];
    let is_expected = |violation: &Violation| expected.contains(&violation.kind);
    assert!(
        report.violation.as_ref().is_some_and(is_expected),
        "{report}{text}"
    );
}

#[test]
fn a_longer_timeout_does_not_hide_the_deadlock_after_a_shorter_one() {
    let create_scenario = |seconds| {
        create_servers(1)
            .add_request("server", fetch::Request { seconds })
            .add_request("server", fetch::Request { seconds: 10 })
    };
    assert_passes(describe_system(), create_scenario(6));
    assert_request_hangs(create_scenario(1));
}

#[test]
fn a_timer_keeps_its_duration_in_another_field() {
    let create_scenario = |seconds, is_unused| {
        create_servers(1).add_request("server", fetch_after_swap::Request { seconds, is_unused })
    };
    assert_passes(describe_system(), create_scenario(2, false));
    assert_request_hangs(create_scenario(4, false));
    crate::assert_incomplete(
        describe_system(),
        create_scenario(2, true),
        "`finish_loading` gets the deadline",
    );
}

#[test]
fn a_timer_keeps_its_deadline_if_a_continuation_moves_it() {
    let create_scenario = |seconds| {
        create_servers(1).add_request("server", fetch_after_move::Request { seconds, pause: 20 })
    };
    assert_passes(describe_system(), create_scenario(25));
    assert_request_hangs(create_scenario(35));
}

#[test]
fn each_choice_keeps_its_duration() {
    assert_request_hangs(create_servers(1).add_request("server", fetch_with_choice::Request {}));
}

#[test]
fn a_node_has_the_duration_of_its_rank() {
    let create_scenario = |short_rank| {
        let request = fetch_by_rank::Request { short_rank };
        create_servers(2).add_request(Target::node("server", 1), request)
    };
    assert_passes(describe_system(), create_scenario(0));
    assert_request_hangs(create_scenario(1));
}

#[test]
fn a_durable_timeout_keeps_its_duration_on_any_disk() {
    for disk in [Disk::Intact, Disk::Old] {
        let create_scenario = |seconds| {
            create_servers(1)
                .add_request("server", fetch_durably::Request { seconds })
                .add_request("server", fetch_durably::Request { seconds: 10 })
                .allow_restarts("server", 1, &[disk])
        };
        assert_passes(describe_system(), create_scenario(6));
        assert_request_hangs(create_scenario(1));
    }
}

#[test]
fn a_short_lease_expires_beside_a_permanent_one() {
    assert_passes(describe_system(), create_leases());
}

#[test]
fn the_trace_of_a_deadlock_after_a_backoff_replays() {
    for engine in [Engine::Stateful, Engine::Random] {
        let scenario = Scenario::new("backoff")
            .add_nodes(nodes::starter(), 1)
            .add_request("starter", await_start::Request {})
            .require_progress_with_all_procedures();
        assert_request_hangs(scenario.set_engine(engine));
    }
}

#[test]
fn drawn_durations_add_no_states_and_keep_the_symmetry() {
    let [constant, drawn] = [1, 2].map(|max_seconds| {
        let scenario = Scenario::new("draws")
            .add_nodes(nodes::server(), 3)
            .add_request("server", draw_timeout::Request { max_seconds })
            .add_request("server", draw_timeout::Request { max_seconds })
            .limit_starts("expire", 1)
            .set_engine(Engine::Stateful);
        let report = assert_passes(describe_system(), scenario.clone());
        assert_eq!(report.warnings, Vec::<String>::new());
        (
            report.state_count,
            assert_engines_agree(describe_system(), &scenario),
        )
    });
    assert_eq!(constant, drawn);
}

/// That version gave the short lease the duration of the permanent one.
#[test]
fn a_trace_of_version_0_6_0_replays_with_its_table_of_durations() {
    let directory = env!("CARGO_MANIFEST_DIR");
    let arguments = pavane::checker::ReplayArguments {
        trace: format!("{directory}/tests/fixtures/durations-0.6.0.json").into(),
        ..Default::default()
    };
    let expected = pavane::checker::Trace::load(&arguments.trace).unwrap();
    let checker = Checker::new("test", describe_system(), &[create_leases()]);
    let end = checker.replay_trace(&arguments).unwrap().end;
    assert_eq!(Some(end), expected.violation.map(ReplayEnd::Violation));
}
