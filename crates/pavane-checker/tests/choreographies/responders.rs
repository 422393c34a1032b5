//! Requests that `defer` their responses.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_engines_agree, assert_fails, assert_passes};

choreography! {
    protocol Doubling;

    role Front[] {
        requests: Vec<(u32, Responder<u32>)>,
        parameter response_count: usize = 1,
        parameter factor: u32 = 2,
    }

    node front { Front }

    on request double(value: u32) -> u32 at front: Front {
        defer front.(|responder| self.requests.push((value, responder)));
    }

    on request get_pair(length: usize) -> (u32, u8, u8) at front: Front {
        defer front.(|responder| responder.respond_with_view(&[7_u8; 3][..length], context));
    }

    on condition answer at front: Front when (!self.requests.is_empty()) {
        front.{
            for (value, responder) in self.requests.drain(..) {
                for _ in 0..self.response_count {
                    responder.clone().respond(&(self.factor * value), context);
                }
            }
        }
    }
}

fn create_scenario() -> Scenario {
    Scenario::new("doubling")
        .add_nodes(nodes::front(), 2)
        .add_request("front", double::Request { value: 1 })
        .add_request("front", double::Request { value: 2 })
        .allow_restarts("front", 1, &[Disk::Intact])
        .add_monitor(
            "each response doubles its request",
            |_: &mut (), seen| match seen.get_response::<double::Request>() {
                Some((request, result)) if result != 2 * request.value => {
                    Err(format!("the result is {result}"))
                }
                _ => Ok(()),
            },
        )
}

#[test]
fn monitors_see_each_deferred_response() {
    assert_passes(describe_system(), create_scenario());
    assert_engines_agree(describe_system(), &create_scenario());
    let scenario = create_scenario().set_parameter("factor", 3);
    assert_fails(describe_system(), scenario, ViolationKind::Monitor);
}

#[test]
fn a_dropped_responder_is_a_deadlock() {
    let scenario = create_scenario().set_parameter("response_count", 0);
    assert_fails(describe_system(), scenario, ViolationKind::Deadlock);
}

#[test]
fn a_second_response_is_a_violation() {
    let scenario = create_scenario().set_parameter("response_count", 2);
    let text = assert_fails(describe_system(), scenario, ViolationKind::Panic);
    assert!(text.contains("answers a request a second time"), "{text}");
}

#[test]
fn a_view_must_have_the_encoding_of_the_result() {
    let create_scenario = |length| {
        Scenario::new("view")
            .add_nodes(nodes::front(), 1)
            .add_request("front", get_pair::Request { length })
    };
    assert_passes(describe_system(), create_scenario(2));
    let text = assert_fails(describe_system(), create_scenario(3), ViolationKind::Panic);
    assert!(text.contains("does not have the encoding of"), "{text}");
}
