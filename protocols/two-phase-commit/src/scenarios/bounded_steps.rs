//! Shards that end or restore one part in a step, or prepare one at a time.

use super::driver::{add_waiting_bytes, get};
use super::{INTACT, create_put, create_scenario, create_transaction};
use crate::Participant;
use pavane::checker::prelude::*;

fn has_deferred_decision(node: &NodeView) -> bool {
    node.get_role::<Participant>()
        .is_some_and(|shard| !shard.deferred_decisions.is_empty())
}

pub fn list_scenarios() -> Vec<Scenario> {
    let create_writers = |name| {
        let reader = Client::new()
            .send("driver", create_transaction(1, false))
            .send("driver", get::Request {});
        create_scenario(name, 1, 1, 1)
            .add_client(reader)
            .add_request("driver", create_transaction(2, false))
    };
    vec![
        create_writers("split-slice")
            .set_parameter("step_weight_limit", 1)
            .allow_restarts("participant", 1, INTACT)
            // The expiry of a part whose decision was lost aborts an acknowledged commit.
            .limit_starts("expire_part", 1)
            .add_node_invariant("a serving shard has rebuilt every lock", |node| {
                node.get_role::<Participant>().is_none_or(|shard| {
                    !shard.source.is_serving() || shard.passes.restore_cursor.is_none()
                })
            })
            .expect_node("a decision is deferred", has_deferred_decision),
        create_writers("split-abort")
            .set_parameter("step_weight_limit", 1)
            .limit_starts("expire_part", 1)
            .expect_node("a decision is deferred", has_deferred_decision),
        create_writers("full-shard")
            .set_parameter("prepared_weight_limit", 1)
            .limit_timeouts(1)
            .add_node_invariant("the shard prepares one part at a time", |node| {
                node.get_role::<Participant>()
                    .is_none_or(|shard| shard.store.get_parts().len() <= 1)
            }),
        create_writers("no-waiting-capacity")
            .add_setup(Setup::request(
                "participant",
                add_waiting_bytes::Request {
                    byte_count: 1 << 30,
                },
            ))
            .add_request("driver", create_put(3, true))
            .add_node_invariant("no attempt waits for a lock", |node| {
                node.get_role::<Participant>()
                    .is_none_or(|shard| !shard.locks.has_waiter())
            }),
    ]
}
