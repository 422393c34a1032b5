//! Bugs that a sample of the renamings, hints or join operands would miss.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_incomplete;
use crate::support::{assert_fails, assert_passes};

/// A maximum, except that 98 and 99 do not commute.
#[pavane::data]
pub struct FlawedMaximum(usize);

impl Join for FlawedMaximum {
    fn join(self, other: Self) -> Self {
        if self.0 >= other.0.min(98) {
            self
        } else {
            other
        }
    }
}

choreography! {
    protocol Approximations;

    role Front {}
    role Peer[] {}

    node front { Front }
    node peer { Peer }

    /// One peer fails, after many calls with the same path.
    on request compare_id(forbidden_id: u8) at peer: Peer {
        let mut count: u32 = peer.(0);
        while peer.(count < 400) {
            peer.{
                count += 1;
                assert!(count != 399 || pavane::borsh::to_vec(&peer).unwrap().last() != Some(&forbidden_id));
            }
            yield peer;
        }
    }

    on request read_flags(forbidden_count: usize) at front: Front {
        assert front.(context.list_members::<Peer>().select_members(|peer| !context.is_disconnected(peer)).len() != forbidden_count);
    }

    on request gather_choice(option_count: usize) at front: Front {
        let peers: [Peer] = front.(context.list_members::<Peer>());
        front.(option_count) -> peers.option_count: usize;
        peers.(FlawedMaximum(context.choose(option_count))) -> front._: join FlawedMaximum until all;
    }

    on request fold_members(is_encoded: bool) at front: Front {
        front.{
            let ones = context.list_members::<Peer>().map_members(|_| 1);
            assert!(ones.join_values(|&value| Max(value)).is_some() && !ones.list_sorted_values().is_empty());
            assert!(!is_encoded || !pavane::encode(&ones).is_empty());
        }
    }
}

fn create_scenario(peer_count: usize, kind_name: &str, request: impl pavane::Call) -> Scenario {
    Scenario::new("approximations")
        .add_nodes(nodes::peer(), peer_count)
        .add_nodes(nodes::front(), 1)
        .add_request(kind_name, request)
}

#[test]
fn an_encoded_member_gets_every_id() {
    for forbidden_id in 0..14 {
        let scenario = create_scenario(14, "peer", compare_id::Request { forbidden_id });
        assert_fails(describe_system(), scenario, ViolationKind::Panic);
    }
}

#[test]
fn symmetry_remains_only_if_every_renaming_is_verified() {
    let has_symmetry = |scenario| {
        assert_passes(describe_system(), scenario)
            .reductions
            .contains(&"symmetry")
    };
    let fold_members = |peer_count, is_encoded| {
        create_scenario(peer_count, "front", fold_members::Request { is_encoded })
    };
    assert!(has_symmetry(create_scenario(
        14,
        "peer",
        compare_id::Request { forbidden_id: 99 }
    )));
    assert!(has_symmetry(fold_members(13, false)));
    assert!(has_symmetry(fold_members(5, true)));
    assert!(!has_symmetry(fold_members(13, true)));
}

#[test]
fn every_combination_of_flags_is_explored_or_the_search_is_incomplete() {
    let read_flags = |peer_count| {
        create_scenario(
            peer_count,
            "front",
            read_flags::Request { forbidden_count: 9 },
        )
    };
    assert_fails(describe_system(), read_flags(10), ViolationKind::Panic);
    assert_incomplete(describe_system(), read_flags(18), "262144 combinations");
}

#[test]
fn every_pair_of_replies_is_joined_or_the_search_is_incomplete() {
    let gather_choice =
        |option_count| create_scenario(1, "front", gather_choice::Request { option_count });
    assert_passes(describe_system(), gather_choice(99));
    assert_fails(
        describe_system(),
        gather_choice(100),
        ViolationKind::JoinLaw,
    );
    assert_incomplete(describe_system(), gather_choice(2_100), "too many joins");
}
