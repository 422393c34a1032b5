//! Batched reads and commits on a key whose newest write has no position yet, and reads of the archive.

use super::{
    INTACT, create_commit, create_deletion, create_log_read, create_plain_store, create_read,
};
use pavane::checker::prelude::*;
use two_phase_commit::Participant;

pub fn list_scenarios() -> Vec<Scenario> {
    let create_transaction = |request_id| create_commit(request_id, &[], &[0, 1]);
    vec![
        create_archive_store("archived-log"),
        create_archive_store("archived-log-during-commit")
            .add_request("gateway", create_commit(3, &[], &[1]))
            .set_suite(Suite::Nightly),
        create_archive_store("slow-archive")
            .limit_timeouts(1)
            .set_suite(Suite::Nightly),
        create_archive_store("archived-log-after-failover")
            .allow_restarts("shard", 1, INTACT)
            .set_suite(Suite::Nightly),
        create_plain_store("concurrent-transactions", 1, 1)
            .add_client(
                Client::new()
                    .send("gateway", create_transaction(1))
                    .send("gateway", create_read(&[1])),
            )
            .add_client(
                Client::new()
                    .send("gateway", create_transaction(2))
                    .send("gateway", create_log_read()),
            )
            .expect_node("two writers are prepared", |node| {
                node.get_role::<Participant>()
                    .is_some_and(|shard| shard.store.get_parts().len() > 1)
            }),
        create_plain_store("slow-verdict", 1, 1)
            .add_request("gateway", create_transaction(1))
            .add_client(
                Client::new()
                    .send("gateway", create_commit(2, &[], &[1]))
                    .send("gateway", create_read(&[1])),
            )
            .limit_timeouts(1)
            .expect_node("a put is prepared", |node| {
                node.get_role::<Participant>()
                    .is_some_and(|shard| shard.own_part_count > 0)
            }),
        // A put is prepared behind the transaction, and a later one waits for it instead of following it.
        create_plain_store("drained-key", 1, 1)
            .add_client(
                Client::new()
                    .send("gateway", create_transaction(1))
                    .send("gateway", create_commit(3, &[], &[1]))
                    .send("gateway", create_read(&[1])),
            )
            .add_request("gateway", create_commit(2, &[], &[1]))
            .limit_starts("age_hot_keys", 2)
            .expect_node("a put waits for a put", |node| {
                node.get_role::<Participant>()
                    .is_some_and(|shard| shard.locks.has_waiter())
            }),
        // The sequencer commits a transaction whose batch has timed out at the gateway.
        create_plain_store("lost-part-reply", 1, 1)
            .add_request("gateway", create_transaction(1))
            .add_client(
                Client::new()
                    .send("gateway", create_read(&[0]))
                    .send("gateway", create_read(&[1])),
            )
            .limit_timeouts(1),
        // A read continues at a new leader, with the mark of the old one.
        create_plain_store("read-across-failover", 1, 1)
            .add_client(
                Client::new()
                    .send("gateway", create_transaction(1))
                    .send("gateway", create_read(&[1])),
            )
            .allow_restarts("shard", 1, INTACT)
            .allow_losses(0)
            .limit_timeouts(0),
        // Each conflict is held, and one of them while the gateway pauses between two releases.
        create_plain_store("contended-key", 1, 1)
            .set_parameter("contended_conflict_count", 1)
            .add_request("gateway", create_commit(1, &[0], &[0]))
            .add_client(
                Client::new()
                    .send("gateway", create_commit(2, &[0], &[0]))
                    .send("gateway", create_commit(3, &[0], &[0])),
            )
            .expect_node("a conflict is held", |node| {
                node.get_role::<crate::Gateway>()
                    .is_some_and(|gateway| !gateway.held_conflicts.is_empty())
            }),
        create_plain_store("deletion-in-real-time", 1, 1)
            .add_setup(Setup::request("gateway", create_commit(1, &[], &[0])))
            .add_request("gateway", create_deletion(2, 0))
            .add_client(
                Client::new()
                    .send("gateway", create_read(&[0]))
                    .send("gateway", create_read(&[0, 1])),
            ),
    ]
}

/// Each commit trims the earlier ones from memory, so the reader gets them from the shards' entries.
fn create_archive_store(name: &str) -> Scenario {
    create_plain_store(name, 1, 1)
        .allow_archived_entries()
        .set_parameter("min_retained_bytes", 1)
        .add_setup(Setup::request("gateway", create_commit(1, &[], &[0, 1])))
        .add_setup(Setup::request("gateway", create_commit(2, &[], &[0])))
        .add_request("gateway", create_log_read())
        .limit_starts("age_archive", 1)
        .expect_response(
            "the archived commits are read",
            |_: &crate::read_log::Request, response| response.entries.len() >= 2,
        )
}
