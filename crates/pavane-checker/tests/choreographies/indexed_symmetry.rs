//! An `ordered` family is symmetric except for the members whose indices the code reads.

use pavane::checker::prelude::*;
use pavane::checker::run::{Reduction, Verdict};
use pavane::prelude::*;
use rand::{Rng, SeedableRng};

use crate::support::check_with;

const PEER_COUNT: usize = 6;
const HOP_COUNT: usize = 3;

/// How a peer selects the next one.
#[pavane::data(json)]
#[derive(Copy)]
pub enum Hop {
    AnyOther,
    At(usize),
    Successor,
    /// The peer at this index sends to itself, and the others to any other peer.
    StayAt(usize),
    FirstOther,
}

choreography! {
    protocol Walk;

    role Peer[ordered] { visit_count: usize }

    node peer { Peer }

    on request walk(hops: Vec<Hop>) at peer: Peer {
        spawn forward_walk(hops) at peer;
    }

    procedure forward_walk(mut hops: Vec<Hop>) at sender: Peer {
        sender.{ self.visit_count += 1; }
        if let Some(member) = sender.(hops.pop().map(|hop| select_peer(hop, context))) {
            let receiver: Peer = sender.(member);
            sender.(hops) -> receiver.hops: Vec<Hop>;
            spawn forward_walk(hops) at receiver;
        }
    }
}

fn select_peer(hop: Hop, context: &mut Context) -> Member {
    let own_member = context.get_member();
    let others = context.list_members::<Peer>().exclude(own_member);
    match hop {
        Hop::At(index) => context.get_member_at::<Peer>(index),
        Hop::Successor => {
            context.get_member_at::<Peer>((context.get_index::<Peer>(own_member) + 1) % PEER_COUNT)
        }
        Hop::StayAt(index) if context.get_index::<Peer>(own_member) == index => own_member,
        Hop::FirstOther => others
            .iter_ordered::<Peer>()
            .next()
            .expect("there is another peer"),
        Hop::AnyOther | Hop::StayAt(_) => context.choose_member(&others),
    }
}

fn create_scenario(hops: Vec<Hop>, visit_limit: usize) -> Scenario {
    Scenario::new("walk")
        .add_nodes(nodes::peer(), PEER_COUNT)
        .add_request("peer", walk::Request { hops })
        .add_node_invariant("few visits", move |node| {
            (node.get_role::<Peer>()).is_none_or(|peer| peer.visit_count <= visit_limit)
        })
}

#[test]
fn random_walks_get_the_verdict_of_the_oracle() {
    let (mut violation_count, mut reduced_count) = (0, 0);
    for seed in 0..40 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let hops = [(); HOP_COUNT].map(|()| {
            let index = random.random_range(0..PEER_COUNT as u32) as usize;
            match random.random_range(0..10u32) {
                0..3 => Hop::AnyOther,
                3..6 => Hop::At(index),
                6..8 => Hop::StayAt(index),
                8 => Hop::Successor,
                _ => Hop::FirstOther,
            }
        });
        let scenario = create_scenario(hops.to_vec(), 2);
        let check_engine = |engine| {
            check_with(
                describe_system(),
                scenario.clone().set_engine(engine),
                |_| {},
            )
            .0
        };
        let expected = check_engine(Engine::Oracle).result;
        violation_count += usize::from(expected == Verdict::Violation);
        for engine in [Engine::Stateful, Engine::Dpor, Engine::Decoupled] {
            let report = check_engine(engine);
            assert_eq!(
                report.result, expected,
                "{engine:?} with {hops:?}: {report:#}"
            );
            reduced_count += usize::from(report.reductions.contains(&"indexed-symmetry"));
        }
    }
    assert!(
        (5..=35).contains(&violation_count),
        "{violation_count} walks have a violation"
    );
    assert!(
        reduced_count >= 15,
        "only {reduced_count} searches are reduced"
    );
}

#[test]
fn members_whose_indices_are_not_read_stay_symmetric() {
    let scenario = create_scenario(vec![Hop::AnyOther, Hop::At(1), Hop::AnyOther], HOP_COUNT);
    let [reduced, unreduced] = [vec![], vec![Reduction::IndexedSymmetry]].map(|disable| {
        let (report, _) = check_with(describe_system(), scenario.clone(), |arguments| {
            arguments.disable = disable
        });
        assert_eq!(report.result, Verdict::Passed, "{report}");
        report.state_count
    });
    assert!(
        reduced * 4 < unreduced,
        "{reduced} states, and {unreduced} without the reduction"
    );
}
