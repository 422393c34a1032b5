//! A request can arrive after its client has given it up and sent the next one.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_engines_agree, assert_fails, assert_passes};

choreography! {
    protocol Booking;

    role Venue { is_reserved: bool, is_cancelled: bool, parameter tests_cancellation: bool = false }

    node venue { Venue }

    on request reserve() at venue: Venue {
        venue.{ self.is_reserved = !(self.tests_cancellation && self.is_cancelled); }
    }

    on request reserve_cancelled() at venue: Venue when (self.is_cancelled) {
        venue.{ self.is_reserved = !self.tests_cancellation; }
    }

    on request cancel() at venue: Venue {
        venue.{ (self.is_reserved, self.is_cancelled) = (false, true); }
    }
}

fn create_scenario(request: impl pavane::Call) -> Scenario {
    let client = Client::new()
        .send("venue", request)
        .send("venue", cancel::Request {});
    Scenario::new("cancellation")
        .add_nodes(nodes::venue(), 1)
        .add_client(client)
        .allow_losses(1)
        .add_node_invariant("a cancelled seat is free", |node| {
            let venue = node.get_role::<Venue>();
            venue.is_none_or(|venue| !(venue.is_cancelled && venue.is_reserved))
        })
}

#[test]
fn a_request_arrives_after_the_next_one_of_its_client() {
    assert_all_engines_fail(
        describe_system(),
        &create_scenario(reserve::Request {}),
        ViolationKind::Invariant,
    );
    assert_passes(
        describe_system(),
        create_scenario(reserve::Request {}).allow_losses(0),
    );
    let repaired = create_scenario(reserve::Request {}).set_parameter("tests_cancellation", true);
    assert_engines_agree(describe_system(), &repaired);
    assert_passes(describe_system(), repaired.require_progress(&[]));
}

#[test]
fn a_client_gives_up_a_request_that_no_node_accepts_yet() {
    let scenario = create_scenario(reserve_cancelled::Request {});
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
    let repaired = scenario.set_parameter("tests_cancellation", true);
    assert_engines_agree(describe_system(), &repaired);
    assert_passes(describe_system(), repaired.clone());
    assert_fails(
        describe_system(),
        repaired.require_progress(&[]),
        ViolationKind::Deadlock,
    );
}

#[test]
fn a_request_that_is_only_given_up_is_unexercised() {
    let scenario = Scenario::new("refusals")
        .add_nodes(nodes::venue(), 1)
        .add_client(
            Client::new()
                .send("venue", reserve_cancelled::Request {})
                .send("venue", reserve::Request {}),
        )
        .allow_losses(1);
    assert_fails(describe_system(), scenario, ViolationKind::Vacuous);
}
