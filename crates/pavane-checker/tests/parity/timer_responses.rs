//! Requests that only a timer procedure answers, under the default budget of no start.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

choreography! {
    protocol Batches;

    role Server { batch: Vec<Responder<u8>>, count: u8, parameter increment: u8 = 1, parameter is_closed: bool = false }

    node server { Server }

    on request allocate_id() -> u8 at server: Server {
        if server.(self.is_closed) { refuse server.(Refusal::new(RefusalKind::Unavailable, "closed")); }
        defer server.(|responder| self.batch.push(responder));
    }

    on timer flush_batch at server: Server every (Duration::from_millis(1)) {
        server.{
            for responder in self.batch.drain(..) {
                assert!(self.increment < 3 || context.choose(64) > 0);
                self.count += self.increment;
                responder.respond(&self.count, context);
            }
        }
    }
}

fn create_scenario(increment: u8) -> Scenario {
    Scenario::new("batches")
        .add_nodes(nodes::server(), 1)
        .set_parameter("increment", increment)
        .add_request("server", allocate_id::Request {})
        .add_request("server", allocate_id::Request {})
}

fn require_counter(scenario: Scenario) -> Scenario {
    let apply = |count: &mut u8, _: &allocate_id::Request, response: Option<&u8>| {
        *count += 1;
        response.is_none_or(|response| response == count)
    };
    scenario.require_linearizability(SequentialModel::new(0).add_operation(apply))
}

#[test]
fn the_timer_steps_that_answer_a_request_are_checked() {
    assert_passes(describe_system(), require_counter(create_scenario(1)));
    let is_bounded = |node: &NodeView<'_>| node.get_role::<Server>().unwrap().count <= 2;
    let bounded = create_scenario(2).add_node_invariant("bounded", is_bounded);
    for (scenario, expected) in [
        (require_counter(create_scenario(0)), ViolationKind::Monitor),
        (bounded, ViolationKind::Invariant),
        (create_scenario(3), ViolationKind::Panic),
    ] {
        for engine in [Engine::Stateful, Engine::Dpor, Engine::Oracle] {
            let scenario = scenario.clone().set_engine(engine);
            let text = assert_fails(describe_system(), scenario, expected);
            assert!(text.contains("flush_batch"), "{text}");
        }
    }
}

#[test]
fn linearizability_without_any_result_is_unexercised() {
    for scenario in [
        create_scenario(0).allow_deadlock(),
        create_scenario(0).set_engine(Engine::Decoupled),
        create_scenario(0).set_parameter("is_closed", true),
    ] {
        let scenario = require_counter(scenario);
        assert_fails(describe_system(), scenario, ViolationKind::Vacuous);
    }
    // The continuation exceeds the limit, and finds the wrong result.
    let scenario = require_counter(create_scenario(0)).limit_starts("flush_batch", 0);
    crate::assert_incomplete(describe_system(), scenario, "no sequential order");
    let scenario = require_counter(create_scenario(1)).limit_starts("flush_batch", 1);
    assert_passes(describe_system(), scenario.set_engine(Engine::Decoupled));
}

#[test]
fn a_monitor_of_responses_is_unexercised_if_no_request_ends() {
    let scenario = create_scenario(0).add_monitor("positive", |_: &mut (), seen| {
        match seen.get_response::<allocate_id::Request>() {
            Some((_, 0)) => Err("the id is 0".to_owned()),
            _ => Ok(()),
        }
    });
    assert_passes(
        describe_system(),
        scenario.clone().set_parameter("is_closed", true),
    );
    assert_fails(
        describe_system(),
        scenario.allow_deadlock(),
        ViolationKind::Vacuous,
    );
}
