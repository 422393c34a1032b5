//! The quick suite: each procedure, in groups of up to three.

use super::bounds::{Bounds, KIND, NONE, create_scenario, create_write};
use crate::Replica;
use crate::register::read;
use pavane::checker::prelude::*;

/// Creates a scenario whose setup has written a checkpoint pass of several entries, and in which a
/// pull or a step that applies entries handles one entry.
pub fn create_compaction(name: &str, size: usize, bounds: Bounds) -> Scenario {
    let mut scenario = create_scenario(name, size, bounds)
        .set_parameter("checkpoint_bytes", 1)
        .set_parameter("checkpoint_chunk_bytes", 1);
    for key in [0, 1, 1, 1, 1] {
        scenario = scenario.add_setup(Setup::request(KIND, create_write(key, 0)));
    }
    scenario.expect_node("a replica drops the first write", |node| {
        node.get_role::<Replica>()
            .is_some_and(|replica| replica.get_base().index >= 2)
    })
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let mut scenarios = vec![
        create_scenario("failover", 3, Bounds { elections: 2, writes: 1, restarts: 1, ..NONE }),
        create_scenario("read", 3, Bounds { elections: 1, writes: 1, reads: 1, heartbeats: 1, is_concurrent: true, ..NONE }),
        create_scenario("rejoin", 3, Bounds { elections: 1, writes: 1, restarts: 1, rejoins: 1, catch_ups: 1, ..NONE }),
        create_scenario("lost-disk", 3, Bounds { elections: 1, recoveries: 1, writes: 1, restarts: 1, ..NONE }),
        create_scenario("catch-up", 3, Bounds { elections: 1, writes: 2, catch_ups: 1, ..NONE })
            .set_parameter("catch_up_buffer_bytes", 1 << 20)
            .set_parameter("apply_bytes", 0),
        create_compaction("compaction", 3, Bounds { elections: 1, reads: 1, heartbeats: 1, restarts: 1, catch_ups: 1, rejoins: 1, use_pre_vote: false, disks: &[Disk::Empty], ..NONE })
            .expect_response("the first write is read", |_: &read::Request, value| value.is_some()),
        create_scenario("timers", 3, Bounds { elections: 1, writes: 1, ..NONE })
            .set_parameter("always_suspect_leader", false)
            .limit_starts("suspect_leader", 2)
            .limit_starts("step_down", 1)
            .limit_timeouts(1),
        create_scenario("lost-round", 3, Bounds { writes: 1, reads: 1, ..NONE })
            .set_engine(Engine::Stateful)
            .allow_losses(2)
            .require_progress(&["send_heartbeat", "catch_up"]),
    ];
    for size in 1..=3 {
        scenarios.extend([
            create_scenario("bootstrap", size, Bounds { has_leader: false, recoveries: 2, writes: 1, restarts: 1, disks: &[Disk::Intact], ..NONE }),
            create_scenario("cold-restart", size, Bounds { recoveries: 1, writes: 1, reads: 1, restarts: size, disks: &[Disk::Intact], ..NONE }),
        ]);
    }
    scenarios
}
