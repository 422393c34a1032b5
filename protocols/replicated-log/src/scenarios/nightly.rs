//! The nightly and extended suites.
//!
//! Without `recover`, the log is safe however many disks are lost, so every replica may restart
//! with any disk. With it, fewer than half may lose theirs.

use super::bounds::{
    Bounds, KIND, NONE, create_compacted_scenario, create_scenario, enable_timers,
};
use pavane::checker::prelude::*;

#[rustfmt::skip]
const MANY_ELECTIONS: Bounds = Bounds { elections: 4, writes: 3, ..NONE };
#[rustfmt::skip]
const MIXED: Bounds = Bounds { elections: 2, writes: 2, reads: 1, catch_ups: 1, can_all_restart: true, ..NONE };
#[rustfmt::skip]
const RESTARTS: Bounds = Bounds { elections: 2, writes: 1, can_all_restart: true, rejoins: 1, ..NONE };

/// Groups of every size up to 14.
#[rustfmt::skip]
fn list_sizes() -> Vec<Scenario> {
    let mut scenarios = Vec::new();
    for size in 1..=14 {
        scenarios.push(create_scenario("election", size, Bounds { elections: 2, writes: 1, ..NONE }));
        scenarios.push(create_scenario("stale-read", size, Bounds { elections: 1, writes: 1, reads: 1, ..NONE }));
        // In a smaller group, no majority excludes the replica that rejoins.
        if size >= 3 {
            scenarios.push(create_scenario("restarts", size, RESTARTS));
        }
    }
    scenarios.extend([3, 13].map(create_figure_8));
    scenarios.push(create_scenario("elections-and-restarts", 13, Bounds {
        use_pre_vote: false, can_all_restart: true, ..MANY_ELECTIONS
    }));
    // A replica with an empty disk needs a catch-up before it can request its admission.
    scenarios.push(create_scenario("empty-rejoin", 13, Bounds {
        disks: &[Disk::Empty], catch_ups: 1, ..RESTARTS
    }));
    for size in [13, 14] {
        let cold = Bounds { writes: 1, can_all_restart: true, disks: &[Disk::Intact], ..NONE };
        // The even size also checks the log with `use_pre_vote` turned off.
        let use_pre_vote = size == 13;
        scenarios.extend([
            create_scenario("many-elections", size, Bounds { use_pre_vote, ..MANY_ELECTIONS }),
            create_scenario("mixed", size, Bounds { use_pre_vote, ..MIXED }),
            create_scenario("two-rejoins", size, Bounds { use_pre_vote, rejoins: 2, ..RESTARTS }),
            create_scenario("bootstrap", size, Bounds { has_leader: false, recoveries: 2, ..cold }),
            create_scenario("cold-restart", size, Bounds { recoveries: 1, reads: 1, ..cold }),
        ]);
    }
    scenarios
}

/// Figure 8 of the Raft paper. The heartbeat tells the followers of the first commit.
#[rustfmt::skip]
fn create_figure_8(size: usize) -> Scenario {
    let bounds = Bounds { elections: 3, use_pre_vote: false, writes: 1, heartbeats: 1, catch_ups: 1, ..NONE };
    create_scenario("figure-8", size, bounds).add_setup(Setup::start("send_heartbeat", KIND))
}

/// Small groups with the budgets that particular bugs need.
#[rustfmt::skip]
fn list_small_groups() -> Vec<Scenario> {
    vec![
        create_scenario("elections", 3, Bounds { elections: 3, use_pre_vote: false, writes: 2, ..NONE }),
        create_scenario("rejoin", 5, Bounds {
            elections: 1, writes: 1, can_all_restart: true, rejoins: 1, catch_ups: 1, ..NONE
        }),
        create_scenario("two-rejoins", 5, Bounds { elections: 1, restarts: 2, rejoins: 2, ..NONE }),
        create_scenario("slow-admission", 3, Bounds { writes: 1, restarts: 1, rejoins: 2, ..NONE }).limit_timeouts(1),
        create_scenario("recovery", 3, Bounds { elections: 1, recoveries: 1, writes: 1, restarts: 1, ..NONE }),
        create_scenario("recovery", 5, Bounds { elections: 1, recoveries: 1, writes: 1, restarts: 2, ..NONE }),
        enable_timers(create_scenario("timers", 3, Bounds {
            elections: 1, writes: 1, catch_ups: 1, restarts: 1, disks: &[Disk::Intact], rejoins: 1, ..NONE
        })),
        enable_timers(create_scenario("bootstrap-timers", 3, Bounds { has_leader: false, recoveries: 2, ..NONE })),
        // Each pull copies one entry, so a replica holds a part of the checkpoint pass.
        create_compacted_scenario("partial-checkpoint", 3, Bounds {
            recoveries: 1, reads: 1, heartbeats: 1, restarts: 1, disks: &[Disk::Empty], catch_ups: 2, ..NONE
        })
            .set_parameter("chunk_bytes", 0),
    ]
}

#[rustfmt::skip]
fn list_extended() -> Vec<Scenario> {
    vec![
        create_scenario("election", 63, Bounds { elections: 2, writes: 1, ..NONE }),
        create_scenario("restarts", 63, RESTARTS),
        create_scenario("pre-votes-and-restarts", 13, Bounds { can_all_restart: true, ..MANY_ELECTIONS }),
        create_scenario("mixed-with-rejoin", 13, Bounds { rejoins: 1, ..MIXED }),
        create_scenario("all-budgets", 13, Bounds { elections: 4, writes: 3, rejoins: 2, ..MIXED }),
    ]
}

pub fn list_scenarios() -> Vec<Scenario> {
    let nightly = list_sizes().into_iter().chain(list_small_groups());
    let nightly = nightly.map(|scenario| scenario.set_suite(Suite::Nightly));
    let extended = list_extended()
        .into_iter()
        .map(|scenario| scenario.set_suite(Suite::Extended));
    nightly.chain(extended).collect()
}
