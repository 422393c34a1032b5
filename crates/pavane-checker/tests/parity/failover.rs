//! Failovers of a replicated role that runs without its log.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_engines_agree, assert_passes};

choreography! {
    protocol Failover;

    role Front { has_timed_out: bool }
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
    assert_passes(describe_system(), scenario.clone().require_progress(&[]));
    assert_engines_agree(describe_system(), &scenario);
}

#[test]
fn a_leader_change_expires_a_timeout_early() {
    let scenario = create_nodes()
        .add_request("front", ping::Request {})
        .add_node_invariant("no timeout expires", |node| {
            node.get_role::<Front>()
                .is_none_or(|front| !front.has_timed_out)
        });
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
}

#[test]
fn a_deposed_leader_takes_a_durable_message_after_its_successor() {
    let scenario = create_nodes().add_request("front", write_twice::Request {});
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
}
