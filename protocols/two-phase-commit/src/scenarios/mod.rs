//! What the checker explores, on plain crashing roles.

mod attempts;
mod bounded_steps;
mod direct;
mod driver;
pub mod first_attempt;
mod lock_table;
mod model;
mod other_timers;
mod slices;
mod terms;

pub use driver::{describe_system, nodes};
pub use model::Model;

use crate::{Outcome, PageLimit, Participant};
use driver::{Driver, Update, get, put, transact};
use pavane::checker::prelude::*;

const INTACT: &[Disk] = &[Disk::Intact];
/// The budgets that a release must pass.
const GATE: Bounds = Bounds {
    transactions: 4,
    timeouts: 2,
    expiries: 0,
    role_restarts: 1,
    shard_restarts: 1,
};

/// Returns the scenarios of this protocol.
pub fn list_scenarios() -> Vec<Scenario> {
    let mut scenarios = list_quick_scenarios();
    scenarios.extend(list_hot_key_scenarios());
    scenarios.extend(bounded_steps::list_scenarios());
    scenarios.extend(terms::list_scenarios());
    scenarios.extend(direct::list_scenarios());
    scenarios.extend(lock_table::list_scenarios());
    scenarios.extend(slices::list_scenarios());
    scenarios.extend(attempts::list_scenarios());
    scenarios.extend(list_larger_scenarios());
    Vec::from_iter(
        scenarios
            .into_iter()
            .flat_map(|scenario| scenario.expand_sizes())
            .map(other_timers::allow_other_timers)
            .map(Scenario::allow_sampled_variants),
    )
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
        create_scenario("slow-cut", 1, 2, 1)
            .add_request("driver", create_put(1, false))
            .add_request("driver", get::Request {})
            .limit_timeouts(2),
        create_scenario("slow-lock", 1, 1, 1)
            .add_request("driver", create_transaction(2, false))
            .add_request("driver", create_transaction(1, false))
            .add_request("driver", create_put(3, true))
            .limit_timeouts(1),
        create_scenario("old-participant", 2, 1, 1)
            .set_parameter("trusts_disks", false)
            .add_setup(Setup::settle())
            .add_client(
                Client::new()
                    .send("driver", create_transaction(1, false))
                    .send("driver", get::Request {}),
            )
            .allow_restarts("participant", 1, &[Disk::Intact, Disk::Old, Disk::Empty]),
        create_restart_scenario("participant-restart", "participant"),
        create_restart_scenario("sequencer-restart", "sequencer"),
        create_restart_scenario("coordinator-restart", "driver"),
        // The boot nonces of the coordinator decide whether the retry is older than the first attempt.
        create_scenario("retry-after-coordinator-restart", 1, 1, 1)
            .add_client(
                Client::new()
                    .send("driver", create_transaction(1, true))
                    .send("driver", create_transaction(1, true)),
            )
            .allow_restarts("driver", 1, INTACT)
            .require_variants(7),
        create_scenario("aging-outcomes", 1, 1, 1)
            .set_parameter("min_outcome_count", 0)
            .set_parameter("outcome_window", 8)
            .add_client(
                Client::new()
                    .send("driver", create_put(1, false))
                    .send("driver", create_put(2, false))
                    .send("driver", create_put(3, false))
                    .send("driver", create_put(1, false)),
            )
            .limit_starts("age_outcomes", 2),
        // Lost responses make the requests of a client concurrent, so only three of them have losses.
        create_retried_put("retried-put")
            .allow_losses(0)
            .add_client(
                Client::new()
                    .send("driver", create_put(1, true))
                    .send("driver", create_put(2, false))
                    .send("driver", create_put(1, true))
                    .send("driver", get::Request {}),
            ),
        create_retried_put("overwritten-put-with-losses")
            .add_client(
                Client::new()
                    .send("driver", create_put(1, true))
                    .send("driver", create_put(2, false))
                    .send("driver", create_put(1, true)),
            )
            .set_engine(Engine::Decoupled)
            .set_suite(Suite::Nightly),
        create_retried_put("retried-put-with-losses")
            .add_client(
                Client::new()
                    .send("driver", create_put(1, true))
                    .send("driver", create_put(1, true))
                    .send("driver", get::Request {}),
            )
            .set_suite(Suite::Nightly),
    ]
}

fn create_retried_put(name: &str) -> Scenario {
    create_scenario(name, 1, 2, 1)
        .allow_restarts("participant", 1, INTACT)
        .limit_starts("pull", 1)
        .limit_timeouts(1)
}

/// Reads, puts and conditions on a key that undecided transactions write.
fn list_hot_key_scenarios() -> Vec<Scenario> {
    let write_and_read = |number| {
        Client::new()
            .send("driver", create_transaction(number, false))
            .send("driver", get::Request {})
    };
    vec![
        create_scenario("concurrent-writers", 2, 1, 1)
            .add_client(write_and_read(1))
            .add_client(write_and_read(2))
            .expect_node("two writers are prepared", has_concurrent_writers),
        create_scenario("puts-among-writers", 1, 1, 1)
            .add_client(write_and_read(1))
            .add_request("driver", create_put(2, false))
            .add_request("driver", create_put(3, false))
            .expect_node("a put is prepared", |node| {
                node.get_role::<Participant>()
                    .is_some_and(|shard| shard.own_part_count > 0)
            }),
        create_scenario("writer-and-condition", 2, 1, 1)
            .add_client(write_and_read(1))
            .add_request("driver", create_transaction(2, true)),
        create_scenario("read-past-writer", 1, 1, 1)
            .add_request("driver", create_transaction(1, false))
            .add_request("driver", create_transaction(2, false))
            .add_client(
                Client::new()
                    .send("driver", get::Request {})
                    .send("driver", get::Request {}),
            ),
        create_scenario("aborted-writer", 1, 1, 1)
            .add_client(write_and_read(1))
            .add_request("driver", create_transaction(2, false))
            .limit_timeouts(1),
        // The condition is false at the shard until it applies the acknowledged deletion.
        create_scenario("condition-among-writers", 1, 1, 1)
            .add_client(
                Client::new()
                    .send("driver", create_put(1, false))
                    .send("driver", create_deletion(2))
                    .send("driver", create_put(3, true)),
            )
            .add_request("driver", create_transaction(4, false))
            .expect_response("a conflict", |_: &put::Request, outcome| {
                *outcome == Outcome::Conflict
            }),
        create_scenario("retried-prepared-put", 1, 2, 1)
            .add_request("driver", create_transaction(1, false))
            .add_request("driver", create_put(2, false))
            .limit_starts("expire_part", 1)
            .limit_timeouts(1),
        create_scenario("slow-session", 1, 1, 1)
            .set_parameter("trusts_disks", false)
            .add_client(write_and_read(1))
            .limit_timeouts(1),
    ]
}

fn list_larger_scenarios() -> Vec<Scenario> {
    let with_expiry = Bounds {
        transactions: 3,
        timeouts: 1,
        expiries: 1,
        ..GATE
    };
    let mut scenarios = vec![
        create_contended_scenario(
            "twelve-shards",
            12,
            Bounds {
                transactions: 2,
                ..with_expiry
            },
        ),
        create_contended_scenario(
            "sixty-in-flight",
            12,
            Bounds {
                transactions: 3,
                ..GATE
            },
        ),
        create_client_scenario(
            "retries-12",
            12,
            2,
            Bounds {
                transactions: 2,
                timeouts: 1,
                ..GATE
            },
        )
        .set_suite(Suite::Nightly),
        create_scenario("busy-retry", 2, 1, 2)
            .add_request("driver", create_transaction(1, false))
            .add_request("driver", create_transaction(2, true))
            .set_suite(Suite::Nightly),
        create_contended_scenario("expiry", 12, with_expiry).set_suite(Suite::Nightly),
        create_contended_scenario(
            "contention-with-expiry",
            12,
            Bounds {
                expiries: 1,
                ..GATE
            },
        )
        .set_suite(Suite::Extended),
        create_contended_scenario(
            "five-transactions",
            12,
            Bounds {
                transactions: 5,
                ..GATE
            },
        )
        .set_suite(Suite::Extended),
        create_contended_scenario(
            "two-restarts-each",
            12,
            Bounds {
                role_restarts: 2,
                ..GATE
            },
        )
        .set_suite(Suite::Nightly),
        create_contended_scenario("sixty-four-shards", 64, GATE).set_suite(Suite::Nightly),
    ];
    scenarios.extend((1..=12).map(|shard_count| {
        create_contended_scenario(&format!("contention-{shard_count}"), shard_count, GATE)
            .set_suite(Suite::Nightly)
    }));
    scenarios
}

/// The budgets of a scenario with contending transactions.
#[derive(Clone, Copy)]
struct Bounds {
    transactions: usize,
    timeouts: usize,
    /// Parts whose abort a shard requests.
    expiries: usize,
    /// Restarts of the coordinator, and as many of the sequencer.
    role_restarts: usize,
    /// Restarts of each shard.
    shard_restarts: usize,
}

/// Transactions that all write one key on every shard.
fn create_contended_scenario(name: &str, shard_count: usize, bounds: Bounds) -> Scenario {
    add_faults(create_nodes(name, shard_count, 1, 1), bounds)
        .set_parameter("is_contending", true)
        .limit_starts("contend", bounds.transactions)
}

/// The same transactions from clients, of which the first then reads. Each makes up to `attempt_count` attempts.
fn create_client_scenario(
    name: &str,
    shard_count: usize,
    attempt_count: u64,
    bounds: Bounds,
) -> Scenario {
    let reader = Client::new()
        .send("driver", create_transaction(1, false))
        .send("driver", get::Request {});
    let scenario = add_faults(
        create_scenario(name, shard_count, attempt_count, attempt_count),
        bounds,
    );
    (2..=bounds.transactions as u64).fold(
        scenario.add_client(reader).allow_losses(0),
        |scenario, number| scenario.add_request("driver", create_transaction(number, number == 2)),
    )
}

fn add_faults(scenario: Scenario, bounds: Bounds) -> Scenario {
    scenario
        .set_engine(Engine::Decoupled)
        .limit_timeouts(bounds.timeouts)
        .limit_starts("expire_part", bounds.expiries)
        .allow_restarts_per_node("driver", bounds.role_restarts, INTACT)
        .allow_restarts_per_node("sequencer", bounds.role_restarts, INTACT)
        .allow_restarts_per_node("participant", bounds.shard_restarts, INTACT)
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
                    .map(|shard| shard.store.get_parts().len())
            },
            |part_counts: &[usize]| part_counts.iter().all(|&part_count| part_count == 0),
        )
}

fn create_transaction(number: u64, is_conditional: bool) -> transact::Request {
    transact::Request {
        update: Update::new(number, is_conditional),
    }
}

fn create_deletion(number: u64) -> transact::Request {
    transact::Request {
        update: Update {
            is_deletion: true,
            ..Update::new(number, false)
        },
    }
}

/// Whether `node` is a shard that has prepared two writers of the key.
fn has_concurrent_writers(node: &NodeView) -> bool {
    node.get_role::<Participant>()
        .is_some_and(|shard| shard.store.get_parts().len() > 1)
}

fn create_put(number: u64, is_conditional: bool) -> put::Request {
    put::Request {
        update: Update::new(number, is_conditional),
    }
}

/// What one node knows of the commits, which are identified by their request ids.
#[pavane::data]
struct View {
    /// The position and id of each commit that it has applied or acknowledged.
    committed: Vec<(u64, u64)>,
    /// `None` at the coordinator.
    prepared: Option<Vec<u64>>,
}

fn get_view(node: &NodeView) -> Option<View> {
    if let Some(driver) = node.get_role::<Driver>() {
        return Some(View {
            committed: driver.acknowledged.iter().copied().collect(),
            prepared: None,
        });
    }
    let shard = node
        .get_role::<Participant>()
        .filter(|shard| shard.source.is_serving())?;
    let page = shard.read_log(
        1..u64::MAX,
        PageLimit {
            length: usize::MAX,
            byte_count: usize::MAX,
        },
    )?;
    Some(View {
        committed: page
            .elements
            .iter()
            .map(|fragment| (fragment.entry.position, fragment.entry.request_id))
            .collect(),
        prepared: Some(
            shard
                .store
                .get_parts()
                .values()
                .map(|part| part.decode_attempt().commit.request_id)
                .collect(),
        ),
    })
}

/// Whether the shard `right` has applied what `left` knows to be committed, or still can.
fn is_atomic(left: &View, right: &View) -> bool {
    let Some(prepared) = &right.prepared else {
        return true;
    };
    let last_position = right.committed.last().map_or(0, |commit| commit.0);
    left.committed.iter().all(|commit| {
        right.committed.contains(commit)
            || (commit.0 > last_position && prepared.contains(&commit.1))
    })
}

fn create_nodes(name: &str, shard_count: usize, timeout_limit: u64, busy_limit: u64) -> Scenario {
    Scenario::new(name)
        .limit_other_starts(0)
        .limit_other_timeouts(0)
        // The restart of a plain role stands for a failover.
        .set_parameter("trusts_disks", true)
        .set_parameter("skips_evidence", true)
        .add_nodes(nodes::driver(), 1)
        .add_nodes(nodes::sequencer(), 1)
        .add_nodes(nodes::participant(), shard_count)
        .set_parameter("timeout_limit", timeout_limit)
        .set_parameter("busy_limit", busy_limit)
        .add_pair_invariant(
            "a commit reaches every shard, in one order",
            get_view,
            is_atomic,
        )
        .add_node_invariant("a prepared condition excludes other writers", |node| {
            node.get_role::<Participant>().is_none_or(|shard| {
                let parts = shard.store.get_parts();
                parts.len() <= 1
                    || parts
                        .values()
                        .all(|part| part.decode_attempt().commit.conditions.is_empty())
            })
        })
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
    create_nodes(name, shard_count, timeout_limit, busy_limit).require_linearizability(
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

#[cfg(test)]
mod tests {
    use super::*;
    use pavane::checker::decoupled::compare_with_reference;
    use pavane::checker::system::SystemMachine;

    #[test]
    fn decoupled_search_reaches_the_states_of_an_unreduced_one() {
        let scenario = create_scenario("contention", 2, 1, 1)
            .set_parameter("is_contending", true)
            .limit_starts("contend", 2)
            .limit_timeouts(1)
            .allow_restarts_per_node("sequencer", 1, INTACT);
        let machine = SystemMachine::new(&describe_system(), &scenario, &[]).unwrap();
        let state_count = compare_with_reference(std::sync::Arc::new(machine), 1_000_000).unwrap();
        assert!(
            state_count.is_some_and(|count| count > 100),
            "state_count is {state_count:?}"
        );
    }
}
