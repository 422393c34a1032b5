//! Gathers inside a `scope`, which a reply can interrupt instead of being stored.

use std::sync::Arc;

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;
use pavane_checker::decoupled::compare_with_reference;
use pavane_checker::system::SystemMachine;

use crate::support::{assert_engines_agree, assert_fails};

choreography! {
    protocol Freeze;

    role Leader[] { has_announced: bool, is_closed: bool, has_committed: bool }
    role Voter[] { is_frozen: bool }

    node leader { Leader }
    node voter { Voter }

    on request announce_freeze() at leader: Leader {
        leader.{ self.has_announced = true; }
        let voters: [Voter] = leader.(context.list_members::<Voter>());
        voters.{ self.is_frozen = true; }
    }

    procedure commit() at leader: Leader {
        let voters: [Voter] = leader.(context.list_members::<Voter>());
        voters.(()) -> leader.votes: () until majority;
        leader.{ self.has_committed = votes.len() > 1; }
    }

    on request write_with_call(reads_flag: bool) at leader: Leader {
        scope leader.(!(self.is_closed && (!reads_flag || context.is_stopping()))) {
            leader.{ self.is_closed = self.has_announced; }
            call commit() at leader;
        }
    }

    on request write_with_join(reads_flag: bool) at leader: Leader {
        scope leader.(!(self.is_closed && (!reads_flag || context.is_stopping()))) {
            leader.{ self.is_closed = self.has_announced; }
            let voters: [Voter] = leader.(context.list_members::<Voter>());
            voters.(()) -> leader.votes: join () until majority;
            leader.{ self.has_committed = votes.is_met(); }
        }
    }
}

/// Lists scenarios that announce a freeze at one of `leader_count` leaders, and then write at one.
fn list_scenarios(leader_count: usize, reads_flag: bool) -> [Scenario; 2] {
    let client = Client::new().send("leader", announce_freeze::Request {});
    [
        (client.clone()).send("leader", write_with_call::Request { reads_flag }),
        client.send("leader", write_with_join::Request { reads_flag }),
    ]
    .map(|client| {
        Scenario::new("test")
            .add_nodes(nodes::leader(), leader_count)
            .add_nodes(nodes::voter(), 3)
            .add_client(client)
    })
}

#[test]
fn a_gather_ends_inside_a_scope_that_reads_a_flag() {
    for scenario in list_scenarios(1, true) {
        let scenario = scenario.add_node_invariant("no commit", |node| {
            (node.get_role::<Leader>()).is_none_or(|leader| !leader.has_committed)
        });
        for engine in [Engine::Stateful, Engine::Decoupled] {
            let scenario = scenario.clone().set_engine(engine);
            assert_fails(describe_system(), scenario, ViolationKind::Invariant);
        }
        assert_engines_agree(describe_system(), &scenario);
    }
}

#[test]
fn a_violation_has_a_trace_although_the_scope_fails_at_a_symmetric_node() {
    for scenario in list_scenarios(2, false) {
        let scenario = scenario.set_engine(Engine::Decoupled).add_pair_invariant(
            "no commit after the freeze of another leader",
            |node| (node.get_role::<Leader>()).map(|role| (role.has_announced, role.has_committed)),
            |left: &(bool, bool), right: &(bool, bool)| !(left.0 && right.1),
        );
        assert_fails(describe_system(), scenario, ViolationKind::Invariant);
    }
}

#[test]
fn decoupled_search_reaches_exactly_the_states_around_a_scope() {
    for reads_flag in [false, true] {
        for scenario in list_scenarios(2, reads_flag) {
            let machine =
                SystemMachine::new(&describe_system(), &scenario.limit_abandonments(0), &[]);
            let result = compare_with_reference(Arc::new(machine.unwrap()), 500_000);
            assert!(matches!(result, Ok(Some(_))), "{reads_flag}: {result:?}");
        }
    }
}
