//! What a gateway and a target can do after a move, while another member is silent.

use super::{begin_move, create_move, create_running_move, create_store, forbid_refusal};
use crate::admission::INSTANCES;
use crate::scenarios::{
    SHARD_COUNT, add_plain_nodes, create_commit, create_read, create_scan, create_scenario,
    find_key,
};
use crate::{Gateway, Key, Shard, commit, compute_shard_index, list_shards, move_shard};
use pavane::checker::prelude::*;
use two_phase_commit::Participant;

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_silent_former_owner(),
        create_refusing_former_owner(),
        create_reported_gain(),
        create_imported_version(),
        create_scan_of_hidden_keys(),
        create_source_with_two_shards(),
        create_repeated_imports(),
        create_cancellation_before_rollback(),
    ]
}

/// The gateway has the old map.
fn create_finished_move(name: &str) -> Scenario {
    create_store(name, 1)
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0])))
        .add_setup(Setup::request("gateway", create_move(1)))
}

/// The listing updates the map. Without a fetch, `refusing_groups` shows whether the former owner has answered.
fn create_silent_former_owner() -> Scenario {
    create_finished_move("silent-former-owner")
        .add_request("gateway", create_read(&[0]))
        .add_request("gateway", list_shards::Request {})
        .limit_timeouts_in("exchange_batch", 1)
        .limit_starts("fetch_reassignments", 0)
        .expect_node(
            "a read is rerouted without an answer of its first group",
            |node| {
                node.get_load(INSTANCES).count > 0
                    && (node.get_role::<Gateway>())
                        .is_some_and(|gateway| gateway.coordinator.refusing_groups.is_empty())
            },
        )
}

/// One probe stalls no group, and no request is refused.
fn create_refusing_former_owner() -> Scenario {
    create_finished_move("former-owner-with-old-disk")
        .set_parameter("trusts_disks", false)
        .allow_restarts("shard", 1, &[Disk::Empty])
        .limit_starts("probe", 1)
        .limit_starts("ask_all_groups", 1)
        .require_progress(&["ask_all_groups", "fetch_reassignments"])
        .add_progress_goal(
            "a gateway that knows of a refusing group also knows of the move",
            |node| {
                let gateway = node.get_role::<Gateway>()?;
                Some(
                    gateway.coordinator.subscriber.mismatches.is_empty()
                        || !gateway.reassignments.is_empty(),
                )
            },
            |views: &[bool]| !views.contains(&false),
        )
        .expect_node("the gateway learns of the move", |node| {
            (node.get_role::<Gateway>()).is_some_and(|gateway| !gateway.reassignments.is_empty())
        })
}

fn create_reported_gain() -> Scenario {
    create_running_move("gain-without-position").add_node_invariant(
        "a group reports the shard that it has gained",
        |node| {
            node.get_role::<Shard>().is_none_or(|shard| {
                !(0..2).all(|index| shard.get_participant().can_write(&find_key(index)))
                    || (shard.report_ownership())
                        .is_some_and(|report| !report.reassignments.is_empty())
            })
        },
    )
}

/// The moving key has the version 2, and so can the put, which follows the target's first marker.
fn create_imported_version() -> Scenario {
    let store = (1..3).fold(create_store("imported-version", 1), |store, request_id| {
        store.add_setup(Setup::request(
            "gateway",
            create_commit(request_id, &[], &[0]),
        ))
    });
    begin_move(store)
        .add_request("gateway", create_commit(3, &[], &[1]))
        .add_node_invariant("the moved key waits for no entry of the target", |node| {
            let key = find_key(0);
            (node.get_role::<Participant>()).is_none_or(|group| {
                !group.can_read(&key)
                    || !group.can_read(&find_key(1))
                    || group.get_required_count_of(&key) == 0
            })
        })
}

/// The target's own key follows the copied one.
fn create_scan_of_hidden_keys() -> Scenario {
    let mut request = create_commit(1, &[], &[0, 1]);
    request.writes[1].key = format!("{{{}}}", find_key(1)).into();
    let store = create_store("scan-of-hidden-keys", 1)
        .set_parameter("step_weight_limit", 1)
        .add_setup(Setup::request("gateway", request));
    begin_move(store)
        .add_request("gateway", create_scan(10))
        .expect_node("a scan continues in another turn", |node| {
            (node.get_role::<Participant>()).is_some_and(|group| group.heavy_weight > 0)
        })
}

/// Writes a key of the shard `request_id % shard_count`.
fn create_shard_put(request_id: u64, shard_count: usize) -> commit::Request {
    let mut request = create_commit(request_id, &[], &[0]);
    let mut keys = (b'a'..=b'z').map(|letter| Key::from(vec![letter]));
    request.writes[0].key = (keys
        .find(|key| compute_shard_index(key, shard_count) == request_id as usize % shard_count))
    .expect("a letter hashes to each shard");
    request
}

/// Each of the four shards has a full `outcome_window`, and the oldest outcomes are those of the target.
fn create_source_with_two_shards() -> Scenario {
    let create_put = |request_id| create_shard_put(request_id, 2 * SHARD_COUNT);
    let store = create_store("outcomes-of-two-source-shards", 1)
        .set_parameter("shards_per_group", 2)
        .set_parameter("outcome_window", 2);
    (2..10)
        .fold(store, |store, request_id| {
            store.add_setup(Setup::request("gateway", create_put(request_id)))
        })
        .add_setup(Setup::request("gateway", create_move(1)))
        .add_setup(Setup::request("gateway", list_shards::Request {}))
        .add_request("gateway", create_put(3))
        .add_request("gateway", create_put(2))
        .add_monitor("no retry is refused", forbid_refusal::<commit::Request>)
}

/// Shard 1 takes the outcomes of shard 0 to the idle group 4, and enters that four times before shard 0 does.
fn create_repeated_imports() -> Scenario {
    let create_put = |request_id| create_shard_put(request_id, 5);
    let add_puts = |store, request_ids: &[u64]| {
        request_ids
            .iter()
            .fold(store, |store: Scenario, &request_id| {
                store.add_setup(Setup::request("gateway", create_put(request_id)))
            })
    };
    let add_moves = |store, moves: &[(u32, u32)]| {
        moves
            .iter()
            .fold(store, |store: Scenario, &(shard, group)| {
                let request = move_shard::Request {
                    shard,
                    ..create_move(group)
                };
                store
                    .add_setup(Setup::request("gateway", request))
                    .add_setup(Setup::request("gateway", list_shards::Request {}))
            })
    };
    let store = create_store("outcomes-after-repeated-imports", 1)
        .add_groups(crate::nodes::shard(), 5 - SHARD_COUNT, 1)
        .set_parameter("outcome_window", 2);
    let store = add_moves(add_puts(store, &[5, 10]), &[(1, 0), (1, 2)]);
    let store = add_puts(store, &[1, 6, 2, 7]);
    let store = add_moves(store, &[(1, 4), (1, 1)].repeat(4));
    add_puts(add_moves(store, &[(0, 4)]), &[4, 9])
        .add_request("gateway", create_put(5))
        .add_monitor("no retry is refused", forbid_refusal::<commit::Request>)
}

fn create_cancellation_before_rollback() -> Scenario {
    add_plain_nodes(create_scenario("rollback-after-cancellation", 1), 1)
        .set_parameter("trusts_disks", false)
        .add_setup(Setup::settle())
        .add_client(
            Client::new()
                .send("gateway", create_move(0))
                .send("gateway", list_shards::Request {}),
        )
        .allow_restarts("shard", 1, &[Disk::Old])
        .set_suite(Suite::Nightly)
        .add_monitor(
            "an acknowledged cancellation stays listed",
            |is_cancelled: &mut bool, observation: &Observation| {
                *is_cancelled |= observation.get_response::<move_shard::Request>().is_some();
                match observation.get_response::<list_shards::Request>() {
                    Some((_, shards)) if *is_cancelled && shards[0].epoch == 0 => {
                        Err("the epoch is 0 again".into())
                    }
                    _ => Ok(()),
                }
            },
        )
}
