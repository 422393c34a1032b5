//! The nightly and extended suites.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use pavane::checker::prelude::*;

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let scenarios = vec![
        create_scenario("elections", 3, Bounds { elections: 3, writes: 2, use_pre_vote: false, ..NONE }),
        create_scenario("figure-8", 3, Bounds { elections: 3, writes: 1, heartbeats: 1, catch_ups: 1, use_pre_vote: false, ..NONE })
            .add_setup(Setup::start("send_heartbeat", KIND)),
        create_scenario("recovery", 5, Bounds { elections: 1, recoveries: 1, writes: 1, restarts: 2, ..NONE }),
        create_scenario("rejoin", 5, Bounds { elections: 1, writes: 1, restarts: 1, rejoins: 1, catch_ups: 1, ..NONE }),
        create_scenario("election", 13, Bounds { elections: 2, writes: 1, ..NONE }),
        create_scenario("stale-read", 13, Bounds { elections: 1, writes: 1, reads: 1, ..NONE }),
        create_scenario("restart", 13, Bounds { elections: 1, writes: 1, restarts: 1, ..NONE }),
        create_scenario("rejoin", 13, Bounds { elections: 2, restarts: 1, rejoins: 1, ..NONE }),
    ];
    scenarios.into_iter().map(|scenario| scenario.set_suite(Suite::Nightly)).collect()
}
