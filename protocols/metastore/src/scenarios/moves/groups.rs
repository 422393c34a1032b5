//! Splits, and groups that were added, are leaving or are retired.

use super::{create_model, create_move, create_store, mark_operator_action, require_end};
use crate::scenarios::{
    INTACT, SHARD_COUNT, add_plain_nodes, create_commit, create_read, create_scenario, find_key,
};
use crate::{Key, compute_key_hash, compute_shard_index, move_range, nodes, read};
use pavane::checker::prelude::*;
use two_phase_commit::{HashInterval, Participant};

const fn create_change(is_added: bool, presence: Presence) -> GroupChange {
    GroupChange { is_added, presence }
}

fn view_hashes(node: &NodeView) -> Option<Vec<HashInterval>> {
    Some(
        node.get_role::<Participant>()?
            .owned_shards
            .get_hashes()
            .to_vec(),
    )
}

fn require_disjoint_hashes(scenario: Scenario) -> Scenario {
    scenario.add_global_invariant(
        "no hash has two owners",
        view_hashes,
        |views: &[Vec<HashInterval>]| {
            let mut intervals = views.concat();
            intervals.sort_by_key(|interval| interval.first);
            intervals
                .windows(2)
                .all(|pair| pair[0].last < pair[1].first)
        },
    )
}

/// Returns a key of shard 0 that is not its [`find_key`].
fn find_neighbor() -> Key {
    let mut keys = (b'a'..=b'z').map(|letter| Key::from(vec![letter]));
    (keys.find(|key| compute_shard_index(key, SHARD_COUNT) == 0 && *key != find_key(0)))
        .expect("two letters hash to each shard")
}

/// One hash leaves shard 0, while a commit writes its key and one that stays.
fn create_split() -> Scenario {
    let hash = compute_key_hash(&find_key(0));
    let split = move_range::Request {
        first: hash,
        last: hash,
        group: 1,
        epoch: None,
    };
    let mut request = create_commit(2, &[], &[0, 0]);
    request.writes[1].key = find_neighbor();
    let lookup = read::Request {
        keys: vec![find_key(0), find_neighbor()],
    };
    require_disjoint_hashes(create_store("commit-during-split", 1))
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0])))
        .add_setup(Setup::exclude("continue_move"))
        .add_setup(Setup::request("gateway", split))
        .add_client(
            Client::new()
                .send("gateway", request)
                .send("gateway", lookup),
        )
        .expect_node("the source keeps both ends of its shard", |node| {
            view_hashes(node).is_some_and(|hashes| hashes.len() == 2 && hashes[0].first == 0)
        })
}

/// Returns a store whose third group was added, and has `presence`.
fn create_grown_store(name: &str, presence: Presence) -> Scenario {
    let scenario = add_plain_nodes(create_scenario(name, 1), 1).add_groups(nodes::shard(), 1, 1);
    require_disjoint_hashes(scenario.require_linearizability(create_model()))
        .set_parameter("reroute_limit", 1)
        .set_group_change("shard", SHARD_COUNT, create_change(true, presence))
}

/// The first round only begins the windows of the load.
fn create_filled_group() -> Scenario {
    create_grown_store("added-group-is-filled", Presence::Staying)
        .add_setup(Setup::start("balance_shards", "sequencer"))
        .limit_starts("balance_shards", 1)
        .add_request("gateway", create_commit(1, &[], &[0]))
        .expect_views(
            "each group has hashes",
            view_hashes,
            |views: &[Vec<HashInterval>]| views.iter().all(|hashes| !hashes.is_empty()),
        )
}

/// An operator moves a shard to a group that is about to close.
fn create_move_to_closing_group() -> Scenario {
    create_grown_store("move-to-closing-group", Presence::Leaving)
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0])))
        .add_setup(Setup::exclude("continue_move"))
        .add_setup(Setup::request("gateway", create_move(SHARD_COUNT as u32)))
        .limit_starts("balance_shards", 1)
        .add_node_invariant("a closed group has no data", |node| {
            (node
                .get_role::<Participant>()
                .filter(|group| group.moves.is_closed))
            .is_none_or(|group| group.owned_shards.get_hashes().is_empty() && !group.is_moving())
        })
        .expect_node("the group closes", |node| {
            node.get_role::<Participant>()
                .is_some_and(|group| group.moves.is_closed)
        })
        .expect_node("the move is cancelled", |node| {
            node.get_role::<Participant>()
                .is_some_and(|group| !group.moves.cancellations.is_empty())
        })
}

/// The log retains the marker of the release, so the empty group must stay.
fn create_drain() -> Scenario {
    let scenario = require_disjoint_hashes(create_store("leaving-group-is-drained", 1))
        .set_group_change("shard", 0, create_change(false, Presence::Leaving))
        .limit_starts("balance_shards", 2)
        .add_request("gateway", create_commit(1, &[], &[0]))
        .add_node_invariant(
            "a group with a shard or a retained entry stays open",
            |node| {
                node.get_role::<Participant>()
                    .is_none_or(|group| !group.moves.is_closed)
            },
        );
    scenario.expect_views(
        "a group is empty",
        view_hashes,
        |views: &[Vec<HashInterval>]| views.contains(&Vec::new()),
    )
}

/// A failover of a group or of the balancer does not end the drain.
fn create_drain_with_failover() -> Scenario {
    let scenario = require_end(create_store("drain-with-failover", 1))
        .set_group_change("shard", 0, create_change(false, Presence::Leaving))
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0])))
        .limit_starts("balance_shards", 1)
        .limit_timeouts_in("balance_shards", 1);
    require_disjoint_hashes(scenario)
        .allow_restarts("shard", 1, INTACT)
        .allow_restarts("sequencer", 1, INTACT)
        .limit_restarts(1)
        .allow_losses(0)
}

/// As after `accept-loss`, no group knows where the hashes of the retired group went.
fn create_loss_after_retirement() -> Scenario {
    const NAME: &str = "the first group has all hashes";
    create_store("accepted-loss-after-retirement", 1)
        .set_group_change("shard", 1, create_change(false, Presence::Retired))
        .map_recoveries("shard", |count, recovery| {
            mark_operator_action(count + 1, recovery)
        })
        .limit_starts("replace_retired_groups", 2)
        .add_setup(Setup::settle())
        .add_setup(Setup::start("replace_retired_groups", "gateway"))
        .add_request("gateway", create_read(&[1]))
        .expect_response(
            "the first group answers for the retired one",
            |_: &read::Request, _| true,
        )
        .add_global_invariant(NAME, view_hashes, |views: &[Vec<HashInterval>]| {
            views.contains(&vec![HashInterval {
                first: 0,
                last: u64::MAX,
            }])
        })
        .defer_invariant(NAME)
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_split(),
        create_filled_group(),
        create_move_to_closing_group(),
        create_drain(),
        create_drain_with_failover(),
        create_loss_after_retirement(),
    ]
}
