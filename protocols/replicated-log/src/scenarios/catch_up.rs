//! Series of pulls, their timeouts, and pulls without a leader.

use super::bounds::{Bounds, KIND, NONE, create_scenario, enable_timers};
use super::operator::create_write;
use crate::Replica;
use pavane::checker::prelude::*;

pub fn test_replica(predicate: fn(&Replica) -> bool) -> impl Fn(&NodeView) -> bool {
    move |node| node.get_role().is_some_and(predicate)
}

/// A replica loses a log of two entries after its base, and a chunk has one entry.
fn create_emptied_follower(name: &str, bounds: Bounds) -> Scenario {
    let bounds = Bounds {
        restarts: 1,
        disks: &[Disk::Empty],
        heartbeats: 1,
        ..bounds
    };
    create_scenario(name, 3, bounds)
        .set_parameter("chunk_entry_count", 1)
        .add_setup(Setup::request(KIND, create_write(0)))
        .add_setup(Setup::request(KIND, create_write(1)))
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_emptied_follower("pull-series", Bounds { catch_ups: 1, elections: 1, use_pre_vote: false, ..NONE })
            .expect_node("a follower holds two chunks", test_replica(|replica| replica.backlog.count_chunks() == 2))
            .expect_node("one write stores both chunks", test_replica(|replica| {
                *replica.has_lost_log && replica.get_last().index >= 3
            })),
        create_emptied_follower("pull-timeout", Bounds { catch_ups: 2, ..NONE })
            .limit_timeouts(1)
            .expect_node("a timeout shrinks the next chunks", test_replica(|replica| replica.pull_backoff.is_active()))
            .expect_node("a timeout keeps the earlier chunks", test_replica(|replica| {
                replica.pull_backoff.is_active() && replica.get_last().index == 2
            })),
        // A replica that has stored a chunk has a commit index, and one that has accepted an append has an epoch.
        enable_timers(create_scenario("pull-from-candidate", 2, Bounds { restarts: 1, disks: &[Disk::Old], catch_ups: 1, ..NONE }))
            .add_setup(Setup::request(KIND, create_write(0)))
            .limit_starts("recover", 1)
            .expect_views(
                "a restarted leader copies its last entry from a follower",
                |node| {
                    let replica = node.get_role::<Replica>().filter(|replica| !replica.is_elected && *replica.term == 1)?;
                    Some(replica.commit_index > 0 && replica.epoch.term == 0)
                },
                |views: &[bool]| views.len() == 2 && views.contains(&true),
            ),
    ]
}
