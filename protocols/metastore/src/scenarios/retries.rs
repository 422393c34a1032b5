//! Batches of several requests that run again, together or alone.

use super::{create_commit, create_plain_store, create_read};
use crate::admission::{COMMITS, INSTANCES, READS};
use pavane::CreditPool;
use pavane::checker::prelude::*;
use two_phase_commit::Participant;

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        // Either commit can conflict with the other, and the client then reads at a cut.
        expect_shared_retry(create_plain_store("retried-commits", 1, 2), COMMITS)
            .add_request("gateway", create_commit(1, &[], &[0]))
            .add_client(
                Client::new()
                    .send("gateway", create_commit(2, &[0], &[0]))
                    .send("gateway", create_read(&[0, 1])),
            )
            .limit_timeouts(2),
        // The second commit drops the outcome of the first.
        expect_shared_retry(
            create_plain_store("retried-commits-without-outcomes", 1, 2),
            COMMITS,
        )
        .set_parameter("outcome_window", 1)
        .add_request("gateway", create_commit(1, &[], &[0]))
        .add_request("gateway", create_commit(2, &[], &[0]))
        .add_request("gateway", create_commit(3, &[], &[0]))
        .limit_timeouts(1),
        expect_shared_retry(create_plain_store("retried-reads", 1, 1), READS)
            .add_request("gateway", create_commit(1, &[], &[0]))
            .add_request("gateway", create_read(&[0]))
            .add_request("gateway", create_read(&[0]))
            .limit_timeouts(1),
        // The third attempt of the read waits for the cut at the shard, and that wait times out.
        create_plain_store("retried-read-without-cut", 1, 2)
            .add_request("gateway", create_commit(1, &[], &[0]))
            .add_client(
                Client::new()
                    .send("gateway", create_read(&[0]))
                    .send("gateway", create_read(&[0, 1])),
            )
            .limit_timeouts_in("exchange_batch", 3)
            .set_suite(Suite::Nightly),
        create_plain_store("blocked-commits", 1, 1)
            .add_request("gateway", create_commit(1, &[0], &[1]))
            .add_request("gateway", create_commit(2, &[], &[0]))
            .add_request("gateway", create_commit(3, &[], &[0]))
            .expect_node("both puts wait for the transaction", |node| {
                // A waiting write counts 64 bytes more than it has.
                node.get_role::<Participant>()
                    .is_some_and(|shard| shard.waiting_bytes > 2 * 64)
            })
            .set_suite(Suite::Nightly),
    ]
}

fn expect_shared_retry(scenario: Scenario, pool: CreditPool) -> Scenario {
    scenario.expect_node("one retry runs beside two requests", move |node| {
        node.get_load(pool).count >= 2 && node.get_load(INSTANCES).count == 1
    })
}
