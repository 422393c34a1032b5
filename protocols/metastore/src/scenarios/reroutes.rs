//! Requests that a move refuses, delays or splits, and move requests that fail.

use super::moves::{
    create_leased_move, create_move, create_running_move, create_store, get_lease_name,
    require_end, require_one_owner,
};
use super::{SHARD_COUNT, create_commit, create_read};
use crate::admission::INSTANCES;
use crate::large_commits::MIN_RESERVED_BYTES;
use crate::{
    Key, LeaseResponse, commit, compute_shard_index, hand_off_lease, list_shards, move_shard,
    renew_lease,
};
use pavane::RefusalKind;
use pavane::checker::prelude::*;
use two_phase_commit::Participant;

pub fn list_scenarios() -> Vec<Scenario> {
    let put = || create_commit(2, &[], &[0]);
    let transaction = || create_commit(2, &[], &[0, 1]);
    let scenarios = [
        create_refused_moves(),
        require_one_owner(create_store("move-request-with-timeout", 1))
            .add_setup(Setup::request("gateway", create_commit(1, &[], &[0])))
            .add_request("gateway", create_move(1))
            .limit_timeouts(1)
            .expect_refusal(
                "the result is unknown",
                |_: &move_shard::Request, refusal| refusal.kind == RefusalKind::Unknown,
            ),
        require_end(create_running_move("listing-during-move"))
            .add_request("gateway", list_shards::Request {})
            .limit_timeouts_in("describe_shards", 1),
        require_end(create_running_move("freeze-with-timeout"))
            .set_parameter("reroute_limit", 0)
            .add_request("gateway", transaction())
            .limit_timeouts_in("copy_shard", 1),
        create_split_commit(),
        create_store("large-transaction-after-move", 1)
            .add_setup(Setup::request("gateway", create_move(1)))
            .set_parameter("Gateway.large_commit_bytes", 2 * MIN_RESERVED_BYTES as u64)
            .add_request("gateway", enlarge_writes(transaction()))
            .add_request("gateway", list_shards::Request {}),
        create_running_move("rerouted-snapshot-during-move")
            .add_request("gateway", create_read(&[0, 1])),
        create_running_move("reroutes-at-instance-limit")
            .set_parameter("instance_limit", 1)
            .add_request("gateway", put())
            .add_request("gateway", create_read(&[0]))
            .add_node_invariant("one request at most is rerouted", |node| {
                node.get_load(INSTANCES).count <= 1
            }),
        create_store("stalled-source-after-move", 1)
            .add_setup(Setup::request("gateway", create_commit(1, &[], &[0])))
            .add_setup(Setup::request("gateway", create_move(1)))
            .add_request("gateway", create_read(&[0]))
            .limit_starts("probe", 2)
            .limit_timeouts_in("probe", 2)
            .limit_starts("ask_all_groups", 1),
        create_handoff_during_move(),
    ];
    Vec::from(scenarios.map(|scenario| scenario.set_suite(Suite::Nightly)))
}

fn enlarge_writes(mut request: commit::Request) -> commit::Request {
    for write in &mut request.writes {
        write.value = Some(vec![b'v'; MIN_RESERVED_BYTES].into());
    }
    request
}

/// The requests name a shard that does not exist, or an epoch that the shard does not have.
fn create_refused_moves() -> Scenario {
    let requests = [(9, 1, None), (0, 1, Some(5)), (0, 0, Some(5))];
    let client = requests
        .into_iter()
        .fold(Client::new(), |client, (shard, group, epoch)| {
            client.send(
                "gateway",
                move_shard::Request {
                    shard,
                    group,
                    epoch,
                },
            )
        });
    create_store("refused-moves", 1)
        .add_client(client.send("gateway", create_read(&[0])))
        .add_node_invariant("no move starts", |node| {
            (node.get_role::<Participant>()).is_none_or(|group| group.moves.outgoing.is_none())
        })
}

/// A commit writes to both shards of group 0, the second of which moves.
fn create_split_commit() -> Scenario {
    let mut request = create_commit(1, &[], &[0, 0]);
    for (index, write) in request.writes.iter_mut().enumerate() {
        let mut keys = (b'a'..=b'z').map(|letter| Key::from(vec![letter]));
        write.key = (keys.find(|key| compute_shard_index(key, 2 * SHARD_COUNT) == index))
            .expect("a letter hashes to each shard");
    }
    let keys = Vec::from_iter(request.writes.iter().map(|write| write.key.clone()));
    create_store("commit-split-by-move", 1)
        .set_parameter("shards_per_group", 2)
        .add_setup(Setup::exclude("continue_move"))
        .add_setup(Setup::request("gateway", create_move(1)))
        .add_client(
            Client::new()
                .send("gateway", request)
                .send("gateway", crate::read::Request { keys }),
        )
}

/// The previous holder renews its token once the handoff has ended.
fn create_handoff_during_move() -> Scenario {
    let (name, token) = (get_lease_name(), 1);
    let handoff = hand_off_lease::Request {
        client_id: "client".into(),
        request_id: 2,
        name: name.clone(),
        token,
        holder: "successor".into(),
        ttl_ms: 1000,
    };
    let client = Client::new()
        .send("gateway", handoff)
        .send("gateway", renew_lease::Request { name, token });
    create_leased_move("handoff-during-move")
        .add_client(client)
        .add_monitor(
            "a handoff succeeds, and ends the previous token",
            |is_handed_off: &mut bool, observation: &Observation| {
                if let Some((_, response)) = observation.get_response::<hand_off_lease::Request>() {
                    *is_handed_off = true;
                    if response == LeaseResponse::Conflict {
                        return Err("the handoff conflicts".into());
                    }
                }
                match observation.get_response::<renew_lease::Request>() {
                    Some((_, response))
                        if *is_handed_off && response != LeaseResponse::Conflict =>
                    {
                        Err(format!("the previous token is renewed: {response:?}"))
                    }
                    _ => Ok(()),
                }
            },
        )
}
