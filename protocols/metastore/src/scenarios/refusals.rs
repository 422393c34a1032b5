//! Requests that a limit refuses, or delays until a timeout.

use super::outages::{add_waiting, create_nodes};
use super::{create_commit, create_log_read, create_plain_store, create_read};
use crate::limits::{MAX_RESPONSE_BYTES, MAX_VALUE_BYTES};
use crate::{Key, acquire_lease, assign_leases, nodes, read, read_log};
use pavane::checker::prelude::*;
use pavane::{Call, RefusalKind};
use two_phase_commit::Participant;

pub fn list_scenarios() -> Vec<Scenario> {
    let scenarios = [
        create_large_read(),
        create_growing_read(),
        (1..=4)
            .fold(
                create_plain_store("expired-log-read", 1, 1).set_parameter("retained_bytes", 1),
                |scenario, request_id| {
                    let put = create_commit(request_id, &[], &[0]);
                    scenario.add_setup(Setup::request("gateway", put))
                },
            )
            .add_request("gateway", create_log_read())
            .add_request("gateway", create_commit(5, &[], &[0]))
            .expect_refusal("the log is trimmed", |_: &read_log::Request, refusal| {
                refusal.kind == RefusalKind::Expired
            }),
        create_refused_lease_requests(),
        create_plain_store("transactions-at-prepared-limit", 1, 1)
            .set_parameter("prepared_weight_limit", 1)
            .add_request("gateway", create_commit(1, &[], &[0, 1]))
            .add_request("gateway", create_commit(2, &[], &[0, 1]))
            .limit_timeouts_in("admit_attempt", 1)
            .limit_starts("expire_part", 1)
            .add_node_invariant("a shard prepares one part at a time", |node| {
                (node.get_role::<Participant>())
                    .is_none_or(|shard| shard.store.get_parts().len() <= 1)
            }),
    ];
    Vec::from(scenarios.map(|scenario| scenario.set_suite(Suite::Nightly)))
}

/// Adds `request`, which some execution must refuse as `kind`.
fn expect_refusal<C: Call>(
    scenario: Scenario,
    name: &str,
    request: C,
    kind: RefusalKind,
) -> Scenario {
    let encoding = pavane::encode(&request);
    (scenario.add_request("gateway", request)).expect_refusal(name, move |refused: &C, refusal| {
        pavane::encode(refused) == encoding && refusal.kind == kind
    })
}

/// Each of two reads repeats a large value until the response exceeds its limit: on one shard, or on both together.
fn create_large_read() -> Scenario {
    let mut transaction = create_commit(1, &[], &[0, 1]);
    for write in &mut transaction.writes {
        write.value = Some(vec![b'v'; MAX_VALUE_BYTES].into());
    }
    let key_count = MAX_RESPONSE_BYTES / MAX_VALUE_BYTES + 2;
    let scenario = create_nodes("read-over-response-limit", 1)
        .set_parameter("timeout_limit", 4)
        .add_setup(Setup::request("gateway", transaction))
        .limit_starts("renew_reply_limit", 2);
    let (one_shard, both_shards) = (
        create_read(&vec![0; key_count]),
        create_read(&[0, 1].repeat(key_count / 2)),
    );
    let scenario = expect_refusal(
        scenario,
        "a read of one shard is too large",
        one_shard,
        RefusalKind::Invalid,
    );
    expect_refusal(
        scenario,
        "a read of both shards is too large",
        both_shards,
        RefusalKind::Invalid,
    )
}

/// The value grows between the two passes of a read, so the second is truncated.
fn create_growing_read() -> Scenario {
    let create_put = |request_id, byte_count| {
        let mut put = create_commit(request_id, &[], &[0]);
        put.writes[0].value = Some(vec![b'v'; byte_count].into());
        put
    };
    let key_count = MAX_RESPONSE_BYTES / MAX_VALUE_BYTES + 2;
    let scenario = create_nodes("read-of-growing-value", 1)
        .set_parameter("timeout_limit", 4)
        .add_setup(Setup::request(
            "gateway",
            create_put(1, MAX_VALUE_BYTES / 16),
        ))
        .add_request("gateway", create_put(2, MAX_VALUE_BYTES))
        .add_monitor(
            "a response has every key",
            |(): &mut (), observation: &Observation| match observation
                .get_response::<read::Request>()
            {
                Some((request, response)) if response.items.len() != request.keys.len() => {
                    Err(format!("it has {} items", response.items.len()))
                }
                _ => Ok(()),
            },
        );
    expect_refusal(
        scenario,
        "the read is too large",
        create_read(&vec![0; key_count]),
        RefusalKind::Invalid,
    )
}

/// A waiting acquisition has the whole share of transfers, and no assignment fits.
fn create_refused_lease_requests() -> Scenario {
    let create_acquisition = |request_id| acquire_lease::Request {
        client_id: "holder".into(),
        request_id,
        name: "lease".into(),
        holder: "holder".into(),
        ttl_ms: 1000,
    };
    let assignment = assign_leases::Request {
        names: vec![Key::from("lease")],
        ttl_ms: 1000,
        handoff_interval_ms: None,
        generation: None,
    };
    let scenario = add_waiting(
        create_nodes("lease-requests-at-limits", 1),
        [create_acquisition(1)],
    )
    .add_nodes(nodes::storage(), 1)
    .set_parameter("instance_limit", 1)
    .set_parameter("max_assignment_bytes", 1);
    let scenario = expect_refusal(
        scenario,
        "the second acquisition is refused",
        create_acquisition(2),
        RefusalKind::Overloaded,
    );
    expect_refusal(
        scenario,
        "the assignment is refused",
        assignment,
        RefusalKind::Overloaded,
    )
}
