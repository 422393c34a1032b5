//! The collector of durable frames.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_engines_agree, assert_passes, check_with};

choreography! {
    protocol Collected;

    role Front { durable open_count: Cell<u8> }
    role Back { parameter is_refusing: bool = false }

    node front { Front }
    node back { Back }

    /// The collection of a refused instance frees its slot in `limit` without the decrement.
    durable on request submit() at front: Front limit (1) {
        front.{ *self.open_count += 1; }
        let back: Back = front.(context.get_single_member::<Back>());
        front.(()) -> back._: ();
        back.((!self.is_refusing).then_some(()))? -> front._: ();
        front.{ *self.open_count -= 1; }
    }

    /// Like `submit`, but only one of 2^20 random schedules withholds the reply.
    durable on request submit_rarely() at front: Front limit (1) {
        front.{ *self.open_count += 1; assert_eq!(*self.open_count, 1); }
        let back: Back = front.(context.get_single_member::<Back>());
        let mut depth: u8 = back.(0);
        while back.(depth < 20 && context.choose(2) == 0) {
            back.{ depth += 1; }
            yield back;
        }
        back.((depth < 20).then_some(()))? -> front._: ();
        front.{ *self.open_count -= 1; }
    }
}

fn create_scenario() -> Scenario {
    Scenario::new("collector")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 1)
        .add_request("front", submit::Request {})
        .add_request("front", submit::Request {})
        .allow_deadlock()
        .add_node_invariant("one instance is open", |node| {
            node.get_role::<Front>()
                .is_none_or(|front| *front.open_count <= 1)
        })
}

#[test]
fn a_collected_instance_frees_its_slot() {
    let scenario = create_scenario().set_parameter("is_refusing", true);
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
}

#[test]
fn an_instance_whose_message_is_late_is_not_collected() {
    let scenario = create_scenario().limit_collections(1);
    assert_passes(describe_system(), scenario.clone());
    assert_engines_agree(describe_system(), &scenario);
}

#[test]
fn a_collection_that_random_schedules_miss_is_explored() {
    let scenario = Scenario::new("rare-collection")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 1)
        .add_request("front", submit_rarely::Request {})
        .add_request("front", submit_rarely::Request {})
        .allow_deadlock();
    let (report, _) = check_with(describe_system(), scenario, |_| {});
    let kind = report.violation.as_ref().map(|violation| violation.kind);
    assert_eq!(kind, Some(ViolationKind::Panic), "{report}");
}
