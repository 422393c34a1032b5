//! A restore of disks that end with an entry which only its shard has seen.

use super::outages::create_nodes;
use super::{INTACT, create_commit, find_key};
use pavane::Recovery;
use pavane::checker::prelude::*;
use two_phase_commit::Participant;

fn mark_restore(restart_count: u32, recovery: Recovery) -> Vec<Recovery> {
    vec![Recovery {
        operator_time_ms: restart_count.into(),
        restore_time_ms: restart_count.into(),
        ..recovery
    }]
}

fn get_version(node: &NodeView) -> Option<u64> {
    let shard = node.get_role::<Participant>()?;
    Some(shard.get_newest(&find_key(0))?.1)
}

pub fn create_scenario() -> Scenario {
    create_nodes("restore-with-unproven-entry", 1)
        .set_parameter("trusts_disks", false)
        .add_setup(Setup::exclude("create_cut"))
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0])))
        .allow_restarts("shard", 1, INTACT)
        .allow_restarts("sequencer", 1, INTACT)
        .map_recoveries("shard", mark_restore)
        .map_recoveries("sequencer", mark_restore)
        .allow_losses(0)
        .limit_timeouts(0)
        .limit_abandonments(0)
        .limit_starts("reconcile_ownership", 1)
        .add_global_invariant(
            "no entry gets a new version once it has a position",
            |node| {
                let shard = node.get_role::<Participant>()?;
                Some(shard.source.has_unproven_entry() && shard.source.applied.count > 0)
            },
            |views: &[bool]| !views.contains(&true),
        )
        .expect_node("the entry gets a new version", |node| {
            let is_unproven = (node.get_role::<Participant>())
                .is_some_and(|shard| shard.source.has_unproven_entry());
            !is_unproven && get_version(node) > Some(1)
        })
        .set_suite(Suite::Nightly)
}
