//! Restarts whose node proves that its disk is current.

use super::bounds::{Bounds, KIND, NONE, create_scenario, create_write};
use super::lost_disks::{create_lost_majority, has_diverged};
use crate::{Elected, Replica};
use pavane::checker::prelude::*;
use pavane::{Recovery, RecoveryId};

/// Marks each restarted process by its `restore_time_ms`.
fn count_restarts(restart_count: u32, recovery: Recovery) -> Vec<Recovery> {
    vec![Recovery {
        restore_time_ms: restart_count.into(),
        ..recovery
    }]
}

fn expect_resumed_leader(scenario: Scenario) -> Scenario {
    scenario.map_recoveries(KIND, count_restarts).expect_node(
        "a restarted replica is elected without a rejoin",
        |node| {
            node.get_role::<Replica>()
                .is_some_and(|replica| replica.is_elected && replica.restore_time_ms > 0)
        },
    )
}

/// Every replica has a write after the setup, and none can catch up.
fn create_written_group(name: &str, bounds: Bounds) -> Scenario {
    const INVARIANT: &str = "a voter has the write";

    create_scenario(name, 3, bounds)
        .add_setup(Setup::request(KIND, create_write(0, 0)))
        .add_node_invariant(INVARIANT, |node| {
            node.get_role::<Replica>()
                .is_none_or(|replica| !replica.is_voting() || replica.get_last().index == 2)
        })
        .defer_invariant(INVARIANT)
}

/// The machine proves a disk although the member has run elsewhere since, and has announced its commit there.
fn create_outdated_proof(bounds: Bounds) -> Scenario {
    let announce_commit = |scenario: Scenario, index| {
        scenario.add_setup(Setup::start("announce_commit", Target::node(KIND, index)))
    };
    let scenario = create_written_group("outdated-proof", bounds)
        .add_setup(Setup::start("send_heartbeat", KIND));
    prove_every_disk((0..3).fold(scenario, announce_commit))
}

fn prove_every_disk(scenario: Scenario) -> Scenario {
    scenario.map_recoveries(KIND, |_, recovery| {
        vec![Recovery {
            continuity_id: Some(RecoveryId::default()),
            has_lost_disk: false,
            ..recovery
        }]
    })
}

/// The machine proves a disk although the member has voted in a recovery elsewhere since, and has announced nothing.
fn create_proof_before_recovery(bounds: Bounds) -> Scenario {
    const INVARIANT: &str = "a voter has the term of the second recovery";

    prove_every_disk(create_scenario("proof-before-recovery", 3, bounds))
        .add_setup(super::bootstrap_log(Target::node(KIND, 1)))
        .add_node_invariant(INVARIANT, |node| {
            node.get_role::<Replica>()
                .is_none_or(|replica| !replica.is_voting() || *replica.term == 2)
        })
        .defer_invariant(INVARIANT)
}

/// Of three replicas, either peer alone answers a `resume`.
fn create_registered_admission(bounds: Bounds) -> Scenario {
    create_scenario("registered-admission", 3, bounds).add_pair_invariant(
        "each voter knows the admission of every other",
        |node| {
            let replica = node.get_role::<Replica>()?;
            (replica.is_voting()).then(|| (node.get_member(), (*replica.admissions).clone()))
        },
        |(member, own), (_, known)| known.get_entry(*member) >= own.get_entry(*member),
    )
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let disks = &[Disk::Proven, Disk::Old, Disk::Empty];
    let failover = Bounds { elections: 1, writes: 1, can_all_restart: true, use_pre_vote: false, disks, ..NONE };
    let proven = Bounds { disks: &[Disk::Proven], ..failover };
    vec![
        expect_resumed_leader(create_lost_majority("resumption", 3, failover)),
        expect_resumed_leader(create_scenario("resumption-between-votes", 3, Bounds { elections: 2, writes: 0, ..proven })),
        // A replica with an old disk restarts again before it has rejoined.
        create_written_group("resumption-after-loss", Bounds { restarts: 2, heartbeats: 1, disks, ..NONE }),
        create_scenario("resumption-after-recovery", 3, Bounds { recoveries: 1, elections: 0, writes: 0, ..proven })
            .add_node_invariant("a voter knows the epoch of its last entry", |node| {
                node.get_role::<Replica>().is_none_or(|replica| !replica.is_voting() || replica.epoch.term >= replica.get_last().term)
            }),
        create_scenario("resumption-before-recovery", 3, Bounds { elections: 0, writes: 0, ..proven })
            .set_parameter("always_suspect_leader", false)
            .limit_starts("recover", 1)
            .add_event_monitor("no recovery overtakes a resumption", |(): &mut (), event: &Elected| match event.term {
                1 => Ok(()),
                term => Err(format!("a recovery has elected the leader of term {term}")),
            }),
        create_outdated_proof(Bounds { restarts: 1, disks: &[Disk::Old], ..NONE }),
        create_proof_before_recovery(Bounds { restarts: 1, disks: &[Disk::Old], ..NONE }),
        create_registered_admission(Bounds { restarts: 1, rejoins: 1, disks, ..NONE }),
        create_lost_majority("resumption-and-rejoin", 3, Bounds { rejoins: 1, ..failover }).set_suite(Suite::Nightly),
        create_lost_majority("resumption-and-recovery", 3, Bounds { recoveries: 1, disks: &[Disk::Proven, Disk::Empty], ..failover })
            .set_suite(Suite::Nightly)
            .add_node_invariant("no replica diverges", |node| !has_diverged(node)),
        expect_resumed_leader(create_lost_majority("resumption", 13, failover)).set_suite(Suite::Nightly),
    ]
}
