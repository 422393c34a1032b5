//! The kinds of wrong answers, and their counts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::workload::{Nonce, verify_value};

/// The count of violations of each kind that keep their description.
const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A request takes effect before one that was answered before it was sent.
    RealTimeOrder,
    /// The log skips or repeats a position.
    LogGap,
    /// The log has another entry at an acknowledged position.
    LogMismatch,
    /// The log ends before a position that an answer refers to.
    LostCommit,
    /// The log has an entry of this process that it must not have.
    UnexpectedEntry,
    /// A write does not increase its key's version.
    VersionOrder,
    /// A read is stale, torn, or returns what no commit wrote.
    WrongRead,
    /// A value does not verify against its key.
    CorruptValue,
    /// A commit succeeded although a condition was false.
    IgnoredCondition,
    /// A commit conflicted although all its conditions held.
    FalseConflict,
    /// A response does not decode, or has other keys than its request.
    MalformedResponse,
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct ViolationSummary {
    pub count: u64,
    pub examples: Vec<String>,
}

/// Counts of violations by kind, with the first descriptions.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Violations(pub BTreeMap<ViolationKind, ViolationSummary>);

impl Violations {
    pub fn add(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        let summary = self.0.entry(kind).or_default();
        summary.count += 1;
        if summary.examples.len() < MAX_EXAMPLE_COUNT {
            summary.examples.push(describe());
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, other) in other.0 {
            let summary = self.0.entry(kind).or_default();
            summary.count += other.count;
            summary.examples.extend(other.examples);
            summary.examples.truncate(MAX_EXAMPLE_COUNT);
        }
    }

    pub fn get_count(&self) -> u64 {
        self.0.values().map(|summary| summary.count).sum()
    }

    pub(super) fn check_value(&mut self, key: u32, value: &[u8], version: u64) -> Option<Nonce> {
        let nonce = verify_value(key, value);
        if nonce.is_none() {
            self.add(ViolationKind::CorruptValue, || {
                format!(
                    "key {key} has a value of {} bytes at version {version} that no bench wrote",
                    value.len()
                )
            });
        }
        nonce
    }
}
