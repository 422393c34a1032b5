//! More lost disks than the log tolerates. It must then refuse, and destroy nothing.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use super::{bootstrap_log, configure_log};
use crate::register::{nodes, write};
use crate::replica::VotingStatus;
use crate::{Elected, Replica, Term};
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
fn create_lost_majority(name: &str, size: usize, bounds: Bounds) -> Scenario {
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

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let recovery = Bounds { recoveries: 1, writes: 1, ..NONE };
    let emptied = Bounds { can_all_restart: true, disks: &[Disk::Intact, Disk::Empty], ..recovery };
    vec![
        create_returning_disk(),
        create_lost_majority("emptied-majority", 3, emptied),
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
