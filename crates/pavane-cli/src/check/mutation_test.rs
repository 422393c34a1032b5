//! `pavane check --mutations`: every mutation must be caught, and its trace must replay.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde_json::{Value, json};

use super::checker::{Checker, Verdict};
use super::flags::Flags;
use super::mutation_file::{Mutation, load_mutations};
use crate::files::{normalize_path, read_text};
use crate::harness::Overlay;
use crate::output::{format_count, print_json, print_line};
use crate::workspace::ProtocolPackage;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Caught,
    /// The scenario passed, or only missed a `sometimes` property, so there is no trace.
    Survived,
    /// The violation has no trace, or its trace did not reproduce it, or two replays printed different bytes.
    NotReproduced,
    Incomplete,
    Error,
}

impl Outcome {
    fn get_verdict(self) -> Verdict {
        match self {
            Self::Caught => Verdict::Passed,
            Self::Survived | Self::NotReproduced => Verdict::Violation,
            Self::Incomplete => Verdict::Incomplete,
            Self::Error => Verdict::Error,
        }
    }

    fn get_label(self) -> &'static str {
        match self {
            Self::Caught => "caught",
            Self::Survived => "SURVIVED",
            Self::NotReproduced => "NOT REPRODUCED",
            Self::Incomplete => "INCOMPLETE",
            Self::Error => "ERROR",
        }
    }
}

pub struct Candidate<'a> {
    pub package: &'a ProtocolPackage,
    pub mutation: Mutation,
    overlay: Overlay,
    /// The unchanged text of the files that the selected mutations of `package` patch.
    base_overlay: Rc<Overlay>,
    /// The checker without any mutation.
    pub original: Rc<Checker<'a>>,
}

pub fn list_scenario_names(checker: &Checker, flags: &Flags) -> Result<Vec<String>> {
    Ok(checker
        .list_scenarios(flags)?
        .iter()
        .filter_map(|scenario| scenario["name"].as_str().map(str::to_owned))
        .collect())
}

/// Lists the mutations whose scenario `flags` select, and that patch one of `patched_paths` if there are any.
/// Every patch is verified, selected or not.
fn list_candidates<'a>(
    package: &'a ProtocolPackage,
    flags: &Flags,
    patched_paths: &[PathBuf],
) -> Result<Vec<Candidate<'a>>> {
    let mut candidates = Vec::new();
    for mutation in load_mutations(&package.directory)? {
        candidates.push((mutation.apply_patches()?, mutation));
    }
    candidates.retain(|(overlay, _)| {
        patched_paths.is_empty() || patched_paths.iter().any(|path| overlay.contains_key(path))
    });
    if candidates.is_empty() {
        return Ok(Vec::new());
    }
    let checker = Rc::new(Checker::build_private(package, true)?);
    let is_filtered = flags.has_flag("suite") || flags.has_flag("scenario");
    let selected_names = is_filtered
        .then(|| list_scenario_names(&checker, flags))
        .transpose()?;
    let mut selected = Vec::new();
    for (overlay, mutation) in candidates {
        let candidate = Candidate {
            package,
            mutation,
            overlay,
            base_overlay: Rc::default(),
            original: checker.clone(),
        };
        let mut scenario_flags = Flags::default();
        scenario_flags.set_flag("scenario", Some(&candidate.mutation.scenario));
        let names = list_scenario_names(&checker, &scenario_flags).with_context(|| {
            let Mutation { location, name, .. } = &candidate.mutation;
            format!("{location}: in the `scenario` of mutation `{name}`")
        })?;
        if selected_names
            .as_ref()
            .is_none_or(|selected| names.iter().any(|name| selected.contains(name)))
        {
            selected.push(candidate);
        }
    }
    // All mutants then copy the same crates. Cargo keeps a build of several hundred MB for each distinct set of copies.
    let paths = BTreeSet::from_iter(
        selected
            .iter()
            .flat_map(|candidate| candidate.overlay.keys()),
    );
    let texts = paths
        .into_iter()
        .map(|path| Ok((path.clone(), read_text(path)?)));
    let base_overlay = Rc::new(texts.collect::<Result<Overlay>>()?);
    for candidate in &mut selected {
        candidate.base_overlay = base_overlay.clone();
    }
    Ok(selected)
}

/// Returns the outcome of a violation if no trace shows that the mutation is its cause. The scenario
/// must then pass without it.
fn check_original(candidate: &Candidate, mut flags: Flags) -> Result<Outcome> {
    let scenario = &candidate.mutation.scenario;
    flags.set_flag("scenario", Some(scenario));
    match candidate.original.collect_scenarios(&flags)?.0 {
        Verdict::Passed => Ok(Outcome::Caught),
        Verdict::Incomplete => Ok(Outcome::Incomplete),
        Verdict::Violation | Verdict::Error => {
            bail!("scenario `{scenario}` fails without the mutation too")
        }
    }
}

/// Returns the outcome and the path of the trace.
fn test_mutation(candidate: &Candidate, flags: &Flags) -> Result<(Outcome, Option<String>)> {
    let mut overlay = Overlay::clone(&candidate.base_overlay);
    overlay.extend(candidate.overlay.clone());
    let checker = Checker::build(candidate.package, &overlay)?;
    let mut flags = flags.clone();
    flags.remove_flag("suite");
    flags.remove_flag("scenario");
    let original_flags = flags.clone();
    super::add_mutation_flags(&mut flags, &candidate.mutation);
    let (verdict, scenarios) = checker.collect_scenarios(&flags)?;
    let mut violations = scenarios
        .iter()
        .filter(|report| report["result"] == "violation");
    let Some(trace_path) = violations.find_map(|report| report["trace_path"].as_str()) else {
        let has_kind = |kind| {
            scenarios
                .iter()
                .any(|report| report["violation"]["kind"] == kind)
        };
        let has_expected_failure = candidate.mutation.fails_expectation && has_kind("vacuous");
        let outcome = match verdict {
            Verdict::Violation if has_expected_failure => {
                check_original(candidate, original_flags)?
            }
            Verdict::Violation if has_kind("join_law") => Outcome::NotReproduced,
            Verdict::Passed | Verdict::Violation => Outcome::Survived,
            Verdict::Incomplete => Outcome::Incomplete,
            Verdict::Error => Outcome::Error,
        };
        return Ok((outcome, None));
    };
    let mut replay_flags = Flags::default();
    replay_flags.set_flag("no-html", None);
    replay_flags.add_positional(trace_path);
    let replay = checker.capture_output("replay", &replay_flags)?;
    let is_reproduced = replay.0 == Verdict::Violation
        && replay == checker.capture_output("replay", &replay_flags)?;
    replay_flags.set_flag("without-mutation", None);
    let outcome = if !is_reproduced {
        Outcome::NotReproduced
    } else if candidate
        .original
        .capture_output("replay", &replay_flags)?
        .0
        == Verdict::Passed
    {
        Outcome::Caught
    } else {
        check_original(candidate, original_flags)?
    };
    Ok((outcome, Some(trace_path.to_owned())))
}

/// Lists the selected mutations of `packages`: at least one, unless `patched_files` restrict them.
pub fn collect_candidates<'a>(
    packages: &'a [ProtocolPackage],
    flags: &Flags,
    patched_files: &[PathBuf],
) -> Result<Vec<Candidate<'a>>> {
    let mut patched_paths = Vec::new();
    for path in patched_files {
        ensure!(
            path.is_file(),
            "--patched-file {} is not a file",
            path.display()
        );
        patched_paths.push(normalize_path(&std::path::absolute(path)?));
    }
    let mut candidates = Vec::new();
    for package in packages {
        candidates.extend(list_candidates(package, flags, &patched_paths)?);
    }
    ensure!(
        !candidates.is_empty() || !patched_files.is_empty(),
        "no mutation is selected; declare mutations in the crate's mutations.toml"
    );
    Ok(candidates)
}

/// Tests one mutation, and returns its verdict with its report as text and as JSON.
pub fn run_candidate(candidate: &Candidate, flags: &Flags) -> (Verdict, String, Value) {
    let Mutation {
        name,
        scenario,
        description,
        location,
        ..
    } = &candidate.mutation;
    let package = &candidate.package.name;
    let (result, trace_path) = test_mutation(candidate, flags).unwrap_or_else(|error| {
        eprintln!("error: {location}: mutation `{name}`: {error:#}");
        (Outcome::Error, None)
    });
    let text = format!(
        "{:<8} {package}: {name} (scenario {scenario})",
        result.get_label()
    );
    let report = json!({
        "package": package, "name": name, "description": description,
        "scenario": scenario, "result": result, "trace_path": trace_path,
    });
    (result.get_verdict(), text, report)
}

/// `partition` is `I/N`, with `I` from 1. It divides the mutations, not their scenarios.
pub fn test_mutations(
    packages: &[ProtocolPackage],
    flags: &Flags,
    partition: Option<(usize, usize)>,
    patched_files: &[PathBuf],
) -> Result<Verdict> {
    let (partition_number, partition_count) = partition.unwrap_or((1, 1));
    let mut flags = flags.clone();
    flags.remove_flag("partition");
    let candidates = collect_candidates(packages, &flags, patched_files)?;
    let (mut verdicts, mut reports) = (Vec::new(), Vec::new());
    for candidate in candidates
        .iter()
        .skip(partition_number - 1)
        .step_by(partition_count)
    {
        let (verdict, text, report) = run_candidate(candidate, &flags);
        if !flags.has_flag("json") {
            print_line(text)?;
        }
        verdicts.push(verdict);
        reports.push(report);
    }
    if flags.has_flag("json") {
        print_json(&json!({ "mutations": reports }))?;
    } else {
        let caught_count = verdicts
            .iter()
            .filter(|&&verdict| verdict == Verdict::Passed)
            .count();
        print_line(format_args!(
            "{caught_count} of {} caught and replayed",
            format_count(reports.len(), "mutation")
        ))?;
    }
    Ok(verdicts.into_iter().max().unwrap_or(Verdict::Passed))
}
