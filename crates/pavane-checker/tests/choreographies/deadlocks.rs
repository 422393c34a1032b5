//! Deadlocks beside unrelated activity, and in every engine.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes, check_with};

choreography! {
    protocol Locks;

    role Server {
        is_locked: [bool; 2],
        tick_count: u64,
        parameter expiry_tick: u64 = 0,
        parameter last_tick: u64 = 100,
    }
    role Poller { is_stopped: bool }
    role Worker[] {}

    node server { Server }
    node poller { Poller }
    node worker { Worker }

    on request lock_both(first: usize) at server: Server {
        wait server.(!self.is_locked[first]);
        server.{ self.is_locked[first] = true; }
        let workers: [Worker] = server.(context.list_members::<Worker>());
        server.(()) -> workers._: ();
        workers.(()) -> server._: join () until all;
        wait server.(!self.is_locked[1 - first]);
        server.{ self.is_locked = [false; 2]; }
    }

    on timer count_ticks at server: Server every (Duration::from_secs(1)) {
        server.{
            self.tick_count = self.last_tick.min(self.tick_count + 1);
            if self.tick_count == self.expiry_tick {
                self.is_locked = [false; 2];
            }
        }
    }

    on start poll at poller: Poller {
        loop {
            within poller.(Duration::from_secs(1)) {
                wait poller.(self.is_stopped);
            }
        }
    }
}

fn create_scenario(second_lock: usize) -> Scenario {
    Scenario::new("locks")
        .limit_abandonments(0)
        .add_nodes(nodes::server(), 1)
        .add_nodes(nodes::worker(), 4)
        .add_request("server", lock_both::Request { first: 0 })
        .add_request("server", lock_both::Request { first: second_lock })
}

#[test]
fn an_unrelated_timer_or_timeout_does_not_hide_a_deadlock() {
    assert_passes(describe_system(), create_scenario(0));
    assert_fails(
        describe_system(),
        create_scenario(1),
        ViolationKind::Deadlock,
    );
    let add_poller = |scenario: Scenario| {
        scenario
            .add_nodes(nodes::poller(), 1)
            .allow_waiting_frames("poll")
    };
    assert_passes(describe_system(), add_poller(create_scenario(0)));
    assert_fails(
        describe_system(),
        add_poller(create_scenario(1)),
        ViolationKind::Deadlock,
    );
}

#[test]
fn a_wait_that_a_timer_ends_beyond_its_budget_is_no_deadlock() {
    assert_passes(
        describe_system(),
        create_scenario(1)
            .set_parameter("expiry_tick", 500)
            .set_parameter("last_tick", u32::MAX),
    );
}

#[test]
fn a_wait_beside_an_unbounded_counter_is_undecided_whether_or_not_it_ends() {
    for expiry_tick in [0, 50_000] {
        let scenario = create_scenario(1)
            .set_parameter("expiry_tick", expiry_tick)
            .set_parameter("last_tick", u32::MAX);
        let (report, text) = check_with(describe_system(), scenario, |_| {});
        assert_eq!(report.result, Verdict::Incomplete, "{report}");
        assert!(
            text.contains("deadlock: a request is never answered"),
            "{text}"
        );
    }
}

#[test]
fn a_race_of_engines_drops_no_property() {
    let check_scenario = |scenario, state_count| {
        check_with(describe_system(), scenario, |arguments| {
            arguments.switch_after = Some(state_count)
        })
        .0
    };
    let violation = check_scenario(create_scenario(1), 0).violation;
    assert_eq!(
        violation.map(|violation| violation.kind),
        Some(ViolationKind::Deadlock)
    );
    let report = check_scenario(create_scenario(0), 0);
    assert!(report.result == Verdict::Passed && report.has_checked_quiescence);
    assert_eq!(
        check_scenario(create_scenario(0).allow_deadlock(), 0).result,
        Verdict::Passed
    );
}

#[test]
fn only_the_scenario_can_give_up_deadlocks_for_decoupled_search() {
    let (report, _) = check_with(describe_system(), create_scenario(1), |arguments| {
        arguments.engine = Some(Engine::Decoupled)
    });
    assert_eq!(report.result, Verdict::Incomplete);
    assert_passes(
        describe_system(),
        create_scenario(1).set_engine(Engine::Decoupled),
    );
}

#[test]
fn the_report_is_short_and_covers_start_procedures() {
    let scenario = create_scenario(0)
        .add_nodes(nodes::poller(), 1)
        .allow_waiting_frames("poll");
    let report = assert_passes(describe_system(), scenario);
    assert_eq!((report.node_count, report.client_count), (6, 2));
    assert!(!report.to_string().contains("transitions"), "{report}");
    assert!(format!("{report:#}").contains("transitions"));
    assert!(
        report.coverage["statement"]
            .reached
            .iter()
            .any(|site| site.contains("poll: "))
    );
}
