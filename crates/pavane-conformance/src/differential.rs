//! Requires the checker to reach whatever production nodes do with a program.
//!
//! Each run on production nodes is followed by searches whose budgets are the faults of that run.
//! See `docs/internals/testing.md`.

use crate::extension::print_extended_program;
use crate::peer::{DELAY, FORBIDDEN_HASH_MESSAGE, Peer, hash_entries};
use crate::production::{Cluster, Counts, MEMBER_COUNT, Mechanism, Plan};
use crate::pruning::{PREFIX_INVARIANT, PrunedMachine};
use crate::services::report;
use crate::source::FIRST_ENDING_SEED;
use crate::subject::check_traces;
use pavane::{Call, NodeKind, System};
use pavane_checker::machine::Machine;
use pavane_checker::prelude::*;
use pavane_checker::run::check_machine;
use pavane_checker::search::{Progress, Reductions, SearchOptions};
use pavane_checker::system::SystemMachine;
use pavane_checker::transitions::{Transitions, Watchdog};
use pavane_checker::violation::{Violation, ViolationKind};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// The number of runs of each program.
pub const RUN_COUNT: u64 = 8;

/// The number of states after which a search is undecided.
const STATE_LIMIT: u64 = 2_000;

/// The same for the records of a deposed leader, which can need duplicates.
const DEPOSED_STATE_LIMIT: u64 = 20_000;

/// The same for the search without pruning, which the first run of each program also gets.
const UNPRUNED_STATE_LIMIT: u64 = 200;

/// The factor by which the full run raises those limits.
const FULL_RUN_LIMIT_FACTOR: u64 = 10;

/// The time after which a search of the full run is undecided. One state can take thousands of steps.
const SEARCH_TIME_LIMIT: Duration = Duration::from_secs(3);

/// A program with at most this many lines gets two concurrent requests in some runs.
const SMALL_LINE_COUNT: usize = 41;

/// A deliberate difference between the cluster and the checker, which the test must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PlantedDifference {
    /// A crash loses a synced record.
    LostRecord,
    /// The network duplicates volatile messages.
    DuplicatedMessage,
    /// The checker abandons no frame.
    NoAbandonment,
    /// The checker has the default limits of flow control.
    NoFlowControl,
    /// The checker treats a failover as a crash.
    NoDeposedLeader,
}

impl PlantedDifference {
    fn can_affect(self, plan: &Plan) -> bool {
        match self {
            Self::LostRecord => {
                plan.restart_count > 0 && !plan.is_replicated && plan.disk_fault.is_none()
            }
            Self::DuplicatedMessage => plan.is_lossy,
            Self::NoAbandonment => true,
            Self::NoFlowControl => !plan.limits.is_empty(),
            Self::NoDeposedLeader => plan.is_replicated,
        }
    }
}

/// What a run did that the checker must reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OutcomeKind {
    /// The durable state of all members, including what the clients got.
    FinalState,
    /// The same, in a search that is not pruned.
    UnprunedState,
    /// The same, in a pruned search of the decoupled engine.
    DecoupledState,
    /// A request that never ends.
    PendingRequest,
    /// The records of a deposed leader.
    DeposedState,
}

/// The result of one search.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The checker reaches the outcome.
    Reached,
    /// The search stopped at its limit of states or time.
    Undecided,
    /// A complete search missed the outcome, or reported another violation, or a node panicked.
    Failed(String),
}

/// The results of one program.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The seed of the program.
    pub seed: u64,
    /// The verdict on each outcome.
    pub verdicts: Vec<(OutcomeKind, Verdict)>,
    /// The mechanisms of the runs whose final state was decided.
    pub counts: Counts,
    /// The states of all searches.
    pub state_count: u64,
}

impl Report {
    /// Describes each failure.
    pub fn list_failures(&self) -> impl Iterator<Item = String> {
        self.verdicts
            .iter()
            .filter_map(|(kind, verdict)| match verdict {
                Verdict::Failed(cause) => Some(format!("seed {}: {kind:?}: {cause}", self.seed)),
                _ => None,
            })
    }
}

/// A compiled extended program.
pub struct Subject {
    seed: u64,
    source: String,
    system: System,
    kinds: [NodeKind; 3],
    create_client: Box<dyn Fn(Target) -> Client>,
    search_time_limit: Duration,
    state_limit_factor: u64,
}

/// The part of a member's state that is compared.
type View = (Vec<(u32, u32)>, Vec<u32>, String);

/// The results of [`Peer::list_entries`] in a run, each with its member if that is known.
type ExpectedEntries = Vec<(Option<usize>, Vec<(u32, u32)>)>;

fn get_view(peer: &Peer) -> View {
    (
        peer.list_entries(),
        peer.flags.keys().copied().collect(),
        peer.storage.describe_contents(),
    )
}

impl Subject {
    /// Describes the program of `seed`. `kinds` are `peer`, `replica` and `majority`.
    pub fn new<C: Call<Response = u32> + Clone>(
        seed: u64,
        system: System,
        kinds: [NodeKind; 3],
        request: C,
    ) -> Self {
        let create_client = Box::new(move |target: Target| {
            let create_report = |response: Option<&u32>| {
                Some(report::Request {
                    response: response.copied(),
                })
            };
            Client::new()
                .send(target.clone(), request.clone())
                .send_after::<C, _>(target, create_report)
        });
        Self {
            seed,
            source: print_extended_program(seed),
            system,
            kinds,
            create_client,
            search_time_limit: Duration::MAX,
            state_limit_factor: 1,
        }
    }

    /// Returns whether the program is small enough for concurrent requests.
    pub fn is_small(&self) -> bool {
        self.source.lines().count() <= SMALL_LINE_COUNT
    }

    fn is_symmetric(&self) -> bool {
        self.source.contains("node peer { Peer }")
    }

    fn has_request_clause(&self) -> bool {
        !self
            .source
            .contains("on request run() -> u32 at n0: Peer {")
    }

    /// Compares the runs at `run_indices` with the checker. It skips those that `planted` cannot affect.
    pub fn compare_runs(
        &self,
        run_indices: std::ops::Range<u64>,
        planted: Option<PlantedDifference>,
    ) -> Report {
        let mut report = Report {
            seed: self.seed,
            ..Report::default()
        };
        for run_index in run_indices {
            let plan = Plan {
                loses_synced_record: planted == Some(PlantedDifference::LostRecord),
                duplicates_volatile_messages: planted == Some(PlantedDifference::DuplicatedMessage),
                ..self.draw_plan(run_index)
            };
            if planted.is_some_and(|planted| !planted.can_affect(&plan)) {
                continue;
            }
            match catch_unwind(AssertUnwindSafe(|| {
                Cluster::run_plan(&self.system, &self.kinds, &plan)
            })) {
                Ok(cluster) => self.compare_outcomes(&plan, cluster, planted, &mut report),
                Err(_) => report.verdicts.push((
                    OutcomeKind::FinalState,
                    Verdict::Failed(format!("a node panicked in {plan:?}")),
                )),
            }
        }
        report
    }

    /// Compares two concurrent requests with the global program. Both drivers run the same projection,
    /// so they agree on its mistakes.
    pub fn check_projection(&self) -> Result<(), String> {
        let plan = Plan {
            client_count: 2,
            ..Plan::default()
        };
        let scenario = self.create_scenario(&plan, &Counts::default(), None);
        check_traces(
            &self.system,
            &scenario.limit_timeouts(UNLIMITED).allow_deadlock(),
        )
        .map_err(|cause| format!("seed {}: {cause}", self.seed))
    }

    fn draw_plan(&self, run_index: u64) -> Plan {
        let seed = self.seed << 16 | run_index;
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        let is_replicated = run_index % 3 == 2;
        let mut limits = Vec::new();
        if self.source.contains("durable ") && random.random() {
            limits.push(("Node.mailbox_limit", 1));
            limits.extend(
                random
                    .random_bool(0.7)
                    .then_some(("Node.unacknowledged_limit", 1)),
            );
        }
        let allows_two_clients = self.is_small() || self.has_request_clause();
        let disk_fault = [Disk::Old, Disk::Empty][(self.seed + run_index / 4) as usize % 2];
        Plan {
            seed,
            disk_fault: (run_index % 4 == 3 && !is_replicated).then_some(disk_fault),
            has_hints: ["record_hint", "is_batch_due"]
                .iter()
                .any(|name| self.source.contains(name)),
            has_responders: self.source.contains("defer "),
            client_count: 1 + usize::from(
                self.seed >= FIRST_ENDING_SEED || allows_two_clients && random.random_bool(0.25),
            ),
            has_reports: true,
            is_replicated,
            restart_count: usize::from(is_replicated || random.random())
                + usize::from(random.random_bool(0.1)),
            is_lossy: random.random_bool(0.3),
            is_slow: random.random_bool(0.3),
            // With the short one, sweeps race with every stage, and a slow peer is abandoned.
            abandon_timeout: if random.random() {
                DELAY / 2
            } else {
                DELAY * 5
            },
            limits,
            ..Plan::default()
        }
    }

    /// Returns the scenario that has the nodes and clients of `plan`, and the budgets of `counts`.
    fn create_scenario(
        &self,
        plan: &Plan,
        counts: &Counts,
        planted: Option<PlantedDifference>,
    ) -> Scenario {
        let is_replicated =
            plan.is_replicated && planted != Some(PlantedDifference::NoDeposedLeader);
        let kind = &self.kinds[usize::from(is_replicated)];
        let losses = [
            Mechanism::VolatileLoss,
            Mechanism::LossInCrash,
            Mechanism::InterruptedRequest,
            Mechanism::DeferredRefusal,
        ];
        // A limit stops counting a request without a responder by an abandonment.
        let expired_count = counts.get(Mechanism::DeferredRefusal)
            * usize::from(plan.client_count > 1 && self.has_request_clause());
        let group_count = if plan.is_replicated { MEMBER_COUNT } else { 1 };
        let mut scenario = Scenario::new("differential")
            .add_groups(kind.clone(), group_count, MEMBER_COUNT / group_count)
            .limit_starts("expire", UNLIMITED)
            .limit_starts("ring", UNLIMITED)
            .allow_losses(losses.map(|loss| counts.get(loss)).iter().sum())
            .limit_timeouts(counts.get(Mechanism::Timeout))
            .limit_abandonments(counts.get(Mechanism::Abandonment) + expired_count)
            .allow_restarts(
                kind.name,
                counts.get(Mechanism::Crash) + counts.get(Mechanism::Failover),
                &[plan.disk_fault.unwrap_or(Disk::Intact)],
            );
        if planted == Some(PlantedDifference::NoAbandonment) {
            scenario = scenario.limit_abandonments(0);
        }
        if is_replicated {
            scenario = scenario.run_unreplicated(kind.name);
        }
        if is_replicated && self.source.contains("request_entries") {
            scenario = scenario.allow_archived_entries();
        }
        if self.source.contains("on timer close") {
            scenario = scenario.limit_starts("close", counts.get(Mechanism::ScopeFailure));
        }
        for _ in 0..plan.client_count {
            scenario = scenario.add_client((self.create_client)(Target::node(kind.name, 0)));
        }
        scenario
    }

    /// For each outcome, checks the property that it never occurs, and expects a violation.
    fn compare_outcomes(
        &self,
        plan: &Plan,
        mut cluster: Cluster,
        planted: Option<PlantedDifference>,
        report: &mut Report,
    ) {
        let views =
            Vec::from_iter((0..MEMBER_COUNT).map(|member| get_view(cluster.get_peer(member))));
        let counts = &cluster.counts;
        let base = self.create_scenario(plan, counts, planted);
        let safety = base.clone().allow_deadlock();
        let list_expected_entries = |kind| {
            let deposed = cluster
                .deposed_entries
                .iter()
                .filter(|_| kind == OutcomeKind::DeposedState);
            let others = deposed
                .chain(&cluster.lost_entries)
                .map(|entries| (None, entries.clone()));
            let finals = views
                .iter()
                .enumerate()
                .map(|(member, view)| (Some(member), view.0.clone()));
            ExpectedEntries::from_iter(finals.chain(others))
        };
        let final_state = match self.is_symmetric() {
            true => forbid_permuted_views(safety.clone(), views.clone()),
            false => forbid_views(safety.clone(), views.clone()),
        };
        let mut scenarios = vec![(OutcomeKind::FinalState, final_state.clone())];
        if planted.is_none() && report.verdicts.is_empty() {
            scenarios.push((OutcomeKind::UnprunedState, final_state.clone()));
        }
        if planted.is_none() && (self.seed + plan.seed).is_multiple_of(4) {
            scenarios.push((OutcomeKind::DecoupledState, final_state));
        }
        for entries in &cluster.deposed_entries {
            let scenario = safety
                .clone()
                .set_parameter("forbidden_hash", hash_entries(entries));
            scenarios.push((OutcomeKind::DeposedState, scenario));
        }
        let collection_count = counts
            .get(Mechanism::Collection)
            .max(counts.get(Mechanism::DurableAbandonment));
        let limits = plan
            .limits
            .iter()
            .filter(|_| planted != Some(PlantedDifference::NoFlowControl));
        let limits = Vec::from_iter(limits);
        // The collector and flow control multiply the states, and few outcomes need them.
        let mut stages = vec![
            (0, 0),
            (0, collection_count.min(1)),
            (0, collection_count),
            (limits.len(), 0),
            (limits.len(), collection_count),
        ];
        stages.sort();
        stages.dedup();
        let decide_outcome = |kind, scenario: &Scenario, report: &mut Report| {
            let mut verdict = Verdict::Undecided;
            for &(limit_count, collection_count) in &stages {
                let scenario = scenario.clone().limit_collections(collection_count);
                let scenario = limits[..limit_count]
                    .iter()
                    .fold(scenario, |scenario, limit| {
                        scenario.set_parameter(limit.0, limit.1)
                    });
                // The checker applies no symmetry to a scenario with sweeps.
                let reductions = Reductions {
                    symmetry: collection_count == 0,
                    ..Reductions::ALL
                };
                verdict = self.search_outcome(
                    kind,
                    &scenario,
                    &list_expected_entries(kind),
                    reductions,
                    report,
                );
                let needs_flow_control = kind == OutcomeKind::PendingRequest && limit_count == 0;
                if verdict == Verdict::Reached
                    || verdict == Verdict::Undecided && !needs_flow_control
                {
                    break;
                }
            }
            verdict
        };
        let mut verdicts = Vec::new();
        for (kind, scenario) in scenarios {
            let mut verdict = decide_outcome(kind, &scenario, report);
            // Without a duplicate, a durable message reaches a deposed leader only before its successor.
            // A node that has lost a received message with its disk gets it again only as a duplicate too.
            let cause = match kind {
                OutcomeKind::DeposedState => Mechanism::DeposedLeaderCopy,
                _ => Mechanism::DeliveryAfterDiskFault,
            };
            for copy_count in 1..=counts.get(cause) {
                if matches!(verdict, Verdict::Failed(_))
                    && decide_outcome(kind, &scenario.clone().allow_duplicates(copy_count), report)
                        == Verdict::Reached
                {
                    verdict = Verdict::Reached;
                }
            }
            verdicts.push((kind, verdict));
        }
        if cluster.has_pending_request() {
            // This search is not pruned, so it first runs without faults.
            let fault_free = self.create_scenario(plan, &Counts::default(), planted);
            let kind = OutcomeKind::PendingRequest;
            let mut verdict = decide_outcome(kind, &self.allow_leaks(fault_free), report);
            if verdict != Verdict::Reached {
                verdict = decide_outcome(kind, &self.allow_leaks(base), report);
            }
            verdicts.push((kind, verdict));
        }
        for (kind, mut verdict) in verdicts {
            if let Verdict::Failed(cause) = &mut verdict {
                *cause += &format!(
                    "; {plan:?} with {counts:?} ends in {views:?} and {:?}",
                    cluster.deposed_entries
                );
            }
            if kind == OutcomeKind::FinalState && verdict != Verdict::Undecided {
                report.counts.add_all(counts);
            }
            report.verdicts.push((kind, verdict));
        }
    }

    fn allow_leaks(&self, scenario: Scenario) -> Scenario {
        let procedures = self
            .source
            .lines()
            .filter_map(|line| Some(line.split_once("procedure ")?.1.split_once('(')?.0));
        procedures
            .chain(["run", "compute", "answer"])
            .fold(scenario, Scenario::allow_waiting_frames)
    }

    fn search_outcome(
        &self,
        kind: OutcomeKind,
        scenario: &Scenario,
        expected: &ExpectedEntries,
        reductions: Reductions,
        report: &mut Report,
    ) -> Verdict {
        let is_permuted = reductions.symmetry && self.is_symmetric();
        let is_pruned = !matches!(
            kind,
            OutcomeKind::UnprunedState | OutcomeKind::PendingRequest
        );
        let pruned =
            is_pruned.then(|| require_prefixes(scenario.clone(), expected.clone(), is_permuted));
        let machine =
            match SystemMachine::new(&self.system, pruned.as_ref().unwrap_or(scenario), &[]) {
                Ok(machine) => machine,
                Err(cause) => return Verdict::Failed(format!("the scenario is invalid: {cause}")),
            };
        let (machine, state_limit): (Arc<dyn Machine>, _) = match kind {
            OutcomeKind::DeposedState => (Arc::new(PrunedMachine(machine)), DEPOSED_STATE_LIMIT),
            OutcomeKind::FinalState | OutcomeKind::DecoupledState => {
                (Arc::new(PrunedMachine(machine)), STATE_LIMIT)
            }
            OutcomeKind::UnprunedState => (Arc::new(machine), UNPRUNED_STATE_LIMIT),
            // A halted node would cause deadlocks of its own.
            OutcomeKind::PendingRequest => (Arc::new(machine), STATE_LIMIT),
        };
        let options = SearchOptions {
            progress: Arc::new(Progress::with_state_limit(
                state_limit * self.state_limit_factor,
            )),
            reductions,
            ..SearchOptions::default()
        };
        // The programs are deterministic, so no step is repeated.
        let watchdog = Arc::<Watchdog>::default();
        let transitions = Transitions::with_watchdog(machine, watchdog.clone(), 0);
        let engine = match kind {
            OutcomeKind::DecoupledState => Engine::Decoupled,
            _ => Engine::Stateful,
        };
        transitions.enable_symmetry_verification(engine, &options);

        let (progress, time_limit) = (&options.progress, self.search_time_limit);
        let exploration = std::thread::scope(|scope| {
            // The end of the search drops the sender, which wakes the thread.
            let (_sender, receiver) = mpsc::channel::<()>();
            let watchdog = &watchdog;
            scope.spawn(move || {
                _ = receiver.recv_timeout(time_limit);
                progress.request_stop("the time limit was reached");
                // An engine polls that request only between states.
                if receiver.recv_timeout(time_limit) == Err(mpsc::RecvTimeoutError::Timeout) {
                    watchdog.cancel_calls(Duration::MAX);
                }
            });
            catch_unwind(AssertUnwindSafe(|| {
                check_machine(&transitions, engine, &options)
            }))
        });
        if watchdog.has_interrupted_call() {
            return Verdict::Undecided;
        }
        let exploration = exploration.unwrap_or_else(|payload| resume_unwind(payload));
        report.state_count += exploration.state_count;
        // A counterexample is valid even after a refutation.
        let is_refuted = transitions.get_asymmetry().is_some();
        if exploration.counterexample.is_some() {
            let mut nodes = transitions.get_layout().nodes.iter();
            let has_class = nodes.any(|node| node.symmetry_class.is_some());
            report.counts.add(
                Mechanism::Symmetry,
                (is_permuted && has_class && !is_refuted).into(),
            );
        } else if is_refuted || is_permuted && is_pruned && exploration.incomplete_reason.is_some()
        {
            // Without symmetry, each node is pruned by its own entries, which leaves fewer states.
            report
                .counts
                .add(Mechanism::RefutedSymmetry, is_refuted.into());
            let reductions = Reductions {
                symmetry: false,
                ..reductions
            };
            return self.search_outcome(kind, scenario, expected, reductions, report);
        }
        match exploration.counterexample.map(|found| found.violation) {
            Some(violation) if is_expected(kind, &violation) => Verdict::Reached,
            Some(violation) if violation.kind == ViolationKind::Undecided => Verdict::Undecided,
            Some(violation) => Verdict::Failed(format!("the checker reports `{violation}`")),
            None if exploration.incomplete_reason.is_some() => Verdict::Undecided,
            None => Verdict::Failed("a complete search passes".into()),
        }
    }
}

/// Adds the invariant that the members never have `views`.
fn forbid_views(scenario: Scenario, views: Vec<View>) -> Scenario {
    // A view that changes only in the final state leaves the other steps to the reductions.
    let is_final = move |node: &NodeView| {
        let (peer, expected) = (
            node.get_role::<Peer>()?,
            &views[node.get_member().get_node_index()?],
        );
        Some(peer.records.len() == expected.0.len() && get_view(peer) == *expected)
    };
    scenario.add_global_invariant("some state is not final", is_final, |flags: &[bool]| {
        flags.contains(&false)
    })
}

/// Adds the invariant that the members never have a permutation of `views`.
fn forbid_permuted_views(scenario: Scenario, mut views: Vec<View>) -> Scenario {
    views.sort();
    let find_index = |views: &[View], view: &View| views.iter().position(|other| other == view);
    let expected = Vec::from_iter(views.iter().map(|view| find_index(&views, view)));
    scenario.add_global_invariant(
        "some state is not final",
        move |node: &NodeView| {
            let peer = node.get_role::<Peer>()?;
            let has_final_length = views.iter().any(|view| view.0.len() == peer.records.len());
            Some(
                has_final_length
                    .then(|| find_index(&views, &get_view(peer)))
                    .flatten(),
            )
        },
        move |indices: &[Option<usize>]| {
            let mut indices = indices.to_vec();
            indices.sort();
            indices != expected
        },
    )
}

/// Adds the invariant that the entries of each node are a prefix of its own in `expected`, or with
/// `is_permuted` of those of an interchangeable node. Node 0 has the clients, and is not one.
fn require_prefixes(scenario: Scenario, expected: ExpectedEntries, is_permuted: bool) -> Scenario {
    let get_class = move |index: usize| if is_permuted { index.min(1) } else { index };
    scenario.add_node_invariant(PREFIX_INVARIANT, move |node| {
        let peer = node.get_role::<Peer>().expect("every node is a peer");
        let (entries, class) = (
            peer.list_entries(),
            node.get_member().get_node_index().map(get_class),
        );
        expected.iter().any(|(member, expected)| {
            (member.is_none() || member.map(get_class) == class) && expected.starts_with(&entries)
        })
    })
}

fn is_expected(kind: OutcomeKind, violation: &Violation) -> bool {
    match kind {
        OutcomeKind::FinalState | OutcomeKind::UnprunedState | OutcomeKind::DecoupledState => {
            violation.kind == ViolationKind::Invariant
        }
        OutcomeKind::PendingRequest => matches!(
            violation.kind,
            ViolationKind::Deadlock | ViolationKind::Livelock
        ),
        OutcomeKind::DeposedState => violation.message.contains(FORBIDDEN_HASH_MESSAGE),
    }
}

/// The `main` of a batch: prints the report of each subject as one line of JSON. The first argument
/// of the process, if any, names a [`PlantedDifference`].
pub fn print_reports(subjects: Vec<Subject>) {
    let parse_name = |name: String| {
        clap::ValueEnum::from_str(&name, false).expect("the argument names a planted difference")
    };
    let planted = std::env::args().nth(1).map(parse_name);
    for mut subject in subjects {
        subject.search_time_limit = SEARCH_TIME_LIMIT;
        subject.state_limit_factor = FULL_RUN_LIMIT_FACTOR;
        let report = serde_json::to_string(&subject.compare_runs(0..RUN_COUNT, planted));
        println!("{}", report.expect("a report has a JSON form"));
    }
}
