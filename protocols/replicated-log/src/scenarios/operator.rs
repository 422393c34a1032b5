//! Starts after `pavane cluster restore` and `accept-loss`, and the epochs that they begin.

use super::bounds::{Bounds, KIND, NONE, create_scenario, enable_timers};
use super::{bootstrap_log, configure_log};
use crate::register::{nodes, write};
use crate::{Elected, Leader, Replica, Term};
use pavane::Recovery;
use pavane::checker::prelude::*;

/// It is below every term after the bootstrap, like the time of a restore after a clock was ahead.
const RESTORE_TIME_MS: u64 = 1;

pub fn create_write(key: u32) -> write::Request {
    let value = String::new();
    write::Request { key, value }
}

/// Commits may be lost, so the properties of the log do not apply.
pub fn create_lossy_scenario(name: &str, size: usize) -> Scenario {
    configure_log(Scenario::new(format!("{name}-{size}")))
        .add_nodes(nodes::replica(), size)
        .add_setup(bootstrap_log(Target::node(KIND, 0)))
        .limit_starts("recover", 1)
        .limit_starts("catch_up", 0)
        .limit_starts("rejoin", 0)
        .set_engine(Engine::Decoupled)
}

/// Each restart follows the command of `create_recovery`.
fn map_restarts(scenario: Scenario, create_recovery: fn(Recovery) -> Recovery) -> Scenario {
    scenario.map_recoveries(KIND, move |restart_count, recovery| match restart_count {
        0 => vec![recovery],
        _ => vec![create_recovery(recovery)],
    })
}

pub fn restore_disks(scenario: Scenario, disks: &[Disk]) -> Scenario {
    map_restarts(scenario, |recovery| Recovery {
        operator_time_ms: RESTORE_TIME_MS,
        has_lost_disk: false,
        ..recovery
    })
    .allow_restarts_per_node(KIND, 1, disks)
}

/// Any subset of the replicas is restored, while the others keep running.
fn create_partial_restore() -> Scenario {
    let scenario = create_lossy_scenario("partial-restore", 3).limit_starts("send_heartbeat", 1);
    restore_disks(scenario, &[Disk::Intact])
        .add_node_invariant("a restored replica follows no earlier leader", |node| {
            node.get_role::<Replica>()
                .is_none_or(|replica| replica.operator_time_ms == 0 || replica.epoch.term != 1)
        })
        .add_node_invariant("a restore includes every replica", |node| {
            node.get_role::<Replica>().is_none_or(|replica| {
                replica.operator_time_ms > 0 || replica.epoch.operator_time_ms == 0
            })
        })
        .expect_node("a restored replica votes", |node| {
            node.get_role::<Replica>()
                .is_some_and(|replica| replica.operator_time_ms > 0 && replica.is_voting())
        })
}

/// Each replica is restored from any instant. The first write is at index 2, and the second proves its commit.
fn create_mixed_backups() -> Scenario {
    let client = Client::new()
        .send(KIND, create_write(0))
        .send(KIND, create_write(1));
    let scenario = create_lossy_scenario("mixed-backups", 3).add_client(client);
    restore_disks(scenario, &[Disk::Old])
        .add_global_invariant(
            "a majority has each proven commit from which a restore continues",
            |node| {
                let replica = node.get_role::<Replica>()?;
                let (epoch, index) = (replica.epoch, replica.get_last().index);
                (epoch.operator_time_ms > 0 && epoch.previous.index == 3 && index == 1)
                    .then_some(())
            },
            |lagging_replicas: &[()]| lagging_replicas.len() <= 1,
        )
        .expect_event(
            "a restore continues from the last write",
            |event: &Elected| event.term > 1 && event.last.index == 3,
        )
}

/// The setup commits a checkpoint pass of several entries, and drops the entries before it.
pub fn compact_log(scenario: Scenario) -> Scenario {
    let scenario = scenario
        .set_parameter("checkpoint_bytes", 1)
        .set_parameter("checkpoint_chunk_bytes", 1)
        .set_parameter("chunk_bytes", 0);
    [0, 1, 1, 1, 1].into_iter().fold(scenario, |scenario, key| {
        scenario.add_setup(Setup::request(KIND, create_write(key)))
    })
}

/// An emptied replica copies one entry, and then the other disk is lost.
fn create_partial_checkpoint() -> Scenario {
    const SETUP_LAST_INDEX: u64 = 6;

    let scenario = compact_log(create_lossy_scenario("accepted-partial-checkpoint", 2));
    map_restarts(scenario, |recovery| Recovery {
        accepts_loss: true,
        ..recovery
    })
    .allow_restarts_per_node(KIND, 1, &[Disk::Empty])
    .limit_starts("send_heartbeat", 1)
    .limit_starts("catch_up", 1)
    .add_event_monitor(
        "a leader has a whole checkpoint",
        |(): &mut (), event: &Elected| match event.last.index {
            0 | SETUP_LAST_INDEX => Ok(()),
            index => Err(format!("the log of a leader ends at index {index}")),
        },
    )
    .expect_node("a replica discards a part of a checkpoint", |node| {
        node.get_role::<Replica>().is_some_and(|replica| {
            !replica.log.get_range().is_empty() && replica.get_last().index == 0
        })
    })
}

/// The term and the epoch of a leader, and those of a voting replica's last entry.
type EpochView = (Option<(Term, Term)>, Option<(Term, Term)>);

pub fn get_epochs(node: &NodeView) -> Option<EpochView> {
    let (leader, replica) = (node.get_role::<Leader>()?, node.get_role::<Replica>()?);
    let leadership = (leader.get_epoch()).map(|epoch| (leader.get_term(), epoch.term));
    let log = (replica.is_voting()).then(|| (replica.get_last().term, replica.epoch.term));
    Some((leadership, log))
}

pub fn is_epoch_inherited((leadership, _): &EpochView, (_, log): &EpochView) -> bool {
    (leadership.zip(*log))
        .is_none_or(|(leader, replica)| leader.0 != replica.0 || leader.1 <= replica.1)
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_partial_restore(),
        create_mixed_backups(),
        create_partial_checkpoint(),
        create_scenario("election-after-recovery", 3, Bounds { recoveries: 1, elections: 1, use_pre_vote: false, ..NONE })
            .add_pair_invariant("a replica knows the epoch of its last entry", get_epochs, is_epoch_inherited),
        enable_timers(create_scenario("restarted-minority", 3, Bounds { restarts: 1, disks: &[Disk::Intact], ..NONE }))
            .limit_starts("recover", 1)
            .add_event_monitor("a voting majority needs no recovery", |(): &mut (), event: &Elected| match event.term {
                1 => Ok(()),
                term => Err(format!("a recovery has begun term {term}")),
            }),
        // Without `elect`, the voting replicas act as if they could not reach each other. One attempt uses up the deferral.
        enable_timers(create_scenario("deferred-recovery", 3, Bounds { restarts: 1, disks: &[Disk::Intact], ..NONE }))
            .set_parameter("Replica.heartbeat_interval", std::time::Duration::from_secs(240))
            .limit_starts("step_down", 0)
            .limit_timeouts(0)
            .limit_starts("recover", 2)
            .expect_event("the second attempt succeeds", |event: &Elected| event.term == 2),
        enable_timers(create_scenario("campaigns-without-pre-vote", 2, Bounds { elections: 2, use_pre_vote: false, ..NONE }))
            .add_pair_invariant(
                "a replica campaigns only once without an answer",
                |node| node.get_role::<Replica>().map(|replica| *replica.term),
                |left, right| *left <= right + 1,
            ),
    ]
}
