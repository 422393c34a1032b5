//! The messages of one cross-shard transaction in a large system, under both projections.

use crate::case::*;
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
