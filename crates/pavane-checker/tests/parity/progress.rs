//! What `require_progress` demands of requests, goals and frames.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

const SECOND: Duration = Duration::from_secs(1);

mod caching {
    use pavane::prelude::*;

    choreography! {
        protocol Caching;

        role Cache {}

        on request get() at cache: Cache {
            refuse cache.(Refusal::new(RefusalKind::Unavailable, "the key is not cached"));
        }
    }
}

choreography! {
    protocol Storage;
    use protocol caching::Caching;
    use role caching::Cache;

    role Store[ordered] { durable is_set: Cell<bool>, is_open: bool, turn: u8 }

    node cache { Cache }
    node store { Store }

    on request get() at store: Store {
        refuse store.(Refusal::new(RefusalKind::Unavailable, "the store is never ready"));
    }

    on request acquire(is_granted: bool) -> bool at store: Store {
        return store.(is_granted);
    }

    on request release() at store: Store when (self.is_open) {
        emit store.(());
    }

    on timer rotate at store: Store every (SECOND / 3) {
        store.{ (self.is_open, self.turn) = (true, (self.turn + 1) % 3); }
    }

    on request put() at store: Store {
        sleep store.(5 * SECOND);
        store.{ *self.is_set = true; }
    }

    on request watch() at store: Store {
        wait store.(*self.is_set);
    }

    on request write_at_primary(value: u32) at store: Store {
        if store.(context.get_index::<Store>(store) != 0) {
            refuse store.(Refusal::new(RefusalKind::Unavailable, "this node is not the primary"));
        }
        emit store.(value);
    }

    on request submit(attempt_count: u8, has_leak: bool) at store: Store {
        spawn run_attempt(attempt_count, has_leak) at store;
    }

    procedure run_attempt(remaining_count: u8, has_leak: bool) at store: Store {
        if store.(remaining_count == 0) {
            wait store.(!has_leak);
        } else {
            wait store.(*self.is_set) timeout (SECOND) else {
                spawn run_attempt(remaining_count - 1, has_leak) at store;
            }
        }
    }
}

fn create_stores(store_count: usize) -> Scenario {
    Scenario::new("progress")
        .add_nodes(nodes::store(), store_count)
        .require_progress_with_all_procedures()
}

#[track_caller]
fn assert_invalid(scenario: Scenario, expected: &str) {
    let directory = tempfile::tempdir().unwrap();
    let result = Checker::new("test", describe_system(), &[scenario])
        .check_scenarios(&crate::support::create_arguments(&directory), |_| {});
    let error = result.expect_err("the scenario is invalid");
    assert!(error.contains(expected), "{error}");
}

#[test]
fn allow_refusals_exempts_only_the_procedure_of_its_protocol() {
    let scenario = create_stores(1)
        .add_nodes(nodes::cache(), 1)
        .add_request("store", get::Request {});
    assert_passes(
        describe_system(),
        scenario.clone().allow_refusals("Storage.get"),
    );
    let scenario = scenario.allow_refusals("Caching.get");
    assert_fails(describe_system(), scenario, ViolationKind::Progress);
}

#[test]
fn each_request_must_be_accepted_in_the_search_or_a_continuation() {
    let create_scenario = |is_granted| {
        let client = Client::new()
            .send("store", acquire::Request { is_granted })
            .send_after::<acquire::Request, _>("store", |response| {
                (*response?).then_some(release::Request {})
            });
        create_stores(1).add_client(client)
    };
    assert_passes(describe_system(), create_scenario(true));
    assert_fails(
        describe_system(),
        create_scenario(false),
        ViolationKind::Vacuous,
    );
}

#[test]
fn a_scenario_in_which_all_targets_of_a_request_can_fail_is_refused() {
    let create_scenario = |target: Target, failure_count| {
        create_stores(2)
            .add_request(target, put::Request {})
            .allow_permanent_failures("store", failure_count)
    };
    assert_passes(describe_system(), create_scenario("store".into(), 1));
    for scenario in [
        create_scenario("store".into(), 2),
        create_scenario(Target::node("store", 0), 1),
    ] {
        assert_invalid(scenario.clone(), "all nodes of the target of `put`");
        assert_passes(describe_system(), scenario.allow_refusals("put"));
    }
}

#[test]
fn a_proven_disk_needs_a_group_of_replicas() {
    let scenario = create_stores(2).allow_restarts("store", 1, &[Disk::Proven]);
    assert_invalid(scenario, "no `Disk::Proven`");
}

#[test]
fn progress_goals_may_hold_in_different_states() {
    let create_scenario = |turns: [u8; 2]| {
        turns.into_iter().fold(create_stores(1), |scenario, turn| {
            let get_turn = |node: &NodeView| Some(node.get_role::<Store>()?.turn);
            scenario.add_progress_goal(&format!("turn {turn}"), get_turn, move |turns| {
                turns == [turn]
            })
        })
    };
    assert_passes(describe_system(), create_scenario([1, 2]));
    assert_fails(
        describe_system(),
        create_scenario([1, 3]),
        ViolationKind::Progress,
    );
}

#[test]
fn a_request_may_wait_for_the_retry_of_another() {
    let scenario = create_stores(1)
        .add_request("store", watch::Request {})
        .allow_restarts("store", 1, &[Disk::Intact]);
    assert_passes(
        describe_system(),
        scenario.clone().add_request("store", put::Request {}),
    );
    let scenario = scenario.add_request("store", acquire::Request { is_granted: true });
    assert_fails(describe_system(), scenario, ViolationKind::Progress);
}

#[test]
fn retries_reach_every_node_of_their_target() {
    let scenario = create_stores(40).add_request("store", write_at_primary::Request { value: 0 });
    assert_passes(describe_system(), scenario);
}

#[test]
fn a_heartbeat_does_not_hide_a_frame_that_leaks_after_several_timeouts() {
    let create_scenario = |has_leak| {
        create_stores(1).add_request(
            "store",
            submit::Request {
                attempt_count: 5,
                has_leak,
            },
        )
    };
    assert_passes(describe_system(), create_scenario(false));
    assert_fails(
        describe_system(),
        create_scenario(true),
        ViolationKind::LeakedFrame,
    );
}
