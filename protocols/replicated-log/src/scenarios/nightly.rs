//! The nightly and extended suites.

use pavane::checker::prelude::*;

pub fn list_scenarios() -> Vec<Scenario> {
    Vec::new()
}
