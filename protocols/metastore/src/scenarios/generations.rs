//! Assignments and releases keep their order while the sequencer does not answer, and across a restore.

use super::INTACT;
use super::outages::create_nodes;
use crate::generations::GENERATION_GAP;
use crate::{
    Shard, Storage, assign_leases, get_assignment_generation, nodes, release_assigned_leases,
};
use pavane::checker::prelude::*;

/// As the first request, it gets the generation 1.
const RELEASE: release_assigned_leases::Request =
    release_assigned_leases::Request { generation: None };

pub fn list_scenarios() -> Vec<Scenario> {
    let late_assignment = Client::new()
        .send("gateway", RELEASE)
        .send_after::<release_assigned_leases::Request, _>("gateway", |response| {
            response.map(|_| create_assignment(Some(1)))
        });
    let late_first_attempt = Client::new()
        .send("gateway", get_assignment_generation::Request {})
        .send_after::<get_assignment_generation::Request, _>("gateway", |generation| {
            (generation == Some(&1)).then(|| create_assignment(None))
        })
        .send_after::<assign_leases::Request, _>("gateway", |response| {
            response.map(|_| release_assigned_leases::Request {
                generation: Some(1),
            })
        });
    vec![
        create_holder("late-first-attempt")
            .add_client(late_first_attempt)
            .limit_timeouts_in("raise_at_sequencer", 1)
            .add_node_invariant("the earlier release removes no policy", |node| {
                node.get_role::<Storage>().is_none_or(|storage| {
                    storage.release_generation == 0 || !storage.policies.is_empty()
                })
            })
            .expect_node("the release arrives", |node| {
                node.get_role::<Storage>()
                    .is_some_and(|storage| storage.release_generation == 1)
            }),
        create_holder("release-without-sequencer")
            .add_client(late_assignment)
            .limit_timeouts_in("raise_at_sequencer", 1)
            .limit_starts("rotate_lease", 1)
            .allow_restarts("storage", 1, INTACT)
            .allow_restarts("shard", 1, INTACT)
            .add_node_invariant("a released lease is not acquired", |node| {
                node.get_role::<Storage>()
                    .is_none_or(|storage| storage.request_count == 0)
            })
            .expect_node("a shard stores the release", |node| {
                node.get_role::<Shard>()
                    .is_some_and(|shard| shard.generations.release > 0)
            }),
        create_holder("assignment-without-sequencer")
            .add_setup(Setup::request("gateway", RELEASE))
            .add_request("gateway", create_assignment(None))
            .limit_timeouts_in("raise_at_sequencer", 2)
            .allow_restarts("storage", 1, INTACT)
            .add_node_invariant("the assignment follows the release", |node| {
                node.get_role::<Storage>()
                    .is_none_or(|storage| storage.policies.is_empty() || storage.generation > 1)
            }),
        create_holder("assignment-after-failed-release")
            .add_client(
                Client::new()
                    .send("gateway", RELEASE)
                    .send("gateway", create_assignment(None)),
            )
            .limit_timeouts(2)
            .add_node_invariant("the earlier release removes no policy", |node| {
                node.get_role::<Storage>().is_none_or(|storage| {
                    !storage.has_stored_generations || !storage.policies.is_empty()
                })
            }),
        create_holder("generation-without-groups")
            .add_request("gateway", get_assignment_generation::Request {})
            .limit_timeouts(2)
            .expect_response(
                "the shards alone give a generation",
                |_: &get_assignment_generation::Request, generation| *generation > 1,
            ),
        create_release_across_restore(),
        create_generations_beyond_gap(),
    ]
}

/// The store starts from a backup without generations. A release of the discarded history is retried.
fn create_release_across_restore() -> Scenario {
    const DISCARDED_GENERATION: u64 = 11;
    let release = release_assigned_leases::Request {
        generation: Some(DISCARDED_GENERATION),
    };
    create_holder("release-across-restore")
        .set_parameter("trusts_disks", false)
        .map_recoveries("sequencer", |_, recovery| {
            vec![pavane::Recovery {
                operator_time_ms: 1,
                restore_time_ms: 1,
                ..recovery
            }]
        })
        .add_setup(Setup::settle())
        .add_client(
            Client::new()
                .send("gateway", create_assignment(None))
                .send_after::<assign_leases::Request, _>("gateway", move |response| {
                    response.map(|_| release.clone())
                }),
        )
        .limit_timeouts_in("raise_at_sequencer", 1)
        .add_node_invariant("the earlier release removes no policy", |node| {
            node.get_role::<Storage>().is_none_or(|storage| {
                storage.release_generation == 0 || !storage.policies.is_empty()
            })
        })
        .expect_node("the release arrives", |node| {
            node.get_role::<Storage>()
                .is_some_and(|storage| storage.release_generation == DISCARDED_GENERATION)
        })
}

/// The setup uses `GENERATION_GAP` generations, which only the sequencer stores.
fn create_generations_beyond_gap() -> Scenario {
    const REQUEST: get_assignment_generation::Request = get_assignment_generation::Request {};
    let scenario = create_holder("generations-beyond-gap")
        .add_setup(Setup::request("gateway", create_assignment(None)));
    (1..GENERATION_GAP)
        .fold(scenario, |scenario, _| {
            scenario.add_setup(Setup::request("gateway", REQUEST))
        })
        .add_client(
            Client::new()
                .send("gateway", REQUEST)
                .send("gateway", REQUEST),
        )
        .limit_timeouts_in("raise_at_sequencer", 2)
        .allow_restarts("storage", 1, INTACT)
        .add_monitor(
            "generations increase",
            |previous: &mut u64, observation: &Observation| {
                match observation.get_response::<get_assignment_generation::Request>() {
                    Some((_, generation)) if generation <= *previous => {
                        return Err(format!("generation {generation} follows {previous}"));
                    }
                    Some((_, generation)) => *previous = generation,
                    None => {}
                }
                Ok(())
            },
        )
        .expect_response(
            "the shards alone exceed the second gap",
            |_: &get_assignment_generation::Request, generation| *generation > 2 * GENERATION_GAP,
        )
}

fn create_holder(name: &str) -> Scenario {
    create_nodes(name, 1).add_nodes(nodes::storage(), 1)
}

fn create_assignment(generation: Option<u64>) -> assign_leases::Request {
    assign_leases::Request {
        names: vec!["disk".into()],
        ttl_ms: 1000,
        handoff_interval_ms: None,
        generation,
    }
}
