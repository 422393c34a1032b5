//! Failovers of a replicated role that runs without its log.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_engines_agree, assert_passes};

choreography! {
    protocol Failover;

    role Front { has_timed_out: bool, is_answered: bool }
    role Counter { durable value: Cell<u8> }
    role Log {}

    node front { Front }
    node counter { Log, replicated Counter }

    /// A deposed leader lacks the increment that its successor has answered.
    on request verify(is_asserting: bool) at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        front.(()) -> counter._: ();
        counter.{ *self.value += 1; }
        counter.(*self.value) -> front.written: u8;
        let reader: Counter = front.(context.get_single_member::<Counter>());
        front.(is_asserting) -> reader.is_asserting: bool;
        reader.{ assert!(!is_asserting || *self.value > 0); }
        reader.(*self.value) -> front.read: u8;
        front.{ assert!(read >= written); }
    }

    durable on request increment() at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        front.(()) -> counter._: ();
        counter.{
            *self.value += 1;
            assert_eq!(*self.value, 1);
        }
        counter.(()) -> front._: ();
    }

    /// The first transmission of the first message reaches the deposed leader after the second message.
    durable on request write_twice() at front: Front {
        let first: Counter = front.(context.get_single_member::<Counter>());
        first.{ assert_eq!(*self.value, 0); self.value.set(1); }
        first.(()) -> front._: ();
        let second: Counter = front.(context.get_single_member::<Counter>());
        second.{ self.value.set(2); }
    }

    /// Another instance awaits the answer.
    on request watch(is_watching: bool) at front: Front {
        spawn send_query() at front;
        front.{ if is_watching { context.watch_leader(context.get_single_member::<Counter>()); } }
        wait front.(self.is_answered) timeout (Duration::from_secs(3600)) else {
            front.{ self.has_timed_out = true; }
        }
    }

    procedure send_query() at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        counter.(()) -> front._: ();
        front.{ self.is_answered = true; }
    }

    on request ping_twice() at front: Front {
        par { let first: bool = call try_ping() at front; } and { let second: bool = call try_ping() at front; }
        front.{ self.has_timed_out = !first && !second; }
    }

    procedure try_ping() -> bool at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        counter.(()) -> front._: () timeout (Duration::from_secs(3600)) else { return front.(false); }
        return front.(true);
    }

    durable on request ping() at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        front.(()) -> counter._: ();
        counter.(()) -> front._: () timeout (Duration::from_secs(3600)) else {
            front.{ self.has_timed_out = true; }
            return;
        }
    }
}

fn create_nodes() -> Scenario {
    Scenario::new("failover")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::counter(), 1)
        .run_unreplicated("counter")
}

#[test]
fn a_step_that_a_deposed_leader_repeats_is_no_violation_of_conformance() {
    let scenario = create_nodes().add_request("front", increment::Request {});
    let directory = tempfile::tempdir().unwrap();
    let reports = Checker::new("test", describe_system(), &[scenario])
        .check_conformance(&crate::support::create_arguments(&directory))
        .unwrap();
    assert_eq!(reports[0].violation, None);
    assert!(reports[0].instance_count > 0 && reports[0].undecided_count > 0);
}

#[test]
fn a_deposed_leader_runs_steps_on_stale_state() {
    let scenario = create_nodes().add_request("front", verify::Request { is_asserting: true });
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
}

#[test]
fn the_outputs_of_a_deposed_leader_never_leave() {
    let scenario = create_nodes().add_request(
        "front",
        verify::Request {
            is_asserting: false,
        },
    );
    assert_passes(describe_system(), scenario.clone());
    assert_engines_agree(describe_system(), &scenario);
}

#[test]
fn a_durable_message_to_a_deposed_leader_reaches_its_successor_once() {
    let scenario = create_nodes().add_request("front", increment::Request {});
    // The retry after a lost response would be a second increment.
    let without_retry = (scenario.clone().allow_refusals("increment")).add_progress_goal(
        "the counter is incremented",
        |node| Some(*node.get_role::<Counter>()?.value),
        |values| values == [1],
    );
    assert_passes(describe_system(), without_retry);
    let without_losses = scenario.clone().allow_losses(0);
    assert_passes(describe_system(), without_losses.require_progress(&[]));
    assert_engines_agree(describe_system(), &scenario);
}

fn forbid_timeouts(request: impl pavane::Call) -> Scenario {
    create_nodes()
        .add_request("front", request)
        .add_node_invariant("no timeout expires", |node| {
            node.get_role::<Front>()
                .is_none_or(|front| !front.has_timed_out)
        })
}

#[test]
fn a_leader_change_expires_a_timeout_early() {
    let scenario = forbid_timeouts(ping::Request {});
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
}

#[test]
fn a_leader_change_expires_a_wait_that_watches_the_leader() {
    let create_scenario =
        |is_watching| forbid_timeouts(watch::Request { is_watching }).allow_deadlock();
    assert_passes(describe_system(), create_scenario(false));
    assert_all_engines_fail(
        describe_system(),
        &create_scenario(true),
        ViolationKind::Invariant,
    );
}

#[test]
fn a_leader_change_expires_every_timeout_that_awaits_it() {
    let scenario = forbid_timeouts(ping_twice::Request {}).allow_deadlock();
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
}

#[test]
fn a_deposed_leader_takes_a_durable_message_after_its_successor() {
    let scenario = create_nodes().add_request("front", write_twice::Request {});
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
}
