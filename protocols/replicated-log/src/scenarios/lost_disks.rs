//! More lost disks than the log tolerates. It must then refuse, and destroy nothing.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use super::{bootstrap_log, configure_log};
use crate::Replica;
use crate::register::{nodes, write};
use crate::replica::VotingStatus;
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

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let recovery = Bounds { recoveries: 1, writes: 1, ..NONE };
    let emptied = Bounds { can_all_restart: true, disks: &[Disk::Intact, Disk::Empty], ..recovery };
    vec![
        create_returning_disk(),
        create_scenario("emptied-majority", 3, emptied),
        create_scenario("emptied-majority", 4, emptied).set_suite(Suite::Nightly),
        create_scenario("emptied-majority", 5, emptied).set_suite(Suite::Nightly),
        create_scenario("replaced-and-emptied", 3, Bounds {
            restarts: 2, disks: &[Disk::Replaced, Disk::Empty], ..recovery
        })
            .limit_abandonments(0)
            .limit_timeouts(0),
    ]
}
