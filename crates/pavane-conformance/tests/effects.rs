//! Compares the verdicts of the checker with production nodes, for the effects that no budget names.
//!
//! The random programs of the differential test get each effect of their run as an explicit budget, and
//! require no progress. Here a scenario allows only the fault. Each test runs variants of one program,
//! and requires that production nodes fail for some, and that the checker fails for exactly those.

use std::collections::BTreeSet;

use pavane::checker::prelude::*;
use pavane::checker::run::{CheckArguments, Verdict};
use pavane::host::{HostCall, HostReply, HostRequest, call_host};
use pavane::prelude::*;
use pavane::{Call, NodeKind};
use pavane_core::host_call::COMPLETION_REQUEST_NAME;
use pavane_core::{Input, Membership, Message, encode};
use pavane_simulation::{Simulation, TICK};

const SECOND: Duration = Duration::from_secs(1);
/// Longer than every request that succeeds. `abandon_timeout` is 30 s.
const TIMEOUT: Duration = Duration::from_secs(500);
const TRANSFERS: CreditPool = CreditPool::new("transfers");

#[pavane::data]
struct Probe;

impl HostCall for Probe {
    const NAME: &'static str = "probe";
    type Output = ();
}

choreography! {
    protocol Effects;
    use protocol pavane::host::HostCalls;

    role Front[] { timeout_count: u8 }
    role Worker[] {
        include host: pavane::host::HostCaller,
        durable value: Cell<u32>,
        durable is_locked: Cell<bool>,
        has_dirty_read: bool,
        loading: Timer,
        is_ready: bool,
        lacks_result: bool,
        has_sent: bool,
        has_late_message: bool,
    }
    role Log {}
    role Counter {}

    node front { Front }
    node worker { Worker }
    node counter { Log, replicated Counter }

    /// The worker sleeps for each of `pauses` in a loop, and then for `last_pause`, in seconds.
    on request await_loop(pauses: Vec<u32>, last_pause: u32) at front: Front {
        let worker: Worker = front.(get_worker(context));
        front.((pauses, last_pause)) -> worker.job: (Vec<u32>, u32);
        call run_job(job) at worker;
        worker.(()) -> front._: ();
    }

    /// Like `await_loop`, with a name that passes the keepalives on.
    on request await_relay(pauses: Vec<u32>, last_pause: u32) at front: Front {
        let relay: Worker = front.(get_worker(context));
        front.((pauses, last_pause)) -> relay.order: (Vec<u32>, u32);
        let worker: Worker = relay.(context.get_member());
        relay.(order) -> worker.job: (Vec<u32>, u32);
        call run_job(job) at worker;
        worker.(()) -> relay._: ();
        relay.(()) -> front._: ();
    }

    /// Like `await_loop`, with a message for a call that follows the loop.
    on request send_early(pauses: Vec<u32>, last_pause: u32) at front: Front {
        let worker: Worker = front.(get_worker(context));
        front.((pauses, last_pause)) -> worker.job: (Vec<u32>, u32);
        call run_job(job) at worker;
        call transfer_message() at front with worker;
        worker.(()) -> front._: () timeout (TIMEOUT) else {
            refuse front.(Refusal::new(RefusalKind::Unknown, "no answer"));
        }
    }

    procedure run_job(job: (Vec<u32>, u32)) at worker: Worker {
        let mut index: usize = worker.(0);
        while worker.(index < job.0.len()) {
            sleep worker.(job.0[index] * SECOND);
            worker.{ index += 1; }
        }
        sleep worker.(job.1 * SECOND);
    }

    procedure transfer_message() at front: Front with worker: Worker {
        front.(()) -> worker._: ();
    }

    durable on request probe_host() at worker: Worker {
        within worker.(100 * SECOND) {
            let _reply: HostReply = call call_host(HostRequest::new(&Probe)) at worker;
        } else {
            worker.{ self.lacks_result = true; }
        }
    }

    on timer finish_loading at worker: Worker from self.loading {
        worker.{ self.is_ready = true; }
    }

    /// It is never answered if its timeout precedes the end of the loading.
    on request fetch(seconds: u32) at worker: Worker {
        worker.{ self.loading.set(5 * SECOND, context); }
        wait worker.(self.is_ready) timeout (seconds * SECOND) else { wait worker.(false); }
    }

    /// Like `fetch`, with `seconds` only for the retry after a restart.
    on request fetch_again(seconds: u32) at worker: Worker {
        let is_retry: bool = worker.(std::mem::replace(&mut *self.is_locked, true));
        worker.{ self.loading.set(5 * SECOND, context); }
        wait worker.(self.is_ready) timeout (if is_retry { seconds * SECOND } else { 10 * SECOND }) else {
            wait worker.(false);
        }
    }

    on request watch(is_watching: bool) at front: Front {
        front.{ if is_watching { context.watch_leader(context.get_single_member::<Counter>()); } }
        wait front.(false) timeout (TIMEOUT) else { front.{ self.timeout_count += 1; } }
    }

    /// A restart between the send and the receive clears `has_sent`.
    durable on request send_to_self() at worker: Worker {
        let receiver: Worker = worker.(context.get_member());
        worker.{ self.has_sent = true; }
        worker.(()) -> receiver._: ();
        receiver.{ self.has_late_message = !self.has_sent; }
    }

    on request ping(is_replicated: bool) at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        let worker: Worker = front.(get_worker(context));
        if front.(is_replicated) {
            counter.(()) -> front._: () timeout (TIMEOUT) else { front.{ self.timeout_count += 1; } }
        } else {
            worker.(()) -> front._: () timeout (TIMEOUT) else { front.{ self.timeout_count += 1; } }
        }
    }

    durable on request publish() at front: Front {
        let workers: [Worker] = front.(context.list_members::<Worker>());
        front.(7) -> workers.value: u32;
        workers.{ *self.value = value; }
    }

    on request lock(is_idempotent: bool) at worker: Worker {
        wait worker.(is_idempotent || !*self.is_locked);
        worker.{ *self.is_locked = true; }
    }

    /// The expiry of its `within` leaves the frame with the permit to the collector.
    durable on request transfer(is_interrupted: bool) at front: Front {
        within front.(SECOND) {
            let worker: Worker = front.(get_worker(context));
            front.(()) -> worker._: ();
            worker.{
                context.acquire_permit(TRANSFERS, &[context.get_member()], 0);
                *self.is_locked = true;
            }
            worker.(()) -> front._: ();
            wait front.(!is_interrupted);
            front.(()) -> worker._: ();
            worker.{ *self.is_locked = false; }
        }
    }

    on request read() at worker: Worker {
        worker.{ self.has_dirty_read |= *self.is_locked && context.get_load(TRANSFERS).count == 0; }
    }
}

/// Returns the only worker of the scenario.
fn get_worker(context: &Context) -> Member {
    let workers = context.list_members::<Worker>();
    workers.iter_by_id().next().expect("a worker exists")
}

/// The node kinds of a cluster, each with its number of nodes.
type Topology<'a> = &'a [(NodeKind, usize)];

fn create_scenario(topology: Topology) -> Scenario {
    let scenario = Scenario::new("effects")
        .limit_other_starts(0)
        .limit_other_timeouts(0);
    (topology.iter()).fold(scenario, |scenario, (kind, count)| {
        scenario.add_nodes(kind.clone(), *count)
    })
}

/// Returns whether the checker finds a violation. It must decide the scenario.
fn has_violation(scenario: Scenario) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let arguments = CheckArguments {
        threads: Some(1),
        quiet: true,
        trace_directory: Some(directory.path().to_owned()),
        ..CheckArguments::default()
    };
    let checker = Checker::new("test", describe_system(), &[scenario]);
    let report = checker
        .check_scenarios(&arguments, |_| {})
        .unwrap()
        .remove(0);
    assert_ne!(report.result, Verdict::Incomplete, "{report}");
    let violation = report.violation.as_ref();
    let is_vacuous = |violation: &pavane::checker::violation::Violation| {
        violation.kind == pavane::checker::violation::ViolationKind::Vacuous
    };
    assert!(!violation.is_some_and(is_vacuous), "{report}");
    violation.is_some()
}

struct Cluster(Simulation);

impl Cluster {
    fn start(topology: Topology) -> Self {
        let sizes = Vec::from_iter(topology.iter().map(|(kind, count)| (kind.name, *count)));
        let membership = Membership::new(&describe_system(), &sizes).unwrap();
        let kinds = Vec::from_iter(topology.iter().flat_map(|(kind, count)| vec![kind; *count]));
        let mut cluster = Self(Simulation::start(
            membership,
            |index| kinds[index].clone(),
            [],
            0,
        ));
        cluster.run_for(SECOND, |_| true);
        cluster
    }

    /// Runs the nodes for `duration`. The network delivers the messages that `is_delivered` accepts at once.
    fn run_for(&mut self, duration: Duration, is_delivered: impl Fn(&Message) -> bool) {
        let simulation = &mut self.0;
        let end = simulation.now + duration;
        while simulation.now < end {
            let messages = simulation.run_machines();
            let deadline = simulation.get_next_deadline().unwrap_or(end);
            let next = if messages.is_empty() {
                deadline
            } else {
                Duration::ZERO
            };
            for (_, message) in messages.into_iter().filter(|pair| is_delivered(&pair.1)) {
                // No group has a leader.
                if let Some(receiver) = message.header.receiver.get_node_index() {
                    simulation.machines[receiver].inbox.push_back(message);
                }
            }
            simulation.set_time(next.min(end).max(simulation.now + TICK));
        }
    }

    /// Returns whether the node at `index` answers `request` with a result.
    fn is_answered<C: Call>(&mut self, index: usize, request: &C) -> bool {
        let token = self.0.send_request(index, request);
        self.run_for(2 * TIMEOUT, |_| true);
        matches!(self.0.take_response::<C>(token), Some(Ok(_)))
    }

    fn get_role<R: pavane::Role>(&mut self, index: usize) -> &R {
        self.0.get_node(index).get_role().unwrap()
    }
}

/// Requires that `compare` returns two equal values for each of `variants`, and both values for some.
#[track_caller]
fn assert_verdicts_agree<V: std::fmt::Debug>(
    variants: impl IntoIterator<Item = V>,
    compare: impl Fn(&V) -> [bool; 2],
) {
    let mut results = BTreeSet::new();
    for variant in variants {
        let [cluster_fails, checker_fails] = compare(&variant);
        assert_eq!(
            checker_fails, cluster_fails,
            "the checker, then production nodes, for {variant:?}"
        );
        results.insert(cluster_fails);
    }
    assert_eq!(results.len(), 2, "all variants have one result");
}

fn list_pair() -> [(NodeKind, usize); 2] {
    [(nodes::front(), 1), (nodes::worker(), 1)]
}

/// Compares the progress of the request that `create_request` returns for some pauses.
#[track_caller]
fn compare_pauses<C: Call>(create_request: impl Fn(Vec<u32>, u32) -> C) {
    let loops: [&[u32]; 10] = [
        &[],
        &[3],
        &[4],
        &[25, 25, 25],
        &[35],
        &[3, 28],
        &[4, 28],
        &[10, 3, 28],
        &[10, 4, 28],
        &[1; 40],
    ];
    let variants = loops
        .into_iter()
        .flat_map(|pauses| [0, 24, 29, 38, 70].map(|last| (pauses, last)));
    assert_verdicts_agree(variants, |&(pauses, last_pause)| {
        let request = || create_request(pauses.to_vec(), last_pause);
        let scenario = create_scenario(&list_pair()).add_request("front", request());
        [
            !Cluster::start(&list_pair()).is_answered(0, &request()),
            has_violation(scenario.require_progress(&[])),
        ]
    });
}

#[test]
fn the_keepalives_of_a_loop_postpone_the_same_abandonments() {
    compare_pauses(|pauses, last_pause| await_loop::Request { pauses, last_pause });
}

#[test]
fn keepalives_are_passed_on_alike() {
    compare_pauses(|pauses, last_pause| await_relay::Request { pauses, last_pause });
}

#[test]
fn the_same_early_messages_are_reclaimed() {
    compare_pauses(|pauses, last_pause| send_early::Request { pauses, last_pause });
}

#[test]
fn a_host_call_survives_a_restart_but_not_a_silent_host() {
    assert_verdicts_agree([false, true], |&is_silent| {
        let mut cluster = Cluster::start(&list_pair());
        cluster.0.send_request(1, &probe_host::Request {});
        cluster.run_for(SECOND, |_| true);
        cluster.0.restart_node(1);
        cluster.run_for(SECOND, |_| true);
        let calls = &cluster.get_role::<Worker>(1).host.calls;
        let completions = Vec::from_iter(calls.keys().map(|id| encode(&(id, encode(&())))));
        assert_eq!(completions.len(), 1);
        if !is_silent {
            (cluster.0).send_payload(1, COMPLETION_REQUEST_NAME, &completions[0]);
        }
        cluster.run_for(TIMEOUT, |_| true);
        let scenario = create_scenario(&list_pair())
            .add_request("worker", probe_host::Request {})
            .set_host_results(|_: &Probe| vec![()])
            .allow_restarts("worker", 1, &[Disk::Intact])
            .limit_timeouts(is_silent.into())
            .require_progress(&[])
            .add_node_invariant("the call has a result", |node| {
                (node.get_role::<Worker>()).is_none_or(|worker| !worker.lacks_result)
            });
        [
            cluster.get_role::<Worker>(1).lacks_result,
            has_violation(scenario),
        ]
    });
}

#[test]
fn each_timeout_of_one_statement_has_its_own_duration() {
    assert_verdicts_agree([[1, 10], [10, 1], [6, 10]], |durations| {
        let requests = durations.map(|seconds| fetch::Request { seconds });
        let mut cluster = Cluster::start(&list_pair());
        let tokens = (requests.each_ref()).map(|request| cluster.0.send_request(1, request));
        cluster.run_for(TIMEOUT, |_| true);
        let scenario = requests
            .into_iter()
            .fold(create_scenario(&list_pair()), |scenario, request| {
                scenario.add_request("worker", request)
            });
        [
            !(tokens.iter()).all(|token| cluster.0.responses.contains_key(token)),
            has_violation(scenario.require_progress_with_all_procedures()),
        ]
    });
}

#[test]
fn one_failover_expires_the_same_timeouts() {
    let variants = [([0, 0], true), ([0, 1], true), ([0, 1], false)];
    assert_verdicts_agree(variants, |&(fronts, is_replicated)| {
        let topology = [
            (nodes::front(), 2),
            (nodes::worker(), 1),
            (nodes::counter(), 1),
        ];
        let mut cluster = Cluster::start(&topology);
        let mut scenario = create_scenario(&topology).run_unreplicated("counter");
        for index in fronts {
            let request = ping::Request { is_replicated };
            cluster.0.send_request(index, &request);
            scenario = scenario.add_request(Target::node("front", index), request);
        }
        cluster.run_for(SECOND, |_| false);
        for index in 0..2 {
            (cluster.0.get_node(index)).handle_input(Input::LeaderChange {
                group: Member::from_group(2),
                delivered_headers: &[],
            });
        }
        cluster.run_for(SECOND, |_| false);
        let counts = [0, 1].map(|index| cluster.get_role::<Front>(index).timeout_count);
        let scenario = scenario.allow_deadlock().add_global_invariant(
            "at most one timeout expires",
            |node| Some(node.get_role::<Front>()?.timeout_count),
            |counts| counts.iter().sum::<u8>() <= 1,
        );
        [counts.iter().sum::<u8>() > 1, has_violation(scenario)]
    });
}

#[test]
fn a_failover_expires_the_same_waits() {
    assert_verdicts_agree([false, true], |&is_watching| {
        let topology = [(nodes::front(), 1), (nodes::counter(), 1)];
        let (request, mut cluster) = (watch::Request { is_watching }, Cluster::start(&topology));
        cluster.0.send_request(0, &request);
        cluster.run_for(SECOND, |_| true);
        (cluster.0.get_node(0)).handle_input(Input::LeaderChange {
            group: Member::from_group(1),
            delivered_headers: &[],
        });
        cluster.run_for(SECOND, |_| true);
        let scenario = create_scenario(&topology)
            .run_unreplicated("counter")
            .add_request("front", request)
            .allow_deadlock()
            .add_node_invariant("no wait expires", |node| {
                (node.get_role::<Front>()).is_none_or(|front| front.timeout_count == 0)
            });
        [
            cluster.get_role::<Front>(0).timeout_count > 0,
            has_violation(scenario),
        ]
    });
}

#[test]
fn a_timeout_that_only_a_fault_shortens_has_its_own_duration() {
    assert_verdicts_agree([1, 6], |&seconds| {
        let (request, mut cluster) = (
            fetch_again::Request { seconds },
            Cluster::start(&list_pair()),
        );
        assert!(cluster.is_answered(1, &request));
        cluster.0.restart_node(1);
        let scenario = create_scenario(&list_pair())
            .add_client(
                Client::new()
                    .send("worker", request.clone())
                    .send("worker", request.clone()),
            )
            .allow_restarts("worker", 1, &[Disk::Intact])
            // A retry would arm its timeout in the continuation, not in a state of the search.
            .allow_refusals("fetch_again")
            .require_progress_with_all_procedures();
        [!cluster.is_answered(1, &request), has_violation(scenario)]
    });
}

#[test]
fn a_durable_message_to_its_own_node_survives_a_restart() {
    assert_verdicts_agree([false, true], |&has_restart| {
        let mut cluster = Cluster::start(&list_pair());
        cluster.0.send_request(1, &send_to_self::Request {});
        cluster.run_for(SECOND, |_| false);
        if has_restart {
            cluster.0.restart_node(1);
        }
        cluster.run_for(TIMEOUT, |_| true);
        // The parameter turns on the channels of durable messages, as on a cluster.
        let scenario = create_scenario(&list_pair())
            .set_parameter("Node.mailbox_limit", 100)
            .add_request("worker", send_to_self::Request {})
            .allow_restarts("worker", has_restart.into(), &[Disk::Intact])
            .allow_deadlock()
            .add_node_invariant("no message follows a restart", |node| {
                (node.get_role::<Worker>()).is_none_or(|worker| !worker.has_late_message)
            });
        [
            cluster.get_role::<Worker>(1).has_late_message,
            has_violation(scenario),
        ]
    });
}

#[test]
fn a_durable_message_ends_with_a_sender_that_never_returns() {
    assert_verdicts_agree([false, true], |&is_permanent| {
        let topology = [(nodes::front(), 2), (nodes::worker(), 2)];
        let mut cluster = Cluster::start(&topology);
        cluster.0.send_request(0, &publish::Request {});
        cluster.run_for(SECOND, |message| {
            message.header.receiver != Member::from_node(3)
        });
        cluster.0.kill_node(0);
        if !is_permanent {
            cluster.0.start_node(0);
        }
        cluster.run_for(TIMEOUT, |_| true);
        let values = [2, 3].map(|index| *cluster.get_role::<Worker>(index).value);
        let scenario = create_scenario(&topology)
            .add_request("front", publish::Request {})
            .allow_refusals("publish")
            .add_progress_goal(
                "the workers agree",
                |node| Some(*node.get_role::<Worker>()?.value),
                |values| values[0] == values[1],
            );
        let scenario = match is_permanent {
            true => scenario.allow_permanent_failures("front", 1),
            false => scenario.allow_restarts("front", 1, &[Disk::Intact]),
        };
        [values[0] != values[1], has_violation(scenario)]
    });
}

#[test]
fn the_retry_after_a_lost_response_has_the_same_result() {
    assert_verdicts_agree([false, true], |&is_idempotent| {
        let (request, mut cluster) = (
            lock::Request { is_idempotent },
            Cluster::start(&list_pair()),
        );
        // The client does not get this response.
        assert!(cluster.is_answered(1, &request));
        cluster.0.restart_node(1);
        let scenario = create_scenario(&list_pair())
            .add_request("worker", request.clone())
            .allow_restarts("worker", 1, &[Disk::Intact]);
        [
            !cluster.is_answered(1, &request),
            has_violation(scenario.require_progress(&[])),
        ]
    });
}

#[test]
fn the_collector_releases_the_same_permits() {
    assert_verdicts_agree([false, true], |&is_interrupted| {
        let (request, mut cluster) = (
            transfer::Request { is_interrupted },
            Cluster::start(&list_pair()),
        );
        assert!(cluster.is_answered(0, &request) && cluster.is_answered(1, &read::Request {}));
        let scenario = create_scenario(&list_pair())
            .add_request("front", request)
            .add_request("worker", read::Request {})
            .limit_timeouts(is_interrupted.into())
            .add_node_invariant("no read sees half a transfer", |node| {
                (node.get_role::<Worker>()).is_none_or(|worker| !worker.has_dirty_read)
            });
        [
            cluster.get_role::<Worker>(1).has_dirty_read,
            has_violation(scenario),
        ]
    });
}
