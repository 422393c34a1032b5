//! Several rounds in flight. Each request has its own client, so none waits for another's commit.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use super::catch_up::test_replica;
use super::holds::create_hold;
use super::lost_disks::has_diverged;
use super::properties::create_register_model;
use super::rebuilds::create_undo_scenario;
use crate::register::read;
use crate::replica::CatchUp;
use crate::{Leader, Replica};
use pavane::checker::prelude::*;

#[rustfmt::skip]
const TWO_WRITES: Bounds = Bounds { writes: 2, is_concurrent: true, use_pre_vote: false, ..NONE };

fn count_uncommitted_batches(node: &NodeView) -> usize {
    (node.get_role::<Leader>()).map_or(0, Leader::count_uncommitted_batches)
}

fn count_unproven_entries(replica: &Replica) -> u64 {
    replica.get_last().index - replica.find_proven_commit().index
}

/// A replica may restart with two entries that the next leader replaces.
#[rustfmt::skip]
fn create_failover(name: &str, size: usize, bounds: Bounds) -> Scenario {
    create_scenario(name, size, Bounds { can_all_restart: true, ..bounds })
        .add_node_invariant("no log diverges without a recovery", |node| !has_diverged(node))
        .expect_node(
            "a replica restarts with two unproven entries",
            test_replica(|replica| !replica.is_voting() && count_unproven_entries(replica) == 2),
        )
}

/// The first read may see an uncommitted write, and the second one shows whether a failover has lost it.
#[rustfmt::skip]
fn create_reads(size: usize) -> Scenario {
    let request = read::Request { key: 0 };
    create_scenario("pipelined-reads", size, Bounds { elections: 1, writes: 1, ..TWO_WRITES })
        .add_client(Client::new().send(KIND, request.clone()).send(KIND, request))
        .require_linearizability(create_register_model())
}

#[rustfmt::skip]
fn list_hazards(size: usize) -> [Scenario; 4] {
    [
        create_failover("pipelined-failover", size, Bounds { elections: 1, ..TWO_WRITES }),
        create_reads(size),
        create_scenario("pipelined-transfer", size, Bounds { transfers: 1, ..TWO_WRITES }),
        create_hold("pipelined-hold", size, Bounds { reads: 1, ..TWO_WRITES }),
    ]
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let mut scenarios = vec![
        create_undo_scenario("pipelined-undo", 2),
        create_scenario("full-window", 2, Bounds { writes: 3, ..TWO_WRITES })
            .set_parameter("window_size", 2)
            // Without a buffer every replica may drop a reordered append, which only `step_down` resolves.
            .set_parameter("catch_up_buffer_bytes", 1 << 20)
            .set_engine(Engine::Stateful)
            .allow_losses(1)
            .require_progress(&["send_heartbeat", "catch_up"])
            .add_node_invariant("a disk proves all commits but a window", test_replica(|replica| count_unproven_entries(replica) <= 2))
            .add_node_invariant("the window is bounded", |node| count_uncommitted_batches(node) <= 2),
        create_scenario("reordered-appends", 2, Bounds { writes: 3, ..TWO_WRITES })
            .set_parameter("catch_up_buffer_bytes", 1 << 20)
            .add_node_invariant(
                "a replica that has received every append needs no pull",
                test_replica(|replica| {
                    replica.get_last().index + (replica.backlog.count_appends() as u64) < 4
                        || replica.get_last().index == 4 && replica.catch_up == CatchUp::Idle
                }),
            )
            .expect_node("two appends overtake the first", test_replica(|replica| replica.backlog.count_appends() == 2)),
    ];
    scenarios.extend(list_hazards(3));
    let nightly = [5, 13].into_iter().flat_map(|size| {
        list_hazards(size).into_iter().chain([
            create_failover("pipelined-elections", size, Bounds { elections: 2, ..TWO_WRITES }),
            create_failover("pipelined-catch-up", size, Bounds { elections: 1, catch_ups: 1, ..TWO_WRITES }),
            create_failover("pipelined-rejoin", size, Bounds { elections: 1, rejoins: 1, ..TWO_WRITES }),
        ])
    });
    scenarios.extend(nightly.map(|scenario| scenario.set_suite(Suite::Nightly)));
    let expect_overlap = |scenario: Scenario| {
        scenario.expect_node("two batches are in flight", |node| count_uncommitted_batches(node) == 2)
    };
    scenarios.into_iter().map(expect_overlap).collect()
}
