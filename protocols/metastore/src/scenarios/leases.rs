//! The lease requests of gateways, and the storage nodes.

use super::{add_plain_nodes, allow_failover, create_long_key, create_scenario, lease_model};
use crate::{
    Key, LeaseResponse, Storage, acquire_lease, assign_leases, get_holder_statistics, get_lease,
    hand_off_lease, nodes, release_assigned_leases, release_lease, renew_lease,
};
use pavane::checker::prelude::*;

const NAME: &str = "disk";
/// The version of a shard's first commit.
const FIRST_TOKEN: u64 = 1;

fn create_acquisition(name: Key) -> acquire_lease::Request {
    acquire_lease::Request {
        client_id: "first".into(),
        request_id: 1,
        name,
        holder: "first".into(),
        ttl_ms: 1,
    }
}

fn create_handoff(name: Key) -> hand_off_lease::Request {
    let (client_id, holder) = ("first".into(), "second".into());
    hand_off_lease::Request {
        client_id,
        request_id: 2,
        name,
        token: FIRST_TOKEN,
        holder,
        ttl_ms: 1,
    }
}

fn create_release(name: Key) -> release_lease::Request {
    release_lease::Request {
        client_id: "first".into(),
        request_id: 3,
        name,
        token: FIRST_TOKEN,
    }
}

fn create_assignment(ttl_ms: u64, handoff_interval_ms: Option<u64>) -> assign_leases::Request {
    assign_leases::Request {
        names: vec![NAME.into()],
        ttl_ms,
        handoff_interval_ms,
        generation: None,
    }
}

fn count_token_uses(count: &mut u8, observation: &Observation) -> Result<(), String> {
    let handoff = observation
        .get_response::<hand_off_lease::Request>()
        .map(|pair| pair.1);
    let response = handoff.or(observation
        .get_response::<release_lease::Request>()
        .map(|pair| pair.1));
    *count += u8::from(response.is_some_and(|response| response != LeaseResponse::Conflict));
    if *count > 1 {
        Err("one token was both handed off and released".into())
    } else {
        Ok(())
    }
}

/// Creates a store whose lease requests must be linearizable.
fn create_lease_store(name: &str) -> Scenario {
    add_plain_nodes(create_scenario(name, 1), 1)
        .require_linearizability(lease_model::create_model())
}

fn create_holders(name: &str, handoff_interval_ms: Option<u64>) -> Scenario {
    create_lease_store(name)
        .add_nodes(nodes::storage(), 2)
        .add_setup(Setup::request(
            "gateway",
            create_assignment(10_000, handoff_interval_ms),
        ))
        .limit_starts("rotate_lease", 3)
        .add_pair_invariant(
            "no two nodes hold one token",
            |node| {
                Some(
                    node.get_role::<Storage>()?
                        .holder
                        .grants
                        .values()
                        .next()?
                        .token,
                )
            },
            |left: &u64, right: &u64| left != right,
        )
}

fn create_fleet(name: &str, handoff_interval_ms: Option<u64>) -> Scenario {
    create_holders(name, handoff_interval_ms)
        .add_client(
            Client::new()
                .send("gateway", get_lease::Request { name: NAME.into() })
                .send(
                    "gateway",
                    release_assigned_leases::Request { generation: None },
                )
                .send("gateway", get_holder_statistics::Request {})
                .send("gateway", get_lease::Request { name: NAME.into() }),
        )
        .add_monitor(
            "statistics cover every node",
            |_: &mut (), observation: &Observation| match observation
                .get_response::<get_holder_statistics::Request>()
            {
                Some((_, total)) if total.node_count != 2 => {
                    Err(format!("the response was {total:?}"))
                }
                _ => Ok(()),
            },
        )
}

fn expect_handoff(scenario: Scenario) -> Scenario {
    scenario.expect_node("a lease is handed off", |node| {
        node.get_role::<Storage>()
            .is_some_and(|storage| storage.holder.counters.handoff_count > 0)
    })
}

pub fn list_scenarios() -> Vec<Scenario> {
    let invalid_requests = Client::new()
        .send("gateway", create_acquisition(create_long_key()))
        .send("gateway", create_handoff(create_long_key()))
        .send("gateway", create_release(create_long_key()))
        .send(
            "gateway",
            renew_lease::Request {
                name: create_long_key(),
                token: FIRST_TOKEN,
            },
        )
        .send(
            "gateway",
            get_lease::Request {
                name: create_long_key(),
            },
        )
        .send("gateway", create_assignment(0, None));
    vec![
        create_lease_store("lease-requests")
            .add_setup(Setup::request("gateway", create_acquisition(NAME.into())))
            .add_request("gateway", create_handoff(NAME.into()))
            .add_request("gateway", create_release(NAME.into()))
            .add_client(
                Client::new()
                    .send(
                        "gateway",
                        renew_lease::Request {
                            name: NAME.into(),
                            token: FIRST_TOKEN,
                        },
                    )
                    .send("gateway", get_lease::Request { name: NAME.into() }),
            )
            .limit_timeouts(1)
            .add_monitor("a token is given up once", count_token_uses),
        create_lease_store("renewal-at-old-shard")
            // Only a disk that holds the position of the first token could renew it.
            .limit_starts("expire_inbox", 1)
            .set_parameter("trusts_disks", false)
            .add_setup(Setup::request("gateway", create_acquisition(NAME.into())))
            .add_client(
                Client::new()
                    .send("gateway", create_handoff(NAME.into()))
                    .send_after::<hand_off_lease::Request, _>("gateway", |response| {
                        response.map(|_| renew_lease::Request {
                            name: NAME.into(),
                            token: FIRST_TOKEN,
                        })
                    }),
            )
            .allow_restarts("shard", 1, &[Disk::Intact, Disk::Old, Disk::Empty])
            .add_monitor(
                "a replaced token is not renewed",
                |(): &mut (), observation: &Observation| match observation
                    .get_response::<renew_lease::Request>()
                {
                    Some((_, LeaseResponse::Granted { token })) => {
                        Err(format!("token {token} was renewed"))
                    }
                    _ => Ok(()),
                },
            ),
        create_lease_store("lease-contention")
            .add_nodes(nodes::storage(), 1)
            .add_client(
                Client::new()
                    .send("gateway", create_acquisition(NAME.into()))
                    .send("gateway", get_lease::Request { name: NAME.into() }),
            )
            .add_request("gateway", create_assignment(1, None))
            .limit_starts("rotate_lease", 1)
            .limit_timeouts(1)
            .expect_response(
                "a storage node is first",
                |_: &acquire_lease::Request, response| *response == LeaseResponse::Conflict,
            ),
        create_lease_store("lease-refusals")
            .add_client(invalid_requests)
            .add_monitor(
                "an invalid acquisition is refused",
                |_: &mut (), observation: &Observation| match observation
                    .get_response::<acquire_lease::Request>()
                {
                    Some((_, response)) => Err(format!("the response was {response:?}")),
                    None => Ok(()),
                },
            ),
        expect_handoff(create_fleet("storage-handoff", Some(1))),
        allow_failover(expect_handoff(create_holders(
            "storage-handoff-with-failover",
            Some(1),
        )))
        .add_request("gateway", get_lease::Request { name: NAME.into() }),
        create_fleet("storage-handoff-timeout", Some(1))
            .set_parameter("coordinator_limit", 1)
            .set_parameter("abandons_transfers", true)
            .limit_starts("rotate_lease", 2)
            .limit_timeouts(1),
        create_fleet("storage-without-handoff", None),
    ]
}
