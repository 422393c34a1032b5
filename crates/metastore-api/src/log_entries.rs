//! The entries of a page of the global log.

use crate::LogEntry;
use pavane::serde::{Deserialize, Serialize};
use pavane::{EncodeAs, Schema};
use std::ops::Deref;

/// Consecutive entries of the global log. It dereferences to a slice of them, and is encoded like a
/// `Vec<LogEntry>`.
#[derive(Clone, Debug, PartialEq, Eq, Schema, Serialize, Deserialize)]
#[pavane(encode_as = Vec<LogEntry>)]
#[serde(crate = "pavane::serde")]
pub struct LogEntries(Vec<LogEntry>);

impl EncodeAs<Vec<LogEntry>> for LogEntries {
    fn to_encoded(&self) -> impl std::borrow::Borrow<Vec<LogEntry>> {
        &self.0
    }

    fn from_encoded(entries: Vec<LogEntry>) -> std::io::Result<Self> {
        Ok(Self(entries))
    }
}

impl Deref for LogEntries {
    type Target = [LogEntry];

    fn deref(&self) -> &[LogEntry] {
        &self.0
    }
}

impl From<Vec<LogEntry>> for LogEntries {
    fn from(entries: Vec<LogEntry>) -> Self {
        Self(entries)
    }
}

impl From<LogEntries> for Vec<LogEntry> {
    fn from(entries: LogEntries) -> Self {
        entries.0
    }
}

impl IntoIterator for LogEntries {
    type Item = LogEntry;
    type IntoIter = std::vec::IntoIter<LogEntry>;

    fn into_iter(self) -> Self::IntoIter {
        Vec::from(self).into_iter()
    }
}

impl<'a> IntoIterator for &'a LogEntries {
    type Item = &'a LogEntry;
    type IntoIter = std::slice::Iter<'a, LogEntry>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}
