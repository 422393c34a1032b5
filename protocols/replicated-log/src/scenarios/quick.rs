//! The quick suite: every procedure, in groups of up to three.

use super::bounds::{
    Bounds, KIND, NONE, create_compacted_scenario, create_scenario, enable_timers,
};
use super::lost_disks::has_diverged;
use super::properties::{
    are_replaced_processes_excluded, get_current_replica, get_voter_generations,
};
use crate::replica::VotingStatus;
use crate::{Elected, Replica};
use pavane::checker::prelude::*;

/// Every replica may lose its disk after the first election.
fn create_emptied_group(name: &str, size: usize) -> Scenario {
    create_scenario(name, size, NONE)
        .limit_starts("recover", 1)
        .add_event_monitor(
            "a group is bootstrapped once",
            |is_bootstrapped: &mut bool, event: &Elected| match std::mem::replace(
                is_bootstrapped,
                true,
            ) && event.last.index == 0
            {
                true => Err(format!(
                    "the leader of term {} has an empty log",
                    event.term
                )),
                false => Ok(()),
            },
        )
        .expect_node("a replica loses its log", |node| {
            node.get_role::<Replica>()
                .is_some_and(|replica| *replica.has_lost_log)
        })
}

/// A replica moves to another machine, and its old process keeps running.
fn create_replacement(name: &str, size: usize, bounds: Bounds) -> Scenario {
    create_scenario(
        name,
        size,
        Bounds {
            use_pre_vote: false,
            ..bounds
        },
    )
    .limit_abandonments(0)
    .limit_timeouts(0)
    .add_global_invariant(
        "a replaced process has no majority once its successor votes",
        get_voter_generations,
        move |voters: &[_]| are_replaced_processes_excluded(voters, size),
    )
    .expect_node("a new process votes", |node| {
        node.get_role::<Replica>().is_some_and(|replica| {
            replica.is_voting() && replica.generations.get_generation(node.get_member()) > 0
        })
    })
    .expect_node("an old process learns of its successor", |node| {
        node.get_role::<Replica>()
            .is_some_and(|replica| replica.voting_status == VotingStatus::Replaced)
    })
}

/// A candidate collects its votes after it has moved on to the term of another one.
fn create_late_votes(name: &str, size: usize, bounds: Bounds) -> Scenario {
    create_scenario(name, size, bounds).add_pair_invariant(
        "one replica is elected in its present term",
        |node| {
            let replica = node.get_role::<Replica>()?;
            replica.is_elected.then_some(*replica.term)
        },
        |left, right| left != right,
    )
}

/// Whether a recovery would count the log of a new process as incomplete until it has first voted.
fn is_partial_copy_marked(node: &NodeView) -> bool {
    node.get_role::<Replica>().is_none_or(|replica| {
        replica.generations.get_generation(node.get_member()) == 0
            || replica.is_voting()
            || replica.get_last().index == 0
            || *replica.has_lost_log
    })
}

const REPLACED: Bounds = Bounds {
    restarts: 1,
    disks: &[Disk::Replaced],
    ..NONE
};

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let mut scenarios = vec![
        create_scenario("failover", 3, Bounds { elections: 2, writes: 1, can_all_restart: true, ..NONE })
            .add_node_invariant("no log diverges without a recovery", |node| !has_diverged(node)),
        create_scenario("read", 3, Bounds {
            elections: 1, writes: 1, reads: 1, heartbeats: 1, is_concurrent: true, ..NONE
        }),
        create_scenario("rejoin", 3, Bounds {
            elections: 1, writes: 1, can_all_restart: true, rejoins: 1, catch_ups: 1, ..NONE
        }),
        create_scenario("rejoin-after-recovery", 3, Bounds {
            recoveries: 1, heartbeats: 1, can_all_restart: true, rejoins: 1, ..NONE
        })
            .add_node_invariant("the next recovery begins a higher epoch", |node| {
                node.get_role::<crate::Replica>().is_none_or(|replica| replica.epoch.term <= *replica.term)
            }),
        create_scenario("lost-disk", 3, Bounds { recoveries: 1, writes: 1, reads: 1, restarts: 1, ..NONE }),
        create_scenario("catch-up", 3, Bounds { elections: 1, writes: 2, catch_ups: 1, ..NONE })
            .set_parameter("catch_up_buffer_bytes", 1 << 20)
            .set_parameter("apply_bytes", 0),
        create_compacted_scenario("compaction", 3, Bounds {
            elections: 1, use_pre_vote: false, reads: 1, heartbeats: 1,
            can_all_restart: true, disks: &[Disk::Empty], rejoins: 1, catch_ups: 1, ..NONE
        }),
        enable_timers(create_scenario("step-down", 3, Bounds { elections: 1, writes: 1, catch_ups: 1, ..NONE })),
        // The stateful engine also checks deadlocks, leaked frames and progress.
        create_scenario("lost-round", 3, Bounds { writes: 1, reads: 1, ..NONE })
            .set_engine(Engine::Stateful)
            .allow_losses(2)
            .require_progress(&["send_heartbeat", "catch_up"]),
    ];
    for size in 1..=3 {
        let cold = Bounds { writes: 1, can_all_restart: true, disks: &[Disk::Intact], ..NONE };
        scenarios.push(create_scenario("bootstrap", size, Bounds { has_leader: false, recoveries: 2, ..cold }));
        scenarios.push(create_scenario("cold-restart", size, Bounds { recoveries: 1, reads: 1, ..cold }));
    }
    let rejoined = Bounds { rejoins: 1, catch_ups: 1, heartbeats: 1, ..REPLACED };
    let old_disk = Bounds { restarts: 2, disks: &[Disk::Replaced, Disk::Old], ..rejoined };
    scenarios.extend([
        create_emptied_group("emptied-group", 3).allow_restarts_per_node(KIND, 1, &[Disk::Empty]),
        create_emptied_group("emptied-twice", 1).allow_restarts_per_node(KIND, 2, &[Disk::Intact, Disk::Empty]),
        create_replacement("replacement", 3, Bounds { rejoins: 1, catch_ups: 2, heartbeats: 2, ..REPLACED })
            .add_node_invariant("a partial copy of the log is marked", is_partial_copy_marked),
        create_late_votes("late-votes", 3, Bounds { elections: 2, use_pre_vote: false, ..NONE }),
        create_late_votes("late-recovery-votes", 2, Bounds { has_leader: false, recoveries: 2, ..NONE }),
        create_replacement("replacement-and-election", 3, Bounds { elections: 1, ..rejoined }),
        create_replacement("replacement-in-recovery", 3, Bounds { has_leader: false, recoveries: 2, ..REPLACED }),
        create_replacement("replacement-and-restart", 2, Bounds {
            recoveries: 2, catch_ups: 1, restarts: 2, disks: &[Disk::Replaced, Disk::Intact], ..NONE
        })
            // A node takes the empty disk of a replica that was moved after the bootstrap as lost.
            .map_recoveries(KIND, |_, recovery| vec![pavane::Recovery { has_lost_disk: recovery.generation > 0, ..recovery }])
            .add_pair_invariant(
                "the original peer of a voting replica knows its generation",
                |node| {
                    let replica = get_current_replica(node)?;
                    Some((node.get_member(), replica.is_voting(), (*replica.generations).clone()))
                },
                |(member, is_voting, own), (peer, _, known)| {
                    !is_voting || known.get_generation(*peer) > 0 || known.get_generation(*member) >= own.get_generation(*member)
                },
            ),
        // Without the invariant of `create_replacement`, a mutation must lose a write to be caught.
        create_scenario("write-during-replacement", 3, Bounds { elections: 1, writes: 1, use_pre_vote: false, ..rejoined })
            .set_suite(Suite::Nightly),
        create_replacement("replacement-with-writes", 5, Bounds { writes: 1, ..rejoined }).set_suite(Suite::Nightly),
        create_replacement("replacement-and-old-disk", 3, old_disk),
        create_replacement("replacement-and-two-rejoins", 3, Bounds { rejoins: 2, ..old_disk }).set_suite(Suite::Nightly),
        create_replacement("replacement-and-recovery", 3, Bounds { recoveries: 1, heartbeats: 0, ..old_disk })
            .set_suite(Suite::Nightly),
    ]);
    scenarios
}
