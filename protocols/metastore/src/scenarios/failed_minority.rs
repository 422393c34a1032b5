//! Progress of the whole store while a minority of a group is dead or cut off for good.

use super::{create_commit, create_read, whole_store};
use crate::{acquire_lease, hand_off_lease};
use pavane::checker::prelude::*;
use std::time::Duration;

const LEASE_NAME: &str = "disk";
const TTL_MS: u64 = 3_600_000;

/// Any one replica of `kind_name` fails at any step. The other nodes then run every timer, with its default duration.
fn create_failure_scenario(name: &str, kind_name: &str) -> Scenario {
    whole_store::create_groups(&format!("{name}-with-failed-{kind_name}"), 3, 10)
        .set_parameter("always_suspect_leader", false)
        .set_engine(Engine::Stateful)
        .limit_timeouts(0)
        .allow_losses(0)
        .allow_permanent_failures(kind_name, 1)
        .require_progress_with_all_procedures()
        .set_progress_deadline(Duration::from_secs(10))
}

pub fn list_scenarios() -> Vec<Scenario> {
    let acquisition = acquire_lease::Request {
        client_id: "first".into(),
        request_id: 1,
        name: LEASE_NAME.into(),
        holder: "first".into(),
        ttl_ms: TTL_MS,
    };
    let handoff = hand_off_lease::Request {
        client_id: "first".into(),
        request_id: 2,
        name: LEASE_NAME.into(),
        token: 1,
        holder: "second".into(),
        ttl_ms: TTL_MS,
    };
    let transaction = create_commit(1, &[0], &[0, 1]);
    let list_for_kind = |kind_name| {
        let create = |name| create_failure_scenario(name, kind_name);
        let put = || create_commit(1, &[], &[0]);
        [
            create("put").add_request("gateway", put()),
            create("put-and-losses")
                .allow_losses(2)
                .add_request("gateway", put()),
            create("transaction")
                .limit_abandonments(0)
                .limit_starts("catch_up", 0)
                .add_request("gateway", transaction.clone()),
            create("read")
                .add_setup(Setup::request("gateway", transaction.clone()))
                .add_request("gateway", create_read(&[0, 1])),
            create("single-read")
                .add_setup(Setup::request("gateway", transaction.clone()))
                .add_request("gateway", create_read(&[1])),
            create("handoff")
                .add_setup(Setup::request("gateway", acquisition.clone()))
                .add_request("gateway", handoff.clone())
                .allow_unexercised("linearizability"),
        ]
    };
    let scenarios = ["shard", "sequencer"].into_iter().flat_map(list_for_kind);
    scenarios
        .map(|scenario| scenario.set_suite(Suite::Nightly))
        .collect()
}
