//! Transactions whose first attempt is [direct](crate::direct), as those of a gateway are.

use super::driver::{get, stall_sequencer};
use super::{
    Bounds, GATE, INTACT, create_client_scenario, create_contended_scenario, create_put,
    create_restart_scenario, create_scenario, create_transaction,
};
use crate::{Outcome, Participant};
use pavane::checker::prelude::*;

pub fn list_scenarios() -> impl Iterator<Item = Scenario> {
    let write_and_read = |number| {
        Client::new()
            .send("driver", create_transaction(number, false))
            .send("driver", get::Request {})
    };
    let bounds = Bounds {
        transactions: 1,
        timeouts: 1,
        ..GATE
    };
    let scenarios = [
        create_scenario("direct-conflict", 2, 1, 1)
            .add_request("driver", create_transaction(1, true))
            .add_request("driver", create_transaction(2, true))
            .expect_response("a conflict", |_: &super::transact::Request, outcome| {
                *outcome == Outcome::Conflict
            })
            .expect_node("a part waits for a lock", |node| {
                node.get_role::<Participant>()
                    .is_some_and(|shard| shard.locks.has_waiter())
            }),
        create_scenario("direct-after-put", 1, 1, 1)
            .add_client(write_and_read(1))
            .add_request("driver", create_put(2, false)),
        create_scenario("direct-retry", 2, 2, 1)
            .add_request("driver", create_transaction(1, false))
            .limit_starts("expire_part", 1)
            .limit_timeouts(1),
        create_withdrawal("withdrawn-vote"),
        create_scenario("probed-coordinator", 1, 2, 2)
            .add_request("driver", create_transaction(1, false))
            .limit_starts("expire_part", 2)
            .limit_starts("probe_coordinator", 1)
            .limit_timeouts_in("probe_coordinator", 1)
            .expect_node("a retry is prepared", |node| {
                (node.get_role::<Participant>())
                    .is_some_and(|shard| !shard.retried_parts.is_empty())
            }),
        create_scenario("direct-eviction", 2, 1, 1)
            .set_parameter("partial_vote_limit", 0)
            .add_request("driver", create_transaction(1, false))
            .add_request("driver", create_transaction(2, false)),
        create_scenario("direct-old-participant", 2, 1, 1)
            .set_parameter("trusts_disks", false)
            .add_setup(Setup::settle())
            .add_client(write_and_read(1))
            .allow_restarts("participant", 1, &[Disk::Intact, Disk::Old, Disk::Empty]),
        create_restart_scenario("direct-participant-restart", "participant"),
        create_restart_scenario("direct-sequencer-restart", "sequencer"),
        create_restart_scenario("direct-coordinator-restart", "driver"),
        create_scenario("direct-retry-after-restart", 1, 1, 1)
            .add_client(
                Client::new()
                    .send("driver", create_transaction(1, true))
                    .send("driver", create_transaction(1, true)),
            )
            .allow_restarts("driver", 1, INTACT),
        create_contended_scenario("direct-twelve-shards", 12, bounds).set_suite(Suite::Nightly),
        create_contended_scenario(
            "direct-expiry-3",
            3,
            Bounds {
                expiries: 1,
                ..bounds
            },
        )
        .set_suite(Suite::Nightly),
        create_contended_scenario(
            "direct-contention-2",
            2,
            Bounds {
                transactions: 2,
                ..bounds
            },
        )
        .set_suite(Suite::Nightly),
        create_contended_scenario(
            "direct-contention-1",
            1,
            Bounds {
                transactions: 3,
                ..GATE
            },
        )
        .set_suite(Suite::Nightly),
    ];
    (scenarios.into_iter())
        .chain(list_counted_scenarios())
        .map(|scenario| scenario.set_parameter("is_direct", true))
        .chain([create_withdrawal("withdrawn-gathered-vote")])
        .chain([create_shared_verdict()])
}

/// One shard has a retry, so it tries to withdraw the vote of an expired part.
fn create_withdrawal(name: &str) -> Scenario {
    create_scenario(name, 2, 1, 1)
        .add_setup(Setup::request(
            "participant",
            super::driver::add_retried_part::Request {},
        ))
        .add_request("driver", create_transaction(1, false))
        .limit_starts("expire_part", 2)
        .expect_node("a part awaits its withdrawal", |node| {
            (node.get_role::<Participant>()).is_some_and(|shard| !shard.withdrawn_parts.is_empty())
        })
}

/// The budgets of the nightly gate, which finish only if the checker counts the votes.
fn list_counted_scenarios() -> impl Iterator<Item = Scenario> {
    let retry_bounds = Bounds {
        transactions: 2,
        timeouts: 1,
        ..GATE
    };
    (2..=12)
        .map(|shard_count| {
            create_contended_scenario(
                &format!("counted-contention-{shard_count}"),
                shard_count,
                GATE,
            )
        })
        .chain([create_client_scenario(
            "counted-retries-12",
            12,
            2,
            retry_bounds,
        )])
        .map(|scenario| {
            scenario
                .set_parameter("counts_votes", true)
                .set_suite(Suite::Nightly)
        })
}

/// Either slice can be late, and the shard can have the verdict of only the first transaction.
fn create_shared_verdict() -> Scenario {
    let client = (1..3).fold(Client::new(), |client, number| {
        client.send("driver", create_transaction(number, false))
    });
    create_scenario("shared-verdict", 1, 1, 1)
        .set_parameter("trusts_disks", false)
        .set_parameter("skips_evidence", false)
        .add_setup(Setup::request("driver", stall_sequencer::Request {}))
        .add_client(client.send("driver", get::Request {}))
        .limit_starts("share_verdicts", 1)
        // The read first waits for the slices.
        .limit_timeouts_in("exchange_batch", 1)
        .expect_node("a key is readable before its slice", |node| {
            (node.get_role::<Participant>())
                .is_some_and(|shard| shard.find_committed_write(b"key").is_some())
        })
}
