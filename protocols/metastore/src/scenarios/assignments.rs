//! Storage nodes must carry out their instructions.

use super::{INTACT, add_plain_nodes, create_long_key, create_scenario};
use crate::{
    HolderStatistics, Shard, Storage, assign_leases, get_assignment_generation,
    get_holder_statistics, get_lease_key, nodes, release_assigned_leases,
};
use pavane::checker::prelude::*;

const NAME: &str = "disk";

fn create_assignment(handoff_interval_ms: Option<u64>) -> assign_leases::Request {
    assign_leases::Request {
        names: vec![NAME.into()],
        ttl_ms: 1000,
        handoff_interval_ms,
        generation: None,
    }
}

/// The first of two storage nodes holds the lease.
fn create_fleet(name: &str, handoff_interval_ms: Option<u64>) -> Scenario {
    add_plain_nodes(create_scenario(name, 1), 1)
        .add_nodes(nodes::storage(), 2)
        .add_setup(Setup::request(
            "gateway",
            release_assigned_leases::Request { generation: None },
        ))
        .add_setup(Setup::request(
            "gateway",
            create_assignment(handoff_interval_ms),
        ))
        .add_setup(Setup::start("rotate_lease", "storage"))
        .limit_starts("rotate_lease", 1)
}

fn expect_statistics(scenario: Scenario, expected: HolderStatistics) -> Scenario {
    scenario
        .add_request("gateway", get_holder_statistics::Request {})
        .expect_response(
            "the statistics count every change",
            move |_: &get_holder_statistics::Request, total| *total == expected,
        )
}

fn check_validation((): &mut (), observation: &Observation) -> Result<(), String> {
    match observation.get_response::<assign_leases::Request>() {
        Some((request, _))
            if request.handoff_interval_ms == Some(0) || request.names[0] != NAME.into() =>
        {
            Err("an invalid assignment was accepted".into())
        }
        _ => Ok(()),
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let held = HolderStatistics {
        node_count: 2,
        held_count: 1,
        acquisition_count: 1,
        ..Default::default()
    };
    let long_name = assign_leases::Request {
        names: vec![create_long_key()],
        ..create_assignment(None)
    };
    vec![
        expect_statistics(
            create_fleet("assigned-handoff", Some(1000)),
            HolderStatistics {
                handoff_count: 1,
                ..held
            },
        )
        .expect_node("the first node is no longer responsible", |node| {
            node.get_role::<Storage>().is_some_and(|storage| {
                storage.holder.counters.handoff_count == 1 && storage.policies.is_empty()
            })
        }),
        expect_statistics(
            create_fleet("assigned-expiry", None),
            HolderStatistics {
                acquisition_count: 2,
                renewal_count: 1,
                loss_count: 1,
                ..held
            },
        )
        .add_setup(Setup::start("renew_grant", "storage"))
        .limit_starts("expire", 1)
        .limit_starts("renew_grant", 1),
        create_fleet("reassignment-after-expiry", None)
            .add_setup(Setup::start("expire", "shard"))
            .add_setup(Setup::request(
                "gateway",
                assign_leases::Request {
                    ttl_ms: 2000,
                    ..create_assignment(None)
                },
            ))
            .limit_starts("rotate_lease", 2)
            .add_node_invariant("a conflict ends the stale grant", |node| {
                node.get_role::<Storage>().is_none_or(|storage| {
                    storage.request_count < 3 || storage.holder.counters.loss_count == 1
                })
            })
            .expect_node("the lease is acquired again", |node| {
                node.get_role::<Storage>()
                    .is_some_and(|storage| storage.holder.counters.acquisition_count == 2)
            }),
        // The release of the setup has the generation 1.
        create_fleet("late-release", None)
            .add_request("gateway", get_assignment_generation::Request {})
            .add_request(
                "gateway",
                release_assigned_leases::Request {
                    generation: Some(1),
                },
            )
            .defer_invariant("a lease stays assigned")
            .add_node_invariant("a lease stays assigned", |node| {
                node.get_role::<Storage>()
                    .is_none_or(|storage| storage.policies.len() == storage.holder.grants.len())
            }),
        add_plain_nodes(create_scenario("late-assignment-after-restart", 1), 1)
            .add_nodes(nodes::storage(), 1)
            .add_setup(Setup::request(
                "gateway",
                release_assigned_leases::Request { generation: None },
            ))
            .add_request(
                "gateway",
                assign_leases::Request {
                    generation: Some(1),
                    ..create_assignment(None)
                },
            )
            .allow_restarts("storage", 1, INTACT)
            .allow_restarts("sequencer", 1, INTACT)
            .limit_starts("rotate_lease", 1)
            .add_node_invariant("a released lease is not acquired", |node| {
                node.get_role::<Storage>()
                    .is_none_or(|storage| storage.request_count == 0)
            })
            .expect_node("the restarted node receives the assignment", |node| {
                node.get_role::<Storage>()
                    .is_some_and(|storage| !storage.policies.is_empty())
            }),
        create_fleet("returning-policy", Some(1000))
            .limit_starts("rotate_lease", 2)
            .defer_invariant("some node is responsible for the lease")
            .add_global_invariant(
                "some node is responsible for the lease",
                |node| Some(node.get_role::<Storage>()?.policies.len()),
                |counts: &[usize]| counts.contains(&1),
            ),
        create_fleet("release-during-handoff", Some(1000))
            .add_request(
                "gateway",
                release_assigned_leases::Request { generation: None },
            )
            .add_node_invariant("no policy outlasts the release", |node| {
                node.get_role::<Storage>().is_none_or(|storage| {
                    storage.release_generation <= 1 || storage.policies.is_empty()
                })
            })
            .add_node_invariant("a lease without a policy is about to be released", |node| {
                node.get_role::<Storage>().is_none_or(|storage| {
                    let changed_keys = &storage.holder.changed_grants;
                    storage.holder.grants.keys().all(|key| {
                        storage.rotation_timers.is_set(key)
                            || storage.rotations.contains_key(key)
                            || changed_keys.as_ref().is_some_and(|keys| keys.contains(key))
                    })
                })
            }),
        create_fleet("assigned-release", None)
            .add_setup(Setup::request("gateway", create_assignment(Some(0))))
            .add_setup(Setup::request("gateway", long_name))
            .add_monitor("an invalid assignment is refused", check_validation)
            // The last two requests of the setup must be refused. `version > 0` requires the valid one.
            .allow_unexercised("assign_leases")
            .add_request(
                "gateway",
                release_assigned_leases::Request { generation: None },
            )
            .expect_node("the lease is released", |node| {
                node.get_role::<Shard>()
                    .is_some_and(|Shard { grantor, .. }| {
                        grantor.participant.counters.version > 0
                            && grantor
                                .participant
                                .get_newest(&get_lease_key(NAME.as_bytes()))
                                .is_none()
                    })
            }),
    ]
}
