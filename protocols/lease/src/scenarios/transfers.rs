//! Holders that repeat a transfer until it has an outcome, as on a cluster.

use super::create_scenario;
use super::driver::{StaleToken, take_lease};
use crate::Grant;
use pavane::checker::prelude::*;

pub fn list_scenarios() -> Vec<Scenario> {
    let scenarios = [
        create_scenario("repeated-acquisition", 1)
            .add_request("user", take_lease::Request { request_id: 2 })
            .limit_starts("expire", 1),
        create_scenario("repeated-handoff", 2)
            .limit_starts("pass_lease", 1)
            .limit_starts("expire", 1),
        create_scenario("repeated-release", 1)
            .add_request("user", take_lease::Request { request_id: 2 })
            .limit_starts("drop_lease", 1)
            .set_suite(Suite::Nightly),
    ];
    Vec::from(scenarios.map(|scenario| {
        scenario
            .set_parameter("abandons_transfers", false)
            .limit_timeouts_in("submit_transfer", 1)
            .limit_starts("write_data", 1)
            .expect_event("the lease gets a new token", |grant: &Grant| {
                grant.position > 1
            })
            .expect_event("a write after a transfer is refused", |_: &StaleToken| true)
    }))
}
