//! Chooses the searches that decide a scenario. No choice drops a property or assumes a symmetry.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use pavane_html::Execution;

use super::supervisor::{Supervision, get_default_memory_bytes};
use super::{CheckArguments, Checker, DEFAULT_STEP_TIMEOUT, Reduction, ScenarioReport, Verdict};
use super::{check_machine, diagnosis, vacuity};
use crate::machine::Machine;
use crate::scenario::Scenario;
use crate::search::{Engine, Exploration, Progress, SearchOptions};
use crate::system::SystemMachine;
use crate::trace::{self, TraceStep};
use crate::transitions::Transitions;
use crate::violation::ViolationKind;

/// Without a chosen engine, a system of this many nodes also gets the other engines once the
/// stateful one has explored `DEFAULT_SWITCH_STATE_COUNT` states.
const DECOUPLED_NODE_COUNT: usize = 5;
const DEFAULT_SWITCH_STATE_COUNT: u64 = 30_000_000;
/// The stateful engine then gets this many times as many states to decide deadlocks.
const DEADLOCK_STATE_FACTOR: u64 = 10;

const DEADLOCK_UNDECIDED: &str = "decoupled search found no safety violation, but cannot decide \
    deadlocks and leaked frames; pass `--engine stateful`, or give them up with `allow_deadlock()` \
    or `set_engine(Engine::Decoupled)`";

/// What a search leaves, without interned ids.
pub(super) struct Finding {
    pub report: ScenarioReport,
    /// The schedule of the violation, and what its steps do.
    pub counterexample: Option<(Vec<TraceStep>, Execution)>,
    pub peak_steps: Vec<TraceStep>,
    has_reached_state_limit: bool,
    /// The code that refuted symmetry. Only a counterexample is valid then.
    asymmetry: Option<String>,
}

/// The searches of one scenario.
struct Strategy<'a> {
    checker: &'a Checker,
    scenario: &'a Scenario,
    machine: &'a Arc<dyn Machine>,
    arguments: CheckArguments,
    start: Instant,
    warnings: Vec<String>,
}

impl Checker {
    /// Searches `scenario`, and again with the collector of durable frames if that has work to do.
    pub(super) fn search_scenario(
        &self,
        scenario: &Scenario,
        machine: &Arc<SystemMachine>,
        arguments: &CheckArguments,
    ) -> Finding {
        let start = Instant::now();
        let finding = self.search_machine(scenario, &(machine.clone() as _), arguments, start);
        let report = &finding.report;
        let has_ended = match &report.violation {
            Some(violation) => violation.kind == ViolationKind::Vacuous,
            None => report.result == Verdict::Passed || report.engine == Engine::Random,
        };
        // The other engines cannot decide the probe, and the report prints the bound of 0.
        let decides_quiescence = !matches!(report.engine, Engine::Decoupled | Engine::Random);
        let has_probe_failed = || {
            machine.create_collector_probe().is_some_and(|probe| {
                let machine = self.create_machine(&probe, &arguments.volatile_field);
                machine.is_ok_and(|machine| {
                    let report = self
                        .search_machine(&probe, &(machine as _), arguments, start)
                        .report;
                    report
                        .violation
                        .is_some_and(|violation| violation.kind != ViolationKind::Vacuous)
                })
            })
        };
        if !(has_ended
            && machine.can_add_collection()
            && (machine.sample_unreachable_initiators()
                || decides_quiescence && has_probe_failed()))
        {
            return finding;
        }
        let scenario = scenario.clone().limit_collections(1);
        let machine = self.create_machine(&scenario, &arguments.volatile_field);
        // With 16 other budgets there is none left for it, and the report prints the bound of 0.
        machine.map_or(finding, |machine| {
            self.search_machine(&scenario, &(machine as _), arguments, start)
        })
    }

    fn search_machine(
        &self,
        scenario: &Scenario,
        machine: &Arc<dyn Machine>,
        arguments: &CheckArguments,
        start: Instant,
    ) -> Finding {
        let mut strategy = Strategy {
            checker: self,
            scenario,
            machine,
            arguments: arguments.clone(),
            start,
            warnings: Vec::new(),
        };
        let mut finding = strategy.run_engines();
        let report = &mut finding.report;
        report.warnings = strategy.warnings;
        let needs_quiescence =
            machine.get_layout().checks_quiescence && scenario.engine != Some(Engine::Decoupled);
        if report.result == Verdict::Passed && needs_quiescence && !report.has_checked_quiescence {
            report.result = Verdict::Incomplete;
            report.incomplete_reason = Some(DEADLOCK_UNDECIDED.to_owned());
        }
        finding
    }
}

impl Strategy<'_> {
    /// Runs the engine that was asked for, or else the stateful one, which decides every property.
    /// If many nodes prove too large for it, random schedules look for a violation, decoupled search
    /// decides safety, and the stateful engine gets a larger limit for the remaining properties.
    fn run_engines(&mut self) -> Finding {
        let (chosen, layout) = (
            self.arguments.engine.or(self.scenario.engine),
            self.machine.get_layout(),
        );
        if chosen.is_some()
            || self.scenario.variant_state_limit.is_some()
            || layout.requires_progress
            || layout.nodes.len() < DECOUPLED_NODE_COUNT
        {
            return self.run_engine(chosen.unwrap_or(Engine::Stateful), u64::MAX);
        }
        let state_limit = self
            .arguments
            .switch_after
            .unwrap_or(DEFAULT_SWITCH_STATE_COUNT);
        let stateful = self.run_engine(Engine::Stateful, state_limit);
        if !stateful.has_reached_state_limit {
            return stateful;
        }
        let random = self.run_engine(Engine::Random, u64::MAX);
        if random.report.result == Verdict::Violation {
            return random;
        }
        let mut decoupled = self.run_engine(Engine::Decoupled, u64::MAX);
        if decoupled.report.result == Verdict::Passed && layout.checks_quiescence {
            let stateful = self.run_engine(
                Engine::Stateful,
                state_limit.saturating_mul(DEADLOCK_STATE_FACTOR),
            );
            if stateful.report.result != Verdict::Incomplete {
                return stateful;
            }
        }
        decoupled.report.notes.push(format!(
            "the stateful engine ran first, and did not finish in {state_limit} states; `set_engine` skips that"
        ));
        decoupled
    }

    /// Runs `engine`, and again without symmetry if the code refutes it.
    fn run_engine(&mut self, engine: Engine, state_limit: u64) -> Finding {
        let finding = self.run_supervised(engine, state_limit);
        let Some(cause) = finding
            .asymmetry
            .as_ref()
            .filter(|_| finding.counterexample.is_none())
        else {
            return finding;
        };
        self.warnings.push(format!(
            "the search is slower, without symmetry, because {cause}"
        ));
        self.arguments.disable.push(Reduction::Symmetry);
        self.run_supervised(engine, state_limit)
    }

    fn run_supervised(&self, engine: Engine, state_limit: u64) -> Finding {
        let (arguments, scenario) = (&self.arguments, self.scenario.clone());
        let supervision = Supervision {
            progress_label: (!arguments.quiet).then(|| scenario.name.clone()),
            start: self.start,
            time_limit: arguments.time_limit,
            state_limit: scenario.variant_state_limit.unwrap_or(state_limit),
            memory_bytes: arguments.memory.unwrap_or_else(get_default_memory_bytes),
            step_timeout: arguments.step_timeout.unwrap_or(DEFAULT_STEP_TIMEOUT),
            repeat_count: 1,
        };
        let options =
            self.checker
                .create_options(&scenario, engine, arguments, supervision.memory_bytes);
        let result = supervision.run_job(self.machine, move |transitions, progress| {
            run_search(
                transitions,
                &scenario,
                engine,
                &SearchOptions {
                    progress,
                    ..options.clone()
                },
            )
        });
        result.unwrap_or_else(|progress| self.report_cancellation(engine, &progress))
    }

    fn report_cancellation(&self, engine: Engine, progress: &Progress) -> Finding {
        let reason = progress
            .get_stop_reason()
            .expect("a limit cancelled the job");
        let exploration = Exploration {
            incomplete_reason: Some(format!(
                "{reason} while user code was running; a shorter `--step-timeout` finds a step that never returns"
            )),
            state_count: progress.state_count.load(Ordering::Relaxed),
            transition_count: progress.transition_count.load(Ordering::Relaxed),
            ..Exploration::default()
        };
        let transitions = Transitions::with_watchdog(self.machine.clone(), Arc::default(), 0);
        Finding {
            report: ScenarioReport::new(&transitions, engine, &exploration),
            counterexample: None,
            peak_steps: Vec::new(),
            has_reached_state_limit: false,
            asymmetry: None,
        }
    }
}

/// Runs `engine` with its assumptions verified, and fails a pass that is vacuous.
fn explore_scenario(
    transitions: &Transitions,
    scenario: &Scenario,
    engine: Engine,
    options: &SearchOptions,
) -> Exploration {
    transitions.enable_symmetry_verification(engine, options);
    let mut exploration = check_machine(transitions, engine, options);
    options
        .progress
        .has_search_ended
        .store(true, Ordering::Relaxed);
    if let Ok(Ok(initial)) = transitions.run_guarded(0, |machine| machine.create_initial_state()) {
        transitions.record_sites(initial.sites.iter().copied());
        if exploration.counterexample.is_none()
            && exploration.incomplete_reason.is_none()
            && let Err(violation) = vacuity::check_vacuity(transitions, scenario, engine, &initial)
        {
            exploration.record_violation(violation, Vec::new);
        }
    }
    exploration
}

fn run_search(
    transitions: &Transitions,
    scenario: &Scenario,
    engine: Engine,
    options: &SearchOptions,
) -> Finding {
    let mut exploration = explore_scenario(transitions, scenario, engine, options);
    let asymmetry = transitions.get_asymmetry().cloned();
    let has_trace = |kind| !matches!(kind, ViolationKind::Vacuous | ViolationKind::JoinLaw);
    let mut counterexample = None;
    if let Some(found) = exploration
        .counterexample
        .as_mut()
        .filter(|found| has_trace(found.violation.kind))
    {
        *found = trace::minimize_counterexample(transitions, found);
        let steps = trace::record_steps(transitions, &found.steps);
        let execution = trace::replay_steps(transitions, &steps).execution;
        counterexample = Some((steps, execution));
    }
    let mut report = ScenarioReport::new(transitions, engine, &exploration);
    match report.result {
        Verdict::Passed => {
            report.estimated_orderings_log10 = crate::random::estimate_ordering_count(transitions)
        }
        Verdict::Incomplete if engine != Engine::Random => {
            report.diagnosis = Some(diagnosis::diagnose_explosion(transitions))
        }
        _ => {}
    }
    Finding {
        has_reached_state_limit: report.result == Verdict::Incomplete
            && options.progress.has_reached_state_limit(),
        report,
        counterexample,
        peak_steps: trace::record_steps(transitions, &exploration.peak_steps),
        asymmetry,
    }
}
