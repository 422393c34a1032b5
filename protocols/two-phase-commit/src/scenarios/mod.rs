//! What the checker explores, on plain crashing roles.

mod driver;
mod model;

pub use driver::{describe_system, nodes};
pub use model::Model;

use crate::{Outcome, PageLimit, Participant};
use driver::{Update, get, put, transact};
use pavane::checker::prelude::*;

const INTACT: &[Disk] = &[Disk::Intact];

/// Returns the scenarios of this protocol.
pub fn list_scenarios() -> Vec<Scenario> {
    let mut scenarios = list_quick_scenarios();
    scenarios.extend(list_larger_scenarios());
    scenarios
}

fn list_quick_scenarios() -> Vec<Scenario> {
    vec![
        create_scenario("conflict", 2, 1, 2)
            .add_request("driver", create_transaction(1, true))
            .add_request("driver", create_transaction(2, true))
            .expect_response("a conflict", |_: &transact::Request, outcome| {
                *outcome == Outcome::Conflict
            }),
        create_scenario("read-after-commit", 2, 1, 1)
            .add_client(
                Client::new()
                    .send("driver", create_transaction(1, false))
                    .send("driver", get::Request {}),
            )
            .add_request("driver", get::Request {}),
        create_scenario("put-and-transaction", 1, 1, 1)
            .add_request("driver", create_transaction(1, true))
            .add_request("driver", create_put(2, false))
            .add_request("driver", get::Request {})
            .expect_node("a put waits for a lock", |node| {
                node.get_role::<Participant>()
                    .is_some_and(|shard| shard.locks.has_waiter())
            }),
        create_scenario("abort", 2, 2, 1)
            .add_client(
                Client::new()
                    .send("driver", create_transaction(1, false))
                    .send("driver", get::Request {}),
            )
            .limit_starts("expire_part", 1)
            .limit_timeouts(1),
        create_restart_scenario("participant-restart", "participant"),
        create_restart_scenario("sequencer-restart", "sequencer"),
        create_restart_scenario("coordinator-restart", "driver"),
        create_scenario("retried-put", 1, 2, 1)
            .add_client(
                Client::new()
                    .send("driver", create_put(1, true))
                    .send("driver", create_put(2, false))
                    .send("driver", create_put(1, true))
                    .send("driver", get::Request {}),
            )
            .allow_restarts("participant", 1, INTACT)
            .limit_starts("pull", 1)
            .limit_timeouts(1),
    ]
}

fn list_larger_scenarios() -> Vec<Scenario> {
    Vec::new()
}

/// One transaction and one read, with a restart. No lock may remain once the faults stop.
fn create_restart_scenario(name: &str, kind_name: &str) -> Scenario {
    create_scenario(name, 2, 1, 1)
        .add_client(
            Client::new()
                .send("driver", create_transaction(1, false))
                .send("driver", get::Request {}),
        )
        .allow_restarts(kind_name, 1, INTACT)
        .require_progress(&["pull", "expire_part"])
        .add_progress_goal(
            "every prepared part is decided",
            |node| {
                node.get_role::<Participant>()
                    .map(|shard| shard.prepared.len())
            },
            |part_counts: &[usize]| part_counts.iter().all(|&part_count| part_count == 0),
        )
}

fn create_transaction(number: u64, is_conditional: bool) -> transact::Request {
    transact::Request {
        update: Update {
            number,
            is_conditional,
        },
    }
}

fn create_put(number: u64, is_conditional: bool) -> put::Request {
    put::Request {
        update: Update {
            number,
            is_conditional,
        },
    }
}

/// Lists the position and request id of each commit in the shard's share of the global log.
fn list_commits(node: &NodeView) -> Option<Vec<(u64, u64)>> {
    let limit = PageLimit {
        length: usize::MAX,
        byte_count: usize::MAX,
    };
    let page = node
        .get_role::<Participant>()?
        .read_log(1..u64::MAX, limit)?;
    Some(
        page.elements
            .iter()
            .map(|fragment| (fragment.entry.position, fragment.entry.request_id))
            .collect(),
    )
}

fn create_scenario(
    name: &str,
    shard_count: usize,
    timeout_limit: u64,
    busy_limit: u64,
) -> Scenario {
    let apply_update = |model: &mut Model, update: Update, outcome: Option<&Outcome>| {
        model.apply_commit(&update.to_commit(), outcome.copied())
    };
    Scenario::new(name)
        .add_nodes(nodes::driver(), 1)
        .add_nodes(nodes::sequencer(), 1)
        .add_nodes(nodes::participant(), shard_count)
        .set_parameter("timeout_limit", timeout_limit)
        .set_parameter("busy_limit", busy_limit)
        .add_pair_invariant(
            "all shards apply the same transactions in one order",
            list_commits,
            |left: &Vec<_>, right| left.starts_with(right) || right.starts_with(left),
        )
        .require_linearizability(
            SequentialModel::new(Model::default())
                .add_operation(move |model, request: &transact::Request, outcome| {
                    apply_update(model, request.update, outcome)
                })
                .add_operation(move |model, request: &put::Request, outcome| {
                    apply_update(model, request.update, outcome)
                })
                .add_operation(|model, _: &get::Request, item| {
                    item.is_none_or(|item| model.has_item(item))
                }),
        )
}
