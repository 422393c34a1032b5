//! Compares the executions of one compiled program with its reference semantics.

use crate::explore::{Exploration, create_execution, explore_scenario, observe_records};
use crate::peer::DELAY;
use crate::production::{Cluster, MEMBER_COUNT, Mechanism, Plan};
use crate::source::{PATH_LIMIT, generate_program, print_program};
use pavane::checker::conformance::check_conformance;
use pavane::checker::prelude::*;
use pavane::checker::search::SearchOptions;
use pavane::checker::system::SystemMachine;
use pavane::{Call, NodeKind, System};
use pavane_semantics::behaviour::Execution;
use pavane_semantics::program::{NODE_COUNT, Program};
use pavane_semantics::{Completion, allows_execution, list_behaviours, list_step_predecessors};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashSet};

/// The greatest number of states of one exploration.
const STATE_LIMIT: usize = 20_000;

/// The greatest number of states of an exploration with two faults.
const SAMPLED_STATE_LIMIT: usize = 1_000;

const TRACED_SCHEDULE_COUNT: u64 = 20;

const SIMULATED_SCHEDULE_COUNT: u64 = 32;

const CONCURRENT_SCHEDULE_COUNT: u64 = 8;
const CONCURRENT_CLIENT_COUNT: usize = 3;

/// A compiled random program.
pub struct Subject {
    seed: u64,
    system: System,
    kind: NodeKind,
    scenario: Scenario,
}

/// The result of [`Subject::check_conformance`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The seed of the program.
    pub seed: u64,
    /// How the projection differs from the global program.
    pub failure: Option<String>,
    /// What `pavane check --conformance` reports.
    pub trace_failure: Option<String>,
    /// The entries that the collector of durable frames removed, in all simulated runs.
    pub collected_count: usize,
    /// Whether the fault-free and every single-fault exploration were exhaustive, and every
    /// execution of theirs was decided.
    pub is_exhaustive: bool,
    /// The states of all explorations.
    pub state_count: usize,
    /// The executions that were compared with the reference semantics.
    pub execution_count: usize,
    /// The fault-free behaviours of the global program.
    pub behaviour_count: usize,
}

impl Report {
    /// Returns the failure of either comparison.
    pub fn get_failure(&self) -> Option<&String> {
        self.failure.as_ref().or(self.trace_failure.as_ref())
    }
}

/// Prints the report of each subject as one line of JSON. It is the `main` of a batch.
pub fn print_reports(subjects: Vec<Subject>) {
    for subject in subjects {
        let report = serde_json::to_string(&subject.check_conformance());
        println!("{}", report.expect("a report has a JSON form"));
    }
}

impl Subject {
    /// Describes the program of `seed` by the items that the compiler generated for it.
    pub fn new<C: Call<Response = u32>>(
        seed: u64,
        system: System,
        kind: NodeKind,
        request: C,
    ) -> Self {
        let scenario = observe_records(Scenario::new("random"))
            .limit_other_starts(0)
            .add_nodes(kind.clone(), NODE_COUNT as usize)
            .add_request(Target::node("peer", 0), request)
            .limit_timeouts(UNLIMITED)
            .limit_abandonments(0)
            .allow_losses(0)
            .add_monitor("response", |response: &mut Option<u32>, observation| {
                *response = response.or(observation.get_response::<C>().map(|pair| pair.1));
                Ok(())
            });
        Self {
            seed,
            system,
            kind,
            scenario,
        }
    }

    /// Like [`Self::new`], for a program with marks whose version `number` is the program of `seed`.
    pub fn select_version<C: Call<Response = u32>>(
        seed: u64,
        system: System,
        kind: NodeKind,
        request: C,
        number: u16,
    ) -> Self {
        let version = pavane::ClusterVersion {
            protocol: number,
            ..system.get_version()
        };
        Self::new(
            seed,
            system.select_version(version),
            kind.select_version(version),
            request,
        )
    }

    /// Explores the program without faults and with each kind of fault.
    pub fn check_conformance(&self) -> Report {
        let program = generate_program(self.seed);
        let mut comparison = Comparison {
            subject: self,
            source: print_program(&program),
            program,
            state_limit: STATE_LIMIT,
            compared: HashSet::new(),
            report: Report {
                seed: self.seed,
                is_exhaustive: true,
                ..Report::default()
            },
        };
        let failure = comparison.compare_scenarios().err();
        let trace_failure = comparison.compare_traces().err();
        Report {
            failure,
            trace_failure,
            ..comparison.report
        }
    }
}

/// Requires the traces of random schedules of `scenario` to follow the global program.
pub(crate) fn check_traces(system: &System, scenario: &Scenario) -> Result<(), String> {
    let machine = SystemMachine::new(system, scenario, &[])?;
    let options = SearchOptions {
        schedule_count: TRACED_SCHEDULE_COUNT,
        depth_limit: 500,
        ..SearchOptions::default()
    };
    check_conformance(system, machine, &options)
        .violation
        .map_or(Ok(()), Err)
}

struct Comparison<'a> {
    subject: &'a Subject,
    program: Program,
    source: String,
    state_limit: usize,
    compared: HashSet<(Execution, Completion)>,
    report: Report,
}

impl Comparison<'_> {
    fn compare_scenarios(&mut self) -> Result<(), String> {
        let behaviours =
            list_behaviours(&self.program, PATH_LIMIT).expect("`list_seeds` selected the program");
        self.report.behaviour_count = behaviours.complete.len();
        let completion = if behaviours.can_block {
            Completion::Prefix
        } else {
            Completion::Whole
        };
        let base = &self.subject.scenario;
        let machine = SystemMachine::new(&self.subject.system, base, &[])?;
        if self.program.is_durable && behaviours.can_block && machine.is_collector_idle() {
            return Err("the program can block, but the checker assumes an idle collector".into());
        }
        let exploration = self.compare_executions("no fault", base, completion)?;
        self.compare_simulations(completion)?;
        self.compare_concurrent_requests(completion)?;
        let found = BTreeSet::from_iter(exploration.executions.keys().map(Execution::to_behaviour));
        if exploration.is_complete
            && let Some(missing) = behaviours.complete.difference(&found).next()
        {
            return Err(format!(
                "no fault: a behaviour of the global program never occurs: {missing:?}"
            ));
        }
        if self.source.contains("scope ") {
            self.compare_executions(
                "a failed scope",
                &base.clone().limit_starts("close", 1),
                completion,
            )?;
        }
        if !exploration.is_complete {
            return Ok(());
        }
        // A crash must not keep a durable instance from running to its end.
        let completion = if self.program.is_durable {
            completion
        } else {
            Completion::Prefix
        };
        let allow_crashes = |count| base.clone().allow_restarts("peer", count, &[Disk::Intact]);
        self.compare_executions("one crash", &allow_crashes(1), completion)?;
        if !self.program.is_durable {
            self.compare_executions("one loss", &base.clone().allow_losses(1), completion)?;
            self.compare_executions(
                "one abandonment",
                &base.clone().limit_abandonments(1),
                completion,
            )?;
        }
        // Pairs of faults are sampled, not exhausted. Their budget also bounds retransmissions, so an
        // execution may end early.
        let is_exhaustive = self.report.is_exhaustive;
        self.state_limit = SAMPLED_STATE_LIMIT;
        self.compare_executions("two crashes", &allow_crashes(2), completion)?;
        let scenario = match self.program.is_durable {
            true => allow_crashes(1).allow_duplicates(1),
            false => allow_crashes(1).limit_abandonments(1),
        };
        self.compare_executions("a crash and another fault", &scenario, Completion::Prefix)?;
        self.report.is_exhaustive = is_exhaustive;
        Ok(())
    }

    /// Requires production nodes to reclaim every entry, and no frame that could still run.
    fn compare_simulations(&mut self, completion: Completion) -> Result<(), String> {
        let (Subject { system, kind, .. }, is_durable) = (self.subject, self.program.is_durable);
        let completion = if is_durable {
            completion
        } else {
            Completion::Prefix
        };
        for schedule in 0..SIMULATED_SCHEDULE_COUNT {
            let has_faults = schedule % 2 == 1;
            let plan = Plan {
                seed: self.subject.seed * SIMULATED_SCHEDULE_COUNT + schedule,
                client_count: 1,
                restart_count: if has_faults {
                    1 + schedule as usize % 3
                } else {
                    0
                },
                is_lossy: has_faults,
                is_slow: true,
                // A short timeout makes sweeps race with every stage of a durable instance.
                abandon_timeout: if is_durable { DELAY / 5 } else { DELAY * 5 },
                // Each durable frame then pauses until all of its messages are acknowledged.
                limits: Vec::from_iter(
                    (schedule % 4 >= 2).then_some(("Node.unacknowledged_limit", 1)),
                ),
                ..Plan::default()
            };
            let mut cluster = Cluster::run_plan(system, std::slice::from_ref(kind), &plan);
            let leaks = cluster.list_leaks();
            if !leaks.is_empty() {
                return Err(format!("simulation {schedule}: never reclaimed: {leaks:?}"));
            }
            self.report.collected_count += cluster.counts.get(Mechanism::Collection);
            let response = cluster.list_responses()[0];
            let list_records = |member| {
                cluster
                    .get_peer(member)
                    .records
                    .iter_from(0)
                    .cloned()
                    .collect()
            };
            let execution = create_execution((0..MEMBER_COUNT).map(list_records), response);
            // A crash before the first sync loses the request itself.
            let causes = [Mechanism::InterruptedRequest, Mechanism::UnsyncedRecordLoss];
            if execution.histories.is_empty()
                && causes.iter().all(|&cause| cluster.counts.get(cause) > 0)
            {
                continue;
            }
            if let Ok(false) = allows_execution(&self.program, &execution, completion) {
                return Err(format!(
                    "simulation {schedule}: the global program does not allow {execution:?}"
                ));
            }
        }
        Ok(())
    }

    /// Requires each of several concurrent requests to get a result that its own `return` has logged,
    /// and to run no code inside a step of another.
    fn compare_concurrent_requests(&self, completion: Completion) -> Result<(), String> {
        let Subject {
            system, kind, seed, ..
        } = self.subject;
        let request = self.source.split("procedure ").next().unwrap_or_default();
        let predecessors = list_step_predecessors(&self.program);
        for schedule in 0..CONCURRENT_SCHEDULE_COUNT {
            let plan = Plan {
                seed: seed * CONCURRENT_SCHEDULE_COUNT + schedule,
                client_count: CONCURRENT_CLIENT_COUNT,
                abandon_timeout: DELAY * 15,
                ..Plan::default()
            };
            let mut cluster = Cluster::run_plan(system, std::slice::from_ref(kind), &plan);
            for member in 0..MEMBER_COUNT {
                let records = Vec::from_iter(cluster.get_peer(member).records.iter_from(0));
                for pair in records.windows(2) {
                    let (previous, record) = (pair[0], pair[1]);
                    if let Some(&tag) = predecessors.get(&record.tag)
                        && (previous.frame, previous.tag) != (record.frame, tag)
                    {
                        return Err(format!(
                            "concurrent schedule {schedule}: {previous:?} splits the step from tag {tag} to {record:?}"
                        ));
                    }
                }
            }
            let mut results = cluster.get_peer(0).list_entries();
            results.retain(|(tag, _)| {
                request.contains(&format!("return n0.(self.log(context, {tag},"))
            });
            let responses = cluster.list_responses();
            for &response in &responses {
                match results.iter().position(|result| Some(result.1) == response) {
                    Some(index) => _ = results.remove(index),
                    None if response.is_none() && completion == Completion::Prefix => {}
                    None => {
                        return Err(format!(
                            "concurrent schedule {schedule}: no `return` gave {response:?} of {responses:?}"
                        ));
                    }
                }
            }
        }
        Ok(())
    }

    /// Runs the check of `pavane check --conformance`, so that the random programs test it too.
    fn compare_traces(&self) -> Result<(), String> {
        let scenario = self.subject.scenario.clone().allow_deadlock();
        let scenario = scenario
            .allow_restarts("peer", 1, &[Disk::Intact])
            .limit_abandonments(1)
            .limit_starts("close", 1);
        check_traces(&self.subject.system, &scenario)
    }

    fn compare_executions(
        &mut self,
        faults: &str,
        scenario: &Scenario,
        completion: Completion,
    ) -> Result<Exploration, String> {
        let exploration = explore_scenario(&self.subject.system, scenario, self.state_limit)
            .map_err(|violation| format!("{faults}: a step failed: {violation}"))?;
        self.report.state_count += exploration.state_count;
        self.report.is_exhaustive &= exploration.is_complete;
        for (execution, remainder) in &exploration.executions {
            if !self.compared.insert((execution.clone(), completion)) {
                continue;
            }
            self.report.execution_count += 1;
            let description = || format!("{execution:?}, which leaves {remainder:?}");
            match allows_execution(&self.program, execution, completion) {
                Ok(true) => {}
                Ok(false) => {
                    return Err(format!(
                        "{faults}: the global program does not allow {}",
                        description()
                    ));
                }
                Err(_) => {
                    self.report.is_exhaustive = false;
                    break;
                }
            }
        }
        // A frame inside a `scope` still waits for its condition, and a volatile one that an
        // interruption left waiting needs an abandonment. The simulations include both.
        let may_wait = self.source.contains("scope ")
            || self.source.contains("within ") && !self.program.is_durable;
        let mut remainders = exploration.executions.values();
        if completion == Completion::Whole
            && !may_wait
            && let Some(frames) = remainders.find(|frames| !frames.is_empty())
        {
            return Err(format!("{faults}: an execution ends with {frames:?}"));
        }
        Ok(exploration)
    }
}
