//! Progress while a minority of the replicas is dead or cut off for good.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use pavane::checker::prelude::*;
use std::time::Duration;

const WRITE: Bounds = Bounds { writes: 1, ..NONE };

/// Any minority fails at any step. The others then run every timer, with its default duration.
pub fn create_failure_scenario(name: &str, size: usize, bounds: Bounds) -> Scenario {
    create_minority_scenario(name, size, bounds).require_progress_with_all_procedures()
}

/// Like [`create_failure_scenario`], but the caller selects the fair procedures.
pub fn create_minority_scenario(name: &str, size: usize, bounds: Bounds) -> Scenario {
    create_scenario(name, size, bounds)
        .set_parameter("always_suspect_leader", false)
        .set_engine(Engine::Stateful)
        .limit_abandonments(0)
        .allow_permanent_failures(KIND, (size - 1) / 2)
        .set_progress_deadline(Duration::from_secs(10))
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_failure_scenario("failed-minority", 3, WRITE).allow_losses(2),
        create_failure_scenario("failed-minority", 5, WRITE).allow_losses(2),
        create_failure_scenario("failed-minority", 13, WRITE).allow_losses(2).set_suite(Suite::Nightly),
        create_failure_scenario("failed-minority-and-read", 3, Bounds { reads: 1, ..WRITE }).allow_losses(2).set_suite(Suite::Nightly),
        create_failure_scenario("failed-minority-and-read", 5, Bounds { reads: 1, ..WRITE }).set_suite(Suite::Nightly),
    ]
}
