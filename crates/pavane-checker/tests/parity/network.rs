//! Slow peers, and the messages and responses that a crash loses.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::assert_passes;

choreography! {
    protocol Network;

    role Front { open_count: u8, durable total: Cell<u8> }
    role Back[] { durable is_locked: Cell<bool> }

    node front { Front }
    node back { Back }

    /// An abandonment frees the instance's slot in `limit` without the decrement.
    on request submit() at front: Front limit (1) {
        front.{ self.open_count += 1; }
        let backs: [Back] = front.(context.list_members::<Back>());
        front.(()) -> backs._: ();
        backs.(()) -> front._: join () until all;
        front.{ self.open_count -= 1; }
    }

    /// Both messages leave in one step, so only a loss separates them.
    on request lock_all() at front: Front {
        let backs: [Back] = front.(context.list_members::<Back>());
        front.(()) -> backs._: ();
        backs.{ self.is_locked.set(true); }
    }

    on request increment() at front: Front {
        front.{ *self.total += 1; }
    }
}

fn create_nodes() -> Scenario {
    Scenario::new("network")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 2)
}

#[test]
fn a_slow_peer_makes_a_frame_abandon_its_receive() {
    let scenario = create_nodes()
        .add_request("front", submit::Request {})
        .add_request("front", submit::Request {})
        .add_node_invariant("one instance is open", |node| {
            node.get_role::<Front>()
                .is_none_or(|front| front.open_count <= 1)
        });
    assert_passes(describe_system(), scenario.clone().limit_abandonments(0));
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
}

#[test]
fn a_crash_of_the_sender_or_receiver_loses_a_volatile_message() {
    let scenario = create_nodes()
        .add_request("front", lock_all::Request {})
        .add_progress_goal(
            "the locks agree",
            |node| node.get_role::<Back>().map(|back| *back.is_locked),
            |locks: &[bool]| locks[0] == locks[1],
        );
    assert_passes(describe_system(), scenario.clone());
    for kind_name in ["front", "back"] {
        let scenario = scenario
            .clone()
            .allow_restarts(kind_name, 1, &[Disk::Intact]);
        let (report, text) = crate::support::check_with(describe_system(), scenario, |_| {});
        assert!(text.contains("never receives"), "{report}{text}");
    }
}

#[test]
fn a_crash_loses_the_response_of_a_stored_request() {
    let client = Client::new()
        .send("front", increment::Request {})
        .send_after::<increment::Request, _>("front", |response| {
            response.is_none().then_some(increment::Request {})
        });
    let scenario = create_nodes()
        .add_client(client)
        .allow_restarts("front", 1, &[Disk::Intact])
        .add_node_invariant("a retry applies once", |node| {
            node.get_role::<Front>()
                .is_none_or(|front| *front.total <= 1)
        });
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
}
