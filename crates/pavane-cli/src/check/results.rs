//! The stored results of a suite, and their JUnit form.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestSuite};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_128;

use super::checker::Verdict;
use crate::files::{read_bytes, update_file};

/// What a result is valid for.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct JobId {
    pub package: String,
    /// A scenario, or `mutation.NAME`.
    pub name: String,
    /// The flags that can change a complete result.
    pub flags: Vec<String>,
    /// Of the sources, which are equal on all machines of one run.
    pub source_hash: String,
}

impl JobId {
    /// Returns a name that differs for each job, whatever the characters of its scenario.
    fn format_file_name(&self) -> String {
        format!(
            "{}.{:032x}.json",
            self.package,
            xxh3_128(self.name.as_bytes())
        )
    }
}

/// The result of one scenario or mutation.
#[derive(Serialize, Deserialize)]
pub struct JobResult {
    #[serde(flatten)]
    pub id: JobId,
    /// Of the checker's executable, which covers every input of its build.
    pub build_hash: String,
    pub verdict: Verdict,
    pub elapsed_seconds: f64,
    /// What `pavane check` prints.
    pub text: String,
    /// The same with `--json`.
    pub report: Value,
}

impl JobResult {
    /// Reads the result for the name of `id`. A file that does not parse counts as missing.
    pub fn load(directory: &Path, id: &JobId) -> Option<Self> {
        serde_json::from_slice(&read_bytes(&directory.join(id.format_file_name())).ok()?).ok()
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        update_file(
            &directory.join(self.id.format_file_name()),
            serde_json::to_vec(self)?,
        )
        .map(drop)
    }

    /// Returns the result for exactly `id` among `directories`. Of several, it prefers a failure, and then a pass.
    pub fn merge_copies(directories: &[PathBuf], id: &JobId) -> Option<Self> {
        let copies = directories
            .iter()
            .filter_map(|directory| Self::load(directory, id));
        copies
            .filter(|result| result.id == *id)
            .max_by_key(|result| (result.verdict != Verdict::Incomplete, result.verdict))
    }
}

/// Lists `root` and the directories below it.
pub fn list_directories(root: &Path) -> Result<Vec<PathBuf>> {
    let mut directories = vec![root.to_owned()];
    for entry in
        std::fs::read_dir(root).with_context(|| format!("cannot list {}", root.display()))?
    {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            directories.extend(list_directories(&entry.path())?);
        }
    }
    Ok(directories)
}

/// Lists the statements and branches that none of `results` reaches, outside the directories `scenarios`
/// and `pavane::host`, and in one of `source_paths`.
pub fn list_unreached_sites<'a>(
    results: &'a [JobResult],
    source_paths: &[PathBuf],
) -> Vec<&'a str> {
    let list_for_kind = |kind| {
        let collect_sites = |key| {
            let lists = results
                .iter()
                .filter_map(|result| result.report["coverage"][kind][key].as_array());
            BTreeSet::from_iter(lists.flatten().filter_map(Value::as_str))
        };
        &collect_sites("unreached") - &collect_sites("reached")
    };
    let sites = ["statement", "branch"].into_iter().flat_map(list_for_kind);
    let is_exempt =
        |site: &str| site.contains("/scenarios/") || site.starts_with("pavane/src/host.rs:");
    let is_own = |site: &str| {
        let suffix = site.split_once(':').map_or(site, |parts| parts.0);
        source_paths.iter().any(|path| path.ends_with(suffix))
    };
    sites
        .filter(|site| is_own(site) && !is_exempt(site))
        .collect()
}

/// Writes one test suite for each package. An incomplete result is an error.
pub fn write_junit(results: &[JobResult], path: &Path) -> Result<()> {
    let create_case = |result: &JobResult| {
        let mut status = match result.verdict {
            Verdict::Passed => TestCaseStatus::success(),
            Verdict::Violation => TestCaseStatus::non_success(NonSuccessKind::Failure),
            Verdict::Incomplete | Verdict::Error => {
                TestCaseStatus::non_success(NonSuccessKind::Error)
            }
        };
        status
            .set_message(result.text.lines().next().unwrap_or_default())
            .set_description(&result.text);
        let mut case = TestCase::new(&result.id.name, status);
        case.set_classname(&result.id.package)
            .set_time(Duration::try_from_secs_f64(result.elapsed_seconds).unwrap_or_default())
            .set_system_out(&result.text);
        case
    };
    let mut report = Report::new("pavane check");
    for results in results.chunk_by(|left, right| left.id.package == right.id.package) {
        let mut suite = TestSuite::new(&results[0].id.package);
        suite.add_test_cases(results.iter().map(create_case));
        report.add_test_suite(suite);
    }
    // XML has neither character, and the library removes only control characters.
    let text = (report.to_string()?).replace(['\u{FFFE}', '\u{FFFF}'], "\u{FFFD}");
    update_file(path, text).map(drop)
}
