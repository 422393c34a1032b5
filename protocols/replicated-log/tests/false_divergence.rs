//! An open bug. A replica votes in a recovery, returns to a disk without that vote, and stores a late entry of the
//! deposed leader. Its log is then longer than the one from which the recovery began, so it stops until `accept-loss`.

use pavane::checker::prelude::*;
use pavane::checker::{decoupled, system::SystemMachine, transitions::Transitions};
use replicated_log::register::{nodes, write};
use replicated_log::{Replica, bootstrap_log, configure_log, describe_system};
use std::sync::Arc;

#[test]
#[should_panic(expected = "no log diverges")]
fn one_old_disk_during_a_recovery_does_not_diverge() {
    let value = String::new();
    let scenario = configure_log(Scenario::new("old-disk"))
        .add_nodes(nodes::replica(), 3)
        .add_setup(bootstrap_log(Target::node("replica", 0)))
        .add_request("replica", write::Request { key: 0, value })
        .allow_restarts("replica", 1, &[Disk::Old])
        .limit_starts("recover", 1)
        .limit_starts("catch_up", 0)
        .limit_starts("rejoin", 0)
        .allow_losses(0)
        .add_node_invariant("no log diverges", |node| {
            (node.get_role::<Replica>())
                .is_none_or(|replica| format!("{:?}", replica.voting_status) != "Diverged")
        });
    let machine = SystemMachine::new(&describe_system(), &scenario, &[]).unwrap();
    let exploration = decoupled::explore(&Transitions::new(Arc::new(machine)), &Default::default());
    let violation = exploration.counterexample.map(|example| example.violation);
    assert!(violation.is_none(), "{violation:?}");
}
