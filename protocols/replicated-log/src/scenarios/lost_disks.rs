//! More lost disks than the log tolerates. It must then refuse, and destroy nothing.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use super::{bootstrap_log, configure_log};
use crate::register::{nodes, write};
use crate::replica::VotingStatus;
use crate::{Elected, Replica, Term};
use pavane::Recovery;
use pavane::checker::prelude::*;

pub fn has_diverged(node: &NodeView) -> bool {
    node.get_role::<Replica>()
        .is_some_and(|replica| replica.voting_status == VotingStatus::Diverged)
}

/// Every replica may return to an old disk without knowing it, and later to a newer one. Commits are
/// then lost, so only the assertions of `merge_entries` apply.
fn create_returning_disk() -> Scenario {
    let request = write::Request {
        key: 0,
        value: String::new(),
    };
    configure_log(Scenario::new("newer-disk-returns-2"))
        .add_nodes(nodes::replica(), 2)
        .add_setup(bootstrap_log(Target::node(KIND, 0)))
        .add_client(
            Client::new()
                .send(KIND, request.clone())
                .send(KIND, write::Request { key: 1, ..request }),
        )
        .allow_restarts_per_node(KIND, 2, &[Disk::Old])
        .limit_starts("recover", 1)
        .limit_starts("catch_up", 0)
        .limit_starts("rejoin", 0)
        .allow_losses(0)
        .set_engine(Engine::Decoupled)
        .expect_node("a replica keeps its newer log", has_diverged)
}

/// Every replica that knew of the write may forget it, so only a monitor can show its loss.
pub fn create_lost_majority(name: &str, size: usize, bounds: Bounds) -> Scenario {
    const WRITE_INDEX: u64 = 2;

    create_scenario(name, size, bounds).add_monitor(
        "a recovery keeps the acknowledged write",
        |(highest_term, is_acknowledged): &mut (Term, bool), observation: &Observation| {
            *is_acknowledged |= observation.get_response::<write::Request>().is_some();
            // The winner of an earlier term may begin it late, and can commit nothing.
            let Some(event) = observation
                .get_event::<Elected>()
                .filter(|event| event.term > *highest_term)
            else {
                return Ok(());
            };
            if !*is_acknowledged {
                *highest_term = event.term;
            } else if event.last.index < WRITE_INDEX {
                return Err(format!(
                    "the log of the leader of term {} ends at index {}",
                    event.term, event.last.index
                ));
            }
            Ok(())
        },
    )
}

/// The operator has run `accept-loss` before the first start of each replica.
fn accept_first_loss(scenario: Scenario) -> Scenario {
    scenario.map_recoveries(KIND, |restart_count, recovery| {
        vec![Recovery {
            accepts_loss: restart_count == 0,
            ..recovery
        }]
    })
}

/// Any replica may accept a loss at its restart. Unless those that do, with those that have lost
/// nothing, intersect every majority, the group elects nobody.
fn create_partial_acceptance(bounds: Bounds) -> Scenario {
    let is_incomplete = |replica: &Replica| *replica.has_lost_log && !replica.accepts_loss;
    // Without `rejoin`, only its vote in a recovery admits a replica.
    let has_voted = |replica: &Replica| matches!(replica.voting_status, VotingStatus::Admitted(entry) if entry.term > 1);
    configure_log(Scenario::new("partly-accepted-loss-3"))
        .add_nodes(nodes::replica(), 3)
        .add_setup(bootstrap_log(Target::node(KIND, 0)))
        .allow_restarts_per_node(KIND, 1, bounds.disks)
        .map_recoveries(KIND, |restart_count, recovery| {
            let accepted = Recovery {
                accepts_loss: true,
                ..recovery
            };
            Vec::from_iter(
                [recovery]
                    .into_iter()
                    .chain((restart_count > 0).then_some(accepted)),
            )
        })
        .limit_starts("recover", 1)
        .limit_starts("catch_up", 0)
        .limit_starts("rejoin", 0)
        .set_engine(Engine::Decoupled)
        .add_global_invariant(
            "an acceptance covers only its own replica",
            move |node| {
                let replica = node.get_role::<Replica>()?;
                (is_incomplete(replica) && has_voted(replica)).then_some(())
            },
            |voters: &[()]| voters.len() <= 1,
        )
        .expect_views(
            "two emptied replicas vote after they have accepted the loss",
            move |node| {
                let replica = node.get_role::<Replica>()?;
                (*replica.has_lost_log && has_voted(replica)).then_some(())
            },
            |voters: &[()]| voters.len() == 2,
        )
}

/// Each node reports an old disk as unverified, so the replica does not store the loss at its start.
fn report_unverified_disks(scenario: Scenario) -> Scenario {
    scenario.map_recoveries(KIND, |restart_count, recovery| {
        vec![Recovery {
            has_lost_disk: restart_count > 0,
            is_disk_unverified: restart_count > 0,
            ..recovery
        }]
    })
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let recovery = Bounds { recoveries: 1, writes: 1, ..NONE };
    let emptied = Bounds { can_all_restart: true, disks: &[Disk::Intact, Disk::Empty], ..recovery };
    vec![
        create_returning_disk(),
        create_lost_majority("emptied-majority", 3, emptied),
        accept_first_loss(create_lost_majority("emptied-after-acceptance", 3, emptied))
            .add_node_invariant("a voting replica accepts no loss", |node| {
                node.get_role::<Replica>().is_none_or(|replica| !replica.is_voting() || !replica.accepts_loss)
            }),
        create_partial_acceptance(emptied),
        report_unverified_disks(create_lost_majority("unverified-majority", 3, Bounds { restarts: 2, disks: &[Disk::Old], ..recovery })),
        // No log ends after the write, so its position is a valid bound for each damaged one.
        create_lost_majority("corrupt-majority", 3, Bounds { restarts: 2, disks: &[Disk::Empty], ..recovery })
            .map_recoveries(KIND, |_, recovery| {
                vec![Recovery { lost_log_end: recovery.has_lost_disk.then_some((1, 2)), ..recovery }]
            })
            .expect_views(
                "two damaged replicas vote",
                |node| {
                    let replica = node.get_role::<Replica>()?;
                    (*replica.has_lost_log && matches!(replica.voting_status, VotingStatus::Admitted(_))).then_some(())
                },
                |voters: &[()]| voters.len() == 2,
            ),
        // One replica keeps its disk, and the others know nothing of the bootstrap.
        create_lost_majority("unmarked-emptied-majority", 3, Bounds { restarts: 2, disks: &[Disk::Empty], ..recovery })
            .map_recoveries(KIND, |_, recovery| vec![Recovery { has_lost_disk: false, ..recovery }]),
        create_lost_majority("emptied-and-catching-up", 3, Bounds { heartbeats: 1, catch_ups: 1, ..emptied })
            .set_suite(Suite::Nightly),
        create_lost_majority("emptied-majority", 4, emptied).set_suite(Suite::Nightly),
        create_lost_majority("emptied-majority", 5, emptied).set_suite(Suite::Nightly),
        create_lost_majority("replaced-and-emptied", 3, Bounds {
            restarts: 2, disks: &[Disk::Replaced, Disk::Empty], ..recovery
        })
            // The first attempt tells the other replicas the new generation.
            .limit_starts("recover", 2)
            .set_suite(Suite::Nightly)
            .limit_abandonments(0)
            .limit_timeouts(0),
    ]
}
