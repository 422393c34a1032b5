//! Recoveries by four of five replicas.

use super::bounds::{Bounds, KIND, NONE, create_scenario, enable_timers};
use super::lost_disks::{create_lost_majority, has_diverged};
use crate::{Elected, Replica};
use pavane::Recovery;
use pavane::checker::prelude::*;

fn allow_partial_recovery(scenario: Scenario) -> Scenario {
    scenario
        .set_parameter("recover_without_one_replica", true)
        .limit_starts("recover_partially", 1)
        .expect_event("a second leader is elected", |event: &Elected| {
            event.term > 1
        })
}

/// After a power loss, any replica may start with an acceptance.
#[rustfmt::skip]
fn create_accepted_power_loss() -> Scenario {
    let bounds = Bounds { can_all_restart: true, disks: &[Disk::Intact], ..NONE };
    allow_partial_recovery(create_scenario("partial-recovery-needs-acceptance", 5, bounds))
        .set_parameter("always_suspect_leader", false)
        .map_recoveries(KIND, |restart_count, recovery| {
            let accepted = (restart_count > 0).then_some(Recovery { accepts_loss: true, ..recovery });
            Vec::from_iter([recovery].into_iter().chain(accepted))
        })
        .add_node_invariant("only an accepted loss omits a replica", |node| {
            (node.get_role::<Replica>()).is_none_or(|replica| replica.epoch.term <= 1 || replica.epoch.accepts_loss)
        })
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let one_old = Bounds { writes: 1, restarts: 1, disks: &[Disk::Old], ..NONE };
    [
        create_lost_majority("partial-recovery", 5, one_old),
        create_lost_majority("partial-recovery-with-lost-disks", 5, Bounds { restarts: 2, disks: &[Disk::Empty], ..one_old })
            .add_node_invariant("no replica diverges", |node| !has_diverged(node)),
        create_lost_majority("partial-recovery-without-longest-log", 5, Bounds { disks: &[Disk::Intact], ..one_old })
            .add_node_invariant("no replica diverges", |node| !has_diverged(node)),
        create_lost_majority("partial-recovery-with-timeouts", 5, Bounds { disks: &[Disk::Intact], ..one_old })
            .limit_timeouts_in("recover_partially", 2)
            .limit_starts("recover", 0)
            .set_suite(Suite::Nightly),
        create_scenario("partial-recovery-and-election", 5, Bounds { elections: 1, use_pre_vote: false, writes: 0, ..one_old })
            .set_suite(Suite::Nightly),
        create_scenario("partial-recovery-and-elections", 5, Bounds { elections: 2, use_pre_vote: false, writes: 0, ..one_old })
            .limit_abandonments(0)
            .limit_timeouts(0)
            .set_suite(Suite::Nightly),
    ]
    .into_iter()
    .map(allow_partial_recovery)
    .chain([
        create_accepted_power_loss(),
        // The candidate hears of the leader while it waits.
        enable_timers(create_scenario("partial-recovery-and-heartbeat", 5, Bounds { heartbeats: 1, writes: 1, restarts: 1, disks: &[Disk::Intact], ..NONE }))
            .map_recoveries(KIND, |restart_count, recovery| vec![Recovery { accepts_loss: restart_count > 0, ..recovery }])
            .expect_node("a replica may omit another", |node| {
                (node.get_role::<Replica>()).is_some_and(|replica| replica.accepts_loss && !replica.has_leader())
            })
            .set_parameter("recover_without_one_replica", true)
            .limit_starts("recover_partially", 1)
            .set_suite(Suite::Nightly),
    ])
    .collect()
}
