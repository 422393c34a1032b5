//! `pavane check` and `pavane replay`.

mod checker;
mod early_search;
mod flags;
mod mutation_file;
mod mutation_test;
mod results;
mod suite;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::files::read_text;
use crate::harness::Overlay;
use crate::output::{print_json, print_line};
use crate::workspace::{PackageArguments, ProtocolPackage};
pub use checker::{Checker, Verdict};
pub use flags::Flags;
use flags::Forwarded;
use mutation_file::{Mutation, find_mutation};
pub use mutation_test::list_scenario_names;

#[derive(clap::Args, Debug)]
#[group(skip)]
pub struct CheckArguments {
    #[command(flatten)]
    checker: Forwarded<pavane_arguments::CheckArguments>,
    /// Verifies that each mutation in mutations.toml is caught, and that its trace replays
    /// identically. --suite and --scenario select mutations by their scenario
    #[arg(long, conflicts_with = "mutation")]
    mutations: bool,
    /// Selects only the mutations that patch this file. Repeatable
    #[arg(
        long = "patched-file",
        value_name = "FILE",
        requires = "mutations",
        conflicts_with = "results"
    )]
    patched_files: Vec<PathBuf>,
    #[command(flatten)]
    suite: suite::SuiteArguments,
    #[command(flatten)]
    package: PackageArguments,
}

#[derive(clap::Args, Debug)]
#[group(skip)]
pub struct ReplayArguments {
    #[command(flatten)]
    checker: Forwarded<pavane_arguments::ReplayArguments>,
    #[command(flatten)]
    package: PackageArguments,
}

/// Adds the flags that apply `mutation`, and its scenario unless `flags` select others.
fn add_mutation_flags(flags: &mut Flags, mutation: &Mutation) {
    flags.set_flag("mutation", Some(&mutation.name));
    if let Some(field) = &mutation.volatile_field {
        flags.set_flag("volatile-field", Some(field));
    }
    if !flags.has_flag("scenario") && !flags.has_flag("suite") {
        flags.set_flag("scenario", Some(&mutation.scenario));
    }
}

pub fn run_check(arguments: CheckArguments) -> Result<Verdict> {
    let Forwarded { mut flags, parsed } = arguments.checker;
    if arguments.suite.results.is_some() {
        let packages = arguments.package.select_packages()?;
        return suite::run_suite(
            &packages,
            flags,
            parsed.partition,
            arguments.mutations,
            &arguments.suite,
        );
    }
    if arguments.mutations {
        return mutation_test::test_mutations(
            &arguments.package.select_packages()?,
            &flags,
            parsed.partition,
            &arguments.patched_files,
        );
    }
    if let Some(name) = &parsed.mutation {
        let package = arguments.package.select_package()?;
        let mutation = find_mutation(&package.directory, name)?;
        add_mutation_flags(&mut flags, &mutation);
        return Checker::build(&package, &mutation.apply_patches()?)?
            .replace_process("check", &flags);
    }
    // These flags name items of one crate.
    let packages = if flags.has_flag("scenario") || flags.has_flag("volatile-field") {
        vec![arguments.package.select_package()?]
    } else {
        arguments.package.select_packages()?
    };
    match &packages[..] {
        [package] => Checker::build_and_check(package, &flags),
        _ => check_packages(&packages, &flags),
    }
}

fn check_packages(packages: &[ProtocolPackage], flags: &Flags) -> Result<Verdict> {
    // A compile error should not surface hours into a suite.
    let checkers = packages
        .iter()
        .map(|package| Checker::build_private(package, false))
        .collect::<Result<Vec<_>>>()?;
    let mut verdicts = Vec::new();
    let mut all_scenarios = Vec::new();
    for (package, checker) in packages.iter().zip(checkers) {
        if flags.has_flag("json") {
            let (verdict, mut scenarios) = checker.collect_scenarios(flags)?;
            scenarios
                .iter_mut()
                .for_each(|scenario| scenario["package"] = package.name.clone().into());
            all_scenarios.extend(scenarios);
            verdicts.push(verdict);
        } else {
            print_line(format_args!("== {}", package.name))?;
            verdicts.push(checker.run_subcommand("check", flags)?);
        }
    }
    if flags.has_flag("json") {
        print_json(&serde_json::json!({ "scenarios": all_scenarios }))?;
    } else if !flags.has_flag("list") {
        print_line("== summary")?;
        for (package, verdict) in packages.iter().zip(&verdicts) {
            print_line(format_args!(
                "{}: {}",
                package.name,
                format!("{verdict:?}").to_lowercase()
            ))?;
        }
    }
    Ok(verdicts.into_iter().max().unwrap_or(Verdict::Passed))
}

pub fn run_replay(mut arguments: ReplayArguments) -> Result<Verdict> {
    /// The fields of a trace that say what to build. The checker reads the rest.
    #[derive(Deserialize)]
    struct TraceHeader {
        package: String,
        mutation: Option<String>,
    }

    let Forwarded { flags, parsed } = arguments.checker;
    let path = &parsed.trace;
    let header: TraceHeader = serde_json::from_str(&read_text(path)?)
        .with_context(|| format!("{} is not a trace", path.display()))?;
    ensure!(
        arguments
            .package
            .packages
            .iter()
            .all(|name| *name == header.package),
        "{} is a trace of package `{}`",
        path.display(),
        header.package
    );
    arguments.package.packages = vec![header.package];
    let package = arguments.package.select_package()?;
    let overlay = match header.mutation {
        Some(name) => find_mutation(&package.directory, &name)?.apply_patches()?,
        None => Overlay::new(),
    };
    Checker::build(&package, &overlay)?.replace_process("replay", &flags)
}
