//! `pavane check --results`: a suite as jobs whose results are stored, reused, partitioned and merged.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_128;

use super::checker::{Checker, Verdict};
use super::flags::Flags;
use super::mutation_test::{Candidate, collect_candidates, run_candidate};
use super::results::{JobId, JobResult, list_directories, list_unreached_sites, write_junit};
use crate::files::{list_source_files, parse_toml, read_text, update_file};
use crate::output::{print_json, print_line};
use crate::workspace::ProtocolPackage;

/// In the directory of a package: the seconds that its jobs take, which balance the partitions.
const DURATIONS_FILE_NAME: &str = "durations.toml";
const DEFAULT_SCENARIO_SECONDS: u64 = 3;
const DEFAULT_MUTATION_SECONDS: u64 = 20;
/// A complete search has the same result under any values of these.
const NEUTRAL_FLAGS: [&str; 11] = [
    "suite",
    "scenario",
    "json",
    "quiet",
    "threads",
    "memory",
    "cache",
    "time-limit",
    "checkpoint",
    "checkpoint-interval",
    "trace-directory",
];

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Stored results")]
pub struct SuiteArguments {
    /// Runs each scenario or mutation in its own process, and stores its result in this directory. A later
    /// run skips what has passed with the same build and flags, and resumes unfinished searches
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["conformance", "mutation", "coverage"])]
    pub results: Option<PathBuf>,
    /// Runs nothing, and reports the results in that directory and below it. A missing one is incomplete
    #[arg(long, requires = "results", conflicts_with_all = ["partition", "list"])]
    merge: bool,
    /// Writes the results to this file as JUnit XML
    #[arg(
        long,
        value_name = "FILE",
        requires = "results",
        conflicts_with = "list"
    )]
    junit: Option<PathBuf>,
    /// Fails unless the scenarios together reach every statement and branch of the workspace
    #[arg(long, requires = "results", conflicts_with_all = ["partition", "mutations", "list"])]
    require_coverage: bool,
    /// Records the long durations in each crate's durations.toml, by which --partition balances its shares
    #[arg(long, requires = "results", conflicts_with_all = ["partition", "list"])]
    save_durations: bool,
    /// Omits what takes longer than this according to durations.toml
    #[arg(
        long,
        value_name = "SECONDS",
        requires = "results",
        conflicts_with = "require_coverage"
    )]
    max_duration: Option<u64>,
}

enum Task<'a> {
    Scenario(Rc<Checker<'a>>),
    Mutation(Box<Candidate<'a>>),
}

struct Job<'a> {
    id: JobId,
    build_hash: String,
    recorded_seconds: Option<u64>,
    task: Task<'a>,
}

fn load_durations(package: &ProtocolPackage) -> Result<BTreeMap<String, u64>> {
    let path = package.directory.join(DURATIONS_FILE_NAME);
    match path.exists() {
        true => parse_toml(&read_text(&path)?, &path),
        false => Ok(BTreeMap::new()),
    }
}

fn save_durations(package: &ProtocolPackage, results: &[JobResult]) -> Result<()> {
    let mut durations = load_durations(package)?;
    for result in results
        .iter()
        .filter(|result| result.id.package == package.name && result.verdict == Verdict::Passed)
    {
        durations.insert(result.id.name.clone(), result.elapsed_seconds as u64);
    }
    durations.retain(|_, seconds| *seconds > DEFAULT_SCENARIO_SECONDS);
    update_file(
        &package.directory.join(DURATIONS_FILE_NAME),
        toml::to_string(&durations)?,
    )
    .map(drop)
}

/// Lists the names of the selected scenarios, unless a hash of `checker` cannot cover them.
fn list_cacheable_scenarios(checker: &Checker, flags: &Flags) -> Result<Vec<String>> {
    let scenarios = checker.list_scenarios(flags)?;
    if let Some(access) = scenarios
        .iter()
        .find_map(|scenario| scenario["run_time_input"].as_str())
    {
        bail!(
            "`list_scenarios` {access}, so a stored result could belong to other scenarios; read its settings at compile time, or omit --results"
        );
    }
    Ok(scenarios
        .iter()
        .filter_map(|scenario| Some(scenario["name"].as_str()?.to_owned()))
        .collect())
}

fn list_jobs<'a>(
    packages: &'a [ProtocolPackage],
    flags: &Flags,
    has_mutations: bool,
) -> Result<Vec<Job<'a>>> {
    let mut significant_flags = flags.clone();
    NEUTRAL_FLAGS
        .iter()
        .for_each(|name| significant_flags.remove_flag(name));
    let significant_flags = Vec::from_iter(
        significant_flags
            .format_arguments()
            .iter()
            .map(|flag| flag.display().to_string()),
    );
    let mut candidates = if has_mutations {
        collect_candidates(packages, flags, &[])?
    } else {
        Vec::new()
    };
    let mut jobs = Vec::new();
    for package in packages {
        let own_candidates = Vec::from_iter(
            candidates.extract_if(.., |candidate| candidate.package.name == package.name),
        );
        let checker = match own_candidates.first() {
            Some(candidate) => candidate.original.clone(),
            None if has_mutations => continue,
            None => Rc::new(Checker::build_private(package, true)?),
        };
        let scenario_names = list_cacheable_scenarios(&checker, flags)?;
        let (source_hash, durations) = (checker.get_source_hash(), load_durations(package)?);
        let build_hash = format!("{:032x}", xxh3_128(&checker.read_executable()?));
        let create_job = |name: String, task| Job {
            recorded_seconds: durations.get(&name).copied(),
            id: JobId {
                package: package.name.clone(),
                name,
                flags: significant_flags.clone(),
                source_hash: source_hash.to_owned(),
            },
            build_hash: build_hash.clone(),
            task,
        };
        for candidate in own_candidates {
            let name = format!("mutation.{}", candidate.mutation.name);
            jobs.push(create_job(name, Task::Mutation(candidate.into())));
        }
        for name in scenario_names.into_iter().filter(|_| !has_mutations) {
            jobs.push(create_job(name, Task::Scenario(checker.clone())));
        }
    }
    Ok(jobs)
}

/// Assigns each of `durations`, longest first, to the partition with the least work. Returns their numbers, from 1.
fn assign_partitions(durations: &[u64], partition_count: usize) -> Vec<usize> {
    let mut indices = Vec::from_iter(0..durations.len());
    indices.sort_by_key(|&index| std::cmp::Reverse(durations[index]));
    let (mut totals, mut numbers) = (
        vec![0_u64; partition_count.min(durations.len())],
        vec![0; durations.len()],
    );
    for index in indices {
        let (total, number) = totals
            .iter_mut()
            .zip(1..)
            .min()
            .expect("there is a partition");
        (*total, numbers[index]) = (total.saturating_add(durations[index]), number);
    }
    numbers
}

impl Job<'_> {
    fn estimate_seconds(&self) -> u64 {
        self.recorded_seconds.unwrap_or(match self.task {
            Task::Scenario(_) => DEFAULT_SCENARIO_SECONDS,
            Task::Mutation(_) => DEFAULT_MUTATION_SECONDS,
        })
    }

    fn create_result(
        &self,
        (verdict, text, mut report): (Verdict, String, Value),
        elapsed_seconds: f64,
    ) -> JobResult {
        report["package"] = self.id.package.clone().into();
        JobResult {
            id: self.id.clone(),
            build_hash: self.build_hash.clone(),
            verdict,
            elapsed_seconds,
            text,
            report,
        }
    }

    fn describe_failure(&self, verdict: Verdict, cause: &str) -> (Verdict, String, Value) {
        let (name, label) = (&self.id.name, format!("{verdict:?}").to_uppercase());
        (
            verdict,
            format!("{name}: {label}: {cause}"),
            json!({"name": name, "result": verdict, "incomplete_reason": cause}),
        )
    }

    fn run_scenario(&self, checker: &Checker, flags: &Flags) -> Result<(Verdict, String, Value)> {
        let mut flags = flags.clone();
        flags.remove_flag("suite");
        flags.set_flag("scenario", Some(&self.id.name));
        let (verdict, reports) = checker.collect_scenarios(&flags)?;
        // A name without a size also selects the scenario at every size.
        let Some(report) = reports
            .into_iter()
            .find(|report| report["name"] == self.id.name)
        else {
            return Ok(self.describe_failure(
                verdict.max(Verdict::Incomplete),
                "the checker ended without a report",
            ));
        };
        let text = report["text"]
            .as_str()
            .unwrap_or_default()
            .trim_end()
            .to_owned();
        Ok((
            serde_json::from_value(report["result"].clone())?,
            text,
            report,
        ))
    }

    /// Returns the stored pass of this job. A mutation can enable code that the executable omits, so it needs equal sources too.
    fn load_pass(&self, directory: &Path) -> Option<JobResult> {
        let result = JobResult::load(directory, &self.id)?;
        let is_current = result.build_hash == self.build_hash
            && result.id.flags == self.id.flags
            && (matches!(self.task, Task::Scenario(_)) || result.id == self.id);
        (is_current && result.verdict == Verdict::Passed).then(|| JobResult {
            id: self.id.clone(),
            ..result
        })
    }

    fn run_task(&self, flags: &Flags) -> Result<JobResult> {
        let start = Instant::now();
        let outcome = match &self.task {
            Task::Scenario(checker) => self.run_scenario(checker, flags)?,
            Task::Mutation(candidate) => run_candidate(candidate, flags),
        };
        Ok(self.create_result(outcome, start.elapsed().as_secs_f64()))
    }
}

/// Prints the names of `jobs`, which belong to `package_count` packages, for `--list`.
fn print_jobs(jobs: &[Job], flags: &Flags, package_count: usize) -> Result<()> {
    if flags.has_flag("json") {
        let convert_job = |job: &Job| json!({"name": job.id.name, "package": job.id.package});
        return print_json(&json!({"scenarios": Vec::from_iter(jobs.iter().map(convert_job))}));
    }
    for jobs in jobs.chunk_by(|left, right| left.id.package == right.id.package) {
        if package_count > 1 {
            print_line(format_args!("== {}", jobs[0].id.package))?;
        }
        jobs.iter().try_for_each(|job| print_line(&job.id.name))?;
    }
    Ok(())
}

/// Lists, runs or merges the selected scenarios, or with `has_mutations` their mutations. `partition` is `I/N`.
pub fn run_suite(
    packages: &[ProtocolPackage],
    mut flags: Flags,
    partition: Option<(usize, usize)>,
    has_mutations: bool,
    arguments: &SuiteArguments,
) -> Result<Verdict> {
    let directory = arguments
        .results
        .as_deref()
        .expect("--results selects this function");
    ensure!(
        directory.to_str().is_some(),
        "--results {} is not valid UTF-8",
        directory.display()
    );
    flags.remove_flag("partition");
    let is_listing = flags.has_flag("list");
    flags.remove_flag("list");
    let mut jobs = list_jobs(packages, &flags, has_mutations)?;
    if let Some(max_seconds) = arguments.max_duration {
        let job_count = jobs.len();
        jobs.retain(|job| {
            job.recorded_seconds
                .is_none_or(|seconds| seconds <= max_seconds)
        });
        eprintln!(
            "--max-duration omits {} of {job_count}",
            job_count - jobs.len()
        );
    }
    if let Some((number, count)) = partition {
        let durations = Vec::from_iter(jobs.iter().map(Job::estimate_seconds));
        let mut numbers = assign_partitions(&durations, count).into_iter();
        jobs.retain(|_| numbers.next() == Some(number));
    }
    if is_listing {
        return print_jobs(&jobs, &flags, packages.len()).map(|()| Verdict::Passed);
    }
    if !flags.has_flag("checkpoint") {
        flags.set_flag("checkpoint", directory.join("checkpoints").to_str());
    }
    let merged_directories = arguments
        .merge
        .then(|| list_directories(directory))
        .transpose()?;
    let (mut results, mut reused_count) = (Vec::<JobResult>::new(), 0);
    for job in &jobs {
        let result = if let Some(directories) = &merged_directories {
            let missing = job.describe_failure(
                Verdict::Incomplete,
                "no stored result has these sources and flags",
            );
            JobResult::merge_copies(directories, &job.id)
                .unwrap_or_else(|| job.create_result(missing, 0.0))
        } else {
            let stored = job.load_pass(directory).inspect(|_| reused_count += 1);
            let result = stored.map_or_else(|| job.run_task(&flags), Ok)?;
            result.save(directory)?;
            result
        };
        if !flags.has_flag("json") {
            if packages.len() > 1
                && results
                    .last()
                    .is_none_or(|last| last.id.package != job.id.package)
            {
                print_line(format_args!("== {}", job.id.package))?;
            }
            print_line(&result.text)?;
        }
        results.push(result);
    }
    if let Some(path) = &arguments.junit {
        write_junit(&results, path)?;
    }
    if arguments.save_durations {
        packages
            .iter()
            .try_for_each(|package| save_durations(package, &results))?;
    }
    let unreached = if arguments.require_coverage {
        let mut source_paths = Vec::new();
        for directory in &packages[0].member_directories {
            source_paths.extend(list_source_files(directory)?);
        }
        list_unreached_sites(&results, &source_paths)
    } else {
        Vec::new()
    };
    if flags.has_flag("json") {
        let key = if has_mutations {
            "mutations"
        } else {
            "scenarios"
        };
        let reports = Vec::from_iter(results.iter().map(|result| &result.report));
        print_json(&json!({key: reports, "reused_count": reused_count, "unreached": unreached}))?;
    } else {
        unreached
            .iter()
            .try_for_each(|site| print_line(format_args!("NOT REACHED: {site}")))?;
        let count = |verdict| {
            results
                .iter()
                .filter(|result| result.verdict == verdict)
                .count()
        };
        print_line(format_args!(
            "{} passed ({reused_count} reused), {} failed, {} incomplete",
            count(Verdict::Passed),
            count(Verdict::Violation) + count(Verdict::Error),
            count(Verdict::Incomplete)
        ))?;
    }
    let verdicts = results.iter().map(|result| result.verdict);
    Ok(verdicts
        .chain(unreached.first().map(|_| Verdict::Violation))
        .max()
        .unwrap_or(Verdict::Passed))
}

#[cfg(test)]
mod tests {
    #[test]
    fn partitions_have_similar_durations() {
        assert_eq!(super::assign_partitions(&[3, 10, 3, 4], 2), [2, 1, 2, 2]);
        assert_eq!(super::assign_partitions(&[3, 3], usize::MAX), [1, 2]);
    }
}
