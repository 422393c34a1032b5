//! The state of the replicated role on a deposed leader, and on a follower that applies its log again.

use super::bounds::{Bounds, KIND, NONE, create_scenario, create_write, enable_timers};
use crate::register::Register;
use crate::{Leader, Replica};
use pavane::checker::prelude::*;

/// Commits a write of each key from 1 to `key_count`, in one entry each.
fn add_committed_keys(scenario: Scenario, key_count: u32) -> Scenario {
    (1..=key_count).fold(scenario, |scenario, key| {
        scenario.add_setup(Setup::request(KIND, create_write(key, 0)))
    })
}

fn get_roles<'a>(node: &NodeView<'a>) -> Option<(&'a Replica, &'a Register)> {
    node.get_role::<Replica>().zip(node.get_role::<Register>())
}

/// Returns whether a stopped role has a write of key 0 from term 1, and whether a later leader serves without it.
fn get_write_visibility(node: &NodeView) -> Option<(bool, bool)> {
    let has_write = node.get_role::<Register>()?.values.contains_key(&0);
    let is_log_of_first_term = node.get_role::<Replica>()?.get_last().term == 1;
    let term = node.get_leadership();
    Some((
        term.is_none() && has_write && is_log_of_first_term,
        term > Some(1) && !has_write,
    ))
}

/// The leader of term 1 has committed key 1, and may be deposed while it writes key 0.
pub fn create_undo_scenario(name: &str, writes: usize) -> Scenario {
    let bounds = Bounds {
        elections: 1,
        use_pre_vote: false,
        writes,
        is_concurrent: true,
        ..NONE
    };
    add_committed_keys(enable_timers(create_scenario(name, 3, bounds)), 1)
        .add_node_invariant("a deposed leader keeps its committed state", |node| {
            get_roles(node).is_none_or(|(replica, register)| {
                !replica.is_elected || *replica.term > 1 || register.values.contains_key(&1)
            })
        })
        .defer_invariant("a deposed leader keeps its committed state")
        .add_pair_invariant(
            "a stopped role has no write that a later leader lacks",
            get_write_visibility,
            |stopped, leader| !(stopped.0 && leader.1),
        )
        .expect_node("an undone write stays in the log", move |node| {
            let is_leading =
                (node.get_role::<Leader>()).is_some_and(|leader| leader.get_term() > 0);
            get_roles(node).is_some_and(|(replica, register)| {
                replica.is_elected
                    && !is_leading
                    && (*replica.term, replica.get_last().index) == (1, 2 + writes as u64)
                    && !register.values.contains_key(&0)
            })
        })
}

/// A follower restarts with four committed entries, and applies one in each slice.
fn create_rebuild_scenario(name: &str, heartbeats: usize) -> Scenario {
    let bounds = Bounds {
        heartbeats,
        restarts: 1,
        disks: &[Disk::Intact],
        ..NONE
    };
    add_committed_keys(create_scenario(name, 3, bounds), 3)
        .set_parameter("always_suspect_leader", false)
        .set_parameter("apply_bytes", 0)
        .expect_node("a follower rebuilds its role", |node| {
            (node.get_role::<Replica>()).is_some_and(|replica| replica.rebuild.is_some())
        })
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_undo_scenario("undo", 1),
        create_rebuild_scenario("rebuild", 3)
            .limit_starts("apply_entries", 0)
            .add_node_invariant("only the first append applies a slice", |node| {
                get_roles(node).is_none_or(|(replica, register)| {
                    replica.is_voting() || register.values.is_empty()
                })
            })
            .add_node_invariant("a follower that is behind reports it", |node| {
                node.get_role::<Replica>().is_none_or(|replica| {
                    replica.is_voting() || replica.commit_index == 0 || replica.rebuild.is_some()
                })
            }),
        create_rebuild_scenario("rebuild-ends", 1)
            .set_engine(Engine::Stateful)
            .require_progress(&[])
            .add_progress_goal(
                "every rebuild ends",
                |node| Some(node.get_role::<Replica>()?.rebuild.is_some()),
                |views| !views.contains(&true),
            ),
    ]
}
