//! The queries that a gateway refuses, or repeats at a newer cut.

use super::{create_commit, create_plain_store, create_read, create_scan};
use crate::limits::MAX_RESPONSE_BYTES;
use pavane::checker::prelude::*;
use std::time::Duration;

/// The number of times that the oversized read names one key.
const REPEAT_COUNT: usize = 1024;

pub fn list_scenarios() -> Vec<Scenario> {
    let mut large_commit = create_commit(1, &[], &[0]);
    large_commit.writes[0].value = Some(vec![b'v'; MAX_RESPONSE_BYTES / REPEAT_COUNT].into());
    let scenarios = [
        create_queued_scans("refused-scan", Duration::ZERO),
        create_queued_scans("outdated-snapshot", Duration::from_millis(100)),
        create_plain_store("oversized-read", 1, 1)
            .add_request("gateway", large_commit)
            .add_request("gateway", create_read(&[0; REPEAT_COUNT])),
        create_plain_store("scan-without-contact", 1, 1)
            .set_parameter("contact_limit", 1)
            .add_request("gateway", create_read(&[0]))
            .add_request("gateway", create_scan(10))
            .limit_starts("watch_contact", 2),
    ];
    Vec::from(scenarios.map(|scenario| scenario.set_suite(Suite::Nightly)))
}

/// The last of three scans waits behind the pause of the second, while a write commits.
fn create_queued_scans(name: &str, max_query_wait: Duration) -> Scenario {
    let scenario = create_plain_store(name, 1, 1)
        .set_parameter("first_pass_length", 2000)
        .set_parameter("max_query_wait", max_query_wait)
        .add_request("gateway", create_commit(1, &[], &[0]));
    (0..3).fold(scenario, |scenario, _| {
        scenario.add_request("gateway", create_scan(2000))
    })
}
