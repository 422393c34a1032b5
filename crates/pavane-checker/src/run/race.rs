//! Runs several engines side by side within one memory limit (journal/engine-race.md).

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use super::strategy::{Finding, Strategy};
use super::{DEFAULT_SCHEDULE_COUNT, Verdict};
use crate::search::Engine;
use crate::violation::ViolationKind;

/// Decoupled search starts after this time, or this many states of the stateful engine. Random schedules start
/// after half the time.
const HEAD_START: Duration = Duration::from_secs(2);
const HEAD_START_STATE_COUNT: u64 = 3_000_000;
/// Random schedules can only find a violation, so they get this share of the threads' time.
const RANDOM_SHARE: f64 = 0.125;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The state that a race shares with the supervisor of one engine.
#[derive(Debug, Default)]
pub(super) struct RaceControl {
    /// Whether another engine has decided the scenario.
    pub is_cancelled: AtomicBool,
    pub state_count: AtomicU64,
}

impl Strategy<'_> {
    /// Returns the first finding that decides every property, or else the most useful one.
    pub(super) fn race_engines(&self) -> Finding {
        let mut findings = self.run_side_by_side();
        // Sharing the memory must not cost a verdict.
        for engine in [Engine::Decoupled, Engine::Stateful, Engine::Random] {
            let find_index = |findings: &[Finding]| {
                (findings.iter()).position(|finding| finding.report.engine == engine)
            };
            let has_time =
                (self.arguments.time_limit).is_none_or(|limit| self.start.elapsed() < limit);
            if !has_time
                || super::process::has_stop_signal()
                || findings.iter().any(|finding| self.is_decisive(finding))
            {
                break;
            }
            match find_index(&findings) {
                Some(index)
                    if engine == Engine::Random
                        && findings[index].report.execution_count
                            < Some(DEFAULT_SCHEDULE_COUNT) =>
                {
                    findings[index] = self.run_engine(engine)
                }
                Some(index) if !findings[index].has_exceeded_shared_memory => {}
                Some(index) => findings[index] = self.run_engine(engine),
                None => findings.push(self.run_engine(engine)),
            }
        }
        if findings.iter().any(|finding| self.is_decisive(finding)) {
            for engine in [Engine::Stateful, Engine::Decoupled] {
                let options =
                    (self.checker).create_options(self.scenario, engine, &self.arguments, 0);
                crate::checkpoint::remove_checkpoint(options.checkpoint.as_ref());
            }
        }
        self.select_finding(findings)
    }

    fn is_decisive(&self, finding: &Finding) -> bool {
        let report = &finding.report;
        let decides_all = report.engine == Engine::Stateful || !self.needs_quiescence();
        match &report.violation {
            Some(violation) => decides_all || violation.kind != ViolationKind::Vacuous,
            // The depth limit and the limits of a node apply to every engine.
            None if report.engine == Engine::Stateful && !finding.is_interrupted => true,
            None => decides_all && report.result == Verdict::Passed,
        }
    }

    /// Returns the strategy of an engine that runs beside the stateful one, and stops before it
    /// when memory runs out.
    fn create_companion(&self) -> Self {
        let mut companion = self.clone();
        let (arguments, memory_bytes) = (&mut companion.arguments, self.memory_bytes);
        let thread_divisor = if self.needs_quiescence() { 4 } else { 2 };
        arguments.threads =
            Some(super::arguments::get_thread_count(arguments).div_ceil(thread_divisor) as u16);
        arguments.cache = Some(arguments.cache.unwrap_or(memory_bytes / 2) / 2);
        arguments.quiet = true;
        companion.memory_bytes = memory_bytes / 10 * 9;
        companion.control = Arc::default();
        companion
    }

    /// Runs random schedules beside the searches, until those end. They have a machine of their own, so that
    /// what they read or omit does not change the result of a search.
    fn sample_schedules(&self) -> Finding {
        let machine = (self.checker).create_machine(self.scenario, &self.arguments.volatile_field);
        let machine = machine.expect("the searches have the same scenario") as _;
        let mut sampler = Strategy {
            machine: &machine,
            ..self.clone()
        };
        let core_count = super::arguments::get_thread_count(&self.arguments) as f64 * RANDOM_SHARE;
        sampler.arguments.threads = Some(core_count.ceil() as u16);
        sampler.arguments.schedules.get_or_insert(u64::MAX);
        sampler.idle_ratio = core_count.ceil() / core_count - 1.0;
        sampler.run_engine(Engine::Random)
    }

    /// Runs the stateful engine, and starts the others if it takes long. Returns all their findings.
    fn run_side_by_side(&self) -> Vec<Finding> {
        let (start, arguments) = (Instant::now(), &self.arguments);
        let delay = HEAD_START.min(arguments.time_limit.unwrap_or(Duration::MAX) / 4);
        let state_limit = arguments.switch_after.unwrap_or(HEAD_START_STATE_COUNT);
        let stateful = Self {
            control: Arc::default(),
            ..self.clone()
        };
        let companion = self.create_companion();
        let mut sampler = self.create_companion();
        sampler.arguments.threads = arguments.threads;
        let (sender, receiver) = mpsc::channel();
        std::thread::scope(|scope| {
            let start_engine = |engine| {
                let (stateful, companion, sampler) = (&stateful, &companion, &sampler);
                let sender = sender.clone();
                let run = std::panic::AssertUnwindSafe(move || match engine {
                    Engine::Stateful => stateful.run_engine(engine),
                    Engine::Random => sampler.sample_schedules(),
                    _ => companion.run_engine(engine),
                });
                let run_thread = move || _ = sender.send(std::panic::catch_unwind(run));
                crate::search::unwrap_thread(
                    std::thread::Builder::new().spawn_scoped(scope, run_thread),
                );
            };
            let cancel_engines = || {
                for strategy in [&stateful, &companion, &sampler] {
                    strategy.control.is_cancelled.store(true, Ordering::Relaxed);
                }
            };
            start_engine(Engine::Stateful);
            let mut waiting = vec![
                (Engine::Random, delay / 2, u64::MAX),
                (Engine::Decoupled, delay, state_limit),
            ];
            let (mut findings, mut started_count) = (Vec::new(), 1);
            let mut search_count = 1;
            while findings.len() < started_count {
                let state_count = stateful.control.state_count.load(Ordering::Relaxed);
                for (engine, ..) in waiting.extract_if(.., |&mut (_, delay, state_limit)| {
                    start.elapsed() >= delay || state_count >= state_limit
                }) {
                    start_engine(engine);
                    started_count += 1;
                    search_count += usize::from(engine != Engine::Random);
                }
                let Ok(result) = receiver.recv_timeout(POLL_INTERVAL) else {
                    continue;
                };
                let mut finding: Finding = result.unwrap_or_else(|panic| {
                    cancel_engines();
                    std::panic::resume_unwind(panic)
                });
                finding.has_exceeded_shared_memory &= started_count > 1;
                search_count -= usize::from(finding.report.engine != Engine::Random);
                if self.is_decisive(&finding) || search_count == 0 {
                    cancel_engines();
                    waiting.clear();
                } else if finding.report.result == Verdict::Passed
                    && findings
                        .iter()
                        .all(|other: &Finding| other.report.engine == Engine::Random)
                    && !arguments.quiet
                {
                    eprintln!(
                        "\r{}: every safety property holds; searching for deadlocks and leaked \
                         frames, which `allow_deadlock()` skips",
                        self.scenario.name
                    );
                }
                findings.push(finding);
            }
            findings
        })
    }

    fn select_finding(&self, mut findings: Vec<Finding>) -> Finding {
        findings.sort_by_key(|finding| {
            let report = &finding.report;
            (
                !self.is_decisive(finding),
                report.result != Verdict::Violation,
                report.result != Verdict::Passed,
                report.engine != Engine::Stateful,
            )
        });
        let mut finding = findings.remove(0);
        if self.is_decisive(&finding) {
            return finding;
        }
        for Finding { report: other, .. } in findings {
            let (report, engine) = (&mut finding.report, format!("{:?}", other.engine));
            report.notes.push(match other.execution_count {
                Some(count) => format!("{count} random schedules have found no violation"),
                None => format!(
                    "the {} engine stopped after {} states: {}",
                    engine.to_lowercase(),
                    other.state_count,
                    other.incomplete_reason.unwrap_or_default()
                ),
            });
            match (&mut report.diagnosis, other.diagnosis) {
                (Some(diagnosis), Some(other)) => diagnosis.add_causes(other.causes),
                (diagnosis @ None, other) => *diagnosis = other,
                (Some(_), None) => {}
            }
        }
        finding
    }
}
