//! The result of a mutant, and the log from which an interrupted run resumes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::files::{create_directory, read_bytes};

const LOG_VERSION: u32 = 1;

/// Of the outcomes of one mutant in several scenarios, the greatest is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// No scenario runs the code with values for which the mutant differs.
    Unreached,
    Survived,
    /// A scenario that is complete without the mutant reached a limit.
    Incomplete,
    /// The checker ended without a report.
    Error,
    /// The mutant does not compile.
    Unviable,
    Caught,
}

impl Outcome {
    pub fn is_survivor(self) -> bool {
        self < Self::Unviable
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MutantResult {
    pub result: Outcome,
    /// The scenario that caught the mutant, or did not finish.
    pub scenario: Option<String>,
    pub violation_kind: Option<String>,
    pub message: Option<String>,
}

impl From<Outcome> for MutantResult {
    fn from(result: Outcome) -> Self {
        Self {
            result,
            scenario: None,
            violation_kind: None,
            message: None,
        }
    }
}

impl MutantResult {
    pub fn merge_result(&mut self, other: Self) {
        if other.result > self.result {
            *self = other;
        }
    }
}

#[derive(Serialize, Deserialize)]
struct LogEntry {
    version: u32,
    input_hash: u64,
    id: String,
    result: MutantResult,
}

/// One line of JSON for each tested mutant. Concurrent runs may append to it.
pub struct ResultLog {
    file: File,
    /// A hash of everything that the results depend on.
    input_hash: u64,
}

impl ResultLog {
    /// Returns the log, and if `should_resume`, its results for `input_hash` by the id of the mutant.
    pub fn open(
        path: &Path,
        input_hash: u64,
        should_resume: bool,
    ) -> Result<(Self, BTreeMap<String, MutantResult>)> {
        create_directory(path.parent().context("the path has no parent")?)?;
        let file = File::options().create(true).append(true).open(path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let results: BTreeMap<_, _> = read_bytes(path)?
            .split(|&byte| byte == b'\n')
            .filter_map(|line| serde_json::from_slice::<LogEntry>(line).ok())
            .filter(|entry| entry.version == LOG_VERSION && entry.input_hash == input_hash)
            .map(|entry| (entry.id, entry.result))
            .collect();
        if results.is_empty() {
            file.set_len(0)?;
        }
        let results = if should_resume {
            results
        } else {
            BTreeMap::new()
        };
        Ok((Self { file, input_hash }, results))
    }

    pub fn append_result(&self, id: &str, result: &MutantResult) -> Result<()> {
        let entry = LogEntry {
            version: LOG_VERSION,
            input_hash: self.input_hash,
            id: id.to_owned(),
            result: result.clone(),
        };
        // The line break comes first, and thus ends a line that an interruption has cut off.
        let line = format!("\n{}", serde_json::to_string(&entry)?);
        (&self.file)
            .write_all(line.as_bytes())
            .context("cannot log the result of a mutant")
    }
}
