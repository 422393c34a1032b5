//! A restore of disks that end with an entry which only its shard has seen, and a loss of the sequencer.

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

/// Of the two restores, only the search without losses decides deadlocks.
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_restore("restore-with-unproven-entry")
            .allow_losses(0)
            .limit_timeouts(0)
            .limit_abandonments(0),
        create_restore("restore-with-unproven-entry-and-losses").set_engine(Engine::Decoupled),
        allow_timeout(create_lost_decision(
            "accepted-loss-of-a-decision-with-timeout",
        )),
        allow_timeout(create_retained_decision(
            "accepted-loss-after-a-decision-with-timeout",
        )),
    ]
}

/// Exchanges the losses and abandonments of `scenario` for one timeout.
fn allow_timeout(scenario: Scenario) -> Scenario {
    scenario
        .limit_timeouts(1)
        .allow_losses(0)
        .limit_abandonments(0)
}

fn create_restore(name: &str) -> Scenario {
    create_nodes(name, 1)
        .set_parameter("trusts_disks", false)
        .add_setup(Setup::exclude("create_cut"))
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0])))
        .allow_restarts("shard", 1, INTACT)
        .allow_restarts("sequencer", 1, INTACT)
        .map_recoveries("shard", mark_restore)
        .map_recoveries("sequencer", mark_restore)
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

fn mark_acceptance(restart_count: u32, recovery: Recovery) -> Vec<Recovery> {
    let recoveries = mark_restore(restart_count, recovery).into_iter();
    Vec::from_iter(recoveries.map(|recovery| Recovery {
        accepts_loss: restart_count > 0,
        ..recovery
    }))
}

/// The sequencer loses the only cut, which decides a transaction that only one shard has applied.
pub fn create_lost_decision(name: &str) -> Scenario {
    create_nodes(name, 1)
        .set_parameter("trusts_disks", false)
        .add_setup(Setup::exclude("apply_decisions"))
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0, 1])))
        .add_setup(Setup::start("apply_decisions", "shard"))
        .allow_restarts("shard", 1, INTACT)
        .allow_restarts("sequencer", 1, &[Disk::Empty])
        .map_recoveries("shard", mark_acceptance)
        .map_recoveries("sequencer", mark_acceptance)
        .limit_timeouts(0)
        .limit_starts("reconcile_ownership", 1)
        .limit_starts("resolve_parts", 1)
        .limit_starts("expire_part", 1)
        .add_node_invariant("no shard aborts its part", |node| {
            node.get_role::<Participant>().is_none_or(|shard| {
                shard.source.applied.abort_floor == 0
                    || shard.source.has_prepared
                    || (0..2).any(|index| shard.get_newest(&find_key(index)).is_some())
            })
        })
        .add_node_invariant("the transaction keeps its version", |node| {
            node.get_role::<Participant>().is_none_or(|shard| {
                let get_version = |index| Some(shard.get_newest(&find_key(index))?.1);
                (0..2).filter_map(get_version).all(|version| version == 1)
            })
        })
        .expect_node("a later slice repeats the decision", |node| {
            (node.get_role::<sequencer::Sequencer>()).is_some_and(|sequencer| {
                let frontiers = sequencer.ledger.get_snapshot().frontiers;
                sequencer.accepts_loss
                    && frontiers.count_values(|frontier| frontier.transaction_position > 0) == 2
            })
        })
        .set_suite(Suite::Nightly)
}

/// The sequencer keeps the cut of a transaction, and lacks a later one of the only shard that has applied it.
pub fn create_retained_decision(name: &str) -> Scenario {
    let mut put = create_commit(2, &[], &[0]);
    put.writes[0].key = format!("{{{}}}", find_key(0)).into();
    create_nodes(name, 1)
        .set_parameter("trusts_disks", false)
        .add_setup(Setup::exclude("apply_decisions"))
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0, 1])))
        .add_setup(Setup::request("gateway", put))
        .allow_restarts("shard", 1, INTACT)
        .allow_restarts("sequencer", 1, &[Disk::Old])
        .map_recoveries("shard", mark_acceptance)
        .map_recoveries("sequencer", mark_acceptance)
        .limit_starts("reconcile_ownership", 1)
        .limit_starts("resolve_parts", 1)
        .limit_starts("pull", 1)
        .limit_timeouts(0)
        .add_global_invariant(
            "a transaction has one version",
            |node| {
                let shard = node.get_role::<Participant>()?;
                (0..2).find_map(|index| Some(shard.get_newest(&find_key(index))?.1))
            },
            |versions: &[u64]| versions.iter().all(|&version| version == versions[0]),
        )
        .set_suite(Suite::Nightly)
}
