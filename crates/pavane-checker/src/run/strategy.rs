//! Chooses the searches that decide a scenario. No choice drops a property or assumes a symmetry.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use pavane_html::Execution;

use super::process::get_default_memory_bytes;
use super::race::RaceControl;
use super::supervisor::{CANCELLATION_REASON, MEMORY_REASON_PREFIX, Supervision};
use super::{CheckArguments, Checker, DEFAULT_STEP_TIMEOUT, Reduction, ScenarioReport, Verdict};
use super::{check_machine, diagnosis, vacuity};
use crate::machine::Machine;
use crate::scenario::{Coverage, Scenario};
use crate::search::{Engine, Exploration, Progress, SearchOptions, run_on_worker};
use crate::semantics::Semantics;
use crate::symmetry::NodeMask;
use crate::system::SystemMachine;
use crate::trace::{self, TraceStep};
use crate::transitions::Transitions;
use crate::violation::ViolationKind;

/// The limit of the search for work of the collector, after decoupled search. The search with a sweep then decides.
const PROBE_STATE_LIMIT: u64 = 1_000_000;

pub(super) const DEADLOCK_UNDECIDED: &str = "decoupled search found no safety violation, but cannot decide \
    deadlocks and leaked frames; check those with the stateful engine at a size that it finishes, \
    and give them up here with `allow_deadlock()` or `set_engine(Engine::Decoupled)`";

/// What a search leaves, without interned ids.
pub(super) struct Finding {
    pub report: ScenarioReport,
    /// The schedule of the violation, and what its steps do.
    pub counterexample: Option<(Vec<TraceStep>, Execution)>,
    pub peak_steps: Vec<TraceStep>,
    /// The scenario under which those steps replay, with the changes of its variant or sweep.
    pub scenario: Scenario,
    pub coverage: Coverage,
    /// Whether the memory limit ended the search, while another one may have used part of it.
    pub has_exceeded_shared_memory: bool,
    /// Whether a limit of time, memory or states, or another engine, stopped the search.
    pub is_interrupted: bool,
    /// The code that refuted symmetry. Only a counterexample is valid then.
    asymmetry: Option<String>,
    /// The nodes of `ordered` families whose indices that code has read.
    indexed_nodes: NodeMask,
}

impl Finding {
    /// Whether a property has failed, other than by being vacuous: another search may exercise it.
    pub fn has_violation(&self) -> bool {
        (self.report.violation.as_ref())
            .is_some_and(|violation| violation.kind != ViolationKind::Vacuous)
    }
}

/// The searches of one scenario.
#[derive(Clone)]
pub(super) struct Strategy<'a> {
    pub checker: &'a Checker,
    pub scenario: &'a Scenario,
    pub machine: &'a Arc<dyn Machine>,
    pub arguments: CheckArguments,
    /// The start of the scenario's first search, from which the time limit counts.
    pub start: Instant,
    pub memory_bytes: usize,
    pub control: Arc<RaceControl>,
    /// See [`SearchOptions::idle_ratio`].
    pub idle_ratio: f64,
}

impl Checker {
    /// Searches `scenario`, and again with the collector of durable frames if that has work to do.
    pub(super) fn search_scenario(
        &self,
        scenario: &Scenario,
        machine: &Arc<SystemMachine>,
        arguments: &CheckArguments,
        start: Instant,
    ) -> Finding {
        let mut finding = self.search_machine(scenario, &(machine.clone() as _), arguments, start);
        let report = &finding.report;
        let has_ended = match &report.violation {
            Some(violation) => violation.kind == ViolationKind::Vacuous,
            None => report.result == Verdict::Passed || report.engine == Engine::Random,
        };
        let can_collector_work = || {
            let Some(mut probe) = machine.create_collector_probe(report.has_checked_quiescence)
            else {
                return false;
            };
            let mut arguments = arguments.clone();
            if report.engine == Engine::Decoupled {
                // That engine cannot decide the probe.
                (probe.state_limit, probe.omits_durations) = (Some(PROBE_STATE_LIMIT), false);
                arguments.engine = Some(Engine::Stateful);
            }
            let machine = self.create_machine(&probe, &arguments.volatile_field);
            machine.ok().is_none_or(|machine| {
                let report =
                    (self.search_machine(&probe, &(machine as _), &arguments, start)).report;
                match report.violation {
                    Some(violation) => violation.kind != ViolationKind::Vacuous,
                    None => report.result == Verdict::Incomplete,
                }
            })
        };
        let is_collector_idle = super::arguments::get_reductions(arguments).idle_collector
            && machine.is_collector_idle();
        // Random schedules never pass, so they need no proof.
        if !(has_ended
            && machine.can_add_collection()
            && (machine.has_frame_limit()
                || run_on_worker(|| machine.sample_unreachable_initiators())
                || report.engine != Engine::Random && !is_collector_idle && can_collector_work()))
        {
            return finding;
        }
        let scenario = scenario.clone().limit_collections(1);
        match self.create_machine(&scenario, &arguments.volatile_field) {
            Ok(machine) => self.search_machine(&scenario, &(machine as _), arguments, start),
            Err(cause) => {
                finding.report.set_incomplete(format!(
                    "the collector may have work, but a sweep needs a budget of its own ({cause}); \
                     remove a budget, or exclude sweeps with `limit_collections(0)`"
                ));
                finding
            }
        }
    }

    fn search_machine(
        &self,
        scenario: &Scenario,
        machine: &Arc<dyn Machine>,
        arguments: &CheckArguments,
        start: Instant,
    ) -> Finding {
        let strategy = Strategy {
            checker: self,
            scenario,
            machine,
            arguments: arguments.clone(),
            start,
            memory_bytes: arguments.memory.unwrap_or_else(get_default_memory_bytes),
            control: Arc::default(),
            idle_ratio: 0.0,
        };
        let limited_engine = scenario.state_limit.map(|_| Engine::Stateful);
        let mut finding = match arguments.engine.or(scenario.engine).or(limited_engine) {
            Some(engine) => strategy.run_engine(engine),
            None => strategy.race_engines(),
        };
        let report = &mut finding.report;
        if report.result == Verdict::Passed
            && strategy.needs_quiescence()
            && !report.has_checked_quiescence
        {
            report.result = Verdict::Incomplete;
            report.incomplete_reason = Some(DEADLOCK_UNDECIDED.to_owned());
        }
        finding
    }
}

impl Strategy<'_> {
    /// Whether only an engine that decides deadlocks can pass the scenario.
    pub(super) fn needs_quiescence(&self) -> bool {
        self.machine.get_layout().checks_quiescence
            && self.scenario.engine != Some(Engine::Decoupled)
    }

    /// Runs `engine`, and again with less symmetry if the code refutes it.
    pub(super) fn run_engine(&self, engine: Engine) -> Finding {
        let reductions = super::arguments::get_reductions(&self.arguments);
        let has_symmetry =
            reductions.symmetry && !matches!(engine, Engine::Oracle | Engine::Random);
        let mut pinned_nodes = (has_symmetry && reductions.indexed_symmetry).then_some(0);
        let finding = loop {
            let finding = self.run_supervised(engine, pinned_nodes);
            match &mut pinned_nodes {
                Some(nodes) if finding.indexed_nodes != 0 && finding.counterexample.is_none() => {
                    *nodes |= finding.indexed_nodes
                }
                _ => break finding,
            }
        };
        let Some(cause) = finding
            .asymmetry
            .as_ref()
            .filter(|_| finding.counterexample.is_none())
        else {
            return finding;
        };
        let mut strategy = self.clone();
        strategy.arguments.disable.push(Reduction::Symmetry);
        let mut finding = strategy.run_supervised(engine, None);
        finding.report.warnings.push(format!(
            "the search is slower, without symmetry, because {cause}"
        ));
        finding
    }

    fn run_supervised(&self, engine: Engine, pinned_nodes: Option<NodeMask>) -> Finding {
        let (arguments, scenario) = (&self.arguments, self.scenario.clone());
        let supervision = Supervision {
            progress_label: (!arguments.quiet).then(|| scenario.name.clone()),
            start: self.start,
            time_limit: arguments.time_limit,
            state_limit: scenario.state_limit.unwrap_or(u64::MAX),
            memory_bytes: self.memory_bytes,
            step_timeout: arguments.step_timeout.unwrap_or(DEFAULT_STEP_TIMEOUT),
            repeat_count: 1,
            pinned_nodes,
            control: self.control.clone(),
        };
        let mut options = SearchOptions {
            idle_ratio: self.idle_ratio,
            ..(self.checker).create_options(&scenario, engine, arguments, supervision.memory_bytes)
        };
        // The searches that find the pinned nodes must not remove the file of the last one.
        if let Some((checkpoint, nodes)) = options.checkpoint.as_mut().zip(pinned_nodes)
            && nodes != 0
        {
            (checkpoint.path).set_extension(format!("pinned-{nodes:x}.checkpoint"));
        }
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
        let mut finding =
            result.unwrap_or_else(|progress| self.report_cancellation(engine, &progress));
        let failures =
            (finding.report.notes).extract_if(.., |note| crate::checkpoint::is_failure(note));
        self.checker.lock_checkpoint_failures().extend(failures);
        finding
    }

    fn report_cancellation(&self, engine: Engine, progress: &Progress) -> Finding {
        let reason = progress
            .get_stop_reason()
            .expect("a limit cancelled the job");
        let detail = match reason.starts_with(MEMORY_REASON_PREFIX) {
            true => {
                ", so the search was cancelled without its coverage; one step of user code can also allocate that much"
            }
            false => {
                " while user code was running; a shorter `--step-timeout` finds a step that never returns"
            }
        };
        let exploration = Exploration {
            incomplete_reason: Some(format!("{reason}{detail}")),
            state_count: progress.state_count.load(Ordering::Relaxed),
            transition_count: progress.transition_count.load(Ordering::Relaxed),
            ..Exploration::default()
        };
        let transitions = Transitions::with_watchdog(self.machine.clone(), Arc::default(), 0);
        Finding {
            report: ScenarioReport::new(&transitions, engine, &exploration),
            counterexample: None,
            peak_steps: Vec::new(),
            scenario: self.scenario.clone(),
            coverage: Coverage::default(),
            has_exceeded_shared_memory: reason.starts_with(MEMORY_REASON_PREFIX),
            is_interrupted: true,
            asymmetry: None,
            indexed_nodes: 0,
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
        // A search lets sleeps and intervals take no time, so its quiescent states may all follow them.
        if exploration.counterexample.is_none()
            && exploration.incomplete_reason.is_none()
            && exploration.has_checked_quiescence
            && let Ok(state) = Semantics::new(transitions).create_initial_state()
        {
            match crate::quiescence::check_state(transitions, &state) {
                Ok(()) => {
                    let machine = transitions.get_machine();
                    exploration.incomplete_reason =
                        machine.find_exceeded_limit(0, &mut [].into_iter());
                }
                Err(violation) => exploration.record_violation(violation, Vec::new),
            }
        }
        if exploration.counterexample.is_none()
            && exploration.incomplete_reason.is_none()
            && !scenario.is_smaller_bound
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
        let is_stopped = || {
            options
                .progress
                .is_minimization_stopped
                .load(Ordering::Relaxed)
        };
        *found = trace::minimize_counterexample(transitions, found, is_stopped);
        if is_stopped() {
            exploration.notes.push("the time limit or a signal ended the minimization, so the trace may have needless steps".to_owned());
        }
        let steps = trace::record_steps(transitions, &found.steps);
        let execution = trace::replay_steps(transitions, &steps).execution;
        counterexample = Some((steps, execution));
    }
    if transitions.get_layout().get_unpinned_nodes() != 0 {
        exploration.reductions.push("indexed-symmetry");
    }
    let mut report = ScenarioReport::new(transitions, engine, &exploration);
    let reason = options
        .progress
        .get_stop_reason()
        .map_or("", String::as_str);
    match report.result {
        Verdict::Passed => {
            report.estimated_orderings_log10 = crate::random::estimate_ordering_count(transitions)
        }
        Verdict::Incomplete
            if engine != Engine::Random && reason != CANCELLATION_REASON && asymmetry.is_none() =>
        {
            report.diagnosis = Some(diagnosis::diagnose_explosion(
                transitions,
                &exploration.causes,
            ))
        }
        _ => {}
    }
    Finding {
        has_exceeded_shared_memory: reason.starts_with(MEMORY_REASON_PREFIX),
        is_interrupted: !reason.is_empty(),
        report,
        counterexample,
        peak_steps: trace::record_steps(transitions, &exploration.peak_steps),
        scenario: scenario.clone(),
        coverage: Coverage {
            goals: transitions.get_reached_goals(),
            sites: Vec::from_iter(transitions.list_reached_sites()),
        },
        asymmetry,
        indexed_nodes: transitions.get_indexed_nodes(),
    }
}
