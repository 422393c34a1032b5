//! Which replicas may vote, lead or defer, and what a leader does without answers.

use super::bounds::{Bounds, NONE, create_scenario, enable_timers};
use super::catch_up::test_replica;
use crate::Leader;
use crate::replica::{PLACEMENT_RANK, VotingStatus};
use pavane::checker::prelude::*;
use std::time::Duration;

const RESTART: Bounds = Bounds {
    restarts: 1,
    disks: &[Disk::Intact],
    ..NONE
};

/// A restarted replica misses every append, and pulls the entry of its admission from a candidate.
/// Chunks carry no epoch, so it must not vote yet.
fn create_admission_without_append() -> Scenario {
    let bounds = Bounds {
        rejoins: 1,
        catch_ups: 1,
        ..RESTART
    };
    create_scenario("admission-without-append", 3, bounds)
        .set_parameter("always_suspect_leader", false)
        .limit_starts("suspect_leader", 1)
        .limit_starts("recover", 1)
        .expect_node(
            "a replica without an epoch has the entry of its admission",
            test_replica(|replica| {
                matches!(replica.voting_status, VotingStatus::Admitted(entry) if replica.get_last() >= entry)
            }),
        )
}

/// No replica is voting, so a candidate defers only to rank 0. One attempt reaches the limit.
fn create_deferral_to_rank_zero() -> Scenario {
    let bounds = Bounds {
        has_leader: false,
        ..NONE
    };
    create_scenario("deferral-to-rank-zero", 2, bounds)
        .set_parameter("election_rank", u64::from(PLACEMENT_RANK))
        .set_parameter("Replica.heartbeat_interval", Duration::from_secs(3))
        .limit_starts("recover", 2)
        .add_node_invariant(
            "a candidate defers only until its limit",
            test_replica(|replica| replica.deferral_count <= 1),
        )
        .expect_node(
            "a candidate defers",
            test_replica(|replica| replica.deferral_count == 1),
        )
}

/// The followers take no samples during a stall of all disks, so the leader must discard its own.
fn create_unanswered_probe() -> Scenario {
    // Whether the node leads, has a sample of the round trip, and has received a probe.
    let get_view = |node: &NodeView| {
        let leader = node.get_role::<Leader>()?;
        let health = &leader.health;
        Some((
            leader.get_term() > 0,
            health.has_round_trips(),
            health.count_reports(|_| true) > 0,
        ))
    };
    create_scenario("unanswered-probe", 2, NONE)
        .limit_starts("probe_group", 1)
        .limit_timeouts(1)
        .add_pair_invariant(
            "a leader keeps no sample of a probe that reached nobody",
            get_view,
            |&(is_leader, has_sample, _), &(_, _, has_probe)| {
                !is_leader || !has_sample || has_probe
            },
        )
        .expect_node(
            "a leader keeps the sample of an answered probe",
            move |node| matches!(get_view(node), Some((true, true, _))),
        )
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_admission_without_append(),
        create_deferral_to_rank_zero(),
        create_unanswered_probe(),
        create_scenario(
            "restarted-candidate",
            3,
            Bounds {
                elections: 1,
                ..RESTART
            },
        )
        .add_node_invariant("a leader has an epoch", |node| {
            let epoch = node.get_role().and_then(Leader::get_epoch);
            epoch.is_none_or(|epoch| epoch.term > 0)
        }),
        // A leader can step down before its first round has ended.
        enable_timers(create_scenario(
            "early-step-down",
            1,
            Bounds {
                elections: 1,
                ..NONE
            },
        )),
    ]
}
