//! Rounds that reach no majority, and the procedures that must then restore service.

use super::bounds::{Bounds, NONE, create_scenario, enable_timers};
use crate::messages::AppendAwaited;
use crate::register::Register;
use crate::replica::CatchUp;
use crate::{Elected, Leader, Replica};
use pavane::checker::prelude::*;

fn can_leader_step_down(node: &NodeView) -> bool {
    node.get_role::<Leader>()
        .is_none_or(|leader| leader.quorum_timer.is_set() == (leader.get_term() > 0))
}

fn has_stepped_down(node: &NodeView) -> bool {
    let roles = node.get_role::<Replica>().zip(node.get_role::<Leader>());
    roles.is_some_and(|(replica, leader)| replica.is_elected && leader.get_term() == 0)
}

/// The first write is at index 2.
fn is_first_write_applied_or_scheduled(node: &NodeView) -> bool {
    let roles = node.get_role::<Replica>().zip(node.get_role::<Register>());
    roles.is_none_or(|(replica, register)| {
        replica.commit_index < 2
            || replica.apply_timer.is_set()
            || register.values.get(&0).is_some()
    })
}

pub fn list_scenarios() -> Vec<Scenario> {
    let election = Bounds {
        elections: 1,
        use_pre_vote: false,
        ..NONE
    };
    let scenarios = [
        create_scenario(
            "split-vote",
            3,
            Bounds {
                elections: 2,
                ..election
            },
        )
        .limit_timeouts(1),
        create_scenario(
            "recovery-timeout",
            3,
            Bounds {
                recoveries: 1,
                ..NONE
            },
        )
        .limit_timeouts(1)
        .add_pair_invariant(
            "every replica has voted for the winner of a recovery",
            |node| {
                node.get_role::<Replica>()
                    .map(|replica| (replica.is_elected, *replica.term))
            },
            |winner, voter| !winner.0 || winner.1 <= voter.1,
        ),
        create_scenario(
            "late-victory",
            1,
            Bounds {
                elections: 2,
                ..election
            },
        )
        .add_event_monitor(
            "the terms of a leader rise",
            |last_term: &mut u64, event: &Elected| match std::mem::replace(last_term, event.term)
                < event.term
            {
                true => Ok(()),
                false => Err(format!("term {} begins after a later one", event.term)),
            },
        ),
        enable_timers(create_scenario("isolated-leader", 3, NONE))
            .limit_starts("detect_stall", 2)
            .expect_node("the leader steps down", has_stepped_down)
            .expect_node("the leader notices a stall", |node| {
                node.get_role::<Leader>()
                    .is_some_and(|leader| leader.stall_count == 2)
            }),
        enable_timers(create_scenario("long-append", 2, NONE))
            .limit_starts("begin_grace_period", 1)
            .expect_event(
                "a follower waits for the rest of an append",
                |_: &AppendAwaited| true,
            )
            // The slowest disk explains only the first expiry.
            .expect_node(
                "the leader waits for a majority that is receiving",
                |node| {
                    let state = node
                        .get_role::<Leader>()
                        .and_then(|leader| leader.state.as_ref());
                    state.is_some_and(|state| state.quorum_timeout_count == 2)
                },
            )
            .add_node_invariant("the leader waits for at most 10 timeouts", |node| {
                let state = node
                    .get_role::<Leader>()
                    .and_then(|leader| leader.state.as_ref());
                state.is_none_or(|state| state.quorum_timeout_count < 10)
            }),
        create_scenario("false-suspicion", 3, NONE)
            .set_engine(Engine::Stateful)
            .set_parameter("always_suspect_leader", false)
            .limit_starts("suspect_leader", 1)
            .require_progress(&["send_heartbeat"])
            .add_progress_goal(
                "every replica trusts the leader again",
                |node| node.get_role().map(Replica::has_leader),
                |views| !views.contains(&false),
            ),
        create_scenario("deferred-apply", 2, Bounds { writes: 2, ..NONE })
            .set_engine(Engine::Stateful)
            .set_parameter("always_suspect_leader", false)
            .set_parameter("apply_batch_bytes", 1)
            .limit_starts("apply_batch", UNLIMITED)
            .expect_node("a follower defers a full batch", |node| {
                node.get_role::<Replica>()
                    .is_some_and(|replica| replica.apply_timer.is_set())
            })
            .add_node_invariant(
                "a committed write is applied or scheduled",
                is_first_write_applied_or_scheduled,
            ),
        create_scenario(
            "deferred-apply-and-election",
            2,
            Bounds {
                writes: 2,
                reads: 1,
                ..election
            },
        )
        .set_parameter("always_suspect_leader", false)
        .set_parameter("apply_batch_bytes", 1)
        .limit_starts("apply_batch", UNLIMITED)
        .limit_starts("suspect_leader", 1),
        create_scenario(
            "write-during-transfer",
            2,
            Bounds {
                transfers: 1,
                writes: 1,
                ..NONE
            },
        )
        .set_engine(Engine::Stateful)
        .require_progress(&["send_heartbeat", "catch_up"]),
        create_scenario(
            "election-during-pull",
            2,
            Bounds {
                writes: 1,
                heartbeats: 1,
                catch_ups: 1,
                ..election
            },
        )
        .limit_abandonments(0)
        .set_engine(Engine::Stateful)
        .require_progress(&["send_heartbeat", "catch_up", "step_down", "elect"])
        .add_progress_goal(
            "no replica waits for a pull that has ended",
            |node| {
                node.get_role()
                    .map(|replica: &Replica| replica.catch_up == CatchUp::Pulling)
            },
            |views| !views.contains(&true),
        ),
    ];
    Vec::from(scenarios.map(|scenario| {
        scenario.add_node_invariant(
            "exactly a leader waits for a majority",
            can_leader_step_down,
        )
    }))
}
