//! Requires the checker to reach whatever production nodes do with a program.
//!
//! Each run on production nodes is followed by searches whose budgets are the faults of that run.
//! See `docs/assumptions.md`.

use crate::extension::print_extended_program;
use crate::peer::{DELAY, FORBIDDEN_HASH_MESSAGE, Peer};
use crate::production::{Cluster, Counts, MEMBER_COUNT, Mechanism, Plan};
use crate::services::report;
use pavane::{Call, NodeKind, System};
use pavane_checker::prelude::*;
use pavane_checker::run::check_machine;
use pavane_checker::search::{Progress, SearchOptions};
use pavane_checker::system::SystemMachine;
use pavane_checker::transitions::Transitions;
use pavane_checker::violation::{Violation, ViolationKind};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

/// The number of runs of each program.
pub const RUN_COUNT: u64 = 8;

/// The number of states after which a search is undecided.
const STATE_LIMIT: u64 = 20_000;

/// A program with at most this many lines gets two concurrent requests in some runs.
const SMALL_LINE_COUNT: usize = 30;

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
            Self::LostRecord => plan.restart_count > 0 && !plan.is_replicated,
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
    /// The search stopped at its limit of states.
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
}

/// The part of a member's state that is compared.
type View = (Vec<(u32, u32)>, Vec<u32>, String);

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
        }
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
        let is_small = self.source.lines().count() <= SMALL_LINE_COUNT;
        Plan {
            seed,
            client_count: 1 + usize::from(is_small && random.random_bool(0.25)),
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
        let mut scenario = Scenario::new("differential")
            .add_groups(kind.clone(), MEMBER_COUNT, 1)
            .limit_starts("expire", UNLIMITED)
            .limit_timeouts(counts.get(Mechanism::Timeout))
            .limit_abandonments(counts.get(Mechanism::Abandonment))
            .allow_restarts(kind.name, plan.restart_count, &[Disk::Intact]);
        if planted == Some(PlantedDifference::NoAbandonment) {
            scenario = scenario.limit_abandonments(0);
        }
        if is_replicated {
            scenario = scenario.run_unreplicated(kind.name);
        }
        if self.source.contains("on timer close") {
            scenario = scenario.limit_starts("close", counts.get(Mechanism::ScopeFailure));
        }
        for &(name, limit) in plan
            .limits
            .iter()
            .filter(|_| planted != Some(PlantedDifference::NoFlowControl))
        {
            scenario = scenario.set_parameter(name, limit);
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
        let description = format!("{plan:?} with {:?} ends in {views:?}", cluster.counts);
        let base = self.create_scenario(plan, &cluster.counts, planted);
        // A view that changes only in the final state leaves the other steps to the reductions.
        let is_final = move |node: &NodeView| {
            let (peer, expected) = (
                node.get_role::<Peer>()?,
                &views[node.get_member().get_node_index()?],
            );
            (peer.records.len() == expected.0.len() && get_view(peer) == *expected).then_some(())
        };
        let holds = |views: &[()]| views.len() < MEMBER_COUNT;
        let safety = base.clone().allow_deadlock();
        let mut scenarios = vec![(
            OutcomeKind::FinalState,
            safety
                .clone()
                .add_global_invariant("some state is not final", is_final, holds),
        )];
        for &hash in &cluster.deposed_hashes {
            scenarios.push((
                OutcomeKind::DeposedState,
                safety.clone().set_parameter("forbidden_hash", hash),
            ));
        }
        if cluster.has_pending_request() {
            let procedures = self
                .source
                .lines()
                .filter_map(|line| Some(line.split_once("procedure ")?.1.split_once('(')?.0));
            let scenario = procedures
                .chain(["run", "compute"])
                .fold(base, Scenario::allow_waiting_frames);
            let loss_count = cluster.counts.get(Mechanism::VolatileLoss);
            scenarios.push((
                OutcomeKind::PendingRequest,
                scenario.allow_losses(loss_count),
            ));
        }
        for (kind, scenario) in scenarios {
            let verdict = match self.search_outcome(kind, &scenario, report) {
                Verdict::Failed(cause) => Verdict::Failed(format!("{cause}; {description}")),
                verdict => verdict,
            };
            if kind == OutcomeKind::FinalState && verdict != Verdict::Undecided {
                report.counts.add_all(&cluster.counts);
            }
            report.verdicts.push((kind, verdict));
        }
    }

    fn search_outcome(
        &self,
        kind: OutcomeKind,
        scenario: &Scenario,
        report: &mut Report,
    ) -> Verdict {
        let machine = match SystemMachine::new(&self.system, scenario, &[]) {
            Ok(machine) => Arc::new(machine),
            Err(cause) => return Verdict::Failed(format!("the scenario is invalid: {cause}")),
        };
        let options = SearchOptions {
            progress: Arc::new(Progress::with_state_limit(STATE_LIMIT)),
            ..SearchOptions::default()
        };
        // The programs are deterministic, so no step is repeated.
        let transitions = Transitions::with_watchdog(machine, Arc::default(), 0);
        let exploration = check_machine(&transitions, Engine::Stateful, &options);
        report.state_count += exploration.state_count;
        match exploration.counterexample.map(|found| found.violation) {
            Some(violation) if is_expected(kind, &violation) => Verdict::Reached,
            Some(violation) => Verdict::Failed(format!("the checker reports `{violation}`")),
            None if exploration.incomplete_reason.is_some() => Verdict::Undecided,
            None => Verdict::Failed("a complete search passes".into()),
        }
    }
}

fn is_expected(kind: OutcomeKind, violation: &Violation) -> bool {
    match kind {
        OutcomeKind::FinalState => violation.kind == ViolationKind::Invariant,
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
    for subject in subjects {
        let report = serde_json::to_string(&subject.compare_runs(0..RUN_COUNT, planted));
        println!("{}", report.expect("a report has a JSON form"));
    }
}
