//! Reads that race with changes of existing keys, and requests that must outlast one fault.

use super::script_model::compare_values;
use super::{
    add_plain_nodes, create_commit, create_deletion, create_plain_store, create_read, create_scan,
    create_scenario, create_tagged_commit, find_key,
};
use crate::admission::{INSTANCES, has_requests};
use crate::{Gateway, commit, read, renew_lease, scan};
use pavane::Call;
use pavane::checker::prelude::*;
use sequencer::Subscriber;
use two_phase_commit::Participant;

/// Creates a store in which the key of each shard exists, with version 1.
fn create_filled_store(name: &str, timeout_limit: u64) -> Scenario {
    create_plain_store(name, 1, timeout_limit)
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0, 1])))
}

fn create_client(first: impl Call, second: impl Call) -> Client {
    Client::new().send("gateway", first).send("gateway", second)
}

/// Requires version 1 of the key of shard 0, and writes the keys of the shards `written`.
fn create_conditional_commit(request_id: u64, written: &[usize]) -> commit::Request {
    let mut request = create_commit(request_id, &[0], written);
    request.conditions[0].version = Some(1);
    request
}

/// Whether `node` has state that belongs to a running request.
fn has_pending_state(node: &NodeView) -> Option<bool> {
    if let Some(gateway) = node.get_role::<Gateway>() {
        let has_verdicts = !gateway.coordinator.subscriber.verdicts.is_empty();
        return Some(
            has_verdicts
                || !gateway.snapshots.is_empty()
                || has_requests(|pool| node.get_load(pool))
                || node.get_load(INSTANCES).count > 0,
        );
    }
    let shard = node.get_role::<Participant>()?;
    Some(shard.locks.has_waiter() || !shard.store.get_parts().is_empty())
}

fn require_cleanup(scenario: Scenario) -> Scenario {
    scenario
        .require_progress(&["pull", "expire_part"])
        .add_progress_goal(
            "finished requests leave no state",
            has_pending_state,
            |views| !views.contains(&true),
        )
}

/// The gateway has more attempts than the faults can use up.
fn require_responses(scenario: Scenario) -> Scenario {
    require_cleanup(scenario)
        .set_parameter("timeout_limit", 8)
        .set_parameter("busy_limit", 3)
        .limit_abandonments(0)
        .add_monitor(
            "a gateway retries before it refuses",
            |(): &mut (), observation: &Observation| {
                super::scripts::get_refusal_kind(observation).map_or(Ok(()), |kind| {
                    Err(format!("a request was refused as {kind:?}"))
                })
            },
        )
}

pub fn list_scenarios() -> Vec<Scenario> {
    let read_all = || create_read(&[0, 1]);
    let scan_prefix = || scan::Request {
        prefix: find_key(0),
        ..create_scan(10)
    };
    let retry_after_timeout =
        |name| require_responses(create_filled_store(name, 1)).limit_timeouts(1);
    let add_tagged_writes = |mut request: commit::Request| {
        request
            .writes
            .extend(create_tagged_commit(request.request_id).writes);
        request
    };
    let mut other_home = create_commit(1, &[1], &[0]);
    other_home.conditions[0].version = Some(1);
    let mut successor = create_commit(3, &[0], &[0]);
    successor.conditions[0].version = Some(2);
    vec![
        // Any two of the reads may share a batch, and one follows the acknowledgement of a put.
        create_filled_store("merged-reads", 1)
            .add_request("gateway", create_read(&[0]))
            .add_request(
                "gateway",
                read::Request {
                    keys: vec![create_tagged_commit(0).writes.remove(0).key],
                },
            )
            .add_client(create_client(
                create_commit(2, &[], &[0]),
                create_read(&[0]),
            )),
        // The shard may not have applied the transaction whose version the condition names.
        create_filled_store("condition-after-transaction", 1)
            .add_client(create_client(create_commit(2, &[], &[0, 1]), successor)),
        create_filled_store("put-of-several-keys", 1).add_client(
            create_client(
                create_commit(2, &[], &[0, 1]),
                add_tagged_writes(create_commit(3, &[], &[0])),
            )
            .send("gateway", create_read(&[0])),
        ),
        require_responses(create_filled_store("reused-ids-at-another-home", 1))
            .add_request("gateway", other_home),
        create_plain_store("restart-with-prepared-part", 1, 1)
            .set_parameter("trusts_disks", false)
            .add_setup(Setup::settle())
            .add_request("gateway", create_commit(1, &[], &[0, 1]))
            .allow_restarts("shard", 1, super::INTACT)
            .expect_response("the transaction commits", |_: &commit::Request, _| true)
            .add_node_invariant("an intact disk is never refused", |node| {
                node.get_role::<Participant>()
                    .is_none_or(|shard| shard.source.mismatch.is_none())
            }),
        create_filled_store("read-of-deletion", 1)
            .add_request("gateway", add_tagged_writes(create_deletion(2, 0)))
            .add_client(create_client(create_read(&[0]), read_all())),
        create_filled_store("uncovered-deletion-after-failover", 1)
            .add_request("gateway", create_deletion(2, 0))
            .add_client(
                Client::new()
                    .send("gateway", create_read(&[0]))
                    .send_after::<read::Request, _>("gateway", |response| {
                        response.map(|_| super::create_log_read())
                    }),
            )
            .allow_restarts("shard", 1, super::INTACT),
        create_filled_store("scan-of-changed-keys", 1)
            .add_client(
                create_client(create_commit(2, &[], &[1]), create_deletion(3, 0))
                    .send("gateway", create_tagged_commit(4)),
            )
            .add_request("gateway", create_scan(10)),
        create_plain_store("scan-of-first-key", 1, 1)
            .add_request("gateway", create_commit(1, &[], &[0]))
            .add_client(create_client(scan_prefix(), read_all())),
        add_plain_nodes(create_scenario("scan-beside-changed-keys", 1), 1)
            .add_setup(Setup::request("gateway", create_tagged_commit(1)))
            .add_request("gateway", create_tagged_commit(2))
            .add_request("gateway", scan_prefix())
            .add_monitor(
                "a scan returns only its prefix",
                |(): &mut (), observation: &Observation| {
                    let page = observation.get_response::<scan::Request>();
                    page.map_or(Ok(()), |(_, page)| {
                        compare_values("the page", page.items, Vec::new())
                    })
                },
            ),
        // The last read may begin while a fetch that it could have shared is running.
        require_responses(create_plain_store("shared-snapshot", 1, 1))
            .set_parameter("fetch_limit", 1)
            .add_request("gateway", create_read(&[]))
            .add_request("gateway", create_read(&[]))
            .add_client(create_client(
                create_commit(1, &[], &[0]),
                create_read(&[0, 0]),
            )),
        create_filled_store("batch-of-reads", 1)
            .add_request("gateway", create_read(&[0]))
            .add_request(
                "gateway",
                read::Request {
                    keys: vec![create_tagged_commit(2).writes.remove(0).key],
                },
            ),
        // The put reaches the shard between the prepare and the decision of the transaction.
        create_plain_store("scan-between-transaction-and-put", 1, 1)
            .add_setup(Setup::exclude("propose"))
            .add_setup(Setup::request("gateway", create_commit(1, &[], &[0, 1])))
            .add_request("gateway", create_tagged_commit(2))
            .add_client(create_client(create_scan(10), super::create_log_read())),
        create_filled_store("expired-versions", 1)
            .add_client(create_client(
                create_commit(2, &[], &[1]),
                create_commit(3, &[], &[0]),
            ))
            .add_request("gateway", read_all())
            .limit_starts("expire_versions", 2),
        create_filled_store("expired-transaction-versions", 1)
            .add_request("gateway", create_commit(2, &[], &[0, 1]))
            .add_request("gateway", read_all())
            .limit_starts("expire_versions", 2),
        require_responses(create_filled_store("compare-and-swap", 1))
            .add_request("gateway", create_conditional_commit(2, &[0, 1]))
            .add_request("gateway", create_conditional_commit(3, &[0]))
            .add_request("gateway", create_read(&[0])),
        require_responses(create_filled_store("write-under-condition", 1))
            .add_request("gateway", create_conditional_commit(2, &[1]))
            .add_client(create_client(create_commit(3, &[], &[0]), read_all())),
        retry_after_timeout("put-after-timeout")
            .add_request("gateway", create_commit(2, &[], &[0]))
            .add_request("gateway", create_read(&[0])),
        // Without a clock, every retry may time out before the part of the first attempt expires.
        require_cleanup(create_plain_store("transaction-after-timeout", 1, 2))
            .add_request("gateway", create_commit(1, &[], &[0, 1]))
            .limit_timeouts(1)
            .expect_node("a second attempt is proposed", |node| {
                node.get_role::<Subscriber>()
                    .is_some_and(|subscriber| subscriber.verdicts.keys().any(|id| id.number == 2))
            }),
        retry_after_timeout("query-after-timeout").add_request("gateway", read_all()),
        retry_after_timeout("renewal-after-timeout").add_request(
            "gateway",
            renew_lease::Request {
                name: find_key(0),
                token: 1,
            },
        ),
    ]
}
