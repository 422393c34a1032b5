//! How many attempts an operation needs and makes, and what a shard keeps afterwards.

use super::driver::{put, transact};
use super::{create_put, create_scenario, create_transaction};
use crate::Participant;
use pavane::checker::prelude::*;
use sequencer::Subscriber;

/// Linearizability accepts every refusal.
fn forbid_refusals(_: &mut (), observation: &Observation) -> Result<(), String> {
    match observation.get_refusal::<put::Request>().is_some()
        || observation.get_refusal::<transact::Request>().is_some()
    {
        true => Err("a commit is refused".into()),
        false => Ok(()),
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let puts = (1..=4).fold(Client::new(), |client, number| {
        client.send("driver", create_put(number, false))
    });
    vec![
        create_scenario("three-votes", 3, 1, 1)
            .add_request("driver", create_transaction(1, false))
            .add_monitor("one attempt suffices without a fault", forbid_refusals),
        create_scenario("trimmed-positions", 1, 1, 1)
            .set_parameter("min_retained_bytes", 1)
            .set_parameter("outcome_window", 1)
            .add_client(puts)
            .add_monitor("one attempt suffices without a fault", forbid_refusals)
            .add_node_invariant("a shard drops covered versions and old positions", |node| {
                node.get_role::<Participant>().is_none_or(|shard| {
                    let uncovered_count =
                        shard.counters.progress.count - shard.source.applied.count;
                    shard.uncovered_versions.len() as u64 == uncovered_count
                        && shard.source.iter_runs_from(0).count() <= 2
                })
            }),
        create_scenario("lost-verdict", 1, 1, 1)
            .add_request("driver", create_transaction(1, false))
            .limit_timeouts(1)
            .add_node_invariant(
                "each failed attempt counts toward `timeout_limit`",
                |node| {
                    node.get_role::<Subscriber>()
                        .is_none_or(|subscriber| subscriber.attempt_count <= 1)
                },
            ),
    ]
}
