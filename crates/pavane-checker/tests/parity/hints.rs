//! Conditions that hold only for some values of a flag or the rank.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_fails, assert_passes};

choreography! {
    protocol Hints;

    role Peer[] { is_granted: bool }

    node peer { Peer }

    on request grant() at peer: Peer {
        peer.{ self.is_granted = true; }
    }

    on request await_grant(hint_index: u8) at peer: Peer {
        wait peer.(self.is_granted || match hint_index {
            0 => context.is_stopping(),
            1 => context.is_disconnected(peer),
            2 => context.get_rank() != Some(1),
            _ => context.is_batch_due(peer).is_ready(),
        });
    }

    on request poll_hint(hint_index: u8) at peer: Peer {
        while peer.(!self.is_granted) {
            peer.{
                self.is_granted = match hint_index {
                    0 => context.get_rank().is_none(),
                    1 => context.get_rank().is_some(),
                    2 => context.is_stopping(),
                    _ => context.get_rank().is_none_or(|rank| rank == 0) && !context.is_stopping(),
                };
            }
            sleep peer.(Duration::from_secs(1));
        }
    }

    on request use_grant() at peer: Peer when (self.is_granted || !context.is_stopping()) {
        peer.{ assert!(self.is_granted); }
    }
}

#[test]
fn a_wait_that_only_a_hint_ends_is_a_deadlock() {
    let create_scenario = |hint_index| {
        Scenario::new("hints")
            .add_nodes(nodes::peer(), 3)
            .add_request(Target::node("peer", 0), await_grant::Request { hint_index })
    };
    for scenario in (0..3).map(create_scenario) {
        // A random schedule is judged only at its end, after it has taken the hinted step.
        for engine in [Engine::Stateful, Engine::Dpor, Engine::Oracle] {
            assert_fails(
                describe_system(),
                scenario.clone().set_engine(engine),
                ViolationKind::Deadlock,
            );
        }
        let granted = scenario.add_request(Target::node("peer", 0), grant::Request {});
        assert_passes(describe_system(), granted);
    }
    assert_passes(describe_system(), create_scenario(3));
}

#[test]
fn a_request_arrives_wherever_some_hint_satisfies_its_guard() {
    let scenario = Scenario::new("hints")
        .add_nodes(nodes::peer(), 1)
        .add_request("peer", use_grant::Request {})
        .add_request("peer", grant::Request {});
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
}

#[test]
fn progress_must_hold_with_and_without_a_placement() {
    let create_scenario = |hint_index| {
        Scenario::new("hints")
            .add_nodes(nodes::peer(), 2)
            .add_request(Target::node("peer", 0), poll_hint::Request { hint_index })
    };
    for scenario in (0..3).map(create_scenario) {
        assert_fails(describe_system(), scenario.clone(), ViolationKind::Livelock);
        let scenario = scenario.require_progress(&[]);
        assert_fails(describe_system(), scenario, ViolationKind::Livelock);
    }
    assert_passes(describe_system(), create_scenario(3).require_progress(&[]));
}
