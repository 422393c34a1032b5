//! The output of `pavane mutants`, as text and as JSON.

use std::fmt;
use std::path::Path;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;

use super::mutant::Mutant;
use super::results::{MutantResult, Outcome};
use super::survivor_file::{self, Explanation};
use crate::check::Verdict;
use crate::output::{format_count, print_json, print_line};

#[derive(Serialize)]
pub struct MutantReport<'a> {
    id: &'a str,
    file: &'a Path,
    line: usize,
    item: &'a str,
    change: &'a str,
    diff: String,
    /// `None` with `--list`.
    #[serde(flatten)]
    result: Option<MutantResult>,
    /// Why the mutant may survive.
    reason: Option<&'a str>,
}

impl<'a> MutantReport<'a> {
    pub fn new(
        mutant: &'a Mutant,
        result: Option<MutantResult>,
        explanations: &'a [Explanation],
        workspace_root: &Path,
    ) -> Self {
        let path = &mutant.file.path;
        let explanation = explanations
            .iter()
            .find(|entry| entry.matches_mutant(mutant));
        Self {
            id: &mutant.id,
            file: path.strip_prefix(workspace_root).unwrap_or(path),
            line: mutant.get_line_number(),
            item: &mutant.item,
            change: &mutant.change,
            diff: mutant.format_diff(),
            result,
            reason: explanation.map(|explanation| explanation.reason.as_str()),
        }
    }
}

impl fmt::Display for MutantReport<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            id,
            file,
            line,
            item,
            change,
            ..
        } = self;
        write!(
            formatter,
            "{id} {}:{line}: {item}: {change}",
            file.display()
        )
    }
}

pub fn print_list(reports: &[MutantReport], is_json: bool) -> Result<()> {
    match is_json {
        true => print_json(&json!({ "mutants": reports })),
        false => reports.iter().try_for_each(print_line),
    }
}

/// Prints the unexplained survivors and the totals.
pub fn print_results(reports: &[MutantReport], is_json: bool) -> Result<Verdict> {
    let [
        mut caught_count,
        mut unviable_count,
        mut explained_count,
        mut unexplained_count,
    ] = [0; 4];
    let mut verdict = Verdict::Passed;
    for report in reports {
        let Some(result) = &report.result else {
            continue;
        };
        match result.result {
            Outcome::Caught => caught_count += 1,
            Outcome::Unviable => unviable_count += 1,
            _ if report.reason.is_some() => explained_count += 1,
            outcome => {
                unexplained_count += 1;
                verdict = verdict.max(match outcome {
                    Outcome::Incomplete | Outcome::Error => Verdict::Incomplete,
                    _ => Verdict::Violation,
                });
                if !is_json {
                    let label = format!("{outcome:?}").to_uppercase();
                    let cause = (result.scenario.as_ref().zip(result.message.as_ref()))
                        .map_or(String::new(), |(name, text)| format!("{name}: {text}\n"));
                    print_line(format_args!("{label} {report}\n{cause}{}", report.diff))?;
                }
            }
        }
    }
    if is_json {
        print_json(&json!({
            "mutants": reports,
            "caught_count": caught_count,
            "explained_count": explained_count,
            "unexplained_count": unexplained_count,
            "unviable_count": unviable_count,
        }))?;
        return Ok(verdict);
    }
    print_line(format_args!(
        "{caught_count} of {} caught, {explained_count} explained, {unexplained_count} unexplained; {unviable_count} more did not compile",
        format_count(reports.len() - unviable_count, "mutant"),
    ))?;
    if unexplained_count > 0 {
        print_line(format_args!(
            "Add a scenario or a property that catches each survivor, or give its reason in {}",
            survivor_file::FILE_NAME
        ))?;
    }
    Ok(verdict)
}
