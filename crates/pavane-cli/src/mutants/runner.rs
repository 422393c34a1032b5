//! Runs the scenarios of one crate on mutants, each mutant until one scenario catches it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde_json::Value;

use super::mutant::{Mutant, Schema};
use super::results::{MutantResult, Outcome};
use super::schemata::{Schemata, build_schemata};
use crate::check::{Checker, Flags, list_scenario_names};
use crate::files::read_text;
use crate::harness::CompileErrors;
use crate::output::format_count;
use crate::workspace::ProtocolPackage;

/// A mutant's search may take this multiple of the original's time, and `MIN_TIME_LIMIT`.
const TIME_LIMIT_FACTOR: u32 = 5;
const MIN_TIME_LIMIT: Duration = Duration::from_secs(10);
/// A checker that runs this long past its time limit is killed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Less than `MIN_TIME_LIMIT`, so that an infinite loop is a violation.
const STEP_TIMEOUT_SECONDS: &str = "4";

pub struct Settings {
    /// `--suite` or `--scenario`.
    pub selection: Flags,
    pub job_count: usize,
    pub memory: String,
    pub time_limit: Option<Duration>,
}

/// What a scenario does without a mutant.
struct Baseline {
    name: String,
    duration: Duration,
    /// The indices of the mutants that would behave differently in it.
    reached: BTreeSet<usize>,
    is_complete: bool,
}

/// Calls `run_job` for each of `jobs` on `thread_count` threads, until one fails. The first thread
/// takes jobs from the back, so that jobs at the back which exclude each other block no thread.
fn run_jobs<T: Send>(
    jobs: VecDeque<T>,
    thread_count: usize,
    run_job: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    let jobs = Mutex::new(jobs);
    let lock_jobs = || jobs.lock().expect("no job runs under the lock");
    let run_thread = |thread_index| loop {
        let job = match thread_index {
            0 => lock_jobs().pop_back(),
            _ => lock_jobs().pop_front(),
        };
        let Some(job) = job else { return Ok(()) };
        run_job(job).inspect_err(|_| lock_jobs().clear())?;
    };
    std::thread::scope(|scope| {
        let threads = (0..thread_count).map(|index| scope.spawn(move || run_thread(index)));
        let mut threads = Vec::from_iter(threads).into_iter();
        threads.try_for_each(|thread| thread.join().expect("a job does not panic"))
    })
}

/// Runs `command`, and kills it after `timeout`.
fn run_with_timeout(command: &mut Command, timeout: Option<Duration>) -> Result<ExitStatus> {
    let start = Instant::now();
    let mut child = loop {
        match command.spawn() {
            // Another thread's child holds a new executable open until that child calls `exec`.
            Err(error)
                if error.kind() == std::io::ErrorKind::ExecutableFileBusy
                    && start.elapsed() < EXIT_TIMEOUT =>
            {
                std::thread::sleep(POLL_INTERVAL);
            }
            result => break result.context("cannot run the checker")?,
        }
    };
    while child.try_wait()?.is_none() {
        if timeout.is_some_and(|timeout| start.elapsed() > timeout) {
            child.kill()?;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(child.wait()?)
}

/// Checks `scenario` on one thread. The outcome is `Survived` if it passes.
fn run_scenario(
    checker: &Checker,
    scenario: &str,
    settings: &Settings,
    time_limit: Option<Duration>,
    (volatile_field, variable): (Option<&str>, Option<(&str, &std::ffi::OsStr)>),
) -> Result<MutantResult> {
    let directory = tempfile::tempdir()?;
    let mut flags = Flags::default();
    let seconds = time_limit.map(|limit| limit.as_secs_f64().to_string());
    for (name, value) in [
        ("scenario", Some(scenario)),
        ("threads", Some("1")),
        ("memory", Some(&settings.memory)),
        ("step-timeout", Some(STEP_TIMEOUT_SECONDS)),
        ("time-limit", seconds.as_deref()),
        ("volatile-field", volatile_field),
    ] {
        if value.is_some() {
            flags.set_flag(name, value);
        }
    }
    flags.set_flag("json", None);
    flags.set_flag("quiet", None);
    let [output_path, error_path] = ["stdout", "stderr"].map(|name| directory.path().join(name));
    let mut command = checker.create_command("check", &flags);
    command
        .envs(variable)
        .env("PAVANE_TRACE_DIRECTORY", directory.path())
        .env("RUST_BACKTRACE", "0")
        .stdout(File::create(&output_path)?)
        .stderr(File::create(&error_path)?);
    let status = run_with_timeout(&mut command, time_limit.map(|limit| limit + EXIT_TIMEOUT))?;
    let report: Value = serde_json::from_str(&read_text(&output_path)?).unwrap_or_default();
    let report = &report["scenarios"][0];
    let get_text = |value: &Value| value.as_str().map(str::to_owned);
    let (result, message) = match report["result"].as_str() {
        Some("passed") => (Outcome::Survived, None),
        Some("violation") => (Outcome::Caught, get_text(&report["violation"]["message"])),
        Some(_) => (Outcome::Incomplete, get_text(&report["incomplete_reason"])),
        None => {
            let message = format!(
                "the checker failed ({status}): {}",
                read_text(&error_path)?.trim()
            );
            (Outcome::Error, Some(message))
        }
    };
    Ok(MutantResult {
        result,
        scenario: Some(scenario.to_owned()),
        violation_kind: get_text(&report["violation"]["kind"]),
        message,
    })
}

fn measure_baseline(checker: &Checker, name: String, settings: &Settings) -> Result<Baseline> {
    let (reached_file, start) = (tempfile::NamedTempFile::new()?, Instant::now());
    let variable = ("PAVANE_REACHED_PATH", reached_file.path().as_os_str());
    let run = run_scenario(
        checker,
        &name,
        settings,
        settings.time_limit,
        (None, Some(variable)),
    )?;
    let message = run.message.unwrap_or_default();
    match run.result {
        Outcome::Survived => {}
        Outcome::Incomplete => {
            eprintln!(
                "warning: scenario `{name}` is incomplete without a mutant, so it may miss some: {message}"
            );
        }
        _ => bail!("scenario `{name}` must pass without a mutant, but: {message}"),
    }
    let reached = read_text(reached_file.path())?;
    Ok(Baseline {
        name,
        duration: start.elapsed(),
        reached: reached.lines().map(str::parse).collect::<Result<_, _>>()?,
        is_complete: run.result == Outcome::Survived,
    })
}

/// How often a scenario has run on some mutants, and how many of them it has caught.
#[derive(Clone, Copy, Default)]
struct CatchCounts {
    run_count: f64,
    catch_count: f64,
}

/// A file and an item, or `None` for all mutants.
type Location<'a> = Option<(&'a Path, &'a str)>;

struct Runner<'a> {
    package: &'a ProtocolPackage,
    settings: &'a Settings,
    mutants: &'a [Mutant],
    schemata: Schemata<'a>,
    baselines: Vec<Baseline>,
    /// By the index of the baseline.
    catch_counts: Mutex<BTreeMap<(usize, Location<'a>), CatchCounts>>,
    /// All builds use one copy of the sources.
    build_lock: Mutex<()>,
}

impl<'a> Runner<'a> {
    /// Removes the candidate with the highest estimated probability of a catch for each second.
    fn take_next_scenario(
        &self,
        candidates: &mut Vec<usize>,
        location: Location<'a>,
    ) -> Option<usize> {
        let catch_counts = self.catch_counts.lock().expect("counting does not panic");
        let compute_score = |&index: &usize| {
            // The rate over all mutants is the prior of the rate in this item.
            let probability = [None, location].iter().fold(0.5, |prior, &location| {
                let counts = catch_counts
                    .get(&(index, location))
                    .copied()
                    .unwrap_or_default();
                (counts.catch_count + prior) / (counts.run_count + 1.0)
            });
            probability / self.baselines[index].duration.as_secs_f64()
        };
        candidates.sort_by(|a, b| compute_score(a).total_cmp(&compute_score(b)));
        candidates.pop()
    }

    fn test_mutant(&self, index: usize) -> Result<MutantResult> {
        if self.schemata.included.contains(&index) {
            return self.run_scenarios(&self.schemata.checker, index);
        }
        let guard = self.build_lock.lock();
        let build = Checker::build(self.package, &self.mutants[index].create_overlay());
        drop(guard);
        match build {
            Err(error) if error.is::<CompileErrors>() => Ok(Outcome::Unviable.into()),
            build => self.run_scenarios(&build?, index),
        }
    }

    fn run_scenarios(&self, checker: &Checker, index: usize) -> Result<MutantResult> {
        let mutant = &self.mutants[index];
        let location = Some((&*mutant.file.path, &*mutant.item));
        let volatile_field = match &mutant.schema {
            Schema::VolatileField(field) => Some(field.as_str()),
            _ => None,
        };
        let has_coverage = volatile_field.is_none() && self.schemata.included.contains(&index);
        let mut candidates = Vec::from_iter(0..self.baselines.len());
        candidates
            .retain(|&scenario| !has_coverage || self.baselines[scenario].reached.contains(&index));
        let index_text = index.to_string();
        let activation = (
            volatile_field,
            Some(("PAVANE_MUTANT_INDEX", index_text.as_ref())),
        );
        let mut result = MutantResult::from(Outcome::Unreached);
        while result.result != Outcome::Caught
            && let Some(scenario) = self.take_next_scenario(&mut candidates, location)
        {
            let baseline = &self.baselines[scenario];
            let time_limit = match self.settings.time_limit {
                Some(limit) if !baseline.is_complete => limit,
                _ => baseline.duration * TIME_LIMIT_FACTOR + MIN_TIME_LIMIT,
            };
            let mut run = run_scenario(
                checker,
                &baseline.name,
                self.settings,
                Some(time_limit),
                activation,
            )?;
            run.scenario = Some(format!("{}: {}", self.package.name, baseline.name));
            let mut catch_counts = self.catch_counts.lock().expect("counting does not panic");
            for location in [None, location] {
                let counts = catch_counts.entry((scenario, location)).or_default();
                counts.run_count += 1.0;
                counts.catch_count += f64::from(run.result == Outcome::Caught);
            }
            let lacks_field = (run.message.iter()).any(|text| text.contains("unknown field `"));
            result.merge_result(match run.result {
                // The checker refuses a volatile field of a role that the scenario lacks.
                Outcome::Error if volatile_field.is_some() && lacks_field => continue,
                Outcome::Incomplete if !baseline.is_complete => Outcome::Survived.into(),
                Outcome::Survived => Outcome::Survived.into(),
                _ => run,
            });
        }
        Ok(result)
    }
}

/// Tests the mutants with `indices` in the scenarios of `package`, and passes on each result.
pub fn test_mutants(
    package: &ProtocolPackage,
    settings: &Settings,
    mutants: &[Mutant],
    indices: &[usize],
    record_result: impl Fn(usize, MutantResult) -> Result<()> + Sync,
) -> Result<()> {
    let (name, start) = (&package.name, Instant::now());
    eprintln!("{name}: building {}", format_count(indices.len(), "mutant"));
    let schemata = build_schemata(package, mutants, indices)?;
    eprintln!(
        "{name}: built {} at once in {:.0} s; {} need a build each",
        schemata.included.len(),
        start.elapsed().as_secs_f64(),
        indices.len() - schemata.included.len(),
    );
    let names = list_scenario_names(&schemata.checker, &settings.selection)?;
    let baselines = Mutex::new(Vec::new());
    run_jobs(names.into(), settings.job_count, |name| {
        let baseline = measure_baseline(&schemata.checker, name, settings)?;
        baselines
            .lock()
            .expect("pushing does not panic")
            .push(baseline);
        Ok(())
    })?;
    let baselines = baselines.into_inner().expect("pushing does not panic");
    let duration: Duration = baselines.iter().map(|baseline| baseline.duration).sum();
    eprintln!(
        "{name}: ran {} without a mutant, for {:.1} s in total",
        format_count(baselines.len(), "scenario"),
        duration.as_secs_f64()
    );
    let mut jobs = indices.to_vec();
    jobs.sort_by_key(|index| !schemata.included.contains(index));
    let runner = Runner {
        package,
        settings,
        mutants,
        schemata,
        baselines,
        catch_counts: Mutex::default(),
        build_lock: Mutex::default(),
    };
    run_jobs(jobs.into(), settings.job_count, |index| {
        record_result(index, runner.test_mutant(index)?)
    })
}
