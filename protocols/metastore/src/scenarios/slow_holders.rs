//! Storage nodes whose transfers overlap with other work, or outlast their timeouts.

use super::{add_plain_nodes, create_commit, create_scenario};
use crate::admission::ASSIGNMENTS;
use crate::{Key, Shard, Storage, assign_leases, get_lease_key, nodes};
use pavane::checker::prelude::*;

/// Two leases on one shard.
const NAMES: [&str; 2] = ["{disk}0", "{disk}1"];
/// What one of them adds to the bytes of [`ASSIGNMENTS`].
const NAME_BYTES: usize = NAMES[0].len() + 4;
const RESPONSIBILITY: &str = "some node is responsible for the lease";

pub fn list_scenarios() -> Vec<Scenario> {
    let mut put = create_commit(1, &[], &[0]);
    put.writes[0].key = NAMES[0].into();
    let scenarios = [
        create_holders("split-renewal", 1, create_assignment(&NAMES, None))
            .set_parameter("step_weight_limit", 1)
            .add_setup(Setup::start("rotate_lease", "storage"))
            .add_setup(Setup::start("rotate_lease", "storage"))
            .limit_starts("renew_grant", 2)
            .limit_starts("expire", 1)
            .expect_node("one lease is renewed and the other is lost", |node| {
                node.get_role::<Storage>().is_some_and(|storage| {
                    let counters = storage.holder.counters;
                    (counters.renewal_count, counters.loss_count) == (1, 1)
                })
            }),
        // The put evicts the outcome of the acquisition, which the node repeats.
        create_holders(
            "expired-acquisition",
            1,
            create_assignment(&NAMES[..1], None),
        )
        .set_parameter("idle_client_limit", 0)
        .set_parameter("outcome_window", 1)
        .limit_starts("rotate_lease", 1)
        .add_request("gateway", put)
        .limit_timeouts_in("submit_transfer", 1)
        .expect_node("the token is read from the lease", |node| {
            node.get_role::<Storage>().is_some_and(|storage| {
                storage
                    .holder
                    .grants
                    .values()
                    .any(|grant| grant.position == 0)
            })
        })
        .add_pair_invariant(
            "a held token is the stored one",
            list_tokens,
            |left, right| {
                (left.iter().zip(right))
                    .all(|(left, right)| left.is_none() || right.is_none() || left == right)
            },
        ),
        create_holders(
            "refused-assignment",
            1,
            create_assignment(&NAMES[..1], None),
        )
        .set_parameter("max_assignment_bytes", NAME_BYTES)
        .add_request("gateway", create_assignment(&NAMES[..1], None))
        .add_request("gateway", create_assignment(&NAMES[1..], None))
        .add_node_invariant("one assignment runs at a time", |node| {
            node.get_load(ASSIGNMENTS).byte_count <= NAME_BYTES
        }),
        // Three attempts then cover the lifetime of the grant, so the last timeout ends `pass_policy`.
        create_handoff("unconfirmed-policy")
            .set_parameter("coordinator_timeout", std::time::Duration::from_secs(9))
            .limit_timeouts_in("pass_policy", 3),
        create_handoff("delayed-grant")
            .limit_timeouts_in("pass_policy", 1)
            .limit_starts("renew_grant", 1)
            .expect_node("the sender renews the new token", |node| {
                node.get_role::<Storage>()
                    .is_some_and(|Storage { holder, .. }| {
                        let counters = holder.counters;
                        (counters.handoff_count, counters.renewal_count) == (1, 1)
                            && !holder.departing_grants.is_empty()
                    })
            })
            .expect_node("a repeated grant schedules an early renewal", |node| {
                node.get_role::<Storage>().is_some_and(|storage| {
                    (storage.holder.cycles.values()).any(|cycle| cycle.has_delayed_grant)
                })
            }),
        create_handoff("assignment-during-handoff")
            .add_request("gateway", create_assignment(&NAMES[..1], Some(1000)))
            .limit_starts("rotate_lease", 2),
    ];
    Vec::from(scenarios.map(|scenario| scenario.set_suite(Suite::Nightly)))
}

fn create_assignment(names: &[&str], handoff_interval_ms: Option<u64>) -> assign_leases::Request {
    assign_leases::Request {
        names: names.iter().map(|&name| name.into()).collect(),
        ttl_ms: 1000,
        handoff_interval_ms,
        generation: None,
    }
}

fn create_holders(name: &str, node_count: usize, assignment: assign_leases::Request) -> Scenario {
    add_plain_nodes(create_scenario(name, 1), 1)
        .add_nodes(nodes::storage(), node_count)
        .add_setup(Setup::request("gateway", assignment))
}

/// The first of two nodes holds a lease, and hands it off.
fn create_handoff(name: &str) -> Scenario {
    create_holders(name, 2, create_assignment(&NAMES[..1], Some(1000)))
        .add_setup(Setup::start("rotate_lease", "storage"))
        .limit_starts("rotate_lease", 1)
        .defer_invariant(RESPONSIBILITY)
        .add_global_invariant(
            RESPONSIBILITY,
            |node| Some(node.get_role::<Storage>()?.policies.len()),
            |counts: &[usize]| counts.contains(&1),
        )
}

/// Returns the token of each lease that `node` holds or stores.
fn list_tokens(node: &NodeView) -> Option<Vec<Option<u64>>> {
    let keys: [Key; 2] = NAMES.map(|name| get_lease_key(name.as_bytes()));
    if let Some(Shard { grantor, .. }) = node.get_role() {
        return Some(
            keys.map(|key| Some(grantor.participant.get_newest(&key)?.1))
                .into(),
        );
    }
    let grants = &node.get_role::<Storage>()?.holder.grants;
    Some(keys.map(|key| Some(grants.get(&key)?.token)).into())
}
