//! The messages of one cross-shard transaction in a large system, under both projections.

use crate::case::*;
use crate::cluster::{ABANDON_TIMEOUT, Cluster};
use pavane::__private::{Message, NodeKind, PartId, System};

const NODE_COUNT: usize = 600;

macro_rules! define_commit {
    ($name:ident $(#[$attribute:meta])?) => {
        mod $name {
            use crate::case::*;
            choreography! {
                $(#[$attribute])?
                protocol Commit;
                use role crate::case::Peer;
                node peer { Peer }

                durable on request commit(shard_count: usize) -> bool at coordinator: Peer {
                    let shards: [Peer] = coordinator.(list_peers(context, &Vec::from_iter(1..=shard_count)));
                    coordinator.(1) -> shards.value: u32;
                    shards.(self.value == 0) -> coordinator.votes: bool until all(true) or any(false);
                    if coordinator.(votes.has_all(true)) {
                        shards.{ self.stored.set(value); }
                        return coordinator.(true);
                    } else {
                        shards.{ self.value = 0; }
                        return coordinator.(false);
                    }
                }
            }
        }
    };
}

define_commit!(inferred);
define_commit!(broadcast #[broadcast_projection]);

/// Returns the number of all messages, and the receivers of the labels.
fn run_transaction(
    system: System,
    kind: NodeKind,
    request: impl pavane::Call,
) -> (usize, Vec<Member>) {
    let messages = Explorer::new(system, kind.clone(), NODE_COUNT)
        .add_request(request)
        .list_messages();
    let is_label = |message: &&Message| {
        let header = &message.header;
        header.part == PartId::NONE
            || kind.find_part(header.part).unwrap().points[usize::from(header.point)].is_label
    };
    (
        messages.len(),
        messages
            .iter()
            .filter(is_label)
            .map(|message| message.header.receiver)
            .collect(),
    )
}

#[test]
fn labels_reach_exactly_the_shards_of_the_transaction() {
    for shard_count in [2, 4, 64] {
        let request = inferred::commit::Request { shard_count };
        let (message_count, receivers) = run_transaction(
            inferred::describe_system(),
            inferred::nodes::peer(),
            request,
        );
        assert_eq!(
            receivers,
            Vec::from_iter((1..=shard_count).map(Member::from_node))
        );
        assert_eq!(message_count, 3 * shard_count);
    }
}

#[test]
fn the_broadcast_projection_sends_one_label_to_every_node() {
    for shard_count in [2, 4, 64] {
        let request = broadcast::commit::Request { shard_count };
        let (message_count, receivers) = run_transaction(
            broadcast::describe_system(),
            broadcast::nodes::peer(),
            request,
        );
        assert_eq!(receivers.len(), NODE_COUNT + shard_count);
        assert_eq!(message_count, 3 * shard_count + NODE_COUNT);
    }
}

#[test]
fn an_iteration_that_skips_a_name_sends_it_no_label() {
    define_case!(case {
        let mut round: u32 = a.(0);
        while a.(round < 9) {
            if a.(round % 4 == 1) { a.(round) -> b.x: u32; emit b.(x); }
            a.{ round += 1; }
        }
    });
    // The one label ends the loop.
    case::create_explorer().assert_outcomes(&["b:1 b:5 labels=1"]);
}

#[test]
fn names_that_different_iterations_skip_stay_in_order() {
    define_case!(case {
        let mut round: u32 = a.(0);
        loop {
            a.{ round += 1; }
            if a.(round == 2 || round == 5) { a.(round) -> b.x: u32; emit b.(x); }
            if a.(round == 2) { a.(20) -> c.y: u32; c.(y) -> b.y: u32; emit b.(y); }
            if a.(round == 4) { c.(4) -> a.z: u32; emit a.(z); }
            if a.(round == 9) { break; }
        }
        emit b.(Word::After);
    });
    // Two labels end the loop, and one asks `c` for its message.
    case::create_explorer().assert_outcomes(&["a:4 b:2 b:20 b:5 b:After labels=3"]);
}

#[test]
fn a_skipped_name_is_abandoned_only_when_the_loop_stops() {
    define_case!(case {
        let mut round: u32 = a.(0);
        while a.(round < 10) {
            sleep a.(Duration::from_secs(10));
            a.{ round += 1; }
            if a.(round == 9) { a.(round) -> b.x: u32; b.{ self.value = x; } }
        }
    });
    case::create_explorer().assert_outcomes(&["labels=1"]);
    let start_cluster = || {
        let mut cluster = Cluster::start(case::describe_system(), case::nodes::peer(), 4);
        cluster.send_request(0, case::run::Request {});
        cluster.run_for(ABANDON_TIMEOUT * 2);
        cluster
    };
    let mut cluster = start_cluster();
    cluster.run_for(ABANDON_TIMEOUT * 2);
    assert_eq!(cluster.nodes[1].get_role::<Peer>().unwrap().value, 9);

    let mut cluster = start_cluster();
    assert_ne!(cluster.count_frames()[1], 0);
    cluster.advance_time(ABANDON_TIMEOUT * 2);
    assert_eq!(cluster.count_frames()[1], 0);
}
