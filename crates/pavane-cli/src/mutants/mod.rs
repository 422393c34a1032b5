//! `pavane mutants`: generates bugs in a protocol, and lists those that no scenario catches.

mod choreography_operators;
mod generator;
mod mutant;
mod report;
mod results;
mod runner;
mod rust_operators;
mod schemata;
mod survivor_file;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pavane_arguments::CheckArguments;
use serde::Deserialize;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use crate::check::{Checker, Flags, Verdict};
use crate::files::{list_source_files, normalize_path, read_bytes, read_text};
use crate::harness::list_local_crates;
use crate::output::ProgressLine;
use crate::workspace::{PackageArguments, ProtocolPackage};
use mutant::{Mutant, SourceFile};
use report::MutantReport;
use results::{MutantResult, Outcome, ResultLog};
use runner::Settings;
use schemata::MAX_MUTANT_COUNT;
use survivor_file::{Explanation, load_explanations};

#[derive(clap::Args, Debug)]
#[group(skip)]
pub struct MutantsArguments {
    /// Mutates this file or directory, which may be in a path dependency. Repeatable [default: the selected crates]
    #[arg(long, value_name = "PATH")]
    file: Vec<PathBuf>,
    /// Tests only the mutant with this id. Repeatable
    #[arg(long, value_name = "ID")]
    mutant: Vec<String>,
    /// Tests only the survivors in this output of --json
    #[arg(long, value_name = "REPORT")]
    survivors_of: Option<PathBuf>,
    /// Tests a random sample of this many mutants
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    sample: Option<u32>,
    /// The seed of the sample
    #[arg(long, default_value_t = 0, requires = "sample")]
    seed: u64,
    /// Tests only every N-th of the selected mutants, beginning with number I, from 1
    #[arg(long, value_name = "I/N", value_parser = CheckArguments::parse_partition)]
    partition: Option<(usize, usize)>,
    /// Keeps the results of earlier runs with the same sources, scenarios and limits
    #[arg(long)]
    resume: bool,
    /// Lists the selected mutants without testing them
    #[arg(long)]
    list: bool,
    /// Prints the report as JSON
    #[arg(long)]
    json: bool,
    /// Runs this scenario. Repeatable
    #[arg(long, value_name = "NAME", conflicts_with = "suite")]
    scenario: Vec<String>,
    /// Runs this suite and those before it [default: quick]
    #[arg(long, value_enum)]
    suite: Option<pavane_arguments::Suite>,
    /// The number of mutants that are tested at once, each on one thread [default: all cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// The memory limit of each thread
    #[arg(long, value_name = "SIZE", default_value = "2G", value_parser = CheckArguments::parse_size)]
    memory: usize,
    /// Cuts off each scenario that takes longer than this without a mutant
    #[arg(long, value_name = "SECONDS", value_parser = CheckArguments::parse_seconds)]
    time_limit: Option<Duration>,
    #[command(flatten)]
    package: PackageArguments,
}

/// Returns whether `path`, which is relative to its crate, is part of the protocol.
fn is_protocol_source(path: &Path) -> bool {
    let is_test_module = |name: &std::ffi::OsStr| {
        rust_operators::TEST_ITEM_NAMES
            .iter()
            .any(|test| name == *test)
    };
    path.extension().is_some_and(|extension| extension == "rs")
        && !["benches", "examples", "build.rs", "src/bin", "src/main.rs"]
            .iter()
            .any(|name| path.starts_with(name))
        && !path.with_extension("").iter().any(is_test_module)
}

/// Generates the mutants of the files under `paths`, and loads the explanations of their crates.
fn collect_mutants(
    packages: &[ProtocolPackage],
    paths: &[PathBuf],
) -> Result<(Vec<Mutant>, Vec<Explanation>)> {
    let mut directories = BTreeSet::new();
    for package in packages {
        match paths {
            [] => directories.extend([package.directory.clone()]),
            _ => directories.extend(list_local_crates(&package.directory)?),
        }
    }
    let resolve_path = |path| Ok(normalize_path(&std::path::absolute(path)?));
    let paths = paths.iter().map(resolve_path).collect::<Result<Vec<_>>>()?;
    let is_selected =
        |file: &Path| paths.is_empty() || paths.iter().any(|path| file.starts_with(path));
    let (mut mutants, mut explanations) = (Vec::new(), Vec::new());
    for directory in directories {
        for path in BTreeSet::from_iter(list_source_files(&directory)?) {
            if is_selected(&path) && is_protocol_source(path.strip_prefix(&directory)?) {
                let (text, crate_directory) = (read_text(&path)?, directory.clone());
                mutants.extend(generator::generate_mutants(SourceFile {
                    path,
                    crate_directory,
                    text,
                })?);
            }
        }
        explanations.extend(load_explanations(&directory)?);
    }
    for path in &paths {
        ensure!(
            mutants
                .iter()
                .any(|mutant| mutant.file.path.starts_with(path)),
            "--file {} has no mutant; it must be protocol code of a selected crate or of a path dependency",
            path.display()
        );
    }
    for entry in explanations.iter().filter(|entry| is_selected(&entry.file)) {
        if !mutants.iter().any(|mutant| entry.matches_mutant(mutant)) {
            eprintln!("warning: {}: the entry matches no mutant", entry.location);
        }
    }
    ensure!(!mutants.is_empty(), "the selected crates have no mutant");
    Ok((mutants, explanations))
}

fn load_survivor_ids(path: &Path) -> Result<BTreeSet<String>> {
    #[derive(Deserialize)]
    struct Report {
        mutants: Vec<Entry>,
    }
    #[derive(Deserialize)]
    struct Entry {
        id: String,
        result: Outcome,
    }

    let report: Report = serde_json::from_str(&read_text(path)?).with_context(|| {
        format!(
            "{} is not a report of `pavane mutants --json`",
            path.display()
        )
    })?;
    let survivors = report
        .mutants
        .into_iter()
        .filter(|entry| entry.result.is_survivor());
    Ok(survivors.map(|entry| entry.id).collect())
}

impl MutantsArguments {
    fn select_mutants(&self, mut mutants: Vec<Mutant>) -> Result<Vec<Mutant>> {
        for id in &self.mutant {
            ensure!(
                mutants.iter().any(|mutant| mutant.id == *id),
                "no mutant has the id `{id}`; --list prints the ids"
            );
        }
        mutants.retain(|mutant| self.mutant.is_empty() || self.mutant.contains(&mutant.id));
        if let Some(path) = &self.survivors_of {
            let ids = load_survivor_ids(path)?;
            mutants.retain(|mutant| ids.contains(&mutant.id));
        }
        // A sample is the mutants with the lowest hashes, so an edit changes little of it.
        let compute_rank = |mutant: &Mutant| xxh3_64_with_seed(mutant.id.as_bytes(), self.seed);
        let ranks = BTreeSet::from_iter(mutants.iter().map(compute_rank));
        if let Some(limit) = self
            .sample
            .and_then(|count| ranks.iter().nth(count as usize))
        {
            mutants.retain(|mutant| compute_rank(mutant) < *limit);
        }
        let (number, count) = self.partition.unwrap_or((1, 1));
        let mutants = Vec::from_iter(mutants.into_iter().skip(number - 1).step_by(count));
        ensure!(
            mutants.len() <= MAX_MUTANT_COUNT,
            "{} mutants are selected, but the limit is {MAX_MUTANT_COUNT}; pass --file, --sample or --partition",
            mutants.len()
        );
        Ok(mutants)
    }

    fn create_settings(&self) -> Settings {
        let mut selection = Flags::default();
        if let Some(suite) = self
            .suite
            .as_ref()
            .and_then(clap::ValueEnum::to_possible_value)
        {
            selection.add_flag("suite", Some(suite.get_name()));
        }
        for name in &self.scenario {
            selection.add_flag("scenario", Some(name));
        }
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Settings {
            selection,
            job_count: self.threads.map_or(core_count, usize::from),
            memory: self.memory.to_string(),
            time_limit: self.time_limit,
        }
    }
}

/// Hashes what the results depend on. `checker` has no mutants, but every included file and dependency.
fn compute_input_hash(
    package: &ProtocolPackage,
    checker: &Checker,
    settings: &Settings,
) -> Result<u64> {
    let mut hasher = Xxh3::new();
    (env!("CARGO_PKG_VERSION"), checker.read_executable()?).hash(&mut hasher);
    (
        settings.selection.format_arguments(),
        &settings.memory,
        settings.time_limit,
    )
        .hash(&mut hasher);
    // A mutant can run code that the optimizer has removed from that executable.
    for directory in list_local_crates(&package.directory)? {
        for path in BTreeSet::from_iter(list_source_files(&directory)?) {
            if path.ends_with("Cargo.toml")
                || path.extension().is_some_and(|extension| extension == "rs")
            {
                read_bytes(&path)?.hash(&mut hasher);
            }
        }
    }
    Ok(hasher.finish())
}

/// Returns whether the scenarios of `checker` are the same in each run, and warns if they are not.
fn has_constant_scenarios(checker: &Checker, settings: &Settings) -> Result<bool> {
    let mut flags = settings.selection.clone();
    flags.set_flag("list", None);
    let (verdict, scenarios) = checker.collect_scenarios(&flags)?;
    ensure!(verdict == Verdict::Passed, "cannot list the scenarios");
    let input = (scenarios.iter()).find_map(|scenario| scenario["run_time_input"].as_str());
    if let Some(input) = input {
        eprintln!("warning: --resume keeps no result, because `list_scenarios` {input}");
    }
    Ok(input.is_none())
}

/// Tests the mutants that `package` links and that have survived so far, and updates `results`.
fn test_package(
    package: &mut ProtocolPackage,
    arguments: &MutantsArguments,
    mutants: &[Mutant],
    results: &mut [MutantResult],
) -> Result<()> {
    let settings = arguments.create_settings();
    let checker = Checker::build_private(package, false)?;
    let (log, mut logged_results) = ResultLog::open(
        &package.get_output_directory().join("mutants.jsonl"),
        compute_input_hash(package, &checker, &settings)?,
        arguments.resume && has_constant_scenarios(&checker, &settings)?,
    )?;
    drop(checker);
    package.has_generated_mutants = true;
    let directories = list_local_crates(&package.directory)?;
    let mut indices = Vec::new();
    for (index, mutant) in mutants.iter().enumerate() {
        if let Some(result) = logged_results.remove(&mutant.id) {
            results[index].merge_result(result);
        } else if results[index].result.is_survivor()
            && directories.contains(&mutant.file.crate_directory)
        {
            indices.push(index);
        }
    }
    if indices.is_empty() {
        return Ok(());
    }
    let (progress, state) = (ProgressLine, Mutex::new((results, 0, 0)));
    runner::test_mutants(package, &settings, mutants, &indices, |index, result| {
        let (results, tested_count, survivor_count) =
            &mut *state.lock().expect("recording does not panic");
        log.append_result(&mutants[index].id, &result)?;
        *tested_count += 1;
        *survivor_count += usize::from(result.result.is_survivor());
        results[index].merge_result(result);
        progress.set_text(&format!(
            "{}: {tested_count} of {} tested, {survivor_count} not caught",
            package.name,
            indices.len()
        ));
        Ok(())
    })
}

pub fn run_mutants(arguments: MutantsArguments) -> Result<Verdict> {
    let mut packages = arguments.package.select_packages()?;
    let (mutants, explanations) = collect_mutants(&packages, &arguments.file)?;
    let mutants = arguments.select_mutants(mutants)?;
    let mut results = vec![MutantResult::from(Outcome::Unreached); mutants.len()];
    for package in packages.iter_mut().filter(|_| !arguments.list) {
        test_package(package, &arguments, &mutants, &mut results)?;
    }
    let reports = Vec::from_iter(mutants.iter().zip(results).map(|(mutant, result)| {
        let result = (!arguments.list).then_some(result);
        MutantReport::new(mutant, result, &explanations, &packages[0].workspace_root)
    }));
    match arguments.list {
        true => report::print_list(&reports, arguments.json).map(|()| Verdict::Passed),
        false => report::print_results(&reports, arguments.json),
    }
}
