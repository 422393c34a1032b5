//! Each kind of property, on a register with one primary and lagging backups.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_engines_agree, assert_fails, assert_passes, check_with};

#[pavane::data]
pub struct Applied(u8);

choreography! {
    protocol Register;

    role Primary { is_open: bool }
    role Backup[] {
        value: u8,
        parameter increment: u8 = 0,
    }

    node primary { Primary }
    node backup { Backup }

    on request write(value: u8, copy_count: usize) -> u8 at primary: Primary {
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(value) -> backups.value: u8;
        backups.{ self.value = value + self.increment; }
        emit backups.(Applied(value));
        backups.(()) -> primary._: join () until count(copy_count);
        return primary.(value);
    }

    on request read() -> u8 at backup: Backup {
        return backup.(self.value);
    }

    on request enter() at primary: Primary {
        wait primary.(self.is_open);
    }

    on request inspect() at primary: Primary when (self.is_open) {}

    on request leave_waiter() at primary: Primary {
        spawn wait_until_open() at primary;
    }

    procedure wait_until_open() at primary: Primary {
        wait primary.(self.is_open);
    }

    on timer open at primary: Primary every (Duration::from_secs(1)) when (self.is_open || context.list_members::<Backup>().len() > 2) {
        primary.{ self.is_open = true; }
    }

    on request circulate() at primary: Primary {
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        loop {
            primary.(()) -> backups._: ();
            backups.(()) -> primary._: join () until all;
        }
    }

    on request spin() at primary: Primary {
        while primary.(!self.is_open) {
            yield primary;
        }
    }
}

fn create_nodes(backup_count: usize) -> Scenario {
    Scenario::new("register")
        .add_nodes(nodes::primary(), 1)
        .add_nodes(nodes::backup(), backup_count)
        .limit_abandonments(0)
}

fn get_value(node: &NodeView) -> Option<u8> {
    node.get_role::<Backup>().map(|backup| backup.value)
}

fn create_history(copy_count: usize) -> Scenario {
    let model = SequentialModel::new(0)
        .add_operation(|value, request: &write::Request, _| {
            *value = request.value;
            true
        })
        .add_operation(|value, _: &read::Request, response| {
            response.is_none_or(|read| read == value)
        });
    create_nodes(2)
        .add_client(
            Client::new()
                .send(
                    "primary",
                    write::Request {
                        value: 1,
                        copy_count,
                    },
                )
                .send("backup", read::Request {}),
        )
        .require_linearizability(model)
}

#[test]
fn a_stale_read_is_not_linearizable() {
    assert_passes(describe_system(), create_history(2));
    assert_fails(describe_system(), create_history(1), ViolationKind::Monitor);
}

#[test]
fn reads_that_go_back_during_a_write_are_not_linearizable() {
    let one_read = create_history(2).add_request("backup", read::Request {});
    assert_passes(describe_system(), one_read.clone());
    assert_engines_agree(describe_system(), &one_read);
    let reader = Client::new()
        .send("backup", read::Request {})
        .send("backup", read::Request {});
    assert_fails(
        describe_system(),
        create_history(2).add_client(reader),
        ViolationKind::Monitor,
    );
}

#[test]
fn a_client_builds_a_request_from_a_response() {
    let double = |value: Option<&u8>| {
        Some(write::Request {
            value: value? * 2,
            copy_count: 2,
        })
    };
    let client = Client::new()
        .send(
            "primary",
            write::Request {
                value: 3,
                copy_count: 2,
            },
        )
        .send_after::<write::Request, _>("primary", double);
    let scenario = create_nodes(2)
        .add_client(client)
        .set_parameter("increment", 1);
    assert_passes(
        describe_system(),
        scenario.expect_views("both hold 7", get_value, |values| values == [7, 7]),
    );
}

#[test]
fn invariants_hold_in_every_state() {
    let scenario = create_nodes(3).add_request(
        "primary",
        write::Request {
            value: 1,
            copy_count: 3,
        },
    );
    let fails = |scenario| assert_fails(describe_system(), scenario, ViolationKind::Invariant);
    fails(
        scenario
            .clone()
            .add_pair_invariant("equal", get_value, u8::eq),
    );
    fails(
        scenario
            .clone()
            .add_group_invariant("equal", get_value, u8::eq),
    );
    fails(
        scenario
            .clone()
            .add_node_invariant("zero", |node| get_value(node) != Some(1)),
    );
    let text = fails(
        scenario.add_global_invariant("not two", get_value, |values| {
            values.iter().sum::<u8>() != 2
        }),
    );
    assert!(
        text.starts_with("package test, scenario register, 3 steps"),
        "{text}"
    );
}

#[test]
fn a_monitor_sees_events_in_every_order() {
    let require_ascending =
        |last: &mut u8, event: &Applied| match std::mem::replace(last, event.0) <= event.0 {
            true => Ok(()),
            false => Err("descending".to_owned()),
        };
    let create = |copy_count| {
        let [first, second] = [1, 2].map(|value| write::Request { value, copy_count });
        create_nodes(2)
            .add_client(Client::new().send("primary", first).send("primary", second))
            .add_event_monitor("order", require_ascending)
    };
    assert_passes(describe_system(), create(2));
    assert_fails(describe_system(), create(1), ViolationKind::Monitor);
}

#[test]
fn a_sometimes_property_that_is_never_reached_fails() {
    let expect = |value| {
        create_history(2)
            .expect_event("applied", move |event: &Applied| event.0 == value)
            .expect_response("read", move |_: &read::Request, read| *read == value)
    };
    assert_passes(describe_system(), expect(1));
    let (report, _) = check_with(describe_system(), expect(2), |_| {});
    assert_eq!(
        report
            .violation
            .map(|violation| violation.to_string())
            .as_deref(),
        Some("never reached: applied; read")
    );
}

#[test]
fn quiescence_reveals_deadlocks_and_leaked_frames() {
    let deadlock = create_nodes(1).add_request("primary", enter::Request {});
    let text = assert_fails(describe_system(), deadlock.clone(), ViolationKind::Deadlock);
    assert!(text.contains("enter.primary at"), "{text}");
    assert!(
        text.contains("Still waiting:\n     primary#0 since step 1: enter.primary@"),
        "{text}"
    );
    assert_passes(describe_system(), deadlock.allow_deadlock());
    let leak = create_nodes(1).add_request("primary", leave_waiter::Request {});
    assert_fails(describe_system(), leak.clone(), ViolationKind::LeakedFrame);
    assert_passes(
        describe_system(),
        leak.allow_waiting_frames("wait_until_open"),
    );
}

#[test]
fn a_request_that_every_node_refuses_is_vacuous_and_no_progress() {
    let scenario = create_nodes(1).add_request("primary", inspect::Request {});
    assert_fails(describe_system(), scenario.clone(), ViolationKind::Vacuous);
    assert_passes(
        describe_system(),
        scenario.clone().allow_unexercised("inspect"),
    );
    assert_fails(
        describe_system(),
        scenario.require_progress(&[]),
        ViolationKind::Deadlock,
    );
}

#[test]
fn a_property_that_never_applies_fails_in_every_engine() {
    for engine in [
        Engine::Stateful,
        Engine::Dpor,
        Engine::Decoupled,
        Engine::Oracle,
    ] {
        let create_scenario = || create_history(2).set_engine(engine);
        assert_passes(describe_system(), create_scenario());
        let read_both_events = |_: &mut u8, seen: &Observation| {
            _ = (seen.get_event::<Applied>(), seen.get_event::<u64>());
            Ok(())
        };
        for scenario in [
            create_scenario().add_event_monitor("unused", |_: &mut u8, _: &u64| Ok(())),
            create_scenario().add_monitor("unused", read_both_events),
            create_scenario().add_monitor("unused", |_: &mut u8, seen| {
                seen.get_response::<enter::Request>()
                    .map_or(Ok(()), |_| Err("answered".to_owned()))
            }),
            create_scenario().add_pair_invariant(
                "unused",
                |node| get_value(node).filter(|&value| value > 1),
                u8::eq,
            ),
            Scenario::new("no-backup")
                .set_engine(engine)
                .add_nodes(nodes::primary(), 1)
                .add_node_invariant("unused", |node| get_value(node) != Some(1)),
        ] {
            assert_fails(describe_system(), scenario.clone(), ViolationKind::Vacuous);
            assert_passes(describe_system(), scenario.allow_unexercised("unused"));
        }
        assert_fails(
            describe_system(),
            create_scenario().add_request("primary", inspect::Request {}),
            ViolationKind::Vacuous,
        );
    }
}

#[test]
fn a_pair_invariant_on_one_node_is_vacuous() {
    let create_scenario = |backup_count| {
        create_nodes(backup_count).add_pair_invariant("equal values", get_value, u8::eq)
    };
    assert_fails(
        describe_system(),
        create_scenario(1),
        ViolationKind::Vacuous,
    );
    assert_passes(describe_system(), create_scenario(2));
}

#[test]
fn a_missed_goal_is_reported_as_no_progress() {
    let scenario =
        create_nodes(1).add_progress_goal("written", get_value, |values| values.contains(&1));
    let (report, _) = check_with(describe_system(), scenario, |_| {});
    assert_eq!(
        report.violation.unwrap().to_string(),
        "no progress: the goal \"written\" is never reached"
    );
}

#[test]
fn progress_needs_the_fair_procedures() {
    let scenario = create_nodes(3).add_request("primary", enter::Request {});
    assert_passes(describe_system(), scenario.clone());
    assert_passes(
        describe_system(),
        scenario.clone().require_progress(&["open"]),
    );
    assert_fails(
        describe_system(),
        scenario.clone().require_progress(&[]),
        ViolationKind::Progress,
    );
    let goal =
        scenario
            .require_progress(&["open"])
            .add_progress_goal("written", get_value, |values| values.contains(&1));
    assert_fails(describe_system(), goal, ViolationKind::Progress);
}

#[test]
fn c7_a_request_that_loops_for_ever_does_not_pass() {
    let limit_depth =
        |arguments: &mut pavane::checker::CheckArguments| arguments.depth_limit = Some(300);
    let (report, _) = check_with(
        describe_system(),
        create_nodes(1).add_request("primary", circulate::Request {}),
        limit_depth,
    );
    assert_ne!(report.result, Verdict::Passed);
    let (report, _) = check_with(
        describe_system(),
        create_nodes(1).add_request("primary", spin::Request {}),
        limit_depth,
    );
    assert_ne!(report.result, Verdict::Passed);
}

#[test]
fn random_schedules_run_a_thousand_nodes() {
    let scenario = create_nodes(999)
        .add_request(
            "primary",
            write::Request {
                value: 1,
                copy_count: 500,
            },
        )
        .set_random_schedules(1, 3_000);
    let (report, _) = check_with(describe_system(), scenario, |_| {});
    assert_eq!(
        (report.result, report.peak_in_flight),
        (Verdict::Incomplete, 999)
    );
    assert!(report.transition_count >= 1_500);
}
