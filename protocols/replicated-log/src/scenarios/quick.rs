//! The quick suite: every procedure, in groups of up to three.

use super::bounds::{Bounds, NONE, create_compacted_scenario, create_scenario, enable_timers};
use pavane::checker::prelude::*;

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let mut scenarios = vec![
        create_scenario("failover", 3, Bounds { elections: 2, writes: 1, can_all_restart: true, ..NONE }),
        create_scenario("read", 3, Bounds {
            elections: 1, writes: 1, reads: 1, heartbeats: 1, is_concurrent: true, ..NONE
        }),
        create_scenario("rejoin", 3, Bounds {
            elections: 1, writes: 1, can_all_restart: true, rejoins: 1, catch_ups: 1, ..NONE
        }),
        create_scenario("lost-disk", 3, Bounds { recoveries: 1, writes: 1, reads: 1, restarts: 1, ..NONE }),
        create_scenario("catch-up", 3, Bounds { elections: 1, writes: 2, catch_ups: 1, ..NONE })
            .set_parameter("catch_up_buffer_bytes", 1 << 20)
            .set_parameter("apply_bytes", 0),
        create_compacted_scenario("compaction", 3, Bounds {
            elections: 1, use_pre_vote: false, reads: 1, heartbeats: 1,
            can_all_restart: true, disks: &[Disk::Empty], rejoins: 1, catch_ups: 1, ..NONE
        }),
        enable_timers(create_scenario("step-down", 3, Bounds { elections: 1, writes: 1, catch_ups: 1, ..NONE })),
        // The stateful engine also checks deadlocks, leaked frames and progress.
        create_scenario("lost-round", 3, Bounds { writes: 1, reads: 1, ..NONE })
            .set_engine(Engine::Stateful)
            .allow_losses(2)
            .require_progress(&["send_heartbeat", "catch_up"]),
    ];
    for size in 1..=3 {
        let cold = Bounds { writes: 1, can_all_restart: true, disks: &[Disk::Intact], ..NONE };
        scenarios.push(create_scenario("bootstrap", size, Bounds { has_leader: false, recoveries: 2, ..cold }));
        scenarios.push(create_scenario("cold-restart", size, Bounds { recoveries: 1, reads: 1, ..cold }));
    }
    scenarios
}
