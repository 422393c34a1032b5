//! What the store still does while other requests wait for a stopped group, and the bounds on its steps.

use super::{
    INTACT, add_plain_nodes, create_commit, create_deletion, create_log_read, create_plain_store,
    create_read, create_scenario, find_key,
};
use crate::admission::{COMMITS, INSTANCES, READS};
use crate::{
    Gateway, Key, LeaseResponse, Storage, acquire_lease, assign_leases, commit, get_lease,
    get_lease_key, hand_off_lease, nodes, read, release_lease, renew_lease,
};
use lease::Grantor;
use pavane::checker::prelude::*;
use pavane::{Call, RefusalKind};
use sequencer::Subscriber;
use two_phase_commit::Participant;

/// The version of a shard's first commit.
const FIRST_TOKEN: u64 = 1;

pub fn list_scenarios() -> Vec<Scenario> {
    let groups = [
        list_share_scenarios(),
        list_renewal_scenarios(),
        list_commit_scenarios(),
        list_lease_scenarios(),
    ];
    // They are small, but each of their mutations takes a build.
    let scenarios = groups.into_iter().flatten();
    Vec::from_iter(scenarios.map(|scenario| scenario.set_suite(Suite::Nightly)))
}

/// The clients have no model, since the requests of the setup may stay unanswered.
pub fn create_nodes(name: &str, gateway_count: usize) -> Scenario {
    add_plain_nodes(create_scenario(name, 1), gateway_count)
}

/// The sequencer makes no cut, so `requests` wait.
pub fn add_waiting<C: Call>(scenario: Scenario, requests: impl IntoIterator<Item = C>) -> Scenario {
    let scenario = scenario
        .add_setup(Setup::exclude("create_cut"))
        .omit_procedure("create_cut");
    (requests.into_iter()).fold(scenario, |scenario, request| {
        scenario.add_setup(Setup::request("gateway", request))
    })
}

fn forbid_refusal<C: Call>(scenario: Scenario, kind: RefusalKind) -> Scenario {
    scenario.add_monitor(
        &format!("`{}` is not refused as {kind:?}", C::NAME),
        move |(): &mut (), observation: &Observation| match observation.get_refusal::<C>() {
            Some((_, refusal)) if refusal.kind == kind => Err(refusal.message.to_string()),
            _ => Ok(()),
        },
    )
}

/// Returns a name on shard 0.
fn format_name(number: u64) -> Key {
    format!("{{{}}}{number}", find_key(0)).into()
}

fn create_acquisition(number: u64) -> acquire_lease::Request {
    acquire_lease::Request {
        client_id: "holder".into(),
        request_id: number,
        name: format_name(number),
        holder: "holder".into(),
        ttl_ms: 1000,
    }
}

fn create_renewal() -> renew_lease::Request {
    renew_lease::Request {
        name: format_name(1),
        token: FIRST_TOKEN,
    }
}

fn create_release() -> release_lease::Request {
    release_lease::Request {
        client_id: "holder".into(),
        request_id: 9,
        name: format_name(1),
        token: FIRST_TOKEN,
    }
}

fn list_share_scenarios() -> Vec<Scenario> {
    let create_transactions =
        |count| (1..=count).map(|request_id| create_commit(request_id, &[], &[0, 1]));
    let renewals = add_waiting(
        create_nodes("renewal-beside-acquisition", 1),
        [create_acquisition(2)],
    )
    .set_parameter("instance_limit", 1)
    .add_request(
        "gateway",
        get_lease::Request {
            name: format_name(2),
        },
    )
    .add_request("gateway", create_acquisition(3))
    .add_request("gateway", create_renewal());
    let full_shares = add_waiting(create_nodes("full-shares", 1), create_transactions(12))
        .set_parameter("request_limit", 14)
        .add_request("gateway", create_commit(13, &[], &[0, 1]))
        .add_request("gateway", create_commit(14, &[], &[1]))
        .add_monitor(
            "transactions leave a share for a put",
            |(): &mut (), observation: &Observation| match observation
                .get_refusal::<commit::Request>()
            {
                Some((request, refusal))
                    if request.writes.len() == 1 && refusal.kind == RefusalKind::Overloaded =>
                {
                    Err(refusal.message.to_string())
                }
                _ => Ok(()),
            },
        );
    vec![
        super::restores::create_retained_decision("accepted-loss-after-a-decision"),
        forbid_refusal::<renew_lease::Request>(renewals, RefusalKind::Overloaded),
        full_shares,
        add_waiting(
            create_nodes("retry-without-sequencer", 1),
            create_transactions(8),
        )
        .set_parameter("instance_limit", 9)
        .add_request(
            "gateway",
            read::Request {
                keys: vec![format_name(1)],
            },
        )
        .limit_starts("probe", 2)
        .limit_timeouts_in("probe_sequencer", 2)
        .limit_timeouts_in("exchange_batch", 1)
        .expect_node("the read is retried beside the transactions", |node| {
            node.get_load(INSTANCES).count == 9
        }),
        add_waiting(
            create_nodes("refused-retry", 1),
            [create_commit(1, &[], &[0, 1])],
        )
        .set_parameter("instance_limit", 1)
        .set_parameter("request_limit", 48)
        .add_request("gateway", create_read(&[0]))
        .limit_starts("probe", 2)
        .limit_timeouts_in("probe_sequencer", 2)
        .limit_timeouts_in("exchange_batch", 1)
        .expect_node("the read is admitted beside the transaction", |node| {
            node.get_load(READS).count > 0 && node.get_load(COMMITS).count > 0
        })
        .expect_refusal(
            "the retry of the read of a locked key is refused",
            |_: &read::Request, refusal| {
                refusal.kind == RefusalKind::Overloaded
                    && refusal.message.contains("requests wait for the shard")
            },
        ),
        create_nodes("transaction-at-stalled-shard", 1)
            .add_request("gateway", create_commit(1, &[], &[0, 1]))
            .limit_starts("probe", 2)
            .limit_timeouts_in("probe", 2)
            .expect_node("the transaction waits without an attempt", |node| {
                node.get_role::<Gateway>().is_some_and(|gateway| {
                    node.get_load(COMMITS).count > 0
                        && gateway.coordinator.subscriber.attempt_count == 0
                })
            }),
        add_waiting(
            create_nodes("read-beside-unordered-deletion", 1),
            [create_deletion(1, 0)],
        )
        .add_request("gateway", create_read(&[0]))
        .add_request(
            "gateway",
            read::Request {
                keys: vec![format_name(1)],
            },
        )
        .expect_response("another absent key is read", |_: &read::Request, _| true),
        create_nodes("lease-read-without-contact", 1)
            .set_parameter("contact_limit", 1)
            .add_request(
                "gateway",
                get_lease::Request {
                    name: format_name(1),
                },
            )
            .limit_starts("watch_contact", 2)
            .expect_node("the gateway notices that it is cut off", |node| {
                node.get_role::<Subscriber>()
                    .is_some_and(Subscriber::may_refuse)
            }),
    ]
}

fn list_renewal_scenarios() -> Vec<Scenario> {
    let holder = Client::new()
        .send("gateway", create_acquisition(1))
        .send_after::<acquire_lease::Request, _>("gateway", |response| {
            response.map(|_| create_renewal())
        })
        .send_after::<renew_lease::Request, _>("gateway", |response| {
            response.map(|_| create_release())
        });
    let unanswered = create_nodes("unanswered-renewal", 1)
        .set_parameter("timeout_limit", 2)
        .add_request("gateway", create_acquisition(1))
        .add_request("gateway", create_renewal())
        .limit_timeouts_in("renew", 4);
    vec![
        create_nodes("renewal-without-slice", 1)
            .add_client(holder)
            .expect_node(
                "the lease is renewed and released before any slice",
                |node| {
                    node.get_role::<Participant>().is_some_and(|shard| {
                        (
                            shard.counters.progress.count,
                            shard.source.get_covered_count(),
                        ) == (2, 0)
                    })
                },
            ),
        add_waiting(
            create_nodes("renewal-of-unordered-token", 1),
            [create_acquisition(1)],
        )
        .add_request("gateway", create_renewal())
        .add_request(
            "gateway",
            renew_lease::Request {
                name: format_name(2),
                ..create_renewal()
            },
        )
        .add_monitor(
            "no token is revealed before its cut",
            |(): &mut (), observation: &Observation| match observation
                .get_response::<renew_lease::Request>()
            {
                Some((_, LeaseResponse::Granted { token })) => {
                    Err(format!("token {token} was renewed"))
                }
                _ => Ok(()),
            },
        ),
        forbid_refusal::<renew_lease::Request>(unanswered, RefusalKind::Unavailable),
        // Each gateway takes one request. The acquisition waits at the shard for the lock of the transaction.
        add_waiting(
            create_nodes("renewal-at-shedding-shard", 3),
            [commit::Request {
                conditions: vec![crate::Condition {
                    key: get_lease_key(&format_name(2)),
                    version: None,
                }],
                ..create_commit(1, &[], &[1])
            }],
        )
        .set_parameter("Node.frame_limit", 1)
        .add_setup(Setup::request("gateway", create_acquisition(2)))
        .add_request("gateway", create_renewal())
        .expect_response("the renewal is answered", |_: &renew_lease::Request, _| {
            true
        }),
    ]
}

fn list_commit_scenarios() -> Vec<Scenario> {
    let create_fenced_write = |request_id, shard_indices| {
        let mut commit = create_commit(request_id, &[0], shard_indices);
        commit.writes[0].key = format_name(1);
        commit
    };
    vec![
        // The put waits for the transaction, and reserves the key of the last commit's condition.
        add_waiting(
            create_nodes("commit-behind-reservation", 1),
            [create_fenced_write(1, &[0, 1]), create_commit(2, &[], &[0])],
        )
        .add_request("gateway", create_fenced_write(3, &[0]))
        .expect_node("both commits wait", |node| {
            // The condition and the two writes each count 64 bytes more than they have.
            node.get_role::<Participant>()
                .is_some_and(|shard| shard.waiting_bytes > 3 * 64)
        }),
        create_plain_store("full-of-unordered-entries", 1, 1)
            .set_parameter("unordered_bytes_limit", 1)
            .add_request("gateway", create_commit(1, &[], &[0]))
            .add_request("gateway", create_commit(2, &[], &[0]))
            .limit_starts("expire_inbox", 1)
            .add_node_invariant("one entry at most has no position", |node| {
                node.get_role::<Participant>().is_none_or(|shard| {
                    shard.counters.progress.count <= shard.source.applied.count + 1
                })
            }),
        create_nodes("retry-of-expired-transaction", 1)
            .set_parameter("busy_limit", 2)
            .add_request("gateway", create_commit(1, &[], &[0, 1]))
            .limit_starts("expire_part", 1)
            .expect_node("the retry asks for the longest timeout", |node| {
                node.get_role::<Participant>().is_some_and(|shard| {
                    shard
                        .store
                        .get_parts()
                        .values()
                        .any(|part| part.decode_attempt().is_retry)
                })
            }),
        create_plain_store("log-read-after-split-slices", 1, 1)
            .set_parameter("step_weight_limit", 1)
            .add_client(
                Client::new()
                    .send("gateway", create_commit(1, &[], &[0]))
                    .send("gateway", create_commit(2, &[], &[0]))
                    .send("gateway", create_log_read()),
            ),
        add_waiting(
            create_nodes("excused-attempts", 1),
            [create_commit(1, &[0, 1], &[0, 1])],
        )
        .set_parameter("busy_limit", 4)
        .add_request("gateway", create_commit(2, &[], &[0, 1]))
        .expect_node("a young transaction outlasts `busy_limit`", |node| {
            node.get_role::<Subscriber>()
                .is_some_and(|subscriber| subscriber.attempt_count > 1 + 4)
        }),
    ]
}

/// One storage node is assigned `lease_count` leases on shard 0.
fn create_holder(name: &str, lease_count: u64) -> Scenario {
    let assignment = assign_leases::Request {
        names: (1..=lease_count).map(format_name).collect(),
        ttl_ms: 1000,
        handoff_interval_ms: None,
        generation: None,
    };
    create_nodes(name, 1)
        .add_nodes(nodes::storage(), 1)
        .add_setup(Setup::request("gateway", assignment))
}

fn list_lease_scenarios() -> Vec<Scenario> {
    let three_leases = (1..=3).fold(create_nodes("split-watch", 1), |scenario, number| {
        scenario.add_setup(Setup::request("gateway", create_acquisition(number)))
    });
    let expired_leases = [[("rotate_lease", "storage"); 2], [("expire", "shard"); 2]]
        .concat()
        .into_iter()
        .fold(
            create_holder("split-stale-renewal", 2),
            |scenario, (procedure, kind)| scenario.add_setup(Setup::start(procedure, kind)),
        );
    vec![
        three_leases
            .set_parameter("step_weight_limit", 1)
            .allow_restarts("shard", 1, INTACT)
            .add_node_invariant("a stored lease has or awaits a timer", |node| {
                node.get_role::<Grantor>().is_none_or(|grantor| {
                    let mut keys = grantor.participant.list_keys(&[]).into_iter();
                    keys.all(|key| {
                        grantor.expiry_timers.is_set(&key)
                            || grantor.participant.changed_keys.contains(&key)
                            || grantor
                                .next_unwatched_key
                                .as_ref()
                                .is_some_and(|next| *next <= key)
                    })
                })
            })
            .expect_node("a step starts only some of the timers", |node| {
                node.get_role::<Grantor>().is_some_and(|grantor| {
                    grantor.next_unwatched_key.is_some() && grantor.expiry_timers.count_keys() > 0
                })
            }),
        expired_leases
            .set_parameter("step_weight_limit", 1)
            .limit_starts("renew_grant", 1)
            .add_node_invariant("no expired lease is renewed", |node| {
                node.get_role::<Storage>()
                    .is_none_or(|storage| storage.holder.counters.renewal_count == 0)
            })
            .expect_node("both leases are lost", |node| {
                node.get_role::<Storage>()
                    .is_some_and(|storage| storage.holder.counters.loss_count == 2)
            }),
        add_waiting(
            create_nodes("renewal-during-handoff", 1).add_setup(Setup::exclude("restart_timers")),
            [create_acquisition(1)],
        )
        .add_setup(Setup::request(
            "gateway",
            hand_off_lease::Request {
                client_id: "holder".into(),
                request_id: 2,
                name: format_name(1),
                token: FIRST_TOKEN,
                holder: "successor".into(),
                ttl_ms: 1000,
            },
        ))
        .limit_starts("restart_timers", 0)
        .add_request("gateway", create_renewal())
        .expect_node("the previous token starts the timer", |node| {
            node.get_role::<Grantor>()
                .is_some_and(|grantor| grantor.expiry_timers.count_keys() > 0)
        }),
        create_holder("slow-acquisition", 1)
            .set_parameter("coordinator_limit", 1)
            .limit_starts("rotate_lease", 1)
            .limit_timeouts_in("submit_transfer", 1)
            .add_node_invariant(
                "an acquisition of a free lease ends with its grant",
                |node| {
                    node.get_role::<Storage>().is_none_or(|storage| {
                        storage.request_count as usize
                            <= storage.rotations.len() + storage.holder.grants.len()
                    })
                },
            ),
    ]
}
