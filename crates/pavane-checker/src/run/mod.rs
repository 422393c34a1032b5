//! Checks the scenarios of a protocol crate and replays their traces.

mod arguments;
mod command;
mod diagnosis;
mod engines;
mod pages;
mod process;
mod race;
mod report;
mod setup_ends;
mod setups;
mod smaller_bounds;
mod strategy;
mod supervisor;
mod vacuity;
mod variants;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

pub use pavane_arguments::{CheckArguments, Reduction, ReplayArguments, SOURCE_PATH_VARIABLE};
use pavane_core::System;
use xxhash_rust::xxh3::xxh3_128;

pub use self::command::run_main;
pub use self::diagnosis::Diagnosis;
pub use self::engines::check_machine;
pub use self::report::{BoundReport, CoverageReport, PropertyReport, ScenarioReport, Verdict};
pub use self::smaller_bounds::CompletedBound;
use self::supervisor::Supervision;
use crate::conformance::{ConformanceReport, check_conformance};
use crate::machine::Machine;
use crate::scenario::Scenario;
use crate::search::{CheckpointOptions, Engine, SearchOptions, run_on_worker};
use crate::system::{IdReductions, SystemMachine};
use crate::trace::{self, Replay, Trace, TraceStep};
use crate::transitions::Transitions;
use crate::violation::{Violation, ViolationKind};

const CONFORMANCE_SCHEDULE_COUNT: u64 = 200;
const DEFAULT_SCHEDULE_COUNT: u64 = 1_000;
const DEFAULT_STEP_TIMEOUT: Duration = Duration::from_secs(30);
/// A replay repeats each step this often, so that a nondeterministic one almost surely differs.
const REPLAY_REPEAT_COUNT: usize = 24;

/// The scenarios of one protocol crate.
pub struct Checker {
    package: String,
    system: System,
    scenarios: Vec<Scenario>,
    /// Those of all searches of the current scenario, whose report comes from only one of them.
    checkpoint_failures: Mutex<BTreeSet<String>>,
}

impl Checker {
    /// Creates a checker, with one scenario for each size of each of `scenarios`.
    pub fn new(package: &str, system: System, scenarios: &[Scenario]) -> Self {
        let mut scenarios = Vec::from_iter(scenarios.iter().flat_map(Scenario::expand_sizes));
        let mut checks = Vec::from_iter(
            scenarios
                .iter_mut()
                .flat_map(|scenario| &mut scenario.view_checks),
        );
        checks.sort_by(|left, right| left.name.cmp(&right.name));
        for equals in checks.chunk_by_mut(|left, right| left.name == right.name) {
            let is_shared = equals.len() > 1;
            equals
                .iter_mut()
                .for_each(|check| check.is_shared = is_shared);
        }
        Self {
            package: package.to_owned(),
            system,
            scenarios,
            checkpoint_failures: Mutex::default(),
        }
    }

    fn lock_checkpoint_failures(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.checkpoint_failures.lock().expect("no holder panics")
    }

    /// Lists the scenarios that `arguments` selects, at least one unless a partition is empty.
    pub fn select_scenarios(&self, arguments: &CheckArguments) -> Result<Vec<&Scenario>, String> {
        let is_named = |scenario: &Scenario, name: &String| {
            *name == scenario.name || *name == scenario.base_name
        };
        for (index, scenario) in self.scenarios.iter().enumerate() {
            scenario.verify_sizes()?;
            if self.scenarios[..index]
                .iter()
                .any(|earlier| earlier.name == scenario.name)
            {
                return Err(format!("two scenarios are named `{}`", scenario.name));
            }
        }
        for name in &arguments.scenario {
            if !self
                .scenarios
                .iter()
                .any(|scenario| is_named(scenario, name))
            {
                let names =
                    Vec::from_iter(self.scenarios.iter().map(Scenario::get_name)).join(", ");
                return Err(format!(
                    "unknown scenario `{name}`; expected one of: {names}"
                ));
            }
        }
        let suite = arguments.suite.unwrap_or_default();
        let is_selected = |scenario: &&Scenario| match arguments.scenario.is_empty() {
            true => scenario.suite <= suite,
            false => arguments
                .scenario
                .iter()
                .any(|name| is_named(scenario, name)),
        };
        if !self.scenarios.iter().any(|scenario| is_selected(&scenario)) {
            return Err(format!(
                "package `{}` has no scenario in the suite {suite:?}",
                self.package
            ));
        }
        let (index, count) = arguments.partition.unwrap_or((1, 1));
        Ok(self
            .scenarios
            .iter()
            .filter(is_selected)
            .skip(index - 1)
            .step_by(count)
            .collect())
    }

    fn create_machine(
        &self,
        scenario: &Scenario,
        volatile_fields: &[String],
    ) -> Result<Arc<SystemMachine>, String> {
        let machine = SystemMachine::new(&self.system, scenario, volatile_fields);
        machine
            .map(Arc::new)
            .map_err(|cause| format!("scenario `{}`: {cause}", scenario.name))
    }

    /// Checks the selected scenarios in turn, and passes each report to `on_report`.
    ///
    /// # Errors
    /// If a scenario is invalid, before any of them runs.
    pub fn check_scenarios(
        &self,
        arguments: &CheckArguments,
        mut on_report: impl FnMut(&ScenarioReport),
    ) -> Result<Vec<ScenarioReport>, String> {
        let scenarios = self.select_scenarios(arguments)?;
        if arguments.checkpoint.is_some() {
            hash_scenario_source()?;
        }
        let scenarios = Vec::from_iter(scenarios.into_iter().map(|scenario| Scenario {
            omits_durations: arguments.engine.or(scenario.engine) == Some(Engine::Decoupled),
            has_step_memo: arguments.engine.or(scenario.engine) != Some(Engine::Oracle)
                && arguments::get_reductions(arguments).step_memo,
            id_reductions: match arguments.engine.or(scenario.engine) {
                Some(Engine::Oracle) => IdReductions::default(),
                _ => IdReductions::new(arguments::get_reductions(arguments)),
            },
            ..scenario.clone()
        }));
        let create = |scenario: &Scenario| self.create_machine(scenario, &arguments.volatile_field);
        let machines = scenarios
            .iter()
            .map(create)
            .collect::<Result<Vec<_>, _>>()?;
        let reports = scenarios
            .iter()
            .zip(machines)
            .take_while(|_| !process::has_stop_signal())
            .map(|(s, m)| self.check_scenario(s, m, arguments));
        Ok(reports.inspect(|report| on_report(report)).collect())
    }

    /// Compares random schedules of each selected scenario with the global program.
    ///
    /// # Errors
    /// If a scenario is invalid.
    pub fn check_conformance(
        &self,
        arguments: &CheckArguments,
    ) -> Result<Vec<ConformanceReport>, String> {
        let check_scenario = |scenario: &Scenario| {
            let machine = SystemMachine::new(&self.system, scenario, &arguments.volatile_field)
                .map_err(|cause| format!("scenario `{}`: {cause}", scenario.name))?;
            let mut options = self.create_options(scenario, Engine::Random, arguments, 0);
            options.schedule_count = arguments.schedules.unwrap_or(CONFORMANCE_SCHEDULE_COUNT);
            let report = run_on_worker(|| check_conformance(&self.system, machine, &options));
            Ok(ConformanceReport {
                name: scenario.name.clone(),
                ..report
            })
        };
        self.select_scenarios(arguments)?
            .into_iter()
            .map(check_scenario)
            .collect()
    }

    fn check_scenario(
        &self,
        scenario: &Scenario,
        machine: Arc<SystemMachine>,
        arguments: &CheckArguments,
    ) -> ScenarioReport {
        let start = Instant::now();
        let protocol_fingerprint = format!("{:016x}", machine.compute_protocol_fingerprint());
        // The user may edit the files during the search.
        let sources = pages::load_sources(machine.list_sites().iter().map(|site| site.file));
        let finding = self.search_leader_changes(scenario, &machine, arguments, start);
        let completed_bounds =
            self.search_smaller_bounds(scenario, &*machine, &finding, arguments, start);
        let mut report = finding.report;
        report.completed_bounds = completed_bounds;
        report.name.clone_from(&scenario.name);
        report
            .contracts
            .splice(..0, scenario.contracts.iter().cloned());
        report.contracts.extend(machine.list_contracts());
        report.unstarted_procedures = machine.list_unstarted_procedures(&finding.coverage.sites);
        (report.warnings).extend(std::mem::take(&mut *self.lock_checkpoint_failures()));
        report.reductions.extend(machine.list_id_reductions());
        report.client_count = scenario.clients.len();
        report.properties = report::list_properties(scenario, report.has_checked_quiescence);
        let save_trace =
            |suffix: &str, violation: Option<Violation>, steps, notes: &mut Vec<String>| {
                let trace = Trace {
                    version: trace::FORMAT_VERSION,
                    package: self.package.clone(),
                    scenario: scenario.name.clone(),
                    mutation: arguments.mutation.clone(),
                    volatile_fields: arguments.volatile_field.clone(),
                    protocol_fingerprint: protocol_fingerprint.clone(),
                    seed: arguments.seed,
                    variant_index: finding.scenario.variant_index,
                    setup_choices: finding.scenario.setup_choices.clone(),
                    setup_members: finding.scenario.setup_members,
                    id_reductions: finding.scenario.id_reductions,
                    has_leader_notices: finding.scenario.has_leader_notices,
                    allows_deadlock: finding.scenario.allows_deadlock,
                    collection_limit: finding.scenario.limits.collections,
                    has_durations: !finding.scenario.omits_durations,
                    durations: Default::default(),
                    violation,
                    steps,
                };
                let path = get_trace_directory(arguments).join(format!(
                    "{}{suffix}.json",
                    get_file_stem(scenario, arguments)
                ));
                trace
                    .save(&path)
                    .map_err(|error| notes.push(format!("cannot write {error}")))
                    .ok()
                    .map(|()| path)
            };
        if let Some((steps, mut execution)) = finding.counterexample {
            report.trace_path = save_trace("", report.violation.clone(), steps, &mut report.notes);
            execution.title = format!("{}: {}", self.package, scenario.name);
            execution.remarks = list_code_changes(&arguments.mutation, &arguments.volatile_field);
            let path = report.trace_path.as_deref().map(pages::get_viewer_path);
            report.viewer_path = path.filter(|path| {
                pages::write_page(path, &pages::render_viewer(execution, &sources))
                    .map_err(|error| report.notes.push(error))
                    .is_ok()
            });
        } else if report.peak_in_flight > 0 && !finding.peak_steps.is_empty() {
            report.peak_trace_path =
                save_trace(".peak", None, finding.peak_steps, &mut report.notes);
        }
        let is_undecided = |violation: &mut Violation| violation.kind == ViolationKind::Undecided;
        if let Some(undecided) = report.violation.take_if(is_undecided) {
            report.set_incomplete(undecided.to_string());
        }
        report.elapsed_seconds = start.elapsed().as_secs_f64();
        report
    }

    fn create_options(
        &self,
        scenario: &Scenario,
        engine: Engine,
        arguments: &CheckArguments,
        memory_bytes: usize,
    ) -> SearchOptions {
        let defaults = SearchOptions::default();
        let (schedule_count, step_limit) = scenario
            .random_schedules
            .unwrap_or((DEFAULT_SCHEDULE_COUNT as usize, 2_000));
        let reductions = arguments::get_reductions(arguments);
        let create_checkpoint = |directory: &PathBuf| {
            let settings = format!(
                "{} {engine:?} {reductions:?} {:?} {:?}",
                scenario.name,
                arguments.volatile_field,
                (scenario.is_collector_probe, scenario.limits.collections),
            );
            // One scenario can need several searches, and each must find its own file.
            let suffixes = [
                (engine == Engine::Decoupled, ".decoupled"),
                (scenario.has_leader_notices, ".notices"),
                (scenario.is_collector_probe, ".probe"),
                (scenario.limits.collections > Some(0), ".sweep"),
                (!reductions.symmetry, ".no-symmetry"),
            ];
            let mut suffix =
                String::from_iter(suffixes.iter().filter(|pair| pair.0).map(|pair| pair.1));
            if scenario.variant_index > 0 {
                suffix += &format!(".variant-{}", scenario.variant_index);
            }
            if !scenario.setup_choices.is_empty() {
                suffix += &format!(
                    ".setup-{:x}",
                    xxh3_128(&pavane_core::encode(&scenario.setup_choices))
                );
            }
            let stem = get_file_stem(scenario, arguments);
            Some(CheckpointOptions {
                path: directory.join(format!("{}.{stem}{suffix}.checkpoint", self.package)),
                interval: arguments
                    .checkpoint_interval
                    .unwrap_or(Duration::from_secs(600)),
                key: hash_scenario_source().ok()? ^ xxh3_128(settings.as_bytes()),
            })
        };
        SearchOptions {
            thread_count: arguments::get_thread_count(arguments),
            reductions,
            cache_bytes: arguments.cache.unwrap_or(memory_bytes / 2),
            depth_limit: arguments
                .depth_limit
                .unwrap_or(if engine == Engine::Random {
                    step_limit
                } else {
                    defaults.depth_limit
                }),
            seed: arguments.seed,
            schedule_count: arguments.schedules.unwrap_or(schedule_count as u64),
            checkpoint: arguments.checkpoint.as_ref().and_then(create_checkpoint),
            ..defaults
        }
    }

    fn run_trace<R: Send + 'static>(
        &self,
        trace: &Trace,
        volatile_fields: &[String],
        step_timeout: Option<Duration>,
        run: fn(&Transitions, &[TraceStep]) -> R,
    ) -> Result<(R, u64), String> {
        let scenario = self
            .scenarios
            .iter()
            .find(|scenario| scenario.name == trace.scenario);
        let scenario = scenario.ok_or_else(|| {
            format!(
                "package `{}` has no scenario `{}`",
                self.package, trace.scenario
            )
        })?;
        let mut scenario = crate::system::adapt_scenario_to_trace(scenario, &trace.steps);
        (scenario.omits_durations, scenario.durations) = (!trace.has_durations, Arc::default());
        scenario.durations.import_ranges(&trace.durations);
        scenario.variant_index = trace.variant_index;
        scenario.has_leader_notices = trace.has_leader_notices;
        scenario.setup_choices.clone_from(&trace.setup_choices);
        scenario.setup_members = trace.setup_members;
        scenario.id_reductions = trace.id_reductions;
        scenario.allows_deadlock |= trace.allows_deadlock && trace.variant_index > 0;
        scenario.limits.collections = scenario.limits.collections.or(trace.collection_limit);
        let machine = self.create_machine(&scenario, volatile_fields)?;
        let is_nondeterministic = trace
            .violation
            .as_ref()
            .is_some_and(|v| v.kind == ViolationKind::Nondeterminism);
        let supervision = Supervision {
            repeat_count: if is_nondeterministic {
                REPLAY_REPEAT_COUNT
            } else {
                0
            },
            ..Supervision::new(step_timeout)
        };
        let (fingerprint, steps) = (machine.compute_protocol_fingerprint(), trace.steps.clone());
        let result = supervision.run_job(&(machine as Arc<dyn Machine>), move |transitions, _| {
            run(transitions, &steps)
        });
        Ok((
            result.expect("a replay has no limit of time or memory"),
            fingerprint,
        ))
    }

    /// Replays a trace file exactly.
    pub fn replay_trace(&self, arguments: &ReplayArguments) -> Result<Replay, String> {
        let trace = Trace::load(&arguments.trace).map_err(|error| error.to_string())?;
        let (mut replay, fingerprint) = self.run_trace(
            &trace,
            &trace.volatile_fields,
            arguments.step_timeout,
            trace::replay_steps,
        )?;
        let mut remarks = list_code_changes(&trace.mutation, &trace.volatile_fields);
        if format!("{fingerprint:016x}") != trace.protocol_fingerprint {
            remarks.push("The procedures have changed since the trace was recorded.".to_owned());
        }
        let mut header = format!(
            "package {}, scenario {}, {} steps",
            trace.package,
            trace.scenario,
            trace.steps.len()
        );
        header += match replay.execution.continuation_index {
            Some(_) => " and a continuation without faults\n",
            None => "\n",
        };
        header.extend(remarks.iter().map(|remark| format!("{remark}\n")));
        replay.execution.title = format!("{}: {}", trace.package, trace.scenario);
        replay.execution.remarks = remarks;
        replay.text.insert_str(0, &header);
        Ok(replay)
    }

    /// A regression test: follows the trace at `path` as far as the current code allows.
    ///
    /// # Panics
    /// If a property fails, or the file or its scenario does not exist.
    pub fn assert_trace_passes(&self, path: impl AsRef<Path>) {
        let path = path.as_ref();
        match self.follow_trace(path) {
            Ok(None) => {}
            Ok(Some(violation)) => panic!("{}: {violation}", path.display()),
            Err(error) => panic!("{error}"),
        }
    }

    /// Returns the violation on the steps of the trace at `path` that the current code can take.
    fn follow_trace(&self, path: &Path) -> Result<Option<Violation>, String> {
        let trace = Trace::load(path).map_err(|error| error.to_string())?;
        let result = self.run_trace(&trace, &[], None, trace::replay_leniently);
        Ok(result
            .map_err(|error| format!("{}: {error}", path.display()))?
            .0
            .err())
    }

    /// A test: checks the scenario `name`, at every size, on two threads.
    ///
    /// # Panics
    /// Unless it passes.
    pub fn assert_scenario_passes(&self, name: &str) {
        let arguments = CheckArguments {
            scenario: vec![name.to_owned()],
            threads: Some(2),
            quiet: true,
            ..CheckArguments::default()
        };
        let assert_passed =
            |report: &ScenarioReport| assert!(report.result == Verdict::Passed, "{report}");
        self.check_scenarios(&arguments, assert_passed)
            .unwrap_or_else(|error| panic!("{error}"));
    }
}

/// Returns a hash that changes with any change of the code or of a scenario.
fn hash_scenario_source() -> Result<u128, String> {
    // This link still names the running executable after a build has replaced the file.
    static EXECUTABLE_HASH: LazyLock<std::io::Result<u128>> =
        LazyLock::new(|| Ok(xxh3_128(&std::fs::read("/proc/self/exe")?)));
    if let Some(access) = crate::instrumentation::get_scenario_access() {
        return Err(format!(
            "`list_scenarios` {access}, so a checkpoint could belong to other scenarios; read its \
             settings at compile time, as with `env!` or `include_str!`, or omit --checkpoint"
        ));
    }
    (EXECUTABLE_HASH.as_ref().copied())
        .map_err(|error| format!("--checkpoint needs /proc/self/exe: {error}"))
}

fn list_code_changes(mutation: &Option<String>, volatile_fields: &[String]) -> Vec<String> {
    let mutation = mutation.iter().map(|name| format!("mutation {name}"));
    let fields = volatile_fields
        .iter()
        .map(|name| format!("volatile field {name}"));
    mutation.chain(fields).collect()
}

fn get_trace_directory(arguments: &CheckArguments) -> PathBuf {
    let from_environment = || std::env::var_os("PAVANE_TRACE_DIRECTORY").map(PathBuf::from);
    let directory = arguments.trace_directory.clone().or_else(from_environment);
    directory.unwrap_or_else(|| "target/pavane/traces".into())
}

fn get_file_stem(scenario: &Scenario, arguments: &CheckArguments) -> String {
    let changes = arguments.mutation.iter().chain(
        arguments
            .volatile_field
            .iter()
            .filter(|_| arguments.mutation.is_none()),
    );
    let stem = changes.fold(scenario.name.clone(), |stem, change| {
        format!("{stem}.{change}")
    });
    // Distinct names must keep distinct files.
    let escape_character =
        |character: char| match character.is_alphanumeric() || "-_.".contains(character) {
            true => character.to_string(),
            false => format!("+{:x}+", u32::from(character)),
        };
    stem.chars().map(escape_character).collect()
}
