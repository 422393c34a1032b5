//! Large commits that wait for their gateway's share, or for reservations.

use super::outages::{add_waiting, create_nodes};
use super::{INTACT, create_commit, create_plain_store};
use crate::admission::{COMMITS, INSTANCES};
use crate::large_commits::MIN_RESERVED_BYTES;
use crate::{Gateway, Shard, commit};
use pavane::checker::prelude::*;
use two_phase_commit::Participant;

fn create_lost_reservation(name: &str) -> Scenario {
    create_reserving_store(name)
        .limit_timeouts(1)
        .limit_starts("expire_reservation", 1)
        .allow_restarts("gateway", 1, INTACT)
        .require_progress(&["expire_reservation"])
        .add_progress_goal("no commit and no reservation remains", is_idle, |views| {
            !views.contains(&false)
        })
}

pub fn list_scenarios() -> Vec<Scenario> {
    let puts = (1..=4).map(|request_id| create_large_commit(request_id, &[0]));
    let queued = add_waiting(create_nodes("queued-puts", 1), puts)
        .limit_starts("create_cut", UNLIMITED)
        .set_parameter("Gateway.large_commit_bytes", 4 * MIN_RESERVED_BYTES as u64)
        .add_request("gateway", create_large_commit(5, &[0]));
    let reserved = create_reserving_store("reserved-transactions")
        .add_request("gateway", create_large_commit(2, &[1, 0]));
    let probed = create_reserving_store("probed-reservations")
        .add_request("gateway", create_large_commit(2, &[1, 0]))
        .limit_starts("probe_gateways", 1);
    vec![
        limit_running_commits(probed, 1).set_suite(Suite::Nightly),
        limit_running_commits(queued, 4),
        limit_running_commits(reserved, 1),
        create_lost_reservation("lost-reservation").allow_refusals("commit"),
        create_lost_reservation("retry-after-lost-reservation")
            .require_progress(&["expire_part", "pull"]),
        add_waiting(
            create_nodes("reservation-without-sequencer", 1),
            [create_large_commit(1, &[0])],
        )
        .set_parameter("Gateway.large_commit_bytes", 2 * MIN_RESERVED_BYTES as u64)
        .set_parameter("Shard.large_commit_bytes", 1)
        .add_request("gateway", create_large_commit(2, &[0]))
        .limit_starts("probe", 2)
        .limit_starts("advance_probe", 1)
        .limit_timeouts_in("probe_sequencer", 2)
        .limit_timeouts_in("reserve_bytes", 1)
        .limit_timeouts_in("await_bytes", 1)
        .add_node_invariant("the second commit is not sent", |node| {
            node.get_role::<Shard>().is_none_or(|shard| {
                shard.reservations.len() < 2
                    || shard.grantor.participant.counters.progress.count < 2
            })
        })
        .set_suite(Suite::Nightly),
    ]
}

/// Each write has `MIN_RESERVED_BYTES`, with its key.
fn create_large_commit(request_id: u64, shard_indices: &[usize]) -> commit::Request {
    let mut request = create_commit(request_id, &[], shard_indices);
    for write in &mut request.writes {
        write.value = Some(vec![b'v'; MIN_RESERVED_BYTES - write.key.len()].into());
    }
    request
}

/// A shard grants one reservation at a time, and a transaction needs both shards. There is one gateway,
/// because the main search gives all nodes the same boot nonce.
fn create_reserving_store(name: &str) -> Scenario {
    create_plain_store(name, 1, 1)
        .set_parameter("Gateway.large_commit_bytes", 2 * MIN_RESERVED_BYTES as u64)
        .set_parameter("Shard.large_commit_bytes", 1)
        .add_request("gateway", create_large_commit(1, &[0, 1]))
}

fn is_idle(node: &NodeView) -> Option<bool> {
    let gateway = node.get_role().map(|_: &Gateway| {
        node.get_load(COMMITS).count == 0 && node.get_load(INSTANCES).count == 0
    });
    gateway.or(node
        .get_role()
        .map(|shard: &Shard| shard.reservations.is_empty()))
}

/// Of `max_count + 1` commits, the last must reach a shard, and only after another has ended.
fn limit_running_commits(scenario: Scenario, max_count: usize) -> Scenario {
    let count_received = |node: &NodeView| {
        node.get_role::<Participant>().map_or(0, |shard| {
            shard.counters.progress.count as usize + shard.store.get_parts().len()
        })
    };
    let count_commits =
        move |node: &NodeView| Some((count_received(node), node.get_load(COMMITS).count));
    scenario
        .add_global_invariant(
            "the running large commits are bounded",
            count_commits,
            move |counts: &[(usize, usize)]| {
                counts.iter().all(|count| count.0 <= max_count)
                    || counts.iter().map(|count| count.1).sum::<usize>() <= max_count
            },
        )
        .expect_node("the last commit is sent", move |node| {
            count_received(node) > max_count
        })
}
