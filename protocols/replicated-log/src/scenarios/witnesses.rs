//! Groups in which the largest possible minority are witnesses.

use super::bounds::{Bounds, KIND, NONE, create_compacted_scenario, create_scenario, create_write};
use super::catch_up::test_replica;
use super::damage::allow_damage;
use super::failed_minority::{create_failure_scenario, create_minority_scenario};
use super::lost_disks::{create_lost_majority, has_diverged};
use super::operator::{get_epochs, is_epoch_inherited};
use super::properties::{
    are_replaced_processes_excluded, get_current_replica, get_voter_generations,
};
use crate::messages::{EntriesAdopted, Generations};
use crate::{EntryId, Leader, Replica};
use pavane::checker::prelude::*;

/// Returns whether a replica is a witness that has dropped entries without a checkpoint, and its base if so.
/// Otherwise it returns the last entry of a full replica that votes.
fn get_coverage(node: &NodeView) -> Option<(bool, EntryId)> {
    let replica = get_current_replica(node)?;
    match replica.is_witness {
        true => (*replica.lacks_checkpoint).then(|| (true, replica.get_base())),
        false => replica.is_voting().then(|| (false, replica.get_last())),
    }
}

pub fn add_witnesses(scenario: Scenario, size: usize) -> Scenario {
    scenario
        .add_node_invariant("no log diverges", |node| !has_diverged(node))
        .set_witnesses(KIND, (size - 1) / 2)
        .limit_starts("pull_from_witness", 0)
        .add_pair_invariant(
            "each full voter has what a witness has dropped",
            get_coverage,
            |&(is_witness, base), &(is_other_witness, last)| {
                !is_witness || is_other_witness || last >= base
            },
        )
        .add_node_invariant(
            "no witness leads, and no full replica lacks a checkpoint",
            test_replica(|replica| match replica.is_witness {
                true => !replica.is_elected,
                false => !*replica.lacks_checkpoint,
            }),
        )
}

/// Ends the setup with the probes after which rounds go only to the full replicas.
fn release_witnesses(scenario: Scenario) -> Scenario {
    let probe = || Setup::start("probe_full_replicas", KIND);
    (scenario.add_setup(probe()).add_setup(probe()))
        .expect_node("the witnesses are released", |node| {
            node.get_role().is_some_and(Leader::has_released_witnesses)
        })
}

/// The setup writes key 0 after the release, so no witness has ever stored that payload.
fn create_released(name: &str, size: usize, bounds: Bounds) -> Scenario {
    release_witnesses(add_witnesses(create_scenario(name, size, bounds), size))
        .add_setup(Setup::request(KIND, create_write(0, 9)))
        .add_setup(Setup::start("probe_full_replicas", KIND))
}

fn allow_adoptions(scenario: Scenario, pull_count: usize) -> Scenario {
    (scenario.limit_starts("pull_from_witness", pull_count)).expect_event(
        "a full replica adopts entries of a witness",
        |_: &EntriesAdopted| true,
    )
}

/// A round is late, the witnesses complete it, and the next leader lacks it.
fn create_failover(name: &str, size: usize, bounds: Bounds) -> Scenario {
    allow_adoptions(create_released(name, size, bounds), 1).limit_starts("engage_witnesses", 1)
}

/// A round of the full replicas may end after a later one of a majority.
#[rustfmt::skip]
fn create_overlapping_rounds(size: usize) -> Scenario {
    create_released("witness-rounds", size, Bounds { writes: 2, is_concurrent: true, heartbeats: 1, ..NONE })
        .limit_starts("engage_witnesses", 1)
        .expect_node("a witness stores two entries", test_replica(|replica| {
            replica.is_witness && replica.get_last().index == replica.get_base().index + 2
        }))
}

#[rustfmt::skip]
fn list_hazards(size: usize) -> Vec<Scenario> {
    let restarts = Bounds { can_all_restart: true, ..NONE };
    vec![
        create_overlapping_rounds(size),
        create_failover("witness-failover", size, Bounds { elections: 1, writes: 1, ..NONE }).limit_starts("elect", 2),
        create_released("witness-read", size, Bounds { elections: 1, writes: 1, reads: 1, use_pre_vote: false, ..NONE }),
        add_witnesses(create_scenario("witness-release", size, Bounds { writes: 2, ..NONE }), size)
            .limit_starts("probe_full_replicas", 2)
            .expect_node("the witnesses are released", |node| node.get_role().is_some_and(Leader::has_released_witnesses)),
        create_released("witness-rejoin", size, Bounds { rejoins: 1, catch_ups: 1, heartbeats: 1, ..restarts })
            .limit_starts("engage_witnesses", 1),
    ]
}

/// Any minority fails for good during a write, which the witnesses may have completed.
#[rustfmt::skip]
fn create_failed_minority(size: usize) -> Scenario {
    let scenario = create_failure_scenario("witness-failed-minority", size, Bounds { writes: 1, ..NONE });
    release_witnesses(add_witnesses(scenario, size)).limit_starts("engage_witnesses", 1).allow_losses(2)
}

/// Requires progress by adoption. `recover` is not fair, because a witness's proposal makes a full replica
/// copy the same entries through `pull_from_candidate`.
#[rustfmt::skip]
fn create_adoption_progress() -> Scenario {
    let scenario = create_minority_scenario("witness-adoption-progress", 3, Bounds { writes: 1, ..NONE })
        .require_progress(&[
            "begin_grace_period", "suspect_leader", "elect", "pull_from_witness", "send_heartbeat", "catch_up",
            "engage_witnesses", "probe_full_replicas", "apply_batch",
        ]);
    release_witnesses(add_witnesses(scenario, 3)).limit_starts("engage_witnesses", 1).allow_losses(2)
}

/// A full replica with an empty disk may copy a witness's log only if that begins with a checkpoint.
#[rustfmt::skip]
fn list_emptied_replicas() -> [Scenario; 3] {
    let emptied = Bounds { restarts: 1, disks: &[Disk::Empty], heartbeats: 2, catch_ups: 2, ..NONE };
    let has_reset = || test_replica(|replica| !replica.is_witness && *replica.has_lost_log && replica.get_base().index >= 2);
    let recovery = Bounds { recoveries: 1, writes: 1, ..NONE };
    [
        create_released("witness-as-source", 3, emptied)
            .limit_timeouts(1)
            .add_node_invariant("no full replica skips entries", move |node| !has_reset()(node)),
        add_witnesses(create_compacted_scenario("promoted-witness", 3, emptied), 3)
            .add_setup(Setup::start("send_heartbeat", KIND))
            .limit_timeouts(1)
            .add_node_invariant("a voting witness compacts its log", test_replica(|replica| {
                !replica.is_witness || replica.commit_index < 6 || replica.get_base().index >= 2
            }))
            .expect_node("a full replica copies a checkpoint", has_reset()),
        allow_adoptions(add_witnesses(create_lost_majority("witness-recovery", 3, recovery), 3), 1).limit_starts("recover", 2),
    ]
}

/// A candidate adopts the first entry of a recovery.
#[rustfmt::skip]
fn create_adopted_epoch() -> Scenario {
    let scenario = create_scenario("witness-adopted-epoch", 3, Bounds { recoveries: 1, ..NONE });
    allow_adoptions(add_witnesses(scenario, 3), 1)
        .limit_starts("elect", 1)
        .add_pair_invariant("a replica knows the epoch of its last entry", get_epochs, is_epoch_inherited)
}

/// Any replica moves to another machine. Its old process keeps running, and may adopt the entry that admits the new one.
#[rustfmt::skip]
fn create_replacement() -> Scenario {
    const ADMITTING_ENTRY: EntryId = EntryId { term: 1, index: 3 };

    let bounds = Bounds { writes: 1, restarts: 1, disks: &[Disk::Replaced], rejoins: 1, catch_ups: 1, ..NONE };
    allow_adoptions(add_witnesses(create_scenario("witness-replacement", 3, bounds), 3), 1)
        .limit_starts("elect", 1)
        .add_global_invariant(
            "a replaced process has no majority once its successor votes",
            get_voter_generations,
            |voters: &[_]| are_replaced_processes_excluded(voters, 3),
        )
        .add_node_invariant("a replica with the admitting entry knows the new generation", test_replica(|replica| {
            replica.get_last() != ADMITTING_ENTRY || *replica.generations != Generations::default()
        }))
}

/// The payload of a write is damaged on any one replica, while a candidate may need it from a witness.
#[rustfmt::skip]
fn create_damaged_replica() -> Scenario {
    let scenario = create_lost_majority("witness-damage", 3, Bounds { elections: 1, writes: 1, ..NONE });
    allow_damage(allow_adoptions(add_witnesses(scenario, 3), 1), 1)
        .limit_starts("elect", 2)
        .expect_node("a witness repairs an entry", test_replica(|replica| {
            replica.is_witness && !replica.repaired_payloads.get_range().is_empty()
        }))
}

fn get_commit_and_log_end(node: &NodeView) -> Option<(Option<EntryId>, EntryId)> {
    let commit = node.get_role::<Leader>()?.get_committed_entry();
    Some((commit, node.get_role::<Replica>()?.get_last()))
}

/// A witness keeps the first entry of term 2, which the leader of term 3 lacks. Between its pre-vote and its pull,
/// a candidate may receive entries of that leader.
#[rustfmt::skip]
fn create_superseded_adoption() -> Scenario {
    let scenario = create_scenario("witness-superseded-adoption", 5, Bounds { elections: 2, ..NONE });
    allow_adoptions(add_witnesses(scenario, 5), 1)
        .limit_starts("elect", 3)
        .add_global_invariant("a majority keeps each commit", get_commit_and_log_end, |nodes: &[_]| {
            let commit = nodes.iter().filter_map(|node| node.0).max().unwrap_or_default();
            nodes.iter().filter(|node| node.1 >= commit).count() >= 3
        })
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let mut nightly = Vec::from_iter([5, 13].into_iter().flat_map(list_hazards));
    let cold = Bounds { recoveries: 1, writes: 1, can_all_restart: true, disks: &[Disk::Intact], ..NONE };
    let lost = Bounds { can_all_restart: false, restarts: 1, disks: &[Disk::Empty], ..cold };
    let old_disk = create_lost_majority("witness-old-disk", 3, Bounds { disks: &[Disk::Old], ..lost });
    nightly.push(allow_adoptions(add_witnesses(old_disk, 3), 1));
    for (name, bounds) in [("witness-cold-restart", cold), ("witness-lost-disk", Bounds { disks: &[Disk::Old, Disk::Empty], ..lost })] {
        nightly.push(allow_adoptions(add_witnesses(create_lost_majority(name, 3, bounds), 3), 1).limit_starts("recover", 2));
    }
    for size in [3, 5] {
        let bounds = Bounds { elections: 1, writes: 1, can_all_restart: true, ..NONE };
        nightly.push(create_failover("witness-restarts", size, bounds).limit_starts("elect", 2));
    }
    nightly.extend([
        create_failover("witness-pipelined-failover", 5, Bounds { elections: 1, writes: 2, is_concurrent: true, ..NONE })
            .limit_starts("elect", 2),
        // Each chunk has one entry, so an adoption may end before it has reached the witness's last entry.
        allow_adoptions(add_witnesses(create_scenario("witness-partial-adoption", 3, Bounds {
            elections: 1, writes: 2, is_concurrent: true, ..NONE
        }), 3), 2)
            .limit_starts("elect", 2)
            .set_parameter("chunk_entry_count", 1),
        create_failover("witness-announcement", 3, Bounds { elections: 1, writes: 1, ..NONE })
            .limit_starts("elect", 2)
            .limit_starts("announce_witness", 1),
        allow_adoptions(add_witnesses(create_scenario("witness-elections", 3, Bounds {
            elections: 3, writes: 1, catch_ups: 1, ..NONE
        }), 3), 2)
            .set_parameter("chunk_entry_count", 1),
        create_adopted_epoch(),
        create_replacement(),
        create_damaged_replica(),
        create_superseded_adoption(),
    ]);
    let nightly = nightly.into_iter().map(|scenario| scenario.set_suite(Suite::Nightly));
    list_hazards(3).into_iter().chain(list_emptied_replicas()).chain([3, 5].map(create_failed_minority))
        .chain([create_adoption_progress()]).chain(nightly).collect()
}
