//! The move of shard 0 to group 1, beside the requests that it can race with.

mod groups;
mod outages;

use super::whole_store::add_groups;
use super::{
    INTACT, SHARD_COUNT, add_plain_nodes, apply_commit, create_commit, create_deletion,
    create_read, create_scan, create_scenario, find_key,
};
use crate::{
    CommitResponse, Key, LeaseResponse, acquire_lease, commit, compute_shard_index, get_lease,
    list_shards, move_shard, read, renew_lease, scan,
};
use pavane::Recovery;
use pavane::checker::prelude::*;
use std::collections::BTreeMap;
use two_phase_commit::scenarios::Model;
use two_phase_commit::{Moves, Participant, Reassignments};

/// No scenario has more distinct commits.
const MAX_COMMIT_COUNT: u64 = 16;

/// A store whose log may have markers at any position.
#[pavane::data]
#[derive(Default)]
struct MoveModel {
    /// The store without markers.
    store: Model,
    /// For each position in `store` that a response has revealed, the number of markers before it.
    marker_counts: BTreeMap<u64, u64>,
}

impl MoveModel {
    fn apply_commit(
        &mut self,
        request: &commit::Request,
        response: Option<&CommitResponse>,
    ) -> bool {
        let Some(&CommitResponse::Committed { position, version }) = response else {
            return apply_commit(&mut self.store, request, response);
        };
        for marker_count in position.saturating_sub(MAX_COMMIT_COUNT)..position {
            let (mut store, position) = (self.store.clone(), position - marker_count);
            let response = CommitResponse::Committed { position, version };
            if apply_commit(&mut store, request, Some(&response)) {
                self.store = store;
                let earlier_count = self.marker_counts.insert(position, marker_count);
                return earlier_count.is_none_or(|count| count == marker_count)
                    && self.marker_counts.values().is_sorted();
            }
        }
        false
    }
}

pub fn create_move(group: u32) -> move_shard::Request {
    move_shard::Request {
        shard: 0,
        group,
        epoch: None,
    }
}

fn create_model() -> SequentialModel<MoveModel> {
    SequentialModel::new(MoveModel::default())
        .add_operation(MoveModel::apply_commit)
        .add_operation(|model, _: &read::Request, response| {
            response
                .is_none_or(|response| response.items.iter().all(|item| model.store.has_item(item)))
        })
        .add_operation(|model, _: &scan::Request, response| {
            response.is_none_or(|response| model.store.has_exactly(&response.items))
        })
}

pub fn create_store(name: &str, gateway_count: usize) -> Scenario {
    create_nodes(name, gateway_count).require_linearizability(create_model())
}

fn create_nodes(name: &str, gateway_count: usize) -> Scenario {
    add_plain_nodes(create_scenario(name, 1), gateway_count).set_parameter("reroute_limit", 1)
}

/// Ends the setup with a move that is stored, and has yet to run.
fn begin_move(scenario: Scenario) -> Scenario {
    scenario
        .add_setup(Setup::exclude("continue_move"))
        .add_setup(Setup::request("gateway", create_move(1)))
        .expect_node("the shard has moved", |node| {
            node.get_role::<Participant>().is_some_and(|group| {
                (0..2).all(|index| group.owned_shards.contains_key(&find_key(index)))
            })
        })
}

/// The shard has one key.
pub fn create_running_move(name: &str) -> Scenario {
    begin_move(
        create_store(name, 1).add_setup(Setup::request("gateway", create_commit(1, &[], &[0]))),
    )
}

/// Requires that the move ends, and that its owner alone has the key then.
pub fn require_end(scenario: Scenario) -> Scenario {
    scenario
        .require_progress(&["continue_move", "pull"])
        .add_progress_goal(
            "the move ends with one owner, which has the only copy",
            |node| {
                let group = node.get_role::<Participant>()?;
                let key = find_key(0);
                Some((
                    group.moves.outgoing.is_none(),
                    group.owned_shards.contains_key(&key),
                    group.get_newest(&key).is_some(),
                ))
            },
            |views: &[(bool, bool, bool)]| {
                views.contains(&(true, true, true)) && views.contains(&(true, false, false))
            },
        )
}

pub fn get_lease_name() -> Key {
    format!("{{{}}}", find_key(0)).into()
}

/// The lease has the token 1.
pub fn create_leased_move(name: &str) -> Scenario {
    let acquisition = acquire_lease::Request {
        client_id: "client".into(),
        request_id: 1,
        name: get_lease_name(),
        holder: "holder".into(),
        ttl_ms: 1000,
    };
    begin_move(create_nodes(name, 1).add_setup(Setup::request("gateway", acquisition)))
}

/// Whether the group serves, owns the moved key, has it, and runs a move.
fn describe_group(node: &NodeView) -> Option<(bool, bool, bool, bool)> {
    let (group, key) = (node.get_role::<Participant>()?, find_key(0));
    Some((
        group.can_move(),
        group.owned_shards.contains_key(&key),
        group.get_newest(&key).is_some(),
        group.moves.outgoing.is_some(),
    ))
}

/// Requires one owner among groups that all serve, unless the shard is released and not yet taken.
pub fn require_one_owner(scenario: Scenario) -> Scenario {
    scenario.add_global_invariant("the shard has one owner", describe_group, |views| {
        let owner_count = views.iter().filter(|view| view.0 && view.1).count();
        owner_count == 1 || (owner_count == 0 && views.iter().any(|view| !view.0 || view.3))
    })
}

fn require_key_at_owner(scenario: Scenario) -> Scenario {
    const NAME: &str = "an owner that serves has the key";
    scenario
        .add_global_invariant(NAME, describe_group, |views| {
            views.iter().all(|view| !view.0 || !view.1 || view.2)
        })
        .defer_invariant(NAME)
}

/// One node of `kind_name` recovers from an old disk, which only the sequencer's comparison can detect.
fn create_move_with_old_disk(name: &str, kind_name: &str) -> Scenario {
    require_key_at_owner(require_one_owner(create_running_move(name)))
        .set_parameter("trusts_disks", false)
        .allow_restarts(kind_name, 1, &[Disk::Intact, Disk::Old])
        .allow_losses(0)
}

/// One group restarts as after `restore` or `accept-loss`.
fn create_reconciled_move(name: &str) -> Scenario {
    require_one_owner(begin_move(
        create_nodes(name, 1).add_setup(Setup::request("gateway", create_commit(1, &[], &[0]))),
    ))
    .allow_restarts("shard", 1, INTACT)
    .allow_losses(0)
    .map_recoveries("shard", mark_operator_action)
}

/// Restores the default budget of losses, with which only decoupled search completes `scenario`.
fn add_losses(scenario: Scenario) -> Scenario {
    (scenario.allow_losses(2).set_engine(Engine::Decoupled)).set_suite(Suite::Nightly)
}

fn mark_operator_action(restart_count: u32, recovery: Recovery) -> Vec<Recovery> {
    vec![Recovery {
        operator_time_ms: restart_count.into(),
        ..recovery
    }]
}

/// The gateway knows of a move, which both groups then lose, as in an `accept-loss`.
fn create_undone_move() -> Scenario {
    create_nodes("gateway-after-undone-move", 1)
        .set_parameter("reroute_limit", 0)
        .add_setup(Setup::request("gateway", create_move(1)))
        .add_setup(Setup::request("gateway", list_shards::Request {}))
        .allow_restarts_per_node("shard", 1, &[Disk::Empty])
        .map_recoveries("shard", mark_operator_action)
        .add_request("gateway", create_read(&[0]))
        // As after that command, no group reconciles before all have restarted.
        .limit_starts("reconcile_ownership", 0)
        .require_progress(&["reconcile_ownership", "fetch_reassignments", "pull"])
}

/// Group 0 has two shards, and has committed one write to each. The first then moves.
fn create_split_retry() -> Scenario {
    let mut request = create_commit(1, &[], &[0, 0]);
    for (index, write) in request.writes.iter_mut().enumerate() {
        let mut keys = (b'a'..=b'z').map(|letter| Key::from(vec![letter]));
        write.key = (keys.find(|key| compute_shard_index(key, 2 * SHARD_COUNT) == index))
            .expect("a letter hashes to each shard");
    }
    // Only the move of the home needs the copy of the outcome.
    let home = request.writes.iter().map(|write| &write.key).min();
    let shard = compute_shard_index(home.expect("it has two writes"), 2 * SHARD_COUNT) as u32;
    create_store("retry-across-groups-after-move", 1)
        .set_parameter("shards_per_group", 2)
        .add_setup(Setup::request("gateway", request.clone()))
        .add_setup(Setup::request(
            "gateway",
            move_shard::Request {
                shard,
                group: 1,
                epoch: None,
            },
        ))
        .add_request("gateway", request)
        .require_progress(&[])
}

/// Moves on the replicated log, with deposed leaders, rejoins and old disks. No search can finish it.
fn create_random_move() -> Scenario {
    let disks = &[Disk::Intact, Disk::Old, Disk::Empty];
    let writer = Client::new()
        .send("gateway", create_commit(2, &[], &[0, 1]))
        .send("gateway", create_deletion(3, 0))
        .send("gateway", create_commit(2, &[], &[0, 1]))
        .send("gateway", create_scan(10));
    let operator = Client::new()
        .send("gateway", create_commit(4, &[], &[0]))
        .send("gateway", create_read(&[0]))
        .send("gateway", create_move(0))
        .send("gateway", create_read(&[0, 1]));
    let groups =
        add_groups(create_scenario("random-moves", 4), 3).require_linearizability(create_model());
    begin_move(groups.add_setup(Setup::request("gateway", create_commit(1, &[], &[0]))))
        .add_client(writer)
        .add_client(operator)
        .set_parameter("busy_limit", 3)
        .set_parameter("reroute_limit", 4)
        .limit_timeouts(4)
        .limit_starts("elect", 3)
        .limit_starts("report_term", 8)
        .limit_starts("catch_up", 8)
        .limit_starts("rejoin", 4)
        .limit_starts("send_heartbeat", 6)
        .limit_starts("pull", 4)
        .limit_starts("expire_part", 2)
        .allow_restarts("shard", 1, disks)
        .allow_restarts("sequencer", 1, disks)
        .allow_deadlock()
        .set_random_schedules(100_000, 4000)
        .set_suite(Suite::Extended)
}

/// The move is cancelled before its first chunk, which could still arrive at a target that has forgotten that.
fn create_cancellation_with_old_disk() -> Scenario {
    create_nodes("cancellation-with-old-shard", 1)
        .set_parameter("trusts_disks", false)
        .add_setup(Setup::exclude("continue_move"))
        .add_setup(Setup::request("gateway", create_move(1)))
        .add_setup(Setup::request("gateway", create_move(0)))
        .allow_restarts("shard", 1, &[Disk::Old])
        .add_global_invariant(
            "a target that serves knows of the cancellation that its source has ended",
            |node| {
                let group = node.get_role::<Participant>()?;
                let has_ended =
                    !group.moves.cancellations.is_empty() && group.moves.outgoing.is_none();
                Some((
                    has_ended,
                    group.can_move() && *group.moves == Moves::default(),
                ))
            },
            |views: &[(bool, bool)]| {
                !(views.contains(&(true, false)) && views.contains(&(false, true)))
            },
        )
}

/// A request for a move arrives after its cancellation.
fn create_request_after_cancellation() -> Scenario {
    let [cancellation, request] = [0, 1].map(|group| move_shard::Request {
        epoch: Some(0),
        ..create_move(group)
    });
    create_nodes("request-after-cancellation", 1)
        .add_setup(Setup::request("gateway", cancellation))
        .add_request("gateway", request)
        .add_node_invariant("no move starts", |node| {
            (node.get_role::<Participant>()).is_none_or(|group| group.moves.outgoing.is_none())
        })
}

/// The target has dropped higher request ids of the client than that of the moved outcome.
fn create_retry_below_floor(name: &str) -> Scenario {
    let add_commit = |scenario: Scenario, (request_id, key_index)| {
        let request = create_commit(request_id, &[], &[key_index]);
        scenario.add_setup(Setup::request("gateway", request))
    };
    let store = create_store(name, 1).set_parameter("outcome_window", 2);
    [(2, 1), (3, 1), (4, 1), (5, 1), (1, 0)]
        .into_iter()
        .fold(store, add_commit)
        .add_setup(Setup::request("gateway", create_move(1)))
        .add_request("gateway", create_commit(1, &[], &[0]))
}

/// A refusal as `Expired` counts as progress. With the current map, no refusal is correct.
fn create_routed_retry_below_floor() -> Scenario {
    create_retry_below_floor("routed-retry-below-floor")
        .add_setup(Setup::request("gateway", list_shards::Request {}))
        .add_monitor(
            "the retry is not refused",
            forbid_refusal::<commit::Request>,
        )
}

fn forbid_refusal<C: pavane::Call>((): &mut (), observation: &Observation) -> Result<(), String> {
    match observation.get_refusal::<C>() {
        Some((_, refusal)) => Err(refusal.message),
        None => Ok(()),
    }
}

/// The source answers reads after the release, until the target can know of it.
fn create_handover_with_one_reader() -> Scenario {
    create_running_move("handover-with-one-reader").add_global_invariant(
        "at most one group answers the reads of a key",
        |node| Some(node.get_role::<Participant>()?.can_read(&find_key(0))),
        |views: &[bool]| views.contains(&false),
    )
}

/// The first two attempts may time out.
fn create_listing_with_timeouts() -> Scenario {
    create_nodes("listing-with-timeouts", 1)
        .set_parameter("timeout_limit", 4)
        .add_request("gateway", list_shards::Request {})
        .limit_timeouts(2)
        .limit_timeouts_in("describe_shards", 2)
        .add_monitor(
            "the listing is not refused",
            forbid_refusal::<list_shards::Request>,
        )
}

/// The gateway repeats a cancellation whose reply is late.
fn create_repeated_cancellation() -> Scenario {
    create_nodes("repeated-cancellation", 1)
        .set_parameter("timeout_limit", 2)
        .add_request("gateway", create_move(0))
        .limit_timeouts(1)
        .limit_timeouts_in("start_move", 1)
        .add_node_invariant("the epoch rises once", |node| {
            let interval = Reassignments::default().list_shards(SHARD_COUNT, 1)[0].interval;
            (node.get_role::<Participant>())
                .is_none_or(|group| group.moves.find_request_epoch(interval) <= 1)
        })
}

fn create_deletion_with_failover(name: &str) -> Scenario {
    create_running_move(name)
        .set_parameter("reroute_limit", 0)
        .add_request("gateway", create_deletion(2, 0))
        .allow_restarts("shard", 1, INTACT)
        .add_global_invariant(
            "an owner that has the outcome of the deletion lacks the key",
            |node| {
                let (group, key) = (node.get_role::<Participant>()?, find_key(0));
                Some(
                    group.owned_shards.contains_key(&key)
                        && group.get_newest(&key).is_some()
                        && group.store.count_outcomes() == 2,
                )
            },
            |views: &[bool]| !views.contains(&true),
        )
}

pub fn list_scenarios() -> Vec<Scenario> {
    let write_and_read = |commit| {
        Client::new()
            .send("gateway", commit)
            .send("gateway", create_read(&[0]))
    };
    let lookup = || get_lease::Request {
        name: get_lease_name(),
    };
    let mut scenarios = vec![
        create_running_move("put-during-move").add_client(write_and_read(create_commit(
            2,
            &[],
            &[0],
        ))),
        create_running_move("deletion-during-move")
            .add_client(write_and_read(create_deletion(2, 0))),
        create_running_move("transaction-during-move")
            .set_parameter("reroute_limit", 0)
            .add_client(write_and_read(create_commit(2, &[], &[0, 1])))
            .add_node_invariant("a group owns the keys of its prepared parts", |node| {
                node.get_role::<Participant>().is_none_or(|group| {
                    let parts = group.store.get_parts().values();
                    let mut commits = parts.map(|part| part.decode_attempt().commit);
                    commits.all(|commit| {
                        commit
                            .iter_keys()
                            .all(|key| group.owned_shards.contains_key(key))
                    })
                })
            }),
        create_running_move("rerouted-transaction-during-move")
            .add_client(write_and_read(create_commit(2, &[], &[0, 1])))
            .set_suite(Suite::Nightly),
        create_running_move("retry-during-move")
            .add_request("gateway", create_commit(1, &[], &[0])),
        create_running_move("scan-during-move").add_request("gateway", create_scan(10)),
        // The read's cut precedes the transaction and the move, and its keys then meet at the target.
        create_store("snapshot-during-move", 1)
            .set_parameter("reroute_limit", 0)
            .add_client(
                Client::new()
                    .send("gateway", create_commit(1, &[], &[0, 1]))
                    .send("gateway", create_move(1))
                    .send("gateway", list_shards::Request {}),
            )
            .add_request("gateway", create_read(&[0, 1])),
        // The condition fails at group 1, and the home moves before it has recorded that.
        begin_move(
            create_store("conflict-during-move", 1)
                .add_setup(Setup::request("gateway", create_commit(1, &[], &[1]))),
        )
        .set_parameter("reroute_limit", 0)
        .add_request("gateway", create_commit(2, &[1], &[0]))
        .add_global_invariant(
            "the owner has every outcome of the shard",
            |node| {
                let group = node.get_role::<Participant>()?;
                let has_conflict = group.store.count_outcomes()
                    > usize::from(group.owned_shards.contains_key(&find_key(1)));
                Some((group.owned_shards.contains_key(&find_key(0)), has_conflict))
            },
            |views: &[(bool, bool)]| {
                !(views.contains(&(true, false)) && views.contains(&(false, true)))
            },
        ),
        create_running_move("put-during-move-with-timeout")
            .add_client(write_and_read(create_commit(2, &[], &[0])))
            .limit_timeouts_in("send_chunk", 1),
        create_deletion_with_failover("deletion-during-move-with-failover")
            .allow_losses(0)
            .limit_timeouts(0),
        create_deletion_with_failover("deletion-during-move-with-losses")
            .set_engine(Engine::Decoupled)
            .set_suite(Suite::Nightly),
        require_end(create_running_move("move-with-failover")).allow_restarts("shard", 1, INTACT),
        require_end(create_running_move("move-with-sequencer-failover")).allow_restarts(
            "sequencer",
            1,
            INTACT,
        ),
        require_end(create_running_move("cancelled-move")).add_client(
            Client::new()
                .send("gateway", create_move(0))
                .send("gateway", list_shards::Request {}),
        ),
        create_handover_with_one_reader(),
        create_cancellation_with_old_disk(),
        create_request_after_cancellation(),
        create_undone_move(),
        // The source has issued more versions than the target, and keeps the last outcome only as its client's floor.
        (2..8)
            .fold(
                create_store("requests-after-move", 1)
                    .set_parameter("outcome_window", 2)
                    .add_setup(Setup::request("gateway", create_idle_commit())),
                |scenario, request_id| {
                    scenario.add_setup(Setup::request(
                        "gateway",
                        create_commit(request_id, &[], &[0]),
                    ))
                },
            )
            .add_setup(Setup::request("gateway", create_move(1)))
            .add_client(
                Client::new()
                    .send("gateway", create_idle_commit())
                    .send("gateway", create_commit(8, &[], &[0])),
            )
            .require_progress(&[]),
        create_retry_below_floor("retry-below-floor-of-target").require_progress(&[]),
        create_routed_retry_below_floor(),
        create_listing_with_timeouts(),
        create_repeated_cancellation(),
        create_split_retry(),
        create_move_with_old_disk("move-with-old-shard", "shard"),
        add_losses(create_move_with_old_disk(
            "move-with-old-shard-and-losses",
            "shard",
        )),
        add_losses(create_move_with_old_disk(
            "move-with-old-sequencer-and-losses",
            "sequencer",
        )),
        add_losses(require_key_at_owner(create_reconciled_move(
            "move-with-restore-and-losses",
        ))),
        // A store that has detected the loss gives no marker a position.
        ["continue_move", "copy_shard", "end_move"]
            .into_iter()
            .fold(
                create_move_with_old_disk("move-with-old-sequencer", "sequencer"),
                Scenario::allow_waiting_frames,
            ),
        require_end(require_key_at_owner(create_reconciled_move(
            "move-with-restore",
        ))),
        // Without a comparison of histories, the empty group serves as after `accept-loss`.
        require_one_owner(create_nodes("accepted-loss-after-move", 1))
            .add_setup(Setup::request("gateway", create_move(1)))
            .allow_restarts("shard", 1, &[Disk::Empty])
            .map_recoveries("shard", mark_operator_action),
        create_random_move(),
        create_leased_move("lease-after-move")
            .limit_starts("expire", 1)
            .require_progress(&["continue_move", "pull"])
            .add_progress_goal(
                "the owner has the timer of the lease, or the lease has expired",
                |node| {
                    let (group, key) = (
                        node.get_role::<lease::Grantor>()?,
                        crate::get_lease_key(&get_lease_name()),
                    );
                    Some(
                        group.participant.get_newest(&key).is_none()
                            || group.expiry_timers.is_set(&key),
                    )
                },
                |views: &[bool]| !views.contains(&false),
            ),
        create_leased_move("renewal-during-move")
            .add_request(
                "gateway",
                renew_lease::Request {
                    name: get_lease_name(),
                    token: 1,
                },
            )
            .add_monitor(
                "the lease stays held",
                |(): &mut (), observation: &Observation| match observation
                    .get_response::<renew_lease::Request>()
                {
                    Some((_, LeaseResponse::Conflict)) => Err("the token is stale".into()),
                    _ => Ok(()),
                },
            ),
        create_leased_move("expiry-during-move")
            .limit_starts("expire", 1)
            .add_client(
                Client::new()
                    .send("gateway", lookup())
                    .send("gateway", lookup()),
            )
            .add_monitor(
                "an expired lease stays free",
                |was_free: &mut bool, observation: &Observation| {
                    match observation.get_response::<get_lease::Request>() {
                        Some((_, Some(_))) if *was_free => {
                            return Err("the lease is held again".into());
                        }
                        Some((_, None)) => *was_free = true,
                        _ => {}
                    }
                    Ok(())
                },
            ),
    ];
    scenarios.extend(groups::list_scenarios());
    scenarios.extend(outages::list_scenarios());
    scenarios
}

fn create_idle_commit() -> commit::Request {
    commit::Request {
        client_id: "idle".into(),
        ..create_commit(1, &[], &[0])
    }
}
